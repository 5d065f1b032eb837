"""Makes the core's state durable, and keeps the watermark consistent with the disk."""

import asyncio

import msgspec

from topicring.consensus.node import Node
from topicring.replication.watermark import build_watermark, write_watermark
from topicring.storage.disk import Disk, Snapshot, StoredReplica


class LogWriter:
    def __init__(self, disk: Disk, stored: StoredReplica, node: Node) -> None:
        self._disk = disk
        self._node = node
        self._watermark = build_watermark(stored)
        self._lock = asyncio.Lock()

    async def sync_log(self) -> None:
        """Write all that is unsynced in one transaction: the group commit."""
        async with self._lock:
            if not self._node.needs_write():
                return
            hard_state, entries = self._node.begin_write()
            position = self._node.local.log.last_position
            self._lower_watermark(position)
            await self._disk.append(hard_state, entries)
            self._update_watermark(hard_state=hard_state, last_position=position)
            self._node.finish_write()

    async def save_checkpoint(self, snapshot: Snapshot) -> None:
        await self.sync_log()  # A snapshot must not be ahead of the stored term or entries.
        await self._disk.save_snapshot(snapshot, keep_later_entries=True)

    async def replace_log(self, snapshot: Snapshot) -> None:
        """Store a received snapshot, between `Node.begin_install` and `Node.finish_install`."""
        await self.sync_log()
        async with self._lock:
            position = snapshot.point.term, snapshot.point.index
            self._lower_watermark(position)
            await self._disk.save_snapshot(snapshot, keep_later_entries=False)
            self._update_watermark(last_position=position)

    def _lower_watermark(self, position: tuple[int, int]) -> None:
        """Otherwise a crash just after a truncation would look like a rollback."""
        if position < self._watermark.last_position:
            self._update_watermark(last_position=position)

    def _update_watermark(self, **changes: object) -> None:
        self._watermark = msgspec.structs.replace(self._watermark, **changes)
        write_watermark(self._disk, self._watermark)
