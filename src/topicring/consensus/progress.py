"""What a leader knows about one member."""

import math
from collections import deque
from typing import NamedTuple

from topicring.consensus.decay import DecayingValue
from topicring.consensus.messages import Grant, Status
from topicring.model.ring import Member

_MAX_PENDING_REQUESTS = 16

# Each late acknowledgement adds 1 to a decaying score. The thresholds differ for hysteresis.
_SCORE_HALF_LIFE = 5.0
_MAX_SCORE = 4.0
_SLOW_ABOVE_SCORE = 3.0
_TIMELY_BELOW_SCORE = 1.0


class GrantRequest(NamedTuple):
    number: int
    arrived_at: float
    round: int  # The first round that began after `arrived_at`.


class LagMonitor:
    """Times how long after the voter majority a member appends an index, one index at a time."""

    def __init__(self, target_index: int) -> None:
        self.target_index = target_index  # 0 while nothing is being timed.
        self._deadline = -math.inf  # The initial catch-up is overdue, but is not scored.
        self._score = DecayingValue(_SCORE_HALF_LIFE)
        self._is_slow = False

    def set_target(self, index: int, deadline: float) -> None:
        self.target_index = index
        self._deadline = deadline

    def record_append(self, index: int, now: float) -> None:
        if not 0 < self.target_index <= index:
            return
        self.target_index = 0
        if -math.inf < self._deadline < now:
            score = min(self._score.get_value(now) + 1, _MAX_SCORE)
            self._is_slow = self._is_still_slow(now) or score > _SLOW_ABOVE_SCORE
            self._score.set_value(score, now)

    def is_lagging(self, now: float) -> bool:
        return (self.target_index > 0 and now > self._deadline) or self._is_still_slow(now)

    def _is_still_slow(self, now: float) -> bool:
        return self._is_slow and self._score.get_value(now) >= _TIMELY_BELOW_SCORE


class Progress:
    def __init__(self, member: Member, next_index: int, lease_expiry: float, now: float) -> None:
        self.member = member
        self.can_hold_lease = False
        self.heard_at = now
        self.read_rate = 0.0
        self.lease_expiry = lease_expiry  # From this time on it certainly has no lease.

        self.next_index = next_index
        self.window_index = next_index - 1  # The entries after it, if sent, are in flight.
        self.rewind_round = 0  # Rejections of rounds up to this one are obsolete.
        self.needs_heartbeat = True
        self.reset_incarnation(0, 0, next_index)

    def reset_incarnation(self, incarnation: int, current_round: int, target_index: int) -> None:
        """Forget what an earlier process reported: its disk may have been rolled back."""
        self.incarnation = incarnation
        self.incarnation_round = current_round
        self.sequence = 0
        self.round = 0
        self.appended_index = 0
        self.synced_index = 0
        self.bulk_index = 0  # The last index that was sent on the bulk connection.
        self.lag = LagMonitor(target_index)
        self.is_closed = False

        self.is_recovering = False
        self.is_elector = False  # This incarnation voted in the leader's all-voters election.
        self.recovery_index = 0

        self.last_request = 0
        self.is_urgent = False
        self.pending_requests: deque[GrantRequest] = deque()
        self.confirmed_request: GrantRequest | None = None
        self.grant: Grant | None = None

    def record_status(self, status: Status, now: float, next_round: int) -> None:
        self.heard_at = now
        self.sequence = status.sequence
        self.round = status.round
        self.appended_index = status.appended_index
        self.synced_index = status.synced_index
        self.is_recovering = status.is_recovering
        self.is_urgent = status.is_urgent
        self.read_rate = status.read_rate
        self.lag.record_append(status.appended_index, now)
        self.add_request(status.request, now, next_round)
        if status.is_closing:
            self.is_closed = True
            self.lease_expiry = -math.inf

    def add_request(self, number: int, now: float, next_round: int) -> None:
        if number > self.last_request and len(self.pending_requests) < _MAX_PENDING_REQUESTS:
            self.last_request = number
            self.pending_requests.append(GrantRequest(number, now, next_round))
