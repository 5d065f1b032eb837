"""Dividing a cell by planes, into halves and quarters of about equal size, and then further."""

import numpy as np

from topicring.curve.fitting.plane_search import Balls, Floats, choose_normal
from topicring.curve.paths import MAX_DEPTH

MIN_SPLIT_ROWS = 32
# Planes divide nodes down to this share of the sample, and of a cell.
MIN_SPLIT_SHARE = 1 / 500
MIN_SPLIT_CELL_SHARE = 0.35
# The lower side of a plane gets one of these shares of the rows.
_SHARES = np.linspace(0.47, 0.53, 61)

Plane = tuple[int, float, Floats]  # The path, the offset and the normal.


def divide_cell(
    path: int,
    rows: Floats,
    balls: Balls,
    sample_size: int,
    cell_count: int,
    rng: np.random.Generator,
) -> list[Plane]:
    """Return the planes in the cell `path`. `balls` include those that reach it from outside."""
    min_share = min(MIN_SPLIT_SHARE, MIN_SPLIT_CELL_SHARE / cell_count)
    min_row_count = max(MIN_SPLIT_ROWS, min_share * sample_size)
    planes, pending = [], [(path, rows, balls)]
    while pending:
        path, rows, balls = pending.pop()
        if len(rows) < min_row_count or not len(balls.radii) or path >> MAX_DEPTH:
            continue
        normal, share = choose_normal(rows, balls, _SHARES, rng)
        heights = rows @ normal
        if (offset := _find_offset(np.sort(heights), share)) is not None:
            planes.append((path, offset, normal))
            is_upper = heights >= offset
            pending.append((2 * path, rows[~is_upper], _cut_balls(balls, -normal, -offset)))
            pending.append((2 * path + 1, rows[is_upper], _cut_balls(balls, normal, offset)))
    return planes


def _find_offset(sorted_heights: Floats, share: float) -> float | None:
    """Return the offset nearest to the quantile `share` that has rows on both sides, if any."""
    midpoints = (sorted_heights[:-1] + sorted_heights[1:]) / 2
    ranks = 1 + np.flatnonzero(sorted_heights[:-1] < midpoints)
    if not len(ranks):
        return None
    return float(midpoints[ranks[np.abs(ranks - round(share * len(sorted_heights))).argmin()] - 1])


def _cut_balls(balls: Balls, normal: Floats, offset: float) -> Balls:
    """Keep the balls that reach `normal . x >= offset`. One outside becomes its cross-section."""
    centers, radii = balls
    gaps = np.maximum(offset - centers @ normal, 0)
    is_near = gaps < 0.99 * radii
    gaps = gaps[is_near]
    return Balls(centers[is_near] + gaps[:, None] * normal, np.sqrt(radii[is_near] ** 2 - gaps**2))
