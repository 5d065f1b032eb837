"""No anonymous client can take more than a bounded part of one iteration of the event loop."""

import asyncio
import collections
import contextlib
import socket
import struct
import threading

import pytest

from topicring.model.api import MAX_BODY_BYTES
from topicring.server.http import connections, pacing
from topicring.server.http.parsing import RequestParser
from topicring.server.metrics import Metrics

CHUNKED_HEAD = b"POST /v1/descriptors HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n"
FINAL_REQUEST = b"GET /livez HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"


def count_calls_per_iteration(monkeypatch, owner, name):
    counts, function, iterations = collections.Counter(), getattr(owner, name), []

    def count_call(*arguments):
        if not counts[len(iterations)]:
            asyncio.get_running_loop().call_soon(iterations.append, None)
        counts[len(iterations)] += 1
        return function(*arguments)

    monkeypatch.setattr(owner, name, count_call)
    return counts


def exchange_bytes(server, data, connection_count=1):
    """Send `data` on each connection, and return all that each one receives."""
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_connection(("127.0.0.1", server.port), 60))
            for _ in range(connection_count)
        ]
        for client_socket in sockets:
            client_socket.sendall(data)
        return [
            stack.enter_context(client_socket.makefile("rb")).read() for client_socket in sockets
        ]


def test_inspection_requests_run_one_at_a_time(server, monkeypatch):
    counts = count_calls_per_iteration(monkeypatch, Metrics, "render_text")
    responses = exchange_bytes(server, FINAL_REQUEST.replace(b"livez", b"metrics"), 32)
    assert all(response.startswith(b"HTTP/1.1 200") for response in responses)
    assert max(counts.values()) == 1


@pytest.mark.parametrize(
    ("callback", "body"),
    [
        ("on_body", b"1\r\n \r\n" * 50_000 + b"0\r\n\r\n"),
        ("on_header", b"0\r\n" + b"a: b\r\n" * 50_000 + b"\r\n"),
    ],
    ids=["chunks", "trailers"],
)
def test_small_parts_are_parsed_over_many_iterations(server, monkeypatch, callback, body):
    counts = count_calls_per_iteration(monkeypatch, RequestParser, callback)
    [response] = exchange_bytes(server, CHUNKED_HEAD + body + FINAL_REQUEST)
    assert response.endswith(b'"live"}')
    assert max(counts.values()) <= 3 * connections.PARSE_SLICE_BYTES // 6


def test_refused_body_is_discarded_only_up_to_a_limit(server):
    byte_count = 3 * MAX_BODY_BYTES
    body = b"%x\r\n%b\r\n0\r\n\r\n" % (byte_count, bytes(byte_count))
    [response] = exchange_bytes(server, CHUNKED_HEAD + body + FINAL_REQUEST)
    assert response.startswith(b"HTTP/1.1 401")
    assert response.count(b"HTTP/1.1") == 1


@pytest.mark.parametrize("is_reset", [False, True], ids=["connection_limit", "reset"])
def test_queued_inspection_requests_end_with_their_connections(server, monkeypatch, is_reset):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS", 4)
    monkeypatch.setattr(pacing, "_DELAY_FACTOR", 1e12)
    monkeypatch.setattr(pacing, "_MAX_DELAY", 3600.0)
    monkeypatch.setattr(pacing.time, "thread_time", pacing.time.perf_counter)
    run_call = pacing.OperationPacer.run_call
    started_calls, ended_calls = threading.Semaphore(0), threading.Semaphore(0)

    async def track_call(*arguments):
        started_calls.release()
        try:
            return await run_call(*arguments)
        finally:
            ended_calls.release()

    request = FINAL_REQUEST.replace(b"livez", b"metrics")
    exchange_bytes(server, request)
    monkeypatch.setattr(pacing.OperationPacer, "run_call", track_call)
    monkeypatch.setattr("topicring.server.http.server.SHUTDOWN_TIMEOUT", 0.01)
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", server.port), 60))
            client.sendall(request)
            assert started_calls.acquire(timeout=30)
        if is_reset:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            client.close()
        else:
            assert exchange_bytes(server, FINAL_REQUEST)[0].startswith(b"HTTP/1.1 200")
            assert ended_calls.acquire(timeout=30)
        assert ended_calls.acquire(timeout=30)
