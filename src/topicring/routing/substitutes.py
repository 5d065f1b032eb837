"""Which readers take the calls of a peer whose paired members are standby. Pure.

A group names a few stable readers as its substitutes. Every peer has links to two of them, besides
those to its paired members. So a member can become a reader, or standby, without any handshake.
See journal/readers.md.
"""

from collections.abc import Sequence

import xxhash

from topicring.model.ring import (
    PARTNER_COUNT,
    GroupId,
    Member,
    PeerInfo,
    RangeRecord,
    get_expected_members,
)


class Substitutes:
    """Those of one group, for peers in any region."""

    def __init__(self, record: RangeRecord) -> None:
        peers = {member.id: member.peer for member in get_expected_members(record)}
        self._regions = {peer.region for peer in peers.values()}
        # A hash seed depends on the index in the record, so a replacement inherits the links.
        self.peers_by_seed = {
            record.group_id + index: peer
            for index, peer in enumerate(map(peers.get, record.load.substitute_ids))
            if peer is not None
        }

    def choose_partners(self, caller: PeerInfo, paired_names: Sequence[str]) -> list[PeerInfo]:
        """Return the substitutes that `caller` links to: one for each paired member, up to two."""
        partners = [peer for peer in self.peers_by_seed.values() if peer.name in paired_names]
        candidates = [peer for peer in self.list_candidates(caller) if peer not in partners]
        while candidates and len(partners) < min(PARTNER_COUNT, len(paired_names)):
            hosts = [partner.host for partner in partners]
            partners.append(min(candidates, key=lambda peer: peer.host in hosts))
            candidates.remove(partners[-1])
        return partners

    def list_candidates(self, caller: PeerInfo) -> list[PeerInfo]:
        """Return two by rendezvous hashing: in the region of `caller`, and on different hosts."""
        key, is_remote = caller.name.encode(), caller.region not in self._regions
        peers_by_hash = {
            xxhash.xxh3_64_intdigest(key, seed): peer
            for seed, peer in self.peers_by_seed.items()
            if is_remote or peer.region == caller.region
        }
        peers = [peers_by_hash[value] for value in sorted(peers_by_hash)]
        if len(peers) <= PARTNER_COUNT:
            return peers
        return [peers[0], min(peers[1:], key=lambda peer: peer.host == peers[0].host)]


class CallerTable:
    """The peers that may have chosen this one as a substitute. It keeps their idle links open."""

    def __init__(self, local_name: str) -> None:
        self._local_name = local_name
        self._substitutes: Substitutes | None = None  # Of the own group, if this peer is one.
        self._groups: dict[GroupId, tuple[Sequence[Member], list[str]]] = {}  # Members, callers.
        self._outdated_ids: set[GroupId] = set()  # Listed for earlier substitutes.

    def update_groups(self, own_record: RangeRecord | None, records: Sequence[RangeRecord]) -> None:
        """Take the substitutes from `own_record`, and forget the groups that `records` lacks."""
        old, new = self._substitutes, Substitutes(own_record) if own_record else None
        if new is None or all(p.name != self._local_name for p in new.peers_by_seed.values()):
            self._substitutes, self._groups = None, {}
            return
        group_ids = {record.group_id for record in records}
        self._substitutes = new
        self._groups = {key: value for key, value in self._groups.items() if key in group_ids}
        if old is None or old.peers_by_seed != new.peers_by_seed:
            self._outdated_ids = group_ids

    def add_group(self, record: RangeRecord) -> None:
        """List the callers among the members of `record`, unless they are known."""
        if (substitutes := self._substitutes) is None:
            return
        group_id, known = record.group_id, self._groups.get(record.group_id)
        if known and known[0] == record.members and group_id not in self._outdated_ids:
            return
        self._outdated_ids.discard(group_id)
        names = [
            member.peer.name
            for member in record.members
            if any(p.name == self._local_name for p in substitutes.list_candidates(member.peer))
        ]
        self._groups[group_id] = record.members, names

    def list_names(self) -> list[str]:
        return [name for _, names in self._groups.values() for name in names]
