"""Kernels that bound the distances of wide vectors by their codes. See `wide_layout`.

Let z be the rotated query, rounded in each stage to integer *weights* times a unit. Then

    |y - z|^2 = |c - z|^2 + (|y|^2 - |c|^2) - 2 r.z,

and by the Cauchy-Schwarz inequality, after any stage

    r.z <= sum over the stages so far of (r'.z + |error| |z_stage|) + |tail| |z_tail|.

A leaf is dropped once this bounds all its rows beyond the radius. A row's *score* in a stage is the
sum of (code - 8) weight, so r'.z = step unit (score + sum of weights / 2). The sum of |weight| is
below 2^12, so |score| < 2^15: partial sums may wrap around, but 16 bits give the exact score.

With M the block's largest |y| and d the dimensions, two margins remain:

- |y - z| exceeds the true distance by at most the query's rounding, plus the rotation's relative
  error on both vectors.
- Every term above, and every partial sum, is below 16 (M + |z|)^2. Float32 errors thus add up to
  less than (d + 64) 2^-20 (M + |z|)^2, in any order of summation: at most 5 d 2^-24 (M + |z|)^2
  come from the sums over axes, and the rest from 6 operations in each stage of 64 axes.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.layout import WORD_AXES, allocate_aligned, sum_words
from topicring.index.search.tree import encode_entry, partition_rows
from topicring.index.search.wide_layout import (
    BLOCK_LEAVES,
    CENTROID_UNIT,
    CODE_WORDS,
    ERROR_UNIT,
    LEAF_ROWS,
    MAX_NORM,
    MIN_UNIT,
    STAGE_AXES,
    STEP,
    TAIL_UNIT,
    TILE_WORDS,
    WideParts,
    view_wide_parts,
)

# `bound` never exceeds the row's squared distance. `estimate` is its most likely value.
CANDIDATE_DTYPE = np.dtype(
    [("bound", np.float64), ("estimate", np.float64), ("segment", np.int64), ("row", np.int64)],
    align=True,
)
# The columns of a query's `terms`, which have one row for each stage.
TERM_COUNT = 5
_UNIT, _WEIGHT_SUM, _STAGE_NORM, _TAIL_NORM, _ROUNDING = range(TERM_COUNT)

_MAX_WEIGHT_SUM = 4060  # Rounding adds at most STAGE_AXES / 2.
_PREFETCH_LEAVES = 64
_UNORDERED = {"reassoc", "contract"}


@compile_kernel(fastmath=_UNORDERED)
def _rotate_query(
    vector: bytes, mean: NDArray[np.float32], matrix: NDArray[np.float32]
) -> NDArray[np.float32]:
    """`mean` is empty if there is no rotation. With cold caches, BLAS takes thrice as long."""
    query = np.frombuffer(vector, np.float32)
    centered, rotated = np.empty(len(query), np.float32), np.empty(len(query), np.float32)
    for axis in range(len(query)):
        rotated[axis] = centered[axis] = query[axis] - mean[axis] if len(mean) else query[axis]
    for row in range(len(mean)):
        total = np.float32(0)
        for axis in range(len(mean)):
            total += matrix[row, axis] * centered[axis]
        rotated[row] = total
    return rotated


@compile_kernel(nogil=True)
def round_query(
    vector: bytes,
    mean: NDArray[np.float32],
    matrix: NDArray[np.float32],
    rounded: NDArray[np.float32],
    terms: NDArray[np.float64],
) -> NDArray[np.int16]:
    """Fill z and its terms, and return its factors for each axis and lane, in whole stages."""
    factors: NDArray[np.int16] = allocate_aligned(2 * len(rounded) * LEAF_ROWS).view(np.int16)
    rotated, tail_square, rounding_square = _rotate_query(vector, mean, matrix), 0.0, 0.0
    for stage in range(len(terms) - 1, -1, -1):
        first, total = stage * STAGE_AXES, 0.0
        for axis in range(first, min(first + STAGE_AXES, len(rotated))):
            total += abs(rotated[axis])
        unit = max(total / _MAX_WEIGHT_SUM, MIN_UNIT)
        square, weight_sum, weight = 0.0, 0, 0
        for axis in range(first, first + STAGE_AXES):
            value = rotated[axis] if axis < len(rotated) else 0.0
            previous, weight = weight if axis % WORD_AXES else 0, int(np.rint(value / unit))
            # A shifted word still holds the higher codes. The next factor cancels them.
            factors[axis * LEAF_ROWS : (axis + 1) * LEAF_ROWS] = weight - 16 * previous
            rounded[axis] = weight * unit
            weight_sum += weight
            square += (weight * unit) ** 2
            rounding_square += (weight * unit - value) ** 2
        terms[stage, _UNIT], terms[stage, _WEIGHT_SUM] = unit, weight_sum
        terms[stage, _STAGE_NORM] = math.sqrt(square)
        terms[stage, _TAIL_NORM] = math.sqrt(tail_square)
        terms[stage, _ROUNDING] = math.sqrt(rounding_square)  # Of this stage and the later ones.
        tail_square += square
    return factors


@compile_kernel(nogil=True, fastmath=_UNORDERED)
def measure_centroids(
    structure: NDArray[np.uint8],
    row_count: int,
    rounded: NDArray[np.float32],
    centroid_squares: NDArray[np.float32],
) -> float:
    """Compute |c - z|^2 for each block, and return the lowest."""
    parts = view_wide_parts(structure, row_count, len(rounded))
    centroids, scales, lowest = parts.centroids, parts.scales, np.inf
    for block in range(len(centroids)):
        square, unit = np.float32(0), scales[block, CENTROID_UNIT]
        for axis in range(len(rounded)):
            difference = np.float32(centroids[block, axis]) * unit - rounded[axis]
            square += difference * difference
        centroid_squares[block], lowest = square, min(lowest, float(square))
    return lowest


@compile_kernel(nogil=True)
def scan_blocks(
    structure: NDArray[np.uint8],
    states: NDArray[np.uint8],
    is_sparse: bool,
    centroid_squares: NDArray[np.float32],
    span: tuple[int, int],
    shell: tuple[float, float],
    factors: NDArray[np.int16],
    terms: NDArray[np.float64],
    rotation_error: float,
    radius: float,
    segment: int,
) -> tuple[bytes, float, int]:
    """Return the live rows that may be within the Euclidean `radius`, as candidates.

    Also return their lowest estimate, and the number of tiles that were read. This scans the blocks
    in `span` with `shell[0] < |c - z|^2 <= shell[1]`. If the live rows are sparse, it pays to look
    them up first.
    """
    parts = view_wide_parts(structure, len(states), len(terms) * STAGE_AXES)
    squares, tree_rows = parts.squares, parts.tree_rows
    first_block, stop_block = span[0], min(span[1], len(parts.scales))
    leaves, count = np.empty((stop_block - first_block) * BLOCK_LEAVES, np.int64), 0
    limits = np.empty(len(parts.scales), np.float32)
    for block in range(first_block, stop_block):
        if not shell[0] < centroid_squares[block] <= shell[1]:
            continue
        slack, margin = _compute_margins(parts, block, terms, rotation_error)
        limits[block] = (radius + slack) ** 2 + margin - centroid_squares[block]
        first = block * BLOCK_LEAVES
        for leaf in range(first, min(first + BLOCK_LEAVES, len(squares) // LEAF_ROWS)):
            leaves[count] = leaf
            count += 1
    memory = allocate_aligned((8 * count + 2) * LEAF_ROWS)
    scores = memory[: 2 * LEAF_ROWS].view(np.int16)
    sums = memory[2 * LEAF_ROWS : (4 * count + 2) * LEAF_ROWS].view(np.float32)
    next_sums = memory[(4 * count + 2) * LEAF_ROWS : (8 * count + 2) * LEAF_ROWS].view(np.float32)
    if is_sparse:
        count = _select_live_rows(parts, states, leaves, count, sums)
    tile_count = 0
    for stage in range(len(terms)):
        tile_count += count
        has_sums = is_sparse or stage > 0
        count = _scan_stage(
            parts, stage, has_sums, leaves, count, factors, terms, limits, scores, sums, next_sums
        )
        sums, next_sums = next_sums, sums
    candidates, candidate_count = np.empty(count * LEAF_ROWS, CANDIDATE_DTYPE), 0
    tiles, last, lowest = parts.tiles, len(terms) - 1, np.inf
    for index in range(count):
        leaf, block = leaves[index], leaves[index] // BLOCK_LEAVES
        slack, margin = _compute_margins(parts, block, terms, rotation_error)
        tail_scale = 2 * _get_tail_norm(parts, terms, last) * parts.units[last, block, TAIL_UNIT]
        first_norm = (last * (len(squares) // LEAF_ROWS) + leaf) * TILE_WORDS + CODE_WORDS
        for lane in range(min(len(states) - leaf * LEAF_ROWS, LEAF_ROWS)):
            tail = tail_scale * (tiles[np.uint64(first_norm + lane)] >> 8)
            total = sums[np.uint64(index * LEAF_ROWS + lane)] - tail
            if total <= limits[block] and states[tree_rows[leaf * LEAF_ROWS + lane]]:
                square = np.float64(total) + centroid_squares[block]
                candidate = candidates[candidate_count]
                candidate.bound = max(math.sqrt(max(square - margin, 0.0)) - slack, 0.0) ** 2
                candidate.estimate = square + tail + _sum_errors(parts, leaf, lane, terms)
                candidate.segment, candidate.row = segment, tree_rows[leaf * LEAF_ROWS + lane]
                candidate_count, lowest = candidate_count + 1, min(lowest, candidate.estimate)
    return candidates[:candidate_count].tobytes(), lowest, tile_count


@compile_kernel()
def _select_live_rows(
    parts: WideParts,
    states: NDArray[np.uint8],
    leaves: NDArray[np.int64],
    count: int,
    sums: NDArray[np.float32],
) -> int:
    """Start the sums, as infinite for other rows. Keep the leaves with a live row; count them."""
    squares, tree_rows, kept_count = parts.squares, parts.tree_rows, 0
    for index in range(count):
        leaf, is_kept = leaves[index], False
        for lane in range(LEAF_ROWS):
            position = np.uint64(leaf * LEAF_ROWS + lane)
            is_live = states[tree_rows[position]] != 0
            sums[np.uint64(kept_count * LEAF_ROWS + lane)] = (
                squares[position] if is_live else np.inf
            )
            is_kept |= is_live
        leaves[kept_count] = leaf
        kept_count += is_kept
    return kept_count


@compile_kernel(forceinline=True)
def _compute_margins(
    parts: WideParts, block: int, terms: NDArray[np.float64], rotation_error: float
) -> tuple[float, float]:
    """Return what rounding may add to a distance in `block`, and then to its square."""
    rounding = terms[0, _ROUNDING]
    norm = math.sqrt(terms[0, _STAGE_NORM] ** 2 + terms[0, _TAIL_NORM] ** 2)
    scale = parts.scales[block, MAX_NORM] + norm + rounding
    margin = (len(terms) + 1) * STAGE_AXES * 2.0**-20 * scale * scale
    return rounding + 1.01 * rotation_error * scale, margin


@compile_kernel(forceinline=True)
def _find_query_stage(parts: WideParts, stage: int) -> int:
    """Return the stage of z whose axes the codes of `stage` have."""
    return 0 if parts.is_refined[0] and stage == len(parts.units) - 1 else stage


@compile_kernel(forceinline=True)
def _get_tail_norm(parts: WideParts, terms: NDArray[np.float64], stage: int) -> float:
    return float(terms[min(stage, len(terms) - 1 - parts.is_refined[0]), _TAIL_NORM])


@compile_kernel(forceinline=True)
def _sum_errors(parts: WideParts, leaf: int, lane: int, terms: NDArray[np.float64]) -> float:
    """Return what the error norms have subtracted from a row's bound."""
    leaf_count, total = len(parts.squares) // LEAF_ROWS, 0.0
    for stage in range(len(terms)):
        level = parts.tiles[(stage * leaf_count + leaf) * TILE_WORDS + CODE_WORDS + lane] & 0xFF
        unit = parts.units[stage, leaf // BLOCK_LEAVES, ERROR_UNIT]
        total += 2 * level * unit * terms[_find_query_stage(parts, stage), _STAGE_NORM]
    return total


@compile_kernel(fastmath={"contract"})
def _scan_stage(
    parts: WideParts,
    stage: int,
    has_sums: bool,
    leaves: NDArray[np.int64],
    count: int,
    factors: NDArray[np.int16],
    terms: NDArray[np.float64],
    limits: NDArray[np.float32],
    scores: NDArray[np.int16],
    sums: NDArray[np.float32],
    next_sums: NDArray[np.float32],
) -> int:
    """Add a stage to the sums of `count` leaves. Move those that remain to the front; count them.

    A sum is a row's bound without |c - z|^2 and the tail. Unless it `has_sums`, it is the square.
    """
    tiles, squares, units = parts.tiles, parts.squares, parts.units[stage]
    first_tile, query_stage = stage * (len(squares) // LEAF_ROWS), _find_query_stage(parts, stage)
    first_factor, kept_count, sink = query_stage * STAGE_AXES * LEAF_ROWS, 0, 0
    offset = np.int16(-8 * terms[query_stage, _WEIGHT_SUM])
    half_sum = np.float32(terms[query_stage, _WEIGHT_SUM] / 2)
    code_factor = np.float32(-2 * terms[query_stage, _UNIT])
    error_factor = np.float32(-2 * terms[query_stage, _STAGE_NORM])
    tail_factor = np.float32(-2 * _get_tail_norm(parts, terms, stage))
    previous_sums = sums if has_sums else squares
    for index in range(count):
        if index % _PREFETCH_LEAVES == 0:
            stop = min(index + _PREFETCH_LEAVES, count)
            sink += _prefetch_tiles(tiles, first_tile, leaves, index, stop)
        leaf = leaves[index]
        block, first_word = np.uint64(leaf // BLOCK_LEAVES), (first_tile + leaf) * TILE_WORDS
        for lane in range(LEAF_ROWS):
            word, factor = first_word + lane, first_factor + lane
            scores[lane] = (
                offset
                + _score_words(tiles, word, factors, factor, 0)
                + _score_words(tiles, word, factors, factor, 4)
                + _score_words(tiles, word, factors, factor, 8)
                + _score_words(tiles, word, factors, factor, 12)
            )
        code_scale, error_scale = (
            code_factor * units[block, STEP],
            error_factor * units[block, ERROR_UNIT],
        )
        tail_scale, limit, is_kept = tail_factor * units[block, TAIL_UNIT], limits[block], False
        first_sum = (index if has_sums else leaf) * LEAF_ROWS
        for lane in range(LEAF_ROWS):
            norms = tiles[np.uint64(first_word + CODE_WORDS + lane)]
            total = previous_sums[np.uint64(first_sum + lane)]
            total += code_scale * (np.float32(scores[lane]) + half_sum)
            total += error_scale * np.float32(np.uint8(norms))
            next_sums[np.uint64(kept_count * LEAF_ROWS + lane)] = total
            is_kept |= total + tail_scale * np.float32(np.uint8(norms >> 8)) <= limit
        leaves[np.uint64(kept_count)] = leaf
        kept_count += is_kept
    scores[0] = sink  # Or LLVM would remove the reads.
    return kept_count


@compile_kernel(forceinline=True)
def _prefetch_tiles(
    tiles: NDArray[np.uint16], first_tile: int, leaves: NDArray[np.int64], index: int, stop: int
) -> int:
    """Read each run of consecutive leaves as one stream, and return the sum of the words."""
    total = 0
    while index < stop:
        first, index = leaves[index], index + 1
        while index < stop and leaves[index] == leaves[index - 1] + 1:
            index += 1
        word_count = (leaves[index - 1] + 1 - first) * TILE_WORDS
        total += sum_words(tiles, (first_tile + first) * TILE_WORDS, word_count)
    return total


@compile_kernel(forceinline=True)
def _score_words(tiles: Any, word: int, factors: Any, factor: int, first: int) -> np.int16:
    """Score four words of one lane. LLVM vectorizes the caller once it has unrolled this."""
    score = np.int16(0)
    for index in range(4):
        packed = tiles[np.uint64(word + (first + index) * LEAF_ROWS)]
        for axis in range(WORD_AXES):
            weight = factors[np.uint64(factor + ((first + index) * WORD_AXES + axis) * LEAF_ROWS)]
            score = np.int16(score + np.int16(packed >> 4 * axis) * weight)
    return score


@compile_kernel()
def take_candidates(
    data: bytes, square_radius: float, max_estimate: float, max_count: int
) -> tuple[bytes, bytes]:
    """Return the candidates with the lowest estimates below `max_estimate`, and the others.

    Those beyond the radius are in neither.
    """
    candidates = np.frombuffer(data, CANDIDATE_DTYPE)
    indices, entries = np.empty(len(candidates), np.uint32), np.empty(len(candidates), np.int64)
    count = due_count = 0
    for index, candidate in enumerate(candidates):
        if candidate.bound <= square_radius:
            entries[count] = encode_entry(np.float32(candidate.estimate), index)
            count, due_count = count + 1, due_count + (candidate.estimate < max_estimate)
    due_count = min(due_count, max_count)
    partition_rows(indices[:count], entries[:count], due_count)
    ordered = np.empty(count, CANDIDATE_DTYPE)
    for index in range(count):
        ordered[index] = candidates[indices[index]]
    return ordered[:due_count].tobytes(), ordered[due_count:].tobytes()
