"""Replaces the snapshot on disk: by a checkpoint of the applied state, or by the leader's."""

import asyncio
import logging
from collections.abc import Iterator

from topicring.model.errors import TopicringError
from topicring.model.ring import generate_id
from topicring.raft.core.node import Node
from topicring.raft.driver.applier import Applier
from topicring.raft.driver.messages import ChunkRequest
from topicring.raft.driver.messenger import Messenger
from topicring.raft.driver.transfer import fetch_snapshot
from topicring.raft.driver.writer import LogWriter
from topicring.raft.storage.disk import Snapshot
from topicring.runtime.environment import Runtime

logger = logging.getLogger(__name__)

MIN_CHECKPOINT_COST = 8 << 20
_MIN_RETRY_DELAY = 0.05
_MAX_RETRY_DELAY = 1.0


class SnapshotManager:
    """Runs one job at a time."""

    def __init__(
        self,
        runtime: Runtime,
        node: Node,
        applier: Applier,
        writer: LogWriter,
        messenger: Messenger,
    ) -> None:
        self._runtime = runtime
        self._node = node
        self._applier = applier
        self._writer = writer
        self._messenger = messenger
        self._snapshot_bytes = 0
        self._retry_delay = _MIN_RETRY_DELAY
        self._download_timeout: asyncio.Timeout | None = None

    async def restore_state(self, snapshot: Snapshot) -> None:
        """Install the snapshot that was loaded from the disk."""
        state = await self._decode_state(self._measure_snapshot(snapshot))
        self._applier.install_state(snapshot.point, state)

    def has_job(self) -> bool:
        return self._needs_download() or self._needs_checkpoint()

    async def run_job(self) -> None:
        if self._needs_download():
            if (download := await self._download_snapshot()) is not None:
                await self._install_snapshot(*download)
        elif self._needs_checkpoint():
            self._applier.replay_cost = 0
            snapshot = self._measure_snapshot(self._applier.capture_snapshot())
            await self._writer.save_checkpoint(snapshot)

    def cancel_download(self) -> None:
        """Stop waiting for a source that no longer leads."""
        if self._download_timeout is not None:
            self._download_timeout.reschedule(0)
            self._download_timeout = None

    def _needs_download(self) -> bool:
        return self._node.follower.needs_snapshot and self._node.local.leader_id is not None

    def _needs_checkpoint(self) -> bool:
        # In proportion to the snapshot, so the bytes written per byte logged stay bounded.
        return self._applier.replay_cost > max(self._snapshot_bytes, MIN_CHECKPOINT_COST)

    async def _download_snapshot(self) -> tuple[int, Snapshot] | None:
        local, messenger = self._node.local, self._messenger
        if local.leader_id is None or (source := messenger.get_peer(local.leader_id)) is None:
            await asyncio.sleep(_MAX_RETRY_DELAY)
            return None
        request = ChunkRequest(
            group_id=messenger.identity.group_id,
            receiver_id=local.leader_id,
            sender_id=local.id,
            transfer_id=generate_id(self._runtime.rng),
            chunk_index=0,
        )
        try:
            async with asyncio.timeout(None) as self._download_timeout:
                try:
                    return await fetch_snapshot(messenger.endpoint, source, request)
                finally:
                    self._download_timeout = None
        except (TopicringError, TimeoutError) as error:
            logger.info("could not fetch a snapshot from %s: %r", source.name, error)
        await asyncio.sleep(self._retry_delay * self._runtime.rng.uniform(0.5, 1.5))
        self._retry_delay = min(2 * self._retry_delay, _MAX_RETRY_DELAY)
        return None

    async def _install_snapshot(self, source_term: int, snapshot: Snapshot) -> None:
        self._retry_delay = _MIN_RETRY_DELAY
        state = await self._decode_state(snapshot)
        if not self._node.begin_install(snapshot.point, source_term):
            return
        await self._writer.replace_log(self._measure_snapshot(snapshot))
        self._node.finish_install(snapshot.point, self._runtime.get_time())
        self._applier.install_state(snapshot.point, state)
        self._messenger.refresh_members()
        logger.info("installed a snapshot at index %d", snapshot.point.index)

    async def _decode_state(self, snapshot: Snapshot) -> object:
        machine = self._applier.machine
        return await self._runtime.run_in_worker(lambda: machine.decode_snapshot(snapshot.segments))

    def _measure_snapshot(self, snapshot: Snapshot) -> Snapshot:
        """Return `snapshot` with segments that add to `_snapshot_bytes` as they are consumed."""

        def count_segments() -> Iterator[bytes]:
            for segment in snapshot.segments:
                self._snapshot_bytes += len(segment)
                yield segment

        self._snapshot_bytes = 0
        return Snapshot(snapshot.point, count_segments())
