"""Asks a group, before a handoff begins, whether its voters have room for the rows."""

import contextlib

import msgspec

from topicring.model.errors import TopicringError
from topicring.model.ring import COPY_COUNT, GroupId, Member
from topicring.protocol.handoff_messages import HandoffRefusedError
from topicring.protocol.method import Method, Sender
from topicring.protocol.replica_messages import MAX_WRITE_BYTES, Redirect
from topicring.protocol.state_size import StateSize
from topicring.raft.driver.machine import MEMORY_MARGIN_BYTES
from topicring.replica.context import ReplicaContext
from topicring.replica.group_caller import GroupCaller
from topicring.replica.service import ReplicaService
from topicring.runtime.tasks import gather_results

VOTER_TIMEOUT = 2.0
GROUP_TIMEOUT = 8.0


class CapacityRequest(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    group_id: GroupId
    added_size: StateSize


class CapacityReply(msgspec.Struct, array_like=True, tag=1):
    available_voter_count: int
    full_names: list[str]  # A voter that has not answered is in neither field.


HAS_CAPACITY: Method[CapacityRequest, bool | None] = Method(130, CapacityRequest, bool | None)
POLL_CAPACITY: Method[CapacityRequest, CapacityReply | Redirect] = Method(
    131, CapacityRequest, CapacityReply | Redirect, may_forward=True
)


async def check_group_capacity(group: GroupCaller, added_size: StateSize, needs_all: bool) -> None:
    """Raise unless COPY_COUNT voters have room and, if `needs_all`, none is known to lack it."""
    if added_size.byte_count <= MAX_WRITE_BYTES:
        return  # Each stage is still checked, as a write is.
    request = CapacityRequest(group.group_id, added_size)
    reply = await group.call(POLL_CAPACITY, request, GROUP_TIMEOUT, 2 * VOTER_TIMEOUT)
    if reply.available_voter_count < COPY_COUNT or (needs_all and reply.full_names):
        raise HandoffRefusedError(
            f"{reply.available_voter_count} voters of group {group.group_id:x} have room for "
            f"{added_size.byte_count} more bytes; without room: {reply.full_names}"
        )


class CapacityService:
    def __init__(self, context: ReplicaContext, service: ReplicaService) -> None:
        self._context = context
        endpoint = self._endpoint = context.endpoint
        self._service = service
        endpoint.register(HAS_CAPACITY, self._handle_check)
        endpoint.register(POLL_CAPACITY, self._handle_poll)

    async def _handle_check(self, request: CapacityRequest, _: Sender) -> bool | None:
        """Return whether both reserves (space.py) would be free with the added rows."""
        if (replica := self._service.get_replica(request.group_id)) is None:
            return None
        size = replica.machine.estimate_size()
        space = await self._context.disk.measure_space()
        memory_bytes = self._context.runtime.measure_available_memory() - MEMORY_MARGIN_BYTES
        memory_bytes -= size.reserve_memory_bytes
        return request.added_size.fits_in(memory_bytes, space.count_spare_bytes(size))

    async def _handle_poll(self, request: CapacityRequest, _: Sender) -> CapacityReply | Redirect:
        replica = self._service.get_replica(request.group_id)
        if replica is None or not replica.log.is_current():
            return self._service.redirect_to_leader(request.group_id)
        answers: dict[str, bool | None] = {}

        async def ask_voter(voter: Member) -> None:
            with contextlib.suppress(TopicringError):
                call = self._endpoint.call(voter.peer, HAS_CAPACITY, request, VOTER_TIMEOUT)
                answers[voter.peer.name] = await call

        members = replica.log.configuration.members
        await gather_results(*(ask_voter(member) for member in members if member.is_voter))
        full_names = [name for name, has_capacity in answers.items() if has_capacity is False]
        return CapacityReply(sum(map(bool, answers.values())), full_names)
