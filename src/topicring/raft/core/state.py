"""The values that a member keeps on disk."""

import msgspec

from topicring.model.clocks import LeaseMode
from topicring.model.ring import Member, MemberId


class Settings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a configuration holds besides its members. Each id is that of a member.

    A new field needs a default, and goes last: stored configurations lack it.
    """

    # Not empty in a joint configuration, whose quorums also need a majority of these voters.
    old_voter_ids: tuple[MemberId, ...] = ()
    # Voters whose slots are vacant: they count toward the size of a set, but never in a quorum.
    vacant_ids: tuple[MemberId, ...] = ()
    lease_mode: LeaseMode = LeaseMode.QUORUM


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int
    term: int
    command: bytes = b""  # Opaque to consensus; empty in a no-op.
    members: tuple[Member, ...] | None = None  # Set if the configuration changes.
    settings: Settings | None = None  # Those of the new configuration; None for the defaults.


class Configuration(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int  # Of the entry that set it.
    members: tuple[Member, ...]
    settings: Settings = Settings()

    @property
    def is_joint(self) -> bool:
        return bool(self.settings.old_voter_ids)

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
    is_recovering: bool = False


class SnapshotPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last entry that a snapshot includes, and the configuration at that entry."""

    index: int
    term: int
    configuration: Configuration
