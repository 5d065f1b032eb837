"""Peers behind one NAT, whose router may not forward their connections to its public address."""

import asyncio
import contextlib
import ipaddress
import socket
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from topicring.model.ring import PeerInfo
from topicring.protocol.method import NotSentError
from topicring.runtime.tasks import cancel_tasks
from topicring.transport.address import format_address, parse_address
from topicring.transport.sockets import CONNECTION_ATTEMPT_DELAY, is_ip_address

Result = TypeVar("Result")


def find_local_address(listen_address: str, advertised_address: str) -> str:
    """Return the listener's private address if another one is advertised, and otherwise ""."""
    host, port = parse_address(listen_address)
    if not is_ip_address(host):
        return ""
    if ipaddress.ip_address(host).is_unspecified and not (host := _find_default_host()):
        return ""
    address = ipaddress.ip_address(host)
    if address.is_global or address.is_loopback or host == parse_address(advertised_address)[0]:
        return ""
    return format_address(host, port)


def has_same_public_host(first: PeerInfo, second: PeerInfo) -> bool:
    return first.address.rpartition(":")[0] == second.address.rpartition(":")[0]


def may_share_nat(local: PeerInfo, peer: PeerInfo) -> bool:
    """Two names may stand for one public address, so the same institution is enough."""
    if not (peer.local_address and (local.local_address or local.is_gateway or local.is_command)):
        return False
    return has_same_public_host(local, peer) or "" != local.institution == peer.institution


def dial_any_address(
    local: PeerInfo, peer: PeerInfo, dial: Callable[[str], Awaitable[Result]]
) -> Awaitable[Result]:
    """Call `dial` with the advertised address, and with the local one if that is late or fails."""
    return _race_addresses(peer, dial) if may_share_nat(local, peer) else dial(peer.address)


async def _race_addresses(peer: PeerInfo, dial: Callable[[str], Awaitable[Result]]) -> Result:
    errors: dict[str, NotSentError] = {}
    results: list[Result] = []

    async def attempt_dial(address: str) -> None:
        try:
            results.append(await dial(address))
        except NotSentError as error:
            errors[address] = error

    tasks = [asyncio.create_task(attempt_dial(peer.address))]
    try:
        await asyncio.wait(tasks, timeout=CONNECTION_ATTEMPT_DELAY)
        if not results:
            tasks.append(asyncio.create_task(attempt_dial(peer.local_address)))
        while not results and (pending := [task for task in tasks if not task.done()]):
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    finally:
        await cancel_tasks(tasks)
    if results:
        return results[0]
    for task in tasks:
        task.result()  # Raises an unexpected error.
    public, private = errors[peer.address], errors[peer.local_address]
    raise type(public)(f"{public}; and at its local address: {private}")


def _find_default_host() -> str:
    """Return the IPv4 address from which this host reaches its default router, or ""."""
    # The systemd unit forbids netlink, which listing the interfaces would need.
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        for line in Path("/proc/net/route").read_text().splitlines():
            _, destination, router, *_ = line.split()
            if destination == "00000000":
                packed = int(router, 16).to_bytes(4, sys.byteorder)
                probe.connect((socket.inet_ntoa(packed), 1))  # It sends nothing.
                return str(probe.getsockname()[0])
    return ""
