"""Blocking HTTP with keep-alive. `http.client` imports fastest; see journal/python-client.md."""

import contextlib
import http.client
import os
import selectors
import socket
import ssl
import threading
import time
from typing import NamedTuple
from urllib.parse import urlsplit

from topicring.client.dialing import Resolver, Selector, abort_socket, connect_socket
from topicring.client.effects import (
    CONNECT_TIMEOUT,
    HttpRequest,
    HttpResponse,
    Reply,
    TransportFailure,
    check_picklable,
)
from topicring.model.connection_id import compute_connection_id, is_direct_response
from topicring.runtime.proxies import Proxy, ProxySettings

MAX_IDLE_CONNECTIONS = 32


class _IncompleteRequestError(OSError):
    """The request was not sent whole, so no peer has acted on it."""


class _Connection(NamedTuple):
    url: str
    http: http.client.HTTPConnection
    id: str
    forwarding_proxy: Proxy | None  # It gets the requests themselves, and not a TLS tunnel.


class _Pool:
    """The idle connections of one process."""

    def __init__(self) -> None:
        self.process_id = os.getpid()
        self.lock = threading.Lock()
        self.idle: list[_Connection] = []  # Oldest first.
        self.resolver = Resolver()

    def close_connections(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self.idle.pop().http.close()


class SyncTransport:
    """Thread-safe: a connection belongs to one request at a time."""

    def __init__(self, ssl_context: ssl.SSLContext | None) -> None:
        self._ssl_context = self._active_context = ssl_context
        self._proxies = ProxySettings()
        self._pool = _Pool()

    def __reduce__(self) -> tuple[object, ...]:
        check_picklable(self._ssl_context)
        return SyncTransport, (None,)

    def send_request(self, request: HttpRequest) -> Reply:
        deadline = time.monotonic() + request.timeout
        pool = self._get_pool()
        try:
            connection = _take_connection(pool, request.url) or self._open_connection(request)
        except (OSError, UnicodeError) as error:
            return TransportFailure(error, may_have_arrived=False)
        connected_socket = connection.http.sock
        try:
            response = _exchange_messages(connection, request, deadline)
        except BaseException as error:
            abort_socket(connected_socket)
            connection.http.close()
            if isinstance(error, OSError | http.client.HTTPException):
                return TransportFailure(error, not isinstance(error, _IncompleteRequestError))
            raise
        with pool.lock:
            pool.idle.append(connection)
            if len(pool.idle) > MAX_IDLE_CONNECTIONS:
                pool.idle.pop(0).http.close()
        return response

    def close(self) -> None:
        pool = self._get_pool()
        with pool.lock:
            pool.close_connections()

    def _get_pool(self) -> _Pool:
        """A forked child must share no socket, and no thread of it would release a held lock."""
        if (pool := self._pool).process_id != os.getpid():
            self._pool = _Pool()
            pool.close_connections()
        return self._pool

    def _open_connection(self, request: HttpRequest) -> _Connection:
        parts = urlsplit(request.url)
        if parts.scheme == "https":
            context = self._active_context = self._active_context or ssl.create_default_context()
            connection: http.client.HTTPConnection = http.client.HTTPSConnection(
                parts.netloc, context=context
            )
        else:
            context, connection = None, http.client.HTTPConnection(parts.netloc)
        # As text, it would import the IDNA codec, whose import lock a fork could inherit.
        host = connection.host.encode("ascii")
        deadline = time.monotonic() + min(request.timeout, CONNECT_TIMEOUT)
        if (proxy := self._proxies.find_proxy(request.url)) is None:
            connected = self._connect_socket(host, connection.port, deadline)
        else:
            try:
                connected = self._connect_socket(proxy.host.encode("ascii"), proxy.port, deadline)
                if context:
                    address = parts.netloc if parts.port else f"{parts.netloc.rstrip(':')}:443"
                    _open_tunnel(connected, proxy, address, deadline)
            except OSError as error:
                raise proxy.build_failure(error) from None
        try:
            ends = connected.getsockname(), connected.getpeername()
        except OSError:
            connected.close()
            raise
        tls = context.wrap_socket(connected, server_hostname=host) if context else None
        connection.sock = tls or connected
        connection_id = compute_connection_id(tls, *ends)
        return _Connection(request.url, connection, connection_id, None if tls else proxy)

    def _connect_socket(self, host: bytes, port: int, deadline: float) -> socket.socket:
        return connect_socket(self._pool.resolver.resolve_name(host, port, deadline), deadline)


def _open_tunnel(connected: socket.socket, proxy: Proxy, address: str, deadline: float) -> None:
    try:
        connected.sendall(proxy.build_tunnel_request(address))
        head = bytearray()
        while not proxy.extend_tunnel_response(head, connected.recv(4096)):
            if time.monotonic() > deadline:
                raise TimeoutError("timed out")
    except BaseException:
        connected.close()
        raise


def _take_connection(pool: _Pool, url: str) -> _Connection | None:
    with pool.lock:
        for index in reversed(range(len(pool.idle))):
            if pool.idle[index].url == url:
                connection = pool.idle.pop(index)
                if _is_reusable(connection.http):
                    return connection
                connection.http.close()
    return None


def _is_reusable(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable only if the peer has closed it."""
    if connection.sock is None:
        return False
    with Selector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)


def _exchange_messages(pooled: _Connection, request: HttpRequest, deadline: float) -> HttpResponse:
    connection, connected_socket = pooled.http, pooled.http.sock

    def apply_deadline() -> None:
        # A socket's timeout holds for each system call, not for the whole exchange.
        remaining = deadline - time.monotonic()
        if remaining <= 0:
            raise TimeoutError("timed out")
        connected_socket.settimeout(remaining)

    if proxy := pooled.forwarding_proxy:
        prefix, headers = request.url, request.headers | proxy.build_forwarding_headers()
    else:
        prefix, headers = urlsplit(request.url).path, request.headers
    try:
        apply_deadline()
        connection.request(request.method, prefix + request.target, request.body, headers)
    except OSError as error:
        # A proxy may refuse a large body, and close the connection before it has all been sent.
        with contextlib.suppress(OSError, http.client.HTTPException):
            apply_deadline()
            with connection.getresponse() as response:
                connection.close()
                if 400 <= response.status < 500:
                    return HttpResponse(response.status, b"", proxy=proxy)
        raise _IncompleteRequestError(f"cannot send the request: {error}") from error
    apply_deadline()
    with connection.getresponse() as response:
        chunks = []
        while not response.isclosed() and response.length != 0:
            apply_deadline()
            chunks.append(response.read1(1 << 20))
        if response.length:
            raise http.client.IncompleteRead(b"".join(chunks), response.length)
        retry_after = response.getheader("Retry-After", "")
        is_direct = is_direct_response(response.getheader, pooled.id)
        return HttpResponse(response.status, b"".join(chunks), retry_after, is_direct, proxy)
