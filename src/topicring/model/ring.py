"""Peers, group members and the range records that describe who holds which keys."""

import random
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from topicring.curve.interval import Interval
from topicring.model.capacity import UNKNOWN_LEVEL
from topicring.model.clocks import LeaseMode
from topicring.model.impairment import Impairment
from topicring.model.worker_names import get_credential_name

# A majority of VOTER_COUNT is COPY_COUNT, so any 2 failures leave the data and a quorum.
VOTER_COUNT = 5
COPY_COUNT = 3
# The members of each other group that a peer calls: one for a read, and one for its hedge.
PARTNER_COUNT = 2
# The fault model's bound on the rate error of any monotonic clock.
MAX_CLOCK_DRIFT = 0.01

RingId = int
GroupId = int
# New for each admission to a group, so a peer with an empty disk is never an old member.
MemberId = int
VACANT_ID: MemberId = 0  # Of no member.
GroupTerm = tuple[GroupId, int]


def generate_id(rng: random.Random) -> int:
    """Return a random ring, group or member id: positive, and within a signed 64-bit integer."""
    return rng.randrange(1, 1 << 63)


# Set in the id of a ring that replaces all earlier ones, and never by `generate_id`. The next
# 43 bits are its founding time in ms, so of two rings that meet, the lower id is replaced.
REPLACING_RING_BIT = 1 << 63
_RANDOM_RING_ID_BITS = 20


def generate_replacing_ring_id(
    rng: random.Random, wall_time: float, earlier_ids: Iterable[RingId]
) -> RingId:
    """Return an id above all `earlier_ids`, even if a wrong clock has produced one of them."""
    lowest = max(
        REPLACING_RING_BIT | int(wall_time * 1000) << _RANDOM_RING_ID_BITS, *earlier_ids, 0
    )
    return lowest + rng.randrange(1, 1 << _RANDOM_RING_ID_BITS)


class PeerInfo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str  # As in the peer's certificate, or derived from that for a worker.
    address: str  # The advertised host:port of the peer protocol.
    host: str  # Peers with equal values share a failure domain.
    region: str
    # The operator, as in the peer's certificate. All certificates that name none share "".
    institution: str = ""
    # The highest protocol version of the peer's release. Releases up to 0.3.0 stored none.
    version: int = 3
    # A prefix of the kernel's boot id. Peers that share it and `host` share a monotonic clock.
    boot_id: str = ""
    avoids_voting: bool = False  # It votes and leads only if its group cannot do without it.
    is_gateway: bool = False  # It runs with `--gateway`, and so has no address.
    # For the peers behind the same NAT, which may not reach `address`. Empty without a NAT.
    local_address: str = ""
    max_bandwidth: int = 0  # Bytes a second for copies, in each direction. 0 for no limit.
    # What the peer can give to a range, as of its start. See model/capacity.py.
    memory_level: int = UNKNOWN_LEVEL
    disk_level: int = UNKNOWN_LEVEL
    release: str = ""  # Only for display. Empty up to release 0.5.0.

    @property
    def is_command(self) -> bool:
        return not (self.address or self.is_gateway)

    @property
    def credential_name(self) -> str:
        """The name in the certificate, which all workers of one `serve` command share."""
        return get_credential_name(self.name)


class Member(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    id: MemberId
    peer: PeerInfo
    is_voter: bool
    # A learner that has long been silent. It keeps its id and its copy, but serves no request.
    is_absent: bool = False
    # Determines the member's links to other groups. Unique among the group's members of one region,
    # and inherited by a replacement. None until a leader has assigned it.
    slot: int | None = None


class HandoffSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    role: Literal["source", "target"]
    partner_id: GroupId
    interval: Interval


class RangeLoad(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the leader last measured. Rates are per second, over the whole group."""

    descriptor_count: int = 0
    outside_bounds_count: int = 0
    query_rate: float = 0.0
    write_rate: float = 0.0  # Write requests, whatever their row count.
    # Members that need a replacement: silent or leaving ones, and those with a lasting fault.
    unreachable_ids: tuple[MemberId, ...] = ()
    impairments: tuple[tuple[MemberId, Impairment], ...] = ()  # Of members that answer heartbeats.
    handoff: HandoffSummary | None = None
    leaderless_groups: tuple[GroupTerm, ...] = ()  # Of the following ranges.
    byte_count: int = 0  # Of the descriptors, before compression; 0 if it was not measured.
    memory_bytes: int = 0  # Of the descriptors and their index.
    stored_bytes: int = 0  # See `StateSize`.
    low_space_ids: tuple[MemberId, ...] = ()  # Voters within their reserve of disk or memory.
    merge_memory_bytes: int | None = None  # See `StateSize`.
    merge_disk_bytes: int | None = None
    # Learners that answer a read only slowly. All other members are readers.
    standby_ids: tuple[MemberId, ...] = ()
    # Readers that take the calls for standby members. An index determines the links of its holder,
    # and may be vacant.
    substitute_ids: tuple[MemberId, ...] = ()
    distinct_write_rate: float | None = None  # See `WriteMeter`. None from release 0.6.

    @property
    def divisible_write_rate(self) -> float:
        """The write requests that splits could spread over several groups."""
        return self.write_rate if self.distinct_write_rate is None else self.distinct_write_rate

    def is_healthy(self, member_id: MemberId) -> bool:
        return member_id not in self.unreachable_ids and member_id not in dict(self.impairments)


class RangeRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A group's applied state, as a routing hint. For each key, the highest `version` wins."""

    group_id: GroupId
    interval: Interval
    generation: int  # Rises with each change of `interval`, and with each change of a key's owner.
    configuration_index: int
    members: tuple[Member, ...]
    term: int
    sequence: int  # Counts the leader's publications in `term`; 0 in a follower's record.
    leader_id: MemberId | None
    load: RangeLoad
    lease_mode: LeaseMode = LeaseMode.QUORUM
    absent_members: tuple[Member, ...] = ()  # Not in `members`. Listed only for their slots.

    @property
    def version(self) -> tuple[int, int, int, int]:
        return self.generation, self.configuration_index, self.term, self.sequence

    @property
    def protocol_version(self) -> int:
        """The group admits no peer of a lower version."""
        return min(
            (member.peer.version for member in self.members + self.absent_members), default=0
        )

    def get_leader(self) -> PeerInfo | None:
        for member in self.members:
            if member.id == self.leader_id:
                return member.peer
        return None


def get_live_members(record: RangeRecord) -> Sequence[Member]:
    """Return the members that need no replacement, as the leader published."""
    if not record.load.unreachable_ids:
        return record.members
    return [member for member in record.members if member.id not in record.load.unreachable_ids]


def can_adopt_keys(source: Sequence[Member], target: Sequence[Member]) -> bool:
    """Keys never move to a group that has fewer voters, unless it has VOTER_COUNT."""
    source_count, target_count = (sum(m.is_voter for m in members) for members in (source, target))
    return target_count >= min(VOTER_COUNT, source_count)


def would_merge_exclude_peers(source: RangeRecord, records: Sequence[RangeRecord]) -> bool:
    """Return whether no other group admits a member of `source`, which can wait for its upgrade."""
    members = get_live_members(source)
    versions = [record.protocol_version for record in records if record.group_id != source.group_id]
    lowest_version = min(versions, default=0)
    return any(member.peer.version < lowest_version for member in members)


def get_expected_members(record: RangeRecord) -> Sequence[Member]:
    """Return the members that the group has if all return that have not been replaced."""
    return record.members + tuple(
        member for member in record.absent_members if member.slot is not None
    )
