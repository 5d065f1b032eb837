"""How long a leader may hold a write, and how fast it appends bulk writes."""

from topicring.protocol.commands import Write

# A limited range accepts this share of its rows each second, and at least this many rows. A split
# takes 10 s or more, and halves it. See journal/bulk-load.md.
LIMITED_GROWTH_RATE = 0.02
MIN_LIMITED_ROW_RATE = 4_000

SMALL_BATCHING_PERIOD = 0.02
# Each append wakes every member, so a leader that waits for a core sends fewer of them.
MIN_BATCHING_LAG = 0.004
BATCHING_PERIOD_PER_LAG = 75
MAX_SMALL_BATCHING_PERIOD = 0.25
# Beside queries. Otherwise the coordinator's period applies, which hardly slows a load.
BULK_BATCHING_PERIOD = 1.0

# While a group answers queries, bulk entries get about a tenth of each member's event loop, and
# arrive one at a time. See journal/event-loop-stalls.md.
MIN_PACED_QUERY_RATE = 10.0
PACED_BYTES_PER_SECOND = 6 << 20
_MIN_ROW_COST = 192  # Applying a smaller row, or deleting one, takes as long as this many bytes.
_ENTRY_COST = 128


def compute_write_cost(write: Write) -> int:
    """Return the work of sending and applying the entry of `write`, in bytes."""
    byte_count = 0 if write.rows is None else write.rows.byte_count
    return _ENTRY_COST + max(byte_count, _MIN_ROW_COST * write.row_count)


def compute_small_batching_period(lag: float) -> float:
    """Return the longest hold of a small write. It grows once `lag` shows a lack of CPU."""
    period = BATCHING_PERIOD_PER_LAG * (lag - MIN_BATCHING_LAG)
    return min(max(period, SMALL_BATCHING_PERIOD), MAX_SMALL_BATCHING_PERIOD)


def compute_limited_row_rate(stored_row_count: int) -> float:
    """Return the rows a second for a range that awaits several splits, which would copy them."""
    return max(MIN_LIMITED_ROW_RATE, LIMITED_GROWTH_RATE * stored_row_count)
