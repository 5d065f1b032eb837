"""Scoped records beside the stored commands of protocol version 4."""

import itertools

import msgspec
import pytest

from tests.support.replica import (
    Group,
    build_deletion,
    build_registration,
    generate_rows,
)
from topicring.curve.interval import KEY_SPACE
from topicring.model.request_id import add_request_scope
from topicring.protocol.commands import StrictEviction, TimedWrite
from topicring.protocol.replica_messages import NO_PUBLISHER, RowOutcome
from topicring.protocol.request_records import group_records
from topicring.replica.state import history

ROWS = generate_rows(10)


def build_scoped_write(write, publisher="alice"):
    request_id = add_request_scope(write.request_id, publisher)
    return TimedWrite(msgspec.structs.replace(write, request_id=request_id), 0)


def transfer_records(source):
    target = Group()
    parts = list(
        source.state.history.capture().export_records(KEY_SPACE, None, history.MAX_RECORD_ROWS)
    )
    for records in group_records(parts, 1 << 20):
        target.state.history.import_records(records)
    return target, len(parts)


@pytest.mark.parametrize("step", [1, -1])
def test_copies_with_and_without_a_scope_are_one_request(step):
    group, registration = Group(), build_registration(1, ROWS)
    first, repeat = [registration, build_scoped_write(registration)][::step]
    group.apply_command(first)
    group.apply_command(build_deletion(2, ROWS))
    group.reload_snapshot()
    assert group.apply_command(repeat) == bytes(10)
    assert group.list_keys() == []


def test_long_record_of_version_4_replays_and_is_transferred_in_parts(monkeypatch):
    monkeypatch.setattr(history, "MAX_RECORD_ROWS", 3)
    monkeypatch.setattr("topicring.replica.state.range_state.MAX_RECORD_ROWS", 3)
    source = Group()
    for indices in ([0, 9], [2, 4, 6], range(10)):
        source.apply_command(build_registration(1, ROWS.take(indices)))
    target, part_count = transfer_records(source)
    assert (part_count, len(source.list_keys())) == (4, 10)
    records = [dict(side.state.history.capture().export_records()) for side in (source, target)]
    assert records[0] == records[1]


def test_history_above_the_hard_limit_keeps_retained_records(monkeypatch):
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    monkeypatch.setattr(history, "HARD_REQUEST_LIMIT", 1)
    group = Group()
    for issue_time_ms in (10, 20, 30):
        group.apply_command(build_scoped_write(build_registration(issue_time_ms, ROWS)))
    group.apply_command(StrictEviction(10))
    group.reload_snapshot()
    assert group.state.history.evicted_spans == ((10, 10),)
    assert group.state.history.get_usage(b"alice") == (2, 20)


@pytest.mark.parametrize("is_registration", [True, False])
def test_administrators_cancellation_reports_what_a_publisher_has_written(is_registration):
    build_write = build_registration if is_registration else build_deletion
    group, written = Group(), ROWS.take(range(4))
    cancellation = msgspec.structs.replace(
        build_deletion(1, ROWS, NO_PUBLISHER), cancels_registration=is_registration
    )
    first_outcomes = group.apply_command(build_scoped_write(build_write(1, written)))
    group.apply_command(build_scoped_write(cancellation, "bob"))  # It is no write.
    for _ in range(2):
        outcomes = group.apply_command(build_scoped_write(cancellation, None))
        assert list(outcomes) == [RowOutcome.CONFLICT] * 4 + [RowOutcome.ABSENT] * 6
        group.reload_snapshot()
    outcomes = group.apply_command(build_scoped_write(build_write(1, ROWS)))
    assert outcomes == first_outcomes + bytes([RowOutcome.CONFLICT] * 6)


@pytest.mark.parametrize("is_registration", [True, False])
def test_cancellations_in_any_order_report_the_writes_of_their_scope(is_registration):
    build_write = build_registration if is_registration else build_deletion
    cancellation = msgspec.structs.replace(
        build_deletion(1, ROWS, NO_PUBLISHER), cancels_registration=is_registration
    )
    for publishers in itertools.product(["alice", "bob", None], repeat=3):
        group = Group()
        group.apply_command(build_scoped_write(build_write(1, ROWS.take(range(4)))))
        for publisher in publishers:
            outcomes = group.apply_command(build_scoped_write(cancellation, publisher))
            other_outcome = RowOutcome.FORBIDDEN if is_registration else RowOutcome.ABSENT
            expected = other_outcome if publisher == "bob" else RowOutcome.CONFLICT
            assert list(outcomes) == [expected] * 4 + [RowOutcome.ABSENT] * 6, publishers
