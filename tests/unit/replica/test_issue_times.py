from unittest import mock

from topicring.replica import issue_times
from topicring.replica.commands import Write
from topicring.replica.history import RequestHistory


def build_request_key(number, kind):
    return number.to_bytes(6) + bytes(10) + kind


def register_key(history, number):
    history.record_outcomes(
        build_request_key(number, b"r"), number.to_bytes(48), b"\0", b"payload", 0
    )


def is_overtaken(index, history, number, issue_time):
    deletion = Write(build_request_key(issue_time, b"d"), number.to_bytes(48), 1, None)
    return index.find_overtaken_rows(deletion, history) == [True]


def test_each_record_is_read_once(monkeypatch):
    monkeypatch.setattr(issue_times, "GENERATION_SIZE", 8)
    index, history = issue_times.IssueTimeIndex(), RequestHistory()
    with mock.patch.object(issue_times, "split_record", wraps=issue_times.split_record) as spy:
        for number in range(1, 101):
            register_key(history, number)
            assert is_overtaken(index, history, max(number - 7, 1), 0)
            assert not is_overtaken(index, history, number, number)
    assert spy.call_count == 100


def test_unused_index_is_dropped_and_rebuilt(monkeypatch):
    monkeypatch.setattr(issue_times, "GENERATION_SIZE", 8)
    index, history = issue_times.IssueTimeIndex(), RequestHistory()
    assert not is_overtaken(index, history, 20, 0)
    for number in range(1, 21):
        register_key(history, number)
    assert history.on_record is None
    assert is_overtaken(index, history, 20, 0)
