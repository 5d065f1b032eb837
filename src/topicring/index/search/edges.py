"""The boxes of a block's leaves, and the filter that selects its leaves.

An *edge* is the distance from one side of the block's box to the same side of a leaf's, in 256ths
of the extent, rounded down. A *column* is the edges of all leaves on one side: one cache line.

Most leaves contain the block's centre on most axes, so a column adds little to their distances
unless the query is near its side or beyond it. Only those columns are read: 13 of 32 on average in
16 dimensions. Omitting a column only lowers the bound.

A leaf's *gap* in a column is `edge * step + offset`, or 0 if that is negative. It is computed in
16-bit integers, with a *scale* for each block that puts its farthest side at _MAX_GAP, and its
square is divided by 2^16. The float32 errors in a gap total less than 1, and the conversion of a
negative offset adds less than 1. _OFFSET_MARGIN covers both. Every other operation rounds down,
and a sum of squares that wraps around only becomes lower.

The corners of a box lie off the unit sphere, where no row of a cosine exchange is. So leaves are
tested against another ball with the same rows: for |x| = 1 and any factor f >= 1,

    |x - f q|^2 = f |x - q|^2 + (f - 1) (f |q|^2 - |x|^2).

That ball has less volume inside the sphere, and meets a fifth fewer leaves of sentence embeddings.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_borrowing_kernel
from topicring.index.search.layout import BLOCK_LEAVES, BRANCH_BLOCKS, find_lowest_bit
from topicring.model.vectors import UNIT_NORM_TOLERANCE

_LEVEL_COUNT = 256
_MAX_GAP = 16_000
_OFFSET_MARGIN = 2
_MIN_DISTANCE = 1e-30  # Keeps the scale finite.
_MAX_CENTER_FACTOR = 1.3
_MIN_SQUARE_NORM = (1 - 2 * UNIT_NORM_TOLERANCE) ** 2  # The excess covers float64 errors.


@compile_borrowing_kernel(forceinline=True)
def encode_edge(distance: float, extent: float) -> int:
    """Return the edge of a leaf's side at `distance` from that of its block."""
    return min(int(distance / extent * _LEVEL_COUNT), _LEVEL_COUNT - 1) if distance else 0


@compile_borrowing_kernel(forceinline=True)
def move_center(
    query: NDArray[np.float64], radius: float, is_cosine: bool, center: NDArray[np.float32]
) -> float:
    """Fill the `center` of the ball that tests leaves, and return its factor f."""
    factor = min(1 + 2 * radius, _MAX_CENTER_FACTOR) if is_cosine else 1.0
    for axis in range(len(query)):
        center[axis] = factor * query[axis]
    return factor


@compile_borrowing_kernel(forceinline=True)
def compute_center_radius(
    query: NDArray[np.float64], radius: float, center: NDArray[np.float32], factor: float
) -> float:
    """Return a distance from `center` that contains all rows within the Euclidean `radius`."""
    if factor == 1:
        return radius
    square_norm = square_error = 0.0
    for axis in range(len(query)):
        square_norm += query[axis] ** 2
        square_error += (center[axis] - factor * query[axis]) ** 2
    square = factor * radius * radius + (factor - 1) * (factor * square_norm - _MIN_SQUARE_NORM)
    return math.sqrt(max(square, 0.0)) + math.sqrt(square_error)


@compile_borrowing_kernel(forceinline=True)
def choose_columns(
    center: NDArray[np.float32],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    columns: NDArray[np.int64],
    scales: NDArray[np.float32],
) -> None:
    """Set bit `2 * axis + side` in the `columns` of each block of a branch, if it is worth reading.

    With fewer dimensions each axis is split more often, and edges reach further into the block.
    Also fill the blocks' `scales`.
    """
    reach = np.float32(0.3 + 1.6 / len(center))
    for block in range(block_count):
        columns[block], scales[block] = 0, _MIN_DISTANCE
    for axis in range(len(center)):
        coordinate, side = center[axis], first_side + 2 * axis * block_count
        low_bit, high_bit = 1 << 2 * axis, 2 << 2 * axis
        for block in range(block_count):
            low, high = boxes[np.uint64(side + block)], boxes[np.uint64(side + block_count + block)]
            columns[block] |= low_bit * (coordinate - low < reach * (high - low))
            columns[block] |= high_bit * (high - coordinate < reach * (high - low))
            scales[block] = max(scales[block], coordinate - low, high - coordinate)
    for block in range(block_count):
        scales[block] = np.float32(_MAX_GAP) / scales[block]


@compile_borrowing_kernel(forceinline=True)
def scale_columns(
    center: NDArray[np.float32],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    scales: NDArray[np.float32],
    terms: NDArray[np.uint32],
) -> None:
    """Fill `terms`, by column and block, with twice the step << 16 | the offset."""
    for axis in range(len(center)):
        coordinate, side = center[axis], first_side + 2 * axis * block_count
        for block in range(block_count):
            low, high = boxes[np.uint64(side + block)], boxes[np.uint64(side + block_count + block)]
            scale, index = scales[block], 2 * axis * BRANCH_BLOCKS + block
            step = np.int32((high - low) * scale) >> 7 << 16
            low_offset = np.int32((low - coordinate) * scale) - _OFFSET_MARGIN
            high_offset = np.int32((coordinate - high) * scale) - _OFFSET_MARGIN
            terms[np.uint64(index)] = step | low_offset & 0xFFFF
            terms[np.uint64(index + BRANCH_BLOCKS)] = step | high_offset & 0xFFFF


@compile_borrowing_kernel(forceinline=True)
def select_leaves(
    edges: NDArray[np.uint8],
    first_edge: int,
    columns: int,
    terms: NDArray[np.uint32],
    block: int,
    scaled_radius: float,
    squares: NDArray[np.uint16],
) -> int:
    """Return a mask of the leaves of one block that may be within the Euclidean radius."""
    for leaf in range(BLOCK_LEAVES):
        squares[leaf] = 0
    while columns:  # Two at a time, which halves the loads and stores of `squares`.
        column = find_lowest_bit(columns)
        columns &= columns - 1
        other = find_lowest_bit(columns) if columns else column
        term = terms[np.uint64(column * BRANCH_BLOCKS + block)]
        other_term = terms[np.uint64(other * BRANCH_BLOCKS + block)] * np.uint32(columns != 0)
        columns &= columns - 1
        step, offset = np.uint16(term >> 16), np.int16(term)
        other_step, other_offset = np.uint16(other_term >> 16), np.int16(other_term)
        first, other_first = first_edge + column * BLOCK_LEAVES, first_edge + other * BLOCK_LEAVES
        for leaf in range(BLOCK_LEAVES):
            square = _compute_square(edges[np.uint64(first + leaf)], step, offset)
            edge = edges[np.uint64(other_first + leaf)]
            squares[leaf] += square + _compute_square(edge, other_step, other_offset)
    limit, mask = np.uint16(min(scaled_radius * scaled_radius / 2**16 + 1, 2**16 - 1)), 0
    for leaf in range(BLOCK_LEAVES):
        mask |= int(squares[leaf] <= limit) << leaf
    return mask


@compile_borrowing_kernel(forceinline=True)
def _compute_square(edge: np.uint8, double_step: np.uint16, offset: np.int16) -> np.uint16:
    gap = np.uint16(max(np.int16((np.uint16(edge * double_step) >> 1) + offset), np.int16(0)))
    return np.uint16(np.uint32(gap * gap) >> np.uint32(16))
