"""A read waits for a pending write if and only if that write changes its answer."""

import math

import pytest

from tests.support.replica import (
    Group,
    build_deletion,
    build_registration,
    generate_rows,
    search_group,
)
from topicring.curve.interval import KEY_SPACE, Interval, increment_key
from topicring.protocol.replica_messages import ScanRequest, SearchRequest
from topicring.protocol.steps import Adopt
from topicring.replica.reads.freshness import may_change_count
from topicring.replica.reads.scans import scan_table

ROWS = generate_rows(400)
OTHER_ROWS = generate_rows(400, seed=1, publisher="bob")


def create_group(pending_command):
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    group.append_command(pending_command)
    return group


def scan_rows(group, interval, limit=1000, publisher=None, source=None):
    request = ScanRequest(interval, limit, publisher, source, 1.0)
    return scan_table(group.state, group.machine.pending.values(), request, interval)


@pytest.mark.parametrize("step", [2, 100])
def test_search_and_lookup_wait_only_for_the_deletion_of_a_result(step):
    group = create_group(build_deletion(2, ROWS.take(range(1, len(ROWS) - 1, step))))
    for row in range(len(ROWS)):
        is_deleted = row % step == 1 and row < len(ROWS) - 1
        key, vector = ROWS.get_key(row), ROWS.vectors[row].tobytes()
        request = SearchRequest(vector, 1, math.inf, KEY_SPACE.start, KEY_SPACE.end, 0, 0, 1.0)
        hits = search_group(group, request)
        assert (hits is None) == is_deleted
        assert (scan_rows(group, Interval(key, increment_key(key))) is None) == is_deleted


def test_listing_waits_only_for_a_registration_that_would_be_in_its_page():
    group = create_group(build_registration(2, OTHER_ROWS.slice(200, 400)))
    assert scan_rows(group, KEY_SPACE) is None
    assert scan_rows(group, KEY_SPACE, publisher="bob") is None
    assert scan_rows(group, KEY_SPACE, publisher="alice").end == KEY_SPACE.end
    assert scan_rows(group, KEY_SPACE, source="other").end == KEY_SPACE.end
    earlier_count = sum(ROWS.get_key(row) < OTHER_ROWS.get_key(200) for row in range(len(ROWS)))
    assert scan_rows(group, KEY_SPACE, earlier_count) is not None
    assert scan_rows(group, KEY_SPACE, earlier_count + 1) is None


def test_listing_of_a_source_waits_for_its_new_row():
    group = create_group(build_registration(2, generate_rows(1, seed=2)))
    assert scan_rows(group, KEY_SPACE, source="source-0") is None
    assert scan_rows(group, KEY_SPACE, source="source-1") is not None


def test_search_with_fewer_than_k_hits_waits_for_a_registration_beyond_its_last_hit():
    group = Group()
    group.apply_command(build_registration(1, ROWS.slice(0, 1)))
    group.append_command(build_registration(2, ROWS.slice(1, 2)))
    for k, is_waiting in [(1, False), (2, True)]:
        vector = ROWS.vectors[0].tobytes()
        request = SearchRequest(vector, k, math.inf, KEY_SPACE.start, KEY_SPACE.end, 0, 0, 1.0)
        hits = search_group(group, request)
        assert (hits is None) == is_waiting


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        (build_registration(2, ROWS), True),
        (build_registration(2, OTHER_ROWS), False),
        (build_deletion(2, ROWS), True),
        (build_deletion(2, ROWS, None), True),
        (build_deletion(2, ROWS, "bob"), False),
        (Adopt(1), True),
    ],
)
def test_count_of_a_publisher_waits_for_commands_that_may_change_it(command, expected):
    assert may_change_count(create_group(command).machine.pending.values(), "alice") == expected
