"""The restart watermark: a copy, outside the data directory, of the disk's synced state."""

import msgspec

from topicring.raft.core.state import HardState
from topicring.raft.storage.disk import Disk, Identity, StoredReplica


class Watermark(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The tag is the format version."""

    identity: Identity
    hard_state: HardState
    last_position: tuple[int, int]  # (term, index) of the last synced entry.


def build_watermark(stored: StoredReplica) -> Watermark:
    last = stored.entries[-1] if stored.entries else stored.snapshot.point
    return Watermark(stored.identity, stored.hard_state, (last.term, last.index))


def read_watermark(disk: Disk) -> Watermark | None:
    """Return None also for an unknown format: the member then recovers, which is always safe."""
    try:
        return msgspec.msgpack.decode(disk.read_watermark() or b"", type=Watermark)
    except msgspec.DecodeError:
        return None


def write_watermark(disk: Disk, watermark: Watermark) -> None:
    disk.write_watermark(msgspec.msgpack.encode(watermark))


def is_rolled_back(stored: StoredReplica, watermark: Watermark) -> bool:
    """A disk may be ahead of the watermark, after a crash between the two writes."""
    actual, expected = stored.hard_state, watermark.hard_state
    return (
        stored.identity != watermark.identity
        or actual.term < expected.term
        or (actual.term == expected.term and expected.vote not in (None, actual.vote))
        or build_watermark(stored).last_position < watermark.last_position
    )
