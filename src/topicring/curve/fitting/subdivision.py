"""Dividing a cell by planes, into halves and quarters of about equal size, and then further."""

from typing import NamedTuple

import numpy as np

from topicring.curve.fitting.plane_search import Balls, Floats, choose_normal
from topicring.curve.paths import MAX_DEPTH

# The lower side of a plane gets one of these shares of the rows.
_SHARES = np.linspace(0.47, 0.53, 61)

Plane = tuple[int, float, Floats]  # The path, the offset and the normal.


class Node(NamedTuple):
    path: int
    rows: Floats
    balls: Balls  # Also those that reach the node from outside.
    # The means of the rows just before and just after the node, in key order.
    previous_mean: Floats
    next_mean: Floats


def divide_cell(cell: Node, min_row_count: float, rng: np.random.Generator) -> list[Plane]:
    """Return the planes that divide `cell` into nodes of under `min_row_count` rows.

    A lower side faces the previous node, so that rows that change ranges lie beside their new one.
    """
    planes, pending = [], [cell]
    while pending:
        path, rows, balls, previous_mean, next_mean = pending.pop()
        if len(rows) < min_row_count or not len(balls.radii) or path >> MAX_DEPTH:
            continue
        normal, share = choose_normal(rows, balls, _SHARES, rng)
        if normal @ previous_mean > normal @ next_mean:
            normal, share = -normal, 1 - share
        heights = rows @ normal
        if (offset := _find_offset(np.sort(heights), share)) is not None:
            planes.append((path, offset, normal))
            lower, upper = rows[heights < offset], rows[heights >= offset]
            lower_balls = _cut_balls(balls, -normal, -offset)
            upper_balls = _cut_balls(balls, normal, offset)
            pending.append(Node(2 * path, lower, lower_balls, previous_mean, upper.mean(axis=0)))
            pending.append(Node(2 * path + 1, upper, upper_balls, lower.mean(axis=0), next_mean))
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
