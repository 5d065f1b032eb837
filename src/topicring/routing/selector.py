"""The choice of a replica within a group.

Every consideration is a cost in seconds, and the cheapest member wins. The static part of the cost
is cached for each group. Ties go by a rendezvous hash, which spreads coordinators over the members
and changes few choices when the membership changes.
"""

import math
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from topicring.model.ring import GroupId, Member, PeerInfo, RangeRecord
from topicring.transport.endpoint import Endpoint

# Saturates below COLD_LINK_COST, so overload never causes additional TLS handshakes.
MAX_LOAD_COST = 0.04
COLD_LINK_COST = 0.05
OTHER_REGION_COST = 0.01
# Writes and gossip give a leader about twice the CPU load of another member.
LEADER_COST = 0.005
# A voter syncs writes, so it gets this share of a learner's coordinators.
VOTER_WEIGHT = 0.7
LAGGING_COST = 4.0
UNHEALTHY_COST = 8.0
# Smaller differences between round-trip times are treated as jitter.
ROUND_TRIP_RESOLUTION = 0.02
PENALTY_DURATION = 2.0


class Candidate(NamedTuple):
    static_cost: float
    peer: PeerInfo
    region_round_trip: float


class _Ranking(msgspec.Struct, gc=False):
    record: RangeRecord  # The last one that `candidates` was found valid for.
    candidates: list[Candidate]


class ReplicaSelector:
    def __init__(self, endpoint: Endpoint) -> None:
        self.local_round_trip = 0.0  # To the other hosts of this region, as last measured.
        self._endpoint = endpoint
        self._rankings: dict[GroupId, _Ranking] = {}
        self._region_round_trips: dict[str, float] = {}
        self._penalized_until: dict[str, float] = {}

    def choose_peer(
        self, record: RangeRecord, excluded_names: Container[str], now: float
    ) -> PeerInfo | None:
        """Return the cheapest member of `record`; None only if all are excluded."""
        endpoint = self._endpoint
        best_peer, best_cost = None, math.inf
        for cost, peer, region_round_trip in self.rank_members(record):
            if cost >= best_cost:
                break
            if peer.name in excluded_names:
                continue
            # Calls that wait for a handshake are no reason to start another one.
            if (pending_count := endpoint.get_pending_count(peer)) and endpoint.is_connected(peer):
                cost += MAX_LOAD_COST * pending_count / (pending_count + 1)
            if not self.is_healthy(peer, now):
                cost += UNHEALTHY_COST
            if (excess := self.estimate_latency(peer) - region_round_trip) > ROUND_TRIP_RESOLUTION:
                cost += excess
            if cost < best_cost:
                best_peer, best_cost = peer, cost
        return best_peer

    def find_idle_first_choice(self, record: RangeRecord) -> tuple[PeerInfo, float] | None:
        """Return the first-ranked member and its latency, if it has only its static cost.

        No other member is then cheaper, so `choose_peer` would return the same one.
        """
        if not (candidates := self.rank_members(record)):
            return None
        _, peer, region_round_trip = candidates[0]
        link = self._endpoint.get_link(peer.name)
        if link is None or link.pending_count or link.health.suspected_until is not None:
            return None
        latency = 0.0 if peer.host == self._endpoint.local.host else link.health.round_trip
        if latency is None:
            latency = region_round_trip
        elif latency - region_round_trip > ROUND_TRIP_RESOLUTION:
            return None
        return None if peer.name in self._penalized_until else (peer, latency)

    def estimate_latency(self, peer: PeerInfo) -> float:
        """Return the network time of one call, with the TCP and TLS handshakes if it needs them."""
        round_trip = self._endpoint.get_round_trip(peer)
        if round_trip is None:
            round_trip = self.get_region_round_trip(peer.region)
        return round_trip if self._endpoint.is_connected(peer) else COLD_LINK_COST + 3 * round_trip

    def is_healthy(self, peer: PeerInfo, now: float) -> bool:
        is_penalized = self._penalized_until.get(peer.name, now) > now
        return not (is_penalized or self._endpoint.is_suspected(peer))

    def penalize_peer(self, name: str, now: float) -> None:
        """Prefer every other member for PENALTY_DURATION."""
        self._penalized_until[name] = now + PENALTY_DURATION

    def rank_members(self, record: RangeRecord) -> list[Candidate]:
        """Return the members of `record` by ascending static cost."""
        ranking = self._rankings.get(record.group_id)
        if ranking and (ranking.record is record or _has_same_ranking(ranking.record, record)):
            ranking.record = record
            return ranking.candidates
        members = sorted(record.members, key=self._compute_tie_breaker)
        candidates = [self._build_candidate(record, member) for member in members]
        candidates.sort(key=lambda candidate: candidate.static_cost)
        self._rankings[record.group_id] = _Ranking(record, candidates)
        return candidates

    def set_region_round_trip(self, region: str, round_trip: float) -> None:
        """Store a measurement, unless it is so near the last that it would only reorder ties."""
        if region == self._endpoint.local.region:
            self.local_round_trip = round_trip
        if abs(round_trip - self._region_round_trips.get(region, math.inf)) > ROUND_TRIP_RESOLUTION:
            self._region_round_trips[region] = round_trip
            self._rankings.clear()

    def evict_stale_entries(self, records: Sequence[RangeRecord], now: float) -> None:
        group_ids = {record.group_id for record in records}
        self._rankings = {key: value for key, value in self._rankings.items() if key in group_ids}
        self._penalized_until = {
            name: until for name, until in self._penalized_until.items() if until > now
        }

    def get_region_round_trip(self, region: str) -> float:
        """No region is nearer than the local one. An unmeasured one is as near, so it is tried."""
        local_round_trip = self._region_round_trips.get(self._endpoint.local.region, 0.0)
        round_trip = self._region_round_trips.get(region, 0.0)
        step_count = max(0, round((round_trip - local_round_trip) / ROUND_TRIP_RESOLUTION))
        return local_round_trip + step_count * ROUND_TRIP_RESOLUTION

    def _build_candidate(self, record: RangeRecord, member: Member) -> Candidate:
        local, peer = self._endpoint.local, member.peer
        cost = round_trip = self.get_region_round_trip(peer.region)
        if peer.region != local.region:
            cost += OTHER_REGION_COST
        if member.id == record.leader_id and peer.name != local.name:
            cost += LEADER_COST
        if not record.load.is_healthy(member.id):
            cost += LAGGING_COST
        return Candidate(cost, peer, round_trip)

    def _compute_tie_breaker(self, member: Member) -> float:
        """Return a weighted rendezvous score; the lowest one wins.

        The hash is symmetric, so two peers tend to choose each other and share one link.
        """
        low, high = sorted((self._endpoint.local.name, member.peer.name))
        if low == high:
            return -1.0  # A call to this peer needs no link at all.
        uniform = (xxhash.xxh3_64_intdigest(f"{low}\0{high}".encode()) + 1) / 2**64
        return -math.log(uniform) / (VOTER_WEIGHT if member.is_voter else 1.0)


def _has_same_ranking(old: RangeRecord, new: RangeRecord) -> bool:
    """A group's generation and configuration index determine its members."""
    return (
        old.generation == new.generation
        and old.configuration_index == new.configuration_index
        and old.leader_id == new.leader_id
        and old.load.impairments == new.load.impairments
        and old.load.unreachable_ids == new.load.unreachable_ids
    )
