import asyncio
import contextlib
import functools
import http.client
import resource
import socket
import ssl

import psutil
import pytest
import uvloop

from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.tls_handshake import create_anonymous_context
from topicring.server.http.handshakes import MAX_HANDSHAKES_PER_ITERATION
from topicring.server.http.listener import MAX_ACCEPTS_PER_ITERATION, Listener
from topicring.server.http.server import HttpServer
from topicring.server.http.tcp_state import has_client_closed
from topicring.server.tls_contexts import HttpsContext


def test_burst_of_connections_is_accepted_in_few_iterations():
    transports, client_count = [], 3 * MAX_ACCEPTS_PER_ITERATION

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)
            transport.close()

    async def accept_burst(stack):
        listener = Listener(RecordingProtocol, None)
        address = "127.0.0.1", await listener.start("127.0.0.1", 0)
        for _ in range(client_count):
            stack.enter_context(socket.create_connection(address, 60))
        for _ in range(10):
            await asyncio.sleep(0)
        await listener.close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address, 60)

    with contextlib.ExitStack() as stack:
        uvloop.run(accept_burst(stack))
    assert len(transports) == client_count


def test_accepts_per_iteration_are_limited_without_tls():
    async def accept_burst(stack):
        listener = Listener(asyncio.Protocol, None)
        address = "127.0.0.1", await listener.start("127.0.0.1", 0)
        for _ in range(MAX_ACCEPTS_PER_ITERATION + 1):
            stack.enter_context(socket.create_connection(address, 60))
        listener._accept_connections(listener._sockets[0])
        accepted_count = len(listener._opening)
        await listener.close()
        return accepted_count

    with contextlib.ExitStack() as stack:
        assert uvloop.run(accept_burst(stack)) == MAX_ACCEPTS_PER_ITERATION


def count_handshakes(tmp_path, client_count, closed_count):
    """Send all hellos at once. Return the handshakes that begin in each loop iteration."""
    write_self_signed_certificate(path := tmp_path / "localhost.pem")
    context, counts = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), [0]
    context.load_cert_chain(path)

    def record_handshake(*_):
        counts[-1] += 1

    context.sni_callback = record_handshake
    client_tls = create_anonymous_context().wrap_bio(ssl.MemoryBIO(), output := ssl.MemoryBIO())
    with pytest.raises(ssl.SSLWantReadError):
        client_tls.do_handshake()
    hello = output.read()

    async def send_hellos(stack):
        listener = Listener(asyncio.Protocol, context)
        address = "127.0.0.1", await listener.start("127.0.0.1", 0)
        clients = [socket.create_connection(address, 60) for _ in range(client_count)]
        while len(listener._opening) < client_count:
            await asyncio.sleep(0)
        for client in clients:
            stack.enter_context(client).sendall(hello)
        for client in clients[:closed_count]:
            client.close()
        while len(listener._opening) > client_count - closed_count or sum(counts) < len(
            listener._opening
        ):
            counts.append(0)
            await asyncio.sleep(0)
        await listener.close()

    with contextlib.ExitStack() as stack:
        uvloop.run(send_hellos(stack))
    return counts


def test_handshakes_per_iteration_are_limited(tmp_path):
    counts = count_handshakes(tmp_path, client_count=200, closed_count=0)
    assert sum(counts) == 200
    assert max(counts) <= 2 * MAX_HANDSHAKES_PER_ITERATION


def test_closed_connection_costs_no_handshake(tmp_path):
    assert sum(count_handshakes(tmp_path, client_count=50, closed_count=40)) == 10


def test_burst_of_https_uploads_is_served_beside_failed_handshakes(
    authority, verifier, tmp_path, caplog
):
    credentials = authority.issue_peer("https")
    (certificate_path := tmp_path / "certificate.pem").write_text(credentials.certificate)
    (key_path := tmp_path / "key.pem").write_text(credentials.private_key)
    server_context = HttpsContext(certificate_path, key_path).listener_context
    body = b'{"descriptors":[%b]}' % b",".join(
        [b'{"vector":[0,0,0],"source":"s"}'.ljust(100_000)] * 30
    )
    request = (
        f"POST /v1/descriptors/batch HTTP/1.1\r\nHost: test\r\nContent-Length: {len(body)}\r\n"
        f"Authorization: Bearer {authority.issue_token('alice')}\r\n\r\n"
    ).encode() + body

    async def fetch_status_line(port, context, data):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        with contextlib.closing(writer):
            writer.write(data)
            return await reader.readline()

    async def send_burst():
        peer = FakePeer(authority.manifest)
        server = HttpServer(peer, verifier, "127.0.0.1:0", server_context, False)
        await server.start()
        clients = [(create_anonymous_context(), request), (None, b"GET / HTTP/1.0\r\n\r\n")] * 4
        lines = await asyncio.gather(
            *(fetch_status_line(server.port, *client) for client in clients)
        )
        await server.close()
        return lines

    assert uvloop.run(send_burst()) == [b"HTTP/1.1 200 OK\r\n", b""] * 4
    assert caplog.records == []


@pytest.mark.parametrize("has_tls", [False, True])
def test_idle_connections_leave_file_descriptors_and_lock_nobody_out(
    authority, verifier, tmp_path, monkeypatch, has_tls
):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (64, 64))
    server_context, client_type = None, http.client.HTTPConnection
    if has_tls:
        write_self_signed_certificate(path := tmp_path / "localhost.pem")
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(path)
        context = ssl.create_default_context(cafile=path)
        client_type = functools.partial(http.client.HTTPSConnection, context=context)
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(
            serve_peer(FakePeer(authority.manifest), verifier, server_context)
        )
        initial_count = psutil.Process().num_fds()
        for _ in range(200):
            stack.enter_context(socket.create_connection(("127.0.0.1", port), 60))
        client = stack.enter_context(contextlib.closing(client_type("localhost", port, timeout=10)))
        client.request("GET", "/livez")
        assert client.getresponse().status == 200
        assert psutil.Process().num_fds() - initial_count - 201 <= 24


@pytest.mark.parametrize("iteration_count", range(6))
def test_close_leaves_opening_connections_to_their_protocol(iteration_count):
    """uvloop closes the transport of a cancelled opening without telling its protocol."""
    transports = set()

    class TrackingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport
            transports.add(transport)

        def connection_lost(self, exc):
            transports.remove(self.transport)

    async def close_during_accept():
        listener = Listener(TrackingProtocol, None)
        with socket.create_connection(("127.0.0.1", await listener.start("127.0.0.1", 0)), 60):
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            await listener.close()
            for transport in transports:
                assert not has_client_closed(transport)
                transport.abort()
            for _ in range(3):
                await asyncio.sleep(0)
        assert not transports

    uvloop.run(close_during_accept())
