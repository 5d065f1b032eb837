"""Following the leader of one term, as a voter or as a learner."""

import math

from topicring.model.clocks import LeaseMode
from topicring.model.ring import MemberId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.raft_messages import (
    Ack,
    Append,
    Grant,
    Rejection,
    RequiredEntry,
    ShortAppend,
    Status,
)
from topicring.protocol.raft_state import Entry, Position
from topicring.raft.core import rules
from topicring.raft.core.digests import are_digests_different
from topicring.raft.core.errors import StateRollbackError
from topicring.raft.core.local import LocalState

# A standby member gets every append for this long after a read, which outlasts that read's poll.
_READER_LIFETIME = 2.0


class Follower:
    def __init__(self, local: LocalState) -> None:
        self._local = local
        self.needs_snapshot = False
        self._superseded_position: Position | None = None  # Of the log, when that was proven.
        self._refused_bytes = 0  # Of the last missed entries, if they did not fit on the disk.
        self.reply_deadline = math.inf
        self.sync_index = 0  # The leader waits for this member's disk up to this index.
        self._leader_id: MemberId | None = None  # Unlike local.leader_id, survives a timeout.
        self._match_index = local.log.commit_index
        self._leader_commit_index = 0
        self._round = 0
        self._sequence = 0
        self._leader_offset: float | None = None  # Of its group clock, if that is ahead.
        self._rejection: Rejection | None = None
        self._reported_synced_index = 0
        self._has_reported_backlog = False  # The leader sends no entries until the next status.
        self._awaited_index = 0
        self._short_sync_index = 0  # The last `sync_index` that a short append has set.
        self._read_configuration()

    def try_append_fast_path(self, append: Append, now: float) -> bool:
        """Process `append` if it qualifies, and otherwise change nothing and return False.

        It must continue the log of a member that has a lease and no waiting reader, and change no
        members. It needs no timer: the caller replies at once if it `needs_reply`.
        """
        local = self._local
        log, lease, entries = local.log, local.lease, append.entries
        for entry in entries:
            if entry.members is not None or not entry.command:
                return False
        is_sync_awaited = self._may_hold_copy and append.sync_index > self._reported_synced_index
        if (
            not append.previous_index == self._match_index == log.last_index
            or append.previous_term != log.last_term
            or append.previous_digest != log.last_digest
            or (not entries and append.trim_index > log.base_index)
            or (is_sync_awaited and (append.needs_reply or not entries))
            or append.is_low_latency is not local.is_low_latency
            or append.is_deferred is not lease.is_deferred
            or (entries and append.is_deferred)
            or append.impairment is not None
            or local.impairment is not None
            or append.incarnation != local.incarnation
            or append.round < self._round
            or not log.configuration.index <= log.commit_index <= append.commit_index
            or append.commit_index > log.last_index
            or self.needs_snapshot
            or lease.is_urgent(now)
            or not self._follow_clock(append, now)
        ):
            return False
        if now - local.leader_heard_at > local.timing.heartbeat_interval:
            local.record_delay(now - local.leader_heard_at - local.heartbeat_interval, now)
        local.leader_heard_at = now
        local.trim_index = append.trim_index
        log.commit_index = append.commit_index
        if append.acknowledged_index > local.acknowledged_index:
            local.acknowledged_index = append.acknowledged_index
        self._record_round(append, now)
        if entries:
            log.append(entries)
            self._match_index = log.last_index
        if is_sync_awaited:
            self.sync_index = append.sync_index
        if append.grant is not None and append.grant != lease.active_grant:
            lease.add_grant(append.grant, self._match_index)
        return True

    def handle_short_append(self, leader_id: MemberId, append: ShortAppend, now: float) -> None:
        local, log = self._local, self._local.log
        if not (
            leader_id == local.leader_id
            and append.term == log.last_term
            and append.entries[0].index - 1 == self._match_index == log.last_index
            and not are_digests_different(append.entries[0].previous_digest, log.last_digest)
            and local.group_clock.matches_time(append.group_time, now)
        ):
            return
        log.append(append.entries)
        index = self._match_index = log.last_index
        if append.commit_index > log.commit_index:
            log.commit_index = append.commit_index
        if append.acknowledged_index > local.acknowledged_index:
            local.acknowledged_index = append.acknowledged_index
        if append.needs_sync:
            self.sync_index = self._short_sync_index = index
        else:
            self._send_ack(leader_id, now)

    def has_other_leader(self, leader_id: MemberId) -> bool:
        return self._leader_id not in (None, leader_id)

    def handle_heartbeat(self, leader_id: MemberId, append: Append, now: float) -> bool:
        """Process the part of `append` that does not touch the log. Return whether the rest counts.

        A leader whose group clock is far behind may have resumed from a memory snapshot. It gets
        only a status, which confirms no round of it.
        """
        local = self._local
        if self._leader_id is not None:
            local.record_delay(now - local.leader_heard_at - local.heartbeat_interval, now)
        elif local.impairment or local.reported_impairment:
            local.lease.release()  # A leader that has resigned would delay its successor's commits.
        self._leader_id = leader_id
        local.leader_heard_at = now
        local.set_low_latency(append.is_low_latency)
        local.impairment = append.impairment
        if append.needs_reply:
            awaits_sync = (
                append.entries and self._may_hold_copy and append.sync_index > append.previous_index
            )
            delay = local.timing.acknowledgement_delay if awaits_sync else 0.0
            self.reply_deadline = min(self.reply_deadline, now + delay)
        if not self._follow_clock(append, now):
            return False
        if append.round >= self._round:
            self._record_round(append, now)
            local.set_deferred(append.is_deferred, now)
        local.leader_id = leader_id
        return True

    def handle_entries(self, append: Append, now: float) -> None:
        local, log = self._local, self._local.log
        if append.reported_index > log.last_index and (
            append.reported_index > local.promised_position[1]
        ):
            raise StateRollbackError((append.term, append.reported_index))
        if (index := self._find_conflict(append)) is not None:
            self._check_conflict(append, index)
            self.reply_deadline = now
            return
        is_behind = rules.is_copy_superseded(log, log.last_index + 1, append.acknowledged_index)
        if is_behind and not self._reserve_disk_space(append.previous_index, append.entries):
            # A new copy may fit in place of this one, although the log does not fit beside it.
            self.needs_snapshot, self._superseded_position = True, log.last_position
        elif log.has_entry(append.previous_index, append.previous_term):
            self._append_entries(append.entries)
            matched_index = append.previous_index + len(append.entries)
            self._match_index = max(self._match_index, matched_index)
            acknowledged_index = min(append.acknowledged_index, matched_index)
            local.acknowledged_index = max(local.acknowledged_index, acknowledged_index)
            if append.previous_index:
                self.needs_snapshot = False
        elif append.is_log_start:
            self.needs_snapshot = True
            if rules.is_copy_superseded(log, append.previous_index, append.acknowledged_index):
                self._superseded_position = log.last_position
        else:
            self._reject_append(append, now)
        self._leader_commit_index = max(self._leader_commit_index, append.commit_index)
        log.commit_index = max(log.commit_index, min(self._leader_commit_index, self._match_index))
        local.trim_index = append.trim_index
        if self._may_hold_copy and append.sync_index > self.sync_index:
            self.sync_index = append.sync_index
        elif append.is_deferred:  # No later message would start a deferred sync soon.
            self.sync_index = max(self.sync_index, self._match_index)
        grant = append.grant if append.incarnation == local.incarnation else None
        if grant is not None and grant != local.lease.active_grant:
            local.lease.add_grant(grant, self._match_index)
        local.lease.activate_grants(self._match_index)
        if append.impairment is not None:
            self._release_lease(append.grant, now)

    def can_discard_copy(self) -> bool:
        """Return whether this member may empty its log, to make room for the snapshot."""
        log = self._local.log
        is_superseded = log.last_index > 0 and log.last_position == self._superseded_position
        return self.needs_snapshot and is_superseded

    def get_committed_index(self) -> int:
        """A restart lowers `commit_index`, but not `acknowledged_index`."""
        log = self._local.log
        return max(log.commit_index, min(self._local.acknowledged_index, log.last_index))

    def append_committed_entries(
        self, previous_index: int, previous_term: int, entries: tuple[Entry, ...]
    ) -> bool:
        """Add entries from this leader's disk. Return False unless they continue the log."""
        log = self._local.log
        if not self.get_committed_index() <= previous_index <= log.last_index:
            return False
        if log.get_term(previous_index) != previous_term:
            return False
        if log.has_other_digest(previous_index, previous_term, entries[0].previous_digest):
            raise StateRollbackError((previous_term, previous_index))
        for entry in entries:
            if log.has_other_digest(entry.index, entry.term, entry.digest):
                raise StateRollbackError((entry.term, entry.index))
        if not self._reserve_disk_space(previous_index, entries):
            return False
        self._append_entries(entries)
        self._match_index = max(self._match_index, entries[-1].index)
        log.commit_index = entries[-1].index
        return True

    def handle_snapshot(self, now: float) -> None:
        self._match_index = self._local.log.commit_index
        self.needs_snapshot, self._refused_bytes = False, 0
        self.reply_deadline = now
        self._read_configuration()

    def request_commit_index(self, now: float) -> None:
        """Ask the leader not to defer the commit notifications of the entries in the log."""
        self.record_read(now)
        if self._local.is_low_latency and self._awaited_index < self._match_index:
            self._awaited_index = self._match_index
            self.reply_deadline = now

    def record_read(self, now: float) -> bool:
        """Keep the leader from deferring this member. Return whether `advance` has to follow."""
        self._local.read_at = now
        if self._local.lease.is_deferred:
            self.reply_deadline = now
        return self._local.lease.is_deferred

    def advance(self, now: float) -> None:
        local = self._local
        synced_index = min(self._match_index, local.log.synced_index)
        has_synced = self._reported_synced_index < min(synced_index, self.sync_index)
        if (
            now >= self.reply_deadline
            or (has_synced and self.sync_index != self._short_sync_index)
            or (self._has_reported_backlog and self._reported_synced_index < synced_index)
            or (local.lease.is_read_request_due() and self.can_request_grant())
        ):
            self.send_status(now)
        elif has_synced and self._leader_id is not None:
            self._send_ack(self._leader_id, now)

    def send_status(self, now: float, is_closing: bool = False) -> None:
        self.reply_deadline = math.inf
        if self._leader_id is not None:
            self._local.send_message(self._leader_id, self.build_status(now, is_closing))

    def build_status(self, now: float, is_closing: bool = False) -> Status:
        local, lease = self._local, self._local.lease
        is_requesting = self.can_request_grant() and not is_closing
        self._sequence += 1
        self._reported_synced_index = min(self._match_index, local.log.synced_index)
        unsynced_bytes = local.log.count_bytes(self._reported_synced_index, self._match_index)
        spare_bytes = max(local.max_unsynced_bytes - unsynced_bytes, 0)
        self._has_reported_backlog = not spare_bytes
        status = Status(
            term=local.term,
            incarnation=local.incarnation,
            sequence=self._sequence,
            round=self._round,
            appended_index=self._match_index,
            synced_index=self._reported_synced_index,
            awaited_index=self._awaited_index,
            rejection=self._rejection,
            request=lease.refresh_request(now) if is_requesting else 0,
            is_urgent=is_requesting and lease.is_urgent(now),
            lease_remaining=(remaining := lease.get_remaining(now)),
            lease_deadline=rules.get_reported_deadline(remaining, lease.deadline),
            wall_time=local.get_wall_time(),
            monotonic_time=now,
            is_closing=is_closing,
            read_rate=local.read_rate,
            read_busy_share=local.read_busy_share,
            released_request=lease.released_request,
            reported_impairment=local.reported_impairment,
            is_lagging=local.is_lagging,
            write_age=local.observe_write_age(now),
            group_time=local.group_clock.read_time(now),
            required_entry=self._build_required_entry(),
            min_clock_offset=self._leader_offset,
            has_readers=now < local.read_at + _READER_LIFETIME,
            spare_bytes=spare_bytes,
        )
        self._rejection = None
        return status

    def can_request_grant(self) -> bool:
        return self._is_member and not self.needs_snapshot

    def _send_ack(self, leader_id: MemberId, now: float) -> None:
        local, index = self._local, self._match_index
        self._sequence += 1
        self._reported_synced_index = min(index, local.log.synced_index)
        fields = self._sequence, index, self._reported_synced_index, local.log.get_digest(index)
        ack = Ack(local.term, local.incarnation, *fields, local.group_clock.read_time(now))
        local.outbox.append((leader_id, ack, False))

    def _build_required_entry(self) -> RequiredEntry:
        log = self._local.log
        index = log.last_index if log.last_term == self._local.term else self.get_committed_index()
        recoveries = log.configuration.settings.recoveries
        recovery_id = recoveries[-1].id if recoveries else 0
        return RequiredEntry(
            index,
            log.get_term(index),
            log.get_digest(index),
            recovery_id,
            index <= self._local.acknowledged_index,
        )

    def _follow_clock(self, append: Append, now: float) -> bool:
        """Return whether the group clock then matches the leader's. Raises `IdExpiredError`."""
        clock, leader_time = self._local.group_clock, append.group_time
        if leader_time is None:
            return True
        if append.max_clock_offset is not None:
            clock.limit_offset(append.max_clock_offset, leader_time, now)
        clock.check_time(leader_time, now)
        if append.min_clock_offset is not None:
            clock.raise_offset(min(append.min_clock_offset, leader_time - now))
        lag, clock.disputed_offset = clock.measure_lag(leader_time, now), None
        if lag > 0 and self._has_older_leader():
            clock.raise_offset(leader_time - now)
        self._leader_offset = leader_time - now if lag > 0 else None
        return clock.matches_time(leader_time, now)

    def _has_older_leader(self) -> bool:
        """A leader of release 0.6.0 confirms no offset, so drift would add up to an expiry."""
        leader = self._local.log.configuration.get_member(self._leader_id)
        return leader is not None and leader.peer.version == PROTOCOL_VERSION_7 - 1

    def _record_round(self, append: Append, now: float) -> None:
        """Whoever confirms a round knows the deadlines that were fixed up to it."""
        self._round = append.round
        self._local.highest_deadline = append.highest_deadline
        self._local.set_voter_time(append.voter_time, now)

    def _find_conflict(self, append: Append) -> int | None:
        """Return the first index at which `append` shows that one side was rolled back."""
        log, committed_index = self._local.log, self.get_committed_index()
        previous = append.previous_index, append.previous_term, append.previous_digest
        if rules.is_entry_conflicting(log, committed_index, *previous):
            return append.previous_index
        for entry in append.entries:
            if entry.index > log.last_index:
                break
            if rules.is_entry_conflicting(
                log, committed_index, entry.index, entry.term, entry.digest
            ):
                return entry.index
        return None

    def _check_conflict(self, append: Append, index: int) -> None:
        """Raise `StateRollbackError` if this copy has to give way. It is never truncated.

        Its entry at `index` may be acknowledged. If that is committed or of the leader's term, the
        next status ends the leader. Otherwise it waits until a majority has committed without it.
        """
        term = self._local.log.get_term(index)
        if term != append.term and self.get_committed_index() < index <= append.commit_index:
            raise StateRollbackError((term, index))

    def _reserve_disk_space(self, previous_index: int, entries: tuple[Entry, ...]) -> bool:
        """Return False if missed `entries` do not fit, and from then on until they would."""
        local = self._local
        if previous_index > local.log.last_index or not entries:
            return self._refused_bytes <= local.free_log_bytes
        byte_count = sum(len(entry.command) for entry in entries)
        if byte_count > local.free_log_bytes:
            self._refused_bytes = byte_count
            return False
        self._refused_bytes, local.free_log_bytes = 0, local.free_log_bytes - byte_count
        return True

    def _append_entries(self, entries: tuple[Entry, ...]) -> None:
        log = self._local.log
        configuration = log.configuration
        for offset, entry in enumerate(entries):
            if not log.has_entry(entry.index, entry.term):
                log.append(entries[offset:])
                if any(
                    not appended.command and appended.members is None
                    for appended in entries[offset:]
                ):
                    self.sync_index = max(self.sync_index, log.last_index)  # It probes the disk.
                break
        if log.configuration is not configuration:
            self._read_configuration()

    def _release_lease(self, grant: Grant | None, now: float) -> None:
        """Let writes proceed without this member, once for each lease that the leader granted."""
        lease = self._local.lease
        is_granted = grant and grant.is_caught_up and grant.request > lease.released_request
        if is_granted or not lease.released_request:
            lease.release()
            self.reply_deadline = now

    def _read_configuration(self) -> None:
        local = self._local
        # An elector is a learner until the entry after the recovery.
        self._may_hold_copy = (
            local.id in local.get_voter_ids() or local.log.configuration.is_recovery
        )
        self._is_member = local.log.configuration.get_member(local.id) is not None
        if local.id not in rules.get_lease_holder_ids(local.log):
            # Its acknowledgement lets the removal commit; no later commit waits for it.
            local.lease.release()
        elif rules.get_granted_mode(local.log) is LeaseMode.QUORUM:
            local.lease.revoke()

    def _reject_append(self, append: Append, now: float) -> None:
        log = self._local.log
        index = log.find_possible_match(append.previous_index - 1, append.previous_term)
        index = max(index, log.commit_index)
        self._rejection = Rejection(append.round, index, log.get_term(index))
        self.reply_deadline = now
