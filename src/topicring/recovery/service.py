"""Every peer's part in a recovery: it reports its copy, and may be told to take keys over."""

import asyncio
import functools

from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.quarantine_store import CopyOrigin
from topicring.gossip.range_map import RangeMap
from topicring.membership.lifecycle import MembershipLifecycle
from topicring.model.errors import ForbiddenError, UnavailableError
from topicring.model.ring import PeerInfo
from topicring.protocol.commands import HistoryCommand, Takeover, Write, encode_command
from topicring.protocol.handoff_messages import STEP_TIMEOUT
from topicring.protocol.method import Sender
from topicring.protocol.steps import TargetStep
from topicring.recovery import grant_check, messages
from topicring.recovery.copies import CopyReader, summarize_state
from topicring.recovery.grant_check import GrantChecker, SignedGrant, supports_grant_check
from topicring.recovery.imports import CommandSink, import_intervals
from topicring.recovery.messages import ImportRequest, MemberReport, StateSummary, SurveyReply
from topicring.replica.context import ReplicaContext
from topicring.replica.replica import Replica
from topicring.replica.state.machine import apply_command
from topicring.storage.disk import Identity

# Covers a commit that waits out the lease of a dead member.
CONFIRMATION_TIMEOUT = 6.0


class RecoveryService:
    def __init__(
        self,
        context: ReplicaContext,
        range_map: RangeMap,
        membership: MembershipLifecycle,
        copies: CopyReader,
        grant_checker: GrantChecker,
    ) -> None:
        self._grant_checker = grant_checker
        self._context = context
        self._range_map = range_map
        self._membership = membership
        self._fences = membership.fences
        self._copies = copies
        self._name = context.endpoint.local.name
        # In memory only: a takeover needs an equal value, so a restart refuses them all.
        self._promised_generation = 0
        self._takeover_lock = asyncio.Lock()
        context.endpoint.register(messages.SURVEY_PEER, self._handle_survey)
        context.endpoint.register(
            messages.SURVEY_READABLE_COPIES,
            functools.partial(self._handle_survey, omits_unreadable=True),
        )
        context.endpoint.register(messages.INSPECT_COPY, self._handle_inspection)
        context.endpoint.register(messages.FIND_MISSING_REQUESTS, self._handle_request_search)
        context.endpoint.register(messages.TAKE_OVER, self._handle_older_takeover)
        context.endpoint.register(messages.TAKE_OVER_IMPORTS, self._handle_older_takeover)
        context.endpoint.register(grant_check.TAKE_OVER_GRANTED, self._handle_takeover)
        context.endpoint.register(grant_check.TAKE_OVER_GRANTED_IMPORTS, self._handle_takeover)

    async def _handle_survey(
        self, request: messages.SurveyRequest, sender: Sender, omits_unreadable: bool = False
    ) -> SurveyReply:
        self._fences.receive_fences(request.fences, sender.peer)
        if self._takeover_lock.locked():
            raise UnavailableError(
                f"peer {self._name} takes part in another recovery, and is still storing its "
                "takeover; if this persists, check its disk"
            )
        if request.generation is not None:
            if request.generation < self._promised_generation:
                raise self._build_conflict_error()
            self._promised_generation = request.generation
            self._fences.promised_generations.add(request.generation)
            self._copies.cancel_exports()
            self._copies.clear_reports()
        membership, local = self._membership, self._context.endpoint.local
        quarantine = membership.quarantine
        quarantined = [
            replace(copy, is_diverged=quarantine.origins.get(copy.identity) is CopyOrigin.DIVERGED)
            for copy in await self._copies.describe_quarantined_copies(omits_unreadable)
        ]
        replica = self._copies.get_replica()
        tombstones = None if membership.is_copy_inaccessible else membership.tombstones.tombstones
        highest_generation = max(
            self._promised_generation,
            replica.state.generation if replica else 0,
            *(fence.generation for fence in self._fences.fences),
            *(route.record.generation for route in self._range_map.routes),
        )
        return SurveyReply(
            local,
            await self._build_member_report(replica) if replica else None,
            self._list_known_peers(replica),
            self._fences.fences,
            highest_generation,
            self._context.runtime.get_wall_time(),
            tombstones,
            quarantined,
            membership.read_watermarks(),
            membership.get_capacity_warning() is not None,
        )

    async def _handle_inspection(self, identity: Identity, _: Sender) -> StateSummary:
        return await self._copies.inspect_copy(identity)

    async def _handle_request_search(self, search: messages.RequestSearch, _: Sender) -> list[bool]:
        return await self._copies.find_missing_requests(search)

    async def _handle_takeover(
        self, granted_request: tuple[SignedGrant, messages.TakeoverRequest], sender: Sender
    ) -> bool:
        signed_grant, request = granted_request
        granted = self._grant_checker.check_fence(signed_grant, request.fence, request.takeover)
        max_lost_count = (granted.damaged_counts or {}).get(self._name, 0)
        return await self._accept_takeover(request, sender, max_lost_count)

    async def _handle_older_takeover(
        self, request: messages.TakeoverRequest, sender: Sender
    ) -> bool:
        """Release 0.6 checks the grant only on the peer that runs `recover`, and sends none."""
        if supports_grant_check(sender.peer, self._context.endpoint.local):
            raise ForbiddenError(f"peer {self._name} refuses a takeover without a grant")
        return await self._accept_takeover(request, sender, 0)  # Its grants state no damage.

    async def _accept_takeover(
        self, request: messages.TakeoverRequest, sender: Sender, max_lost_count: int
    ) -> bool:
        async with self._takeover_lock:
            if request.fence.generation != self._promised_generation:
                raise self._build_conflict_error()
            self._fences.receive_fences([request.fence], sender.peer)
            await self._fences.flush_fences()
            replica = self._get_surveyed_replica(request.identity)
            if replica and not self._fences.find_covering(replica):
                await self._extend_group(replica, request)
            else:
                await self._create_group(replica, request, max_lost_count)
                del replica  # It is closed, and only a collection frees its reference cycles.
                if self._membership.release_memory:
                    await self._membership.release_memory()
            return True

    async def _extend_group(self, replica: Replica, request: messages.TakeoverRequest) -> None:
        async def commit_command(command: Takeover | TargetStep) -> None:
            try:
                is_applied = await replica.propose(command, STEP_TIMEOUT)
            except UnavailableError:
                current = self._membership.current
                if not (current and current.replica is replica and current.leader):
                    raise
                # Like a new group of one, a group with fewer than 3 voters has to do with those.
                reconfigurator = current.leader.reconfigurator
                is_applied = await reconfigurator.commit_on_majority(encode_command(command))
            self._check_result(is_applied)

        await self._perform_takeover(request, commit_command)

    async def _create_group(
        self, replica: Replica | None, request: messages.TakeoverRequest, max_lost_count: int
    ) -> None:
        identity = request.copy_identity if isinstance(request, ImportRequest) else request.identity
        state = await self._copies.load_state(identity, max_lost_count)
        if identity != request.identity and state.handoff:
            # A quarantined copy takes no part in its handoff, even if both groups are live.
            takeover = replace(request.takeover, dead_ids=(state.handoff.source.group_id,))
            request = replace(request, takeover=takeover)

        async def commit_command(command: Takeover | TargetStep) -> None:
            self._check_result(apply_command(state, command, 0))

        await self._perform_takeover(request, commit_command)
        version = self._context.endpoint.local.version  # Imports may come from an upgraded group.
        if replica and replica.log.last_index and not isinstance(request, ImportRequest):
            version = replica.log.latest_configuration.version
        # The new group may lack writes of this replica, if an operator has chosen another copy.
        is_chosen = request.fence.resolves_conflict or request.fence.replaced_ids
        keeps_replica = bool(replica and replica.log.last_index) and bool(
            is_chosen or identity != request.identity
        )
        await self._membership.create_recovered_group(state, version, replica, keeps_replica)

    async def _perform_takeover(
        self, request: messages.TakeoverRequest, commit_command: CommandSink
    ) -> None:
        if isinstance(request, ImportRequest):
            await import_intervals(self._context.runtime, self._copies, request, commit_command)
        else:
            await commit_command(request.takeover)

    def _check_result(self, is_applied: object) -> None:
        if not is_applied:
            raise UnavailableError(f"the group of peer {self._name} has begun another handoff")

    def _get_surveyed_replica(self, identity: Identity | None) -> Replica | None:
        replica = self._copies.get_replica()
        if identity != (replica.identity if replica else None):
            raise UnavailableError(f"peer {self._name} has changed its group since the survey")
        return replica

    def _build_conflict_error(self) -> UnavailableError:
        return UnavailableError(f"peer {self._name} takes part in another recovery, or restarted")

    async def _build_member_report(self, replica: Replica) -> MemberReport:
        log = replica.log
        is_fenced = bool(self._fences.find_covering(replica)) or self._membership.has_rival_fork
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
            confirmed_state=summarize_state(replica.state) if is_confirmed else None,
            is_suspended=log.is_suspended,
            disk_trust=log.get_disk_trust(),
            discarded_position=log.discarded_position,
            dropped_position=log.dropped_position,
            has_clock_dispute=log.has_clock_dispute,
            published_index=log.get_published_index(),
            has_rival_fork=self._membership.has_rival_fork,
        )

    def _list_known_peers(self, replica: Replica | None) -> list[PeerInfo]:
        # A group that owns no keys is on no range map, but its gossip keeps links open.
        endpoint = self._context.endpoint
        # A member that starts at a new address has no link until it has loaded its replica.
        names = {m.peer.name for record in self._range_map.get_records() for m in record.members}
        names.update(peer.name for fence in self._fences.fences for peer in fence.peers)
        contacts = [peer for peer in endpoint.list_startup_callers() if peer.name in names]
        contacts += endpoint.get_connected_peers()
        if replica is None:
            return contacts
        members = list(replica.log.latest_configuration.members)
        if handoff := replica.state.handoff:
            members += handoff.source.members + handoff.target.members
        for record in self._range_map.get_neighbours(replica.state.interval or KEY_SPACE):
            members += record.members
        return [member.peer for member in members] + contacts


async def _confirm_leadership(replica: Replica) -> bool:
    try:
        async with asyncio.timeout(CONFIRMATION_TIMEOUT):
            await replica.log.confirm_read()
            await replica.wait_for_committed_entries()
            # In a live group of 3, these types stay pending for as long as a voter is down.
            pending = replica.machine.pending.values()
            if not all(isinstance(command, (Write, HistoryCommand)) for command in pending):
                await replica.wait_for_pending_entries()
    except (TimeoutError, UnavailableError):
        return False
    return True
