"""A block's quantised vectors, and the filter that selects its rows for the exact check.

A coordinate's *code* is the nearest of evenly spaced points across the block's own box, so an
outlier coarsens one block only. Let x' be the point that the codes of x denote, D the box's
diagonal, and `error` the largest |x - x'| in the block plus 2^-18 D.

The filter passes every row within r of the query q. By the triangle inequality such a row has
|x' - q| <= r + error. On each axis, let `offset` be the box's centre minus q, and u the code minus
7.5. Then |x' - q|^2 is the sum of offset^2, which is the same for all rows and stays in float64,
plus a row's *score*: the sum of 2 u step offset, plus its stored *norm*, the sum of (u step)^2.
Rounding errors thus scale with the box and not with its distance, so the filter still separates
near-duplicates that are far from q.

Scores are 16-bit integers. The sum of extent * (|offset| + extent / 4) bounds their magnitude, and
is scaled to _MAX_SCORE. Partial sums may wrap around, but the total cannot. Rounding an axis's
factor changes a score by at most 3.75, and the norm is rounded down. `compute_score_limit` absorbs
that, and _SQUARE_MARGIN all float64 rounding.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

BLOCK_ROWS = 256
BRANCH_BLOCKS = 32
AXES_PER_WORD = 4

_CODE_BITS = 4
_MAX_CODE = (1 << _CODE_BITS) - 1
_MAX_NORM = 0xFFFF  # Of a corner of the box.
_MAX_SCORE = 28_000  # Leaves 3.75 for each of 1,024 axes.
_ROUNDING_MARGIN = 2.0**-18
_SQUARE_MARGIN = 1 + 2.0**-44
# Far below the smallest float32, and avoids a division by zero.
_MIN_ERROR = 1e-100


@compile_kernel()
def encode_block(
    coordinates: NDArray[np.float32],
    row_count: int,
    box: NDArray[np.float32],
    codes: NDArray[np.uint16],
) -> float:
    """Quantise `coordinates[axis, :row_count]` into the zeroed `codes`, and return `error`.

    The first BLOCK_ROWS words are the norms. Each later word holds AXES_PER_WORD codes of one row,
    and consecutive words hold consecutive rows.
    """
    norms = np.zeros(BLOCK_ROWS, np.float64)
    square_errors = np.zeros(BLOCK_ROWS, np.float64)
    square_diagonal = 0.0
    for axis in range(len(coordinates)):
        low = np.float64(box[2 * axis])
        extent = box[2 * axis + 1] - low
        square_diagonal += extent * extent
        step, inverse_step = extent / _MAX_CODE, _MAX_CODE / max(extent, _MIN_ERROR)
        first_word = (1 + axis // AXES_PER_WORD) * BLOCK_ROWS
        shift = axis % AXES_PER_WORD * _CODE_BITS
        for index in range(row_count):
            position = coordinates[axis, index] - low
            code = np.int32(position * inverse_step + 0.5)
            codes[np.uint64(first_word + index)] |= code << shift
            square_errors[index] += (position - code * step) * (position - code * step)
            norms[index] += (code * step - extent / 2) * (code * step - extent / 2)
    square_error, norm_scale = 0.0, 4 * _MAX_NORM / max(square_diagonal, _MIN_ERROR)
    for index in range(row_count):
        codes[index] = np.int32(norms[index] * norm_scale)
        square_error = max(square_error, square_errors[index])
    return math.sqrt(square_error) + _ROUNDING_MARGIN * math.sqrt(square_diagonal) + _MIN_ERROR


@compile_kernel(forceinline=True)
def compute_coefficients(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    block_count: int,
    square_offsets: NDArray[np.float64],
    scales: NDArray[np.float64],
    coefficients: NDArray[np.int16],
) -> None:
    """For each block of a branch, compute the sum of offset^2, the scale, and the integer factors.

    The factors of the norms come first, then those of each axis.
    """
    for block in range(block_count):
        square_offsets[block], scales[block] = 0.0, _MIN_ERROR * _MIN_ERROR
    for axis in range(len(query)):
        coordinate = query[axis]
        for block in range(block_count):
            offset, extent = _measure_box(boxes, block_count, block, axis, coordinate)
            square_offsets[block] += extent * extent / 4  # The largest norm, until the next loop.
            scales[block] += extent * abs(offset)
    for block in range(block_count):
        scales[block] = _MAX_SCORE / (scales[block] + square_offsets[block])
        coefficients[block] = np.int32(square_offsets[block] * scales[block])
        square_offsets[block] = 0.0
    for axis in range(len(query)):
        coordinate = query[axis]
        for block in range(block_count):
            offset, extent = _measure_box(boxes, block_count, block, axis, coordinate)
            square_offsets[block] += offset * offset
            factor = np.rint(offset * extent * scales[block] * (2 / _MAX_CODE))
            coefficients[np.uint64((1 + axis) * BRANCH_BLOCKS + block)] = np.int32(factor)


@compile_kernel(forceinline=True)
def _measure_box(
    boxes: NDArray[np.float32], block_count: int, block: int, axis: int, coordinate: float
) -> tuple[float, float]:
    """Return the offset and the extent."""
    low = np.float64(boxes[np.uint64(2 * axis * block_count + block)])
    extent = boxes[np.uint64((2 * axis + 1) * block_count + block)] - low
    return low - coordinate + extent / 2, extent


@compile_kernel(forceinline=True)
def compute_score_limit(
    distance: float, square_offset: float, scale: float, dimensions: int
) -> np.int16:
    """Return the highest score of a row whose x' is within `distance` of the query."""
    excess = distance * distance * _SQUARE_MARGIN - square_offset * (1 / _SQUARE_MARGIN)
    # The constant covers the truncation of the bias, and of this limit.
    limit = excess * scale + (_MAX_CODE / 4 * dimensions + 2)
    return np.int16(min(max(limit, -32768.0), 32767.0))


@compile_kernel(forceinline=True)
def filter_block(
    codes: NDArray[np.uint16],
    block: int,
    coefficients: NDArray[np.int16],
    score_limit: np.int16,
    scores: NDArray[np.int16],
    candidates: NDArray[np.int64],
    candidate_count: int,
) -> int:
    """Append the tree positions of the rows that pass to `candidates`; return the new count.

    `coefficients` is zero beyond the last axis.
    """
    sibling, factor_sum = np.uint64(block % BRANCH_BLOCKS), 0
    norm_factor = np.uint32(np.uint16(coefficients[sibling]))
    for index in range(BLOCK_ROWS):
        scores[index] = np.uint32(codes[block, index] * norm_factor) >> np.uint32(16)
    for word in range(1, codes.shape[1] // BLOCK_ROWS):
        first = sibling + np.uint64((AXES_PER_WORD * word - 3) * BRANCH_BLOCKS)
        a, b = coefficients[first], coefficients[first + np.uint64(BRANCH_BLOCKS)]
        c = coefficients[first + np.uint64(2 * BRANCH_BLOCKS)]
        d = coefficients[first + np.uint64(3 * BRANCH_BLOCKS)]
        factor_sum += a + b + c + d
        # A shifted word still holds the higher codes. The next factor cancels them, without masks.
        b, c, d = np.int16(b - 16 * a), np.int16(c - 16 * b), np.int16(d - 16 * c)
        for index in range(BLOCK_ROWS):
            packed = np.int64(codes[block, np.uint64(word * BLOCK_ROWS + index)])
            scores[index] += packed * a + (packed >> 4) * b + (packed >> 8) * c + (packed >> 12) * d
    bias, lowest = np.int16(_MAX_CODE * factor_sum >> 1), np.int16(32767)
    for index in range(BLOCK_ROWS):
        lowest = min(lowest, np.int16(scores[index] - bias))
    if lowest > score_limit:
        return candidate_count
    start, stop = np.int32(BLOCK_ROWS), np.int32(0)
    for index in range(BLOCK_ROWS):
        is_match = np.int16(scores[index] - bias) <= score_limit
        start = min(start, np.int32(index) if is_match else np.int32(BLOCK_ROWS))
        stop = max(stop, np.int32(index + 1) if is_match else np.int32(0))
    for index in range(start, stop):
        candidates[np.uint64(candidate_count)] = block * BLOCK_ROWS + index
        candidate_count += int(np.int16(scores[np.uint64(index)] - bias) <= score_limit)
    return candidate_count
