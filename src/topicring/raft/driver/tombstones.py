"""What a peer remembers of each group whose copy it gave up.

An old disk may still list this peer as a voter. Without the tombstone, this peer would tell such a
candidate that its copy was lost, and so help it to win a recovery election.
"""

import msgspec

from topicring.model.ring import GroupId
from topicring.protocol.raft_state import Lineage, Position, Tombstone
from topicring.storage.disk import Disk

_VALUE_NAME = "tombstones-v1"  # The suffix is the format version.
_NO_TOMBSTONE = Tombstone()
MAX_DISSOLVED_GROUPS = 16

# The first form is that of the data formats up to 4, and of a peer that knows no dissolved group.
StoredTombstones = (
    dict[GroupId, Tombstone] | tuple[dict[GroupId, Tombstone], dict[GroupId, Lineage | None]]
)


class TombstoneStore:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.tombstones: dict[GroupId, Tombstone] = {}
        # Lets a member that missed the end of its group learn of it from any other. Each entry
        # states a committed fact, so it stays true after a restart or a rollback of the disk.
        self.dissolved_groups: dict[GroupId, Lineage | None] = {}
        self._has_unsaved_dissolution = False

    async def load(self) -> None:
        if value := await self._disk.read_value(_VALUE_NAME):
            stored = msgspec.msgpack.decode(value, type=StoredTombstones)
            self.tombstones, dissolved = stored if isinstance(stored, tuple) else (stored, {})
            self.dissolved_groups = dissolved | self.dissolved_groups

    def get_tombstone(self, group_id: GroupId) -> Tombstone:
        return self.tombstones.get(group_id, _NO_TOMBSTONE)

    def add_dissolved_group(self, group_id: GroupId, lineage: Lineage | None) -> None:
        """The `record_removal` that follows stores it."""
        self.dissolved_groups[group_id], self._has_unsaved_dissolution = lineage, True
        if len(self.dissolved_groups) > MAX_DISSOLVED_GROUPS:
            del self.dissolved_groups[next(iter(self.dissolved_groups))]

    async def record_removal(
        self, group_id: GroupId, position: Position | None = None, winner: Lineage | None = None
    ) -> None:
        """Call before the copy is deleted or quarantined, with `winner` if it has lost a fork.

        Without a `position`, the tombstone is final.
        """
        min_position = max(self.get_tombstone(group_id).min_position, position or (0, 0))
        await self._save(group_id, Tombstone(min_position, position is None, winner))

    async def record_membership(self, group_id: GroupId, admission: Position | None = None) -> None:
        """Call before a copy is created, and if one is still there after a crash.

        `admission` is committed. It replaces the stored position, which may be that of a fork.
        """
        if (tombstone := self.tombstones.get(group_id)) is not None:
            min_position = admission or tombstone.min_position
            await self._save(group_id, Tombstone(min_position, rival=tombstone.rival))

    async def record_rival(self, group_id: GroupId, rival: Lineage) -> None:
        """Keep the copy closed, also after a restart, until `record_removal`."""
        tombstone = self.get_tombstone(group_id)
        await self._save(group_id, msgspec.structs.replace(tombstone, rival=rival))

    async def _save(self, group_id: GroupId, tombstone: Tombstone) -> None:
        tombstones = self.tombstones | {group_id: tombstone}
        if tombstones != self.tombstones or self._has_unsaved_dissolution:
            stored = (tombstones, self.dissolved_groups) if self.dissolved_groups else tombstones
            await self._disk.write_value(_VALUE_NAME, msgspec.msgpack.encode(stored))
            self.tombstones, self._has_unsaved_dissolution = tombstones, False
