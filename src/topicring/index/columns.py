"""The memory layout of a segment, as the kernels see it. A *row* is an index in key order."""

from typing import Any

import numpy as np
from numba import types
from numba.experimental import structref
from numba.typed import List
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel

Bytes = NDArray[np.uint8]
Rows = NDArray[np.int64]

KEY_WORDS = KEY_BYTES // 8
CACHE_LINE_BYTES = 64
RECORD_HEADER_BYTES = 5
MAX_TEMPLATE_COUNT = 256
BLOOM_ROWS_PER_WORD = 6

# The values of `Columns.states`. A row only ever changes to DELETED.
DELETED = 0
INSIDE_BOUNDS = 1
OUTSIDE_BOUNDS = 2


class Columns(structref.StructRefProxy):  # type: ignore[misc]
    """A native struct, so that a kernel call unboxes one pointer. Only kernels read its fields."""

    states: Bytes
    live_count: NDArray[np.int64]  # One element, shared with the interpreter like `states`.
    keys: NDArray[np.uint64]  # The keys' bytes, viewed as words.
    vectors: NDArray[np.float32]
    checksums: NDArray[np.uint32]
    # With these, a scan for one publisher or source skips most records.
    publisher_hashes: Bytes
    source_hashes: Bytes
    bloom_filter: NDArray[np.uint64]

    template_rows: NDArray[np.uint32]  # Plus one; zero marks an unused template index.
    record_offsets: NDArray[np.uint32]  # One more than there are rows.
    records: Bytes


@structref.register
class _ColumnsType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_ColumnsType, Columns)
COLUMNS_TYPE = _ColumnsType(
    [
        ("states", types.uint8[::1]),
        ("live_count", types.int64[::1]),
        ("keys", types.uint64[:, ::1]),
        ("vectors", types.float32[:, ::1]),
        ("checksums", types.uint32[::1]),
        ("publisher_hashes", types.uint8[::1]),
        ("source_hashes", types.uint8[::1]),
        ("bloom_filter", types.uint64[::1]),
        ("template_rows", types.uint32[::1]),
        ("record_offsets", types.uint32[::1]),
        ("records", types.uint8[::1]),
    ]
)


@compile_kernel()
def compute_column_offsets(
    row_count: int, dimensions: int, payload_bytes: int, structure_bytes: int
) -> Rows:
    """Return the offset of each column in the order of `create_columns`, then the total size."""
    sizes = (
        structure_bytes,
        row_count * dimensions * 4,
        row_count * KEY_BYTES,
        row_count * 4,
        -(-row_count // BLOOM_ROWS_PER_WORD) * 8,
        min(row_count, MAX_TEMPLATE_COUNT) * 4,
        row_count,
        row_count,
        (row_count + 1) * 4,
        row_count * RECORD_HEADER_BYTES + payload_bytes,
    )
    offsets = np.empty(len(sizes) + 1, np.int64)
    offsets[0] = 0
    for index, size in enumerate(sizes):
        offsets[index + 1] = offsets[index] + -(-size // CACHE_LINE_BYTES) * CACHE_LINE_BYTES
    return offsets


@compile_kernel()
def create_columns(
    memory: Any, offsets: Rows, dimensions: int, states: Bytes, live_count: NDArray[np.int64]
) -> Columns:
    """Divide `memory`, a zeroed byte array, into the columns of a non-empty segment."""
    columns: Columns = structref.new(COLUMNS_TYPE)
    columns.states = states
    columns.live_count = live_count
    vectors = memory[offsets[1] :].view(np.float32)[: len(states) * dimensions]
    columns.vectors = vectors.reshape(-1, dimensions)
    keys = memory[offsets[2] :].view(np.uint64)[: len(states) * KEY_WORDS]
    columns.keys = keys.reshape(-1, KEY_WORDS)
    columns.checksums = memory[offsets[3] : offsets[4]].view(np.uint32)
    columns.bloom_filter = memory[offsets[4] : offsets[5]].view(np.uint64)
    columns.template_rows = memory[offsets[5] : offsets[6]].view(np.uint32)
    columns.publisher_hashes = memory[offsets[6] : offsets[7]]
    columns.source_hashes = memory[offsets[7] : offsets[8]]
    columns.record_offsets = memory[offsets[8] : offsets[9]].view(np.uint32)
    columns.records = memory[offsets[9] :]
    return columns


# A typed list's own methods are not cached on disk, and would compile in every process.
@compile_kernel()
def create_columns_list() -> list[Columns]:
    segments: list[Columns] = List.empty_list(COLUMNS_TYPE)
    return segments


@compile_kernel()
def append_columns(segments: list[Columns], columns: Columns) -> None:
    segments.append(columns)
