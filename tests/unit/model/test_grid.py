import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.batches import encode_vectors
from topicring.bench.workload import generate_vectors
from topicring.cluster.manifest import build_manifest, describe_fit
from topicring.curve.fitting import short
from topicring.curve.fitting.short import fit_short_layout
from topicring.curve.geometry import Geometry
from topicring.curve.interval import (
    DIGEST_BYTES,
    KEY_SPACE_END,
    KEY_SPACE_START,
    Interval,
    find_shortest_boundary,
)
from topicring.curve.planes import PlaneTree
from topicring.model.errors import InvalidRequestError
from topicring.model.grid import build_grid
from topicring.model.manifest import Fit, Manifest

MANIFEST = Manifest(exchange_id="test")

DEGENERATE_SAMPLES = {
    "line": lambda rng: np.arange(1000)[:, None] * np.ones(16),
    "binary": lambda rng: rng.integers(0, 2, (1100, 16)),
    "one-hot": lambda rng: np.eye(16)[rng.integers(0, 16, 1100)] * rng.random((1100, 1)),
    "subnormal": lambda rng: rng.integers(0, 9, (1000, 16)) * 1.4e-45,
    "mixed scales": lambda rng: rng.random((1000, 16)) * rng.choice([1e-40, 1, 1e15], (1000, 1)),
    "outlier": lambda rng: np.vstack([1e-40 * rng.random((1000, 16)), np.full(16, -1e15)]),
    "adjacent floats": lambda rng: 2**24 + 2 * rng.integers(0, 3, (1100, 16)),
}


def fit_manifest(sample, **options):
    return build_manifest({"sample": sample, "expected_peers": 105, **options})  # 19 ranges.


def compute_mean_fanout(manifest, vectors, queries):
    """Return the mean number of 20 equal ranges that come within the 20th nearest vector."""
    grid = build_grid(manifest)
    keys = sorted(bytes(index) + bytes(DIGEST_BYTES) for index in encode_vectors(grid, vectors))
    size = len(keys) // 20
    boundaries = map(find_shortest_boundary, keys[size - 30 :: size], keys[size + 30 :: size])
    edges = [KEY_SPACE_START, *boundaries, KEY_SPACE_END]
    geometry = Geometry(grid, False, list(map(Interval, edges, edges[1:])))
    radii = [[np.sort(np.linalg.norm(vectors - query, axis=1))[19]] for query in queries]
    bounds = np.array([geometry.compute_bounds(query.tobytes()) for query in queries])
    return (bounds <= radii).sum(axis=1).mean()


def test_fitting_halves_the_fanout_of_topics_on_seams():
    rng = np.random.default_rng(0)
    centers = np.where(rng.random((60, 16)) < 0.5, 0.5, rng.random((60, 16)))
    rows = np.float32(rng.normal(rng.choice(centers, 10_000), 0.03))
    queries, sample, vectors = np.split(rows, [100, 2100])
    fitted_fanout = compute_mean_fanout(fit_manifest(sample), vectors, queries)
    assert fitted_fanout < compute_mean_fanout(MANIFEST, vectors, queries) / 2


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("name", DEGENERATE_SAMPLES)
def test_degenerate_sample_gives_a_valid_tree(name):
    sample = DEGENERATE_SAMPLES[name](np.random.default_rng(0))
    assert fit_manifest(sample).fit.fitted_fanout >= 1
    vectors = np.random.default_rng(0).permutation(np.unique(np.float32(sample), axis=0))
    cells, planes = fit_short_layout(vectors, 12, 0.1 * np.float64(vectors).std(), False)
    tree = PlaneTree.decode(planes, 16, cells)
    assert len(set(tree.cells.find_cells(vectors.tobytes()))) > 1


def test_tiles_hold_equal_shares_of_other_rows():
    manifest = fit_manifest(generate_vectors("topics", 20_000, 1), expected_peers=1000)
    tiles, vectors = manifest.get_tiles(), generate_vectors("topics", 50_000, 2)
    positions = [
        tiles.compute_position(bytes(index) + bytes(DIGEST_BYTES))
        for index in encode_vectors(build_grid(manifest), vectors)
    ]
    sizes = np.bincount(np.int64(positions)) / 1000
    assert len(sizes) == 50
    assert np.percentile(sizes, 90) < 1.2
    assert manifest.fit.fitted_fanout < 0.7 * manifest.fit.default_fanout


def test_descent_reduces_the_fanout_of_overlapping_topics(monkeypatch):
    sample, options = generate_vectors("embedding", 12_000, 1), {"metric": "cosine"}
    fanout = fit_manifest(sample, **options).fit.fitted_fanout
    monkeypatch.setattr(short, "MAX_STEP_COUNT", 0)
    assert fanout < 0.95 * fit_manifest(sample, **options).fit.fitted_fanout


@pytest.mark.parametrize("peer_count", [1, 12, 100_000])
def test_any_ring_size_can_be_fitted(peer_count):
    manifest = fit_manifest(generate_vectors("topics", 2000, 1), expected_peers=peer_count)
    assert manifest.fit.fitted_fanout >= 1
    assert encode_vectors(build_grid(manifest), generate_vectors("topics", 10, 2)).any()


def test_default_grid_is_kept_if_held_out_rows_do_better_on_it():
    """The default grid's first cuts separate these clusters, and a small sample blurs them."""
    rng = np.random.default_rng(0)
    sample = rng.integers(0, 2, (1000, 16)) + rng.normal(0, 0.01, (1000, 16))
    manifest = fit_manifest(sample, expected_peers=1000)
    assert not manifest.is_fitted
    assert manifest.bounds == MANIFEST.bounds
    assert manifest.get_tiles() is None
    assert describe_fit(manifest).startswith("Kept the default grid")


@pytest.mark.parametrize("paths", [(2,), (3, 2), (2, 6), (0,), (1, 1), (1 << 40,)])
def test_tiles_must_partition_the_key_space(paths):
    fit = Fit(
        sample_digest="", expected_peers=5, tile_paths=paths, fitted_fanout=1, default_fanout=1
    )
    with pytest.raises(InvalidRequestError, match="fit is invalid: tile"):
        Manifest(exchange_id="test", fit=fit)


def test_invalid_sample_names_the_row():
    with pytest.raises(InvalidRequestError, match="sample: row 1: vector must have length 16"):
        fit_manifest([[0] * 16, [0] * 3])


@pytest.mark.parametrize(
    "fields", [{"planes": bytes(71)}, {"cells": bytes(71)}, {"cells": b"\xff" * 72}]
)
def test_invalid_planes_or_cells_are_rejected(fields):
    with pytest.raises(InvalidRequestError, match="the manifest has invalid planes or cells"):
        build_grid(replace(MANIFEST, **fields))


def test_digest_covers_planes_only_if_they_are_set():
    assert MANIFEST.compute_digest().hex() == "b6bfaf77dfa112d779853624fed521bc"
    # As release 0.3.0 computes it.
    fitted_digest = replace(MANIFEST, planes=b"x").compute_digest()
    assert fitted_digest.hex() == "3d45f44fcc6a5f5733ac7dcac6ee8a9f"
