"""This peer's position in the topology: its partners in other groups, and the paths via them."""

import heapq
import itertools
import random
from collections.abc import Container, Sequence

import msgspec
import xxhash

from topicring.gossip.gossip import Gossip
from topicring.model.ring import (
    PARTNER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    get_expected_members,
)
from topicring.routing.pairing import (
    GroupLayout,
    Pairs,
    compute_capacity,
    has_same_slots,
    pair_groups,
)
from topicring.routing.substitutes import Substitutes
from topicring.transport.endpoint import Endpoint


class Paths(msgspec.Struct, gc=False):
    """How this peer reaches the members of one group. It ignores health and the state of links."""

    record: RangeRecord  # The last one for which the other fields were found valid.
    # The members with a direct link, the preferred one first and the standby ones last. In this
    # peer's own group, these are all members. In another there are usually 2 to 4, but maybe none.
    linked: tuple[Member, ...]
    # The other members, those of this peer's region first among the readers. A call to one takes a
    # further hop.
    relayed: tuple[Member, ...]
    partner_names: tuple[str, ...] = ()  # Includes absent partners. Empty for the own group.
    paired_names: tuple[str, ...] = ()  # Those of `partner_names` that the slots determine.
    is_regional: bool = False  # Both groups have the same regions, so no pair crosses one.
    # Of a gateway without a link into the group: a linked peer that has one, by member name.
    relays: dict[str, PeerInfo] | None = None


class Topology:
    def __init__(self, endpoint: Endpoint, gossip: Gossip, rng: random.Random) -> None:
        self._endpoint = endpoint
        self._gossip = gossip
        self._rng = rng
        self._local = endpoint.local
        self._seed = xxhash.xxh3_64_intdigest(endpoint.local.name.encode())
        self._range_map = gossip.range_map
        self._revision = -1  # The member revision that the fields below were checked against.
        self._layout: GroupLayout | None = None  # Of the last group that listed this peer.
        self._capacity = 0
        self._paths: dict[GroupId, Paths] = {}
        self._group_ids: dict[str, GroupId] = {}  # By member name. Rebuilt only after a miss.
        self._indexed_revision = -1
        self._is_gateway = False  # As of `_revision`.
        self._gateway_partners: dict[str, PeerInfo] = {}  # By name.

    def get_paths(self, record: RangeRecord) -> Paths:
        """Return the same object for as long as the members and their order stay the same."""
        if self._revision != self._range_map.member_revision:
            self._update_position()
        paths = self._paths.get(record.group_id)
        if paths is None or not (paths.record is record or _has_same_roles(paths.record, record)):
            paths = self._paths[record.group_id] = self._compute_paths(record, paths)
        paths.record = record
        return paths

    def rank_members(self, record: RangeRecord) -> list[Member]:
        """Return this peer first, then its region's members, in an order of its own."""
        local = self._local
        return sorted(
            record.members,
            key=lambda member: (
                member.peer.name != local.name,
                member.peer.region != local.region,
                xxhash.xxh3_64_intdigest(member.peer.name.encode(), self._seed),
            ),
        )

    def set_gateway_partners(self, peers: Sequence[PeerInfo]) -> None:
        """Replace the partners of a gateway, which its dialer chooses among its open links."""
        partners = {peer.name: peer for peer in peers}
        if partners != self._gateway_partners:
            self._gateway_partners = partners
            self._paths.clear()
            self._range_map.mark_member_change()

    def list_linked_siblings(self) -> list[Member]:
        """Return the other members of this group, except that learners skip remote learners."""
        local, members = self._local, self._gossip.local_members
        is_voter = any(member.is_voter and member.peer.name == local.name for member in members)
        return [
            member
            for member in members
            if member.peer.name != local.name
            and (is_voter or member.is_voter or member.peer.region == local.region)
        ]

    def find_relay(self, target: PeerInfo, is_relayed: bool) -> PeerInfo | None:
        """Return the next hop toward `target`, which has no link; None to dial it.

        A request that `is_relayed` goes only into the target's group, so that it cannot loop.
        """
        record = self._find_record(target.name)
        if record is None:
            return None
        if _is_listed(record, self._local.name) and not self._gossip.is_gateway:
            return self._find_relay_to_sibling(target)
        # A link to a silent host looks healthy for seconds, and an impaired member answers pings.
        hosts, unhealthy, silent = self._endpoint.find_silent_hosts(), set(), set()
        for group in filter(
            None, (record, self._range_map.get_record(self._gossip.local_group_id))
        ):
            load = group.load
            if load.unreachable_ids or load.impairments:
                unhealthy |= {m.peer.name for m in group.members if not load.is_healthy(m.id)}
            if hosts:
                silent |= {m.peer.name for m in group.members if m.peer.host in hosts}
        for excluded_names in (silent and silent | unhealthy, unhealthy):
            if excluded_names and (
                relay := self._choose_relay(record, target, is_relayed, excluded_names)
            ):
                return relay
        return self._choose_relay(record, target, is_relayed, ())

    def _choose_relay(
        self,
        record: RangeRecord,
        target: PeerInfo,
        is_relayed: bool,
        excluded_names: Container[str],
    ) -> PeerInfo | None:
        def filter_relays(members: Sequence[Member]) -> list[PeerInfo]:
            return self._filter_relays([m for m in members if m.peer.name not in excluded_names])

        paths, choose = self.get_paths(record), self._rng.choice
        partners = [
            member.peer for member in paths.linked if not self._endpoint.has_failed(member.peer)
        ]
        is_partner = any(peer.name == target.name for peer in partners)
        siblings = [] if is_relayed else filter_relays(self.list_linked_siblings())
        if siblings and target.region == self._local.region and not is_partner:
            # The caller may be avoiding this peer's partners, which this path does not involve.
            names = [peer.name for peer in self._pair_with(record).get(target.name, ())]
            if relays := [peer for peer in siblings if peer.name in names]:
                return choose(relays)
        if relays := filter_relays(paths.linked) or filter_relays(paths.relayed):
            return choose(relays)
        if is_relayed and paths.linked and target.name not in paths.partner_names:
            partners = partners or [paths.linked[0].peer]
        partners = [
            peer
            for peer in partners
            if not (peer.name in excluded_names or self._endpoint.is_avoided_as_relay(peer))
        ]
        if partners or is_partner:  # The topology lacks this link, so it would be dialed anyway.
            return None if is_partner else partners[0]
        if not (is_relayed or self._gossip.local_members):  # A joining peer has a link to a seed.
            relay = paths.relays.get(target.name) if paths.relays else None
            if relay and self._is_usable_relay(relay) and relay.name not in excluded_names:
                return relay
            peers = list(filter(self._is_usable, self._endpoint.get_connected_peers()))
            siblings = list(filter(self._is_usable_relay, peers)) or peers
        relays = [peer for peer in siblings if peer.region == target.region] or siblings
        return choose(relays) if relays else None

    def list_usable_siblings(self, peer: PeerInfo) -> list[PeerInfo]:
        """Return the other members of the group of `peer` to which this peer has a working link."""
        record, names = self._find_record(peer.name), (peer.name, self._local.name)
        members = record.members if record else ()
        return self._filter_usable([member for member in members if member.peer.name not in names])

    def _find_relay_to_sibling(self, target: PeerInfo) -> PeerInfo | None:
        """A learner reaches the learners of other regions through a voter."""
        siblings = self.list_linked_siblings()
        if target.region == self._local.region or any(m.peer.name == target.name for m in siblings):
            return None
        voters = self._filter_relays([member for member in siblings if member.is_voter])
        return min(voters, key=lambda peer: peer.region != self._local.region, default=None)

    def _filter_relays(self, members: Sequence[Member]) -> list[PeerInfo]:
        return [member.peer for member in members if self._is_usable_relay(member.peer)]

    def _filter_usable(self, members: Sequence[Member]) -> list[PeerInfo]:
        return [member.peer for member in members if self._is_usable(member.peer)]

    def _is_usable(self, peer: PeerInfo) -> bool:
        return self._endpoint.is_connected(peer) and not self._endpoint.is_suspected(peer)

    def _is_usable_relay(self, peer: PeerInfo) -> bool:
        return self._is_usable(peer) and not self._endpoint.is_avoided_as_relay(peer)

    def _find_record(self, name: str) -> RangeRecord | None:
        range_map = self._range_map
        record = range_map.get_record(self._group_ids.get(name))
        if record and _is_listed(record, name):
            return record
        if self._indexed_revision == range_map.member_revision:
            return None
        self._indexed_revision = range_map.member_revision
        records = [range_map.get_record(route.record.group_id) for route in range_map.routes]
        self._group_ids = {
            member.peer.name: record.group_id
            for record in filter(None, records)
            for member in record.members
        }
        return range_map.get_record(self._group_ids.get(name))

    def _update_position(self) -> None:
        range_map = self._range_map
        self._revision = range_map.member_revision
        capacity = compute_capacity(len(range_map.routes))
        # A former group may still list this peer, and an absent member keeps its partners.
        record = range_map.get_record(self._gossip.local_group_id)
        layout = GroupLayout(record) if record else self._layout
        old_layout, self._layout = self._layout, layout
        if self._is_gateway != self._gossip.is_gateway:
            self._is_gateway = self._gossip.is_gateway
            self._paths.clear()
        if capacity != self._capacity or not _is_same_locally(
            layout, old_layout, self._local.region
        ):
            self._capacity = capacity
            self._paths.clear()
        elif layout and old_layout and layout.regions != old_layout.regions:
            # Pairing all groups takes 20 ms, and most pairs depend only on this peer's region.
            self._paths = {
                key: peer_paths for key, peer_paths in self._paths.items() if peer_paths.is_regional
            }
        elif len(self._paths) > 2 * len(range_map.routes):  # Most are of dissolved groups.
            self._paths.clear()

    def _pair_with(self, record: RangeRecord) -> Pairs:
        if self._layout is None or self._layout.group_id == record.group_id:
            return {}
        return pair_groups(self._layout, GroupLayout(record), self._capacity, self._local.region)

    def _compute_paths(self, record: RangeRecord, old_paths: Paths | None) -> Paths:
        local, members, load = self._local, self.rank_members(record), record.load
        members.sort(key=lambda member: member.id in load.standby_ids)
        if self._is_gateway:
            return self._compute_gateway_paths(record, members)
        if self._layout and self._layout.group_id == record.group_id:
            return Paths(record, tuple(members), ())
        if old_paths and has_same_slots(old_paths.record, record):
            paired = old_paths.paired_names  # A region's absence or return changes every record.
        else:
            paired = tuple(peer.name for peer in self._pair_with(record).get(local.name, ()))
        names = _add_substitutes(record, local, paired)
        # A paired reader comes first, because one that is no substitute has no other callers.
        linked = sorted(
            (member for member in members if member.peer.name in names),
            key=lambda member: (member.id in load.standby_ids, member.peer.name not in paired),
        )
        relayed = tuple(member for member in members if member.peer.name not in names)
        regions = {member.peer.region for member in get_expected_members(record)}
        is_regional = self._layout is not None and self._layout.regions.keys() == regions
        return Paths(record, tuple(linked), relayed, names, paired, is_regional)

    def _compute_gateway_paths(self, record: RangeRecord, members: list[Member]) -> Paths:
        partners = self._gateway_partners
        linked = tuple(member for member in members if member.peer.name in partners)
        relayed = [member for member in members if member.peer.name not in partners]
        if linked:
            return Paths(record, linked, tuple(relayed), tuple(m.peer.name for m in linked))
        # Calls go to the partners of its own partners, which saves a second relay. Their order
        # alternates between the relays, so that a hedge avoids the one that may be late.
        relays: dict[str, PeerInfo] = {}
        candidates = heapq.nsmallest(
            PARTNER_COUNT,
            partners.values(),
            key=lambda peer: (
                peer.region != self._local.region,
                xxhash.xxh3_64_intdigest(peer.name.encode(), self._seed ^ record.group_id),
            ),
        )
        for names in itertools.zip_longest(*(self._list_partners(p, record) for p in candidates)):
            for relay, name in zip(candidates, names, strict=True):
                if name is not None:
                    relays.setdefault(name, relay)
        positions = {name: position for position, name in enumerate(relays)}
        relayed.sort(key=lambda member: positions.get(member.peer.name, len(positions)))
        return Paths(record, (), tuple(relayed), relays=relays)

    def _list_partners(self, peer: PeerInfo, record: RangeRecord) -> Sequence[str]:
        """Return the partners that `peer`, a member of another group, has in that of `record`."""
        if (own := self._find_record(peer.name)) is None:
            return ()
        pairs = pair_groups(GroupLayout(own), GroupLayout(record), self._capacity, peer.region)
        return _add_substitutes(record, peer, tuple(p.name for p in pairs.get(peer.name, ())))


def _add_substitutes(
    record: RangeRecord, peer: PeerInfo, paired_names: tuple[str, ...]
) -> tuple[str, ...]:
    """Return the names of all partners that `peer` has in the group of `record`."""
    if not record.load.substitute_ids:
        return paired_names
    substitutes = Substitutes(record).choose_partners(peer, paired_names)
    return paired_names + tuple(p.name for p in substitutes if p.name not in paired_names)


def _is_listed(record: RangeRecord, name: str) -> bool:
    return any(member.peer.name == name for member in record.members)


def _has_same_roles(old: RangeRecord, new: RangeRecord) -> bool:
    """A group's generation and configuration index determine its members."""
    return (
        old.generation == new.generation
        and old.configuration_index == new.configuration_index
        and old.load.standby_ids == new.load.standby_ids
        and old.load.substitute_ids == new.load.substitute_ids
    )


def _is_same_locally(first: GroupLayout | None, second: GroupLayout | None, region: str) -> bool:
    if first is None or second is None:
        return first is second
    return (
        first.group_id == second.group_id
        and first.regions.keys() == second.regions.keys()
        and first.regions.get(region) == second.regions.get(region)
    )
