"""A block's quantised vectors, and the filter that selects its rows for the exact check.

A coordinate's *code* is the nearest of evenly spaced points across the block's own box, so an
outlier coarsens one block only. Let x' be the point that the codes of x denote, D the box's
diagonal, and `error` the largest |x - x'| in the block plus 2^-18 D.

The filter passes every row within r of the query q. By the triangle inequality such a row has
|x' - q| <= r + error. With `offset` = low - q on each axis, |x' - q|^2 is the sum of offset^2,
which is the same for all rows and stays in float64, plus a row's *score*: the sum of
code * (2 offset step + code step^2), in float32. Rounding errors thus scale with the box and not
with its distance, so the filter still separates near-duplicates that are far from q.

The unit of a score is the sum of extent * (2 |offset| + extent), which bounds the sum of its terms'
magnitudes. So nothing overflows, an underflow is negligible, and the rounding errors of up to 32
axes stay below 2^-18. _SCORE_MARGIN absorbs those, and _SQUARE_MARGIN all float64 rounding.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

BLOCK_ROWS = 256
BRANCH_BLOCKS = 32
# 8 also works. It passes fewer rows to the exact check, which may pay if blocks span distant
# clusters, but costs 8 more bytes a row and measured no faster: journal/search-kernel.md.
CODE_BITS = 4
AXES_PER_WORD = 32 // CODE_BITS

_MAX_CODE = (1 << CODE_BITS) - 1
_ROUNDING_MARGIN = 2.0**-18
_SCORE_MARGIN = 2.0**-17
_SQUARE_MARGIN = 1 + 2.0**-44
# Far below the smallest float32, and avoids a division by zero.
_MIN_ERROR = 1e-100


@compile_kernel()
def encode_block(
    coordinates: NDArray[np.float32],
    row_count: int,
    box: NDArray[np.float32],
    codes: NDArray[np.uint32],
) -> float:
    """Quantise `coordinates[axis, :row_count]` into the zeroed `codes`, and return `error`.

    A word holds AXES_PER_WORD codes of one row, and consecutive words hold consecutive rows.
    """
    square_errors = np.zeros(BLOCK_ROWS, np.float64)
    square_diagonal = 0.0
    for axis in range(len(coordinates)):
        low = np.float64(box[2 * axis])
        extent = box[2 * axis + 1] - low
        square_diagonal += extent * extent
        step, inverse_step = extent / _MAX_CODE, _MAX_CODE / max(extent, _MIN_ERROR)
        first_word, shift = axis // AXES_PER_WORD * BLOCK_ROWS, axis % AXES_PER_WORD * CODE_BITS
        for index in range(row_count):
            position = coordinates[axis, index] - low
            code = np.int32(position * inverse_step + 0.5)
            codes[np.uint64(first_word + index)] |= code << shift
            square_errors[index] += (position - code * step) * (position - code * step)
    square_error = 0.0
    for index in range(row_count):
        square_error = max(square_error, square_errors[index])
    return math.sqrt(square_error) + _ROUNDING_MARGIN * math.sqrt(square_diagonal) + _MIN_ERROR


@compile_kernel(forceinline=True)
def compute_coefficients(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    block_count: int,
    square_offsets: NDArray[np.float64],
    scales: NDArray[np.float64],
    coefficients: NDArray[np.float32],
) -> None:
    """For each block of a branch, compute the sum of offset^2, the inverse unit and the factors."""
    for block in range(block_count):
        square_offsets[block], scales[block] = 0.0, _MIN_ERROR * _MIN_ERROR
    for axis in range(len(query)):
        coordinate = query[axis]
        for block in range(block_count):
            low = np.float64(boxes[np.uint64(2 * axis * block_count + block)])
            extent = boxes[np.uint64((2 * axis + 1) * block_count + block)] - low
            square_offsets[block] += (low - coordinate) * (low - coordinate)
            scales[block] += extent * (2 * abs(low - coordinate) + extent)
    for block in range(block_count):
        scales[block] = 1 / scales[block]
    for axis in range(len(query)):
        coordinate = query[axis]
        for block in range(block_count):
            low = np.float64(boxes[np.uint64(2 * axis * block_count + block)])
            step = (boxes[np.uint64((2 * axis + 1) * block_count + block)] - low) * (1 / _MAX_CODE)
            scaled_step, index = step * scales[block], 2 * axis * BRANCH_BLOCKS + block
            coefficients[np.uint64(index)] = 2 * (low - coordinate) * scaled_step
            coefficients[np.uint64(index + BRANCH_BLOCKS)] = step * scaled_step


@compile_kernel(forceinline=True)
def compute_score_limit(distance: float, square_offset: float, scale: float) -> np.float32:
    """Return the highest score of a row whose x' is within `distance` of the query."""
    excess = distance * distance * _SQUARE_MARGIN - square_offset * (1 / _SQUARE_MARGIN)
    return np.float32(excess * scale + _SCORE_MARGIN)


@compile_kernel(fastmath={"contract"}, forceinline=True)
def filter_block(
    codes: NDArray[np.uint32],
    block: int,
    coefficients: NDArray[np.float32],
    score_limit: np.float32,
    scores: NDArray[np.float32],
    candidates: NDArray[np.int64],
    candidate_count: int,
) -> int:
    """Append the tree positions of the rows that pass to `candidates`; return the new count.

    `coefficients` is zero beyond the last axis.
    """
    for index in range(BLOCK_ROWS):
        scores[index] = 0
    for word in range(codes.shape[1] // BLOCK_ROWS):
        first = 2 * word * AXES_PER_WORD * BRANCH_BLOCKS + block % BRANCH_BLOCKS
        for index in range(BLOCK_ROWS):
            packed = codes[block, np.uint64(word * BLOCK_ROWS + index)]
            score = scores[index]
            for lane in range(AXES_PER_WORD):
                linear = coefficients[np.uint64(first + 2 * lane * BRANCH_BLOCKS)]
                quadratic = coefficients[np.uint64(first + (2 * lane + 1) * BRANCH_BLOCKS)]
                code = np.float32(np.int32((packed >> (lane * CODE_BITS)) & _MAX_CODE))
                score += code * (linear + code * quadratic)
            scores[index] = score
    start, stop = np.int32(BLOCK_ROWS), np.int32(0)
    for index in range(BLOCK_ROWS):
        is_match = scores[index] <= score_limit
        start = min(start, np.int32(index) if is_match else np.int32(BLOCK_ROWS))
        stop = max(stop, np.int32(index + 1) if is_match else np.int32(0))
    for index in range(start, stop):
        candidates[np.uint64(candidate_count)] = block * BLOCK_ROWS + index
        candidate_count += scores[np.uint64(index)] <= score_limit
    return candidate_count
