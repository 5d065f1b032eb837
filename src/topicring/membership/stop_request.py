"""A member's request for its turn to stop."""

from topicring.model.api import StopDecision
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT
from topicring.protocol.membership_messages import REQUEST_STOP, StopRequest
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica

REQUEST_TIMEOUT = 7.0  # A leader waits 5 s for a voter that has just crashed.


async def request_stop(context: ReplicaContext, replica: Replica | None) -> StopDecision:
    if replica is None:
        return StopDecision(None)
    log, group_id = replica.log, replica.identity.group_id
    members = log.configuration.members
    # The workers of one credential stop together, and have at most one voter.
    if 0 < (count := len({member.peer.credential_name for member in members})) <= COPY_COUNT:
        kind = "members" if count == len(members) else "hosts"
        reason = f"its group has only {count} {kind}, and needs them all"
        return StopDecision(reason, final=True)
    group = GroupCaller(context, group_id, log.list_contacts())
    request = StopRequest(group_id, context.endpoint.incarnation)
    try:
        return StopDecision((await group.call(REQUEST_STOP, request, REQUEST_TIMEOUT)).obstacle)
    except TopicringError as error:
        return StopDecision(f"no leader of its group has answered ({error})")
