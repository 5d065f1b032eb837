"""Times how long after a voter majority one member appends and syncs, one index at a time."""

import math
from collections import deque

from topicring.model.impairment import Impairment
from topicring.raft.core.decay import DecayingValue

# The minimum of recent round trips is taken as the network's share, up to a limit.
_ROUND_TRIP_SAMPLE_COUNT = 8
_MAX_ROUND_TRIP = 0.2
_ADDED_DELAY_SAMPLE_COUNT = 4
# A member's distance is its least round trip in this period and the previous one. So a member
# whose process delays most replies is slow, and not distant.
_DISTANCE_PERIOD = 60.0

# An append that is late by over the tolerance adds to a decaying score in proportion to its
# delay, and 1 at most. The thresholds differ for hysteresis.
_DELAY_TOLERANCE = 0.05
_DELAY_PER_POINT = 0.15
_SCORE_HALF_LIFE = 5.0
_MAX_SCORE = 4.0
_SLOW_ABOVE_SCORE = 3.0
_TIMELY_BELOW_SCORE = 1.0
# A disk counts as slow for this long after an overdue sync, so that it is not timely between two.
_SLOW_DISK_DURATION = 5.0
_LASTING_IMPAIRMENT = 5.0


class ProgressMonitor:
    def __init__(self, initial_index: int) -> None:
        self.round_trip = _MAX_ROUND_TRIP
        self.append_index = initial_index  # The index that is being timed, or 0.
        self.reported_impairment: Impairment | None = None
        self.is_lagging = False
        self.delivery_rate = 0.0  # Bytes a second, of the last large append that was timed.
        self.write_age = 0.0
        self.impairment: Impairment | None = None
        self.impaired_since = math.inf
        self.probation_start = -math.inf  # The last time at which it had a lasting impairment.
        self._round_trips: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)
        self.distance = _MAX_ROUND_TRIP
        self._least_round_trips = [math.inf, math.inf]
        self._distance_period_end = -math.inf
        self._append_deadline = -math.inf  # The initial catch-up is overdue, but is not scored.
        self._late_at = math.inf
        self._score = DecayingValue(_SCORE_HALF_LIFE)
        self._is_slow = False
        self._sync_index = 0
        self._sync_deadline = math.inf
        self._slow_disk_until = -math.inf

    @property
    def is_catching_up(self) -> bool:
        return self.append_index > 0 and self._append_deadline == -math.inf

    @property
    def link_fault(self) -> Impairment | None:
        reported = self.reported_impairment
        return None if reported is None or reported.affects_only_leaders else reported

    def record_round_trip(self, duration: float, now: float) -> None:
        if now >= self._distance_period_end:
            self._least_round_trips = [self._least_round_trips[1], math.inf]
            self._distance_period_end = now + _DISTANCE_PERIOD
        self._least_round_trips[1] = min(self._least_round_trips[1], duration)
        self.distance = min(_MAX_ROUND_TRIP, *self._least_round_trips)
        self._round_trips.append(duration)
        self.round_trip = min(_MAX_ROUND_TRIP, *self._round_trips)

    def get_added_delay(self) -> float:
        """Return the seconds by which each of the last few round trips exceeded the least."""
        recent = list(self._round_trips)[-_ADDED_DELAY_SAMPLE_COUNT:]
        return max(0.0, min(recent) - min(self._least_round_trips)) if recent else 0.0

    def expect_append(self, index: int, start_time: float, allowance: float, limit: float) -> None:
        """From `start_time`, the append is late after `allowance`, and overdue after `limit`."""
        self.append_index = index
        self._append_deadline = start_time + limit
        self._late_at = start_time + allowance + _DELAY_TOLERANCE

    def record_append(self, index: int, now: float) -> None:
        if not 0 < self.append_index <= index:
            return
        self.append_index = 0
        if now > self._late_at:
            points = min((now - self._late_at) / _DELAY_PER_POINT, 1.0)
            score = min(self._score.get_value(now) + points, _MAX_SCORE)
            self._is_slow = self._is_still_slow(now) or score > _SLOW_ABOVE_SCORE
            self._score.set_value(score, now)

    def expect_sync(self, index: int, deadline: float) -> None:
        if deadline < self._sync_deadline:
            self._sync_index, self._sync_deadline = index, deadline

    def cancel_sync(self) -> None:
        self._sync_deadline = math.inf

    def check_sync(self, synced_index: int, reported_at: float, is_disk_busy: bool) -> None:
        if synced_index >= self._sync_index:
            self.cancel_sync()
        elif is_disk_busy and reported_at > self._sync_deadline:
            self._slow_disk_until = reported_at + _SLOW_DISK_DURATION

    def is_append_late(self, now: float) -> bool:
        if self.is_lagging and self.reported_impairment is Impairment.CPU_STARVED:
            return True  # It has just been too slow to lead. A lease would stall the next write.
        return (self.append_index > 0 and now > self._append_deadline) or self._is_still_slow(now)

    def is_disk_slow(self, now: float) -> bool:
        return now < self._slow_disk_until

    def record_impairment(
        self, impairment: Impairment | None, is_impaired: bool, now: float
    ) -> None:
        self.impairment = impairment
        self.impaired_since = min(self.impaired_since, now) if is_impaired else math.inf
        if impairment is not None and now - self.impaired_since > _LASTING_IMPAIRMENT:
            self.probation_start = now

    def _is_still_slow(self, now: float) -> bool:
        return self._is_slow and self._score.get_value(now) >= _TIMELY_BELOW_SCORE
