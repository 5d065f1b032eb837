"""Estimating the ranges that a query contacts, from rows that were held out of a sample."""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.curve.geometry import Geometry
from topicring.curve.grid import Grid
from topicring.curve.hilbert import encode_vector_data
from topicring.curve.interval import (
    CURVE_BYTES,
    KEY_BYTES,
    KEY_SPACE_END,
    KEY_SPACE_START,
    Interval,
    find_shortest_boundary,
)
from topicring.curve.tiles import Tiles

_MAX_ALIGNED_RATIO = 1.25
_NEIGHBOUR_COUNT = 8
_BLOCK_QUERY_COUNT = 50
# Half the width of the window in which the balancer takes the shortest boundary, of a range.
_BOUNDARY_WINDOW = 0.07

Vectors = NDArray[np.float32]


def estimate_radii(rows: Vectors, queries: Vectors, ranks: list[float]) -> NDArray[np.float64]:
    """Return each query's distance to its neighbours among `rows`, with a row for each of `ranks`.

    Locally, the logarithm of the distance is linear in that of the rank, so a rank may be below 1.
    """
    origin = np.median(rows[:255], axis=0).astype(np.float64)
    centered = rows - origin
    half_squares = np.square(centered).sum(axis=1) / 2
    distances = []
    for block in np.array_split(queries, math.ceil(len(queries) / _BLOCK_QUERY_COUNT)):
        scores = half_squares - (block - origin) @ centered.T
        nearest = scores.argpartition(_NEIGHBOUR_COUNT)[:, :_NEIGHBOUR_COUNT]
        distances.append(np.linalg.norm(np.float64(rows[nearest]) - block[:, None], axis=2))
    log_distances = np.log(np.sort(np.vstack(distances)))
    # The k-th neighbour lies at a rank of about k - 1/2.
    log_ranks = np.log(np.arange(_NEIGHBOUR_COUNT) + 0.55)
    slope = np.polyfit(log_ranks, log_distances.mean(axis=0), 1)[0]
    offsets = slope * (np.log(ranks) - log_ranks.mean())
    return np.asarray(np.exp(log_distances.mean(axis=1) + offsets[:, None]))


def find_aligned_boundaries(grid: Grid, rows: Vectors, range_count: int) -> list[bytes] | None:
    """Return the edges of `range_count` ranges that follow the cells, if `rows` would fit them."""
    if not grid.tree or range_count not in (tiles := Tiles(grid.tree.cells.paths)).aligned_counts:
        return None
    largest_count = np.bincount(grid.tree.cells.find_cells(rows.tobytes())).max()
    is_balanced = largest_count <= _MAX_ALIGNED_RATIO * len(rows) / tiles.count
    return tiles.compute_boundaries(range_count) if is_balanced else None


def find_equal_boundaries(grid: Grid, rows: Vectors, range_count: int) -> list[bytes]:
    """Return the edges of at most `range_count` ranges with about equal shares of `rows`."""
    indices = np.frombuffer(encode_vector_data(grid, rows.tobytes()), f"S{CURVE_BYTES}")
    # Ranks stand in for the digests, which separate the rows of one cell.
    keys = [
        index.ljust(CURVE_BYTES, b"\0") + rank.to_bytes(KEY_BYTES - CURVE_BYTES)
        for rank, index in enumerate(np.sort(indices).tolist())
    ]
    size = len(keys) / range_count
    windows = (
        (int((index - _BOUNDARY_WINDOW) * size), math.ceil((index + _BOUNDARY_WINDOW) * size))
        for index in range(1, range_count)
    )
    inner = {find_shortest_boundary(keys[low], keys[high]) for low, high in windows}
    return [KEY_SPACE_START, *sorted(inner), KEY_SPACE_END]


def compute_mean_fanouts(
    grid: Grid, is_cosine: bool, edges: list[bytes], queries: Vectors, radii: NDArray[np.float64]
) -> list[float]:
    """Return the mean number of the ranges between `edges`, for each row of Euclidean `radii`."""
    geometry = Geometry(grid, is_cosine, list(map(Interval, edges, edges[1:])))
    limits = np.square(radii) / 2 if is_cosine else radii
    pairs = zip(queries, limits.max(axis=0), strict=True)
    bounds = np.array(
        [geometry.rank_intervals(query.tobytes(), limit)[0] for query, limit in pairs]
    )
    return [float((bounds <= row[:, None]).sum(axis=1).mean()) for row in limits]
