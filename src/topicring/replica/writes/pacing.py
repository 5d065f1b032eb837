"""The delays that a leader adds to writes. See journal/bulk-load.md and journal/write-cost.md."""

import math

from topicring.model.errors import OverloadedError
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal

# A limited range accepts this share of its rows each second, and at least this many rows. A split
# takes 10 s or more, and halves it.
LIMITED_GROWTH_RATE = 0.02
MIN_LIMITED_ROW_RATE = 4_000

# Each append wakes every member, so a leader that waits for a core sends fewer of them.
MIN_BATCHING_LAG = 0.004
BATCHING_PERIOD_PER_LAG = 75
MAX_BATCHING_PERIOD = 0.25

# While a group answers queries, bulk entries get about a tenth of each member's event loop, and
# arrive one at a time. See journal/event-loop-stalls.md.
MIN_PACED_QUERY_RATE = 10.0
PACED_BYTES_PER_SECOND = 6 << 20
_MIN_ROW_COST = 192  # Applying a smaller row, or deleting one, takes as long as this many bytes.


def compute_bulk_cost(row_count: int, byte_count: int) -> int:
    """Return the work of applying an entry, in bytes."""
    return max(byte_count, _MIN_ROW_COST * row_count)


def compute_lag_batching_period(lag: float) -> float:
    """Return the least seconds between two appends; 0 unless `lag` shows a lack of CPU."""
    if lag <= MIN_BATCHING_LAG:
        return 0.0
    return min(BATCHING_PERIOD_PER_LAG * (lag - MIN_BATCHING_LAG), MAX_BATCHING_PERIOD)


class GrowthLimiter:
    """Slows a load into a range that awaits several splits, each of which would copy its rows."""

    def __init__(self, runtime: Runtime) -> None:
        self.is_enabled = False
        self._runtime = runtime
        self._reserved_until = -math.inf

    def reserve_rows(self, row_count: int, stored_row_count: int, max_delay: float) -> float:
        """Return the seconds for which a write of `row_count` rows must wait."""
        now = self._runtime.get_time()
        delay = max(0.0, self._reserved_until - now)
        rate = max(MIN_LIMITED_ROW_RATE, LIMITED_GROWTH_RATE * stored_row_count)
        if delay > max_delay:
            raise OverloadedError(f"the range accepts {rate:.0f} rows a second until it has split")
        self._reserved_until = now + delay + row_count / rate
        return delay


class BulkPacer:
    """Spaces large entries, so that a query waits for at most one of them."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._reserved_until = -math.inf

    def reserve_turn(self, cost: int, max_delay: float) -> float:
        """Return the seconds for which an entry must wait. It is never refused."""
        now = self._runtime.get_time()
        delay = max(0.0, self._reserved_until - now)
        if delay < max_delay:
            self._reserved_until = now + delay + cost / PACED_BYTES_PER_SECOND
        return min(delay, max_delay)


class WriteBatcher:
    """Lets concurrent writes share one append and one fsync on every member."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._released = Signal()
        self._released_at = -math.inf

    async def wait_for_release(self, period: float) -> None:
        """Return together with all other waiters, at most `period` after the previous release."""
        previous = self._released_at
        delay = previous + period - self._runtime.get_time()
        if delay > 0 and await self._released.wait_for(lambda: self._released_at > previous, delay):
            return
        self._released_at = self._runtime.get_time()
        self._released.notify()
