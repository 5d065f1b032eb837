"""The clocks in which a write's deadline is stated, and their jumps.

A peer that resumes from a memory snapshot still holds the requests of that moment, which it may
have answered since. Its monotonic clock shows no gap. Only its wall clock, once corrected, or a
leader's does: it seems to jump forward. That cannot be told from a wrong clock. So a request that
arrived before a jump goes on only while the leader's clock finds its idempotency key recent. A key
from a fast clock looks too recent, so the peer also uses other peers' time at the request's
arrival: its voters', or without those the last leader's that has replied.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.ring import GroupId
from topicring.runtime.environment import Runtime

# An attempt starts within this time of being sent. With an unnoticed step of each of the two
# clocks, that is less than the age of 15 s from which a snapshot must do no harm.
MAX_START_TIMEOUT = 12.0
MAX_UNNOTICED_STEP = 1.0
MAX_KEY_LEAD = 5.0  # A key from a clock that is further ahead says nothing about its request's age.
# A request that was still in its socket seems to arrive just after the jump.
ARRIVAL_MARGIN = 0.1
MAX_GROUP_COUNT = 4096
MAX_RISE_COUNT = 64  # One restore causes a few.


@dataclass(slots=True)
class _GroupClock:
    offset: float = 0.0  # From `read_wall_time` to the leader's clock.
    lowest_offset: float = 0.0  # Since the last jump.
    jump_time: float = -math.inf


_AGREEING_CLOCK = _GroupClock()


class WriteClock:
    def __init__(self, runtime: Runtime) -> None:
        # The seconds by which the wall clock is ahead of those of this peer's group.
        self.get_clock_error: Callable[[], float] = lambda: 0.0
        # From the monotonic clock to that group's wall time; inf if it is unknown.
        self.get_voter_offset: Callable[[], float] = lambda: math.inf
        self._runtime = runtime
        self._read_time = runtime.get_time()
        self._wall_offset = runtime.get_wall_time() - self._read_time
        self._jump_time = -math.inf
        # From the monotonic clock to other peers' wall time, and the own clock's lead over that.
        self._witness_offset, self._witness_lead = math.inf, 0.0
        self._latest_offset = math.inf  # From the monotonic clock to the latest correct wall time.
        self._rises: deque[tuple[float, float]] = deque(maxlen=MAX_RISE_COUNT)  # Time, old offset.
        self._groups: dict[GroupId, _GroupClock] = {}  # Those that have disagreed, oldest first.

    def read_wall_time(self) -> float:
        """Return the wall time without a known lead, and record whether it has jumped."""
        own_time = self._runtime.get_wall_time()
        wall_time = own_time - max(self.get_clock_error(), 0.0)
        now = self._runtime.get_time()
        # A request reads the clock before it waits. So none spans a long gap between readings.
        jump_time = min(now, self._read_time + MAX_UNNOTICED_STEP)
        if wall_time - now > self._wall_offset + MAX_UNNOTICED_STEP:
            self._jump_time = jump_time
        if (voter_offset := self.get_voter_offset()) < math.inf:
            self._witness_offset = voter_offset
            self._witness_lead = max(own_time - now - voter_offset, 0.0)
        # A later step forward of the own clock counts, since it may be a correction.
        offset = max(self._witness_offset, own_time - now - self._witness_lead)
        if offset > self._latest_offset + MAX_UNNOTICED_STEP:
            self._rises.append((jump_time, self._latest_offset))
        self._read_time, self._wall_offset, self._latest_offset = now, wall_time - now, offset
        return wall_time

    def get_latest_time(self, arrival_time: float) -> float:
        """Return the latest correct wall time at `arrival_time`. Call after `read_wall_time`."""
        offsets = [offset for rise_time, offset in self._rises if arrival_time <= rise_time]
        return arrival_time + min([self._latest_offset, *offsets])

    def get_offset(self, group_id: GroupId) -> float:
        return self._groups.get(group_id, _AGREEING_CLOCK).offset

    def has_jumped_since(self, arrival_time: float, group_id: GroupId) -> bool:
        """Call after `read_wall_time`. `arrival_time` is by the monotonic clock."""
        jump_time = max(self._jump_time, self._groups.get(group_id, _AGREEING_CLOCK).jump_time)
        return arrival_time <= jump_time + ARRIVAL_MARGIN

    def record_leader_time(
        self, group_id: GroupId, leader_time: float, round_trip: float, has_missed_deadline: bool
    ) -> None:
        """The leader has read `leader_time` during a call that has just taken `round_trip`."""
        if self.get_voter_offset() == math.inf:
            self._witness_offset = leader_time - self._runtime.get_time()
            self._witness_lead = max(self._runtime.get_wall_time() - leader_time, 0.0)
        min_offset, offset = leader_time - self.read_wall_time(), self.get_offset(group_id)
        is_too_high = offset > min_offset + round_trip + 2 * MAX_CLOCK_OFFSET
        if not (is_too_high or (has_missed_deadline and offset < min_offset)):
            return
        clock = self._groups.setdefault(group_id, _GroupClock())
        if len(self._groups) > MAX_GROUP_COUNT:
            del self._groups[next(iter(self._groups))]
        clock.offset, clock.lowest_offset = min_offset, min(clock.lowest_offset, min_offset)
        if min_offset > clock.lowest_offset + MAX_UNNOTICED_STEP:
            clock.lowest_offset, clock.jump_time = min_offset, self._runtime.get_time()
