"""The replay of a log whose checkpoint has damaged deduplication records."""

import pytest
from msgspec.structs import replace

from tests.support.replica import (
    MANIFEST,
    Group,
    build_deletion,
    build_registration,
    generate_rows,
    list_keys,
)
from topicring.curve.interval import KEY_SPACE
from topicring.protocol.commands import decode_write
from topicring.recovery.replay import LogReplay
from topicring.replica.state import record_run
from topicring.replica.state.range_state import WriteRejection
from topicring.replica.state.snapshot import RangeCapture, open_state
from topicring.storage.errors import CorruptDataError
from topicring.storage.files import MemoryFileStore

ROWS = [generate_rows(3, seed) for seed in range(5)]
DELETION = build_deletion(1010, ROWS[0])


@pytest.fixture
def content(monkeypatch):
    """A checkpoint with 2 blocks in one file. The damaged first one has the record of DELETION."""
    monkeypatch.setattr(record_run, "MAX_PART_COUNT", 2)
    group = Group()
    group.apply_command(DELETION)
    for index, rows in enumerate(ROWS[:4]):
        group.apply_command(build_registration(1000 + index, rows))
    content = RangeCapture(group.state).persist(MemoryFileStore())
    content.files[0].data[0] ^= 1
    return content


def replay_messages(content, *messages, last_issue_time_ms=0):
    replay = LogReplay(MANIFEST, content)
    for index, message in enumerate(messages, 10):
        write = decode_write(message, MANIFEST.dimensions)
        replay.apply_command(replace(write, last_issue_time_ms=last_issue_time_ms), index)
    return replay.finish()


def list_stored_keys(state):
    return list_keys(state.table.scan(KEY_SPACE, 100))


def list_expected_keys(row_sets):
    return sorted(key for rows in row_sets for key in list_keys(rows))


def test_member_cannot_open_the_checkpoint(content):
    with pytest.raises(CorruptDataError):
        open_state(MANIFEST, content, None)


def test_duplicate_is_omitted_and_a_new_write_of_the_same_period_is_applied(content):
    state = replay_messages(content, DELETION, build_registration(1005, ROWS[4]))
    assert list_stored_keys(state) == list_expected_keys(ROWS)


def test_write_that_an_eviction_may_have_expired_is_omitted(content):
    state = replay_messages(content, build_registration(500, ROWS[4]), last_issue_time_ms=500)
    assert list_stored_keys(state) == list_expected_keys(ROWS[:4])


def test_result_refuses_the_lost_requests_and_needs_no_file_of_records(content):
    state = replay_messages(content)
    assert (
        state.apply_write(decode_write(DELETION, MANIFEST.dimensions), 20) is WriteRejection.EXPIRED
    )
    assert state.history.request_count == 3
    assert not state.history.list_files()
