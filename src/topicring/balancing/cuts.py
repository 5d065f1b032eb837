"""Converts a `Cut`, the balancer's share of a range, to an interval of keys."""

from collections.abc import Callable, Iterable

from topicring.balancing.balancer import Cut
from topicring.curve.interval import KEY_BYTES, Interval, decode_boundary, find_shortest_boundary
from topicring.index.table import DescriptorTable

# With fewer keys than this, their quantiles say little about where later keys will fall.
MIN_KEY_COUNT = 16


def find_edge(
    cut: Cut, interval: Interval, table: DescriptorTable, written_keys: Iterable[bytes]
) -> Interval | None:
    """Return the edge of `interval` that `cut` describes, or None if it is too narrow to cut."""
    sample = sorted({key for key in written_keys if key in interval})
    row_count = table.count_rows(interval)
    if cut.basis == "writes" and len(sample) >= MIN_KEY_COUNT:
        boundary = _find_boundary(cut, len(sample), sample.__getitem__)
    elif row_count >= MIN_KEY_COUNT:
        boundary = _find_boundary(
            cut, row_count, lambda rank: table.get_key_at_rank(interval, rank)
        )
    else:
        start = decode_boundary(interval.start)
        key_count = decode_boundary(interval.end) - start
        if key_count < MIN_KEY_COUNT:
            return None
        boundary = _find_boundary(cut, key_count, lambda rank: (start + rank).to_bytes(KEY_BYTES))
    if cut.side == "low":
        return Interval(interval.start, boundary)
    return Interval(boundary, interval.end)


def _find_boundary(cut: Cut, key_count: int, get_key: Callable[[int], bytes]) -> bytes:
    """Return the shortest boundary in the window of `cut`, with a key on each side of it."""
    low, high = cut.min_fraction, cut.max_fraction
    if cut.side == "high":
        low, high = 1 - high, 1 - low
    low_rank, high_rank = (
        min(max(round(fraction * key_count), 1), key_count - 1) for fraction in (low, high)
    )
    return find_shortest_boundary(get_key(low_rank - 1), get_key(high_rank))
