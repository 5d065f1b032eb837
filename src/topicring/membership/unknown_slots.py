"""The groups in which a peer may have had a vote before it lost its disk, without knowing it.

A group that is cut off cannot publish its new voters. So if a peer starts on an empty directory
meanwhile, no record that it can reach shows whether that group needs it.
"""

import msgspec

from topicring.gossip.range_map import RangeMap
from topicring.membership.liveness import find_leaderless_ids
from topicring.model.errors import UnavailableError
from topicring.model.ring import GroupTerm
from topicring.raft.storage.disk import Disk

_VALUE_NAME = "unknown-slots-v1"  # The suffix is the format version.


class UnknownSlots:
    def __init__(self, disk: Disk, range_map: RangeMap, peer_name: str) -> None:
        self._disk = disk
        self._range_map = range_map
        self._peer_name = peer_name
        self.is_directory_new = False  # It has never had a replica.

    async def record_membership(self) -> None:
        if self.is_directory_new and (group_terms := self._find_leaderless_terms()):
            await self._disk.write_value(_VALUE_NAME, msgspec.msgpack.encode(sorted(group_terms)))
        self.is_directory_new = False

    async def check_leave(self) -> None:
        """Raise if a group has been unreachable since the directory was empty."""
        group_terms = self._find_leaderless_terms()
        if group_terms and not self.is_directory_new:
            value = await self._disk.read_value(_VALUE_NAME)
            group_terms &= msgspec.msgpack.decode(value, type=set[GroupTerm]) if value else set()
        if group_terms:
            raise UnavailableError(
                f"group {min(group_terms)[0]:x} has had no reachable leader since this peer "
                "started on an empty directory, and may need its vote. Leave once that range is "
                "available. If the peer never had other data, stop it"
            )

    def _find_leaderless_terms(self) -> set[GroupTerm]:
        """A slot that a record lists is known, and `leave` waits for its removal."""
        group_ids = find_leaderless_ids(self._range_map, ())
        return {
            (record.group_id, record.term)
            for record in self._range_map.get_records()
            if record.group_id in group_ids
            and all(member.peer.name != self._peer_name for member in record.members)
        }
