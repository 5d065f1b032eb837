"""The steps of a recovery, on the peer that the operator chose. README.md explains them."""

import asyncio
import contextlib
import logging
import random
import statistics
from collections.abc import Container, Sequence
from datetime import UTC, datetime

from topicring.curve.interval import KEY_SPACE
from topicring.gossip.gossip import Gossip
from topicring.membership.fence import (
    CopyVersion,
    Fence,
    Restoration,
    find_open_disputes,
    list_dispute_ids,
)
from topicring.membership.fence_check import MAX_UNCHECKED_PAUSE
from topicring.membership.fences import FenceSet
from topicring.model.errors import (
    ForbiddenError,
    OutcomeUnknownError,
    TopicringError,
    UnavailableError,
)
from topicring.model.recovery import RecoveryGrant, RecoveryReport
from topicring.model.request_id import ISSUE_TIME_BYTES
from topicring.model.ring import COPY_COUNT, PeerInfo
from topicring.raft.core.rules import add_drift
from topicring.recovery.absent_peers import GivenUpPeers, find_given_up_peers
from topicring.recovery.copies import COPY_TIMEOUT
from topicring.recovery.messages import (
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
    describe_rejected_copies,
    describe_takeovers,
)
from topicring.recovery.survey import (
    PROBE_TIMEOUT,
    SURVEY_TIMEOUT,
    Survey,
    SurveyedCopy,
    fetch_survey_reply,
    find_moved_peers,
    survey_peers,
)
from topicring.replica.commands import Takeover
from topicring.replica.context import ReplicaContext
from topicring.runtime.tasks import TaskSet, gather_results
from topicring.transport.hello import describe_revocation
from topicring.transport.method import CallError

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

    async def preview_recovery(
        self, kept_names: Sequence[str] = (), given_up_names: Sequence[str] = ()
    ) -> RecoveryReport:
        """Describe what `recover_ranges` would do, and change nothing."""
        survey, plan = await self._create_plan(None, kept_names)
        return self._build_report(survey, plan, kept_names, given_up_names)

    async def recover_ranges(self, grant: RecoveryGrant) -> RecoveryReport:
        """Execute and return the plan of the verified `grant`, unless the exchange has changed."""
        kept_names, given_up_names = grant.request.kept_peers, grant.request.running_peers

        async def create_granted_plan(
            generation: int | None,
        ) -> tuple[Survey, Plan, RecoveryReport]:
            survey, plan = await self._create_plan(generation, kept_names)
            report = self._build_report(survey, plan, kept_names, given_up_names)
            check_grant(grant, report, survey)
            return survey, plan, report

        survey, *_ = await create_granted_plan(None)
        generation = _find_highest_generation(survey)
        generation += _draw_generation_increment(self._context.runtime.rng)
        # As in phase 1 of Paxos: this survey either sees a concurrent takeover or prevents it.
        survey, plan, report = await create_granted_plan(generation)
        fence = _build_fence(survey, plan, generation, report.survey_time)
        logger.warning("recovering %s at generation %d", list(fence.intervals), generation)
        has_new_copy = await self._publish_fence(fence, survey, report.running_peers)
        if self._fences.has_rivals or find_open_disputes(self._fences.fences):
            raise build_change_error("another recovery has run, or a given-up group was serving")
        if has_new_copy or not all(await gather_results(*map(self._verify_copy, survey.copies))):
            raise build_change_error("a peer has returned, or a copy has taken a write")
        await self._send_takeovers(plan.assignments, fence, report.survey_time)
        return report

    def _build_report(
        self, survey: Survey, plan: Plan, kept_names: Sequence[str], given_up_names: Sequence[str]
    ) -> RecoveryReport:
        """Raises if `plan` must wait for a running peer, or for a choice between rival copies."""
        endpoint, range_map = self._context.endpoint, self._gossip.range_map
        given_up = GivenUpPeers([], [])
        if plan.assignments:
            fences = list(filter(self._needs_survivors, survey.fences))
            refusals = endpoint.get_refusals()
            given_up = find_given_up_peers(
                survey, plan, range_map, fences, refusals, given_up_names
            )
            _check_rivals(plan.undecided_choices)
        live_ids = {group.id for group in survey.groups if group.is_live}
        former_names = self._find_former_names(survey)
        return RecoveryReport(
            exchange_id=self._context.manifest.exchange_id,
            ring_id=f"{endpoint.ring_id:016x}",
            plan_id=compute_plan_id(plan),
            # The median, because a floor from one fast clock would refuse all writes.
            survey_time=statistics.median_low(each.wall_time for each in survey.replies.values()),
            fence_generations=[fence.generation for fence in survey.fences],
            is_minority=bool(survey.unreachable_peers)
            and reaches_minority(range_map, live_ids, survey.replies),
            lost_groups=[f"{group_id:016x}" for group_id in plan.dead_ids],
            takeovers=describe_takeovers(survey, plan),
            stopped_peers=given_up.stopped_names,
            running_peers=given_up.running_names,
            kept_peers=list(kept_names),
            rejected_copies=describe_rejected_copies(plan),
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

    async def _publish_fence(
        self, fence: Fence, survey: Survey, running_names: Container[str]
    ) -> bool:
        """Wait until no fenced group can serve. Return whether a lost copy has come back.

        The peers in `running_names` are given up for as long as they cannot show their copies.
        """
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
            # A former member of a live group may hold keys that the group gave away.
            member = reply.member
            has_copy = member and (member.is_fenced or member.last_position > (0, 0))
            is_unreadable = reply.tombstones is None and peer.name not in running_names
            if has_copy or is_unreadable:
                has_new_copy |= peer.name in lost_names
            if reply.quarantined or is_unreadable:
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
                absent = [p for p in survey.unreachable_peers if p.name not in running_names]
                probes = (endpoint.probe_startup(p.address, p.name, PROBE_TIMEOUT) for p in absent)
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

    async def _create_plan(
        self, generation: int | None, kept_names: Sequence[str]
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
            return await self._create_plan(generation, kept_names)
        return survey, plan_recovery(survey, range_map.routes, endpoint.local, kept_names)

    def _needs_survivors(self, fence: Fence) -> bool:
        """Until a new owner has 3 voters, an unlisted survivor may have the last copy."""
        owners = (r for each in fence.intervals for r in self._gossip.range_map.get_records(each))
        return self._fences.is_pending(fence) or any(
            sum(member.is_voter for member in record.members) < COPY_COUNT for record in owners
        )

    async def _send_takeovers(
        self, assignments: list[Assignment], fence: Fence, wall_time: float
    ) -> None:
        """A takeover trims its peer's replica, so it follows all imports from that replica."""
        unsent, failed, problems = list(assignments), list[Assignment](), []

        def is_source(assignment: Assignment) -> bool:
            others = (each for each in unsent + failed if each is not assignment)
            return any(
                source.peer == assignment.peer and source.identity == assignment.identity
                for each in others
                for source in each.imports
            )

        while assignment := next((each for each in unsent if not is_source(each)), None):
            unsent.remove(assignment)
            try:
                await self._send_takeover(assignment, fence, wall_time)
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

    async def _send_takeover(self, assignment: Assignment, fence: Fence, wall_time: float) -> None:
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
        if assignment.needs_imports:
            sources = assignment.copy_identity, assignment.own_interval, assignment.imports
            request = ImportRequest(fence, takeover, identity, *sources)
            await endpoint.call(peer, TAKE_OVER_IMPORTS, request, IMPORT_TIMEOUT)
        else:
            await endpoint.call(
                peer, TAKE_OVER, TakeoverRequest(fence, takeover, identity), COPY_TIMEOUT
            )


def _check_rivals(undecided_choices: list[Choice]) -> None:
    def describe_copy(choice: Choice, copy: Copy) -> str:
        holder = copy.holder
        description = f"{holder.name} ({holder.state.row_count:,} descriptors in its copy"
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
            "and each may have writes that the others lack. Choose one for each range with "
            "`topicring recover --keep PEER`, or with --keep PEER:START for only the range "
            "[START, ...); the writes that only the others have are lost." + "".join(lines)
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
    intervals = [part for each in plan.assignments for part in each.list_new_intervals()]
    intervals += (edge.interval for edge in plan.kept_edges)
    live_ids = [group.id for group in survey.groups if group.is_live]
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
        (*map(_build_restoration, plan.choices), *plan.kept_edges),
        tuple(assignment.peer.name for assignment in plan.assignments),
        any(choice.is_contested for choice in plan.choices),
        survey_time=survey_time,
        resolved_disputes=list_dispute_ids(survey.fences),
    )


def _build_restoration(choice: Choice) -> Restoration:
    if (copy := choice.copy) is None or choice.rivals:
        return Restoration(choice.interval, copy.version if copy else CopyVersion(0, 0))
    return copy.describe_source(choice.interval)
