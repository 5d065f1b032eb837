"""Which later requests keep a late write from taking effect."""

import pytest

from tests.support.replica import (
    MANIFEST,
    Group,
    build_deletion,
    build_registration,
    generate_rows,
)
from topicring.model.batch import build_batch
from topicring.protocol.replica_messages import NO_PUBLISHER, WriteCondition
from topicring.replica.state import record_run

ROWS = generate_rows(1)


@pytest.mark.parametrize("add_command", [Group.append_command, Group.apply_command])
@pytest.mark.parametrize(
    ("first", "late", "expected"),
    [
        (build_deletion(6, ROWS), build_registration(5, ROWS), True),
        (build_registration(6, ROWS), build_deletion(5, ROWS), True),
        (build_deletion(4, ROWS), build_registration(5, ROWS), False),
        (build_deletion(6, ROWS, NO_PUBLISHER), build_registration(5, ROWS), False),
    ],
)
def test_late_write_is_overtaken_by_a_pending_or_applied_one(add_command, first, late, expected):
    group = Group()
    add_command(group, first)
    assert is_row_overtaken(group, late) == expected


@pytest.mark.parametrize("add_command", [Group.append_command, Group.apply_command])
def test_deletion_by_another_publisher_overtakes_nothing(add_command):
    group, deletion, late = Group(), build_deletion(6, ROWS, "bob"), build_registration(5, ROWS)
    deletion.request_id += b"bob"
    late.request_id += b"alice"
    add_command(group, deletion)
    assert not is_row_overtaken(group, late)


def is_row_overtaken(group, command):
    return group.find_superseded_rows(command, WriteCondition(None, True)) == [True]


@pytest.mark.parametrize("max_part_count", [1, 8, 4096])
def test_every_later_record_counts_in_any_run(monkeypatch, max_part_count):
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", max_part_count)
    group, rows = Group(), generate_rows(101)
    for index in range(100):
        group.apply_command(build_registration(index + 1, rows.slice(index, index + 1)))
    for _ in range(2):
        is_superseded = group.find_superseded_rows(
            build_deletion(30, rows), WriteCondition(None, True)
        )
        assert is_superseded == [False] * 30 + [True] * 70 + [False]
        group.reload_snapshot()


@pytest.mark.parametrize("add_command", [Group.append_command, Group.apply_command])
def test_later_registration_overtakes_only_other_content(add_command):
    group, rows = Group(), build_batch(MANIFEST, "alice", ROWS.vectors, ["source-0"], [{"a": 1}])
    add_command(group, build_registration(6, ROWS))
    assert not is_row_overtaken(group, build_registration(5, ROWS))
    assert is_row_overtaken(group, build_registration(5, rows))
