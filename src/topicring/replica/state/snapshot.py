"""A range's state as a checkpoint, and as the stream of chunks that release 0.5 reads and writes.

Both start with a header. In the stream, the deduplication records follow it, and then the rows. In
a checkpoint, the history's chunks and files come first, and then the table's.
"""

import copy
import itertools
from collections.abc import Iterable, Iterator

import msgspec

from topicring.curve.interval import Interval
from topicring.index.capture import TableCapture
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest
from topicring.protocol.request_records import TimeSpan, group_records
from topicring.protocol.steps import Incoming, Outgoing
from topicring.replica.state.history import RequestHistory
from topicring.replica.state.range_state import RangeState
from topicring.storage.files import Content, FileStore

_HISTORY_CHUNK_BYTES = 1 << 20


class _Header(msgspec.Struct):
    interval: Interval | None
    generation: int
    outgoing: Outgoing | None
    incoming: Incoming | None
    request_floor: bytes
    request_count: int
    evicted_spans: tuple[TimeSpan, ...] = ()
    written_generation: int | None = None  # Only release 0.5 sets it.
    recovery_floor: bytes = b""  # Release 0.4 leaves it out.
    last_write_index: int = 0
    history_counts: tuple[int, int] | None = None  # Of its chunks and files. None in a stream.


class RangeCapture:
    """Creating it is cheap. Any thread may then call its methods, which block."""

    def __init__(self, state: RangeState, table: TableCapture | None = None) -> None:
        """`table` takes the place of the rows of `state`."""
        self._history = state.history.capture()
        self._table = table or state.table.capture()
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
        )

    def persist(self, store: FileStore) -> Content:
        history, table = self._history.persist(store), self._table.persist(store)
        chunks = list(history.chunks)
        counts = len(chunks), len(history.files)
        header = msgspec.msgpack.encode(
            msgspec.structs.replace(self._header, history_counts=counts)
        )
        return Content([header, *chunks, *table.chunks], [*history.files, *table.files])

    def export_chunks(self) -> Iterator[bytes]:
        yield msgspec.msgpack.encode(self._header)
        for records in group_records(self._history.export_records(), _HISTORY_CHUNK_BYTES):
            yield msgspec.msgpack.encode(records)
        yield from self._table.export_batches()


def read_ownership(manifest: Manifest, chunks: Iterable[bytes]) -> RangeState:
    """Return a state with only the ownership and the handoffs of a checkpoint or a stream."""
    return _read_header(manifest, iter(chunks))[0]


def open_state(manifest: Manifest, content: Content, store: FileStore | None) -> RangeState:
    """Return the state of a checkpoint or a stream. It blocks, and raises `CorruptDataError`.

    The payloads of a stream go to `store` as they are read, or else stay in memory.
    """
    chunks = iter(content.chunks)
    state, header = _read_header(manifest, chunks)
    if header is None:
        return state
    if header.history_counts is not None:
        chunk_count, file_count = header.history_counts
        history_chunks = list(itertools.islice(chunks, chunk_count))
        state.history = RequestHistory.open(Content(history_chunks, content.files[:file_count]))
        state.table = DescriptorTable.open(manifest, Content(chunks, content.files[file_count:]))
    state.history.raise_floor(max(header.recovery_floor, header.request_floor))
    state.history.lower_floor(header.request_floor)
    state.history.add_evicted_spans(header.evicted_spans)
    if header.history_counts is None:
        while state.history.request_count < header.request_count:
            records = msgspec.msgpack.decode(next(chunks, b""), type=dict[bytes, bytes])
            state.history.import_records(records)
        state.table = DescriptorTable.from_batches(manifest, chunks, store)
    return state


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
    state.last_write_index = header.last_write_index
    return state, header
