"""How many bytes a copy keeps in flight.

The target's leader sends each stage to every member, and its own range's writes queue behind them.
So the window follows the rate at which stages commit, whichever link limits that.
"""

import math

MIN_WINDOW_BYTES = 32 << 10
INITIAL_WINDOW_BYTES = 128 << 10
MAX_WINDOW_BYTES = 8 << 20
# The window takes this many seconds to commit, beyond the latency of the fastest stage.
QUEUE_DURATION = 1.0
_MAX_BASE_LATENCY = 2.0


class CopyWindow:
    def __init__(self) -> None:
        self.max_bytes = INITIAL_WINDOW_BYTES
        self._base_latency = _MAX_BASE_LATENCY

    def record_commit(self, stage_bytes: int, in_flight_bytes: int, latency: float) -> None:
        """`in_flight_bytes` were uncommitted when the stage was sent, including its own."""
        self._base_latency = min(self._base_latency, latency)
        target_latency = self._base_latency + QUEUE_DURATION
        estimate = in_flight_bytes * target_latency / latency if latency > 0 else math.inf
        if latency > target_latency:
            self.max_bytes = int(max(MIN_WINDOW_BYTES, min(self.max_bytes, estimate)))
        elif estimate > self.max_bytes:
            self.max_bytes = int(min(MAX_WINDOW_BYTES, self.max_bytes + stage_bytes, estimate))
