"""Fitting a tree of planes to a sample, with one tile for each range of the expected ring.

The tree is built from the root, and each node has a number of tiles to contain. Its plane may
take any share of the rows for which both sides can still be divided into tiles of about equal
size. The result may differ between machines: it is stored, and never computed again.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.paths import MAX_DEPTH, ROOT_PATH, compute_preorder_key, get_depth
from topicring.curve.plane_search import Balls, Effort, Floats, choose_normal
from topicring.curve.planes import build_plane_type
from topicring.curve.tiles import MAX_TILE_RATIO

MIN_SPLIT_ROWS = 32
MIN_SIDE_SHARE = 0.1
# Within a tile, planes divide nodes down to this share of the sample, and of the tile.
MIN_SPLIT_SHARE = 1 / 500
MIN_SPLIT_TILE_SHARE = 0.35
# How far a tile's size may be below the mean, and the least that it may be above.
MAX_DEFICIT = 0.25
MIN_EXCESS = 0.04
# The standard deviations of sampling error that a tile leaves below MAX_TILE_RATIO.
NOISE_MARGIN = 1.5
# A node of n tiles may deviate by n ** -this of what one tile may.
TOLERANCE_EXPONENT = 0.35
MAX_TILE_DEPTH = MAX_DEPTH - 2  # Leaves room for the planes that divide a tile.
# A query's radius in all the data, relative to a row's nearest neighbour in the sample.
RADIUS_RATIO = 0.7

_TILE_EFFORT = Effort(row_count=8000, ball_count=16000, clustering_count=10, step_count=20)
_SUBTILE_EFFORT = Effort(row_count=2000, ball_count=2000, clustering_count=3, step_count=6)
_SHARES = (np.arange(2048) + 0.5) / 2048
_NEIGHBOUR_BLOCK_ROWS = 2048


class FittedTree(NamedTuple):
    planes: bytes  # An encoded `PlaneTree`.
    tile_paths: tuple[int, ...]  # In key order.


class _Node(NamedTuple):
    path: int
    rows: Floats
    balls: Balls  # Also those that reach the node from outside.
    tile_count: float  # Below 1 within a tile.


def fit_tree(vectors: NDArray[np.float32], tile_count: int) -> FittedTree:
    """`vectors` are distinct and finite, and at least MIN_SPLIT_ROWS for each tile."""
    rng = np.random.default_rng(0)
    rows = rng.permutation(vectors).astype(np.float64)
    tile_size = len(rows) / tile_count
    max_excess = max(MIN_EXCESS, MAX_TILE_RATIO - 1 - NOISE_MARGIN * tile_size**-0.5)
    min_row_count = min(MIN_SPLIT_SHARE * len(rows), MIN_SPLIT_TILE_SHARE * tile_size)
    planes, tile_paths = [], []
    balls = Balls(rows, RADIUS_RATIO * _estimate_neighbour_distances(rows))
    pending = deque([_Node(ROOT_PATH, rows, balls, tile_count)])
    while pending:
        node = pending.popleft()  # Breadth first, so the paths ascend.
        is_leaf = len(node.rows) < max(MIN_SPLIT_ROWS, min_row_count) or not len(node.balls.radii)
        is_leaf |= get_depth(node.path) == MAX_DEPTH
        if not is_leaf:
            lower_counts, deviations = _rate_shares(node, tile_size, max_excess)
            shares = _SHARES[deviations <= max(1, deviations.min() + 0.05)]
            effort = _TILE_EFFORT if node.tile_count > 1 else _SUBTILE_EFFORT
            normal, share = choose_normal(node.rows, node.balls, shares, effort, rng)
            heights = node.rows @ normal
            offset = _find_offset(np.sort(heights), share)
            is_leaf = offset is None
            if offset is not None:
                planes.append((node.path, offset, normal))
                lower_count, is_upper = lower_counts[int(share * len(_SHARES))], heights >= offset
                lower = _Node(2 * node.path, node.rows[~is_upper], node.balls, lower_count)
                upper_count = node.tile_count - lower_count
                upper = _Node(2 * node.path + 1, node.rows[is_upper], node.balls, upper_count)
                pending += _cut_node(lower, -normal, -offset), _cut_node(upper, normal, offset)
        if node.tile_count == 1 or (node.tile_count > 1 and is_leaf):
            tile_paths.append(node.path)
    tile_paths.sort(key=compute_preorder_key)
    encoded = np.array(planes, build_plane_type(vectors.shape[1])).tobytes()
    return FittedTree(encoded, tuple(tile_paths))


def _rate_shares(node: _Node, tile_size: float, max_excess: float) -> tuple[Floats, Floats]:
    """Return for each of _SHARES the best tile count of the lower side, and its deviation.

    A deviation is that of the worse side's size, in units of what is tolerated.
    """
    count = node.tile_count
    max_count = min(count - 1, 2.0 ** (MAX_TILE_DEPTH - get_depth(node.path) - 1))
    lower_counts = (
        np.arange(count - max_count, max_count + 1) if count > 1 else np.array([count / 2])
    )
    size = len(node.rows) / tile_size

    def compute_deviations(shares: Floats, counts: Floats) -> Floats:
        excesses = (shares * size / counts - 1) * np.maximum(counts, 1) ** TOLERANCE_EXPONENT
        return np.asarray(np.maximum(excesses / max_excess, -excesses / MAX_DEFICIT))

    deviations = np.maximum(
        compute_deviations(_SHARES[:, None], lower_counts),
        compute_deviations(1 - _SHARES[:, None], count - lower_counts),
    )
    deviations[np.abs(_SHARES - 0.5) > 0.5 - MIN_SIDE_SHARE] = np.inf
    return lower_counts[deviations.argmin(axis=1)], deviations.min(axis=1)


def _find_offset(sorted_heights: Floats, share: float) -> float | None:
    """Return the offset nearest to the quantile `share` that has rows on both sides, if any."""
    midpoints = (sorted_heights[:-1] + sorted_heights[1:]) / 2
    ranks = 1 + np.flatnonzero(sorted_heights[:-1] < midpoints)
    if not len(ranks):
        return None
    return float(midpoints[ranks[np.abs(ranks - round(share * len(sorted_heights))).argmin()] - 1])


def _cut_node(node: _Node, normal: Floats, offset: float) -> _Node:
    """Keep the balls that reach `normal . x >= offset`. One outside becomes its cross-section."""
    centers, radii = node.balls
    gaps = np.maximum(offset - centers @ normal, 0)
    is_near = gaps < 0.99 * radii
    gaps = gaps[is_near]
    balls = Balls(centers[is_near] + gaps[:, None] * normal, np.sqrt(radii[is_near] ** 2 - gaps**2))
    return node._replace(balls=balls)


def _estimate_neighbour_distances(rows: Floats) -> Floats:
    """Return each row's distance to the nearest other in its block of a principal-axis tree."""
    centered = rows - np.median(rows[:255], axis=0)
    if len(rows) > _NEIGHBOUR_BLOCK_ROWS:
        axis = np.linalg.eigh(np.cov(centered.T)).eigenvectors[:, -1]
        distances = np.empty(len(rows))
        for half in np.array_split((centered @ axis).argsort(), 2):
            half.sort()  # Keeps the order random.
            distances[half] = _estimate_neighbour_distances(rows[half])
        return distances
    scores = centered @ centered.T - np.square(centered).sum(axis=1) / 2
    np.fill_diagonal(scores, -np.inf)
    return np.asarray(np.linalg.norm(rows - rows[scores.argmax(axis=1)], axis=1))
