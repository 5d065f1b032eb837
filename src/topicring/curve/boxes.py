"""The region of space that a key interval occupies.

Each binary prefix of a Hilbert index is an axis-aligned box, so an interval is a union of boxes.
On a grid with a tree, the first bits of a prefix select a node, and any others a box.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.grid import Grid, find_cell_edge
from topicring.curve.interval import CURVE_BYTES, KEY_BYTES, Interval, decode_boundary
from topicring.curve.jit import compile_kernel
from topicring.curve.paths import MAX_DEPTH, ROOT_PATH, get_depth

# Shape (2, curve_axes, box_count): the lowest and the highest coordinate, both inclusive.
Boxes = NDArray[np.float32]


class Region(NamedTuple):
    """The union, over i, of the part of box i that is in the tree node `paths[i]`."""

    boxes: Boxes
    paths: list[int]


def compute_region(grid: Grid, interval: Interval) -> Region:
    """Return a region that contains every vector whose key can be in `interval`.

    A cell with a boundary inside it belongs to the intervals on both sides.
    """
    cell_bits = grid.curve_axes * grid.axis_bits
    index_bits = min(cell_bits + (MAX_DEPTH if grid.tree else 0), 8 * CURVE_BYTES)
    suffix_bits = 8 * KEY_BYTES - index_bits
    first_index = decode_boundary(interval.start) >> suffix_bits
    last_index = (decode_boundary(interval.end) - 1) >> suffix_bits
    parts = []
    for index, free_bits in _split_aligned(first_index, last_index + 1):
        prefix, prefix_bits = index >> free_bits, index_bits - free_bits
        for path in grid.tree.find_paths(prefix, prefix_bits) if grid.tree else [ROOT_PATH]:
            parts.append((path, prefix, max(prefix_bits - get_depth(path), 0)))
    boxes = np.empty((2, grid.curve_axes, len(parts)), np.float32)
    low, high = map(float, grid.bounds)
    for box, (_, prefix, prefix_bits) in enumerate(parts):
        key = (prefix % (1 << prefix_bits) << (8 * KEY_BYTES - prefix_bits)).to_bytes(KEY_BYTES)
        _decode_prefix(key, min(prefix_bits, cell_bits), low, high, grid.axis_bits, boxes, box)
    return Region(boxes, [path for path, _, _ in parts])


def _split_aligned(start: int, end: int) -> Iterator[tuple[int, int]]:
    """Yield (first value, log2 of the size) of the fewest aligned blocks that tile start..end."""
    while start < end:
        free_bits = (end - start).bit_length() - 1
        if start:
            free_bits = min(free_bits, (start & -start).bit_length() - 1)
        yield start, free_bits
        start += 1 << free_bits


@compile_kernel()
def _decode_prefix(
    key: bytes, prefix_bits: int, low: float, high: float, axis_bits: int, boxes: Boxes, box: int
) -> None:
    """Set `boxes[:, :, box]` to the box of the first `prefix_bits` bits of `key`.

    This inverts the transform in `hilbert`: each bit halves the box along the axis in its slot.
    """
    dimensions = boxes.shape[1]
    slot_axes = np.arange(dimensions)
    slot_reflections = np.zeros(dimensions, np.int64)
    first_cells = np.zeros(dimensions, np.int64)
    split_counts = np.zeros(dimensions, np.int64)
    previous_bit = 0
    for position in range(prefix_bits):
        bit = (key[position >> 3] >> (7 - (position & 7))) & 1
        gray_bit, previous_bit = bit ^ previous_bit, bit
        slot = position % dimensions
        axis = slot_axes[slot]
        split_counts[axis] += 1
        first_cells[axis] |= (gray_bit ^ slot_reflections[slot]) << (axis_bits - split_counts[axis])
        if gray_bit:
            slot_reflections[0] ^= 1
        else:
            slot_axes[0], slot_axes[slot] = axis, slot_axes[0]
            slot_reflections[0], slot_reflections[slot] = (
                slot_reflections[slot],
                slot_reflections[0],
            )
    for axis in range(dimensions):
        start = first_cells[axis]
        end = start + (1 << (axis_bits - split_counts[axis]))
        boxes[0, axis, box], boxes[1, axis, box] = -np.inf, np.inf
        if start > 0:
            boxes[0, axis, box] = find_cell_edge(start, low, high, axis_bits)[1]
        if end < 1 << axis_bits:
            boxes[1, axis, box] = find_cell_edge(end, low, high, axis_bits)[0]
