"""Smoothed event rates that cost one addition per event."""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterator

from topicring.curve.interval import Interval

TIME_CONSTANT = 10.0
# Between its periodic updates, a `SearchMeter` reports after this many searches or busy seconds.
MAX_UNREPORTED_COUNT = 128
MAX_UNREPORTED_DURATION = 0.05
MIN_MEASURED_DURATION = 1.0  # After `RateMeter.restart_average`.
WRITE_SAMPLE_SIZE = 256
# A key counts once in this many seconds. So 100 counted writes a second have at least 25 keys.
DISTINCT_KEY_WINDOW = 0.25


class RateMeter:
    def __init__(self, now: float) -> None:
        self.event_count = 0.0  # Since the last update.
        self.rate = 0.0  # Events per second.
        self._update_time = now
        self._start_time = -math.inf

    def restart_average(self, now: float, estimate: float) -> None:
        """Discard the earlier events. The next update replaces `estimate` completely."""
        self.event_count, self.rate = 0, estimate
        self._update_time = self._start_time = now

    def update_rate(self, now: float) -> None:
        elapsed, duration = now - self._update_time, now - self._start_time
        if elapsed > 0 and duration >= MIN_MEASURED_DURATION:
            weight = math.expm1(-elapsed / TIME_CONSTANT) / math.expm1(-duration / TIME_CONSTANT)
            self.rate += weight * (self.event_count / elapsed - self.rate)
            self.event_count, self._update_time = 0, now


class WriteMeter:
    """A leader's load of write requests, and the part of it that a split could divide."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time, now = get_time, get_time()
        self.requests = RateMeter(now)
        # Each key has the same limit in any range, so a handoff leaves the sum of these unchanged.
        self.distinct_writes = RateMeter(now)
        self.key_sample: deque[bytes] = deque(maxlen=WRITE_SAMPLE_SIZE)  # Of `distinct_writes`.
        self.claimed_rate = 0.0  # The estimate for a next range, of which the sample has no key.
        self._window_keys: set[bytes] = set()
        self._window_end = now

    def count_write(self, key: bytes) -> None:
        """`key` is a random one of the request's keys."""
        self.requests.event_count += 1
        if (now := self._get_time()) >= self._window_end:
            self._window_keys, self._window_end = set(), now + DISTINCT_KEY_WINDOW
        if key not in self._window_keys:
            self._window_keys.add(key)
            self.distinct_writes.event_count += 1
            self.key_sample.append(key)

    def restart_averages(self, interval: Interval) -> None:
        """Call when the range or its leader changes. The sample gives the first estimate."""
        keys = [key for key in self.key_sample if key in interval]
        share = len(keys) / max(1, len(self.key_sample))
        self.key_sample = deque(keys, maxlen=WRITE_SAMPLE_SIZE)
        for meter in (self.requests, self.distinct_writes):
            meter.restart_average(self._get_time(), self.claimed_rate or share * meter.rate)
        self.claimed_rate = 0.0

    def update_rates(self) -> None:
        now = self._get_time()
        self.requests.update_rate(now)
        self.distinct_writes.update_rate(now)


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
