"""Group commit: holds writes so that they share an append, whose fixed cost exceeds a row's.

A write waits for the commit of the previous append, and so never if it is alone. If that append had
to wait too, the hold lasts for a second commit's time. Writers that wait for replies lose nothing
by that: they would otherwise form two groups that take turns. A *deferrable* write waits for a
whole period if it has competitors. See journal/group-commit.md.
"""

import asyncio
import math
from collections.abc import Callable

# With this many bytes, an append's fixed cost is too small a part of the whole to be worth a wait.
FULL_BATCH_BYTES = 192 << 10
# After this many consecutive writes that have overlapped no other, their writer is probably alone.
MAX_LONE_WRITES = 4


class WriteBatcher:
    def __init__(
        self, get_time: Callable[[], float], align_period: Callable[[float], float] = float
    ) -> None:
        """`align_period` may shorten the period of a deferrable write's hold that begins now."""
        self._get_time = get_time
        self._align_period = align_period
        self._waiters: list[asyncio.Future[None]] = []
        self._held_bytes = 0
        self._hold_start = self._hold_end = math.inf
        self._ends_at_commit = False  # Whether any waiter is not deferrable.
        self._timer: asyncio.TimerHandle | None = None
        self._unfinished_count = 0  # The held writes, and the released ones that await a reply.
        self._release_time = -math.inf
        self._was_held = False  # The last release.
        self._resume_time = -math.inf  # The earliest release after a commit.
        self._lone_count = MAX_LONE_WRITES

    @property
    def held_count(self) -> int:
        return len(self._waiters)

    def hold_write(
        self, byte_count: int, period: float, is_deferrable: bool = False
    ) -> asyncio.Future[None] | None:
        """Return a future that completes within `period`, or None if the write should not wait.

        `finish_write` must follow.
        """
        now, waiters = self._get_time(), self._waiters
        self._lone_count = 0 if self._unfinished_count else self._lone_count + 1
        waits_for_period = is_deferrable and self._has_competitors()
        if self._held_bytes + byte_count >= FULL_BATCH_BYTES:
            end_time = now
        elif waits_for_period:
            end_time = now + (period if waiters else self._align_period(period))
        else:
            # Counted from the last release, so that appends overlap if commits are slow.
            end_time = self._release_time + period
            if self._unfinished_count <= len(waiters):
                end_time = min(end_time, self._resume_time) if self._has_competitors() else now
        self._unfinished_count += 1
        if end_time <= now and not waiters:
            self._release_time, self._was_held = now, False
            return None

        waiter = asyncio.get_running_loop().create_future()
        waiters.append(waiter)
        self._held_bytes += byte_count
        self._hold_start = min(self._hold_start, now)
        self._ends_at_commit |= not waits_for_period
        self._limit_hold(end_time, now)
        return waiter

    def finish_write(self) -> None:
        self._unfinished_count -= 1
        if self._unfinished_count <= len(self._waiters):
            now = self._get_time()
            self._resume_time = now + (now - self._release_time if self._was_held else 0.0)
            if self._ends_at_commit:
                self._limit_hold(self._resume_time, now)

    def release_if_due(self, min_elapsed_share: float) -> bool:
        """End a hold of which this share has passed, and return whether there was one."""
        if not self._waiters:
            return False
        elapsed = self._get_time() - self._hold_start
        if is_due := elapsed >= min_elapsed_share * (self._hold_end - self._hold_start):
            self._release_writes()
        return is_due

    def _has_competitors(self) -> bool:
        return self._lone_count < MAX_LONE_WRITES

    def _limit_hold(self, end_time: float, now: float) -> None:
        if end_time <= now:
            self._release_writes()
        elif end_time < self._hold_end:
            if self._timer is not None:
                self._timer.cancel()
            self._hold_end = end_time
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(end_time - now, self._release_writes)

    def _release_writes(self) -> None:
        waiters, self._waiters = self._waiters, []
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._held_bytes, self._ends_at_commit = None, 0, False
        self._hold_start = self._hold_end = math.inf
        self._release_time, self._was_held = self._get_time(), True
        for waiter in waiters:
            if not waiter.done():
                waiter.set_result(None)
