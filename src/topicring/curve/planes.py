"""A binary tree of planes that divides space before the Hilbert curve does.

The path of a vector's leaf, without the leading bit, begins its key.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import CURVE_BYTES
from topicring.curve.jit import compile_kernel
from topicring.curve.paths import ROOT_PATH

_NO_PLANE = -1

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

    def get_planes(self, paths: Iterable[int]) -> NDArray[np.void]:
        return self._planes[[self._plane_indices[path] for path in paths]]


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
