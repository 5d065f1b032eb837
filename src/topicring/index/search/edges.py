"""The boxes of a block's leaves, and the filter that selects its leaves.

An *edge* is the distance from one side of the block's box to the same side of a leaf's, in 256ths
of the extent, rounded down. A *column* is the edges of all leaves on one side: one cache line.

Most leaves contain the block's centre on most axes, so a column adds little to their distances
unless the query is near its side or beyond it. Only those columns are read: 13 of 32 on average in
16 dimensions. Omitting a column only lowers the bound.

A leaf's *gap* in a column is `edge * step + offset` in float32, or 0 if that is negative. If
`offset` is negative and the gap is not, all rounding errors are below 2^-21 `edge * step`, and
`step` is reduced by more. Otherwise they are relative to the gap. The limit covers those, the
rounding of the sum of the squares, and any underflow.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.layout import BLOCK_LEAVES, find_lowest_bit

_LEVEL_COUNT = 256
_STEP_PER_EXTENT = (1 - 2.0**-20) / _LEVEL_COUNT
_SQUARE_MARGIN = 1 + 2.0**-16
_MIN_SQUARE = 1e-36
_SIGNS = np.array([1, -1], np.float32)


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
) -> None:
    """Set bit `2 * axis + side` in the `columns` of each block of a branch, if it is worth reading.

    With fewer dimensions each axis is split more often, and edges reach further into the block.
    """
    reach = np.float32(0.3 + 1.6 / len(query))
    for block in range(block_count):
        columns[block] = 0
    for axis in range(len(query)):
        coordinate, side = np.float32(query[axis]), first_side + 2 * axis * block_count
        low_bit, high_bit = 1 << 2 * axis, 2 << 2 * axis
        for block in range(block_count):
            low, high = boxes[np.uint64(side + block)], boxes[np.uint64(side + block_count + block)]
            columns[block] |= low_bit * (coordinate - low < reach * (high - low))
            columns[block] |= high_bit * (high - coordinate < reach * (high - low))


@compile_kernel(forceinline=True, fastmath={"contract"})
def select_leaves(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    first_side: int,
    block_count: int,
    edges: NDArray[np.uint8],
    first_edge: int,
    columns: int,
    radius: float,
    squares: NDArray[np.float32],
) -> int:
    """Return a mask of the leaves of one block that may be within the Euclidean `radius`."""
    for leaf in range(BLOCK_LEAVES):
        squares[leaf] = 0
    while columns:
        column = find_lowest_bit(columns)
        columns &= columns - 1
        side = boxes[np.uint64(first_side + column * block_count)]
        extent = abs(boxes[np.uint64(first_side + (column ^ 1) * block_count)] - side)
        offset = (side - np.float32(query[np.uint64(column >> 1)])) * _SIGNS[column & 1]
        step, first = extent * np.float32(_STEP_PER_EXTENT), first_edge + column * BLOCK_LEAVES
        for leaf in range(BLOCK_LEAVES):
            gap = max(np.float32(edges[np.uint64(first + leaf)]) * step + offset, np.float32(0))
            squares[leaf] += gap * gap
    limit, mask = np.float32(radius * radius * _SQUARE_MARGIN + _MIN_SQUARE), 0
    for leaf in range(BLOCK_LEAVES):
        mask |= int(squares[leaf] <= limit) << leaf
    return mask
