"""How many members each group needs, and which groups supply them."""

import heapq
import math
import operator
import random
from collections import Counter
from collections.abc import Container, Sequence

from topicring.balancing.credentials import plan_credential_donations
from topicring.balancing.placement import exclude_member
from topicring.balancing.ranges import MAX_PIECE_COUNT, RangePlan
from topicring.balancing.readers import READER_SEARCH_RATE
from topicring.balancing.spread import Spread
from topicring.balancing.view import RingView
from topicring.model.manifest import MAX_GROUP_SIZE
from topicring.model.ring import (
    COPY_COUNT,
    VOTER_COUNT,
    GroupId,
    PeerInfo,
    get_expected_members,
    get_live_members,
)

# A range is hot above this many times the queries of the mean range.
HOT_RANGE_RATIO = 2.0
# Queries per member, relative to the mean of the ring, above which a group requests learners. A
# move costs a snapshot and a handshake with each reader, so moderate skew must cause none.
HOT_QUERY_RATIO = 1.5
ORDINARY_QUERY_RATIO = 2.25
DONOR_QUERY_RATIO = 1.2  # A group donates only while it stays below this.
SURGE_QUERY_RATIO = 3.0
# Deviations that are subtracted from a rate before learners start to move, and while they move.
# Without this hysteresis, each new peak of the noise would move one more learner.
START_MARGIN = 3
STOP_MARGIN = 2
# Learners that one plan moves for queries, per range of the ring: toward SURGE_QUERY_RATIO, and
# beyond it. Unlimited, the moves would overload the ring just as its traffic rises.
SURGE_MOVES_PER_RANGE = 0.12
LOAD_MOVES_PER_RANGE = 0.03
MIN_MOVE_LIMIT = 4
# A mean of fewer searches a second per peer counts as this many. They take a few percent of a core,
# which no move is worth.
MIN_MEAN_QUERY_RATE = 40.0
# Each member adds to its leader's cost of a write, and the leader of a large group is its busiest
# peer. So queries enlarge a group beyond MAX_GROUP_SIZE only above this rate per member.
MAX_MEMBER_QUERY_RATE = 250.0
# Member counts, relative to the mean group.
MIN_MEMBER_RATIO = 0.8
MAX_MEMBER_RATIO = 2
MAX_EMPTY_MEMBER_RATIO = 1.35  # Evening out costs nothing while there is no data to copy.
MAX_LARGE_MEMBER_RATIO = 1.1  # For groups beyond MAX_GROUP_SIZE.
# A joining peer follows a preference at most this often: the preferred group may be dead.
PREFERENCE_PROBABILITY = 0.85
# A group's weight rises by this factor for each member that it lacks in the joiner's region.
REGION_PREFERENCE = 4.0


class MemberQuotas:
    """For each range, the member counts at which it requests and donates learners."""

    def __init__(self, view: RingView, plan: RangePlan, are_members_moving: bool = False) -> None:
        range_count = view.range_count + sum(plan.piece_counts) - len(plan.piece_counts)
        range_count -= len(plan.merge_targets) - len(plan.relocating)
        mean_count = view.peer_count / range_count
        lowest = max(VOTER_COUNT, round(MIN_MEMBER_RATIO * min(mean_count, view.group_size)))
        highest = round(MAX_MEMBER_RATIO * max(mean_count, view.group_size))
        rates = [record.load.query_rate for record in view.records]
        mean_rate = max(MIN_MEAN_QUERY_RATE, sum(rates) / max(1, view.peer_count))
        pieces = plan.piece_counts

        self.for_repair = [VOTER_COUNT] * len(pieces)
        self.for_split = [VOTER_COUNT * min(count, 2) for count in pieces]
        self.for_pieces = [VOTER_COUNT * min(count, MAX_PIECE_COUNT) for count in pieces]
        self.for_size = [max(lowest, quota) for quota in self.for_pieces]

        def compute_quota(rate: float, ratio: float, size_quota: int) -> int:
            limit = min(highest, max(MAX_GROUP_SIZE, rate / MAX_MEMBER_QUERY_RATE))
            return max(size_quota, math.ceil(min(limit, rate / (ratio * mean_rate))))

        self.for_surge: list[int] = []
        self.for_load: list[int] = []
        self.retained: list[int] = []
        for record, rate, size_quota in zip(view.records, rates, self.for_size, strict=True):
            deviation = math.sqrt(rate)  # The uncertainty of a measured rate.
            self.retained.append(compute_quota(rate + deviation, DONOR_QUERY_RATIO, size_quota))
            if record.load.standby_ids and rate <= READER_SEARCH_RATE * len(record.members):
                # Its own standby members become readers, without a copy or a handshake.
                self.for_surge.append(size_quota)
                self.for_load.append(size_quota)
                continue
            is_hot = rate - deviation > HOT_RANGE_RATIO * mean_rate * mean_count
            ratio = HOT_QUERY_RATIO if is_hot else ORDINARY_QUERY_RATIO
            self.for_surge.append(compute_quota(rate - deviation, SURGE_QUERY_RATIO, size_quota))
            margin = deviation * (STOP_MARGIN if are_members_moving else START_MARGIN)
            self.for_load.append(compute_quota(rate - margin, ratio, size_quota))
        # A leader sends each row to every member, even to those that a later split takes.
        max_piece_count = MAX_PIECE_COUNT if view.has_data else math.inf
        self.even = [math.ceil(mean_count * min(count, max_piece_count)) for count in pieces]
        if plan.expected_shares:
            self.even = [math.ceil(view.peer_count * share) for share in plan.expected_shares]
        limit = highest if view.has_data else math.ceil(MAX_EMPTY_MEMBER_RATIO * mean_count)
        limit = min(limit, round(MAX_LARGE_MEMBER_RATIO * max(MAX_GROUP_SIZE, mean_count)))
        self.limits = [
            max(limit * count, retained)
            for count, retained in zip(pieces, self.retained, strict=True)
        ]


def plan_donations(
    view: RingView,
    plan: RangePlan,
    quotas: MemberQuotas,
    stalled_ids: Container[GroupId],
    for_voting: bool = False,
) -> Counter[tuple[int, int]]:
    """Return the number of learners to move for each (donor, recipient), most urgent first.

    With `for_voting`, count only the members that are willing to vote, and the quotas of voters.
    """
    donations: Counter[tuple[int, int]] = Counter()
    counts = list(view.eligible_voter_counts if for_voting else view.live_counts)
    donors = [
        index
        for index, record in enumerate(view.records)
        if not (view.is_leaderless[index] or record.group_id in stalled_ids)
    ]
    deficient_indices: set[int] = set()

    def fill_quotas(
        required: Sequence[int], floors: Sequence[int], move_limit: int | None = None
    ) -> None:
        heap = [(quotas.retained[i] - counts[i], i) for i in donors if counts[i] > floors[i]]
        heapq.heapify(heap)
        max_capacity = max((view.learner_capacities[donor] for _, donor in heap), default=0.0)
        # If learners are scarce, the groups that are furthest below their quota get them.
        deficits = sorted(
            (count / quota, index)
            for index, quota in enumerate(required)
            if not view.is_leaderless[index]  # It could admit no learner.
            and index not in deficient_indices
            for count in range(counts[index], VOTER_COUNT if index in plan.merge_targets else quota)
        )
        unserved: set[int] = set()
        for _, recipient in deficits[:move_limit]:
            if not heap:
                break
            if recipient in unserved or view.min_member_capacities[recipient] > max_capacity:
                continue
            if view.can_admit_learner(recipient, heap[0][1]):
                priority, donor = heapq.heappop(heap)
            elif items := [item for item in heap if view.can_admit_learner(recipient, item[1])]:
                priority, donor = heap.pop(heap.index(min(items)))
                heapq.heapify(heap)
            else:
                unserved.add(recipient)
                continue
            donations[donor, recipient] += 1
            counts[recipient] += 1
            counts[donor] -= 1
            if counts[donor] > floors[donor]:
                heapq.heappush(heap, (priority + 1, donor))

    if view.has_workers:
        donations, deficient_indices = plan_credential_donations(view, plan, donors, for_voting)
        for (donor, recipient), count in donations.items():
            counts[donor] -= count
            counts[recipient] += count
        # A move for another reason could take a needed credential, or be mistaken for one.
        deficient_indices.update(recipient for _, recipient in donations)
        donors = [index for index in donors if index not in deficient_indices]
    else:
        fill_quotas(quotas.for_repair, floors=quotas.for_repair)
        fill_quotas(quotas.for_split, floors=quotas.for_split)
    if for_voting:
        return donations
    deficient_indices.update(filter(view.is_overfull, range(len(counts))))
    # The return of an unreachable member would undo a move that only makes up for its absence.
    missing_counts = [
        len(get_expected_members(record)) - count
        for record, count in zip(view.records, view.live_counts, strict=True)
    ]

    def subtract_missing(required: Sequence[int]) -> list[int]:
        return [max(1, count) for count in map(operator.sub, required, missing_counts)]

    fill_quotas(subtract_missing(quotas.for_size), floors=quotas.retained)
    for required, moves_per_range in (
        (quotas.for_surge, SURGE_MOVES_PER_RANGE),
        (quotas.for_load, LOAD_MOVES_PER_RANGE),
    ):
        move_limit = max(MIN_MOVE_LIMIT, round(moves_per_range * view.range_count))
        fill_quotas(subtract_missing(required), floors=quotas.retained, move_limit=move_limit)
    fill_quotas(subtract_missing(quotas.even), floors=list(map(max, quotas.limits, quotas.even)))
    if not donations and (shares := _divide_scarce_learners(quotas, counts)):
        floors = [math.ceil(shares.get(index, count)) for index, count in enumerate(counts)]
        required = [int(shares.get(index, 1)) for index in range(len(counts))]
        fill_quotas(subtract_missing(required), floors, move_limit=1)
    return donations


def _divide_scarce_learners(quotas: MemberQuotas, counts: Sequence[int]) -> dict[int, float]:
    """Return the members of each hot range, if all reached the same share of their quotas.

    Donors whose maps differ may all choose the same recipient.
    """
    hot = {i: quota for i, quota in enumerate(quotas.for_load) if quota > quotas.for_size[i]}
    share = sum(counts[index] for index in hot) / max(1, sum(hot.values()))
    return {i: max(quotas.for_size[i], share * quota) for i, quota in hot.items() if share < 1}


def find_placement_recipients(view: RingView, donor: int, indices: Sequence[int]) -> list[int]:
    """Return the `indices` whose spread gains more from a learner than that of `donor` loses."""
    members = get_live_members(view.records[donor])
    learners = {
        (member.peer.region, member.peer.host, member.peer.institution): member
        for member in view.list_free_learners(donor)
    }
    offers = [
        (
            learner.peer,
            view.capacity_model.compute_capacity(learner.peer),
            Spread(exclude_member(members, learner)).compute_gain(learner.peer),
        )
        for learner in learners.values()
    ]
    spreads = {index: Spread(get_expected_members(view.records[index])) for index in indices}
    return [
        index
        for index, spread in spreads.items()
        if not (view.is_leaderless[index] or view.is_overfull(index))
        and any(
            spread.compute_gain(peer) > loss and capacity >= view.min_member_capacities[index]
            for peer, capacity, loss in offers
        )
    ]


def list_spreading_learners(
    view: RingView, donor: int, recipient: int, min_gain: int
) -> list[PeerInfo]:
    """Return the learners whose move would improve the two groups' spread by `min_gain` or more."""
    members = get_live_members(view.records[donor])
    target = Spread(get_expected_members(view.records[recipient]))
    return [
        learner.peer
        for learner in view.list_movable_learners(donor, recipient)
        if target.compute_gain(learner.peer)
        >= min_gain + Spread(exclude_member(members, learner)).compute_gain(learner.peer)
    ]


def count_donors(view: RingView, recipient: int, indices: Sequence[int]) -> int:
    """Return how many of `indices` have a learner that would improve the spread of `recipient`."""
    spread = Spread(get_expected_members(view.records[recipient]))
    return sum(
        any(
            spread.compute_gain(learner.peer)
            for learner in view.list_movable_learners(index, recipient)
        )
        for index in indices
    )


def choose_range(
    view: RingView,
    plan: RangePlan,
    peer: PeerInfo,
    rng: random.Random,
    avoided_ids: Container[GroupId],
) -> int:
    """Return the index of the range that `peer` should join, at random so that joiners disperse."""
    spreads = [Spread(get_live_members(record)) for record in view.records]
    sibling_counts = [spread.count_siblings(peer) for spread in spreads]
    if unwritable := [
        i for i in _find_unwritable_ranges(view, avoided_ids) if not sibling_counts[i]
    ]:
        return rng.choice(unwritable)  # Elsewhere the peer may become a voter, which never moves.
    indices = [
        index
        for index, record in enumerate(view.records)
        if index not in plan.merge_targets and record.group_id not in avoided_ids
    ]
    indices = indices or list(range(len(view.records)))
    min_sibling_count = min(sibling_counts[index] for index in indices)
    indices = [index for index in indices if sibling_counts[index] == min_sibling_count]
    weights = _compute_join_weights(view, MemberQuotas(view, plan), indices, rng)
    mean_count = sum(spread.count_colocated(peer)[0] for spread in spreads) / sum(plan.piece_counts)
    for index in weights:
        region_count, host_count = spreads[index].count_colocated(peer)
        deficit = min(max(plan.piece_counts[index] * mean_count - region_count, -2), 2)
        preference = 3 ** spreads[index].compute_gain(peer) * REGION_PREFERENCE**deficit
        weights[index] *= preference / (1 + host_count)
    return rng.choices(list(weights), list(weights.values()))[0]


def _find_unwritable_ranges(view: RingView, avoided_ids: Container[GroupId]) -> list[int]:
    """Return the ranges with a majority that lack the fewest members for a write, if any do."""
    counts = {
        index: count
        for index, (record, count) in enumerate(
            zip(view.records, view.voter_slot_counts, strict=True)
        )
        if sum(member.is_voter for member in record.members) / 2 < count < COPY_COUNT
        and not (view.is_leaderless[index] or record.group_id in avoided_ids)
    }
    return [index for index, count in counts.items() if count == max(counts.values())]


def _compute_join_weights(
    view: RingView, quotas: MemberQuotas, indices: Sequence[int], rng: random.Random
) -> dict[int, float]:
    """Return weights for those of `indices` that miss the most urgent quota, or the rest."""
    counts = view.live_counts
    weights = {index: 2.0 ** min(3, quotas.even[index] - counts[index]) for index in indices}
    # A merge releases a whole group at once, of which only the missing number should respond.
    for required, counts, joiner_count in (
        (quotas.for_repair, view.voter_slot_counts, 1),
        (quotas.for_pieces, view.live_counts, view.group_size),
        (quotas.for_load, view.live_counts, view.group_size),
    ):
        deficits = {i: float(required[i] - counts[i]) for i in weights if counts[i] < required[i]}
        probability = min(PREFERENCE_PROBABILITY, sum(deficits.values()) / joiner_count)
        weights = {index: weight for index, weight in weights.items() if index not in deficits}
        if not weights or rng.random() < probability:
            return deficits
    return weights
