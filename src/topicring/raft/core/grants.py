"""The leader's side of read leases and of read confirmation. lease.py is the holder's side."""

from topicring.raft.core import rules
from topicring.raft.core.local import LocalState
from topicring.raft.core.messages import Grant
from topicring.raft.core.progress import Progress
from topicring.raft.core.sender import AppendSender


class GrantIssuer:
    def __init__(
        self, local: LocalState, sender: AppendSender, own: Progress, first_index: int
    ) -> None:
        self._local = local
        self._sender = sender
        self._own = own
        self._first_index = first_index
        self.urgent_round = 0  # An urgent request waits for this round.

    def is_caught_up(self, progress: Progress, now: float) -> bool:
        return progress is self._own or not (
            progress.is_recovering
            or progress.is_closed
            or self._sender.needs_snapshot(progress)
            or progress.lag.is_lagging(now)
        )

    def expedite_requests(self, progress: Progress) -> None:
        if progress.pending_requests:
            self.urgent_round = max(self.urgent_round, progress.pending_requests[-1].round)

    def renew_own_lease(self, confirmed_round: int, now: float) -> None:
        lease, own = self._local.lease, self._own
        # Repeats because a confirmation makes the request of the next batch of readers due.
        while True:
            own.add_request(lease.refresh_request(now), now, self._sender.round)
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
        is_lease = progress.can_hold_lease and self.is_caught_up(progress, now)
        if is_lease:
            expiry = request.arrived_at + rules.add_drift(self._local.timing.lease_duration)
            progress.lease_expiry = max(progress.lease_expiry, expiry)
            progress.confirmed_request = None
        elif progress.grant is not None and progress.grant.request == request.number:
            return None  # The request stays, and yields a lease once the member has caught up.
        index = rules.get_grant_index(self._local.log.commit_index, self._first_index)
        progress.grant = Grant(request.number, index, is_lease)
        return progress.grant
