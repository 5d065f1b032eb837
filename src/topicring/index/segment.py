"""A segment: rows sorted by key, immutable except that a row can be marked as deleted."""

import threading
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES, Interval, increment_key
from topicring.curve.jit import bind_on_first_call
from topicring.curve.rotation import Rotation
from topicring.index import columns, keys
from topicring.index.blocks import Blocks
from topicring.index.columns import (
    DELETED,
    KEY_WORDS,
    ColumnsList,
    HotArrays,
    KeyWords,
    Rows,
)
from topicring.index.compression import Dictionary
from topicring.index.memory import allocate_memory
from topicring.index.rows import copy_matrix_rows, find_live_span
from topicring.index.search.layout import CACHE_LINE_BYTES
from topicring.index.search.searcher import SearchSegment
from topicring.index.search.structure import MAX_HOT_DIMENSIONS, compute_structure_bytes
from topicring.index.spans import Bytes, Spans
from topicring.model.vectors import Vectors
from topicring.storage.files import StoredFile

# A merge needs about one segment of spare memory and disk, so these bound both.
MAX_SEGMENT_ROWS = 5 << 16
MAX_SEGMENT_BYTES = 1 << 29  # Of its rows as a batch encodes them.
MAX_SEGMENT_VECTOR_BYTES = 64 << 20  # A build holds them in memory, even if they are cold.
_MAX_READ_BYTES = 2 << 20

_create_columns = bind_on_first_call(columns.create_columns)
_create_columns_list = bind_on_first_call(columns.create_columns_list)
_append_columns = bind_on_first_call(columns.append_columns)
_find_boundary_row = bind_on_first_call(keys.find_boundary_row)
_find_live_span = bind_on_first_call(find_live_span)


def count_fixed_bytes(dimensions: int) -> int:
    """Return the encoded size of a row without its payload: a key, a vector and an offset."""
    return KEY_BYTES + 4 * dimensions + 4


def are_vectors_cold(dimensions: int) -> bool:
    return dimensions > MAX_HOT_DIMENSIONS


def get_segment_limits(dimensions: int) -> tuple[int, int]:
    """Return the row count and the encoded size of a full segment."""
    return min(MAX_SEGMENT_ROWS, MAX_SEGMENT_VECTOR_BYTES // (4 * dimensions)), MAX_SEGMENT_BYTES


def allocate_array(count: int, dtype: type[np.generic] | np.dtype[Any]) -> NDArray[Any]:
    """Return zeros, which return to the operating system when freed if they are many."""
    byte_count = count * np.dtype(dtype).itemsize
    return allocate_memory(byte_count, byte_count, is_temporary=True).view(dtype)


def allocate_search_arrays(row_count: int, dimensions: int) -> tuple[Bytes, KeyWords, Vectors]:
    """Return the structure, the keys and the hot vectors. A search finds them on few pages."""
    hot_dimensions = 0 if are_vectors_cold(dimensions) else dimensions
    vectors_start = compute_structure_bytes(row_count, dimensions)
    vectors_stop = vectors_start + 4 * hot_dimensions * row_count
    keys_start = vectors_stop + -vectors_stop % 8
    byte_count = keys_start + KEY_BYTES * row_count
    memory = allocate_array(byte_count + CACHE_LINE_BYTES, np.uint8)
    # The heap aligns to 16 bytes only, and a search would then read an extra line for each leaf.
    memory = memory[-memory.ctypes.data % CACHE_LINE_BYTES :][:byte_count]
    return (
        memory[:vectors_start],
        memory[keys_start:].view(np.uint64).reshape(row_count, KEY_WORDS),
        memory[vectors_start:vectors_stop].view(np.float32).reshape(row_count, hot_dimensions),
    )


class ColdPart(NamedTuple):
    """A segment replaces its cold part once, when its file has been written."""

    payloads: Blocks
    vectors: Blocks | None  # None if they are hot.
    file: StoredFile | None


class Segment:
    """Any thread may read its immutable data. Only the table's thread uses `states`."""

    __slots__ = (
        "_field_index",
        "_frozen_states",
        "_live_count",
        "_live_span",
        "arrays",
        "cold",
        "columns",
        "dictionary",
        "dimensions",
        "encoded_bytes",
        "file_lock",
        "hot_bytes",
        "min_index_bytes",
        "payload_bytes",
        "rotation",
        "search_segment",
        "states",
    )

    def __init__(
        self,
        dimensions: int,
        arrays: HotArrays,
        structure: Bytes,
        states: Bytes,
        cold: ColdPart,
        dictionary: Dictionary | None,
        rotation: Rotation | None,
    ) -> None:
        self.dimensions = dimensions
        self.rotation = rotation  # That of its search structure.
        self.arrays = arrays
        self.states = states
        self.cold = cold
        self.dictionary = dictionary  # None if the cold payloads are uncompressed.
        self.file_lock = threading.Lock()  # Held while its file is written.
        self.min_index_bytes = 0  # Its field index is known to need at least this much disk.
        self._field_index: Any = None
        # These include the deleted rows.
        self.payload_bytes = int(arrays.payload_lengths.sum())
        self.encoded_bytes = len(states) * count_fixed_bytes(dimensions) + self.payload_bytes
        self.hot_bytes = sum(array.nbytes for array in (*arrays, structure, states))
        self._live_count = np.array([np.count_nonzero(states)], np.int64)
        self._live_span = 0, len(states)  # No row outside it will be live.
        # The last copy of `states` that a search may still use, and its live count.
        self._frozen_states: tuple[int, weakref.ref[Bytes]] | None = None
        self.columns = _create_columns(arrays, states, self._live_count)
        self.search_segment = SearchSegment(structure, arrays.keys, arrays.vectors, states)

    @property
    def field_index(self) -> Any:
        """A `FieldIndex` once it is built. A damaged one counts as absent, and is built again."""
        index = self._field_index
        return None if index is None or index.file.damage else index

    @field_index.setter
    def field_index(self, index: Any) -> None:
        self._field_index = index

    @property
    def live_count(self) -> int:
        return self._live_count.item()

    @property
    def cold_bytes(self) -> int:
        vector_bytes = 0 if self.cold.vectors is None else 4 * self.dimensions * len(self.states)
        return int(self.arrays.cold_offsets[-1]) + vector_bytes

    @property
    def is_resident(self) -> bool:
        """Whether no read of it needs the disk now."""
        return self.cold.file is None or not self.cold_bytes

    def freeze_search_segment(self) -> SearchSegment:
        """Return the rows as they are now. Searches share a copy until a row is deleted."""
        frozen, live_count = self._frozen_states, self.live_count
        if frozen is None or frozen[0] != live_count or (states := frozen[1]()) is None:
            states = self.states.copy()
            self._frozen_states = live_count, weakref.ref(states)
        return SearchSegment(*self.search_segment[:3], states, None, self._read_vector_data)

    def _read_vector_data(self, rows: list[int]) -> bytes:
        if (blocks := self.cold.vectors) is None:
            return self.arrays.vectors[rows].tobytes()
        return blocks.read_blocks(rows, 4 * self.dimensions)

    def scale_to_live_rows(self, byte_count: int) -> int:
        """Return the live rows' share of `byte_count`, if they are of average size."""
        return byte_count * self.live_count // len(self.states)

    def get_key(self, row: int) -> bytes:
        return self.arrays.keys.data[row : row + 1].tobytes()

    def find_live_interval(self) -> Interval:
        """Return the smallest interval with all live rows, of which there must be one."""
        start, stop = self._live_span = _find_live_span(self.states, *self._live_span)
        return Interval(self.get_key(start), increment_key(self.get_key(stop - 1)))

    def find_span(self, interval: Interval) -> slice:
        """Return the rows whose keys are in `interval`."""
        keys = self.arrays.keys
        return slice(
            _find_boundary_row(keys, interval.start), _find_boundary_row(keys, interval.end)
        )

    def count_rows(self, interval: Interval) -> int:
        states = self.states[self.find_span(interval)]
        return self.live_count if len(states) == len(self.states) else int(np.count_nonzero(states))

    def delete_interval(self, interval: Interval) -> None:
        self._live_count[0] -= self.count_rows(interval)
        self.states[self.find_span(interval)] = DELETED

    def read_cold_payload(self, start: int, stop: int, may_block: bool) -> bytes | memoryview:
        """Return the payload whose record has that span in the cold part."""
        record = self.cold.payloads.read_span(start, stop, may_block)
        return self.dictionary.get_decompressor().decompress(record) if self.dictionary else record

    def read_cold_records(self, rows: Rows, may_block: bool = True) -> Spans:
        """Return the stored form of the payloads of one or more ascending cold `rows`."""
        indices, offsets = self.arrays.locations[rows], self.arrays.cold_offsets
        starts = offsets[indices].astype(np.int64)
        return self.cold.payloads.read_spans(starts, offsets[indices + 1] - starts, may_block)

    def read_cold_payloads(self, rows: Rows, may_block: bool = True) -> Spans:
        """Like `read_cold_records`, and decompress them."""
        records = self.read_cold_records(rows, may_block)
        if self.dictionary is None:
            return records
        lengths = self.arrays.payload_lengths[rows].astype(np.int64)
        return self.dictionary.decompress_frames(records, lengths)

    def read_vectors(self, rows: Rows) -> Vectors:
        """Return the vectors of distinct `rows`, in any order. This blocks if they are cold."""
        vectors, order = np.empty((len(rows), self.dimensions), np.float32), rows.argsort()
        self.copy_vectors(rows[order], vectors, order)
        return vectors

    def copy_vectors(
        self, rows: Rows, target: Vectors, positions: Rows, may_block: bool = True
    ) -> None:
        """Write the vector of each of the ascending `rows` at its position in `target`."""
        blocks, vector_bytes = self.cold.vectors, 4 * self.dimensions
        if blocks is None:
            vectors = self.arrays.vectors.view(np.uint32)
            copy_matrix_rows(vectors, rows, target.view(np.uint32), positions)
            return
        step, data = _MAX_READ_BYTES // vector_bytes, target.reshape(-1).view(np.uint8)
        for first in range(0, len(rows), step):
            starts = rows[first : first + step] * vector_bytes
            spans = blocks.read_spans(starts, np.full(len(starts), vector_bytes), may_block)
            spans.copy_to(data, positions[first : first + step] * vector_bytes)


def list_columns(segments: Iterable[Segment]) -> ColumnsList:
    """Return the segments' columns, for use by kernels only."""
    segment_list = _create_columns_list()
    for segment in segments:
        _append_columns(segment_list, segment.columns)
    return segment_list
