"""The parts of a search structure."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.search.block import AXES_PER_WORD, BLOCK_ROWS, BRANCH_BLOCKS

BRANCH_ROWS = BRANCH_BLOCKS * BLOCK_ROWS
CACHE_LINE_BYTES = 64


class Parts(NamedTuple):
    branch_count: int
    tree_rows: NDArray[np.uint32]  # The rows in kd-tree order.
    row_spans: NDArray[np.uint32]  # Each node's lowest and highest row.
    boxes: NDArray[np.float32]  # See `get_sibling_boxes`.
    codes: NDArray[np.uint16]  # Each block's quantised vectors.
    code_errors: NDArray[np.float64]  # Each block's bound on the quantisation error.


@compile_kernel()
def _align_size(byte_count: int) -> int:
    return -(-byte_count // CACHE_LINE_BYTES) * CACHE_LINE_BYTES


@compile_kernel()
def compute_part_offsets(row_count: int, dimensions: int) -> tuple[int, int, int, int, int]:
    """Return the end of each part, in bytes."""
    block_count = -(-row_count // BLOCK_ROWS)
    node_count = block_count + -(-row_count // BRANCH_ROWS)
    boxes = _align_size(node_count * 2 * dimensions * 4)
    spans = boxes + _align_size(node_count * 2 * 4)
    errors = spans + _align_size(block_count * 8)
    codes = errors + block_count * (1 + -(-dimensions // AXES_PER_WORD)) * BLOCK_ROWS * 2
    return boxes, spans, errors, codes, codes + _align_size(row_count * 4)


@compile_kernel()
def view_structure(structure: Any, row_count: int, dimensions: int) -> Parts:
    boxes, spans, errors, codes, _ = compute_part_offsets(row_count, dimensions)
    return Parts(
        -(-row_count // BRANCH_ROWS),
        structure[codes:].view(np.uint32)[:row_count],
        structure[boxes:spans].view(np.uint32).reshape(-1, 2),
        structure[:boxes].view(np.float32),
        structure[errors:codes].view(np.uint16).reshape(-(-row_count // BLOCK_ROWS), -1),
        structure[spans:errors].view(np.float64),
    )


@compile_kernel(forceinline=True)
def get_sibling_boxes(
    boxes: NDArray[np.float32], dimensions: int, first_node: int, node_count: int
) -> NDArray[np.float32]:
    """Return the boxes of all branches, or of one branch's blocks.

    They are transposed for SIMD: sibling i's low edge on an axis is at
    `2 * axis * node_count + i`, and its high edge is `node_count` further.
    """
    return boxes[2 * dimensions * first_node : 2 * dimensions * (first_node + node_count)]
