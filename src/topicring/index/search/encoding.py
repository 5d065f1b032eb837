"""Kernels that compute the boxes, edges and codes of rows in kd-tree order."""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.codes import MAX_NORM_LEVEL, encode_axis
from topicring.index.search.edges import encode_edge
from topicring.index.search.layout import (
    BLOCK_LEAVES,
    BLOCK_ROWS,
    BRANCH_BLOCKS,
    BRANCH_ROWS,
    LEAF_ROWS,
    WORD_AXES,
    Parts,
    count_leaf_words,
    find_sibling_boxes,
)
from topicring.model.vectors import Vectors

# Padding keeps the axes of one row out of the same cache set.
_AXIS_STRIDE_PADDING = 16


@compile_kernel()
def encode_blocks(vectors: Vectors, parts: Parts) -> None:
    """Fill every part, given `tree_rows`.

    Scratch arrays are ordered by lane and then by leaf, so that every loop runs across leaves.
    """
    row_count, dimensions = vectors.shape
    capacity = min(row_count + LEAF_ROWS, BLOCK_ROWS)
    stride, leaf_words = capacity + _AXIS_STRIDE_PADDING, count_leaf_words(dimensions)
    coordinates = np.empty(dimensions * stride, np.float32)
    sides = np.empty(2 * BLOCK_LEAVES, np.float32)
    words, square_errors = np.empty(capacity, np.uint16), np.empty(capacity, np.float64)
    norms = np.empty(capacity, np.float64)
    for block in range(-(-row_count // BLOCK_ROWS)):
        rows = parts.tree_rows[block * BLOCK_ROWS : (block + 1) * BLOCK_ROWS]
        leaf_count = -(-len(rows) // LEAF_ROWS)
        _write_span(parts, block, _gather_rows(vectors, rows, stride, coordinates))
        for index in range(capacity):
            norms[index] = square_errors[index] = 0.0
        for axis in range(dimensions):
            values = coordinates[axis * stride : axis * stride + leaf_count * LEAF_ROWS]
            low, high = _write_edges(parts, 2 * (block * dimensions + axis), values, sides)
            _write_sides(parts, dimensions, block, axis, low, high)
            encode_axis(values, low, high - low, axis, words, norms, square_errors)
            if (axis + 1) % WORD_AXES == 0 or axis + 1 == dimensions:
                first = block * BLOCK_LEAVES * leaf_words + axis // WORD_AXES * LEAF_ROWS
                for leaf in range(leaf_count):
                    for lane in range(LEAF_ROWS):
                        word = words[np.uint64(lane * leaf_count + leaf)]
                        parts.codes[np.uint64(first + leaf * leaf_words + lane)] = word
        _write_norms(parts, block, norms[: leaf_count * LEAF_ROWS], square_errors)


@compile_kernel()
def _write_norms(
    parts: Parts, block: int, norms: NDArray[np.float64], square_errors: NDArray[np.float64]
) -> None:
    """Store a block's norms, rounded down, and its units."""
    levels, leaf_count, max_norm, square_error = parts.norms, len(norms) // LEAF_ROWS, 0.0, 0.0
    for index in range(len(norms)):
        max_norm, square_error = (
            max(max_norm, norms[index]),
            max(square_error, square_errors[index]),
        )
    unit = max_norm / MAX_NORM_LEVEL
    parts.units[2 * block], parts.units[2 * block + 1] = math.sqrt(square_error), unit
    inverse_unit = 1 / unit if unit else 0.0
    for leaf in range(leaf_count):
        for lane in range(LEAF_ROWS):
            level = np.int32(norms[np.uint64(lane * leaf_count + leaf)] * inverse_unit)
            levels[np.uint64(block * BLOCK_ROWS + leaf * LEAF_ROWS + lane)] = level


@compile_kernel()
def _gather_rows(
    vectors: Vectors, rows: NDArray[np.uint32], stride: int, coordinates: NDArray[np.float32]
) -> tuple[int, int]:
    """Transpose `rows`, repeating the last to fill its leaf. Return the lowest and highest row."""
    leaf_count, low_row, high_row = -(-len(rows) // LEAF_ROWS), rows[0], rows[0]
    sink = np.float32(0)
    for row in rows:  # A short loop lets the cache misses overlap.
        low_row, high_row, sink = min(low_row, row), max(high_row, row), sink + vectors[row, 0]
    coordinates[-1] = sink
    for lane in range(LEAF_ROWS):
        for leaf in range(leaf_count):
            row = rows[np.uint64(min(leaf * LEAF_ROWS + lane, len(rows) - 1))]
            for axis in range(vectors.shape[1]):
                index = np.uint64(axis * stride + lane * leaf_count + leaf)
                coordinates[index] = vectors[row, axis]
    return low_row, high_row


@compile_kernel()
def _write_edges(
    parts: Parts, column: int, values: NDArray[np.float32], sides: NDArray[np.float32]
) -> tuple[float, float]:
    """Fill the two columns of one axis, and return the block's low and high side."""
    edges, leaf_count = parts.edges, len(values) // LEAF_ROWS
    for leaf in range(leaf_count):
        sides[leaf] = sides[np.uint64(BLOCK_LEAVES + leaf)] = values[leaf]
    for lane in range(LEAF_ROWS):
        for leaf in range(leaf_count):
            value, high_index = values[np.uint64(lane * leaf_count + leaf)], BLOCK_LEAVES + leaf
            sides[leaf] = min(sides[leaf], value)
            sides[np.uint64(high_index)] = max(sides[np.uint64(high_index)], value)
    low = high = np.float64(values[0])
    for leaf in range(leaf_count):
        low, high = min(low, sides[leaf]), max(high, sides[np.uint64(BLOCK_LEAVES + leaf)])
    for leaf in range(leaf_count):
        index, high_side = column * BLOCK_LEAVES + leaf, sides[np.uint64(BLOCK_LEAVES + leaf)]
        edges[np.uint64(index)] = encode_edge(sides[leaf] - low, high - low)
        edges[np.uint64(index + BLOCK_LEAVES)] = encode_edge(high - high_side, high - low)
    return low, high


@compile_kernel()
def _write_sides(
    parts: Parts, dimensions: int, block: int, axis: int, low: float, high: float
) -> None:
    """Store one axis of a block's box, and extend that of its branch."""
    boxes, row_count = parts.boxes, len(parts.tree_rows)
    branch, sibling = block // BRANCH_BLOCKS, block % BRANCH_BLOCKS
    first_node, block_count = find_sibling_boxes(row_count, branch)
    index = 2 * (dimensions * first_node + axis * block_count) + sibling
    boxes[index], boxes[index + block_count] = low, high
    branch_count = -(-row_count // BRANCH_ROWS)
    index = 2 * axis * branch_count + branch
    boxes[index] = min(boxes[index], low) if sibling else low
    boxes[index + branch_count] = max(boxes[index + branch_count], high) if sibling else high


@compile_kernel()
def _write_span(parts: Parts, block: int, span: tuple[int, int]) -> None:
    """Store a block's lowest and highest row, and extend those of its branch."""
    spans, branch = parts.row_spans, block // BRANCH_BLOCKS
    node = -(-len(parts.tree_rows) // BRANCH_ROWS) + block
    spans[2 * node], spans[2 * node + 1] = span
    spans[2 * branch] = min(spans[2 * branch], span[0]) if block % BRANCH_BLOCKS else span[0]
    spans[2 * branch + 1] = max(spans[2 * branch + 1], span[1])
