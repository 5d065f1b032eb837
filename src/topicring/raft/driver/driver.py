"""Runs the consensus core on the event loop.

Events change the core at once. One `_flush_effects` per loop iteration follows them, which
batches messages. Disk writes finish in a callback, so no heartbeat waits for an fsync.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from topicring.model.errors import UnavailableError
from topicring.model.ring import MemberId, PeerInfo
from topicring.protocol.raft_messages import Append, Message, ShortAppend, VoteRequest
from topicring.protocol.raft_methods import Envelope, PollReply, VoterReport
from topicring.protocol.raft_state import DiskTrust
from topicring.raft.core.errors import IdExpiredError
from topicring.raft.core.forks import ForkGuard, ForkLostError, RivalForkError
from topicring.raft.core.group_clock import MAX_STALL_DURATION, MAX_TIME_GAP
from topicring.raft.core.local import LocalState
from topicring.raft.core.log import EntryLog
from topicring.raft.core.node import Node
from topicring.raft.core.timing import Timing
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.id_check import IdCheck
from topicring.raft.driver.machine import StateMachine
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.polls import VoterPoller
from topicring.raft.driver.rivalry import RivalryCheck
from topicring.raft.driver.router import LogRouter
from topicring.raft.driver.snapshots import SnapshotManager
from topicring.raft.driver.transfer import SnapshotSource
from topicring.raft.driver.writer import LogWriter
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal, TaskSet
from topicring.storage.disk import Disk, Snapshot, StoredReplica
from topicring.storage.errors import DiskFailedError

_TIMER_RESOLUTION = 0.001  # uvloop rounds delays to this, also downward.
_MIN_STALL = 0.05
# Well below MAX_STALL_DURATION, so that only a stall separates two events by that much.
_MAX_TIMER_DELAY = 5.0
_BURST_WINDOW = 0.001
_MAINTENANCE_INTERVAL = 30.0
# A follower keeps at most this many applied bytes for members that it may come to lead.
_FOLLOWER_RETENTION_BYTES = 16 << 20
_MAX_UNTRIMMED_BYTES = 64 << 10
# With cold caches, applying several entries costs little more than applying one. So those that
# an append commits wait for a heartbeat without entries, or for a reader. Every read checks them.
_MAX_DEFERRED_ENTRIES = 8
UNCONFIRMED_ID = "the replica is closed, or has just stalled or had its wall clock stepped"


class Driver:
    def __init__(
        self,
        runtime: Runtime,
        router: LogRouter,
        disk: Disk,
        stored: StoredReplica,
        machine: StateMachine[Any],
        timing: Timing,
        changed: Signal,
        on_failure: Callable[[Exception], None],
    ) -> None:
        """`changed` is notified after a truncation, or a change of the applied state, term or role.

        `on_failure` is called if the disk or `machine` fails, after this member has stopped.
        """
        now = runtime.get_time()
        self.identity = stored.identity
        self._runtime = runtime
        self._router = router
        self._changed = changed
        self._on_failure = on_failure
        self._stored_snapshot: Snapshot | None = stored.snapshot

        self._log = EntryLog(stored.snapshot.point, stored.entries)
        self._local = LocalState(
            stored.identity.member_id,
            stored.hard_state,
            self._log,
            timing,
            runtime.rng,
            runtime.get_wall_time,
            now,
            peer=router.endpoint.local,
            lost_position=stored.lost_position,
            min_position=stored.min_position,
            id_origin=stored.id_origin,
            group_clock_offset=stored.group_clock_offset,
        )
        self._node = Node(self._local, now)
        self._forks = ForkGuard(self._local)
        # Spoke for the group, although the log may not list it.
        self._last_contact: PeerInfo | None = None
        self._messenger = Messenger(router.endpoint, stored.identity, self._log, self._forks)
        self._rivalry = RivalryCheck(self._forks, self._messenger)
        self._poller = VoterPoller(runtime, self._local, self._messenger)
        self._applier = Applier(machine, self._log, stored.snapshot.point)
        self._writer = LogWriter(disk, stored, self._node, self._finish_write, self._handle_failure)
        self.snapshot_source = SnapshotSource(runtime, disk, self._node, self._applier)
        self._snapshots = SnapshotManager(
            runtime,
            disk,
            self._node,
            self._forks,
            self._applier,
            self._writer,
            self._messenger,
            lambda: self._check_id(runtime.get_time()),
        )
        self.entry_source = self._snapshots.entry_source
        self.repair_warning = self._snapshots.repair_warning
        self.hang_warning = self._writer.hang_warning
        self.rewrite_warning = self._writer.rewrite_warning
        self.download_warning = self._snapshots.downloader.warning

        self._tasks = TaskSet()
        self._snapshot_job: asyncio.Task[None] | None = None
        self._is_running = False
        self._is_flush_scheduled = False
        self._flushed_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._maintenance_deadline = -math.inf
        # It differs between members, because maintenance may start a checkpoint.
        self._maintenance_interval = _MAINTENANCE_INTERVAL * runtime.rng.uniform(0.75, 1.25)
        self._notified_state: tuple[object, ...] = ()
        self._read_progress = Signal()
        self._notified_control: tuple[object, ...] = ()
        # Like `changed`, but not for applied commands, unless the state machine notifies it.
        self.control_changed = Signal()
        # Gets a late timer's delay, and the time for which the host was suspended meanwhile.
        self.on_stall: Callable[[float, float], None] = lambda *_: None
        self._armed_suspend_time = runtime.get_suspend_time()
        self._wall_offset = runtime.get_wall_time() - now
        self._has_vm_resumed = disk.has_vm_resumed
        self._last_event_time = math.inf  # Loading the replica is no stall.
        # While it runs, this member acts on nothing, and keeps the envelopes that arrive.
        self._id_check: IdCheck | None = None
        self._held_envelopes: list[tuple[Envelope, PeerInfo]] = []

    async def start(self) -> None:
        snapshot, self._stored_snapshot = self._stored_snapshot, None
        if snapshot is None:
            raise RuntimeError("a log can be started only once")
        await self._snapshots.restore_state(snapshot)
        self._applier.track_new_entries()
        self._is_running = True
        self._router.add_route(self.identity, self)
        self._schedule_flush()

    async def close(self) -> None:
        """Release the lease, and fail all waiting proposals and reads."""
        if self._check_id(self._runtime.get_time()):
            self._start_last_write()
        else:
            self._handle_failure(IdExpiredError("it stopped during the check of its id"))
        self._stop_member()
        await self._tasks.close()

    def handle_envelope(self, envelope: Envelope, peer: PeerInfo) -> None:
        now = self._runtime.get_time()
        if not self._check_id(now):
            self._held_envelopes.append((envelope, peer))
            return
        # In a burst, the messages of one loop iteration share a reply and a write.
        is_burst = self._is_flush_scheduled or now < self._flushed_at + _BURST_WINDOW
        try:
            if (message := self._accept_envelope(envelope, peer, now)) is None:
                return
            if type(message) is ShortAppend:
                self._handle_short_append(envelope.sender_id, message, now)
                return
            if (
                type(message) is Append
                and not is_burst
                and now < self._timer_deadline
                and self._node.try_append_fast_path(message, now)
            ):
                self._finish_fast_path(envelope.sender_id, message, now)
                return
            if not self._node.handle_message(envelope.sender_id, message, now):
                return
        except Exception as error:
            self._last_contact = peer  # If this log has lost a fork, that peer has the other one.
            self._handle_failure(error)
            return
        self._track_new_entries()
        if is_burst:
            self._schedule_flush()
        else:
            self._flush_effects()

    def get_disk_trust(self) -> DiskTrust:
        return self._local.get_disk_trust(self._runtime.get_time())

    def trust_disk(self) -> None:
        """Record the standing statement of `--trust-disk`."""
        self._local.trusts_disk = True

    def confirm_disk(self) -> None:
        """Record an operator's statement that the disk of this id was not restored or cloned."""
        self._local.disk_confirmed_at = self._runtime.get_time()
        self._local.group_clock.resolve_dispute()

    def detect_stall(self) -> None:
        """After a pause, requests may be handled before the timer that reveals it."""
        if (delay := self._runtime.get_time() - self._timer_deadline) > 0:
            self.on_stall(delay, self._runtime.get_suspend_time() - self._armed_suspend_time)

    async def wait_until_current(self) -> None:
        """Return once a confirmed leader has found this member caught up."""
        local = self._local
        await self._read_progress.wait_until(lambda: self._runtime.get_time() < local.lease.expiry)

    def capture_replica(self) -> Callable[[Disk], Awaitable[StoredReplica]]:
        """Capture the applied state and all later entries, cheaply. The result persists them."""
        identity, hard_state = self.identity, replace(self._local.hard_state, vote=None)
        indices = range(self._applier.applied_index + 1, self._log.last_index + 1)
        captured, entries = self._applier.capture_state(), list(map(self._log.get_entry, indices))

        async def persist_replica(disk: Disk) -> StoredReplica:
            return StoredReplica(identity, hard_state, await captured.persist(disk), entries)

        return persist_replica

    async def request_checkpoint(self) -> None:
        """Return once a checkpoint of the state from now on is stored, or lacks the space."""
        number = self._snapshots.request_checkpoint()
        self._schedule_flush()
        await self._snapshots.wait_for_checkpoint(number)

    def handle_poll(self) -> PollReply:
        now = self._runtime.get_time()
        if not self._check_id(now):
            raise UnavailableError(UNCONFIRMED_ID)
        try:
            self._local.check_voter_request()
        except IdExpiredError as error:
            self._handle_failure(error)
            raise UnavailableError(UNCONFIRMED_ID) from error
        position = self._local.promised_position
        digest = self._log.last_digest if position == self._log.last_position else 0
        return *position, self._local.group_clock.read_time(now), digest

    def build_report(self) -> VoterReport:
        local, now = self._local, self._runtime.get_time()
        self._check_id(now)
        is_stalled = self._id_check is not None and self._id_check.is_stall
        group_time = local.group_clock.read_time(now) if self._is_running else None
        return VoterReport(local.term, local.promised_position, group_time, is_stalled)

    def _check_id(self, now: float) -> bool:
        """Return whether this member may act. Call it first: any event may follow a resume."""
        wall_offset = self._runtime.get_wall_time() - now
        step, self._wall_offset = wall_offset - self._wall_offset, wall_offset
        # A snapshot can be as old as the last event, seconds before the timer's deadline.
        gap, self._last_event_time = now - self._last_event_time, now
        if self._has_vm_resumed is not None and self._has_vm_resumed():
            self._handle_failure(IdExpiredError("the hypervisor has reported one"))
        elif gap > MAX_STALL_DURATION:
            self._begin_id_check(f"it did not run for {gap:.0f} s", True)
        elif abs(step) > MAX_TIME_GAP:
            is_stall = self._id_check is not None and self._id_check.is_stall
            self._begin_id_check(f"its wall clock was stepped by {step:+.0f} s", is_stall)
        return self._is_running and self._id_check is None

    def _begin_id_check(self, cause: str, is_stall: bool) -> None:
        configuration = self._log.configuration
        # A snapshot of one host restores all of its members, and a suspend stalls them all.
        is_one_host = {member.peer.host for member in configuration.members} == {
            self._local.peer.host
        }
        if self._is_running and not is_one_host:
            on_result = functools.partial(self._finish_id_check, cause)
            self._id_check = IdCheck(
                self._runtime, self._local, self._messenger, is_stall, on_result
            )
            self._id_check.start()

    def _finish_id_check(self, cause: str, check: IdCheck, is_id_kept: bool) -> None:
        self._check_id(self._runtime.get_time())  # It may begin another check.
        if check is not self._id_check:
            return
        if not is_id_kept:
            self._handle_failure(IdExpiredError(cause))
            return
        self._id_check, held, self._held_envelopes = None, self._held_envelopes, []
        self._schedule_flush()
        for envelope, peer in held:
            self.handle_envelope(envelope, peer)

    def _accept_envelope(self, envelope: Envelope, peer: PeerInfo, now: float) -> Message | None:
        if not self._messenger.accept_sender(envelope.sender_id, peer):
            self._messenger.check_refused_lineage(envelope, peer)
            return None
        message: Message | None = envelope.message
        if envelope.receiver_id != self._local.id:
            message = self._node.convert_misaddressed(envelope.message, now)
            if type(envelope.message) is Append:
                self._last_contact = peer
        elif type(message) is VoteRequest:
            self._local.check_voter_request()
        if message is None or self._forks.accept_message(
            envelope.sender_id, message, envelope.stamp
        ):
            return message
        self._schedule_flush()
        return None

    def _handle_short_append(self, sender_id: MemberId, append: ShortAppend, now: float) -> None:
        messages = self._node.handle_short_append(sender_id, append, now)
        self._applier.track_new_entries()
        if messages:
            self._messenger.send_messages(messages)
        if self._poller.polls:
            self._poller.check_polls()
        if self._log.commit_index - self._applier.applied_index >= _MAX_DEFERRED_ENTRIES:
            self._schedule_flush()
        if append.needs_sync and self._node.is_write_due(now):
            self._writer.start_write()

    def _finish_fast_path(self, leader_id: MemberId, append: Append, now: float) -> None:
        """Do the part of `_flush_effects` that the fast path can call for."""
        node, applier = self._node, self._applier
        self._flushed_at = now
        if append.entries:
            applier.track_new_entries()
            if self._poller.polls:
                self._poller.check_polls()
        if append.needs_reply:
            self._messenger.send_messages([(leader_id, node.follower.build_status(now), False)])
        unapplied_count = append.commit_index - applier.applied_index
        if unapplied_count >= (
            _MAX_DEFERRED_ENTRIES if append.entries and append.is_low_latency else 1
        ):
            applier.apply_batch()
            self._flushed_at = self._runtime.get_time()
            self._changed.notify_satisfied()
            if applier.applied_index < append.commit_index:
                self._schedule_flush()
        if now >= self._maintenance_deadline:
            self._start_jobs(now)
        if now > self._timer_deadline - self._local.heartbeat_interval:
            self._arm_timer(now)
        if node.is_write_due(now):
            self._writer.start_write()

    def _finish_write(self) -> None:
        """A follower with no timer to move and little to trim only has to report the write."""
        node, local, log, now = self._node, self._local, self._log, self._runtime.get_time()
        if not self._check_id(now):
            return
        if (
            local.leader_id in (None, local.id)
            or self._writer.corruption
            or now > self._timer_deadline - local.heartbeat_interval
            or log.count_bytes(0, min(local.trim_index, log.last_index)) > _MAX_UNTRIMMED_BYTES
            or log.byte_count > _FOLLOWER_RETENTION_BYTES
        ):
            if not self._is_flush_scheduled:
                self._flush_effects()
            return
        self._messenger.send_messages(node.advance(now))
        if node.is_write_due(now):
            self._schedule_flush()

    def _finish_event(self) -> None:
        self._track_new_entries()
        self._schedule_flush()

    def _track_new_entries(self) -> None:
        """Show new entries to the state machine before any read can use a lease that needs them."""
        try:
            if self._applier.track_new_entries():
                self._messenger.refresh_members()
        except Exception as error:
            self._handle_failure(error)

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_effects)

    def _flush_effects(self) -> None:
        self._is_flush_scheduled = False
        now = self._runtime.get_time()
        if not self._check_id(now):
            return
        try:
            if now >= self._timer_deadline:
                self._expire_timer(now)
            messages = self._node.advance(now)
            self._messenger.refresh_members()  # A leader appends configurations by itself.
            self._messenger.send_messages(messages)
            self._apply_entries()
            if self._node.leader and self._node.leader.has_bulk_backlog:
                self._schedule_flush()  # Other events then share it, and send no bulk entries.
            self._start_jobs(now)
            self._arm_timer(now)
            if self._node.is_write_due(now):
                self._writer.start_write()  # Last, because the disk thread needs the GIL.
        except Exception as error:
            self._handle_failure(error)
        self._flushed_at = self._runtime.get_time()  # A backlog of messages is a burst too.
        self._notify_waiters()

    def _apply_entries(self) -> None:
        log, applier = self._log, self._applier
        applier.discard_dropped_entries()
        applier.fail_stale_proposals(self._node.leader)
        applier.apply_batch()
        if applier.applied_index < log.commit_index:
            self._schedule_flush()
        retention_bytes = min(self._local.retention_bytes, _FOLLOWER_RETENTION_BYTES)
        if log.base_index < self._local.trim_index or log.byte_count > retention_bytes:
            floor = 0 if self._node.leader else log.find_suffix(retention_bytes)
            log.trim(min(max(self._local.trim_index, floor), applier.applied_index))
        budget = self._runtime.memory_budget
        budget.log_bytes, self._local.retention_bytes = log.byte_count, budget.get_retention_bytes()

    def _start_jobs(self, now: float) -> None:
        if self._snapshot_job is None and self._snapshots.has_job(now):
            self._snapshot_job = self._tasks.spawn(self._run_snapshot_job())
        if now >= self._maintenance_deadline:
            self._maintenance_deadline = now + self._maintenance_interval
            self.snapshot_source.remove_expired_transfers()

    async def _run_snapshot_job(self) -> None:
        try:
            await self._snapshots.run_job()
        except Exception as error:
            self._handle_failure(error)
        self._snapshot_job = None
        self._track_new_entries()
        self.control_changed.notify_satisfied()
        self._flush_effects()

    def _arm_timer(self, now: float) -> None:
        """Postpone the timer only if it would otherwise fire before the next heartbeat arrives."""
        deadline = min(self._node.get_deadline(now), now + _MAX_TIMER_DELAY)
        if self._timer is not None:
            is_imminent = self._timer_deadline < now + self._local.heartbeat_interval
            if deadline == self._timer_deadline or (
                deadline > self._timer_deadline and not is_imminent
            ):
                return
            self._timer.cancel()
        self._timer_deadline = max(deadline, now)
        self._armed_suspend_time = self._runtime.get_suspend_time()
        delay = self._timer_deadline - now + _TIMER_RESOLUTION
        self._timer = asyncio.get_running_loop().call_later(delay, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        if not self._is_flush_scheduled:
            self._flush_effects()

    def _expire_timer(self, now: float) -> None:
        if now - self._timer_deadline > _MIN_STALL:
            self._node.handle_stall(now - self._timer_deadline, now)
            self.detect_stall()
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _notify_waiters(self) -> None:
        local, leader, applier = self._local, self._node.leader, self._applier
        role = (local.term, local.leader_id, leader and leader.successor_id, local.impairment)
        # A truncation always changes the role, or the term of the last entry.
        state = (applier.applied_index, self._log.last_term, role)
        if state != self._notified_state:
            self._notified_state = state
            self._changed.notify_satisfied()
            is_serving = leader is not None and applier.applied_index >= leader.serving_index
            control = (role, is_serving, applier.configuration.index)
            if control != self._notified_control:
                self._notified_control = control
                self.control_changed.notify_satisfied()
        self._read_progress.notify_satisfied()
        if self._poller.polls:
            self._poller.check_polls()

    def _handle_failure(self, error: Exception) -> None:
        if self._is_running:
            if isinstance(error, RivalForkError) and not self._rivalry.confirm_rival(
                error.rival, self._last_contact, self._runtime.get_time()
            ):
                return
            if isinstance(error, ForkLostError):
                self._messenger.spread_lineage(error.winner)
            if isinstance(error, IdExpiredError):
                self._start_last_write()
                self._stop_member(is_silent=True)
                try:
                    self._writer.replace_member_id()
                except DiskFailedError as disk_error:
                    error = disk_error
            self._stop_member()
            self._on_failure(error)

    def _start_last_write(self) -> None:
        """The disk finishes it before it closes, or loads the replica again."""
        if self._node.needs_write():
            with contextlib.suppress(DiskFailedError):
                self._writer.start_write()

    def _stop_member(self, is_silent: bool = False) -> None:
        if not self._is_running:
            return
        self._is_running = False
        self._router.remove_route(self.identity)
        if self._timer is not None:
            self._timer.cancel()
        if self._snapshot_job is not None:
            self._snapshot_job.cancel()
        self._writer.close()
        self._poller.close()
        messages = self._node.close(self._runtime.get_time())
        if not is_silent:  # The last status would acknowledge entries.
            self._messenger.send_messages(messages)
        self._applier.discard_dropped_entries()
        self._applier.fail_stale_proposals(None)
        self._changed.notify()
        self._read_progress.notify()
