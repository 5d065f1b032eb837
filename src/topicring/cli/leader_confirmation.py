"""Checks that a command has reached the ring in use.

A peer that returns with a replaced ring's data looks like any other, except that no leader
confirms it. What a command hands to that peer never reaches the ring that serves clients.
"""

import random
from collections.abc import Sequence

import msgspec

from topicring.model.errors import TopicringError
from topicring.model.ring import PeerInfo, RangeRecord
from topicring.protocol.replica_messages import IS_CURRENT
from topicring.runtime.tasks import gather_results
from topicring.transport.endpoint import Endpoint
from topicring.transport.forwarding import FORWARD, RELAYED_TIMEOUT_FRACTION, Forward

_CALL_TIMEOUT = 3.0
_MAX_ASKED_LEADER_COUNT = 4


async def is_leader_confirmed(
    endpoint: Endpoint, peer: PeerInfo, records: Sequence[RangeRecord]
) -> bool:
    """Return whether the leader of the group of `peer` confirms it. `records` are its map.

    A peer without a group asks some other leaders, which also shows that it reaches them.
    """
    own_records = [
        record
        for record in records
        if any(member.peer.name == peer.name for member in record.members)
    ]
    leaders = [
        (member.peer, record.group_id)
        for record in records
        for member in record.members
        if member.id == record.leader_id
    ]
    targets = [(peer, record.group_id) for record in own_records] or random.sample(
        leaders, min(len(leaders), _MAX_ASKED_LEADER_COUNT)
    )
    return any(await gather_results(*(_ask_member(endpoint, peer, *target) for target in targets)))


async def _ask_member(endpoint: Endpoint, peer: PeerInfo, member: PeerInfo, group_id: int) -> bool:
    """Return whether `member` is current in its group. `peer` answers, or relays the question."""
    try:
        if member is peer:
            return await endpoint.call(peer, IS_CURRENT, group_id, _CALL_TIMEOUT)
        body, timeout = msgspec.msgpack.encode(group_id), RELAYED_TIMEOUT_FRACTION * _CALL_TIMEOUT
        request = Forward(member, IS_CURRENT.number, body, timeout, relay_count=1)
        return await endpoint.call(peer, FORWARD, request, _CALL_TIMEOUT) is True
    except TopicringError:
        return False
