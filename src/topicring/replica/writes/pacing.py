"""How long a leader may hold a write, and how fast it appends bulk writes."""

import math
from typing import NamedTuple

from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import BULK_BATCHING_PERIOD
from topicring.runtime.environment import Runtime
from topicring.runtime.lag import HostLoadMeter
from topicring.runtime.overload import SAMPLE_INTERVAL, OverloadMonitor

# A limited range accepts this share of its rows each second, and at least this many rows. A split
# takes 10 s or more, and halves it. See journal/bulk-load.md.
LIMITED_GROWTH_RATE = 0.02
MIN_LIMITED_ROW_RATE = 4_000
# The same for a range that is nearly full while others have room. This leaves it 30 s to shed rows.
NEARLY_FULL_GROWTH_RATE = 0.005
MIN_NEARLY_FULL_ROW_RATE = 100

SMALL_BATCHING_PERIOD = 0.025
# A bulk request wakes every peer, so a larger ring holds it for longer.
BULK_BATCHING_PERIOD_PER_PEER = 0.001
# A leader holds small writes for longer as CPU becomes scarce: between these lags of its event
# loop, or these busy shares of its host. Each member adds to the cost of an append, and so to the
# longest period. See journal/write-batching.md.
MAX_SMALL_BATCHING_PERIOD_PER_MEMBER = 0.05
SHORTAGE_LAGS = 0.004, 0.007
SHORTAGE_BUSY_SHARES = 0.5, 0.8
HOST_LOAD_PERIOD = 1.0

# While a group answers queries, bulk entries get about a tenth of each member's event loop, and
# arrive one at a time. See journal/event-loop-stalls.md.
MIN_PACED_QUERY_RATE = 10.0
PACED_BYTES_PER_SECOND = 6 << 20
# That rate halves in each period in which the leader's loop lags, before any read is shed, and
# grows while it does not. See journal/write-congestion.md.
MIN_PACED_BYTES_PER_SECOND = 16 << 10
PACING_PERIOD = 1.5
PACING_GROWTH_PER_SECOND = 1.15
MAX_PACING_DURATION = 3.0  # Of one write, so that the lane soon notices the end of a shortage.
_MIN_ROW_COST = 192  # Applying a smaller row, or deleting one, takes as long as this many bytes.
_ENTRY_COST = 128


def compute_write_cost(write: Write) -> int:
    """Return the work of sending and applying the entry of `write`, in bytes."""
    byte_count = 0 if write.rows is None else write.rows.byte_count
    return _ENTRY_COST + max(byte_count, _MIN_ROW_COST * write.row_count)


def compute_small_batching_period(lag: float, busy_share: float, member_count: int) -> float:
    """Return the longest hold of a small write. It grows exponentially with the shortage."""
    shortage = max(
        0.0, _interpolate(lag, *SHORTAGE_LAGS), _interpolate(busy_share, *SHORTAGE_BUSY_SHARES)
    )
    max_period = min(MAX_SMALL_BATCHING_PERIOD_PER_MEMBER * member_count, BULK_BATCHING_PERIOD)
    return SMALL_BATCHING_PERIOD * math.pow(max(max_period / SMALL_BATCHING_PERIOD, 1), shortage)


def _interpolate(value: float, low: float, high: float) -> float:
    return min((value - low) / (high - low), 1.0)


class GrowthLimit(NamedTuple):
    """Slows the bulk writes of a range that awaits its balancing."""

    is_limited: bool = False  # Splits or exchanges of voters will copy the rows again.
    nearly_full_row_count: float = math.inf

    def compute_row_rate(self, row_count: int) -> float:
        """Return the rows a second that a range of `row_count` rows accepts."""
        if row_count > self.nearly_full_row_count:
            return max(MIN_NEARLY_FULL_ROW_RATE, NEARLY_FULL_GROWTH_RATE * row_count)
        if self.is_limited:
            return max(MIN_LIMITED_ROW_RATE, LIMITED_GROWTH_RATE * row_count)
        return math.inf


class BatchingPolicy:
    def __init__(self, runtime: Runtime, overload: OverloadMonitor) -> None:
        self._runtime = runtime
        self._overload = overload
        self._host_load = HostLoadMeter(runtime, HOST_LOAD_PERIOD)
        self._period, self._period_expiry = SMALL_BATCHING_PERIOD, -math.inf

    def get_small_period(self, member_count: int) -> float:
        """Return the longest hold of a small write at present."""
        if (now := self._runtime.get_time()) >= self._period_expiry:
            if (lag := self._overload.sustained_lag) > SHORTAGE_LAGS[0]:
                self._overload.request_sample()  # Otherwise the long period could outlast the lag.
            busy_share = self._host_load.get_busy_share(now)
            self._period = compute_small_batching_period(lag, busy_share, member_count)
            self._period_expiry = now + SAMPLE_INTERVAL
        return self._period


class BulkPacer:
    """Gives queries priority over bulk writes, whose publishers would retry through any refusal."""

    def __init__(self, runtime: Runtime, overload: OverloadMonitor) -> None:
        self._runtime = runtime
        self._overload = overload
        self._rate = float(PACED_BYTES_PER_SECOND)
        self._period_start, self._period_cost = runtime.get_time(), 0

    def pace_write(self, cost: int) -> float:
        """Return the seconds by which a write of `cost`, which is released now, delays the next."""
        now, lag = self._runtime.get_time(), self._overload.sustained_lag
        if (duration := now - self._period_start) >= PACING_PERIOD:
            if lag >= SHORTAGE_LAGS[1]:
                self._rate = min(self._rate, self._period_cost / duration) / 2
            elif lag <= SHORTAGE_LAGS[0]:
                self._rate *= PACING_GROWTH_PER_SECOND ** min(duration, 60)
            self._rate = min(max(self._rate, MIN_PACED_BYTES_PER_SECOND), PACED_BYTES_PER_SECOND)
            self._period_start, self._period_cost = now, 0
        self._period_cost += cost
        return min(cost / self._rate, MAX_PACING_DURATION)
