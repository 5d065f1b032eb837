"""How the workers of one credential share a port: its acceptor passes them the connections.

A dialer names the worker in the server name of its TLS hello. Without one, it reaches worker 1.
"""

import contextlib
import socket
import ssl
from typing import Any

from topicring.model.worker_names import MAX_WORKER_COUNT

SERVER_NAMES = {number: f"worker-{number}" for number in range(2, MAX_WORKER_COUNT + 1)}
_WORKER_NUMBERS = {name: number for number, name in SERVER_NAMES.items()}


class HelloParser:
    def __init__(self) -> None:
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.sni_callback = self._record_server_name
        self._server_name = ""

    def parse_worker_number(self, data: bytes) -> int | None:
        """Return the worker for a connection that starts with `data`; None if that is too short."""
        self._server_name, incoming = "", ssl.MemoryBIO()
        incoming.write(data)
        with contextlib.suppress(ssl.SSLError):  # The worker reports an invalid hello.
            try:
                self._context.wrap_bio(incoming, ssl.MemoryBIO(), server_side=True).do_handshake()
            except ssl.SSLWantReadError:
                return None
        return _WORKER_NUMBERS.get(self._server_name, 1)

    def _record_server_name(self, _: object, server_name: str | None, __: object) -> int:
        self._server_name = server_name or ""
        return ssl.ALERT_DESCRIPTION_USER_CANCELLED


class PassedListener(socket.socket):
    """A worker's end of a socket pair. It acts as a listener, with the passed connections."""

    def accept(self) -> tuple[socket.socket, Any]:
        if not (descriptors := socket.recv_fds(self, 1, 1)[1]):
            raise ConnectionAbortedError("the process has no free file descriptor")
        return socket.socket(fileno=descriptors[0]), None


def create_passing_pair() -> tuple[socket.socket, PassedListener]:
    sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM)
    listener = PassedListener(fileno=receiver.detach())
    sender.setblocking(False)
    listener.setblocking(False)
    return sender, listener


def pass_connection(sender: socket.socket, connection: socket.socket) -> bool:
    """Return False if the worker has exited, or its queue is full."""
    try:
        socket.send_fds(sender, [b"\0"], [connection.fileno()])
    except OSError:
        return False
    return True
