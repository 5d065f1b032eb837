"""A TCP listener that accepts a burst of connections in few event loop iterations.

uvloop accepts one connection per iteration. Under overload an iteration takes tens of milliseconds,
so requests would wait in the backlog for seconds, where neither admission nor a timeout applies.
It also has no limit on the connections that are in their TLS handshake.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable
from ssl import SSLContext

from topicring.runtime.tasks import TaskSet
from topicring.server.http.connections import STALL_TIMEOUT
from topicring.server.http.handshakes import HandshakeQueue
from topicring.server.http.tcp_state import is_established
from topicring.server.http.tls import TlsTransport
from topicring.transport.shared_port import PassedListener
from topicring.transport.sockets import bind_sockets, limit_connection_count

# A connection that overflows the backlog waits a second for its retransmission.
LISTEN_BACKLOG = 4096
# Paces a client that reconnects for each request.
MAX_ACCEPTS_PER_ITERATION = 64
# Accepted, but not yet known to the protocol factory, which limits the other connections.
MAX_OPENING_CONNECTIONS = 2048
OPENING_DESCRIPTOR_SHARE = 1 / 8
ACCEPT_RETRY_DELAY = 0.1


class Listener:
    def __init__(
        self,
        create_protocol: Callable[[], asyncio.Protocol],
        ssl_context: SSLContext | None,
        is_lagging: Callable[[], bool] = lambda: False,
    ) -> None:
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._sockets: list[socket.socket] = []
        self._opening: dict[socket.socket, None] = {}  # Oldest first.
        self._max_opening_count = limit_connection_count(
            MAX_OPENING_CONNECTIONS, OPENING_DESCRIPTOR_SHARE
        )
        self._handshakes = HandshakeQueue(time.monotonic, is_lagging)
        self._tasks = TaskSet(is_critical=False)

    def accept_passed_connections(self, listener: PassedListener) -> None:
        """A worker calls this instead of `start`."""
        self._sockets = [listener.dup()]
        self._watch_socket(self._sockets[0])

    async def start(self, host: str, port: int) -> int:
        """Listen, and return the bound port."""
        self._sockets = await bind_sockets(host, port)
        for listening in self._sockets:
            listening.listen(LISTEN_BACKLOG)
            self._watch_socket(listening)
        return int(self._sockets[0].getsockname()[1])

    async def close(self) -> None:
        while self._sockets:
            with self._sockets.pop() as listening:
                asyncio.get_running_loop().remove_reader(listening)
        # On cancellation, uvloop closes a transport without notifying its protocol, which may have
        # a request. Without TLS, an opening takes only a few iterations.
        while self._opening and self._ssl_context is None:
            await asyncio.sleep(0)
        await self._tasks.close()
        while self._opening:  # Their tasks were cancelled before they started.
            self._opening.popitem()[0].close()

    def _watch_socket(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            asyncio.get_running_loop().add_reader(listening, self._accept_connections, listening)

    def _accept_connections(self, listening: socket.socket) -> None:
        if len(self._opening) >= self._max_opening_count and self._ssl_context is not None:
            self._abort_oldest_handshake()
        free_count = self._max_opening_count - len(self._opening)
        for _ in range(min(free_count, MAX_ACCEPTS_PER_ITERATION)):
            try:
                accepted, _ = listening.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:  # Such as EMFILE. The socket stays readable, so the loop would spin.
                loop = asyncio.get_running_loop()
                loop.remove_reader(listening)
                loop.call_later(ACCEPT_RETRY_DELAY, self._watch_socket, listening)
                return
            self._opening[accepted] = None
            self._tasks.spawn(self._open_transport(accepted))

    def _abort_oldest_handshake(self) -> None:
        """Its task then fails, and frees its descriptor for a later iteration."""
        with contextlib.suppress(OSError):
            next(iter(self._opening)).shutdown(socket.SHUT_RDWR)

    async def _open_transport(self, accepted: socket.socket) -> None:
        try:
            if self._ssl_context is None:
                loop = asyncio.get_running_loop()
                await loop.connect_accepted_socket(self._create_protocol, accepted)
            elif await self._wait_for_handshake_turn(accepted):
                transport = TlsTransport(
                    self._ssl_context, self._create_protocol, self._handshakes.record_step
                )
                await transport.run_handshake(accepted, STALL_TIMEOUT)
        except OSError:
            pass  # The client disconnected, or the TLS handshake timed out.
        finally:
            del self._opening[accepted]

    async def _wait_for_handshake_turn(self, accepted: socket.socket) -> bool:
        """Wait for the client's hello, and then for its turn. Close `accepted`, or return True."""
        loop, is_open = asyncio.get_running_loop(), False
        turn: asyncio.Future[bool] = loop.create_future()

        def start_handshake() -> bool:
            if turn.done():
                return False
            turn.set_result(is_established(accepted))
            return turn.result()

        def handle_hello() -> None:
            loop.remove_reader(accepted)
            self._handshakes.add_handshake(start_handshake)

        loop.add_reader(accepted, handle_hello)
        try:
            async with asyncio.timeout(STALL_TIMEOUT):
                is_open = await turn
        finally:
            if not is_open:
                loop.remove_reader(accepted)
                accepted.close()
        return is_open
