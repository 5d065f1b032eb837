"""What a leader knows about one member."""

import math
from collections import deque

import msgspec

from topicring.model.ring import Member
from topicring.protocol.raft_messages import MAX_UNSYNCED_BYTES, Ack, Grant, Status
from topicring.raft.core.monitor import ProgressMonitor
from topicring.raft.core.window import INITIAL_WINDOW_BYTES, SendWindow

_MAX_PENDING_REQUESTS = 16
_MIN_TIMER_SPACING = 0.05
# A member ignores an append that has queued for `group_clock.MAX_TIME_GAP`, and needs it again.
_SEND_QUEUE_DURATION = 2.0


class GrantRequest(msgspec.Struct, gc=False):
    number: int
    arrived_at: float
    round: int  # The first round that began after `arrived_at`.
    deadline: float = -math.inf  # In the three-clock mode, fixed as that round begins.


class LeaseBound(msgspec.Struct, frozen=True, gc=False):
    """A member certainly has no lease once both `expiry` and `deadline` have passed."""

    expiry: float = -math.inf  # On the leader's monotonic clock.
    deadline: float = -math.inf
    round: int = 1  # `deadline` was fixed before the appends of this round were sent.

    def extend(self, expiry: float, deadline: float, fixed_round: int) -> "LeaseBound":
        return LeaseBound(max(self.expiry, expiry), max(self.deadline, deadline), fixed_round)


class MemberClock:
    """The readings of one process's clocks."""

    __slots__ = ("_timers", "group_offset", "timed_out_round", "wall_offset", "wall_time")

    def __init__(self) -> None:
        self.wall_time = -math.inf
        self.wall_offset = 0.0  # From the leader's monotonic clock.
        self.group_offset = -math.inf  # The same for its group clock.
        self.timed_out_round = 0  # It has measured a lease duration since it received this round.
        self._timers: deque[tuple[float, int]] = deque()  # (its monotonic start time, round)

    def record_wall_time(self, wall_time: float, now: float) -> None:
        self.wall_time, self.wall_offset = wall_time, wall_time - now

    def record_round(self, received_round: int, monotonic_time: float, timeout: float) -> None:
        timers = self._timers
        while timers and monotonic_time - timers[0][0] >= timeout:
            self.timed_out_round = timers.popleft()[1]
        if not timers or monotonic_time - timers[-1][0] >= _MIN_TIMER_SPACING:
            timers.append((monotonic_time, received_round))


class AppendStream(msgspec.Struct, gc=False):
    """What has been sent to a member."""

    next_index: int
    window_index: int  # The entries after it, if sent, are in flight.
    rewind_round: int = 0  # Rejections of rounds up to this one are obsolete.
    bulk_index: int = 0  # The last index that was sent on the bulk connection.
    sent_commit_index: int = 0
    due_index: int = 0  # A deferred member does not have to wait for the entries up to it.
    due_time: float = -math.inf  # It is not late for those entries before this time.
    timed_index: int = 0  # If not 0, its delivery will resize the window.
    timed_since: float = 0.0
    timed_bytes: int = 0  # In flight just after it was sent.
    # A heartbeat that was unanswered at the next one. Only one is timed, so that the queued replies
    # after a short outage do not pass for a lasting delay.
    overdue_round: int = 0
    overdue_since: float = 0.0


class Progress:
    __slots__ = (
        "appended_index", "can_hold_lease", "clock", "confirmed_request", "earlier_synced_index",
        "grant", "has_been_idle", "has_readers", "heard_at", "heartbeat_round", "heartbeat_time",
        "incarnation", "incarnation_round", "is_closed", "is_deferred", "is_standby", "is_urgent",
        "last_request", "lease", "leased_request", "max_clock_offset", "member", "min_clock_offset",
        "monitor", "needs_heartbeat", "pending_requests", "read_busy_share", "read_rate", "round",
        "selected_index", "sequence", "spare_bytes", "standby_deadline", "stream", "sync_index",
        "synced_at", "synced_index", "window",
    )  # fmt: skip

    def __init__(self, member: Member, next_index: int, lease: LeaseBound, now: float) -> None:
        self.member = member
        self.can_hold_lease = False
        self.is_standby = self.is_deferred = self.has_readers = False  # See standby.py.
        self.standby_deadline = math.inf  # Of a deferred member's next heartbeat.
        self.heard_at = now
        self.read_rate = self.read_busy_share = 0.0
        self.lease = lease
        self.min_clock_offset: float | None = None  # Both are for the next append.
        self.max_clock_offset: float | None = None

        self.stream = AppendStream(next_index, next_index - 1)
        self.window = SendWindow(_SEND_QUEUE_DURATION, INITIAL_WINDOW_BYTES)
        self.spare_bytes = MAX_UNSYNCED_BYTES
        self.sync_index = next_index  # It is asked to sync up to this index at once.
        self.selected_index = 0  # The last entry that had no use for its append without its sync.
        self.needs_heartbeat = True
        self.heartbeat_round = 0  # Of the last periodic heartbeat.
        self.heartbeat_time = now
        self.synced_index = 0
        self.synced_at = -math.inf  # When it last reported a sync.
        self.earlier_synced_index = 0  # The highest of the reports that a lower one has replaced.
        self.reset_incarnation(0, 0, next_index)

    def reset_incarnation(self, incarnation: int, current_round: int, target_index: int) -> None:
        """Forget what an earlier process reported: it may have lost unsynced entries."""
        self.incarnation = incarnation
        self.incarnation_round = current_round
        self.sequence = 0
        self.round = 0
        self.appended_index = 0
        self.earlier_synced_index = max(self.earlier_synced_index, self.synced_index)
        self.synced_index = 0
        self.stream.bulk_index = self.stream.timed_index = 0
        self.monitor = ProgressMonitor(target_index)
        self.clock = MemberClock()
        self.is_closed = False
        self.has_been_idle = False  # As a deferred member, since it was last unreachable.

        self.last_request = 0
        self.leased_request = 0  # The last request that was answered with a lease.
        self.is_urgent = False
        self.pending_requests: deque[GrantRequest] = deque()
        self.confirmed_request: GrantRequest | None = None
        self.grant: Grant | None = None

    def record_indices(self, reply: Ack | Status, now: float) -> None:
        index, stream = reply.appended_index, self.stream
        self.heard_at = now
        self.sequence = reply.sequence
        self.appended_index = index
        if reply.synced_index < self.synced_index:
            self.earlier_synced_index = max(self.earlier_synced_index, self.synced_index)
        self.synced_index = reply.synced_index
        if self.monitor.append_index:
            self.monitor.record_append(index, now)
        if index > stream.window_index:
            stream.window_index = index
            if index >= stream.next_index:
                stream.next_index = index + 1
            if 0 < stream.timed_index <= index:
                byte_count, stream.timed_index = stream.timed_bytes, 0
                latency = now - stream.timed_since
                self.window.record_delivery(byte_count, byte_count, latency)
                self.monitor.delivery_rate = byte_count / latency if latency > 0 else 0.0

    def record_heartbeat(self, heartbeat_round: int, now: float) -> None:
        stream = self.stream
        if self.round >= stream.overdue_round:
            stream.overdue_round, stream.overdue_since = self.heartbeat_round, self.heartbeat_time
        self.heartbeat_round, self.heartbeat_time = heartbeat_round, now

    def record_status(self, status: Status, now: float) -> None:
        """Record the fields that an `Ack` lacks."""
        if self.round < self.heartbeat_round <= status.round:
            self.monitor.record_round_trip(now - self.heartbeat_time, now)
        elif 0 < self.round < self.stream.overdue_round <= status.round:
            self.monitor.record_round_trip(now - self.stream.overdue_since, now)
        self.round = status.round
        self.is_urgent = status.is_urgent
        self.has_readers, self.spare_bytes = status.has_readers, status.spare_bytes
        self.read_rate, self.read_busy_share = status.read_rate, status.read_busy_share
        self.monitor.reported_impairment = status.reported_impairment
        self.monitor.is_lagging = status.is_lagging
        self.monitor.write_age = status.write_age
        if status.is_closing:
            self.is_closed = True
            self.lease = LeaseBound()

    def add_request(self, number: int, now: float, next_round: int) -> GrantRequest | None:
        if number <= self.last_request or len(self.pending_requests) >= _MAX_PENDING_REQUESTS:
            return None
        self.last_request = number
        self.pending_requests.append(GrantRequest(number, now, next_round))
        return self.pending_requests[-1]
