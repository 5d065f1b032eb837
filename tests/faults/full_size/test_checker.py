"""Responses with known violations, which the checker must still report from their digests."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.faults.full_size.checker import DigestChecker, LoadedRows
from tests.faults.full_size.digest import reduce_answer
from tests.faults.full_size.listing import ID_DIGITS, reduce_page
from tests.support.faults.history import Header, History, Listing, Query, Write
from tests.support.faults.recorder import parse_row
from topicring.bench.workload import format_source, generate_vectors
from topicring.oracle.distances import compute_distances
from topicring.oracle.search import BoxTree

HEADER = Header("l2", "host", 0.0)
K = 5


@pytest.fixture(scope="module")
def loaded():
    return LoadedRows(5000)


@pytest.fixture
def documents(loaded):
    """A correct listing. Its last descriptor is written by the recording."""
    documents = [
        {
            "id": f"{prefix:016x}".ljust(ID_DIGITS, "0"),
            "source": format_source(index),
            "metadata": {},
            "vector": vector.tolist(),
        }
        for index, prefix, vector in zip(
            loaded.indexes, loaded.prefixes, loaded.vectors, strict=True
        )
    ]
    vector = (loaded.vectors[100] + np.float32(0.01)).tolist()
    written = {"id": "f" * ID_DIGITS, "source": "a", "metadata": {"version": 1}, "vector": vector}
    return [*documents, written]


@pytest.fixture
def find_violations(loaded, documents):
    write = Write("key", [parse_row(documents[-1])], start=1, end=2, status=200)
    checker = DigestChecker([History(HEADER, [write])], loaded)
    return lambda call: checker.find_violations(History(HEADER, [call]))


@pytest.fixture
def nearest_rows(documents):
    """By distance from the written descriptor, which is therefore the first."""
    vectors = [document["vector"] for document in documents]
    distances = compute_distances(vectors, vectors[-1], "l2")
    indexes = np.argsort(distances)[: K + 1]
    return [replace(parse_row(documents[i]), distance=float(distances[i])) for i in indexes]


def create_answer(vector, rows, missing_ranges=()):
    query = Query(vector, K, rows, bool(missing_ranges), missing_ranges, start=3, end=4, status=200)
    reduce_answer(query)
    return query


def create_listing(documents):
    return Listing(*reduce_page(documents, ""), start=3, end=4, status=200)


@pytest.mark.parametrize("row_count", [0, 1, 1024, 1025, 5000])
def test_box_tree_equals_brute_force(loaded, row_count):
    vectors, queries = loaded.vectors[:row_count], generate_vectors("topics", 300, 2)
    searches = [(query, i / 300, i % 3 * 700, 5000 - i) for i, query in enumerate(queries)]
    expected = {
        (index, row, distance)
        for index, (query, radius, start, end) in enumerate(searches)
        for row, distance in enumerate(compute_distances(vectors, query, "l2").tolist())
        if distance <= radius and start <= row < end
    }
    radii, intervals = [search[1] for search in searches], [search[2:] for search in searches]
    found = BoxTree(vectors, "l2").find_rows(queries, radii, intervals)
    assert sorted(zip(*(column.tolist() for column in found), strict=True)) == sorted(expected)


ANSWER_DEFECTS = {
    "written row omitted": lambda rows: rows[1:],
    "loaded row omitted": lambda rows: rows[:2] + rows[3:],
    "too few": lambda rows: rows[: K - 1],
    "too many": lambda rows: rows,
    "duplicate": lambda rows: rows[:2] + rows[1 : K - 1],
    "order": lambda rows: [rows[1], rows[0], *rows[2:K]],
    "distance": lambda rows: [rows[0], replace(rows[1], distance=0.001), *rows[2:K]],
    "id": lambda rows: [rows[0], replace(rows[1], id="e" * ID_DIGITS), *rows[2:K]],
    "loaded metadata": lambda rows: [rows[0], replace(rows[1], version=1), *rows[2:K]],
    "written metadata": lambda rows: [replace(rows[0], version=2), *rows[1:K]],
}


@pytest.mark.parametrize("defect", ANSWER_DEFECTS)
def test_wrong_answer_is_reported(find_violations, nearest_rows, defect):
    vector = nearest_rows[0].vector
    assert not find_violations(create_answer(vector, nearest_rows[:K]))
    assert find_violations(create_answer(vector, ANSWER_DEFECTS[defect](nearest_rows)))


def test_partial_answer_may_omit_only_rows_in_missing_ranges(find_violations, nearest_rows):
    vector, omitted_id = nearest_rows[0].vector, nearest_rows.pop(2).id
    containing, preceding = {"start": omitted_id, "end": None}, {"start": "00", "end": omitted_id}
    assert not find_violations(create_answer(vector, nearest_rows, [containing]))
    assert find_violations(create_answer(vector, nearest_rows, [preceding]))


LISTING_DEFECTS = {
    "loaded row lost": lambda rows: rows[1:],
    "written row lost": lambda rows: rows[:-1],
    "duplicate in place of a row": lambda rows: [rows[1], *rows[1:]],
    "order": lambda rows: rows[::-1],
    "vector": lambda rows: [rows[0] | {"vector": [0.5, *rows[0]["vector"][1:]]}, *rows[1:]],
}


@pytest.mark.parametrize("defect", LISTING_DEFECTS)
def test_wrong_listing_is_reported(find_violations, documents, defect):
    assert not find_violations(create_listing(documents))
    assert find_violations(create_listing(LISTING_DEFECTS[defect](documents)))
