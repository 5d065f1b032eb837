"""The grid of a manifest. It is separate from `manifest` because the client imports no kernel."""

import functools

import numpy as np
from msgspec.structs import replace

from topicring.curve.fitting import fit_planes
from topicring.curve.grid import Grid
from topicring.curve.planes import PlaneTree
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import MAX_SAMPLE_ROWS, MIN_SAMPLE_ROWS, Manifest
from topicring.model.vectors import canonicalize_vectors

_decode_tree = functools.lru_cache(maxsize=4)(PlaneTree.decode)


def build_grid(manifest: Manifest) -> Grid:
    try:
        tree = _decode_tree(manifest.planes, manifest.dimensions) if manifest.planes else None
    except ValueError as error:
        raise InvalidRequestError(f"the manifest has invalid planes: {error}") from error
    return Grid(manifest.dimensions, manifest.bounds, tree)


def fit_manifest(manifest: Manifest, sample: object, *, keep_bounds: bool = False) -> Manifest:
    """Return `manifest` with planes and bounds that are fitted to the vectors of `sample`."""
    try:
        vectors = canonicalize_vectors(sample, manifest.dimensions, manifest.metric)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"sample: {error}") from None
    if len(vectors) > MAX_SAMPLE_ROWS:
        vectors = np.random.default_rng(0).choice(vectors, MAX_SAMPLE_ROWS, replace=False)
    vectors = np.unique(vectors, axis=0)
    if len(vectors) < MIN_SAMPLE_ROWS:
        raise InvalidRequestError(
            f"sample must have at least {MIN_SAMPLE_ROWS:,} distinct vectors, got {len(vectors)}"
        )
    if not keep_bounds:
        # The same margin as the default bounds leave around 0..1.
        low, high = float(vectors.min()), float(vectors.max())
        manifest = replace(manifest, bounds=(2 * low - high, 2 * high - low))
    return replace(manifest, planes=fit_planes(vectors))
