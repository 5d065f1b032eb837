"""Which ranges should split, merge or shift. Every leader computes the same plan.

An oversized range can pass its excess along the ring, which moves those rows once for each
boundary that they cross. Or a group with a small range can *relocate*: it merges that range into a
neighbour, and takes a part of the oversized one. The plan takes whichever moves fewer rows.
"""

import heapq
import math
import sys
from collections import Counter
from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from topicring.balancing.flows import compute_flows
from topicring.balancing.view import FILL_RATIO, MIN_EXCESS_ROWS, RingView
from topicring.curve.interval import Interval
from topicring.curve.tiles import Tiles
from topicring.model.ring import VOTER_COUNT, GroupId

# Sizes relative to the fair size. A range acts above TRIGGER_RATIO.
TRIGGER_RATIO = 1.2
MIN_SHIFT_RATIO = (TRIGGER_RATIO - FILL_RATIO) / 2
# A range that passes rows on before their replacements arrive keeps itself and its target within
# these sizes. Beyond them, other leaders would plan merges and splits for a transient imbalance.
MIN_TRANSIT_RATIO = 0.75
MAX_TRANSIT_RATIO = 1.5
# A relocation must save this many rows, because it leaves three ranges far from their fair sizes.
RELOCATION_COST_RATIO = 1.0
# Groups are similar within this factor. One relocates only to a range of a similar fair size.
SIMILAR_GROUP_RATIO = 2.0
# A small range relocates rather than pass on over this many times its size, a part in each shift.
BYPASS_RATIO = 3.0
# A write rate must exceed its limit by this factor to cause a merge, so that it still exceeds the
# limit when the group of that merge arrives.
WRITE_MERGE_MARGIN = 1.25
# A merged range stays below this share of the write limit, so that it does not split again.
MERGED_WRITE_SHARE = 0.75
IDLE_WRITE_SHARE = 0.1
# The most pieces for which one range requests members or groups at a time.
MAX_PIECE_COUNT = 4
# Bounds the search for free capacity around a merge candidate.
MAX_MERGE_DISTANCE = 8
MAX_SKIPPED_MERGE_COUNT = 16  # Bounds the search for a group of the right capacity.
# Relocations stop while only this share of the range count owns keys.
MIN_RANGE_SHARE = 0.7


@dataclass(frozen=True)
class RangeLimits:
    min_count: int
    max_count: int
    trigger_ratio: float
    is_loading: bool = False
    spare_count: int = 0  # Relocating groups that have not been given their next range yet.
    handoff_budget: int = sys.maxsize  # Handoffs that may begin now, over the whole ring.


@dataclass
class RangePlan:
    piece_counts: list[int]  # For each range, the number of groups that its members should form.
    merge_targets: dict[int, int] = field(default_factory=dict)  # By the index of the source.
    relocating: set[int] = field(default_factory=set)  # Sources whose group outlives the merge.
    bypassing: set[int] = field(default_factory=set)  # Those of them that throttled a flow.
    awaited_counts: Counter[int] = field(default_factory=Counter)  # Relocating groups, by range.
    shifts: dict[int, tuple[int, float]] = field(default_factory=dict)  # (target, row count).
    # While an empty fitted ring grows: the share of the future rows that each range covers.
    expected_shares: list[float] | None = None

    @property
    def is_empty(self) -> bool:
        return not (self.has_splits or self.merge_targets or self.shifts)

    @property
    def has_splits(self) -> bool:
        return max(self.piece_counts) > 1 or bool(self.awaited_counts)


class _Merge(NamedTuple):
    cost: float  # See `compute_spill_cost`.
    source: int
    target: int


class _Flow(NamedTuple):
    is_source_oversized: bool
    row_count: float
    source: int
    target: int


def is_oversized(view: RingView, index: int, trigger_ratio: float) -> bool:
    size = view.sizes[index]
    has_excess = size > view.fair_sizes[index] + MIN_EXCESS_ROWS
    return has_excess and size > view.compute_size_limit(index, trigger_ratio)


def is_write_hot(view: RingView, index: int, margin: float = 1.0) -> bool:
    has_rows = view.records[index].load.descriptor_count > MIN_EXCESS_ROWS
    return has_rows and view.write_rates[index] > margin * view.write_limit


def compute_spill_cost(view: RingView, index: int, row_count: float, max_distance: int) -> float:
    """Return the rows times the boundaries that they cross to reach the nearest free capacity.

    The cost is infinite if `row_count` rows do not fit within `max_distance` of range `index`.
    """
    if row_count <= 0:
        return 0.0
    free_counts, cost = view.free_row_counts, 0.0
    for distance in range(1, max_distance + 1):
        for other in (index - distance, index + distance):
            if 0 <= other < len(free_counts) and free_counts[other] > 0:
                moved_count = min(row_count, free_counts[other])
                cost += moved_count * distance
                row_count -= moved_count
        if row_count <= 0:
            return cost
    return math.inf


def plan_ranges(
    view: RingView,
    limits: RangeLimits,
    stalled_ids: Container[GroupId],
    suspect_ids: Container[GroupId] = (),
) -> RangePlan:
    """Plan the handoffs that balance the ring, without the groups of `stalled_ids`.

    Those of `suspect_ids` get another attempt, but no shift between other ranges relies on it.
    Otherwise such shifts would be undone at each stall of a dead group.
    """
    plan = RangePlan([1] * len(view.records))
    is_stalled = [record.group_id in stalled_ids for record in view.records]
    indices = range(len(view.records))
    available = [  # For merges, on whose completion the flows count.
        index
        for index in indices
        if view.is_idle(index) and not (is_stalled[index] or view.is_leaderless[index])
    ]
    budget = limits.handoff_budget
    _add_pieces(view, plan, stalled_ids, min(budget, limits.min_count - view.range_count))
    budget -= sum(plan.piece_counts) - len(plan.piece_counts)
    merges = _find_merges(view, plan, available)
    surplus_count = max(0, min(budget, view.range_count - limits.max_count))
    plan.merge_targets = {merge.source: merge.target for merge in islice(merges, surplus_count)}
    budget -= len(plan.merge_targets)
    usable = [index for index in indices if not is_stalled[index]]
    splits = sorted(_find_splits(view, plan, usable, limits.trigger_ratio), reverse=True)
    plan.awaited_counts.update(index for _, index in splits[: limits.spare_count])
    max_spare_count = max(0, view.range_count - int(MIN_RANGE_SHARE * limits.max_count))
    fair_sizes, skipped = view.fair_sizes, list[_Merge]()
    for saving, index in splits[limits.spare_count : max_spare_count][:budget]:
        merge = _take_relocation(view, index, skipped, merges)
        if merge is None and skipped:
            continue
        if merge is None or merge.cost + RELOCATION_COST_RATIO * fair_sizes[index] > saving:
            break
        merged_size = view.sizes[merge.source] + view.sizes[merge.target]
        if merged_size >= view.sizes[index] and not is_write_hot(view, index):
            continue  # The group would claim its own rows back, again and again.
        plan.merge_targets[merge.source] = merge.target
        plan.relocating.add(merge.source)
        plan.awaited_counts[index] += 1

    def list_flows(indices: list[int]) -> list[_Flow]:
        runs = _find_open_runs(view, indices)
        return [flow for run in runs for flow in _find_flows(view, plan, run, limits.trigger_ratio)]

    suspects = {index for index in usable if view.records[index].group_id in suspect_ids}
    flows = list_flows([index for index in usable if index not in suspects])
    if suspects:
        flows += [flow for flow in list_flows(usable) if suspects & {flow.source, flow.target}]
    max_count = min(budget, max_spare_count - limits.spare_count) - len(plan.relocating)
    merging = _add_bypasses(view, plan, flows, available, max_count)
    # A range that should shift both ways begins with the larger shift.
    for _, row_count, source, target in sorted(_limit_flows(view, flows), reverse=True):
        if len(plan.shifts) < budget - len(plan.relocating) and merging.isdisjoint(
            (source, target)
        ):
            plan.shifts.setdefault(source, (target, row_count))
    return plan


def _take_relocation(
    view: RingView, index: int, skipped: list[_Merge], merges: Iterator[_Merge]
) -> _Merge | None:
    """Remove the first of `skipped` and `merges` whose group can take half of range `index`."""

    def is_suitable(merge: _Merge) -> bool:
        low, high = sorted(view.fair_sizes[range_index] for range_index in (merge.source, index))
        has_room = view.sizes[index] / 2 <= view.max_sizes[merge.source]
        return has_room and high <= SIMILAR_GROUP_RATIO * low

    if merge := next(filter(is_suitable, skipped), None):
        skipped.remove(merge)
        return merge
    for merge in islice(merges, MAX_SKIPPED_MERGE_COUNT - len(skipped)):
        if is_suitable(merge):
            return merge
        skipped.append(merge)
    return None


def _can_combine_writes(view: RingView, first: int, second: int) -> bool:
    write_rate = view.write_rates[first] + view.write_rates[second]
    return write_rate < MERGED_WRITE_SHARE * view.write_limit


def _can_shift_rows(view: RingView, first: int, second: int) -> bool:
    """Return whether no shift can undo a write split. A nearly idle range is no half of one."""
    rates = [view.write_rates[index] / view.write_limit for index in (first, second)]
    is_beside_idle = min(rates) < IDLE_WRITE_SHARE and sum(rates) < 1
    return is_beside_idle or _can_combine_writes(view, first, second)


def _find_open_runs(view: RingView, indices: list[int]) -> list[list[int]]:
    """Divide `indices` into runs of consecutive ranges between which rows may shift.

    A few rows at an edge may take all of a range's writes, so any shift could undo a write split.
    """
    runs: list[list[int]] = []
    for index in indices:
        if not (runs and runs[-1][-1] == index - 1 and _can_shift_rows(view, index - 1, index)):
            runs.append([])
        runs[-1].append(index)
    return runs


def _find_flows(
    view: RingView, plan: RangePlan, run: list[int], trigger_ratio: float
) -> Iterator[_Flow]:
    """Yield the flows that begin at an oversized one of the consecutive ranges `run`.

    The ranges downstream of an oversized one make room at the same time. Otherwise its excess
    would cross one boundary after the other, with a round of gossip and planning for each.
    """
    sources = {i for i in run if _count_parts(view, plan, i) == 1 and i not in plan.merge_targets}
    oversized = {index for index in sources if is_oversized(view, index, trigger_ratio)}
    if not oversized:
        return
    flows = compute_flows([_compute_excess(view, plan, index) for index in run])
    for direction in (-1, 1):
        is_downstream = False
        for source in run[::direction]:
            target = source + direction
            flow = direction * flows[max(source, target) - run[0]]
            is_downstream = (
                (is_downstream or source in oversized)
                and flow > 0
                and flow >= _compute_min_shift(view, source, target)
            )
            if is_downstream and source in sources and view.is_idle(source):
                yield _Flow(source in oversized, flow, source, target)


def _count_parts(view: RingView, plan: RangePlan, index: int) -> int:
    """Return the number of ranges that the flows expect range `index` to become.

    Where space is short, they count on no split that lacks its members: these may never arrive.
    """
    is_certain = not view.is_constrained or view.can_split(index)
    return (plan.piece_counts[index] if is_certain else 1) + plan.awaited_counts[index]


def _compute_min_shift(view: RingView, source: int, target: int) -> float:
    return MIN_SHIFT_RATIO * min(view.tolerances[source], view.tolerances[target])


def _limit_flows(view: RingView, flows: list[_Flow]) -> Iterator[_Flow]:
    """Yield the part of each flow that its source can spare and its target can take now."""
    sizes, fair_sizes = view.sizes, view.fair_sizes
    for is_source_oversized, flow, source, target in flows:
        row_count = min(
            flow,
            sizes[source] - MIN_TRANSIT_RATIO * fair_sizes[source],
            view.max_sizes[target] - sizes[target],
        )
        has_room = sizes[target] + flow <= MAX_TRANSIT_RATIO * fair_sizes[target]
        if row_count >= _compute_min_shift(view, source, target) and (
            has_room or is_source_oversized
        ):
            yield _Flow(is_source_oversized, row_count, source, target)


def _add_bypasses(
    view: RingView, plan: RangePlan, flows: list[_Flow], available: list[int], max_count: int
) -> set[int]:
    """Relocate small ranges that throttle a flow between large ones. Return the ranges involved.

    Each moves behind the last large range, so it lies between two such ranges at most once.
    """
    involved: set[int] = set()
    unused = set(available).difference(plan.merge_targets, plan.merge_targets.values())
    for flow in flows:
        index, max_size = flow.source, BYPASS_RATIO * view.fair_sizes[flow.source]
        if flow.row_count <= max_size or index not in unused or len(plan.bypassing) >= max_count:
            continue
        sides = view.fair_sizes[:index], view.fair_sizes[index + 1 :]
        targets = [
            target
            for target in view.get_neighbours(index)
            if target in unused and view.can_merge(index, target)
        ]
        if targets and all(max(side, default=0.0) > max_size for side in sides):
            target = plan.merge_targets[index] = max(targets, key=view.fair_sizes.__getitem__)
            plan.bypassing.add(index)
            involved |= {index, target}
            unused -= involved
    plan.relocating |= plan.bypassing
    return involved


def _compute_excess(view: RingView, plan: RangePlan, index: int) -> float:
    """Return the rows that range `index` has beyond its capacity, after the splits and merges."""
    if index in plan.merge_targets:
        return 0.0
    capacity = view.compute_size_limit(index, FILL_RATIO)
    piece_count = _count_parts(view, plan, index)
    excess = view.sizes[index] - piece_count * capacity
    if piece_count > 1 or (excess > capacity and not view.is_idle(index)):
        excess = min(0.0, excess)  # Later splits will take these rows.
    sources = (
        source for source in (index - 1, index + 1) if plan.merge_targets.get(source) == index
    )
    return excess + sum(view.sizes[source] for source in sources)


def _add_pieces(
    view: RingView, plan: RangePlan, stalled_ids: Container[GroupId], count: int
) -> None:
    """Assign `count` new ranges, each to the range whose pieces are then the largest."""
    if count <= 0:
        return
    weights: Sequence[float] = view.sizes if view.has_data else view.live_counts
    if max(view.capacities) > SIMILAR_GROUP_RATIO * min(view.capacities):
        # Ranges take turns at being the largest, and small ones cannot wait while learners follow.
        weights = [
            max(size, fair_size) * min(count, 2 * VOTER_COUNT)
            for size, fair_size, count in zip(
                view.sizes, view.fair_sizes, view.live_counts, strict=True
            )
        ]
    max_counts = [math.inf] * len(weights)
    if (tiles := view.tiles) and not view.has_data:
        total_count = view.range_count + count
        if aligned_count := next(
            (count for count in tiles.aligned_counts if count >= total_count), 0
        ):
            weights = _measure_spans(view, tiles)
            plan.expected_shares = [span / tiles.count for span in weights]
            # No range may take the pieces of another, even of a stalled one or of a new one that
            # has no record yet. Otherwise the boundaries between them would miss their goals.
            max_counts, stalled_ids = [span * aligned_count / tiles.count for span in weights], ()
    heap = [
        (-math.inf if is_write_hot(view, index) else -weights[index], index)
        for index, record in enumerate(view.records)
        if record.group_id not in stalled_ids and max_counts[index] > 1
        if not view.is_constrained or view.can_split(index) or view.has_founders(index)
    ]
    heapq.heapify(heap)
    while count and heap:
        _, index = heapq.heappop(heap)
        plan.piece_counts[index] += 1
        count -= 1
        if plan.piece_counts[index] < max_counts[index]:
            heapq.heappush(heap, (-weights[index] / plan.piece_counts[index], index))


def _measure_spans(view: RingView, tiles: Tiles) -> list[float]:
    """Return the tiles of each range, which predict its rows, after its split in progress."""
    known_ids = {record.group_id for record in view.records}

    def measure_span(interval: Interval) -> float:
        return tiles.compute_position(interval.end) - tiles.compute_position(interval.start)

    spans = [measure_span(record.interval) for record in view.records]
    for index, record in enumerate(view.records):
        handoff = record.load.handoff
        if handoff and handoff.partner_id not in known_ids and handoff.interval != record.interval:
            spans[index] -= measure_span(handoff.interval) * record.interval.covers(
                handoff.interval
            )
    return spans


def _find_splits(
    view: RingView, plan: RangePlan, indices: list[int], trigger_ratio: float
) -> Iterator[tuple[float, int]]:
    """Yield (rows saved over shifting, index) for each further group that a range could use."""
    for index in indices:
        size = view.sizes[index]
        if is_write_hot(view, index, WRITE_MERGE_MARGIN) and plan.piece_counts[index] == 1:
            if view.is_idle(index):
                yield math.inf, index
        elif is_oversized(view, index, trigger_ratio):
            fill_size = view.compute_size_limit(index, FILL_RATIO)
            # The other half of a split in progress has no record, and needs as many groups.
            half_count = 1 + (view.records[index].group_id in view.split_target_ids)
            if not view.is_idle(index) and size < 2 * fill_size:
                continue  # The shift in progress may suffice.
            neighbours = view.get_neighbours(index)
            can_shift = all(_can_shift_rows(view, index, neighbour) for neighbour in neighbours)
            for piece_count in range(plan.piece_counts[index], MAX_PIECE_COUNT):
                excess = size - piece_count * fill_size
                cost = compute_spill_cost(view, index, excess, len(view.sizes))
                if (
                    not can_shift
                    and size > piece_count * MAX_TRANSIT_RATIO * view.fair_sizes[index]
                ):
                    cost = math.inf
                if (saving := cost - size / (piece_count + 1)) > 0:
                    yield from [(saving, index)] * half_count


def _find_merges(view: RingView, plan: RangePlan, available: list[int]) -> Iterator[_Merge]:
    """Yield merges that can run concurrently, cheapest first."""
    unused = {index for index in available if plan.piece_counts[index] == 1}
    sizes = view.sizes
    candidates = sorted(
        (
            compute_spill_cost(view, index, sizes[index], MAX_MERGE_DISTANCE),
            min(map(sizes.__getitem__, view.get_neighbours(index)), default=0.0),
            index,
        )
        for index in unused
        if sizes[index] <= view.fair_sizes[index]
    )
    for cost, _, source in candidates:
        targets = [
            index
            for index in view.get_neighbours(source)
            if index in unused
            and view.can_merge(source, index)
            and _can_combine_writes(view, source, index)
        ]
        if source in unused and targets:
            target = min(targets, key=view.sizes.__getitem__)
            # The cost counts on the capacity of both neighbours.
            unused -= {source - 1, source, source + 1}
            yield _Merge(cost, source, target)
