"""The steps of a recovery, on the peer that the operator chose. README.md explains them."""

import asyncio
import contextlib
import logging
import random
import statistics
from collections.abc import Container
from datetime import UTC, datetime

from msgspec import UNSET
from msgspec.structs import replace

from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import (
    CopyVersion,
    Fence,
    Restoration,
    RowLoss,
    find_open_disputes,
    list_dispute_ids,
)
from topicring.fencing.fences import FenceSet
from topicring.gossip.gossip import Gossip
from topicring.model.clocks import MAX_UNCHECKED_PAUSE
from topicring.model.errors import (
    ForbiddenError,
    OutcomeUnknownError,
    TopicringError,
    UnavailableError,
)
from topicring.model.recovery import RecoveryGrant, RecoveryOptions, RecoveryReport
from topicring.model.request_id import ISSUE_TIME_BYTES
from topicring.model.ring import COPY_COUNT, GroupId, PeerInfo
from topicring.protocol.commands import Takeover
from topicring.protocol.method import CallError
from topicring.raft.core.rules import add_drift
from topicring.recovery.absent_peers import AbsentPeers, classify_absent_peers
from topicring.recovery.copies import COPY_TIMEOUT
from topicring.recovery.grant_check import (
    CHECK_FENCE,
    TAKE_OVER_GRANTED,
    TAKE_OVER_GRANTED_IMPORTS,
    SignedGrant,
    supports_grant_check,
)
from topicring.recovery.messages import (
    COUNT_LOST_ROWS,
    INSPECT_COPY,
    TAKE_OVER,
    TAKE_OVER_IMPORTS,
    ImportRequest,
    TakeoverRequest,
)
from topicring.recovery.planner import Assignment, Plan, plan_recovery
from topicring.recovery.ranking import Choice, Copy
from topicring.recovery.reach import reaches_minority
from topicring.recovery.request import (
    build_change_error,
    check_grant,
    compute_plan_id,
    count_damaged_rows,
    describe_rejected_copies,
    describe_restored_copies,
    describe_takeovers,
)
from topicring.recovery.restoration import has_all_entries, plan_restoration
from topicring.recovery.survey import (
    PROBE_TIMEOUT,
    SURVEY_TIMEOUT,
    Survey,
    SurveyedCopy,
    SurveyedGroup,
    fetch_survey_replies,
    fetch_survey_reply,
    find_moved_peers,
    survey_peers,
)
from topicring.replica.context import ReplicaContext
from topicring.runtime.tasks import TaskSet, gather_results
from topicring.transport.hello import describe_revocation

logger = logging.getLogger(__name__)

# More handoffs than a dead group can have completed without any surveyed peer hearing of one.
GENERATION_INCREMENT = 1_000_000
REFRESH_TIMEOUT = 2.0
IMPORT_TIMEOUT = 1800.0
# A member times a pause from its next timer, and a dial may be between two attempts at its end.
LOST_PEER_TIMEOUT = MAX_UNCHECKED_PAUSE + 7.0
FENCE_RETRY_DELAY = 0.5


class RecoveryProcedure:
    def __init__(self, context: ReplicaContext, gossip: Gossip, fences: FenceSet) -> None:
        self._context = context
        self._gossip = gossip
        self._fences = fences

    async def preview_recovery(self, options: RecoveryOptions) -> RecoveryReport:
        """Describe what `recover_ranges` would do, and change nothing."""
        survey, plan = await self._create_plan(None, options)
        absent = self._check_plan(survey, plan, options)
        return self._build_report(survey, plan, options, absent)

    async def recover_ranges(
        self, grant: RecoveryGrant, signed_grant: SignedGrant
    ) -> RecoveryReport:
        """Execute and return the plan of the verified `grant`, unless the exchange has changed."""
        options = grant.request.options

        async def create_granted_plan(
            generation: int | None,
        ) -> tuple[Survey, Plan, AbsentPeers, RecoveryReport]:
            survey, plan = await self._create_plan(generation, options)
            absent = self._check_plan(survey, plan, options)
            report = self._build_report(survey, plan, options, absent)
            check_grant(grant, report, survey)
            return survey, plan, absent, report

        survey, *_ = await create_granted_plan(None)
        generation = _find_highest_generation(survey)
        generation += _draw_generation_increment(self._context.runtime.rng)
        # As in phase 1 of Paxos: this survey either sees a concurrent takeover or prevents it.
        survey, plan, absent, report = await create_granted_plan(generation)
        fence = _build_fence(survey, plan, generation, report.survey_time)
        fence = await self._record_row_losses(fence, plan, survey)
        await self._request_fence_checks(signed_grant, fence, survey)
        logger.warning("recovering %s at generation %d", list(fence.intervals), generation)
        has_new_copy = await self._publish_fence(fence, survey, absent.ignored_names)
        if self._fences.has_rivals or find_open_disputes(self._fences.fences):
            raise build_change_error("another recovery has run, or a given-up group was serving")
        if has_new_copy or not all(await gather_results(*map(self._verify_copy, survey.copies))):
            raise build_change_error("a peer has returned, or a copy has taken a write")
        if not all(await gather_results(*map(self._verify_replaced_group, plan.replaced_groups))):
            raise build_change_error("a replaced group changed its leader or range, and stopped")
        await self._send_takeovers(plan.assignments, fence, report.survey_time, signed_grant)
        return report

    def _check_plan(self, survey: Survey, plan: Plan, options: RecoveryOptions) -> AbsentPeers:
        """Raise if `plan` must wait for a running peer, or for a choice between rival copies."""
        if not plan.assignments:
            return AbsentPeers()
        fences = list(filter(self._needs_survivors, survey.fences))
        refusals, allowed_names = self._context.endpoint.get_refusals(), options.given_up_names
        absent = classify_absent_peers(
            survey, plan, self._gossip.range_map, fences, refusals, allowed_names
        )
        _check_rivals(plan.undecided_choices)
        return absent

    def _build_report(
        self, survey: Survey, plan: Plan, options: RecoveryOptions, absent: AbsentPeers
    ) -> RecoveryReport:
        endpoint, range_map = self._context.endpoint, self._gossip.range_map
        live_ids = {group.id for group in survey.groups if group.is_live}
        former_names = self._find_former_names(survey)
        return RecoveryReport(
            exchange_id=self._context.manifest.exchange_id,
            ring_id=f"{endpoint.ring_id:016x}",
            plan_id=compute_plan_id(plan),
            # The median, because a floor from one fast clock would refuse all writes.
            survey_time=statistics.median_low(reply.wall_time for reply in survey.replies.values()),
            fence_generations=[fence.generation for fence in survey.fences],
            is_minority=bool(survey.unreachable_peers)
            and reaches_minority(range_map, live_ids, survey.replies),
            lost_groups=[f"{group_id:016x}" for group_id in plan.dead_ids],
            takeovers=describe_takeovers(survey, plan),
            stopped_peers=list(absent.stopped_names),
            running_peers=list(absent.running_names),
            kept_peers=list(options.kept_names),
            rejected_copies=describe_rejected_copies(plan),
            restored_copies=describe_restored_copies(plan),
            replaced_groups={f"{g.id:016x}": str(g.state.interval) for g in plan.replaced_groups},
            damaged_counts=count_damaged_rows(plan) or UNSET,
            reachable_peer_count=len(survey.replies),
            unreachable_peers=sorted({p.name for p in survey.unreachable_peers} - former_names),
            former_peers=sorted(former_names),
        )

    def _find_former_names(self, survey: Survey) -> set[str]:
        """Return the unreachable peers that are revoked, or that no group lists any more."""
        range_map, peers = self._gossip.range_map, survey.unreachable_peers
        listed = [member.peer for record in range_map.get_records() for member in record.members]
        listed += (peer for reply in survey.replies.values() for peer in reply.known_peers)
        listed += (peer for f in survey.fences if self._needs_survivors(f) for peer in f.peers)
        names = {peer.name for peer in peers if self._context.endpoint.is_peer_revoked(peer)}
        if range_map.is_complete:
            names |= {peer.name for peer in peers} - {peer.name for peer in listed}
        return names

    async def _record_row_losses(self, fence: Fence, plan: Plan, survey: Survey) -> Fence:
        """A copy that loses rows must not pass for its whole log, which an absent peer may have."""
        peers = [peer for peer in fence.peers if peer.name in survey.replies]
        restorations = list(fence.restorations)  # Those of the choices come first.
        for index, choice in enumerate(plan.choices):
            if choice.copy and choice.copy.holder.state.damaged_row_count:
                member, source = choice.copy.holder.member, restorations[index]
                report = await self._context.endpoint.call(
                    member.peer, COUNT_LOST_ROWS, (member.identity, peers), COPY_TIMEOUT
                )
                if report.row_count:
                    loss = RowLoss(
                        member.identity.member_id,
                        report.row_count,
                        tuple(report.checked_names),
                        source.position,
                        source.lineage,
                        report.keys,
                    )
                    restorations[index] = replace(
                        source, position=(0, 0), lineage=None, row_loss=loss
                    )
        return replace(fence, restorations=tuple(restorations))

    async def _request_fence_checks(
        self, signed_grant: SignedGrant, fence: Fence, survey: Survey
    ) -> None:
        """Raise if a surveyed peer refuses the grant. A published fence cannot be withdrawn."""
        endpoint = self._context.endpoint

        async def request_check(peer: PeerInfo) -> None:
            try:
                await endpoint.call(peer, CHECK_FENCE, (signed_grant, fence), SURVEY_TIMEOUT)
            except ForbiddenError as error:
                raise ForbiddenError(f"nothing was done: {error}") from error
            except CallError as error:  # If the plan needs this peer, it checks at its takeover.
                logger.warning("peer %s has not checked the grant: %s", peer.name, error)

        peers = (reply.peer for reply in survey.replies.values())
        await gather_results(
            *(request_check(peer) for peer in peers if supports_grant_check(peer, endpoint.local))
        )

    async def _publish_fence(
        self, fence: Fence, survey: Survey, ignored_names: Container[str]
    ) -> bool:
        """Wait until no fenced group can serve. Return whether a lost copy has come back."""
        fences, peers = self._fences, [reply.peer for reply in survey.replies.values()]
        fences.add_fences([fence])
        results = await asyncio.gather(*(fences.exchange_fences(p, SURVEY_TIMEOUT) for p in peers))
        # An unreachable member may still hold a lease, which no leader can renew.
        duration = add_drift(self._context.timing.max_lease_duration)
        lost_peers = survey.find_unaccounted_peers(self._gossip.range_map.get_records())
        lost_names = {peer.name for peer in lost_peers}
        endpoint, tasks, has_new_copy = self._context.endpoint, TaskSet(), False

        async def check_peer(peer: PeerInfo) -> None:
            nonlocal has_new_copy
            reply = await fetch_survey_reply(endpoint, peer, fences, SURVEY_TIMEOUT)
            if peer.name in ignored_names:
                return
            # A former member of a live group may hold keys that the group gave away.
            member = reply.member
            has_copy = member and (member.is_fenced or member.last_position > (0, 0))
            if has_copy or reply.tombstones is None:
                has_new_copy |= peer.name in lost_names
            if reply.quarantined or reply.tombstones is None:
                has_new_copy |= peer.name not in survey.replies

        async def call_until_answered(peer: PeerInfo) -> None:
            while True:
                with contextlib.suppress(TopicringError):
                    await check_peer(peer)
                    # A present member retains such keys only once it has caught up.
                    if has_new_copy or peer.name in survey.replies:
                        return
                await asyncio.sleep(FENCE_RETRY_DELAY)

        async def check_returned_peer(peer: PeerInfo) -> None:
            """A peer that accepts connections but does not reply may be reading its copy."""
            nonlocal has_new_copy
            try:
                await check_peer(peer)
            except TopicringError:
                with contextlib.suppress(CallError):
                    await endpoint.probe_address(peer, PROBE_TIMEOUT)
                    has_new_copy = True

        if lost_peers:
            duration = max(duration, LOST_PEER_TIMEOUT)
            missed = (peer for peer, has_fence in zip(peers, results, strict=True) if not has_fence)
            for peer in (*survey.unreachable_peers, *missed):
                tasks.spawn(call_until_answered(peer))
        try:
            await asyncio.sleep(duration)
            if lost_peers and not has_new_copy:
                moved = await find_moved_peers(endpoint, survey, fences)
                absent = [p for p in survey.unreachable_peers if p.name not in ignored_names]
                moved = [peer for peer in moved if peer.name not in ignored_names]
                probes = (endpoint.is_starting(peer, PROBE_TIMEOUT) for peer in absent + moved)
                if any(await gather_results(*probes)):
                    return True
                returned = [*moved, *filter(endpoint.is_connected, absent)]
                await gather_results(*map(check_returned_peer, returned))
        finally:
            await tasks.close()
        return has_new_copy

    async def _verify_copy(self, copy: SurveyedCopy) -> bool:
        """A group may have regained its majority, and taken writes, until the fence arrived."""
        try:
            reply = await fetch_survey_reply(
                self._context.endpoint, copy.member.peer, self._fences, SURVEY_TIMEOUT
            )
        except CallError:
            return True  # If the plan needs this copy, its takeover fails.
        if reply.member is None or reply.member.identity.group_id != copy.group_id:
            return True
        return copy.is_quarantined or reply.member.last_position == copy.member.last_position

    async def _verify_replaced_group(self, group: SurveyedGroup) -> bool:
        """It served until the fence arrived. Return whether it has only taken writes meanwhile."""
        endpoint, leader = self._context.endpoint, group.best
        peers = (member.peer for member in leader.configuration.members)
        replies = await fetch_survey_replies(endpoint, peers, self._fences, SURVEY_TIMEOUT)
        if not has_all_entries(group, replies):
            return False
        state = await endpoint.call(leader.peer, INSPECT_COPY, leader.identity, COPY_TIMEOUT)
        return state.generation == group.state.generation and not (state.outgoing or state.incoming)

    async def _create_plan(
        self, generation: int | None, options: RecoveryOptions
    ) -> tuple[Survey, Plan]:
        endpoint, range_map, fences = self._context.endpoint, self._gossip.range_map, self._fences
        if endpoint.ring_id is None:
            raise UnavailableError(f"peer {endpoint.local.name} belongs to no ring")
        await self._gossip.refresh_routes(KEY_SPACE, REFRESH_TIMEOUT)
        peers = [
            endpoint.local,
            *(member.peer for record in range_map.get_records() for member in record.members),
            *(peer for f in fences.fences if self._needs_survivors(f) for peer in f.peers),
            *self._gossip.contacts,
        ]
        try:
            survey = await survey_peers(endpoint, peers, fences, generation)
        finally:
            # The survey may be the first to learn of it, and any other error is a consequence.
            if endpoint.is_revoked:
                raise ForbiddenError(describe_revocation(endpoint.local.name))
            if problem := endpoint.find_replacement_problem():
                raise ForbiddenError(problem)
        if endpoint.local.name not in survey.replies:
            raise UnavailableError(f"peer {endpoint.local.name} did not answer its own survey")
        reported = [fence for reply in survey.replies.values() for fence in reply.fences]
        fences.add_fences(dict.fromkeys(reported))
        if fences.fences != survey.fences:
            # Some peers have answered without knowing whether their group is fenced.
            return await self._create_plan(generation, options)
        if group_ids := options.restored_groups:
            return survey, plan_restoration(survey, range_map.routes, endpoint.local, group_ids)
        return survey, plan_recovery(survey, range_map.routes, endpoint.local, options.kept_names)

    def _needs_survivors(self, fence: Fence) -> bool:
        """Until a new owner has 3 voters, an unlisted survivor may have the last copy."""
        owners = (
            r for interval in fence.intervals for r in self._gossip.range_map.get_records(interval)
        )
        return self._fences.is_pending(fence) or any(
            sum(member.is_voter for member in record.members) < COPY_COUNT for record in owners
        )

    async def _send_takeovers(
        self,
        assignments: list[Assignment],
        fence: Fence,
        wall_time: float,
        signed_grant: SignedGrant,
    ) -> None:
        """A takeover trims its peer's replica, so it follows all imports from that replica."""
        unsent, failed, problems = list(assignments), list[Assignment](), []

        def is_source(assignment: Assignment) -> bool:
            others = (
                other_assignment
                for other_assignment in unsent + failed
                if other_assignment is not assignment
            )
            return any(
                source.peer == assignment.peer and source.identity == assignment.identity
                for other_assignment in others
                for source in other_assignment.imports
            )

        while assignment := next(
            (assignment for assignment in unsent if not is_source(assignment)), None
        ):
            unsent.remove(assignment)
            try:
                await self._send_takeover(assignment, fence, wall_time, signed_grant)
            except TopicringError as error:
                failed.append(assignment)
                problems.append(
                    f"peer {assignment.peer.name} did not confirm its takeover of "
                    f"{assignment.interval}: {error}"
                )
        problems += (f"another takeover still needs the copy on {a.peer.name}" for a in unsent)
        if problems:
            raise OutcomeUnknownError(
                f"{'; '.join(problems)}; run `topicring recover` again to finish"
            )

    async def _send_takeover(
        self, assignment: Assignment, fence: Fence, wall_time: float, signed_grant: SignedGrant
    ) -> None:
        floor = b""
        if assignment.list_new_intervals():
            # The deduplication records of lost writes are lost with them.
            floor = max(int(wall_time * 1000), 0).to_bytes(ISSUE_TIME_BYTES)
        takeover = Takeover(
            assignment.previous_generation,
            fence.generation,
            assignment.interval,
            fence.dead_ids,
            floor,
        )
        endpoint, peer, identity = self._context.endpoint, assignment.peer, assignment.identity
        sends_grant = supports_grant_check(peer, endpoint.local)
        if assignment.needs_imports:
            sources = assignment.copy_identity, assignment.own_interval, assignment.imports
            imports = ImportRequest(fence, takeover, identity, *sources)
            if sends_grant:
                granted = signed_grant, imports
                await endpoint.call(peer, TAKE_OVER_GRANTED_IMPORTS, granted, IMPORT_TIMEOUT)
            else:
                await endpoint.call(peer, TAKE_OVER_IMPORTS, imports, IMPORT_TIMEOUT)
            return
        request = TakeoverRequest(fence, takeover, identity)
        if sends_grant:
            await endpoint.call(peer, TAKE_OVER_GRANTED, (signed_grant, request), COPY_TIMEOUT)
        else:
            await endpoint.call(peer, TAKE_OVER, request, COPY_TIMEOUT)


def _check_rivals(undecided_choices: list[Choice]) -> None:
    def describe_copy(choice: Choice, copy: Copy) -> str:
        holder = copy.holder
        description = f"{holder.name} ({holder.state.row_count:,} descriptors in its copy"
        if interval := holder.state.interval:  # The count is of all these keys.
            description += f" of {interval}"
        if (write_time := holder.state.last_write_time) is not None:
            time = datetime.fromtimestamp(write_time, UTC)
            description += f", latest write {time:%Y-%m-%d %H:%M:%S} UTC"
        if copy in choice.emptied_rivals:
            description += "; its side restarted this range empty"
        return description + ")"

    lines = [
        f"\n  {choice.interval}: {' or '.join(describe_copy(choice, c) for c in choice.rivals)}"
        for choice in undecided_choices
    ]
    if lines:
        raise UnavailableError(
            "nothing was done: a dispute, rival recoveries or forks have left these copies, "
            "and each may have writes that the others lack. Choose a listed peer for each range "
            "with `topicring recover --keep PEER`, or with --keep PEER:START for only the range "
            "[START, ...); the writes that only the others have are lost. A side that restarted "
            "a range empty is kept only by the second form." + "".join(lines)
        )


def _find_highest_generation(survey: Survey) -> int:
    return max(
        *(reply.highest_generation for reply in survey.replies.values()),
        *(group.state.generation for group in survey.groups),
        *(copy.state.generation for copy in survey.copies),
        0,
    )


def _draw_generation_increment(rng: random.Random) -> int:
    return rng.randrange(GENERATION_INCREMENT, 2 * GENERATION_INCREMENT)


def _build_fence(survey: Survey, plan: Plan, generation: int, survey_time: float) -> Fence:
    intervals = [
        part for assignment in plan.assignments for part in assignment.list_new_intervals()
    ]
    intervals += (edge.interval for edge in plan.kept_edges)
    replaced_ids = tuple(group.id for group in plan.replaced_groups)
    live_ids = [g.id for g in survey.groups if g.is_live and g.id not in replaced_ids]
    survivors = [
        reply.peer
        for reply in survey.replies.values()
        if reply.quarantined or (reply.member and reply.member.identity.group_id in plan.dead_ids)
    ]
    peers = (*survivors, *survey.unreachable_peers)
    parent_generation = max((fence.generation for fence in survey.fences), default=0)
    if parent_generation >= generation:
        raise UnavailableError("another recovery has begun since the survey, so nothing was done")
    return Fence(
        generation,
        tuple(intervals),
        tuple(plan.dead_ids),
        tuple(live_ids),
        peers,
        parent_generation,
        tuple(fence.generation for fence in survey.fences),
        (*(_build_restoration(choice, replaced_ids) for choice in plan.choices), *plan.kept_edges),
        tuple(assignment.peer.name for assignment in plan.assignments),
        any(choice.is_contested for choice in plan.choices),
        survey_time=survey_time,
        replaced_ids=replaced_ids,
        resolved_disputes=list_dispute_ids(survey.fences),
    )


def _build_restoration(choice: Choice, replaced_ids: Container[GroupId] = ()) -> Restoration:
    if (copy := choice.copy) is None:
        return Restoration(choice.interval, CopyVersion(0, 0))
    if copy.holder.group_id in replaced_ids and not copy.holder.is_quarantined:
        # Its log grows until the fence arrives, and the takeover gets all of it.
        return Restoration(choice.interval, CopyVersion(copy.version.generation + 1, 0))
    source = replace(
        copy.describe_source(choice.interval), last_write_time=copy.holder.state.last_write_time
    )
    # With a lineage, a rejected rival could pass for a prefix of this log, and be deleted. One of
    # another group with a higher version cannot, so the kept side's old copies become redundant.
    hides_rival = any(
        rival.holder.group_id == source.group_id or rival.version <= copy.version
        for rival in choice.rivals
        if rival is not copy
    )
    return replace(source, group_id=None, lineage=None) if hides_rival else source
