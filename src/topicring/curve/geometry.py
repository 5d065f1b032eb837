"""Lower bounds on the distance from a vector to the descriptors of key intervals.

A bound is the distance to the nearest point of the interval's boxes, computed by the same float64
operations in the same order as the distance to a descriptor. On each axis the exact difference to
that point is no larger than to any descriptor in the box, and each rounded operation is monotonic.
So the computed bound never exceeds a computed distance, and no epsilon is needed.
On a grid with a tree, the bound of a box is raised to that of its node. With wide cells, every
bound is 0, and only the order of the intervals matters.
"""

import math
from array import array
from collections.abc import Sequence

import numpy as np
from numba import types
from numba.experimental import structref
from numpy.typing import NDArray

from topicring.curve.boxes import Boxes, Region, compute_region
from topicring.curve.grid import Grid
from topicring.curve.interval import Interval
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.curve.planes import PlaneTree, build_plane_type
from topicring.curve.polytopes import (
    POLYTOPES_TYPE,
    Polytopes,
    build_polytopes,
    create_solver,
    solve_node,
    start_query,
)
from topicring.curve.tiles import Tiles
from topicring.curve.wide_cells import fill_interval_order


class _Regions(structref.StructRefProxy):  # type: ignore[misc]
    """A native struct, because each array that enters or leaves a kernel costs an allocation."""

    boxes: Boxes
    box_ends: NDArray[np.int64]  # Of each interval's boxes.
    box_nodes: NDArray[np.int32]
    polytopes: Polytopes


@structref.register
class _RegionsType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_RegionsType, _Regions)
_REGIONS_TYPE = _RegionsType(
    [
        ("boxes", types.float32[:, :, ::1]),
        ("box_ends", types.int64[::1]),
        ("box_nodes", types.int32[::1]),
        ("polytopes", POLYTOPES_TYPE),
    ]
)


class Geometry:
    """The boxes of a fixed, non-empty sequence of intervals, in one array."""

    def __init__(
        self,
        grid: Grid,
        is_cosine: bool,
        intervals: Sequence[Interval],
        previous: "Geometry | None" = None,
    ) -> None:
        """`previous`, on the same grid, supplies the regions of the intervals that it also has."""
        self.intervals = intervals
        self._grid = grid
        self._is_cosine = is_cosine
        # With cold caches, copying these costs a fraction of allocating NumPy arrays.
        self._zero_bounds = array("d", bytes(8 * len(intervals)))
        self._zero_order = array("q", bytes(8 * len(intervals)))
        self._wide_cells = grid.tree.cells if grid.tree and grid.tree.cells.is_wide else None
        # Whether `rank_intervals` depends on its radius.
        self.is_lazy = grid.tree is not None and not self._wide_cells
        if self._wide_cells:
            tiles = Tiles(self._wide_cells.paths)
            self._cell_spans = np.array(list(map(tiles.find_span, intervals)), np.int64)
            return
        cached = previous._split_regions() if previous else {}
        regions = [cached.get(interval) or compute_region(grid, interval) for interval in intervals]
        self._boxes = np.ascontiguousarray(
            np.concatenate([region.boxes for region in regions], axis=2)
        )
        self._box_ends = np.cumsum([len(region.paths) for region in regions], dtype=np.int64)
        self._paths = [path for region in regions for path in region.paths]
        tree = grid.tree or PlaneTree(np.empty(0, build_plane_type(grid.dimensions)))
        polytopes, box_nodes = build_polytopes(tree, self._paths, is_cosine)
        self._regions = _create_regions(self._boxes, self._box_ends, box_nodes, polytopes)

    def compute_bounds(self, vector: bytes) -> NDArray[np.float64]:
        """Return the bound of each of `intervals`. `vector` is little-endian float32."""
        return np.asarray(self.rank_intervals(vector)[0])

    def rank_intervals(
        self, vector: bytes, radius: float = math.inf
    ) -> tuple[Sequence[float], Sequence[int]]:
        """Return the bound of each of `intervals`, and their indices, the most promising first.

        The bounds ascend in that order. Once one exceeds `radius`, it is tightened no further.
        """
        if len(vector) != 4 * self._grid.dimensions:
            raise ValueError(f"vector must be {4 * self._grid.dimensions} bytes, got {len(vector)}")
        bounds, order = self._zero_bounds[:], self._zero_order[:]
        if cells := self._wide_cells:
            fill_interval_order(cells.weights, cells.offsets, self._cell_spans, vector, order)
        else:
            _fill_ranking(self._regions, vector, float(radius), bounds, order)
        return bounds, order

    def compute_bound(self, vector: bytes, interval: Interval) -> float:
        """Return the bound of any `interval` on the same grid. Its boxes are not cached."""
        if self._wide_cells:
            return 0.0
        return float(Geometry(self._grid, self._is_cosine, [interval]).compute_bounds(vector)[0])

    def _split_regions(self) -> dict[Interval, Region]:
        ends = self._box_ends.tolist()
        return {
            interval: Region(self._boxes[:, :, start:end], self._paths[start:end])
            for interval, start, end in zip(self.intervals, [0, *ends], ends, strict=False)
        }


@compile_kernel()
def _create_regions(
    boxes: Boxes, box_ends: NDArray[np.int64], box_nodes: NDArray[np.int32], polytopes: Polytopes
) -> _Regions:
    regions: _Regions = structref.new(_REGIONS_TYPE)
    regions.boxes, regions.box_ends = boxes, box_ends
    regions.box_nodes, regions.polytopes = box_nodes, polytopes
    return regions


@bind_on_first_call
@compile_kernel()
def _fill_ranking(
    regions: _Regions, vector: bytes, radius: float, bounds: "array[float]", order: "array[int]"
) -> None:
    query, polytopes = np.frombuffer(vector, np.float32), regions.polytopes
    is_cosine, box_nodes = polytopes.is_spherical, regions.box_nodes
    squares, solver = _compute_squared_distances(query, regions.boxes), create_solver(polytopes)
    node_squares = np.empty(len(polytopes.cell_offsets) + 2 * len(polytopes.plane_offsets))
    home, margin = start_query(polytopes, solver, query, node_squares)
    limit, box_start = 2 * radius if is_cosine else radius * radius, 0
    for index, box_end in enumerate(regions.box_ends):
        square = math.inf
        for box in range(box_start, box_end):
            node = box_nodes[box]
            box_square = max(squares[box], abs(node_squares[node]))
            if node_squares[node] > 0 and box_square <= limit and box_square < square:
                solved = solve_node(polytopes, solver, node, home, margin, limit)[0]
                node_squares[node] = -max(node_squares[node], solved)  # The sign marks it solved.
                box_square = max(box_square, solved)
            square = min(square, box_square)
        box_start = box_end
        bounds[index] = square / 2 if is_cosine else math.sqrt(square)
    for rank, sorted_index in enumerate(
        np.frombuffer(bounds, np.float64).argsort(kind="mergesort")
    ):
        order[rank] = sorted_index


@compile_kernel()
def _compute_squared_distances(vector: NDArray[np.float32], boxes: Boxes) -> NDArray[np.float64]:
    """The inner loop runs across boxes, so it is vectorised without reordering any sum."""
    squares = np.zeros(boxes.shape[2], np.float64)
    for axis in range(boxes.shape[1]):
        coordinate, lows, highs = vector[axis], boxes[0, axis], boxes[1, axis]
        for box in range(len(squares)):
            nearest = min(max(coordinate, lows[box]), highs[box])
            difference = np.float64(nearest) - np.float64(coordinate)
            squares[box] += difference * difference
    return squares
