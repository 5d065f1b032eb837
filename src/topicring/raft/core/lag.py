"""Distinguishes a slow member from a distant one. Every write waits for every lease holder."""

import math
from collections import deque

from topicring.raft.core.decay import DecayingValue

# The minimum of recent round trips is taken as the network's share, up to a limit.
_ROUND_TRIP_SAMPLE_COUNT = 8
_MAX_ROUND_TRIP = 0.2

# An append is late after one round trip plus the tolerance. It adds to a decaying score in
# proportion to its delay, and 1 at most. The thresholds differ for hysteresis.
_DELAY_TOLERANCE = 0.05
_DELAY_PER_POINT = 0.15
_SCORE_HALF_LIFE = 5.0
_MAX_SCORE = 4.0
_SLOW_ABOVE_SCORE = 3.0
_TIMELY_BELOW_SCORE = 1.0


class LagMonitor:
    """Times how long after the voter majority a member appends an index, one index at a time."""

    def __init__(self, target_index: int) -> None:
        self.target_index = target_index  # 0 while nothing is being timed.
        self.round_trip = _MAX_ROUND_TRIP
        self._round_trips: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)
        # The initial catch-up is overdue, but is not scored.
        self._overdue_at = -math.inf
        self._late_at = math.inf
        self._score = DecayingValue(_SCORE_HALF_LIFE)
        self._is_slow = False

    def record_round_trip(self, duration: float) -> None:
        self._round_trips.append(duration)
        self.round_trip = min(_MAX_ROUND_TRIP, *self._round_trips)

    def set_target(self, index: int, start_time: float, max_lag: float) -> None:
        self.target_index = index
        self._overdue_at = start_time + max_lag
        self._late_at = start_time + self.round_trip + _DELAY_TOLERANCE

    def record_append(self, index: int, now: float) -> None:
        if not 0 < self.target_index <= index:
            return
        self.target_index = 0
        if now > self._late_at:
            points = min((now - self._late_at) / _DELAY_PER_POINT, 1.0)
            score = min(self._score.get_value(now) + points, _MAX_SCORE)
            self._is_slow = self._is_still_slow(now) or score > _SLOW_ABOVE_SCORE
            self._score.set_value(score, now)

    def is_lagging(self, now: float) -> bool:
        return (self.target_index > 0 and now > self._overdue_at) or self._is_still_slow(now)

    def _is_still_slow(self, now: float) -> bool:
        return self._is_slow and self._score.get_value(now) >= _TIMELY_BELOW_SCORE
