"""Partitions without privileges, through a TCP proxy at each peer's advertised address.

One link carries calls in both directions, so a partition applies to the bytes from a sender to a
receiver, whichever of them dialed. Blocked bytes are held, as by TCP retransmission, and arrive
late when the partition ends.
"""

import asyncio
import contextlib
import functools
import itertools
import socket
import sys
from pathlib import Path

from tests.support.faults.exchange import get_loopback_host


def parse_address(address):
    host, port = address.removeprefix("http://").split(":")
    return host, int(port)


def find_socket_owner(local_address, remote_address, pids_by_name):
    """Return the name of the process that holds a TCP socket. TLS hides the dialer's name."""
    endpoints = " ".join(
        f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
        for host, port in (local_address, remote_address)
    )
    with Path("/proc/net/tcp").open() as table:
        inode = next((line.split()[9] for line in table if endpoints in line), None)
    for name, pid in pids_by_name.items():
        for descriptor_path in Path(f"/proc/{pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if descriptor_path.readlink().name == f"socket:[{inode}]":
                    return name
    return None


class ProxyNetwork:
    """Restarts an exchange's peers behind proxies, each with its own `--host`."""

    def __init__(self, exchange):
        self._exchange = exchange
        self._blocked_pairs = set()
        self._healed = asyncio.Event()
        self._servers = []
        self._tasks = set()

    async def start_proxies(self):
        exchange = self._exchange
        await exchange.kill_peers(*exchange.running_names)
        for peer in exchange.cluster.peers:
            host, port = parse_address(peer.address)
            listen_host = get_loopback_host(2)
            accept = functools.partial(self._accept_link, peer.name, (listen_host, port))
            self._servers.append(await asyncio.start_server(accept, host, port))
            options = ["--peer-listen", f"{listen_host}:{port}", "--host", peer.name]
            exchange.spawn_peer(peer.name, *options)
        await exchange.wait_until_healthy()

    async def close(self):
        for server in self._servers:
            server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def block_traffic(self, senders, receivers):
        self._blocked_pairs.update(itertools.product(senders, receivers))
        self._healed.clear()

    def heal_partitions(self):
        self._blocked_pairs.clear()
        self._healed.set()

    def _accept_link(self, *arguments):
        task = asyncio.create_task(self._forward_link(*arguments))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    async def _forward_link(self, acceptor, listen_address, reader, writer):
        pids = {name: self._exchange.get_pid(name) for name in self._exchange.running_names}
        endpoints = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
        with contextlib.closing(writer), contextlib.suppress(OSError):
            dialer = await asyncio.to_thread(find_socket_owner, *endpoints, pids)
            if dialer is None:
                return  # The dialer has already closed its socket.
            upstream_reader, upstream_writer = await asyncio.open_connection(*listen_address)
            await asyncio.gather(
                self._forward_bytes((dialer, acceptor), reader, upstream_writer),
                self._forward_bytes((acceptor, dialer), upstream_reader, writer),
            )

    async def _forward_bytes(self, pair, reader, writer):
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    await self._wait_until_unblocked(pair)
                    writer.write(data)
                    await writer.drain()
            # A partition also hides that the sender has closed the link.
            await self._wait_until_unblocked(pair)

    async def _wait_until_unblocked(self, pair):
        while pair in self._blocked_pairs:
            await self._healed.wait()
