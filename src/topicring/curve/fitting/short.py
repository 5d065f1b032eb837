"""Fitting the layout of short vectors: one cell for each range of the expected ring.

Planes then divide each cell, for larger rings and for boundaries that balancing moves.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Cells, Floats, encode_cells
from topicring.curve.fitting.clustering import balance_offsets, cluster_evenly, compute_means
from topicring.curve.fitting.descent import measure_contacts, reduce_fanout
from topicring.curve.fitting.ordering import improve_order, order_spectrally
from topicring.curve.fitting.plane_search import Balls
from topicring.curve.fitting.subdivision import Node, divide_cell
from topicring.curve.planes import build_plane_type

MAX_CELL_COUNT = 512
MIN_CELL_ROWS = 64
MAX_STEP_COUNT = 1000
# Planes divide nodes down to this many rows, this share of the sample, and this share of a cell.
MIN_SPLIT_ROWS = 32
MIN_SPLIT_SHARE = 1 / 500
MIN_SPLIT_CELL_SHARE = 0.35
_CLUSTERED_ROWS_PER_CELL = 400
_CONTACT_BALL_COUNT = 30_000
_MAX_CELL_BALL_COUNT = 8000
_BLOCK_BALL_COUNT = 256
_NEIGHBOUR_BLOCK_ROWS = 4096
_NEIGHBOUR_COUNT = 3
# In units of the sample's spread. Farther rows would decide the means.
_MAX_COORDINATE = 100.0
_MIN_RADIUS = 1e-6


class Layout(NamedTuple):
    cells: bytes
    planes: bytes


def fit_short_layout(
    vectors: NDArray[np.float32], cell_count: int, median_radius: float, is_cosine: bool
) -> Layout:
    """`vectors` are distinct and in random order. `median_radius` is that of a query, Euclidean."""
    rng, dimensions = np.random.default_rng(0), vectors.shape[1]
    origin, unit = np.zeros(dimensions), 1.0
    if not is_cosine:
        origin = np.median(vectors.astype(np.float64), axis=0)
        unit = float(np.median(np.linalg.norm(vectors - origin, axis=1)))
    rows = np.clip((vectors - origin) / unit, -_MAX_COORDINATE, _MAX_COORDINATE)
    radii = np.maximum(_estimate_neighbour_distances(rows), _MIN_RADIUS)
    balls = Balls(rows, np.maximum(radii * (median_radius / unit / np.median(radii)), _MIN_RADIUS))
    weights, offsets = _fit_cells(balls, cell_count, is_cosine, rng)
    links, cell_balls = _intersect_balls(weights, offsets, balls, is_cosine)
    order = improve_order(links, order_spectrally(links, np.ones(cell_count)))
    weights = weights[order].astype(np.float32).astype(np.float64)
    cell_data = encode_cells(weights, offsets[order] * unit - weights @ origin)

    cells, planes = Cells.decode(cell_data, dimensions), []
    row_cells = cells.find_cells(vectors.tobytes())
    means = compute_means(vectors, row_cells, np.tile(origin, (cell_count, 1)))
    means = np.pad(means, ((1, 1), (0, 0)), "edge")
    min_share = min(MIN_SPLIT_SHARE, MIN_SPLIT_CELL_SHARE / cell_count)
    min_row_count = max(MIN_SPLIT_ROWS, min_share * len(vectors))
    for cell, path in enumerate(cells.paths):
        centers, radii = cell_balls[order[cell]]
        members = vectors[row_cells == cell].astype(np.float64)
        near_balls = Balls(origin + unit * centers, unit * radii)
        node = Node(path, members, near_balls, means[cell], means[cell + 2])
        planes += divide_cell(node, min_row_count, rng)
    planes.sort(key=lambda plane: plane[0])
    return Layout(cell_data, np.array(planes, build_plane_type(dimensions)).tobytes())


def _fit_cells(
    balls: Balls, cell_count: int, is_cosine: bool, rng: np.random.Generator
) -> tuple[Floats, Floats]:
    rows = balls.centers
    if cell_count == 1:
        return np.zeros((1, rows.shape[1])), np.zeros(1)
    weights, offsets = cluster_evenly(
        rows[: _CLUSTERED_ROWS_PER_CELL * cell_count], cell_count, rng
    )
    step_count = min(MAX_STEP_COUNT, len(rows) // cell_count)  # More would fit the noise.
    # The descent finds the gaps in its rows, so other rows must decide the sizes.
    training, other_rows = balls.select(slice(len(rows) // 2)), rows[len(rows) // 2 :]
    weights, offsets = reduce_fanout(training, weights, offsets, is_cosine, step_count, rng)
    return weights, balance_offsets(other_rows, weights, offsets)


def _intersect_balls(
    weights: Floats, offsets: Floats, balls: Balls, is_cosine: bool
) -> tuple[Floats, list[Balls]]:
    """Return how many balls reach each two cells, and for each cell the balls' cross-sections."""
    links, ball_counts, parts = np.zeros((len(offsets),) * 2), np.zeros(len(offsets)), []
    for start in range(0, min(len(balls.radii), _CONTACT_BALL_COUNT), _BLOCK_BALL_COUNT):
        block = balls.select(slice(start, start + _BLOCK_BALL_COUNT))
        distances, points, _ = measure_contacts(weights, offsets, block, is_cosine)
        is_reached = distances < 0.99 * block.radii[:, None]
        links += is_reached.T @ is_reached.astype(np.float64)
        is_reached &= ball_counts < _MAX_CELL_BALL_COUNT
        ball_counts += is_reached.sum(axis=0)
        indices, reached_cells = np.nonzero(is_reached)
        radii = np.sqrt(block.radii[indices] ** 2 - distances[is_reached] ** 2)
        parts.append((reached_cells, points[is_reached].astype(np.float32), radii))
    reached_cells, centers, radii = map(np.concatenate, zip(*parts, strict=True))
    sections = Balls(centers, radii)
    return links, [sections.select(reached_cells == cell) for cell in range(len(offsets))]


def _estimate_neighbour_distances(rows: Floats) -> Floats:
    """Return each row's mean distance to the nearest in its block of a principal-axis tree."""
    centered = rows - np.median(rows[:255], axis=0)
    distances = np.zeros(len(rows))
    if len(rows) > _NEIGHBOUR_BLOCK_ROWS:
        axis = np.linalg.eigh(np.cov(centered.T)).eigenvectors[:, -1]
        for half in np.array_split((centered @ axis).argsort(), 2):
            half.sort()  # Keeps the order random.
            distances[half] = _estimate_neighbour_distances(rows[half])
        return distances
    scores = centered @ centered.T
    scores -= np.square(centered).sum(axis=1) / 2
    indices = nearest = np.arange(len(rows))
    for _ in range(_NEIGHBOUR_COUNT):
        scores[indices, nearest] = -np.inf
        nearest = scores.argmax(axis=1)
        distances += np.linalg.norm(rows - rows[nearest], axis=1) / _NEIGHBOUR_COUNT
    return distances
