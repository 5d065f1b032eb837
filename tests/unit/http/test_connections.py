"""Slow, stalled and malformed clients."""

import asyncio
import contextlib
import http.client
import json
import re
import socket
import threading

import pytest

from tests.unit.http.test_operations import register_rows
from topicring.coordinator.admission import Admission
from topicring.model.api import MAX_BODY_BYTES
from topicring.model.errors import OverloadedError
from topicring.server.http import bodies, connections
from topicring.server.http.messages import Response

CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"


@pytest.fixture
def open_socket(server):
    with contextlib.ExitStack() as stack:

        def connect_and_send(data=b""):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", server.port), 60))
            client.sendall(data)
            return client

        yield connect_and_send


def build_upload_headers(server, byte_count):
    return (
        f"POST /v1/descriptors/batch HTTP/1.1\r\nHost: test\r\nContent-Length: {byte_count}\r\n"
        f"Authorization: Bearer {server.token}\r\nExpect: 100-continue\r\n\r\n"
    ).encode()


def start_upload(server, open_socket, byte_count):
    client = open_socket(build_upload_headers(server, byte_count))
    assert client.recv(len(CONTINUE)) == CONTINUE
    return client


def read_error(client):
    with http.client.HTTPResponse(client) as response:
        response.begin()
        return response.status, json.load(response)["error"]["code"]


def is_disconnected(client):
    try:
        return client.recv(1) == b""
    except ConnectionResetError:
        return True


@pytest.mark.parametrize(
    "data",
    [
        b"nonsense\r\n\r\n",
        b"POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
        b"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
        b"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        b"POST /v1/query HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nnonsense\r\n",
        b"CONNECT data.test:443 HTTP/1.1\r\n\r\n",
    ],
)
def test_malformed_http_gets_a_json_error(open_socket, data):
    assert read_error(open_socket(data)) == (400, "invalid_request")


def test_overload_is_refused_before_the_body_and_spares_inspection(
    server, open_socket, monkeypatch
):
    def refuse_request(self, body_bytes, is_read=False):
        raise OverloadedError("full")

    monkeypatch.setattr(Admission, "admit", refuse_request)
    assert read_error(open_socket(build_upload_headers(server, 1000))) == (429, "overloaded")
    assert server.send_request("POST", "/v1/query", {}).status == 429
    for path in ("/livez", "/readyz", "/metrics", "/v1/status", "/v1/ring"):
        assert server.send_request("GET", path).status == 200


def test_stalled_uploads_hold_no_admission(server, open_socket):
    for _ in range(20):
        start_upload(server, open_socket, MAX_BODY_BYTES)
    assert register_rows(server, 2000).status == 200


def test_stalled_upload_times_out(server, open_socket, monkeypatch):
    monkeypatch.setattr(connections, "STALL_TIMEOUT", 0.05)
    assert read_error(start_upload(server, open_socket, 1000)) == (400, "invalid_request")


@pytest.mark.parametrize(("min_eviction_age", "expected_status"), [(0, 200), (600, 429)])
def test_full_budget_evicts_only_old_transfers(
    server, open_socket, monkeypatch, min_eviction_age, expected_status
):
    is_full = threading.Event()
    reserve_bytes = bodies.TransferBudget.reserve_bytes

    def observe_reservation(budget, transfer, byte_count):
        if byte_count == 2_000_000:
            is_full.set()
        return reserve_bytes(budget, transfer, byte_count)

    monkeypatch.setattr(bodies.TransferBudget, "reserve_bytes", observe_reservation)
    monkeypatch.setattr(bodies, "MAX_TRANSFER_BYTES", 2_000_000)
    monkeypatch.setattr(bodies, "MIN_EVICTION_AGE", min_eviction_age)
    stalled = start_upload(server, open_socket, 2_000_001)
    stalled.sendall(b" " * 2_000_000)
    assert is_full.wait(60)
    assert server.send_request("POST", "/v1/query", {"vector": [0, 0, 0]}).status == 200
    # Too large to arrive with its headers, in which case there would be no transfer to refuse.
    body = {"descriptors": [{"vector": [0, 0, 0], "source": "s" * 2000}] * 900}
    assert server.send_request("POST", "/v1/descriptors/batch", body).status == expected_status
    if expected_status == 200:
        assert is_disconnected(stalled)
    else:
        assert server.coordinator.rows == {}


def test_client_that_never_reads_is_disconnected(server, open_socket, monkeypatch):
    register_rows(server, 3000)
    is_aborted = threading.Event()
    abort = connections.Connection.abort
    monkeypatch.setattr(
        connections.Connection, "abort", lambda self: (abort(self), is_aborted.set())
    )
    monkeypatch.setattr(connections, "STALL_TIMEOUT", 0.05)
    open_socket(b"GET /v1/descriptors?limit=3000 HTTP/1.1\r\nHost: test\r\n\r\n" * 200)
    assert is_aborted.wait(60)
    assert server.send_request("GET", "/v1/descriptors").status == 200


def test_connection_limit_closes_the_least_recently_used(open_socket, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS", 2)
    request = b"GET /absent HTTP/1.1\r\nHost: test\r\n\r\n"
    active, idle = open_socket(), open_socket()
    for client in (idle, active):
        client.sendall(request)
        read_error(client)
    assert read_error(open_socket(request)) == (404, "not_found")
    assert is_disconnected(idle)
    active.sendall(request)
    assert read_error(active) == (404, "not_found")


def read_until_closed(client):
    return b"".join(iter(lambda: client.recv(1 << 16), b""))


def list_statuses(data):
    return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", data)]


def test_pipelined_requests_are_answered_in_order(open_socket):
    client = open_socket(
        b"POST /v1/descriptors HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n"
        + bytes(1_000_000)
        + b'POST /v1/query HTTP/1.1\r\nContent-Length: 18\r\n\r\n{"vector":[0,0,0]}'
        + b"GET /absent HTTP/1.1\r\nConnection: close\r\n\r\n"
    )
    assert list_statuses(read_until_closed(client)) == [401, 200, 404]


def test_head_over_http_1_0_has_no_body_and_closes(open_socket):
    response = read_until_closed(open_socket(b"HEAD /livez HTTP/1.0\r\n\r\n"))
    assert list_statuses(response) == [200]
    assert response.endswith(b"Connection: close\r\n\r\n")
    assert b"Content-Length: 0" not in response


def test_refused_expectation_closes_the_connection(open_socket, monkeypatch):
    monkeypatch.setattr(connections, "STALL_TIMEOUT", 0.05)
    head = b"POST /v1/descriptors HTTP/1.1\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
    response = read_until_closed(open_socket(head))
    assert list_statuses(response) == [401]
    assert b"Connection: close" in response


@pytest.mark.parametrize("data", [b"", b"GET /livez HTTP/1.1\r\nHost:"])
def test_idle_connection_is_closed(open_socket, monkeypatch, data):
    monkeypatch.setattr(connections, "KEEPALIVE_TIMEOUT", 0.2)
    assert is_disconnected(open_socket(data))


def test_shutdown_finishes_the_request_in_progress_and_closes_idle_connections():
    async def run_test():
        is_started = asyncio.Event()

        async def handle_request(connection, request):
            is_started.set()
            while not manager.is_closing:
                await asyncio.sleep(0)
            return Response(b"done")

        manager = connections.ConnectionManager(handle_request)
        loop = asyncio.get_running_loop()
        async with await loop.create_server(manager.create_connection, "127.0.0.1", 0) as listener:
            address = listener.sockets[0].getsockname()
            with (
                socket.create_connection(address) as idle,
                socket.create_connection(address) as busy,
            ):
                busy.sendall(b"GET / HTTP/1.1\r\n\r\n")
                await is_started.wait()
                await manager.shutdown(timeout=60)
                assert (await asyncio.to_thread(read_until_closed, busy)).endswith(b"done")
                assert await asyncio.to_thread(is_disconnected, idle)

    asyncio.run(run_test())
