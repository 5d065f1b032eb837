"""Blocking HTTP with keep-alive. `http.client` imports fastest; see journal/python-client.md."""

import http.client
import os
import selectors
import threading
import time
from ssl import SSLContext
from urllib.parse import urlsplit

from topicring.client.effects import (
    CONNECT_TIMEOUT,
    HttpRequest,
    HttpResponse,
    Reply,
    TransportFailure,
)

MAX_IDLE_CONNECTIONS = 32

# Neither allocates a file descriptor. Windows has no poll, and select fails above descriptor 1023.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class SyncTransport:
    """Thread-safe: a connection belongs to one request at a time."""

    def __init__(self, ssl_context: SSLContext | None) -> None:
        self._ssl_context = ssl_context
        self._lock = threading.Lock()
        # (process id, URL, connection), oldest first. A forked child must not share a socket.
        self._idle: list[tuple[int, str, http.client.HTTPConnection]] = []

    def send_request(self, request: HttpRequest) -> Reply:
        deadline = time.monotonic() + request.timeout
        try:
            connection = self._take_connection(request.url) or self._open_connection(request)
        except (OSError, UnicodeError) as error:
            return TransportFailure(error, may_have_arrived=False)
        try:
            response = _exchange_messages(connection, request, deadline)
        except BaseException as error:
            connection.close()
            if isinstance(error, OSError | http.client.HTTPException):
                return TransportFailure(error, may_have_arrived=True)
            raise
        with self._lock:
            self._idle.append((os.getpid(), request.url, connection))
            if len(self._idle) > MAX_IDLE_CONNECTIONS:
                self._idle.pop(0)[2].close()
        return response

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop()[2].close()

    def _take_connection(self, url: str) -> http.client.HTTPConnection | None:
        owner = os.getpid(), url
        with self._lock:
            for index in reversed(range(len(self._idle))):
                if self._idle[index][:2] == owner:
                    connection = self._idle.pop(index)[2]
                    if _is_reusable(connection):
                        return connection
                    connection.close()
        return None

    def _open_connection(self, request: HttpRequest) -> http.client.HTTPConnection:
        parts = urlsplit(request.url)
        timeout = min(request.timeout, CONNECT_TIMEOUT)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout, context=self._ssl_context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout)
        )
        connection.connect()
        return connection


def _is_reusable(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable only if the peer has closed it."""
    if connection.sock is None:
        return False
    with _Selector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


def _exchange_messages(
    connection: http.client.HTTPConnection, request: HttpRequest, deadline: float
) -> HttpResponse:
    connected_socket = connection.sock

    def apply_deadline() -> None:
        # A socket's timeout holds for each system call, not for the whole exchange.
        remaining = deadline - time.monotonic()
        if remaining <= 0:
            raise TimeoutError("timed out")
        connected_socket.settimeout(remaining)

    apply_deadline()
    target = urlsplit(request.url).path + request.target
    connection.request(request.method, target, request.body, request.headers)
    apply_deadline()
    with connection.getresponse() as response:
        chunks = []
        while not response.isclosed() and response.length != 0:
            apply_deadline()
            chunks.append(response.read1(1 << 20))
        if response.length:
            raise http.client.IncompleteRead(b"".join(chunks), response.length)
        return HttpResponse(
            response.status, b"".join(chunks), response.getheader("Retry-After", "")
        )
