"""Gradient descent on the number of cells that a query's ball reaches, at constant cell sizes.

The bound of a cell is the optimum of a convex program, so its gradient is that of the half-spaces
at the nearest point, times their weights (`curve/polytopes.py`). The sizes' gradient comes from the
rows near each boundary. Lagrange multipliers remove the part of a step that would change the sizes,
and a damped Newton step on the offsets corrects what remains. See journal/cells.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Floats, encode_cells, find_highest
from topicring.curve.fitting.clustering import MAX_SIZE, MIN_SIZE, compute_separations
from topicring.curve.fitting.plane_search import Balls
from topicring.curve.jit import compile_kernel
from topicring.curve.planes import PlaneTree
from topicring.curve.polytopes import (
    OTHER_CELL,
    WEIGHT,
    Polytopes,
    build_polytopes,
    create_solver,
    solve_node,
    start_query,
)

BATCH_BALL_COUNT = 256
BATCH_ROW_COUNT = 4096
# Relative to a cell's separation from the nearest other.
LEARNING_RATE = 0.02
# A cell counts less and less as its distance rises from 1 - this to 1 + this radii.
SMOOTHING = 0.4
# A row within this many radii of a boundary estimates the density there.
BOUNDARY_WIDTH = 0.5
_WARM_UP_STEP_COUNT = 20
_MOMENTUM = 0.8
_SQUARE_DECAY = 0.98
_MEAN_DECAY = 0.9
_NEWTON_GAIN = 0.2
# Keep the Newton step finite for cells that have no row near a boundary.
_RELATIVE_DAMPING = 0.02
_ABSOLUTE_DAMPING = 0.1


class Contacts(NamedTuple):
    """The nearest point of each cell to each ball's centre, where that is nearly within reach."""

    distances: Floats  # Shape (ball, cell). Otherwise only a lower bound.
    points: Floats  # Shape (ball, cell, axis).
    # Of the mean smoothed count of cells, with a row for each cell: its weights, then its offset.
    gradient: Floats


class _Boundaries(NamedTuple):
    """Sums over a batch of rows. Sizes are relative to the mean."""

    sizes: Floats
    row_sums: Floats
    fluxes: Floats  # The size that a cell takes from another, for each unit of its offset.
    gradient: Floats  # Of the sizes' product with the multipliers.


def measure_contacts(
    weights: Floats, offsets: Floats, balls: Balls, is_spherical: bool
) -> Contacts:
    tree = PlaneTree.decode(b"", weights.shape[1], encode_cells(weights, offsets))
    polytopes, _ = build_polytopes(tree, [], is_spherical)
    return Contacts(*_measure_contacts(polytopes, *balls))


def reduce_fanout(
    balls: Balls,
    weights: Floats,
    offsets: Floats,
    is_spherical: bool,
    step_count: int,
    rng: np.random.Generator,
) -> tuple[Floats, Floats]:
    """Return better weights and offsets. Each row of the sample is the centre of one of `balls`."""
    (multipliers, squares), momentum = np.zeros((2, len(offsets))), np.zeros(weights.shape)
    means: list[Floats] = []
    for step in range(step_count):
        batch = balls.select(rng.integers(len(balls.radii), size=BATCH_ROW_COUNT))
        queries = batch.select(slice(BATCH_BALL_COUNT))
        gradient = measure_contacts(weights, offsets, queries, is_spherical).gradient
        separations = compute_separations(weights)
        scores = batch.centers @ weights.T + offsets
        sums = _Boundaries(
            *_measure_boundaries(weights, 1 / separations, scores, *batch, multipliers)
        )

        latest = [sums.sizes, sums.row_sums, sums.fluxes, gradient[:, -1]]
        decay = min(_MEAN_DECAY, step / (step + 1))
        means = [
            decay * old + (1 - decay) * new
            for old, new in zip(means or latest, latest, strict=True)
        ]
        sizes, row_sums, fluxes, offset_gradient = means
        scales, remaining_share = separations.min(axis=1), 1 - step / step_count
        damped = (1 + _RELATIVE_DAMPING) * fluxes.sum(axis=1) + _ABSOLUTE_DAMPING / scales**2
        errors = np.clip(sizes, MIN_SIZE + 0.05, MAX_SIZE - 0.03) - sums.sizes
        right_sides = np.column_stack([-offset_gradient, errors - errors.mean()])
        multipliers, corrections = np.linalg.solve(np.diag(damped) - fluxes, right_sides).T.copy()

        # The weights turn about each cell's mean, which leaves its size about the same.
        pivots, gradient = row_sums / (sizes[:, None] + 1e-6), gradient + sums.gradient
        gradient = gradient[:, :-1] - gradient[:, -1:] * pivots
        momentum += (1 - _MOMENTUM) * (gradient - momentum)
        squares += (1 - _SQUARE_DECAY) * (np.square(gradient).mean(axis=1) - squares)
        deviations = np.sqrt(squares / (1 - _SQUARE_DECAY ** (step + 1))) + 1e-12
        rate = LEARNING_RATE * min(1, step / _WARM_UP_STEP_COUNT) * remaining_share
        changes = -momentum * (rate * scales / deviations)[:, None]
        gain = _NEWTON_GAIN * (0.2 + 0.8 * remaining_share)
        weights = weights + changes
        offsets = offsets - (changes * pivots).sum(axis=1) + gain * corrections
    return weights, offsets


@compile_kernel(nogil=True)
def _measure_contacts(
    polytopes: Polytopes, centers: Floats, radii: Floats
) -> tuple[Floats, Floats, Floats]:
    dimensions, cell_count = polytopes.weights.shape
    solver, gradient = create_solver(polytopes), np.zeros((cell_count, dimensions + 1))
    distances = np.empty((len(radii), cell_count))
    points = np.empty((len(radii), cell_count, dimensions))
    for ball, radius in enumerate(radii):
        squares, limit = distances[ball], ((1 + SMOOTHING) * radius) ** 2
        home, margin = start_query(polytopes, solver, centers[ball], squares)
        for cell in range(cell_count):
            if squares[cell] > limit:
                continue
            squares[cell], count, norm = solve_node(polytopes, solver, cell, home, margin, limit)
            for axis in range(dimensions):
                points[ball, cell, axis] = (solver.query[axis] + solver.shift[axis]) / max(
                    norm, 1e-6
                )
            distance = math.sqrt(squares[cell])
            density = 1 - abs(distance / radius - 1) / SMOOTHING
            for index in range(count if density > 0 else 0):
                slope = density / (SMOOTHING * radius * distance * len(radii))
                other = int(solver.values[OTHER_CELL, index])
                _shift_gradient(
                    gradient, cell, other, points[ball, cell], slope * solver.values[WEIGHT, index]
                )
    return np.sqrt(distances), points, gradient


@compile_kernel(nogil=True)
def _measure_boundaries(
    weights: Floats,
    inverse_separations: Floats,
    scores: Floats,
    rows: Floats,
    radii: Floats,
    multipliers: Floats,
) -> tuple[Floats, Floats, Floats, Floats]:
    cell_count, dimensions = weights.shape
    sizes, row_sums, point = np.zeros(cell_count), np.zeros(weights.shape), np.empty(dimensions)
    fluxes, gradient = np.zeros((cell_count, cell_count)), np.zeros((cell_count, dimensions + 1))
    row_size = cell_count / len(rows)
    for row in range(len(rows)):
        heights = scores[row]
        home = find_highest(heights)
        sizes[home] += row_size
        for axis in range(dimensions):
            row_sums[home, axis] += row_size * rows[row, axis]
        home_score = heights[home]
        for cell in range(cell_count):
            heights[cell] = (heights[cell] - home_score) * inverse_separations[home, cell]
        heights[home] = -math.inf
        other, width = find_highest(heights), BOUNDARY_WIDTH * radii[row]
        density = (1 + heights[other] / width) / width
        if density > 0:
            inverse = inverse_separations[home, other]
            flux = row_size * density * inverse
            fluxes[home, other] += flux
            fluxes[other, home] += flux
            for axis in range(dimensions):
                normal = (weights[home, axis] - weights[other, axis]) * inverse
                point[axis] = rows[row, axis] + heights[other] * normal
            _shift_gradient(
                gradient, home, other, point, flux * (multipliers[home] - multipliers[other])
            )
    return sizes, row_sums, fluxes, gradient


@compile_kernel(forceinline=True)
def _shift_gradient(
    gradient: Floats, cell: int, other: int, point: NDArray[np.float64], factor: float
) -> None:
    """Add `factor` times the gradient of the score of `cell` less that of `other`, at `point`."""
    for axis in range(len(point)):
        gradient[cell, axis] += factor * point[axis]
        gradient[other, axis] -= factor * point[axis]
    gradient[cell, len(point)] += factor
    gradient[other, len(point)] -= factor
