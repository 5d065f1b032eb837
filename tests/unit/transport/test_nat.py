"""The second, local address of a peer behind a NAT."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.transport import ECHO, simulate
from topicring.model.ring import PeerInfo
from topicring.protocol.method import NotSentError
from topicring.transport.nat import find_local_address, may_share_nat


@pytest.mark.parametrize(
    ("listen_address", "advertised_address", "expected"),
    [
        ("0.0.0.0:7401", "public.test:443", "192.168.4.2:7401"),
        ("[::]:7401", "198.18.0.1:7504", "192.168.4.2:7401"),
        ("10.0.0.2:7401", "public.test:7401", "10.0.0.2:7401"),
        ("0.0.0.0:7401", "192.168.4.2:7401", ""),
        ("127.0.0.1:7401", "public.test:7401", ""),
        ("8.8.0.2:7401", "public.test:7401", ""),
        ("inner.test:7401", "public.test:7401", ""),
    ],
)
def test_local_address_is_the_private_one_of_the_listener(
    listen_address, advertised_address, expected
):
    with mock.patch("topicring.transport.nat._find_default_host", lambda: "192.168.4.2"):
        assert find_local_address(listen_address, advertised_address) == expected


def test_private_address_of_another_site_is_never_dialed():
    local = PeerInfo("a", "one.test:1", "a", "", "oslo", local_address="10.0.0.1:1")
    peer = PeerInfo("b", "two.test:1", "b", "", "bergen", local_address="10.0.0.2:1")
    assert not may_share_nat(local, peer)
    assert not may_share_nat(replace(local, institution=""), replace(peer, institution=""))
    assert may_share_nat(local, replace(peer, institution="oslo"))
    assert may_share_nat(local, replace(peer, address="one.test:2"))


def move_behind_nat(a, b, does_router_drop):
    """Return `b` as `a` knows it: its real address is the local one."""
    a.endpoint.local = replace(a.peer, address="router:1", local_address=a.peer.address)
    a.endpoint._pool.local = a.endpoint.local
    connect = a.network.connect

    async def connect_without_hairpin(address, *arguments):
        if does_router_drop and address.startswith("router"):
            await asyncio.sleep(120)
        await connect(address, *arguments)

    a.network.connect = connect_without_hairpin
    return replace(b.peer, address="router:2", local_address=b.peer.address)


@simulate
async def test_call_takes_the_local_address_if_the_router_drops_it(fabric, a, b):
    peer = move_behind_nat(a, b, does_router_drop=True)
    assert await a.run_function(a.endpoint.call, peer, ECHO, b"x", 1.0) == b"x"
    assert (await a.run_function(a.endpoint.probe_address, peer, 1.0)).peer == b.peer


@simulate
async def test_failure_names_both_addresses(fabric, a, b):
    peer = move_behind_nat(a, b, does_router_drop=False)
    assert await a.run_function(a.endpoint.call, peer, ECHO, b"x", 0.2) == b"x"
    b.process.kill()
    with pytest.raises(NotSentError, match=r"router:2.*local address.*b:1"):
        await a.run_function(a.endpoint.probe_address, peer, 1.0)


def test_command_dials_the_private_addresses_of_only_its_own_institution():
    command = PeerInfo("command", "", "", "", "oslo")
    peer = PeerInfo("b", "two.test:1", "b", "", "oslo", local_address="10.0.0.2:1")
    assert may_share_nat(command, peer)
    assert not may_share_nat(command, replace(peer, institution="bergen"))
    assert not may_share_nat(replace(command, institution=""), replace(peer, institution=""))
