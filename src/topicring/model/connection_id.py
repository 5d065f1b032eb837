"""The id of an HTTP connection, by which a client proves that no proxy could resend its request.

A proxy that resends must end the client's connection and open its own. So if the client and the
peer compute the same id, each from its own end, the peer has received the request's only copy.
"""

import hashlib
from collections.abc import Sequence
from typing import Any, Protocol

CONNECTION_ID_HEADER = "Topicring-Connection"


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
