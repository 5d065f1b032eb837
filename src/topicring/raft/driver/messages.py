"""The remote methods of replication."""

import msgspec

from topicring.model.ring import GroupId, MemberId
from topicring.raft.core.forks import Stamp
from topicring.raft.core.messages import Message
from topicring.raft.core.state import SnapshotPoint
from topicring.transport.method import Method


class Envelope(msgspec.Struct, frozen=True, array_like=True, gc=False):
    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    message: Message
    stamp: Stamp | None = None


class ChunkRequest(msgspec.Struct, frozen=True, array_like=True):
    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    transfer_id: int
    chunk_index: int


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    term: int  # The source's term at the capture.
    point: SnapshotPoint
    segments: list[bytes]
    checksum: int  # Of all segments of the transfer so far.
    is_last: bool


SEND_MESSAGE: Method[Envelope, None] = Method(10, Envelope, None)
SEND_BULK_MESSAGE: Method[Envelope, None] = Method(11, Envelope, None, is_bulk=True)
FETCH_CHUNK: Method[ChunkRequest, Chunk] = Method(12, ChunkRequest, Chunk, is_bulk=True)
# From a group and one of its members to the term and index of that member's last entry.
GET_LAST_POSITION: Method[tuple[GroupId, MemberId], tuple[int, int]] = Method(
    13, tuple[GroupId, MemberId], tuple[int, int]
)
