"""A TCP listener that accepts a burst of connections in few event loop iterations.

uvloop accepts one connection per iteration. Under overload an iteration takes tens of milliseconds,
so requests would wait in the backlog for seconds, where neither admission nor a timeout applies.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from ssl import SSLContext

from topicring.runtime.tasks import TaskSet
from topicring.server.http.connections import STALL_TIMEOUT

LISTEN_BACKLOG = 1024
# Bounds the TLS handshakes of one iteration.
MAX_ACCEPTS_PER_ITERATION = 64


class Listener:
    def __init__(
        self, create_protocol: Callable[[], asyncio.Protocol], ssl_context: SSLContext | None
    ) -> None:
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._handshake_timeout = None if ssl_context is None else STALL_TIMEOUT
        self._sockets: list[socket.socket] = []  # Duplicates of the server's listening sockets.
        self._tasks = TaskSet()

    async def start(self, host: str, port: int) -> int:
        """Listen, and return the bound port."""
        self._server = await asyncio.get_running_loop().create_server(
            self._accept_connections,
            host,
            port,
            backlog=LISTEN_BACKLOG,
            ssl=self._ssl_context,
            ssl_handshake_timeout=self._handshake_timeout,
        )
        self._sockets = [listening.dup() for listening in self._server.sockets]
        for listening in self._sockets:
            listening.setblocking(False)
        return int(self._sockets[0].getsockname()[1])

    async def close(self) -> None:
        self._server.close()
        for listening in self._sockets:
            listening.close()
        await self._tasks.close()

    def _accept_connections(self) -> asyncio.Protocol:
        """Return the protocol of the connection that the loop accepted, and accept more."""
        for listening in self._sockets:
            # The backlog is empty, or the loop's next accept handles the same error.
            with contextlib.suppress(OSError):
                for _ in range(MAX_ACCEPTS_PER_ITERATION - 1):
                    self._tasks.spawn(self._open_transport(listening.accept()[0]))
        return self._create_protocol()

    async def _open_transport(self, accepted: socket.socket) -> None:
        with contextlib.suppress(OSError):  # The client disconnected or failed the TLS handshake.
            await asyncio.get_running_loop().connect_accepted_socket(
                self._create_protocol,
                accepted,
                ssl=self._ssl_context,
                ssl_handshake_timeout=self._handshake_timeout,
            )
