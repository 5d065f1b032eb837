"""Replaces the snapshot on disk: by a checkpoint of the applied state, or by another member's."""

import asyncio
import logging
import math
import random

from topicring.raft.core.forks import ForkGuard
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.download import SnapshotDownloader
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.writer import LogWriter
from topicring.runtime.environment import Runtime
from topicring.storage.disk import Disk, DiskSpace, Snapshot
from topicring.storage.errors import CorruptDataError

logger = logging.getLogger(__name__)

MIN_CHECKPOINT_COST = 8 << 20
# All members apply the same log, so each one scales its thresholds by a random factor. Otherwise
# they would checkpoint together, and every commit would wait for a busy disk.
_THRESHOLD_FACTORS = (0.5, 1.5)
_SIZE_CHECK_PERIOD = 10.0
_LEADER_CHECK_PERIOD = 0.1
_MIN_VERIFICATION_PERIOD = 60.0
_VERIFIED_BYTES_PER_SECOND = 128 << 10
# With its reserve in use, a member writes a checkpoint that frees this share of the margin.
_MIN_FREED_MARGIN_SHARE = 1 / 32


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
    ) -> None:
        self.downloader = SnapshotDownloader(runtime, disk, node.local, messenger)
        self._runtime = runtime
        self._disk = disk
        self._node = node
        self._forks = forks
        self._applier = applier
        self._writer = writer
        self._messenger = messenger
        self._next_size_check = -math.inf
        self._max_obsolete_bytes = math.inf
        self._verified_at = runtime.get_time()
        self._verification_period = _MIN_VERIFICATION_PERIOD
        self._reset_thresholds(0)

    async def restore_state(self, snapshot: Snapshot) -> None:
        """Install the snapshot that was loaded from the disk."""
        self._install_state(snapshot, await self._decode_state(snapshot))

    def record_space(self, space: DiskSpace, is_job_running: bool) -> bool:
        """Return whether the reserve is in use, so that a checkpoint may be due."""
        byte_count = self._applier.machine.estimate_size().byte_count
        self._applier.stored_ratio = min(1.0, (1 + space.replica_bytes) / (1 + byte_count))
        period = space.replica_bytes / _VERIFIED_BYTES_PER_SECOND
        self._verification_period = max(period, _MIN_VERIFICATION_PERIOD)
        # A job's own files must not call for the next checkpoint.
        is_low = not is_job_running and space.free_bytes < byte_count + space.margin_bytes
        if is_low or self._max_obsolete_bytes < math.inf:
            self._next_size_check = -math.inf
        self._max_obsolete_bytes = (
            _MIN_FREED_MARGIN_SHARE * space.margin_bytes if is_low else math.inf
        )
        return is_low

    def has_job(self, now: float) -> bool:
        if now >= self._next_size_check:
            self._check_size(now)
        return (
            self._needs_download()
            or self._applier.replay_cost > self._max_replay_cost
            or self._needs_verification(now)
        )

    async def run_job(self) -> None:
        try:
            if self._needs_verification(self._runtime.get_time()):
                await self._verify_replica()
            elif self._needs_download():
                await self._fetch_state()
            else:
                await self._save_checkpoint()
        except CorruptDataError as error:
            logger.error("rewriting the stored replica, which is corrupt: %s", error)
            await self._writer.rewrite_replica(self._applier.capture_snapshot)
            self._verified_at = self._runtime.get_time()

    def _needs_verification(self, now: float) -> bool:
        deadline = self._verified_at + self._factor * self._verification_period
        return now >= deadline or self._writer.corruption is not None

    async def _verify_replica(self) -> None:
        """A running member reads only its memory, and its writes meet few of the stored pages."""
        if self._writer.corruption:
            raise self._writer.corruption
        await self._disk.verify_replica()
        self._verified_at = self._runtime.get_time()

    def _needs_download(self) -> bool:
        return self._node.follower.needs_snapshot and self._node.local.leader_id is not None

    def _reset_thresholds(self, snapshot_bytes: int) -> None:
        self._snapshot_bytes = snapshot_bytes
        # A restart keeps the factor. With a new one, many members would checkpoint as they start.
        seed = f"{self._node.local.peer.name} {self._applier.applied_index}"
        self._factor = random.Random(seed).uniform(*_THRESHOLD_FACTORS)
        self._max_replay_cost = self._compute_max_replay_cost(snapshot_bytes)

    def _check_size(self, now: float) -> None:
        self._next_size_check = now + _SIZE_CHECK_PERIOD * self._factor
        state_bytes = self._applier.machine.estimate_size().byte_count
        self._max_replay_cost = self._compute_max_replay_cost(state_bytes)

    def _compute_max_replay_cost(self, state_bytes: int) -> float:
        """Proportional to the state, so the bytes written per byte logged stay bounded.

        The second term gives space back after deletions, which log far less than they free.
        """
        snapshot_bytes, factor = self._snapshot_bytes, self._factor
        obsolete_bytes = (0.5 + factor) * state_bytes + factor * MIN_CHECKPOINT_COST
        max_stored_bytes = state_bytes + min(obsolete_bytes, self._max_obsolete_bytes)
        return min(
            factor * max(snapshot_bytes, MIN_CHECKPOINT_COST), max_stored_bytes - snapshot_bytes
        )

    async def _save_checkpoint(self) -> None:
        space = await self._disk.measure_space()
        byte_count = self._applier.machine.estimate_size().byte_count
        if space.free_bytes < byte_count + space.margin_bytes // 4:
            # The log alone is enough, and a checkpoint that filled the disk would fail its writes.
            self._max_replay_cost = math.inf  # Until the next `_check_size`.
            return
        self._applier.replay_cost = 0
        self._reset_thresholds(byte_count)
        await self._writer.save_checkpoint(self._applier.capture_snapshot())

    async def _fetch_state(self) -> None:
        local = self._node.local
        leadership = local.term, local.leader_id
        memory_bytes = self._applier.machine.estimate_size().memory_bytes
        if (snapshot := await self.downloader.download_snapshot(memory_bytes)) is None:
            return
        try:
            state = await self._decode_state(snapshot)
        except CorruptDataError as error:
            await self.downloader.handle_failure(error)
            return
        snapshot = Snapshot(snapshot.point, ())
        await self._disk.free_files()
        if barrier := self._writer.barrier(state):
            await barrier
        while local.leader_id is None:
            if self._writer.corruption:  # The election may need a vote that cannot be stored.
                await self.downloader.finish_install()
                return
            await asyncio.sleep(_LEADER_CHECK_PERIOD)
        # A recovery election may have started a history without the snapshot's entries.
        is_current = leadership == (local.term, local.leader_id) or self._forks.has_recoveries(
            local.leader_id, snapshot.point.configuration
        )
        if is_current and self._node.begin_install(snapshot.point, local.term):
            # The received stream is deleted, so this needs no more room than a checkpoint.
            point, machine = snapshot.point, self._applier.machine
            await self._writer.replace_log(lambda: Snapshot(point, machine.encode_state(state)))
            self._node.finish_install(snapshot.point, self._runtime.get_time())
            self._install_state(snapshot, state)
            self._messenger.refresh_members()
            logger.info("installed a snapshot at index %d", snapshot.point.index)
        await self.downloader.finish_install()

    async def _decode_state(self, snapshot: Snapshot) -> object:
        machine = self._applier.machine
        return await self._runtime.run_in_worker(lambda: machine.decode_snapshot(snapshot.chunks))

    def _install_state(self, snapshot: Snapshot, state: object) -> None:
        self._applier.install_state(snapshot.point, state)
        self._reset_thresholds(self._applier.machine.estimate_size().byte_count)
