"""This peer's position in the topology: its group, and its partners in every other group."""

import msgspec
import xxhash

from topicring.gossip.range_map import RangeMap
from topicring.model.ring import GroupId, Member, PeerInfo, RangeRecord
from topicring.routing.pairing import GroupLayout, compute_capacity, pair_groups


class Paths(msgspec.Struct, gc=False):
    """How this peer reaches the members of one group. It ignores health and the state of links."""

    record: RangeRecord  # The last one for which the other fields were found valid.
    # The members with a direct link, the preferred one first. In this peer's own group, these are
    # all members, starting with itself. In another group there are two as a rule, but maybe none.
    linked: tuple[Member, ...]
    # The other members, those of this peer's region first. A call to one takes a further hop.
    relayed: tuple[Member, ...]


class Topology:
    def __init__(self, local: PeerInfo, range_map: RangeMap) -> None:
        self._local = local
        self._seed = xxhash.xxh3_64_intdigest(local.name.encode())
        self._range_map = range_map
        self._revision = -1  # The structure revision that the fields below were checked against.
        self._layout: GroupLayout | None = None  # Of the last group that listed this peer.
        self._capacity = 0
        self._paths: dict[GroupId, Paths] = {}

    def get_paths(self, record: RangeRecord) -> Paths:
        """Return the same object for as long as the members and their order stay the same."""
        if self._revision != self._range_map.structure_revision:
            self._update_position()
        paths = self._paths.get(record.group_id)
        if paths is None or not (paths.record is record or _has_same_members(paths.record, record)):
            paths = self._paths[record.group_id] = self._compute_paths(record)
        paths.record = record
        return paths

    def _update_position(self) -> None:
        self._revision = self._range_map.structure_revision
        capacity = compute_capacity(len(self._range_map.routes))
        old_layout, record = self._layout, self._find_local_record()
        layout = GroupLayout(record) if record else old_layout
        if capacity != self._capacity or not _is_same_layout(layout, old_layout):
            self._layout, self._capacity = layout, capacity
            self._paths.clear()

    def _find_local_record(self) -> RangeRecord | None:
        record = self._range_map.get_record(self._layout.group_id) if self._layout else None
        if record and self._is_listed(record):
            return record
        records = (route.record for route in self._range_map.routes)
        return next(filter(self._is_listed, records), None)

    def _is_listed(self, record: RangeRecord) -> bool:
        return any(member.peer.name == self._local.name for member in record.members)

    def _compute_paths(self, record: RangeRecord) -> Paths:
        local, layout = self._local, self._layout
        members = sorted(
            record.members,
            key=lambda member: (
                member.peer.name != local.name,
                member.peer.region != local.region,
                xxhash.xxh3_64_intdigest(member.peer.name.encode(), self._seed),
            ),
        )
        if self._is_listed(record) or (layout and layout.group_id == record.group_id):
            return Paths(record, tuple(members), ())
        pairs = (
            pair_groups(layout, GroupLayout(record), self._capacity, local.region) if layout else {}
        )
        names = [peer.name for peer in pairs.get(local.name, ())]
        linked = tuple(member for member in members if member.peer.name in names)
        return Paths(record, linked, tuple(each for each in members if each.peer.name not in names))


def _has_same_members(old: RangeRecord, new: RangeRecord) -> bool:
    """A group's generation and configuration index determine its members."""
    return old.generation == new.generation and old.configuration_index == new.configuration_index


def _is_same_layout(first: GroupLayout | None, second: GroupLayout | None) -> bool:
    if first is None or second is None:
        return first is second
    return first.group_id == second.group_id and first.regions == second.regions
