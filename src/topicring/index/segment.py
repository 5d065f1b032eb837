"""A segment: rows sorted by key, immutable except that a row can be marked as deleted."""

from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.index.columns import (
    DELETED,
    KEY_WORDS,
    Bytes,
    Columns,
    Rows,
    append_columns,
    compute_column_offsets,
    create_columns,
    create_columns_list,
)
from topicring.index.keys import find_boundary_row
from topicring.index.memory import allocate_memory
from topicring.index.rows import read_rows, write_rows
from topicring.index.search.searcher import SearchSegment
from topicring.index.search.structure import build_structure, compute_structure_bytes
from topicring.model.batch import DescriptorBatch
from topicring.model.filters import IndexKey
from topicring.model.keys import Keys
from topicring.model.vectors import Vectors

_EXPORT_ROWS = 4096


def count_fixed_bytes(dimensions: int) -> int:
    """Return the encoded size of a row without its payload: a key, a vector and an offset."""
    return KEY_BYTES + 4 * dimensions + 4


class BatchColumns(NamedTuple):
    """The columns of a batch, as read-only arrays."""

    keys: Keys
    vectors: Vectors
    offsets: NDArray[np.uint32]
    payloads: Bytes

    @classmethod
    def view_batch(cls, batch: DescriptorBatch) -> "BatchColumns":
        payloads = np.frombuffer(batch.payloads, np.uint8)
        return cls(batch.keys, batch.vectors, batch.offsets, payloads)

    def move_off_heap(self) -> "BatchColumns":
        """Return a copy in one allocation, which returns to the operating system when freed."""
        originals: list[NDArray[Any]] = [self.keys, self.vectors, self.offsets, self.payloads]
        columns = [column.ravel().view(np.uint8) for column in originals]
        memory = np.concatenate(columns, out=allocate_memory(sum(map(len, columns))))
        memory.flags.writeable = False
        copies = np.split(memory, np.cumsum(list(map(len, columns[:-1]))))
        pairs = zip(copies, originals, strict=True)
        return BatchColumns(*(copy.view(old.dtype).reshape(old.shape) for copy, old in pairs))


class Segment:
    __slots__ = (
        "_dense_bytes",
        "_live_count",
        "_record_bytes",
        "columns",
        "dimensions",
        "field_indexes",
        "missing_fields",
        "payload_bytes",
        "search_segment",
        "states",
        "unindexed_work",
    )

    def __init__(self, row_count: int, dimensions: int, payload_bytes: int) -> None:
        """Allocate a segment. The caller writes its rows and then calls `build_tree`."""
        structure_bytes = compute_structure_bytes(row_count, dimensions)
        offsets = compute_column_offsets(row_count, dimensions, payload_bytes, structure_bytes)
        memory = allocate_memory(offsets.item(-1), offsets.item(-2), is_temporary=True)
        self.dimensions = dimensions
        self.field_indexes: dict[IndexKey, Any] = {}  # See `index.field_index`.
        # The work of the searches that lacked an index, and the fields that the last one lacked.
        self.unindexed_work = 0
        self.missing_fields: tuple[IndexKey, ...] = ()
        self.payload_bytes = payload_bytes  # Uncompressed, deleted rows included.
        self.states: Bytes = np.zeros(row_count, np.uint8)
        self._live_count = np.array([row_count], np.int64)
        self._dense_bytes = offsets.item(-2)
        # A view of the last record offset, which is set once the rows are written.
        self._record_bytes = memory[offsets[-3] : offsets[-2]].view(np.uint32)[row_count:][:1]
        self.columns = create_columns(memory, offsets, dimensions, self.states, self._live_count)
        keys = np.ndarray((row_count, KEY_WORDS), np.uint64, memory, offsets.item(2))
        vectors = np.ndarray((row_count, dimensions), np.float32, memory, offsets.item(1))
        keys.flags.writeable = vectors.flags.writeable = False
        self.search_segment = SearchSegment(memory[:structure_bytes], keys, vectors, self.states)

    @classmethod
    def from_parts(cls, parts: deque[BatchColumns], bounds: tuple[float, float]) -> "Segment":
        """Consume `parts`, whose keys ascend. Each is freed as soon as it has been copied."""
        row_count = sum(len(part.keys) for part in parts)
        payload_bytes = sum(len(part.payloads) for part in parts)
        segment, first_row = cls(row_count, parts[0].vectors.shape[1], payload_bytes), 0
        while parts:
            write_rows(segment.columns, first_row, *parts[0], bounds)
            first_row += len(parts.popleft().keys)
        segment.build_tree()
        return segment

    def build_tree(self) -> None:
        build_structure(self.search_segment.vectors, self.search_segment.structure)

    @property
    def live_count(self) -> int:
        return self._live_count.item()

    def estimate_live_bytes(self) -> tuple[int, int]:
        """Return the live rows' size when encoded, and in memory, if they are of average size."""
        row_count, live_count = len(self.states), self.live_count
        encoded_bytes = row_count * count_fixed_bytes(self.dimensions) + self.payload_bytes
        memory_bytes = self._dense_bytes + self._record_bytes.item()
        return encoded_bytes * live_count // row_count, memory_bytes * live_count // row_count

    def update_live_count(self) -> None:
        self._live_count[0] = np.count_nonzero(self.states)

    def find_span(self, interval: Interval) -> slice:
        """Return the rows whose keys are in `interval`."""
        return slice(
            find_boundary_row(self.search_segment.keys, interval.start),
            find_boundary_row(self.search_segment.keys, interval.end),
        )

    def count_rows(self, interval: Interval) -> int:
        states = self.states[self.find_span(interval)]
        return self.live_count if len(states) == len(self.states) else int(np.count_nonzero(states))

    def delete_interval(self, interval: Interval) -> None:
        self._live_count[0] -= self.count_rows(interval)
        self.states[self.find_span(interval)] = DELETED

    def read_rows(self, rows: Rows) -> DescriptorBatch:
        keys = np.empty((len(rows), KEY_BYTES), np.uint8)
        vectors = np.empty((len(rows), self.dimensions), np.float32)
        offsets = np.empty(len(rows) + 1, np.uint32)
        payloads = read_rows(self.columns, rows, keys.view(np.uint64), vectors, offsets)
        return DescriptorBatch.from_arrays(keys, vectors, offsets, payloads.tobytes())

    def export_batches(self, states: Bytes, max_bytes: int) -> Iterator[DescriptorBatch]:
        """Yield the rows that are live in `states`, an earlier copy of this segment's states."""
        mean_row_bytes = count_fixed_bytes(self.dimensions) + self.payload_bytes // len(states)
        step = max(1, min(_EXPORT_ROWS, max_bytes * 7 // 8 // mean_row_bytes))
        for start in range(0, len(states), step):
            rows = start + np.flatnonzero(states[start : start + step])
            yield from self.read_rows(rows).split(max_bytes)


def list_columns(segments: Iterable[Segment]) -> list[Columns]:
    """Return the segments' columns as a typed list, for use by kernels only."""
    columns = create_columns_list()
    for segment in segments:
        append_columns(columns, segment.columns)
    return columns
