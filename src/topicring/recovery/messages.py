"""The calls between the peer that runs a recovery and all other peers."""

import msgspec

from topicring.curve.interval import Interval
from topicring.fencing.fence import Fence
from topicring.model.ring import GroupId, PeerInfo
from topicring.protocol.commands import Takeover
from topicring.protocol.method import Method
from topicring.protocol.raft_state import (
    Configuration,
    DiskTrust,
    Lineage,
    Tombstone,
    WatermarkEvidence,
)
from topicring.protocol.steps import Incoming, Outgoing
from topicring.storage.disk import Identity


class StateSummary(msgspec.Struct, array_like=True):
    interval: Interval | None
    generation: int
    outgoing: Outgoing | None
    incoming: Incoming | None
    row_count: int
    last_write_time: float | None  # The highest issue time of a recorded request.
    is_written: bool = True  # As in `CopyVersion`.
    # The row counts of the last requests that an inspected log knows as committed, by request key.
    committed_requests: dict[bytes, int] = {}
    # Of an inspected log: the keys that it has not written since the fence of that generation.
    unwritten_intervals: list[tuple[int, Interval]] = []
    # Of an inspected log: its unreadable rows, and the logged ones that its replay has to omit.
    damaged_row_count: int = 0
    has_lost_records: bool = False  # Some of its deduplication records are unreadable.
    last_write_index: int = 0  # Of an inspected log. 0 if unknown, or if there is none.


class MemberReport(msgspec.Struct, array_like=True):
    identity: Identity
    peer: PeerInfo
    last_position: tuple[int, int]
    lost_position: tuple[int, int]
    configuration: Configuration  # The latest one.
    lineage: Lineage
    has_leader: bool
    is_fenced: bool
    confirmed_state: StateSummary | None  # Set by a leader whose majority has confirmed it.
    is_suspended: bool = False  # It has not passed its `FenceCheck`.
    published_index: int = 0  # Of the configuration in its newest range record of the group.
    has_rival_fork: bool = False  # It is closed until a recovery chooses between two histories.
    is_diverged: bool = False  # It is quarantined as `CopyOrigin.DIVERGED`.
    disk_trust: DiskTrust = DiskTrust.CONTINUED  # As in `Vote`.
    discarded_position: tuple[int, int] = (0, 0)  # As in `HardState`.
    dropped_position: tuple[int, int] = (0, 0)  # As in `EntryLog`.
    has_clock_dispute: bool = False  # Its vote may not count until an operator confirms its disk.


class SurveyRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    fences: list[Fence]
    # If set, the receiver promises to refuse the takeovers of any other recovery.
    generation: int | None


class SurveyReply(msgspec.Struct, array_like=True):
    peer: PeerInfo
    member: MemberReport | None
    known_peers: list[PeerInfo]  # Its group, handoff partner, ring neighbours and links.
    fences: list[Fence]
    highest_generation: int
    wall_time: float
    # Limit its votes in groups of which it has no copy. None if it cannot read its disk.
    tombstones: dict[GroupId, Tombstone] | None
    quarantined: list[MemberReport] = []  # The copies that it has given up, oldest first.
    watermarks: dict[GroupId, WatermarkEvidence] = {}
    lacks_capacity: bool = False  # It is in no group, because no range fits its disk or memory.

    def list_reports(self) -> list[MemberReport]:
        """Return all copies of the peer, oldest first."""
        return [*self.quarantined, *filter(None, [self.member])]


class TakeoverRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    fence: Fence
    takeover: Takeover
    identity: Identity | None  # The receiver's membership at the survey.


class Import(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Keys whose best copy is on another peer than their new owner."""

    peer: PeerInfo
    identity: Identity
    interval: Interval


class ImportRequest(TakeoverRequest):
    """A takeover that needs more than the receiver's replica."""

    copy_identity: Identity | None  # Of the receiver's own copy, which may be quarantined.
    own_interval: Interval  # What it takes from that copy.
    imports: list[Import]  # Each extends the interval further.


class ChunkRequest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    identity: Identity
    interval: Interval
    index: int


class RequestSearch(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    identity: Identity
    samples: list[dict[bytes, int]]  # The `committed_requests` of other logs of its group.


class LossReport(msgspec.Struct, array_like=True):
    row_count: int  # Those that a takeover would delete or omit.
    checked_names: list[str]  # The peers that have none of them.
    keys: bytes = b""  # As in `RowLoss`.


SURVEY_PEER: Method[SurveyRequest, SurveyReply] = Method(61, SurveyRequest, SurveyReply)
# Omits a quarantined copy with a read error, instead of failing. Needs protocol version 7.
SURVEY_READABLE_COPIES: Method[SurveyRequest, SurveyReply] = Method(181, SurveyRequest, SurveyReply)
# Returns the state that results from applying the member's whole log.
INSPECT_COPY: Method[Identity, StateSummary] = Method(62, Identity, StateSummary)
TAKE_OVER: Method[TakeoverRequest, bool] = Method(63, TakeoverRequest, bool)
TAKE_OVER_IMPORTS: Method[ImportRequest, bool] = Method(80, ImportRequest, bool)
# Returns a snapshot's chunks, and then None.
FETCH_CHUNK: Method[ChunkRequest, bytes | None] = Method(
    81, ChunkRequest, bytes | None, is_bulk=True
)
# Returns for each sample whether the member's whole log lacks one of its requests.
FIND_MISSING_REQUESTS: Method[RequestSearch, list[bool]] = Method(83, RequestSearch, list[bool])
# Takes concatenated keys. Returns a batch of their readable rows for each copy on the receiver.
# Needs protocol version 7.
FETCH_COPY_ROWS: Method[bytes, list[bytes]] = Method(84, bytes, list[bytes], is_bulk=True)
# Tries to repair a damaged copy from these peers, and changes nothing. Needs protocol version 7.
COUNT_LOST_ROWS: Method[tuple[Identity, list[PeerInfo]], LossReport] = Method(
    180, tuple[Identity, list[PeerInfo]], LossReport
)
