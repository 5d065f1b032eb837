"""A block's transposed float32 vectors, and the filter that selects rows for the exact check."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

BLOCK_ROWS = 128
AXES_PER_WORD = 1

# Above 1 by more than the relative rounding error of 32 squared float32 differences.
SCORE_LIMIT = np.float32(1 + 2.0**-16)


@compile_kernel()
def encode_block(
    coordinates: NDArray[np.float32],
    row_count: int,
    box: NDArray[np.float32],
    codes: NDArray[np.uint32],
) -> float:
    """Store `coordinates[axis, :row_count]` in `codes`, and return the error of doing so."""
    values = codes.view(np.float32)
    for axis in range(len(coordinates)):
        for index in range(row_count):
            values[axis * BLOCK_ROWS + index] = coordinates[axis, index]
    return 0.0


@compile_kernel(fastmath={"contract"})
def score_block(
    codes: NDArray[np.uint32],
    box: NDArray[np.float32],
    query: NDArray[np.float64],
    reach: float,
    scores: NDArray[np.float32],
) -> None:
    """Give every row within the Euclidean distance `reach` a score of at most SCORE_LIMIT."""
    values = codes.view(np.float32)
    scale = np.float32(1 / max(reach, 1e-38))
    for index in range(BLOCK_ROWS):
        scores[index] = 0
    for axis in range(len(query)):
        coordinate = np.float32(query[axis])
        for index in range(BLOCK_ROWS):
            difference = (values[np.uint64(axis * BLOCK_ROWS + index)] - coordinate) * scale
            scores[index] += difference * difference
