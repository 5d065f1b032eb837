"""The choice of a member for a read.

A coordinator calls one peer too rarely to time it. It uses the impairment that the group publishes,
the lag that the peers of each host report, and the present state of its own links.
"""

import math
import statistics
from collections.abc import Container, Iterable

import msgspec

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap, Route
from topicring.model.ring import PARTNER_COUNT, Member, PeerInfo, RangeRecord
from topicring.routing.topology import Paths, Topology
from topicring.transport.endpoint import Endpoint
from topicring.transport.link import Link


class Partner(msgspec.Struct, gc=False):
    """A healthy reader in this region, with an open link."""

    link: Link
    peer: PeerInfo
    names: tuple[str]  # Of `peer` alone.
    record: RangeRecord
    added_load: int  # In calls. Writes alone make a leader the busiest member.


class _RangePartners(msgspec.Struct, gc=False):
    structure_revision: int  # Of the map, when `route` was last found in it.
    route: Route
    paths: Paths
    partners: list[Partner]  # The preferred one first.


class ReplicaSelector:
    def __init__(self, endpoint: Endpoint, topology: Topology, range_map: RangeMap) -> None:
        self._endpoint = endpoint
        self._overload = endpoint.overload
        self._topology = topology
        self._range_map = range_map
        self._region = endpoint.local.region
        self._cached_partners: dict[Interval, _RangePartners] = {}

    def find_partner(self, interval: Interval) -> Partner | None:
        """Return the less busy of the two preferred members for the start of `interval`."""
        cached = self._cached_partners.get(interval)
        if cached is not None and cached.structure_revision == self._range_map.structure_revision:
            partners = cached.partners
        else:
            partners = self._list_partners(interval, cached)
        best_partner, least_load = None, math.inf
        for partner in partners:
            link = partner.link
            if link.is_withdrawn:
                self._cached_partners.pop(interval, None)
            elif link.health.suspected_until is None:
                load: float = link.pending_count + partner.added_load
                if self._overload.lag_expiries:
                    load += self._overload.estimate_lag_level(partner.peer.host)
                if not load:
                    return partner
                if load < least_load and not link.is_overdue():
                    best_partner, least_load = partner, load
        return best_partner

    def _list_partners(self, interval: Interval, cached: _RangePartners | None) -> list[Partner]:
        """Cache the result, unless a link may yet open."""
        range_map, endpoint = self._range_map, self._endpoint
        route = range_map.find_route(interval.start)
        paths = self._topology.get_paths(route.record) if route else None
        if cached is not None and cached.route is route and cached.paths is paths:
            cached.structure_revision = range_map.structure_revision
            return cached.partners
        self._cached_partners.pop(interval, None)
        if route is None or paths is None:
            return []
        record, partners, has_all_links = route.record, [], True
        readers = [
            member
            for member in paths.linked
            if member.peer.region == self._region
            and member.id not in record.load.standby_ids
            and record.load.is_healthy(member.id)
        ]
        for member in readers[:PARTNER_COUNT]:
            peer = member.peer
            if (link := endpoint.get_link(peer.name)) is None:
                has_all_links = False
                continue
            is_leader = member.id == record.leader_id and peer.name != endpoint.local.name
            partners.append(Partner(link, peer, (peer.name,), record, is_leader))
        if has_all_links and partners:
            if len(self._cached_partners) > 2 * len(range_map.routes):  # Most are of old layouts.
                self._cached_partners.clear()
            revision = range_map.structure_revision
            self._cached_partners[interval] = _RangePartners(revision, route, paths, partners)
        return partners

    def choose_peer(self, record: RangeRecord, excluded_names: Container[str]) -> PeerInfo | None:
        """Return the best member of `record`; None only if all are excluded."""
        endpoint, paths = self._endpoint, self._topology.get_paths(record)

        def rank_member(member: Member) -> tuple[float, ...]:
            peer, link = member.peer, endpoint.get_link(member.peer.name)
            lag_level = self._overload.estimate_lag_level(peer.host)
            return (
                endpoint.is_suspected(peer) or (link is not None and link.is_overdue()),
                not record.load.is_healthy(member.id),
                member.id in record.load.standby_ids,
                peer.region != self._region,
                not endpoint.is_connected(peer),
                endpoint.get_pending_count(peer) + lag_level,
            )

        members = [m for m in paths.linked + paths.relayed if m.peer.name not in excluded_names]
        return min(members, key=rank_member).peer if members else None

    def is_direct(self, peer: PeerInfo) -> bool:
        """Return whether a call to `peer` takes one round trip within this region."""
        return peer.region == self._region and self._endpoint.is_connected(peer)

    def is_reachable(self, record: RangeRecord, peer: PeerInfo) -> bool:
        """Return whether `peer` has not failed, and has a link or needs none to be dialed."""
        partners = [member.peer for member in self._topology.get_paths(record).linked]
        has_path = not partners or any(map(self._endpoint.is_connected, [peer, *partners]))
        return has_path and not self._endpoint.is_suspected(peer)

    def estimate_round_trip(
        self, records: Iterable[RangeRecord], remote_default: float | None = None
    ) -> float | None:
        """Return the median round-trip time to the partners in `records`, if any is known.

        `remote_default` stands for each unmeasured partner in another region.
        """

        def get_sample(peer: PeerInfo) -> float | None:
            sample = self._endpoint.get_round_trip(peer)
            return remote_default if sample is None and peer.region != self._region else sample

        paths = map(self._topology.get_paths, records)
        peers = (member.peer for path in paths for member in path.linked)
        samples = [sample for sample in map(get_sample, peers) if sample is not None]
        return statistics.median_high(samples) if samples else None
