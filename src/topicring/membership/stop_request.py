"""A member's request for its turn to stop."""

import math

from topicring.balancing.placement import MemberState
from topicring.membership.stop_grants import find_stop_obstacle
from topicring.model.api import StopDecision
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT, RangeRecord
from topicring.model.versions import PROTOCOL_VERSION_6
from topicring.protocol.membership_messages import REQUEST_STOP, StopRequest
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica

REQUEST_TIMEOUT = 7.0  # A leader waits 5 s for a voter that has just crashed.


async def request_stop(context: ReplicaContext, replica: Replica | None) -> StopDecision:
    if replica is None:
        return StopDecision(None)
    log, group_id = replica.log, replica.identity.group_id
    if 0 < len(log.configuration.members) <= COPY_COUNT:
        reason = f"its group has only {len(log.configuration.members)} members, and needs them all"
        return StopDecision(reason, final=True)
    if log.configuration.version < PROTOCOL_VERSION_6:
        record = context.directory.range_map.get_record(group_id)
        if record is None or not log.is_current():
            return StopDecision("it is catching up, or its group has no leader")
        return StopDecision(_check_record(record, context.endpoint.local.name), reserved=False)
    group = GroupCaller(context, group_id, log.list_contacts())
    request = StopRequest(group_id, context.endpoint.incarnation)
    try:
        return StopDecision((await group.call(REQUEST_STOP, request, REQUEST_TIMEOUT)).obstacle)
    except TopicringError as error:
        return StopDecision(f"no leader of its group has answered ({error})")


def _check_record(record: RangeRecord, name: str) -> str | None:
    """A group with a member of release 0.5.0 has no grants, so only its health counts."""
    load = record.load
    states = [
        MemberState(member, silence=0.0 if load.is_healthy(member.id) else math.inf)
        for member in record.members
    ]
    low_space_voters = [member for member in record.members if member.id in load.low_space_ids]
    return find_stop_obstacle(states, low_space_voters, name, ())
