"""Turns one range's part of a plan into actions, each with the time for which it must persist."""

from collections import Counter
from collections.abc import Iterator

from topicring.balancing.actions import (
    Action,
    Align,
    Basis,
    Cut,
    HostLossMerge,
    Merge,
    RegionLossMerge,
    ReleaseMembers,
    Relocate,
    Shift,
    Side,
    Split,
)
from topicring.balancing.alignment import find_split_boundary, plan_alignment
from topicring.balancing.credentials import has_other_credentials
from topicring.balancing.partners import PartnerFailures
from topicring.balancing.placement import REMOVE_AFTER, find_spreading_replacement
from topicring.balancing.ranges import RangePlan, is_oversized, is_write_hot
from topicring.balancing.view import RingView
from topicring.model.ring import (
    VOTER_COUNT,
    can_adopt_keys,
    get_expected_members,
    get_live_members,
    would_merge_exclude_peers,
)

# Seconds for which the plan must contain an action.
SHIFT_DELAY = 1.0
SPLIT_DELAY = 1.0
GROWTH_DELAY_PER_RANGE = 0.15
MAX_GROWTH_DELAY = 3.0
STABLE_GROWTH_DELAY = 0.4  # Once peers have stopped joining, all leaders derive the same plan.
MERGE_DELAY = 2.5
URGENT_MERGE_DELAY = 0.4
ALIGNMENT_DELAY = 1.5
REPAIR_DELAY = 1.5
DONATION_DELAY = 4.0
WRITE_SPLIT_DELAY = 6.0  # The measured rate needs this long to reflect the previous split.
REPAIR_MERGE_DELAY = 15.0  # Longer than the restart of a peer.
# The other regions carry its traffic meanwhile, and its return would undo the merges.
REGION_LOSS_MERGE_DELAY = 300.0
REGROUPING_MERGE_DELAY = 4.0
RELEASE_MERGE_DELAY = 90.0  # Longer than a peer's upgrade. No record shows an announced stop.

# Half the width of a cut's window, in which the shortest key prefix becomes the boundary.
SHIFT_WINDOW = 0.07  # Of the fair size, and at most half of the rows that are handed over.
SPLIT_WINDOW = 0.12  # Of the share that is handed over.
ALIGNMENT_STEP_SHARE = 0.7  # The window of a step toward a tile boundary begins at this share.
# Sizes relative to the fair size.
URGENT_SPLIT_RATIO = 1.5  # Above this, a range splits without delay.
URGENT_MERGE_RATIO = 2.0  # No stale map explains this size, so relocations toward it are urgent.
FULL_GROUP_RATIO = 3  # An empty group of this many times the group size splits without delay.

# Actions in order of priority, each with the seconds for which it must persist.
Proposals = Iterator[tuple[Action, float]]


def propose_repair_merge(
    view: RingView,
    index: int,
    donations: Counter[tuple[int, int]],
    leaving_count: int,
    failures: PartnerFailures,
) -> Proposals:
    """Dissolve a group for which the ring has too few learners."""
    donated_count = sum(count for (_, recipient), count in donations.items() if recipient == index)
    records = view.records
    ranks = {
        neighbour: (
            failures.rank_partner(records[neighbour]),
            not view.can_merge(index, neighbour),
            view.sizes[neighbour],
        )
        for neighbour in view.get_neighbours(index)
        if view.is_idle(neighbour)
        and not view.is_leaderless[neighbour]
        and can_adopt_keys(records[index].members, records[neighbour].members)
    }
    if view.voter_slot_counts[index] + donated_count >= VOTER_COUNT or not ranks:
        return
    target = records[min(ranks, key=ranks.__getitem__)]
    if leaving_count:
        yield Merge(target), MERGE_DELAY
    elif 2 * view.max_group_count < view.range_count:
        if has_other_credentials(view, index):
            yield HostLossMerge(target), REMOVE_AFTER
    elif _lacks_only_lost_regions(view, index):
        yield RegionLossMerge(target), REGION_LOSS_MERGE_DELAY
    else:
        yield Merge(target), REPAIR_MERGE_DELAY


def _lacks_only_lost_regions(view: RingView, index: int) -> bool:
    """A region is lost if most of its peers are missing, and enough to form a group."""
    expected_counts, live_counts = (
        Counter(member.peer.region for record in view.records for member in get_members(record))
        for get_members in (get_expected_members, get_live_members)
    )
    lost_regions = {
        region
        for region, count in (expected_counts - live_counts).items()
        if count >= VOTER_COUNT and count > live_counts[region] and len(expected_counts) > 1
    }
    live_members = get_live_members(record := view.records[index])
    awaited_count = sum(
        member.peer.region in lost_regions and member not in live_members
        for member in get_expected_members(record)
    )
    return view.voter_slot_counts[index] + awaited_count >= VOTER_COUNT


def propose_release_merge(
    view: RingView, index: int, donations: Counter[tuple[int, int]]
) -> Proposals:
    """Dissolve another group, if the one that lacks voters cannot merge during an upgrade."""
    records, recipients = view.records, {recipient for _, recipient in donations}
    if not any(
        count < VOTER_COUNT
        and not (range_index in recipients or view.is_leaderless[range_index])
        and would_merge_exclude_peers(records[range_index], records)
        for range_index, count in enumerate(view.live_counts)
    ):
        return
    pairs = [
        (source, target)
        for source in range(len(records))
        for target in view.get_neighbours(source)
        if all(
            view.live_counts[side] >= VOTER_COUNT and not view.is_leaderless[side]
            for side in (source, target)
        )
    ]
    if pairs and pairs[0][0] == index and view.is_idle(pairs[0][1]):
        yield ReleaseMembers(records[pairs[0][1]]), RELEASE_MERGE_DELAY


def propose_merge(view: RingView, plan: RangePlan, index: int) -> tuple[Merge, float]:
    target = view.records[plan.merge_targets[index]]
    is_urgent = any(
        is_oversized(view, range_index, URGENT_MERGE_RATIO)
        for range_index in range(len(view.sizes))
    )
    delay = URGENT_MERGE_DELAY if is_urgent else MERGE_DELAY
    if index not in plan.relocating or view.voter_slot_counts[index] < VOTER_COUNT:
        return Merge(target), delay
    if any(is_write_hot(view, awaiting) for awaiting in plan.awaited_counts):
        delay = WRITE_SPLIT_DELAY
    return Relocate(target, index in plan.bypassing), delay


def build_split_cut(piece_count: int, basis: Basis, max_share: float = 1.0) -> Cut:
    share = min(piece_count // 2 / piece_count, max_share)
    return Cut("high", share * (1 - SPLIT_WINDOW), share * (1 + SPLIT_WINDOW), basis)


def propose_split(view: RingView, index: int, piece_count: int, is_growing: bool) -> Proposals:
    record = view.records[index]
    members = get_live_members(record)
    learner_count = sum(not member.is_voter for member in members)
    spare_count = min(learner_count, len(members) - VOTER_COUNT)
    if spare_count < VOTER_COUNT or not view.can_split(index):
        return
    share = piece_count // 2 / piece_count
    cut = build_split_cut(piece_count, "rows")
    if not view.has_data and (aligned := find_split_boundary(view, index, share)):
        boundary, share = aligned
        cut = Cut("high", 0.0, 1.0, "rows", boundary)
    member_count = min(spare_count, max(VOTER_COUNT, round(share * len(members))))
    if is_write_hot(view, index):
        yield Split(build_split_cut(piece_count, "writes"), member_count), WRITE_SPLIT_DELAY
        return
    if view.has_data:
        # Until the split, new learners copy rows that they will discard.
        is_urgent = is_oversized(view, index, URGENT_SPLIT_RATIO)
        delay = 0.0 if is_urgent else SPLIT_DELAY
    elif len(members) >= FULL_GROUP_RATIO * view.group_size:
        delay = 0.0
    else:
        # Member counts change quickly, and the more groups compete, the more would split in excess.
        max_delay = MAX_GROWTH_DELAY if is_growing else STABLE_GROWTH_DELAY
        delay = min(max_delay, GROWTH_DELAY_PER_RANGE * (view.range_count - 1))
    if find_spreading_replacement(members, record.leader_id):
        delay = DONATION_DELAY  # Only learners leave, so the voters should be spread first.
    yield Split(cut, member_count), delay


def propose_shift(view: RingView, index: int, target: int, row_count: float) -> Proposals:
    if target not in view.get_neighbours(index) or not view.is_idle(target):
        return
    tolerance = min(view.tolerances[index], view.tolerances[target])
    size, margin = view.sizes[index], min(SHIFT_WINDOW * tolerance, row_count / 2)
    side: Side = "low" if target < index else "high"
    cut = Cut(side, (row_count - margin) / size, (row_count + margin) / size, "rows")
    yield Shift(view.records[target], cut), SHIFT_DELAY


def propose_alignment(view: RingView, index: int) -> Proposals:
    if (shift := plan_alignment(view, index)) is None:
        return
    size = max(1.0, view.sizes[index])
    side: Side = "low" if shift.target < index else "high"
    step = shift.step_row_count / size
    fallback = Cut(side, ALIGNMENT_STEP_SHARE * step, step, "rows") if step else None
    cut = Cut(side, 0.0, min(1.0, shift.max_row_count / size), "rows", shift.boundary, fallback)
    yield Align(view.records[shift.target], cut), ALIGNMENT_DELAY
