"""Which members of two groups are linked. Pure, and both groups compute the same pairs.

Within a region, slot i of the group with the lower id is paired with slots i and i + 1 of the
other, which are on different hosts if possible. A member that then has fewer than two partners
takes those with the fewest links, up to their capacity. So a change of one member changes only a
few pairs, and no member exceeds the capacity. See journal/topology.md.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence

from topicring.model.ring import PARTNER_COUNT, PeerInfo, RangeRecord, get_expected_members
from topicring.model.slots import assign_slots

# Links to other groups that one peer accepts, unless PARTNER_COUNT for each group exceeds this.
LINK_BUDGET = 450
# Capacities are multiples of 1 / CAPACITY_STEPS.
CAPACITY_STEPS = 16
# The group count is rounded up to this, because a new capacity makes every peer pair all groups.
GROUP_COUNT_STEP = 16

Pairs = dict[str, list[PeerInfo]]  # The partners of each member of both groups, by name.


class GroupLayout:
    """All that the pairs depend on. It excludes elections, votes, absences and member ids."""

    __slots__ = ("group_id", "regions")

    def __init__(self, record: RangeRecord) -> None:
        self.group_id = record.group_id
        self.regions: dict[str, dict[int, PeerInfo]] = {}  # By region and slot.
        members = record.members + record.absent_members
        if any(member.slot is None for member in record.members):
            members = assign_slots(members)
        for member in members:
            if member.slot is not None:
                self.regions.setdefault(member.peer.region, {}).setdefault(member.slot, member.peer)
        for peers in self.regions.values():
            _separate_hosts(peers)


def has_same_slots(old: RangeRecord, new: RangeRecord) -> bool:
    """Return True only if both have the same `GroupLayout`, at a small fraction of its cost."""
    slots = [
        {(member.slot, member.peer) for member in get_expected_members(record)}
        for record in (old, new)
    ]
    return slots[0] == slots[1] and all(member.slot is not None for member in new.members)


def _separate_hosts(peers: dict[int, PeerInfo]) -> None:
    """Swap peers until few adjacent slots, the last and first included, share a host."""
    slots = sorted(peers)
    hosts = [peers[slot].host for slot in slots]

    def count_conflicts(*indices: int) -> int:
        return sum(hosts[i] == hosts[(i + step) % len(hosts)] for i in indices for step in (-1, 1))

    for first, second in itertools.permutations(range(len(slots)), 2):
        if hosts[first] == hosts[first - 1] != hosts[second]:
            conflict_count = count_conflicts(first, second)
            hosts[first], hosts[second] = hosts[second], hosts[first]
            if count_conflicts(first, second) < conflict_count:
                low, high = slots[first], slots[second]
                peers[low], peers[high] = peers[high], peers[low]
            else:
                hosts[first], hosts[second] = hosts[second], hosts[first]


def compute_capacity(group_count: int) -> int:
    """Return the mean number of partners that a member accepts per group, in CAPACITY_STEPS."""
    rounded_count = GROUP_COUNT_STEP * max(1, math.ceil(group_count / GROUP_COUNT_STEP))
    capacity = CAPACITY_STEPS * LINK_BUDGET // rounded_count
    # Above 4 partners, the capacity doubles at a time.
    if capacity > 4 * CAPACITY_STEPS:
        capacity = 1 << capacity.bit_length() - 1
    return max(capacity, PARTNER_COUNT * CAPACITY_STEPS)


def pair_groups(first: GroupLayout, second: GroupLayout, capacity: int, region: str) -> Pairs:
    """Return the pairs of two groups. Only those of the members in `region` are complete."""
    low, high = (first, second) if first.group_id < second.group_id else (second, first)
    pairing = _Pairing(low.group_id ^ high.group_id, capacity)
    # Pairs cross regions only for a member in whose region the other group has nobody.
    is_local = low.regions.keys() == high.regions.keys()
    for name in [region] if is_local else low.regions:
        if name in low.regions and name in high.regions:
            pairing.pair_region(low.regions[name], high.regions[name])
    if not is_local:
        for partner_count in range(1, PARTNER_COUNT + 1):
            for own, other in ((low, high), (high, low)):
                candidates = pairing.order_peers(other)
                for peer in pairing.order_peers(own):
                    if peer.region not in other.regions:
                        pairing.add_partner(peer, candidates, partner_count)
    return pairing.pairs


def _mix_bits(seed: int, value: int) -> int:
    """Return 32 pseudorandom bits."""
    mixed = (seed ^ value * 0x9E3779B97F4A7C15) * 0xBF58476D1CE4E5B9 & 0xFFFF_FFFF_FFFF_FFFF
    return mixed >> 32


class _Pairing:
    def __init__(self, seed: int, capacity: int) -> None:
        self.pairs: Pairs = defaultdict(list)
        self._seed = seed
        # Rounds up for a share of the group pairs, so that the mean over all groups is exact.
        self._capacity = (capacity + _mix_bits(seed, -1) % CAPACITY_STEPS) // CAPACITY_STEPS

    def pair_region(self, low: dict[int, PeerInfo], high: dict[int, PeerInfo]) -> None:
        pairs, sides = self.pairs, (self._order_slots(low), self._order_slots(high))
        # Every member gets its first partner before any gets a second.
        for offset in range(PARTNER_COUNT):
            for slot in sorted(low):
                peer, partner = low[slot], high.get(slot + offset)
                if partner is None or partner in pairs[peer.name]:
                    continue
                if max(len(pairs[peer.name]), len(pairs[partner.name])) <= offset:
                    self._add_pair(peer, partner)
            for peers, candidates in (sides, sides[::-1]):
                for peer in peers:
                    self.add_partner(peer, candidates, offset + 1)

    def add_partner(self, peer: PeerInfo, candidates: Sequence[PeerInfo], count: int) -> None:
        """Give `peer` one more partner if it has fewer than `count`, and one has capacity."""
        pairs = self.pairs
        if len(partners := pairs[peer.name]) >= count:
            return
        available = [
            candidate
            for candidate in candidates
            if len(pairs[candidate.name]) < self._capacity and candidate not in partners
        ]
        hosts = [partner.host for partner in partners]

        def rank_candidate(candidate: PeerInfo) -> tuple[bool, bool, int]:
            others = pairs[candidate.name]
            is_repeated = len(others) == 1 and others[0].host == peer.host
            return candidate.host in hosts, is_repeated, len(others)

        if available:
            self._add_pair(peer, min(available, key=rank_candidate))

    def order_peers(self, layout: GroupLayout) -> list[PeerInfo]:
        """Return all members, in an order that differs for each pair of groups."""
        ranked = [
            (_mix_bits(self._seed + index, slot), peer)
            for index, region in enumerate(sorted(layout.regions))
            for slot, peer in layout.regions[region].items()
        ]
        return [peer for _, peer in sorted(ranked, key=lambda pair: (pair[0], pair[1].name))]

    def _order_slots(self, peers: dict[int, PeerInfo]) -> list[PeerInfo]:
        return [peers[slot] for slot in sorted(peers, key=lambda peer: _mix_bits(self._seed, peer))]

    def _add_pair(self, peer: PeerInfo, partner: PeerInfo) -> None:
        # A peer that is moving from one group to the other may be listed by both.
        if peer.name != partner.name:
            self.pairs[peer.name].append(partner)
            self.pairs[partner.name].append(peer)
