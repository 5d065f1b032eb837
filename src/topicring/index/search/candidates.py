"""The exact check of the *candidates*: the rows that no bound has excluded."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_borrowing_kernel
from topicring.index.search.codes import (
    MAX_SCORE_LIMIT,
    Frame,
    Scores,
    compute_score_limit,
    score_leaves,
)
from topicring.index.search.distance import compute_distance, convert_to_euclidean, may_be_within
from topicring.index.search.hits import offer_row
from topicring.index.search.layout import LEAF_ROWS, STAGE_AXES, find_lowest_bit
from topicring.index.search.state import CANDIDATE_BATCH_SIZE, MASK_BITS, Search, SegmentView
from topicring.index.spans import to_int64

_ROW_WORK = 2
_ABORTED = -1.0  # A radius that prunes everything.


@compile_borrowing_kernel(forceinline=True)
def _count_scores(scores: Scores, score_count: int, limit: int) -> int:
    """Return how many scores are at most `limit`. They are padded to whole masks."""
    count = np.int16(0)
    for index in range(-(-score_count // MASK_BITS) * MASK_BITS):
        count = np.int16(count + (scores[index] <= np.int16(limit)))
    return int(count)


@compile_borrowing_kernel()
def add_candidates(
    search: Search, segment: SegmentView, frame: Frame, first_leaf: int, leaf_mask: int
) -> None:
    """Add the rows of one block's leaves that pass the filter, and check any full batch.

    If many pass, the lowest scores are checked first, so that their radius rejects the others.
    """
    scratch = search.scratch
    scores, leaves, candidates = scratch.scores, scratch.leaves, scratch.candidates
    codes, norms, weights = segment.codes, segment.norms, scratch.weights
    if len(search.query) <= STAGE_AXES:
        count = score_leaves(codes, norms, 1, first_leaf, leaf_mask, frame, weights, leaves, scores)
    else:
        count = score_leaves(codes, norms, 2, first_leaf, leaf_mask, frame, weights, leaves, scores)
    for lane in range(MASK_BITS):
        scores[np.uint64(count * LEAF_ROWS + lane)] = MAX_SCORE_LIMIT + 1
    score_count, added_count, added_limit = count * LEAF_ROWS, 0, -MAX_SCORE_LIMIT
    batch_size = len(search.hits) + CANDIDATE_BATCH_SIZE
    while True:
        radius = convert_to_euclidean(scratch.radius, search.is_cosine)
        limit = compute_score_limit(radius, frame)
        low, cut, cut_count = added_limit, limit, _count_scores(scores, score_count, limit)
        while cut_count > added_count + batch_size and low + 1 < cut:
            middle = (low + cut) >> 1
            middle_count = _count_scores(scores, score_count, middle)
            if middle_count < added_count + batch_size - CANDIDATE_BATCH_SIZE:
                low = middle
            else:
                cut, cut_count = middle, middle_count
        count = scratch.candidate_count
        for first in range(0, score_count if cut_count > added_count else 0, MASK_BITS):
            mask = 0
            for lane in range(MASK_BITS):
                score = scores[np.uint64(first + lane)]
                mask |= int((np.int16(added_limit) < score) & (score <= np.int16(cut))) << lane
            while mask:
                index = first + find_lowest_bit(mask)
                mask &= mask - 1
                leaf = leaves[np.uint64(index // LEAF_ROWS)]
                candidates[np.uint64(count)] = leaf * LEAF_ROWS + index % LEAF_ROWS
                count += 1
        scratch.candidate_count = count
        if count >= CANDIDATE_BATCH_SIZE or cut < limit or radius == np.inf:
            check_positions(search, segment)
        if cut == limit or scratch.work > scratch.max_work:
            return
        added_count, added_limit, batch_size = cut_count, cut, 2 * batch_size


@compile_borrowing_kernel()
def check_positions(search: Search, segment: SegmentView) -> None:
    """Check and remove the candidates, which are positions in `segment`."""
    scratch = search.scratch
    tree_rows, candidates, row_count = segment.tree_rows, scratch.candidates, 0
    for index in range(scratch.candidate_count):
        position = candidates[index]
        candidates[np.uint64(row_count)] = tree_rows[np.uint64(min(position, len(tree_rows) - 1))]
        row_count += position < len(tree_rows)  # The last leaf may be partly empty.
    scratch.candidate_count = 0
    _check_rows(search, segment, row_count)


@compile_borrowing_kernel()
def check_listed_rows(search: Search, segment: SegmentView, rows: NDArray[np.int64]) -> None:
    candidates = search.scratch.candidates
    for first in range(0, len(rows), len(candidates)):
        count = min(len(rows) - first, len(candidates))
        for index in range(count):
            candidates[index] = rows[np.uint64(first + index)]
        _check_rows(search, segment, count)


@compile_borrowing_kernel()
def _check_rows(search: Search, segment: SegmentView, count: int) -> None:
    """Offer the first `count` candidates, which are rows by now, to the hits."""
    scratch = search.scratch
    scratch.work += _ROW_WORK * count
    if scratch.work > scratch.max_work:
        scratch.radius = _ABORTED
        return
    query, vectors, rows = search.query, segment.vectors, scratch.candidates
    kept_count, sink, last_axis = 0, np.float32(0), np.uint64(len(query) - 1)
    for index in range(count):
        rows[np.uint64(kept_count)] = row = rows[index]
        kept_count += (segment.start_row <= row) & (row < segment.stop_row)
    # A mark and a vector cost a cache miss each, so the one that excludes more rows is read first.
    reads_marks_first = scratch.live_balance < 0
    if reads_marks_first:
        kept_count = _keep_live_rows(search, segment, kept_count)
    for index in range(kept_count):
        sink += vectors[rows[index], 0] + vectors[rows[index], last_axis]
    scratch.sink, near_count = int(sink > 0), 0
    for index in range(kept_count):
        rows[np.uint64(near_count)] = row = rows[index]
        near_count += may_be_within(query, vectors, row, scratch.radius, search.is_cosine)
    if not reads_marks_first:
        near_count = _keep_live_rows(search, segment, near_count)
    for index in range(near_count):
        distance = compute_distance(query, vectors, rows[index], search.is_cosine)
        if distance <= scratch.radius:
            offer_row(search, distance, segment.number, to_int64(rows[index]))


@compile_borrowing_kernel()
def _keep_live_rows(search: Search, segment: SegmentView, count: int) -> int:
    """Move the live ones of the first `count` candidates to the front, and return their count."""
    rows, states, live_count = search.scratch.candidates, segment.states, 0
    for index in range(count):  # No branch depends on a read that may miss the cache.
        rows[np.uint64(live_count)] = row = rows[index]
        live_count += states[row] != 0
    search.scratch.live_balance += 2 * live_count - count
    return live_count
