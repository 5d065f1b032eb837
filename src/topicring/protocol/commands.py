"""The commands in a group's log: writes, handoff steps, takeovers, evictions and row checks."""

from collections.abc import Sequence

import msgspec
import numpy as np

from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.model.batch import DescriptorBatch, compute_payload_digests
from topicring.model.errors import TopicringError
from topicring.model.keys import Indices, count_keys, decode_keys
from topicring.model.request_id import ADMINISTRATOR_SCOPE, REQUEST_ID_BYTES
from topicring.model.ring import GroupId
from topicring.protocol.compression import decompress_command
from topicring.protocol.raft_state import ANNOTATION_PREFIX
from topicring.protocol.replica_messages import Deletion, Registration, WriteKind
from topicring.protocol.request_records import SCOPE_OFFSET, compute_deletion_digest
from topicring.protocol.steps import SourceStep, TargetStep


class Takeover(msgspec.Struct, array_like=True, tag=30, forbid_unknown_fields=True):
    """Part of a recovery: sets the group's interval, and ends its handoff with a dead group."""

    previous_generation: int
    generation: int
    interval: Interval
    dead_ids: tuple[GroupId, ...]
    request_floor: bytes


class FloorCorrection(msgspec.Struct, array_like=True, tag=38, forbid_unknown_fields=True):
    """Lowers a `Takeover.request_floor`. Only leaders up to release 0.5 have logged it."""

    request_floor: bytes


class Eviction(msgspec.Struct, array_like=True, tag=39, forbid_unknown_fields=True):
    """Evicts some of the deduplication records that were issued up to this time.

    Above the hard limits it also evicts later ones, as a bare Registration or Deletion does. All
    three occur only in the logs of earlier releases.
    """

    last_issue_time_ms: int


class StrictEviction(Eviction, tag=61):
    """Evicts no later record, whatever the size of the history."""


class FullEviction(Eviction, tag=104):
    """Also evicts below the soft limits, and no later record. From protocol version 7 on."""


class TimedWrite(msgspec.Struct, array_like=True, tag=60, gc=False, forbid_unknown_fields=True):
    """A write that may evict only records up to a time that the leader chose."""

    write: Registration | Deletion
    last_issue_time_ms: int


class AttributedWrite(TimedWrite, tag=100, gc=False):
    """From protocol version 6 on."""

    entry_peer: str  # Only for diagnosis: no member acts on it.


class DictionaryChange(msgspec.Struct, array_like=True, tag=62, forbid_unknown_fields=True):
    """Sets the dictionary of the sealed payloads in later commands. From protocol version 6."""

    data: bytes
    ratio: float


class RowHash(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    release: str  # Only hashes of one release are comparable.
    digest: bytes


class RowCheck(msgspec.Struct, array_like=True, tag=101, forbid_unknown_fields=True):
    """Each member hashes its rows as of this entry: see `replica.verification`."""

    id: int  # Random, because a fork of the log reuses the index.


class RowVerdict(msgspec.Struct, array_like=True, tag=102, forbid_unknown_fields=True):
    check_id: int
    majority_hash: RowHash


class StopGrant(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    name: str
    incarnation: int  # Of the process that may stop.
    expiry: float  # On the median of the voters' wall clocks.


class StopGrants(msgspec.Struct, array_like=True, tag=103, forbid_unknown_fields=True):
    """Replaces all earlier grants: see `membership.stop_grants`. From protocol version 6 on."""

    grants: tuple[StopGrant, ...]


Annotation = RowCheck | RowVerdict | StopGrants  # A log that lacks these has lost no data.


class MergedRequest(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """One request's share of a `MergedWrite`. The other fields are as in `Write`."""

    request_key: bytes
    positions: list[int]  # Of its rows, ascending.
    digests: bytes
    publisher: str | None
    entry_peer: str

    def gather_keys(self, keys: bytes) -> bytes:
        return b"".join([keys[row * KEY_BYTES : (row + 1) * KEY_BYTES] for row in self.positions])


class MergedWrite(TimedWrite, tag=63, gc=False):
    """Registrations, or deletions, of which no two share a key. From protocol version 6 on.

    `write` has all their rows, the latest request id, and no publisher.
    """

    requests: list[MergedRequest]


# These change neither rows nor ownership, so only later writes need their commit.
HistoryCommand = (
    Eviction | StrictEviction | FullEviction | FloorCorrection | DictionaryChange | Annotation
)
_Control = SourceStep | TargetStep | Takeover | HistoryCommand
Command = Registration | Deletion | _Control | TimedWrite | AttributedWrite | MergedWrite

_decoder: msgspec.msgpack.Decoder[Command] = msgspec.msgpack.Decoder(Command)


class Write(msgspec.Struct, gc=False):
    """A registration or a deletion, decoded once for readers and for the state machine."""

    # The request id, the kind of write and the scope. One id used for both kinds is two requests.
    request_key: bytes
    keys: bytes  # Concatenated, ascending.
    row_count: int
    kind: WriteKind
    rows: DescriptorBatch | None = None  # Of a registration.
    publisher: str | None = None  # As in Deletion.
    is_scope_unknown: bool = False  # It has passed through a peer of protocol version 4.
    last_issue_time_ms: int | None = None  # As in TimedWrite.
    _digests: bytes = b""
    requests: Sequence[MergedRequest] = ()  # Of a MergedWrite.

    @property
    def scope(self) -> bytes:
        """The publisher's name. It is empty for an administrator, or if it is unknown."""
        return self.request_key[SCOPE_OFFSET:]

    @property
    def changes_keys(self) -> bool:
        """Whether a deletion by source that has listed the keys earlier must spare them."""
        return self.rows is not None or self.kind is WriteKind.GUARD

    def is_within(self, interval: Interval | None) -> bool:
        return (
            interval is not None
            and interval.start <= self.keys[:KEY_BYTES]
            and self.keys[-KEY_BYTES:] < interval.end
        )

    def get_digests(self) -> bytes:
        """Return a digest of all that the write says about each key, other than the key."""
        if not self._digests:
            self._digests = (
                compute_deletion_digest(self.publisher) * self.row_count
                if self.rows is None
                else compute_payload_digests(self.rows)
            )
        return self._digests

    def take(self, indices: Indices) -> "Write":
        keys = decode_keys(self.keys)[indices].tobytes()
        rows = None if self.rows is None else self.rows.take(indices)
        return msgspec.structs.replace(
            self, keys=keys, row_count=len(indices), rows=rows, _digests=b""
        )

    def split_requests(self) -> list["Write"]:
        """Return the write of each request, as its own entry would have had it."""
        writes = []
        for request in self.requests:
            write = self.take(np.array(request.positions, np.intp))
            write.request_key, write.publisher = request.request_key, request.publisher
            write.requests, write._digests = (), request.digests
            writes.append(write)
        return writes or [self]

    def list_request_keys(self) -> list[bytes]:
        return [request.request_key for request in self.requests] or [self.request_key]

    def get_span(self) -> Interval:
        return Interval(self.keys[:KEY_BYTES], increment_key(self.keys[-KEY_BYTES:]))


DecodedCommand = Write | _Control


def decode_write(write: Registration | Deletion, dimensions: int) -> Write:
    if isinstance(write, Deletion):
        letter = b"r" if write.cancels_registration else b"d"
        kind, keys, rows, publisher = write.kind, write.keys, None, write.publisher
    else:
        rows = DescriptorBatch.decode(write.rows, dimensions)
        letter, kind, keys, publisher = b"r", WriteKind.REGISTRATION, rows.key_data, None
    request_id, scope = write.request_id[:REQUEST_ID_BYTES], write.request_id[REQUEST_ID_BYTES:]
    request_key = request_id + letter + (b"" if scope == ADMINISTRATOR_SCOPE else scope)
    return Write(request_key, keys, count_keys(keys), kind, rows, publisher, not scope)


def decode_command(data: bytes, dimensions: int) -> DecodedCommand:
    try:
        command = _decoder.decode(decompress_command(data).removeprefix(ANNOTATION_PREFIX))
    except msgspec.ValidationError as error:
        # Skipping it would fork the state. The peer exits, and keeps its data.
        raise TopicringError(
            f"the group's log has a command of a later release ({error}): upgrade topicring"
        ) from error
    if isinstance(command, TimedWrite):
        write = decode_write(command.write, dimensions)
        write.last_issue_time_ms = command.last_issue_time_ms
        if type(command) is MergedWrite:
            write.requests = command.requests
        return write
    if isinstance(command, (Registration, Deletion)):
        return decode_write(command, dimensions)
    return command


def encode_command(command: Command) -> bytes:
    data = msgspec.msgpack.encode(command)
    return ANNOTATION_PREFIX + data if isinstance(command, Annotation) else data
