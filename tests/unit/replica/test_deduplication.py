import random

import pytest

from tests.support.replica import (
    DAY_MS,
    MANIFEST,
    ROWS,
    Group,
    build_deletion,
    build_registration,
    build_request_id,
    generate_rows,
    list_keys,
)
from topicring.model.batch import build_batch
from topicring.protocol.replica_messages import NO_PUBLISHER, Deletion, RowOutcome
from topicring.replica.state import history
from topicring.replica.state.range_state import WriteRejection


def test_delayed_registration_does_not_undo_deletion():
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    group.apply_command(build_deletion(2, ROWS.slice(0, 2)))
    group.reload_snapshot()
    assert group.apply_command(build_registration(1, ROWS)) == bytes(6)
    assert group.list_keys() == list_keys(ROWS)[2:]


def test_delayed_deletion_repeats_its_outcomes_and_keeps_later_registration():
    group = Group()
    group.apply_command(build_registration(1, ROWS.slice(0, 1)))
    deletion = build_deletion(2, ROWS.slice(0, 2))
    expected = bytes([RowOutcome.APPLIED, RowOutcome.ABSENT])
    assert group.apply_command(deletion) == expected
    group.apply_command(build_registration(3, ROWS))
    assert group.apply_command(deletion) == expected
    assert group.list_keys() == list_keys(ROWS)


def test_request_is_deduplicated_per_descriptor():
    group = Group()
    group.apply_command(build_registration(1, ROWS.slice(2, 4)))
    group.apply_command(build_deletion(2, ROWS))
    group.apply_command(build_registration(1, ROWS))
    assert group.list_keys() == list_keys(ROWS.take([0, 1, 4, 5]))


def test_one_request_id_can_register_and_delete():
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    group.apply_command(build_deletion(1, ROWS))
    assert group.list_keys() == []


def test_only_publisher_or_administrator_deletes():
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    assert group.apply_command(build_deletion(2, ROWS, "bob")) == bytes([RowOutcome.FORBIDDEN] * 6)
    assert group.apply_command(build_deletion(3, ROWS, None)) == bytes([RowOutcome.APPLIED] * 6)


def test_evicted_request_is_refused_and_retained_request_is_not_evicted(monkeypatch):
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    group.apply_command(build_deletion(history.RETENTION_MS, ROWS))
    assert group.apply_command(build_registration(1, ROWS)) == bytes(6)
    group.apply_command(build_deletion(history.RETENTION_MS + 1, ROWS))
    group.reload_snapshot()
    assert group.apply_command(build_registration(1, ROWS)) is WriteRejection.EXPIRED
    assert group.list_keys() == []


def test_hard_limit_evicts_lowest_issue_time_first(monkeypatch):
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    monkeypatch.setattr(history, "HARD_REQUEST_LIMIT", 2)
    group = Group()
    for issue_time_ms in (30, 10, 20):
        group.apply_command(build_registration(issue_time_ms, ROWS))
    assert group.apply_command(build_registration(10, ROWS)) is WriteRejection.EXPIRED
    assert group.apply_command(build_registration(20, ROWS)) == bytes(6)


def test_evicting_requests_from_a_fast_clock_does_not_refuse_current_ones(monkeypatch):
    monkeypatch.setattr(history, "SOFT_REQUEST_LIMIT", 1)
    group = Group()
    skewed_times_ms = [DAY_MS + step * 2 * history.RETENTION_MS for step in range(50)]
    for issue_time_ms in (1, *skewed_times_ms):
        group.apply_command(build_deletion(issue_time_ms, ROWS))
    group.reload_snapshot()
    assert group.apply_command(build_registration(DAY_MS // 2, ROWS)) == bytes(6)
    for issue_time_ms in (1, *skewed_times_ms[:-1]):
        assert group.apply_command(build_deletion(issue_time_ms, ROWS)) is WriteRejection.EXPIRED
    assert group.list_keys() == list_keys(ROWS)


def test_evicted_spans_are_bounded_and_cover_every_added_time():
    rng, requests, times_ms = random.Random(0), history.RequestHistory(), []
    for _ in range(200):
        first = rng.randrange(100 * DAY_MS)
        last = first + rng.choice([0, 1000, DAY_MS])
        requests.add_evicted_spans([(first, last)])
        times_ms += [first, (first + last) // 2, last]
    assert len(requests.evicted_spans) == history.MAX_EVICTED_SPANS
    assert all(
        requests.is_expired(time_ms.to_bytes(history.ISSUE_TIME_BYTES)) for time_ms in times_ms
    )


def build_titled_rows(*titles):
    """Return the first rows of ROWS, each with a title in its metadata."""
    originals = generate_rows(6).vectors[: len(titles)]
    rows = build_batch(
        MANIFEST, "alice", originals, ["s"] * len(titles), [{"t": t} for t in titles]
    )
    assert list_keys(rows) == sorted(list_keys(rows))
    return rows


def test_reused_request_id_conflicts_only_in_the_rows_that_differ():
    group = Group()
    group.apply_command(build_registration(1, build_titled_rows("a", "b")))
    group.reload_snapshot()
    outcomes = group.apply_command(build_registration(1, build_titled_rows("a", "other", "c")))
    assert list(outcomes) == [RowOutcome.APPLIED, RowOutcome.CONFLICT, RowOutcome.APPLIED]
    expected = build_titled_rows("a", "b", "c")
    assert group.state.table.select_keys(expected.key_data).read_batch() == expected
    assert group.apply_command(build_registration(1, expected.slice(1, 2))) == bytes(1)


def test_request_id_reused_by_another_publisher_conflicts():
    group = Group()
    group.apply_command(build_registration(1, ROWS))
    group.apply_command(build_deletion(2, ROWS, "bob"))
    assert group.apply_command(build_deletion(2, ROWS)) == bytes([RowOutcome.CONFLICT] * 6)


@pytest.mark.parametrize("row_count", [1, 6])
def test_record_without_digests_still_deduplicates(row_count):
    group, rows = Group(), ROWS.slice(0, row_count)
    record = b"".join(key + b"\0" for key in list_keys(rows))
    group.state.history.import_records({build_request_id(1) + b"r": record})
    group.reload_snapshot()
    assert group.apply_command(build_registration(1, ROWS)) == bytes(6)
    assert group.list_keys() == list_keys(ROWS)[row_count:]


def test_row_limits_evict_as_the_byte_limits_of_version_1_did():
    assert (history.SOFT_ROW_LIMIT, history.HARD_ROW_LIMIT) == ((1 << 20) // 49, (128 << 20) // 49)


@pytest.mark.parametrize("is_registration", [False, True])
def test_cancellation_changes_no_row_and_refuses_a_late_copy(is_registration):
    group = Group()
    group.apply_command(build_registration(1, ROWS.slice(0, 3)))
    group.apply_command(Deletion(build_request_id(2), ROWS.key_data, NO_PUBLISHER, is_registration))
    late_copy = (build_registration if is_registration else build_deletion)(2, ROWS)
    assert group.apply_command(late_copy) == bytes([RowOutcome.CONFLICT] * 6)
    assert group.list_keys() == list_keys(ROWS)[:3]
