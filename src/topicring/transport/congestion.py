"""Whether packets queue in the network, from the kernel's measurements of the links' round trips.

The kernel of the other host acknowledges packets, so a peer that is busy or paused is no cause.
"""

import asyncio
import socket
import struct
from collections.abc import Iterable

# Linux's `struct tcp_info` up to `tcpi_min_rtt`: `tcpi_ca_state`, `tcpi_last_ack_recv` in
# milliseconds, and `tcpi_rtt` and `tcpi_min_rtt` in microseconds.
_TCP_INFO = struct.Struct("xB54xI8xI76xI")
_TCP_CA_RECOVERY = 3  # From this state on, a packet has been lost.
MAX_SAMPLE_AGE = 0.25
MIN_QUEUE_DELAY = 0.05  # Above the 40 ms for which an acknowledgement may be delayed.
MAX_PROBED_HOSTS = 9
MIN_CONGESTED_HOSTS = 2


def probe_congestion(transport: asyncio.Transport) -> bool | None:
    """Return whether the path loses or queues packets; None without a recent acknowledgement."""
    if transport.is_closing():
        return None
    tcp_socket = transport.get_extra_info("socket")
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    if len(info) < _TCP_INFO.size:  # A sandbox's kernel may report fewer fields.
        return None
    state, age_ms, round_trip, min_round_trip = _TCP_INFO.unpack(info)
    if age_ms / 1000 > MAX_SAMPLE_AGE:
        return None
    # On a long path, any large transfer keeps about one round trip's bytes in the queue.
    is_queued = (round_trip - 2 * min_round_trip) / 1e6 > MIN_QUEUE_DELAY
    return bool(is_queued or state >= _TCP_CA_RECOVERY)


def is_majority_congested(probes: Iterable[tuple[str, bool | None]]) -> bool:
    """Each probe is a host and a result of `probe_congestion`. Only the first few are taken."""
    results: dict[str, bool] = {}
    for host, is_congested in probes:
        if is_congested is not None:
            results.setdefault(host, is_congested)
            if len(results) == MAX_PROBED_HOSTS:
                break
    count = sum(results.values())
    return count >= MIN_CONGESTED_HOSTS and 2 * count > len(results)
