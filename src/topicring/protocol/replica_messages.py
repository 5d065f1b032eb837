"""The calls that a coordinator makes to a replica.

A request names keys, never a group: whichever replica the peer holds answers for the keys that it
owns, and states which those are. `timeout` is the number of seconds that the replica may wait.
"""

import enum
import math

import msgspec

from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.model.clocks import ClockReading
from topicring.model.filters import Filter
from topicring.model.query import Query
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.protocol.method import Method

RawHit = tuple[float, bytes, bytes]  # (distance, key, payload)
HITS_DECODER = msgspec.msgpack.Decoder(list[RawHit])


class Redirect(msgspec.Struct, array_like=True, tag=0, gc=False):
    """This peer cannot serve the request, and wrote nothing."""

    records: tuple[RangeRecord, ...]  # What it knows about the requested keys; may be nothing new.
    leader: PeerInfo | None = None  # Set if the request needs the leader of this peer's group.


class LeaseClaim(msgspec.Struct, array_like=True, gc=False):
    """The reply is fresh if its read began before `deadline`. The coordinator must verify that."""

    deadline: float
    reading: ClockReading | None  # The replica's, from after the request arrived.


class SearchRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    vector: bytes  # Canonical little-endian float32.
    k: int
    radius: float  # In the metric's distance, inclusive; infinite if unknown.
    # Not an Interval: they usually equal the replica's own boundaries, and then need no check.
    start: bytes
    end: bytes
    # The `version[:2]` of the record that the coordinator routed by.
    generation: int
    configuration_index: int
    timeout: float
    is_quorum_read: bool = False  # The replica must not use its lease.

    @property
    def interval(self) -> Interval:
        return Interval(self.start, self.end)


class FieldSearchRequest(SearchRequest, gc=False):
    """From protocol version 6 on, which decodes a `SearchRequest` as this too."""

    fields: tuple[str, ...] | None = None  # As in a `Query`.


class ClientSearchRequest(FieldSearchRequest, gc=False):
    """From protocol version 7 on, which decodes the two others as this too."""

    client_id: int = 0  # As in a `SelectRequest`. With 0, the caller counts as the client.


class SearchReply(msgspec.Struct, array_like=True, tag=1, gc=False):
    interval: Interval | None  # The requested keys that `hits` is exact for; None means all.
    hits: list[RawHit]  # Ascending.
    records: tuple[RangeRecord, ...] = ()  # Set if the coordinator's record is outdated.
    lease: LeaseClaim | None = None


class SelectRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Any number of queries, with or without options."""

    interval: Interval
    queries: list[tuple[Query, int]]  # Each has a key of `filters` in place of its own filter.
    filters: dict[int, Filter]
    version: tuple[int, int]  # The `version[:2]` of the record that the coordinator routed by.
    timeout: float
    is_quorum_read: bool = False
    client_id: int = 0  # A short hash of the client's token id or address.


class SelectReply(msgspec.Struct, array_like=True, tag=1):
    interval: Interval  # The requested keys that `hits` is exact for.
    hits: list[bytes]  # For each of the first one or more queries, an encoded list of RawHit.
    records: tuple[RangeRecord, ...] = ()  # Set if the coordinator's record is outdated.
    lease: LeaseClaim | None = None


class ScanRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """List descriptors in key order from `interval.start`, which the replica must own."""

    interval: Interval
    limit: int
    publisher: str | None
    source: str | None
    timeout: float
    is_quorum_read: bool = False
    needs_copies: bool = False  # A write's reply will rest on the answer, which must be on 3 disks.


class NarrowScanRequest(ScanRequest, gc=False):
    """A scan that returns less."""

    keys: bytes | None = None  # In place of the filters. Concatenated, ascending, in `interval`.
    # Each row of the reply has no vector, and its payload's digest in place of the payload.
    returns_digests: bool = False


class LogPosition(msgspec.Struct, array_like=True, frozen=True, gc=False):
    group_id: GroupId
    index: int


class ScanReply(msgspec.Struct, array_like=True, tag=1, gc=False):
    rows: bytes  # An encoded DescriptorBatch: every match with interval.start <= key < end.
    end: bytes
    lease: LeaseClaim | None = None
    position: LogPosition | None = None  # Of the state that was read.


class CountRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Count descriptors from `interval.start`, which the replica must own."""

    interval: Interval
    publisher: str | None  # None for all.
    timeout: float
    is_quorum_read: bool = False


class CountReply(msgspec.Struct, array_like=True, tag=1):
    counts: dict[str, int]  # By publisher, of the keys below `end`.
    end: bytes
    lease: LeaseClaim | None = None


class DeletionCheckRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Ask the owner of `interval.start` which publishers had a deletion in its log."""

    interval: Interval
    since: LogPosition | None  # That of another group stands for index 0. None asks for no names.
    timeout: float
    is_quorum_read: bool = False


class DeletionCheckReply(msgspec.Struct, array_like=True, tag=1):
    end: bytes  # The group owns the requested keys below it.
    position: LogPosition  # Of the applied state.
    publishers: list[str] | None  # None if they are unknown.
    source_ids: list[GroupId]  # The groups from which this one has adopted keys since.
    lease: LeaseClaim | None = None


class MarkerRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Ask which of one publisher's sources may have a marker with a later issue time."""

    prefix: bytes
    digests: bytes  # Concatenated. Each completes `prefix` to the key of a marker.
    issue_time_ms: int
    timeout: float

    @property
    def interval(self) -> Interval:
        key = self.prefix.ljust(KEY_BYTES, b"\0")
        return Interval(key, increment_key(key))

    @property
    def is_quorum_read(self) -> bool:
        """So the coordinator has no lease to verify."""
        return True


class MarkerReply(msgspec.Struct, array_like=True, tag=1):
    keys: bytes  # Concatenated.
    lease: LeaseClaim | None = None


class Landmarks(msgspec.Struct, array_like=True, gc=False):
    """A range's landmarks, and its state when they were computed."""

    group_id: GroupId
    generation: int
    row_count: int
    data: bytes  # See `index.landmarks`.
    # A high percentile of the true radius over the estimate, for queries at the range's own rows.
    radius_factor: float

    def __post_init__(self) -> None:
        if len(self.data) % 4:
            raise ValueError(f"data must hold float32 values, got {len(self.data)} bytes")


class Registration(msgspec.Struct, array_like=True, tag=0, gc=False, forbid_unknown_fields=True):
    request_id: bytes  # A UUIDv7 and its scope: see `model.request_id`.
    rows: bytes  # An encoded DescriptorBatch with strictly ascending keys.


class WriteKind(enum.Enum):
    """Only the first two change a descriptor. The others leave nothing but their records."""

    REGISTRATION = enum.auto()
    DELETION = enum.auto()
    CANCELLATION = enum.auto()  # Stops any copy of its request that has not been applied yet.
    GUARD = enum.auto()  # Records one attempt of a deletion by source, and the key that it keeps.
    MARKER = enum.auto()  # Records that its request deleted a source: see `model.source_markers`.


# The last three kinds are sent and logged as deletions in these names, which no publisher has.
NO_PUBLISHER = ""
GUARD_PREFIX = "#"  # The attempt's id follows.
MARKER_PUBLISHER = "#source"


class Deletion(
    msgspec.Struct, array_like=True, tag=1, omit_defaults=True, gc=False, forbid_unknown_fields=True
):
    request_id: bytes
    keys: bytes  # Concatenated, strictly ascending.
    publisher: str | None  # None for an administrator, who may delete any descriptor.
    cancels_registration: bool = False  # Record it as the registration with `request_id`.

    @property
    def kind(self) -> WriteKind:
        if self.publisher == NO_PUBLISHER:
            return WriteKind.CANCELLATION
        if self.publisher is None or not self.publisher.startswith(GUARD_PREFIX):
            return WriteKind.DELETION
        return WriteKind.MARKER if self.publisher == MARKER_PUBLISHER else WriteKind.GUARD


class RowOutcome(enum.IntEnum):
    APPLIED = 0
    ABSENT = 1
    FORBIDDEN = 2
    CONFLICT = 3  # The request id was used for this key with other content, or was cancelled.
    SUPERSEDED = 4  # The row failed the WriteCondition, and this attempt omitted it. Never stored.


# Bounds the time for which one log entry occupies a connection or the event loop.
MAX_WRITE_BYTES = 256 << 10
# The limit of `WriteRequest.batching_period`.
MAX_BATCHING_PERIOD = 1.0
MAX_DELETED_KEYS = 1024  # Each takes several cache misses.


class WriteCondition(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    unchanged_since: LogPosition | None  # Omit the keys that a later entry may have changed.
    is_ordered_by_issue_time: bool  # Omit the rows that would undo a request with a later id.
    # Omit those of these concatenated keys that are absent: a later request deleted their source.
    withdrawn_keys: bytes = b""


class WriteRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """A write for the leader. It is redirected as a whole unless the group owns every key."""

    write: Registration | Deletion  # At most MAX_WRITE_BYTES of rows or keys.
    timeout: float
    may_relay: bool = False  # A follower passes the write to its leader instead of redirecting.
    batching_period: float = 0.0  # Positive for a bulk write, which may wait this long for others.
    # By the leader's wall clock. `timeout` cannot count the time that the request spends in the
    # network, or in the socket buffer of a paused relay or leader.
    start_deadline: float = math.inf
    condition: WriteCondition | None = None
    token: str = ""  # The client's. It enters no log.
    entry_peer: str = ""  # The coordinator's name, since the sender may be a relay.

    @property
    def hold_duration(self) -> float:
        """How long a healthy leader may hold it. Probing the links meanwhile would wake them."""
        return min(self.batching_period, MAX_BATCHING_PERIOD)


class WriteReply(msgspec.Struct, array_like=True, tag=1, gc=False):
    outcomes: bytes  # One RowOutcome for each row, in key order.
    wall_time: float = math.inf  # As in DeadlinePassed.


class DeadlinePassed(msgspec.Struct, array_like=True, tag=2, gc=False):
    """Nothing was written. If the coordinator is still waiting, the two wall clocks differ."""

    wall_time: float


# The message of the only `OverloadedError` after which a coordinator makes no further attempt. An
# error code of its own would be an unknown outcome to release 0.6.0.
CONGESTION_MESSAGE = "the range gets more writes than it can commit before this one's deadline"

WriteResult = WriteReply | DeadlinePassed | Redirect

SEARCH: Method[SearchRequest, SearchReply | Redirect] = Method(
    20, ClientSearchRequest, SearchReply | Redirect, may_forward=True
)
# Its reply has b"" for a query that must wait for a pending write.
SELECT_OR_SKIP: Method[SelectRequest, SelectReply | Redirect] = Method(
    110, SelectRequest, SelectReply | Redirect, may_forward=True
)
SCAN: Method[ScanRequest, ScanReply | Redirect] = Method(
    21, ScanRequest, ScanReply | Redirect, may_forward=True
)
NARROW_SCAN: Method[ScanRequest, ScanReply | Redirect] = Method(
    190, NarrowScanRequest, ScanReply | Redirect, may_forward=True
)
# UnavailableError, OverloadedError, RequestExpiredError, ClockSkewError, TooLargeError,
# InsufficientStorageError, UnauthenticatedError and ForbiddenError mean that this attempt wrote
# nothing. After any other error from the handler, the outcome is unknown.
AUTHORIZED_WRITE: Method[WriteRequest, WriteResult] = Method(
    250, WriteRequest, WriteResult, may_forward=True, ends_on_stall=True
)
# Only a relay of protocol version 6 sends it.
AUTHORIZED_BULK_WRITE: Method[WriteRequest, WriteResult] = Method(
    251, WriteRequest, WriteResult, is_bulk=True, ends_on_stall=True
)
# None if the peer is in no group, or its voters' clocks contradict its own.
READ_CLOCK: Method[None, ClockReading | None] = Method(
    23, None, ClockReading | None, may_forward=True, has_priority=True
)
GET_LANDMARKS: Method[GroupId, Landmarks] = Method(24, GroupId, Landmarks, may_forward=True)
COUNT_ROWS: Method[CountRequest, CountReply | Redirect] = Method(
    34, CountRequest, CountReply | Redirect, may_forward=True
)
CHECK_DELETIONS: Method[DeletionCheckRequest, DeletionCheckReply | Redirect] = Method(
    104, DeletionCheckRequest, DeletionCheckReply | Redirect, may_forward=True
)
LIST_MARKERS: Method[MarkerRequest, MarkerReply | Redirect] = Method(
    102, MarkerRequest, MarkerReply | Redirect, may_forward=True, ends_on_stall=True
)


# Whether the receiver is a member of the group, and caught up with a recently confirmed leader.
# Membership answers it, but `revoke` calls it too, and must not load that package's kernels.
IS_CURRENT: Method[GroupId, bool] = Method(68, GroupId, bool, may_forward=True)
