"""Runs the plans of a batch of queries together, in slices of the event loop's time.

A *round* sends each range one request, with all queries that need it.
"""

import bisect
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fair_queue import Flow
from topicring.coordinator.fanout import MAX_STALL_DELAY, MAX_UNANSWERED_RANGES, Attempt, Fanout
from topicring.coordinator.filtered_search import (
    FilteredSearchPlan,
    SlotClaim,
    build_select_request,
)
from topicring.coordinator.reply_sizes import count_reply_bytes
from topicring.coordinator.search import QueryAnswer, find_busy_intervals
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import TopicringError
from topicring.model.filters import Filter
from topicring.model.query import ClientQuery, Query
from topicring.model.ring import RangeRecord
from topicring.protocol.replica_messages import (
    HITS_DECODER,
    SELECT_OR_SKIP,
    SelectReply,
    SelectRequest,
)
from topicring.runtime.memory_budget import BUDGET_ERRORS, Reservation
from topicring.runtime.tasks import Signal, TaskSet

# Estimates in microseconds, by which the work is divided into slices.
SLICE_COST = 1000
_PLANNING_COST = 20
_INTERVAL_COST = 2


@dataclass(slots=True)
class _Search:
    """The plan of one query, and its part in the rounds."""

    plan: FilteredSearchPlan
    filter_number: int
    pending: list[Interval] = field(default_factory=list)  # Disjoint, and not yet answered.
    skipped: list[Interval] = field(default_factory=list)  # It waited for a write, not for CPU.
    rounds: list[tuple["_RoundPlan", Sequence[Interval]]] = field(default_factory=list)
    error: TopicringError | None = None
    is_finished: bool = False

    def select_batch(self) -> Sequence[Interval]:
        """Return the intervals to request now."""
        unasked = self.plan.find_needed()
        self.is_finished = not unasked
        if self.pending:
            if not self.plan.answers and len(self.pending) >= MAX_UNANSWERED_RANGES:
                return ()
            pending = IntervalSet(self.pending)
            unasked = [part for interval in unasked for part in pending.find_gaps(interval)]
        return self.plan.select_batch(unasked, is_round_over=True)

    def list_attempts(self) -> list[Attempt]:
        return [
            replace(attempt, round_number=number)
            for number, (round_plan, batch) in enumerate(self.rounds, 1)
            for attempt in round_plan.attempts
            if attempt.interval in batch
        ]


@dataclass(slots=True)
class _Target:
    """The part of a round that goes to one range."""

    interval: Interval
    searches: list[_Search] = field(default_factory=list)
    queries: list[tuple[Query, int]] = field(default_factory=list)
    filters: dict[int, Filter] = field(default_factory=dict)
    result: SelectReply | TopicringError | None = None  # Stays None if it must be planned again.


class _RoundPlan:
    """The `ReadPlan` of a round. It moves each target to `finished`, with any result."""

    method = SELECT_OR_SKIP

    def __init__(
        self,
        context: CoordinatorContext,
        client_id: int,
        finished: list[_Target],
        changed: Signal,
        memory: Reservation | None,
    ) -> None:
        self.targets: dict[Interval, _Target] = {}
        self.attempts: list[Attempt] = []
        self._context = context
        self._client_id = client_id
        self._partition = context.get_partition()
        self._finished = finished
        self._changed = changed
        self._memory = memory

    def add_search(self, search: _Search, batch: Sequence[Interval]) -> None:
        query = search.plan.query
        entry = query.build_replica_query(search.plan.radius), search.filter_number
        search.pending += batch
        search.rounds.append((self, batch))
        for interval in batch:
            if (target := self.targets.get(interval)) is None:
                target = self.targets[interval] = _Target(interval)
            target.searches.append(search)
            target.queries.append(entry)
            target.filters[search.filter_number] = query.filter

    def finish_target(
        self, interval: Interval, result: SelectReply | TopicringError | None
    ) -> None:
        target = self.targets.pop(interval)
        target.result = result
        self._finished.append(target)
        self._changed.notify_satisfied()

    def find_needed(self) -> list[Interval]:
        if (partition := self._context.get_partition()) is not self._partition:
            self._partition = partition
            # One half of a range that has split may be reachable although the other is not.
            ends = [interval.end for interval in partition.intervals]
            for interval in list(self.targets):
                if ends[bisect.bisect_right(ends, interval.start)] < interval.end:
                    self.finish_target(interval, None)
        return list(self.targets)

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        return unasked

    def build_request(
        self, interval: Interval, record: RangeRecord, timeout: float
    ) -> SelectRequest:
        target = self.targets[interval]
        return build_select_request(
            interval, target.queries, target.filters, record, timeout, self._client_id
        )

    def accept_reply(self, interval: Interval, reply: SelectReply) -> None:
        if not interval.covers(reply.interval):
            raise ValueError(f"the reply for {reply.interval} exceeds the requested {interval}")
        if not 0 < len(reply.hits) <= (query_count := len(self.targets[interval].queries)):
            raise ValueError(f"the reply answers {len(reply.hits)} of {query_count} queries")
        if reply.records:
            self._context.gossip.merge_records(reply.records)
        if self._memory is not None:
            self._memory.add_bytes(count_reply_bytes(reply))  # Until it is merged.
        self.finish_target(interval, reply)


class BatchSearch:
    def __init__(
        self,
        context: CoordinatorContext,
        queries: Sequence[ClientQuery],
        timeout: float,
        flow: Flow,
        memory: Reservation | None = None,
    ) -> None:
        self._context = context
        self._memory = memory
        self._changed = Signal()
        self._claim = claim = SlotClaim(context, flow, timeout)
        claim.resume_search = self._changed.notify
        self._round_plans: list[_RoundPlan] = []  # Those that have targets left.
        self._requested: set[Interval] = set()
        self._deadline = context.runtime.get_time() + timeout
        self._stall_delay = min(timeout / 8, MAX_STALL_DELAY)
        numbers: dict[int, int] = {}  # Queries that share a filter object send it once.
        self._searches = [
            _Search(
                FilteredSearchPlan(context, query, claim),
                numbers.setdefault(id(query.filter), len(numbers)),
            )
            for query in queries
        ]
        for search in self._searches:
            search.plan.memory = memory
        self._unfinished = self._searches
        self._fanouts: list[Fanout[SelectRequest, SelectReply]] = []
        self._replied: list[Interval] = []
        self._tasks = TaskSet(is_critical=False)
        self._finished_targets: list[_Target] = []
        self._slice_cost = 0
        self._memory_error: TopicringError | None = None  # It ends the whole batch.

    async def run(self) -> list[QueryAnswer | TopicringError]:
        try:
            while True:
                await self._merge_replies()
                if self._memory is not None:
                    self._reserve_projected_bytes(self._memory)
                round_plan = await self._plan_round()
                remaining = self._deadline - self._context.runtime.get_time()
                if not self._unfinished or remaining <= 0:
                    break
                await self._wait_for_round(round_plan, remaining)
            if any(search.plan.was_withheld for search in self._unfinished):
                self._replied.append(KEY_SPACE)  # The wait may have left a range no time to reply.
            busy = find_busy_intervals(self._fanouts, self._replied, self._claim.half_time)
            return [await self._build_answer(search, busy) for search in self._searches]
        finally:
            for search in self._searches:  # Late calls and tracebacks may refer to the plans.
                search.plan.hits = []
            self._finished_targets.clear()
            self._claim.release_slot()
            await self._tasks.close()

    async def _plan_round(self) -> _RoundPlan:
        finished, unfinished = self._finished_targets, []
        round_plan = _RoundPlan(
            self._context, self._claim.client_id, finished, self._changed, self._memory
        )
        for search in self._unfinished:
            try:
                batch = search.select_batch()
            except TopicringError as error:
                search.error = error
            if not (search.is_finished or search.error):
                unfinished.append(search)
                if batch:
                    round_plan.add_search(search, batch)
            await self._charge_cost(_PLANNING_COST + _INTERVAL_COST * len(search.pending))
        self._unfinished = unfinished
        return round_plan

    async def _wait_for_round(self, round_plan: _RoundPlan, remaining: float) -> None:
        """A round that stalls continues beside the later ones, and each of its replies counts."""
        context, claim, searches = self._context, self._claim, self._unfinished
        self._round_plans = [plan for plan in (*self._round_plans, round_plan) if plan.targets]
        self._requested.update(round_plan.targets)
        is_withheld = any(search.plan.is_withheld for search in searches)
        if not (
            is_withheld or any(search.plan.is_wide(len(search.pending)) for search in searches)
        ):
            claim.release_slot()

        def can_continue() -> bool:
            if self._memory_error or (is_withheld and claim.try_acquire_slot()):
                return True
            open_count = sum(len(plan.targets) for plan in self._round_plans)
            if not is_withheld and claim.has_only_stragglers(len(self._requested), open_count):
                claim.release_slot()
            if not target_count:
                return bool(self._finished_targets)
            return claim.is_round_over(target_count, len(round_plan.targets))

        if not (target_count := len(round_plan.targets)):
            timeout = min(self._stall_delay, remaining) if is_withheld else remaining
            await self._changed.wait_for(can_continue, timeout)
            return
        fanout = Fanout(context, round_plan, context.batch_hedge_delay, remaining, self._memory)
        fanout.attempts, fanout.on_refusal = round_plan.attempts, round_plan.finish_target
        self._fanouts.append(fanout)
        self._tasks.spawn(self._run_round(round_plan, fanout))
        await self._changed.wait_for(can_continue, min(self._stall_delay, remaining))

    async def _run_round(
        self, round_plan: _RoundPlan, fanout: Fanout[SelectRequest, SelectReply]
    ) -> None:
        try:
            await fanout.run()
        except BUDGET_ERRORS as error:
            self._memory_error = error
            self._changed.notify_satisfied()
        except TopicringError as error:
            for interval in list(round_plan.targets):
                round_plan.finish_target(interval, error)

    async def _merge_replies(self) -> None:
        if self._memory_error:
            raise self._memory_error
        while self._finished_targets:
            target = self._finished_targets.pop(0)
            reply = target.result
            if isinstance(reply, SelectReply):
                self._replied.append(reply.interval)
            for index, search in enumerate(target.searches):
                search.pending.remove(target.interval)
                if isinstance(reply, TopicringError):
                    search.error = reply
                elif reply is not None and index < len(reply.hits):
                    if not reply.hits[index]:
                        search.skipped.append(reply.interval)
                        continue
                    search.plan.answers.append(reply.interval)
                    if hits := HITS_DECODER.decode(self._take_encoded_hits(reply, index)):
                        search.plan.merge_hits(hits)
                    await self._charge_cost(_INTERVAL_COST + len(hits) // 2)

    def _take_encoded_hits(self, reply: SelectReply, index: int) -> bytes:
        """The plan counts them from now on."""
        encoded_hits, reply.hits[index] = reply.hits[index], b""
        if self._memory is not None:
            self._memory.add_bytes(-len(encoded_hits))
        return encoded_hits

    def _reserve_projected_bytes(self, memory: Reservation) -> None:
        """Refuse a batch after its first reply, and not after most of its work."""
        plans = [search.plan for search in self._searches if search.plan.answers]
        unanswered_count = sum(not search.plan.answers for search in self._unfinished)
        if plans:
            byte_count = sum(plan.hit_bytes for plan in plans) * unanswered_count // len(plans)
            memory.expect_bytes(memory.byte_count + byte_count)

    async def _build_answer(
        self, search: _Search, busy: IntervalSet
    ) -> QueryAnswer | TopicringError:
        plan = search.plan
        if not search.is_finished or plan.query.max_ranges is not None:
            range_count = len(self._context.get_partition().intervals)
            await self._charge_cost(_PLANNING_COST + _INTERVAL_COST * range_count)
        if not search.is_finished:
            skipped = IntervalSet(search.skipped)
            busy = IntervalSet([gap for interval in busy for gap in skipped.find_gaps(interval)])
            cause = self._fanouts[0].last_failure if self._fanouts else "the deadline passed"
            if error := search.error or plan.find_error(busy, cause):
                return error
        attempts = search.list_attempts() if plan.query.is_explained else ()
        return plan.build_answer(
            search.is_finished, plan.request_count, len(search.rounds), attempts
        )

    async def _charge_cost(self, cost: int) -> None:
        self._slice_cost += cost
        if self._slice_cost >= SLICE_COST:
            self._slice_cost = 0
            await self._context.admission.yield_to_queries()
