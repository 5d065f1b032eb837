"""Sends an occasional write through the member that serves this peer's reads.

In a large exchange a peer writes to each leader so rarely that its link would be closed again by
the next write, and a TLS handshake costs several times as much as the additional hop.
"""

import math

from topicring.coordinator.selector import ReplicaSelector
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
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
        self, record: RangeRecord, leader: PeerInfo, row_count: int, now: float
    ) -> PeerInfo | None:
        """Return a connected member, or None if the write should go directly to `leader`."""
        if row_count > MAX_RELAYED_ROWS or self._endpoint.is_connected(leader):
            return None
        if now >= self._window_end:
            self._relay_counts, self._window_end = {}, now + RELAY_WINDOW
        relay_count = self._relay_counts.get(record.group_id, 0)
        if relay_count >= MAX_RELAYS_PER_WINDOW:
            return None
        self._relay_counts[record.group_id] = relay_count + 1
        if choice := self._selector.find_idle_first_choice(record):
            return choice[0]
        relay = self._selector.choose_peer(record, (), now)
        return relay if relay and self._endpoint.is_connected(relay) else None
