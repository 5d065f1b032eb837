"""Choosing TCP ports for peers that bind them later, and again after each restart.

Ports come from outside the ephemeral range, so that no outgoing connection takes one. Clusters on
one host exclude each other by blocks: binding a block's abstract Unix socket reserves it, and the
kernel releases the reservation when the last process that holds the socket ends.
"""

import errno
import random
import socket
from collections.abc import Iterable
from pathlib import Path

from topicring.model.errors import TopicringError

_BLOCK_SIZE = 32
_FIRST_PORT = 10_240  # Above the ports of common services, and those that browsers block.
_PORT_LIMIT = 1 << 16
_DEFAULT_EPHEMERAL_RANGE = range(32_768, 61_000)


class PortReservations:
    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []

    def get_file_descriptors(self) -> list[int]:
        return [reservation.fileno() for reservation in self._sockets]

    def reserve_ports(self, ports: Iterable[int]) -> None:
        """Keep other clusters from choosing `ports`, unless their blocks are already reserved."""
        for block_start in {port - port % _BLOCK_SIZE for port in ports}:
            self._reserve_block(block_start)

    def allocate_ports(self, host: str, count: int) -> list[int]:
        """Reserve and return `count` ports that are free on `host`."""
        ports: list[int] = []
        for block_start in _list_candidate_blocks():
            if self._reserve_block(block_start):
                block = range(block_start, block_start + _BLOCK_SIZE)
                ports += [port for port in block if _is_port_free(host, port)]
            if len(ports) >= count:
                return ports[:count]
        raise TopicringError(f"{count} free ports are needed on {host}, found {len(ports)}")

    def claim_ports(self, host: str, ports: range) -> list[int]:
        """Reserve and return exactly `ports`, which must be free on `host`."""
        for port in ports:
            if port >= _PORT_LIMIT or not _is_port_free(host, port):
                raise TopicringError(
                    f"port {port} on {host} is not available, and the peers need "
                    f"{ports[0]}..{ports[-1]}; choose another base port"
                )
        self.reserve_ports(ports)
        return list(ports)

    def close(self) -> None:
        while self._sockets:
            self._sockets.pop().close()

    def _reserve_block(self, block_start: int) -> bool:
        reservation = socket.socket(socket.AF_UNIX)
        try:
            reservation.bind(f"\0topicring-ports-{block_start}")
        except OSError:
            reservation.close()
            return False
        self._sockets.append(reservation)
        return True


def read_ephemeral_range() -> range:
    try:
        low, high = Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()
    except OSError:
        return _DEFAULT_EPHEMERAL_RANGE
    return range(int(low), int(high) + 1)


def _list_candidate_blocks() -> list[int]:
    starts = list(range(_FIRST_PORT, _PORT_LIMIT, _BLOCK_SIZE))
    # A stopped cluster holds no reservation; a random order makes a collision with it unlikely.
    random.SystemRandom().shuffle(starts)
    ephemeral = read_ephemeral_range()
    # Ephemeral blocks come last, for hosts whose ephemeral range covers all ports.
    return sorted(starts, key=lambda start: ephemeral.start - _BLOCK_SIZE < start < ephemeral.stop)


def _is_port_free(host: str, port: int) -> bool:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        socket.create_server((host, port), family=family).close()
    except OSError as error:
        if error.errno == errno.EADDRINUSE:
            return False
        raise TopicringError(f"cannot listen on host {host}, port {port}: {error}") from error
    return True
