"""A minimal keep-alive HTTP/1.1 client with callbacks.

A general client spends about as much CPU on a request as a peer does, which would distort a
benchmark that shares its machine with the peers. This one reads only responses with a
Content-Length, and creates no task, future or timer for a request on an open connection.
"""

import asyncio
import re
import ssl
import time
from collections.abc import Callable
from typing import Self
from urllib.parse import urlsplit

from topicring.bench.settings import BenchmarkError
from topicring.runtime.tasks import TaskSet

# Statuses of a request that got no response.
CONNECTION_FAILED = -1
TIMED_OUT = -2
TIMEOUT_RESOLUTION = 0.02

ResponseHandler = Callable[[int, bytes], None]

_RESPONSE_HEAD = re.compile(rb"HTTP/1\.[01] (\d{3}).*?\r\ncontent-length: *(\d+)", re.I | re.S)


class Server:
    """One URL, with its idle connections."""

    def __init__(self, url: str) -> None:
        try:
            parts = urlsplit(url)
            self.port = parts.port or (443 if parts.scheme == "https" else 80)
        except ValueError as error:
            raise BenchmarkError(f"url {url!r} is invalid: {error}") from error
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise BenchmarkError(f"url must be http://HOST:PORT or https://HOST:PORT, got {url!r}")
        self.url = url
        self.host = parts.hostname
        self.uses_tls = parts.scheme == "https"
        self.idle_connections: list[_Connection] = []
        self._prefix = parts.path.rstrip("/")
        self._headers = f"Host: {parts.netloc}\r\nContent-Type: application/json\r\n"

    def format_request(self, method: str, path: str, body: bytes = b"", headers: str = "") -> bytes:
        head = (
            f"{method} {self._prefix}{path} HTTP/1.1\r\n{self._headers}{headers}"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        return head.encode() + body


class _Connection(asyncio.Protocol):
    def __init__(self, server: Server, deadlines: dict["_Connection", float]) -> None:
        self.transport: asyncio.Transport | None = None
        self.handle_response: ResponseHandler | None = None
        self._server = server
        self._deadlines = deadlines
        self._chunks: list[bytes] = []
        self._status = 0  # Until the head is complete.
        self._missing_bytes = 0
        self._is_reusable = True

    def connection_lost(self, exc: Exception | None) -> None:
        self.abort(CONNECTION_FAILED)

    def data_received(self, data: bytes) -> None:
        if not self._status:
            if self._chunks:
                data = self._chunks.pop() + data
            head, separator, data = data.partition(b"\r\n\r\n")
            if not separator:
                self._chunks.append(head)
                return
            match = _RESPONSE_HEAD.match(head)
            if match is None or self.handle_response is None:
                self.abort(CONNECTION_FAILED)
                return
            self._status, self._missing_bytes = int(match[1]), int(match[2])
            self._is_reusable = b"connection: close" not in head.lower()
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return
        status, body = self._status, b"".join(self._chunks)
        self._status, self._chunks = 0, []
        if self._is_reusable:
            self._server.idle_connections.append(self)
            self._finish_request(status, body)
        else:
            self.abort(status, body)

    def abort(self, status: int, body: bytes = b"") -> None:
        transport, self.transport = self.transport, None
        if transport is not None:
            transport.abort()
        if self in self._server.idle_connections:
            self._server.idle_connections.remove(self)
        self._finish_request(status, body)

    def _finish_request(self, status: int, body: bytes) -> None:
        handle_response, self.handle_response = self.handle_response, None
        if handle_response is not None:
            del self._deadlines[self]
            handle_response(status, body)


class HttpClient:
    def __init__(self, urls: list[str]) -> None:
        self.servers = [Server(url) for url in urls]
        uses_tls = any(server.uses_tls for server in self.servers)
        self._tls_context = ssl.create_default_context() if uses_tls else None
        self._deadlines: dict[_Connection, float] = {}
        self._tasks = TaskSet()

    async def __aenter__(self) -> Self:
        self._tasks.spawn(self._expire_requests())
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._tasks.close()
        idle = [connection for server in self.servers for connection in server.idle_connections]
        for connection in [*self._deadlines, *idle]:
            connection.handle_response = None
            connection.abort(CONNECTION_FAILED)

    def send_request(
        self, server: Server, request: bytes, deadline: float, handle_response: ResponseHandler
    ) -> None:
        """Call `handle_response` once, by about `deadline` on the monotonic clock."""
        idle = server.idle_connections
        connection = idle.pop() if idle else _Connection(server, self._deadlines)
        connection.handle_response = handle_response
        self._deadlines[connection] = deadline
        if connection.transport is None:
            self._tasks.spawn(self._connect(server, connection, request, deadline))
        elif not connection.transport.is_closing():
            connection.transport.write(request)

    async def fetch_response(
        self, server: Server, request: bytes, timeout: float
    ) -> tuple[int, bytes]:
        future: asyncio.Future[tuple[int, bytes]] = asyncio.get_running_loop().create_future()

        def handle_response(status: int, body: bytes) -> None:
            if not future.done():
                future.set_result((status, body))

        self.send_request(server, request, time.monotonic() + timeout, handle_response)
        return await future

    async def _connect(
        self, server: Server, connection: _Connection, request: bytes, deadline: float
    ) -> None:
        context = self._tls_context if server.uses_tls else None
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                transport, _ = await asyncio.get_running_loop().create_connection(
                    lambda: connection, server.host, server.port, ssl=context
                )
        except OSError as error:
            connection.abort(TIMED_OUT if isinstance(error, TimeoutError) else CONNECTION_FAILED)
            return
        connection.transport = transport
        if connection.handle_response is None or transport.is_closing():
            connection.abort(CONNECTION_FAILED)
        else:
            transport.write(request)

    async def _expire_requests(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUT_RESOLUTION)
            now = time.monotonic()
            for connection in [key for key, deadline in self._deadlines.items() if deadline <= now]:
                connection.abort(TIMED_OUT)
