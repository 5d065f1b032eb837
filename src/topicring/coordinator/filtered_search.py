"""The search for a batch of queries, or for one query with options.

Each query has its own hits, radius and coverage proof. A *round* sends each range one request, with
all queries that need it. Radii are neither predicted nor recorded, because options change them.

A query is *wide* while it lacks k hits and needs WIDENING_FACTOR more ranges. Admission cannot tell
how selective a filter is, so a wide round waits for one of its client's slots.
"""

import bisect
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import Coverage
from topicring.coordinator.fair_queue import Flow
from topicring.coordinator.fanout import MAX_STALL_DELAY, MAX_UNANSWERED_RANGES, Fanout
from topicring.coordinator.search import QueryAnswer
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.index.table import HITS_DECODER
from topicring.model.errors import (
    InvalidRequestError,
    OverloadedError,
    TooLargeError,
    TopicringError,
    UnavailableError,
)
from topicring.model.filters import Filter
from topicring.model.query import Query
from topicring.model.ring import PeerInfo, RangeRecord, get_live_members
from topicring.model.versions import PROTOCOL_VERSION_6
from topicring.protocol.replica_messages import (
    SELECT_OR_SKIP,
    ClientSelectRequest,
    RawHit,
    SelectReply,
)
from topicring.runtime.tasks import Signal, TaskSet

# Until a query has k hits, each round asks this many times as many ranges as the last.
WIDENING_FACTOR = 8
# Bounds the memory of a batch whose descriptors are very large.
MAX_RECEIVED_BYTES = 128 << 20
# Estimates in microseconds, by which the work is divided into slices.
SLICE_COST = 1000
_PLANNING_COST = 20
_INTERVAL_COST = 2


class _Search:
    """The state of one query. Hits are only ever displaced by nearer ones."""

    def __init__(self, query: Query, filter_number: int) -> None:
        self.query = query
        self.filter_number = filter_number
        self.has_time_bound = any(clause.times for clause in query.filter)
        self.coverage = Coverage(query.vector)
        self.hits: list[RawHit] = []
        self.radius = query.radius
        self.pending: list[Interval] = []  # Disjoint from each other and from the answers.
        self.skipped: list[Interval] = []  # There it had to wait for a write, not for CPU.
        self.request_count = self.round_count = 0
        self.error: TopicringError | None = None
        self.is_exact = False
        self.is_withheld = self.was_withheld = False  # For lack of a slot.
        self._batch_size = 1

    def select_batch(
        self, context: CoordinatorContext, try_acquire_slot: Callable[[], bool]
    ) -> list[Interval] | None:
        """Return the intervals to request now, or None once the answer is proved exact."""
        has_k_hits, self.is_withheld = len(self.hits) == self.query.k, False
        limit = None if has_k_hits else self._batch_size + len(self.pending)
        batch = self.coverage.find_uncovered(context.get_partition(), self.radius, limit)
        if not batch:
            return None
        if self.pending:
            if not self.coverage.answers and len(self.pending) >= MAX_UNANSWERED_RANGES:
                return []
            pending = IntervalSet(self.pending)
            batch = [part for interval in batch for part in pending.find_gaps(interval)]
        if batch and self.is_wide(len(batch)) and not try_acquire_slot():
            self.is_withheld = self.was_withheld = True
            return []
        if batch:
            self._batch_size *= WIDENING_FACTOR
            self.pending += batch
            self.request_count += len(batch)
            self.round_count += 1
        return batch

    def is_wide(self, added_count: int = 0) -> bool:
        return len(self.pending) + added_count >= WIDENING_FACTOR and len(self.hits) < self.query.k

    def merge_hits(self, hits: list[RawHit]) -> None:
        hits += self.hits
        hits.sort()
        if self.query.is_distinct:
            nearest: dict[bytes, RawHit] = {}
            for hit in hits:
                nearest.setdefault(_get_source_field(hit[2]), hit)
            hits = list(nearest.values())
        self.hits = hits[: self.query.k]
        if len(self.hits) == self.query.k:
            self.radius = self.hits[-1][0]


def _get_source_field(payload: bytes) -> bytes:
    """A publisher has no comma, and a quote inside a source is escaped."""
    return payload[payload.index(b",") : payload.index(b',"metadata":')]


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
        self, context: CoordinatorContext, finished: list[_Target], changed: Signal
    ) -> None:
        self.targets: dict[Interval, _Target] = {}
        self._context = context
        self._partition = context.get_partition()
        self._finished = finished
        self._changed = changed

    def add_search(self, search: _Search, batch: list[Interval]) -> None:
        entry = replace(search.query, radius=search.radius, filter=()), search.filter_number
        for interval in batch:
            if (target := self.targets.get(interval)) is None:
                target = self.targets[interval] = _Target(interval)
            target.searches.append(search)
            target.queries.append(entry)
            target.filters[search.filter_number] = search.query.filter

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
    ) -> ClientSelectRequest:
        target, version = self.targets[interval], (record.generation, record.configuration_index)
        return ClientSelectRequest(interval, target.queries, target.filters, version, timeout)

    def accept_reply(self, interval: Interval, reply: SelectReply) -> None:
        if not interval.covers(reply.interval):
            raise ValueError(f"the reply for {reply.interval} exceeds the requested {interval}")
        if not 0 < len(reply.hits) <= (query_count := len(self.targets[interval].queries)):
            raise ValueError(f"the reply answers {len(reply.hits)} of {query_count} queries")
        if reply.records:
            self._context.gossip.merge_records(reply.records)
        self.finish_target(interval, reply)


class BatchSearch:
    def __init__(
        self,
        context: CoordinatorContext,
        queries: Sequence[Query],
        timeout: float,
        flow: Flow | None = None,
    ) -> None:
        self._context = context
        self._flow = flow or Flow()
        self._slots = self._flow.wide_search_slots
        self._plans: list[_RoundPlan] = []
        self._requested: set[Interval] = set()
        self._deadline = context.runtime.get_time() + timeout
        self._half_time = self._deadline - timeout / 2
        self._stall_delay = min(timeout / 8, MAX_STALL_DELAY)
        numbers: dict[int, int] = {}  # Queries that share a filter object send it once.
        self._searches = [
            _Search(query, numbers.setdefault(id(query.filter), len(numbers))) for query in queries
        ]
        self._unfinished = self._searches
        self._fanouts: list[Fanout[ClientSelectRequest, SelectReply]] = []
        self._early_fanout_count = 0  # Of those that started before `_half_time`.
        self._replied: list[Interval] = []
        self._tasks = TaskSet(is_critical=False)
        self._finished_targets: list[_Target] = []
        self._changed = Signal()
        self._received_bytes = self._slice_cost = 0

    async def run(self) -> list[QueryAnswer | TopicringError]:
        try:
            while True:
                await self._merge_replies()
                plan = await self._plan_round()
                remaining = self._deadline - self._context.runtime.get_time()
                if not self._unfinished or remaining <= 0:
                    busy = self._find_busy_intervals() if self._unfinished else IntervalSet()
                    return [await self._build_answer(search, busy) for search in self._searches]
                await self._wait_for_round(plan, remaining)
        finally:
            self._slots.release_slot(self._changed)
            await self._tasks.close()

    async def _plan_round(self) -> _RoundPlan:
        plan, unfinished = _RoundPlan(self._context, self._finished_targets, self._changed), []
        is_late = self._context.runtime.get_time() >= self._half_time
        for search in self._unfinished:
            if (batch := search.select_batch(self._context, self._try_acquire_slot)) is None:
                search.is_exact = True
            elif search.is_withheld and is_late and not search.pending:
                search.error = OverloadedError(
                    "this client has its share of queries in flight that need most ranges"
                )
            elif search.has_time_bound and (peer := self._find_outdated_peer(batch)):
                search.error = InvalidRequestError(
                    f"filter has a time bound, which needs release 0.6 on every member of the "
                    f"searched ranges; upgrade {peer.name}"
                )
            elif search.error is None:
                unfinished.append(search)
                plan.add_search(search, batch)
            await self._charge_cost(_PLANNING_COST + _INTERVAL_COST * len(search.pending))
        self._unfinished = unfinished
        return plan

    def _find_outdated_peer(self, intervals: list[Interval]) -> PeerInfo | None:
        """Return a live member of their ranges that refuses time bounds.

        Its refusal would count as a failure of its range, and so delay other queries.
        """
        routes = (self._context.range_map.find_route(interval.start) for interval in intervals)
        peers = (each.peer for route in routes if route for each in get_live_members(route.record))
        return next((peer for peer in peers if peer.version < PROTOCOL_VERSION_6), None)

    async def _wait_for_round(self, plan: _RoundPlan, remaining: float) -> None:
        """A round that stalls continues beside the later ones, and each of its replies counts."""
        self._plans = [each for each in (*self._plans, plan) if each.targets]
        self._requested.update(plan.targets)
        is_withheld = any(search.is_withheld for search in self._unfinished)
        if not (is_withheld or any(search.is_wide() for search in self._unfinished)):
            self._slots.release_slot(self._changed)

        def can_continue() -> bool:
            if is_withheld and self._try_acquire_slot():
                return True
            if not is_withheld and self._has_only_stragglers():
                self._slots.release_slot(self._changed)
            if not target_count:
                return bool(self._finished_targets)
            # While others need the slot, a round does not wait for its last ranges.
            return len(plan.targets) <= (target_count // 4 if self._slots.has_waiters() else 0)

        if not (target_count := len(plan.targets)):
            timeout = min(self._stall_delay, remaining) if is_withheld else remaining
            await self._changed.wait_for(can_continue, timeout)
            return
        context = self._context
        is_batch = len(self._searches) > 1
        hedge_delay = context.batch_hedge_delay if is_batch else context.filtered_search_hedge_delay
        on_refusal = plan.finish_target if is_batch else None
        self._fanouts.append(
            Fanout(context, plan, hedge_delay, remaining, on_refusal, self._flow.client_id)
        )
        self._early_fanout_count += context.runtime.get_time() < self._half_time
        self._tasks.spawn(self._run_round(plan, self._fanouts[-1]))
        await self._changed.wait_for(can_continue, min(self._stall_delay, remaining))

    def _try_acquire_slot(self) -> bool:
        return self._slots.try_acquire_slot(self._changed)

    def _has_only_stragglers(self) -> bool:
        """Unavailable ranges must not keep a slot until the deadline."""
        range_count = len(self._context.get_partition().intervals)
        open_count = sum(len(plan.targets) for plan in self._plans)
        return len(self._requested) >= range_count and open_count <= range_count // 4

    async def _run_round(
        self, plan: _RoundPlan, fanout: Fanout[ClientSelectRequest, SelectReply]
    ) -> None:
        try:
            await fanout.run()
        except TopicringError as error:
            for interval in list(plan.targets):
                plan.finish_target(interval, error)

    async def _merge_replies(self) -> None:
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
                    search.coverage.answers.append(reply.interval)
                    if hits := HITS_DECODER.decode(reply.hits[index]):
                        self._count_bytes(len(reply.hits[index]))
                        search.merge_hits(hits)
                    await self._charge_cost(_INTERVAL_COST + len(hits) // 2)

    def _count_bytes(self, byte_count: int) -> None:
        self._received_bytes += byte_count
        if self._received_bytes > MAX_RECEIVED_BYTES and len(self._searches) > 1:
            raise TooLargeError(
                f"the hits of {len(self._searches)} queries exceed {MAX_RECEIVED_BYTES} bytes; "
                "send fewer queries in one batch"
            )

    def _find_busy_intervals(self) -> IntervalSet:
        """Return those that have replied or refused, and since neither failed nor been silent."""
        responsive, failed = self._replied.copy(), []
        if any(search.was_withheld for search in self._unfinished):
            responsive.append(KEY_SPACE)  # The wait may have left a range no time to reply.
        for index, fanout in enumerate(self._fanouts):
            refused, unanswered = fanout.classify_unanswered()
            responsive += refused
            if index < self._early_fanout_count or fanout.has_outage:
                failed += unanswered
        failed_set = IntervalSet(failed)
        return IntervalSet([gap for each in responsive for gap in failed_set.find_gaps(each)])

    async def _build_answer(
        self, search: _Search, busy: IntervalSet
    ) -> QueryAnswer | TopicringError:
        if search.error is not None and not search.is_exact:
            return search.error
        missing, searched = [], search.coverage.answers
        if not search.is_exact:
            uncovered = search.coverage.find_uncovered(self._context.get_partition(), search.radius)
            missing = list(IntervalSet(uncovered))
            await self._charge_cost(_PLANNING_COST + _INTERVAL_COST * len(uncovered))
        gaps = (gap for each in missing for gap in IntervalSet(search.skipped).find_gaps(each))
        if any(list(busy.find_gaps(gap)) != [gap] for gap in gaps):
            return OverloadedError(
                "the ranges did not finish this query in time; raise timeout_ms, or send fewer or "
                "cheaper queries"
            )
        if missing and not searched:
            cause = self._fanouts[0].last_failure if self._fanouts else "the deadline passed"
            return UnavailableError(f"ranges {missing} are unreachable: {cause}")
        peer_count = search.request_count
        if len(self._searches) == 1:
            peer_count = len({name for each in self._fanouts for name in each.contacted_names})
        return QueryAnswer(
            search.hits, missing, peer_count, len(searched), search.round_count, searched
        )

    async def _charge_cost(self, cost: int) -> None:
        self._slice_cost += cost
        if self._slice_cost >= SLICE_COST:
            self._slice_cost = 0
            await self._context.admission.yield_to_queries()
