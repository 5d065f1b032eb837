"""Fitting a manifest to a sample. The default grid is kept if held-out rows do better on it."""

import hashlib

import numpy as np
from msgspec.structs import replace

from topicring.curve.fitting.fanout import (
    compute_mean_fanouts,
    estimate_radii,
    find_aligned_boundaries,
    find_equal_boundaries,
)
from topicring.curve.fitting.short import MAX_CELL_COUNT, MIN_CELL_ROWS, fit_short_layout
from topicring.curve.fitting.wide import fit_wide_cells
from topicring.curve.paths import list_leaf_paths
from topicring.curve.rotation import fit_rotation
from topicring.model.errors import InvalidRequestError
from topicring.model.grid import build_grid
from topicring.model.manifest import (
    ASSUMED_K,
    ASSUMED_ROWS_PER_PEER,
    MAX_SAMPLE_ROWS,
    MIN_SAMPLE_ROWS,
    Fit,
    Manifest,
)
from topicring.model.vectors import Vectors, canonicalize_vectors

# The grids are also compared at this share of the assumed rows, where radii are larger.
_EARLY_ROW_SHARE = 0.03
_TIE_RATIO = 1.05  # About the sampling error of an estimate.
_MAX_HELD_OUT_ROWS = 1000
_HELD_OUT_SHARE = 0.2
# A layout for too large a radius loses less than one for too small a radius.
_RADIUS_FACTOR = 1.1


def prepare_sample(manifest: Manifest, sample: object) -> Vectors:
    """Return at most MAX_SAMPLE_ROWS distinct, canonical vectors of `sample`, in sorted order."""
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
    return vectors


def compute_sample_digest(vectors: Vectors) -> str:
    return hashlib.blake2b(vectors.tobytes(), digest_size=8).hexdigest()


def fit_manifest(
    manifest: Manifest, vectors: Vectors, peer_count: int, range_count: int, *, keep_bounds: bool
) -> Manifest:
    """Fit `manifest` to a result of `prepare_sample`, for a ring of that many peers and ranges."""
    fitted = manifest
    if not keep_bounds:
        # The same margin as the default bounds leave around 0..1.
        low, high = float(vectors.min()), float(vectors.max())
        fitted = replace(fitted, bounds=(2 * low - high, 2 * high - low))
    fit = Fit(
        sample_digest=compute_sample_digest(vectors),
        expected_peers=peer_count,
        tile_paths=(),
        fitted_fanout=float(range_count),
        default_fanout=float(range_count),
    )
    if manifest.is_wide:
        return replace(
            fitted, cells=fit_wide_cells(vectors), rotation=fit_rotation(vectors), fit=fit
        )

    held_out_count = min(_MAX_HELD_OUT_ROWS, int(_HELD_OUT_SHARE * len(vectors)))
    queries, rows = np.split(np.random.default_rng(0).permutation(vectors), [held_out_count])
    row_counts = ASSUMED_ROWS_PER_PEER * peer_count * np.array([1, _EARLY_ROW_SHARE])
    ranks = ASSUMED_K * np.minimum(1, len(rows) / row_counts)
    radii, is_cosine = estimate_radii(rows, queries, ranks.tolist()), manifest.metric == "cosine"
    cell_count = range_count
    while cell_count > min(MAX_CELL_COUNT, len(rows) // MIN_CELL_ROWS):
        cell_count //= 2
    radius = _RADIUS_FACTOR * float(np.median(radii[0]))
    cells, planes = fit_short_layout(rows, cell_count, radius, is_cosine)
    fitted = replace(fitted, cells=cells, planes=planes)

    def estimate_fanouts(candidate: Manifest) -> list[float]:
        grid = build_grid(candidate)
        edges = find_aligned_boundaries(grid, rows, range_count)
        edges = edges or find_equal_boundaries(grid, rows, min(range_count, len(rows) // 2))
        return compute_mean_fanouts(grid, is_cosine, edges, queries, radii)

    fitted_fanouts, default_fanouts = estimate_fanouts(fitted), estimate_fanouts(manifest)
    fit = replace(
        fit, fitted_fanout=round(fitted_fanouts[0], 2), default_fanout=round(default_fanouts[0], 2)
    )
    is_worse_overall = sum(fitted_fanouts) > sum(default_fanouts)
    if is_worse_overall or fit.fitted_fanout > _TIE_RATIO * fit.default_fanout:
        return replace(manifest, fit=fit)
    return replace(fitted, fit=replace(fit, tile_paths=tuple(list_leaf_paths(cell_count))))
