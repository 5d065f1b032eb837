"""The parts of the search structure of wide vectors.

The exchange's rotation maps a row to y, with most of the variance in the leading axes. Similar rows
get consecutive *positions*, which form *leaves* and *blocks*. A row's *residual* r = y - c from its
block's centroid c is cut into *stages* of axes. For each stage, a leaf has a *tile* of 16-bit words
with its rows along the SIMD lanes:

- 4-bit codes, four axes a word with the lowest bits first. They denote r' = step (code - 7.5).
- One word of two norms, each rounded up to a multiple of a unit: that of the stage's *error* r - r'
  in the low byte, and that of the *tail*, which is r on all later axes, in the high byte.

The last axes of real embeddings hold almost no variance. A segment is then *refined*: its last
stage has codes for the error of its first instead, so that a search reads half as many vectors.
That stage repeats the previous tail. Its error unit is negative, and its error byte is the decrease
of the first stage's.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.layout import CACHE_LINE_BYTES, WORD_AXES

LEAF_ROWS = 32
BLOCK_LEAVES = 8
BLOCK_ROWS = BLOCK_LEAVES * LEAF_ROWS
STAGE_AXES = 64
CODE_WORDS = STAGE_AXES // WORD_AXES * LEAF_ROWS
TILE_WORDS = CODE_WORDS + LEAF_ROWS
MIN_UNIT = 2.0**-60  # The product of two units is a normal float32.

# The columns of `WideParts.units`.
STEP, ERROR_UNIT, TAIL_UNIT = range(3)
# The columns of `WideParts.scales`.
CENTROID_UNIT, MAX_NORM = range(2)


class WideParts(NamedTuple):
    tiles: NDArray[np.uint16]  # By stage and leaf, so that a stage is read as one stream.
    squares: NDArray[np.float32]  # |y|^2 - |c|^2 at each position; infinite beyond the last row.
    tree_rows: NDArray[np.uint32]  # The row at each position; 0 beyond the last.
    centroids: NDArray[np.int8]  # By block and axis, in multiples of CENTROID_UNIT.
    units: NDArray[np.float32]  # By stage and block.
    scales: NDArray[np.float32]  # By block. MAX_NORM bounds |y|.
    is_refined: NDArray[np.uint8]  # One element.


@compile_kernel()
def compute_wide_offsets(row_count: int, dimensions: int) -> tuple[int, ...]:
    """Return the end of each part, and then of the structure, in bytes."""
    leaf_count, block_count = -(-row_count // LEAF_ROWS), -(-row_count // BLOCK_ROWS)
    stage_count = -(-dimensions // STAGE_AXES)
    tiles = stage_count * leaf_count * TILE_WORDS * 2
    squares = tiles + leaf_count * LEAF_ROWS * 4
    tree_rows = squares + leaf_count * LEAF_ROWS * 4
    centroids = tree_rows + block_count * stage_count * STAGE_AXES
    units = centroids + stage_count * block_count * 3 * 4
    scales = units + block_count * 2 * 4
    return tiles, squares, tree_rows, centroids, units, scales, (scales | CACHE_LINE_BYTES - 1) + 1


@compile_kernel()
def view_wide_parts(structure: Any, row_count: int, dimensions: int) -> WideParts:
    tiles, squares, tree_rows, centroids, units, scales, _ = compute_wide_offsets(
        row_count, dimensions
    )
    block_count = -(-row_count // BLOCK_ROWS)
    return WideParts(
        structure[:tiles].view(np.uint16),
        structure[tiles:squares].view(np.float32),
        structure[squares:tree_rows].view(np.uint32),
        structure[tree_rows:centroids].view(np.int8).reshape(block_count, -1),
        structure[centroids:units].view(np.float32).reshape(-1, block_count, 3),
        structure[units:scales].view(np.float32).reshape(block_count, 2),
        structure[scales : scales + 1],
    )
