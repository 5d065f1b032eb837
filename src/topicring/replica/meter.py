"""A smoothed event rate that costs one addition per event."""

import math

TIME_CONSTANT = 10.0


class RateMeter:
    def __init__(self, now: float) -> None:
        self.event_count = 0  # Since the last update.
        self.rate = 0.0  # Events per second.
        self._update_time = now

    def update_rate(self, now: float) -> None:
        elapsed = now - self._update_time
        if elapsed > 0:
            weight = -math.expm1(-elapsed / TIME_CONSTANT)
            self.rate += weight * (self.event_count / elapsed - self.rate)
            self.event_count, self._update_time = 0, now
