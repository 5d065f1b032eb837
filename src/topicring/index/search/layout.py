"""The parts of the search structure of short vectors.

A *row* is an index in key order, and a *position* one in the order of a kd-tree. Consecutive
positions form *leaves*, *blocks* and *branches*. Blocks and branches are *nodes*, with a float32
bounding box; branches are numbered first. Within its block's box, a leaf's box has 8-bit *edges*
(see `edges`), and a row has 4-bit *codes* (see `codes`).
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

CACHE_LINE_BYTES = 64

LEAF_ROWS = 16  # The lanes of 16-bit arithmetic in 256 bits.
BLOCK_LEAVES = 64  # The bits of a mask, and the edges in a cache line.
BRANCH_BLOCKS = 32
BLOCK_ROWS = BLOCK_LEAVES * LEAF_ROWS
BRANCH_ROWS = BRANCH_BLOCKS * BLOCK_ROWS

WORD_AXES = 4
STAGE_AXES = 16
STAGE_WORDS = LEAF_ROWS * STAGE_AXES // WORD_AXES


class Parts(NamedTuple):
    boxes: NDArray[np.float32]  # See `find_sibling_boxes`.
    units: NDArray[np.float64]  # Each block's error, and the unit of its norms.
    row_spans: NDArray[np.uint32]  # Each node's lowest and highest row.
    edges: NDArray[np.uint8]  # By block, axis, side and leaf.
    codes: NDArray[np.uint16]  # By leaf, WORD_AXES axes and row. Padded to whole stages.
    norms: NDArray[np.uint8]  # By position.
    tree_rows: NDArray[np.uint32]  # The row at each position.


@compile_kernel(forceinline=True)
def count_leaf_words(dimensions: int) -> int:
    return -(-dimensions // STAGE_AXES) * STAGE_WORDS


@compile_kernel()
def compute_part_offsets(row_count: int, dimensions: int) -> tuple[int, ...]:
    """Return the end of each part, in bytes."""
    block_count, line = -(-row_count // BLOCK_ROWS), CACHE_LINE_BYTES
    node_count = block_count + -(-row_count // BRANCH_ROWS)
    boxes = node_count * 2 * dimensions * 4
    units = boxes + block_count * 2 * 8
    spans = -(-(units + node_count * 2 * 4) // line) * line
    edges = spans + block_count * 2 * dimensions * BLOCK_LEAVES
    codes = edges + -(-row_count // LEAF_ROWS) * count_leaf_words(dimensions) * 2
    norms = codes + -(-row_count // line) * line
    return boxes, units, spans, edges, codes, norms, norms + -(-row_count * 4 // line) * line


@compile_kernel()
def view_parts(structure: Any, row_count: int, dimensions: int) -> Parts:
    boxes, units, spans, edges, codes, norms, _ = compute_part_offsets(row_count, dimensions)
    return Parts(
        structure[:boxes].view(np.float32),
        structure[boxes:units].view(np.float64),
        structure[units:spans].view(np.uint32),
        structure[spans:edges],
        structure[edges:codes].view(np.uint16),
        structure[codes:norms],
        structure[norms:].view(np.uint32)[:row_count],
    )


@compile_kernel(forceinline=True)
def find_sibling_boxes(row_count: int, branch: int) -> tuple[int, int]:
    """Return the first node and the count of a branch's blocks.

    Siblings' boxes begin at `2 * dimensions * first node`, and are transposed for SIMD: sibling
    i's low side on an axis is `2 * axis * count + i` further, and its high side another `count`.
    All branches are siblings too.
    """
    block_count, branch_count = -(-row_count // BLOCK_ROWS), -(-row_count // BRANCH_ROWS)
    first_block = branch * BRANCH_BLOCKS
    return branch_count + first_block, min(BRANCH_BLOCKS, block_count - first_block)


@compile_kernel(forceinline=True)
def find_lowest_bit(mask: int) -> int:
    """Return the index of the lowest set bit. LLVM reduces the loop to one instruction."""
    index = 64
    while mask:
        mask <<= 1
        index -= 1
    return index


@compile_kernel()
def allocate_aligned(byte_count: int) -> Any:
    """Return uninitialized bytes that begin a cache line, so that no SIMD access spans two."""
    memory: Any = np.empty(byte_count + CACHE_LINE_BYTES, np.uint8)
    first = -np.int64(memory.ctypes.data) % CACHE_LINE_BYTES
    return memory[first : first + byte_count]


@compile_kernel(forceinline=True)
def sum_words(words: NDArray[np.uint16], first: int, count: int) -> int:
    """Bring words into the cache by summing them. Only so short a loop gets the full bandwidth."""
    total = np.uint16(0)
    for index in range(count):
        total = np.uint16(total + words[np.uint64(first + index)])
    return int(total)
