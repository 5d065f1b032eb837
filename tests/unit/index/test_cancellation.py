import pytest

from tests.support.reference_table import compact_table
from tests.support.tables import build_table
from topicring.curve.interval import KEY_SPACE
from topicring.index import field_index, view
from topicring.model.filters import compile_filter
from topicring.model.query import Query
from topicring.protocol.replica_messages import HITS_DECODER
from topicring.storage.files import MemoryFileStore


def test_cancelled_search_builds_no_further_index(monkeypatch):
    table_view = build_table([{"a": 0, "b": 0, "c": 0}] * 1000).freeze_view()
    build_index, builds = field_index.build_index, []

    def build_and_cancel(*arguments):
        table_view.is_cancelled = True
        builds.append(build_index(*arguments))
        return builds[-1]

    monkeypatch.setattr(field_index, "build_index", build_and_cancel)
    monkeypatch.setattr(view, "MAX_UNMASKED_WORK", -(10**9))
    clauses = compile_filter({f"metadata.{name}": 1 for name in "abc"})
    with pytest.raises(TimeoutError):
        table_view.search(Query(bytes(table_view._vector_bytes), 1, filter=clauses), KEY_SPACE)
    assert len(builds) == 1


def test_search_that_times_out_while_it_reads_payloads_makes_one_index_due():
    table = build_table([{"a": row, "b": 0, "text": "x" * 300} for row in range(5000)])
    [file] = table.capture().persist(MemoryFileStore()).files
    file.is_cached = False
    query = Query(bytes(8), 5, filter=compile_filter({"metadata.a": 7, "metadata.b": 0}))
    table_view = table.freeze_view()
    file.prefetch = lambda *_: setattr(table_view, "is_cancelled", True)
    with pytest.raises(TimeoutError):
        table_view.search(query, KEY_SPACE)
    assert table.try_search(query, KEY_SPACE, 30_000) is None  # It does not postpone the build.
    [segment] = table.list_segments_to_index()
    field_index.build_missing_indexes([segment])
    assert list(segment.field_indexes) == [query.filter[0].index_key]
    file.is_cached = True
    assert len(HITS_DECODER.decode(table.try_search(query, KEY_SPACE, 30_000).encoded_hits)) == 1


def test_merge_keeps_an_index_for_as_long_as_searches_use_it():
    table = build_table([{"a": row} for row in range(5000)])
    query = Query(bytes(8), 5, filter=compile_filter({"metadata.a": 7}))
    table.freeze_view().search(query, KEY_SPACE)
    field_index.select_rows(table._segments[0], query.filter)
    for index_count in (1, 0):
        table.delete(table.scan(KEY_SPACE, 1000).key_data, None)
        compact_table(table)
        [segment] = table._segments
        assert segment.live_count == len(segment.states)
        assert len(segment.field_indexes) == index_count
