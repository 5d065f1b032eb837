import asyncio
from unittest import mock

import pytest

from topicring.protocol.commands import Write
from topicring.replica.state import issue_times
from topicring.replica.state.history import RequestHistory


def build_request_key(number, kind):
    return number.to_bytes(6) + bytes(10) + kind


def register_key(history, number, scope=b""):
    history.record_outcomes(
        build_request_key(number, b"r") + scope, number.to_bytes(48), b"\0", b"payload", 0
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


async def test_scan_covers_omitted_records_and_those_added_meanwhile(monkeypatch):
    monkeypatch.setattr(issue_times, "GENERATION_SIZE", 8)
    monkeypatch.setattr(issue_times, "SLICE_RECORD_COUNT", 8)
    index, history = issue_times.IssueTimeIndex(), RequestHistory()
    for number in range(1, 41):
        register_key(history, number)
    keys = b"".join(number.to_bytes(48) for number in (2, 5, 45, 999))
    deletion = Write(build_request_key(3, b"d"), keys, 4, None)
    assert index.needs_scan(deletion, history)
    assert not index.needs_scan(Write(build_request_key(35, b"d"), keys, 4, None), history)
    scan = asyncio.ensure_future(index.scan_records(deletion, history))
    await asyncio.sleep(0)
    assert not scan.done()
    for number in range(41, 101):
        register_key(history, number)
    assert await scan == [False, True, True, False]
    assert index.needs_scan(Write(build_request_key(70, b"d"), keys, 4, None), history)


def build_scoped_deletion(scope):
    return Write(build_request_key(0, b"d") + scope, bytes(48), 1, None)


@pytest.mark.parametrize("is_built_first", [False, True])
def test_records_of_another_publisher_need_no_scan(monkeypatch, is_built_first):
    monkeypatch.setattr(issue_times, "GENERATION_SIZE", 8)
    index, history = issue_times.IssueTimeIndex(), RequestHistory()
    for number in range(1, 41):
        if is_built_first:
            assert not index.needs_scan(build_scoped_deletion(b"other"), history)
        register_key(history, number, b"lab")
    for scope, expected in [(b"other", False), (b"lab", True), (b"", True)]:
        assert index.needs_scan(build_scoped_deletion(scope), history) == expected


async def test_scans_of_publishers_alternate(monkeypatch):
    monkeypatch.setattr(issue_times, "SLICE_RECORD_COUNT", 1)
    index, history, scopes = issue_times.IssueTimeIndex(), RequestHistory(), []
    for number in range(1, 4):
        register_key(history, number)

    async def run_scan(scope):
        await index.scan_records(build_scoped_deletion(scope), history)
        scopes.append(scope)

    await asyncio.gather(*map(run_scan, [b"lab"] * 4 + [b"other"]))
    assert scopes.index(b"other") == 1
