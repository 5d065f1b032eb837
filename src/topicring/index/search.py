"""The exact top-k search over all segments of a table, in one kernel call.

Branches are visited nearest first. Boxes prune branches and blocks, a block's codes prune its rows,
and only the remaining *candidates* are compared by their exact distance.
"""

import heapq
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.block import BLOCK_ROWS, SCORE_LIMIT, score_block
from topicring.index.columns import BRANCH_BLOCKS, DELETED, Bytes, Columns, Rows, get_sibling_boxes
from topicring.index.distance import (
    compute_box_distances,
    compute_distance,
    convert_to_euclidean,
    decode_query,
)
from topicring.index.hits import (
    Hits,
    create_hits,
    encode_hits,
    get_hit,
    is_hit_before,
    replace_root,
    sort_hits,
)
from topicring.index.keys import find_boundary_row
from topicring.model.manifest import MAX_DIMENSIONS

# Candidates are checked in batches, so that their cache misses overlap.
_CANDIDATE_BATCH_SIZE = 32


class _Search(NamedTuple):
    query: NDArray[np.float64]
    is_cosine: bool
    hits: Hits
    # Scratch space.
    block_distances: NDArray[np.float64]
    box: NDArray[np.float32]
    scores: NDArray[np.float32]
    candidates: Rows


@compile_kernel()
def search_segments(
    segments: list[Columns],
    vector: bytes,
    k: int,
    radius: float,
    start: bytes,
    end: bytes,
    is_cosine: bool,
) -> Bytes | None:
    """Return the `k` nearest rows within `radius` and `start <= key < end`, encoded, or None."""
    search = _Search(
        decode_query(vector),
        is_cosine,
        create_hits(k, radius),
        np.empty(BRANCH_BLOCKS, np.float64),
        np.empty(2 * MAX_DIMENSIONS, np.float32),
        np.empty(BLOCK_ROWS, np.float32),
        np.empty(_CANDIDATE_BATCH_SIZE + BLOCK_ROWS, np.int64),
    )
    branches = []
    for segment, columns in enumerate(segments):
        start_row, stop_row = find_boundary_row(columns, start), find_boundary_row(columns, end)
        distances = np.empty(columns.branch_count, np.float64)
        compute_box_distances(search.query, columns.boxes, len(distances), is_cosine, distances)
        spans = columns.row_spans
        for branch, distance in enumerate(distances):
            if distance <= radius and spans[branch, 0] < stop_row and spans[branch, 1] >= start_row:
                branches.append((distance, segment, branch, start_row, stop_row))
    heapq.heapify(branches)
    while branches and branches[0][0] <= get_hit(search.hits, 0)[0]:
        distance, segment, branch, start_row, stop_row = heapq.heappop(branches)
        best_case = (distance, segment, segments[segment].row_spans[branch, 0] + 0)
        if is_hit_before(segments, best_case, get_hit(search.hits, 0)):
            _search_branch(search, segments, segment, branch, start_row, stop_row)
    hits = sort_hits(segments, search.hits)
    return encode_hits(segments, hits) if len(hits) else None


@compile_kernel()
def _search_branch(
    search: _Search,
    segments: list[Columns],
    segment: int,
    branch: int,
    start_row: int,
    stop_row: int,
) -> None:
    query, is_cosine, hits, distances, box, scores, candidates = search
    columns = segments[segment]
    codes, errors, spans = columns.codes, columns.code_errors, columns.row_spans
    first_block, row_count = branch * BRANCH_BLOCKS, len(columns.states)
    first_node = columns.branch_count + first_block
    block_count = min(BRANCH_BLOCKS, len(codes) - first_block)
    boxes = get_sibling_boxes(columns.boxes, len(query), first_node, block_count)
    compute_box_distances(query, boxes, block_count, is_cosine, distances)
    nearest = 0
    for sibling in range(block_count):
        if distances[sibling] < distances[nearest]:
            nearest = sibling
    candidate_count = 0
    for step in range(BRANCH_BLOCKS):
        sibling = nearest ^ step  # The nearest block, then ever larger subtrees around it.
        limit = get_hit(hits, 0)
        if sibling >= block_count or distances[sibling] > limit[0]:
            continue
        block, node = first_block + sibling, first_node + sibling
        if not is_hit_before(segments, (distances[sibling], segment, spans[node, 0] + 0), limit):
            continue
        for edge in range(2 * len(query)):
            box[edge] = boxes[np.uint64(edge * block_count + sibling)]
        reach = convert_to_euclidean(limit[0], is_cosine) + errors[block]
        score_block(codes[block], box, query, reach, scores)
        match_count = 0
        for index in range(BLOCK_ROWS):
            match_count += scores[index] <= SCORE_LIMIT
        if match_count == 0:
            continue
        for index in range(min(BLOCK_ROWS, row_count - block * BLOCK_ROWS)):
            candidates[np.uint64(candidate_count)] = block * BLOCK_ROWS + index
            candidate_count += scores[index] <= SCORE_LIMIT
        if candidate_count >= _CANDIDATE_BATCH_SIZE:
            _check_candidates(
                search, segments, segment, candidates[:candidate_count], start_row, stop_row
            )
            candidate_count = 0
    if candidate_count:
        _check_candidates(
            search, segments, segment, candidates[:candidate_count], start_row, stop_row
        )


@compile_kernel()
def _check_candidates(
    search: _Search,
    segments: list[Columns],
    segment: int,
    candidates: Rows,
    start_row: int,
    stop_row: int,
) -> None:
    columns = segments[segment]
    tree_rows, vectors, states = columns.tree_rows, columns.vectors, columns.states
    query, hits = search.query, search.hits
    for position in candidates:
        row = tree_rows[position] + 0
        hit = (compute_distance(query, vectors, row, search.is_cosine), segment, row)
        if (
            is_hit_before(segments, hit, get_hit(hits, 0))
            and start_row <= row < stop_row
            and states[row] != DELETED
        ):
            replace_root(segments, hits, len(hits), hit)
