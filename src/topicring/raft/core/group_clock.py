"""The group clock, by which a member learns that it has resumed from a memory snapshot.

A snapshot also restores the watermark, so the member has the id of a later self whose promises it
has forgotten. But its monotonic clock has lost the time since the snapshot. Each member therefore
keeps the offset from that clock to its group's, also across restarts. No quorum counts a member
whose group clock is over MAX_TIME_GAP behind the *majority's*: the lowest time that most voters
have not passed. That is at least a correct clock's, unless most voters are behind.

- A candidate compares the pre-votes and the votes, and a leader the statuses.
- A follower takes no entries from an append that is as far behind, and confirms no round of it.
- A leader does not count a member that is as far ahead either, not even as reachable.
- A poll counts no reply whose clock differs by that much.
- An id expires once it is that far behind a vote request, an append, or two voters' statuses.

A clock that is ahead is the only evidence of a member that lacks the forgotten entries too. So it
goes back only to the majority's time. A delay makes a message's sender seem further behind, and
its receiver less so. A clock therefore goes forward only after a round trip has shown that it is
within MAX_TIME_GAP. A wall clock's step changes no group clock. formal/resumes.pml checks this.
"""

from topicring.model.clocks import MAX_CLOCK_OFFSET
from topicring.model.ring import MAX_CLOCK_DRIFT
from topicring.raft.core.errors import IdExpiredError

MIN_SNAPSHOT_AGE = 15.0  # The fault model includes every older snapshot.
MAX_STALL_DURATION = MIN_SNAPSHOT_AGE * (1 - MAX_CLOCK_DRIFT)  # That age on one slow clock.
# The least that two correct clocks show of that age. Both drift, and may already have differed:
# wall clocks by twice MAX_CLOCK_OFFSET, and group clocks by a round trip, which is less.
MAX_TIME_GAP = MAX_STALL_DURATION / (1 + MAX_CLOCK_DRIFT) - 2 * MAX_CLOCK_OFFSET
CLOCK_SOURCE_COUNT = 2  # One fast monotonic clock must not expire the other ids.


class GroupClock:
    def __init__(self, offset: float | None) -> None:
        self.offset = offset  # From the monotonic clock. None until a new id has heard its group.
        # Of the highest clock that was far ahead in a pre-vote, since the last leader.
        self.disputed_offset: float | None = None

    def read_time(self, now: float) -> float | None:
        return None if self.offset is None else now + self.offset

    def measure_lag(self, other_time: float | None, now: float) -> float:
        """Return the seconds by which this clock is behind `other_time`; 0 if either is unknown."""
        return 0.0 if other_time is None or self.offset is None else other_time - now - self.offset

    def matches_time(self, other_time: float | None, now: float) -> bool:
        return abs(self.measure_lag(other_time, now)) <= MAX_TIME_GAP

    def raise_offset(self, min_offset: float) -> None:
        self.offset = min_offset if self.offset is None else max(self.offset, min_offset)

    def limit_offset(self, max_offset: float, min_time: float, now: float) -> None:
        """Set this clock back to `max_offset`, but not behind `min_time`."""
        if self.offset is not None:
            self.offset = min(self.offset, max(max_offset, min_time - now))

    def check_time(self, confirmed_time: float | None, now: float) -> None:
        """Raise `IdExpiredError` if this clock is far behind. Start it if this id has none."""
        if confirmed_time is not None and self.offset is None:
            self.offset = confirmed_time - now
        if (lag := self.measure_lag(confirmed_time, now)) > MAX_TIME_GAP:
            raise IdExpiredError(f"its clock has lost {lag:.0f} s against those of its group")

    def record_dispute(self, other_time: float | None, now: float) -> None:
        if other_time is not None and self.measure_lag(other_time, now) > MAX_TIME_GAP:
            offset = other_time - now
            if self.disputed_offset is None or self.disputed_offset < offset:
                self.disputed_offset = offset

    def resolve_dispute(self) -> None:
        """Call when an operator states that this member was not restored."""
        if self.disputed_offset is not None:
            self.raise_offset(self.disputed_offset)
            self.disputed_offset = None
