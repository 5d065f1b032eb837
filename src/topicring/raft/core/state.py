"""The values that a member keeps on disk."""

import msgspec

from topicring.model.ring import Member, MemberId


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int
    term: int
    command: bytes = b""  # Opaque to consensus; empty in a no-op.
    members: tuple[Member, ...] | None = None  # The whole new configuration, if it changes.


class Configuration(msgspec.Struct, frozen=True, array_like=True, gc=False):
    index: int  # Of the entry that set `members`.
    members: tuple[Member, ...]

    def get_member(self, member_id: MemberId | None) -> Member | None:
        return next((member for member in self.members if member.id == member_id), None)


class HardState(msgspec.Struct, frozen=True, array_like=True, gc=False):
    term: int = 0
    vote: MemberId | None = None
    is_recovering: bool = False


class SnapshotPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last entry that a snapshot includes, and the configuration at that entry."""

    index: int
    term: int
    configuration: Configuration
