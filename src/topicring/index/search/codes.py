"""A block's quantised vectors, and the filter that selects its rows for the exact check.

On one axis, let `width` be 16/15 of the extent of the block's box, and `offset` the box's centre
minus the query q. A word holds the 4-bit codes of four axes. Shifted so that an axis's code is
highest, and read as a signed multiple v of 2^-16, it denotes the point v `width` from the centre.
The lower codes stay in v, which saves a mask; the encoder chooses each code to suit them. Let x' be
the point that the codes of x denote, and `error` the largest |x - x'| in the block.

A row within r of q has |x' - q| <= r + error. With a = 2 offset width and b = width^2,

    |x' - q|^2 = sum of offset^2 + sum of v (a + v b).

The first sum is the same for the whole block, and stays in float64. A row's *score* is the second,
times a scale s, in 16-bit integers. Rounding errors thus scale with the box and not with its
distance, so the filter still separates near-duplicates that are far from q.

s keeps each s (|a| + b), and the sum of s (|a| / 2 + b / 4), within _MAX_SCORE, so nothing
overflows. s a is rounded to the nearest integer, s b is rounded down, and so is its product with v.
The factor s (a + v b) is thus off by at most 2, and as |v| <= 1/2, the term by at most 1. Rounding
the term down only lowers it. `compute_score_limit` adds 1 for each axis. Float64 errors are either
relative to a squared distance, which _SQUARE_MARGIN covers, or to the box, which `error` does.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.curve.jit import compile_kernel
from topicring.index.search.layout import LEAF_ROWS, STAGE_AXES, WORD_AXES

Scores = NDArray[np.int16]
Words = NDArray[np.uint16]

# Each axis's s a, and then each one's s b, repeated for the rows of a leaf.
FACTOR_COUNT = 2 * MAX_SHORT_DIMENSIONS * LEAF_ROWS
MAX_SCORE_LIMIT = 32_766

_CODE_BITS = 4
_WIDTH_PER_EXTENT = 16 / 15
_MAX_SCORE = 32_000
_ERROR_MARGIN = 2.0**-30
_SQUARE_MARGIN = 1 + 2.0**-44
_MIN_WIDTH = 1e-100  # Far below the smallest float32, and avoids a division by zero.
_FOUR_LANES = 0x0001_0001_0001_0001


@compile_kernel(forceinline=True)
def encode_axis(
    coordinates: NDArray[np.float32],
    low: float,
    extent: float,
    axis: int,
    words: Words,
    square_errors: NDArray[np.float64],
) -> None:
    """Add the codes of `axis` to the rows' `words`, and its squared errors to `square_errors`."""
    shift, step = axis % WORD_AXES * _CODE_BITS, extent * _WIDTH_PER_EXTENT / 16
    inverse_step, lower_unit = 1 / max(step, _MIN_WIDTH), 1 / (1 << shift)
    kept_bits = (1 << shift) - 1
    for index in range(len(coordinates)):
        word = np.int32(words[index] & kept_bits)
        position = (coordinates[index] - low - extent / 2) * inverse_step - word * lower_unit
        code = np.rint(min(max(position, -8.0), 7.0))
        words[index] = word | (np.int32(code) & 0xF) << shift
        square_errors[index] += ((abs(position - code) + _ERROR_MARGIN) * step) ** 2


@compile_kernel(forceinline=True)
def compute_factors(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    terms: NDArray[np.float64],
    packed_factors: NDArray[np.int64],
) -> tuple[float, float]:
    """Fill one block's factors, viewed as int64. Return the sum of offset^2, and s.

    The factors stay zero beyond the last axis, and `terms` is scratch space for two an axis.
    """
    square_offset = total = peak = 0.0
    for axis in range(len(query)):
        side = first_side + 2 * axis * block_count
        low = np.float64(boxes[np.uint64(side)])
        extent = boxes[np.uint64(side + block_count)] - low
        offset, width = low - query[axis] + extent / 2, extent * _WIDTH_PER_EXTENT
        linear, quadratic = 2 * offset * width, width * width
        terms[np.uint64(2 * axis)], terms[np.uint64(2 * axis + 1)] = linear, quadratic
        square_offset += offset * offset
        total += abs(linear) / 2 + quadratic / 4
        peak = max(peak, abs(linear) + quadratic)
    scale = _MAX_SCORE / max(total, peak, _MIN_WIDTH * _MIN_WIDTH)
    for axis in range(len(query)):
        linear_lanes = (int(np.rint(terms[np.uint64(2 * axis)] * scale)) & 0xFFFF) * _FOUR_LANES
        quadratic_lanes = int(terms[np.uint64(2 * axis + 1)] * scale) * _FOUR_LANES
        for part in range(LEAF_ROWS // 4):
            index = axis * (LEAF_ROWS // 4) + part
            packed_factors[np.uint64(index)] = linear_lanes
            packed_factors[np.uint64(index + FACTOR_COUNT // 8)] = quadratic_lanes
    return square_offset, scale


@compile_kernel(forceinline=True)
def compute_score_limit(distance: float, frame: tuple[float, float], dimensions: int) -> int:
    """Return the highest score of a row whose x' is within `distance` of the query."""
    square_offset, scale = frame
    excess = distance * distance * _SQUARE_MARGIN - square_offset * (1 / _SQUARE_MARGIN)
    return math.floor(min(max(excess * scale + dimensions, -MAX_SCORE_LIMIT), MAX_SCORE_LIMIT))


@compile_kernel(forceinline=True)
def score_leaf(
    codes: Words, first_word: int, stage: int, factors: Scores, scores: Scores, first_score: int
) -> None:
    """Add STAGE_AXES axes to the scores of a leaf's rows.

    LLVM vectorizes this loop only if it has unrolled those within it, and the indices are unsigned.
    """
    step = WORD_AXES * LEAF_ROWS
    for lane in range(LEAF_ROWS):
        word, factor = first_word + lane, stage * STAGE_AXES * LEAF_ROWS + lane
        scores[np.uint64(first_score + lane)] = (
            (scores[np.uint64(first_score + lane)] if stage else 0)
            + _score_word(codes, word, factors, factor)
            + _score_word(codes, word + LEAF_ROWS, factors, factor + step)
            + _score_word(codes, word + 2 * LEAF_ROWS, factors, factor + 2 * step)
            + _score_word(codes, word + 3 * LEAF_ROWS, factors, factor + 3 * step)
        )


@compile_kernel(forceinline=True)
def _score_word(codes: Words, word: int, factors: Scores, first_factor: int) -> np.int16:
    packed, score = codes[np.uint64(word)], np.int16(0)
    for axis in range(WORD_AXES):
        position = np.int16(packed << (WORD_AXES - 1 - axis) * _CODE_BITS)
        linear = factors[np.uint64(first_factor + axis * LEAF_ROWS)]
        quadratic = factors[np.uint64(first_factor + axis * LEAF_ROWS + FACTOR_COUNT // 2)]
        factor = np.int16(linear + _multiply_high(position, quadratic))
        score = np.int16(score + _multiply_high(position, factor))
    return score


@compile_kernel(forceinline=True)
def _multiply_high(left: np.int16, right: np.int16) -> np.int16:
    """As a function, this reduces to one instruction; written inline, it stayed 64 bits wide."""
    return np.int16(np.int32(left * right) >> 16)
