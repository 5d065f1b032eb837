"""What the kernel knows about a client's connection before the event loop does.

After a pause of the process, a request and the end of its connection both wait in the socket. The
loop delivers the request first, and as if it had only just arrived.
"""

import asyncio
import fcntl
import math
import socket
import struct
import termios
import time
from collections import deque

from topicring.server.http.tls import TlsTransport

_TCP_ESTABLISHED = 1
# Linux's `struct tcp_info` up to `tcpi_last_data_recv`, which is in milliseconds.
_TCP_INFO = struct.Struct("B51xI")


class StallClock:
    """Bounds how long input can have waited for the event loop, to within one tick."""

    TICK_PERIOD = 0.25
    TICK_COUNT = 3  # After a stall, accepting a connection takes several iterations.
    MAX_TOTAL_LAG = 0.05
    MIN_SUSPEND_DURATION = 0.1

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._tick_times: deque[float] = deque(maxlen=self.TICK_COUNT)
        self._total_suspend_duration = _measure_total_suspend_duration()
        self._last_suspend = -math.inf, 0.0  # When the loop noticed it, and its duration.
        self._record_tick()

    def close(self) -> None:
        self._timer.cancel()

    def get_input_time(self) -> float:
        """Return a time before the recent stall, or the current time if there was none."""
        now, first_time = self._loop.time(), self._tick_times[0]
        lag = now - first_time - self.TICK_PERIOD * len(self._tick_times)
        return first_time if lag > self.MAX_TOTAL_LAG else now

    def add_suspend_duration(self, age: float) -> float:
        """Return `age`, plus the duration of a suspend of the host that may lie within it.

        Neither the loop's clock nor the kernel's age of a connection advances during a suspend.
        """
        self._detect_suspend()
        noticed_at, duration = self._last_suspend
        return age + duration if self._loop.time() - age <= noticed_at + self.MAX_TOTAL_LAG else age

    def _detect_suspend(self) -> None:
        duration = _measure_total_suspend_duration() - self._total_suspend_duration
        if duration > self.MIN_SUSPEND_DURATION:
            self._total_suspend_duration += duration
            self._last_suspend = self._loop.time(), duration

    def _record_tick(self) -> None:
        self._detect_suspend()
        self._tick_times.append(self._loop.time())
        self._timer: asyncio.TimerHandle = self._loop.call_later(
            self.TICK_PERIOD, self._record_tick
        )


def _measure_total_suspend_duration() -> float:
    # In this order, a preemption between the two readings cannot look like a suspend.
    return time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()


def has_unread_input(transport: asyncio.Transport) -> bool:
    """Return whether the kernel holds bytes from the client."""
    if transport.is_closing():
        return False
    return any(fcntl.ioctl(transport.get_extra_info("socket").fileno(), termios.FIONREAD, bytes(4)))


def has_client_closed(transport: asyncio.Transport) -> bool:
    if isinstance(transport, TlsTransport) and transport.has_received_eof:
        return True
    return _read_tcp_info(transport)[0] != _TCP_ESTABLISHED


def is_established(client: socket.socket) -> bool:
    """Return False once the client has closed a socket that has no transport yet."""
    state = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
    return state == _TCP_ESTABLISHED


def measure_receive_age(transport: asyncio.Transport) -> float:
    """Return the seconds since the last byte from the client reached this host."""
    return _read_tcp_info(transport)[1] / 1000


def _read_tcp_info(transport: asyncio.Transport) -> tuple[int, int]:
    if transport.is_closing():
        return 0, 0
    client = transport.get_extra_info("socket")
    return _TCP_INFO.unpack(client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
