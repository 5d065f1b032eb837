"""Names with several addresses. The resolver is replaced; every socket is on loopback."""

import asyncio
import contextlib
import socket

import pytest

from tests.support.sockets import build_address_infos, drop_connections
from topicring.transport import sockets


def patch_resolver(monkeypatch, *hosts):
    async def resolve_host(host, port):
        return build_address_infos(hosts, port)

    monkeypatch.setattr(sockets, "_resolve_host", resolve_host)


async def test_every_usable_address_is_bound_once_and_to_one_port(monkeypatch):
    patch_resolver(monkeypatch, "192.0.2.1", "127.0.0.1", "127.0.0.2", "127.0.0.1")
    with contextlib.ExitStack() as stack:
        bound = map(stack.enter_context, await sockets.bind_sockets("peer.test", 0))
        first, second = (bound_socket.getsockname() for bound_socket in bound)
    assert (first[0], second) == ("127.0.0.1", ("127.0.0.2", first[1]))


async def test_name_without_a_usable_address_is_an_error(monkeypatch):
    patch_resolver(monkeypatch, "192.0.2.1")
    with pytest.raises(OSError, match=r"192\.0\.2\.1"):
        await sockets.bind_sockets("peer.test", 0)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the host has no IPv6")
async def test_ipv6_wildcard_accepts_ipv4():
    (bound,) = await sockets.bind_sockets("::", 0)
    with bound, socket.create_connection(("127.0.0.1", bound.getsockname()[1]), 10) as client:
        assert client.getpeername()[0] == "127.0.0.1"


async def test_connection_passes_an_address_that_drops_packets():
    with socket.create_server(("127.0.0.1", 0)) as listening:
        port = listening.getsockname()[1]
        addresses = build_address_infos(["127.0.0.2", "127.0.0.1"], port)
        with drop_connections("127.0.0.2", port):
            async with asyncio.timeout(10):
                with await sockets.connect_socket(addresses) as connected:
                    assert connected.getpeername() == ("127.0.0.1", port)
