"""What a leader knows about the clocks of its members, from the readings in their replies."""

import math
import statistics
from collections.abc import Iterable, Sequence

from topicring.model.ring import VOTER_COUNT, MemberId
from topicring.protocol.raft_messages import Status
from topicring.raft.core import rules
from topicring.raft.core.group_clock import CLOCK_SOURCE_COUNT, MAX_TIME_GAP
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import MemberClock, Progress
from topicring.raft.core.tracker import GroupTracker

_VOTER_OFFSET_LIFETIME = 0.05  # Each write asks several times. Most readings are much older.


class GroupClocks:
    def __init__(self, local: LocalState, tracker: GroupTracker) -> None:
        self._local = local
        self._tracker = tracker
        self._timer_duration = rules.add_drift(local.timing.max_lease_duration)
        self._ahead_ids: set[MemberId] = set()
        # Of each member whose group clock is ahead: the next round, and an upper bound on the
        # offset from its monotonic clock to the leader's.
        self._unconfirmed_offsets: dict[MemberId, tuple[int, float]] = {}
        self._voter_offset, self._voter_offset_expiry = 0.0, -math.inf

    def check_group_time(
        self, follower: Progress, status: Status, next_round: int, now: float
    ) -> bool:
        """Return False if the clocks are far apart: either member may have been restored.

        Raises `IdExpiredError` if two voters are far ahead. `follow_majority` sets a fast one back.
        """
        clock, member_id = self._local.group_clock, follower.member.id
        lag = clock.measure_lag(status.group_time, now)
        if lag > 0:
            # The delay of `status` can only raise this offset.
            offset = now - status.monotonic_time
            self._unconfirmed_offsets.setdefault(member_id, (next_round, offset))
        if lag > MAX_TIME_GAP:
            if follower in self._tracker.voters:
                self._ahead_ids.add(member_id)
            if len(self._ahead_ids) >= CLOCK_SOURCE_COUNT:
                clock.check_time(status.group_time, now)
            return False
        self._ahead_ids.discard(member_id)
        return lag >= -MAX_TIME_GAP

    def follow_majority(self) -> None:
        """Advance to the majority's time, and set back each member that was ahead to it.

        That takes a majority that has confirmed a later round, which no member does while it is
        far ahead. Call it once an interval, so that the first replies alone do not decide.
        """
        tracker, clock = self._tracker, self._local.group_clock
        clock.disputed_offset = None
        if not self._unconfirmed_offsets or clock.offset is None:
            return
        tracker.own.clock.group_offset = clock.offset
        for member_id, (first_round, offset) in list(self._unconfirmed_offsets.items()):
            majority_offset = rules.find_majority_offset(
                self._local.log.configuration,
                (
                    (voter.clock.group_offset, voter.member.peer.name)
                    for voter in tracker.electors or tracker.voters
                    if voter.round >= first_round
                ),
            )
            if majority_offset is not None:
                clock.raise_offset(majority_offset)
                del self._unconfirmed_offsets[member_id]
                if (follower := tracker.followers.get(member_id)) is not None:
                    follower.max_clock_offset = offset + clock.offset

    def record_status(self, follower: Progress, status: Status, now: float) -> None:
        follower.min_clock_offset = status.min_clock_offset
        if status.group_time is not None:
            follower.clock.group_offset = status.group_time - now
        follower.clock.record_wall_time(status.wall_time, now)
        follower.clock.record_round(status.round, status.monotonic_time, self._timer_duration)

    def record_own_round(self, finished_round: int, now: float) -> None:
        self._tracker.own.clock.record_round(finished_round, now, self._timer_duration)

    def get_lower_time(self, now: float) -> float:
        """Return a wall time that a correct clock has reached; -inf if too few were read."""
        members = self._read_clocks(self._tracker.followers.values(), now)
        return rules.get_lower_time(
            [(name, clock.wall_time) for name, clock in self._label_clocks(members)]
        )

    def get_timed_out_round(self) -> float:
        """Return a round such that all deadlines that were fixed up to it have passed."""
        members = (self._tracker.own, *self._tracker.followers.values())
        return rules.get_timed_out_round(
            [(name, clock.timed_out_round) for name, clock in self._label_clocks(members)]
        )

    def get_voter_time(self, now: float) -> float:
        """Return the median of the voters' wall clocks. No lease depends on this estimate."""
        if now >= self._voter_offset_expiry:
            voters = self._read_clocks(self._tracker.voters, now)
            self._voter_offset = statistics.median_high(voter.clock.wall_offset for voter in voters)
            self._voter_offset_expiry = now + _VOTER_OFFSET_LIFETIME
        return now + self._voter_offset

    def _label_clocks(self, members: Sequence[Progress]) -> list[tuple[str, MemberClock]]:
        """Return each clock with the institution that it counts for."""
        voters = [voter.member.peer for voter in self._tracker.electors or self._tracker.voters]
        if len({peer.host for peer in voters}) < min(len(voters), VOTER_COUNT):
            # Such voters turn leases off, and a majority of them may lack the hosts to end them.
            return [(member.member.peer.institution, member.clock) for member in members]
        names = rules.map_hosts_to_institutions(voters + [member.member.peer for member in members])
        return [(names[member.member.peer.host], member.clock) for member in members]

    def _read_clocks(self, members: Iterable[Progress], now: float) -> list[Progress]:
        """Return the leader, with a new reading, and those `members` that have a recent one."""
        tracker = self._tracker
        tracker.own.clock.record_wall_time(self._local.get_wall_time(), now)
        return [tracker.own] + [
            member
            for member in members
            if member is not tracker.own
            and member.clock.wall_time > -math.inf
            and tracker.is_reachable(member, now)
        ]
