"""Cells of about equal size, by Lloyd's algorithm with a penalty for each cell."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Floats
from topicring.curve.jit import compile_kernel

# The sizes, relative to the mean, that need no correction.
MIN_SIZE = 0.85
MAX_SIZE = 1.08

_LLOYD_STEP_COUNT = 20
_PENALTY_STEP_COUNT = 12
_MAX_FINAL_STEP_COUNT = 150
_MIN_SEPARATION = 1e-6

Indices = NDArray[np.int64]


def cluster_evenly(
    rows: Floats, cell_count: int, rng: np.random.Generator
) -> tuple[Floats, Floats]:
    """Return the weights, with a row for each cell, and the offsets."""
    origin = rows.mean(axis=0)
    rows, penalties = rows - origin, np.zeros(cell_count)
    centers = rng.choice(rows, cell_count, replace=False)
    steps = _compute_steps(centers, 0.03)
    for remaining_count in reversed(range(_LLOYD_STEP_COUNT)):
        offsets = -np.square(centers).sum(axis=1) / 2
        scores = _compute_scores(rows, centers, offsets)
        signs = np.zeros(cell_count)
        for _ in range(_PENALTY_STEP_COUNT):
            cells = find_best_cells(scores, penalties)
            errors = _compare_sizes(cells, cell_count)
            # A cell within the limits moves back toward k-means.
            signs = _update_penalties(
                penalties, steps, signs, np.where(errors, errors, -np.sign(penalties))
            )
        if remaining_count:
            centers = compute_means(rows, cells, centers)
            steps = np.sqrt(steps * _compute_steps(centers, 0.03))
    return centers, offsets - penalties - centers @ origin


def balance_offsets(rows: Floats, weights: Floats, offsets: Floats) -> Floats:
    """Return offsets near `offsets`, with which the largest cell is as small as was found."""
    scores, cell_count = _compute_scores(rows, weights, offsets), len(offsets)
    penalties, signs = np.zeros((2, cell_count))
    steps = _compute_steps(weights, 0.002)
    least_count, best = np.inf, offsets
    for _ in range(_MAX_FINAL_STEP_COUNT):
        cells = find_best_cells(scores, penalties)
        errors = _compare_sizes(cells, cell_count)
        if (
            count := max(np.bincount(cells).max(), MAX_SIZE * len(rows) / cell_count)
        ) <= least_count:
            least_count, best = count, offsets - penalties
        if not errors.any():
            break
        signs = _update_penalties(penalties, steps, signs, errors)
    return best


def compute_separations(weights: Floats) -> Floats:
    """Return the distance between the weights of each two cells; infinite on the diagonal."""
    products = weights @ weights.T
    squares = products.diagonal()[:, None] + products.diagonal() - 2 * products
    np.fill_diagonal(squares, np.inf)
    return np.asarray(np.sqrt(np.maximum(squares, _MIN_SEPARATION**2)))


def compute_means(rows: NDArray[np.floating], cells: Indices, defaults: Floats) -> Floats:
    """Return the mean of each cell's rows, or for an empty cell its row of `defaults`."""
    sums, counts = np.zeros(defaults.shape), np.bincount(cells, minlength=len(defaults))[:, None]
    _add_rows(rows, cells, sums)
    return np.where(counts, sums / np.maximum(counts, 1), defaults)


@compile_kernel(nogil=True)
def _add_rows(rows: NDArray[np.floating], cells: Indices, sums: Floats) -> None:
    for row, cell in enumerate(cells):
        for axis in range(rows.shape[1]):
            sums[cell, axis] += rows[row, axis]


@compile_kernel(nogil=True)
def find_best_cells(scores: NDArray[np.float32], penalties: Floats) -> Indices:
    """`scores` has a row for each cell, so that the inner loop is vectorised."""
    cells, best = np.zeros(scores.shape[1], np.int32), np.full(scores.shape[1], -np.inf, np.float32)
    for cell in range(len(scores)):
        penalty = np.float32(penalties[cell])
        for row in range(len(cells)):
            score = scores[cell, row] - penalty
            cells[row] = cell if score > best[row] else cells[row]
            best[row] = max(score, best[row])
    return cells.astype(np.int64)


def _compute_scores(rows: Floats, weights: Floats, offsets: Floats) -> NDArray[np.float32]:
    """Subtract each row's highest score, which leaves float32 precise where cells compete."""
    scores = np.empty((len(offsets), len(rows)), np.float32)
    for start in range(0, len(rows), 1024):
        block = weights @ rows[start : start + 1024].T + offsets[:, None]
        scores[:, start : start + 1024] = block - block.max(axis=0)
    return scores


def _compute_steps(weights: Floats, share: float) -> Floats:
    """Return the penalties that move each cell's nearest boundary by `share` of the separation."""
    return np.asarray(share * compute_separations(weights).min(axis=1) ** 2)


def _compare_sizes(cells: Indices, cell_count: int) -> Floats:
    """Return 1 for each cell that is too large, and -1 for each that is too small."""
    sizes = np.bincount(cells, minlength=cell_count) * cell_count / len(cells)
    return np.asarray(np.sign(sizes - np.clip(sizes, MIN_SIZE, MAX_SIZE)))


def _update_penalties(penalties: Floats, steps: Floats, previous: Floats, signs: Floats) -> Floats:
    """A step grows while its sign persists, so a cell can cross the gap to another topic."""
    steps *= np.select([signs * previous > 0, signs * previous < 0], [1.3, 0.5], 1)
    penalties += signs * steps
    return signs
