"""Which members of one group vote, and which of them move to another group. Pure."""

import dataclasses
import itertools
import operator
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from topicring.balancing.spread import (
    DOMAIN_KINDS,
    Spread,
    count_missing_voters,
    count_voter_slots,
    find_region_aliases,
)
from topicring.model.impairment import Impairment
from topicring.model.ring import (
    COPY_COUNT,
    VOTER_COUNT,
    Member,
    MemberId,
    RangeRecord,
    get_live_members,
)

# Seconds of silence after which a member is reported as unreachable, and a voter is replaced.
UNREACHABLE_AFTER = 5.0
# Seconds for which a voter that answers heartbeats may be impaired before it is replaced.
FAILED_AFTER = 10.0
# The same for late appends, which a busy host causes for a while. Such a voter holds no lease, so
# it delays no write while 3 others are timely. See journal/health.md.
SLOW_APPENDS_FAILED_AFTER = 60.0
# A member that was impaired votes again this much later, unless no other learner can.
PROBATION_DURATION = 60.0
# After this long, a learner is absent: the rest of the ring treats it as gone.
ABSENT_AFTER = 30.0
# It stays a member for longer than a host's reboot takes, so that it returns by replaying the log
# instead of copying a range. See journal/returning-peers.md.
REMOVE_AFTER = 600.0


@dataclass(frozen=True)
class MemberState:
    member: Member
    silence: float  # Seconds since the leader heard from the member.
    is_leaving: bool = False
    needs_snapshot: bool = False
    impairment: Impairment | None = None
    impaired_duration: float = 0.0
    is_on_probation: bool = False
    avoids_leading: bool = False
    is_lagging: bool = False
    is_tolerated: bool = False  # See `tolerate_saturated_voter`.
    is_unsuitable: bool = False  # For its capacity, it should not vote in this group.
    is_standby: bool = False
    is_ready_for_reads: bool = True
    search_rate: float = 0.0  # A costly search counts as many.

    @property
    def is_reachable(self) -> bool:
        return self.silence < UNREACHABLE_AFTER and not self.member.is_absent

    @property
    def is_healthy(self) -> bool:
        return self.is_reachable and self.impairment is None

    @property
    def is_proven(self) -> bool:
        """Whether a healthy learner is willing to vote, and has not been found slow lately."""
        is_slow = self.is_on_probation or self.avoids_leading or self.is_lagging
        return not (is_slow or self.member.peer.avoids_voting)

    @property
    def is_faulty(self) -> bool:
        """Unlike a member that is catching up, it may not become healthy by itself."""
        return not self.is_reachable or self.impairment not in (None, Impairment.CATCHING_UP)

    @property
    def has_failed(self) -> bool:
        is_late = self.impairment is Impairment.SLOW_APPENDS
        max_duration = SLOW_APPENDS_FAILED_AFTER if is_late else FAILED_AFTER
        is_overdue = self.impaired_duration >= max_duration and not self.is_tolerated
        return not self.is_reachable or is_overdue

    @property
    def is_absent(self) -> bool:
        """An election resets `silence`, so only a member that has caught up ends its absence."""
        return self.silence >= ABSENT_AFTER or (self.member.is_absent and bool(self.impairment))

    @property
    def is_expired(self) -> bool:
        """A member that would need a snapshot anyway gains nothing from staying absent."""
        return self.silence >= (ABSENT_AFTER if self.needs_snapshot else REMOVE_AFTER)


class Replacement(NamedTuple):
    demoted: Member | None
    promoted: Member | None


def tolerate_saturated_voter(states: list[MemberState]) -> list[MemberState]:
    """Let a voter that is late for lack of CPU stay, while all 4 others are healthy and staying.

    It still syncs every entry and delays none, whereas its replacement would add load.
    """
    voters = [state for state in states if state.member.is_voter]
    suspects = [state for state in voters if state.is_leaving or not state.is_healthy]
    if len(voters) < VOTER_COUNT or len(suspects) != 1:
        return states
    [voter] = suspects
    if not (voter.is_lagging and voter.impairment is Impairment.SLOW_APPENDS):
        return states
    return [dataclasses.replace(state, is_tolerated=state is voter) for state in states]


def plan_members(
    states: Sequence[MemberState], leader_id: MemberId, can_shrink: bool, is_splitting: bool = False
) -> tuple[Member, ...] | None:
    """Return the next configuration, or None if the current one is right.

    It adds, replaces or removes one voter at most, and never the leader. No step lowers the number
    of failures that the group can take, except a leave if `can_shrink`. No credential gets a second
    voter.
    """
    obsolete_ids = _find_superseded_ids(states) | {
        state.member.id for state in states if state.is_leaving or state.is_expired
    }
    obsolete_ids -= _find_returning_ids(states)
    change = _choose_voter_change(states, leader_id, can_shrink, is_splitting) or ()
    planned = []
    for state in states:
        member = state.member
        is_voter = not member.is_voter if member in change else member.is_voter
        if is_voter or member.id not in obsolete_ids:
            is_absent = state.is_absent and not is_voter
            planned.append(replace(member, is_voter=is_voter, is_absent=is_absent))
    return None if planned == [state.member for state in states] else tuple(planned)


def is_leader_blocking_spread(states: Sequence[MemberState], leader_id: MemberId) -> bool:
    """Return whether the only due change of voters is the replacement of the leader."""
    return (
        _choose_voter_change(states, leader_id, can_shrink=False) is None
        and _choose_voter_change(states, None, can_shrink=False) is not None
    )


def needs_split_preparation(states: Sequence[MemberState], leader_id: MemberId) -> bool:
    """Return whether a voter should be replaced before the learners found a group."""
    return _choose_voter_change(states, leader_id, can_shrink=False, is_splitting=True) is not None


def find_demotion_cause(state: MemberState, states: Sequence[MemberState]) -> str:
    """Return why `plan_members` has taken the vote of the member that `state` describes."""
    if state.member.id in _find_superseded_ids(states):
        return "new_member_id"
    if not state.is_reachable:
        return "unreachable"
    if state.has_failed and state.impairment is not None:
        return state.impairment.label
    if state.is_leaving:
        return "leaving"
    if state.is_unsuitable:
        return "capacity"
    return "no_vote" if state.member.peer.avoids_voting else "spread"


def find_spreading_replacement(
    members: Sequence[Member], leader_id: MemberId | None, unsuitable_names: Container[str] = ()
) -> Replacement | None:
    """Return the replacement of a voter that most improves the voters' spread, if any does."""
    voters = [member for member in members if member.is_voter]
    learners = [member for member in members if not (member.is_voter or member.peer.avoids_voting)]
    aliases = find_region_aliases([*voters, *learners])
    worker_counts = Counter(peer.credential_name for peer in {member.peer for member in members})
    gains = {}
    for voter in voters:
        others = exclude_member(voters, voter)
        if voter.id == leader_id or not (candidates := _list_possible_voters(learners, others)):
            continue
        spread = Spread(others, aliases, unsuitable_names)
        # A voter that awaits a larger learner yields to a small one only for a domain's limit.
        violations = spread.list_violations(voter.peer)
        candidates = [
            member
            for member in candidates
            if member.peer.name not in unsuitable_names
            or spread.list_violations(member.peer) < violations
        ]
        # Only learners move, and another group can use a lone peer, but perhaps not a sibling.
        ranks = {
            member: (
                *spread.compute_concentration(member.peer),
                worker_counts[member.peer.credential_name] == 1,
            )
            for member in (voter, *candidates)
        }
        if (best := min(ranks, key=ranks.__getitem__)) != voter:
            gains[Replacement(voter, best)] = tuple(map(operator.sub, ranks[voter], ranks[best]))
    return max(gains, key=gains.__getitem__, default=None)


def choose_split_members(states: Sequence[MemberState], count: int) -> tuple[Member, ...] | None:
    """Return `count` learners as a new group's configuration, voters first; None if too few.

    Here too, a peer becomes a voter only once it has copied a range, and if it is willing to. One
    member of the oldest release stays: after an abort, the group must admit the founders again.
    """
    founders = _choose_founders(states, count)
    members = [state.member for state in states]
    if founders is None:
        return None
    founder_ids = {founder.id for founder in founders}
    if _has_oldest_release([member for member in members if member.id not in founder_ids], members):
        return founders
    kept = min(reversed(founders), key=lambda founder: founder.peer.version)
    others = [state for state in states if state.member.id != kept.id]
    return _choose_founders(others, count - 1 if count > VOTER_COUNT else count)


def _has_oldest_release(staying: Sequence[Member], members: Sequence[Member]) -> bool:
    version = min(member.peer.version for member in members)
    return any(member.peer.version == version for member in staying)


def _choose_founders(states: Sequence[MemberState], count: int) -> tuple[Member, ...] | None:
    caught_up = [state for state in states if state.member.is_voter or state.is_healthy]
    voter_count = min(count, VOTER_COUNT)
    willing = [state for state in caught_up if not state.member.peer.avoids_voting]
    voters = _choose_moved_learners(willing, voter_count, destination=(), for_voting=True)
    remaining = [state for state in states if state.member not in voters]
    learners = _choose_moved_learners(remaining, count - len(voters), destination=voters)
    slot_count = count_voter_slots(voter.peer for voter in voters)
    if slot_count < voter_count or len(voters) + len(learners) < count:
        return None
    return (*(replace(voter, is_voter=True) for voter in voters), *learners)


def order_founders(founders: Sequence[Member], records: Iterable[RangeRecord]) -> list[Member]:
    """Put first the voter whose host leads the fewest of `records`: it will lead the new group.

    A split first takes a learner of the group's most frequent host, which in a young ring is the
    seed's.
    """
    counts = Counter(leader.host for record in records if (leader := record.get_leader()))
    return sorted(founders, key=lambda member: (not member.is_voter, counts[member.peer.host]))


def choose_donated_members(
    states: Sequence[MemberState],
    count: int,
    target: RangeRecord,
    for_voting: bool = False,
    names: Container[str] | None = None,
) -> tuple[Member, ...]:
    """Return up to `count` learners to move to `target`; only of `names`, if given."""
    if names is not None:
        states = [s for s in states if s.member.is_voter or s.member.peer.name in names]
    version = target.protocol_version
    states = [
        state for state in states if state.member.is_voter or state.member.peer.version >= version
    ]
    if for_voting:
        states = [state for state in states if not state.member.peer.avoids_voting]
    destination = get_live_members(target)
    return tuple(_choose_moved_learners(states, count, destination, for_voting=True))


def list_successors(states: Sequence[MemberState], leader_id: MemberId) -> list[MemberId]:
    """Return the healthy voters other than the leader, the best successor first."""
    candidates = [
        state
        for state in _get_staying_states(states)
        if state.member.is_voter and state.is_healthy and state.member.id != leader_id
    ]
    candidates.sort(
        key=lambda s: (s.member.peer.avoids_voting, s.avoids_leading, s.is_unsuitable, s.silence)
    )
    return [state.member.id for state in candidates]


def exclude_member(members: Iterable[Member], excluded: Member) -> list[Member]:
    return [member for member in members if member.id != excluded.id]


def _find_superseded_ids(states: Sequence[MemberState]) -> set[MemberId]:
    """Return the memberships of peers that were admitted again later, with an empty disk."""
    latest_ids = {state.member.peer.name: state.member.id for state in states}
    return {state.member.id for state in states}.difference(latest_ids.values())


def _find_returning_ids(states: Sequence[MemberState]) -> set[MemberId]:
    """Return the learners that are due to take the slot of their peer's earlier membership."""
    voter_names = {state.member.peer.name for state in states if state.member.is_voter}
    latest = {state.member.peer.name: state.member for state in states}
    return {latest[name].id for name in voter_names if not latest[name].is_voter}


def _get_unsuitable_names(states: Sequence[MemberState]) -> set[str]:
    return {state.member.peer.name for state in states if state.is_unsuitable}


def _get_staying_states(states: Sequence[MemberState]) -> list[MemberState]:
    superseded_ids = _find_superseded_ids(states)
    return [
        state
        for state in states
        if state.is_reachable and not state.is_leaving and state.member.id not in superseded_ids
    ]


def _list_possible_voters(candidates: Iterable[Member], voters: Iterable[Member]) -> list[Member]:
    """Return the `candidates` whose credential has none of `voters`."""
    names = {voter.peer.credential_name for voter in voters}
    return [member for member in candidates if member.peer.credential_name not in names]


def _choose_addition(staying: Sequence[Member], candidates: Sequence[MemberState]) -> Member:
    candidates = sorted(candidates, key=lambda state: state.is_standby)  # A reader lacks no entry.
    eligible = (
        [state.member for state in candidates if state.is_proven]
        or [state.member for state in candidates if not state.member.peer.avoids_voting]
        or [state.member for state in candidates]
    )
    spread = Spread(
        staying, find_region_aliases([*staying, *eligible]), _get_unsuitable_names(candidates)
    )
    return min(eligible, key=lambda member: spread.compute_concentration(member.peer))


def _choose_voter_change(
    states: Sequence[MemberState],
    leader_id: MemberId | None,
    can_shrink: bool,
    is_splitting: bool = False,
) -> Replacement | None:
    """Learners may be scarce, so the changes are in the order of their urgency."""
    superseded_ids, returning_ids = _find_superseded_ids(states), _find_returning_ids(states)
    voters = [state for state in states if state.member.is_voter]
    followers = [state for state in voters if state.member.id != leader_id]
    failed = [
        follower
        for follower in followers
        if follower.has_failed or follower.member.id in superseded_ids
    ]
    failed.sort(key=lambda state: state.is_reachable and state.member.id not in superseded_ids)
    leaving = [state for state in followers if state.is_leaving and state.is_reachable]
    # Such a voter may turn out to have failed.
    suspects = [voter for voter in voters if not (voter.is_healthy or voter in failed + leaving)]
    learners = [state for state in _get_staying_states(states) if not state.member.is_voter]
    healthy = [state for state in learners if state.is_healthy]
    candidates = [state for state in healthy if state.member.id not in returning_ids]
    staying = [state.member for state in voters if state not in failed + leaving]

    def list_replacements(voter: MemberState | None) -> list[MemberState]:
        others = (state.member for state in voters if state is not voter)
        possible = _list_possible_voters((state.member for state in candidates), others)
        return [state for state in candidates if state.member in possible]

    if len(voters) > VOTER_COUNT or _find_superseded_ids(voters) - {leader_id}:
        # Release 0.3 added a replacement before it removed a voter.
        return Replacement((failed or leaving or followers)[0].member, None)
    # One that is leaving takes its slot too: only a reachable voter can make the group shrink.
    returning = {
        state.member.peer.name: state.member
        for state in states
        if state.is_healthy and state.member.id in returning_ids
    }
    for state in failed:
        if state.member.peer.name in returning:
            return Replacement(state.member, returning[state.member.peer.name])
    for state in failed:
        if replacements := list_replacements(state):
            return Replacement(state.member, _choose_addition(staying, replacements))
    if len(voters) < VOTER_COUNT and (additions := list_replacements(None)):
        return Replacement(None, _choose_addition(staying, additions))
    for state in leaving:
        replacements = list_replacements(state)
        if count_voter_slots(other.member.peer for other in replacements) > len(suspects):
            return Replacement(state.member, _choose_addition(staying, replacements))
    if candidates and not (failed or leaving or suspects):
        for state in (state for state in followers if state.member.peer.avoids_voting):
            if willing := [s for s in list_replacements(state) if not s.member.peer.avoids_voting]:
                return Replacement(state.member, _choose_addition(staying, willing))
        proven = [state.member for state in candidates if state.is_proven]
        if is_splitting:
            return _find_split_replacement(staying, proven, leader_id)
        return find_spreading_replacement(
            [*staying, *proven], leader_id, _get_unsuitable_names(states)
        )
    usable = (state.member for state in learners if not state.is_faulty)
    if can_shrink and leaving and not (suspects or _list_possible_voters(usable, staying)):
        healthy_count = sum(s.is_healthy and s not in failed + leaving[:1] for s in voters)
        if healthy_count >= COPY_COUNT:
            # A failed voter goes first: 3 healthy voters of 4 would survive no further failure.
            return Replacement((failed or leaving)[0].member, None)
    return None


def _find_split_replacement(
    voters: Sequence[Member], learners: Sequence[Member], leader_id: MemberId | None
) -> Replacement | None:
    """Return the replacement that best spreads both `voters` and the founders among `learners`."""
    members = [*voters, *learners]
    kinds = [
        kind for kind in DOMAIN_KINDS if not count_missing_voters(members, kind, group_count=2)
    ]

    def is_blocked(staying: Sequence[Member]) -> bool:
        """Whether `choose_split_members` would have to keep one of too few learners."""
        return len(learners) == VOTER_COUNT and not _has_oldest_release(staying, members)

    def count_missing_founders(moving: Sequence[Member]) -> int:
        return max(0, VOTER_COUNT - count_voter_slots(member.peer for member in moving))

    def count_shortages(staying: Sequence[Member], moving: Sequence[Member]) -> list[int]:
        """If the members can spread only one group over a kind of domain, it is the old one."""
        return [
            count_missing_founders(moving),
            is_blocked(staying),
            *(count_missing_voters(staying, kind) for kind in DOMAIN_KINDS),
            *(count_missing_voters(moving, kind) for kind in kinds),
        ]

    lacks_credentials = len(learners) >= VOTER_COUNT and count_missing_founders(learners)
    lacks_domains = any(count_missing_voters(learners, kind) for kind in kinds)
    if not (lacks_credentials or is_blocked(voters) or lacks_domains):
        return None
    shortages: dict[Replacement | None, list[int]] = {None: count_shortages(voters, learners)}
    for voter, learner in itertools.product(voters, learners):
        others = exclude_member(voters, voter)
        if voter.id != leader_id and _list_possible_voters([learner], others):
            shortages[Replacement(voter, learner)] = count_shortages(
                [*others, learner], [*exclude_member(learners, learner), voter]
            )
    return min(shortages, key=shortages.__getitem__)


def _choose_moved_learners(
    states: Sequence[MemberState],
    count: int,
    destination: Sequence[Member],
    for_voting: bool = False,
) -> list[Member]:
    """Choose learners from the domains in which this group has most and `destination` least.

    `for_voting` puts first the credentials that could vote there, before or after a split.
    """
    returning_ids = _find_returning_ids(states)
    remaining = [
        state
        for state in _get_staying_states(states)
        if not (state.is_faulty and state.has_failed) and state.member.id not in returning_ids
    ]
    chosen: list[Member] = []
    for _ in range(count):
        members = [state.member for state in remaining]
        target = Spread([*destination, *chosen])
        ranks = {
            index: (
                min(target.count_siblings(state.member.peer), 2) if for_voting else 0,
                _rank_move(members, target, state),
            )
            for index, state in enumerate(remaining)
            if not state.member.is_voter
        }
        if not ranks:
            break
        chosen.append(remaining.pop(min(ranks, key=ranks.__getitem__)).member)
    return chosen


def _rank_move(members: Sequence[Member], target: Spread, state: MemberState) -> tuple[int, ...]:
    peer = state.member.peer
    source = Spread(exclude_member(members, state.member))
    source_region_count, source_host_count = source.count_colocated(peer)
    target_region_count, target_host_count = target.count_colocated(peer)
    return (
        not peer.avoids_voting,  # The group may need its other learners as voters.
        source.compute_gain(peer) - target.compute_gain(peer),
        target.count_siblings(peer) - source.count_siblings(peer),
        target_region_count - source_region_count,
        target_host_count - source_host_count,
        state.is_healthy,  # Moving a learner that has not caught up discards no finished copy.
        not state.is_standby,
    )
