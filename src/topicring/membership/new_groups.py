"""This peer's part in a new group: its offer to be a founder, and the state that it stores."""

import math
from dataclasses import dataclass

import msgspec

from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import Member, MemberId, RingId, generate_id
from topicring.protocol.membership_messages import FoundRequest
from topicring.raft.driver.startup import create_founder, replace_with_founder
from topicring.replica.context import ReplicaContext
from topicring.replica.state.range_state import RangeState
from topicring.replica.state.snapshot import RangeCapture
from topicring.runtime.environment import Runtime
from topicring.storage.disk import Identity, StoredReplica
from topicring.storage.files import Content

OFFER_LIFETIME = 20.0


class FounderOffer:
    def __init__(self, runtime: Runtime) -> None:
        self.member_id: MemberId | None = None  # The offered one.
        self._runtime = runtime
        self._expiry = -math.inf

    def extend(self) -> MemberId:
        self.member_id = self.member_id or generate_id(self._runtime.rng)
        self._expiry = self._runtime.get_time() + OFFER_LIFETIME
        return self.member_id

    def withdraw(self) -> None:
        self.member_id = None

    def withdraw_if_expired(self) -> None:
        if self._runtime.get_time() > self._expiry:
            self.member_id = None


@dataclass(frozen=True)
class FoundedGroup:
    """An accepted offer, until the main loop has stored the group."""

    request: FoundRequest
    member_id: MemberId
    content: Content | None  # Without it, the first state has no rows.
    clock_offset: float | None  # Of its `GroupClock`. `founding.choose_clock_offsets` chooses it.

    async def store_replica(self, context: ReplicaContext) -> StoredReplica:
        request, state = self.request, RangeState(context.manifest)
        if request.incoming is None:
            state.interval, state.generation = KEY_SPACE, 1
        state.incoming = request.incoming
        identity = Identity(request.ring_id, request.group_id, self.member_id)
        content = self.content or Content(RangeCapture(state).export_chunks())
        return await create_founder(
            context.disk, identity, request.members, *content, clock_offset=self.clock_offset
        )


@dataclass(frozen=True)
class RecoveredGroup:
    """A recovery's group of one member, until the main loop has stored it."""

    state: RangeState
    version: int  # Of the protocol, so that survivors of that release can join the group.
    keeps_replaced: bool  # The fenced replica is quarantined instead of overwritten.

    async def store_replica(self, context: ReplicaContext, ring_id: RingId) -> StoredReplica | None:
        rng = context.runtime.rng
        peer = msgspec.structs.replace(context.endpoint.local, version=self.version)
        founder = Member(generate_id(rng), peer, is_voter=True)
        identity = Identity(ring_id, generate_id(rng), founder.id)
        self.state.last_write_index = 0  # The initial state is readable from any number of disks.
        capture = RangeCapture(self.state)
        return await replace_with_founder(context.disk, identity, founder, capture, rng)
