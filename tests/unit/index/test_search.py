"""A search returns the same bits as brute force, on data chosen to break filters and pruning."""

import math

import numpy as np
import pytest

from tests.support.reference_table import (
    DISTRIBUTIONS,
    ReferenceTable,
    build_sorted_batch,
    choose_interval,
    compute_distances,
)
from tests.support.segment_files import search_table
from topicring.curve.interval import KEY_SPACE
from topicring.index.search.layout import BLOCK_ROWS, BRANCH_ROWS
from topicring.index.table import DescriptorTable
from topicring.model.manifest import Manifest
from topicring.model.vectors import canonicalize_vectors


def check_searches(distribution, dimensions, metric, row_count):
    rng = np.random.default_rng(dimensions)
    generate_vectors = DISTRIBUTIONS[distribution]
    manifest = Manifest(exchange_id="test", dimensions=dimensions, metric=metric)
    batch = build_sorted_batch(manifest, generate_vectors(rng, (row_count, dimensions)))
    table = DescriptorTable.from_batches(manifest, [batch.encode()])
    reference = ReferenceTable(manifest)
    reference.upsert(batch)
    for target in (table, reference):
        target.upsert(batch.take(range(0, row_count, 7)))
        target.delete(batch.keys[::11].tobytes(), None)
    fresh = canonicalize_vectors(generate_vectors(rng, (2, dimensions)), dimensions, metric)
    distant = canonicalize_vectors(rng.normal(size=(1, dimensions)), dimensions, metric)
    for query in (*fresh, *distant, batch.vectors[row_count // 2]):
        vector, interval = query.tobytes(), choose_interval(rng, list(reference.rows))
        ranking = reference.search(vector, interval)[:1000]
        tenth = ranking[:10][-1][0] if ranking else 1.0
        for radius in (math.inf, tenth, math.nextafter(tenth, 0), 0.0):
            expected = [hit for hit in ranking if hit[0] <= radius]
            for k in (1, 20, 1000):
                assert search_table(table, vector, k, radius, interval) == expected[:k]


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize(("dimensions", "metric"), [(2, "l2"), (16, "l2"), (9, "cosine")])
def test_search_is_exact_on_every_distribution(distribution, dimensions, metric):
    check_searches(distribution, dimensions, metric, row_count=8 * BLOCK_ROWS + 900)


@pytest.mark.parametrize("dimensions", [*range(2, 33), 384, 1024])
def test_search_is_exact_in_every_dimension_with_fewer_rows_than_k(dimensions):
    check_searches("normal", dimensions, "l2", row_count=500 + dimensions)


def test_empty_table_has_no_hits():
    table = DescriptorTable(Manifest(exchange_id="test"))
    assert table.search(bytes(64), 20, math.inf, KEY_SPACE) == []


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_is_any_within_includes_the_radius(metric):
    table = DescriptorTable(Manifest(exchange_id="test", metric=metric))
    vectors = canonicalize_vectors(np.random.default_rng(0).normal(size=(9, 16)), 16, metric)
    vector, others = vectors[0].tobytes(), vectors[1:]
    nearest = compute_distances(vector, others, metric).min()
    assert table.is_any_within(vector, others.tobytes(), nearest)
    assert not table.is_any_within(vector, others.tobytes(), math.nextafter(nearest, 0))
    assert not table.is_any_within(vector, b"", math.inf)


@pytest.mark.parametrize(
    ("vector", "k", "message"),
    [
        (bytes(60), 1, "vector must be 64 bytes, got 60"),
        (np.full(16, np.nan, np.float32).tobytes(), 1, "not finite"),
        (bytes(64), 0, "k must be"),
        (bytes(64), 1 << 40, "k must be"),
    ],
    ids=["short_vector", "nan", "zero_k", "huge_k"],
)
def test_invalid_search_is_refused(vector, k, message):
    with pytest.raises(ValueError, match=message):
        DescriptorTable(Manifest(exchange_id="test")).search(vector, k, 1.0, KEY_SPACE)


@pytest.mark.parametrize("distribution", ["integers", "outliers"])
def test_search_is_exact_across_branches(distribution):
    check_searches(distribution, 4, "l2", row_count=BRANCH_ROWS + 1)


@pytest.mark.parametrize("dimensions", [2, 3, 5, 16, 31, 32])
def test_scores_of_the_corners_of_a_box_do_not_wrap_around(dimensions):
    """Corners have the largest norm and score, and no quantisation error to hide a rounding."""
    rng, manifest = np.random.default_rng(0), Manifest(exchange_id="test", dimensions=dimensions)
    corners = np.float32([[0] * dimensions, [1] * dimensions, *rng.integers(0, 2, (4, dimensions))])
    for extents in (1e-40, 1e-3, 1e7, 10.0 ** rng.uniform(-6, 1, dimensions)):
        table, reference = DescriptorTable(manifest), ReferenceTable(manifest)
        batch = build_sorted_batch(manifest, corners * extents)
        table.upsert(batch)
        reference.upsert(batch)
        for position in (0, 0.5, 0.51, 1, -3, 1e6, *rng.normal(0.5, 2, (200, dimensions))):
            query = np.float32(np.ones(dimensions) * position * extents).tobytes()
            ranking = reference.search(query)
            for radius, _, _ in ranking:
                expected = [hit for hit in ranking if hit[0] <= radius]
                assert table.search(query, len(corners), radius, KEY_SPACE) == expected


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("row_count", [1, 2, 3, 40])
def test_row_exactly_at_the_radius_passes_the_filter(distribution, row_count):
    """Two rows are quantised without error, so only the rounding margins let them pass."""
    rng, manifest = np.random.default_rng(0), Manifest(exchange_id="test", dimensions=32)
    table, reference = DescriptorTable(manifest), ReferenceTable(manifest)
    batch = build_sorted_batch(manifest, DISTRIBUTIONS[distribution](rng, (row_count, 32)))
    table.upsert(batch)
    reference.upsert(batch)
    queries = [generate_vectors(rng, (1, 32)) for generate_vectors in DISTRIBUTIONS.values()]
    for query in np.concatenate([*queries, batch.vectors[:3]], dtype=np.float32):
        ranking = reference.search(query.tobytes())
        for radius, _, _ in ranking:
            expected = [hit for hit in ranking if hit[0] <= radius]
            assert table.search(query.tobytes(), row_count, radius, KEY_SPACE) == expected
