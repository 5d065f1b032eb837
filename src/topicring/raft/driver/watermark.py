"""The watermark: the member id of this boot, and the last state that it has synced.

It is the only proof that a data directory has all that its id has promised. The id in the
directory itself is only the label of its checksums.
"""

import msgspec

from topicring.model.ring import MemberId
from topicring.protocol.raft_state import HardState, IdOrigin, Position
from topicring.raft.core import rules
from topicring.storage.disk import Disk, Identity, StoredReplica


class Watermark(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The tag is the format version. Release 0.5.0 wrote the first five fields."""

    identity: Identity
    hard_state: HardState
    last_position: Position  # Of the last synced entry.
    label_id: MemberId | None = None  # The id in the directory, if it is another one.
    lost_position: Position = (0, 0)  # The furthest that an earlier id of this boot had synced.
    id_origin: IdOrigin = IdOrigin.START
    group_clock_offset: float | None = None  # As of the last write.

    @property
    def stored_identity(self) -> Identity:
        member_id = self.label_id or self.identity.member_id
        return msgspec.structs.replace(self.identity, member_id=member_id)

    @property
    def promised_position(self) -> Position:
        return rules.get_promised_position(self.last_position, self.hard_state.discarded_position)


def build_watermark(stored: StoredReplica) -> Watermark:
    last = stored.entries[-1] if stored.entries else stored.snapshot.point
    return Watermark(stored.identity, stored.hard_state, (last.term, last.index))


def decode_watermark(payload: bytes | None) -> Watermark | None:
    """Return None also for an unknown format: the member then gets a new id, which is safe."""
    try:
        return msgspec.msgpack.decode(payload or b"", type=Watermark)
    except msgspec.DecodeError:
        return None


def write_watermark(disk: Disk, watermark: Watermark) -> None:
    disk.write_watermark(msgspec.msgpack.encode(watermark))


def is_rolled_back(stored: StoredReplica, watermark: Watermark) -> bool:
    """A disk may be ahead of the watermark, after a crash between the two writes."""
    actual, expected = stored.hard_state, watermark.hard_state
    return (
        stored.identity != watermark.stored_identity
        or actual.term < expected.term
        or (actual.term == expected.term and expected.vote not in (None, actual.vote))
        or build_watermark(stored).promised_position < watermark.promised_position
    )
