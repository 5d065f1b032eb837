"""When a leader sends heartbeats, which are most of the cost of an idle group.

A lease request travels with the reply to a heartbeat, and a later round confirms it. Usually that
round is the next heartbeat, so a grant is two intervals old when it arrives. In a *low-latency*
group, half the voters get each heartbeat after the other members. Either part then confirms the
requests of the other, a grant is one interval old, and the interval can be longer.
"""

from collections.abc import Sequence

from topicring.consensus.local import LocalState
from topicring.consensus.progress import Progress
from topicring.consensus.tracker import GroupTracker

_LOW_LATENCY_ROUND_TRIP = 0.025
_SECOND_PART_DELAY = 0.15


class HeartbeatSchedule:
    def __init__(self, local: LocalState, tracker: GroupTracker, now: float) -> None:
        self._local = local
        self._tracker = tracker
        self.deadline = now
        self._interval_end = now
        self._earliest_end = now
        self._second_part: Sequence[Progress] = ()

    def is_interval_over(self, is_broadcasting: bool, now: float) -> bool:
        """An append to all members ends the interval early, and so replaces a heartbeat."""
        return now >= (self._earliest_end if is_broadcasting else self._interval_end)

    def begin_interval(self, now: float) -> Sequence[Progress]:
        """Return the members that get their heartbeats now."""
        local, tracker = self._local, self._tracker
        local.set_low_latency(self._is_low_latency())
        self._earliest_end = now + local.timing.heartbeat_interval / 2
        self.deadline = self._interval_end = now + local.heartbeat_interval
        self._second_part = ()
        if local.is_low_latency:
            self.deadline = now + _SECOND_PART_DELAY
            self._second_part = [voter for voter in tracker.voters if voter is not tracker.own][::2]
        return [each for each in tracker.followers.values() if each not in self._second_part]

    def take_second_part(self) -> Sequence[Progress]:
        self.deadline = self._interval_end
        return self._second_part

    def _is_low_latency(self) -> bool:
        """Each part must form a majority with the leader, so every voter has to count."""
        return len(self._tracker.voters) % 2 == 1 and all(
            follower.lag.round_trip <= _LOW_LATENCY_ROUND_TRIP
            and follower.round >= follower.heartbeat_round
            and not follower.is_recovering
            for follower in self._tracker.followers.values()
        )
