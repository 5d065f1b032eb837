"""The replica on a peer's disk, open or not, and what the peer records when it gives one up."""

import dataclasses
import functools

from topicring.fencing.fences import FenceSet
from topicring.fencing.quarantine_store import CopyOrigin, QuarantineStore
from topicring.membership.departure import Departure
from topicring.model.errors import InvalidRequestError
from topicring.model.ring import GroupId
from topicring.protocol.raft_state import Lineage, Position
from topicring.raft.driver.startup import load_replica
from topicring.raft.driver.tombstones import TombstoneStore
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.state.snapshot import convert_stream
from topicring.storage.disk import StoredReplica


class StoredCopy:
    def __init__(self, context: ReplicaContext, fences: FenceSet, departure: Departure) -> None:
        self.group_id: GroupId | None = None  # None if the disk has no replica.
        self.tombstones = TombstoneStore(context.disk)
        self.quarantine = QuarantineStore(context.disk)
        self._context = context
        self._fences = fences
        self._departure = departure

    async def load_replica(self) -> StoredReplica | None:
        await self.tombstones.load()
        await self.quarantine.load_origins()
        convert = functools.partial(convert_stream, self._context.manifest)
        if stored := await load_replica(self._context.disk, self._context.runtime.rng, convert):
            # Vote requests can arrive before the log starts, and must get no copyless vote.
            self.group_id = stored.identity.group_id
            self._context.endpoint.set_ring_id(stored.identity.ring_id)
        is_gateway = self._context.endpoint.local.is_gateway
        if is_gateway and (stored or await self._context.disk.list_quarantined()):
            raise InvalidRequestError(
                "--data-dir has a copy of a range, which no peer could reach behind --gateway; "
                "start without it and run `topicring leave`, or use an empty directory"
            )
        return stored

    async def record_membership(self, stored: StoredReplica) -> StoredReplica:
        """Call before `stored` opens. Return it with the position that its log must reach."""
        group_id = self.group_id = stored.identity.group_id
        self._departure.released_group_ids.discard(group_id)
        await self.tombstones.record_membership(group_id)
        await self._departure.unknown_slots.record_membership()
        min_position = self.tombstones.get_tombstone(group_id).min_position
        return dataclasses.replace(stored, min_position=min_position)

    async def discard_replica(
        self,
        group_id: GroupId,
        is_redundant: bool,
        position: Position | None = None,
        winner: Lineage | None = None,
        origin: CopyOrigin | None = None,
    ) -> None:
        """Delete the closed replica if it `is_redundant`, and otherwise quarantine it."""
        disk = self._context.disk
        await self.tombstones.record_removal(group_id, position, winner)
        if winner is None:
            self._departure.released_group_ids.add(group_id)
        await (disk.delete() if is_redundant else self.quarantine.move_replica(origin))
        self.group_id = None

    async def prepare_replacement(self, keeps_replica: bool) -> None:
        """Call before a recovered group overwrites the closed replica, if there is one."""
        if self.group_id is not None:
            await self.tombstones.record_removal(self.group_id)
            if keeps_replica:
                await self.quarantine.move_replica(None)

    def find_rival(self, replica: Replica) -> Lineage | None:
        """Return the fork that keeps `replica` closed, until a recovery has fenced both."""
        rival = self.tombstones.get_tombstone(replica.identity.group_id).rival
        return None if self._fences.find_covering(replica) else rival
