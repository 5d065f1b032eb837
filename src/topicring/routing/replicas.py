"""The choice of a member for a read.

A coordinator calls one peer too rarely to learn whether it is slow, so it keeps no scores. It uses
the impairment that the group publishes, and the present state of its own links.
"""

import math
import statistics
from collections.abc import Container, Iterable

from topicring.model.ring import Member, PeerInfo, RangeRecord
from topicring.routing.topology import Topology
from topicring.transport.endpoint import Endpoint


class ReplicaSelector:
    def __init__(self, endpoint: Endpoint, topology: Topology) -> None:
        self._endpoint = endpoint
        self._topology = topology
        self._region = endpoint.local.region

    def find_partner(self, record: RangeRecord) -> PeerInfo | None:
        """Return the less busy of the two preferred members, if nothing speaks against it."""
        load, best_peer, least_count = record.load, None, math.inf
        for member in self._topology.get_paths(record).linked[:2]:
            peer = member.peer
            link = self._endpoint.get_link(peer.name)
            if (
                link is None
                or link.health.suspected_until is not None
                or peer.region != self._region
            ):
                continue
            if (load.impairments or load.unreachable_ids) and not load.is_healthy(member.id):
                continue
            # Writes alone make a leader the busiest member.
            is_leader = member.id == record.leader_id and peer.name != self._endpoint.local.name
            if not (count := link.pending_count + is_leader):
                return peer
            if count < least_count:
                best_peer, least_count = peer, count
        return best_peer

    def choose_peer(self, record: RangeRecord, excluded_names: Container[str]) -> PeerInfo | None:
        """Return the best member of `record`; None only if all are excluded."""
        endpoint, paths = self._endpoint, self._topology.get_paths(record)

        def rank_member(member: Member) -> tuple[bool, bool, bool, bool, int]:
            peer = member.peer
            return (
                endpoint.is_suspected(peer),
                not record.load.is_healthy(member.id),
                peer.region != self._region,
                not endpoint.is_connected(peer),
                endpoint.get_pending_count(peer),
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
        peers = (member.peer for each in paths for member in each.linked)
        samples = [each for each in map(get_sample, peers) if each is not None]
        return statistics.median_high(samples) if samples else None
