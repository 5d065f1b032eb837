"""Carries out the balancer's decisions for one group, and resolves unfinished handoffs."""

import contextlib
import logging
import statistics
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from topicring.balancing.actions import Action, Cut, Donate, Merge, Relocate, Shift, Split
from topicring.balancing.balancer import Balancer
from topicring.balancing.cuts import find_edge
from topicring.balancing.history import SPARE_TIMEOUT
from topicring.balancing.placement import (
    REMOVE_AFTER,
    choose_donated_members,
    choose_split_members,
    order_founders,
)
from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap
from topicring.membership.founding import create_group, request_offer
from topicring.membership.leadership.publisher import RecordPublisher
from topicring.membership.leadership.reconfigurator import Reconfigurator
from topicring.membership.planning import run_planner
from topicring.model.errors import TopicringError
from topicring.model.ring import (
    COPY_COUNT,
    VOTER_COUNT,
    GroupId,
    RangeRecord,
    generate_id,
    get_live_members,
)
from topicring.model.slots import assign_slots
from topicring.protocol.handoff_messages import STEP_TIMEOUT
from topicring.protocol.membership_messages import (
    CLAIM_EDGE,
    NOTIFY_REMOVAL,
    ClaimReply,
    ClaimRequest,
    FoundRequest,
    RemovalNotice,
)
from topicring.protocol.state_size import StateSize
from topicring.protocol.steps import Begin, Handoff, Incoming, Outgoing, Participant, SourcePhase
from topicring.replica.context import ReplicaContext
from topicring.replica.handoff.capacity import check_group_capacity
from topicring.replica.handoff.driver import HandoffDriver
from topicring.replica.replica import Replica
from topicring.replica.writes.pacing import GrowthLimit
from topicring.runtime.tasks import Signal, gather_results

logger = logging.getLogger(__name__)

# The period doubles from the minimum while the group has nothing to do.
MIN_PLANNING_PERIOD = 0.1
ASSIGNED_PLANNING_PERIOD = 0.25
IDLE_PLANNING_PERIOD = 1.0
# After a voter's orderly stop, its group waits this long for its return before it merges.
RESTART_TIMEOUT = 90.0
EDGE_SAMPLE_COUNT = 256
CLAIM_TIMEOUT = 2.0
CLAIM_RETRY_DELAY = 0.15
RESERVATION_TIMEOUT = 4.0  # From an accepted claim until its Reserve: two commits and a handshake.


class Rebalancer:
    def __init__(
        self,
        context: ReplicaContext,
        range_map: RangeMap,
        replica: Replica,
        reconfigurator: Reconfigurator,
        publisher: RecordPublisher,
    ) -> None:
        self.handoff_failure: str | None = None  # For the operator of a leaving voter.
        self._context = context
        self._runtime = context.runtime
        self._endpoint = context.endpoint
        self._range_map = range_map
        self._replica = replica
        self._reconfigurator = reconfigurator
        self._publisher = publisher
        self._balancer = Balancer(context.manifest, context.runtime.rng)
        self._driver = HandoffDriver(context, replica)
        self._claim: ClaimRequest | None = None  # Accepted, until its handoff has ended.
        self._claim_accepted = Signal()

    async def run(self) -> None:
        try:
            await self._rebalance_periodically()
        finally:
            self._replica.growth_limit = GrowthLimit()

    def handle_claim(self, request: ClaimRequest) -> ClaimReply:
        """The claimant has chosen by its map, so this checks only that its record was current."""
        state = self._replica.state
        is_free = state.handoff is None and self._claim is None
        if is_accepted := is_free and state.generation == request.generation:
            self._claim = request
            self._claim_accepted.notify()
        return ClaimReply(is_accepted, self._range_map.get_records(request.interval))

    async def _rebalance_periodically(self) -> None:
        period = MIN_PLANNING_PERIOD
        while True:
            generation = self._replica.state.generation
            delay = period * self._runtime.rng.uniform(0.5, 1.5)
            await self._claim_accepted.wait_for(lambda: self._claim, delay)
            state, own = self._replica.state, self._publisher.record
            if own:
                self._replica.growth_limit = self._balancer.get_growth_limit(own, self._range_map)
            try:
                if self._claim:
                    await self._serve_claim(self._claim)
                elif state.outgoing:
                    await self._resolve_handoff(state.outgoing)
                elif state.incoming:
                    await self._driver.poll_source(state.incoming)
                elif own:
                    await self._balance_group(own)
            except TopicringError as error:
                logger.info("rebalancing step failed: %s", error)
            period = min(2 * period, self._get_max_period(generation))

    def _get_max_period(self, previous_generation: int) -> float:
        state = self._replica.state
        # An unfinished handoff may have frozen writes, and a finished one often leads to another.
        if state.outgoing or state.generation != previous_generation:
            return MIN_PLANNING_PERIOD
        return ASSIGNED_PLANNING_PERIOD if self._balancer.is_assigned else IDLE_PLANNING_PERIOD

    async def _balance_group(self, own: RangeRecord) -> None:
        states = self._reconfigurator.get_states()
        leaving_count = sum(state.is_leaving and state.member.is_voter for state in states)
        if not leaving_count:
            self.handoff_failure = None
        action = await self._plan_action(own, leaving_count)
        self._reconfigurator.set_suitable_names(self._balancer.suitable_names)
        match action:
            case Shift(target=target, cut=cut):
                if edge := self._find_edge(own, cut):
                    with self._record_failure(target):
                        await self._check_target_capacity(own, target, edge)
                        await self._hand_off_edge(own, target, edge)
            case Relocate(target=target, is_bypass=is_bypass):
                with self._record_failure(target):
                    await self._check_target_capacity(own, target, own.interval, needs_all=True)
                    participant = _build_participant(target)
                    handoff = await self._transfer_edge(own, participant, own.interval)
                await self._claim_next_range(handoff, is_bypass)
            case Merge(target=target) if not self._is_awaiting_restart(own):
                with self._record_failure(target):
                    await self._check_merge_capacity(own, target)
                    await self._hand_off_edge(own, target, own.interval)
            case Split(cut=cut, member_count=member_count):
                if edge := self._find_edge(own, cut):
                    async with self._reconfigurator.prepare_split():
                        await self._split_group(own, edge, member_count)
            case Donate():
                await self._donate_learners(action)

    async def _plan_action(self, own: RangeRecord, leaving_count: int) -> Action | None:
        balancer, now = self._balancer, self._runtime.get_time()

        def plan_action(range_map: RangeMap) -> Action | None:
            return balancer.plan_action(own, range_map, now, leaving_count)

        if not balancer.is_plan_due(self._range_map, now):
            return plan_action(self._range_map)  # It returns at once, so it needs no thread.
        action = await run_planner(self._runtime, self._range_map, plan_action)
        state = self._replica.state
        has_changed = state.generation != own.generation or state.handoff or self._claim
        return None if has_changed else action

    @contextlib.contextmanager
    def _record_failure(self, target: RangeRecord) -> Iterator[None]:
        try:
            yield
        except TopicringError as error:
            self.handoff_failure = str(error)
            self._balancer.partner_failures.record_failure(target, self._runtime.get_time())
            raise

    def _is_awaiting_restart(self, own: RangeRecord) -> bool:
        """Return whether the group lacks only voters that are probably restarting."""
        healths = (self._replica.log.get_member_health(m.id) for m in own.members if m.is_voter)
        stopped_count = sum(
            health.has_closed and health.silence < RESTART_TIMEOUT for health in healths
        )
        return 0 < VOTER_COUNT - len(get_live_members(own)) <= stopped_count

    async def _check_merge_capacity(self, own: RangeRecord, target: RangeRecord) -> None:
        """Only peers that can copy the merged range can split it again.

        So a merge that can wait for the return of a voter must fit the voters of both groups.
        """
        can_wait = len(get_live_members(own)) > COPY_COUNT and not any(
            state.member.is_voter and (state.is_leaving or state.silence >= REMOVE_AFTER)
            for state in self._reconfigurator.get_states()
        )
        if can_wait:
            await self._check_capacity(own, StateSize.from_load(target.load), needs_all=True)
        await self._check_target_capacity(own, target, own.interval, needs_all=can_wait)

    async def _check_target_capacity(
        self, own: RangeRecord, target: RangeRecord, edge: Interval, needs_all: bool = False
    ) -> None:
        state = self._replica.state
        row_count = state.rows.count_rows(edge)
        share = row_count / max(1, own.load.descriptor_count)
        rows = StateSize.from_load(own.load).scale(share)
        if edge != own.interval and rows.byte_count:
            # The rows at an edge may be larger or smaller than the rest, which memory ignores.
            row_bytes = state.rows.sample_row_bytes(edge, EDGE_SAMPLE_COUNT)
            byte_share = row_count * statistics.fmean(row_bytes) / own.load.byte_count
            rows = replace(
                StateSize.from_load(own.load).scale(byte_share),
                memory_bytes=rows.memory_bytes,
                merge_memory_bytes=rows.merge_memory_bytes,
            )
        # The deduplication records move too, even if the range has no rows.
        record_share = 1.0 if edge == own.interval else min(share, 1.0)
        encoded, in_memory = (
            round(record_share * byte_count) for byte_count in state.history.estimate_bytes()
        )
        size = rows.add_records(encoded, in_memory)
        await self._check_capacity(target, size, needs_all)

    async def _check_capacity(self, record: RangeRecord, size: StateSize, needs_all: bool) -> None:
        group = self._driver.create_caller(_build_participant(record))
        await check_group_capacity(group, size, needs_all)

    async def _claim_next_range(self, merge: Handoff, is_bypass: bool) -> None:
        """Return once another handoff has replaced `merge`, or else the group has dissolved."""
        replica, get_time = self._replica, self._runtime.get_time
        deadline = get_time() + SPARE_TIMEOUT
        avoided_ids: set[GroupId] = set()

        def has_moved_on() -> bool:
            return replica.state.handoff != merge

        while not has_moved_on():
            members = replica.log.configuration.members
            choose_claim = partial(
                self._balancer.choose_claim,
                now=get_time(),
                avoided_ids=avoided_ids,
                members=members,
                is_bypass=is_bypass,
            )
            claim = await run_planner(self._runtime, self._range_map, choose_claim)
            if has_moved_on():
                return
            if claim is None or get_time() > deadline:
                await self._driver.finish_handoff(merge)
                return
            source = claim.source
            target = Participant(replica.identity.group_id, merge.generation, members)
            request = ClaimRequest(
                source.group_id,
                source.generation,
                source.interval,
                claim.piece_count,
                claim.basis,
                target,
            )
            group = self._driver.create_caller(_build_participant(source))
            try:
                reply = await group.call(CLAIM_EDGE, request, CLAIM_TIMEOUT)
            except TopicringError:
                avoided_ids.add(source.group_id)
                continue
            # Until the first measurement in the new range, a shift could undo a write split.
            replica.write_meter.claimed_rate = source.load.divisible_write_rate / 2
            # No leader announces to a group without keys.
            self._context.directory.merge_records(reply.records)
            delay = CLAIM_RETRY_DELAY * self._runtime.rng.uniform(0.5, 1.5)
            await replica.changed.wait_for(
                has_moved_on, RESERVATION_TIMEOUT if reply.is_accepted else delay
            )

    async def _serve_claim(self, claim: ClaimRequest) -> None:
        try:
            own = self._publisher.record
            if own is None or own.generation != claim.generation or own.load.handoff:
                return
            cut = self._balancer.build_claim_cut(own, self._range_map, claim)
            if edge := self._find_edge(own, cut):
                handoff = await self._transfer_edge(own, claim.claimant, edge)
                await self._driver.finish_handoff(handoff)
        finally:
            self._claim = None

    async def _donate_learners(self, action: Donate) -> None:
        states, target = self._reconfigurator.get_states(), action.target
        if learners := choose_donated_members(
            states, action.member_count, target, action.for_voting, action.names
        ):
            await self._reconfigurator.remove_learners(learners)
            self._reconfigurator.send_removal_notices(learners, target.group_id)

    def _find_edge(self, own: RangeRecord, cut: Cut) -> Interval | None:
        replica = self._replica
        return find_edge(cut, own.interval, replica.state.rows, replica.write_meter.key_sample)

    async def _hand_off_edge(self, own: RangeRecord, target: RangeRecord, edge: Interval) -> None:
        handoff = await self._transfer_edge(own, _build_participant(target), edge)
        await self._driver.finish_handoff(handoff)

    async def _transfer_edge(
        self, own: RangeRecord, target: Participant, edge: Interval
    ) -> Handoff:
        handoff = Handoff(generate_id(self._runtime.rng), edge, _build_participant(own), target)
        await self._replica.propose(Begin(handoff.id, handoff), STEP_TIMEOUT)
        await self._driver.transfer_interval(self._driver.get_outgoing(handoff))
        return handoff

    async def _split_group(self, own: RangeRecord, edge: Interval, member_count: int) -> None:
        learners = choose_split_members(self._reconfigurator.get_states(), member_count)
        if learners is None:
            return
        # Nothing could replace the new group's voters if most of them had an undetected fault.
        voter_ids = {member.id for member in learners if member.is_voter}
        states = await self._reconfigurator.confirm_states(voter_ids) or ()
        if not voter_ids <= {state.member.id for state in states if state.is_healthy}:
            return
        ordered = order_founders(learners, self._range_map.get_records())
        offers = await gather_results(
            *(
                request_offer(self._runtime, self._endpoint, m.peer, m.id, is_voter=m.is_voter)
                for m in ordered
            )
        )
        founders = [offer.member for offer in offers]
        target = Participant(generate_id(self._runtime.rng), 0, assign_slots(founders))
        handoff = Handoff(generate_id(self._runtime.rng), edge, _build_participant(own), target)
        with self._driver.capture_writes(edge) as writes:
            await self._replica.propose(Begin(handoff.id, handoff), STEP_TIMEOUT)
            outgoing = self._driver.get_outgoing(handoff)
            has_rows = await self._driver.keep_split_rows(outgoing)
            await self._reconfigurator.remove_learners(learners)
            # The new group starts out reserved, so it dissolves if the handoff aborts.
            incoming, log = Incoming(handoff, outgoing.begin_index), self._replica.log
            request = FoundRequest(
                self._replica.identity.ring_id,
                target.group_id,
                target.members,
                incoming,
                log.configuration_position,
            )
            await create_group(self._endpoint, request, offers, has_rows)
            await self._driver.transfer_interval(outgoing, writes if has_rows else None)
        await self._driver.finish_handoff(handoff)

    async def _resolve_handoff(self, outgoing: Outgoing) -> None:
        handoff = outgoing.handoff
        if outgoing.phase >= SourcePhase.COMMITTED:
            await self._driver.resume_handoff(outgoing)
            return
        await self._driver.abort_handoff(handoff)
        if not handoff.is_split:
            await self._driver.cancel_reservation(handoff)
            return
        # The new group may lack a quorum, so its members are told one by one.
        for member in handoff.target.members:
            self._endpoint.send(
                member.peer, NOTIFY_REMOVAL, RemovalNotice(handoff.target.group_id, None)
            )


def _build_participant(record: RangeRecord) -> Participant:
    """The absent members count for the version of the data that the group can receive."""
    return Participant(record.group_id, record.generation, record.members + record.absent_members)
