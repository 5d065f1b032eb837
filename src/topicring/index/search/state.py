"""The native structs of a search. A kernel call unboxes one pointer; only kernels read fields."""

from typing import Any

import numpy as np
from numba import from_dtype, types
from numba.experimental import structref
from numba.typed import List
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.block import BLOCK_ROWS, BRANCH_BLOCKS
from topicring.index.search.layout import Parts, view_structure
from topicring.model.manifest import MAX_DIMENSIONS
from topicring.model.vectors import Vectors

HIT_DTYPE = np.dtype([("distance", np.float64), ("segment", np.int64), ("row", np.int64)], True)
# Candidates are checked in batches, so that their cache misses overlap.
CANDIDATE_BATCH_SIZE = 32

Hits = NDArray[Any]


class SegmentState(structref.StructRefProxy):  # type: ignore[misc]
    parts: Parts
    keys: NDArray[np.uint64]
    vectors: Vectors
    states: NDArray[np.uint8]
    is_listed: bool
    listed_rows: NDArray[np.int64]


class SearchState(structref.StructRefProxy):  # type: ignore[misc]
    segments: list[SegmentState]
    is_cosine: bool
    query: NDArray[np.float64]
    hits: Hits  # A max-heap of `hit_count` elements, with space for k.
    hit_count: int
    radius: float  # The query's, and once the heap is full, its root's distance.
    after_distance: float
    after_key: NDArray[np.uint64]
    work: int
    max_work: int
    block_distances: NDArray[np.float64]
    square_offsets: NDArray[np.float64]
    scales: NDArray[np.float64]
    coefficients: NDArray[np.int16]
    scores: NDArray[np.int16]
    candidates: NDArray[np.int64]


@structref.register
class _SegmentType(types.StructRef):  # type: ignore[misc]
    pass


@structref.register
class _SearchType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_SegmentType, SegmentState)
structref.define_boxing(_SearchType, SearchState)
_KEYS_TYPE = types.Array(types.uint64, 2, "C", readonly=True)
_PARTS_TYPE = types.NamedTuple(
    (
        types.int64,
        types.uint32[::1],
        types.uint32[:, ::1],
        types.float32[::1],
        types.uint16[:, ::1],
        types.float64[::1],
    ),
    Parts,
)
_SEGMENT_TYPE = _SegmentType(
    [
        ("parts", _PARTS_TYPE),
        ("keys", _KEYS_TYPE),
        ("vectors", types.Array(types.float32, 2, "C", readonly=True)),
        ("states", types.Array(types.uint8, 1, "C", readonly=True)),
        ("is_listed", types.boolean),
        ("listed_rows", types.Array(types.int64, 1, "C", readonly=True)),
    ]
)
_SEARCH_TYPE = _SearchType(
    [
        ("segments", types.ListType(_SEGMENT_TYPE)),
        ("is_cosine", types.boolean),
        ("query", types.float64[::1]),
        ("hits", from_dtype(HIT_DTYPE)[::1]),
        ("hit_count", types.int64),
        ("radius", types.float64),
        ("after_distance", types.float64),
        ("after_key", _KEYS_TYPE),
        ("work", types.int64),
        ("max_work", types.int64),
        ("block_distances", types.float64[::1]),
        ("square_offsets", types.float64[::1]),
        ("scales", types.float64[::1]),
        ("coefficients", types.int16[::1]),
        ("scores", types.int16[::1]),
        ("candidates", types.int64[::1]),
    ]
)


@compile_kernel()
def create_state(is_cosine: bool) -> SearchState:
    state: SearchState = structref.new(_SEARCH_TYPE)
    state.segments = List.empty_list(_SEGMENT_TYPE)
    state.is_cosine, state.work = is_cosine, 0
    state.block_distances = np.empty(BRANCH_BLOCKS, np.float64)
    state.square_offsets = np.empty(BRANCH_BLOCKS, np.float64)
    state.scales = np.empty(BRANCH_BLOCKS, np.float64)
    state.coefficients = np.zeros((1 + MAX_DIMENSIONS) * BRANCH_BLOCKS, np.int16)
    state.scores = np.empty(BLOCK_ROWS, np.int16)
    state.candidates = np.empty(CANDIDATE_BATCH_SIZE + BLOCK_ROWS, np.int64)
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
    segment.parts = view_structure(structure, len(vectors), vectors.shape[1])
    segment.keys, segment.vectors, segment.states = keys, vectors, states
    segment.is_listed, segment.listed_rows = is_listed, listed_rows
    state.segments.append(segment)


@compile_kernel()
def get_work(state: SearchState) -> int:
    return state.work
