"""Landmarks: points that cover a range's data, each with the top-k radius of a query there.

They let a coordinator estimate a query's radius before it asks any replica. An estimate is only a
hint, so outdated landmarks never affect an answer. See journal/predicted-radius.md.

The encoding is a float32 matrix with one column for each landmark: its coordinates, then its
Euclidean radius.
"""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.search.distance import convert_to_distance, convert_to_euclidean
from topicring.model.vectors import Vectors

LANDMARK_K = 20
# At distance d from a landmark with radius r, the estimate is hypot(r, DISTANCE_WEIGHT * d).
DISTANCE_WEIGHT = 0.5
# The share of queries whose radius should be within the prediction.
PREDICTED_QUANTILE = 0.98


@compile_kernel(nogil=True)
def choose_landmarks(sample: Vectors, max_count: int) -> Vectors:
    """Return the centroids of up to `max_count` clusters of `sample`.

    Each cluster forms around the row that is farthest from the earlier ones. Unlike a random
    choice, that covers the small topics too.
    """
    axes = np.ascontiguousarray(sample.T)
    nearest_squares = np.full(len(sample), math.inf)
    clusters = np.zeros(len(sample), np.int64)
    cluster_count = 0
    while cluster_count < min(max_count, len(sample)) and nearest_squares.max() > 0:
        squares = _compute_squared_distances(sample[nearest_squares.argmax()], axes)
        for row, square in enumerate(squares):
            if square < nearest_squares[row]:
                nearest_squares[row], clusters[row] = square, cluster_count
        cluster_count += 1
    centroids = np.zeros((cluster_count, len(axes)), np.float32)
    row_counts = np.zeros(cluster_count)
    for row, cluster in enumerate(clusters):
        row_counts[cluster] += 1
        centroid = centroids[cluster]
        for axis, coordinate in enumerate(sample[row]):
            centroid[axis] += (coordinate - centroid[axis]) / row_counts[cluster]
    return centroids


def encode_landmarks(points: Vectors, radii: list[float], is_cosine: bool) -> bytes:
    """`radii` are in the metric's distance."""
    euclidean_radii = [convert_to_euclidean(radius, is_cosine) for radius in radii]
    return np.vstack([points.T, euclidean_radii]).astype(np.float32).tobytes()


@bind_on_first_call
@compile_kernel()
def estimate_radius(vector: bytes, landmarks: bytes, is_cosine: bool) -> float:
    """Return the lowest estimate of any landmark, in the metric's distance; infinite if none."""
    query, values = np.frombuffer(vector, np.float32), np.frombuffer(landmarks, np.float32)
    count = len(values) // (len(query) + 1)
    matrix = values[: (len(query) + 1) * count].reshape(len(query) + 1, count)
    least_square = math.inf
    for index, square in enumerate(_compute_squared_distances(query, matrix)):
        radius = np.float64(matrix[len(query), index])
        least_square = min(least_square, radius**2 + DISTANCE_WEIGHT**2 * square)
    return convert_to_distance(least_square, is_cosine)


def compute_radius_factor(
    queries: Vectors, radii: list[float], landmarks: bytes, is_cosine: bool
) -> float:
    """Return the PREDICTED_QUANTILE of the true `radii` over their estimates, or else 1."""
    estimates = (estimate_radius(query.tobytes(), landmarks, is_cosine) for query in queries)
    ratios = sorted(
        radius / estimate
        for radius, estimate in zip(radii, estimates, strict=True)
        if radius < math.inf and 0 < estimate < math.inf
    )
    return ratios[int(PREDICTED_QUANTILE * len(ratios))] if ratios else 1.0


@compile_kernel()
def _compute_squared_distances(point: Vectors, axes: Vectors) -> NDArray[np.float64]:
    """Return the squared distance to each column of `axes`. The inner loop is vectorised."""
    squares = np.zeros(axes.shape[1])
    for axis, coordinate in enumerate(point):
        for column in range(len(squares)):
            difference = np.float64(axes[axis, column]) - coordinate
            squares[column] += difference * difference
    return squares


def warm_up_kernels(dimensions: int) -> None:
    points = choose_landmarks(np.ones((1, dimensions), np.float32), 1)
    estimate_radius(points.tobytes(), encode_landmarks(points, [1.0], False), False)
