"""Builds the search structure of wide vectors. See `wide_layout`.

The rotation, the order and the codes affect only speed, because the norms are measured afterwards.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.curve.rotation import Rotation
from topicring.index.memory import allocate_memory
from topicring.index.search.layout import WORD_AXES
from topicring.index.search.tree import encode_entry, partition_rows
from topicring.index.search.wide_layout import (
    BLOCK_LEAVES,
    BLOCK_ROWS,
    CENTROID_UNIT,
    CODE_WORDS,
    ERROR_UNIT,
    LEAF_ROWS,
    MAX_NORM,
    MIN_UNIT,
    STAGE_AXES,
    STEP,
    TAIL_UNIT,
    TILE_WORDS,
    view_wide_parts,
)
from topicring.index.spans import to_int64
from topicring.model.vectors import Vectors

_CHUNK_ROWS = 4 * BLOCK_ROWS  # Rotated at a time.
_CLUSTERING_AXES = 128
_CLUSTERING_STEPS = 4
_CLUSTERING_SAMPLE_ROWS = 256
_MIN_SIDE_SHARE = 0.2
# Longer rows get their own blocks. Each would otherwise make the codes of one block useless.
_OUTLIER_NORM_PER_MEDIAN = 4
_STEP_PER_DEVIATION = 0.335  # Minimises the error of 16 even levels on a normal distribution.
_ERROR_PER_NORM = 0.1  # With that step.
_REFINEMENT_SAMPLE_ROWS = 64
_MIN_MAX_NORM = 2.0**-40  # The margin that it gives a search covers every underflow.
_UNORDERED = {"reassoc", "contract"}


def rotate_vectors(rotation: Rotation | None, vectors: Vectors, axis_count: int) -> Vectors:
    """Return a new array of the first `axis_count` rotated axes."""
    if rotation is None:
        return vectors[:, :axis_count].copy()
    rotated: Vectors = (vectors - rotation.mean) @ rotation.matrix[:axis_count].T
    return rotated


def build_wide_structure(
    vectors: Vectors, structure: NDArray[np.uint8], rotation: Rotation | None
) -> None:
    row_count, dimensions = vectors.shape
    rows, is_refined = np.arange(row_count, dtype=np.uint32), False
    if row_count > LEAF_ROWS:
        rows = _order_rows(vectors, rotation)
        sample = vectors[rows[:: 1 + row_count // _REFINEMENT_SAMPLE_ROWS]]
        is_refined = _is_refinement_useful(rotate_vectors(rotation, sample, dimensions))
    for first in range(0, row_count, _CHUNK_ROWS):
        chunk_rows = rows[first : first + _CHUNK_ROWS]
        rotated = rotate_vectors(rotation, vectors[chunk_rows], dimensions)
        _encode_rows(structure, row_count, is_refined, first, chunk_rows, rotated)


def _order_rows(vectors: Vectors, rotation: Rotation | None) -> NDArray[np.uint32]:
    """Return the rows in an order that keeps similar ones together, and outliers last."""
    row_count, axis_count = len(vectors), min(_CLUSTERING_AXES, vectors.shape[1])
    leading = allocate_memory(4 * row_count * axis_count, is_temporary=True).view(np.float32)
    leading, squares = leading.reshape(row_count, axis_count), np.empty(row_count, np.float32)
    for first in range(0, row_count, _CHUNK_ROWS):
        chunk = slice(first, first + _CHUNK_ROWS)
        leading[chunk] = rotate_vectors(rotation, vectors[chunk], axis_count)
        centered = vectors[chunk] - rotation.mean if rotation else vectors[chunk]
        squares[chunk] = np.vecdot(centered, centered)
    is_outlier = squares > _OUTLIER_NORM_PER_MEDIAN**2 * np.median(squares)
    inliers, outliers = (
        np.flatnonzero(mask).astype(np.uint32) for mask in (~is_outlier, is_outlier)
    )
    _cluster_rows(leading, inliers)
    return np.concatenate([inliers, outliers[squares[outliers].argsort(kind="stable")]])


def _is_refinement_useful(rotated: Vectors) -> bool:
    """Return whether the first stage's error loosens a bound more than the last stage as a tail."""
    last_axis = (rotated.shape[1] - 1) // STAGE_AXES * STAGE_AXES
    first, last = (
        np.vecdot(part, part) for part in (rotated[:, :STAGE_AXES], rotated[:, last_axis:])
    )
    return last_axis > 0 and 2 * int(np.count_nonzero(last < _ERROR_PER_NORM * first)) > len(
        rotated
    )


@compile_kernel(nogil=True, fastmath=_UNORDERED)
def _cluster_rows(vectors: Vectors, tree_rows: NDArray[np.uint32]) -> None:
    """Order `tree_rows` by recursive 2-means, cutting between blocks and then between leaves."""
    entries, normal = np.empty(len(tree_rows), np.int64), np.empty(vectors.shape[1], np.float32)
    heights = np.empty(_CLUSTERING_SAMPLE_ROWS, np.float32)
    stops = np.empty(len(tree_rows) // LEAF_ROWS + 2, np.int64)
    start, depth, stops[0] = 0, 0, len(tree_rows)
    while depth >= 0:
        rows = tree_rows[start : stops[depth]]
        if len(rows) <= LEAF_ROWS:
            start, depth = stops[depth], depth - 1
            continue
        low_share = _fit_normal(vectors, rows, heights, normal)
        for index in range(len(rows)):
            entries[index] = encode_entry(_project_row(vectors, rows[index], normal), rows[index])
        unit = BLOCK_ROWS if len(rows) > BLOCK_ROWS else LEAF_ROWS
        unit_count = -(-len(rows) // unit)
        low_count = unit * min(max(int(low_share * unit_count + 0.5), 1), unit_count - 1)
        partition_rows(rows, entries[: len(rows)], low_count)
        depth += 1
        stops[depth] = start + low_count


@compile_kernel(fastmath=_UNORDERED)
def _fit_normal(
    vectors: Vectors,
    rows: NDArray[np.uint32],
    heights: NDArray[np.float32],
    normal: NDArray[np.float32],
) -> float:
    """Set `normal` to the direction between two clusters of a sample; return the lower's share."""
    sample_count = min(len(rows), len(heights))
    stride, low_share = len(rows) // sample_count, 0.5
    for axis in range(len(normal)):
        normal[axis] = vectors[rows[0], axis] - vectors[rows[-1], axis]
    for _ in range(_CLUSTERING_STEPS):
        mean, low_count = 0.0, 0
        for index in range(sample_count):
            heights[index] = _project_row(vectors, rows[np.uint64(index * stride)], normal)
            mean += heights[index] / sample_count
        for index in range(sample_count):
            low_count += heights[index] <= mean
        low_share = low_count / sample_count
        for axis in range(len(normal)):
            normal[axis] = 0
        for index in range(sample_count):
            weight = np.float32(((heights[index] > mean) - (1 - low_share)) / sample_count)
            row = rows[np.uint64(index * stride)]
            for axis in range(len(normal)):
                normal[axis] += weight * vectors[row, axis]
    return min(max(low_share, _MIN_SIDE_SHARE), 1 - _MIN_SIDE_SHARE)


@compile_kernel(forceinline=True, fastmath=_UNORDERED)
def _project_row(vectors: Vectors, row: int, normal: NDArray[np.float32]) -> np.float32:
    height = np.float32(0)
    for axis in range(len(normal)):
        height += vectors[row, axis] * normal[axis]
    return height


@compile_kernel(nogil=True)
def _encode_rows(
    structure: NDArray[np.uint8],
    row_count: int,
    is_refined: bool,
    first_position: int,
    rows: NDArray[np.uint32],
    rotated: Vectors,
) -> None:
    """Fill the blocks from `first_position` on with `rows`, whose y are in `rotated`."""
    parts = view_wide_parts(structure, row_count, rotated.shape[1])
    tiles, squares, stage_count = parts.tiles, parts.squares, len(parts.units)
    leaf_count, stride = len(squares) // LEAF_ROWS, min(len(squares), BLOCK_ROWS)
    residuals = np.empty((stage_count * STAGE_AXES, stride + 16), np.float32)  # See `encoding`.
    tails, errors = np.empty(stride, np.float32), np.empty(stride, np.float32)
    words = np.empty((stage_count, TILE_WORDS // LEAF_ROWS, stride), np.uint16)
    parts.is_refined[0], last, norms = is_refined, stage_count - 1, CODE_WORDS // LEAF_ROWS
    for first in range(0, len(rows), BLOCK_ROWS):
        position, count = first_position + first, min(len(rows) - first, BLOCK_ROWS)
        block, padded_count = position // BLOCK_ROWS, count + -count % LEAF_ROWS
        for index in range(padded_count):
            squares[position + index], tails[index] = np.inf, 0
        for index in range(count):
            parts.tree_rows[position + index] = rows[first + index]
        _subtract_centroid(
            rotated[first : first + count],
            parts.centroids[block],
            parts.scales[block],
            squares[position:],
            residuals,
        )
        for stage in range(last, -1, -1):
            axes = residuals[stage * STAGE_AXES : min((stage + 1) * STAGE_AXES, rotated.shape[1])]
            _encode_stage(axes, tails[:count], errors, parts.units[stage, block], words[stage])
        if is_refined:
            units = parts.units[:, block]
            _encode_stage(residuals[:STAGE_AXES], tails[:count], errors, units[last], words[last])
            units[last, TAIL_UNIT] = units[last - 1, TAIL_UNIT]
            _encode_decreases(units, words[:, norms, :count], errors)
        for stage in range(stage_count):
            for leaf in range(padded_count // LEAF_ROWS):
                start = (stage * leaf_count + block * BLOCK_LEAVES + leaf) * TILE_WORDS
                for word in range(words.shape[1]):
                    for lane in range(min(count - leaf * LEAF_ROWS, LEAF_ROWS)):
                        value = words[stage, word, np.uint64(leaf * LEAF_ROWS + lane)]
                        tiles[np.uint64(start + word * LEAF_ROWS + lane)] = value


@compile_kernel(fastmath=_UNORDERED)
def _subtract_centroid(
    rotated: Vectors,
    codes: NDArray[np.int8],
    scales: NDArray[np.float32],
    squares: NDArray[np.float32],
    residuals: NDArray[np.float32],
) -> None:
    """Store one block's centroid, scales and squares, and transpose its residuals."""
    row_count, dimensions = rotated.shape
    centroid, share = np.zeros(dimensions, np.float32), np.float32(1 / row_count)
    for row in range(row_count):
        for axis in range(dimensions):
            centroid[axis] += rotated[row, axis] * share
    unit, centroid_square, max_square = np.float32(MIN_UNIT), np.float32(0), np.float32(0)
    for axis in range(dimensions):
        unit = max(unit, abs(centroid[axis]) / np.float32(127))
    for axis in range(dimensions):
        codes[axis] = np.int32(np.rint(centroid[axis] / unit))
        centroid[axis] = np.float32(codes[axis]) * unit
        centroid_square += centroid[axis] * centroid[axis]
    for row in range(row_count):
        square = np.float32(0)
        for axis in range(dimensions):
            square += rotated[row, axis] * rotated[row, axis]
        squares[row], max_square = square - centroid_square, max(max_square, square)
        for axis in range(dimensions):
            residuals[axis, row] = rotated[row, axis] - centroid[axis]
    scales[CENTROID_UNIT] = unit
    scales[MAX_NORM] = max(1.001 * math.sqrt(max_square), _MIN_MAX_NORM)


@compile_kernel(fastmath=_UNORDERED)
def _encode_stage(
    residuals: NDArray[np.float32],
    tails: NDArray[np.float32],
    errors: NDArray[np.float32],
    units: NDArray[np.float32],
    words: NDArray[np.uint16],
) -> None:
    """Fill `units`, and `words` by word and row. Add the stage to the squared `tails`.

    This replaces `residuals` by their errors, and sets `errors` to the squared norms of those.
    """
    row_count, square_sum, norms = len(tails), 0.0, words[CODE_WORDS // LEAF_ROWS]
    for word in range(len(words)):
        for row in range(row_count):
            words[word, row] = errors[row] = 0
    units[TAIL_UNIT] = _encode_norms(tails, norms, to_int64(8))
    for axis in range(len(residuals)):
        square = np.float32(0)
        for row in range(row_count):
            tails[row] += residuals[axis, row] * residuals[axis, row]
            square += residuals[axis, row] * residuals[axis, row]
        square_sum += float(square)
    deviation = math.sqrt(square_sum / (row_count * len(residuals)))
    units[STEP] = step = np.float32(max(_STEP_PER_DEVIATION * deviation, MIN_UNIT))
    for axis in range(len(residuals)):
        word, factor = axis // WORD_AXES, np.uint16(1 << axis % WORD_AXES * 4)
        for row in range(row_count):
            level = residuals[axis, row] * (np.float32(1) / step) + np.float32(8)
            code = np.int32(min(max(level, np.float32(0)), np.float32(15)))
            words[word, row] += code * factor
            error = residuals[axis, row] - (np.float32(code) - np.float32(7.5)) * step
            residuals[axis, row] = error
            errors[row] += error * error
    units[ERROR_UNIT] = _encode_norms(errors[:row_count], norms, to_int64(0))


@compile_kernel()
def _encode_decreases(
    units: NDArray[np.float32], norms: NDArray[np.uint16], errors: NDArray[np.float32]
) -> None:
    """Replace the norms of the last stage, which refines the first and has the squared `errors`."""
    first_unit, is_useful = units[0, ERROR_UNIT], True
    for row in range(norms.shape[1]):
        decrease = (norms[0, row] & 0xFF) - math.ceil(math.sqrt(errors[row]) / first_unit)
        norms[-1, row] = norms[-2, row] & 0xFF00 | decrease & 0xFF
        is_useful &= decrease >= 0
    # If an error has grown, as one of almost 0 does, the stage adds nothing in this block.
    units[-1, ERROR_UNIT], units[-1, STEP] = -first_unit * is_useful, units[-1, STEP] * is_useful


@compile_kernel()
def _encode_norms(squares: NDArray[np.float32], words: NDArray[np.uint16], shift: int) -> float:
    """Add the roots of `squares` to `words` as bytes, rounded up. Return their unit."""
    max_square = np.float32(0)
    for square in squares:
        max_square = max(max_square, square)
    unit = np.float32(max(math.sqrt(max_square) / 254, MIN_UNIT))
    for row in range(len(squares)):
        words[row] |= np.int32(np.ceil(np.sqrt(squares[row]) / unit)) << shift
    return float(unit)


def warm_up_clustering() -> None:
    """Compile or load the kernel that only segments of several leaves need."""
    _cluster_rows(np.empty((0, 1), np.float32), np.empty(0, np.uint32))
