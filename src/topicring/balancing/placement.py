"""Which members of one group vote, and which of them move to another group. Pure."""

import operator
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from topicring.balancing.spread import Spread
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
# After this long, a learner is absent: the rest of the ring treats it as gone.
ABSENT_AFTER = 30.0
# It stays a member for longer than a host's reboot takes, so that it returns by replaying the log
# instead of copying a range. See journal/returning-peers.md.
REMOVE_AFTER = 600.0


@dataclass(frozen=True)
class MemberState:
    member: Member
    silence: float  # Seconds since the leader heard from the member.
    is_caught_up: bool
    is_leaving: bool
    needs_snapshot: bool

    @property
    def is_reachable(self) -> bool:
        return self.silence < UNREACHABLE_AFTER and not self.member.is_absent

    @property
    def is_absent(self) -> bool:
        """An election resets `silence`, so only a member that has caught up ends its absence."""
        return self.silence >= ABSENT_AFTER or (self.member.is_absent and not self.is_caught_up)

    @property
    def is_expired(self) -> bool:
        """A member that would need a snapshot anyway gains nothing from staying absent."""
        return self.silence >= (ABSENT_AFTER if self.needs_snapshot else REMOVE_AFTER)


def plan_members(
    states: Sequence[MemberState], leader_id: MemberId, can_shrink: bool
) -> tuple[Member, ...] | None:
    """Return the next configuration, or None if the current one is right.

    It changes at most one voter and never the leader. A voter is replaced by promoting a learner
    first, so the quorum shrinks only if `can_shrink`, and only while a voter asks to leave.
    """
    obsolete_ids = _find_superseded_ids(states) | {
        state.member.id for state in states if state.is_leaving or state.is_expired
    }
    toggled = _choose_demotion(states, leader_id, can_shrink) or _choose_promotion(
        states, leader_id
    )
    planned = []
    for state in states:
        member = state.member
        is_voter = not member.is_voter if member is toggled else member.is_voter
        if is_voter or member.id not in obsolete_ids:
            is_absent = state.is_absent and not is_voter
            planned.append(replace(member, is_voter=is_voter, is_absent=is_absent))
    return None if planned == [state.member for state in states] else tuple(planned)


def find_spreading_learner(members: Sequence[Member], leader_id: MemberId | None) -> Member | None:
    """Return the learner that most improves the voters' spread by replacing one, if any does."""
    voters, learners = _partition_members(members)
    replacements = []
    for voter in voters:
        if learners and voter.id != leader_id:
            others = exclude_member(voters, voter)
            learner = _choose_addition(others, learners)
            spread = Spread(others)
            before, after = (spread.compute_concentration(each.peer) for each in (voter, learner))
            if after < before:
                replacements.append((tuple(map(operator.sub, after, before)), learner))
    return min(replacements, key=lambda item: item[0])[1] if replacements else None


def choose_split_members(states: Sequence[MemberState], count: int) -> tuple[Member, ...] | None:
    """Return `count` learners as a new group's configuration, voters first; None if too few."""
    learners = _choose_moved_learners(states, count, destination=())
    if len(learners) < count:
        return None
    voters: list[Member] = []
    while learners and len(voters) < VOTER_COUNT:
        voters.append(_choose_addition(voters, learners))
        learners.remove(voters[-1])
    return (*(replace(voter, is_voter=True) for voter in voters), *learners)


def choose_donated_members(
    states: Sequence[MemberState], count: int, target: RangeRecord
) -> tuple[Member, ...]:
    """Return up to `count` learners to move to `target`."""
    return tuple(_choose_moved_learners(states, count, get_live_members(target)))


def choose_successor(states: Sequence[MemberState], leader_id: MemberId) -> MemberId | None:
    """Return the caught-up voter, other than the leader, that was heard from last."""
    candidates = [
        state
        for state in _get_healthy_states(states)
        if state.member.is_voter and state.is_caught_up and state.member.id != leader_id
    ]
    return min(candidates, key=lambda state: state.silence).member.id if candidates else None


def exclude_member(members: Iterable[Member], excluded: Member) -> list[Member]:
    return [member for member in members if member.id != excluded.id]


def _partition_members(members: Sequence[Member]) -> tuple[list[Member], list[Member]]:
    """Return the voters and the learners."""
    voters = [member for member in members if member.is_voter]
    return voters, [member for member in members if not member.is_voter]


def _find_superseded_ids(states: Sequence[MemberState]) -> set[MemberId]:
    """Return the memberships of peers that were admitted again later, with an empty disk."""
    latest_ids = {state.member.peer.name: state.member.id for state in states}
    return {state.member.id for state in states}.difference(latest_ids.values())


def _get_healthy_states(states: Sequence[MemberState]) -> list[MemberState]:
    superseded_ids = _find_superseded_ids(states)
    return [
        state
        for state in states
        if state.is_reachable and not state.is_leaving and state.member.id not in superseded_ids
    ]


def _choose_addition(voters: Sequence[Member], candidates: Sequence[Member]) -> Member:
    spread = Spread(voters)
    return min(candidates, key=lambda member: spread.compute_concentration(member.peer))


def _choose_promotion(states: Sequence[MemberState], leader_id: MemberId) -> Member | None:
    healthy = _get_healthy_states(states)
    voters, _ = _partition_members([state.member for state in healthy])
    caught_up = [state.member for state in healthy if state.is_caught_up]
    caught_up_voters, candidates = _partition_members(caught_up)
    if not candidates or sum(state.member.is_voter for state in states) > VOTER_COUNT:
        return None
    if len(voters) < VOTER_COUNT:
        return _choose_addition(voters, candidates)
    return find_spreading_learner(caught_up, leader_id) if caught_up_voters == voters else None


def _choose_demotion(
    states: Sequence[MemberState], leader_id: MemberId, can_shrink: bool
) -> Member | None:
    voters = [state for state in states if state.member.is_voter]
    followers = [state for state in voters if state.member.id != leader_id]
    superseded_ids = _find_superseded_ids(states)
    dead = [
        state.member
        for state in followers
        if not state.is_reachable or state.member.id in superseded_ids
    ]
    leaving = [state.member for state in followers if state.is_leaving and state.member not in dead]
    healthy_voters, healthy_learners = _partition_members(
        [state.member for state in _get_healthy_states(states)]
    )
    # A peer's new membership replaces its old one, even in a group with fewer than 5 voters.
    if replaced := [member for member in dead if member.id in _find_superseded_ids(voters)]:
        return replaced[0]
    if len(voters) > VOTER_COUNT and (dead or leaving):
        return (dead or leaving)[0]
    if len(healthy_voters) > VOTER_COUNT:
        return min(followers, key=lambda state: _rank_demotion(healthy_voters, state)).member
    if can_shrink and leaving and not healthy_learners and len(voters) - len(dead) > COPY_COUNT:
        # A dead voter goes first: 3 live voters of 4 would survive no further failure.
        return (dead or leaving)[0]
    return None


def _rank_demotion(voters: Sequence[Member], state: MemberState) -> tuple[float, ...]:
    others = Spread(exclude_member(voters, state.member))
    concentration = others.compute_concentration(state.member.peer)
    return (*(-count for count in concentration), state.is_caught_up, -state.silence)


def _choose_moved_learners(
    states: Sequence[MemberState], count: int, destination: Sequence[Member]
) -> list[Member]:
    """Choose learners from the domains in which this group has most and `destination` least."""
    remaining = _get_healthy_states(states)
    chosen: list[Member] = []
    for _ in range(count):
        members = [state.member for state in remaining]
        target = Spread([*destination, *chosen])
        ranks = {
            index: _rank_move(members, target, state)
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
        source.compute_gain(peer) - target.compute_gain(peer),
        target_region_count - source_region_count,
        target_host_count - source_host_count,
        state.is_caught_up,  # Moving a learner that has not caught up discards no finished copy.
    )
