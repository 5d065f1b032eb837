"""A segment: rows sorted by key, immutable except that a row can be marked as deleted."""

import contextlib
import mmap
from collections.abc import Iterable, Iterator

import numpy as np

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.index.columns import (
    DELETED,
    Bytes,
    Columns,
    Rows,
    append_columns,
    compute_column_offsets,
    create_columns,
    create_columns_list,
)
from topicring.index.keys import find_boundary_row
from topicring.index.rows import read_rows, write_rows
from topicring.index.tree import encode_nodes, order_rows
from topicring.model.batch import DescriptorBatch

_MIN_MAPPING_BYTES = 128 << 10
_HUGE_PAGE_BYTES = 2 << 20
_EXPORT_ROWS = 4096


def allocate_memory(byte_count: int, dense_bytes: int = 0) -> Bytes:
    """Return zeroed memory, of which the caller will write at least the first `dense_bytes`.

    A large allocation gets its own mapping: unlike the C heap, that returns to the operating
    system when freed, and its unwritten pages cost nothing. Huge pages save a search TLB misses.
    """
    if byte_count < _MIN_MAPPING_BYTES:
        return np.zeros(byte_count, np.uint8)
    # Linux aligns a mapping for huge pages only if its length is a multiple of their size.
    length = -(-byte_count // _HUGE_PAGE_BYTES) * _HUGE_PAGE_BYTES
    has_huge_pages = dense_bytes >= _HUGE_PAGE_BYTES
    mapping = mmap.mmap(-1, length if has_huge_pages else byte_count, mmap.MAP_PRIVATE)
    if has_huge_pages:
        with contextlib.suppress(OSError):  # The kernel may be built without huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE, 0, dense_bytes)
    return np.frombuffer(mapping, np.uint8, byte_count)


def count_fixed_bytes(dimensions: int) -> int:
    """Return the encoded size of a row without its payload: a key, a vector and an offset."""
    return KEY_BYTES + 4 * dimensions + 4


class Segment:
    __slots__ = (
        "_dense_bytes",
        "_live_count",
        "_record_bytes",
        "columns",
        "dimensions",
        "payload_bytes",
        "states",
    )

    def __init__(self, row_count: int, dimensions: int, payload_bytes: int) -> None:
        """Allocate a segment. The caller writes its rows and then calls `build_tree`."""
        offsets = compute_column_offsets(row_count, dimensions, payload_bytes)
        memory = allocate_memory(offsets.item(-1), dense_bytes=offsets.item(-2))
        self.dimensions = dimensions
        self.payload_bytes = payload_bytes  # Uncompressed, deleted rows included.
        self.states: Bytes = np.zeros(row_count, np.uint8)
        self._live_count = np.array([row_count], np.int64)
        self._dense_bytes = offsets.item(-2)
        # A view of the last record offset, which is set once the rows are written.
        self._record_bytes = memory[offsets[-4] : offsets[-3]].view(np.uint32)[row_count:][:1]
        self.columns = create_columns(memory, offsets, dimensions, self.states, self._live_count)

    @classmethod
    def from_batch(cls, batch: DescriptorBatch, bounds: tuple[float, float]) -> "Segment":
        segment = cls(len(batch), batch.vectors.shape[1], len(batch.payloads))
        write_rows(
            segment.columns, batch.keys, batch.vectors, batch.offsets, batch.payloads, bounds
        )
        segment.build_tree()
        return segment

    def build_tree(self) -> None:
        order_rows(self.columns, allocate_memory(8 * len(self.states)).view(np.int64))
        encode_nodes(self.columns)

    @property
    def live_count(self) -> int:
        return self._live_count.item()

    def estimate_live_bytes(self) -> tuple[int, int]:
        """Return the live rows' size when encoded, and in memory, if they are of average size."""
        row_count, live_count = len(self.states), self.live_count
        encoded_bytes = row_count * count_fixed_bytes(self.dimensions) + self.payload_bytes
        memory_bytes = self._dense_bytes + self._record_bytes.item()
        return encoded_bytes * live_count // row_count, memory_bytes * live_count // row_count

    def set_states(self, states: Bytes) -> None:
        self.states[:] = states
        self._live_count[0] = np.count_nonzero(states)

    def find_span(self, interval: Interval) -> slice:
        """Return the rows whose keys are in `interval`."""
        return slice(
            find_boundary_row(self.columns, interval.start),
            find_boundary_row(self.columns, interval.end),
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
        for start in range(0, len(states), _EXPORT_ROWS):
            rows = start + np.flatnonzero(states[start : start + _EXPORT_ROWS])
            yield from self.read_rows(rows).split(max_bytes)


def list_columns(segments: Iterable[Segment]) -> list[Columns]:
    """Return the segments' columns as a typed list, for use by kernels only."""
    columns = create_columns_list()
    for segment in segments:
        append_columns(columns, segment.columns)
    return columns
