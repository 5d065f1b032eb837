"""One member of a group: routes events to its current role, and changes roles.

A driver reports events (`handle_message`, `finish_write`, a proposal to `leader`), and then calls
`advance`, which returns the messages to send. It also calls `advance` at `get_deadline`.
"""

import math

from topicring.model.ring import MemberId
from topicring.protocol.raft_messages import (
    Ack,
    Append,
    Message,
    ShortAppend,
    Status,
    TermAnnouncement,
    TimeoutNow,
    Vote,
    VoteRequest,
)
from topicring.protocol.raft_state import Entry, HardState, SnapshotPoint
from topicring.raft.core import rules
from topicring.raft.core.campaign import Campaign, build_vote
from topicring.raft.core.errors import InvariantError
from topicring.raft.core.follower import Follower
from topicring.raft.core.leader import Leader
from topicring.raft.core.local import LocalState, OutgoingMessage

# A voter refuses pre-votes until a heartbeat is late by this fraction of the election timeout.
_PRE_VOTE_REFUSAL_FRACTION = 0.38
_MAX_ELECTION_BACKOFF = 8
_MAX_DEFERRED_BYTES = 1 << 20


class Node:
    def __init__(self, local: LocalState, now: float) -> None:
        self.local = local
        self.follower = Follower(local)
        self.leader: Leader | None = None
        self.is_installing = False
        self._campaign: Campaign | None = None
        self._unsynced_vote: OutgoingMessage | None = None
        self._written_hard_state = local.hard_state
        self._write_deadline: float | None = None
        self._election_timeout = 0.0
        self._election_count = 0  # Terms that this member has started since it knew a leader.
        self._campaigned_at = now
        self._reset_election_timer(now)

        slots = local.log.configuration.get_slots()
        for member in slots:
            if member.peer.name != local.peer.name:
                local.send_message(member.id, TermAnnouncement(local.term))
        # A new or restarted group need not wait for a timeout; a running one refuses the pre-vote.
        if slots and slots[0].peer.name == local.peer.name and self._can_campaign(now):
            self._campaign = Campaign(local, now, is_pre_vote=True)

    def try_append_fast_path(self, append: Append, now: float) -> bool:
        """Try `Follower.try_append_fast_path`. If it succeeds, no `advance` has to follow."""
        local = self.local
        is_handled = (
            append.term == local.term
            and local.leader_id is not None
            and self.leader is None
            and not self.is_installing
            and self.follower.try_append_fast_path(append, now)
        )
        if is_handled:
            self._election_deadline = now + self._election_timeout
        return is_handled

    def handle_short_append(
        self, sender_id: MemberId, append: ShortAppend, now: float
    ) -> list[OutgoingMessage]:
        """Return the messages to send. A write may be due, but no `advance` has to follow."""
        local = self.local
        if append.term == local.term and not self.is_installing:
            self.follower.handle_short_append(sender_id, append, now)
        messages, local.outbox = local.outbox, []
        return messages

    def convert_misaddressed(self, message: Message, now: float) -> Message | None:
        """Return what this member may take from a message to another id of its peer."""
        if isinstance(message, Append):
            self.local.other_leader_heard_at = now
            return TermAnnouncement(message.term)
        return message if isinstance(message, VoteRequest | TermAnnouncement) else None

    def handle_message(self, sender_id: MemberId, message: Message, now: float) -> bool:
        """Return whether `advance` has to follow."""
        local = self.local
        if self.leader is not None and message.term == local.term:
            if type(message) is Ack:
                return self.leader.handle_ack(sender_id, message, now)
            if type(message) is Status:
                return self.leader.handle_status(sender_id, message, now)
        if isinstance(message, VoteRequest) and message.is_pre_vote:
            local.newest_candidate.record_request(message.position, now)
            local.group_clock.record_dispute(message.group_time, now)
            self._handle_pre_vote_request(sender_id, message, now)
            return True
        if message.term > local.term:
            if isinstance(message, VoteRequest) and self._is_leadership_leaving_host(sender_id):
                local.is_host_suspected = True
            self._enter_term(message.term, now)
        if isinstance(message, Vote):
            if self._campaign is not None:
                self._campaign.handle_vote(sender_id, message, now)
        elif isinstance(message, TermAnnouncement):
            if self.leader is not None:
                self.leader.schedule_heartbeat(sender_id)
        elif message.term == local.term:
            self._handle_current_message(sender_id, message, now)
        elif isinstance(message, Append | VoteRequest):
            local.send_message(sender_id, TermAnnouncement(local.term))
        return True

    def handle_stall(self, duration: float, now: float) -> None:
        """Record that the driver could not process events for the last `duration` seconds."""
        self.local.record_delay(duration, now)
        if self.leader is not None:
            self.leader.tracker.discount_silence(duration, now)

    def suspend_service(self, now: float) -> None:
        self.local.is_suspended = True
        if self.leader is not None:
            self._step_down(now)

    def advance(self, now: float) -> list[OutgoingMessage]:
        local = self.local
        if self.leader is None:
            self.follower.advance(now)
            if now >= self._election_deadline or self._campaign is not None:
                self._advance_election(now)
        if self.leader is not None:
            self.leader.advance(now)
            if self.leader.must_step_down:
                successor_id = self.leader.resigned_to_id
                self._step_down(now)
                if successor_id is not None:
                    local.lease.release()  # Only now, because a leader renews its own lease.
                    local.send_message(successor_id, TimeoutNow(local.term, True))
        if self._unsynced_vote is not None and local.is_hard_state_synced:
            local.outbox.append(self._unsynced_vote)
            self._unsynced_vote = None
        messages, local.outbox = local.outbox, []
        return messages

    def get_deadline(self, now: float) -> float:
        if self.leader is not None:
            return self.leader.get_deadline()
        return min(
            self._get_election_deadline(now),
            self.follower.reply_deadline,
            math.inf if self._campaign is None else self._campaign.retry_deadline,
        )

    def can_confirm_reads(self) -> bool:
        if self.leader is not None:
            return True
        return self.local.leader_id is not None and self.follower.can_request_grant()

    def close(self, now: float) -> list[OutgoingMessage]:
        """Release the lease, and return the last messages. No event may follow."""
        self.local.lease.release()
        self.local.outbox = []
        self.follower.send_status(now, is_closing=True)
        self._step_down(now)
        return self.local.outbox

    def needs_write(self) -> bool:
        log = self.local.log
        return log.synced_index < log.writable_index or not self.local.is_hard_state_synced

    def is_write_due(self, now: float) -> bool:
        """Like `needs_write`, but batch what no commit waits for. The next message is the timer."""
        local, log = self.local, self.local.log
        if log.synced_index == log.writable_index:
            return not local.is_hard_state_synced
        if self._write_deadline is None:
            self._write_deadline = now + local.timing.deferred_sync_delay
        role = self.follower if self.leader is None else self.leader.tracker.own
        return (
            log.synced_index < role.sync_index
            or local.leader_id is None
            or now >= self._write_deadline
            or not local.is_hard_state_synced
            or log.count_bytes(log.synced_index, log.last_index) >= _MAX_DEFERRED_BYTES
        )

    def begin_write(self) -> tuple[HardState, list[Entry]]:
        """Return all that is not on disk. One write may be in progress at a time."""
        self._written_hard_state = self.local.hard_state
        self.local.write_observed_at = math.inf
        return self._written_hard_state, self.local.log.begin_write()

    def finish_write(self) -> None:
        self.local.synced_hard_state = self._written_hard_state
        self.local.log.finish_write()
        self.local.write_observed_at = None
        self._write_deadline = None

    def begin_install(self, point: SnapshotPoint, source_term: int) -> bool:
        """Freeze the log if it should be replaced by a snapshot captured in `source_term`."""
        if source_term != self.local.term or self.local.log.has_entry(point.index, point.term):
            self.follower.needs_snapshot = False  # Until the next heartbeat says otherwise.
            return False
        self.is_installing = True
        self._campaign = None
        return True

    def finish_install(self, point: SnapshotPoint, now: float) -> None:
        """Replace the log. The current term, and after it the snapshot, must be on disk."""
        self.is_installing = False
        self.local.log.reset(point)
        self.follower.handle_snapshot(now)

    def _handle_current_message(self, sender_id: MemberId, message: Message, now: float) -> None:
        match message:
            case Append():
                self._handle_append(sender_id, message, now)
            case VoteRequest():
                self._handle_vote_request(sender_id, message, now)
            case TimeoutNow() if self._can_campaign(now):
                self._begin_election(now, sender_id if message.has_released_lease else None)

    def _handle_append(self, leader_id: MemberId, append: Append, now: float) -> None:
        if self.leader is not None:
            raise InvariantError(f"member {leader_id} also leads term {append.term}")
        if self.follower.has_other_leader(leader_id):
            # 2 of 3 voters have lost their disks, and with them the record of this term.
            self.local.lease.cancel_requests()
            self.follower = Follower(self.local)
        self._campaign = None
        self._election_count = 0
        self.local.is_host_suspected = False
        self._reset_election_timer(now)
        if self.follower.handle_heartbeat(leader_id, append, now) and not self.is_installing:
            self.follower.handle_entries(append, now)

    def _handle_pre_vote_request(
        self, candidate_id: MemberId, request: VoteRequest, now: float
    ) -> None:
        local = self.local
        if request.term <= local.term:
            local.send_message(candidate_id, TermAnnouncement(local.term))
            return
        if self._has_live_leader(now) or not self._is_acceptable(request):
            return
        local.send_message(candidate_id, build_vote(local, request, now))
        # A split vote outlasts the leases. So a voter postpones its first campaign for an earlier
        # candidate, and of two concurrent pre-votes the lower one waits.
        candidate_rank = (*request.position, candidate_id)
        if self._campaign is None:
            timeout = self._election_timeout + local.timing.heartbeat_interval
            self._election_deadline = max(self._election_deadline, local.leader_heard_at + timeout)
        elif self._campaign.is_pre_vote and candidate_rank > (*local.log.last_position, local.id):
            self._campaign.defer_requests(now)

    def _handle_vote_request(
        self, candidate_id: MemberId, request: VoteRequest, now: float
    ) -> None:
        local = self.local
        local.group_clock.check_time(request.group_time, now)
        is_available = rules.is_vote_available(local.vote, candidate_id)
        if is_available and self._is_acceptable(request):
            local.vote = candidate_id
            vote = build_vote(local, request, now)
            self._unsynced_vote = (candidate_id, vote, False)
            self._campaign = None
            self._reset_election_timer(now)

    def _is_acceptable(self, request: VoteRequest) -> bool:
        is_current = rules.is_candidate_current(request, self.local.promised_position)
        return is_current and rules.is_past_tombstone(request.position, None, self.local.tombstone)

    def _is_leadership_leaving_host(self, candidate_id: MemberId) -> bool:
        """If the candidate loses, this member is the likeliest winner, with the same uplink."""
        local, get_member = self.local, self.local.log.configuration.get_member
        leader, candidate = get_member(local.leader_id), get_member(candidate_id)
        if leader is None or candidate is None:
            return False
        return leader.peer.host == local.peer.host != candidate.peer.host

    def _has_live_leader(self, now: float) -> bool:
        local = self.local
        timeout = (
            local.heartbeat_interval + local.timing.election_timeout * _PRE_VOTE_REFUSAL_FRACTION
        )
        is_recent = now - local.leader_heard_at < timeout + local.get_delay_allowance(now)
        return self.leader is not None or (local.leader_id is not None and is_recent)

    def _can_campaign(self, now: float) -> bool:
        """Any copy may be the only newest one. But a peer without a slot tries late and rarely."""
        local, log = self.local, self.local.log
        if self.is_installing or not log.last_index or log.last_position < local.promised_position:
            return False
        if not rules.is_past_tombstone(log.last_position, None, local.tombstone):
            return False
        silence = min(local.get_silence(log.last_position, now), now - self._campaigned_at)
        return silence >= local.timing.recovery_delay or any(
            member.peer.name == local.peer.name
            for configuration in log.get_active_configurations()
            for member in configuration.get_slots()
        )

    def _get_election_deadline(self, now: float) -> float:
        return self._election_deadline + self.local.get_election_delay(now)

    def _reset_election_timer(self, now: float) -> None:
        # The backoff lets an election finish even if an fsync takes longer than the timeout.
        backoff = min(max(self._election_count, 1), _MAX_ELECTION_BACKOFF)
        timeout = self.local.timing.election_timeout * backoff
        self._election_timeout = timeout * (1 + self.local.rng.random() / 3)
        self._election_deadline = now + self._election_timeout

    def _advance_election(self, now: float) -> None:
        local = self.local
        if now >= self._get_election_deadline(now):
            local.leader_id = None
            local.set_deferred(False, now)
            self._reset_election_timer(now)
            # A slow fsync of a vote must not make this member interrupt that election.
            if self._can_campaign(now) and local.is_hard_state_synced:
                self._campaign, self._campaigned_at = Campaign(local, now, is_pre_vote=True), now
        while self._campaign is not None and self._campaign.is_won(now):
            if self._campaign.is_pre_vote:
                self._campaign.clocks.adopt_majority_time(now)
                self._begin_election(now)
            else:
                self._become_leader(self._campaign, now)
        if self._campaign is not None:
            self._campaign.send_requests(now)

    def _begin_election(self, now: float, released_id: MemberId | None = None) -> None:
        self._enter_term(self.local.term + 1, now)
        self.local.vote = self.local.id
        self._election_count += 1
        self._reset_election_timer(now)
        self._campaign = Campaign(self.local, now, is_pre_vote=False)
        self._campaign.released_id = released_id

    def _become_leader(self, campaign: Campaign, now: float) -> None:
        self._campaign = None
        self._election_count = 0
        self.local.is_host_suspected = False
        self.local.leader_id = self.local.id
        if campaign.get_electors():
            self._restore_commit_index()
        self.leader = Leader(self.local, campaign, now)

    def _restore_commit_index(self) -> None:
        """Take the commit index that this member would still have without a restart.

        The next commit needs every elector, whose disk may not fit the log since the checkpoint.
        """
        self.local.log.commit_index = self.follower.get_committed_index()

    def _enter_term(self, term: int, now: float) -> None:
        self._step_down(now)
        self.local.term = term
        self.local.vote = None
        if self.local.promised_position == (0, 0):
            self.local.empty_term = term  # It is synced with the term, before any snapshot.
        self.local.lease.cancel_requests()
        self.follower = Follower(self.local)
        self._unsynced_vote = None

    def _step_down(self, now: float) -> None:
        """End any leadership or campaign. The lease stays: later leaders honour it."""
        if self.leader is not None:
            self.leader = None
            self.local.log.drop_unwitnessed_entries()
            self.local.leader_heard_at = now  # It has confirmed its own rounds until now.
            self._reset_election_timer(now)
        self.local.leader_id = None
        self.local.set_deferred(False, now)
        self._campaign = None
