"""The exact top-k search over all segments of a table, in one kernel call.

Branches are visited nearest first. Boxes prune branches and blocks, a block's codes prune its rows,
and only the remaining *candidates* are compared by their exact distance.
"""

import heapq

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.keys import find_boundary_row
from topicring.index.search.block import (
    BLOCK_ROWS,
    BRANCH_BLOCKS,
    compute_coefficients,
    compute_score_limit,
    filter_block,
)
from topicring.index.search.distance import (
    compute_box_distances,
    compute_distance,
    convert_to_euclidean,
    decode_query,
)
from topicring.index.search.hits import can_improve, offer_row, sort_hits
from topicring.index.search.layout import CACHE_LINE_BYTES, get_sibling_boxes
from topicring.index.search.state import CANDIDATE_BATCH_SIZE, HIT_DTYPE, SearchState

_SEGMENT_WORK = 100
_ROW_WORK = 2
_ABORTED = -1.0  # A radius that prunes everything.


@compile_kernel(nogil=True)
def find_nearest_rows(
    state: SearchState,
    vector: bytes,
    k: int,
    radius: float,
    start: bytes,
    end: bytes,
    after_distance: float,
    after_key: bytes,
    max_work: int,
) -> bytes | None:
    """See `Searcher.find_nearest_rows`."""
    state.query, state.hits = decode_query(vector), np.empty(k, HIT_DTYPE)
    state.hit_count, state.radius, state.work, state.max_work = 0, radius, 0, max_work
    state.after_distance = after_distance
    state.after_key = np.frombuffer(after_key, np.uint64).reshape(-1, KEY_BYTES // 8)
    for index, segment in enumerate(state.segments):
        state.work += _SEGMENT_WORK
        span = find_boundary_row(segment.keys, start), find_boundary_row(segment.keys, end)
        if segment.is_listed:
            for row in segment.listed_rows:
                _check_row(state, index, span, row)
        else:
            _search_segment(state, index, span)
    if not state.hit_count or state.work > max_work:
        return None
    sort_hits(state)
    return state.hits[: state.hit_count].tobytes()  # Returning an array would call into Python.


@compile_kernel(forceinline=True)
def _can_node_improve(
    state: SearchState, distance: float, index: int, rows: NDArray[np.uint32], span: tuple[int, int]
) -> bool:
    """Return whether a node at `distance` may hold a row of `span` that enters the hits."""
    overlaps_span = rows[0] < span[1] and rows[1] >= span[0]
    return overlaps_span and can_improve(state, distance, index, max(rows[0], span[0]))


@compile_kernel()
def _search_segment(state: SearchState, index: int, span: tuple[int, int]) -> None:
    parts = state.segments[index].parts
    distances = np.empty(parts.branch_count, np.float64)
    compute_box_distances(state.query, parts.boxes, len(distances), state.is_cosine, distances)
    branches = [
        (distance, branch) for branch, distance in enumerate(distances) if distance <= state.radius
    ]
    heapq.heapify(branches)
    while branches and branches[0][0] <= state.radius:
        distance, branch = heapq.heappop(branches)
        if _can_node_improve(state, distance, index, parts.row_spans[branch], span):
            _search_branch(state, index, span, branch)


@compile_kernel()
def _search_branch(state: SearchState, index: int, span: tuple[int, int], branch: int) -> None:
    query, is_cosine, parts = state.query, state.is_cosine, state.segments[index].parts
    distances, scales, scores = state.block_distances, state.scales, state.scores
    coefficients, candidates = state.coefficients, state.candidates
    codes, errors, spans = parts.codes, parts.code_errors, parts.row_spans
    first_block = branch * BRANCH_BLOCKS
    first_node = parts.branch_count + first_block
    block_count = min(BRANCH_BLOCKS, len(codes) - first_block)
    boxes = get_sibling_boxes(parts.boxes, len(query), first_node, block_count)
    compute_box_distances(query, boxes, block_count, is_cosine, distances)
    nearest = 0
    for sibling in range(block_count):
        if distances[sibling] < distances[nearest]:
            nearest = sibling
    square_offsets = state.square_offsets
    compute_coefficients(query, boxes, block_count, square_offsets, scales, coefficients)
    scores[0] = _prefetch_blocks(codes, first_block, block_count, distances, state.radius)
    count = 0
    for step in range(BRANCH_BLOCKS):
        sibling = nearest ^ step  # The nearest block, then ever more distant subtrees.
        block, node = first_block + sibling, first_node + sibling
        if sibling >= block_count or not (
            distances[sibling] <= state.radius
            and _can_node_improve(state, distances[sibling], index, spans[node], span)
        ):
            continue
        radius = convert_to_euclidean(state.radius, is_cosine)
        limit = compute_score_limit(
            radius + errors[block], square_offsets[sibling], scales[sibling], len(query)
        )
        count = filter_block(codes, block, coefficients, limit, scores, candidates, count)
        if count >= CANDIDATE_BATCH_SIZE:
            _check_candidates(state, index, span, count)
            count = 0
    if count:
        _check_candidates(state, index, span, count)


@compile_kernel(forceinline=True)
def _prefetch_blocks(
    codes: NDArray[np.uint16],
    first_block: int,
    block_count: int,
    distances: NDArray[np.float64],
    radius: float,
) -> int:
    """Read each cache line of the blocks within `radius`, so that the misses overlap.

    numba has no prefetch instruction. The caller stores the result, or the reads would be removed.
    """
    total = 0
    for sibling in range(block_count):
        if distances[sibling] <= radius:
            for word in range(codes.shape[1] // BLOCK_ROWS):
                for index in range(0, BLOCK_ROWS, CACHE_LINE_BYTES // 2):
                    total += codes[first_block + sibling, np.uint64(word * BLOCK_ROWS + index)]
    return total


@compile_kernel()
def _check_candidates(
    state: SearchState, index: int, span: tuple[int, int], candidate_count: int
) -> None:
    segment, candidates = state.segments[index], state.candidates
    tree_rows, vectors, states = segment.parts.tree_rows, segment.vectors, segment.states
    row_count = 0
    for candidate in candidates[:candidate_count]:  # No branch depends on a read that may miss.
        if candidate < len(tree_rows):  # The last block may be partly empty.
            row = tree_rows[np.uint64(candidate)]
            state.scores[0] = vectors[row, 0] > 0  # A prefetch.
            candidates[np.uint64(row_count)] = row
            row_count += states[row] != 0
    for row in candidates[:row_count]:
        _check_row(state, index, span, row)


@compile_kernel(forceinline=True)
def _check_row(state: SearchState, index: int, span: tuple[int, int], row: int) -> None:
    segment = state.segments[index]
    state.work += _ROW_WORK
    if state.work > state.max_work:
        state.radius = _ABORTED
    elif span[0] <= row < span[1] and segment.states[row]:
        distance = compute_distance(state.query, segment.vectors, row, state.is_cosine)
        if distance <= state.radius:
            offer_row(state, distance, index, row)
