"""Kernels that order a segment's rows as a kd-tree."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.keys import HASH_MULTIPLIER
from topicring.index.search.layout import BLOCK_ROWS, BRANCH_ROWS, LEAF_ROWS
from topicring.index.spans import to_int64
from topicring.model.vectors import Vectors

_VARIANCE_SAMPLE_ROWS = 128
_MAX_OUTLIER_DEPTH = 16
_MAX_TREE_DEPTH = 64
# Adds 4 to the exponent of an entry's float32: an outlier is 16 times as distant as the median row.
_OUTLIER_ENTRY_GAP = 4 << (23 + 32)


@compile_kernel()
def order_rows(vectors: Vectors, tree_rows: NDArray[np.uint32], entries: NDArray[np.int64]) -> None:
    """Fill `tree_rows` by splitting near the median, on the boundary of a branch, block or leaf.

    `entries` is scratch space for one element a row.
    """
    for row in range(len(tree_rows)):
        tree_rows[row] = row
    stops = np.empty(_MAX_TREE_DEPTH, np.int64)  # The ends of the subtrees that contain `start`.
    stops[0] = len(tree_rows)
    may_have_outliers = np.empty(_MAX_TREE_DEPTH, np.uint8)
    may_have_outliers[0] = True
    moments = np.empty(2 * vectors.shape[1], np.float64)
    start = depth = 0
    while depth >= 0:
        rows = tree_rows[start : stops[depth]]
        if len(rows) <= LEAF_ROWS:
            start = stops[depth]
            depth -= 1
            continue
        scratch = entries[: len(rows)]
        low_count = 0
        if may_have_outliers[depth] and len(rows) > BLOCK_ROWS:
            low_count = _split_outliers(vectors, rows, scratch)
        # Both sides of an outlier split are tested again, in case there are several scales.
        may_have_outliers[depth] = low_count > 0 and depth < _MAX_OUTLIER_DEPTH
        may_have_outliers[depth + 1] = may_have_outliers[depth]
        depth += 1
        if low_count == 0:
            unit = BLOCK_ROWS if len(rows) > BLOCK_ROWS else LEAF_ROWS
            unit = BRANCH_ROWS if len(rows) > BRANCH_ROWS else unit
            low_count = (len(rows) + unit) // (2 * unit) * unit
            axis = _choose_axis(vectors, rows, depth % vectors.shape[1], moments)
            _split_rows(vectors, rows, axis, low_count, scratch)
        stops[depth] = start + low_count


@compile_kernel()
def _split_outliers(vectors: Vectors, rows: NDArray[np.uint32], entries: NDArray[np.int64]) -> int:
    """Move outliers to blocks at the end; return the number of rows before those, or 0 if none.

    Median splits would spread outliers over all blocks, and make every block's codes useless.
    """
    first, middle, last = rows[len(rows) // 4], rows[len(rows) // 2], rows[3 * len(rows) // 4]
    center = np.empty(vectors.shape[1], np.float32)
    for axis in range(len(center)):
        low = min(vectors[first, axis], vectors[last, axis])
        high = max(vectors[first, axis], vectors[last, axis])
        center[axis] = min(max(vectors[middle, axis], low), high)
    for index in range(len(rows)):
        distance = np.float32(0)
        for axis in range(len(center)):
            distance = max(distance, abs(vectors[rows[index], axis] - center[axis]))
        entries[index] = (np.int64(np.float32(distance).view(np.int32)) << 32) | rows[index]
    _partition_entries(entries, len(rows) // 2)
    median = inlier_count = 0
    for index in range(len(rows) // 2):
        median = max(median, entries[index])
    for index in range(len(rows)):
        inlier_count += entries[index] - median < _OUTLIER_ENTRY_GAP
    if inlier_count == len(rows):
        return 0
    inlier_count -= inlier_count % BLOCK_ROWS
    partition_rows(rows, entries, inlier_count)
    return inlier_count


@compile_kernel()
def _choose_axis(
    vectors: Vectors, rows: NDArray[np.uint32], default_axis: int, moments: NDArray[np.float64]
) -> int:
    """Return the axis with the highest variance in a sample of `rows`."""
    dimensions, sample_count = vectors.shape[1], min(len(rows), _VARIANCE_SAMPLE_ROWS)
    stride = len(rows) // sample_count
    for axis in range(dimensions):
        moments[axis] = moments[np.uint64(dimensions + axis)] = 0.0
    origin = rows[0]
    for index in range(sample_count):
        row = rows[np.uint64(index * stride)]
        for axis in range(dimensions):
            value = np.float64(vectors[row, axis] - vectors[origin, axis])
            moments[axis] += value
            moments[np.uint64(dimensions + axis)] += value * value
    best_axis, best_variance = default_axis, 0.0
    for axis in range(dimensions):
        square_total = moments[np.uint64(dimensions + axis)]
        variance = square_total * sample_count - moments[axis] * moments[axis]
        if variance > best_variance:
            best_axis, best_variance = axis, variance
    return best_axis


@compile_kernel()
def _split_rows(
    vectors: Vectors,
    rows: NDArray[np.uint32],
    axis: int,
    low_count: int,
    entries: NDArray[np.int64],
) -> None:
    """Move the `low_count` rows with the lowest (coordinate, row) to the front.

    Identical vectors thus stay in key order across blocks, which lets a search prune ties.
    """
    for index in range(len(rows)):
        entries[index] = encode_entry(vectors[rows[index], axis], rows[index])
    partition_rows(rows, entries, low_count)


@compile_kernel(forceinline=True)
def encode_entry(value: np.float32, row: int) -> int:
    """Return an integer that sorts by `value`, and then by `row`."""
    bits = int(np.float32(value).view(np.int32))
    return (to_int64(bits ^ (bits >> 31) & 0x7FFFFFFF) << 32) | row


@compile_kernel()
def partition_rows(rows: NDArray[np.uint32], entries: NDArray[np.int64], low_count: int) -> None:
    """Put the rows of the `low_count` lowest entries first. An entry is value << 32 | row."""
    _partition_entries(entries, low_count)
    for index in range(len(rows)):
        rows[index] = entries[index] & 0xFFFFFFFF


@compile_kernel()
def _partition_entries(entries: NDArray[np.int64], rank: int) -> None:
    """Quickselect on distinct values, with pseudo-random pivots and a branch-free inner loop."""
    start, last = 0, len(entries) - 1
    state = np.uint64(1)
    while start < rank <= last:
        state *= HASH_MULTIPLIER
        pivot_index = start + np.int64(state >> np.uint64(32)) % (last - start + 1)
        pivot = entries[pivot_index]
        entries[pivot_index] = entries[last]
        boundary = start
        for index in range(start, last):
            entry = entries[np.uint64(index)]
            entries[np.uint64(index)] = entries[np.uint64(boundary)]
            entries[np.uint64(boundary)] = entry
            boundary += entry < pivot
        entries[last] = entries[boundary]
        entries[boundary] = pivot
        if boundary < rank:
            start = boundary + 1
        else:
            last = boundary - 1
