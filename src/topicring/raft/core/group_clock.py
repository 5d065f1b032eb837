"""The group clock, by which a member learns that it has resumed from a memory snapshot.

A snapshot also restores the watermark, so the member has the id of a later self whose promises it
has forgotten. But its monotonic clock has lost the time since the snapshot. Each member therefore
keeps the offset from that clock to its leader's group clock, also across restarts. An id whose
group clock is over MAX_TIME_GAP behind those of two others expires before a quorum counts it:

- A candidate compares the pre-votes, and a leader the voters' statuses.
- A voter compares a vote request, and a follower an append. Their senders have done the former.
- A follower takes no entries from an append that is as far behind, and confirms no round of it.
- A leader does not count a member that is as far ahead, not even as reachable.
- A poll counts no reply whose clock differs by that much.
- In an election, one clock that is ahead suffices, unless a majority answers without it.

A clock that is ahead is the only evidence of a member that lacks the forgotten entries too. So it
goes back only once a majority outvotes it: in a pre-vote, or in `GroupClocks.confirm_offsets`.

A delayed message only makes its sender seem further behind, and a wall clock's step changes no
group clock, so neither expires an id here. formal/resumes.pml checks these rules.
"""

from topicring.raft.core.errors import IdExpiredError

MAX_TIME_GAP = 15.0
CLOCK_SOURCE_COUNT = 2  # One fast monotonic clock must not expire the other ids.


class GroupClock:
    def __init__(self, offset: float | None) -> None:
        self.offset = offset  # From the monotonic clock. None until this id has heard a leader.

    def read_time(self, now: float) -> float | None:
        return None if self.offset is None else now + self.offset

    def measure_lag(self, other_time: float | None, now: float) -> float:
        """Return the seconds by which this clock is behind `other_time`; 0 if either is unknown."""
        return 0.0 if other_time is None or self.offset is None else other_time - now - self.offset

    def matches_time(self, other_time: float | None, now: float) -> bool:
        return abs(self.measure_lag(other_time, now)) <= MAX_TIME_GAP

    def limit_offset(self, max_offset: float, leader_time: float, now: float) -> None:
        """Set this clock back to `max_offset`, but not behind `leader_time`."""
        if self.offset is not None:
            self.offset = min(self.offset, max(max_offset, leader_time - now))

    def adopt_time(self, confirmed_time: float | None, now: float, is_timely: bool = False) -> None:
        """Follow a time that two members have reached. Only a timely one sets this clock back."""
        if confirmed_time is None:
            return
        lag = self.measure_lag(confirmed_time, now)
        if lag > MAX_TIME_GAP:
            raise IdExpiredError(f"its clock has lost {lag:.0f} s against those of its group")
        if lag >= 0 or is_timely:
            self.offset = confirmed_time - now
