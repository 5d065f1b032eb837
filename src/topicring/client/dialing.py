"""Blocking connections to a name with several addresses, some of which may drop packets."""

import contextlib
import ipaddress
import os
import selectors
import socket
import struct
import threading
import time
from concurrent.futures import Future
from typing import Any

# Between the starts of the attempts at consecutive addresses (RFC 8305).
CONNECTION_ATTEMPT_DELAY = 0.25

# Neither allocates a file descriptor. Windows has no poll, and select fails above descriptor 1023.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

AddressInfo = tuple[Any, ...]  # An item of `socket.getaddrinfo`.

_NO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)


class Resolver:
    """Gives `getaddrinfo` a deadline. The next attempt takes over a lookup that has timed out."""

    def __init__(self) -> None:
        self._lookups: dict[tuple[bytes, int], Future[list[AddressInfo]]] = {}

    def resolve_name(self, host: bytes, port: int, deadline: float) -> list[AddressInfo]:
        with contextlib.suppress(ValueError):
            ipaddress.ip_address(host.decode())
            return [*socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
        lookup = self._lookups.get((host, port))
        if lookup is None or (lookup.done() and lookup.exception()):
            lookup = Future()
            try:
                threading.Thread(target=_run_lookup, args=(host, port, lookup), daemon=True).start()
            except RuntimeError:  # At the thread limit, or during the interpreter's shutdown.
                _run_lookup(host, port, lookup)
            self._lookups[host, port] = lookup
        try:
            addresses = lookup.result(deadline - time.monotonic())
        except TimeoutError:
            raise TimeoutError("name resolution timed out") from None
        self._lookups.pop((host, port), None)
        return addresses.copy()


def _run_lookup(host: bytes, port: int, lookup: Future[list[AddressInfo]]) -> None:
    try:
        lookup.set_result([*socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)])
    except Exception as error:
        lookup.set_exception(error)


def connect_socket(addresses: list[AddressInfo], deadline: float) -> socket.socket:
    """Return the first connection that succeeds. Earlier attempts go on while later ones start."""
    attempts: dict[int, socket.socket] = {}
    failure = OSError("the name has no address")
    try:
        with Selector() as selector:
            while addresses or attempts:
                if (remaining := deadline - time.monotonic()) <= 0:
                    raise TimeoutError("timed out")
                if addresses:
                    family, _, _, _, address = addresses.pop(0)
                    try:
                        attempt = _start_attempt(family, address)
                    except OSError as error:
                        failure = error
                        continue
                    attempts[selector.register(attempt, selectors.EVENT_WRITE).fd] = attempt
                delay = min(CONNECTION_ATTEMPT_DELAY, remaining / (len(addresses) + 1))
                for key, _ in selector.select(delay):
                    attempt = attempts.pop(selector.unregister(key.fd).fd)
                    if not (code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                        attempt.settimeout(remaining)
                        return attempt
                    attempt.close()
                    failure = OSError(code, os.strerror(code))
            raise failure
    finally:
        for attempt in attempts.values():
            attempt.close()


def abort_socket(connected: socket.socket) -> None:
    """Discard unsent bytes, and tell the peer even if a forked child has inherited the socket."""
    with contextlib.suppress(OSError), connected:
        connected.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
        connected.shutdown(socket.SHUT_RDWR)


def _start_attempt(family: int, address: tuple[object, ...]) -> socket.socket:
    with contextlib.ExitStack() as cleanup:
        attempt = cleanup.enter_context(socket.socket(family))
        attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        attempt.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            attempt.connect(address)
        cleanup.pop_all()
    return attempt
