"""Sends an occasional write through the member that serves this peer's reads.

In a large exchange a peer writes to each leader so rarely that its link would be closed again by
the next write, and a TLS handshake costs several times as much as the additional hop.
"""

import math

from topicring.coordinator.selector import ReplicaSelector
from topicring.model.ring import GroupId, PeerInfo, RangeRecord
from topicring.transport.endpoint import Endpoint

MAX_RELAYED_ROWS = 16
# A second write to one group within such a window opens a link to its leader.
RELAY_WINDOW = 5.0


class RelayPolicy:
    def __init__(self, endpoint: Endpoint, selector: ReplicaSelector) -> None:
        self._endpoint = endpoint
        self._selector = selector
        self._relayed_group_ids: set[GroupId] = set()
        self._window_end = -math.inf

    def choose_relay(
        self, record: RangeRecord, leader: PeerInfo, row_count: int, now: float
    ) -> PeerInfo | None:
        """Return a connected member, or None if the write should go directly to `leader`."""
        if row_count > MAX_RELAYED_ROWS or self._endpoint.is_connected(leader):
            return None
        if now >= self._window_end:
            self._relayed_group_ids, self._window_end = set(), now + RELAY_WINDOW
        if record.group_id in self._relayed_group_ids:
            return None
        self._relayed_group_ids.add(record.group_id)
        relay = self._selector.choose_peer(record, (), now)
        return relay if relay and self._endpoint.is_connected(relay) else None
