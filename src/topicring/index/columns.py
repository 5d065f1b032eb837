"""The hot part of a segment: the columns that stay in memory.

A *row* is an index in key order. A payload of up to MAX_INLINE_BYTES is *inline*: `records` holds
it. A longer one is *cold*, and the hot part only locates it.
"""

from typing import NamedTuple

import numpy as np
from numba import types
from numba.experimental import structref
from numba.typed import List
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.spans import Bytes
from topicring.model.vectors import Vectors

Rows = NDArray[np.int64]
KeyWords = NDArray[np.uint64]  # Shape (row count, KEY_WORDS).

KEY_WORDS = KEY_BYTES // 8
# Such a payload takes less memory than the row's other columns, and a query needs no system call.
MAX_INLINE_BYTES = 192

# The values of `Columns.states`. A row only ever changes to DELETED.
DELETED = 0
INSIDE_BOUNDS = 1
OUTSIDE_BOUNDS = 2


class HotArrays(NamedTuple):
    """The immutable columns. A segment file stores each one as it is, under its name here."""

    keys: KeyWords
    vectors: Vectors  # Without columns if the vectors are cold.
    checksums: NDArray[np.uint32]  # Of the key and the payload, for a handoff's Seal.
    bloom_filter: NDArray[np.uint64]  # Of the keys.
    source_hashes: NDArray[np.uint32]
    source_order: NDArray[np.uint32]  # The rows, ascending by (source hash, row).
    payload_lengths: NDArray[np.uint16]
    publisher_ids: NDArray[np.uint32]  # Indices of templates.
    template_offsets: NDArray[np.uint32]
    templates: Bytes  # See `index.records`.
    locations: NDArray[np.uint32]  # An inline row's offset in `records`, or a cold row's index.
    records: Bytes
    cold_offsets: NDArray[np.uint32]  # Of each cold row's record in the cold part, and of the end.
    cold_digests: NDArray[np.uint64]  # XXH3-64 of each cold row's payload.


HOT_DTYPES = dict(
    zip(HotArrays._fields, map(np.dtype, "u8 f4 u4 u8 u4 u4 u2 u4 u4 u1 u4 u1 u4 u8".split()))  # noqa: B905, SIM905
)


class Columns(structref.StructRefProxy):  # type: ignore[misc]
    """A native struct, so that a kernel call unboxes one pointer. Only kernels read its fields."""

    states: Bytes
    live_count: NDArray[np.int64]  # One element, shared with the interpreter like `states`.
    # The rest are those of `HotArrays`.
    keys: KeyWords
    bloom_filter: NDArray[np.uint64]
    source_hashes: NDArray[np.uint32]
    source_order: NDArray[np.uint32]
    payload_lengths: NDArray[np.uint16]
    publisher_ids: NDArray[np.uint32]
    template_offsets: NDArray[np.uint32]
    templates: Bytes
    locations: NDArray[np.uint32]
    records: Bytes
    cold_offsets: NDArray[np.uint32]


@structref.register
class _ColumnsType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_ColumnsType, Columns)
COLUMNS_TYPE = _ColumnsType(
    [
        ("states", types.uint8[::1]),
        ("live_count", types.int64[::1]),
        ("keys", types.uint64[:, ::1]),
        ("bloom_filter", types.uint64[::1]),
        ("source_hashes", types.uint32[::1]),
        ("source_order", types.uint32[::1]),
        ("payload_lengths", types.uint16[::1]),
        ("publisher_ids", types.uint32[::1]),
        ("template_offsets", types.uint32[::1]),
        ("templates", types.uint8[::1]),
        ("locations", types.uint32[::1]),
        ("records", types.uint8[::1]),
        ("cold_offsets", types.uint32[::1]),
    ]
)


@compile_kernel()
def create_columns(arrays: HotArrays, states: Bytes, live_count: NDArray[np.int64]) -> Columns:
    columns: Columns = structref.new(COLUMNS_TYPE)
    columns.states, columns.live_count = states, live_count
    columns.keys, columns.bloom_filter = arrays.keys, arrays.bloom_filter
    columns.source_hashes, columns.source_order = arrays.source_hashes, arrays.source_order
    columns.payload_lengths, columns.publisher_ids = arrays.payload_lengths, arrays.publisher_ids
    columns.template_offsets, columns.templates = arrays.template_offsets, arrays.templates
    columns.locations, columns.records = arrays.locations, arrays.records
    columns.cold_offsets = arrays.cold_offsets
    return columns


class ColumnsList(structref.StructRefProxy):  # type: ignore[misc]
    """The columns of several segments. Passing the typed list itself would call into Python."""

    items: list[Columns]


@structref.register
class _ColumnsListType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_ColumnsListType, ColumnsList)
_COLUMNS_LIST_TYPE = _ColumnsListType([("items", types.ListType(COLUMNS_TYPE))])


@compile_kernel()
def create_columns_list() -> ColumnsList:
    segments: ColumnsList = structref.new(_COLUMNS_LIST_TYPE)
    segments.items = List.empty_list(COLUMNS_TYPE)
    return segments


@compile_kernel()
def append_columns(segments: ColumnsList, columns: Columns) -> None:
    segments.items.append(columns)
