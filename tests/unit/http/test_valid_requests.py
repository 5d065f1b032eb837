"""Unusual but valid requests get their whole response."""

import asyncio
import errno
import functools
import resource
import socket
import ssl
import threading
from contextlib import closing, suppress
from http.client import HTTPConnection
from unittest import mock

import pytest
import uvloop

from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.fake_peer import FakePeer, serve_peer
from topicring.runtime.environment import SystemRuntime
from topicring.server.http import connections
from topicring.server.http.responses import Response
from topicring.server.http.tls import TlsTransport
from topicring.transport.sockets import count_unacknowledged_bytes

ITEM = '{"vector": [0, 0, 0], "source": "%s"}'
PADDING = " \n" * 600_000


@pytest.mark.parametrize("request_count", [1, 3])
def test_half_closed_connection_gets_its_responses(server, request_count):
    request = b'POST /v1/query HTTP/1.1\r\nContent-Length: 18\r\n\r\n{"vector":[0,0,0]}'
    listing = b"GET /v1/descriptors HTTP/1.1\r\n\r\n"
    list_descriptors = server.coordinator.list_descriptors

    async def list_late(*arguments, **options):
        await asyncio.sleep(0.05)
        return await list_descriptors(*arguments, **options)

    server.coordinator.list_descriptors = list_late
    with socket.create_connection(("127.0.0.1", server.port), 60) as client:
        client.sendall((request + listing) * request_count)
        client.shutdown(socket.SHUT_WR)
        assert client.makefile("rb").read().count(b"HTTP/1.1 200") == 2 * request_count


@pytest.fixture
def tls_contexts(tmp_path):
    write_self_signed_certificate(path := tmp_path / "localhost.pem")
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(path)
    return server_context, ssl.create_default_context(cafile=path)


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_tls_connection_gets_its_response(authority, verifier, tls_contexts, is_half_closed):
    (server_context, context), peer = tls_contexts, FakePeer(authority.manifest)
    list_descriptors, input_ended = peer.coordinator.list_descriptors, threading.Event()

    async def list_after_input(*arguments, **options):
        await asyncio.to_thread(input_ended.wait, 60)
        await asyncio.sleep(0.05)  # The event loop reads the pending EOF.
        return await list_descriptors(*arguments, **options)

    peer.coordinator.list_descriptors = list_after_input
    with (
        serve_peer(peer, verifier, server_context) as port,
        socket.create_connection(("127.0.0.1", port), 60) as plain,
        context.wrap_socket(plain.dup(), server_hostname="localhost") as client,
    ):
        client.sendall(b"GET /v1/descriptors HTTP/1.1\r\n\r\n")
        if is_half_closed:
            plain.shutdown(socket.SHUT_WR)  # `SSLSocket.shutdown` would also stop decrypting.
        input_ended.set()
        assert client.recv(4096).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("has_close_notify", [False, True])
def test_close_notify_abandons_a_write_but_gets_its_response(
    authority, verifier, tls_contexts, has_close_notify
):
    (server_context, context), peer = tls_contexts, FakePeer(authority.manifest)
    incoming, outgoing, reports = ssl.MemoryBIO(), ssl.MemoryBIO(), []
    client, body = context.wrap_bio(incoming, outgoing, server_hostname="localhost"), ITEM % "s"

    async def report_write(batch, request_id, timeout, is_abandoned, full_timeout, token):
        reports.append(is_abandoned())
        return [0]

    def run_operation(operation):
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                plain.sendall(outgoing.read())
                assert incoming.write(plain.recv(65536))

    peer.coordinator.register = report_write
    with (
        serve_peer(peer, verifier, server_context) as port,
        socket.create_connection(("127.0.0.1", port), 60) as plain,
    ):
        run_operation(client.do_handshake)
        client.write(
            f"POST /v1/descriptors HTTP/1.1\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {authority.issue_token('alice')}\r\n\r\n{body}".encode()
        )
        if has_close_notify:
            with pytest.raises(ssl.SSLWantReadError):
                client.unwrap()
        plain.sendall(outgoing.read())
        assert run_operation(client.read).startswith(b"HTTP/1.1 200")
    assert reports == [has_close_notify]


def test_closing_tls_connection_waits_for_a_late_reader(tls_contexts):
    (server_context, context), body = tls_contexts, bytes(60_000)

    async def read_late():
        manager = connections.ConnectionManager(
            lambda connection, request: connection.send_response(request, Response(body)),
            SystemRuntime().memory_budget,
        )
        accepted, plain = socket.socketpair()
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        _, client = await asyncio.gather(
            TlsTransport(server_context, manager).run_handshake(accepted, 60),
            asyncio.to_thread(
                functools.partial(context.wrap_socket, plain, server_hostname="localhost")
            ),
        )
        with client:
            client.sendall(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
            await asyncio.sleep(0.5)
            received = await asyncio.to_thread(client.makefile("rb").read)
        await manager.shutdown(0.01)
        return len(received.partition(b"\r\n\r\n")[2])

    assert uvloop.run(read_late()) == len(body)


@pytest.mark.parametrize("expired_timeout", [None, "STALL_TIMEOUT", "KEEPALIVE_TIMEOUT"])
def test_late_close_notify_does_not_truncate_the_response(
    tls_contexts, monkeypatch, expired_timeout
):
    option = b"keep-alive" if expired_timeout == "KEEPALIVE_TIMEOUT" else b"close"
    (server_context, context), body = tls_contexts, bytes(30_000)
    incoming, outgoing, response_sent = ssl.MemoryBIO(), ssl.MemoryBIO(), threading.Event()
    client = context.wrap_bio(incoming, outgoing, server_hostname="localhost")

    def send_response(connection, request):
        if expired_timeout:
            monkeypatch.setattr(connections, expired_timeout, 0)
        connection.send_response(request, Response(body))
        if expired_timeout == "KEEPALIVE_TIMEOUT":
            connection._check_idle_time()
        asyncio.get_running_loop().call_later(0.05, response_sent.set)

    def fetch_response():
        while not client.version():
            try:
                client.do_handshake()
            except ssl.SSLWantReadError:
                plain.sendall(outgoing.read())
                assert incoming.write(plain.recv(65536))
        client.write(b"GET / HTTP/1.1\r\nConnection: %b\r\n\r\n" % option)
        plain.sendall(outgoing.read())
        assert response_sent.wait(60)
        with pytest.raises(ssl.SSLWantReadError):
            client.unwrap()
        plain.sendall(outgoing.read())
        incoming.write(plain.makefile("rb").read())
        received = b""
        with suppress(ssl.SSLZeroReturnError):
            while chunk := client.read():
                received += chunk
        return received

    async def serve_client():
        manager = connections.ConnectionManager(send_response, SystemRuntime().memory_budget)
        _, received = await asyncio.gather(
            TlsTransport(server_context, manager).run_handshake(listening.accept()[0], 60),
            asyncio.to_thread(fetch_response),
        )
        await manager.shutdown(60)
        return received

    with socket.create_server(("127.0.0.1", 0)) as listening, socket.socket() as plain:
        plain.settimeout(60)
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        plain.connect(listening.getsockname())
        assert uvloop.run(serve_client()).endswith(body)


def test_late_line_break_does_not_truncate_the_last_response():
    body = bytes(30_000)

    async def read_late():
        loop, response_sent = asyncio.get_running_loop(), asyncio.Event()

        def send_response(connection, request):
            connection.send_response(request, Response(body))
            loop.call_later(0.05, response_sent.set)

        manager = connections.ConnectionManager(send_response, SystemRuntime().memory_budget)
        await loop.connect_accepted_socket(manager, listening.accept()[0])
        client.sendall(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
        await response_sent.wait()
        client.sendall(b"\r\n")
        with client.makefile("rb") as stream:
            received = await asyncio.to_thread(stream.read)
        await manager.shutdown(60)
        return received

    with socket.create_server(("127.0.0.1", 0)) as listening, socket.socket() as client:
        client.settimeout(60)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(listening.getsockname())
        assert uvloop.run(read_late()).endswith(body)


@pytest.mark.parametrize("is_reading", [False, True])
def test_eof_during_flush_disconnects_only_a_stalled_reader(is_reading):
    body = bytes(60_000)

    async def read_slowly():
        loop, response_sent, received = asyncio.get_running_loop(), asyncio.Event(), b""

        def send_response(connection, request):
            connection.send_response(request, Response(body))
            response_sent.set()

        manager = connections.ConnectionManager(send_response, SystemRuntime().memory_budget)
        _, connection = await loop.connect_accepted_socket(manager, accepted)
        client.sendall(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
        await response_sent.wait()
        client.shutdown(socket.SHUT_WR)
        while not connection._has_received_eof:
            await asyncio.sleep(0.01)
        # One STALL_TIMEOUT passes.
        previous_count = count_unacknowledged_bytes(connection.transport)
        while is_reading and len(received) < len(body) // 4:
            received += await loop.sock_recv(client, 4096)
        connection._check_progress(previous_count)
        while chunk := await loop.sock_recv(client, 65536):
            received += chunk
        await manager.shutdown(60)
        return received

    accepted, client = socket.socketpair()
    with client:
        client.setblocking(False)
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        assert uvloop.run(read_slowly()).endswith(body) == is_reading


@pytest.mark.parametrize("template", ['_{"descriptors":[a,b]}', '{"descriptors":[a_,_b_]}_'])
def test_whitespace_does_not_count_towards_the_item_limit(server, template):
    body = template.replace("a", ITEM % "1").replace("b", ITEM % "2").replace("_", PADDING)
    response = server.send_request("POST", "/v1/descriptors/batch", body)
    assert (response.status, len(response.body.get("results", ()))) == (200, 2)


def test_whitespace_in_a_string_or_a_number_is_not_skipped(server):
    for item, status in [(ITEM % (" " * 600_000), 413), (ITEM.replace("[", f"[1{PADDING}"), 400)]:
        body = f'{{"descriptors":[{item}]}}'
        assert server.send_request("POST", "/v1/descriptors/batch", body).status == status


def test_memory_shortage_is_an_overload(server):
    body = f'{{"descriptors":[{ITEM % "1"}]}}{PADDING}'
    with mock.patch("mmap.mmap", side_effect=OSError(errno.ENOMEM, "Cannot allocate memory")):
        assert server.send_request("POST", "/v1/descriptors/batch", body).status == 429


@pytest.mark.parametrize("number", ["1e9", "-25e7", "1e-5"])
def test_metadata_limit_counts_numbers_in_their_shortest_form(server, number):
    def send_registration(count):
        metadata = f'{{"10000.0":[{",".join([number] * count)}]}}'
        body = f'{{"vector":[0,0,0],"source":"s","metadata":{metadata}}}'
        return server.send_request("POST", "/v1/descriptors", body)

    count = 16_360 // (len(number) + 1)
    response = send_registration(count)
    assert (response.status, send_registration(count + 9).status) == (200, 400)
    stored = server.send_request("GET", f"/v1/descriptors/{response.body['id']}").body
    assert stored["metadata"] == {"10000.0": [float(number)] * count}


@pytest.mark.parametrize(
    ("path", "expected_status"),
    [
        ("/", 200),
        ("/static/main.js", 200),
        ("/metrics", 200),
        ("/openapi.json", 200),
        ("/v1/status", 200),
        ("/v1/status?memory=true", 429),
    ],
)
def test_inspection_without_a_free_file_descriptor(server, path, expected_status):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with closing(HTTPConnection("127.0.0.1", server.port, timeout=60)) as client:
        client.request("GET", "/livez")
        client.getresponse().read()
        resource.setrlimit(resource.RLIMIT_NOFILE, (1, limits[1]))  # `poll` needs at least 1.
        try:
            client.request("GET", path)
            status = client.getresponse().status
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert status == expected_status
