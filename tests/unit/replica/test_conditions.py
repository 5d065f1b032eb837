"""A deletion by source spares the keys that an entry after its listing may have changed."""

import pytest

from tests.support.replica import GROUP_ID, Group, build_deletion, build_registration, generate_rows
from topicring.protocol.replica_messages import LogPosition, WriteCondition
from topicring.protocol.steps import Adopt
from topicring.replica.state import history, record_run

ROWS = generate_rows(3)


def create_guard(index, issue_time_ms=1):
    return build_deletion(issue_time_ms, ROWS.slice(index, index + 1), "#attempt")


def create_registration(index):
    return build_registration(1, ROWS.slice(index, index + 1))


def find_changed_rows(group, read_index, group_id=GROUP_ID):
    condition = WriteCondition(LogPosition(group_id, read_index), False)
    return group.find_superseded_rows(build_deletion(10**9, ROWS), condition)


@pytest.mark.parametrize("create_change", [create_guard, create_registration])
def test_applied_and_pending_entries_after_the_read_count(create_change):
    group = Group()  # Its first entry has index 2.
    group.apply_command(create_change(0))
    group.apply_command(create_change(1))
    assert find_changed_rows(group, 2) == [False, True, False]
    group.append_command(create_change(2))
    assert find_changed_rows(group, 3) == [False, False, True]


def test_every_key_counts_as_changed_before_the_known_entries(monkeypatch):
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", 1)
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    group = Group()
    assert all(find_changed_rows(group, 1))
    for index in (2, 3):
        group.apply_command(create_guard(0, index * history.RETENTION_MS))
        assert all(find_changed_rows(group, index - 2))
        assert find_changed_rows(group, index - 1) == [True, False, False]
    group.apply_command(Adopt(1))
    assert all(find_changed_rows(group, 3)) and not any(find_changed_rows(group, 4))
    assert all(find_changed_rows(group, 4, GROUP_ID + 1))


def test_indices_of_another_log_do_not_count():
    source, target = Group(), Group()
    for issue_time_ms in range(1, 9):
        source.apply_command(create_guard(0, issue_time_ms))
    target.machine.install_state(source.state)
    target.apply_command(create_guard(1))
    assert find_changed_rows(target, 1) == [False, True, False]
