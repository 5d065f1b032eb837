"""The reported distance, and lower bounds on it.

Sums run in axis order in float64 without fused operations, so every machine gets the same bits.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_borrowing_kernel, compile_kernel
from topicring.model.vectors import Vectors

_FOUND_DTYPE = np.dtype([("row", np.int64), ("distance", np.float64)], align=True)
_REORDERING_MARGIN = 1 + 2.0**-40  # A sum of 1,024 squares is off by less than 2^-42.


@compile_kernel()
def decode_query(vector: bytes, query: NDArray[np.float64]) -> None:
    coordinates = np.frombuffer(vector, np.float32)
    for axis in range(len(query)):
        if not math.isfinite(coordinates[axis]):
            raise ValueError("vector has a coordinate that is not finite")
        query[axis] = coordinates[axis]


@compile_kernel()
def convert_to_distance(square_sum: float, is_cosine: bool) -> float:
    return square_sum / 2 if is_cosine else math.sqrt(square_sum)


@compile_kernel()
def convert_to_euclidean(distance: float, is_cosine: bool) -> float:
    return math.sqrt(2 * distance) if is_cosine else distance


@compile_borrowing_kernel(forceinline=True)
def compute_distance(
    query: NDArray[np.float64], vectors: Vectors, row: int, is_cosine: bool
) -> float:
    square_sum = 0.0
    for axis in range(len(query)):
        difference = vectors[row, axis] - query[axis]
        square_sum += difference * difference
    return convert_to_distance(square_sum, is_cosine)


@compile_borrowing_kernel(forceinline=True, fastmath={"reassoc", "contract"})
def may_be_within(
    query: NDArray[np.float64], vectors: Vectors, row: int, radius: float, is_cosine: bool
) -> bool:
    """Return False only if `compute_distance` exceeds `radius`. This sums in any order, by SIMD."""
    square_sum = 0.0
    for axis in range(len(query)):
        difference = vectors[row, axis] - query[axis]
        square_sum += difference * difference
    return square_sum <= (2 * radius if is_cosine else radius * radius) * _REORDERING_MARGIN


@compile_borrowing_kernel(forceinline=True)
def compute_box_distances(
    query: NDArray[np.float64],
    boxes: NDArray[np.float32],
    first_side: int,
    box_count: int,
    is_cosine: bool,
    distances: NDArray[np.float64],
) -> None:
    """Compute the distance to the nearest point of each of the transposed `boxes`.

    The operations are those of `compute_distance` and rounding is monotonic, so a result never
    exceeds the distance of a vector in the box, and equals it if the box is a point.
    """
    for index in range(box_count):
        distances[index] = 0.0
    for axis in range(len(query)):
        coordinate = query[axis]
        for index in range(box_count):
            low = boxes[np.uint64(first_side + 2 * axis * box_count + index)]
            high = boxes[np.uint64(first_side + (2 * axis + 1) * box_count + index)]
            difference = min(max(np.float32(coordinate), low), high) - coordinate
            distances[index] += difference * difference
    for index in range(box_count):
        distances[index] = convert_to_distance(distances[index], is_cosine)


@compile_kernel()
def is_any_within(vector: bytes, vector_data: bytes, radius: float, is_cosine: bool) -> bool:
    query = np.empty(len(vector) // 4, np.float64)
    decode_query(vector, query)
    vectors = np.frombuffer(vector_data, np.float32).reshape(-1, len(query))
    for row in range(len(vectors)):
        if may_be_within(query, vectors, row, radius, is_cosine) and (
            compute_distance(query, vectors, row, is_cosine) <= radius
        ):
            return True
    return False


@compile_kernel()
def find_rows_within(vector: bytes, vector_data: bytes, radius: float, is_cosine: bool) -> bytes:
    """Return the int64 index and the float64 distance of each of `vector_data` within `radius`."""
    query = np.empty(len(vector) // 4, np.float64)
    decode_query(vector, query)
    vectors = np.frombuffer(vector_data, np.float32).reshape(-1, len(query))
    found, count = np.empty(len(vectors), _FOUND_DTYPE), 0
    for row in range(len(vectors)):
        if may_be_within(query, vectors, row, radius, is_cosine):
            found[count].row = row
            found[count].distance = compute_distance(query, vectors, row, is_cosine)
            count += found[count].distance <= radius
    return found[:count].tobytes()
