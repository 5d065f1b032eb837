"""Which later requests keep a late write from taking effect."""

import pytest

from tests.support.replica import (
    MANIFEST,
    Group,
    build_deletion,
    build_registration,
    generate_rows,
)
from topicring.protocol.commands import decode_write
from topicring.protocol.replica_messages import NO_PUBLISHER
from topicring.replica.state.conditions import find_overtaken_rows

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
    write, machine = decode_write(command, MANIFEST.dimensions), group.machine
    return find_overtaken_rows(write, machine.issue_times, group.state.history, machine.pending)[0]
