"""A range's state as a checkpoint, and as a stream of chunks.

The stream is the copy from a source without space for files, and the snapshot of formats 1 to 3.
Both start with a header. In the stream, the deduplication records follow it, and then the rows. In
a checkpoint, the history's chunks and files come first, and then the table's.
"""

import copy
import itertools
from collections.abc import Iterable, Iterator, Sequence

import msgspec

from topicring.curve.interval import Interval
from topicring.index.capture import SharedSegments, TableCapture, map_segment_files
from topicring.index.compression import load_dictionary
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest
from topicring.protocol.commands import StopGrant
from topicring.protocol.request_records import TimeSpan, group_records
from topicring.protocol.steps import Incoming, Outgoing
from topicring.replica.state.history import RequestHistory
from topicring.replica.state.range_state import RangeState
from topicring.storage.errors import DiskFailedError
from topicring.storage.files import Content, FileStore, StoredFile

_HISTORY_CHUNK_BYTES = 1 << 20
_MAX_BUFFERED_BYTES = 64 << 20


class _Header(msgspec.Struct):
    interval: Interval | None
    generation: int
    outgoing: Outgoing | None
    incoming: Incoming | None
    request_floor: bytes
    request_count: int
    evicted_spans: tuple[TimeSpan, ...] = ()
    recovery_floor: bytes = b""  # Release 0.4 leaves it out.
    last_write_index: int = 0
    history_counts: tuple[int, int] | None = None  # Of its chunks and files. None in a stream.
    dictionary: tuple[bytes, float] | None = None
    stop_grants: tuple[StopGrant, ...] = ()


class RangeCapture:
    """Creating it is cheap. Any thread may then call its methods, which block."""

    def __init__(self, state: RangeState, table: TableCapture | None = None) -> None:
        """`table` takes the place of the rows of `state`."""
        self._history = state.history.capture()
        self._table = table or state.table.capture()
        dictionary = state.dictionary
        self._header = _Header(
            state.interval,
            state.generation,
            copy.deepcopy(state.outgoing),  # Later steps change these two.
            copy.deepcopy(state.incoming),
            state.history.floor,
            self._history.request_count,
            state.history.evicted_spans,
            recovery_floor=state.history.recovery_floor,
            last_write_index=state.last_write_index,
            stop_grants=state.stop_grants,
            dictionary=(dictionary.data, dictionary.ratio) if dictionary else None,
        )

    def persist(self, store: FileStore) -> Content:
        history, table = self._history.persist(store), self._table.persist(store)
        chunks = list(history.chunks)
        counts = len(chunks), len(history.files)
        header = msgspec.msgpack.encode(
            msgspec.structs.replace(self._header, history_counts=counts)
        )
        return Content([header, *chunks, *table.chunks], [*history.files, *table.files])

    def get_shared_segments(self) -> SharedSegments:
        """Return the segments that `persist` has given a file."""
        return map_segment_files(span.segment for span in self._table.spans)

    def export_chunks(self) -> Iterator[bytes]:
        yield msgspec.msgpack.encode(self._header)
        for records in group_records(self._history.export_records(), _HISTORY_CHUNK_BYTES):
            yield msgspec.msgpack.encode(records)
        yield from self._table.export_batches()


def read_ownership(manifest: Manifest, chunks: Iterable[bytes]) -> RangeState:
    """Return a state with only the ownership and the handoffs of a checkpoint or a stream."""
    return _read_header(manifest, iter(chunks))[0]


def split_content(content: Content) -> tuple[Content, Content] | None:
    """Return the history's and the table's part of a checkpoint; None for a stream. It blocks."""
    chunks = iter(content.chunks)
    first = next(chunks, None)
    counts = msgspec.msgpack.decode(first, type=_Header).history_counts if first else None
    return _split_parts(chunks, content.files, *counts) if counts else None


def list_segment_files(content: Content) -> Sequence[StoredFile]:
    """Return the files of a checkpoint that hold rows. It blocks."""
    if (parts := split_content(content)) is None:
        return ()
    _, table = parts
    return table.files[: len(list(table.chunks))]


def open_state(
    manifest: Manifest,
    content: Content,
    store: FileStore | None,
    lost_requests: set[bytes] | None = None,
    *,
    shared: SharedSegments | None = None,
    has_rows: bool = True,
) -> RangeState:
    """Return the state of a checkpoint or a stream. It blocks, and raises `CorruptDataError`.

    The payloads of a stream go to `store` as they are read, or else stay in memory.
    `RequestHistory.open` describes `lost_requests`. Unless it `has_rows`, the table stays empty.
    """
    chunks = iter(content.chunks)
    state, header = _read_header(manifest, chunks)
    if header is None:
        return state
    if header.history_counts is None:
        while state.history.request_count < header.request_count:
            _import_records(state, next(chunks, b""))
        if has_rows:
            state.table = DescriptorTable.from_batches(manifest, chunks, store)
    else:
        history_content, table_content = _split_parts(chunks, content.files, *header.history_counts)
        state.history = RequestHistory.open(history_content, lost_requests)
        _restore_floors(state, header)
        if has_rows:
            state.table = DescriptorTable.open(manifest, table_content, shared)
    return state


class StreamDecoder:
    """Like `open_state`, for a stream that arrives one chunk at a time. Its methods block."""

    def __init__(self, manifest: Manifest, store: FileStore) -> None:
        self._state = RangeState(manifest)
        self._store = store
        self._header: _Header | None = None
        self._batches: list[bytes] = []

    def add_chunk(self, chunk: bytes) -> None:
        if self._header is None:
            self._state, self._header = _read_header(self._state.manifest, iter([chunk]))
        elif self._state.history.request_count < self._header.request_count:
            _import_records(self._state, chunk)
        else:
            self._batches.append(chunk)
            if sum(map(len, self._batches)) >= _MAX_BUFFERED_BYTES:
                self._flush_batches()

    def finish(self) -> RangeState:
        self._flush_batches()
        return self._state

    def _flush_batches(self) -> None:
        manifest, batches, self._batches = self._state.manifest, self._batches, []
        try:
            table = DescriptorTable.from_batches(manifest, batches, self._store)
        except DiskFailedError:  # The payloads may still fit in memory.
            table = DescriptorTable.from_batches(manifest, batches)
        self._state.table.upsert_table(table)


def convert_stream(manifest: Manifest, chunks: Iterable[bytes], store: FileStore) -> Content:
    """Return the checkpoint of a stream. The empty stream of a new learner stays empty."""
    if (first := next(chunks := iter(chunks), None)) is None:
        return Content(())
    state = open_state(manifest, Content(itertools.chain([first], chunks)), store)
    return RangeCapture(state).persist(store)


def _read_header(manifest: Manifest, chunks: Iterator[bytes]) -> tuple[RangeState, _Header | None]:
    state = RangeState(manifest)
    if (first := next(chunks, None)) is None:
        return state, None
    header = msgspec.msgpack.decode(first, type=_Header)
    state.interval, state.generation = header.interval, header.generation
    state.outgoing, state.incoming = header.outgoing, header.incoming
    state.last_write_index, state.stop_grants = header.last_write_index, header.stop_grants
    state.dictionary = load_dictionary(*header.dictionary) if header.dictionary else None
    _restore_floors(state, header)
    return state, header


def _split_parts(
    chunks: Iterator[bytes], files: Sequence[StoredFile], chunk_count: int, file_count: int
) -> tuple[Content, Content]:
    history_chunks = list(itertools.islice(chunks, chunk_count))
    return Content(history_chunks, files[:file_count]), Content(chunks, files[file_count:])


def _restore_floors(state: RangeState, header: _Header) -> None:
    state.history.raise_floor(max(header.recovery_floor, header.request_floor))
    state.history.lower_floor(header.request_floor)
    state.history.add_evicted_spans(header.evicted_spans)


def _import_records(state: RangeState, chunk: bytes) -> None:
    state.history.import_records(msgspec.msgpack.decode(chunk, type=dict[bytes, bytes]))
