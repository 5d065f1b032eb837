"""Choosing one plane, so that few queries need both of its sides.

A query is a ball. The cost of a plane is the share of balls that it crosses, divided by the entropy
of its split. Candidates come from 2-means and from the principal axes, and gradient descent rotates
them into the valleys between topics.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_MAX_ROW_COUNT = 2000
_MAX_BALL_COUNT = 4000
_STEP_COUNT = 8
_CLUSTERING_COUNT = 3
_CLUSTERING_STEP_COUNT = 4
_PRINCIPAL_AXIS_COUNT = 2
_INITIAL_STEP_SIZE = 0.25
_MIN_CANDIDATE_COUNT = 2
_SURVIVOR_SHARE = 0.8
# The final radius is unknown, so each ball counts at these multiples of its own.
_RADIUS_FACTORS = (0.6, 1.1)
# Added to the share of crossed balls, so that balance decides between empty valleys.
_BASE_COST = 0.003
# In units of the median radius. It keeps the products of outliers within float32.
_MAX_COORDINATE = 1e6

Floats = NDArray[np.floating]


class Balls(NamedTuple):
    centers: NDArray[Any]
    radii: NDArray[Any]

    def select(self, indices: slice | NDArray[np.integer] | NDArray[np.bool_]) -> "Balls":
        return Balls(self.centers[indices], self.radii[indices])


def choose_normal(
    rows: Floats, balls: Balls, shares: Floats, rng: np.random.Generator
) -> tuple[Floats, float]:
    """Return a unit normal, and the one of `shares` of the rows that its lower side should get.

    `rows` and `balls` are in random order, and `shares` is symmetric about one half.
    """
    rows, (centers, radii) = rows[:_MAX_ROW_COUNT], balls.select(slice(_MAX_BALL_COUNT))
    origin, unit = np.median(rows[:255], axis=0), np.median(radii)
    rows, centers = (_rescale(points - origin, unit) for points in (rows, centers))
    radii = np.maximum(_rescale(radii, unit), 1 / _MAX_COORDINATE)
    normals = _propose_normals(rows, rng)
    best_cost, best = np.inf, (normals[0], float(shares[0]))
    for step_size in np.linspace(_INITIAL_STEP_SIZE, 0, _STEP_COUNT + 1).tolist():
        row_heights, heights = normals @ rows.T, normals @ centers.T
        offsets, best_shares, costs = _choose_offsets(row_heights, heights, radii, shares)
        if costs.min() < best_cost:
            best_cost, best = costs.min(), (normals[costs.argmin()], best_shares[costs.argmin()])
        kept = costs.argsort()[: max(_MIN_CANDIDATE_COUNT, int(_SURVIVOR_SHARE * len(costs)))]
        offsets = offsets[kept, None].astype(np.float32)
        # A rotation about the rows that are nearest to the plane keeps the shares of its sides.
        nearness = np.exp(-np.minimum(np.square(row_heights[kept] - offsets), 30))
        pivots = nearness @ rows / nearness.sum(axis=1, keepdims=True)
        distances = np.clip((heights[kept] - offsets) / radii, -5, 5)
        slopes = distances * np.exp(-distances * distances) / radii
        normals, descents = normals[kept], slopes @ centers - slopes.sum(axis=1)[:, None] * pivots
        descents -= normals * (descents * normals).sum(axis=1, keepdims=True)
        normals = _normalize_rows(normals + step_size * _normalize_rows(descents))
    return _normalize_rows(best[0].astype(np.float64)[None])[0], float(best[1])


def _rescale(values: Floats, unit: np.floating) -> Floats:
    return np.clip(values / unit, -_MAX_COORDINATE, _MAX_COORDINATE).astype(np.float32)


def _propose_normals(rows: Floats, rng: np.random.Generator) -> Floats:
    rows = rows - rows.mean(axis=0)
    upper_means, lower_means = rng.choice(rows, (2, _CLUSTERING_COUNT))
    for _ in range(_CLUSTERING_STEP_COUNT):
        normals = upper_means - lower_means
        offsets = (normals * (upper_means + lower_means) / 2).sum(axis=1, keepdims=True)
        is_upper = (normals @ rows.T >= offsets).astype(np.float32)
        upper_means, lower_means = (
            members @ rows / np.maximum(members.sum(axis=1, keepdims=True), 1)
            for members in (is_upper, 1 - is_upper)
        )
    principal_axes = np.linalg.eigh(rows.T @ rows).eigenvectors.T[-_PRINCIPAL_AXIS_COUNT:]
    normals = np.vstack([upper_means - lower_means, principal_axes])
    return _normalize_rows(normals[np.linalg.norm(normals, axis=1) > 1 / _MAX_COORDINATE])


def _choose_offsets(row_heights: Floats, heights: Floats, radii: Floats, shares: Floats) -> Floats:
    """Return the best offset of each normal, its share and its cost, as three rows."""
    row_heights, row_count = np.sort(row_heights), row_heights.shape[1]
    ranks = np.unique(np.clip(np.round(shares * row_count).astype(np.intp), 1, row_count - 1))
    bottoms = np.sort(np.hstack([heights - factor * radii for factor in _RADIUS_FACTORS]))
    tops = np.sort(np.hstack([heights + factor * radii for factor in _RADIUS_FACTORS]))
    offsets = (row_heights[:, ranks - 1] + row_heights[:, ranks]) / 2
    crossed_counts = np.array(
        [
            bottom.searchsorted(offset) - top.searchsorted(offset)
            for bottom, top, offset in zip(bottoms, tops, offsets, strict=True)
        ]
    )
    shares = ranks / row_count
    entropies = -shares * np.log(shares) - (1 - shares) * np.log(1 - shares)
    costs = (crossed_counts / bottoms.shape[1] + _BASE_COST) / entropies
    best = costs.argmin(axis=1)
    return np.array([offsets[np.arange(len(best)), best], shares[best], costs.min(axis=1)])


def _normalize_rows(rows: Floats) -> Floats:
    norms = np.linalg.norm(rows, axis=1, keepdims=True)
    return rows / np.where(norms, norms, 1)
