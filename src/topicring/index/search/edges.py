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
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.layout import BLOCK_LEAVES, BRANCH_BLOCKS, find_lowest_bit

_LEVEL_COUNT = 256
_MAX_GAP = 16_000
_OFFSET_MARGIN = 2
_MIN_DISTANCE = 1e-30  # Keeps the scale finite.


@compile_kernel(forceinline=True)
def encode_edge(distance: float, extent: float) -> int:
    """Return the edge of a leaf's side at `distance` from that of its block."""
    return min(int(distance / extent * _LEVEL_COUNT), _LEVEL_COUNT - 1) if distance else 0


@compile_kernel(forceinline=True)
def choose_columns(
    query: NDArray[np.float64],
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
    reach = np.float32(0.3 + 1.6 / len(query))
    for block in range(block_count):
        columns[block], scales[block] = 0, _MIN_DISTANCE
    for axis in range(len(query)):
        coordinate, side = np.float32(query[axis]), first_side + 2 * axis * block_count
        low_bit, high_bit = 1 << 2 * axis, 2 << 2 * axis
        for block in range(block_count):
            low, high = boxes[np.uint64(side + block)], boxes[np.uint64(side + block_count + block)]
            columns[block] |= low_bit * (coordinate - low < reach * (high - low))
            columns[block] |= high_bit * (high - coordinate < reach * (high - low))
            scales[block] = max(scales[block], coordinate - low, high - coordinate)
    for block in range(block_count):
        scales[block] = np.float32(_MAX_GAP) / scales[block]


@compile_kernel(forceinline=True)
def scale_columns(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    scales: NDArray[np.float32],
    terms: NDArray[np.uint32],
) -> None:
    """Fill `terms`, by column and block, with twice the step << 16 | the offset."""
    for axis in range(len(query)):
        coordinate, side = np.float32(query[axis]), first_side + 2 * axis * block_count
        for block in range(block_count):
            low, high = boxes[np.uint64(side + block)], boxes[np.uint64(side + block_count + block)]
            scale, index = scales[block], 2 * axis * BRANCH_BLOCKS + block
            step = np.int32((high - low) * scale) >> 7 << 16
            low_offset = np.int32((low - coordinate) * scale) - _OFFSET_MARGIN
            high_offset = np.int32((coordinate - high) * scale) - _OFFSET_MARGIN
            terms[np.uint64(index)] = step | low_offset & 0xFFFF
            terms[np.uint64(index + BRANCH_BLOCKS)] = step | high_offset & 0xFFFF


@compile_kernel(forceinline=True)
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
    while columns:
        column = find_lowest_bit(columns)
        columns &= columns - 1
        term = terms[np.uint64(column * BRANCH_BLOCKS + block)]
        step, offset = np.uint16(term >> 16), np.int16(term)
        first = first_edge + column * BLOCK_LEAVES
        for leaf in range(BLOCK_LEAVES):
            squares[leaf] += _compute_square(edges[np.uint64(first + leaf)], step, offset)
    limit, mask = np.uint16(min(scaled_radius * scaled_radius / 2**16 + 1, 2**16 - 1)), 0
    for leaf in range(BLOCK_LEAVES):
        mask |= int(squares[leaf] <= limit) << leaf
    return mask


@compile_kernel(forceinline=True)
def _compute_square(edge: np.uint8, double_step: np.uint16, offset: np.int16) -> np.uint16:
    gap = np.uint16(max(np.int16((np.uint16(edge * double_step) >> 1) + offset), np.int16(0)))
    return np.uint16(np.uint32(gap * gap) >> np.uint32(16))
