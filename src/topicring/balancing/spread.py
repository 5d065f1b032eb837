"""How members are distributed over credentials, hosts, institutions and regions. Pure.

At most one voter for each credential is a rule. The limits of the other domains are goals.
"""

import functools
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from operator import countOf

from topicring.model.ring import COPY_COUNT, VOTER_COUNT, Member, PeerInfo

# The number of voters that a group can lose at once.
MAX_VOTERS_PER_DOMAIN = VOTER_COUNT - COPY_COUNT
DOMAIN_KINDS = ("host", "institution", "region")  # Fields of `PeerInfo`.


def find_critical_domains(voters: Sequence[Member]) -> dict[str, str]:
    """Return, for each kind that has one, a domain without which too few voters remain."""
    spare_count = len(voters) - max(COPY_COUNT, len(voters) // 2 + 1)
    return {
        kind: domain
        for kind in DOMAIN_KINDS
        for domain, count in Counter(getattr(voter.peer, kind) for voter in voters).most_common(1)
        if count > spare_count
    }


def count_missing_voters(candidates: Sequence[Member], kind: str, group_count: int = 1) -> int:
    """Return how many voters of `group_count` groups exceed the limit of a `kind` of domain."""
    domains = defaultdict(list)
    for candidate in candidates:
        domains[getattr(candidate.peer, kind)].append(candidate.peer)
    counts = (count_voter_slots(peers, group_count) for peers in domains.values())
    eligible_count = sum(min(count, group_count * MAX_VOTERS_PER_DOMAIN) for count in counts)
    return max(0, group_count * VOTER_COUNT - eligible_count)


def count_voter_slots(peers: Iterable[PeerInfo], group_count: int = 1) -> int:
    """Return how many of `peers` can vote in `group_count` groups: one per credential in each."""
    counts = Counter(peer.credential_name for peer in peers).values()
    return sum(min(count, group_count) for count in counts)


def count_possible_groups(peers: Iterable[PeerInfo]) -> int:
    """Return the most groups of VOTER_COUNT voters that `peers` can form."""
    counts = sorted(Counter(peer.credential_name for peer in peers).values())
    # Without the k largest credentials, the rest must fill VOTER_COUNT - k slots of each group.
    return min(
        sum(counts[: max(0, len(counts) - k)]) // (VOTER_COUNT - k) for k in range(VOTER_COUNT)
    )


def find_region_aliases(members: Sequence[Member]) -> dict[str, str]:
    """Map each region of only one learner to the largest region, unless the voters need it.

    Otherwise any machine would become a voter by naming a region of its own. The voters need such
    regions if only with them they can survive the loss of any region. A voter's region is never
    mapped, or the arrival and departure of learners would change how the voters are spread.
    """
    counts = Counter({m.peer.credential_name: m.peer.region for m in members}.values())
    lone_regions = [region for region, count in counts.items() if count == 1]
    capacity = MAX_VOTERS_PER_DOMAIN * (len(counts) - len(lone_regions))
    if not capacity or capacity < VOTER_COUNT <= capacity + len(lone_regions):
        return {}
    voter_regions = {member.peer.region for member in members if member.is_voter}
    largest_region = max(sorted(counts), key=counts.__getitem__)
    return {region: largest_region for region in lone_regions if region not in voter_regions}


class Spread:
    def __init__(
        self,
        members: Iterable[Member],
        region_aliases: Mapping[str, str] | None = None,
        unsuitable_names: Container[str] = (),
    ) -> None:
        """`region_aliases` and `unsuitable_names` are for `compute_concentration` only."""
        self._unsuitable_names = unsuitable_names
        aliases = self._region_aliases = region_aliases or {}
        peers = [member.peer for member in members]
        self._peers = peers
        # Workers of one credential are one possible voter, on one host.
        voters = {peer.credential_name: peer for peer in peers}
        self._credential_names, self._has_siblings = voters.keys(), len(voters) < len(peers)
        peers = list(voters.values())
        self._hosts = Counter(peer.host for peer in peers)
        self._institutions = Counter(peer.institution for peer in peers)
        self._regions = Counter(aliases.get(peer.region, peer.region) for peer in peers)
        self._host_regions = {peer.host: peer.region for peer in peers}

    def compute_concentration(self, peer: PeerInfo) -> tuple[int, ...]:
        """Return how much `peer` would concentrate these voters; the lowest is the best addition.

        First, no domain should hold more voters than the group can lose. Then a voter's capacity
        should suit its group. Then each should be at another institution, as read leases require.
        """
        host_count, institution_count, region_count = self._count_domains(peer)
        is_unsuitable = peer.name in self._unsuitable_names
        return (
            *self.list_violations(peer),
            is_unsuitable,
            institution_count,
            region_count,
            host_count,
        )

    def list_violations(self, peer: PeerInfo) -> list[bool]:
        """Return whether `peer` would exceed the limit of its credential, and of each domain."""
        has_sibling = peer.credential_name in self._credential_names
        return [
            has_sibling,
            *(count >= MAX_VOTERS_PER_DOMAIN for count in self._count_domains(peer)),
        ]

    @functools.cached_property
    def _concentrated_domains(self) -> list[tuple[str, Counter[str]]]:
        """The kinds of domain that have too few members for a spread of VOTER_COUNT voters."""
        all_counts = self._hosts, self._institutions, self._regions
        return [
            (kind, counts)
            for kind, counts in zip(DOMAIN_KINDS, all_counts, strict=True)
            if len(counts) < VOTER_COUNT
            and sum(min(count, MAX_VOTERS_PER_DOMAIN) for count in counts.values()) < VOTER_COUNT
        ]

    def _count_domains(self, peer: PeerInfo) -> tuple[int, int, int]:
        region = self._region_aliases.get(peer.region, peer.region)
        return self._hosts[peer.host], self._institutions[peer.institution], self._regions[region]

    def count_colocated(self, peer: PeerInfo) -> tuple[int, int]:
        """Return the number of members in the region of `peer`, and on its host."""
        if not self._has_siblings:
            return self._regions[peer.region], self._hosts[peer.host]
        region_count = sum(other.region == peer.region for other in self._peers)
        return region_count, sum(other.host == peer.host for other in self._peers)

    def count_siblings(self, peer: PeerInfo) -> int:
        """Return the number of other workers of the credential of `peer` among the members."""
        if (credential_name := peer.credential_name) not in self._credential_names:
            return 0
        names = {other.name for other in self._peers if other.credential_name == credential_name}
        return len(names - {peer.name})

    def compute_gain(self, peer: PeerInfo) -> int:
        """Return the weight of the placement goals that adding `peer` to these members advances.

        The goals of weight 2 are a reader in each region, members at VOTER_COUNT institutions,
        and VOTER_COUNT members of which no domain has more than MAX_VOTERS_PER_DOMAIN. A reader
        on a second host of a region has weight 1.
        """
        if self.count_siblings(peer):
            return 0
        gain = int(peer.region not in self._regions)
        gain += peer.institution not in self._institutions and len(self._institutions) < VOTER_COUNT
        for kind, counts in self._concentrated_domains:
            gain += counts[getattr(peer, kind)] < MAX_VOTERS_PER_DOMAIN
        host_count = countOf(self._host_regions.values(), peer.region)
        return 2 * gain + (host_count == 1 and peer.host not in self._hosts)
