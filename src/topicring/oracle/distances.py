"""Distances as docs/descriptors.md defines them, bit for bit."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

Vectors = NDArray[np.float32]
Distances = NDArray[np.float64]


def convert_to_stored(vectors: ArrayLike, metric: str) -> Vectors:
    """Return the values that an exchange stores for `vectors`."""
    rounded = np.asarray(vectors, np.float32)
    if metric == "l2" or not rounded.size:
        return rounded
    norms = np.sqrt(compute_squared_distances(rounded, np.zeros(1, np.float32)))[..., None]
    return np.where(abs(norms - 1) <= 1e-6, rounded, (rounded / norms).astype(np.float32))


def compute_squared_distances(left: Vectors, right: Vectors) -> Distances:
    """Sum in axis order; `np.sum` adds pairwise, which rounds differently."""
    squares = np.subtract(left, right, dtype=np.float64)
    squares *= squares
    total = squares[..., 0].copy()
    for axis in range(1, squares.shape[-1]):
        total += squares[..., axis]
    return total


def convert_to_distances(squared_distances: Distances, metric: str) -> Distances:
    return np.sqrt(squared_distances) if metric == "l2" else squared_distances / 2


def convert_to_squared(distances: Distances, metric: str) -> Distances:
    return np.square(distances) if metric == "l2" else 2 * distances


def compute_distances(vectors: ArrayLike, query_vector: ArrayLike, metric: str) -> Distances:
    """The arguments may be as a client sent them, or as stored."""
    left, right = convert_to_stored(vectors, metric), convert_to_stored(query_vector, metric)
    return convert_to_distances(compute_squared_distances(left, right), metric)
