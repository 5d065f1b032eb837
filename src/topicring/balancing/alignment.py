"""Moves range boundaries onto the tile boundaries of a fitted grid, where queries cross fewest.

At an aligned range count, boundary i has one fixed goal, and alignment only moves it toward that.
It runs only while the ring is balanced, and never fills a range enough to unbalance it. So it ends,
and rows that balancing has moved for skew stay where they are.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import accumulate, groupby
from typing import NamedTuple

import numpy as np

from topicring.balancing.view import FILL_RATIO, MIN_EXCESS_ROWS, RingView
from topicring.curve.tiles import MAX_TILE_RATIO, Tiles

# Sizes relative to the mean. If a range between its goals would exceed this, the data does not
# resemble the sample, and nothing is aligned.
MAX_ESTIMATED_RATIO = 1.45
# A step that stops short of the goal. It leaves less room than a range has just after balancing.
MAX_STEP_FILL_RATIO = 1.15
MIN_STEP_RATIO = 0.08
MIN_SOURCE_RATIO = 0.5
# The most rows to move for each boundary that becomes aligned.
MAX_COST_RATIO = 4.0
# Alignment is never urgent, so it takes only this share of the handoffs that may begin.
BUDGET_SHARE = 0.25


class AlignmentShift(NamedTuple):
    target: int
    boundary: bytes
    max_row_count: float  # If `boundary` hands over more rows, a step of `step_row_count` is taken.
    step_row_count: float  # 0 for no step.


def find_split_boundary(
    view: RingView, index: int, high_share: float
) -> tuple[bytes, float] | None:
    """Return where an empty range should split, and the expected share of its rows above that.

    The boundary is a goal of the lowest aligned range count that divides the range.
    """
    tiles, interval = view.tiles, view.records[index].interval
    if tiles is None:
        return None
    start, end = map(tiles.compute_position, (interval.start, interval.end))
    position = end - high_share * (end - start)
    for count in tiles.aligned_counts:
        if inner := _select_inner(tiles.compute_boundaries(count), interval.start, interval.end):
            boundary = min(inner, key=lambda key: abs(tiles.compute_position(key) - position))
            return boundary, (end - tiles.compute_position(boundary)) / (end - start)
    return None


def compute_alignment_probability(view: RingView, handoff_budget: int) -> float:
    """Return the probability with which each range that could align now should do so.

    Only a range's own leader knows whether its last attempt failed, so the plan cannot rank them.
    """
    if view.tiles is None or not view.has_aligned_count:
        return 0.0
    goals = view.tiles.compute_boundaries(view.range_count)
    pairs = zip(view.records, goals, strict=False)
    misaligned_count = sum(record.interval.start != goal for record, goal in pairs)
    free_count = BUDGET_SHARE * (handoff_budget + len(view.handoffs)) - len(view.handoffs)
    return min(1.0, max(0.0, free_count) / misaligned_count) if misaligned_count else 0.0


def plan_alignment(view: RingView, index: int) -> AlignmentShift | None:
    """Return the shift that range `index` of a balanced ring should make."""
    tiles = view.tiles
    if not (tiles and view.has_aligned_count and len(view.records) == view.range_count):
        return None
    goals = tiles.compute_boundaries(view.range_count)
    interval = view.records[index].interval
    moves = [
        (target, goal)
        for target, goal, is_outward in (
            (index - 1, goals[index], goals[index] > interval.start),
            (index + 1, goals[index + 1], goals[index + 1] < interval.end),
        )
        if is_outward and target in view.get_neighbours(index) and view.is_idle(target)
    ]
    if not moves:
        return None
    if view.has_data:
        shifts = _limit_moves(view, tiles, index, moves)
        return max(shifts, key=lambda shift: shift.max_row_count, default=None)
    finest = tiles.compute_boundaries(tiles.aligned_counts[-1])
    if not (inner := _select_inner(finest, interval.start, interval.end)):
        return None
    target, goal = moves[0]
    return AlignmentShift(target, min(max(goal, inner[0]), inner[-1]), np.inf, 0.0)


def _limit_moves(
    view: RingView, tiles: Tiles, index: int, moves: list[tuple[int, bytes]]
) -> Iterator[AlignmentShift]:
    """Yield those of `moves` that are worth their cost, as far as their targets have room."""
    edges = [*(record.interval.start for record in view.records), view.records[-1].interval.end]
    rows_below = np.array([0.0, *accumulate(view.sizes)])
    goal_positions = np.linspace(0, tiles.count, len(edges))
    rows_below_goals = np.interp(
        goal_positions, list(map(tiles.compute_position, edges)), rows_below
    )
    estimated_sizes = np.diff(rows_below_goals)
    distances, mean_size = np.abs(rows_below_goals - rows_below), view.mean_size
    if estimated_sizes.max() > max(MAX_ESTIMATED_RATIO * mean_size, mean_size + MIN_EXCESS_ROWS):
        return
    goals = tiles.compute_boundaries(view.range_count)
    aligned = set(goals)
    for target, goal in moves:
        run = _find_run(edges, goals, max(index, target))
        gain = sum(edges[edge_index] not in aligned for edge_index in run)
        if distances[run].sum() > MAX_COST_RATIO * mean_size * gain:
            continue
        distance = distances[max(index, target)]
        spare_count = view.sizes[index] - MIN_SOURCE_RATIO * mean_size
        # Balancing would push rows out again that fill a range beyond FILL_RATIO, if that range
        # holds the excess of another tile, or its own tile is too large.
        has_excess = edges[target] < goals[target] or edges[target + 1] > goals[target + 1]
        is_too_large = estimated_sizes[target] > MAX_TILE_RATIO * mean_size
        ratio = FILL_RATIO if has_excess or is_too_large else MAX_TILE_RATIO
        room = min(spare_count, ratio * mean_size - view.sizes[target])
        step = min(room, MAX_STEP_FILL_RATIO * mean_size - view.sizes[target])
        if step >= MIN_STEP_RATIO * mean_size:
            yield AlignmentShift(target, goal, room, step)
        elif distance <= room + MIN_STEP_RATIO * mean_size and room > 0:
            yield AlignmentShift(target, goal, room, 0.0)


def _find_run(edges: list[bytes], goals: list[bytes], boundary: int) -> list[int]:
    """Return the consecutive boundaries around `boundary` that are not at their goals."""
    runs = groupby(range(len(edges)), lambda edge_index: edges[edge_index] == goals[edge_index])
    return next(run for run in (list(members) for _, members in runs) if boundary in run)


def _select_inner(boundaries: list[bytes], start: bytes, end: bytes) -> list[bytes]:
    return boundaries[bisect_right(boundaries, start) : bisect_left(boundaries, end)]
