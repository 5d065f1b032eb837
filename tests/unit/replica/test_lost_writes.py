"""An id that a recovery may have lost must not overwrite a write from after the recovery."""

import pytest

from tests.support.replica import (
    Group,
    build_deletion,
    build_registration,
    generate_rows,
)
from topicring.model.errors import RequestExpiredError
from topicring.replica.state.history import RETENTION_MS

RECOVERY_MS, MAX_LEAD_MS = 10**9, 60_000
ROWS = generate_rows(1)
RETRY = build_registration(RECOVERY_MS + 5000, ROWS)


@pytest.fixture
def group():
    group = Group()
    group.state.history.raise_floor(RECOVERY_MS.to_bytes(6))
    return group


def is_retry_refused(group, elapsed_ms=10_000):
    try:
        assert group.find_superseded_rows(RETRY, now_ms=RECOVERY_MS + elapsed_ms) == [False]
    except RequestExpiredError:
        return True
    return False


@pytest.mark.parametrize("add_command", [Group.append_command, Group.apply_command])
@pytest.mark.parametrize(
    ("command", "expected"),
    [
        pytest.param(build_deletion(RECOVERY_MS + 1000, ROWS), True, id="deletion"),
        pytest.param(build_deletion(RECOVERY_MS - 1000, ROWS), False, id="expired deletion"),
        pytest.param(build_registration(RECOVERY_MS + 1000, ROWS), False, id="equal row"),
        pytest.param(RETRY, False, id="first attempt"),
    ],
)
def test_only_a_different_write_refuses_the_retry(group, add_command, command, expected):
    add_command(group, command)
    assert is_retry_refused(group) == expected


def test_pending_guard_does_not_refuse_the_retry(group):
    group.append_command(build_deletion(RECOVERY_MS + 1000, ROWS, "#attempt"))
    assert not is_retry_refused(group)


def test_retry_is_refused_if_a_later_record_was_evicted(group):
    group.state.history.add_evicted_spans([(RECOVERY_MS + 1, RECOVERY_MS + 2)])
    assert is_retry_refused(group)


def test_only_a_recorded_retry_is_accepted_after_the_retention(group):
    elapsed_ms = MAX_LEAD_MS + RETENTION_MS + 1000
    assert is_retry_refused(group, elapsed_ms)
    group.apply_command(RETRY)
    assert not is_retry_refused(group, elapsed_ms)


def test_deletion_after_an_equal_row_refuses_the_retry(group):
    group.apply_command(build_registration(RECOVERY_MS + 1000, ROWS))
    group.apply_command(build_deletion(RECOVERY_MS + 2000, ROWS))
    assert is_retry_refused(group)


def test_corrected_floor_admits_no_earlier_id_once_the_recovery_time_has_passed(group):
    group.state.history.raise_floor((RECOVERY_MS + 8000).to_bytes(6))
    group.state.history.lower_floor(RECOVERY_MS.to_bytes(6))
    assert not is_retry_refused(group, 6000)
    assert is_retry_refused(group, 9000)
