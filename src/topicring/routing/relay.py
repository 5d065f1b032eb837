"""Sends an occasional write through the member that serves this peer's reads.

In a large exchange a peer writes to each leader so rarely that its link would be closed again by
the next write, and a TLS handshake costs several times as much as the additional hop.
"""

import math

from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.routing.selector import ReplicaSelector
from topicring.transport.endpoint import Endpoint

MAX_RELAYED_ROWS = 16
# This many hops cost about one handshake. A further write to the group within the window opens a
# link to its leader.
MAX_RELAYS_PER_WINDOW = 8
RELAY_WINDOW = 60.0


class RelayPolicy:
    def __init__(self, endpoint: Endpoint, selector: ReplicaSelector) -> None:
        self._endpoint = endpoint
        self._selector = selector
        self._relay_counts: dict[GroupId, int] = {}
        self._window_end = -math.inf

    def choose_relay(
        self, record: RangeRecord, leader: PeerInfo, row_count: int, now: float, *, is_retry: bool
    ) -> PeerInfo | None:
        """Return a connected member, or None if the write should go directly to `leader`."""
        if row_count > MAX_RELAYED_ROWS or self._endpoint.is_connected(leader):
            return None
        # A retry goes to the leader itself, unless its handshake would add to an overload.
        is_lagging = self._endpoint.overload.is_lag_severe()
        if not is_lagging and (is_retry or not self._count_relay(record.group_id, now)):
            return None
        if choice := self._selector.find_idle_first_choice(record):
            return choice[0]
        peers = [member.peer for member in record.members] if is_lagging else ()
        cold_names = [peer.name for peer in peers if not self._endpoint.is_connected(peer)]
        relay = self._selector.choose_peer(record, cold_names, now)
        return relay if relay and self._endpoint.is_connected(relay) else None

    def _count_relay(self, group_id: GroupId, now: float) -> bool:
        """Return whether one more relayed write is within MAX_RELAYS_PER_WINDOW."""
        if now >= self._window_end:
            self._relay_counts, self._window_end = {}, now + RELAY_WINDOW
        relay_count = self._relay_counts[group_id] = self._relay_counts.get(group_id, 0) + 1
        return relay_count <= MAX_RELAYS_PER_WINDOW
