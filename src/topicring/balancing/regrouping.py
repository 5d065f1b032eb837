"""Exchanges voters, so that peers of similar capacity share a group. Pure.

The groups are ranked by the capacity of their voters, and the n-th takes the n-th *tier* of the
peers. A large peer only ever moves to a group of a higher rank, which raises that group's rank. So
the exchanges end. Only learners change groups: a voter is first replaced in its own group.
"""

import math
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from topicring.balancing.capacity import AMPLE_CAPACITY_RATIO, compute_fair_sizes, list_tiers
from topicring.balancing.counts import PEERS_WITHOUT_SPARES
from topicring.balancing.spread import Spread, find_region_aliases
from topicring.balancing.view import RingView
from topicring.model.ring import VOTER_COUNT, GroupId, Member, get_live_members

# A voter stays unless its group's tier is this many times larger, so that churn moves none.
TIER_TOLERANCE = 1.25
# These bound the concurrent copies, and the time that a plan takes.
MAX_EXCHANGE_COUNT = 12
MAX_CANDIDATE_COUNT = 12


@dataclass
class RegroupingPlan:
    """Peers are identified by name, because one that moves is briefly in two records."""

    moves: dict[tuple[int, int], set[str]] = field(default_factory=dict)  # By (donor, recipient).
    promoted_names: set[str] = field(default_factory=set)  # Learners that vote where they are.
    excluded_names: set[str] = field(
        default_factory=set
    )  # Peers that must not vote where they are.
    min_capacities: dict[int, float] = field(default_factory=dict)  # Of new voters, by range.
    supplier_indices: set[int] = field(default_factory=set)  # The ranges with those learners.
    # The (source, target) of a merge that would free the learners for an exchange that has none.
    merge: tuple[int, int] | None = None

    def find_suitable_names(self, view: RingView, index: int) -> frozenset[str] | None:
        """Return the members of range `index` that may vote; None if capacities do not matter.

        All others, including later arrivals, should vote only if the spread needs them.
        """
        if not view.is_constrained:
            return None
        # Without a minimum, a repair is due, for which a learner may just have lost its vote.
        min_capacity = self.min_capacities.get(index, math.inf)
        return frozenset(
            member.peer.name
            for member in view.records[index].members
            if member.is_voter
            or member.peer.name in self.promoted_names
            or view.can_hold(member.peer, index, min_capacity)
        ).difference(self.excluded_names)


class _Candidate(NamedTuple):
    capacity: float
    range_index: int
    member: Member


def plan_regrouping(view: RingView, stalled_ids: Container[GroupId]) -> RegroupingPlan:
    return _Planner(view, stalled_ids).plan_exchanges() if view.is_constrained else RegroupingPlan()


class _Planner:
    def __init__(self, view: RingView, stalled_ids: Container[GroupId]) -> None:
        self._view = view
        self._plan = RegroupingPlan()
        self._used_names: set[str] = set()
        self._blocked_indices: set[int] = set()  # With a possible exchange, but no learner for it.
        self._voters: dict[int, list[_Candidate]] = {}  # After the planned exchanges.
        self._learners: dict[int, list[_Candidate]] = {}
        self._tiers = list_tiers(view.peer_capacities, len(view.records))
        # A ring without spare peers can exchange voters only while any peer can hold any range. So
        # it sorts them all. A larger one does not distinguish those that have ample room.
        self._max_capacity = math.inf
        if view.peer_count > PEERS_WITHOUT_SPARES:
            max_size = max(compute_fair_sizes(self._tiers, view.total_size))
            self._max_capacity = AMPLE_CAPACITY_RATIO * max_size
        for index, record in enumerate(view.records):
            voters = [member for member in record.members if member.is_voter]
            self._voters[index] = self._build_candidates(index, voters)
        self._ranking = sorted(
            self._voters, key=lambda index: -sum(voter.capacity for voter in self._voters[index])
        )
        self._available = {
            index
            for index, record in enumerate(view.records)
            if not (view.is_leaderless[index] or record.group_id in stalled_ids)
        }
        self._donors = sorted(
            (
                index
                for index in self._available
                # A group needs its learners until they have replaced its failed voters.
                if view.learner_capacities[index] and all(map(self._is_live, self._voters[index]))
            ),
            key=lambda index: -view.learner_capacities[index],
        )

    def plan_exchanges(self) -> RegroupingPlan:
        view, plan, exchanges = self._view, self._plan, []
        max_learner_capacity = max(view.learner_capacities)
        for rank, index in enumerate(self._ranking):
            min_capacity = view.min_member_capacities[index]
            required = max(
                min_capacity, min(self._tiers[rank], self._max_capacity) / TIER_TOLERANCE
            )
            current = min(view.capacities[index], self._max_capacity) / TIER_TOLERANCE
            plan.min_capacities[index] = max(required, current)
            if index not in self._available:
                continue
            if view.live_counts[index] >= VOTER_COUNT:
                voters = [voter for voter in self._voters[index] if voter.capacity < required]
                exchanges += [(rank, voter, required) for voter in voters]
            elif max_learner_capacity >= min_capacity:
                return RegroupingPlan()  # Repair comes first, and may take any learner.
            else:
                voters = [voter for voter in self._voters[index] if not self._is_live(voter)]
                exchanges[:0] = [(rank, voter, min_capacity) for voter in voters]
        # A group that waits for its own learners to catch up should keep them.
        recipients = {voter.range_index for _, voter, _ in exchanges}
        self._donors.sort(key=recipients.__contains__)
        for rank, voter, required in exchanges[:MAX_EXCHANGE_COUNT]:
            is_planned = voter.member.peer.name in self._used_names
            if not (is_planned or self._replace_with_learner(voter, required)):
                self._release_larger_voter(rank, voter, required)
        plan.merge = next(self._find_merges(), None)
        return plan

    def _find_merges(self) -> Iterator[tuple[int, int]]:
        view = self._view
        for source in reversed(self._ranking):
            if source in self._blocked_indices:
                for target in sorted(view.get_neighbours(source), key=view.sizes.__getitem__):
                    has_room = view.can_merge(source, target) and view.can_merge(target, source)
                    if has_room and target in self._available:
                        yield source, target

    def _release_larger_voter(self, rank: int, small: _Candidate, required: float) -> None:
        """Replace a voter of a lower rank, which can then move as a learner to replace `small`."""
        view = self._view
        candidates = (
            voter
            for index in self._ranking[:rank:-1]
            if index in self._available and view.live_counts[index] >= VOTER_COUNT
            for voter in self._voters[index]
            if voter.capacity >= required and self._is_live(voter)
        )
        for large in self._select_replacements(small, candidates):
            min_capacity = view.min_member_capacities[large.range_index]
            # A larger successor could reverse the two groups' ranks, and with them this exchange.
            if self._replace_with_learner(large, min_capacity, large.capacity):
                self._substitute_voter(small, large)
                return
            can_hold = self._is_live(small) and small.capacity >= min_capacity
            if can_hold and any(self._select_replacements(large, [small])):
                self._blocked_indices |= {small.range_index, large.range_index}
                return

    def _replace_with_learner(
        self, voter: _Candidate, min_capacity: float, max_capacity: float = math.inf
    ) -> bool:
        index, plan, capacities = voter.range_index, self._plan, self._view.learner_capacities
        candidates = (
            learner
            for donor in (index, *self._donors)
            if capacities[donor] >= min_capacity
            for learner in self._list_learners(donor)
            if min_capacity <= learner.capacity <= max_capacity
            and self._view.can_hold(learner.member.peer, index, 0)
        )
        if (learner := next(self._select_replacements(voter, candidates), None)) is None:
            return False
        name = learner.member.peer.name
        plan.supplier_indices.add(learner.range_index)
        if learner.range_index == index:
            plan.promoted_names.add(name)
            plan.excluded_names.add(voter.member.peer.name)
        else:
            plan.moves.setdefault((learner.range_index, index), set()).add(name)
            plan.excluded_names.add(name)
        self._substitute_voter(voter, learner)
        return True

    def _select_replacements(
        self, voter: _Candidate, candidates: Iterable[_Candidate]
    ) -> Iterator[_Candidate]:
        """Yield the unused `candidates` that would not break a limit of the voters' spread."""
        others = [other.member for other in self._voters[voter.range_index] if other is not voter]
        unused = (
            candidate
            for candidate in candidates
            if candidate.member.peer.name not in self._used_names
        )
        names = {member.peer.credential_name for member in others}
        possible = (
            candidate for candidate in unused if candidate.member.peer.credential_name not in names
        )
        # The group's leader counts its learners' regions too, and would refuse any other exchange.
        learners = [learner.member for learner in self._list_learners(voter.range_index)]
        for candidate in islice(possible, MAX_CANDIDATE_COUNT):
            arrival = replace(candidate.member, is_voter=False)
            aliases = find_region_aliases([*others, voter.member, *learners, arrival])
            spread = Spread(others, aliases)
            before, after = map(spread.list_violations, (voter.member.peer, candidate.member.peer))
            if after <= before:
                yield candidate

    def _substitute_voter(self, old: _Candidate, new: _Candidate) -> None:
        voters = self._voters[old.range_index]
        voters[voters.index(old)] = new
        self._used_names.update(candidate.member.peer.name for candidate in (old, new))

    def _list_learners(self, index: int) -> list[_Candidate]:
        """Return the largest first."""
        if index not in self._learners:
            members = get_live_members(self._view.records[index])
            learners = [
                member for member in members if not (member.is_voter or member.peer.avoids_voting)
            ]
            candidates = self._build_candidates(index, learners)
            self._learners[index] = sorted(candidates, key=lambda learner: -learner.capacity)
        return self._learners[index]

    def _build_candidates(self, index: int, members: list[Member]) -> list[_Candidate]:
        compute_capacity = self._view.capacity_model.compute_capacity
        return [
            _Candidate(min(compute_capacity(member.peer), self._max_capacity), index, member)
            for member in members
        ]

    def _is_live(self, voter: _Candidate) -> bool:
        return voter.member.id not in self._view.records[voter.range_index].load.unreachable_ids
