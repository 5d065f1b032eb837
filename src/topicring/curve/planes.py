"""The tree of a fitted grid: its upper levels select a cell, and planes then divide each cell.

The path of a vector's leaf, without the leading bit, begins its key. An exchange of release 0.5.0
or earlier has a single cell, and a wide one has no planes.
"""

from bisect import bisect_left
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import Cells
from topicring.curve.interval import CURVE_BYTES
from topicring.curve.jit import compile_kernel
from topicring.curve.paths import MAX_DEPTH, ROOT_PATH, compute_preorder_key, get_depth

_NO_PLANE = -1

Indices = NDArray[np.int64]
Float32s = NDArray[np.float32]


def build_plane_type(dimensions: int) -> np.dtype[np.void]:
    """Return the stored form of a plane. Its upper side has `normal . vector >= offset`."""
    return np.dtype([("path", "<u4"), ("offset", "<f4"), ("normal", "<f4", (dimensions,))])


def list_node_paths(cells: Cells, plane_paths: Iterable[int]) -> list[int]:
    """Return the path of each node index: the cells, then both sides of each plane."""
    return [*cells.paths, *(2 * path + side for path in plane_paths for side in (0, 1))]


class PlaneTree:
    """Immutable."""

    def __init__(self, planes: NDArray[np.void], cells: Cells | None = None) -> None:
        """`planes` are valid, as `decode` checks."""
        self.cells = cells or Cells.create_single(planes["normal"].shape[1])
        self._planes = planes
        self._normals: Float32s = planes["normal"].copy()
        self._offsets: Float32s = planes["offset"].copy()
        self._plane_indices = {path: index for index, path in enumerate(planes["path"].tolist())}
        paths = list_node_paths(self.cells, self._plane_indices)
        self._nodes = np.array(
            [(self._plane_indices.get(path, _NO_PLANE), path, get_depth(path)) for path in paths]
        )
        self._cell_paths = set(self.cells.paths)
        self._cell_starts = [compute_preorder_key(path)[0] for path in self.cells.paths]

    @classmethod
    def decode(cls, data: bytes, dimensions: int, cell_data: bytes = b"") -> "PlaneTree":
        cells = Cells.decode(cell_data, dimensions) if cell_data else None
        planes = np.frombuffer(data, build_plane_type(dimensions))
        paths = planes["path"].astype(np.int64)
        if (np.diff(paths) <= 0).any() or 0 in paths:
            raise ValueError(f"paths must ascend from {ROOT_PATH}")
        if not (np.isin(paths >> 1, paths) | np.isin(paths, cells.paths if cells else 1)).all():
            raise ValueError("every path must have a parent, or be that of a cell")
        norms = np.linalg.norm(planes["normal"].astype(np.float64), axis=1)
        if not (np.allclose(norms, 1) and np.isfinite(planes["offset"]).all()):
            raise ValueError("normals must have unit length, and offsets must be finite")
        return cls(planes, cells)

    def prepend_paths(self, vector_data: bytes, index_data: bytes) -> bytes:
        """Shift the leaf path of each vector into its curve index, dropping the last bits."""
        vectors = np.frombuffer(vector_data, np.float32).reshape(-1, self._normals.shape[1])
        indices = np.frombuffer(index_data, np.uint8).reshape(len(vectors), CURVE_BYTES).copy()
        cells = self.cells.find_cells(vector_data)
        _prepend_paths(vectors, cells, self._normals, self._offsets, self._nodes, indices)
        return indices.tobytes()

    def find_paths(self, prefix: int, bit_count: int) -> list[int]:
        """Return the deepest node that has all keys that begin with `prefix`, or their cells."""
        path = ROOT_PATH
        while bit_count and path not in self._cell_paths:
            bit_count -= 1
            path = 2 * path + (prefix >> bit_count & 1)
        if path not in self._cell_paths:
            edges = ((path + step) << (MAX_DEPTH - get_depth(path)) for step in (0, 1))
            return self.cells.paths[slice(*(bisect_left(self._cell_starts, x) for x in edges))]
        while bit_count and path in self._plane_indices:
            bit_count -= 1
            path = 2 * path + (prefix >> bit_count & 1)
        return [path]

    def get_planes_above(self, paths: Iterable[int]) -> NDArray[np.void]:
        """Return the planes between the nodes `paths` and their cells, by ascending path."""
        ancestors: set[int] = set()
        for path in paths:
            while (path := path >> 1) in self._plane_indices and path not in ancestors:
                ancestors.add(path)
        return self._planes[[self._plane_indices[path] for path in sorted(ancestors)]]


@compile_kernel(nogil=True)
def _prepend_paths(
    vectors: Float32s,
    cells: Indices,
    normals: Float32s,
    offsets: Float32s,
    nodes: Indices,
    indices: NDArray[np.uint8],
) -> None:
    """The products are exact and are added in axis order, so every machine finds the same side."""
    cell_count = len(nodes) - 2 * len(offsets)
    for row in range(len(vectors)):
        node = cells[row]
        while nodes[node, 0] != _NO_PLANE:
            plane, height = nodes[node, 0], 0.0
            for axis in range(vectors.shape[1]):
                height += np.float64(normals[plane, axis]) * np.float64(vectors[row, axis])
            node = cell_count + 2 * plane + int(height >= offsets[plane])
        bits, depth = nodes[node, 1], nodes[node, 2]
        for byte in range(CURVE_BYTES):
            bits = (bits & ((1 << depth) - 1)) << 8 | indices[row, byte]
            indices[row, byte] = bits >> depth
