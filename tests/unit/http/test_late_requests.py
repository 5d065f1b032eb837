"""Writes that wait in the socket while the event loop does not run, as in a paused process."""

import socket
import threading
import time

import pytest


@pytest.mark.parametrize("is_closed", [False, True])
def test_coordinator_learns_of_a_passed_deadline_and_a_closed_connection(
    server, monkeypatch, is_closed
):
    is_paused, may_resume, is_reported = (threading.Event() for _ in range(3))
    reports = []

    async def block_loop(*arguments):
        is_paused.set()
        may_resume.wait(60)
        return []

    async def report_write(batch, request_id, timeout, is_abandoned):
        reports.append((timeout < 0, is_abandoned()))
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
        may_resume.set()
        assert is_reported.wait(60)
    assert reports == [(not is_closed, is_closed)]
