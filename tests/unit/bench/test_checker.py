import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from topicring.bench import workload
from topicring.bench.checker import ListingChecker, check_answers
from topicring.bench.history import Answer, History, Write, derive_write_vector, format_write_source
from topicring.bench.settings import Settings
from topicring.model.api import Descriptor, Hit, QueryResponse, QueryStats
from topicring.oracle.search import find_nearest_rows

SETTINGS = Settings(descriptor_count=500, k=5)
SOURCE = format_write_source(7, 0)
QUERY = derive_write_vector("topics", SOURCE).tolist()
WRITTEN = Descriptor("f000", SOURCE, "publisher", {}, QUERY)
LOADED = [
    Descriptor(f"{row:04d}", workload.format_source(row), "publisher", {}, vector)
    for row, vector in enumerate(workload.generate_vectors("topics", 500, 1).tolist())
]
NEVER = math.inf


def compute_squared_distance(left, right):
    """In axis order, as the exchange sums."""
    total = 0.0
    for left_value, right_value in zip(left, right, strict=True):
        total += (left_value - right_value) * (left_value - right_value)
    return total


def rank_descriptors(descriptors):
    hits = [
        Hit(
            item.id,
            item.source,
            "publisher",
            {},
            math.sqrt(compute_squared_distance(item.vector, QUERY)),
        )
        for item in descriptors
    ]
    return sorted(hits, key=lambda hit: hit.distance)


def build_write(sent_at, registered_at, deletion_sent_at=NEVER, deleted_at=NEVER):
    return Write(SOURCE, "key", sent_at, WRITTEN.id, registered_at, deletion_sent_at, deleted_at)


def check_hits(hits, writes=(), settings=SETTINGS):
    """Return the kinds of violation in an answer to a query that ran from time 10 to 20."""
    body = msgspec.json.encode(QueryResponse(hits, False, [], QueryStats(1, 1, 1)))
    history = History(list(writes), [Answer(QUERY, 10.0, 20.0, body)])
    return {violation.kind for violation in check_answers(settings, history)}


HITS = rank_descriptors(LOADED)
HITS_WITH_WRITE = rank_descriptors([*LOADED, WRITTEN])


@pytest.mark.parametrize("profile", workload.PROFILES)
@pytest.mark.parametrize("row_count", [0, 3, 20_000])
def test_brute_force_matches_a_full_sort(profile, row_count):
    rows = workload.generate_vectors(profile, row_count, 1)
    queries = np.vstack([workload.generate_vectors(profile, 20, 2), rows[:2]])
    chunks = workload.generate_vector_chunks(profile, row_count, 1, chunk_size=3000)
    for query, nearest in zip(queries, find_nearest_rows(chunks, queries, 10, 2), strict=True):
        squared = compute_squared_distance(rows.astype(float).T, query.astype(float))
        assert nearest == {row: squared[row] for row in np.argsort(squared)[:10]}


def test_brute_force_separates_distances_below_float32_resolution():
    rows = (1 + np.random.default_rng(1).normal(0, 1e-5, (5000, 16))).astype(np.float32)
    [nearest] = find_nearest_rows([rows], np.ones((1, 16), np.float32), 5, 1)
    assert list(nearest) == list(np.argsort(((rows.astype(float) - 1) ** 2).sum(axis=1))[:5])


@pytest.mark.parametrize(
    ("hits", "expected"),
    [
        (HITS[:5], set()),
        (HITS[:4], {"lost"}),
        ([], {"lost"}),
        ([*HITS[:4], HITS[5]], {"lost"}),
        ([*HITS[:4], HITS[99]], {"lost", "wrong"}),
        (HITS[:6], {"wrong"}),
        ([HITS[1], HITS[0], *HITS[2:5]], {"wrong"}),
        ([HITS[0], *HITS[:4]], {"duplicated"}),
        ([replace(HITS[0], distance=float(np.float32(HITS[0].distance))), *HITS[1:5]], {"wrong"}),
        ([replace(HITS_WITH_WRITE[0], source="unknown"), *HITS[:4]], {"wrong"}),
        ([replace(HITS_WITH_WRITE[0], distance=1e-6), *HITS[:4]], {"wrong"}),
    ],
)
def test_faulty_answers_are_classified(hits, expected):
    assert check_hits(hits) == expected


def test_answers_are_checked_against_every_part(monkeypatch):
    monkeypatch.setattr(workload, "PART_ROW_COUNT", 200)
    vectors = np.vstack([*workload.generate_part_chunks("topics", workload.list_parts(500, 1))])
    hits = rank_descriptors(
        replace(row, vector=vector) for row, vector in zip(LOADED, vectors.tolist(), strict=True)
    )
    assert check_hits(hits[:5]) == set()
    last_part_hit = next(hit for hit in hits if hit.id >= "0400")
    settings = replace(SETTINGS, k=hits.index(last_part_hit) + 1)
    hits.remove(last_part_hit)
    assert check_hits(hits[: settings.k], settings=settings) == {"lost"}


def test_fewer_descriptors_than_k_must_all_be_returned():
    settings = replace(SETTINGS, k=1000)
    assert check_hits(HITS, settings=settings) == set()
    assert check_hits(HITS[:-1], settings=settings) == {"lost"}


def test_malformed_answer_is_wrong():
    [violation] = check_answers(SETTINGS, History([], [Answer(QUERY, 1.0, 2.0, b"{")]))
    assert violation.kind == "wrong"


@pytest.mark.parametrize(
    ("writes", "if_present", "if_absent"),
    [
        ([build_write(1, 2)], set(), {"stale"}),
        ([build_write(1, 2, 21, 22)], set(), {"stale"}),
        ([build_write(1, 2, 3, 4)], {"stale"}, set()),
        ([build_write(21, 22)], {"wrong"}, set()),
        ([build_write(9, 11)], set(), set()),
        ([build_write(1, NEVER)], set(), set()),
        ([build_write(1, 2, 19, 21)], set(), set()),
        ([build_write(1, 2, 3, NEVER)], set(), set()),
        ([], set(), set()),  # Another instance's write.
    ],
)
def test_visibility_of_a_write_follows_its_timing(writes, if_present, if_absent):
    assert check_hits(HITS_WITH_WRITE[:5], writes) == if_present
    assert check_hits(HITS[:5], writes) == if_absent


@pytest.mark.parametrize(
    ("listing", "write", "expected"),
    [
        ([*LOADED, WRITTEN], build_write(1, 2), []),
        (LOADED, build_write(1, NEVER), []),
        (LOADED, build_write(1, 2, 3), []),
        (LOADED, build_write(1, 2), ["lost"]),
        ([*LOADED[1:], WRITTEN], build_write(1, 2), ["lost"]),
        ([*LOADED, WRITTEN], build_write(1, 2, 3, 4), ["stale"]),
        ([*LOADED, WRITTEN, WRITTEN], build_write(1, 2), ["duplicated"]),
        ([*LOADED[:100], *LOADED[99:]], build_write(1, NEVER), ["duplicated"]),
        ([replace(LOADED[0], vector=QUERY), *LOADED[1:]], build_write(1, NEVER), ["wrong"]),
        ([WRITTEN, *LOADED], build_write(1, 2), ["wrong"]),
    ],
)
def test_faulty_listings_are_classified(listing, write, expected):
    checker = ListingChecker(SETTINGS, [write])
    pages = [listing[:100], [], listing[100:]]
    violations = [violation for page in pages for violation in checker.check_page(page)]
    violations += checker.check_completeness()
    assert [violation.kind for violation in violations] == expected
