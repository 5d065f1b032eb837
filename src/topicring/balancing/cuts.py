"""Converts a `Cut`, the balancer's share of a range, to an interval of keys."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from topicring.balancing.actions import Cut
from topicring.curve.interval import KEY_BYTES, Interval, decode_boundary, find_shortest_boundary
from topicring.replica.state.range_state import RowStatistics

# With fewer keys than this, their quantiles say little about where later keys will fall.
MIN_KEY_COUNT = 16
_SIZE_SAMPLE_COUNT = 1024


def find_edge(
    cut: Cut, interval: Interval, rows: RowStatistics, written_keys: Iterable[bytes]
) -> Interval | None:
    """Return the edge of `interval` that `cut` describes, or None if it is too narrow to cut."""
    if cut.boundary is not None:
        edge = _find_fixed_edge(cut, cut.boundary, interval, rows)
        if edge or cut.fallback is None:
            return edge
        cut = replace(cut.fallback, size=cut.size)
    sample = sorted(key for key in written_keys if key in interval)
    row_count = rows.count_rows(interval)
    if cut.basis == "writes" and len(set(sample)) >= MIN_KEY_COUNT:
        boundary = _find_write_boundary(cut, sample)
    elif row_count >= MIN_KEY_COUNT:
        boundary = _find_boundary(
            _convert_to_row_shares(cut, interval, rows),
            row_count,
            lambda rank: rows.get_key_at_rank(interval, rank),
        )
    else:
        start = decode_boundary(interval.start)
        key_count = decode_boundary(interval.end) - start
        if key_count < MIN_KEY_COUNT:
            return None
        boundary = _find_boundary(cut, key_count, lambda rank: (start + rank).to_bytes(KEY_BYTES))
    return _build_edge(cut, interval, boundary)


def _find_fixed_edge(
    cut: Cut, boundary: bytes, interval: Interval, rows: RowStatistics
) -> Interval | None:
    if not interval.start < boundary < interval.end:
        return None
    edge, row_count = _build_edge(cut, interval, boundary), rows.count_rows(interval)
    if row_count < MIN_KEY_COUNT:
        return edge
    cut = _convert_to_row_shares(cut, interval, rows)
    return (
        edge if cut.min_fraction <= rows.count_rows(edge) / row_count <= cut.max_fraction else None
    )


def _build_edge(cut: Cut, interval: Interval, boundary: bytes) -> Interval:
    if cut.side == "low":
        return Interval(interval.start, boundary)
    return Interval(boundary, interval.end)


def _convert_to_row_shares(cut: Cut, interval: Interval, rows: RowStatistics) -> Cut:
    """The balancer's shares are of `cut.size`, and the rows at an edge may differ from the rest."""
    if not any(cut.size):  # The record predates the range's first rows.
        return cut
    byte_shares = _accumulate_shares(cut, rows.sample_row_bytes(interval, _SIZE_SAMPLE_COUNT))
    row_shares = np.linspace(0, 1, len(byte_shares))
    sizes = np.maximum(cut.size.by_bytes * byte_shares, cut.size.by_rows * row_shares)
    return _convert_shares(cut, sizes / sizes.max())


def _accumulate_shares(cut: Cut, weights: Sequence[int]) -> NDArray[np.float64]:
    """Return the share of `weights`, in key order, between the side of `cut` and each position."""
    ordered = np.array(weights if cut.side == "low" else weights[::-1], np.float64)
    totals = np.cumulative_sum(ordered, include_initial=True)
    return totals / float(totals[-1])


def _convert_shares(cut: Cut, shares: NDArray[np.float64]) -> Cut:
    """Return `cut` with shares of the positions, which have the ascending `shares` of its basis."""
    fractions = [cut.min_fraction, cut.max_fraction]
    low, high = np.interp(fractions, shares, np.linspace(0, 1, len(shares))).tolist()
    return replace(cut, min_fraction=low, max_fraction=high)


def _find_write_boundary(cut: Cut, sample: list[bytes]) -> bytes:
    """`sample` is ascending, and has each key as often as it was written."""
    keys, counts = zip(*Counter(sample).items(), strict=True)
    return _find_boundary(
        _convert_shares(cut, _accumulate_shares(cut, counts)), len(keys), keys.__getitem__
    )


def _find_boundary(cut: Cut, key_count: int, get_key: Callable[[int], bytes]) -> bytes:
    """Return the shortest boundary in the window of `cut`, with a key on each side of it."""
    low, high = cut.min_fraction, cut.max_fraction
    if cut.side == "high":
        low, high = 1 - high, 1 - low
    low_rank, high_rank = (
        min(max(round(fraction * key_count), 1), key_count - 1) for fraction in (low, high)
    )
    return find_shortest_boundary(get_key(low_rank - 1), get_key(high_rank))
