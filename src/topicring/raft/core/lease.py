"""The holder's side of read leases and of clock-free read confirmation.

Both use one exchange: a numbered request, and a grant that names a log index. A group without
leases keeps that exchange, because a recent grant shows that the member is ready.
"""

import math

from topicring.model.clocks import MAX_GRANT_DURATION
from topicring.protocol.raft_messages import Grant
from topicring.raft.core import rules
from topicring.raft.core.timing import Timing

_MAX_OUTSTANDING = 32
_REMAINING_SHARE = 0.45  # Of a lease duration, at the end of a deferral: the renewal is urgent.


class LeaseHolder:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        # Until then, the member counts as caught up with a confirmed leader.
        self.expiry = -math.inf
        self.released_expiry = -math.inf  # The highest `expiry` that a release has cut short.
        self.deadline = -math.inf  # As in `Grant`. The lease also ends at `expiry`.
        self.confirmed_request = 0  # The log has all entries committed before this request.
        self.confirmed_index = 0  # None of those entries is above this index.
        self.active_grant: Grant | None = None  # Each append repeats it until the next grant.
        self.released_request = 0  # The last request before a release; 0 again with a new lease.
        self.is_deferred = False  # See standby.py. Its grants are longer, and are no leases.
        self._last_request = 0
        self._read_request = 0  # Readers wait for this request, which may not be made yet.
        self._last_read_request = 0  # The last request that was made for readers.
        self._request_times: dict[int, float] = {}
        self._unmatched_grants: dict[int, Grant] = {}

    def is_held(self, now: float) -> bool:
        return now < self.expiry and self.deadline > -math.inf

    def get_remaining(self, now: float) -> float:
        return self.expiry - now if self.is_held(now) else 0.0

    def is_urgent(self, now: float) -> bool:
        min_remaining = self._timing.lease_duration / 2
        if self.is_deferred and not self._unmatched_grants:
            min_remaining += self._timing.standby_interval
        return self._read_request > self.confirmed_request or self.expiry - now < min_remaining

    def set_deferred(self, is_deferred: bool, now: float) -> None:
        """A deferred member's grant would outlast, and so hide, the leases that follow it."""
        if self.is_deferred and not is_deferred:
            self.expiry = min(self.expiry, now + self._timing.lease_duration * _REMAINING_SHARE)
        self.is_deferred = is_deferred

    def request_read(self) -> int:
        """Return the value of `confirmed_request` at which a read that starts now may proceed."""
        self._read_request = self._last_request + 1
        return self._read_request

    def is_read_request_due(self) -> bool:
        """Readers that arrive while a confirmation is in flight share the next one."""
        return (
            self._read_request > self._last_request
            and self.confirmed_request >= self._last_read_request
        )

    def refresh_request(self, now: float) -> int:
        """Return the request to send: a new one if it is due, else the last one again."""
        age = now - self._request_times.get(self._last_request, -math.inf)
        if age >= self._timing.heartbeat_interval / 2 or self.is_read_request_due():
            self._last_request += 1
            self._request_times[self._last_request] = now
            self._request_times.pop(self._last_request - _MAX_OUTSTANDING, None)
            if self._read_request == self._last_request:
                self._last_read_request = self._last_request
        return self._last_request

    def add_grant(self, grant: Grant, match_index: int) -> None:
        """Use `grant` once the log matches its index. A later truncation does not revoke it."""
        if not rules.is_grant_usable(grant.index, match_index):
            if len(self._unmatched_grants) < _MAX_OUTSTANDING:
                self._unmatched_grants[grant.request] = grant
            return
        self.active_grant = grant
        if grant.request > self.confirmed_request:
            self.confirmed_request = grant.request
        if grant.index > self.confirmed_index:
            self.confirmed_index = grant.index
        max_duration = MAX_GRANT_DURATION if self.is_deferred else self._timing.max_lease_duration
        expiry = self._request_times.get(grant.request, -math.inf)
        expiry += min(grant.duration, max_duration)
        if grant.is_caught_up and expiry > self.expiry:
            self.expiry, self.deadline = expiry, grant.deadline
            self.released_request = 0

    def activate_grants(self, match_index: int) -> None:
        if self._unmatched_grants:
            grants, self._unmatched_grants = self._unmatched_grants, {}
            for grant in grants.values():
                self.add_grant(grant, match_index)

    def cancel_requests(self) -> None:
        """Ensure that no grant in flight extends the lease beyond `get_remaining`."""
        self._request_times.clear()
        self._unmatched_grants.clear()

    def revoke(self) -> None:
        """End the lease. The member stays ready."""
        self.cancel_requests()
        self.deadline = -math.inf

    def release(self) -> None:
        """Let commits pass this member before its lease expires. formal/release.pml checks this."""
        self.revoke()
        self.released_expiry = max(self.released_expiry, self.expiry)
        self.expiry = -math.inf
        self.released_request = self._last_request
