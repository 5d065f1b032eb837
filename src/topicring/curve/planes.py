"""A binary tree of planes that divides space before the Hilbert curve does.

A node is named by its path: a 1 bit, then one bit for each plane from the root, 1 for its upper
side. So the root is 1, and the children of `path` are `2 * path` and `2 * path + 1`. The path of a
vector's leaf, without the leading bit, begins its key.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import CURVE_BYTES
from topicring.curve.jit import compile_kernel

ROOT_PATH = 1
MAX_DEPTH = 32
_NO_PLANE = -1
# Relative. A float64 sum over 32 axes or over MAX_DEPTH planes errs by at most 2**-48.
_ROUNDING_MARGIN = 2.0**-36

Indices = NDArray[np.int64]
Float32s = NDArray[np.float32]


def build_plane_type(dimensions: int) -> np.dtype[np.void]:
    """Return the stored form of a plane. Its upper side has `normal . vector >= offset`."""
    return np.dtype([("path", "<u4"), ("offset", "<f4"), ("normal", "<f4", (dimensions,))])


class PlaneTree:
    """Immutable. The root has node index 0, and the sides of plane `i` have 2i + 1 and 2i + 2."""

    def __init__(self, planes: NDArray[np.void]) -> None:
        """`planes` are valid, as `decode` checks."""
        self._planes = planes
        self._normals: Float32s = planes["normal"].copy()
        self._offsets: Float32s = planes["offset"].copy()
        self._plane_indices = {path: index for index, path in enumerate(planes["path"].tolist())}
        paths = [ROOT_PATH, *(2 * path + side for path in self._plane_indices for side in (0, 1))]
        self._node_paths = np.array(paths)
        self._node_planes = np.array([self._plane_indices.get(path, _NO_PLANE) for path in paths])

    @classmethod
    def decode(cls, data: bytes, dimensions: int) -> "PlaneTree":
        planes = np.frombuffer(data, build_plane_type(dimensions))
        paths = planes["path"].astype(np.int64)
        if paths[:1].tolist() != [ROOT_PATH] or (np.diff(paths) <= 0).any():
            raise ValueError(f"paths must ascend from {ROOT_PATH}")
        if not np.isin(paths[1:] >> 1, paths).all():
            raise ValueError("every path must have a parent")
        norms = np.linalg.norm(planes["normal"].astype(np.float64), axis=1)
        if not (np.allclose(norms, 1) and np.isfinite(planes["offset"]).all()):
            raise ValueError("normals must have unit length, and offsets must be finite")
        return cls(planes)

    def prepend_paths(self, vector_data: bytes, index_data: bytes) -> bytes:
        """Shift the leaf path of each vector into its curve index, dropping the last bits."""
        vectors = np.frombuffer(vector_data, np.float32).reshape(-1, self._normals.shape[1])
        indices = np.frombuffer(index_data, np.uint8).reshape(len(vectors), CURVE_BYTES).copy()
        _prepend_paths(vectors, self._normals, self._offsets, self._node_planes, indices)
        return indices.tobytes()

    def find_path(self, prefix: int, bit_count: int) -> int:
        """Return the deepest node that contains every key that begins with the bits of `prefix`."""
        path = ROOT_PATH
        while bit_count and path in self._plane_indices:
            bit_count -= 1
            path = 2 * path + (prefix >> bit_count & 1)
        return path

    def prune_to_paths(self, paths: Iterable[int]) -> "PlaneTree":
        """Return the tree of only the planes above `paths`."""
        indices = {
            self._plane_indices[path >> shift]
            for path in paths
            for shift in range(1, path.bit_length())
        }
        return PlaneTree(self._planes[sorted(indices)])

    def find_nodes(self, paths: list[int]) -> Indices:
        return self._node_paths.searchsorted(paths)

    def compute_squared_bounds(self, vector: bytes, nodes: Indices) -> NDArray[np.float64]:
        """Return for each node a lower bound on the computed squared distance to its vectors."""
        return _compute_squared_bounds(
            vector, self._normals, self._offsets, self._node_planes, nodes
        )


@compile_kernel(nogil=True)
def _prepend_paths(
    vectors: Float32s,
    normals: Float32s,
    offsets: Float32s,
    node_planes: Indices,
    indices: NDArray[np.uint8],
) -> None:
    """The products are exact and are added in axis order, so every machine finds the same side."""
    for row in range(len(vectors)):
        plane, depth, bits = node_planes[0], 0, 0
        while plane != _NO_PLANE:
            height = 0.0
            for axis in range(vectors.shape[1]):
                height += np.float64(normals[plane, axis]) * np.float64(vectors[row, axis])
            side = int(height >= offsets[plane])
            plane, depth, bits = node_planes[2 * plane + 1 + side], depth + 1, 2 * bits + side
        for byte in range(CURVE_BYTES):
            bits = bits << 8 | indices[row, byte]
            indices[row, byte] = bits >> depth
            bits &= (1 << depth) - 1


# The margin covers any order of summation, so the loops over the axes may be vectorised.
@compile_kernel(fastmath={"reassoc", "contract"})
def _compute_squared_bounds(
    vector: bytes, normals: Float32s, offsets: Float32s, node_planes: Indices, nodes: Indices
) -> NDArray[np.float64]:
    """Bound the distance from the query q to any vector x of a node, by weak duality.

    Each plane above the node gives `n . (x - q) >= gap`, where n points to the node's side. For any
    weights w >= 0, Cauchy-Schwarz turns their sum into `|x - q| >= sum(w * gap) / |sum(w * n)|`.
    The weights affect only how tight that is. They are the steps of projecting q onto each
    half-space in turn, which is exact for orthogonal planes.
    """
    query = np.frombuffer(vector, np.float32).astype(np.float64)
    gap_margin = _ROUNDING_MARGIN * np.abs(query).sum()
    # One side of each plane takes a step, and gets row plane + 1. The other keeps its parent's row.
    node_rows = np.zeros(len(node_planes), np.int64)
    normal_sums = np.zeros((len(normals) + 1, len(query)))
    gap_sums, weight_sums, bounds = np.zeros((3, len(normals) + 1))
    for node, plane in enumerate(node_planes):
        if plane == _NO_PLANE:
            continue
        parent, row = node_rows[node], plane + 1
        height = projected_height = squared_norm = 0.0
        for axis in range(len(query)):
            height += normals[plane, axis] * query[axis]
            projected_height += normals[plane, axis] * normal_sums[parent, axis]
        # Both are signed, toward the upper side.
        gap = offsets[plane] - height
        step = gap - projected_height
        for axis in range(len(query)):
            coordinate = normal_sums[parent, axis] + step * normals[plane, axis]
            normal_sums[row, axis] = coordinate
            squared_norm += coordinate * coordinate
        gap_sums[row] = gap_sums[parent] + step * gap - abs(step) * gap_margin
        weight_sums[row] = weight_sums[parent] + abs(step)
        norm = math.sqrt(squared_norm) + _ROUNDING_MARGIN * weight_sums[row]
        bounds[row] = max(bounds[parent], gap_sums[row] / norm if norm else 0.0)
        side = int(step > 0)
        node_rows[2 * plane + 1 + side], node_rows[2 * plane + 2 - side] = row, parent
    return np.square(bounds[node_rows[nodes]])
