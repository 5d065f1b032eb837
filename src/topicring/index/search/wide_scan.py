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
from topicring.index.search.layout import CACHE_LINE_BYTES, WORD_AXES
from topicring.index.search.wide_layout import (
    BLOCK_LEAVES,
    CENTROID_UNIT,
    CODE_WORDS,
    DENSE_STAGES,
    ERROR_UNIT,
    LEAF_ROWS,
    MAX_NORM,
    MIN_UNIT,
    STAGE_AXES,
    STEP,
    TAIL_UNIT,
    WideParts,
    find_tile,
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
_UNORDERED = {"reassoc", "contract"}


@compile_kernel()
def round_query(
    rotated: NDArray[np.float32],
    rounded: NDArray[np.float32],
    factors: NDArray[np.int16],
    terms: NDArray[np.float64],
) -> None:
    """Fill z, its terms, and its factors for each axis and lane. All are padded to whole stages."""
    tail_square = rounding_square = 0.0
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


@compile_kernel(nogil=True, fastmath=_UNORDERED)
def measure_centroids(
    structure: NDArray[np.uint8],
    row_count: int,
    rounded: NDArray[np.float32],
    centroid_squares: NDArray[np.float32],
) -> None:
    """Compute |c - z|^2 for each block."""
    parts = view_wide_parts(structure, row_count, len(rounded))
    centroids, scales = parts.centroids, parts.scales
    for block in range(len(centroids)):
        square, unit = np.float32(0), scales[block, CENTROID_UNIT]
        for axis in range(len(rounded)):
            difference = np.float32(centroids[block, axis]) * unit - rounded[axis]
            square += difference * difference
        centroid_squares[block] = square


@compile_kernel(nogil=True)
def scan_blocks(
    structure: NDArray[np.uint8],
    states: NDArray[np.uint8],
    is_sparse: bool,
    blocks: NDArray[np.int64],
    centroid_squares: NDArray[np.float32],
    factors: NDArray[np.int16],
    terms: NDArray[np.float64],
    rotation_error: float,
    radius: float,
    segment: int,
) -> tuple[bytes, float, int]:
    """Return the live rows of `blocks` that may be within the Euclidean `radius`, as candidates.

    Also return their lowest estimate, and the number of tiles that were read. If the live rows are
    sparse, it pays to look them up first.
    """
    parts = view_wide_parts(structure, len(states), len(terms) * STAGE_AXES)
    squares, tree_rows = parts.squares, parts.tree_rows
    leaves, count = np.empty(len(blocks) * BLOCK_LEAVES, np.int64), 0
    limits = np.empty(len(parts.scales), np.float32)
    for block in blocks:
        slack, margin = _compute_margins(parts, block, terms, rotation_error)
        limits[block] = (radius + slack) ** 2 + margin - centroid_squares[block]
        first = block * BLOCK_LEAVES
        for leaf in range(first, min(first + BLOCK_LEAVES, len(squares) // LEAF_ROWS)):
            leaves[count] = leaf
            count += 1
    memory: Any = np.empty((count + 2) * LEAF_ROWS * 4, np.uint8)
    memory = memory[-np.int64(memory.ctypes.data) % CACHE_LINE_BYTES :]  # Aligned for SIMD.
    scores = memory[: 2 * LEAF_ROWS].view(np.int16)
    sums = memory[2 * LEAF_ROWS : (4 * count + 2) * LEAF_ROWS].view(np.float32)
    if is_sparse:
        count = _select_live_rows(parts, states, leaves, count, sums)
    first = tile_count = 0
    while count and first < len(terms):
        stop = first + 1 if first else min(DENSE_STAGES, len(terms))
        tile_count += count * (stop - first)
        has_sums = is_sparse or first > 0
        count = _scan_stages(
            parts, (first, stop), has_sums, leaves, count, factors, terms, limits, scores, sums
        )
        first = stop
    candidates, candidate_count = np.empty(count * LEAF_ROWS, CANDIDATE_DTYPE), 0
    lowest = np.inf
    for index in range(count):
        leaf, block = leaves[index], leaves[index] // BLOCK_LEAVES
        slack, margin = _compute_margins(parts, block, terms, rotation_error)
        for lane in range(min(len(states) - leaf * LEAF_ROWS, LEAF_ROWS)):
            total = sums[np.uint64(index * LEAF_ROWS + lane)]  # The last stage has no tail.
            if total <= limits[block] and states[tree_rows[leaf * LEAF_ROWS + lane]]:
                square = np.float64(total) + centroid_squares[block]
                candidate = candidates[candidate_count]
                candidate.bound = max(math.sqrt(max(square - margin, 0.0)) - slack, 0.0) ** 2
                candidate.estimate = square + _sum_errors(parts, leaf, lane, terms)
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
def _sum_errors(parts: WideParts, leaf: int, lane: int, terms: NDArray[np.float64]) -> float:
    """Return what the error norms have subtracted from a row's bound."""
    leaf_count, total = len(parts.squares) // LEAF_ROWS, 0.0
    for stage in range(len(terms)):
        level = (
            parts.tiles[find_tile(leaf_count, len(terms), leaf, stage) + CODE_WORDS + lane] & 0xFF
        )
        unit = parts.units[stage, leaf // BLOCK_LEAVES, ERROR_UNIT]
        total += 2 * level * unit * terms[stage, _STAGE_NORM]
    return total


@compile_kernel(fastmath={"contract"})
def _scan_stages(
    parts: WideParts,
    stages: tuple[int, int],
    has_sums: bool,
    leaves: NDArray[np.int64],
    count: int,
    factors: NDArray[np.int16],
    terms: NDArray[np.float64],
    limits: NDArray[np.float32],
    scores: NDArray[np.int16],
    sums: NDArray[np.float32],
) -> int:
    """Add `stages` to the sums of `count` leaves. Move those that remain to the front; count them.

    A sum is a row's bound without |c - z|^2 and the tail. Unless it `has_sums`, it is the square.
    """
    tiles, units, squares, kept_count = parts.tiles, parts.units, parts.squares, 0
    for index in range(count):
        leaf, is_kept = leaves[index], False
        block, first_sum = np.uint64(leaf // BLOCK_LEAVES), kept_count * LEAF_ROWS
        for lane in range(len(scores)):  # LLVM would unroll a constant count, and not vectorize it.
            if has_sums:
                sums[np.uint64(first_sum + lane)] = sums[np.uint64(index * LEAF_ROWS + lane)]
            else:
                sums[np.uint64(first_sum + lane)] = squares[np.uint64(leaf * LEAF_ROWS + lane)]
        for signed_stage in range(*stages):
            first_word = find_tile(len(squares) // LEAF_ROWS, len(terms), leaf, signed_stage)
            stage, first_factor = np.uint64(signed_stage), signed_stage * STAGE_AXES * LEAF_ROWS
            offset = np.int16(-8 * terms[stage, _WEIGHT_SUM])
            for lane in range(LEAF_ROWS):
                word, factor = first_word + lane, first_factor + lane
                scores[lane] = (
                    offset
                    + _score_words(tiles, word, factors, factor, 0)
                    + _score_words(tiles, word, factors, factor, 4)
                    + _score_words(tiles, word, factors, factor, 8)
                    + _score_words(tiles, word, factors, factor, 12)
                )
            half_sum = np.float32(terms[stage, _WEIGHT_SUM] / 2)
            code_scale = np.float32(-2 * terms[stage, _UNIT] * units[stage, block, STEP])
            error_scale = np.float32(
                -2 * terms[stage, _STAGE_NORM] * units[stage, block, ERROR_UNIT]
            )
            tail_scale = np.float32(-2 * terms[stage, _TAIL_NORM] * units[stage, block, TAIL_UNIT])
            limit, is_kept = limits[block], False
            for lane in range(LEAF_ROWS):
                norms = tiles[np.uint64(first_word + CODE_WORDS + lane)]
                total = sums[np.uint64(first_sum + lane)]
                total += code_scale * (np.float32(scores[lane]) + half_sum)
                total += error_scale * np.float32(np.uint8(norms))
                sums[np.uint64(first_sum + lane)] = total
                is_kept |= total + tail_scale * np.float32(np.uint8(norms >> 8)) <= limit
        leaves[np.uint64(kept_count)] = leaf
        kept_count += is_kept
    return kept_count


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
