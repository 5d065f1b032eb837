"""Accepts the connections on a host's two ports, and passes each to a worker.

Unlike SO_REUSEPORT, this balances few connections evenly, avoids a worker that is unready or hangs,
and lets another peer reach a given worker. See journal/workers.md.
"""

import asyncio
import contextlib
import functools
import selectors
import socket
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from topicring.model.errors import TopicringError
from topicring.server.http.listener import LISTEN_BACKLOG, MAX_ACCEPTS_PER_ITERATION
from topicring.server.supervisor.table import WorkerSlot, WorkerState
from topicring.transport.address import parse_address
from topicring.transport.shared_port import HelloParser, pass_connection
from topicring.transport.sockets import bind_sockets, limit_connection_count
from topicring.transport.tls import (
    HANDSHAKE_DESCRIPTOR_SHARE,
    HANDSHAKE_TIMEOUT,
    MAX_QUEUED_HANDSHAKES,
)

_MAX_HELLO_BYTES = 1 << 14
_RETRY_DELAY = 0.01


class Route(NamedTuple):
    slot: WorkerSlot
    peer_sender: socket.socket
    http_sender: socket.socket
    is_retiring: bool

    def rank_for_clients(self) -> tuple[bool, ...]:
        """The lowest is the best."""
        return not self.slot.is_responsive, not self.slot.is_ready, self.is_retiring


class Dispatcher:
    def __init__(self) -> None:
        self._selector = selectors.DefaultSelector()
        self._routes: dict[int, Route] = {}  # The one that has waited longest for a client first.
        self._parser = HelloParser()
        self._http_listeners: list[socket.socket] = []
        # Clients for which no worker has room. Meanwhile, further ones wait in the backlog.
        self._clients: deque[socket.socket] = deque()
        self._paused_keys: list[selectors.SelectorKey] = []
        self._dialer_deadlines: dict[socket.socket, float] = {}  # Until their hello, oldest first.

    def listen_for_peers(self, address: str) -> list[socket.socket]:
        return self._listen(address, "the peer", self._accept_dialer)

    def listen_for_clients(self, address: str) -> list[socket.socket]:
        self._http_listeners = self._listen(address, "the HTTP API", self._accept_client)
        return self._http_listeners

    def close_http_listeners(self) -> None:
        self._resume_listeners()
        while self._http_listeners:
            with self._http_listeners.pop() as listener:
                self._selector.unregister(listener)

    def add_route(self, number: int, route: Route) -> None:
        self._routes[number] = route

    def remove_route(self, number: int) -> None:
        route = self._routes.pop(number)
        route.peer_sender.close()
        route.http_sender.close()

    def watch_socket(self, watched: socket.socket, callback: Callable[[], object]) -> None:
        self._selector.register(watched, selectors.EVENT_READ, callback)

    def dispatch_connections(self, timeout: float) -> None:
        """Handle the sockets that become readable first, within `timeout` seconds."""
        events = self._selector.select(_RETRY_DELAY if self._paused_keys else timeout)
        self._pass_clients()
        self._resume_listeners()
        for key, _ in events:
            # An earlier callback may have closed this socket, as a stop does the HTTP listeners.
            # A socket that was accepted since then may have the same descriptor number.
            if self._selector.get_map().get(key.fd) is key:
                key.data()
        limit = limit_connection_count(MAX_QUEUED_HANDSHAKES, HANDSHAKE_DESCRIPTOR_SHARE)
        while deadlines := self._dialer_deadlines:
            oldest = next(iter(deadlines))
            if len(deadlines) <= limit and time.monotonic() < deadlines[oldest]:
                break
            self._close_dialer(oldest)

    def close(self) -> None:
        """Close this process's descriptors. In a forked child, that leaves the parent's intact."""
        for key in (*self._selector.get_map().values(), *self._paused_keys):
            key.fileobj.close()  # type: ignore[union-attr]
        self._selector.close()
        for client in self._clients:
            client.close()
        for number in list(self._routes):
            self.remove_route(number)

    def _listen(
        self, address: str, description: str, accept: Callable[[socket.socket], bool]
    ) -> list[socket.socket]:
        try:
            listeners = asyncio.run(bind_sockets(*parse_address(address)))
        except OSError as error:
            raise TopicringError(f"cannot start {description} on {address}: {error}") from error
        for listener in listeners:
            listener.listen(LISTEN_BACKLOG)
            self.watch_socket(listener, functools.partial(self._accept_burst, listener, accept))
        return listeners

    def _accept_burst(
        self, listener: socket.socket, accept: Callable[[socket.socket], bool]
    ) -> None:
        try:
            if all(accept(listener) for _ in range(MAX_ACCEPTS_PER_ITERATION)):
                return
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError:  # Such as EMFILE. The socket stays readable, so the loop would spin.
            pass
        self._paused_keys.append(self._selector.unregister(listener))

    def _resume_listeners(self) -> None:
        while self._paused_keys:
            key = self._paused_keys.pop()
            self._selector.register(key.fileobj, key.events, key.data)

    def _accept_client(self, listener: socket.socket) -> bool:
        """Return whether the workers have room for another."""
        if not self._clients:
            self._clients.append(listener.accept()[0])
            self._pass_clients()
        return not self._clients

    def _pass_clients(self) -> None:
        while self._clients:
            routes = self._routes
            numbers = [n for n, route in routes.items() if route.slot.state == WorkerState.SERVING]
            for number in sorted(numbers, key=lambda number: routes[number].rank_for_clients()):
                if pass_connection(routes[number].http_sender, self._clients[0]):
                    routes[number] = routes.pop(number)
                    self._clients.popleft().close()
                    break
            else:
                return

    def _accept_dialer(self, listener: socket.socket) -> bool:
        dialer = listener.accept()[0]
        self._dialer_deadlines[dialer] = time.monotonic() + HANDSHAKE_TIMEOUT
        self.watch_socket(dialer, functools.partial(self._pass_dialer, dialer, 0))
        return True

    def _pass_dialer(self, dialer: socket.socket, seen_count: int) -> None:
        """The hello stays in the socket, for the worker."""
        with contextlib.suppress(OSError):
            data = dialer.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            if (number := self._parser.parse_worker_number(data)) in self._routes:
                dialer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
                pass_connection(self._routes[number].peer_sender, dialer)
            elif number is None and len(data) > seen_count:  # Otherwise the stream has ended.
                dialer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, len(data) + 1)
                callback = functools.partial(self._pass_dialer, dialer, len(data))
                self._selector.modify(dialer, selectors.EVENT_READ, callback)
                return
        self._close_dialer(dialer)

    def _close_dialer(self, dialer: socket.socket) -> None:
        del self._dialer_deadlines[dialer]
        self._selector.unregister(dialer)
        dialer.close()
