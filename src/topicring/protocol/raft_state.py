"""The values that a member keeps on disk."""

import enum
from typing import NamedTuple

import msgspec

from topicring.model.clocks import LeaseMode
from topicring.model.ring import Member, MemberId, PeerInfo

Position = tuple[int, int]  # The (term, index) of an entry: the order in which logs are compared.


class IdOrigin(enum.IntEnum):
    """Why a copy has its member id. It decides which recovery elections that id can vote in."""

    START = 0  # The copy is new, or the process found no watermark that matches it.
    STALL = 1  # The process lost its last id after a stall or a clock step.
    UPGRADE = 2  # Release 0.3.0 wrote the copy last, and no watermark shows it to be old.
    STALL_BEFORE_ADMISSION = 3  # Like STALL, but no leader had admitted the last id of a START.


class DiskTrust(enum.IntEnum):
    """How far a copy can stand in for its peer's earlier id. A higher value includes the lower."""

    DISPROVED = 0  # There is no copy, or it is known to be old or incomplete.
    UNCONFIRMED = 1  # It may be a restored or cloned directory.
    CONTINUED = 2  # It is the directory of that id, unless the memory was restored with it.
    CONFIRMED = 3  # An operator states that it was neither restored nor cloned.


# Starts a command that changes no state, so a log that lacks it has lost nothing. MessagePack and
# zstd start with other bytes. From protocol version 6 on.
ANNOTATION_PREFIX = b"\xc1"


class Elector(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: MemberId
    name: str
    host: str


class Recovery(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The first entry after a recovery election. `index` and `id` identify it."""

    index: int
    id: int  # The wall time, then random bits.
    # Release 0.4 neither sets nor passes on the fields from here on. Their defaults prove nothing.
    previous_term: int = 0  # Of the entry before this one.
    acknowledged_index: int = 0  # As the winner knew it.
    electors: tuple[Elector, ...] = ()


class Lineage(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What another member needs to know whether its log has forked from this one."""

    recoveries: tuple[Recovery, ...]
    last_index: int
    acknowledged_index: int
    # No later entry has a command. None from release 0.4, which lacks the fields from here on.
    command_position: Position | None = None
    member_id: MemberId = 0
    slot_names: tuple[str, ...] = ()
    stale_id: int = 0  # Of a recovery in another log, whose elector has given that log up for this.

    @property
    def recovery_id(self) -> int:
        return self.recoveries[-1].id if self.recoveries else 0

    def find_recovery(self, min_index: int) -> Recovery | None:
        return next((recovery for recovery in self.recoveries if recovery.index >= min_index), None)


class Tombstone(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Which candidates a peer refuses, because it has given up a copy of their group."""

    min_position: Position = (0, 0)  # Of its removal, or of its admission since then.
    is_final: bool = False  # The group has dissolved or was fenced, or the copy has lost a fork.
    winner: Lineage | None = None  # Set if the copy was given up for a fork.
    rival: Lineage | None = None  # Set if the copy is kept, but closed, because of this fork.


class WatermarkEvidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a peer's watermark says about one group, whether or not the peer still has a copy."""

    member_id: MemberId = 0
    lost_position: Position = (0, 0)  # The furthest that it had synced on a disk that it now lacks.


class ElectorEvidence(NamedTuple):
    """What a vote says about the elector's disk."""

    may_lack_entries: bool
    watermark: WatermarkEvidence
    disk_trust: DiskTrust


class Settings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a configuration holds besides its members. Each id is that of a member.

    A new field needs a default, and goes last: stored configurations lack it.
    """

    # Not empty in a joint configuration, whose quorums also need a majority of these voters.
    old_voter_ids: tuple[MemberId, ...] = ()
    # Voters whose slots are vacant: they count toward the size of a set, but never in a quorum.
    vacant_ids: tuple[MemberId, ...] = ()
    lease_mode: LeaseMode = LeaseMode.QUORUM
    recoveries: tuple[Recovery, ...] = ()  # All in the log, up to this configuration.
    is_first_group: bool = False  # Unused. Stored configurations of release 0.5.0 have it.


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int
    term: int
    command: bytes = b""  # Opaque to consensus; empty in a no-op.
    members: tuple[Member, ...] | None = None  # Set if the configuration changes.
    settings: Settings | None = None  # Those of the new configuration; None for the defaults.
    # raft/core/digests.py describes them. 0 is unknown, here and in every other digest field.
    previous_digest: int = 0
    digest: int = 0


class Configuration(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int  # Of the entry that set it.
    members: tuple[Member, ...]
    settings: Settings = Settings()

    @property
    def is_joint(self) -> bool:
        return bool(self.settings.old_voter_ids)

    @property
    def version(self) -> int:
        """The protocol version that every member has. A log command must need no higher one."""
        return min((member.peer.version for member in self.members), default=0)

    @property
    def is_recovery(self) -> bool:
        recoveries = self.settings.recoveries
        return bool(recoveries) and recoveries[-1].index == self.index

    def admits_version(self, peer: PeerInfo) -> bool:
        """`version` never falls: an older release would misread the state, and diverge."""
        return peer.version >= self.version

    def get_member(self, member_id: MemberId | None) -> Member | None:
        return next((member for member in self.members if member.id == member_id), None)

    def get_voter_sets(self) -> list[tuple[MemberId, ...]]:
        """Return the sets of which a quorum needs a majority each. They include vacant slots."""
        voter_ids = tuple(member.id for member in self.members if member.is_voter)
        return [voter_ids, self.settings.old_voter_ids] if self.is_joint else [voter_ids]

    def get_slots(self) -> list[Member]:
        """Return the members of all voter sets, vacant ones included."""
        old_ids = self.settings.old_voter_ids
        return [member for member in self.members if member.is_voter or member.id in old_ids]

    def get_voter_ids(self) -> list[MemberId]:
        """Return the ids that count in quorums."""
        vacant_ids = self.settings.vacant_ids
        return [member.id for member in self.get_slots() if member.id not in vacant_ids]


class HardState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    term: int = 0
    vote: MemberId | None = None
    was_recovering: bool = False  # Only release 0.3.0 sets it: the disk may be an old copy.
    acknowledged_index: int = 0  # A lower bound. A change of it alone needs no write.
    empty_term: int = 0  # The last term that this copy entered with an empty log.
    # The end of the log that this copy has discarded to make room for a snapshot.
    discarded_position: Position = (0, 0)


class SnapshotPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last entry that a snapshot includes, and the configuration at that entry."""

    index: int
    term: int
    configuration: Configuration
    digest: int = 0
