"""Blocking connections to a name with several addresses, some of which may drop packets."""

import contextlib
import os
import selectors
import socket
import struct
import time

# Between the starts of the attempts at consecutive addresses (RFC 8305).
CONNECTION_ATTEMPT_DELAY = 0.25

# Neither allocates a file descriptor. Windows has no poll, and select fails above descriptor 1023.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

_NO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)


def connect_socket(host: bytes, port: int, timeout: float) -> socket.socket:
    """Return the first connection that succeeds. Earlier attempts go on while later ones start."""
    deadline = time.monotonic() + timeout
    addresses = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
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
