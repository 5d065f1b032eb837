"""Lower bounds on the distance from a query to the nodes of a fitted grid.

A node is an intersection of half-spaces: its cell scores at least as high as each other cell, and
it is on one side of each plane above it. Each gives `n . (x - q) >= gap` for the query q and every
vector x of the node. For any weights w >= 0, and m = sum(w * n),

    |x - q|^2  =  |x - (q + m)|^2 + 2 m . (x - q) - |m|^2
               >= |x - (q + m)|^2 + 2 sum(w * gap) - |m|^2.

The first term is at least 0, and at least (1 - |q + m|)^2 if x has unit length. The weights affect
only how tight the bound is. Coordinate ascent (Hildreth's method) moves them toward the optimum, at
which the bound is the distance to the node. It begins with the query's own cell as the only other
one, and each round adds the cell that contains q + m.

Rounding can put x on the wrong side by 2^-47 (scale * |x| + |offsets|), where `scale` is at least
the length of any n, and |x| <= |q| + |x - q|. Each gap gives up the terms that do not depend on x,
and the result gives up the rest, both with a margin that covers the rounding here too.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from topicring.curve.cells import Floats, compute_scores, find_highest
from topicring.curve.jit import compile_kernel
from topicring.curve.paths import MAX_DEPTH
from topicring.curve.planes import Float32s, PlaneTree, list_node_paths

# See journal/cells.md.
MAX_ROUND_COUNT = 8
_SWEEP_COUNT = 2
# Relative. The longest sum, of every step of one node, errs by less than 2**-41.
_ROUNDING_MARGIN = 2.0**-36
_NORM_MARGIN = 2e-6  # Covers UNIT_NORM_TOLERANCE.
_MAX_NORMAL_LENGTH = 1.0001
# The ascent diverges for a node that misses the unit sphere.
_MAX_NORM = 4.0

# The rows of `Solver.values`, which has a column for each half-space.
WEIGHT, OTHER_CELL, _OFFSET, _GAP, _INVERSE_SQUARE = range(5)

# The margins cover any order of summation, so the loops may be vectorised.
_compile_inline = compile_kernel(fastmath={"reassoc", "contract"}, forceinline=True)


class Polytopes(NamedTuple):
    """Cells, and the planes above some nodes. `list_node_paths` numbers the nodes."""

    weights: Float32s  # Shape (axis, cell).
    cell_offsets: Floats
    normals: Float32s
    plane_offsets: Float32s
    plane_nodes: NDArray[np.int32]  # The node that each plane divides.
    scale: float
    is_spherical: bool  # Every vector has unit length.


POLYTOPES_TYPE = types.NamedTuple(
    (
        types.float32[:, ::1],
        types.float64[::1],
        types.float32[:, ::1],
        types.float32[::1],
        types.int32[::1],
        types.float64,
        types.boolean,
    ),
    Polytopes,
)


class Solver(NamedTuple):
    """The working memory of one query."""

    query: Floats
    scores: Floats  # Of the query.
    shift: Floats  # m.
    shifted_scores: Floats
    normals: Floats
    values: Floats


def build_polytopes(
    tree: PlaneTree, paths: Sequence[int], is_spherical: bool
) -> tuple[Polytopes, NDArray[np.int32]]:
    """Return the polytopes that bound the nodes `paths`, and the indices of those nodes."""
    cells, planes = tree.cells, tree.get_planes_above(paths)
    plane_paths = planes["path"].tolist()
    indices = {path: index for index, path in enumerate(list_node_paths(cells, plane_paths))}
    weights = cells.weights
    polytopes = Polytopes(
        weights,
        cells.offsets,
        planes["normal"].copy(),
        planes["offset"].copy(),
        np.array([indices[path] for path in plane_paths], np.int32),
        2 * max(1.0, float(np.linalg.norm(weights.astype(np.float64), axis=0).max())),
        is_spherical,
    )
    return polytopes, np.array([indices[path] for path in paths], np.int32)


@_compile_inline
def create_solver(polytopes: Polytopes) -> Solver:
    dimensions, cell_count = polytopes.weights.shape
    capacity = MAX_DEPTH + MAX_ROUND_COUNT
    vectors, scores = np.empty((2 + capacity, dimensions)), np.empty((2, cell_count))
    return Solver(
        vectors[0], scores[0], vectors[1], scores[1], vectors[2:], np.empty((5, capacity))
    )


@_compile_inline
def start_query(
    polytopes: Polytopes, solver: Solver, vector: NDArray[np.floating], squares: Floats
) -> tuple[int, float]:
    """Fill `squares` with each node's squared bound from single half-spaces.

    Return the query's cell, and the margin that its length adds to every gap.
    """
    weights, offsets = polytopes.weights, polytopes.cell_offsets
    query, scores, cell_count, query_square = solver.query, solver.scores, len(offsets), 0.0
    for axis in range(len(query)):
        query[axis] = vector[axis]
        query_square += query[axis] * query[axis]
    length_margin = _ROUNDING_MARGIN * polytopes.scale
    margin = length_margin * math.sqrt(query_square)
    compute_scores(weights, offsets, query, scores)
    home = find_highest(scores)
    for cell in range(cell_count):
        squares[cell] = 0.0
    for axis in range(len(query)):
        home_weight = np.float64(weights[axis, home])
        for cell in range(cell_count):
            difference = weights[axis, cell] - home_weight
            squares[cell] += difference * difference
    home_score = scores[home] - margin - _ROUNDING_MARGIN * abs(offsets[home])
    for cell in range(cell_count):
        gap = max(home_score - scores[cell] - _ROUNDING_MARGIN * abs(offsets[cell]), 0.0)
        squares[cell] = (gap / (math.sqrt(squares[cell]) + length_margin)) ** 2
    for plane, offset in enumerate(polytopes.plane_offsets):
        height = -np.float64(offset)
        for axis in range(len(query)):
            height += polytopes.normals[plane, axis] * query[axis]
        gap = max(abs(height) - margin - _ROUNDING_MARGIN * abs(offset), 0.0)
        square = (gap / (_MAX_NORMAL_LENGTH + length_margin)) ** 2
        inherited, lower = squares[polytopes.plane_nodes[plane]], cell_count + 2 * plane
        squares[lower] = max(inherited, square if height > 0 else 0.0)
        squares[lower + 1] = max(inherited, 0.0 if height > 0 else square)
    return home, margin


@_compile_inline
def solve_node(
    polytopes: Polytopes, solver: Solver, node: int, home: int, margin: float, limit: float
) -> tuple[float, int, float]:
    """Return the squared bound of `node`, which is tight unless it exceeds `limit`.

    Also return the number of half-spaces in `solver`, and |q + m| on the sphere, or else 1.
    """
    offsets, values, count = polytopes.cell_offsets, solver.values, 0
    query, shift, shifted_scores = solver.query, solver.shift, solver.shifted_scores
    while node >= len(offsets):
        plane, sign = (node - len(offsets)) >> 1, 2.0 * ((node - len(offsets)) & 1) - 1
        for axis in range(len(query)):
            solver.normals[count, axis] = sign * polytopes.normals[plane, axis]
        offset = sign * polytopes.plane_offsets[plane]
        _add_half_space(solver, count, -1, offset, margin + _ROUNDING_MARGIN * abs(offset))
        node, count = polytopes.plane_nodes[plane], count + 1
    for axis in range(len(query)):
        shift[axis] = 0.0
    other, norm, step_sum, best, plane_count = home, 1.0, 0.0, 0.0, count
    for round_index in range(MAX_ROUND_COUNT):
        is_new = other != node
        for index in range(count):
            is_new &= values[OTHER_CELL, index] != other
        if is_new:
            for axis in range(len(query)):
                own_weight = np.float64(polytopes.weights[axis, node])
                solver.normals[count, axis] = own_weight - polytopes.weights[axis, other]
            offset_margin = _ROUNDING_MARGIN * (abs(offsets[node]) + abs(offsets[other]))
            offset = offsets[other] - offsets[node]
            _add_half_space(solver, count, other, offset, margin + offset_margin)
            count += 1
        elif round_index + plane_count > count + 1:  # Two rounds have added nothing.
            break
        for _ in range(_SWEEP_COUNT):
            step_sum += _sweep_half_spaces(solver, count, min(norm, _MAX_NORM))
            if polytopes.is_spherical:
                norm = 0.0
                for axis in range(len(query)):
                    norm += (query[axis] + shift[axis]) ** 2
                norm = math.sqrt(norm)
        best = max(best, _evaluate_bound(solver, count, norm, step_sum * polytopes.scale))
        if best > limit:
            break
        for cell in range(len(offsets)):
            shifted_scores[cell] = solver.scores[cell] + (norm - 1) * offsets[cell]
        compute_scores(polytopes.weights, shifted_scores, shift, shifted_scores)
        other = find_highest(shifted_scores)
    return best, count, norm


@_compile_inline
def _add_half_space(solver: Solver, index: int, other: int, offset: float, margin: float) -> None:
    """Complete `solver.normals[index] . x >= offset`."""
    height = square = 0.0
    for axis in range(len(solver.query)):
        height += solver.normals[index, axis] * solver.query[axis]
        square += solver.normals[index, axis] ** 2
    values = solver.values
    values[WEIGHT, index], values[OTHER_CELL, index], values[_OFFSET, index] = 0.0, other, offset
    values[_GAP, index] = offset - height - margin
    values[_INVERSE_SQUARE, index] = 1 / square if square > _ROUNDING_MARGIN**2 else 0.0


@_compile_inline
def _sweep_half_spaces(solver: Solver, count: int, norm: float) -> float:
    """Optimise each weight in turn, and return the sum of the steps' magnitudes."""
    normals, values, shift, step_sum = solver.normals, solver.values, solver.shift, 0.0
    for index in range(count - 1, -1, -1):
        residual = values[_GAP, index] + (norm - 1) * values[_OFFSET, index]
        for axis in range(len(shift)):
            residual -= normals[index, axis] * shift[axis]
        weight = max(values[WEIGHT, index] + residual * values[_INVERSE_SQUARE, index], 0.0)
        step, values[WEIGHT, index] = weight - values[WEIGHT, index], weight
        step_sum += abs(step)
        for axis in range(len(shift)):
            shift[axis] += step * normals[index, axis]
    return step_sum


@_compile_inline
def _evaluate_bound(solver: Solver, count: int, norm: float, shift_magnitude: float) -> float:
    """`shift_magnitude` is at least the sum of the lengths of the steps that gave m."""
    gap_sum = shift_square = 0.0
    for index in range(count):
        gap_sum += solver.values[WEIGHT, index] * solver.values[_GAP, index]
    for coordinate in solver.shift:
        shift_square += coordinate * coordinate
    excess = max(abs(1 - norm) - _NORM_MARGIN, 0.0) ** 2
    square = 2 * gap_sum - shift_square + excess
    # A vector that is farther than this from the query satisfies the bound anyway.
    distance = math.sqrt(max(square, 0.0))
    error = shift_square + excess + distance * (distance + 2 * shift_magnitude)
    return square - _ROUNDING_MARGIN * error
