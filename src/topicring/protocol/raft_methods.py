"""The remote methods of replication."""

import msgspec

from topicring.model.ring import GroupId, Member, MemberId
from topicring.protocol.method import Method
from topicring.protocol.raft_messages import Message, Stamp
from topicring.protocol.raft_state import Position, SnapshotPoint
from topicring.protocol.state_size import StateSize

PollReply = tuple[int, int, float | None, int]


class Envelope(msgspec.Struct, frozen=True, array_like=True, gc=False):
    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    message: Message
    stamp: Stamp | None = None


class SourceRequest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Asks the leader which member to fetch a snapshot from."""

    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    region: str
    avoided_ids: tuple[MemberId, ...]  # Transfers from these have just failed.
    free_memory_bytes: int
    free_disk_bytes: int


class SourceReply(msgspec.Struct, frozen=True, array_like=True):
    # None if the state does not fit. The sender's log may be too old to list it.
    source: Member | None
    term: int
    min_index: int  # The leader's log continues from here. It includes the applied configuration.
    size: StateSize


class TransferPartRequest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    receiver_id: MemberId
    sender_id: MemberId
    transfer_id: int
    # The source must be or follow this leader, in this term, when the transfer begins.
    term: int
    leader_id: MemberId
    min_index: int
    offset: int
    max_bytes: int


class TransferPart(msgspec.Struct, frozen=True, array_like=True):
    point: SnapshotPoint
    data: bytes  # A part of the snapshot, encoded as on disk.
    is_last: bool


class VoterReport(msgspec.Struct, frozen=True, array_like=True):
    term: int
    last_position: Position
    group_time: float | None
    is_stalled: bool  # It has resumed from a stall, and has acted on nothing since.


SEND_MESSAGE: Method[Envelope, None] = Method(10, Envelope, None, has_priority=True)
SEND_BULK_MESSAGE: Method[Envelope, None] = Method(
    11, Envelope, None, is_bulk=True, has_priority=True
)
FETCH_TRANSFER_PART: Method[TransferPartRequest, TransferPart] = Method(
    12, TransferPartRequest, TransferPart, is_bulk=True, is_background=True
)
CHOOSE_SOURCE: Method[SourceRequest, SourceReply] = Method(17, SourceRequest, SourceReply)
END_TRANSFER: Method[TransferPartRequest, None] = Method(18, TransferPartRequest, None)
# From a group and one of its members to the term and index of that member's last entry, and its
# group time.
POLL_VOTER: Method[tuple[GroupId, MemberId], tuple[int, int, float | None]] = Method(
    96, tuple[GroupId, MemberId], tuple[int, int, float | None], has_priority=True
)
# The same, and then the digest of that entry. Needs protocol version 7.
POLL_VOTER_WITH_DIGEST: Method[tuple[GroupId, MemberId], PollReply] = Method(
    120, tuple[GroupId, MemberId], PollReply
)
# A member answers this even during its own `IdCheck`.
GET_VOTER_REPORT: Method[tuple[GroupId, MemberId], VoterReport] = Method(
    97, tuple[GroupId, MemberId], VoterReport, has_priority=True
)
