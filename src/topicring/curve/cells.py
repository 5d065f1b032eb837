"""The cells of a fitted grid. A vector belongs to the cell with the highest score.

A score is the cell's offset, to which the products of its weights and the coordinates are added in
float64 and in axis order. The products are exact, so every machine finds the same cell.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import MAX_SHORT_DIMENSIONS
from topicring.curve.jit import compile_kernel
from topicring.curve.paths import list_leaf_paths
from topicring.curve.wide_cells import find_wide_cells

MAX_CELL_COUNT = 4096
_MAX_MAGNITUDE = 1e30  # Keeps every score and bound finite.

Floats = NDArray[np.float64]
Weights = NDArray[np.float32]  # Shape (axis, cell).


def build_cell_type(dimensions: int) -> np.dtype[np.void]:
    """Return the stored form of a cell."""
    weight_type = "<f4" if dimensions <= MAX_SHORT_DIMENSIONS else "i1"
    return np.dtype([("offset", "<f8"), ("weights", weight_type, (dimensions,))])


def encode_cells(weights: NDArray[np.floating], offsets: Floats) -> bytes:
    """Encode cells in key order. `weights` has a row for each."""
    cells = np.empty(len(offsets), build_cell_type(weights.shape[1]))
    cells["offset"], cells["weights"] = offsets, weights
    return cells.tobytes()


class Cells:
    """Immutable. The path of a vector's cell, without the leading bit, begins its key."""

    def __init__(self, cells: NDArray[np.void]) -> None:
        weights = cells["weights"]
        self.is_wide: bool = weights.dtype == np.int8
        # Wide weights are bytes, with the shape (cell, axis).
        self.weights: NDArray[Any] = (weights if self.is_wide else weights.T).copy()
        self.offsets: Floats = cells["offset"].copy()
        self.paths = list_leaf_paths(len(cells))

    @classmethod
    def create_single(cls, dimensions: int) -> "Cells":
        """Return one cell, which is all of space. At any width, it has the form of a short one."""
        return cls(np.zeros(1, [("offset", "f8"), ("weights", "f4", (dimensions,))]))

    @classmethod
    def decode(cls, data: bytes, dimensions: int) -> "Cells":
        cells = np.frombuffer(data, build_cell_type(dimensions))
        if not 1 <= len(cells) <= MAX_CELL_COUNT:
            raise ValueError(f"cells must number 1 to {MAX_CELL_COUNT}, got {len(cells)}")
        if not all(
            (np.abs(cells[name].astype(float)) <= _MAX_MAGNITUDE).all()
            for name in ("offset", "weights")
        ):
            raise ValueError(f"cells must have magnitudes of at most {_MAX_MAGNITUDE}")
        return cls(cells)

    def find_cells(self, vector_data: bytes) -> NDArray[np.int64]:
        """Return the cell of each float32 vector: on a tie, the lowest."""
        find_cells = find_wide_cells if self.is_wide else _find_short_cells
        return find_cells(self.weights, self.offsets, vector_data)


@compile_kernel(nogil=True)
def _find_short_cells(weights: Weights, offsets: Floats, vector_data: bytes) -> NDArray[np.int64]:
    vectors = np.frombuffer(vector_data, np.float32).reshape(-1, len(weights))
    cells, scores = np.empty(len(vectors), np.int64), np.empty(len(offsets))
    for row in range(len(vectors)):
        compute_scores(weights, offsets, vectors[row], scores)
        cells[row] = find_highest(scores)
    return cells


# Without the explicit `fastmath`, a kernel inherits that of its first caller.
@compile_kernel(forceinline=True, fastmath=False)
def compute_scores(weights: Weights, offsets: Floats, vector: NDArray[Any], scores: Floats) -> None:
    """Fill `scores`, which may be `offsets`. The loops run across cells, so no sum is reordered."""
    for cell in range(len(scores)):
        scores[cell] = offsets[cell]
    unrolled_count = len(weights) // 4 * 4
    for axis in range(0, unrolled_count, 4):
        a, b = np.float64(vector[axis]), np.float64(vector[axis + 1])
        c, d = np.float64(vector[axis + 2]), np.float64(vector[axis + 3])
        for cell in range(len(scores)):
            score = scores[cell] + a * weights[axis, cell] + b * weights[axis + 1, cell]
            scores[cell] = score + c * weights[axis + 2, cell] + d * weights[axis + 3, cell]
    for axis in range(unrolled_count, len(weights)):
        for cell in range(len(scores)):
            scores[cell] += np.float64(vector[axis]) * weights[axis, cell]


@compile_kernel(forceinline=True)
def find_highest(scores: NDArray[Any]) -> int:
    """Return the lowest index of the highest score."""
    best_index, best = 0, scores[0]
    for index in range(1, len(scores)):
        if scores[index] > best:
            best_index, best = index, scores[index]
    return best_index
