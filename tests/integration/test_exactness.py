"""Answers of a real multi-range cluster equal a brute-force search, on degenerate data."""

import contextlib

import numpy as np

from tests.support.faults.exchange import Exchange
from topicring.oracle.distances import compute_distances


@contextlib.asynccontextmanager
async def open_exchange(tmp_path, vectors, **options):
    """Load one range and then split it in 3, so that the boundaries fall inside the data."""
    exchange = await Exchange.create(5, tmp_path / "exchange", **options)
    try:
        await exchange.load_vectors(np.asarray(vectors, float).tolist())
        await exchange.add_peers(10)
        assert len(await exchange.wait_until_healthy()) == 3
        yield exchange
    finally:
        await exchange.close()


async def assert_exact_answers(exchange, query_vectors):
    rows = exchange.loaded_rows
    vectors, ids = np.array([row.vector for row in rows]), [row.id for row in rows]
    for vector in np.asarray(query_vectors, float).tolist():
        distances = compute_distances(vectors, vector, exchange.history.header.metric)
        expected = sorted(zip(distances.tolist(), ids, strict=True))
        for k in (1, 20, 1000):
            query = await exchange.recorder.send_query(vector, k)
            assert query.is_complete
            assert [(row.distance, row.id) for row in query.rows] == expected[:k]


async def test_identical_vectors_across_range_boundaries(tmp_path):
    vector = [0.3] * 16
    async with open_exchange(tmp_path, [vector] * 6000) as exchange:
        ids = sorted(row.id for row in exchange.loaded_rows)
        ranges = await exchange.wait_until_healthy()
        assert all(ids[0] < key_range["start"] < ids[-1] for key_range in ranges[1:])
        await assert_exact_answers(exchange, [vector, [0.3001] * 16, [-5] * 16])


async def test_integer_vectors_with_ties_on_cell_edges(tmp_path):
    random = np.random.default_rng(1)
    vectors = random.integers(0, 5, (6000, 4))
    async with open_exchange(tmp_path, vectors, dimensions=4, bounds=(0, 4)) as exchange:
        await assert_exact_answers(exchange, random.integers(-2, 11, (50, 4)) / 2)


async def test_fewer_descriptors_than_k(tmp_path):
    random = np.random.default_rng(2)
    async with open_exchange(tmp_path, []) as exchange:
        query = await exchange.recorder.send_query([0.0] * 16)
        assert query.is_complete
        assert query.rows == []
        await exchange.load_vectors(random.uniform(-1, 2, (12, 16)).tolist())
        await assert_exact_answers(exchange, random.uniform(-1, 2, (20, 16)))


async def test_vectors_far_outside_the_bounds(tmp_path):
    random = np.random.default_rng(3)
    scales = random.choice([1e-40, 1, 10, 1e6, 9e14], (4050, 1))
    vectors = scales * random.uniform(-1, 1, (4050, 16))
    async with open_exchange(tmp_path, vectors[:4000]) as exchange:
        await assert_exact_answers(exchange, vectors[3990:])


async def test_cosine_with_parallel_and_opposite_vectors(tmp_path):
    random = np.random.default_rng(4)
    directions = random.normal(size=(1000, 16))
    vectors = np.concatenate([scale * directions for scale in (1, 2, 1e-20, -1e12)])
    async with open_exchange(tmp_path, vectors, metric="cosine") as exchange:
        await assert_exact_answers(exchange, [*vectors[::200], *random.normal(size=(30, 16))])


async def test_fitted_grid_with_ties_and_vectors_unlike_the_sample(tmp_path):
    random = np.random.default_rng(5)
    sample = random.integers(0, 7, (3000, 4))
    vectors = np.vstack([sample, random.normal(3, 50, (1000, 4)), [[40] * 4] * 2000])
    async with open_exchange(tmp_path, vectors, dimensions=4, sample=sample) as exchange:
        await assert_exact_answers(exchange, [*vectors[::150], *(vectors[::300] + 0.5)])
