"""Holds writes so that they share an append, which wakes every member whatever its size.

A hold pays only while independent writers keep arriving. So it ends once they pause, and writers
that wait for each reply are hardly delayed. See journal/write-batching.md.
"""

import asyncio
import math
from collections.abc import Callable

# With this many bytes, an append's fixed cost is too small a part of the whole to be worth a wait.
FULL_BATCH_BYTES = 192 << 10
# The same holds for this many writes, once they have been held for this long.
FULL_BATCH_COUNT = 24
FULL_BATCH_PERIOD = 0.025
# A hold begins only if this many further writes are expected in it: it then saves a third.
MIN_EXPECTED_WRITES = 0.5
# A hold ends after this many mean gaps without an arrival: 2% of a Poisson stream's gaps.
MAX_SILENT_GAPS = 4
MIN_GAP_SAMPLES = 3
MAX_GAP_SAMPLES = 16
MIN_PAUSE_DURATION = 1.0  # A longer gap may begin another stream, and discards the samples.
# After this many writes that have overlapped no other, one writer is probably alone.
MAX_LONE_WRITES = 8
# Evenly spaced writers look the same. So a hold is tried this often, or if its period has doubled.
LONE_PROBE_INTERVAL = 128
_TIMER_RESOLUTION = 0.001


class WriteBatcher:
    def __init__(
        self, get_time: Callable[[], float], align_period: Callable[[float], float] = float
    ) -> None:
        """`align_period` may shorten the period of a hold that begins now."""
        self._get_time = get_time
        self._align_period = align_period
        self._waiters: list[asyncio.Future[None]] = []
        self._held_bytes = 0
        self._hold_start = self._hold_end = self._silence_end = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._gap_start = -math.inf
        self._mean_gap = 0.0
        self._gap_count = 0
        self._unfinished_count = 0  # The held writes, and the released ones that await a reply.
        self._lone_count = MAX_LONE_WRITES
        self._last_period = 0.0  # Of the last hold.

    def hold_write(
        self, byte_count: int, period: float, min_duration: float = 0.0
    ) -> asyncio.Future[None] | None:
        """Return a future that completes within `period`, or None if the write should not wait.

        Only `period` ends a hold before `min_duration`. `finish_write` must follow.
        """
        now = self._get_time()
        self._record_gap(now - self._gap_start, period)
        self._gap_start = now
        self._lone_count = 0 if self._unfinished_count else self._lone_count + 1
        self._unfinished_count += 1
        if self._held_bytes + byte_count >= FULL_BATCH_BYTES:
            if not self._waiters:
                return None
            period = min(period, self._hold_start + min_duration - now)
        elif not self._waiters:
            if not self._should_begin_hold(period):
                return None
            self._last_period = period
            period = self._align_period(period)
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        self._held_bytes += byte_count
        self._hold_start = min(self._hold_start, now)
        self._hold_end = min(self._hold_end, now + period)
        if len(self._waiters) == FULL_BATCH_COUNT:
            full_end = self._hold_start + max(FULL_BATCH_PERIOD, min_duration)
            self._hold_end = min(self._hold_end, full_end)
        silence_end = now + MAX_SILENT_GAPS * self._mean_gap
        self._silence_end = max(silence_end, self._hold_start + min_duration)
        self._arm_timer(now)
        return waiter

    def finish_write(self) -> None:
        """A writer that waits for this reply could not have sent its next write earlier."""
        self._gap_start = now = self._get_time()
        self._unfinished_count -= 1
        if self._waiters and self._unfinished_count <= len(self._waiters):
            self._arm_timer(now)

    def release_if_due(self, min_elapsed_share: float) -> None:
        """End a hold of which this share has passed, because an append is about to follow."""
        if self._waiters:
            elapsed = self._get_time() - self._hold_start
            if elapsed >= min_elapsed_share * (self._hold_end - self._hold_start):
                self._release_writes()

    def _record_gap(self, gap: float, period: float) -> None:
        if gap > max(2 * period, MIN_PAUSE_DURATION) and not self._waiters:
            self._gap_count = 0
        else:
            self._gap_count = min(self._gap_count + 1, MAX_GAP_SAMPLES)
            self._mean_gap += (gap - self._mean_gap) / self._gap_count

    def _should_begin_hold(self, period: float) -> bool:
        if self._gap_count < MIN_GAP_SAMPLES or self._mean_gap * MIN_EXPECTED_WRITES >= period:
            return False
        is_probe = not self._lone_count % LONE_PROBE_INTERVAL or period > 2 * self._last_period
        return is_probe or self._lone_count < MAX_LONE_WRITES

    def _arm_timer(self, now: float) -> None:
        """A later deadline moves no timer: that costs more than one needless wake-up."""
        deadline = self._hold_end
        # While an append is uncommitted, the next one would only queue behind its fsyncs.
        if self._unfinished_count <= len(self._waiters):
            deadline = min(deadline, self._silence_end)
        if deadline <= now:
            self._release_writes()
        elif deadline < self._timer_deadline:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_deadline = deadline
            delay = max(deadline - now, _TIMER_RESOLUTION)
            self._timer = asyncio.get_running_loop().call_later(delay, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_deadline = None, math.inf
        self._arm_timer(self._get_time() + _TIMER_RESOLUTION)

    def _release_writes(self) -> None:
        waiters, self._waiters = self._waiters, []
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._held_bytes = None, 0
        self._hold_start = self._hold_end = self._timer_deadline = math.inf
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(None)
