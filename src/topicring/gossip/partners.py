"""Which peers this peer gossips with."""

import heapq
from collections.abc import Sequence

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap
from topicring.model.ring import GroupId, Member, PeerInfo, get_live_members
from topicring.runtime.environment import Runtime
from topicring.transport.endpoint import Endpoint

# Leaders that a leader announces to, besides its ring neighbours: 200 ranges are about 6 hops.
SHORTCUT_COUNT = 3
# Ranges that are searched for an open link before a handshake is paid for.
SAMPLED_RANGE_COUNT = 3
# Rounds that follow the links of announcements, which keeps those links open. The others go to
# random groups, so that a member that was removed or lost its leader still learns.
LEADER_PARTNER_PROBABILITY = 0.75


class Partners:
    def __init__(self, runtime: Runtime, endpoint: Endpoint, range_map: RangeMap) -> None:
        self.group_id: GroupId | None = None
        self.members: Sequence[Member] = ()
        self._rng = runtime.rng
        self._endpoint = endpoint
        self._range_map = range_map

    @property
    def is_leader(self) -> bool:
        leader = self._get_own_leader()
        return leader is not None and not self._is_remote(leader)

    def get_group_peers(self) -> list[PeerInfo]:
        """Return the other members of the local group that are not suspected."""
        return [member.peer for member in self.members if self._is_usable(member.peer)]

    def get_leader_peers(self) -> list[PeerInfo]:
        """Return the leaders of both ring neighbours and of SHORTCUT_COUNT other groups."""
        own = self._range_map.get_record(self.group_id)
        if own is None:
            return []
        neighbours = self._range_map.get_neighbours(own.interval)
        excluded_ids = {record.group_id for record in (own, *neighbours)}
        # Rendezvous hashing: a random graph whose links, and so connections, outlast map changes.
        shortcuts = heapq.nsmallest(
            SHORTCUT_COUNT,
            (
                route.record
                for route in self._range_map.routes
                if route.record.group_id not in excluded_ids
            ),
            key=lambda record: hash((own.group_id, record.group_id)),
        )
        leaders = (record.get_leader() for record in neighbours + shortcuts)
        return [leader for leader in leaders if leader is not None and self._is_remote(leader)]

    def is_leader_missing(self) -> bool:
        """Return whether a leader that should announce to this member is unknown or suspected."""
        if (leader := self._get_own_leader()) is None:
            return self._range_map.get_record(self.group_id) is not None
        return any(map(self._endpoint.is_suspected, self._get_announcers(leader)))

    def choose_partner(self) -> PeerInfo | None:
        """Return the peer for a periodic comparison of digests."""
        if self.group_id is None and self._range_map.is_complete:
            # Thousands of peers may be waiting to join, so they must not dial for this.
            peers = list(filter(self._is_usable, self._endpoint.get_connected_peers()))
            if peers:
                return self._rng.choice(peers)
        leader = self._get_own_leader()
        if leader is not None and self._rng.random() < LEADER_PARTNER_PROBABILITY:
            leaders = self._get_announcers(leader)
            if usable := list(filter(self._is_usable, leaders)):
                return self._rng.choice(usable)
        return self._choose_random_peer()

    def choose_refresh_peers(self, interval: Interval) -> list[PeerInfo]:
        """Return a member of each neighbour of `interval`, of one owner, and of a random group."""
        records = self._range_map.get_neighbours(interval)
        if owners := self._range_map.get_records(interval):
            records.append(self._rng.choice(owners))
        peers = [self._choose_peer(get_live_members(record)) for record in records]
        return [peer for peer in (*peers, self._choose_random_peer()) if peer is not None]

    def get_known_peers(self) -> list[PeerInfo]:
        records = self._range_map.get_records()
        peers = (member.peer for record in records for member in record.members)
        return [peer for peer in peers if self._is_remote(peer)]

    def _get_own_leader(self) -> PeerInfo | None:
        record = self._range_map.get_record(self.group_id)
        return record.get_leader() if record else None

    def _get_announcers(self, own_leader: PeerInfo) -> list[PeerInfo]:
        return [own_leader] if self._is_remote(own_leader) else self.get_leader_peers()

    def _choose_random_peer(self) -> PeerInfo | None:
        routes = self._range_map.routes
        members = [
            member
            for route in self._rng.sample(routes, min(SAMPLED_RANGE_COUNT, len(routes)))
            if route.record.group_id != self.group_id
            for member in route.record.members
        ]
        return self._choose_peer(members) or self._choose_peer(self.members)

    def _choose_peer(self, members: Sequence[Member]) -> PeerInfo | None:
        """Prefer an open link, then a peer that is not suspected."""
        peers = [member.peer for member in members if self._is_remote(member.peer)]
        connected = filter(self._endpoint.is_connected, peers)
        candidates = (
            list(filter(self._is_usable, connected))
            or list(filter(self._is_usable, peers))
            or peers
        )
        return self._rng.choice(candidates) if candidates else None

    def _is_remote(self, peer: PeerInfo) -> bool:
        return peer.name != self._endpoint.local.name

    def _is_usable(self, peer: PeerInfo) -> bool:
        return self._is_remote(peer) and not self._endpoint.is_suspected(peer)
