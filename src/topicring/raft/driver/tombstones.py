"""What a peer remembers of each group whose copy it gave up.

An old disk may still list this peer as a voter. Without the tombstone, this peer would tell such a
candidate that its copy was lost, and so help it to win a recovery election.
"""

import msgspec

from topicring.model.ring import GroupId
from topicring.raft.core.state import Lineage, Position, Tombstone
from topicring.raft.storage.disk import Disk

_VALUE_NAME = "tombstones-v1"  # The suffix is the format version.
_NO_TOMBSTONE = Tombstone()


class TombstoneStore:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.tombstones: dict[GroupId, Tombstone] = {}

    async def load(self) -> None:
        if value := await self._disk.read_value(_VALUE_NAME):
            self.tombstones = msgspec.msgpack.decode(value, type=dict[GroupId, Tombstone])

    def get_tombstone(self, group_id: GroupId) -> Tombstone:
        return self.tombstones.get(group_id, _NO_TOMBSTONE)

    async def record_removal(self, group_id: GroupId, winner: Lineage | None = None) -> None:
        """Call before the copy is deleted or quarantined, with `winner` if it has lost a fork."""
        min_position = self.get_tombstone(group_id).min_position
        await self._save(group_id, Tombstone(min_position, is_final=True, winner=winner))

    async def record_membership(self, group_id: GroupId, admission: Position = (0, 0)) -> None:
        """Call before a copy is created, and if one is still there after a crash.

        No log before the committed entry `admission` can win an election.
        """
        if (tombstone := self.tombstones.get(group_id)) is not None:
            await self._save(group_id, Tombstone(max(tombstone.min_position, admission)))

    async def _save(self, group_id: GroupId, tombstone: Tombstone) -> None:
        tombstones = self.tombstones | {group_id: tombstone}
        if tombstones != self.tombstones:
            await self._disk.write_value(_VALUE_NAME, msgspec.msgpack.encode(tombstones))
            self.tombstones = tombstones
