"""Distances as docs/descriptors.md defines them, bit for bit."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

Vectors = NDArray[np.float32]
Distances = NDArray[np.float64]

_SMALL_SIZE = 8192  # Coordinates. Below it, the number of NumPy calls decides the time.


def convert_to_stored(vectors: ArrayLike, metric: str) -> Vectors:
    """Return the values that an exchange stores for `vectors`."""
    rounded = np.asarray(vectors, np.float32)
    if metric == "l2" or not rounded.size:
        return rounded
    norms = np.sqrt(compute_squared_distances(rounded, np.zeros(rounded.shape[-1], np.float32)))[
        ..., None
    ]
    return np.where(abs(norms - 1) <= 1e-6, rounded, (rounded / norms).astype(np.float32))


def compute_squared_distances(left: Vectors, right: Vectors) -> Distances:
    """Sum in axis order; `np.sum` adds pairwise, which rounds differently."""
    if left.size <= _SMALL_SIZE:
        squares = np.square(np.subtract(left, right, dtype=np.float64))
        return np.cumsum(squares, axis=-1)[..., -1]
    # By axis, so that no temporary array is as large as `left`.
    total, right_values = np.zeros(left.shape[:-1]), right.astype(np.float64)
    for axis in range(left.shape[-1]):
        differences = np.subtract(left[..., axis], right_values[..., axis], dtype=np.float64)
        differences *= differences
        total += differences
    return total


def convert_to_distances(squared_distances: Distances, metric: str) -> Distances:
    return np.sqrt(squared_distances) if metric == "l2" else squared_distances / 2


def convert_to_squared(distances: Distances, metric: str) -> Distances:
    return np.square(distances) if metric == "l2" else 2 * distances


def compute_distances(vectors: ArrayLike, query_vector: ArrayLike, metric: str) -> Distances:
    """The arguments may be as a client sent them, or as stored."""
    left, right = convert_to_stored(vectors, metric), convert_to_stored(query_vector, metric)
    return convert_to_distances(compute_squared_distances(left, right), metric)
