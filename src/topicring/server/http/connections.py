"""Client connections, and the bounds on what slow or stalled ones can hold.

At a bound, the oldest holder is disconnected rather than the newest client refused: otherwise a
few stalled clients would lock everyone else out.
"""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import cast

from topicring.model.errors import InvalidRequestError
from topicring.runtime.tasks import TaskSet
from topicring.server.http.messages import Request, RequestParser, Response, encode_head
from topicring.server.http.responses import build_error_response

MAX_CONNECTIONS = 4096
# Also bounds the time to send a request's headers. Longer than the 60 s of common proxies.
KEEPALIVE_TIMEOUT = 120.0
# For a TLS handshake, and for a request or response body that makes no progress.
STALL_TIMEOUT = 15.0
# Bodies up to this size bypass the budget, since the number of connections bounds their total.
SMALL_BODY_BYTES = 64 << 10

RequestHandler = Callable[["Connection", Request], Awaitable[Response]]


class Connection(asyncio.Protocol):
    """Answers the requests of one client in order, in one task."""

    task: asyncio.Task[None]
    _transport: asyncio.Transport
    _idle_timer: asyncio.TimerHandle

    def __init__(self, manager: "ConnectionManager", handle_request: RequestHandler) -> None:
        self.is_idle = True  # No request has complete headers.
        self._manager = manager
        self._handle_request = handle_request
        self._loop = asyncio.get_running_loop()
        self._idle_since = self._loop.time()
        self._parser = RequestParser()
        self._waiter: asyncio.Future[None] | None = None
        self._is_reading_paused = False
        self._is_writing_paused = False

    def get_hosts(self) -> tuple[str | None, str | None]:
        """Return the local and the remote IP address; None if the socket is already closed."""
        local, remote = map(self._transport.get_extra_info, ("sockname", "peername"))
        return local and local[0], remote and remote[0]

    async def extend_body(self, request: Request) -> None:
        """Receive more of `request.body`. Raises OSError or InvalidRequestError."""
        async with asyncio.timeout(STALL_TIMEOUT):
            await self._receive_data()
        while self._parser.unparsed and not request.is_complete:
            self._parser.parse_slice()

    async def send_response(self, request: Request, response: Response) -> None:
        """Send in chunks, so that the transport holds no copy and progress is observable."""
        request.is_answered = True
        if not request.is_complete and b"expect" in request.headers:
            request.is_keep_alive = False  # The client may or may not send the body now.
        body = b"" if request.method == "HEAD" else response.body
        head = encode_head(response, request.is_keep_alive)
        for offset in range(0, len(body) or 1, SMALL_BODY_BYTES):
            self.write_data(head + body[offset : offset + SMALL_BODY_BYTES])
            head = b""
            if self._is_writing_paused:
                await self._wait_until_writable()

    def write_data(self, data: bytes) -> None:
        self._check_open()
        self._transport.write(data)

    def abort(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._idle_timer = self._loop.call_later(KEEPALIVE_TIMEOUT, self._check_idleness)
        self.task = self._manager.tasks.spawn(self._serve_requests())
        self._manager.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._idle_timer.cancel()
        self._manager.remove_connection(self)
        self._wake_task()

    def data_received(self, data: bytes) -> None:
        self._parser.unparsed += data
        if len(self._parser.unparsed) > SMALL_BODY_BYTES:
            self._is_reading_paused = True
            self._transport.pause_reading()
        self._wake_task()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._wake_task()

    async def _serve_requests(self) -> None:
        try:
            while await self._serve_request() and not self._manager.is_closing:
                if self._parser.requests or self._parser.unparsed:
                    await asyncio.sleep(0)  # Pipelined requests must not monopolize the loop.
        except (ConnectionError, TimeoutError):
            self.abort()
        finally:
            self.is_idle = True  # The idle timer aborts a close that stalls.
            self._transport.close()
            self._parser.unparsed.clear()  # The parser is in a reference cycle.

    async def _serve_request(self) -> bool:
        """Answer the next request. Return whether another may follow."""
        try:
            while not self._parser.requests:
                await self._receive_data()
                self._parser.parse_slice()
        except InvalidRequestError as error:
            response = build_error_response(error)
            self.write_data(encode_head(response, is_keep_alive=False) + response.body)
            return False
        request = self._parser.requests.popleft()
        self.is_idle = False
        self._manager.mark_used(self)
        response = await self._handle_request(self, request)
        request.body.clear()  # Of a refused request.
        if not request.is_answered:
            await self.send_response(request, response)
        if not request.is_complete:
            await self._discard_body(request)
        self.is_idle, self._idle_since = True, self._loop.time()
        return request.is_keep_alive and request.is_complete

    async def _discard_body(self, request: Request) -> None:
        """Closing with unread data would reset the connection, and could destroy the response."""
        with contextlib.suppress(InvalidRequestError):
            async with asyncio.timeout(STALL_TIMEOUT):
                while not request.is_complete:
                    await self.extend_body(request)
                    request.body.clear()

    async def _receive_data(self) -> None:
        while not self._parser.unparsed:
            if self._is_reading_paused and not self._transport.is_closing():
                self._is_reading_paused = False
                self._transport.resume_reading()
            else:
                await self._wait_for_transport()

    async def _wait_until_writable(self) -> None:
        async with asyncio.timeout(STALL_TIMEOUT):
            while self._is_writing_paused:
                await self._wait_for_transport()

    def _wait_for_transport(self) -> Awaitable[None]:
        self._check_open()
        self._waiter = self._loop.create_future()
        return self._waiter

    def _wake_task(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _check_open(self) -> None:
        if self._transport.is_closing():
            raise ConnectionResetError("the client's connection is closed")

    def _check_idleness(self) -> None:
        idle_duration = self._loop.time() - self._idle_since if self.is_idle else 0.0
        if idle_duration >= KEEPALIVE_TIMEOUT:
            self.abort()
        else:
            delay = KEEPALIVE_TIMEOUT - idle_duration
            self._idle_timer = self._loop.call_later(delay, self._check_idleness)


class ConnectionManager:
    """Past MAX_CONNECTIONS it closes the least recently used connection."""

    def __init__(self, handle_request: RequestHandler) -> None:
        self.tasks = TaskSet()
        self.is_closing = False
        self._handle_request = handle_request
        self._connections: OrderedDict[Connection, None] = OrderedDict()

    def create_connection(self) -> Connection:
        return Connection(self, self._handle_request)

    def add_connection(self, connection: Connection) -> None:
        self._connections[connection] = None
        if len(self._connections) > MAX_CONNECTIONS:
            self._connections.popitem(last=False)[0].abort()

    def mark_used(self, connection: Connection) -> None:
        if connection in self._connections:
            self._connections.move_to_end(connection)

    def remove_connection(self, connection: Connection) -> None:
        self._connections.pop(connection, None)

    async def shutdown(self, timeout: float) -> None:
        """Give the requests in progress `timeout` seconds, and close every connection."""
        self.is_closing = True
        if busy_tasks := [each.task for each in self._connections if not each.is_idle]:
            await asyncio.wait(busy_tasks, timeout=timeout)
        for connection in list(self._connections):
            connection.abort()
        await self.tasks.close()
