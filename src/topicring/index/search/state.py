"""The native structs of a search. A kernel call unboxes one pointer; only kernels read fields.

numba updates an atomic reference count for each array that a function reads from a struct or
receives. So the inner kernels are compiled without reference counts, and borrow their arrays in a
`Search` and a `SegmentView`. Such a kernel cannot allocate, or read a field of a struct.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import from_dtype, types
from numba.experimental import structref
from numba.typed import List
from numpy.typing import NDArray

from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.curve.jit import compile_kernel
from topicring.index.keys import swap_bytes
from topicring.index.search.layout import (
    BLOCK_LEAVES,
    BLOCK_ROWS,
    BRANCH_BLOCKS,
    BRANCH_ROWS,
    allocate_aligned,
    view_parts,
)
from topicring.model.vectors import Vectors

HIT_DTYPE = np.dtype([("distance", np.float64), ("segment", np.int64), ("row", np.int64)], True)
# Candidates are checked in batches, so that their cache misses overlap.
CANDIDATE_BATCH_SIZE = 32
MASK_BITS = 64

_SCRATCH_DTYPE = np.dtype(
    [
        ("radius", np.float64),  # The query's, and once the heap is full, its root's distance.
        ("after_distance", np.float64),
        ("center_factor", np.float64),
        ("hit_count", np.int64),
        ("work", np.int64),
        ("max_work", np.int64),
        ("round_blocks", np.int64),
        ("candidate_count", np.int64),
        ("live_balance", np.int64),  # The live marks that were read, minus the others.
        ("sink", np.int64),
        # Of the current branch.
        ("center", np.float32, MAX_SHORT_DIMENSIONS),  # See `edges.move_center`.
        ("block_distances", np.float64, BRANCH_BLOCKS),
        ("sort_keys", np.int32, BRANCH_BLOCKS),
        ("siblings", np.int64, BRANCH_BLOCKS),  # Its blocks, in the order of their visits.
        ("masks", np.int64, BRANCH_BLOCKS),  # Each block's columns, and later its leaves.
        ("scales", np.float32, BRANCH_BLOCKS),
        # Of the current block.
        ("squares", np.uint16, BLOCK_LEAVES),
        ("slopes", np.float64, MAX_SHORT_DIMENSIONS),
        ("weights", np.int16, MAX_SHORT_DIMENSIONS),
        ("leaves", np.uint32, BLOCK_LEAVES),  # Those that were scored.
        ("scores", np.int16, BLOCK_ROWS + MASK_BITS),
        ("terms", np.uint32, 2 * MAX_SHORT_DIMENSIONS * BRANCH_BLOCKS),  # Of the current branch.
        ("candidates", np.uint32, BLOCK_ROWS + CANDIDATE_BATCH_SIZE),
    ],
    align=True,
)
_SCRATCH_BYTES = _SCRATCH_DTYPE.itemsize

Hits = NDArray[Any]


class SegmentState(structref.StructRefProxy):  # type: ignore[misc]
    index: int
    row_count: int
    # The first 8 bytes of the lowest and the highest key, which saves reading those.
    low_prefix: np.uint64
    high_prefix: np.uint64
    start_row: int  # With the next, the rows in the interval of the current search.
    stop_row: int
    is_listed: bool
    boxes: NDArray[np.float32]  # With the next six, the `Parts`.
    units: NDArray[np.float64]
    row_spans: NDArray[np.uint32]
    edges: NDArray[np.uint8]
    codes: NDArray[np.uint16]
    norms: NDArray[np.uint8]
    tree_rows: NDArray[np.uint32]
    keys: NDArray[np.uint64]
    vectors: Vectors
    states: NDArray[np.uint8]
    listed_rows: NDArray[np.int64]


class SearchState(structref.StructRefProxy):  # type: ignore[misc]
    """Keeps its scratch space between searches, because each allocation misses the cache."""

    segments: list[SegmentState]
    is_cosine: bool
    query: NDArray[np.float64]
    hits: Hits  # A max-heap of `scratch.hit_count` elements, with space for k.
    after_key: NDArray[np.uint64]

    branch_count: int
    branches: NDArray[np.int64]  # segment << 32 | branch
    branch_distances: NDArray[np.float64]
    scratch: NDArray[Any]  # One record of _SCRATCH_DTYPE.


class Search(NamedTuple):
    """The fields of `state` that the inner kernels read."""

    state: SearchState
    scratch: Any  # The record itself.
    query: NDArray[np.float64]
    hits: Hits
    is_cosine: bool


class SegmentView(NamedTuple):
    """The fields of a `SegmentState` that the inner kernels read."""

    number: int  # Its `index`.
    row_count: int
    start_row: int
    stop_row: int
    boxes: NDArray[np.float32]
    units: NDArray[np.float64]
    row_spans: NDArray[np.uint32]
    edges: NDArray[np.uint8]
    codes: NDArray[np.uint16]
    norms: NDArray[np.uint8]
    tree_rows: NDArray[np.uint32]
    vectors: Vectors
    states: NDArray[np.uint8]


@structref.register
class _SegmentType(types.StructRef):  # type: ignore[misc]
    pass


@structref.register
class _SearchType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_SegmentType, SegmentState)
structref.define_boxing(_SearchType, SearchState)
_KEYS_TYPE = types.Array(types.uint64, 2, "C", readonly=True)
_SEGMENT_TYPE = _SegmentType(
    [
        ("index", types.int64),
        ("row_count", types.int64),
        ("low_prefix", types.uint64),
        ("high_prefix", types.uint64),
        ("start_row", types.int64),
        ("stop_row", types.int64),
        ("is_listed", types.boolean),
        ("boxes", types.float32[::1]),
        ("units", types.float64[::1]),
        ("row_spans", types.uint32[::1]),
        ("edges", types.uint8[::1]),
        ("codes", types.uint16[::1]),
        ("norms", types.uint8[::1]),
        ("tree_rows", types.uint32[::1]),
        ("keys", _KEYS_TYPE),
        ("vectors", types.Array(types.float32, 2, "C", readonly=True)),
        ("states", types.Array(types.uint8, 1, "C", readonly=True)),
        ("listed_rows", types.Array(types.int64, 1, "C", readonly=True)),
    ]
)
_SEARCH_TYPE = _SearchType(
    [
        ("segments", types.ListType(_SEGMENT_TYPE)),
        ("is_cosine", types.boolean),
        ("query", types.float64[::1]),
        ("hits", from_dtype(HIT_DTYPE)[::1]),
        ("after_key", _KEYS_TYPE),
        ("branch_count", types.int64),
        ("branches", types.int64[::1]),
        ("branch_distances", types.float64[::1]),
        ("scratch", from_dtype(_SCRATCH_DTYPE)[::1]),
    ]
)


@compile_kernel()
def create_state(is_cosine: bool) -> SearchState:
    """Return a state without segments. Its other fields start as zero, or as empty arrays."""
    state: SearchState = structref.new(_SEARCH_TYPE)
    state.segments, state.is_cosine = List.empty_list(_SEGMENT_TYPE), is_cosine
    memory = allocate_aligned(_SCRATCH_BYTES)
    memory[:] = 0
    state.scratch = np.frombuffer(memory, _SCRATCH_DTYPE)
    return state


@compile_kernel()
def append_segment(
    state: SearchState,
    structure: NDArray[np.uint8],
    keys: NDArray[np.uint64],
    vectors: Vectors,
    states: NDArray[np.uint8],
    is_listed: bool,
    listed_rows: NDArray[np.int64],
) -> None:
    segment: SegmentState = structref.new(_SEGMENT_TYPE)
    segment.index, segment.row_count = len(state.segments), len(keys)
    segment.low_prefix, segment.high_prefix = swap_bytes(keys[0, 0]), swap_bytes(keys[-1, 0])
    parts = view_parts(structure, len(keys), vectors.shape[1])
    segment.boxes, segment.units, segment.row_spans = parts[:3]
    segment.edges, segment.codes, segment.norms, segment.tree_rows = parts[3:]
    segment.keys, segment.vectors, segment.states = keys, vectors, states
    segment.is_listed, segment.listed_rows = is_listed, listed_rows
    state.branch_count += -(-len(keys) // BRANCH_ROWS)
    if state.branch_count > len(state.branches):
        capacity = 2 * state.branch_count + 16
        state.branch_distances = np.empty(capacity, np.float64)
        state.branches = np.empty(capacity, np.int64)
    state.segments.append(segment)


@compile_kernel()
def get_work(state: SearchState) -> int:
    return int(state.scratch[0].work)


@compile_kernel(forceinline=True)
def view_segment(segment: SegmentState) -> SegmentView:
    return SegmentView(
        segment.index,
        segment.row_count,
        segment.start_row,
        segment.stop_row,
        segment.boxes,
        segment.units,
        segment.row_spans,
        segment.edges,
        segment.codes,
        segment.norms,
        segment.tree_rows,
        segment.vectors,
        segment.states,
    )
