"""Every peer's part in a recovery: it reports its copy, and may be told to take keys over."""

import asyncio

from topicring.curve.interval import KEY_SPACE
from topicring.gossip.range_map import RangeMap
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import UnavailableError
from topicring.model.request_id import get_issue_time
from topicring.model.ring import PeerInfo
from topicring.raft.storage.disk import Identity
from topicring.recovery import messages
from topicring.recovery.messages import MemberReport, StateSummary, SurveyReply
from topicring.replica.commands import Takeover
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.messages import STEP_TIMEOUT
from topicring.replica.machine import apply_command
from topicring.replica.replica import Replica
from topicring.replica.state import RangeState
from topicring.replica.takeover import apply_takeover
from topicring.transport.method import Sender

# Covers a commit that waits out the lease of a dead member.
CONFIRMATION_TIMEOUT = 6.0


class RecoveryService:
    def __init__(
        self, context: ReplicaContext, range_map: RangeMap, membership: MembershipLifecycle
    ) -> None:
        self._context = context
        self._range_map = range_map
        self._membership = membership
        self._fences = membership.fences
        self._name = context.endpoint.local.name
        # In memory only: a takeover needs an equal value, so a restart refuses them all.
        self._promised_generation = 0
        self._takeover_lock = asyncio.Lock()
        context.endpoint.register(messages.SURVEY_PEER, self._handle_survey)
        context.endpoint.register(messages.INSPECT_COPY, self._handle_inspection)
        context.endpoint.register(messages.TAKE_OVER, self._handle_takeover)

    async def _handle_survey(self, request: messages.SurveyRequest, _: Sender) -> SurveyReply:
        self._fences.add_fences(request.fences)
        if self._takeover_lock.locked():
            raise self._build_conflict_error()
        if request.generation is not None:
            if request.generation < self._promised_generation:
                raise self._build_conflict_error()
            self._promised_generation = request.generation
        replica = self._get_replica()
        highest_generation = max(
            self._promised_generation,
            replica.state.generation if replica else 0,
            *(fence.generation for fence in self._fences.fences),
            *(route.record.generation for route in self._range_map.routes),
        )
        return SurveyReply(
            self._context.endpoint.local,
            await self._build_member_report(replica) if replica else None,
            self._list_known_peers(replica) if replica else [],
            self._fences.fences,
            highest_generation,
            self._context.runtime.get_wall_time(),
            None if self._membership.disk_error else self._membership.tombstones.tombstones,
        )

    async def _handle_inspection(self, identity: Identity, _: Sender) -> StateSummary:
        return _summarize_state(await self._replay_log(self._get_surveyed_replica(identity)))

    async def _handle_takeover(self, request: messages.TakeoverRequest, _: Sender) -> bool:
        async with self._takeover_lock:
            if request.fence.generation != self._promised_generation:
                raise self._build_conflict_error()
            self._fences.add_fences([request.fence])
            replica = self._get_surveyed_replica(request.identity)
            if replica and not self._fences.find_covering(replica):
                is_applied = await replica.propose(request.takeover, STEP_TIMEOUT)
            else:
                is_applied = await self._create_group(replica, request.takeover)
            if not is_applied:
                raise UnavailableError(f"the group of peer {self._name} has begun another handoff")
            return True

    async def _create_group(self, replica: Replica | None, takeover: Takeover) -> bool:
        state = await self._replay_log(replica)
        if is_applied := apply_takeover(state, takeover):
            await self._membership.create_recovered_group(state, replica)
        return is_applied

    def _get_replica(self) -> Replica | None:
        return self._membership.replica or self._membership.fenced_replica

    def _get_surveyed_replica(self, identity: Identity | None) -> Replica | None:
        replica = self._get_replica()
        if identity != (replica.identity if replica else None):
            raise UnavailableError(f"peer {self._name} has changed its group since the survey")
        return replica

    def _build_conflict_error(self) -> UnavailableError:
        return UnavailableError(f"peer {self._name} takes part in another recovery, or restarted")

    async def _build_member_report(self, replica: Replica) -> MemberReport:
        log = replica.log
        is_fenced = bool(self._fences.find_covering(replica))
        is_confirmed = log.is_leader and not is_fenced and await _confirm_leadership(replica)
        return MemberReport(
            identity=replica.identity,
            peer=self._context.endpoint.local,
            last_position=log.last_position,
            lost_position=log.lost_position,
            configuration=log.latest_configuration,
            lineage=log.build_lineage(),
            has_leader=log.leader is not None,
            is_fenced=is_fenced,
            confirmed_state=_summarize_state(replica.state) if is_confirmed else None,
        )

    def _list_known_peers(self, replica: Replica) -> list[PeerInfo]:
        members = list(replica.log.latest_configuration.members)
        if handoff := replica.state.handoff:
            members += handoff.source.members + handoff.target.members
        for record in self._range_map.get_neighbours(replica.state.interval or KEY_SPACE):
            members += record.members
        # A group that owns no keys is on no range map, but its gossip keeps links open.
        return [member.peer for member in members] + self._context.endpoint.get_connected_peers()

    async def _replay_log(self, replica: Replica | None) -> RangeState:
        """Return a copy of the state with all pending entries applied: any may be acknowledged."""
        segments = replica.state.capture_snapshot() if replica else iter(())
        pending = replica.machine.pending.copy() if replica else {}

        def build_state() -> RangeState:
            state = RangeState.decode_snapshot(self._context.manifest, segments)
            for index, command in pending.items():
                apply_command(state, command, index)
            return state

        return await self._context.runtime.run_in_worker(build_state)


async def _confirm_leadership(replica: Replica) -> bool:
    try:
        async with asyncio.timeout(CONFIRMATION_TIMEOUT):
            await replica.log.confirm_read()
            await replica.wait_for_pending_entries()
    except (TimeoutError, UnavailableError):
        return False
    return True


def _summarize_state(state: RangeState) -> StateSummary:
    last_request = max(state.history.records, default=None)
    return StateSummary(
        state.interval,
        state.generation,
        state.outgoing,
        state.incoming,
        state.table.count_rows(KEY_SPACE),
        get_issue_time(last_request) if last_request else None,
    )
