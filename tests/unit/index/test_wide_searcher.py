"""The search of wide vectors returns the same bits as float64 brute force."""

import functools
import itertools
import math

import numpy as np
import pytest

from tests.support.reference_table import DISTRIBUTIONS
from tests.support.search_segments import SegmentedRows, encode_key
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.rotation import decode_rotation, fit_rotation
from topicring.index.search.wide_layout import BLOCK_ROWS, view_wide_parts
from topicring.index.search.wide_searcher import SPAN_BLOCKS, WideSearcher
from topicring.model.stepwise import finish_steps
from topicring.model.vectors import canonicalize_vectors


def generate_embeddings(rng, shape):
    """Return overlapping clusters whose variance decays along random axes."""
    model = np.random.default_rng(0)
    centers = model.normal(size=(100, shape[1]))[rng.integers(100, size=shape[0])]
    basis = np.linalg.qr(model.normal(size=(shape[1], shape[1]))).Q
    decay = np.exp(-np.arange(shape[1]) / (shape[1] / 2))
    return (centers + rng.normal(size=shape)) * decay @ basis


WIDE_DISTRIBUTIONS = DISTRIBUTIONS | {
    "embeddings": generate_embeddings,
    "duplicates": lambda rng, shape: generate_embeddings(rng, shape)[
        rng.integers(9, size=shape[0])
    ],
    "mixed_norms": lambda rng, shape: (
        generate_embeddings(rng, shape) * 10 ** rng.uniform(-6, 6, (shape[0], 1))
    ),
}


@functools.cache
def get_rotation(dimensions):
    sample = np.float32(generate_embeddings(np.random.default_rng(1), (2000, dimensions)))
    return decode_rotation(fit_rotation(sample), dimensions)


def create_searcher(rows):
    return WideSearcher(rows.segments, rows.metric == "cosine", rows.rotation)


@pytest.mark.parametrize("distribution", WIDE_DISTRIBUTIONS)
@pytest.mark.parametrize(
    ("dimensions", "metric", "is_rotated"),
    [(33, "l2", False), (100, "cosine", True), (200, "l2", False), (384, "l2", True)],
)
def test_search_is_exact_on_every_distribution(distribution, dimensions, metric, is_rotated):
    rng, row_count = np.random.default_rng(dimensions), 1500
    vectors = WIDE_DISTRIBUTIONS[distribution](rng, (row_count + 1, dimensions))
    vectors = canonicalize_vectors(vectors, dimensions, metric)
    owners = rng.choice(3, row_count, p=[0.9, 0.099, 0.001])
    rotation = get_rotation(dimensions) if is_rotated else None
    rows = SegmentedRows(vectors[1:], metric, owners, rotation)
    for segment in rows.segments:
        segment.states[rng.random(len(segment.states)) < 0.1] = 0
    intervals = KEY_SPACE, KEY_SPACE, Interval(encode_key(200), encode_key(400))
    queries = np.float32([vectors[0], vectors[7], rng.normal(size=dimensions)])
    for query, interval in zip(queries, intervals, strict=True):
        rows.check_searches(create_searcher(rows), query.tobytes(), interval)


@pytest.mark.parametrize("dimensions", [64, 65, 128, 129, 1023, 1024])
def test_search_is_exact_at_the_boundaries_of_stages(dimensions):
    vectors = np.float32(generate_embeddings(np.random.default_rng(0), (601, dimensions)))
    rows = SegmentedRows(vectors[1:], rotation=get_rotation(dimensions))
    rows.check_searches(create_searcher(rows), vectors[0].tobytes())


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("scale", [1e-30, 1e-15, 1.0, 1e13])
@pytest.mark.parametrize("row_count", [1, 2, 40])
def test_row_exactly_at_the_radius_passes_every_stage(row_count, scale, is_rotated):
    """A single row has tiny errors, and a query that is a multiple of a row makes tails tight."""
    rng = np.random.default_rng(0)
    vectors = np.float32(scale * generate_embeddings(rng, (row_count, 384)))
    if row_count == 1 and not is_rotated:
        vectors = np.float32(scale * rng.choice([-127, 127, 3], (1, 384)) / 16)  # Its own centroid.
    rows = SegmentedRows(vectors, rotation=get_rotation(384) if is_rotated else None)
    searcher = create_searcher(rows)
    for factor in 1, 1 + 1e-7, 1.001, 1.3, -1, 0, 1e-9:
        vector = (vectors[0] * np.float32(factor)).tobytes()
        ranking = rows.rank_rows(vector)
        for radius, _ in ranking[:5]:
            data = searcher.find_nearest_rows(vector, row_count, radius, KEY_SPACE)
            assert rows.decode_hits(data) == [hit for hit in ranking if hit[0] <= radius]


def test_extreme_scores_do_not_wrap_around():
    """Outlying rows have the extreme code on every axis, and the query rounds every weight up."""
    rng = np.random.default_rng(0)
    signs = rng.choice([-1, 1], 64)
    rows = SegmentedRows([signs, -signs, *rng.normal(0, 0.3, (254, 64))])
    weights = np.append(np.full(63, 63.501), 4060 - 63 * 63.501) / 64
    for query in np.float32([signs * weights, -signs * weights, *100 * np.eye(64)[:3]]):
        rows.check_searches(create_searcher(rows), query.tobytes())


@pytest.fixture(scope="module")
def large_rows():
    """More than a span in one segment, with 0.2% of outliers."""
    rng, row_count = np.random.default_rng(2), SPAN_BLOCKS * BLOCK_ROWS * 4 // 3
    vectors = generate_embeddings(rng, (row_count, 384))
    vectors[::500] *= 1e6
    owners = rng.choice(2, row_count, p=[0.8, 0.2])
    return SegmentedRows(vectors, owners=owners, rotation=get_rotation(384))


def test_few_vectors_are_read(large_rows):
    searcher, large_rows.read_count = create_searcher(large_rows), 0
    for query in np.float32(generate_embeddings(np.random.default_rng(3), (5, 384))):
        data = searcher.find_nearest_rows(query.tobytes(), 20, math.inf, KEY_SPACE)
        assert large_rows.decode_hits(data) == large_rows.rank_rows(query.tobytes())[:20]
    assert large_rows.read_count < 5 * 400


def test_first_stage_is_refined_only_if_the_last_has_little_variance(large_rows):
    unrotated = SegmentedRows(large_rows.vectors[:100]).segments[0]
    parts = [
        view_wide_parts(segment.structure, *segment.vectors.shape)
        for segment in (large_rows.segments[0], unrotated)
    ]
    assert [part.is_refined[0] for part in parts] == [True, False]


def test_searches_of_a_pass_keep_their_own_rows(large_rows):
    first, second = large_rows.segments
    listed_rows = np.arange(0, len(first.keys), 100)
    views = [
        [first, second],
        [second, first._replace(states=first.states * (np.arange(len(first.keys)) % 2 == 0))],
        [first._replace(listed_rows=listed_rows)],
        [],
    ]
    vector = large_rows.vectors[1].tobytes()
    searchers = [WideSearcher(view, False, large_rows.rotation) for view in views]
    searches = [searcher.create_search(vector, 20, math.inf, KEY_SPACE) for searcher in searchers]
    list(itertools.zip_longest(*(search.iterate_steps() for search in searches)))
    for searcher, search in zip(searchers, searches, strict=True):
        assert search.encode_hits() == searcher.find_nearest_rows(vector, 20, math.inf, KEY_SPACE)
    hits = large_rows.decode_hits(searches[2].encode_hits())
    distances = np.linalg.norm(first.vectors[listed_rows] - large_rows.vectors[1], axis=1)
    assert [key for _, key in hits] == [
        first.keys[row].tobytes() for row in listed_rows[distances.argsort()[:20]]
    ]


def test_search_stops_at_its_work_limit_or_when_cancelled(large_rows):
    searcher, large_rows.read_count = create_searcher(large_rows), 0
    arguments = large_rows.vectors[1].tobytes(), 20, math.inf, KEY_SPACE
    assert searcher.find_nearest_rows(*arguments, (-math.inf, b""), 100) is None
    cancelled = searcher.create_search(*arguments)
    cancelled.cancel()
    finish_steps(cancelled.iterate_steps())
    assert cancelled.encode_hits() is None and not cancelled.work and not large_rows.read_count


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
def test_invalid_query_is_refused_before_the_pass(value):
    vector = np.full(40, value, np.float32).tobytes()
    with pytest.raises(ValueError, match="not finite"):
        WideSearcher([], False, None).create_search(vector, 1, math.inf, KEY_SPACE)
