"""Which ranges should split and which should merge. Every leader computes the same plan.

An oversized range can pass its excess along the ring, which moves those rows once for each
boundary that they cross. Or it can split, while a small range elsewhere merges to keep the range
count. The plan takes whichever moves fewer rows.
"""

import heapq
import math
import statistics
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from itertools import takewhile

from topicring.model.ring import GroupId
from topicring.overlay.policy.view import MIN_EXCESS_ROWS, RingView

# Sizes relative to the mean. A range acts above TRIGGER_RATIO, and fills others to FILL_RATIO.
TRIGGER_RATIO = 1.2
FILL_RATIO = 1.08
MIN_SHIFT_RATIO = (TRIGGER_RATIO - 1) / 2
# A write rate must exceed its limit by this factor to cause a merge, so that it still exceeds the
# limit when the members of that merge arrive.
WRITE_MERGE_MARGIN = 1.25
# The most pieces for which one range requests members and merges at a time.
MAX_PIECE_COUNT = 4
# Bounds the search for free capacity around a merge candidate.
MAX_MERGE_DISTANCE = 8
# Merges stop at this share of the range count, in case the splits that they supply do not follow.
MIN_RANGE_SHARE = 0.8


@dataclass(frozen=True)
class RangeLimits:
    min_count: int
    max_count: int
    trigger_ratio: float


@dataclass
class Spill:
    """How rows would spread from one range into the nearest free capacity."""

    row_counts: dict[int, float]  # By direction: -1 toward lower keys, 1 toward higher keys.
    cost: float  # Rows times the boundaries that they cross; infinite if they do not fit.


@dataclass
class RangePlan:
    piece_counts: list[int]  # For each range, the number of ranges that it should become.
    merge_targets: dict[int, int] = field(default_factory=dict)  # By the index of the source.
    shifts: dict[int, tuple[int, float]] = field(default_factory=dict)  # (target, row count).


def is_oversized(view: RingView, size: float, trigger_ratio: float) -> bool:
    return size > max(trigger_ratio * view.mean_size, view.mean_size + MIN_EXCESS_ROWS)


def is_write_hot(view: RingView, index: int, margin: float = 1.0) -> bool:
    load = view.records[index].load
    return load.write_rate > margin * view.write_limit and load.descriptor_count > MIN_EXCESS_ROWS


def compute_spill(view: RingView, index: int, row_count: float, max_distance: int) -> Spill:
    spill = Spill({-1: 0.0, 1: 0.0}, cost=0.0)
    sizes, capacity = view.sizes, FILL_RATIO * view.mean_size
    for distance in range(1, max_distance + 1):
        others = [
            other for other in (index - distance, index + distance) if 0 <= other < len(sizes)
        ]
        for other in sorted(others, key=sizes.__getitem__):
            moved_count = min(row_count, max(0.0, capacity - sizes[other]))
            spill.row_counts[1 if other > index else -1] += moved_count
            spill.cost += moved_count * distance
            row_count -= moved_count
        if row_count <= 0:
            return spill
    spill.cost = math.inf
    return spill


def compute_excess_spill(view: RingView, index: int, piece_count: int = 1) -> Spill:
    """Return the spill of the rows of range `index` that do not fit into `piece_count` ranges."""
    excess = max(0.0, view.sizes[index] - piece_count * FILL_RATIO * view.mean_size)
    return compute_spill(view, index, excess, len(view.sizes))


def plan_shift(
    view: RingView, index: int, stalled_ids: Container[GroupId]
) -> tuple[int, float] | None:
    """Return the neighbour to which the oversized range `index` should shift, and the row count.

    Rows move only into a neighbour's own free capacity, or toward the side of the boundary that
    holds less than its share. Both run out, so shifts cannot pass rows back and forth. A side ends
    at a stalled group, which passes no rows on.
    """
    sides = {
        direction: [
            view.sizes[other]
            for other in takewhile(lambda i: view.records[i].group_id not in stalled_ids, others)
        ]
        for direction, others in ((-1, range(index)[::-1]), (1, range(index + 1, len(view.sizes))))
    }
    share = statistics.fmean([*sides[-1], view.sizes[index], *sides[1]])
    capacity, min_count = FILL_RATIO * view.mean_size, MIN_SHIFT_RATIO * view.mean_size
    limits = {
        direction: limit
        for direction, side in sides.items()
        if side and (limit := max(len(side) * share - sum(side), capacity - side[0])) >= min_count
    }
    if not limits:
        return None
    row_counts = compute_excess_spill(view, index).row_counts
    direction = max(limits, key=row_counts.__getitem__)
    row_count = row_counts[direction] if len(limits) == 2 else sum(row_counts.values())
    return index + direction, max(min_count, min(row_count, limits[direction]))


def plan_ranges(view: RingView, limits: RangeLimits, stalled_ids: Container[GroupId]) -> RangePlan:
    """Plan the splits and merges that balance the ring, without the groups of `stalled_ids`."""
    plan = RangePlan([1] * len(view.records))
    available = [
        index
        for index, record in enumerate(view.records)
        if view.is_idle(index) and record.group_id not in stalled_ids
    ]
    _add_pieces(view, plan, stalled_ids, limits.min_count - view.range_count)
    merges = _find_merges(view, plan, available)
    for _ in range(view.range_count - limits.max_count):
        if merge := next(merges, None):
            plan.merge_targets[merge[1]] = merge[2]
    splits = sorted(_find_splits(view, plan, available, limits.trigger_ratio), reverse=True)
    pair_count = max(0, view.range_count - int(MIN_RANGE_SHARE * limits.max_count))
    for saving, index in splits[:pair_count]:
        merge = next(merges, None)
        if merge is None or merge[0] > saving:
            break
        plan.merge_targets[merge[1]] = merge[2]
        plan.piece_counts[index] += 1
    for index, size in enumerate(view.sizes):
        is_shifting = plan.piece_counts[index] == 1 and is_oversized(
            view, size, limits.trigger_ratio
        )
        if is_shifting and view.is_idle(index) and (shift := plan_shift(view, index, stalled_ids)):
            plan.shifts[index] = shift
    return plan


def _add_pieces(
    view: RingView, plan: RangePlan, stalled_ids: Container[GroupId], count: int
) -> None:
    """Assign `count` new ranges, each to the range whose pieces are then the largest."""
    weights = view.sizes if view.has_data else view.live_counts
    heap = [
        (-math.inf if is_write_hot(view, index) else -weights[index], index)
        for index, record in enumerate(view.records)
        if count > 0 and record.group_id not in stalled_ids
    ]
    heapq.heapify(heap)
    for _ in range(count if heap else 0):
        index = heap[0][1]
        plan.piece_counts[index] += 1
        heapq.heapreplace(heap, (-weights[index] / plan.piece_counts[index], index))


def _find_splits(
    view: RingView, plan: RangePlan, available: list[int], trigger_ratio: float
) -> Iterator[tuple[float, int]]:
    """Yield (rows saved over shifting, index) for each further piece that a range could use."""
    for index in available:
        size = view.sizes[index]
        if is_write_hot(view, index, WRITE_MERGE_MARGIN) and plan.piece_counts[index] == 1:
            yield math.inf, index
        elif is_oversized(view, size, trigger_ratio):
            for piece_count in range(plan.piece_counts[index], MAX_PIECE_COUNT):
                cost = compute_excess_spill(view, index, piece_count).cost
                if (saving := cost - size / (piece_count + 1)) > 0:
                    yield saving, index


def _find_merges(
    view: RingView, plan: RangePlan, available: list[int]
) -> Iterator[tuple[float, int, int]]:
    """Yield (rows moved, source, target) for merges that can run concurrently, cheapest first."""
    unused = {index for index in available if plan.piece_counts[index] == 1}
    candidates = sorted(
        (compute_spill(view, index, view.sizes[index], MAX_MERGE_DISTANCE).cost, index)
        for index in unused
        if view.sizes[index] <= view.mean_size
    )
    for cost, source in candidates:
        write_headroom = view.write_limit * 0.75 - view.records[source].load.write_rate
        targets = [
            index
            for index in view.get_neighbours(source)
            if index in unused and view.records[index].load.write_rate < write_headroom
        ]
        if source in unused and targets:
            target = min(targets, key=view.sizes.__getitem__)
            # The cost counts on the capacity of both neighbours.
            unused -= {source - 1, source, source + 1}
            yield cost, source, target
