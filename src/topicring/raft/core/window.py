"""How many bytes a sender keeps in flight: to one member, or uncommitted in a group's log.

All later messages queue behind them. So a window follows the rate of delivery, whichever link, disk
or core limits that.
"""

import math

INITIAL_WINDOW_BYTES = 128 << 10
MAX_WINDOW_BYTES = 8 << 20
_MAX_BASE_LATENCY = 2.0


class SendWindow:
    def __init__(self, queue_duration: float, min_bytes: int) -> None:
        """A full window takes `queue_duration`, beyond the latency of the fastest delivery."""
        self.max_bytes = INITIAL_WINDOW_BYTES
        self._queue_duration = queue_duration
        self._min_bytes = min_bytes
        self._base_latency = _MAX_BASE_LATENCY

    def record_delivery(self, byte_count: int, in_flight_bytes: int, latency: float) -> None:
        """`in_flight_bytes` were undelivered just after these `byte_count` had been sent."""
        self._base_latency = min(self._base_latency, latency)
        target_latency = self._base_latency + self._queue_duration
        estimate = in_flight_bytes * target_latency / latency if latency > 0 else math.inf
        if latency > target_latency:
            self.max_bytes = int(max(self._min_bytes, min(self.max_bytes, estimate)))
        elif estimate > self.max_bytes:
            self.max_bytes = int(min(MAX_WINDOW_BYTES, self.max_bytes + byte_count, estimate))
