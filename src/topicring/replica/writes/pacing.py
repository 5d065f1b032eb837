"""How fast a leader appends bulk writes."""

import math
from typing import NamedTuple

from topicring.protocol.commands import Write

# A limited range accepts this share of its rows each second, and at least this many rows. A split
# takes 10 s or more, and halves it. See journal/bulk-load.md.
LIMITED_GROWTH_RATE = 0.02
MIN_LIMITED_ROW_RATE = 4_000
# The same for a range that is nearly full while others have room, as a share of its capacity. This
# leaves it 30 s to shed rows.
NEARLY_FULL_GROWTH_RATE = 0.005
MIN_NEARLY_FULL_ROW_RATE = 100

# While a group answers queries, bulk entries get about a tenth of each member's event loop, and
# arrive one at a time. See journal/event-loop-stalls.md.
MIN_PACED_QUERY_RATE = 10.0
PACED_BYTES_PER_SECOND = 6 << 20
# Between these sustained lags of the leader's loop, that rate falls exponentially to the minimum.
# Reads are shed from about the upper one. See journal/group-commit.md.
SHORTAGE_LAGS = 0.004, 0.010
MIN_PACED_BYTES_PER_SECOND = 16 << 10
MAX_PACING_DURATION = 3.0  # Of one write, so that the lane soon notices the end of a shortage.
_MIN_ROW_COST = 192  # Applying a smaller row, or deleting one, takes as long as this many bytes.
_ENTRY_COST = 128


def compute_write_cost(write: Write) -> int:
    """Return the work of sending and applying the entry of `write`, in bytes."""
    byte_count = 0 if write.rows is None else write.rows.byte_count
    return _ENTRY_COST + max(byte_count, _MIN_ROW_COST * write.row_count)


def compute_shortage(value: float, low: float, high: float) -> float:
    """Return 0 up to `low` and 1 from `high`, and interpolate linearly between them."""
    return min(max((value - low) / (high - low), 0.0), 1.0)


def compute_pacing_duration(cost: int, lag: float) -> float:
    """Return the seconds by which a bulk write of `cost` delays the next one beside queries.

    Queries have priority, because publishers would retry through any refusal. A batch waits for its
    slowest range, so the rate has no memory of an earlier lag.
    """
    shortage = compute_shortage(lag, *SHORTAGE_LAGS)
    rate_share = math.pow(MIN_PACED_BYTES_PER_SECOND / PACED_BYTES_PER_SECOND, shortage)
    return min(cost / (rate_share * PACED_BYTES_PER_SECOND), MAX_PACING_DURATION)


class RowLoad(NamedTuple):
    row_count: float
    byte_count: float  # Encoded.


class GrowthLimit(NamedTuple):
    """Slows the bulk writes of a range that awaits its balancing.

    A *use* is a share of the range's capacity. Memory follows the rows, and the disk their bytes.
    """

    is_limited: bool = False  # Splits or exchanges of voters will copy the rows again.
    max_use: float = math.inf  # Beyond this, the range is nearly full while others have room.
    row_use: float = 0.0
    byte_use: float = 0.0
    is_overdue: bool = False  # It has long been beyond `max_use`, and has shed no rows.

    def compute_use(self, load: RowLoad) -> float:
        return max(self.row_use * load.row_count, self.byte_use * load.byte_count)

    def expects_free_space(self, stored: RowLoad) -> bool:
        """Return whether a range with the `stored` rows is about to hand some of them over."""
        return self.compute_use(stored) > self.max_use and not self.is_overdue

    def compute_delay(self, stored: RowLoad, added: RowLoad) -> float:
        """Return the seconds by which the `added` rows delay the next bulk write."""
        if self.compute_use(stored) > self.max_use:
            delay = self.compute_use(added) / NEARLY_FULL_GROWTH_RATE
            return min(delay, added.row_count / MIN_NEARLY_FULL_ROW_RATE)
        if self.is_limited:
            return added.row_count / max(
                MIN_LIMITED_ROW_RATE, LIMITED_GROWTH_RATE * stored.row_count
            )
        return 0.0
