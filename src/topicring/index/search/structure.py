"""A segment's search structure: derived from its vectors, and stored in one flat buffer."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.curve.rotation import Rotation
from topicring.index.memory import allocate_memory
from topicring.index.search.encoding import encode_blocks
from topicring.index.search.layout import compute_part_offsets, view_parts
from topicring.index.search.tree import order_rows
from topicring.index.search.wide_encoding import build_wide_structure
from topicring.index.search.wide_layout import compute_wide_offsets
from topicring.model.vectors import Vectors

# A stored structure of another version is built again.
STRUCTURE_VERSION = 5
# Up to this width, a search needs the vectors in memory.
MAX_HOT_DIMENSIONS = MAX_SHORT_DIMENSIONS


def compute_structure_bytes(row_count: int, dimensions: int) -> int:
    """Return the size of the structure of a non-empty segment: a multiple of 64 bytes."""
    if dimensions > MAX_HOT_DIMENSIONS:
        return _compute_wide_offsets(row_count, dimensions)[-1]
    return _compute_part_offsets(row_count, dimensions)[-1]


def build_structure(
    vectors: Vectors, structure: NDArray[np.uint8], rotation: Rotation | None
) -> None:
    """Fill the zeroed `structure` for `vectors`, without the GIL. It should be 64-byte aligned."""
    if len(structure) != (expected_bytes := compute_structure_bytes(*vectors.shape)):
        raise ValueError(f"structure must have {expected_bytes} bytes, got {len(structure)}")
    if vectors.shape[1] > MAX_HOT_DIMENSIONS:
        build_wide_structure(vectors, structure, rotation)
        return
    scratch = allocate_memory(8 * len(vectors), is_temporary=True).view(np.int64)
    vectors = vectors.view()
    vectors.flags.writeable = False
    _build_structure(vectors, structure, scratch)


_compute_part_offsets = bind_on_first_call(compute_part_offsets)
_compute_wide_offsets = bind_on_first_call(compute_wide_offsets)


@bind_on_first_call
@compile_kernel(nogil=True)
def _build_structure(
    vectors: Vectors, structure: NDArray[np.uint8], scratch: NDArray[np.int64]
) -> None:
    parts = view_parts(structure, len(vectors), vectors.shape[1])
    order_rows(vectors, parts.tree_rows, scratch)
    encode_blocks(vectors, parts)
