"""The quarantined copies of this peer, and what it knew of each when it set it aside."""

import contextlib
import enum

import msgspec

from topicring.protocol.raft_state import Position
from topicring.storage.disk import Disk, Identity, StoredReplica
from topicring.storage.errors import CorruptDataError

_VALUE_NAME = "copy-origins-v1"  # The suffix is the format version.


class CopyOrigin(enum.IntEnum):
    RETAINED = 1  # Its group went on, but some keys had no live owner, or a write no record.
    DIVERGED = 2  # A later log of its group may lack some of its committed entries.


class QuarantineStore:
    """An origin is stored before its copy, and removed after it."""

    def __init__(self, disk: Disk) -> None:
        self.origins: dict[Identity, CopyOrigin] = {}
        self.added_count = 0
        # Of each replayed log: the requests that are still to be compared with its group's.
        self.request_samples: dict[tuple[Identity, Position], dict[bytes, int]] = {}
        self._disk = disk

    async def load_origins(self) -> None:
        if value := await self._disk.read_value(_VALUE_NAME):
            items = msgspec.msgpack.decode(value, type=list[tuple[Identity, CopyOrigin]])
            self.origins = dict(items)

    async def move_replica(self, origin: CopyOrigin | None) -> None:
        """Quarantine the closed replica. That needs no disk space."""
        if origin is not None:
            with contextlib.suppress(CorruptDataError):
                # After a reboot, the member's id differs from the stored one.
                if stored := await self._disk.load():
                    await self._record_origin(stored.identity, origin)
        await self._disk.quarantine()
        self.added_count += 1

    async def save_retained_copy(self, stored: StoredReplica) -> None:
        await self._record_origin(stored.identity, CopyOrigin.RETAINED)
        await self._disk.save_quarantined(stored)
        self.added_count += 1

    async def mark_diverged(self, identity: Identity) -> None:
        self.added_count += 1  # The summaries of the copies are outdated.
        await self._record_origin(identity, CopyOrigin.DIVERGED)

    async def delete_copy(self, name: str, identity: Identity | None) -> None:
        await self._disk.delete_quarantined(name)
        if identity in self.origins:
            del self.origins[identity]
            await self._write_origins()

    async def _record_origin(self, identity: Identity, origin: CopyOrigin) -> None:
        self.origins[identity] = origin
        await self._write_origins()

    async def _write_origins(self) -> None:
        value = msgspec.msgpack.encode(list(self.origins.items()))
        await self._disk.write_value(_VALUE_NAME, value)
