import hashlib

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.batches import encode_vectors
from tests.support.curve_trees import find_cell, generate_cells
from topicring.cluster.manifest import build_manifest
from topicring.coordinator.coverage import build_partition
from topicring.curve.cells import Cells, build_cell_type
from topicring.curve.fitting.fanout import find_equal_boundaries
from topicring.curve.interval import DIGEST_BYTES, Interval
from topicring.model.grid import build_grid
from topicring.model.manifest import Manifest

DEGENERATE_SAMPLES = {
    "line": lambda rng: np.arange(1000)[:, None] * np.ones(40),
    "one-hot": lambda rng: np.eye(40)[rng.integers(0, 40, 1100)] * rng.random((1100, 1)),
    "subnormal": lambda rng: rng.integers(0, 9, (1000, 40)) * 1.4e-45,
    "mixed scales": lambda rng: rng.random((1000, 40)) * rng.choice([1e-40, 1, 1e15], (1000, 1)),
}


def generate_hashed_bytes(label, byte_count):
    return hashlib.shake_128(label).digest(byte_count)


@pytest.mark.parametrize("seed", range(30))
def test_shortlist_finds_the_cell_of_the_documented_rule(seed):
    """The vectors lie on boundaries, where the estimates cannot decide."""
    rng = np.random.default_rng(seed)
    dimensions, width = int(rng.choice([33, 100, 384, 1024])), 10 ** rng.uniform(-7, 1)
    vectors = rng.normal(rng.normal(size=dimensions), width, (12, dimensions))
    vectors = np.float32(vectors * 10 ** rng.uniform(-44, 13))
    vectors[0] = 0
    cells = generate_cells(rng, vectors, 20)
    actual = Cells.decode(cells.tobytes(), dimensions).find_cells(vectors.tobytes())
    assert actual.tolist() == [find_cell(cells, vector) for vector in vectors]


def test_largest_products_do_not_overflow():
    cells = np.zeros(2, build_cell_type(1024))
    cells["weights"] = [[-128], [127]]
    vectors = np.float32([[-1e15], [1e15]]).repeat(1024, axis=1)
    assert Cells(cells).find_cells(vectors.tobytes()).tolist() == [0, 1]


@pytest.mark.parametrize(
    ("is_fitted", "expected"), [(False, "e85a2857b5ee0114"), (True, "30a65e4c7f10c67c")]
)
def test_keys_are_the_same_on_every_machine(is_fitted, expected):
    manifest = Manifest(exchange_id="test", dimensions=50)
    if is_fitted:
        cells = np.zeros(64, build_cell_type(50))
        cells["weights"].flat = np.frombuffer(generate_hashed_bytes(b"cells", 3200), np.int8)
        rotation = bytes(200) + generate_hashed_bytes(b"rotation", 1275)
        manifest = replace(manifest, cells=cells.tobytes(), rotation=rotation)
    vectors = np.frombuffer(generate_hashed_bytes(b"vectors", 20_000), "<i2") / 30_001
    indices = encode_vectors(build_grid(manifest), np.float32(vectors).reshape(-1, 50))
    assert hashlib.sha256(indices.tobytes()).hexdigest()[:16] == expected


@pytest.mark.parametrize(("metric", "origin"), [("cosine", 0), ("l2", 1000)])
def test_first_ranges_hold_the_nearest_rows_and_no_range_is_excluded(metric, origin):
    rng = np.random.default_rng(0)
    rows = rng.normal(rng.choice(rng.normal(size=(80, 96)), 6050), 0.7)
    rows = np.float32(origin + rows / np.linalg.norm(rows, axis=1, keepdims=True))
    queries, sample, vectors = np.split(rows, [50, 2050])
    manifest = build_manifest({"dimensions": 96, "metric": metric, "sample": sample})
    grid = build_grid(manifest)
    edges = find_equal_boundaries(grid, vectors, 25)
    partition = build_partition(manifest, list(map(Interval, edges, edges[1:])))
    found_count = 0
    for query in queries:
        bounds, order = partition.rank_intervals(query.tobytes(), 0.0)
        assert not any(bounds)
        assert sorted(order) == list(range(25))
        nearest = vectors[np.linalg.norm(vectors - query, axis=1).argsort()[:10]]
        for index in encode_vectors(grid, nearest):
            key = bytes(index) + bytes(DIGEST_BYTES)
            found_count += any(key in partition.intervals[best] for best in order[:2])
    assert found_count > 0.95 * 10 * len(queries)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("name", DEGENERATE_SAMPLES)
def test_degenerate_sample_gives_valid_cells(name):
    sample = np.float32(DEGENERATE_SAMPLES[name](np.random.default_rng(0)))
    grid = build_grid(build_manifest({"dimensions": 40, "sample": sample}))
    assert len(np.unique(encode_vectors(grid, sample), axis=0)) > 1
