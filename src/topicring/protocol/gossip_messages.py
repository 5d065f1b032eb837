"""The gossip protocol's messages, and the delta encoding of range records."""

import enum

import msgspec
import xxhash

from topicring.curve.interval import Interval
from topicring.model.clocks import LeaseMode
from topicring.model.ring import GroupId, Member, MemberId, PeerInfo, RangeLoad, RangeRecord
from topicring.protocol.method import Method

FINGERPRINT_BYTES = 4


class Update(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A range record without the parts that the receiver is expected to have."""

    group_id: GroupId
    version: tuple[int, int, int, int]
    leader_id: MemberId | None
    load: RangeLoad
    interval: Interval | None  # None: as in any record of this generation.
    # None: as in any record of this generation and configuration. An integer is a member's hash.
    members: tuple[Member | int, ...] | None
    lease_mode: LeaseMode = LeaseMode.QUORUM


class SharedItem(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One element of a grow-only set that every peer stores."""

    set_name: str
    value: bytes


class Presence(enum.IntEnum):
    UP = 0  # As a gateway.
    DOWN = 1
    LEFT = 2


class RosterEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    peer: PeerInfo
    presence: Presence
    last_seen: float  # Unix seconds.
    reporter: str = ""  # The member that the peer itself has told. Empty if a map has shown it.


class Announcement(msgspec.Struct, array_like=True, gc=False):
    updates: list[Update]
    items: list[SharedItem]
    is_urgent: bool  # A leader forwards urgent updates even if they look insignificant to it.
    origin: PeerInfo  # Has the whole records.
    roster_entries: tuple[RosterEntry, ...] = ()


class Digest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    fingerprints: bytes  # FINGERPRINT_BYTES for each record.
    set_hashes: dict[str, int]


class Difference(msgspec.Struct, array_like=True, gc=False):
    announcement: Announcement  # What the request's digest lacks.
    # The request's fingerprints that the replier does not have, and the replier's set hashes.
    unknown: Digest


class FetchRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """Asks for the whole records of `group_ids`, and for those that overlap `intervals`."""

    group_ids: list[GroupId]
    intervals: list[Interval]


ANNOUNCE: Method[Announcement, None] = Method(40, Announcement, None, may_forward=True)
COMPARE: Method[Digest, Difference] = Method(41, Digest, Difference, may_forward=True)
FETCH: Method[FetchRequest, list[RangeRecord]] = Method(
    42, FetchRequest, list[RangeRecord], may_forward=True
)
GET_ROSTER: Method[None, list[RosterEntry]] = Method(253, None, list[RosterEntry], may_forward=True)
REPORT_PRESENCE: Method[Presence, bool] = Method(254, Presence, bool)
# Since version 7. The receiver calls the gateways that it monitors, and replies with the wall time
# of the last report of each one that is silent, by name.
FIND_SILENT_GATEWAYS: Method[None, dict[str, float]] = Method(
    220, None, dict[str, float], may_forward=True
)


def compute_fingerprint(record: RangeRecord) -> bytes:
    return xxhash.xxh32_digest(msgspec.msgpack.encode((record.group_id, record.version)))


def split_fingerprints(digest: Digest) -> list[bytes]:
    fingerprints = digest.fingerprints
    offsets = range(0, len(fingerprints), FINGERPRINT_BYTES)
    return [fingerprints[offset : offset + FINGERPRINT_BYTES] for offset in offsets]


def encode_update(record: RangeRecord, base: RangeRecord | None) -> Update:
    """Return `record` without what it shares with `base`, a record of the same group."""
    interval: Interval | None = record.interval
    members: tuple[Member | int, ...] | None = record.members + record.absent_members
    if base is not None:
        if base.generation == record.generation:
            interval = None
        if base.version[:2] == record.version[:2]:
            members = None
        else:
            known = base.members + base.absent_members
            members = tuple(
                _hash_member(member) if member in known else member
                for member in record.members + record.absent_members
            )
    return Update(
        record.group_id,
        record.version,
        record.leader_id,
        record.load,
        interval,
        members,
        record.lease_mode,
    )


def decode_update(update: Update, base: RangeRecord | None) -> RangeRecord | None:
    """Return exactly the encoded record, or None if `base` lacks a part that was left out."""
    generation, configuration_index, term, sequence = update.version
    interval = update.interval
    if base is not None and base.generation == generation:
        interval = base.interval
    members = _decode_members(update, base)
    if interval is None or members is None:
        return None
    present_count = sum(not member.is_absent for member in members)
    return RangeRecord(
        update.group_id,
        interval,
        generation,
        configuration_index,
        members[:present_count],
        term,
        sequence,
        update.leader_id,
        update.load,
        update.lease_mode,
        members[present_count:],
    )


def _decode_members(update: Update, base: RangeRecord | None) -> tuple[Member, ...] | None:
    base_members = base.members + base.absent_members if base else ()
    if update.members is None:
        return base_members if base and base.version[:2] == update.version[:2] else None
    known = {_hash_member(member): member for member in base_members}
    try:
        return tuple(known[item] if isinstance(item, int) else item for item in update.members)
    except KeyError:
        return None


def _hash_member(member: Member) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(member))
