"""The Hilbert index of a vector, by Skilling's transform.

The Gray code of the index has one bit for each level and slot, most significant level first. A slot
holds one axis, possibly reflected. Each Gray bit is the slot's cell bit at that level, and orients
the lower levels: a 1 reflects slot 0, and a 0 swaps the slot with slot 0.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Weights, compute_scores
from topicring.curve.grid import Grid, quantize_coordinate
from topicring.curve.interval import CURVE_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel

# The working set of one block fits the L1 cache.
_BLOCK_ROWS = 256
_WORD_COUNT = CURVE_BYTES // 4


def encode_vector_data(grid: Grid, vector_data: bytes) -> bytes:
    """Return the concatenated indices of the finite float32 vectors in `vector_data`.

    An index is big-endian, and left-aligned in CURVE_BYTES bytes.
    """
    low, high = grid.bounds
    curve_data, dimensions = vector_data, grid.dimensions
    if rotation := grid.rotation:
        dimensions = grid.curve_axes
        weights, center = rotation.matrix[:dimensions].T.copy(), low / 2 + high / 2
        curve_data = _rotate_rows(vector_data, weights, rotation.mean, center)
    shape = dimensions, grid.curve_axes
    indices = _encode_rows(curve_data, *shape, float(low), float(high), grid.axis_bits)
    return grid.tree.prepend_paths(vector_data, indices) if grid.tree else indices


@compile_kernel(nogil=True)
def _rotate_rows(
    vector_data: bytes, weights: Weights, mean: NDArray[np.float32], center: float
) -> bytes:
    """Return the float32 coordinates on the columns of `weights`, with `mean` at `center`."""
    rows = np.frombuffer(vector_data, np.float32).reshape(-1, len(weights))
    offsets, scores = np.full(weights.shape[1], center), np.empty(weights.shape[1])
    compute_scores(weights, offsets, -mean, offsets)
    rotated = np.empty((len(rows), len(scores)), np.float32)
    for row in range(len(rows)):
        compute_scores(weights, offsets, rows[row], scores)
        for axis in range(len(scores)):
            rotated[row, axis] = scores[axis]
    return rotated.tobytes()


@bind_on_first_call
@compile_kernel(nogil=True)
def _encode_rows(
    vector_data: bytes, dimensions: int, axis_count: int, low: float, high: float, axis_bits: int
) -> bytes:
    rows = np.frombuffer(vector_data, np.float32).reshape(-1, dimensions)
    indices = np.empty((len(rows), CURVE_BYTES), np.uint8)
    for start in range(0, len(rows), _BLOCK_ROWS):
        block = rows[start : start + _BLOCK_ROWS]
        row_count = len(block)
        slots = np.empty((axis_count, row_count), np.uint32)
        for axis in range(axis_count):
            for row in range(row_count):
                slots[axis, row] = quantize_coordinate(block[row, axis], low, high, axis_bits)
        words = _transform_cells(slots, axis_bits)
        for row in range(row_count):
            index = indices[start + row]
            for byte in range(CURVE_BYTES):
                index[byte] = words[byte >> 2, row] >> (24 - 8 * (byte & 3))
    return indices.tobytes()


@compile_kernel()
def _transform_cells(slots: NDArray[np.uint32], axis_bits: int) -> NDArray[np.uint32]:
    """Return the index of each column of `slots` as 32-bit words. Overwrites `slots`.

    The inner loops run across points and have no branch, so they compile to SIMD instructions.
    """
    dimensions, row_count = slots.shape
    words = np.zeros((_WORD_COUNT, row_count), np.uint32)
    parity = np.zeros(row_count, np.uint32)
    first = slots[0].copy()
    for position in range(dimensions * axis_bits):
        level_bit = np.uint32(1 << (axis_bits - 1 - position // dimensions))
        lower_bits = np.uint32(level_bit - 1)
        index_bit = np.uint32(1 << (31 - (position & 31)))
        slot, word = slots[position % dimensions], words[position >> 5]
        if position % dimensions == 0:
            # Slot 0 is kept in a separate array, because aliasing would prevent vectorisation.
            for row in range(row_count):
                slot[row] = first[row]
        for row in range(row_count):
            gray_mask = np.uint32(0xFFFFFFFF if slot[row] & level_bit else 0)
            swap = (first[row] ^ slot[row]) & lower_bits & ~gray_mask
            slot[row] ^= swap
            first[row] ^= swap | (lower_bits & gray_mask)
            parity[row] ^= gray_mask
            word[row] |= parity[row] & index_bit
    return words
