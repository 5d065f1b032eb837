"""Endpoints over real loopback sockets."""

import asyncio
import contextlib
import random
import socket
import ssl
import tempfile
from pathlib import Path
from unittest import mock

import pytest
import uvloop

from tests.support.http_proxy import HttpProxy
from tests.support.transport import ECHO, MANIFEST, NOTIFY, PRIORITY_ECHO, SLEEP, register_methods
from topicring.cli.peer_connection import open_endpoint as open_command_endpoint
from topicring.model.ring import PeerInfo
from topicring.protocol.method import CallError, NoReplyError, NotSentError
from topicring.runtime.environment import SystemRuntime
from topicring.transport.address import parse_address
from topicring.transport.endpoint import Endpoint
from topicring.transport.frames import HEADER_BYTES, LENGTH, MAX_FRAME_BYTES, PROTOCOL_VERSION
from topicring.transport.link import MAX_QUEUED_BYTES
from topicring.transport.sockets import count_unsent_bytes
from topicring.transport.tls import TlsNetwork
from topicring.transport.tls_stream import RECORD_BYTES
from topicring.trust.authority import Authority


@contextlib.asynccontextmanager
async def open_endpoint(credentials):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    contexts = credentials.create_server_context(), credentials.create_client_context()
    local = PeerInfo(credentials.name, address, "host", "region", version=PROTOCOL_VERSION)
    endpoint = Endpoint(SystemRuntime(), TlsNetwork(address, *contexts), local, MANIFEST)
    endpoint.received = register_methods(endpoint)
    await endpoint.start()
    try:
        yield endpoint
    finally:
        await endpoint.close()


def use_real_endpoints(test):
    """Run `test(authority, a, b)` on both event loops, and fail on any unhandled exception."""

    async def run_scenario(authority):
        failures = []
        asyncio.get_running_loop().set_exception_handler(lambda _, info: failures.append(info))
        async with (
            open_endpoint(authority.issue_peer("a")) as a,
            open_endpoint(authority.issue_peer("b")) as b,
        ):
            await test(authority, a, b)
        await asyncio.sleep(0.01)
        assert failures == []

    @pytest.mark.parametrize("library", [uvloop, asyncio])
    def run_test(library, tmp_path):
        library.run(run_scenario(Authority.create(tmp_path / "exchange", MANIFEST)))

    return run_test


@use_real_endpoints
async def test_frames_of_all_sizes_round_trip(authority, a, b):
    rng = random.Random(1)
    sizes = [0, *range(RECORD_BYTES - 30, RECORD_BYTES - 20), 3 << 20, 1, 100_000, 7]
    requests = [rng.randbytes(size) for size in sizes]
    assert await asyncio.gather(*(a.call(b.local, ECHO, data, 30) for data in requests)) == requests


@use_real_endpoints
async def test_peer_is_dialed_by_its_host_name(authority, a, b):
    assert (await a.identify(f"localhost:{parse_address(b.local.address)[1]}", 30)).peer == b.local


@use_real_endpoints
async def test_failing_callback_is_reported_and_keeps_the_link(authority, a, b):
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda _, info: failures.append(info))
    a.start_call(b.local, SLEEP, 0.0, 30, divmod, 1.0)
    assert await a.call(b.local, SLEEP, 0.01, 30) == 0.01
    assert [type(failure["exception"]) for failure in failures] == [ZeroDivisionError]


@use_real_endpoints
async def test_coalesced_frames_keep_their_order(authority, a, b):
    rng = random.Random(1)
    requests = [rng.randbytes(rng.choice([1, 100, 5000, RECORD_BYTES + 1])) for _ in range(200)]
    await asyncio.gather(*(a.call(b.local, PRIORITY_ECHO, data, 30) for data in requests))
    assert b.received == requests


@use_real_endpoints
async def test_fragmented_frames_arrive_whole(authority, a, b):
    rng = random.Random(1)
    requests = [rng.randbytes(int(2 ** rng.uniform(0, 21))) for _ in range(200)]
    assert await asyncio.gather(*(a.call(b.local, ECHO, data, 30) for data in requests)) == requests


@use_real_endpoints
async def test_socket_accepts_little_that_it_cannot_transmit(authority, a, b):
    await a.call(b.local, ECHO, b"", 30)
    sender, receiver = a.get_link("b")._connection, b.get_link("a")._connection
    receiver._transport.pause_reading()
    large_call = a.call(b.local, ECHO, bytes(24 << 20), 30)
    await asyncio.sleep(0.3)
    assert count_unsent_bytes(sender._transport) <= 2 * sender.max_unsent_bytes + RECORD_BYTES
    priority_call = a.call(b.local, PRIORITY_ECHO, b"heartbeat", 30)
    receiver._transport.resume_reading()
    await asyncio.gather(large_call, priority_call)
    assert list(map(len, b.received)) == [0, 9, 24 << 20]


@use_real_endpoints
async def test_full_send_queue_refuses_calls_until_it_drains(authority, a, b):
    await a.call(b.local, ECHO, b"", 30)
    large_call = a.call(b.local, ECHO, bytes(MAX_QUEUED_BYTES + (16 << 20)), 30)
    with pytest.raises(NotSentError, match="full"):
        await a.call(b.local, ECHO, b"", 30)
    await large_call
    assert await a.call(b.local, ECHO, b"drained", 30) == b"drained"


@use_real_endpoints
async def test_end_of_a_large_frame_is_not_read_as_a_frame(authority, a, b):
    last_record = LENGTH.pack(100) + bytes(100)
    prefix_bytes = LENGTH.size + HEADER_BYTES + 3  # With the type and length of a MessagePack bin.
    request = bytes(RECORD_BYTES - prefix_bytes) + last_record
    assert await a.call(b.local, ECHO, request, 30) == request


@use_real_endpoints
async def test_burst_of_handshakes_completes(authority, a, b):
    hellos = await asyncio.gather(*(a.identify(b.local.address, 30) for _ in range(40)))
    assert {hello.peer for hello in hellos} == {b.local}


@use_real_endpoints
async def test_close_flushes_messages_and_fails_calls(authority, a, b):
    pending = a.call(b.local, SLEEP, 60.0, 30)
    await a.call(b.local, ECHO, b"", 30)
    b.send(a.local, NOTIFY, 1)
    await b.close()
    with pytest.raises(NoReplyError, match="closed"):
        await pending
    assert a.received == [1]


@use_real_endpoints
async def test_certificate_of_another_authority_is_refused(authority, a, b):
    with tempfile.TemporaryDirectory() as directory:
        credentials = Authority.create(Path(directory), MANIFEST).issue_peer("c")
    async with open_endpoint(credentials) as foreign:
        for caller, callee in [(a, foreign), (foreign, a)]:
            with pytest.raises(NotSentError, match="certificate"):
                await caller.call(callee.local, ECHO, b"", 30)
            # It may have missed a replacement of the root, so `recover` must not take it for lost.
            assert "root" in caller.get_refusals()[callee.local.address]


@use_real_endpoints
async def test_link_closes_when_the_certificate_expires(authority, a, b):
    expires_at = max(issuance.expires_at for issuance in authority.read_issuances())
    # OpenSSL reads the real clock, so the handshake succeeds.
    with (
        mock.patch("time.time", return_value=expires_at - 0.2),
        pytest.raises(CallError, match="closed"),
    ):
        await a.call(b.local, SLEEP, 60.0, 10)


@use_real_endpoints
async def test_links_close_within_the_period_after_a_retirement(authority, a, b):
    await a.call(b.local, ECHO, b"", 10)
    b._network.close_connections(0.05)
    with pytest.raises(CallError, match="closed"):
        await a.call(b.local, SLEEP, 60.0, 10)


@use_real_endpoints
async def test_invalid_streams_are_disconnected(authority, a, b):
    without_certificate = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    without_certificate.check_hostname, without_certificate.verify_mode = False, ssl.CERT_NONE
    for context in [None, without_certificate, authority.issue_peer("c").create_client_context()]:
        reader, writer = await asyncio.open_connection(*parse_address(b.local.address), ssl=context)
        writer.write(LENGTH.pack(MAX_FRAME_BYTES + 1) + bytes(10))
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            await asyncio.wait_for(reader.read(), 5)
        writer.close()
    assert await a.call(b.local, ECHO, b"alive", 30) == b"alive"


@use_real_endpoints
async def test_malformed_address_is_not_sent(authority, a, b):
    with pytest.raises(NotSentError, match="HOST:PORT"):
        await a.identify("no-port", 30)


def test_context_that_skips_verification_is_refused():
    with pytest.raises(ValueError, match="CERT_REQUIRED"):
        TlsNetwork(
            None, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        )


@use_real_endpoints
async def test_connect_can_be_cancelled_in_any_loop_iteration(authority, a, b):
    credentials = authority.issue_peer("c")
    contexts = credentials.create_server_context(), credentials.create_client_context()
    network = TlsNetwork(None, *contexts)
    for iteration_count in range(12):
        tasks = [
            asyncio.create_task(network.connect(b.local.address, close_connection))
            for _ in range(8)
        ]
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    assert await a.call(b.local, ECHO, b"x", 30) == b"x"


def close_connection(connection):
    connection.close()
    return mock.Mock()


@use_real_endpoints
async def test_command_reaches_a_peer_through_the_proxy_of_the_environment(authority, a, _):
    with (
        HttpProxy({"a.test:443": parse_address(a.local.address)}, "alice:secret") as proxy,
        mock.patch.dict("os.environ", HTTPS_PROXY=f"alice:secret@{proxy.address}"),
    ):
        async with open_command_endpoint(authority.issue_peer("c"), 60) as command:
            assert (await command.open_link("a.test:443", 30)).peer == a.local
            assert await command.call(a.local, SLEEP, 0.0, 30) is not None
            with pytest.raises(NotSentError, match=r"a.test:7401: the proxy .* HTTP 403"):
                await command.identify("a.test:7401", 30)
