"""The leader's check of an overdue write costs no more while other writes are pending."""

from unittest import mock

from tests.support.replica import Group, build_registration, generate_rows
from topicring.protocol.commands import encode_command
from topicring.protocol.raft_state import Entry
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


def test_checks_of_overdue_writes_take_linear_work():
    assert count_indexed_requests(200) <= 2 * 200


def test_index_of_pending_keys_follows_the_log():
    group, rows = Group(), generate_rows(10)
    machine, first_key = group.machine, rows.get_key(0)

    def find_indices():
        return [index for index, _ in machine.pending_keys.find_writes(first_key)]

    entries = [group.append_command(build_registration(number, rows)) for number in (1, 2, 3)]
    assert find_indices() == [entry.index for entry in entries]
    machine.apply_entry(entries[0])
    assert find_indices() == [entries[1].index, entries[2].index]
    other_command = encode_command(build_registration(4, generate_rows(10, seed=1)))
    machine.track_entries([Entry(entries[2].index, 2, other_command)])  # Of another leader.
    assert find_indices() == [entries[1].index]
    machine.apply_entry(entries[1])
    assert find_indices() == []
