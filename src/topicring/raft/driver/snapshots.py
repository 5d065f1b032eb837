"""The jobs that change or check the snapshot on disk: checkpoints, copies, scrubs and repairs."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable

from topicring.model.ring import MemberId
from topicring.protocol.raft_state import SnapshotPoint
from topicring.raft.core.forks import ForkGuard
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier, CapturedState
from topicring.raft.driver.catch_up import EntryPuller, EntrySource
from topicring.raft.driver.checkpoints import CheckpointSchedule
from topicring.raft.driver.download import SnapshotDownloader
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.writer import LogWriter
from topicring.runtime.diagnostics import ActiveWarning
from topicring.runtime.environment import Runtime
from topicring.runtime.tasks import Signal
from topicring.storage.disk import Disk, DiskSpace, Snapshot
from topicring.storage.errors import CorruptDataError, DiskFullError
from topicring.storage.files import Content

logger = logging.getLogger(__name__)

_LEADER_CHECK_PERIOD = 0.1
_SCRUB_PERIOD = 60.0
# A scrub reads the larger of this and the share that completes a pass in 6 hours.
_MIN_SCRUB_BYTES = 2 << 20
_SCRUB_SHARE = _SCRUB_PERIOD / (6 * 3600)
# A start begins a new pass. This one takes 30 minutes, so that frequent restarts hide no file.
_FIRST_PASS_SCRUB_COUNT = 30
_DAMAGE_CHECK_PERIOD = 1.0
_DISCARD_MARGIN_SHARE = 1 / 32  # Missed entries leave this much free, for the writes of a discard.
_REPAIR_RETRY_DELAY = 20.0
_REPAIR_APPLY_TIMEOUT = 10.0


class ReloadRequiredError(Exception):
    """The disk has an intact state in place of the damaged one in memory."""


class SnapshotManager:
    """Runs one job at a time."""

    def __init__(
        self,
        runtime: Runtime,
        disk: Disk,
        node: Node,
        forks: ForkGuard,
        applier: Applier,
        writer: LogWriter,
        messenger: Messenger,
        can_act: Callable[[], bool],
    ) -> None:
        self.downloader = SnapshotDownloader(runtime, disk, node.local, messenger)
        self.entry_source = EntrySource(disk, node, applier)
        self.repair_warning = ActiveWarning(logger)
        # Set by the owner. True if the state will soon do without one of its damaged files.
        self.repair_state: Callable[[], Awaitable[bool]] = lambda: asyncio.sleep(0, False)
        self._puller = EntryPuller(runtime, node, applier, messenger, can_act)
        self._schedule = CheckpointSchedule(
            node.local.peer.name, disk, applier, lambda: node.local.lease.is_deferred
        )
        self._runtime = runtime
        self._disk = disk
        self._node = node
        self._forks = forks
        self._applier = applier
        self._writer = writer
        self._messenger = messenger
        self._space = DiskSpace(0, 0)
        self._scrubbed_at = runtime.get_time()
        self._scrub_count = 0
        self._next_damage_check = self._next_repair_time = -math.inf
        self._has_damage = False
        self._started_count = self._finished_count = self._requested_count = 0  # Of checkpoints.
        self._checkpoint_finished = Signal()

    async def restore_state(self, snapshot: Snapshot) -> None:
        """Install the snapshot that was loaded from the disk. Raises `CorruptDataError`."""
        self._install_state(snapshot.point, await self._open_state(snapshot))

    def record_space(self, space: DiskSpace, is_job_running: bool) -> bool:
        """Return whether a job may be due."""
        self._space, log = space, self._node.local.log
        # If no snapshot would fit in place of the copy either, only the log can still help.
        downloader = self.downloader
        is_log_needed = downloader.lacks_capacity and not downloader.is_blocked_by_old_copy
        free_bytes = space.free_bytes - _DISCARD_MARGIN_SHARE * space.margin_bytes
        free_bytes -= log.count_bytes(log.synced_index, log.last_index)
        self._node.local.free_log_bytes = math.inf if is_log_needed else max(free_bytes, 0)
        self.entry_source.limit_old_logs(space)
        # A job's own files must not call for the next checkpoint.
        is_low = self._schedule.record_space(None if is_job_running else space)
        return is_low or bool(self._disk.list_damaged_files() or self.repair_warning.message)

    def request_checkpoint(self) -> int:
        """Return the number to pass to `wait_for_checkpoint`."""
        self._requested_count = self._started_count + 1
        return self._requested_count

    async def wait_for_checkpoint(self, number: int) -> None:
        await self._checkpoint_finished.wait_until(lambda: self._finished_count >= number)

    def has_job(self, now: float) -> bool:
        if now >= self._next_damage_check:
            self._next_damage_check = now + _DAMAGE_CHECK_PERIOD
            damaged_files = self._disk.list_damaged_files()
            self._has_damage = bool(damaged_files) and now >= self._next_repair_time
            if not damaged_files:
                self.repair_warning.clear()
                if now < self._node.local.lease.expiry:
                    self.downloader.cancel_download()  # It has caught up from the log.
        return (
            self._needs_checkpoint(now)
            or self._needs_download()
            or self._has_damage
            or self._needs_scrub(now)
        )

    async def run_job(self) -> None:
        now = self._runtime.get_time()
        try:
            if self._needs_scrub(now):
                await self._scrub_replica()
            elif self._needs_checkpoint(now):
                await self._save_checkpoint()
            elif self._needs_download():
                if not await self._puller.pull_entries():
                    await self._copy_state()
            elif self._has_damage:
                await self._repair_files()
        except CorruptDataError as error:
            logger.error("rewriting the stored log, which is corrupt: %s", error)
            await self._writer.rewrite_replica(self._persist_applied_state)
            self._scrubbed_at = self._runtime.get_time()

    def _needs_scrub(self, now: float) -> bool:
        deadline = self._scrubbed_at + self._schedule.factor * _SCRUB_PERIOD
        return now >= deadline or self._writer.corruption is not None

    def _needs_checkpoint(self, now: float) -> bool:
        return self._schedule.is_due(now) or self._requested_count > self._started_count

    def _needs_download(self) -> bool:
        return self._node.follower.needs_snapshot and self._node.local.leader_id is not None

    async def _scrub_replica(self) -> None:
        """Queries read few of the stored blocks, and only a restart reads the log."""
        if self._writer.corruption:
            raise self._writer.corruption
        self._scrub_count += 1
        is_first_pass = self._scrub_count <= _FIRST_PASS_SCRUB_COUNT
        share = 1 / _FIRST_PASS_SCRUB_COUNT if is_first_pass else _SCRUB_SHARE
        max_bytes = max(_MIN_SCRUB_BYTES, math.ceil(share * self._space.replica_bytes))
        await self._disk.verify_replica(max_bytes)
        self._scrubbed_at = self._runtime.get_time()

    async def _save_checkpoint(self) -> None:
        self._started_count += 1
        captured, replay_cost = self._applier.capture_state(), self._applier.replay_cost
        self._schedule.begin_checkpoint()
        self.entry_source.limit_old_logs(self._space)
        try:
            await self._writer.save_checkpoint(await captured.persist(self._disk))
            self._applier.replay_cost -= replay_cost
        except DiskFullError as error:  # The log alone is enough.
            logger.info("postponing a checkpoint: %s", error)
            self._schedule.postpone(self._runtime.get_time())
        finally:
            self._finished_count += 1
            self._checkpoint_finished.notify_satisfied()
        del captured
        await self._disk.free_files()

    async def _persist_applied_state(self) -> Snapshot:
        """Return a snapshot whose later entries are still in memory."""
        while True:
            snapshot = await self._applier.capture_state().persist(self._disk)
            if snapshot.point.index >= self._node.local.log.base_index:
                return snapshot

    async def _copy_state(self) -> None:
        local, machine = self._node.local, self._applier.machine
        leadership = local.term, local.leader_id
        memory_bytes = machine.estimate_size().memory_bytes
        if (snapshot := await self.downloader.download_snapshot(memory_bytes)) is None:
            return
        try:
            state, point = await self._open_state(snapshot), snapshot.point
            del snapshot  # A received stream is deleted before the last files are written.
            snapshot = await CapturedState(point, machine.capture_state(state)).persist(self._disk)
        except (CorruptDataError, DiskFullError) as error:
            self.downloader.drop_files()
            await self.downloader.handle_failure(error)
            return
        if barrier := self._writer.barrier(state):
            await barrier
        if await self._confirm_history(point, leadership) and self._node.begin_install(
            point, local.term
        ):
            await self._writer.replace_log(snapshot)
            self._node.finish_install(point, self._runtime.get_time())
            self._install_state(point, state)
            self._messenger.refresh_members()
            logger.info("installed a snapshot at index %d", point.index)
        await self.downloader.finish_install()

    async def _repair_files(self) -> None:
        """The damaged files stay until their replacements are stored."""
        self._has_damage = False
        # A file that was written again has the digest of the damaged one, but is another object.
        used_files = set(self._applier.machine.list_files())
        if not used_files.issuperset(self._disk.list_damaged_files()):
            await self._save_checkpoint()
        for file in self._disk.list_damaged_files():
            logger.error("repairing the stored file %s: %s", file.ref.name, file.damage)
            with contextlib.suppress(DiskFullError):  # The warning below names the space.
                await self._disk.repair_file(file, None)
                if file.damage and (replacement := await self.downloader.fetch_file(file.ref)):
                    await self._disk.repair_file(file, replacement)
        if not self._disk.list_damaged_files():
            self.repair_warning.clear()
            return
        if not await self.repair_state():
            with contextlib.suppress(DiskFullError):
                await self._replace_checkpoint()
            self.repair_warning.set(
                "a stored file is damaged, and no other member has supplied a copy yet; keep the "
                "peer running, and check the other members and the space under --data-dir"
            )
        self._next_repair_time = self._runtime.get_time() + _REPAIR_RETRY_DELAY

    async def _replace_checkpoint(self) -> None:
        """Store another member's state as a checkpoint of this log, and raise to have it loaded."""
        local, applier = self._node.local, self._applier
        leadership = local.term, local.leader_id
        if (snapshot := await self.downloader.download_repair(applier.applied_index)) is None:
            return
        for _ in range(2):  # The rest of a pass and a whole one: the snapshot reuses own files.
            await self._disk.verify_replica()
        if any(file.damage for file in snapshot.files):
            return
        deadline = self._runtime.get_time() + _REPAIR_APPLY_TIMEOUT
        while applier.applied_index < snapshot.point.index:
            if self._runtime.get_time() > deadline:
                return
            await asyncio.sleep(_LEADER_CHECK_PERIOD)
        if await self._confirm_history(snapshot.point, leadership):
            await self._writer.save_checkpoint(snapshot)
            raise ReloadRequiredError

    async def _confirm_history(
        self, point: SnapshotPoint, leadership: tuple[int, MemberId | None]
    ) -> bool:
        """A recovery election since `leadership` may have started a history without `point`."""
        local = self._node.local
        while local.leader_id is None:
            if self._writer.corruption:  # The election may need a vote that cannot be stored.
                return False
            await asyncio.sleep(_LEADER_CHECK_PERIOD)
        return leadership == (local.term, local.leader_id) or self._forks.has_recoveries(
            local.leader_id, point.configuration
        )

    async def _open_state(self, snapshot: Snapshot) -> object:
        machine, content = self._applier.machine, Content(snapshot.chunks, snapshot.files)
        return await self._runtime.run_in_worker(
            lambda: machine.open_state(content, self._disk.files)
        )

    def _install_state(self, point: SnapshotPoint, state: object) -> None:
        self._applier.install_state(point, state)
        self._schedule.begin_checkpoint()
