"""Writes that wait in the socket while the event loop does not run, as in a paused process."""

import asyncio
import socket
import threading
import time
from unittest import mock

import pytest

from topicring.server.http.tcp_state import StallClock


@pytest.mark.parametrize(
    ("is_closed", "later_input"),
    [
        (False, b""),
        (True, b""),
        (False, b"GET /livez HTTP/1.1\r\nHost: test\r\n\r\n"),
        (False, b"G"),
        (False, b"\r\n"),
    ],
)
def test_coordinator_learns_of_a_passed_deadline_and_a_closed_connection(
    server, monkeypatch, is_closed, later_input
):
    is_paused, may_resume, is_reported = (threading.Event() for _ in range(3))
    reports = []

    async def block_loop(*arguments):
        is_paused.set()
        may_resume.wait(60)
        return []

    async def report_write(batch, request_id, timeout, is_abandoned, full_timeout, token):
        reports.append((timeout < 0, is_abandoned(), full_timeout))
        is_reported.set()
        return [0]

    monkeypatch.setattr(server.coordinator, "get_descriptor", block_loop)
    monkeypatch.setattr(server.coordinator, "register", report_write)
    body, address = '{"vector":[0,0,0],"source":"s"}', ("127.0.0.1", server.port)
    with socket.create_connection(address) as writer, socket.create_connection(address) as reader:
        writer.sendall(b"GET /livez HTTP/1.1\r\nHost: test\r\n\r\n")
        writer.recv(1000)
        reader.sendall(b"GET /v1/descriptors/%b HTTP/1.1\r\nHost: test\r\n\r\n" % (b"0" * 96))
        assert is_paused.wait(60)
        writer.sendall(
            f"POST /v1/descriptors?timeout_ms={300_000 if is_closed else 50} HTTP/1.1\r\n"
            f"Host: test\r\nAuthorization: Bearer {server.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        if is_closed:
            writer.close()
        time.sleep(0.1)
        if later_input:
            time.sleep(0.3)
            writer.sendall(later_input)
        may_resume.set()
        assert is_reported.wait(60)
    assert reports == [(not is_closed, is_closed, 300 if is_closed else 0.05)]


def test_deadline_of_a_pipelined_write_counts_from_its_arrival(server, monkeypatch):
    is_started, may_finish, timeouts = threading.Event(), threading.Event(), []

    async def delete_slowly(keys, publisher, request_id, timeout, *arguments):
        timeouts.append(timeout)
        is_started.set()
        await asyncio.to_thread(may_finish.wait, 60)
        return [0]

    def receive_responses(count):
        data = b""
        while data.count(b'"deleted"') < count:
            data += writer.recv(1000)

    monkeypatch.setattr(server.coordinator, "delete", delete_slowly)
    request = (
        f"DELETE /v1/descriptors/{'0' * 96}?timeout_ms=100 HTTP/1.1\r\n"
        f"Host: test\r\nAuthorization: Bearer {server.token}\r\n\r\n"
    ).encode()
    with socket.create_connection(("127.0.0.1", server.port)) as writer:
        writer.sendall(2 * request)
        assert is_started.wait(60)
        time.sleep(0.15)
        writer.sendall(request)
        may_finish.set()
        receive_responses(3)
    assert timeouts[1] < 0


@pytest.mark.parametrize(
    ("body_end", "later_input", "is_exact"),
    [("", "", True), ("\n", "", True), ("\r\n", "", True), ("", "\n", False), ("\n", "\n", False)],
)
def test_only_a_write_with_later_input_needs_the_ticks(
    server, monkeypatch, body_end, later_input, is_exact
):
    timeouts = []

    async def record_timeout(batch, request_id, timeout, *arguments):
        timeouts.append(timeout)
        return [0]

    monkeypatch.setattr(server.coordinator, "register", record_timeout)
    monkeypatch.setattr(StallClock, "get_input_time", lambda _: time.monotonic() - 200)
    body = '{"vector":[0,0,0],"source":"s"}' + body_end
    with socket.create_connection(("127.0.0.1", server.port)) as writer:
        writer.sendall(
            "POST /v1/descriptors?timeout_ms=300000 HTTP/1.1\r\n"
            f"Host: test\r\nAuthorization: Bearer {server.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}{later_input}".encode()
        )
        writer.recv(1000)
    assert (timeouts[0] > 200) == is_exact


def test_age_of_a_request_includes_a_suspend_of_the_host(monkeypatch):
    loop, read_clock = mock.Mock(**{"time.return_value": 100.0}), time.clock_gettime
    clock = StallClock(loop)
    assert clock.add_suspend_duration(0.5) == 0.5
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: read_clock(clock_id) + 3600)
    assert clock.add_suspend_duration(0.5) == pytest.approx(3600, abs=60)
    loop.time.return_value = 102.0
    assert clock.add_suspend_duration(0.5) == 0.5  # It arrived after the suspend.
    assert clock.add_suspend_duration(3.0) == pytest.approx(3600, abs=60)
