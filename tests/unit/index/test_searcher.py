"""The searcher of short vectors, on segments that have every level of the tree."""

import math

import numpy as np
import pytest

from tests.support.reference_table import DISTRIBUTIONS
from tests.support.search_segments import SegmentedRows, encode_key
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index.search.layout import BLOCK_ROWS, BRANCH_ROWS, CACHE_LINE_BYTES, LEAF_ROWS
from topicring.index.search.searcher import Searcher
from topicring.index.segment import allocate_search_arrays
from topicring.model.vectors import UNIT_NORM_TOLERANCE


def normalize_rows(vectors):
    vectors = np.where(np.any(vectors, axis=1, keepdims=True), np.float64(vectors), 1)
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def measure_work(vectors, query, owners=None):
    searcher = Searcher(SegmentedRows(vectors, owners=owners).segments, is_cosine=False)
    assert searcher.find_nearest_rows(np.float32(query).tobytes(), 20, math.inf, KEY_SPACE)
    return searcher.get_work()


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize(
    ("dimensions", "metric"), [(3, "l2"), (16, "l2"), (16, "cosine"), (29, "l2")]
)
def test_search_is_exact_across_branches_and_segments(distribution, dimensions, metric):
    rng, row_count = np.random.default_rng(dimensions), 2 * BRANCH_ROWS + 5000
    vectors = DISTRIBUTIONS[distribution](rng, (row_count + 1, dimensions))
    if metric == "cosine":
        vectors = normalize_rows(vectors)
    owners = rng.choice(4, row_count, p=[0.95, 0.04, 0.0099, 0.0001])
    rows = SegmentedRows(vectors[1:], metric, owners)
    for segment in rows.segments:
        segment.states[rng.random(len(segment.states)) < 0.1] = 0
    searcher = Searcher(rows.segments, metric == "cosine")
    intervals = KEY_SPACE, Interval(encode_key(20_000), encode_key(21_000))
    for query in np.float32([vectors[0], vectors[7], rng.normal(size=dimensions)]):
        for interval in intervals:
            rows.check_searches(searcher, query.tobytes(), interval)


@pytest.mark.parametrize("scale", [2.0**-140, 3e-23, 0.1, 1.0, 1e12 / 3])
@pytest.mark.parametrize("dimensions", [2, 7, 32])
def test_leaf_exactly_at_the_radius_is_searched(dimensions, scale):
    """Each leaf is one point on the levels of the edges, so only the margins let it pass."""
    rng = np.random.default_rng(0)
    levels = np.sort(rng.integers(0, 257, (BLOCK_ROWS // LEAF_ROWS, dimensions)), axis=0)
    levels[0], levels[-1] = 0, 256
    levels -= (
        200  # The distance from the block's side is then larger than a coordinate, and rounded.
    )
    rows = SegmentedRows(np.repeat(levels, LEAF_ROWS, axis=0) * scale)
    searcher = Searcher(rows.segments, is_cosine=False)
    near_leaves = levels[::2] - 1e-3 * rng.random((32, dimensions))
    for query in np.float32(
        scale * np.vstack([near_leaves, -200 - 300 * rng.random((5, dimensions))])
    ):
        ranking = rows.rank_rows(query.tobytes())
        for radius, _ in ranking[: 20 * LEAF_ROWS : LEAF_ROWS]:
            data = searcher.find_nearest_rows(query.tobytes(), BLOCK_ROWS, radius, KEY_SPACE)
            assert rows.decode_hits(data) == [hit for hit in ranking if hit[0] <= radius]


@pytest.mark.parametrize("norm", [1 - 0.9 * UNIT_NORM_TOLERANCE, 1, 1 + 0.9 * UNIT_NORM_TOLERANCE])
@pytest.mark.parametrize("offset", [1e-7, 3e-4, 1e-3, 0.01, 0.1, 0.5, 10])
@pytest.mark.parametrize("dimensions", [2, 16])
def test_unit_vector_exactly_at_the_radius_is_searched(dimensions, offset, norm):
    """The block is one point, so a ball around the moved center that is too small misses it."""
    rng = np.random.default_rng(0)
    for vector in normalize_rows(rng.normal(size=(10, dimensions))):
        rows = SegmentedRows([norm * vector], "cosine")
        searcher = Searcher(rows.segments, is_cosine=True)
        for query in normalize_rows(vector + offset * rng.normal(size=(20, dimensions))):
            data = np.float32(query).tobytes()
            [hit] = rows.rank_rows(data)
            assert rows.decode_hits(searcher.find_nearest_rows(data, 1, hit[0], KEY_SPACE)) == [hit]


@pytest.mark.parametrize("live_share", [0.001, 0.45, 0.55])
def test_search_is_exact_whichever_of_marks_and_vectors_is_read_first(live_share):
    rng = np.random.default_rng(0)
    rows = SegmentedRows(rng.random((20_000, 16)))
    rows.segments[0].states[rng.random(20_000) > live_share] = 0
    searcher = Searcher(rows.segments, is_cosine=False)
    for query in rng.random((5, 16), np.float32):
        rows.check_searches(searcher, query.tobytes())


def test_structures_of_small_segments_begin_a_cache_line():
    structures = [allocate_search_arrays(row_count, 16)[0] for row_count in range(1, 9000, 250)]
    assert {structure.ctypes.data % CACHE_LINE_BYTES for structure in structures} == {0}


def test_only_listed_rows_are_searched():
    rows = SegmentedRows(np.random.default_rng(0).random((5000, 4)))
    [segment] = rows.segments
    searcher = Searcher([segment._replace(listed_rows=np.arange(0, 5000, 3))], is_cosine=False)
    rows.segments = [segment._replace(states=np.uint8(np.arange(5000) % 3 == 0))]
    rows.check_searches(searcher, bytes(16))


def test_search_past_its_work_limit_has_no_result():
    rows = SegmentedRows(normalize_rows(np.random.default_rng(0).random((5000, 4))), "cosine")
    searcher = Searcher(rows.segments, is_cosine=True)
    assert searcher.find_nearest_rows(bytes(16), 3000, math.inf, KEY_SPACE, max_work=2000) is None
    assert 2000 < searcher.get_work() < 6000
    rows.check_searches(searcher, bytes(16))


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_no_distribution_defeats_the_bounds(distribution):
    """Checking every row would take a work of 140,000."""
    rng = np.random.default_rng(0)
    vectors = DISTRIBUTIONS[distribution](rng, (70_001, 16))
    for query in vectors[0], vectors[0] + np.abs(vectors[0]).min() * rng.normal(size=16):
        assert measure_work(vectors[1:], query) < 20_000


def test_distant_near_duplicates_are_not_all_checked():
    rng = np.random.default_rng(0)
    vectors = DISTRIBUTIONS["near_duplicates"](rng, (70_000, 16))
    assert measure_work(vectors, vectors[0] + rng.normal(size=16)) < 10_000


def test_nearest_segment_is_searched_first():
    owners = np.repeat(np.arange(12), 3000)
    vectors = np.random.default_rng(0).random((len(owners), 8)) + owners[:, None]
    works = [measure_work(vectors, np.full(8, owner + 0.5), owners) for owner in (0, 11)]
    assert max(works) < 1.2 * min(works)
