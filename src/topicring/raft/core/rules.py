"""The safety rules, one function each. docs/replication.md gives the argument for them.

Callers use `rules.name(...)`, so that a test can replace one rule and observe the violation.
"""

import math
from collections.abc import Container, Iterable, Mapping, Sequence

from topicring.model.clocks import CLOCK_QUORUM, MAX_CLOCK_OFFSET, LeaseMode
from topicring.model.ring import COPY_COUNT, MAX_CLOCK_DRIFT, VOTER_COUNT, Member, MemberId
from topicring.raft.core.log import EntryLog
from topicring.raft.core.messages import Status, Vote, VoteRequest
from topicring.raft.core.progress import LeaseBound, Progress
from topicring.raft.core.state import Configuration


def add_drift(duration: float) -> float:
    """Return a time on this clock that outlasts `duration` on any other clock."""
    return duration * (1 + MAX_CLOCK_DRIFT) / (1 - MAX_CLOCK_DRIFT)


# Quorums


def is_counted_in_quorum(is_recovering: bool) -> bool:
    """A recovering member may have lost votes and entries that it acknowledged."""
    return not is_recovering


def get_majority_value(values: Sequence[int], slot_count: int) -> int:
    """Return the highest value that a majority of the slots has reached. Vacant ones have none."""
    majority = slot_count // 2 + 1
    return sorted(values)[-majority] if len(values) >= majority else 0


def has_quorum(configuration: Configuration, member_ids: Container[MemberId]) -> bool:
    """A quorum has a majority of the slots of each voter set."""
    vacant_ids = configuration.settings.vacant_ids
    return all(
        2 * sum(each in member_ids and each not in vacant_ids for each in voter_ids)
        > len(voter_ids)
        for voter_ids in configuration.get_voter_sets()
    )


def get_old_voter_ids(current: Configuration, members: Iterable[Member]) -> tuple[MemberId, ...]:
    """Any change of the voters first needs majorities of both the old and the new set."""
    old_ids = current.get_voter_sets()[0]
    return () if set(old_ids) == {each.id for each in members if each.is_voter} else old_ids


# Elections


def is_vote_available(vote: MemberId | None, candidate_id: MemberId) -> bool:
    return vote is None or vote == candidate_id


def is_candidate_current(request: VoteRequest, log: EntryLog) -> bool:
    return (request.last_term, request.last_index) >= log.last_position


def is_vote_stable(vote: Vote, pre_vote: Vote | None) -> bool:
    """In an all-voters election, a recovering voter must have restarted before any vote was cast.

    Otherwise it may have lost a vote for a later term, which another voter started after voting.
    """
    return not vote.is_recovering or (
        pre_vote is not None and pre_vote.incarnation == vote.incarnation
    )


def get_inherited_lease_expiry(horizons: Mapping[MemberId, float]) -> float:
    """Every earlier lease was confirmed by one of the voters that elected this leader."""
    return max(horizons.values())


def get_inherited_deadline(votes: Iterable[Vote]) -> float:
    """A voter's horizon depends on its monotonic clock, but the deadline that it saw does not."""
    return max(vote.highest_deadline for vote in votes)


def get_voted_deadline(highest_deadline: float, has_grant: bool) -> float:
    """A process knows the deadlines that its predecessor confirmed only once it has a grant.

    The grant proves that its leader was still current after this process had started.
    """
    return highest_deadline if has_grant else math.inf


# Commitment


def limit_commit_by_leases(index: int, followers: Iterable[Progress], now: float) -> int:
    """The lease wait: each member has appended a committed entry, or certainly has no lease."""
    for follower in followers:
        lease = follower.lease
        if follower.appended_index < index and (now < lease.expiry or lease.deadline > -math.inf):
            index = follower.appended_index
    return index


def can_commit(index: int, first_index_of_term: int) -> bool:
    """A majority does not protect an entry of an earlier term until one of this term follows."""
    return index >= first_index_of_term


def get_copied_index(voters: Iterable[Progress]) -> int:
    """Return the highest index on COPY_COUNT voters' disks. Members of one peer share a disk.

    A learner's copy does not count, because no election consults it.
    """
    names = set()
    for progress in sorted(voters, key=lambda item: item.synced_index, reverse=True):
        names.add(progress.member.peer.name)
        if len(names) == COPY_COUNT:
            return progress.synced_index
    return 0


def can_change_members(log: EntryLog, first_index_of_term: int) -> bool:
    """Changes are serial, also across terms, so the majorities of competing ones intersect."""
    return log.commit_index >= max(log.configuration.index, first_index_of_term)


def is_status_current(status: Status, follower: Progress) -> bool:
    """Order statuses, although incarnations are random.

    Another incarnation is the later one if it echoes a round that began after the known one had
    replied.
    """
    if status.incarnation == follower.incarnation:
        return status.sequence > follower.sequence
    return status.round > follower.incarnation_round


def can_finish_recovery(follower: Progress, commit_index: int) -> bool:
    """An entry created after the restart has committed without the member, or all voters voted."""
    return follower.is_elector or commit_index >= follower.recovery_index


# Leases


def is_request_confirmed(request_round: int, confirmed_round: int) -> bool:
    """A voter majority has answered a round that began after the request arrived."""
    return confirmed_round >= request_round


def get_lease_holder_ids(log: EntryLog) -> set[MemberId]:
    """Later leaders wait for a member only from its committed admission until its removal."""
    committed_ids = {member.id for member in log.get_active_configurations()[0].members}
    return committed_ids & {member.id for member in log.configuration.members}


def get_grant_index(commit_index: int, first_index_of_term: int) -> int:
    """A new leader does not know which inherited entries are committed, so it names them all."""
    return max(commit_index, first_index_of_term)


def is_grant_usable(grant_index: int, match_index: int) -> bool:
    """`match_index` is verified against the granting leader; the log's length is not enough."""
    return match_index >= grant_index


def has_committed_entries(log: EntryLog, positions: Mapping[MemberId, tuple[int, int]]) -> bool:
    """A log that could win an election holds every entry committed before `positions` were read.

    `positions` holds the last positions of members that count in quorums.
    """
    member_ids = {each for each, position in positions.items() if position <= log.last_position}
    return has_quorum(log.configuration, member_ids)


def is_search_current(searched_position: tuple[int, int], last_position: tuple[int, int]) -> bool:
    """A poll vouches for the log as it is now, so a search of an earlier log must be repeated."""
    return searched_position == last_position


# Lease modes


def can_use_mode(configuration: Configuration, mode: LeaseMode) -> bool:
    """On one host, a holder's clock stops only together with that of every possible leader.

    With voters at VOTER_COUNT institutions, any majority has the clocks that expire a lease.
    """
    if mode is LeaseMode.ONE_HOST:
        clocks = {(member.peer.host, member.peer.boot_id) for member in configuration.members}
        return len(clocks) == 1 and all(boot_id for _, boot_id in clocks)
    institutions = {member.id: member.peer.institution for member in configuration.members}
    return mode is LeaseMode.QUORUM or all(
        len({institutions[each] for each in voter_ids}) >= VOTER_COUNT
        for voter_ids in configuration.get_voter_sets()
    )


def get_granted_mode(log: EntryLog) -> LeaseMode:
    """Leases exist only from the commit of their mode until the append of the quorum mode."""
    return min(each.settings.lease_mode for each in log.get_active_configurations())


def get_awaited_mode(log: EntryLog) -> LeaseMode:
    """Commits wait for leases until the quorum mode has committed."""
    return max(each.settings.lease_mode for each in log.get_active_configurations())


# Deadlines. A reading is an institution and a value of one of its clocks.


def select_readings(readings: Iterable[tuple[str, float]]) -> list[float]:
    """Return one value of each institution, ascending: all of its clocks may fail together."""
    return sorted(dict(readings).values())


def get_lower_time(readings: Iterable[tuple[str, float]]) -> float:
    """Return a time that a correct clock has reached: the third highest, or else the median."""
    times = select_readings(readings)
    if len(times) < CLOCK_QUORUM:
        return -math.inf
    return times[min(len(times) - CLOCK_QUORUM, len(times) // 2)]


def get_upper_time(readings: Iterable[tuple[str, float]]) -> float:
    """Return a time that a correct clock had not passed: the third lowest, or else the median."""
    times = select_readings(readings)
    if len(times) < CLOCK_QUORUM:
        return math.inf
    return times[max(CLOCK_QUORUM - 1, (len(times) - 1) // 2)]


def is_before_deadline(upper_time: float, deadline: float) -> bool:
    """The coordinator's check of a leased reply, with readings from after the read arrived."""
    return upper_time < deadline


def is_clock_plausible(offset: float) -> bool:
    """Return whether a wall clock that is `offset` ahead of the voters' median gives readings.

    A large exchange may have more than 2 slow clocks, which must not meet in one read. A fast clock
    would only make valid leases look expired, and the delay of an append adds to `offset`.
    """
    return -2 * MAX_CLOCK_OFFSET * (1 + 10 * MAX_CLOCK_DRIFT) <= offset <= 6 * MAX_CLOCK_OFFSET


def get_deadline(lower_time: float, lease_duration: float) -> float:
    """Return a deadline that every correct wall clock passes within `lease_duration` from now."""
    return lower_time + lease_duration - 2 * MAX_CLOCK_OFFSET


def get_timed_out_round(readings: Iterable[tuple[str, float]]) -> float:
    """Return a round since which a correct monotonic clock has measured a lease duration."""
    rounds = select_readings(sorted(readings))  # The highest of each institution.
    return rounds[-CLOCK_QUORUM] if len(rounds) >= CLOCK_QUORUM else 0


def has_deadline_passed(lease: LeaseBound, lower_time: float, timed_out_round: float) -> bool:
    """Every correct wall clock has passed it. Timers prove that too if the wall clocks stopped."""
    return lower_time > lease.deadline + 2 * MAX_CLOCK_OFFSET or timed_out_round >= lease.round


def get_highest_deadline(members: Iterable[Progress]) -> float:
    """Appends carry the deadlines of all leases, granted or requested, to future voters."""
    return max(
        holder.deadline
        for each in members
        for holder in (each.lease, each.confirmed_request, *each.pending_requests)
        if holder is not None
    )


def get_reported_deadline(lease_remaining: float, deadline: float) -> float:
    """A holder's report replaces what its leader has inherited. On one host it has no deadline."""
    return deadline if lease_remaining > 0 and deadline < math.inf else -math.inf
