"""Compares a copy that no leader has checked with its group, by their deduplication records.

A follower's status exposes a leader that has forgotten an acknowledged entry. A copy that is
corrupt at the start, or whose member was removed or sent a snapshot, has no such comparison. But a
group keeps the record of each request that it has applied, until its issue time has expired.
"""

import itertools

from topicring.model.ring import GroupId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.commands import Write
from topicring.protocol.method import Method
from topicring.protocol.raft_state import Lineage
from topicring.protocol.replica_messages import Redirect
from topicring.replica.context import ReplicaContext
from topicring.replica.directory import RecordLookup
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica
from topicring.replica.state.history import RequestHistory

CALL_TIMEOUT = 3.0
# A log that lacks any committed write lacks the last one too, unless a client has repeated that.
SAMPLED_REQUEST_COUNT = 64

RequestSample = dict[bytes, int]  # The number of recorded rows, by request key.
_Comparison = tuple[GroupId, Lineage, RequestSample]

# Returns False for a fork, which has rules of its own. Needs protocol version 7.
LACKS_REQUESTS: Method[_Comparison, bool | Redirect] = Method(188, _Comparison, bool | Redirect)


def sample_requests(history: RequestHistory) -> RequestSample:
    keys = itertools.islice(history.iterate_request_keys(), SAMPLED_REQUEST_COUNT)
    return {key: history.count_record_rows(key) for key in keys}


def estimate_request_sample(replica: Replica) -> RequestSample:
    """Include the unapplied acknowledged writes, although a rejected one will have no record."""
    pending_keys = (
        request_key
        for index, command in reversed(replica.machine.pending.items())
        if isinstance(command, Write) and index <= replica.log.acknowledged_index
        for request_key in [r.request_key for r in command.requests] or [command.request_key]
    )
    keys = itertools.chain(pending_keys, replica.state.history.iterate_request_keys())
    return dict.fromkeys(itertools.islice(keys, SAMPLED_REQUEST_COUNT), 1)


def lacks_requests(history: RequestHistory, sample: RequestSample) -> bool:
    return any(
        not history.is_expired(key) and history.count_record_rows(key) < row_count
        for key, row_count in sample.items()
    )


def can_compare_with_group(range_map: RecordLookup, group_id: GroupId) -> bool:
    record = range_map.get_record(group_id)
    return record is not None and all(m.peer.version >= PROTOCOL_VERSION_7 for m in record.members)


async def has_group_forgotten(
    context: ReplicaContext, group_id: GroupId, lineage: Lineage, sample: RequestSample
) -> bool:
    """Raises `NoReplyError` if no leader answers."""
    return bool(sample) and await GroupCaller(context, group_id, ()).call(
        LACKS_REQUESTS, (group_id, lineage, sample), CALL_TIMEOUT
    )
