"""The leader's check of an overdue write costs no more while other writes are pending."""

from unittest import mock

from tests.support.open_bugs import mark_open_bug
from tests.support.replica import Group, build_registration, generate_rows
from topicring.protocol.replica_messages import WriteCondition
from topicring.replica.state.record_run import RecordRun


def count_indexed_requests(write_count):
    """Check and append `write_count` overdue batches, of which none commits."""
    group, add_part = Group(), RecordRun.add_part
    with mock.patch.object(RecordRun, "add_part", autospec=True, side_effect=add_part) as spy:
        for seed in range(write_count):
            registration = build_registration(seed + 1, generate_rows(10, seed))
            assert not any(group.find_superseded_rows(registration, WriteCondition(None, True)))
            group.append_command(registration)
    return spy.call_count


@mark_open_bug("10.226: each check indexes all overlapping pending writes again")
def test_checks_of_overdue_writes_take_linear_work():
    assert count_indexed_requests(200) <= 2 * 200, "open bug"
