"""Leading one term: proposals, the commit rule, recovery and leadership transfer."""

import math
from collections import deque
from collections.abc import Iterable

from topicring.model.clocks import CLOCK_QUORUM, LeaseMode
from topicring.model.errors import UnavailableError
from topicring.model.ring import COPY_COUNT, Member, MemberId
from topicring.protocol.raft_messages import Ack, Status, TimeoutNow
from topicring.protocol.raft_state import Configuration
from topicring.raft.core import rules
from topicring.raft.core.campaign import Campaign
from topicring.raft.core.clocks import GroupClocks
from topicring.raft.core.digests import build_entry
from topicring.raft.core.errors import NotLeaderError, StateRollbackError
from topicring.raft.core.grants import GrantIssuer
from topicring.raft.core.health import HealthEvaluator
from topicring.raft.core.heartbeats import HeartbeatSchedule
from topicring.raft.core.local import LocalState
from topicring.raft.core.membership import begin_change, finish_change, validate_change
from topicring.raft.core.modes import is_mode_valid, set_best_mode, set_mode
from topicring.raft.core.notifications import NotificationSchedule
from topicring.raft.core.progress import LeaseBound, Progress
from topicring.raft.core.recovery import begin_recovery, fill_slots
from topicring.raft.core.sender import AppendSender
from topicring.raft.core.standby import StandbySchedule
from topicring.raft.core.syncs import SyncSelector
from topicring.raft.core.tracker import GroupTracker

_MAX_ROUTINE_BYTES = 64 << 10
# How often members are asked for their clocks while a commit waits for a deadline to pass.
_READING_INTERVAL = 0.1
_READING_LEAD = 0.2  # A round trip, so that the readings are there when the lease expires.
# A configuration without leases stays this long, so that the change that needed it can follow.
_MODE_SWITCH_DELAY = 1.0


class Leader:
    def __init__(self, local: LocalState, campaign: Campaign, now: float) -> None:
        self._local = local
        self._sender = AppendSender(local)
        self._electors = campaign.get_electors()  # Until their slots are filled.
        self._commit_deadline = math.inf  # When a lease that blocks the commit expires.
        self._next_reading_time = -math.inf
        self._mode_switch_time = math.inf
        self._confirmed_round = 0
        self._voter_round = 0  # The last round that was sent for urgent requests.
        self._transfer_deadline = math.inf
        self._is_successor_notified = False
        self._has_due_write = False  # Since the last `advance`, a witness has allowed a sync.
        # The next `advance` serves all followers, or else only the scheduled ones.
        self._needs_broadcast = True
        self._broadcast_index = 0  # The last index at the last `advance`.
        self._non_routine_index = 0
        # Of the last proposal with `is_routine`, and of the last without it or `is_deferrable`.
        self._write_index = self._control_index = 0
        self._prompt_index = 0  # Deferred members get this entry and its commit at once.
        self._scheduled: dict[MemberId, Progress] = {}
        self._awaiting_grant: dict[MemberId, Progress] = {}
        # Ends the joint configuration. An inherited one keeps a removed voter as a learner.
        self._final_members = local.log.configuration.members

        self.tracker = GroupTracker(local, now)
        self.health = HealthEvaluator(local, self.tracker, now)
        self.heartbeats = HeartbeatSchedule(local, self.tracker, now)
        self._notifications = NotificationSchedule()
        self._syncs = SyncSelector(local, self.tracker)
        self._standby = StandbySchedule(local, self.tracker, self.health)
        self.successor_id: MemberId | None = None
        self.must_step_down = False
        self.resigned_to_id: MemberId | None = None
        self.durable_index = 0  # Committed, and on the disks of COPY_COUNT voters.
        self.reply_index = 0  # The writes up to here are durable, and any majority can tell.
        # Each entry that stores a `durable_index` on the voters' disks, with that index.
        self._confirmations: deque[tuple[int, int]] = deque()
        recovery = begin_recovery(local, self._electors) if self._electors else None
        self.first_index = self._append_entry(b"", now, recovery)
        # It takes requests once this index is applied: after a recovery, the one that fills slots.
        self.serving_index = self.first_index + bool(self._electors)
        self.clocks = GroupClocks(local, self.tracker)
        self.grants = GrantIssuer(
            local, self._sender, self.tracker, self.clocks, self.health, self.first_index
        )
        if local.group_clock.offset is None:
            local.group_clock.offset = local.get_wall_time() - now
        self._voter_time_offset = 0.0  # From the monotonic clock.
        self._inherit_leases(campaign, now)
        if self._electors:
            ids = {member_id for member_id, vote in self._electors.items() if vote.has_copy}
            followers = (
                item for member_id, item in self.tracker.followers.items() if member_id in ids
            )
            self.tracker.electors = [self.tracker.own, *followers]

    @property
    def has_bulk_backlog(self) -> bool:
        return bool(self._sender.bulk_queue)

    def get_deadline(self) -> float:
        if self._sender.bulk_queue:
            return -math.inf
        return min(
            self.heartbeats.deadline,
            self._notifications.deadline,
            self._syncs.deadline,
            self._commit_deadline,
            self._transfer_deadline,
        )

    def propose(
        self, command: bytes, now: float, is_routine: bool = False, is_deferrable: bool = False
    ) -> int:
        """`is_routine` states that only a reader needs a follower to apply `command` promptly.

        With `is_deferrable`, it stays uncommitted while a routine entry waits for a third disk.
        """
        # The entries of one append share the check.
        if self._write_index <= self._broadcast_index or self.successor_id is not None:
            self._check_available(now)
            if not self.tracker.has_reachable_copies(now):
                raise UnavailableError(f"fewer than {COPY_COUNT} voters of the group are reachable")
        is_short = self._local.is_low_latency and len(command) <= _MAX_ROUTINE_BYTES
        index = self._append_entry(command, now, is_routine=is_routine and is_short)
        if is_routine:
            self._write_index = index
        elif not is_deferrable:
            self._control_index = self._prompt_index = index
        return index

    def prepare_change(self, members: tuple[Member, ...], now: float) -> int | None:
        """If `members` rule out the lease mode, append the quorum mode and return its index."""
        if is_mode_valid(self._plan_change(members, now)):
            return None
        configuration = set_mode(self._local.log.configuration, LeaseMode.QUORUM)
        return self._append_configuration(configuration, b"", now)

    def change_members(self, members: tuple[Member, ...], command: bytes, now: float) -> int:
        """Return the index of the first step. `advance` ends a joint configuration."""
        configuration = self._plan_change(members, now)
        if not is_mode_valid(configuration):
            raise UnavailableError("the quorum mode must commit before this membership change")
        self._final_members = members
        return self._append_configuration(set_best_mode(configuration), command, now)

    def begin_transfer(self, successor_id: MemberId, now: float) -> None:
        """Refuse proposals until `successor_id` has taken over, or an election timeout passes."""
        successor = self.tracker.followers.get(successor_id)
        if (
            self.successor_id is None
            and successor is not None
            and successor.member.is_voter
            and successor in self.tracker.voters
            and self.tracker.is_reachable(successor, now)
        ):
            self.successor_id = successor_id
            self._is_successor_notified = False
            self._transfer_deadline = now + self._local.timing.election_timeout
            self._expedite_notifications()
            self._syncs.request_all_syncs(now)
            self._schedule_heartbeats(self.tracker.voters)

    def append_probe(self, now: float) -> int:
        """Append an empty entry, which learners sync at once too. It needs only a majority."""
        self._check_available(now)
        self._prompt_index = self._append_entry(b"", now)
        return self._prompt_index

    def set_standby_members(self, member_ids: Iterable[MemberId], now: float) -> bool:
        """Replace the set of standby members. Return whether `advance` has to follow."""
        requested_ids = frozenset(member_ids)
        if requested_ids == self._standby.requested_ids:
            return False
        self._standby.requested_ids = requested_ids
        self._update_standby_members(now)
        return True

    def resign(self, successor_ids: Iterable[MemberId]) -> None:
        """Step down although entries are uncommitted. The longest log is the likeliest to win."""
        followers = self.tracker.followers
        self.resigned_to_id = max(
            successor_ids, key=lambda successor_id: followers[successor_id].appended_index
        )
        self.must_step_down = True

    def schedule_heartbeat(self, member_id: MemberId) -> None:
        if (follower := self.tracker.followers.get(member_id)) is not None:
            follower.needs_heartbeat = True
            self._scheduled[member_id] = follower

    def needs_snapshot(self, follower: Progress) -> bool:
        return self._sender.needs_snapshot(follower)

    def handle_status(self, member_id: MemberId, status: Status, now: float) -> bool:
        """Return whether `advance` has to follow before the deadline."""
        self._check_rollback(status)
        follower = self.tracker.followers.get(member_id)
        if (
            follower is None
            # It comes first, because a new process that confirms no round is never current.
            or not self.clocks.check_group_time(follower, status, self._sender.round + 1, now)
            or not rules.is_status_current(status, follower)
        ):
            return False
        if status.incarnation != follower.incarnation:
            self._adopt_incarnation(follower, status, now)
        report, previous_report = status.reported_impairment, follower.monitor.reported_impairment
        follower.record_status(status, now)
        self._sender.handle_status(follower, status)
        has_synced = self._record_indices(follower, status, now)
        self._record_witness(status.appended_index)
        if report is not previous_report and report and not report.affects_only_leaders:
            # Before it gets another lease, and before a large entry blocks its link.
            self.health.update_impairments(now)
            self.schedule_heartbeat(member_id)
        self.clocks.record_status(follower, status, now)
        self.grants.add_request(follower, status.request, self._sender.round + 1, now)
        if status.released_request and rules.is_lease_released(
            status.released_request, follower.leased_request
        ):
            follower.lease = LeaseBound()
        if follower.has_readers and follower.is_deferred:
            self._update_standby_members(now)
        if status.awaited_index > max(self._notifications.due_index, self._local.log.commit_index):
            self._expedite_notifications()
        elif (
            follower.stream.sent_commit_index < status.awaited_index <= self._local.log.commit_index
        ):
            follower.needs_heartbeat = True  # The other members can wait for the next append.
        if status.is_urgent or follower.needs_heartbeat:
            self.health.monitor_append(follower, now)
            self._scheduled[member_id] = follower
        if status.is_urgent:
            self.grants.expedite_requests(follower)
        return self.grants.urgent_round > self._confirmed_round or self._needs_advance(has_synced)

    def handle_ack(self, member_id: MemberId, ack: Ack, now: float) -> bool:
        """Like `handle_status`. Only a status can introduce another incarnation."""
        log, index = self._local.log, ack.appended_index
        if index > log.last_index or log.has_other_digest(index, ack.term, ack.digest):
            raise StateRollbackError((ack.term, index))
        follower = self.tracker.followers.get(member_id)
        if (
            follower is None
            or ack.incarnation != follower.incarnation
            or ack.sequence <= follower.sequence
            or not self._local.group_clock.matches_time(ack.group_time, now)
        ):
            return False
        has_synced = self._record_indices(follower, ack, now)
        self._record_witness(ack.appended_index)
        return self._needs_advance(has_synced)

    def advance(self, now: float) -> None:
        """Act on all events since the last call, with one message per member where possible."""
        local, own = self._local, self.tracker.own
        self.clocks.record_own_round(own.round, now)
        own.round = self._sender.round = self._sender.round + 1
        self._sender.round_time = now
        local.voter_time = now + self._voter_time_offset
        self._sender.group_time = local.group_clock.read_time(now)
        own.synced_index, self._has_due_write = local.log.synced_index, False
        self._advance_commit(now)
        if self.reply_index < min(self.durable_index, self._write_index):
            self._advance_reply_index(now)
        if self._electors or local.log.configuration.is_joint or now >= self._mode_switch_time:
            self._advance_configuration(now)
        if now >= self._notifications.deadline:
            self._expedite_notifications()
        if now >= self._syncs.deadline:
            self._schedule_heartbeats(self._syncs.handle_timeout(now))
        if self._needs_broadcast:
            self.heartbeats.record_broadcast(now)
        if now >= self.heartbeats.interval_end:
            self._begin_interval(now)
        elif now >= self.heartbeats.deadline:
            self._schedule_periodic_heartbeats(self.heartbeats.take_second_part(), now)
        self._confirmed_round = self.tracker.get_confirmed_round()
        self.grants.begin_round(self._confirmed_round, now)
        if self.grants.urgent_round > self._voter_round:
            self._voter_round = self._sender.round
            self._schedule_heartbeats(self.tracker.voters)
        self._serve_followers(now)
        if self._sender.bulk_queue:
            self._sender.send_bulk_entries()
        if self.successor_id is not None:
            self._advance_transfer(self.successor_id, now)

    def _check_rollback(self, status: Status) -> None:
        """Raise `StateRollbackError` if `status` reports what this leader has forgotten.

        The error's position becomes a tombstone, so it must be that of an entry that exists.
        """
        local, entry = self._local, status.required_entry
        if (
            status.round > self._sender.round
            or status.appended_index > local.log.last_index
            or (entry is not None and rules.lacks_required_entry(local.log, entry))
        ):
            raise StateRollbackError(
                (entry.term, entry.index) if entry else (status.term, status.appended_index)
            )

    def _record_indices(self, follower: Progress, reply: Ack | Status, now: float) -> bool:
        """Return whether `reply` reports a new sync."""
        index = reply.appended_index
        due_index = (
            follower.stream.due_index if follower.is_deferred else self._local.log.last_index
        )
        if has_synced := reply.synced_index > follower.synced_index:
            follower.synced_at = now
        follower.record_indices(reply, now)
        if index < due_index:
            self.health.monitor_append(follower, now)
            self._scheduled[follower.member.id] = follower
        return has_synced

    def _record_witness(self, index: int) -> None:
        """Let the leader's disk take the entries up to `index`, which a follower has appended."""
        log = self._local.log
        if log.witnessed_index is not None and log.witnessed_index < index:
            self._has_due_write |= log.witnessed_index < self.tracker.own.sync_index
            log.witnessed_index = index

    def _needs_advance(self, has_synced: bool) -> bool:
        """Of the replies to one append, only the last lease holder's lets the entry commit."""
        if self._scheduled or self.successor_id is not None or self._has_due_write:
            return True
        if self.durable_index == self._local.log.last_index:
            return False
        if has_synced and self._syncs.deadline == math.inf:
            return True  # A majority starts the timers for the members that have not replied.
        index, deadline = self.durable_index, self.heartbeats.deadline
        # Replies arrive roughly in the order of the appends, so this loop usually ends at once.
        for follower in reversed(self.tracker.active.values()):
            if follower.appended_index <= index and deadline < follower.lease.expiry:
                return False
        return True

    def _check_available(self, now: float) -> None:
        if self.successor_id is not None:
            raise NotLeaderError(f"leadership is being transferred to member {self.successor_id}")
        if self._electors or not self.tracker.has_reachable_majority(now):
            raise UnavailableError("no majority of the group's voters is reachable")

    def _plan_change(self, members: tuple[Member, ...], now: float) -> Configuration:
        self._check_available(now)
        log = self._local.log
        if log.configuration.is_joint or not rules.can_change_members(log, self.first_index):
            raise UnavailableError("an earlier membership change or election has not committed")
        validate_change(log.configuration, members, self._local.id)
        return begin_change(log.configuration, members)

    def _advance_configuration(self, now: float) -> None:
        """End a recovery or a joint configuration, and turn leases on if the members allow them."""
        log = self._local.log
        if rules.can_change_members(log, self.first_index):
            configuration = log.configuration
            if self._electors:
                configuration = fill_slots(configuration, self._electors)
                self._electors, self.tracker.electors = {}, []
                self._final_members = configuration.members
            elif configuration.is_joint:
                configuration = finish_change(configuration, self._final_members)
            self._append_configuration(set_best_mode(configuration), b"", now)

    def _append_entry(
        self,
        command: bytes,
        now: float,
        configuration: Configuration | None = None,
        *,
        is_routine: bool = False,
    ) -> int:
        log = self._local.log
        # Concurrent appends share their fsyncs.
        is_only_append = self.durable_index == self._broadcast_index
        term = self._local.term
        log.append([build_entry(log.last_index + 1, term, command, configuration, log.last_digest)])
        is_first = log.last_index == self._broadcast_index + 1
        self._notifications.record_entry(log.last_index, is_routine, is_first, now)
        self._syncs.record_entry(log.last_index, is_routine and is_only_append, now)
        self._needs_broadcast = True
        if not is_routine or log.configuration.is_joint:
            self._non_routine_index = log.last_index
        return log.last_index

    def _append_configuration(
        self, configuration: Configuration, command: bytes, now: float
    ) -> int:
        """The index of `configuration` is ignored."""
        index = self._prompt_index = self._append_entry(command, now, configuration)
        self._update_members(LeaseBound(), now)
        return index

    def _inherit_leases(self, campaign: Campaign, now: float) -> None:
        lease = self._local.lease
        own_deadline = rules.get_reported_deadline(lease.get_remaining(now), lease.deadline)
        self.tracker.own.lease = LeaseBound(lease.expiry, own_deadline)
        expiry = rules.get_inherited_lease_expiry(campaign.lease_horizons)
        deadline = rules.get_inherited_deadline(campaign.votes.values())
        if 0 < sum(vote.has_copy for vote in self._electors.values()) < CLOCK_QUORUM:
            # Deadlines need 5 voters. With 3 of their disks gone, too few clocks could end them.
            deadline = -math.inf
        self._update_members(LeaseBound(expiry, deadline), now)
        for member_id, follower in self.tracker.followers.items():
            if member_id == campaign.released_id:
                follower.lease = LeaseBound()
        for voter_id, vote in campaign.votes.items():
            if (voter := self.tracker.followers.get(voter_id)) is not None:
                voter.clock.record_wall_time(vote.wall_time, now)

    def _update_members(self, lease: LeaseBound, now: float) -> None:
        for removed in self.tracker.update_members(lease, now):
            self._sender.send_heartbeat(removed, needs_reply=False)  # Its removal has committed.
            self._scheduled.pop(removed.member.id, None)
            self._awaiting_grant.pop(removed.member.id, None)
        self._sender.set_member_count(len(self.tracker.followers) + 1)
        self.grants.read_configuration()
        self._update_standby_members(now)
        log = self._local.log
        configuration = log.configuration
        needs_witness = rules.needs_witness(configuration, self._local.id, self._local.peer.host)
        log.witnessed_index = log.writable_index if needs_witness else None
        has_best_mode = set_best_mode(configuration) == configuration
        self._mode_switch_time = math.inf if has_best_mode else now + _MODE_SWITCH_DELAY

    def _update_standby_members(self, now: float) -> None:
        for follower in self._standby.update_members(now):
            self._release_entries(follower, now)
            self.schedule_heartbeat(follower.member.id)
            if follower.is_deferred:  # Its heartbeats continue until it has learned that.
                follower.record_heartbeat(self._sender.round + 1, now)

    def _release_entries(self, follower: Progress, now: float) -> None:
        """Stop deferring the entries that are now in the log."""
        stream = follower.stream
        stream.due_index = self._local.log.last_index
        # Nothing waits for a deferred member, whose batches may share a full link with others.
        timeout = follower.is_deferred * self._local.timing.standby_interval
        stream.due_time = now + follower.monitor.distance + timeout
        self.health.monitor_append(follower, now)
        self._scheduled[follower.member.id] = follower

    def _adopt_incarnation(self, follower: Progress, status: Status, now: float) -> None:
        log = self._local.log
        follower.reset_incarnation(status.incarnation, self._sender.round, log.commit_index)
        expiry = now + rules.add_drift(status.lease_remaining)
        self.grants.set_lease(follower, LeaseBound(expiry, status.lease_deadline))
        self.grants.update_highest_deadline()
        self._scheduled[follower.member.id] = follower

    def _advance_commit(self, now: float) -> None:
        local, log = self._local, self._local.log
        self._commit_deadline = math.inf
        # Repeats because a committed removal ends the wait for the removed member.
        while log.commit_index < log.last_index:
            index = self._compute_commit_index(now)
            if index <= log.commit_index or not rules.can_commit(index, self.first_index):
                break
            commits_configuration = log.commit_index < log.configuration.index <= index
            if log.commit_index < self._notifications.due_index:
                is_prompt = log.commit_index < self._prompt_index
                self._scheduled |= self.tracker.followers if is_prompt else self.tracker.active
            log.commit_index = index
            if not commits_configuration:
                break
            self._update_members(LeaseBound(), now)
            self.must_step_down |= not self._electors and local.id not in local.get_voter_ids()
        # The electors are not a quorum, and a later configuration may have none yet.
        is_settled = log.configuration.index <= log.commit_index and not self._electors
        if self.durable_index < log.commit_index and is_settled:
            copied_index = self.tracker.get_copied_index()
            # A new voter's copy counts once that voter has the configuration that promotes it.
            if copied_index >= log.configuration.index:
                self.durable_index = min(log.commit_index, copied_index)
                local.acknowledged_index = max(local.acknowledged_index, self.durable_index)
            if self.durable_index == log.last_index:
                self._syncs.record_durable_log(now)

    def _advance_reply_index(self, now: float) -> None:
        """Release the replies to durable writes, with 3 voters only after one more entry.

        Two of 3 voters also commit a write that is on 2 disks, so they serve only those up to their
        `acknowledged_index`. Each stores that index with the next entry that it syncs.
        """
        confirmations = self._confirmations
        if len(self.tracker.voters) > COPY_COUNT:
            self.reply_index = self.durable_index
            confirmations.clear()
            return
        while confirmations and confirmations[0][0] <= self.durable_index:
            _, self.reply_index = confirmations.popleft()
        confirmed_index = confirmations[-1][1] if confirmations else self.reply_index
        # A successor that lacks the last entry would lose its election.
        may_append = self.successor_id is None or not self._is_successor_notified
        if may_append and confirmed_index < min(self.durable_index, self._write_index):
            index = self._append_entry(b"", now, is_routine=self._local.is_low_latency)
            confirmations.append((index, self.durable_index))

    def _compute_commit_index(self, now: float) -> int:
        followers = self.tracker.followers.values()
        majority_index = self.tracker.get_majority_index()
        if majority_index <= self._local.log.commit_index:
            return majority_index
        self.health.record_majority(majority_index, now)
        if self._has_sync_backlog():  # Every proposer bounds its uncommitted bytes.
            return self._local.log.commit_index
        majority_index = self._limit_commit_by_copies(majority_index)
        index = rules.limit_commit_by_leases(majority_index, followers, now)
        if index < majority_index:
            self.grants.expire_deadlines(now)
            index = rules.limit_commit_by_leases(majority_index, followers, now)
        if index < majority_index:
            leases = [follower.lease for follower in followers if follower.appended_index == index]
            expiry = max(lease.expiry for lease in leases)
            self._commit_deadline = expiry if now < expiry else math.inf
            if any(lease.deadline > -math.inf for lease in leases):
                reading_time = self._request_readings(expiry - _READING_LEAD, now)
                self._commit_deadline = min(self._commit_deadline, reading_time)
        return index

    def _limit_commit_by_copies(self, index: int) -> int:
        """Keep a write uncommitted while it is on 2 disks, so that reads can answer without it.

        An election, a transfer, a membership change or a command that is not deferrable must not
        wait for a third disk, and commits the earlier writes too. Reads then wait for them.
        """
        log = self._local.log
        if self._write_index <= log.commit_index or self.successor_id is not None:
            return index
        required_index = max(self.first_index, log.configuration.index, self._control_index)
        return min(index, max(self.tracker.get_copied_index(), required_index))

    def _request_readings(self, start_time: float, now: float) -> float:
        """Ask all members for their clocks, from `start_time` on. Return when to call again."""
        if now >= max(start_time, self._next_reading_time):
            self._next_reading_time = now + _READING_INTERVAL
            followers = self.tracker.followers.values()
            self._schedule_heartbeats(f for f in followers if self.tracker.is_reachable(f, now))
        return max(start_time, self._next_reading_time)

    def _schedule_heartbeats(self, members: Iterable[Progress]) -> None:
        for progress in members:
            self.schedule_heartbeat(progress.member.id)

    def _schedule_periodic_heartbeats(self, followers: Iterable[Progress], now: float) -> None:
        for follower in followers:
            follower.record_heartbeat(self._sender.round, now)
            self.schedule_heartbeat(follower.member.id)

    def _begin_interval(self, now: float) -> None:
        self.grants.expire_deadlines(now)
        self._update_standby_members(now)
        self._schedule_periodic_heartbeats(self._standby.take_due_heartbeats(now), now)
        self.health.update_impairments(now)
        self.clocks.follow_majority()
        self._sender.group_time = self._local.group_clock.read_time(now)
        followers = self.heartbeats.begin_interval(self._needs_broadcast, now)
        self._schedule_periodic_heartbeats(followers, now)
        self.grants.update_highest_deadline()
        if self.tracker.has_reachable_majority(now):  # Or else the median may be its own clock.
            self._local.set_voter_time(self.clocks.get_voter_time(now), now)
            self._voter_time_offset = self._local.voter_time - now
        else:
            self.must_step_down = True
        self._local.trim_index = self.tracker.compute_trim_index(now)
        is_disk_stalled = self.tracker.own.monitor.write_age > self._local.timing.max_sync_lag
        self.must_step_down |= is_disk_stalled and self._has_sync_backlog()

    def _has_sync_backlog(self) -> bool:
        """The followers can commit without the leader's disk, but its entries stay in memory."""
        log = self._local.log
        return log.count_bytes(log.synced_index, log.commit_index) > self._local.max_unsynced_bytes

    def _expedite_notifications(self) -> None:
        self._notifications.stop_deferring(self._local.log.last_index)
        self._scheduled |= self.tracker.active

    def _broadcast_entries(self, now: float) -> dict[MemberId, Progress]:
        """Send the short appends, and return the members that need more than that."""
        followers, deferred = self.tracker.active, self.tracker.deferred
        if self._non_routine_index <= self._local.log.commit_index:
            followers = self._sender.send_short_appends(followers, self._broadcast_index)
        if not deferred:
            return followers
        is_prompt = self._prompt_index > self._broadcast_index
        for follower in deferred.values() if is_prompt else self._standby.take_due_backlogs():
            self._release_entries(follower, now)
        scheduled = self._scheduled | self._awaiting_grant
        return followers | {key: item for key, item in scheduled.items() if item.is_deferred}

    def _serve_followers(self, now: float) -> None:
        if self._needs_broadcast:
            followers = self._broadcast_entries(now)
        else:
            followers = self._scheduled | self._awaiting_grant
        for follower in followers.values():
            if follower.is_deferred and (follower.needs_heartbeat or follower.is_urgent):
                self._release_entries(follower, now)
        self._needs_broadcast = False
        self._broadcast_index = self._local.log.last_index
        self._scheduled, self._awaiting_grant = {}, {}
        due_index = min(self._local.log.commit_index, self._notifications.due_index)
        for member_id, follower in followers.items():
            grant = self.grants.update_grant(follower, self._confirmed_round, now)
            is_reachable = self.tracker.is_reachable(follower, now)
            notified_index = (
                min(due_index, self._prompt_index) if follower.is_deferred else due_index
            )
            has_update = follower.stream.sent_commit_index < notified_index or (
                grant is not None and follower.is_urgent
            )
            has_sent = is_reachable and self._sender.send_entries(follower)
            if not has_sent and (follower.needs_heartbeat or (has_update and is_reachable)):
                self._sender.send_heartbeat(follower, follower.needs_heartbeat)
            follower.needs_heartbeat = False
            if follower.is_urgent and follower.pending_requests:
                self._awaiting_grant[member_id] = follower

    def _advance_transfer(self, successor_id: MemberId, now: float) -> None:
        local = self._local
        successor = self.tracker.followers.get(successor_id)
        if successor is None or now >= self._transfer_deadline:
            self.successor_id = None
            self._transfer_deadline = math.inf
        elif not self._is_successor_notified and (
            # Waiting for the commit gives pending proposals a known outcome.
            successor.synced_index == local.log.commit_index == local.log.last_index
        ):
            self._is_successor_notified = True
            local.send_message(successor_id, TimeoutNow(local.term))
