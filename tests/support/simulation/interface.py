"""A host's connection to the other hosts, and the faults that affect only that host."""

import collections
import math
from dataclasses import dataclass

_QUANTUM_BYTES = 4096


class Shaper:
    """A bandwidth limit, which the connections that use it share equally, as TCP flows do."""

    def __init__(self, scheduler, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self._scheduler = scheduler
        self._connections = collections.deque()

    def add_connection(self, connection):
        """Call `connection.transmit_bytes` in turn with the others, until it returns False."""
        self._connections.append(connection)
        if len(self._connections) == 1:
            self._start_quantum()

    def get_share(self):
        """Return the bytes a second that each busy connection gets."""
        return self.bytes_per_second / max(len(self._connections), 1)

    def _start_quantum(self):
        quantum = max(_QUANTUM_BYTES, self.bytes_per_second // 200)
        size = min(quantum, self._connections[0].shaped_byte_count)
        self._scheduler.call_later(size / self.bytes_per_second, self._finish_quantum, size)

    def _finish_quantum(self, size):
        connection = self._connections.popleft()
        if connection.transmit_bytes(size):
            self._connections.append(connection)
        if self._connections:
            self._start_quantum()


@dataclass(frozen=True)
class Interface:
    """The defaults are those of a healthy host. Traffic within a host bypasses its interface."""

    # What a firewall does to new connections: "pass", "drop" or "refuse". Open ones work.
    outbound_dials: str = "pass"
    inbound_dials: str = "pass"
    idle_timeout: float = math.inf  # A firewall then drops the connection's traffic, silently.
    uplink: Shaper | None = None
    downlink: Shaper | None = None
    max_frame_bytes: float = (
        math.inf
    )  # A larger frame blocks its stream, as an MTU black hole does.
    extra_delay: float = 0.0  # Of outbound frames.
    packet_loss_rate: float = 0.0  # Of outbound frames.


HEALTHY_INTERFACE = Interface()
