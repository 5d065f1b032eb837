"""The grid of a manifest. It is separate from `manifest` because the client imports no kernel."""

import functools

from topicring.curve.grid import Grid
from topicring.curve.planes import PlaneTree
from topicring.curve.rotation import Rotation, decode_rotation
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest

_decode_tree = functools.lru_cache(maxsize=4)(PlaneTree.decode)
_decode_rotation = functools.lru_cache(maxsize=4)(decode_rotation)


def get_rotation(manifest: Manifest) -> Rotation | None:
    """Return the rotation of a wide exchange that was fitted to a sample."""
    if not manifest.rotation:
        return None
    try:
        return _decode_rotation(manifest.rotation, manifest.dimensions)
    except ValueError as error:
        raise InvalidRequestError(f"the manifest has an invalid rotation: {error}") from error


def build_grid(manifest: Manifest) -> Grid:
    if not manifest.is_fitted:
        return Grid(manifest.dimensions, manifest.bounds)
    try:
        tree = _decode_tree(manifest.planes or b"", manifest.dimensions, manifest.cells or b"")
    except ValueError as error:
        raise InvalidRequestError(f"the manifest has invalid planes or cells: {error}") from error
    return Grid(manifest.dimensions, manifest.bounds, tree, get_rotation(manifest))
