"""The leader's side of read leases and of read confirmation. lease.py is the holder's side.

A lease ends when the monotonic clocks of its holder and of the leader say so. Either may have
stopped, so in the three-clock mode it also has a wall-clock *deadline*. A coordinator accepts a
leased reply only before that deadline, and a commit passes the holder only after it. Each of them
asks the clocks of 3 institutions.
"""

import math

from topicring.model.clocks import MAX_GRANT_DURATION, LeaseMode
from topicring.protocol.raft_messages import Grant
from topicring.raft.core import rules
from topicring.raft.core.clocks import GroupClocks
from topicring.raft.core.health import HealthEvaluator
from topicring.raft.core.local import LocalState
from topicring.raft.core.progress import GrantRequest, LeaseBound, Progress
from topicring.raft.core.sender import AppendSender
from topicring.raft.core.tracker import GroupTracker


class GrantIssuer:
    def __init__(
        self,
        local: LocalState,
        sender: AppendSender,
        tracker: GroupTracker,
        clocks: GroupClocks,
        health: HealthEvaluator,
        first_index: int,
    ) -> None:
        self._local = local
        self._sender = sender
        self._tracker = tracker
        self._own = tracker.own
        self._clocks = clocks
        self._health = health
        self._first_index = first_index
        self._granted_mode = self._awaited_mode = LeaseMode.QUORUM
        self._requests_without_deadline: list[GrantRequest] = []
        self.urgent_round = 0  # An urgent request waits for this round.

    def read_configuration(self) -> None:
        log = self._local.log
        self._granted_mode = rules.get_granted_mode(log)
        self._awaited_mode = rules.get_awaited_mode(log)
        if self._granted_mode is LeaseMode.QUORUM:
            self._local.lease.revoke()
        for progress in self._get_members():
            self.set_lease(progress, progress.lease)
        self.update_highest_deadline()

    def set_lease(self, progress: Progress, lease: LeaseBound) -> None:
        """Record as much of an inherited or reported `lease` as the mode makes commits wait for."""
        if self._awaited_mode is LeaseMode.QUORUM:
            lease = LeaseBound()
        elif self._awaited_mode is LeaseMode.ONE_HOST:
            lease = LeaseBound(lease.expiry)
        progress.lease = lease

    def add_request(self, progress: Progress, number: int, next_round: int, now: float) -> None:
        request = progress.add_request(number, now, next_round)
        if request is not None and self._granted_mode is LeaseMode.THREE_CLOCK:
            self._requests_without_deadline.append(request)

    def expedite_requests(self, progress: Progress) -> None:
        if progress.pending_requests:
            self.urgent_round = max(self.urgent_round, progress.pending_requests[-1].round)

    def begin_round(self, confirmed_round: int, now: float) -> None:
        """Renew the leader's own lease, and fix the deadlines that this round's appends carry."""
        lease, own = self._local.lease, self._own
        # Repeats because a confirmation makes the request of the next batch of readers due.
        while True:
            self.add_request(own, lease.refresh_request(now), self._sender.round, now)
            if self._requests_without_deadline:
                self._fix_deadlines(now)
            grant = self.update_grant(own, confirmed_round, now)
            if grant is None:
                break
            lease.add_grant(grant, self._local.log.last_index)
        if lease.is_urgent(now):
            self.expedite_requests(own)

    def update_grant(self, progress: Progress, confirmed_round: int, now: float) -> Grant | None:
        """Answer the latest confirmed request. Return the grant if it is new."""
        pending = progress.pending_requests
        while pending and rules.is_request_confirmed(pending[0].round, confirmed_round):
            progress.confirmed_request = pending.popleft()
        request = progress.confirmed_request
        if request is None:
            return None
        deadline = -math.inf
        is_caught_up = progress.can_hold_lease and (
            progress is self._own
            or (
                self._health.get_impairment(progress, now) is None
                and not self._health.may_share_black_hole(progress, now)
                # Commits would wait for the backlog of a former standby member.
                and (progress.is_standby or progress.appended_index >= progress.stream.due_index)
            )
        )
        if is_caught_up:
            progress.leased_request = request.number
            deadline = self._record_lease(progress, request)
            progress.confirmed_request = None
        elif progress.grant is not None and progress.grant.request == request.number:
            return None  # The request stays, and yields a lease once the member has caught up.
        index = rules.get_grant_index(self._local.log.commit_index, self._first_index)
        # A deferred member's grant is no lease.
        duration = MAX_GRANT_DURATION if progress.is_deferred else self._local.timing.lease_duration
        progress.grant = Grant(request.number, index, is_caught_up, deadline, duration)
        return progress.grant

    def is_ready_for_reads(self, progress: Progress, now: float) -> bool:
        """Return whether the member can use its last grant, which is a lease if there are any."""
        grant = progress.grant
        return (
            not progress.is_standby
            and grant is not None
            and grant.is_caught_up
            and (progress is self._own or progress.appended_index >= progress.stream.due_index)
            and (self._granted_mode is LeaseMode.QUORUM or now < progress.lease.expiry)
        )

    def expire_deadlines(self, now: float) -> None:
        """Forget the leases that have expired by this member's clock and by 3 institutions'."""
        due = [
            follower
            for follower in self._tracker.followers.values()
            if now >= follower.lease.expiry and follower.lease.deadline > -math.inf
        ]
        if due:
            lower_time = self._clocks.get_lower_time(now)
            timed_out_round = self._clocks.get_timed_out_round()
            for follower in due:
                if rules.has_deadline_passed(follower.lease, lower_time, timed_out_round):
                    follower.lease = LeaseBound()

    def update_highest_deadline(self) -> None:
        self._local.highest_deadline = rules.get_highest_deadline(self._get_members())

    def _get_members(self) -> list[Progress]:
        return [self._own, *self._tracker.followers.values()]

    def _fix_deadlines(self, now: float) -> None:
        local = self._local
        deadline = rules.get_deadline(self._clocks.get_lower_time(now), local.timing.lease_duration)
        for request in self._requests_without_deadline:
            request.deadline = deadline
        self._requests_without_deadline.clear()
        local.highest_deadline = max(local.highest_deadline, deadline)

    def _record_lease(self, progress: Progress, request: GrantRequest) -> float:
        """Return the `Grant.deadline` for `request`, and make commits wait for any lease."""
        if progress.is_standby:
            return -math.inf
        expiry = request.arrived_at + rules.add_drift(self._local.timing.lease_duration)
        if self._granted_mode is LeaseMode.ONE_HOST:
            progress.lease = progress.lease.extend(expiry, -math.inf, request.round)
            return math.inf
        if self._granted_mode is LeaseMode.QUORUM or request.deadline == -math.inf:
            return -math.inf
        progress.lease = progress.lease.extend(expiry, request.deadline, request.round)
        return request.deadline
