"""Quantisation of coordinates into the cells of the curve.

`quantize_coordinate` is the only definition of a cell. It is monotonic and uses only correctly
rounded operations that cannot be fused, so every machine computes the same cell. Cell edges are
found by bisection over it, and therefore agree with it exactly.
"""

import msgspec
import numpy as np

from topicring.curve.interval import CURVE_BYTES, MAX_SHORT_DIMENSIONS
from topicring.curve.jit import compile_kernel
from topicring.curve.planes import PlaneTree
from topicring.curve.rotation import Rotation

# Finer cells would separate almost no float32 values.
MAX_AXIS_BITS = 32
WIDE_CURVE_AXES = 16
# The bit pattern of float32 infinity, which is also its rank among the non-negative values.
_INFINITY_RANK = 0x7F800000


class Grid(msgspec.Struct, frozen=True):
    """Equal cells between `bounds` on every axis. The outermost cells extend to infinity."""

    dimensions: int
    bounds: tuple[float, float]
    tree: PlaneTree | None = None  # If set, the curve traverses the cells once for each leaf.
    rotation: Rotation | None = None  # If set, the curve traverses the leading rotated axes.

    @property
    def curve_axes(self) -> int:
        """The number of leading axes that the curve traverses."""
        return self.dimensions if self.dimensions <= MAX_SHORT_DIMENSIONS else WIDE_CURVE_AXES

    @property
    def axis_bits(self) -> int:
        """The base-2 logarithm of the number of cells on one axis."""
        return min(8 * CURVE_BYTES // self.curve_axes, MAX_AXIS_BITS)


@compile_kernel(inline="always")
def quantize_coordinate(value: np.float32, low: float, high: float, axis_bits: int) -> int:
    """Return the index of the cell that contains `value`."""
    cell_count = float(1 << axis_bits)
    position = (np.float64(value) - low) / (high - low) * cell_count
    return int(min(max(position, 0.0), cell_count - 1.0))


@compile_kernel()
def find_cell_edge(
    cell: int, low: float, high: float, axis_bits: int
) -> tuple[np.float32, np.float32]:
    """Return the highest float32 in a cell below `cell`, and its successor. Requires `cell > 0`."""
    below, above = -_INFINITY_RANK, _INFINITY_RANK
    while above - below > 1:
        middle = (below + above) // 2
        if quantize_coordinate(_decode_rank(middle), low, high, axis_bits) < cell:
            below = middle
        else:
            above = middle
    return _decode_rank(below), _decode_rank(above)


@compile_kernel()
def _decode_rank(rank: int) -> np.float32:
    """Return the float32 that is `rank` representable values above zero."""
    magnitude = np.uint32(abs(rank)).view(np.float32)
    return -magnitude if rank < 0 else magnitude
