"""The exact top-k search of short vectors, over all segments in one kernel call.

Branches are visited nearest first, and so are their blocks. Boxes prune both, edges prune leaves,
and codes prune rows. Each level first reads one word of every cache line that it will need, so that
the misses overlap: numba has no prefetch instruction. The sum of those words goes to `sink`, or
LLVM would remove the reads. Its multiplication by 3 keeps LLVM from using slow vector gathers.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_borrowing_kernel, compile_kernel
from topicring.index.keys import find_boundary_row
from topicring.index.search.candidates import add_candidates, check_listed_rows, check_positions
from topicring.index.search.codes import compute_frame, compute_score_limit, filter_leaves
from topicring.index.search.distance import (
    compute_box_distances,
    convert_to_euclidean,
    decode_query,
)
from topicring.index.search.edges import (
    choose_columns,
    compute_center_radius,
    move_center,
    scale_columns,
    select_leaves,
)
from topicring.index.search.hits import can_improve, sort_hits
from topicring.index.search.layout import (
    BLOCK_LEAVES,
    BRANCH_BLOCKS,
    BRANCH_ROWS,
    CACHE_LINE_BYTES,
    LEAF_ROWS,
    STAGE_WORDS,
    count_leaf_words,
    find_lowest_bit,
    find_sibling_boxes,
    sum_words,
)
from topicring.index.search.state import HIT_DTYPE, Search, SearchState, SegmentView, view_segment

_SEGMENT_WORK = 100
# A *round* of blocks shares its cache misses, but selects all its leaves with the same radius.
# A search without a radius therefore begins with a round of one block.
_ROUND_GROWTH = 2
_DENSE_LEAVES = 40
_LINE_WORDS = CACHE_LINE_BYTES // 2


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
    if len(state.query) * 4 != len(vector) or len(state.hits) != k:
        state.query, state.hits = np.empty(len(vector) // 4, np.float64), np.empty(k, HIT_DTYPE)
    search = Search(state, state.scratch[0], state.query, state.hits, state.is_cosine)
    scratch = search.scratch
    decode_query(vector, search.query)
    scratch.hit_count, scratch.radius, scratch.work, scratch.max_work = 0, radius, 0, max_work
    scratch.round_blocks = 1 if radius == np.inf else BRANCH_BLOCKS
    scratch.after_distance, scratch.live_balance = after_distance, 0
    if after_distance >= 0:
        state.after_key = np.frombuffer(after_key, np.uint64).reshape(-1, KEY_BYTES // 8)
    count = _list_branches(search, start, end)
    distances, branches = state.branch_distances[:count], state.branches
    nearest = _find_next_branch(search, distances)
    while nearest >= 0:
        segment = view_segment(state.segments[branches[nearest] >> 32])
        while nearest >= 0 and branches[nearest] >> 32 == segment.number:
            branch, distance = branches[nearest] & 0xFFFFFFFF, distances[nearest]
            distances[nearest] = np.inf
            if _can_span_improve(search, segment, branch, distance):
                _search_branch(search, segment, branch)
            nearest = _find_next_branch(search, distances)
        if scratch.candidate_count:
            check_positions(search, segment)
    if not scratch.hit_count or scratch.work > max_work:
        return None
    sort_hits(search)
    return search.hits[: scratch.hit_count].tobytes()  # Returning an array would call into Python.


@compile_borrowing_kernel(forceinline=True)
def _find_next_branch(search: Search, distances: NDArray[np.float64]) -> int:
    """Return the index of the nearest branch, or -1 if no unvisited one is within the radius."""
    nearest, lowest = -1, np.inf
    for index in range(len(distances)):  # On a tie, the earlier segment wins.
        if distances[index] < lowest:
            nearest, lowest = index, distances[index]
    return nearest if lowest <= search.scratch.radius else -1


@compile_kernel()
def _list_branches(search: Search, start: bytes, end: bytes) -> int:
    """List the branches within the radius, and return their count. Check any listed rows."""
    state, scratch = search.state, search.scratch
    distances, branches, count = state.branch_distances, state.branches, 0
    start_prefix, end_prefix = _read_prefix(start), _read_prefix(end)
    for segment in state.segments:
        scratch.work += _SEGMENT_WORK
        row_count = segment.row_count
        segment.start_row, segment.stop_row = 0, row_count
        if not (start_prefix < segment.low_prefix and segment.high_prefix < end_prefix):
            segment.start_row = find_boundary_row(segment.keys, start)
            segment.stop_row = find_boundary_row(segment.keys, end)
        if segment.is_listed:
            check_listed_rows(search, view_segment(segment), segment.listed_rows)
            continue
        boxes, branch_count = segment.boxes, -(-row_count // BRANCH_ROWS)
        own = distances[count:]
        compute_box_distances(search.query, boxes, 0, branch_count, search.is_cosine, own)
        for branch in range(branch_count):
            distance = own[branch]
            distances[count], branches[count] = distance, segment.index << 32 | branch
            count += distance <= scratch.radius
            if distance <= scratch.radius < np.inf:  # It will probably be visited.
                _prefetch_boxes(search, boxes, row_count, branch)
    return count


@compile_kernel()
def _read_prefix(boundary: bytes) -> np.uint64:
    """Return the first 8 bytes of a key or of KEY_SPACE_END, as a big-endian integer."""
    prefix = np.uint64(0)
    for index in range(8):
        prefix = prefix << np.uint64(8) | np.uint64(boundary[index])
    return prefix


@compile_borrowing_kernel()
def _can_span_improve(search: Search, segment: SegmentView, node: int, distance: float) -> bool:
    """Return whether a node at `distance` may hold a row that enters the hits.

    This compares the node's lowest row too, so that identical vectors are not all checked.
    """
    spans = segment.row_spans
    first_row = max(spans[2 * node], segment.start_row)
    last_row = min(spans[2 * node + 1], segment.stop_row - 1)
    return first_row <= last_row and can_improve(search, distance, segment.number, first_row)


@compile_borrowing_kernel()
def _search_branch(search: Search, segment: SegmentView, branch: int) -> None:
    scratch = search.scratch
    query, boxes, distances = search.query, segment.boxes, scratch.block_distances
    first_node, block_count = find_sibling_boxes(segment.row_count, branch)
    first_side = 2 * len(query) * first_node
    _prefetch_boxes(search, boxes, segment.row_count, branch)
    compute_box_distances(query, boxes, first_side, block_count, search.is_cosine, distances)
    count = _sort_blocks(
        distances, block_count, scratch.radius, scratch.sort_keys, scratch.siblings
    )
    if count:
        center = scratch.center[: len(query)]
        scratch.center_factor = move_center(query, scratch.radius, search.is_cosine, center)
        choose_columns(center, boxes, first_side, block_count, scratch.masks, scratch.scales)
        scale_columns(center, boxes, first_side, block_count, scratch.scales, scratch.terms)
    first = 0
    while first < count:
        stop = min(first + scratch.round_blocks, count)
        scratch.round_blocks = min(scratch.round_blocks * _ROUND_GROWTH, BRANCH_BLOCKS)
        stop_kept = _keep_round_blocks(search, segment, first_node, first, stop)
        stop_selected = _select_round_leaves(search, segment, branch, first, stop_kept)
        _score_round_rows(search, segment, branch, first, stop_selected)
        first = stop


@compile_borrowing_kernel(forceinline=True)
def _sort_blocks(
    distances: NDArray[np.float64],
    block_count: int,
    radius: float,
    keys: NDArray[np.int32],
    siblings: NDArray[np.int64],
) -> int:
    """List the blocks within `radius`, roughly nearest first, and return their count."""
    count = 0
    for block in range(block_count):
        bits = np.float32(distances[block]).view(np.int32)
        keys[np.uint64(count)] = bits & -BRANCH_BLOCKS | block
        count += distances[block] <= radius
    for index in range(count):  # Counting the lower keys needs no branch.
        rank = np.int32(0)
        for other in range(count):
            rank = np.int32(rank + (keys[other] < keys[index]))
        siblings[np.uint64(rank)] = keys[index] % BRANCH_BLOCKS
    return count


@compile_borrowing_kernel(forceinline=True)
def _keep_round_blocks(
    search: Search, segment: SegmentView, first_node: int, first: int, stop: int
) -> int:
    """Move those of `siblings[first:stop]` that can improve the hits to the front."""
    scratch = search.scratch
    siblings, distances, kept = scratch.siblings, scratch.block_distances, first
    radius, is_whole = scratch.radius, segment.stop_row - segment.start_row == segment.row_count
    for rank in range(first, stop):
        siblings[np.uint64(kept)] = sibling = siblings[np.uint64(rank)]
        distance = distances[np.uint64(sibling)]
        if is_whole and distance != radius:
            kept += distance < radius
        else:
            kept += _can_span_improve(search, segment, first_node + sibling, distance)
    return kept


@compile_borrowing_kernel(inline="always")
def _select_round_leaves(
    search: Search, segment: SegmentView, branch: int, first: int, stop: int
) -> int:
    """Replace the column masks of `siblings[first:stop]` by masks of their leaves.

    Move the blocks that have any to the front, and return the end of those.
    """
    scratch = search.scratch
    siblings, masks, scales, terms = scratch.siblings, scratch.masks, scratch.scales, scratch.terms
    edges, block_edges = segment.edges, 2 * len(search.query) * BLOCK_LEAVES
    row_count, kept, sink = segment.row_count, first, 0
    blocks = _mask_blocks(siblings, first, stop)
    while blocks:
        sibling, blocks = find_lowest_bit(blocks), blocks & blocks - 1
        columns = masks[np.uint64(sibling)]
        first_edge = (branch * BRANCH_BLOCKS + sibling) * block_edges
        while columns:
            index = first_edge + find_lowest_bit(columns) * BLOCK_LEAVES
            sink, columns = 3 * sink + edges[np.uint64(index)], columns & columns - 1
    radius, squares = convert_to_euclidean(scratch.radius, search.is_cosine), scratch.squares
    radius = compute_center_radius(search.query, radius, scratch.center, scratch.center_factor)
    for rank in range(first, stop):
        sibling = siblings[np.uint64(rank)]
        block, columns = branch * BRANCH_BLOCKS + sibling, masks[np.uint64(sibling)]
        first_edge, scaled_radius = block * block_edges, radius * scales[np.uint64(sibling)]
        mask = select_leaves(edges, first_edge, columns, terms, sibling, scaled_radius, squares)
        leaf_count = -(-row_count // LEAF_ROWS) - block * BLOCK_LEAVES
        if leaf_count < BLOCK_LEAVES:
            mask &= (1 << leaf_count) - 1
        siblings[np.uint64(kept)], masks[np.uint64(sibling)] = sibling, mask
        kept += mask != 0
    scratch.sink = sink
    return kept


@compile_borrowing_kernel(inline="always")
def _score_round_rows(
    search: Search, segment: SegmentView, branch: int, first: int, stop: int
) -> None:
    """Score the selected leaves of `siblings[first:stop]`, and check the rows that pass."""
    scratch, query, boxes = search.scratch, search.query, segment.boxes
    siblings, masks, weights = scratch.siblings, scratch.masks, scratch.weights
    first_node, block_count = find_sibling_boxes(segment.row_count, branch)
    codes, norms, units = segment.codes, segment.norms, segment.units
    leaf_words, sink = count_leaf_words(len(query)), 0
    blocks = _mask_blocks(siblings, first, stop)
    while blocks:
        sibling, blocks = find_lowest_bit(blocks), blocks & blocks - 1
        block, mask = branch * BRANCH_BLOCKS + sibling, masks[np.uint64(sibling)]
        sink += units[np.uint64(2 * block)] > 0
        sink += _prefetch_leaves(codes, norms, leaf_words, block * BLOCK_LEAVES, mask)
    scratch.sink = sink
    for rank in range(first, stop):
        sibling = siblings[np.uint64(rank)]
        distance = scratch.block_distances[np.uint64(sibling)]
        if distance >= scratch.radius and not _can_span_improve(
            search, segment, first_node + sibling, distance
        ):
            continue
        block, first_side = branch * BRANCH_BLOCKS + sibling, 2 * len(query) * first_node + sibling
        block_units = units[np.uint64(2 * block)], units[np.uint64(2 * block + 1)]
        frame = compute_frame(
            query, boxes, first_side, block_count, block_units, scratch.slopes, weights
        )
        first_leaf, mask = block * BLOCK_LEAVES, masks[np.uint64(sibling)]
        limit = compute_score_limit(convert_to_euclidean(scratch.radius, search.is_cosine), frame)
        if leaf_words == STAGE_WORDS:
            mask = filter_leaves(codes, norms, 1, first_leaf, mask, frame, weights, limit)
        else:
            mask = filter_leaves(codes, norms, 2, first_leaf, mask, frame, weights, limit)
        if mask:
            add_candidates(search, segment, frame, first_leaf, mask)
    if scratch.candidate_count and scratch.round_blocks < BRANCH_BLOCKS:
        check_positions(search, segment)  # The radius is still shrinking fast.


@compile_borrowing_kernel(forceinline=True)
def _prefetch_boxes(
    search: Search, boxes: NDArray[np.float32], row_count: int, branch: int
) -> None:
    first_node, block_count = find_sibling_boxes(row_count, branch)
    first_side, sink = 2 * len(search.query) * first_node, np.float32(0)
    for index in range(0, 2 * len(search.query) * block_count, CACHE_LINE_BYTES // 4):
        sink += boxes[np.uint64(first_side + index)]
    search.scratch.sink = sink > 0


@compile_borrowing_kernel(forceinline=True)
def _mask_blocks(siblings: NDArray[np.int64], first: int, stop: int) -> int:
    """Return `siblings[first:stop]` as a mask. Memory is read faster in the order of its bits."""
    mask = 0
    for rank in range(first, stop):
        mask |= 1 << siblings[np.uint64(rank)]
    return mask


@compile_borrowing_kernel(forceinline=True)
def _prefetch_leaves(
    codes: NDArray[np.uint16], norms: NDArray[np.uint8], leaf_words: int, first_leaf: int, mask: int
) -> int:
    """Read each cache line of the leaves in `mask`, or stream the block if that is nearly all."""
    leaf_count, remaining_mask = 0, mask
    while remaining_mask:
        leaf_count, remaining_mask = leaf_count + 1, remaining_mask & remaining_mask - 1
    if leaf_count >= _DENSE_LEAVES:
        first = first_leaf * leaf_words
        return sum_words(codes, first, min(BLOCK_LEAVES * leaf_words, len(codes) - first))
    sink = 0
    while mask:
        leaf, mask = first_leaf + find_lowest_bit(mask), mask & mask - 1
        word, sink = leaf * leaf_words, sink + norms[np.uint64(leaf * LEAF_ROWS)]
        sink += codes[np.uint64(word)] + codes[np.uint64(word + _LINE_WORDS)]
        if leaf_words > STAGE_WORDS:
            word += STAGE_WORDS
            sink += codes[np.uint64(word)] + codes[np.uint64(word + _LINE_WORDS)]
    return sink
