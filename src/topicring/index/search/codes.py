"""A block's quantised vectors, and the filter that selects its rows for the exact check.

On each axis, the block's box is cut into 16 cells of size `step`, and a coordinate's *code* is its
cell. Let x' be the centre of the cells of x, and `error` the largest |x - x'| in the block. A row
within r of the query q has |x' - q| <= r + error. With `offset` the box's centre minus q, and
u = code - 7.5,

    |x' - q|^2 = sum of offset^2 + sum of 2 offset step u + sum of (step u)^2.

The first sum is the same for the whole block, and stays in float64. The last is the row's *norm*,
which is stored as one byte. A row's *score* is the last two, times a scale s, in 16-bit integers.
Rounding errors thus scale with the box and not with its distance, so the filter still separates
near-duplicates that are far from q.

s keeps every score within _MAX_SCORE. Partial sums may wrap around, but the total cannot. An axis's
*weight* is 2 s offset step, rounded; that changes a score by at most 7.5 / 2. Norms
are rounded down, and the constant term up by at most 1/2. `Frame.slack` is the sum of these.
Float64 errors are either relative to a squared distance, which _SQUARE_MARGIN covers, or to the
box, which `error` does.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_borrowing_kernel
from topicring.index.search.layout import (
    LEAF_ROWS,
    STAGE_AXES,
    STAGE_WORDS,
    WORD_AXES,
    find_lowest_bit,
)
from topicring.index.spans import to_int64

Scores = NDArray[np.int16]
Words = NDArray[np.uint16]

MAX_SCORE_LIMIT = 32_766
MAX_NORM_LEVEL = 255

_CODE_BITS = 4
_CELL_COUNT = 1 << _CODE_BITS
_MAX_SCORE = 32_000
_ERROR_MARGIN = 2.0**-30
_SQUARE_MARGIN = 1 + 2.0**-44
_MIN_STEP = 1e-100  # Far below the smallest float32, and avoids a division by zero.


class Frame(NamedTuple):
    """How the scores of one block relate to the distances from one query."""

    square_offset: float
    scale: float
    slack: float
    error: float
    constant: int  # -7.5 times the sum of the weights.
    norm_factor: int  # 2 s times the unit of the norms.


@compile_borrowing_kernel(forceinline=True)
def encode_axis(
    coordinates: NDArray[np.float32],
    low: float,
    extent: float,
    axis: int,
    words: Words,
    norms: NDArray[np.float64],
    square_errors: NDArray[np.float64],
) -> None:
    """Add one axis to the rows' `words`, `norms` and `square_errors`."""
    shift, step = axis % WORD_AXES * _CODE_BITS, extent / _CELL_COUNT
    inverse_step, kept_bits = 1 / max(step, _MIN_STEP), (1 << shift) - 1
    for index in range(len(coordinates)):
        position = (coordinates[index] - low) * inverse_step
        code = min(np.int32(position), np.int32(_CELL_COUNT - 1))
        words[index] = words[index] & kept_bits | code << shift
        norms[index] += ((code - 7.5) * step) ** 2
        square_errors[index] += ((abs(position - code - 0.5) + _ERROR_MARGIN) * step) ** 2


@compile_borrowing_kernel(forceinline=True)
def compute_frame(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    units: tuple[float, float],
    slopes: NDArray[np.float64],
    weights: Scores,
) -> Frame:
    """Fill one block's `weights`. `units` are its error, and the unit of its norms."""
    square_offset = total = 0.0
    for axis in range(len(query)):
        side = first_side + 2 * axis * block_count
        low = np.float64(boxes[np.uint64(side)])
        extent = boxes[np.uint64(side + block_count)] - low
        offset = low - query[axis] + extent / 2
        slopes[axis] = offset * extent * (2 / _CELL_COUNT)
        square_offset += offset * offset
        total += abs(slopes[axis])
    scale = _MAX_SCORE / max(7.5 * total + MAX_NORM_LEVEL * units[1], _MIN_STEP * _MIN_STEP)
    weight_sum = np.int16(0)
    for axis in range(len(query)):
        weights[axis] = np.int32(np.rint(slopes[axis] * scale))
        weight_sum = np.int16(weight_sum + weights[axis])
    constant, norm_factor = -(15 * to_int64(weight_sum) >> 1), int(2 * scale * units[1])
    return Frame(square_offset, scale, 3.75 * len(query) + 1, units[0], constant, norm_factor)


@compile_borrowing_kernel(forceinline=True)
def compute_score_limit(radius: float, frame: Frame) -> int:
    """Return the highest score of a row within the Euclidean `radius` of the query."""
    distance = radius + frame.error
    excess = distance * distance * _SQUARE_MARGIN - frame.square_offset * (1 / _SQUARE_MARGIN)
    limit = excess * frame.scale + frame.slack
    return math.floor(min(max(limit, -MAX_SCORE_LIMIT), MAX_SCORE_LIMIT))


@compile_borrowing_kernel(forceinline=True)
def filter_leaves(
    codes: Words,
    norms: NDArray[np.uint8],
    stage_count: int,
    first_leaf: int,
    mask: int,
    frame: Frame,
    weights: Scores,
    limit: int,
) -> int:
    """Return the mask of those of a block's leaves in `mask` that have a score of at most `limit`.

    `stage_count` must be a literal 1 or 2: LLVM vectorizes the loop over a leaf's rows only if its
    body has no loop and no branch.
    """
    factors, kept_mask = _load_factors(weights), 0
    while mask:
        index, mask, lowest = find_lowest_bit(mask), mask & mask - 1, np.int16(MAX_SCORE_LIMIT)
        for lane in range(LEAF_ROWS):
            score = _score_row(codes, norms, stage_count, first_leaf + index, lane, frame, factors)
            lowest = min(lowest, score)
        kept_mask |= int(lowest <= limit) << index
    return kept_mask


@compile_borrowing_kernel(forceinline=True)
def score_leaves(
    codes: Words,
    norms: NDArray[np.uint8],
    stage_count: int,
    first_leaf: int,
    mask: int,
    frame: Frame,
    weights: Scores,
    leaves: NDArray[np.uint32],
    scores: Scores,
) -> int:
    """Like `filter_leaves`, but fill `scores`. List the leaves in `leaves`; return their count."""
    factors, count = _load_factors(weights), 0
    while mask:
        leaf, mask = first_leaf + find_lowest_bit(mask), mask & mask - 1
        for lane in range(LEAF_ROWS):
            score = _score_row(codes, norms, stage_count, leaf, lane, frame, factors)
            scores[np.uint64(count * LEAF_ROWS + lane)] = score
        leaves[np.uint64(count)] = leaf
        count += 1
    return count


@compile_borrowing_kernel(forceinline=True)
def _score_row(
    codes: Words,
    norms: NDArray[np.uint8],
    stage_count: int,
    leaf: int,
    lane: int,
    frame: Frame,
    factors: Any,
) -> np.int16:
    word, level = leaf * stage_count * STAGE_WORDS + lane, norms[np.uint64(leaf * LEAF_ROWS + lane)]
    score = frame.constant + _score_norm(level, np.uint16(frame.norm_factor))
    score += _score_stage(codes, word, factors[0])
    if stage_count == 2:
        score += _score_stage(codes, word + STAGE_WORDS, factors[1])
    return np.int16(score)


@compile_borrowing_kernel(forceinline=True)
def _load_factors(weights: Scores) -> Any:
    """Return the factors of both stages as tuples, which LLVM keeps in registers."""
    first = _load_stage_factors(weights, to_int64(0))
    return first, _load_stage_factors(weights, to_int64(STAGE_AXES))


@compile_borrowing_kernel(forceinline=True)
def _load_stage_factors(weights: Scores, first: int) -> Any:
    return (
        _load_word_factors(weights, first),
        _load_word_factors(weights, first + WORD_AXES),
        _load_word_factors(weights, first + 2 * WORD_AXES),
        _load_word_factors(weights, first + 3 * WORD_AXES),
    )


@compile_borrowing_kernel(forceinline=True)
def _load_word_factors(weights: Scores, first: int) -> Any:
    """A shifted word still holds the higher codes. The next factor cancels them, without masks."""
    a, b = weights[np.uint64(first)], weights[np.uint64(first + 1)]
    c, d = weights[np.uint64(first + 2)], weights[np.uint64(first + 3)]
    cells = _CELL_COUNT
    return a, np.int16(b - cells * a), np.int16(c - cells * b), np.int16(d - cells * c)


@compile_borrowing_kernel(forceinline=True)
def _score_stage(codes: Words, first_word: int, factors: Any) -> np.int16:
    return np.int16(
        _score_word(codes[np.uint64(first_word)], factors[0])
        + _score_word(codes[np.uint64(first_word + LEAF_ROWS)], factors[1])
        + _score_word(codes[np.uint64(first_word + 2 * LEAF_ROWS)], factors[2])
        + _score_word(codes[np.uint64(first_word + 3 * LEAF_ROWS)], factors[3])
    )


@compile_borrowing_kernel(forceinline=True)
def _score_word(word: np.uint16, factors: Any) -> np.int16:
    packed, (a, b, c, d) = np.int64(word), factors
    return np.int16(packed * a + (packed >> 4) * b + (packed >> 8) * c + (packed >> 12) * d)


@compile_borrowing_kernel(forceinline=True)
def _score_norm(level: np.uint8, norm_factor: np.uint16) -> np.int16:
    return np.int16(np.uint16(level * norm_factor) >> 1)
