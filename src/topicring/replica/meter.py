"""Smoothed event rates that cost one addition per event."""

import contextlib
import math
from collections.abc import Callable, Iterator

TIME_CONSTANT = 10.0
# Between its periodic updates, a `SearchMeter` reports after this many searches or busy seconds.
MAX_UNREPORTED_COUNT = 128
MAX_UNREPORTED_DURATION = 0.05


class RateMeter:
    def __init__(self, now: float) -> None:
        self.event_count = 0.0  # Since the last update.
        self.rate = 0.0  # Events per second.
        self._update_time = now

    def update_rate(self, now: float) -> None:
        elapsed = now - self._update_time
        if elapsed > 0:
            weight = -math.expm1(-elapsed / TIME_CONSTANT)
            self.rate += weight * (self.event_count / elapsed - self.rate)
            self.event_count, self._update_time = 0, now


class SearchMeter:
    """A member's load of searches, from which its leader derives the number of readers."""

    def __init__(
        self, get_time: Callable[[], float], report_load: Callable[[float, float], None]
    ) -> None:
        """`report_load` takes the searches, and the seconds of `time_search`, in each second."""
        self._get_time = get_time
        self._report_load = report_load
        self._searches, self._durations = RateMeter(get_time()), RateMeter(get_time())

    def count_search(self) -> None:
        searches = self._searches
        searches.event_count += 1
        if searches.event_count >= MAX_UNREPORTED_COUNT:
            self.update_rates()

    @contextlib.contextmanager
    def time_search(self) -> Iterator[None]:
        """For work that takes far longer than a call: a wide scan, a costly filter or a batch."""
        start_time = self._get_time()
        try:
            yield
        finally:
            self._durations.event_count += self._get_time() - start_time
            if self._durations.event_count >= MAX_UNREPORTED_DURATION:
                self.update_rates()

    def update_rates(self) -> None:
        now = self._get_time()
        self._searches.update_rate(now)
        self._durations.update_rate(now)
        self._report_load(self._searches.rate, self._durations.rate)
