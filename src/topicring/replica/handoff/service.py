"""Answers the other group of a handoff."""

import contextlib
from collections.abc import Awaitable, Callable

from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import PeerInfo, can_adopt_keys, would_merge_exclude_peers
from topicring.protocol.handoff_messages import (
    GET_PHASE,
    PROPOSE_STEP,
    STEP_TIMEOUT,
    PhaseReply,
    PhaseRequest,
    StepReply,
    StepRequest,
)
from topicring.protocol.method import CallError, Sender
from topicring.protocol.replica_messages import Redirect
from topicring.protocol.steps import Handoff, Reserve, Seal, Stage
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.capacity import CapacityService
from topicring.replica.replica import Replica
from topicring.replica.service import ReplicaService

# After this many seconds without a heartbeat, the leader may be dead.
MAX_LEADER_SILENCE = 1.0


class HandoffService:
    def __init__(
        self,
        context: ReplicaContext,
        service: ReplicaService,
        is_fenced: Callable[[Handoff], Awaitable[bool]],
    ) -> None:
        endpoint = self._endpoint = context.endpoint
        self._is_fenced = is_fenced
        self._service = service
        self._range_map = context.directory.range_map
        CapacityService(context, service)
        endpoint.register(PROPOSE_STEP, self._handle_step)
        endpoint.register(GET_PHASE, self._handle_phase)

    async def _handle_step(self, request: StepRequest, _: Sender) -> StepReply | Redirect:
        replica = self._service.get_replica(request.group_id)
        if replica and request.may_relay and (leader := _find_relay_target(replica)):
            relayed = StepRequest(request.group_id, request.step, may_relay=False)
            with contextlib.suppress(CallError):
                return await self._endpoint.call(leader, PROPOSE_STEP, relayed, STEP_TIMEOUT)
        if replica is None or not replica.log.is_leader:
            return self._service.redirect_to_leader(request.group_id)
        if isinstance(request.step, Reserve) and (
            self._would_exclude_peers(request.step.handoff)
            or await self._is_fenced(request.step.handoff)
        ):
            return StepReply(False, replica.build_record())
        if isinstance(request.step, Reserve | Stage):
            replica.space.check_capacity()
        if isinstance(request.step, Reserve | Seal) and _lacks_voters(replica, request.step):
            return StepReply(False, replica.build_record())
        is_accepted = await replica.propose(request.step, STEP_TIMEOUT) is True
        return StepReply(is_accepted, replica.build_record())

    def _would_exclude_peers(self, handoff: Handoff) -> bool:
        """The source decided on its own map, which may have been outdated."""
        source = self._range_map.get_record(handoff.source.group_id)
        if source is None or source.interval != handoff.interval:
            return False
        return would_merge_exclude_peers(source, self._range_map.get_records(KEY_SPACE))

    async def _handle_phase(self, request: PhaseRequest, _: Sender) -> PhaseReply | Redirect:
        # No lease is needed: past Begin, acknowledged steps that the target acts on are final.
        replica = self._service.get_replica(request.group_id)
        if replica is None or replica.log.applied_index < request.begin_index:
            return self._service.redirect_to_leader(request.group_id)
        outgoing = replica.state.outgoing
        is_current = outgoing is not None and outgoing.handoff.id == request.handoff_id
        reply = PhaseReply(outgoing.phase if outgoing and is_current else None)
        await replica.wait_until_acknowledged(STEP_TIMEOUT)
        return reply


def _lacks_voters(replica: Replica, step: Reserve | Seal) -> bool:
    pending = step if isinstance(step, Reserve) else replica.state.incoming
    members = replica.log.configuration.members
    return pending is None or not can_adopt_keys(pending.handoff.source.members, members)


def _find_relay_target(replica: Replica) -> PeerInfo | None:
    leader = replica.log.leader
    if leader is None or leader.id == replica.identity.member_id:
        return None
    return leader.peer if replica.log.get_leader_silence() < MAX_LEADER_SILENCE else None
