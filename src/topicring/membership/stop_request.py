"""A member's request for its turn to stop, which follows it to another group."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from topicring.membership.stop_grants import GRANT_DURATION
from topicring.model.api import StopDecision
from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT, GroupId
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.membership_messages import (
    REQUEST_STOP,
    TRANSFER_STOP_GRANT,
    StopNotice,
    StopRequest,
)
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.replica import Replica
from topicring.runtime.tasks import Signal

REQUEST_TIMEOUT = 7.0  # A leader waits 5 s for a voter that has just crashed.
MOVE_POLL_INTERVAL = 0.25


class StopRequester:
    def __init__(self, context: ReplicaContext, get_replica: Callable[[], Replica | None]) -> None:
        self._context = context
        self._get_replica = get_replica
        self._expiry = -math.inf  # Of this process's grant.
        self._group_id: GroupId | None = None  # The last group that logged it.
        self._granted = Signal()

    async def request_stop(self) -> StopDecision:
        """A peer without a group needs no turn, but may join one before it stops."""
        replica = self._get_replica()
        decision = await _request_grant(self._context, replica) if replica else StopDecision(None)
        if decision.reason is None:
            self._group_id = replica.identity.group_id if replica else None
            self._expiry = self._context.runtime.get_time() + GRANT_DURATION
            self._granted.notify()
        return decision

    async def run(self) -> None:
        """Have each group that this peer enters log its grant, until that expires."""
        get_time = self._context.runtime.get_time
        while True:
            await self._granted.wait_until(lambda: get_time() < self._expiry)
            replica = self._get_replica()
            if replica and replica.identity.group_id != self._group_id:
                with contextlib.suppress(TopicringError):  # It may have no leader yet.
                    await self._transfer_grant(replica)
            await asyncio.sleep(MOVE_POLL_INTERVAL)

    async def _transfer_grant(self, replica: Replica) -> None:
        context, group_id = self._context, replica.identity.group_id
        members = replica.log.configuration.members
        if not members or any(member.peer.version < PROTOCOL_VERSION_7 for member in members):
            return
        duration = self._expiry - context.runtime.get_time()
        notice = StopNotice(group_id, context.endpoint.incarnation, duration)
        group = GroupCaller(context, group_id, replica.log.list_contacts())
        await group.call(TRANSFER_STOP_GRANT, notice, REQUEST_TIMEOUT)
        self._group_id = group_id


async def _request_grant(context: ReplicaContext, replica: Replica) -> StopDecision:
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
