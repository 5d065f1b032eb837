"""The calls that put a peer into a group, and take it out again."""

import enum
from typing import Annotated, Literal

import msgspec

from topicring.curve.interval import Interval
from topicring.model.ring import GroupId, Member, MemberId, PeerInfo, RangeRecord, RingId
from topicring.protocol.method import Method
from topicring.protocol.raft_state import Configuration, Lineage, Position
from topicring.protocol.replica_messages import Redirect
from topicring.protocol.steps import Incoming, Participant


class OfferRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Asks a peer for a member id that it will accept one `FoundRequest` for."""

    current_member_id: MemberId | None  # The membership that it would end; None in a new ring.


class TimedOffer(msgspec.Struct, array_like=True):
    member_id: MemberId
    wall_time: float
    monotonic_time: float


class FoundRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    ring_id: RingId
    group_id: GroupId
    members: tuple[Member, ...]
    incoming: Incoming | None  # The split that fills the group; None if it owns all keys.
    removal_position: Position = (0, 0)  # Of the members' removal from the source of that split.


class JoinRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    member: Member
    verify_address: bool


class JoinReply(msgspec.Struct, array_like=True, tag=1):
    configuration: Configuration  # Committed, and includes the new member.
    position: Position  # Of `configuration`.


class MemberStatusRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    member_id: MemberId
    is_leaving: bool
    lineage: Lineage


class MemberStatus(enum.IntEnum):
    MEMBER = 0
    IRREPLACEABLE = 1  # A member without which the exchange would have under 3 healthy peers.
    REMOVED = 2  # The member's data is committed elsewhere.
    GROUP_DISSOLVED = 3  # The result of a sweep: other groups own every key.
    # Removed from a group that now lacks a third disk, which this peer can supply by joining anew.
    REMOVED_WITH_FEW_COPIES = 4


class MemberStatusReply(msgspec.Struct, array_like=True, tag=1):
    status: MemberStatus
    lineage: Lineage | None  # As in `RemovalNotice`, like `position`.
    position: Position | None = None
    handoff_failure: str | None = None  # The last error of a handoff while a voter is leaving.


class RemovalNotice(msgspec.Struct, array_like=True):
    """Tells a member that its data is committed elsewhere."""

    group_id: GroupId
    member_id: MemberId | None  # None if the whole group has dissolved.
    next_group_id: GroupId | None = None
    # Of the log that has the removal. None if the sender is not a member of the group.
    lineage: Lineage | None = None
    # The receiver votes for no earlier log. None if the group has ended, or if it is fenced.
    position: Position | None = None


class RecordReply(msgspec.Struct, array_like=True, tag=1):
    record: RangeRecord | None  # As of a moment after the request was sent.


class ClaimRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Asks a range to split, and to hand the upper part to `claimant`, which owns no keys."""

    group_id: GroupId
    generation: int  # Of the record by which the claimant chose the range, like `interval`.
    interval: Interval
    piece_count: Annotated[int, msgspec.Meta(ge=2)]  # The ranges that it should become in the end.
    basis: Literal["rows", "writes"]
    claimant: Participant


class ClaimReply(msgspec.Struct, array_like=True, tag=1):
    is_accepted: bool
    records: tuple[RangeRecord, ...]  # Of the present owners of the requested `interval`.


class StopRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    incarnation: int


class StopNotice(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """The sender has a grant from its previous group, for `duration` more seconds."""

    group_id: GroupId
    incarnation: int
    duration: float


class StopReply(msgspec.Struct, array_like=True, tag=1):
    obstacle: str | None  # None if the sender has a grant.


class CpuReport(msgspec.Struct, array_like=True):
    lag: float  # The mean seconds by which the event loop runs a timer late.
    spare_cpu: float  # Of the host: the rate of `Runtime.get_spare_cpu_time`.


class LocateReply(msgspec.Struct, array_like=True):
    peers: list[PeerInfo]  # The requested peers to which the replier has a link.
    referrals: list[PeerInfo]  # Other peers to ask, so that members with different seeds meet.


OFFER_MEMBERSHIP: Method[OfferRequest, MemberId] = Method(50, OfferRequest, MemberId)
# The same, with the peer's clocks. Needs version 7.
OFFER_TIMED_MEMBERSHIP: Method[OfferRequest, TimedOffer] = Method(189, OfferRequest, TimedOffer)
# Takes the id of a `bootstrap` command. Returns the peer's `--join` addresses, or None while
# another command has reserved it.
RESERVE_FOUNDER: Method[int, list[str] | None] = Method(160, int, list[str] | None)
CREATE_GROUP: Method[FoundRequest, bool] = Method(51, FoundRequest, bool)
# The same, with the rows of `KEEP_SPLIT_ROWS`.
CREATE_FILLED_GROUP: Method[FoundRequest, bool] = Method(174, FoundRequest, bool)
# Either of these two, by its flag, and the receiver's group clock offset. Needs version 7.
CREATE_TIMED_GROUP: Method[tuple[FoundRequest, bool, float], bool] = Method(
    187, tuple[FoundRequest, bool, float], bool
)
JOIN_GROUP: Method[JoinRequest, JoinReply | Redirect] = Method(
    52, JoinRequest, JoinReply | Redirect, may_forward=True
)
GET_MEMBER_STATUS: Method[MemberStatusRequest, MemberStatusReply | Redirect] = Method(
    53, MemberStatusRequest, MemberStatusReply | Redirect
)
NOTIFY_REMOVAL: Method[RemovalNotice, None] = Method(54, RemovalNotice, None)
GET_FRESH_RECORD: Method[GroupId, RecordReply | Redirect] = Method(
    55, GroupId, RecordReply | Redirect, may_forward=True
)
CLAIM_EDGE: Method[ClaimRequest, ClaimReply | Redirect] = Method(
    56, ClaimRequest, ClaimReply | Redirect, may_forward=True
)
REQUEST_STOP: Method[StopRequest, StopReply | Redirect] = Method(
    255, StopRequest, StopReply | Redirect
)
# Since version 7.
TRANSFER_STOP_GRANT: Method[StopNotice, StopReply | Redirect] = Method(
    221, StopNotice, StopReply | Redirect
)
# Whether the receiver can open a new connection to the sender.
DIAL_BACK: Method[None, bool] = Method(66, None, bool)
# Asks a peer to check its links. Any other receiver passes the request on to that peer.
CHECK_LINKS: Method[PeerInfo, None] = Method(75, PeerInfo, None)
MEASURE_CPU: Method[None, CpuReport] = Method(67, None, CpuReport)
LOCATE_PEERS: Method[list[str], LocateReply] = Method(69, list[str], LocateReply)
