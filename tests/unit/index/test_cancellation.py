import pytest

from tests.support.tables import build_table
from topicring.curve.interval import KEY_SPACE
from topicring.index import field_index, view
from topicring.model.filters import compile_filter
from topicring.model.query import Query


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
