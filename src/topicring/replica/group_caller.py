"""Calls to a group, whose leader and members may have changed since the caller last heard."""

import asyncio
from collections.abc import Sequence
from typing import TypeVar

from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.model.ring import GroupId, Member, PeerInfo
from topicring.protocol.method import CallError, Method, NoReplyError
from topicring.protocol.replica_messages import Redirect
from topicring.replica.context import ReplicaContext

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# Long enough for a commit that must wait out the lease of a dead member.
ATTEMPT_TIMEOUT = 8.0
RETRY_DELAYS = (0.0, 0.05, 0.15, 0.4, 1.0, 1.5, 2.0)


class GroupCaller:
    """Finds the member that can handle a call, and asks that member first the next time."""

    def __init__(
        self, context: ReplicaContext, group_id: GroupId, known_members: Sequence[Member]
    ) -> None:
        self.group_id = group_id
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._directory = context.directory
        self._known_members = known_members
        self._preferred: PeerInfo | None = None

    async def call(
        self,
        method: Method[Request, Reply | Redirect],
        request: Request,
        timeout: float,
        attempt_timeout: float = ATTEMPT_TIMEOUT,
    ) -> Reply:
        """Send the idempotent `request` to one member after another, until one handles it.

        `attempt_timeout` doubles after each attempt without a reply, up to ATTEMPT_TIMEOUT.
        Raises `NoReplyError` if none does: an attempt may have taken effect nonetheless.
        """
        deadline = self._runtime.get_time() + timeout
        failure = "no member is known"
        for delay in RETRY_DELAYS:
            if self._runtime.get_time() + delay >= deadline:
                break
            await asyncio.sleep(delay)
            asked: list[PeerInfo] = []
            while (peer := self._choose_peer(asked)) and (
                remaining := deadline - self._runtime.get_time()
            ) > 0:
                asked.append(peer)
                self._preferred = None
                try:
                    call_timeout = min(remaining, attempt_timeout)
                    reply = await self._endpoint.call(peer, method, request, call_timeout)
                except (CallError, UnavailableError, OutcomeUnknownError) as error:
                    failure = f"{peer.name}: {error}"
                    if isinstance(error, NoReplyError):
                        attempt_timeout = min(2 * attempt_timeout, ATTEMPT_TIMEOUT)
                    continue
                if not isinstance(reply, Redirect):
                    self._preferred = peer
                    return reply
                self._directory.merge_records(reply.records)
                self._preferred = reply.leader
                failure = f"{peer.name} is not its leader"
        raise NoReplyError(f"group {self.group_id:x} did not handle the call: {failure}")

    def _choose_peer(self, asked: list[PeerInfo]) -> PeerInfo | None:
        if self._preferred is not None and self._preferred not in asked:
            return self._preferred
        record = self._directory.range_map.get_record(self.group_id)
        leader_id = record.leader_id if record else None
        members = (*(record.members if record else ()), *self._known_members)
        best = min(
            (member for member in members if member.peer not in asked),
            key=lambda member: (
                self._endpoint.is_suspected(member.peer),
                member.id != leader_id,
                not member.is_voter,
            ),
            default=None,
        )
        return best.peer if best else None
