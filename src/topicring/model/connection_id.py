"""The id of an HTTP connection, by which a client proves that no proxy could resend its request.

A proxy that resends must end the client's connection and open its own. So if the client and the
peer compute the same id, each from its own end, the peer has received the request's only copy.
"""

import functools
import hashlib
import socket
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Protocol

CONNECTION_ID_HEADER = "Topicring-Connection"
# Only over plain HTTP, where a proxy in another network namespace can have the client's addresses.
NETWORK_ID_HEADER = "Topicring-Network"


class TlsConnection(Protocol):
    def get_channel_binding(self) -> bytes | None: ...


def compute_connection_id(
    tls: TlsConnection | None, client_address: Sequence[Any], server_address: Sequence[Any]
) -> str:
    """Return the id of a connection between two socket addresses.

    With TLS it depends only on the handshake, so it survives address translation and tunnels.
    """
    binding = tls.get_channel_binding() if tls else None
    if not binding:
        # A listener on all IPv6 interfaces sees IPv4 addresses with this prefix.
        binding = " ".join(
            f"{host.removeprefix('::ffff:')} {port}"
            for host, port, *_ in (client_address, server_address)
        ).encode()
    return hashlib.sha256(binding).hexdigest()


@functools.cache
def compute_network_id() -> str:
    """Return the id of this process's network namespace. Without procfs, it is that of the host."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        name = f"{boot_id} {Path('/proc/self/ns/net').readlink()}"
    except OSError:
        name = socket.gethostname()
    return hashlib.sha256(name.encode()).hexdigest()


def is_direct_response(get_header: Callable[[str], str | None], connection_id: str) -> bool:
    """Return whether the peer is the other end of the client's connection `connection_id`."""
    if get_header(CONNECTION_ID_HEADER) != connection_id:
        return False
    return (
        network_id := get_header(NETWORK_ID_HEADER)
    ) is None or network_id == compute_network_id()


def format_id_headers(
    tls: TlsConnection | None, client_address: Sequence[Any], server_address: Sequence[Any]
) -> bytes:
    """Return the header lines with which a peer identifies its end of a connection."""
    connection_id = compute_connection_id(tls, client_address, server_address)
    network_line = "" if tls else f"{NETWORK_ID_HEADER}: {compute_network_id()}\r\n"
    return f"{CONNECTION_ID_HEADER}: {connection_id}\r\n{network_line}".encode()
