import pytest

from tests.support.replica import MANIFEST, generate_rows, list_keys
from topicring.balancing.actions import Cut
from topicring.balancing.cuts import find_edge
from topicring.curve.interval import KEY_SPACE, KEY_SPACE_START, Interval, increment_key
from topicring.index.table import DescriptorTable

ROWS = generate_rows(1000)


@pytest.fixture
def table():
    table = DescriptorTable(MANIFEST)
    table.upsert(ROWS)
    return table


@pytest.mark.parametrize("side", ["low", "high"])
def test_edge_holds_requested_share_of_rows_and_has_short_boundary(table, side):
    edge = find_edge(Cut(side, 0.2, 0.3, "rows"), KEY_SPACE, table, [])
    assert 200 <= table.count_rows(edge) <= 300
    assert len((edge.end if side == "low" else edge.start).rstrip(b"\0")) == 1


def test_edge_holds_requested_share_of_writes(table):
    written_keys = list_keys(ROWS)[100:200]
    edge = find_edge(Cut("high", 0.45, 0.55, "writes"), KEY_SPACE, table, written_keys)
    assert 45 <= sum(key in edge for key in written_keys) <= 55


def test_empty_range_is_cut_in_key_space():
    cut, table = Cut("low", 0.4, 0.6, "rows"), DescriptorTable(MANIFEST)
    assert find_edge(cut, KEY_SPACE, table, []).end.rstrip(b"\0") == b"\x80"
    assert (
        find_edge(cut, Interval(KEY_SPACE_START, increment_key(KEY_SPACE_START)), table, []) is None
    )
