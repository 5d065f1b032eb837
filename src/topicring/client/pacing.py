"""How many bytes a client's writes send: in one batch, and to one peer at a time.

See journal/link-flow-control.md.
"""

import bisect
import contextlib
import heapq
import itertools
import math
import threading
from collections.abc import Callable, Iterator

from topicring.model.api import RegisterRequest

# Four of them commit within a few seconds on a range with links of 10 Mbit/s.
INITIAL_BATCH_BYTES = 512 << 10
MIN_BATCH_BYTES = 128 << 10
MAX_BATCH_BYTES = 10 << 20  # A peer accepts that well within a deadline.
TARGET_BATCH_DURATION = 4.0  # A quarter of an attempt.
MAX_BATCH_GROWTH = 16
BATCH_SIZE_LIFETIME = 30.0
_COORDINATE_BYTES = 20  # As JSON.
_ROW_OVERHEAD_BYTES = 40

# A write that takes this long, or an overload refusal, shrinks the window of its URL by this share.
CONGESTED_DURATION = 6.0
WINDOW_DECREASE = 0.3
MIN_WINDOW_BYTES = 16 << 10
WINDOW_GROWTH = 0.25  # In each round trip.
# Refused bytes stay in the window as if they left at this rate, or refusals would fill the link.
REFUSED_BYTES_PER_SECOND = 64 << 10
REFUSAL_HOLD_DURATIONS = 1.0, 4.0  # The least and the most.
WINDOW_LIFETIME = 10.0  # After it last shrank, or held a write back.
REQUEST_OVERHEAD_BYTES = 1024  # Its headers, and those of its packets.


def estimate_item_bytes(item: RegisterRequest | str) -> int:
    """Return about the JSON bytes of a row, whose metadata is encoded already, or of an id."""
    if not isinstance(item, RegisterRequest):
        return 2 * _ROW_OVERHEAD_BYTES
    text_bytes = len(item.source) + len(item.metadata or ())
    return _ROW_OVERHEAD_BYTES + text_bytes + _COORDINATE_BYTES * len(item.vector)


class BatchSizer:
    """Sizes batches to take TARGET_BATCH_DURATION, whichever link or range limits their rate.

    Thread-safe without a lock: a lost update only misjudges one batch.
    """

    def __init__(self) -> None:
        self._max_bytes = INITIAL_BATCH_BYTES
        self._expiry = -math.inf

    def get_max_bytes(self, now: float) -> int:
        if now >= self._expiry:
            self._max_bytes = INITIAL_BATCH_BYTES
        return self._max_bytes

    def record_attempt(
        self, byte_count: int, failed_share: float, duration: float, now: float
    ) -> None:
        """An attempt of `byte_count` has ended, and `failed_share` of its rows must be resent."""
        max_bytes = self.get_max_bytes(now)
        ratio = TARGET_BATCH_DURATION / max(duration, TARGET_BATCH_DURATION / MAX_BATCH_GROWTH)
        if failed_share:
            ratio = min(ratio, 1 - failed_share / 2)
        estimate = int(ratio * byte_count)
        if ratio < 1:
            max_bytes = min(max_bytes, estimate)
        else:
            # The first of several concurrent batches is the fastest, so the later ones correct it.
            # The duration of a short one says little about its bytes.
            is_sample = duration > TARGET_BATCH_DURATION / 2 and byte_count >= MIN_BATCH_BYTES
            max_bytes = estimate if is_sample else max(max_bytes, estimate)
        self._max_bytes = min(max(max_bytes, MIN_BATCH_BYTES), MAX_BATCH_BYTES)
        self._expiry = now + BATCH_SIZE_LIFETIME


class UploadQueue:
    """Orders the writes that wait for any URL's window, so that later ones starve none."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # The garbage collector may end an abandoned wait.
        self.attempt_duration = math.inf  # Of the last one that was saved, or got no response.
        self._sequence = itertools.count()
        self._entries: list[tuple[bool, int]] = []  # Sorted.

    @contextlib.contextmanager
    def enqueue_write(self, is_urgent: bool) -> Iterator[Callable[[], int]]:
        """Yield a function that counts the writes ahead. An urgent write continues a call."""
        entry = not is_urgent, next(self._sequence)

        def get_index() -> int:
            with self._lock:
                return bisect.bisect_left(self._entries, entry)

        with self._lock:
            bisect.insort(self._entries, entry)
        try:
            yield get_index
        finally:
            with self._lock:
                del self._entries[get_index()]


class UploadWindow:
    """Bounds the bytes of batches, or of other writes, to one URL, once it has shown congestion.

    A peer can refuse a body only after it has crossed the peer's downlink. So the excess of an
    overload, and every retry, must wait in the client.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()  # The garbage collector may end an abandoned upload.
        self._max_bytes = math.inf
        self._used_bytes = 0
        self._last_upload_bytes = 0  # Estimates those of each waiting write.
        self._refusals: list[tuple[float, int]] = []  # A heap of release times, with their bytes.
        self._decrease_time = self._expiry = -math.inf

    def is_open(self, now: float, queue_index: int, has_waited: bool = False) -> bool:
        """Return whether a body of any size fits now, beside the `queue_index` writes ahead of it.

        A write that `has_waited`, for another URL, shows a congestion.
        """
        with self._lock:
            while self._refusals and self._refusals[0][0] <= now:
                self._used_bytes -= heapq.heappop(self._refusals)[1]
            if now >= self._expiry:  # All waiting calls would take a URL without a limit at once.
                self._max_bytes = self._used_bytes + MIN_WINDOW_BYTES if has_waited else math.inf
                self._expiry = now + WINDOW_LIFETIME if has_waited else -math.inf
            elif self._used_bytes + queue_index * self._last_upload_bytes >= self._max_bytes:
                self._expiry = now + WINDOW_LIFETIME
                return False
            return True

    def start_upload(self, body_bytes: int) -> None:
        with self._lock:
            self._last_upload_bytes = body_bytes + REQUEST_OVERHEAD_BYTES
            self._used_bytes += self._last_upload_bytes

    def finish_upload(
        self, body_bytes: int, start_time: float, now: float, status: int | None
    ) -> None:
        """`status` is None without a response."""
        byte_count, is_saved = body_bytes + REQUEST_OVERHEAD_BYTES, status == 200
        with self._lock:
            # A late error shows the outage of one range, which must not delay writes to the others.
            if now - start_time >= CONGESTED_DURATION and (is_saved or status is None):
                self._decrease_limit(self._used_bytes, 1.0, start_time, now)
            elif is_saved and start_time + WINDOW_LIFETIME <= self._expiry:  # It limits the rate.
                self._max_bytes += WINDOW_GROWTH * byte_count
            self._used_bytes -= byte_count

    def record_refusal(self, body_bytes: int, share: float, start_time: float, now: float) -> None:
        """Record that `share` of a finished upload was refused as an overload."""
        byte_count = body_bytes + REQUEST_OVERHEAD_BYTES
        refused_bytes, (min_hold, max_hold) = int(share * byte_count), REFUSAL_HOLD_DURATIONS
        hold_duration = min(max(refused_bytes / REFUSED_BYTES_PER_SECOND, min_hold), max_hold)
        with self._lock:
            self._decrease_limit(self._used_bytes + byte_count, share, start_time, now)
            if start_time <= self._decrease_time < now:  # It was beyond what the ring accepted.
                self._max_bytes = max(self._max_bytes - refused_bytes, MIN_WINDOW_BYTES)
            self._used_bytes += refused_bytes
            heapq.heappush(self._refusals, (now + hold_duration, refused_bytes))

    def _decrease_limit(self, used_bytes: int, share: float, start_time: float, now: float) -> None:
        if start_time > self._decrease_time:  # An earlier upload shows the same congestion.
            max_bytes = (1 - share * WINDOW_DECREASE) * min(self._max_bytes, used_bytes)
            self._max_bytes = max(max_bytes, MIN_WINDOW_BYTES)
            self._decrease_time, self._expiry = now, now + WINDOW_LIFETIME
