"""Fitting a tree of planes to a sample, so that few queries need both sides of a plane.

Each plane minimises the share of rows within one query radius of it, divided by the entropy of the
split. Candidates come from 2-means and from the principal axes, and gradient descent moves them
into the valleys between topics. The result may differ between machines: it is stored, and never
computed again.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.planes import MAX_DEPTH, ROOT_PATH, build_plane_type

# A node is split if it has at least this many rows, and this share of the sample.
MIN_SPLIT_ROWS = 32
MIN_SPLIT_SHARE = 1 / 1000
MIN_SIDE_SHARE = 0.1

_MAX_SCORED_ROWS = 8000
_RADIUS_PROBE_COUNT = 16
_CLUSTERING_COUNT = 8
_CLUSTERING_STEP_COUNT = 4
_PRINCIPAL_AXIS_COUNT = 2
_OFFSET_COUNT = 41
_DESCENT_STEP_COUNT = 25
_INITIAL_STEP_SIZE = 0.2
# Added to the share of rows near a plane, so that balance decides between empty valleys.
_BASE_COST = 0.003

Floats = NDArray[np.float64]


def fit_planes(vectors: NDArray[np.float32]) -> bytes:
    """Return an encoded `PlaneTree` for at least MIN_SPLIT_ROWS distinct, finite vectors."""
    rng = np.random.default_rng(0)
    min_row_count = max(MIN_SPLIT_ROWS, MIN_SPLIT_SHARE * len(vectors))
    planes = []
    pending = [(ROOT_PATH, rng.permutation(vectors).astype(np.float64))]
    while pending:
        path, rows = pending.pop(0)  # Breadth first, so the paths ascend.
        if len(rows) >= min_row_count and path.bit_length() <= MAX_DEPTH:
            normal, offset = _choose_plane(rows, rng)
            planes.append((path, offset, normal))
            is_upper = rows @ normal >= offset
            pending += [(2 * path, rows[~is_upper]), (2 * path + 1, rows[is_upper])]
    return np.array(planes, build_plane_type(vectors.shape[1])).tobytes()


def _choose_plane(rows: Floats, rng: np.random.Generator) -> tuple[Floats, float]:
    center = np.median(rows[:_MAX_SCORED_ROWS], axis=0)
    radius = _estimate_radius(rows)
    # The functions below take points in units of the radius.
    points = (rows[:_MAX_SCORED_ROWS] - center) / radius
    normals = _propose_normals(points, rng)
    normals = _refine_normals(points, normals, _choose_offsets(points, normals)[0])
    offsets, costs = _choose_offsets(points, normals)
    best = costs.argmin()
    return normals[best], offsets[best] * radius + normals[best] @ center


def _estimate_radius(rows: Floats) -> float:
    """A row's nearest neighbour in the sample stands in for its k-th nearest in all the data."""
    squares = [np.square(rows - probe).sum(axis=1) for probe in rows[:_RADIUS_PROBE_COUNT]]
    return float(np.sqrt(np.median(np.partition(squares, 1)[:, 1])))


def _propose_normals(points: Floats, rng: np.random.Generator) -> Floats:
    points = points - points.mean(axis=0)
    upper_means, lower_means = rng.choice(points, (2, _CLUSTERING_COUNT), replace=False)
    for _ in range(_CLUSTERING_STEP_COUNT):
        normals = upper_means - lower_means
        offsets = (normals * (upper_means + lower_means) / 2).sum(axis=1, keepdims=True)
        is_upper = normals @ points.T >= offsets
        upper_means, lower_means = (
            members @ points / np.maximum(members.sum(axis=1, keepdims=True), 1)
            for members in (is_upper, ~is_upper)
        )
    principal_axes = np.linalg.eigh(points.T @ points).eigenvectors.T[-_PRINCIPAL_AXIS_COUNT:]
    normals = np.vstack([upper_means - lower_means, principal_axes])
    return _normalize_rows(normals[normals.any(axis=1)])


def _choose_offsets(points: Floats, normals: Floats) -> Floats:
    """Return the best offset of each normal, and its cost, with shape (2, normal count)."""
    count, margin = len(points), int(MIN_SIDE_SHARE * len(points))
    # Counting at several distances gives a nearer point more weight.
    distances = np.array([[0.3], [0.6], [1.0]])
    results = []
    for heights in np.sort(normals @ points.T):
        offsets = np.linspace(heights[margin], heights[-margin], _OFFSET_COUNT)
        count_below = heights.searchsorted
        near_counts = count_below(offsets + distances) - count_below(offsets - distances)
        entropies = _compute_entropy(_clip_shares(count_below(offsets) / count))
        costs = (near_counts.mean(axis=0) / count + _BASE_COST) / entropies
        results.append((offsets[costs.argmin()], costs.min()))
    return np.transpose(results)


def _refine_normals(points: Floats, normals: Floats, offsets: Floats) -> Floats:
    """Descend the logarithm of a smooth version of the cost in `_choose_offsets`."""
    # As the factor of a constant coordinate, the offset is one more component of the normal.
    spread = points.std()
    extended = np.column_stack([points, np.full(len(points), -spread)]) * np.sqrt(2)
    planes = np.column_stack([normals, offsets / spread])
    for step_size in np.linspace(_INITIAL_STEP_SIZE, 0, _DESCENT_STEP_COUNT, endpoint=False):
        heights = np.clip(planes @ extended.T, -6, 6)
        nearness, sides = np.exp(-heights * heights), np.tanh(heights)
        near_shares = nearness.mean(axis=1, keepdims=True) + _BASE_COST
        shares = _clip_shares((1 + sides.mean(axis=1, keepdims=True)) / 2)
        entropy_slopes = np.log(1 / shares - 1) / _compute_entropy(shares) * (1 - sides * sides) / 2
        gradients = (-2 * heights * nearness / near_shares - entropy_slopes) @ extended
        normals = planes[:, :-1]
        gradients[:, :-1] -= normals * (gradients[:, :-1] * normals).sum(axis=1, keepdims=True)
        planes -= step_size * _normalize_rows(gradients)
        planes /= np.linalg.norm(planes[:, :-1], axis=1, keepdims=True)
    return planes[:, :-1]


def _normalize_rows(rows: Floats) -> Floats:
    norms = np.linalg.norm(rows, axis=1, keepdims=True)
    return rows / np.where(norms, norms, 1)


def _clip_shares(shares: Floats) -> Floats:
    return np.clip(shares, 1e-6, 1 - 1e-6)


def _compute_entropy(shares: Floats) -> Floats:
    return -shares * np.log(shares) - (1 - shares) * np.log(1 - shares)
