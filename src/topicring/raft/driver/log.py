"""A group's replicated log, as the rest of a peer uses it."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence

import msgspec

from topicring.model.clocks import ClockReading
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.impairment import Impairment
from topicring.model.ring import Member, MemberId, PeerInfo
from topicring.protocol.raft_state import Configuration, Lineage, Position
from topicring.raft.core import rules
from topicring.raft.core.errors import NotLeaderError
from topicring.raft.core.forks import ForkLostError, RivalForkError
from topicring.raft.core.leader import Leader
from topicring.raft.driver.driver import UNCONFIRMED_ID, Driver
from topicring.raft.driver.writer import WriteBarrier
from topicring.storage.disk import DiskSpace

_LINK_CHECK_PERIOD = 0.1


class MemberHealth(msgspec.Struct, frozen=True, gc=False):
    silence: float  # Seconds since it was heard, or else since the election or its admission.
    impairment: Impairment | None
    peer: PeerInfo | None  # As last seen on the wire, which reveals a new address.
    read_rate: float = 0.0
    needs_snapshot: bool = False  # Neither the leader's memory nor its disk has what it lacks.
    synced_index: int = 0
    impaired_duration: float = 0.0  # Not counting a time in which half of the group was impaired.
    probation_duration: float = math.inf  # Seconds since the end of a lasting impairment.
    reported_impairment: Impairment | None = None
    is_lagging: bool = False
    has_closed: bool = False  # It announced its stop, and did not just fall silent.
    read_busy_share: float = 0.0
    is_standby: bool = False
    is_ready_for_reads: bool = False  # Healthy, not standby, and leased if its group has leases.


class ReplicatedLog(Driver):
    @property
    def term(self) -> int:
        return self._local.term

    @property
    def is_leader(self) -> bool:
        """True once this member leads and has applied all entries of earlier terms."""
        leader = self._node.leader
        return leader is not None and self._applier.applied_index >= leader.serving_index

    @property
    def leader(self) -> Member | None:
        leader_id = self._local.leader_id
        if leader_id is None or (peer := self._messenger.get_peer(leader_id)) is None:
            return None
        return Member(leader_id, peer, is_voter=True)

    @property
    def is_admitted(self) -> bool:
        """False while the log lacks this member's id, as it does for a while after a reboot."""
        return self._log.configuration.get_member(self._local.id) is not None

    @property
    def cannot_hold_copy(self) -> bool:
        """Whether a required snapshot does not fit. `control_changed` signals a change."""
        needs_snapshot = self._node.follower.needs_snapshot or not self._log.last_index
        needs_snapshot |= self.repair_warning.message is not None
        return self._snapshots.downloader.lacks_capacity and needs_snapshot

    @property
    def can_discard_copy(self) -> bool:
        """Whether the required snapshot would fit without this copy, which 3 others supersede."""
        return self._snapshots.downloader.is_blocked_by_old_copy and (
            self._node.follower.can_discard_copy()
        )

    def set_write_barrier(self, barrier: WriteBarrier) -> None:
        self._writer.barrier = barrier

    def set_state_repair(self, repair_state: Callable[[], Awaitable[bool]]) -> None:
        self._snapshots.repair_state = repair_state

    def record_space(self, space: DiskSpace) -> None:
        """The owner measures the disk. If it is nearly full, a checkpoint frees what it can."""
        if self._snapshots.record_space(space, is_job_running=self._snapshot_job is not None):
            self._schedule_flush()  # An idle follower would wait for its next maintenance.

    @property
    def acknowledged_index(self) -> int:
        """The entries up to this index are known to be committed on COPY_COUNT voters' disks."""
        return self._local.acknowledged_index

    @property
    def lost_position(self) -> Position:
        return self._local.lost_position

    @property
    def discarded_position(self) -> Position:
        return self._local.discarded_position

    @property
    def lacks_election_evidence(self) -> bool:
        """All peers with a slot vote for this log, but a later member may have a newer one."""
        local = self._local
        age = self._runtime.get_time() - local.lacked_evidence_at
        return local.leader_id is None and age < 2 * local.timing.recovery_delay

    @property
    def has_clock_dispute(self) -> bool:
        """A candidate's group clock is far ahead: it is fast, or this member was restored."""
        return self._local.leader_id is None and self._local.group_clock.disputed_offset is not None

    def get_published_index(self) -> int:
        return self._local.get_published_index()

    def watch_published_index(self, get_index: Callable[[], int]) -> None:
        """`get_index` returns the configuration index of the group's newest known range record."""
        self._local.get_published_index = get_index

    @property
    def applied_index(self) -> int:
        return self._applier.applied_index

    @property
    def last_index(self) -> int:
        return self._log.last_index

    @property
    def last_position(self) -> tuple[int, int]:
        return self._log.last_position

    @property
    def dropped_position(self) -> tuple[int, int]:
        return self._log.dropped_position

    @property
    def latest_configuration(self) -> Configuration:
        """The last appended configuration, which may be uncommitted."""
        return self._log.configuration

    @property
    def configuration(self) -> Configuration:
        """The applied configuration; for a new learner, the one that admitted it."""
        return self._applier.configuration

    @property
    def configuration_position(self) -> Position:
        """On a leader: each log from here on has `configuration`, and so has each later leader."""
        return self._log.get_term(self.applied_index), self.configuration.index

    @property
    def is_changing_members(self) -> bool:
        applied = self._applier.configuration
        return applied.is_joint or self._log.configuration.index > applied.index

    @property
    def appended_bytes(self) -> int:
        return self._log.appended_bytes

    @property
    def unapplied_bytes(self) -> int:
        return self._applier.count_unapplied_bytes()

    def set_read_load(self, rate: float, busy_share: float) -> None:
        """Report reads a second, and the share of time in costly ones, with each later reply."""
        self._local.read_rate, self._local.read_busy_share = rate, busy_share

    async def wait_for_admitting_leader(self) -> PeerInfo | None:
        """Return the next leader that addresses another id of this peer; None once admitted."""
        local = self._local
        heard_at = local.other_leader_heard_at
        await self._read_progress.wait_until(
            lambda: self.is_admitted or local.other_leader_heard_at != heard_at
        )
        return None if self.is_admitted else self._last_contact

    def list_contacts(self) -> list[Member]:
        """Return the members that may know the leader. The log's own may be long outdated."""
        contacts = [Member(0, self._last_contact, is_voter=True)] if self._last_contact else []
        return [*contacts, *self._log.configuration.members]

    def build_lineage(self) -> Lineage:
        return self._forks.build_lineage()

    def has_forked(self, other: Lineage) -> bool:
        return rules.find_fork_index(self.build_lineage(), other) is not None

    def accept_lineage(self, other: Lineage, sender: PeerInfo | None = None) -> bool:
        """Return whether to act on the word of a log with lineage `other`.

        If this log has lost a fork to that one, or is its rival, it fails with that error.
        """
        try:
            return self._forks.accept_lineage(other)
        except (ForkLostError, RivalForkError) as error:
            self._last_contact = sender or self._last_contact
            self._handle_failure(error)
            return False

    def announce_lineage(self, members: Iterable[Member]) -> None:
        """If `members` hold a fork of this log, one of the two sides then ends."""
        self._messenger.spread_lineage(self.build_lineage(), members)

    def announce_rival(self, rival: Lineage, members: Iterable[Member]) -> None:
        """Stop `members` and the contacts of this closed log, on whichever side they are."""
        receivers = [*self.list_contacts(), *members]
        for lineage in (self.build_lineage(), rival):
            self._messenger.spread_lineage(lineage, receivers)

    @property
    def impairment(self) -> Impairment | None:
        """Why the leader holds this member to be unhealthy. `control_changed` signals a change."""
        return self._local.impairment

    @property
    def reported_impairment(self) -> Impairment | None:
        """Set by the owner, and reported to the leader with each reply."""
        return self._local.reported_impairment

    @reported_impairment.setter
    def reported_impairment(self, impairment: Impairment | None) -> None:
        self._local.reported_impairment = impairment

    def report_lag(self, is_lagging: bool) -> None:
        """Tell the leader, with each reply, whether this member's event loop runs late."""
        self._local.is_lagging = is_lagging

    def assume_general_overload(self, end_time: float) -> None:
        """On the leader, assign no impairment for late appends or syncs until `end_time`."""
        if self._node.leader is not None:
            self._node.leader.health.general_overload_end = end_time

    def get_own_delay(self) -> float:
        """On the leader, return the seconds that its round trips to most members have gained."""
        return 0.0 if self._node.leader is None else self._node.leader.health.get_own_delay()

    def get_leader_silence(self) -> float:
        """On a standby member, the time for which its leader may defer it does not count."""
        if self._node.leader is not None:
            return 0.0
        silence = self._runtime.get_time() - self._local.leader_heard_at
        return max(0.0, silence - self.is_standby * self._local.timing.standby_interval)

    @property
    def is_standby(self) -> bool:
        """Whether the leader defers the writes to this member, so that a read must fetch them."""
        return self._local.lease.is_deferred

    def set_standby_members(self, member_ids: Iterable[MemberId]) -> None:
        """On the leader, choose the learners that get no leases, and get writes in batches.

        The set lasts for this term. Voters and members of protocol 6 in it are ignored.
        """
        leader = self._node.leader
        if leader is not None and leader.set_standby_members(member_ids, self._runtime.get_time()):
            self._schedule_flush()

    async def wait_while_following(self) -> None:
        """Return once this member leads or knows no leader. It saves a follower periodic timers."""
        local = self._local
        await self.control_changed.wait_until(lambda: local.leader_id in (None, local.id))

    def get_member_health(self, member_id: MemberId) -> MemberHealth:
        """Return the leader's view. On any other member, no member is silent or healthy."""
        leader, peer = self._node.leader, self._messenger.get_peer(member_id)
        if leader is None:
            return MemberHealth(0.0, Impairment.CATCHING_UP, peer)
        progress = leader.tracker.get_progress(member_id)
        if progress is None or member_id in self._log.configuration.settings.vacant_ids:
            return MemberHealth(math.inf, Impairment.CATCHING_UP, peer)
        now, monitor = self._runtime.get_time(), progress.monitor
        is_own = member_id == self._local.id
        impairment = leader.health.get_impairment(progress, now)
        return MemberHealth(
            silence=0.0 if is_own else now - progress.heard_at,
            impairment=impairment,
            peer=peer,
            read_rate=self._local.read_rate if is_own else progress.read_rate,
            read_busy_share=(self._local if is_own else progress).read_busy_share,
            needs_snapshot=not is_own
            and leader.needs_snapshot(progress)
            and not self.entry_source.has_entries(progress.stream.next_index),
            synced_index=self._log.synced_index if is_own else progress.synced_index,
            impaired_duration=max(0.0, now - monitor.impaired_since),
            probation_duration=now - monitor.probation_start,
            reported_impairment=monitor.reported_impairment,
            is_lagging=monitor.is_lagging,
            has_closed=progress.is_closed,
            is_standby=progress.is_standby,
            is_ready_for_reads=impairment is None
            and leader.tracker.is_reachable(progress, now)
            and leader.grants.is_ready_for_reads(progress, now),
        )

    def count_unreplicated_bytes(self, index: int) -> int:
        """Return the size of the entries up to `index` that no voter majority has appended."""
        if self._node.leader is None or index <= self._log.commit_index:
            return 0
        appended_index = max(self._node.leader.tracker.get_appended_index(), self._log.commit_index)
        return self._log.count_bytes(min(appended_index, index), index)

    def has_lagging_member(self) -> bool:
        """Return whether this member leads, and is sending committed entries to a reachable one."""
        if (leader := self._node.leader) is None:
            return False
        now, tracker = self._runtime.get_time(), leader.tracker
        return any(
            follower.appended_index < self._log.commit_index
            # A standby member counts only after a start or an outage.
            and not (follower.is_standby and follower.has_been_idle)
            and leader.health.get_impairment(follower, now) is not None
            and tracker.is_reachable(follower, now)
            and not leader.needs_snapshot(follower)
            for follower in tracker.followers.values()
        )

    def align_with_heartbeat(self, delay: float) -> float:
        """Return the delay, of at most `delay`, after which an append costs the least."""
        if (leader := self._node.leader) is None:
            return delay
        return leader.heartbeats.align_delay(delay, self._runtime.get_time())

    def probe_members(self) -> int:
        """Append an empty entry, which every healthy member syncs at once. Return its index."""
        index = self._get_leader().append_probe(self._runtime.get_time())
        self._finish_event()
        return index

    def resign(self, successor_ids: Sequence[MemberId]) -> None:
        """If this member leads, stop at once, and let one of `successor_ids` campaign."""
        if (leader := self._node.leader) is not None:
            if known_ids := [
                member_id for member_id in successor_ids if member_id in leader.tracker.followers
            ]:
                leader.resign(known_ids)
            self._schedule_flush()

    def submit_command(
        self, command: bytes, is_routine: bool = False, is_deferrable: bool = False
    ) -> asyncio.Future[object]:
        """Append `command`. The future has its result once it is applied and on COPY_COUNT disks.

        Raises `UnavailableError` if nothing was appended. The future fails with
        `OutcomeUnknownError` if leadership ends. An empty command is a barrier. If `is_routine`,
        followers may learn of the commit late, unless they call `request_commit_index`.
        """
        leader = self._get_leader()
        index = leader.propose(command, self._runtime.get_time(), is_routine, is_deferrable)
        result = self._applier.add_proposal(index, leader, needs_copies=True, is_write=is_routine)
        self._finish_event()
        return result

    async def change_members(self, members: tuple[Member, ...], command: bytes = b"") -> object:
        """Like `submit_command`, but also sets the configuration, and returns once it is applied.

        `members` may add, remove or replace one voter, but not the leader. Such a change passes
        through a joint configuration, which this call also waits for. If `members` rule out the
        lease mode, the quorum mode commits first.
        """
        leader = self._get_leader()
        if self.is_changing_members:
            raise UnavailableError("an earlier membership change has not been applied")
        if (index := leader.prepare_change(members, self._runtime.get_time())) is not None:
            await self._track_configuration(index, leader)
            leader = self._get_leader()
        index = leader.change_members(members, command, self._runtime.get_time())
        outcome = await self._track_configuration(index, leader)
        applier = self._applier
        await self._changed.wait_until(
            lambda: not applier.configuration.is_joint or self._node.leader is not leader
        )
        if applier.configuration.is_joint:
            raise OutcomeUnknownError(f"leadership ended in the joint configuration {index}")
        return outcome

    async def transfer_leadership(self, member_id: MemberId) -> None:
        """Return once another member leads, the transfer is abandoned or the successor is gone."""
        leader = self._node.leader
        if leader is None:
            return
        leader.begin_transfer(member_id, self._runtime.get_time())
        self._schedule_flush()

        def is_finished() -> bool:
            if self._node.leader is leader:
                return leader.successor_id is None
            return self._local.leader_id is not None or not self._is_running

        for _ in range(math.ceil(2 * self._local.timing.election_timeout / _LINK_CHECK_PERIOD)):
            if await self._changed.wait_for(is_finished, _LINK_CHECK_PERIOD):
                return
            successor = self._messenger.get_peer(member_id)
            if successor is None or not self._messenger.endpoint.is_connected(successor):
                return  # For example, because the whole group is stopping.

    @property
    def is_suspended(self) -> bool:
        return self._local.is_suspended

    def suspend_service(self) -> None:
        """Neither lead nor serve quorum reads until `resume_service`."""
        self._node.suspend_service(self._runtime.get_time())
        self.control_changed.notify_satisfied()

    def release_lease(self) -> None:
        self._local.lease.release()

    def resume_service(self) -> None:
        self._local.is_suspended = False
        self.control_changed.notify_satisfied()
        self._schedule_flush()

    def is_current(self) -> bool:
        """Return whether a confirmed leader found this member caught up in the last seconds.

        That is at most a lease duration ago, plus two `standby_interval` for a deferred member.
        """
        return self._runtime.get_time() < self._local.lease.expiry

    def get_time_since_current(self) -> float:
        """Return the seconds since `is_current` last held, or inf if it never has in this process.

        Unlike `get_leader_silence`, it ignores heartbeats that were delayed by a pause.
        """
        lease = self._local.lease
        return max(self._runtime.get_time() - max(lease.expiry, lease.released_expiry), 0.0)

    def has_applied_earlier_terms(self) -> bool:
        """A restarted member can be current before it has applied its log."""
        index = self.applied_index  # It precedes the log while a snapshot is being installed.
        return index >= self._log.base_index and self._log.get_term(index) == self._local.term

    def has_lease(self) -> bool:
        return self.get_lease_deadline() > -math.inf

    def get_lease_deadline(self) -> float:
        """Return -inf unless the local clock says that the log holds every committed entry.

        A finite result is the wall time before which the read must have begun, by the clocks of 3
        institutions. With inf, the local clock is proof enough.
        """
        if self._has_vm_resumed is not None and self._has_vm_resumed():
            return -math.inf
        lease = self._local.lease
        return lease.deadline if self._runtime.get_time() < lease.expiry else -math.inf

    @property
    def clock_error(self) -> float | None:
        """The seconds by which the wall clock is ahead of the voters'; None if it is plausible."""
        offset = self._local.clock_offset
        return None if rules.is_clock_plausible(offset) else offset

    @property
    def voter_offset(self) -> float:
        """From the monotonic clock to the voters' wall time; inf until a leader has stated it.

        They may be slow, so a later own time counts, unless that has lastingly been ahead.
        """
        own_offset = self._runtime.get_wall_time() - self._runtime.get_time()
        return max(self._local.voter_offset, own_offset - self._local.clock_lead)

    def read_clock(self) -> ClockReading | None:
        """Return a reading for a coordinator, unless the voters' clocks contradict this one."""
        if self.clock_error is not None:
            return None
        local = self._router.endpoint.local
        return ClockReading(local.institution, self._runtime.get_wall_time(), local.host)

    def get_voter_time(self) -> float:
        """Return the median of the voters' wall clocks. Only the leader knows it."""
        return self._get_leader().clocks.get_voter_time(self._runtime.get_time())

    def poll_voters(self) -> asyncio.Future[None]:
        """Like `confirm_read`, but in one round trip to a voter majority, and with no leader."""
        now = self._runtime.get_time()
        if not self._check_id(now):
            raise UnavailableError(UNCONFIRMED_ID)
        if self._node.follower.needs_snapshot:
            raise UnavailableError("the replica waits for a snapshot")
        self.detect_stall()
        if self._local.is_suspended:
            raise UnavailableError("the replica was stopped, and may have missed a recovery")
        if self._node.follower.record_read(now):
            self._schedule_flush()
        return self._poller.request_poll()

    def request_commit_index(self) -> None:
        """Have each entry that is now in the log applied as soon as it has committed."""
        if self._node.leader is None and self._log.commit_index < self._log.last_index:
            self._node.follower.request_commit_index(self._runtime.get_time())
        self._schedule_flush()

    def apply_deferred_entries(self) -> bool:
        """Return whether any committed entry was unapplied."""
        is_behind = self._applier.applied_index < self._log.commit_index
        if is_behind:
            self._flush_effects()
        return is_behind

    async def confirm_read(self) -> int:
        """Wait until the log holds every entry committed before this call. Relies on no clock.

        Return an index that none of those entries is above.
        """
        lease = self._local.lease
        request = lease.request_read()
        self._schedule_flush()
        await self._read_progress.wait_until(
            lambda: lease.confirmed_request >= request or not self._node.can_confirm_reads()
        )
        if lease.confirmed_request < request:
            raise UnavailableError("the replica is not admitted, is catching up or has no leader")
        return lease.confirmed_index

    def _track_configuration(self, index: int, leader: Leader) -> asyncio.Future[object]:
        result = self._applier.add_proposal(index, leader, needs_copies=False)
        self._finish_event()
        return result

    def _get_leader(self) -> Leader:
        if self._node.leader is None or not self.is_leader:
            raise NotLeaderError(f"this member does not lead term {self._local.term}")
        return self._node.leader
