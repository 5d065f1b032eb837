"""When a leader sends heartbeats, which are most of the cost of an idle group.

A lease request travels with the reply to a heartbeat, and a later round confirms it. Usually that
round is the next heartbeat, so a grant is two intervals old when it arrives. In a *low-latency*
group, half the voters get each heartbeat after the other members. Either part then confirms the
requests of the other, a grant is one interval old, and the interval can be longer.
"""

import math
from collections.abc import Iterable, Sequence

from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import Progress
from topicring.raft.core.tracker import GroupTracker

_LOW_LATENCY_ROUND_TRIP = 0.025
_SECOND_PART_DELAY = 0.15
# After an append to all members, the second part waits for the next append to replace it.
_SECOND_PART_DELAY_AFTER_APPEND = 0.4
# An append that is to carry a heartbeat is planned this much earlier, to allow for loop lag. The
# lead differs between leaders, so that groups whose appends coincide once drift apart again.
_APPEND_LEADS_MS = range(30, 94)


class HeartbeatSchedule:
    def __init__(self, local: LocalState, tracker: GroupTracker, now: float) -> None:
        self._local = local
        self._tracker = tracker
        self.deadline = now
        self.interval_end = now
        self._interval_start = -math.inf
        self._second_part: Sequence[Progress] = ()

    def align_delay(self, delay: float, now: float) -> float:
        """Shorten `delay`, so that an append after it replaces the last heartbeat within it."""
        lead = _APPEND_LEADS_MS[self._local.id % len(_APPEND_LEADS_MS)] / 1000
        excess = (now + delay + lead - self.interval_end) % self._local.heartbeat_interval
        return delay - excess if excess < delay else delay

    def record_broadcast(self, now: float) -> None:
        """Let an append to all members carry the next heartbeat, or else the second part."""
        age = now - self._interval_start
        if age >= self._local.heartbeat_interval / 2:
            self.deadline = self.interval_end = now
        elif self.deadline < self.interval_end and age > 2 * _LOW_LATENCY_ROUND_TRIP:
            self.deadline = now  # The requests that the second part confirms have arrived.

    def begin_interval(self, is_broadcasting: bool, now: float) -> Iterable[Progress]:
        """Return the active members that get their heartbeats now."""
        local, tracker = self._local, self._tracker
        local.set_low_latency(self._is_low_latency())
        self._interval_start = now
        self.deadline = self.interval_end = now + local.heartbeat_interval
        if not local.is_low_latency:
            return tracker.active.values()
        self._second_part = [voter for voter in tracker.voters if voter is not tracker.own][::2]
        if is_broadcasting:
            self.deadline = now + _SECOND_PART_DELAY_AFTER_APPEND
            return tracker.active.values()
        self.deadline = now + _SECOND_PART_DELAY
        return [item for item in tracker.active.values() if item not in self._second_part]

    def take_second_part(self) -> Sequence[Progress]:
        self.deadline = self.interval_end
        return self._second_part

    def _is_low_latency(self) -> bool:
        """Each part must form a majority with the leader, so every voter has to count."""
        settings = self._local.log.configuration.settings
        if settings.old_voter_ids or settings.vacant_ids:
            return False
        return len(self._tracker.voters) % 2 == 1 and all(
            follower.monitor.round_trip <= _LOW_LATENCY_ROUND_TRIP
            and follower.round >= follower.heartbeat_round
            for follower in self._tracker.active.values()
            if not follower.member.is_absent
        )
