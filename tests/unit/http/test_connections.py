"""Slow, stalled and malformed clients."""

import asyncio
import contextlib
import email.utils
import gzip
import http.client
import json
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import uvloop

from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.http_requests import register_rows
from tests.support.waiting import wait_until
from topicring.coordinator.admission import Admission
from topicring.coordinator.search import QueryAnswer
from topicring.model.api import MAX_BODY_BYTES
from topicring.model.errors import OverloadedError
from topicring.runtime import memory_budget
from topicring.runtime.environment import SystemRuntime
from topicring.server.http import connections
from topicring.server.http.responses import Response

CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
LARGE_BODY_BYTES = 16 << 20
CLOSING_REQUESTS = {
    "idle timeout": b"GET / HTTP/1.1\r\n\r\n",
    "close": b"GET / HTTP/1.0\r\n\r\n",
    "lingering close": b"POST / HTTP/1.0\r\nContent-Length: 1\r\n\r\n",
}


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
        b"POST /v1/query HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\nzz\r\n",
        b"GET /livez HTTP/1.1\r\nPadding: " + b"p" * LARGE_BODY_BYTES,
    ],
    ids=["request line", "length", "chunk", "endless header"],
)
def test_malformed_http_gets_a_json_error_and_ends_the_connection(open_socket, data):
    assert read_error(client := open_socket(data)) == (400, "invalid_request")
    assert is_disconnected(client)


def test_requests_before_a_malformed_one_are_answered(open_socket):
    client = open_socket(build_query_request() * 2 + b"nonsense\r\n\r\n")
    with client.makefile("rb") as stream:
        assert re.findall(rb"HTTP/1.1 (\d+)", stream.read()) == [b"200", b"200", b"400"]


def test_body_of_a_refused_request_is_skipped(open_socket):
    inner = b"GET /livez HTTP/1.1\r\nHost: test\r\n\r\n" * 10_000
    client = open_socket(b"POST /absent HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(inner))
    assert read_error(client) == (404, "not_found")
    client.sendall(inner + b"GET /v1/query HTTP/1.1\r\nHost: test\r\n\r\n")
    assert read_error(client) == (405, "invalid_request")


def test_shutdown_lets_a_request_finish(authority, verifier):
    peer, is_started = FakePeer(authority.manifest), threading.Event()

    async def count_slowly(*_):
        is_started.set()
        await asyncio.sleep(0.05)
        return {}

    peer.coordinator.count_descriptors = count_slowly
    with socket.socket() as client:
        with serve_peer(peer, verifier) as port:
            client.connect(("127.0.0.1", port))
            client.sendall(b"GET /v1/publishers HTTP/1.1\r\nHost: test\r\n\r\n")
            assert is_started.wait(60)
        response = client.recv(1000)
    assert response.startswith(b"HTTP/1.1 200") and b"Connection: close" in response


@pytest.mark.parametrize("path", ["/livez", "/v1/descriptors/invalid", "/"])
def test_response_is_the_same_for_every_kind_of_connection(open_socket, path):
    requests = [
        ("HTTP/1.1", "keep-alive", None),
        ("HTTP/1.0", "keep-alive", "keep-alive"),
        ("HTTP/1.1", "close", "close"),
    ]
    client, responses = open_socket(), []
    with client.makefile("rb") as stream:
        for version, option, expected_option in requests:
            request = f"GET {path} {version}\r\nHost: test\r\nConnection: {option}\r\n\r\n"
            client.sendall(request.encode())
            status = stream.readline().removeprefix(version.encode())
            headers = dict(http.client.parse_headers(stream))
            assert headers.pop("Connection", None) == expected_option
            assert email.utils.parsedate_to_datetime(headers.pop("Date")).tzname() == "UTC"
            headers.pop("Server", None)
            responses.append((status, headers, stream.read(int(headers["Content-Length"]))))
        assert stream.read() == b""
    assert responses[0] == responses[1] == responses[2]


def test_overload_is_refused_before_the_body_and_spares_inspection(
    server, open_socket, monkeypatch
):
    def refuse_request(*_):
        raise OverloadedError("full")

    monkeypatch.setattr(Admission, "admit_request", refuse_request)
    monkeypatch.setattr(Admission, "check_limits", refuse_request)
    assert read_error(open_socket(build_upload_headers(server, 1000))) == (429, "overloaded")
    assert server.send_request("POST", "/v1/query", {}).status == 429
    for path in ("/livez", "/readyz", "/metrics", "/v1/status", "/v1/ring"):
        assert server.send_request("GET", path).status == 200


@pytest.mark.parametrize("error", [None, OverloadedError("full"), RuntimeError("defect")])
def test_admission_is_released_after_every_outcome(server, error):
    server.coordinator.error = error
    for request in [
        ("POST", "/v1/query", {"vector": [0, 0, 0]}),
        ("GET", "/v1/descriptors"),
        ("POST", "/v1/descriptors", {"vector": [0, 0, 0], "source": "s"}),
    ]:
        assert (server.send_request(*request).status == 200) == (error is None)
    assert server.coordinator.admission.cost == 0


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
    assert server.openapi  # The harness fetches it once, and it is a large body itself.
    monkeypatch.setattr(memory_budget, "MAX_BUDGET_BYTES", 10_500_000)
    monkeypatch.setattr(memory_budget, "MIN_EVICTION_AGE", min_eviction_age)
    budget = server.peer.runtime.memory_budget
    budget.measure_free_bytes()
    stalled = start_upload(server, open_socket, 2_000_001)
    stalled.sendall(b" " * 2_000_000)
    wait_until(lambda: budget.request_bytes == 3 * 2_000_000 - memory_budget.UNCOUNTED_BYTES)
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


def build_query_request(body_bytes=0, header_count=0):
    body = b'{"vector":[0,0,0]}'.ljust(body_bytes)
    padding = b"Padding: %b\r\n" % (b"p" * 8000) * header_count
    head = b"POST /v1/query HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n" % len(body)
    return head + padding + b"\r\n" + body


@pytest.fixture
def slow_queries(server, monkeypatch):
    answer_query = server.coordinator.query

    async def answer_slowly(*arguments):
        await asyncio.sleep(0.002)
        return await answer_query(*arguments)

    monkeypatch.setattr(server.coordinator, "query", answer_slowly)


def assert_pipeline_is_answered(client, requests, request_count):
    with ThreadPoolExecutor() as executor, client.makefile("rb") as stream:
        executor.submit(client.sendall, requests)
        for _ in range(request_count):
            assert stream.readline() == b"HTTP/1.1 200 OK\r\n"
            stream.read(int(http.client.parse_headers(stream)["Content-Length"]))


@pytest.mark.parametrize(("body_bytes", "header_count"), [(0, 0), (8000, 1), (120_000, 0)])
def test_pipelined_requests_get_back_pressure(open_socket, slow_queries, body_bytes, header_count):
    requests = build_query_request(body_bytes, header_count) * 200
    assert_pipeline_is_answered(open_socket(), requests, 200)


def test_large_batch_behind_pipelined_queries_gets_back_pressure(server, open_socket, slow_queries):
    item = b'{"vector":[0,0,0],"source":"s"}'.ljust(100_000)
    body = b'{"descriptors":[%b]}' % b",".join([item] * 30)
    head = build_upload_headers(server, len(body)).replace(b"Expect: 100-continue\r\n", b"")
    assert_pipeline_is_answered(open_socket(), build_query_request() * 25 + head + body, 26)


def test_pipelined_queries_that_finish_at_once_are_answered(server, open_socket, monkeypatch):
    def start_query(query, timeout, ticket, callback):
        callback(QueryAnswer([], [], 1, 1, []))
        return SimpleNamespace(attempts=[])

    monkeypatch.setattr(server.coordinator, "start_query", start_query)
    assert_pipeline_is_answered(open_socket(), build_query_request() * 2000, 2000)


def test_sequential_requests_never_reach_the_queue_limit(server):
    chunks = [b'{"vector":[0,0,0]}', *[b" " * 1000] * 200]
    large_headers = {f"Padding-{index}": "p" * 8000 for index in range(50)}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", server.port, 60)) as client:
        for body, headers in [(chunks, {}), (chunks[0], large_headers)] * 20:
            client.request("POST", "/v1/query", body, headers)
            assert json.load(client.getresponse())["results"] == []


@pytest.mark.parametrize("header_count", [0, 50])
def test_requests_behind_a_slow_one_are_left_in_the_socket(
    server, open_socket, monkeypatch, header_count
):
    received_sizes, data_received = [], connections.Connection.data_received

    def record_size(connection, data):
        received_sizes.append(len(data))
        data_received(connection, data)

    monkeypatch.setattr(connections.Connection, "data_received", record_size)
    monkeypatch.setattr(server.coordinator, "query", lambda *_: asyncio.sleep(60))
    monkeypatch.setattr("topicring.server.http.server.SHUTDOWN_TIMEOUT", 0.01)
    request, client = build_query_request(header_count=header_count), open_socket()
    client.settimeout(0.2)
    with pytest.raises(TimeoutError):
        client.sendall(request * (LARGE_BODY_BYTES // len(request)))
    assert sum(received_sizes) < 1 << 20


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


def test_closed_connections_do_not_count_against_the_limit(open_socket, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS", 3)
    idle = open_socket()
    for _ in range(5):
        client = open_socket(b"GET /absent HTTP/1.0\r\n\r\n")
        read_error(client)
        assert is_disconnected(client)
    idle.sendall(b"GET /absent HTTP/1.0\r\n\r\n")
    assert read_error(idle) == (404, "not_found")


@pytest.mark.parametrize("data", [b"", b"GET /livez HTTP/1.1\r\nHost:"])
def test_idle_connection_or_incomplete_headers_time_out(open_socket, monkeypatch, data):
    monkeypatch.setattr(connections, "KEEPALIVE_TIMEOUT", 0.05)
    assert is_disconnected(open_socket(data))


def test_header_count_is_bounded(open_socket):
    request = b"GET /absent HTTP/1.1\r\nHost: test\r\n" + b"Padding: p\r\n" * 70 + b"\r\n"
    assert read_error(open_socket(request)) == (400, "invalid_request")


def test_compressed_body_is_not_decompressed(server):
    body, headers = gzip.compress(b'{"vector":[0,0,0]}'), {"Content-Encoding": "gzip"}
    response = server.send_request("POST", "/v1/query", body, headers=headers)
    assert response.status == 415
    assert "gzip" in response.body["error"]["message"]


@contextlib.asynccontextmanager
async def open_stalled_response():
    """Yield a manager and the reader of a response that exceeds the socket's buffers."""

    def send_large_body(connection, request):
        connection.send_response(request, Response(bytes(LARGE_BODY_BYTES)))

    manager = connections.ConnectionManager(send_large_body, SystemRuntime().memory_budget)
    server_socket, client_socket = socket.socketpair()
    await asyncio.get_running_loop().connect_accepted_socket(manager, server_socket)
    reader, writer = await asyncio.open_connection(sock=client_socket)
    with contextlib.closing(writer):
        writer.write(b"GET / HTTP/1.1\r\nHost: test\r\n\r\n")
        await reader.readuntil(b"\r\n\r\n")
        yield manager, reader
    await manager.shutdown(0.01)


async def test_reading_cancels_the_stall_timer():
    async with open_stalled_response() as (manager, reader):
        timer = next(iter(manager.connections))._stall_timer
        assert not timer.cancelled()
        await reader.readexactly(LARGE_BODY_BYTES)
        assert timer.cancelled()


async def test_shutdown_discards_a_stalled_response():
    async with open_stalled_response() as (manager, reader):
        await manager.shutdown(0.01)
        assert len(await reader.read()) < LARGE_BODY_BYTES


@contextlib.asynccontextmanager
async def open_buffered_response(request, body_bytes):
    """Yield a manager and a client's socket. The kernel buffers only a few KiB of the response."""
    response = Response(bytes(body_bytes))
    manager = connections.ConnectionManager(
        lambda connection, request: connection.send_response(request, response),
        SystemRuntime().memory_budget,
    )
    server_socket, client = socket.socketpair()
    server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    await asyncio.get_running_loop().connect_accepted_socket(manager, server_socket)
    with client:
        client.sendall(request)
        client.setblocking(False)
        try:
            yield manager, client
        finally:
            await manager.shutdown(0.01)


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("data", CLOSING_REQUESTS.values(), ids=CLOSING_REQUESTS)
def test_unread_response_below_the_write_buffer_limit_times_out(monkeypatch, run_loop, data):
    monkeypatch.setattr(connections, "KEEPALIVE_TIMEOUT", 0.05)
    monkeypatch.setattr(connections, "STALL_TIMEOUT", 0.05)

    async def wait_for_disconnection():
        async with open_buffered_response(data, 50_000) as (manager, _):
            await manager._connection_removed.wait_for(lambda: not manager.connections, 10)
            assert not manager.connections

    run_loop(wait_for_disconnection())


@pytest.mark.parametrize("run_loop", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_slow_reader_gets_the_whole_response_before_the_close(run_loop):
    async def read_between_stall_checks():
        async with open_buffered_response(CLOSING_REQUESTS["close"], 500_000) as (manager, client):
            [connection] = manager.connections
            received, checked_bytes, previous_count = b"", 0, None
            while chunk := await asyncio.get_running_loop().sock_recv(client, 8192):
                received += chunk
                if len(received) > checked_bytes + 100_000:
                    connection._check_progress(previous_count)  # As if STALL_TIMEOUT had passed.
                    previous_count = connections.count_unacknowledged_bytes(connection.transport)
                    checked_bytes = len(received)
            assert len(received.partition(b"\r\n\r\n")[2]) == 500_000

    run_loop(read_between_stall_checks())


def test_content_length_may_have_leading_zeros(open_socket):
    body = b'{"vector":[0,0,0]}'
    head = b"POST /v1/query HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %05000d\r\n\r\n"
    client = open_socket(head % len(body))
    assert client.recv(len(CONTINUE)) == CONTINUE
    client.sendall(body)
    assert client.recv(1000).startswith(b"HTTP/1.1 200")
