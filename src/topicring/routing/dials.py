"""Limits the links that requests open to groups of which a member is reachable already.

A TLS handshake costs as much CPU as about ten calls. Under overload every replica is late, lags or
sheds at some time, and a new link for each such event would sustain the overload.
"""

from topicring.model.ring import PeerInfo, RangeRecord, get_live_members
from topicring.routing.token_bucket import TokenBucket
from topicring.transport.endpoint import Endpoint

# Enough to pass two silent members. Every peer of a machine may spend it in the same second.
DIAL_BURST = 2
DIALS_PER_SECOND = 0.1
# A second budget, for the reads that would otherwise reach their deadline.
URGENT_DIAL_BURST = 32
URGENT_DIALS_PER_SECOND = 1.0


class DialBudget:
    def __init__(self, endpoint: Endpoint, now: float) -> None:
        self._endpoint = endpoint
        self._bucket = TokenBucket(DIAL_BURST, DIALS_PER_SECOND, now)
        self._urgent_bucket = TokenBucket(URGENT_DIAL_BURST, URGENT_DIALS_PER_SECOND, now)

    def find_refused_names(self, record: RangeRecord, now: float, *, is_urgent: bool) -> list[str]:
        """Return the members of `record` that a call must not dial now."""
        names = [member.peer.name for member in record.members if self._needs_dial(member.peer)]
        # Such lag also explains the timeouts that make a connected member suspected.
        if self._endpoint.overload.is_lag_severe() and len(names) < len(record.members):
            return names
        has_token = self._bucket.has_token(now) or (
            is_urgent and self._urgent_bucket.has_token(now)
        )
        return [] if has_token or not self._is_group_reachable(record) else names

    def record_call(self, record: RangeRecord, peer: PeerInfo, now: float) -> None:
        """Charge for a call that is about to start. Replacing a group's only link is free."""
        is_optional = self._needs_dial(peer) and self._is_group_reachable(record)
        if is_optional and not self._bucket.acquire_token(now):
            self._urgent_bucket.acquire_token(now)

    def _needs_dial(self, peer: PeerInfo) -> bool:
        return not (self._endpoint.is_connected(peer) or self._endpoint.get_pending_count(peer))

    def _is_group_reachable(self, record: RangeRecord) -> bool:
        return not all(
            self._needs_dial(member.peer) or self._endpoint.is_suspected(member.peer)
            for member in get_live_members(record)
        )
