"""The choice of a member for a read.

A coordinator calls one peer too rarely to time it. It uses the impairment that the group publishes,
the lag that the peers of each host report, and the present state of its own links.
"""

import math
import statistics
from collections.abc import Callable, Container, Iterable

import msgspec

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap, Route
from topicring.model.ring import PARTNER_COUNT, Member, PeerInfo, RangeRecord
from topicring.routing.substitutes import DUTY_PERIOD, list_duty_members
from topicring.routing.topology import Paths, Topology
from topicring.transport.endpoint import Endpoint
from topicring.transport.link import Link

# A member on duty is preferred up to this many pending calls. It is cheaper than a cold process.
DUTY_CALLS = 2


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
    duty_partners: list[list[Partner]]  # If not empty, `partners` for each duty period in turn.


class ReplicaSelector:
    def __init__(
        self,
        endpoint: Endpoint,
        topology: Topology,
        range_map: RangeMap,
        get_wall_time: Callable[[], float],
    ) -> None:
        self._endpoint = endpoint
        self._overload = endpoint.overload
        self._topology = topology
        self._range_map = range_map
        self._get_wall_time = get_wall_time
        self._region = endpoint.local.region
        self._cached_partners: dict[Interval, _RangePartners] = {}
        self._delegates: list[Partner | None] = []  # For each duty period in turn.
        self._delegate_revision = -1

    def find_partner(self, interval: Interval) -> Partner | None:
        """Return the less busy of the two preferred members for the start of `interval`."""
        cached = self._cached_partners.get(interval)
        if cached is None or cached.structure_revision != self._range_map.structure_revision:
            cached = self._list_partners(interval, cached)
            if cached is None:
                return None
        if turns := cached.duty_partners:
            partners = turns[int(self._get_wall_time() / DUTY_PERIOD) % len(turns)]
        else:
            partners = cached.partners
        best_partner, least_load = None, math.inf
        for partner in partners:
            link = partner.link
            if link.is_withdrawn:
                self._cached_partners.pop(interval, None)
            elif link.health.suspected_until is None:
                load: float = link.pending_count + partner.added_load
                if self._overload.lag_expiries:
                    load += self._overload.estimate_lag_level(partner.peer.host)
                if load <= 0 and not (link.pending_count and link.is_overdue()):
                    return partner
                if load < least_load and not link.is_overdue():
                    best_partner, least_load = partner, load
        return best_partner

    def find_delegate(self) -> Partner | None:
        """Return the own group's member on duty, if it is another peer of this host and replies."""
        if self._delegate_revision != self._range_map.structure_revision:
            self._list_delegates()
        if not (turns := self._delegates):
            return None
        delegate = turns[int(self._get_wall_time() / DUTY_PERIOD) % len(turns)]
        if delegate is None:
            return None
        link = delegate.link
        if link.is_withdrawn:
            self._delegate_revision = -1
        elif link.health.suspected_until is None and not (link.pending_count and link.is_overdue()):
            return delegate
        return None

    def _list_delegates(self) -> None:
        """Cache the result, unless a link may yet open."""
        self._delegates, self._delegate_revision = [], self._range_map.structure_revision
        record, local = self._topology.get_own_record(), self._endpoint.local
        if record is None:
            return
        for member in list_duty_members(record, self._region):
            delegate = None
            is_candidate = member.peer.host == local.host and member.peer.name != local.name
            if is_candidate and (delegate := self._build_partner(record, member)) is None:
                self._delegate_revision = -1
            self._delegates.append(delegate)

    def _list_partners(
        self, interval: Interval, cached: _RangePartners | None
    ) -> _RangePartners | None:
        """Cache the result, unless a link may yet open."""
        range_map = self._range_map
        route = range_map.find_route(interval.start)
        paths = self._topology.get_paths(route.record) if route else None
        if cached is not None and cached.route is route and cached.paths is paths:
            cached.structure_revision = range_map.structure_revision
            return cached
        self._cached_partners.pop(interval, None)
        if route is None or paths is None:
            return None
        record, revision = route.record, range_map.structure_revision
        readers = [member for member in paths.linked if self._is_local_reader(record, member)]
        members = readers[:PARTNER_COUNT]
        if paths.has_duty_links and (reader := self._choose_further_reader(record)):
            members = [reader, *(member for member in readers if member != reader)][:PARTNER_COUNT]
        partners = [self._build_partner(record, member) for member in members]
        result = _RangePartners(revision, route, paths, list(filter(None, partners)), [])
        local, duty_members = self._endpoint.local, list_duty_members(record, self._region)
        is_duty_range = members and members[0].id in record.load.substitute_ids
        if is_duty_range and members[0].peer.name != local.name:
            for member in duty_members:
                turn = result.partners
                if member.peer.host == local.host and member in readers:
                    partners.append(partner := self._build_partner(record, member, -DUTY_CALLS))
                    if partner is not None:
                        turn = [partner, *(other for other in turn if other.peer != partner.peer)]
                result.duty_partners.append(turn[:PARTNER_COUNT])
        if partners and all(partners):
            if len(self._cached_partners) > 2 * len(range_map.routes):  # Most are of old layouts.
                self._cached_partners.clear()
            self._cached_partners[interval] = result
        return result

    def _choose_further_reader(self, record: RangeRecord) -> Member | None:
        """Give the readers that are no substitutes the share that their paired peers would.

        Substitutes coordinate most queries of their host, and few of them are paired with those.
        """
        members = self._topology.rank_members(record)
        readers = [
            member
            for member in members
            if member.id not in record.load.substitute_ids and self._is_local_reader(record, member)
        ]
        if not any(member in readers for member in members[:PARTNER_COUNT]):
            return None
        return next((m for m in readers if self._endpoint.get_link(m.peer.name)), None)

    def _is_local_reader(self, record: RangeRecord, member: Member) -> bool:
        return (
            member.peer.region == self._region
            and member.id not in record.load.standby_ids
            and record.load.is_healthy(member.id)
        )

    def _build_partner(
        self, record: RangeRecord, member: Member, added_load: int = 0
    ) -> Partner | None:
        peer = member.peer
        if (link := self._endpoint.get_link(peer.name)) is None:
            return None
        is_leader = member.id == record.leader_id and peer.name != self._endpoint.local.name
        return Partner(link, peer, (peer.name,), record, added_load + is_leader)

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
