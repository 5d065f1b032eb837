"""Which rows to merge next.

A segment's *fill* is its live rows' share of the size limit of a segment. The *partitions* are
large segments with disjoint key intervals, and hold most rows of a large table. Each has a *cell*:
the keys from its first one to the next partition's. All other segments are *overlays*. Small
overlays merge with each other by size, and overlays merge into the partitions one cell at a time.
So no merge writes more than one full segment.
"""

import bisect
import math
from collections.abc import Sequence
from typing import NamedTuple

from topicring.curve.interval import KEY_SPACE, KEY_SPACE_END, KEY_SPACE_START, Interval
from topicring.index.segment import Segment, get_segment_limits

MIN_PARTITION_FILL = 1 / 4


class MergePolicy(NamedTuple):
    # A small segment merges with all smaller ones when they have this multiple of its live rows.
    size_ratio: float
    # A partition merges with the overlays in its cell when they have this multiple of its fill.
    overlay_ratio: float
    # A segment is rewritten when its deleted rows are this multiple of its live ones.
    deleted_ratio: float
    # The overlays may always reach this fill, as far as `size_ratio` allows.
    overlay_fill: float = 0

    @property
    def is_bulk(self) -> bool:
        return self.overlay_fill > 0


# Without queries, a row is copied once each time a small table grows eightfold.
LOAD_POLICY = MergePolicy(size_ratio=7, overlay_ratio=1 / 4, deleted_ratio=1 / 2, overlay_fill=1.5)
BULK_POLICY = MergePolicy(size_ratio=3, overlay_ratio=1 / 4, deleted_ratio=1 / 2, overlay_fill=1)
# Beside queries, each further segment costs about as much as the merges that would avoid it.
STEADY_POLICY = MergePolicy(size_ratio=1, overlay_ratio=1 / 8, deleted_ratio=1 / 8)
# Leaves nearly all rows in the partitions, which is what a search prunes best.
IDLE_POLICY = MergePolicy(size_ratio=1 / 16, overlay_ratio=1 / 16, deleted_ratio=1 / 8)


class MergePlan(NamedTuple):
    """Merge the first live rows of `sources` in `interval`, up to `max_fill`."""

    sources: list[Segment]
    interval: Interval = KEY_SPACE
    max_fill: float = 1.0


def estimate_segment_rows(dimensions: int, row_bytes: float) -> float:
    """Return the most rows in one merge, for rows with an encoded size of `row_bytes`."""
    max_rows, max_bytes = get_segment_limits(dimensions)
    return min(max_rows, max_bytes / row_bytes)


def plan_merge(segments: Sequence[Segment], policy: MergePolicy) -> MergePlan | None:
    """Return the merge that is due among `segments`, which all have live rows."""
    fills = {segment: _measure_fill(segment, segment.live_count) for segment in segments}
    small = [segment for segment in segments if fills[segment] < MIN_PARTITION_FILL]
    if sources := _choose_small_sources(small, fills, policy):
        return MergePlan(sources)
    if len(small) == len(segments):
        return None
    partitions = _choose_partitions({s: f for s, f in fills.items() if f >= MIN_PARTITION_FILL})
    overlays = [segment for segment in segments if segment not in partitions]
    ratio = policy.overlay_fill / sum(map(fills.__getitem__, partitions))
    ratio = max(policy.overlay_ratio, min(ratio, policy.size_ratio))
    overlay_fill = sum(map(fills.__getitem__, overlays))
    starts = [KEY_SPACE_START, *(interval.start for interval in [*partitions.values()][1:])]
    for partition, start, end in zip(partitions, starts, [*starts[1:], KEY_SPACE_END], strict=True):
        cell, due_fill = Interval(start, end), ratio * fills[partition]
        if _has_excess_deletions(partition, policy.deleted_ratio) or (
            overlay_fill >= due_fill and _sum_fills(overlays, cell) >= due_fill
        ):
            return _plan_cell_merge(partition, partitions[partition], overlays, cell)
    # While the cells take an overlay's rows one by one, rewriting it early would be wasted.
    wasteful = (segment for segment in overlays if _has_excess_deletions(segment, 1))
    return next((MergePlan([segment]) for segment in wasteful), None)


def _choose_small_sources(
    segments: list[Segment], fills: dict[Segment, float], policy: MergePolicy
) -> list[Segment]:
    ascending = sorted(segments, key=lambda segment: segment.live_count)
    source_count, smaller_rows, total_fill = 0, 0, 0.0
    for index, segment in enumerate(ascending):
        total_fill += fills[segment]
        if total_fill > 1:
            return ascending[:index]
        if smaller_rows >= policy.size_ratio * segment.live_count or _has_excess_deletions(
            segment, max(policy.deleted_ratio, min(policy.size_ratio, 1))
        ):
            source_count = index + 1
        smaller_rows += segment.live_count
    return ascending[:source_count]


def _choose_partitions(fills: dict[Segment, float]) -> dict[Segment, Interval]:
    """Return, in key order, the segments with disjoint intervals that have the most fill."""
    intervals = {segment: segment.find_live_interval() for segment in fills}
    ascending = sorted(fills, key=lambda segment: intervals[segment].end)
    ends = [intervals[segment].end for segment in ascending]
    best: list[tuple[float, list[Segment]]] = [(0, [])]  # Item i chooses among the first i.
    for segment in ascending:
        fill, chosen = best[bisect.bisect_right(ends, intervals[segment].start)]
        fill += fills[segment]
        best.append((fill, [*chosen, segment]) if fill > best[-1][0] else best[-1])
    return {segment: intervals[segment] for segment in best[-1][1]}


def _plan_cell_merge(
    partition: Segment, live_interval: Interval, overlays: list[Segment], cell: Interval
) -> MergePlan:
    """A cell that exceeds a segment is merged in equal parts, of which this is the first.

    Its remaining rows then follow the new partition's last key, so such rows go first.
    """
    if live_interval.end < cell.end:
        tail = Interval(live_interval.end, cell.end)
        if _sum_fills(overlays, tail) >= MIN_PARTITION_FILL:
            cell = tail
    sources = [segment for segment in (partition, *overlays) if segment.count_rows(cell)]
    fill = _sum_fills(sources, cell)
    return MergePlan(sources, cell, fill / math.ceil(fill) if fill > 1 else 1)


def _has_excess_deletions(segment: Segment, ratio: float) -> bool:
    return len(segment.states) - segment.live_count >= ratio * segment.live_count


def _sum_fills(segments: Sequence[Segment], interval: Interval) -> float:
    return sum(_measure_fill(segment, segment.count_rows(interval)) for segment in segments)


def _measure_fill(segment: Segment, row_count: int) -> float:
    """Return the fill of `row_count` of the segment's rows, if they are of average size."""
    max_rows, max_bytes = get_segment_limits(segment.dimensions)
    return row_count * max(1 / max_rows, segment.encoded_bytes / len(segment.states) / max_bytes)
