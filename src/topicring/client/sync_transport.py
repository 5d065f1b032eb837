"""Blocking HTTP with keep-alive. Libraries take too long to import: journal/python-client.md."""

import contextlib
import os
import re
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
from topicring.client.http_messages import ResponseParser, format_request_head
from topicring.model.connection_id import compute_connection_id, is_direct_response
from topicring.runtime.proxies import Proxy, ProxySettings

MAX_IDLE_CONNECTIONS = 32
# A body up to this size shares a write with its head, so that the peer wakes only once.
MAX_JOINED_BODY_BYTES = 16 << 10
RECEIVE_BYTES = 64 << 10

_ZONE_PATTERN = re.compile(r"%.*(?=\])")  # Of an IPv6 address. It has a meaning only on this host.


class _IncompleteRequestError(OSError):
    """The request was not sent whole, so no peer has acted on it."""


class _Connection(NamedTuple):
    url: str
    socket: socket.socket
    host: str  # For the header.
    target_prefix: str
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
                self.idle.pop().socket.close()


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
        parser = ResponseParser()
        try:
            response = _exchange_messages(connection, request, parser, deadline)
        except BaseException as error:
            abort_socket(connection.socket)
            if isinstance(error, OSError):
                return TransportFailure(error, not isinstance(error, _IncompleteRequestError))
            raise
        finally:
            parser.close()
        if not parser.is_keep_alive:
            connection.socket.close()
            return response
        with pool.lock:
            pool.idle.append(connection)
            if len(pool.idle) > MAX_IDLE_CONNECTIONS:
                pool.idle.pop(0).socket.close()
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
        parts, context = urlsplit(request.url), None
        if parts.scheme == "https":
            context = self._active_context = self._active_context or ssl.create_default_context()
        default_port = 443 if context else 80
        # As text, it would import the IDNA codec, whose import lock a fork could inherit.
        host, port = (parts.hostname or "").encode("ascii"), parts.port or default_port
        deadline = time.monotonic() + min(request.timeout, CONNECT_TIMEOUT)
        if (proxy := self._proxies.find_proxy(request.url)) is None:
            connected = self._connect_socket(host, port, deadline)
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
        forwarding_proxy = None if tls else proxy
        return _Connection(
            request.url,
            tls or connected,
            _ZONE_PATTERN.sub("", parts.netloc).removesuffix(f":{default_port}").rstrip(":"),
            request.url if forwarding_proxy else parts.path,
            compute_connection_id(tls, *ends),
            forwarding_proxy,
        )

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
                if _is_reusable(connection.socket):
                    return connection
                connection.socket.close()
    return None


def _is_reusable(connected: socket.socket) -> bool:
    """An idle socket is readable only if the peer has closed it."""
    with Selector() as selector:
        selector.register(connected, selectors.EVENT_READ)
        return not selector.select(0)


def _exchange_messages(
    connection: _Connection, request: HttpRequest, parser: ResponseParser, deadline: float
) -> HttpResponse:
    connected, proxy = connection.socket, connection.forwarding_proxy

    def apply_deadline() -> None:
        # A socket's timeout holds for each system call, not for the whole exchange.
        remaining = deadline - time.monotonic()
        if remaining <= 0:
            raise TimeoutError("timed out")
        connected.settimeout(remaining)

    def receive_data() -> None:
        apply_deadline()
        parser.feed_data(connected.recv(RECEIVE_BYTES))

    headers = request.headers | proxy.build_forwarding_headers() if proxy else request.headers
    target, body = connection.target_prefix + request.target, request.body or b""
    head = format_request_head(request.method, target, connection.host, headers, request.body)
    try:
        for data in [head + body] if len(body) <= MAX_JOINED_BODY_BYTES else [head, body]:
            apply_deadline()
            connected.sendall(data)
    except OSError as error:
        # A proxy may refuse a large body, and close the connection before it has all been sent.
        with contextlib.suppress(OSError):
            while not parser.status:
                receive_data()
        parser.is_keep_alive = False
        if 400 <= parser.status < 500:
            return HttpResponse(parser.status, b"", proxy=proxy)
        raise _IncompleteRequestError(f"cannot send the request: {error}") from error
    while not parser.is_complete:
        receive_data()
    retry_after = parser.get_header("Retry-After") or ""
    is_direct = is_direct_response(parser.get_header, connection.id)
    return HttpResponse(parser.status, b"".join(parser.body_parts), retry_after, is_direct, proxy)
