"""The safety rules, one function each. raft/README.md gives the argument for them.

Callers use `rules.name(...)`, so that a test can replace one rule and observe the violation.
"""

import math
from collections.abc import Container, Iterable, Mapping, Sequence

from topicring.model.clocks import CLOCK_QUORUM, MAX_CLOCK_OFFSET, LeaseMode
from topicring.model.ring import (
    COPY_COUNT,
    MAX_CLOCK_DRIFT,
    VOTER_COUNT,
    Member,
    MemberId,
    PeerInfo,
)
from topicring.protocol.raft_messages import RequiredEntry, Status, Vote, VoteRequest
from topicring.protocol.raft_state import (
    Configuration,
    DiskTrust,
    ElectorEvidence,
    IdOrigin,
    Lineage,
    Position,
    Tombstone,
)
from topicring.raft.core.log import EntryLog
from topicring.raft.core.progress import LeaseBound, Progress

# The fault model's limit on the peers of one configuration that have lost data.
MAX_LOSSY_ELECTORS = COPY_COUNT - 1


def add_drift(duration: float) -> float:
    """Return a time on this clock that outlasts `duration` on any other clock."""
    return duration * (1 + MAX_CLOCK_DRIFT) / (1 - MAX_CLOCK_DRIFT)


# Quorums


def get_majority_value(values: Sequence[int], slot_count: int) -> int:
    """Return the highest value that a majority of the slots has reached. Vacant ones have none."""
    majority = slot_count // 2 + 1
    return sorted(values)[-majority] if len(values) >= majority else 0


def has_quorum(configuration: Configuration, member_ids: Container[MemberId]) -> bool:
    """A quorum has a majority of the slots of each voter set."""
    vacant_ids = configuration.settings.vacant_ids
    return all(
        2 * sum(voter_id in member_ids and voter_id not in vacant_ids for voter_id in voter_ids)
        > len(voter_ids)
        for voter_ids in configuration.get_voter_sets()
    )


def has_slot_majority(configuration: Configuration, names: Container[str]) -> bool:
    """Return whether the peers in `names` have most slots of each set, under whichever ids."""
    slots = [slot for slot in configuration.get_slots() if slot.peer.name in names]
    return all(_has_most_slots(slots, slot_ids) for slot_ids in configuration.get_voter_sets())


def _has_most_slots(slots: Iterable[Member], slot_ids: Sequence[MemberId]) -> bool:
    return 2 * _count_peers(slots, slot_ids) > len(slot_ids)


def _count_peers(slots: Iterable[Member], slot_ids: Container[MemberId]) -> int:
    """Release 0.3.0 could give a peer two slots in one set. They count once."""
    return len({slot.peer.name for slot in slots if slot.id in slot_ids})


def get_old_voter_ids(current: Configuration, members: Iterable[Member]) -> tuple[MemberId, ...]:
    """Any change of the voters first needs majorities of both the old and the new set."""
    old_ids = current.get_voter_sets()[0]
    return () if set(old_ids) == {member.id for member in members if member.is_voter} else old_ids


# Elections


def is_vote_available(vote: MemberId | None, candidate_id: MemberId) -> bool:
    return vote is None or vote == candidate_id


def is_candidate_current(request: VoteRequest, position: Position) -> bool:
    return request.position >= position


def get_promised_position(position: Position, discarded_position: Position) -> Position:
    """A member that has discarded its log votes, and answers polls, as if it still had it."""
    return max(position, discarded_position)


def is_copy_superseded(log: EntryLog, missing_index: int, acknowledged_index: int) -> bool:
    """`log` lacks the leader's entry at `missing_index`. Return whether it may be discarded.

    If it lacks an acknowledged entry, 3 other voters have synced every committed entry that it has.
    """
    return acknowledged_index >= min(missing_index, log.last_index + 1)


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


# Recovery elections. recovery.py describes them.


def can_win_recovery_election(
    configuration: Configuration, position: Position, electors: Mapping[str, ElectorEvidence]
) -> bool:
    """Return whether `electors`, by peer name, elect the log that ends at `position`."""
    return can_elect_automatically(configuration, position, electors) or has_trusted_majority(
        configuration, electors, DiskTrust.CONFIRMED
    )


def can_elect_automatically(
    configuration: Configuration, position: Position, electors: Mapping[str, ElectorEvidence]
) -> bool:
    """Return whether `electors` prove the log complete, although 2 of their disks may be old."""
    slots = _list_trusted_slots(configuration, electors, DiskTrust.CONTINUED)
    return (
        has_all_electors(configuration, electors)
        and has_log_evidence(configuration, position, electors)
        and all(_has_most_slots(slots, slot_ids) for slot_ids in list_small_sets(configuration))
    )


def list_small_sets(configuration: Configuration) -> list[tuple[MemberId, ...]]:
    """Return the voter sets in which 2 old disks are a majority that may have replaced the rest."""
    return [
        slot_ids
        for slot_ids in configuration.get_voter_sets()
        if _count_peers(configuration.members, slot_ids) <= COPY_COUNT
    ]


def has_trusted_majority(
    configuration: Configuration, electors: Mapping[str, ElectorEvidence], min_trust: DiskTrust
) -> bool:
    """Return whether most slots of each set have voted under their own ids, or with `min_trust`.

    A disk that was neither restored nor cloned has all that its peer has promised under any id.
    Such a majority therefore meets every earlier quorum, as in an ordinary election.
    """
    slots = _list_trusted_slots(configuration, electors, min_trust)
    return all(_has_most_slots(slots, slot_ids) for slot_ids in configuration.get_voter_sets())


def _list_trusted_slots(
    configuration: Configuration, electors: Mapping[str, ElectorEvidence], min_trust: DiskTrust
) -> list[Member]:
    voter_ids = configuration.get_voter_ids()
    return [
        slot
        for slot in configuration.get_slots()
        if (elector := electors.get(slot.peer.name))
        and not elector.may_lack_entries
        and (
            elector.disk_trust >= min_trust
            or (elector.watermark.member_id == slot.id and slot.id in voter_ids)
        )
    ]


def get_standing_trust(origin: IdOrigin, trusts_disk: bool) -> DiskTrust:
    """Return the trust in a disk that no operator has confirmed for its present id.

    `--trust-disk` vouches for a start, but not for a stall, which may be a memory snapshot.
    """
    if trusts_disk:
        is_stall = origin in (IdOrigin.STALL, IdOrigin.STALL_BEFORE_ADMISSION)
        return DiskTrust.CONTINUED if is_stall else DiskTrust.CONFIRMED
    is_start = origin in (IdOrigin.START, IdOrigin.STALL_BEFORE_ADMISSION)
    return DiskTrust.UNCONFIRMED if is_start else DiskTrust.CONTINUED


def is_disk_disproved(position: Position, lost_position: Position, empty_term: int) -> bool:
    """Return whether the copy is incomplete, or has not grown since a watermark showed it as old.

    Even with every entry, an old copy may have forgotten a vote. A new copy's snapshot may be a
    restarted leader's old checkpoint, but an entry of `empty_term` follows all earlier commits.
    """
    return position <= max(lost_position, (empty_term, 0))


def has_all_electors(configuration: Configuration, names: Container[str]) -> bool:
    """Any peer with a slot may hold the only copy of an acknowledged entry that is still intact."""
    return all(member.peer.name in names for member in configuration.get_slots())


def may_lack_entries(position: Position, lost_position: Position, candidate: Position) -> bool:
    """The elector has not copied the range yet, or its watermark was ahead of the candidate."""
    return position == (0, 0) or lost_position > candidate


def has_log_evidence(
    configuration: Configuration, position: Position, electors: Mapping[str, ElectorEvidence]
) -> bool:
    """Every majority needs an elector that vouches for having synced nothing after `position`.

    Otherwise that majority may have replaced the other voters. A vacant slot may since have gone
    to another id.
    """
    if sum(elector.may_lack_entries for elector in electors.values()) > MAX_LOSSY_ELECTORS:
        return False
    voter_ids = configuration.get_voter_ids()
    evidence_ids = {
        slot.id
        for slot in configuration.get_slots()
        if (elector := electors.get(slot.peer.name))
        and elector.watermark.lost_position <= position
        and (
            not elector.may_lack_entries
            or (elector.watermark.member_id == slot.id and slot.id in voter_ids)
        )
    }
    return all(
        2 * len(evidence_ids.intersection(slot_ids)) >= len(slot_ids)
        for slot_ids in configuration.get_voter_sets()
    )


def has_published_configuration(last_index: int, published_index: int) -> bool:
    """A range record has a committed configuration, so a log that ends before it is an old copy."""
    return last_index >= published_index


def have_one_host_leases_expired(
    log: EntryLog, candidate: PeerInfo, electors: Iterable[Vote]
) -> bool:
    """A copy on another host cannot time one-host leases, so the electors on that host must."""
    clocks = {
        (member.peer.host, member.peer.boot_id)
        for configuration in log.get_active_configurations()
        if configuration.settings.lease_mode is LeaseMode.ONE_HOST
        for member in configuration.members
    } - {(candidate.host, candidate.boot_id)}
    return not any(
        vote.has_copy and vote.lease_horizon > 0 and (vote.peer.host, vote.peer.boot_id) in clocks
        for vote in electors
    )


def is_past_tombstone(position: Position, lineage: Lineage | None, tombstone: Tombstone) -> bool:
    """A log from before a peer's removal is outdated.

    A later one may give that peer a slot again, if it has rejoined from another directory.
    """
    if (winner := tombstone.winner) is not None and lineage is not None:
        is_forked = find_fork_index(lineage, winner) is not None
        return not is_forked and lineage.last_index >= winner.acknowledged_index
    return not tombstone.is_final and position >= tombstone.min_position


def get_vacated_ids(
    configuration: Configuration, electors: Mapping[MemberId, Vote]
) -> tuple[MemberId, ...]:
    """An elector's earlier id may still run elsewhere, and must complete no later quorum.

    An absent peer keeps its slot, like any voter that has missed an election.
    """
    names = {vote.peer.name for vote in electors.values()}
    return tuple(
        member.id
        for member in configuration.get_slots()
        if member.id in configuration.settings.vacant_ids
        or (
            member.peer.name in names
            and not (member.id in electors and electors[member.id].has_copy)
        )
    )


def get_recovered_index(electors: Iterable[Progress]) -> int:
    """The recovery entry commits only on every elector with a copy: one of them is intact."""
    return min(elector.synced_index for elector in electors)


# Rollbacks. digests.py and group_clock.py describe the evidence.


def lacks_required_entry(log: EntryLog, entry: RequiredEntry) -> bool:
    """Return whether a leader's `log` lacks `entry`, and no recovery election explains that."""
    recoveries = log.configuration.settings.recoveries
    earlier_ids = [recovery.id for recovery in recoveries if recovery.index <= entry.index]
    if entry.recovery_id != (earlier_ids[-1] if earlier_ids else 0):
        return False  # The logs have forked, and may each have had a leader of one term.
    if log.has_other_digest(entry.index, entry.term, entry.digest):
        return True
    # A later recovery may have started from a log without a committed entry that is on 2 disks.
    return (entry.is_acknowledged or len(earlier_ids) == len(recoveries)) and (
        entry.index > log.last_index or log.has_other_term(entry.index, entry.term)
    )


def is_entry_conflicting(
    log: EntryLog, committed_index: int, index: int, term: int, digest: int
) -> bool:
    """Return whether a follower's `log` differs from its leader's entry as only a rollback can.

    Raft replaces an uncommitted entry of another term, and no other.
    """
    return log.has_other_digest(index, term, digest) or (
        index <= committed_index and log.has_other_term(index, term)
    )


def is_clock_outvoted(configuration: Configuration, agreeing_names: Container[str]) -> bool:
    """Return whether the peers in `agreeing_names` prove that a clock ahead of theirs is fast.

    Fewer than a majority may be one restored voter, and others whose clocks have stopped.
    """
    return has_slot_majority(configuration, agreeing_names)


def find_majority_offset(
    configuration: Configuration, offsets: Iterable[tuple[float, str]]
) -> float | None:
    """Return the lowest of the peers' clock `offsets` that outvotes all higher ones, or None."""
    names = set()
    for offset, name in sorted(offsets):
        names.add(name)
        if is_clock_outvoted(configuration, names):
            return offset
    return None


# Forks. forks.py describes them.


def find_fork_index(own: Lineage, other: Lineage) -> int | None:
    """Return the first index that both logs reach, and at which only one has some recovery."""
    own_keys, other_keys = (
        {(recovery.index, recovery.id) for recovery in x.recoveries} for x in (own, other)
    )
    index = min((index for index, _ in own_keys ^ other_keys), default=None)
    return index if index is not None and index <= min(own.last_index, other.last_index) else None


def has_own_commands(own: Lineage, other: Lineage, index: int) -> bool:
    """Return whether `own` may have a write or a handoff step that `other` lacks."""
    if own.command_position is None or own.command_position[1] >= index:
        return True
    term, command_index = own.command_position
    # Raft keeps every committed entry, but a recovery may have started from a log without it.
    recovery = other.find_recovery(index)
    return recovery is not None and not (
        command_index <= recovery.acknowledged_index or term == recovery.previous_term
    )


def is_later_election(own: Lineage, other: Lineage, index: int) -> bool:
    """Return whether the peers that elected `own` had certainly served in `other` before."""
    recovery, other_recovery = own.find_recovery(index), other.find_recovery(index)
    if recovery is None or recovery.acknowledged_index >= index:
        return False  # The configured ids have continued this log themselves.
    if other_recovery is None or other_recovery.acknowledged_index >= index:
        return True
    # A peer has one id at a time on one host, so the election under its present id was the later.
    peers = {
        (elector.name, elector.host) for elector in recovery.electors if elector.id == own.member_id
    }
    return recovery.id == other.stale_id or any(
        (elector.name, elector.host) in peers for elector in other_recovery.electors
    )


def is_fork_stale(own: Lineage, other: Lineage, index: int) -> bool:
    """Former members of `other` have elected `own`, while `other` has a voter that did not."""
    recovery = own.find_recovery(index)
    names = {elector.name for elector in recovery.electors} if recovery else set()
    return is_later_election(own, other, index) and not names.issuperset(other.slot_names)


def is_fork_newer(own: Lineage, other: Lineage, index: int) -> bool:
    """Return whether `other` has to give way. A recovery id decides only if no write is lost."""
    if min(own.acknowledged_index, other.acknowledged_index) < index:
        return own.acknowledged_index >= index

    def get_rank(side: Lineage, rival: Lineage) -> tuple[bool, bool, int]:
        has_commands, recovery = has_own_commands(side, rival, index), side.find_recovery(index)
        recovery_id = 0 if has_commands or recovery is None else recovery.id
        return has_commands, not is_fork_stale(side, rival, index), -recovery_id

    return get_rank(own, other) > get_rank(other, own)


def are_forks_rivals(own: Lineage, other: Lineage) -> bool:
    """Both may have acknowledged writes, and neither is known as stale: an operator must choose."""
    index = find_fork_index(own, other)
    if index is None or min(own.acknowledged_index, other.acknowledged_index) < index:
        return False
    return not (is_fork_newer(own, other, index) or is_fork_newer(other, own, index))


# Commitment


def limit_commit_by_leases(index: int, followers: Iterable[Progress], now: float) -> int:
    """The lease wait: each member has appended a committed entry, or certainly has no lease."""
    for follower in followers:
        lease = follower.lease
        if follower.appended_index < index and (now < lease.expiry or lease.deadline > -math.inf):
            index = follower.appended_index
    return index


def needs_witness(configuration: Configuration, leader_id: MemberId, host: str) -> bool:
    """Return whether the leader may sync an entry only after a follower has appended it.

    After a resume from a memory snapshot it reuses positions, and no follower takes those entries.
    But a sole voter has no witness, and a snapshot of one host restores all of its members.
    """
    has_other_host = any(member.peer.host != host for member in configuration.members)
    return has_other_host and not has_quorum(configuration, {leader_id})


def can_commit(index: int, first_index_of_term: int) -> bool:
    """A majority does not protect an entry of an earlier term until one of this term follows."""
    return index >= first_index_of_term


def get_copied_index(voters: Iterable[Progress]) -> int:
    """Return the highest index on COPY_COUNT voters' disks. Members of one credential share a host.

    A learner's copy does not count, because no election consults it.
    """
    names = set()
    for progress in sorted(voters, key=lambda item: item.synced_index, reverse=True):
        names.add(progress.member.peer.credential_name)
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


# Leases


def is_request_confirmed(request_round: int, confirmed_round: int) -> bool:
    """A voter majority has answered a round that began after the request arrived."""
    return confirmed_round >= request_round


def is_lease_released(released_request: int, leased_request: int) -> bool:
    """The holder has stopped serving, and no lease that this leader has granted can reach it."""
    return released_request > 0 and released_request >= leased_request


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
    """A log that could win an election holds every entry committed before `positions` were read."""
    member_ids = {
        group_id for group_id, position in positions.items() if position <= log.last_position
    }
    return has_quorum(log.configuration, member_ids)


def is_search_current(searched_position: tuple[int, int], last_position: tuple[int, int]) -> bool:
    """A poll vouches for the log as it is now, so a search of an earlier log must be repeated."""
    return searched_position == last_position


# Lease modes


def can_use_mode(configuration: Configuration, mode: LeaseMode) -> bool:
    """On one host, a holder's clock stops only together with that of every possible leader.

    With voters at VOTER_COUNT institutions and hosts, any majority has the clocks to end a lease.
    """
    if mode is LeaseMode.ONE_HOST:
        clocks = {(member.peer.host, member.peer.boot_id) for member in configuration.members}
        return len(clocks) == 1 and all(boot_id for _, boot_id in clocks)
    peers = {member.id: member.peer for member in configuration.members}
    return mode is LeaseMode.QUORUM or all(
        len({peers[voter_id].institution for voter_id in voter_ids}) >= VOTER_COUNT
        and len({peers[voter_id].host for voter_id in voter_ids}) >= VOTER_COUNT
        for voter_ids in configuration.get_voter_sets()
    )


def get_granted_mode(log: EntryLog) -> LeaseMode:
    """Leases exist only from the commit of their mode until the append of the quorum mode."""
    return min(
        configuration.settings.lease_mode for configuration in log.get_active_configurations()
    )


def get_awaited_mode(log: EntryLog) -> LeaseMode:
    """Commits wait for leases until the quorum mode has committed."""
    return max(
        configuration.settings.lease_mode for configuration in log.get_active_configurations()
    )


# Deadlines. A reading is an institution and a value of one of its clocks.


def map_hosts_to_institutions(peers: Sequence[PeerInfo]) -> dict[str, str]:
    """A host has one clock, so all its readings count for the institution of its first peer."""
    return {peer.host: peer.institution for peer in reversed(peers)}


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
        for member in members
        for holder in (member.lease, member.confirmed_request, *member.pending_requests)
        if holder is not None
    )


def get_reported_deadline(lease_remaining: float, deadline: float) -> float:
    """A holder's report replaces what its leader has inherited. On one host it has no deadline."""
    return deadline if lease_remaining > 0 and deadline < math.inf else -math.inf
