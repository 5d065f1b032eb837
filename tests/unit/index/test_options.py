"""Searches with options equal the oracle's filter applied to a brute-force search."""

import json
import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.reference_table import ReferenceTable
from tests.support.segment_files import RecordingStore
from tests.support.tables import build_indexes, build_table, search_view
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.index.field_terms import MAX_ENTRY_BYTES
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.errors import InvalidRequestError, TooLargeError
from topicring.model.filters import compile_filter, parse_field
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.model.stepwise import finish_steps
from topicring.oracle.filters import get_value, matches_filter
from topicring.protocol.replica_messages import HITS_DECODER

NUMBERS = [0, -0.0, 1, 1.0, -1, 10, 100, 0.1, 0.05, -0.12, -0.125, -0.1, 1.5, 2015, 2015.5, 1e-7]
NUMBERS += [2**53, 2**53 + 1, -(2**63), 10**30, 1e16, 10**16, 5e-324, -1.7e308, 123456.789]
STRINGS = ["", "a", "ab", "b", "1", "true", 'a"b', "a\\", "a\n", "a\0", "\x1f", "é", "\uffff", "😀"]
STRINGS += [',"x":1', "]}", "a,b", "a\x7f", "abcdef", "abcdef\0", "abcdefg", "abcdefgh"]
STRINGS += [
    "Sea-ice",
    "sea_ice b",
    "ice\nsea",
    "\uff33EA\u2014Stra\xdfe",
    "e\u0301 a",
    "strasse 海",
]
STRINGS += ["\u0130 \ufb01 \u2474", "=\u0338a", "2020", "2020-03-01T10:00:00Z"]
WORDS = [
    "sea",
    "ICE sea",
    "a",
    "ab",
    "b a",
    "É",
    "STRASSE",
    "海",
    "i",
    "fi 1",
    "2020",
    "abcdef",
    "x",
]
POINTERS = ["x", "x/x", "x/y", "x/y/0", "x/0", "x/0/0", "x/2/x", "x/1", "y/01", "y/-", "y/0/a~1~0"]
SCALARS = [*NUMBERS, *STRINGS, True, False]
NAMES = ["x", "y", "x.y", "", 'q"', "source", "é"]
SOURCES = [*filter(str.isprintable, STRINGS[1:]), ',"metadata":', "a,", *map(str, range(60))]
PUBLISHERS = ["a", "ab", "b"]


def draw_value(rng):
    kind, count = rng.random(), rng.randint(0, 3)
    if kind < 0.65:
        return rng.choice([*SCALARS, None, None, None])
    if kind < 0.85:
        return [draw_value(rng) for _ in range(count)]
    return {name: draw_value(rng) for name in rng.sample(["x", "y", "0", "01", "a/~"], count)}


def draw_condition(rng):
    operands = {
        "in": rng.sample(SCALARS, rng.choice([0, 2, 25])),
        "not_in": rng.sample(SCALARS, rng.choice([0, 2, 25])),
        "prefix": rng.choice(STRINGS),
        "words": rng.choice(WORDS),
        "exists": rng.random() < 0.5,
        **{name: rng.choice(NUMBERS + STRINGS) for name in ("gt", "gte", "lt", "lte")},
    }
    operators = dict(rng.sample(sorted(operands.items()), rng.choice([1, 1, 2])))
    return rng.choice([rng.choice(SCALARS), operators, operators])


def draw_filter(rng, depth=0):
    keys = ["publisher", "source", "metadata.absent", *(f"metadata.{name}" for name in NAMES)]
    keys += rng.sample([f"metadata/{pointer}" for pointer in POINTERS], 5)
    conditions = {key: draw_condition(rng) for key in rng.sample(keys, rng.choice([0, 1, 1, 1, 2]))}
    if depth < 2 and rng.random() < 0.2:
        conditions["any_of"] = [draw_filter(rng, depth + 1) for _ in range(rng.randint(0, 3))]
    return conditions


def upsert_rows(rng, manifest, tables, count):
    """Vectors are on a coarse grid, so that distances tie and some rows replace others."""
    vectors = [[rng.randint(1, 12) / 12 for _ in range(manifest.dimensions)] for _ in range(count)]
    metadata = [
        {name: draw_value(rng) for name in rng.sample(NAMES, rng.randint(0, 6))}
        | {"padding": "p" * rng.choice([0, 200])}
        for _ in vectors
    ]
    sources = rng.choices(SOURCES, k=count)
    batch = build_batch(manifest, rng.choice(PUBLISHERS), vectors, sources, metadata)
    for table in tables:
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))


def draw_query(rng, reference, interval=None, is_plain=False):
    """Return a query, an interval, and the expected hits."""
    vector = np.float32(
        [rng.randint(1, 12) / 12 for _ in range(reference.manifest.dimensions)]
    ).tobytes()
    low, high = sorted(rng.sample(list(reference.rows), 2))
    interval = interval or rng.choice([KEY_SPACE, KEY_SPACE, Interval(low, high)])
    hits, conditions = reference.search(vector, interval), {} if is_plain else draw_filter(rng)
    radius = rng.choice([math.inf, math.inf, rng.choice(hits)[0]])
    is_distinct = rng.random() < 0.3 and not is_plain
    after = rng.choice([None, None, rng.choice(hits)[:2]])
    expected = {}
    for hit in hits:
        if hit[0] <= radius and (after is None or hit[:2] > after):
            descriptor = json.loads(hit[2])
            if matches_filter(conditions, descriptor):
                expected.setdefault(descriptor["source"] if is_distinct else hit[1], hit)
    k = rng.choice([1, 5, 20, 1000])
    query = Query(vector, k, radius, is_distinct, after, compile_filter(conditions))
    return query, interval, list(expected.values())[:k]


def decode_hits(selection):
    return HITS_DECODER.decode(selection.encoded_hits)


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_random_options_during_writes(metric):
    rng, manifest = random.Random(metric), Manifest(exchange_id="test", dimensions=2, metric=metric)
    table, reference = tables = DescriptorTable(manifest), ReferenceTable(manifest)
    upsert_rows(rng, manifest, tables, 1200)
    nonempty_count, store = 0, RecordingStore()
    for _ in range(250):
        query, interval, expected = draw_query(rng, reference)
        nonempty_count += bool(expected and query.filter)
        if rng.random() < 0.1:
            table.capture().persist(store)
        assert decode_hits(table.try_search(query, interval, 1 << 40)) == expected
        view = table.freeze_view()
        for file in store.files:
            file.is_cached = False
        deleted_key = (expected[0][1] if expected else None) or rng.choice(list(reference.rows))
        for other_table in tables:
            other_table.delete(deleted_key, None)
        upsert_rows(rng, manifest, tables, rng.choice([1, 1, 1, 5]))
        assert decode_hits(search_view(view, query, interval)) == expected
        view.work += 1 << 40  # Masks are due.
        assert decode_hits(search_view(view, query, interval)) == expected
        for file in store.files:
            file.is_cached = True
    assert nonempty_count > 60


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_random_options_on_wide_vectors(metric):
    rng, manifest = (
        random.Random(metric),
        Manifest(exchange_id="test", dimensions=70, metric=metric),
    )
    table, reference = tables = DescriptorTable(manifest), ReferenceTable(manifest)
    upsert_rows(rng, manifest, tables, 1200)
    store, result_counts = RecordingStore(), set()
    for _ in range(30):
        cases = [draw_query(rng, reference, KEY_SPACE, index in (2, 3, 5)) for index in range(6)]
        queries, expected = [case[0] for case in cases], [case[2] for case in cases]
        assert table.try_search(queries[0], KEY_SPACE, 1 << 40) is None  # It would hold the loop.
        view = table.freeze_view()
        table.capture().persist(store)
        store.files[-1].is_cached = False
        deleted_keys = b"".join(sorted({hits[0][1] for hits in expected if hits}))
        for other_table in tables:
            other_table.delete(deleted_keys, None)
        upsert_rows(rng, manifest, tables, 5)
        results = []
        while len(results) < len(queries):
            results += (
                shared := finish_steps(
                    view.iterate_next_searches(queries[len(results) :], KEY_SPACE)
                )
            )
            result_counts.add(len(shared))
        assert list(map(decode_hits, results)) == expected
        view.work += 1 << 40  # Masks are due.
        assert [search_view(view, query, KEY_SPACE) for query in queries] == results
    assert max(result_counts) > 1


def test_random_facets_and_fields():
    rng, manifest = random.Random(1), Manifest(exchange_id="test", dimensions=2)
    table, reference = tables = DescriptorTable(manifest), ReferenceTable(manifest)
    upsert_rows(rng, manifest, tables, 400)
    for _ in range(60):
        query, interval, expected = draw_query(rng, reference)
        descriptors = [json.loads(hit[2]) for hit in expected]
        keys = [
            "source",
            "metadata.",
            *(f"metadata/{pointer}" for pointer in rng.sample(POINTERS, 3)),
        ]
        facets = tuple(parse_field(key, "facet") for key in keys)
        hits = decode_hits(
            search_view(table.freeze_view(), replace(query, facets=facets), interval)
        )
        values = [[json.loads(line or b"null") for line in hit[2].split(b"\n")] for hit in hits]
        assert values == [
            [get_value(key, descriptor) for key in keys] for descriptor in descriptors
        ]
        hits = decode_hits(
            search_view(table.freeze_view(), replace(query, fields=("x",)), interval)
        )
        assert [json.loads(hit[2]) for hit in hits] == [
            descriptor
            | {"metadata": {name: v for name, v in descriptor["metadata"].items() if name == "x"}}
            for descriptor in descriptors
        ]


def count_indexed_hits(table, conditions):
    build_indexes(table)
    view, query = table.freeze_view(), Query(bytes(8), 1000, filter=compile_filter(conditions))
    selection = search_view(view, query, KEY_SPACE)
    view.work += 1 << 40  # Masks are due.
    assert search_view(view, query, KEY_SPACE) == selection
    return len(decode_hits(selection))


def test_an_index_keeps_every_match_of_random_filters():
    rng = random.Random(0)
    metadata = [{name: draw_value(rng) for name in rng.sample(NAMES, 4)} for _ in range(1000)]
    table, counts = build_table(metadata), set()
    for _ in range(600):
        descriptors = ({"publisher": "a", "source": "source", "metadata": m} for m in metadata)
        conditions = draw_filter(rng)
        counts.add(
            count := sum(matches_filter(conditions, descriptor) for descriptor in descriptors)
        )
        assert count_indexed_hits(table, conditions) == count, conditions
    assert len(counts) > 60


def test_values_that_differ_after_the_length_of_a_splitter():
    rng, prefix = random.Random(0), "x" * (MAX_ENTRY_BYTES - 12)
    values = [prefix + "".join(rng.choices("ab", k=rng.randrange(5))) for _ in range(900)]
    table = build_table([{"x": value} for value in values])
    for value in sorted(set(values)):
        listed = [value, value + "a", rng.choice(values)]
        for condition in (
            *({operator: value} for operator in ("prefix", "gt", "gte", "lt", "lte")),
            *({operator: listed} for operator in ("in", "not_in")),
        ):
            conditions = {"metadata.x": condition}
            expected = sum(matches_filter(conditions, {"metadata": {"x": x}}) for x in values)
            assert count_indexed_hits(table, conditions) == expected


def test_an_index_bounds_the_work_of_a_selective_filter():
    table = build_table([{"n": row % 1000, "list": [row, -row]} for row in range(20_000)])
    query = Query(bytes(8), 100, filter=compile_filter({"metadata.n": 7}))
    assert table.try_search(query, KEY_SPACE, 30_000) is None
    assert len(decode_hits(search_view(table.freeze_view(), query, KEY_SPACE))) == 20
    view = table.freeze_view()
    assert len(decode_hits(search_view(view, query, KEY_SPACE))) == 20
    assert view.work < 5000
    assert len(decode_hits(table.try_search(query, KEY_SPACE, 5000))) == 20
    query = Query(bytes(8), 100, filter=compile_filter({"metadata.list": {"lt": -19_990}}))
    assert len(decode_hits(search_view(view, query, KEY_SPACE))) == 9


def test_a_row_with_several_matching_elements_is_listed_once():
    table = build_table([{"list": [row % 500, row % 500, 0.5 + row % 500]} for row in range(2000)])
    query = Query(bytes(8), 100, filter=compile_filter({"metadata.list": {"lt": 1}}))
    build_indexes(table)
    hits = decode_hits(search_view(table.freeze_view(), query, KEY_SPACE))
    assert len(hits) == 4
    assert decode_hits(table.try_search(query, KEY_SPACE, 5000)) == hits


def test_an_index_covers_every_element_of_a_long_list():
    lengths = [1, 2, 31, 32, 33, 50] * 100
    table = build_table([{"x": list(range(length))} for length in lengths])
    for value in range(-1, 51):
        holder_count = sum(0 <= value < length for length in lengths)
        assert count_indexed_hits(table, {"metadata.x": value}) == holder_count
        assert count_indexed_hits(table, {"metadata.x": {"not_in": [value]}}) == 600 - holder_count


def test_listed_sources_need_no_index():
    manifest, sources = Manifest(exchange_id="test", dimensions=2), list(map(str, range(5000)))
    sources[:3] = 'a"b,c', "é", "a\\"
    batch = build_batch(manifest, "a", np.random.default_rng(0).random((5000, 2)), sources)
    table = DescriptorTable(manifest)
    table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    query = Query(bytes(8), 9, filter=compile_filter({"source": {"in": sources[:3]}}))
    hits = decode_hits(search_view(table.freeze_view(), query, KEY_SPACE))
    assert {json.loads(hit[2])["source"] for hit in hits} == set(sources[:3])
    assert decode_hits(table.try_search(query, KEY_SPACE, 3000)) == hits
    assert not any(segment.field_index for segment in table._segments)


@pytest.mark.parametrize(
    ("condition", "value", "is_match"),
    [
        (1, 1.0, True),
        (1, True, False),
        (1, "1", False),
        (2**53 + 1, 2**53, False),
        ({"gte": 2015}, "2016", False),
        ({"gt": 1, "lt": 5}, [0, 9], False),
        ({"gt": 1, "lt": 5}, [0, 3], True),
        ({"not_in": ["a"]}, ["a", "b"], False),
        ({"not_in": ["a"]}, None, True),
        ({"not_in": ["a"], "prefix": ""}, None, False),
        ({"prefix": "CC"}, "CC-BY", True),
        ({"words": "ice SEA"}, "Arctic sea-ice extent", True),
        ({"words": "sea ice"}, ["sea", "ice"], False),
        ({"words": "sea"}, "seas", False),
        ({"words": "era5"}, "\uff25\uff32\uff21\uff15_hourly", True),
        ({"words": "2020"}, 2020, False),
        ({"words": "ice", "prefix": "a"}, ["a b", "ice"], False),
        ({"exists": True}, [], True),
        ({"exists": True}, None, False),
        ({"exists": False}, False, False),
    ],
)
def test_documented_semantics(condition, value, is_match):
    conditions = {"metadata.x": condition}
    assert matches_filter(conditions, {"metadata": {"x": value}}) == is_match
    query = Query(bytes(8), 1, filter=compile_filter(conditions))
    selection = build_table([{"x": value}]).try_search(query, KEY_SPACE, 1000)
    assert len(decode_hits(selection)) == is_match


@pytest.mark.parametrize(
    ("conditions", "message"),
    [
        ({"year": 1}, "metadata.NAME, got 'year'"),
        ({"source": None}, "got null"),
        ({"source": ["a"]}, '{"in"'),
        ({"source": {}}, "one or more of the operators"),
        ({"source": {"eq": "a"}}, "'eq'"),
        ({"source": {"in": "a"}}, "in must be a list"),
        ({"source": {"not_in": [[1]]}}, r"not_in\[0\]"),
        ({"source": {"gt": True}}, "gt must be a string or a number"),
        ({"source": {"prefix": 1}}, "prefix must be a string"),
        ({f"metadata.{n}": 1 for n in range(17)}, "at most 16 conditions"),
        ({"source": {"in": list(range(3001))}}, "at most 3000 values"),
        ({"source": {"words": " - "}}, "a string with a letter or a digit"),
        ({"source": {"words": " ".join(map(str, range(65)))}}, "at most 64 words"),
        ({"source": {"exists": 1}}, "exists must be true or false"),
        ({"any_of": {"source": "a"}}, "any_of must be a list"),
        ({"any_of": [{}, "a"]}, r"any_of\[1\] must be a filter"),
        ({"any_of": [{"any_of": [{"year": 1}]}]}, r"a key of filter.any_of\[0\].any_of\[0\]"),
        ({"any_of": [{}] * 64}, "at most 64 conditions"),
        (json.loads('{"any_of": [' * 5 + "]}" * 5), "at most 4 levels"),
        ({"metadata/a~2": 1}, "~0"),
        ({"metadata" + "/a" * 17: 1}, "at most 16 slashes"),
        ({"source": "a" * 140_000}, "at most 131072 bytes"),
    ],
)
def test_invalid_filters_are_refused(conditions, message):
    with pytest.raises((InvalidRequestError, TooLargeError), match=message):
        compile_filter(conditions)


def test_duplicate_vectors_are_not_all_read():
    manifest = Manifest(exchange_id="test", dimensions=2)
    table = DescriptorTable(manifest)
    for publisher, row_count in ("a", 30_000), ("b", 5_000):
        sources = list(map(str, range(row_count)))
        batch = build_batch(manifest, publisher, np.ones((row_count, 2)), sources)
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    view = table.freeze_view()
    hits = decode_hits(search_view(view, Query(bytes(8), 20), KEY_SPACE))
    assert hits == table.search(bytes(8), 20, math.inf, KEY_SPACE)
    assert view.work < 5_000


def test_tied_row_is_not_compared_with_every_hit():
    manifest = Manifest(exchange_id="test", dimensions=2)
    table = DescriptorTable(manifest)
    for publisher, row_count in ("a", 30_000), ("b", 5_000):
        vectors = np.ones((row_count, 2))
        vectors[1_000 if publisher == "a" else row_count :] = 2
        batch = build_batch(manifest, publisher, vectors, list(map(str, range(row_count))))
        table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    view = table.freeze_view()
    hits = decode_hits(search_view(view, Query(bytes(8), 1_000), KEY_SPACE))
    assert hits == table.search(bytes(8), 1_000, math.inf, KEY_SPACE)
    assert view.work < 200_000
