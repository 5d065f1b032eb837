"""How many bytes a sender keeps in flight: to one member, or uncommitted in a group's log.

All later messages queue behind them. So a window follows the rate of delivery, whichever link, disk
or core limits that.
"""

import math

INITIAL_WINDOW_BYTES = 128 << 10
MAX_WINDOW_BYTES = 8 << 20
_MAX_BASE_LATENCY = 2.0
_UNUSED_HALF_LIFE = 5.0


class SendWindow:
    def __init__(
        self, queue_duration: float, min_bytes: int, limit_bytes: int = MAX_WINDOW_BYTES
    ) -> None:
        """A full window takes `queue_duration`, beyond the latency of the fastest delivery."""
        self.max_bytes = min(INITIAL_WINDOW_BYTES, limit_bytes)
        self._queue_duration = queue_duration
        self._min_bytes = min_bytes
        self._limit_bytes = limit_bytes
        self._base_latency = _MAX_BASE_LATENCY
        self._used_at = -math.inf

    def record_use(self, in_flight_bytes: int, now: float) -> None:
        """Let a window that is under half full decay: its rate may be gone when it is needed."""
        if 2 * in_flight_bytes >= self.max_bytes or self.max_bytes <= INITIAL_WINDOW_BYTES:
            self._used_at = now
        elif now >= self._used_at + _UNUSED_HALF_LIFE:
            share = math.exp2((self._used_at - now) / _UNUSED_HALF_LIFE)
            self.max_bytes = max(INITIAL_WINDOW_BYTES, int(share * self.max_bytes))
            self._used_at = now

    def record_delivery(self, byte_count: int, in_flight_bytes: int, latency: float) -> None:
        """`in_flight_bytes` were undelivered just after these `byte_count` had been sent."""
        self._base_latency = min(self._base_latency, latency)
        target_latency = self._base_latency + self._queue_duration
        estimate = in_flight_bytes * target_latency / latency if latency > 0 else math.inf
        if latency > target_latency:
            self.max_bytes = int(max(self._min_bytes, min(self.max_bytes, estimate)))
        elif estimate > self.max_bytes:
            # A shaper passes a small burst at once, so that proves nothing about a large one.
            proven_bytes = min(self.max_bytes + byte_count, 2 * in_flight_bytes, estimate)
            self.max_bytes = int(max(self.max_bytes, min(self._limit_bytes, proven_bytes)))
