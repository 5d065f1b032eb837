"""A field index is stored, survives a restart, is verified, and bounds the work of filters."""

import contextlib

import numpy as np
import pytest

from tests.support.segment_files import RecordingStore
from tests.support.tables import build_indexes, build_table, search_view
from topicring.curve.interval import KEY_SPACE
from topicring.index import capture, field_index
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.filters import compile_filter
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.model.stepwise import finish_steps
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.storage.files import Content

ROW_COUNT = 20_000
MANIFEST = Manifest(exchange_id="test", dimensions=2)
SLICE_WORK = 30_000


def build_query(conditions, k=20):
    return Query(bytes(8), k, filter=compile_filter(conditions))


def count_hits(result):
    return len(HITS_DECODER.decode(result.encoded_hits))


RARE_QUERY = build_query({"metadata.title": {"words": "w17"}})


def build_large_table():
    metadata = [
        {
            "title": f"Sea ice, W{row % 2000} \u0416{row % 4000}",
            "place": {"code": row % 5000, "tags": [f"t{row % 2500}"]},
            "licence": "CC0" if row % 2000 else "MIT",
            "text": "padding " * 40,
            **({} if row % 4000 else {"rare": {}}),
            **({"common": row % 3} if row % 4000 else {}),
        }
        for row in range(ROW_COUNT)
    ]
    return build_table(metadata)


@pytest.fixture(scope="module")
def stored_content():
    table, store = build_large_table(), RecordingStore()
    build_indexes(table, store)
    content = table.capture().persist(store)
    assert set(content.files) == set(table.list_files()) and len(content.files) == 2
    return content


@pytest.mark.parametrize(
    ("conditions", "expected_count"),
    [
        ({"metadata.title": {"words": "w17 sea"}}, 10),
        ({"metadata.title": {"words": "\u043617"}}, 5),
        ({"metadata.text": {"words": "w17"}}, 0),
        ({"metadata/place/code": 7}, 4),
        ({"metadata/place/code": {"gte": 10, "lt": 13}}, 12),
        ({"metadata/place/tags/0": "t5"}, 8),
        ({"metadata.rare": {"exists": True}}, 5),
        ({"metadata.common": {"exists": False}}, 5),
        ({"metadata.absent": {"gte": 0}}, 0),
        ({"metadata.licence": {"not_in": ["CC0"]}}, 10),
        ({"any_of": [{"metadata.licence": "MIT"}, {"metadata/place/code": 7}]}, 14),
    ],
)
def test_first_selective_filter_after_a_restart_fits_a_slice(
    stored_content, conditions, expected_count
):
    table = DescriptorTable.open(MANIFEST, stored_content)
    result = table.try_search(build_query(conditions), KEY_SPACE, SLICE_WORK)
    assert count_hits(result) == expected_count


def test_uncached_index_is_read_only_by_a_search_that_may_block(stored_content, monkeypatch):
    table = DescriptorTable.open(MANIFEST, stored_content)
    monkeypatch.setattr(stored_content.files[1], "is_cached", False)
    for _ in ("the header", "the blocks"):
        assert table.try_search(RARE_QUERY, KEY_SPACE, SLICE_WORK) is None
        assert table.has_missed_cache
        assert count_hits(search_view(table.freeze_view(), RARE_QUERY, KEY_SPACE)) == 10
    result = table.freeze_view().try_search(RARE_QUERY, KEY_SPACE, SLICE_WORK, may_block=True)
    assert count_hits(result) == 10


@pytest.mark.parametrize("is_in_header", [False, True])
def test_damaged_index_never_reaches_an_answer(stored_content, monkeypatch, is_in_header):
    table, file = DescriptorTable.open(MANIFEST, stored_content), stored_content.files[1]
    data = np.frombuffer(file.data, np.uint8).copy()
    header_offset = table._segments[0].field_index.header_offset
    data[slice(-1, None) if is_in_header else slice(5, header_offset, 4096)] ^= 1
    monkeypatch.setattr(file, "data", bytearray(data))
    monkeypatch.setattr(file, "damage", None)
    assert table.try_search(RARE_QUERY, KEY_SPACE, SLICE_WORK) is None
    assert file.damage and file not in table.list_files()
    assert count_hits(search_view(table.freeze_view(), RARE_QUERY, KEY_SPACE)) == 10


def test_index_is_built_and_kept_only_within_the_spare_space(stored_content):
    segment_file, index_file = stored_content.files
    byte_count = index_file.ref.byte_count
    table = DescriptorTable.open(MANIFEST, Content(stored_content.chunks, [segment_file]))
    sizes = table.estimate_sizes()

    def list_files_after_search(max_bytes):
        table.limit_indexes(max_bytes)
        with contextlib.suppress(field_index.IndexBudgetError):
            field_index.ensure_index(
                table._segments[0], RecordingStore(), budget=table.index_budget
            )
        assert count_hits(search_view(table.freeze_view(), RARE_QUERY, KEY_SPACE)) == 10
        assert table.estimate_sizes() == sizes
        return [file.ref for file in table.list_files()]

    assert list_files_after_search(byte_count // 2) == [segment_file.ref]
    assert not table.find_unindexed_segment(must_be_large=True)  # No build repeats in vain.
    assert list_files_after_search(byte_count) == [segment_file.ref, index_file.ref]
    assert list_files_after_search(byte_count - 1) == [segment_file.ref]
    assert not table.find_unindexed_segment(must_be_large=True)


def test_index_of_another_version_is_built_again(stored_content, monkeypatch):
    monkeypatch.setattr(capture, "INDEX_VERSION", "next")
    table = DescriptorTable.open(MANIFEST, stored_content)
    assert table.find_unindexed_segment(must_be_large=True)
    build_indexes(table, RecordingStore())
    assert count_hits(search_view(table.freeze_view(), RARE_QUERY, KEY_SPACE)) == 10
    assert table.has_unpersisted_index()
    table.capture().persist(RecordingStore())
    assert not table.has_unpersisted_index()


def test_search_of_a_large_segment_without_an_index_tests_payloads():
    table = build_large_table()
    assert count_hits(search_view(table.freeze_view(), RARE_QUERY, KEY_SPACE)) == 10
    assert table.find_unindexed_segment(must_be_large=True)


def test_search_uses_an_index_that_is_built_while_it_runs():
    table = build_large_table()
    search_view(unindexed_view := table.freeze_view(), RARE_QUERY, KEY_SPACE)
    steps = (table_view := table.freeze_view()).iterate_search(RARE_QUERY, KEY_SPACE)
    while table_view.work < unindexed_view.work / 100:
        next(steps)
    build_indexes(table, RecordingStore())
    assert count_hits(finish_steps(steps)) == 10
    assert table_view.work < unindexed_view.work / 4


def test_step_tests_one_clause_on_a_bounded_number_of_bytes():
    table = build_table([{"text": "\u00e9t\u00e9 " * 2000}] * 120)  # Too few rows for an index.
    alternatives = [{"metadata.text": {"words": f"w{index}"}} for index in range(20)]
    table_view, step_works = table.freeze_view(), [0]
    for _ in table_view.iterate_search(build_query({"any_of": alternatives}, 120), KEY_SPACE):
        step_works.append(table_view.work - sum(step_works))
    assert max(step_works) < 10 * SLICE_WORK < sum(step_works) / 20


def test_lookup_reads_every_run(monkeypatch):
    monkeypatch.setattr(field_index, "_MIN_RUN_POSTINGS", 1 << 17)
    build_indexes(table := build_large_table())
    assert len(table._segments[0].field_index.read_directory(True).run_starts) > 4
    for conditions, expected_count in (
        ({"metadata.title": {"words": "w17"}}, 10),
        ({"metadata/place/code": {"lt": 200}}, 800),
    ):
        result = search_view(table.freeze_view(), build_query(conditions, 1000), KEY_SPACE)
        assert count_hits(result) == expected_count


def test_search_builds_small_indexes_in_steps():
    table = build_table([{"a": row} for row in range(5000)])
    table.freeze_view()  # Flushes the first rows into a segment of their own.
    vectors = np.random.default_rng(1).random((1000, 2))
    batch = build_batch(MANIFEST, "b", vectors, ["source"] * 1000)
    table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    steps = table.freeze_view().iterate_search(build_query({"metadata.a": -1}), KEY_SPACE)
    while not table._segments[0].field_index:
        next(steps)
    assert [bool(segment.field_index) for segment in table._segments] == [True, False]


def test_search_that_times_out_during_cold_reads_stops_and_leaves_the_index_due(monkeypatch):
    table = build_large_table()
    [file] = table.capture().persist(RecordingStore()).files
    steps, offsets = table.freeze_view().iterate_search(RARE_QUERY, KEY_SPACE), []
    with monkeypatch.context() as patches:
        patches.setattr(file, "is_cached", False)
        patches.setattr(file, "prefetch", lambda offset, _: offsets.append(offset))
        while not offsets:
            next(steps)
    assert 0 < len(offsets) <= RARE_QUERY.k  # Only the first page was read.
    # The compactor builds a missing index after any filter, so a retry then succeeds.
    assert table.find_unindexed_segment(must_be_large=True)
    assert table.try_search(RARE_QUERY, KEY_SPACE, SLICE_WORK) is None
    build_indexes(table, RecordingStore())
    assert count_hits(table.try_search(RARE_QUERY, KEY_SPACE, SLICE_WORK)) == 10


@pytest.mark.parametrize(
    ("build_metadata", "max_bytes_per_row"),
    [
        (lambda row: {}, 0.3),
        (lambda row: {"licence": "CC0", "year": 1990 + row % 30}, 2),
        (lambda row: {f"f{number}": row % 7 for number in range(30)}, 36),
        (lambda row: {f"key{row}": f"unique{row}"}, 17),
        (lambda row: {"title": " ".join(f"w{row * n % 9973}" for n in range(1, 41))}, 100),
    ],
    ids=["empty", "tiny", "many_fields", "unique_keys", "many_words"],
)
def test_size_of_an_index_is_bounded(build_metadata, max_bytes_per_row):
    build_indexes(table := build_table(list(map(build_metadata, range(ROW_COUNT)))))
    [segment] = table._segments
    *arrays, _ = segment.field_index.read_directory(may_block=True)
    assert segment.field_index.file.ref.byte_count <= max_bytes_per_row * ROW_COUNT
    assert sum(array.nbytes for array in arrays) <= max_bytes_per_row * ROW_COUNT / 8  # Resident.
