"""The planner of an exact top-k search: the home range gives a radius, within which all are asked.

Every query has one `SearchPlan`, alone or in a batch. With a prediction, the ranges that are
probably needed are asked together with the home range.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import Coverage
from topicring.coordinator.fanout import Attempt, Fanout, Outcome
from topicring.coordinator.reply_sizes import count_hit_bytes
from topicring.curve.interval import KEY_SPACE, Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import OverloadedError, TopicringError, UnavailableError
from topicring.model.query import ClientQuery
from topicring.model.ring import RangeRecord
from topicring.model.versions import PROTOCOL_VERSION_7
from topicring.protocol.method import Method
from topicring.protocol.replica_messages import (
    SEARCH,
    ClientSearchRequest,
    FieldSearchRequest,
    RawHit,
    SearchReply,
    SearchRequest,
    SelectReply,
)
from topicring.runtime.memory_budget import Reservation

MAX_BATCH_SIZE = 1024
# On a local network, the nearest third of this many ranges or more is asked first. That saves 6% of
# the calls on sentence embeddings: see journal/query-path.md.
MIN_NARROWED_RANGES = 10
NARROWING_DIVISOR = 3
# Calls for more hits than this take longer, so they have a median of their own.
MAX_SMALL_K = 100
# A speculative request searches at most this multiple of the predicted radius. Without a limit,
# each range that is not needed would still find and send k hits.
MAX_SPECULATIVE_FACTOR = 1.25


class QueryAnswer(msgspec.Struct, gc=False):
    hits: list[RawHit]  # Ascending, and exact for the keys outside `missing`.
    missing: list[Interval]  # In key order; empty unless the answer is partial.
    peers_contacted: int
    rounds: int
    searched: list[Interval]  # In the order of the replies.
    attempts: Sequence[Attempt] = ()  # Only if the query `is_explained`.
    has_failed_range: bool = False  # `max_ranges` alone does not account for `missing`.


AnswerCallback = Callable[[QueryAnswer | Exception], None]


def create_plan(context: CoordinatorContext, query: ClientQuery) -> "SearchPlan":
    """Return the plan of a query that every row qualifies for."""
    landmarks, now = context.landmarks, context.get_time()
    landmarks.request_check(now)
    if (
        landmarks.is_predicting
        and query.radius == math.inf
        and landmarks.can_afford_prediction(now)
    ):
        plan = SpeculativeSearchPlan(context, query)
        estimate = landmarks.estimate_radius(query.vector, plan.find_home(context.get_partition()))
        plan.set_prediction(context.radius_predictor.predict_radius(query.k, estimate))
        return plan
    return SearchPlan(context, query, landmarks.is_network_local)


class SearchPlan(Coverage):
    """The `ReadPlan` of a query. Hits are only displaced by nearer ones, so the radius shrinks."""

    method: Method[Any, Any] = SEARCH
    # Until there are k hits, each round asks this many times as many ranges as the last.
    widening_factor = 4
    was_withheld = False  # A round has waited for a slot: see `filtered_search.py`.
    memory: Reservation | None = None  # Of the request. It counts `hits`.
    hit_bytes = 0
    client_id = 0  # Set if members will probably search in a thread, where clients take turns.
    # Set while the plan runs alone.
    _fanout: Fanout[Any, Any]
    _callback: AnswerCallback

    def __init__(
        self, context: CoordinatorContext, query: ClientQuery, may_narrow: bool = False
    ) -> None:
        """If it `may_narrow`, the nearest ranges get a round of their own to shrink the radius."""
        Coverage.__init__(self, query.vector)
        self.query = query
        self.hits: list[RawHit] = []
        self.radius = query.radius
        self._context = context
        self._batch_size = 1
        self._may_narrow, self._is_narrowing = may_narrow, False

    def start(self, timeout: float, callback: AnswerCallback) -> Fanout[Any, Any]:
        """Run this plan alone, without a task or a future. See `Fanout.start` for `callback`."""
        context, self._callback = self._context, callback
        is_small = self.query.k <= MAX_SMALL_K
        delay = context.search_hedge_delay if is_small else context.large_search_hedge_delay
        if not delay.durations and context.landmarks.round_trip:
            delay.record_call(context.landmarks.round_trip)  # Or every first call is hedged.
        self._fanout = fanout = Fanout(context, self, delay, timeout, self.memory)
        return fanout.start(self._finish_search)

    def find_needed(self) -> list[Interval]:
        # Without k hits, most ranges may be uncovered. The earlier batches and the next suffice.
        limit = None if len(self.hits) == self.query.k else 2 * self._batch_size
        partition = self._context.get_partition()
        return self.find_uncovered(partition, self.radius, limit, self.query.max_ranges)

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        if len(self.hits) == self.query.k:
            if self._is_narrowing and not is_round_over:
                return ()
            self._is_narrowing = self._may_narrow and len(unasked) >= MIN_NARROWED_RANGES
            self._may_narrow = False
            return unasked[: len(unasked) // NARROWING_DIVISOR] if self._is_narrowing else unasked
        if not (is_round_over and unasked):
            return ()
        batch = unasked[: self._batch_size]
        self._batch_size = min(self.widening_factor * self._batch_size, MAX_BATCH_SIZE)
        return batch

    def build_request(self, interval: Interval, record: RangeRecord, timeout: float) -> Any:
        request = SearchRequest(
            self.vector,
            self.query.k,
            self.radius,
            interval.start,
            interval.end,
            record.generation,
            record.configuration_index,
            timeout,
        )
        fields = self.query.fields
        if self.client_id and record.protocol_version >= PROTOCOL_VERSION_7:
            options = msgspec.structs.asdict(request)
            return ClientSearchRequest(**options, fields=fields, client_id=self.client_id)
        if fields is not None:
            return FieldSearchRequest(**msgspec.structs.asdict(request), fields=fields)
        return request

    def accept_reply(self, interval: Interval, reply: Any) -> None:
        if reply.interval is not None or reply.records:
            interval = self._read_scope(interval, reply)
        self.answers.append(interval)
        if reply.hits:
            self.merge_hits(reply.hits)

    def merge_hits(self, hits: list[RawHit]) -> None:
        """Only unanswered keys are requested, so no key arrives twice, even during a handoff."""
        hits += self.hits
        hits.sort()
        self.hits, k = hits, self.query.k
        if len(hits) >= k:
            del hits[k:]
            self.radius = hits[-1][0]
        if (memory := self.memory) is not None:
            byte_count = count_hit_bytes(hits)
            memory.add_bytes(byte_count - self.hit_bytes)
            self.hit_bytes = byte_count

    def find_error(self, busy: IntervalSet, last_failure: str) -> TopicringError | None:
        """Return why an unfinished search has no answer, or None if it has a partial one."""
        unfinished = self._find_missing(self.query.max_ranges)
        if any(busy.find_gaps(interval) != [interval] for interval in unfinished):
            return OverloadedError(
                "the ranges did not finish this query in time; raise timeout_ms, or send fewer or "
                "cheaper queries"
            )
        if unfinished and not self.answers:
            return UnavailableError(f"ranges {unfinished} are unreachable: {last_failure}")
        return None

    def build_answer(
        self, is_finished: bool, peer_count: int, round_count: int, attempts: Sequence[Attempt]
    ) -> QueryAnswer:
        """`is_finished` means that `find_needed` has returned nothing."""
        missing = [] if is_finished and self.query.max_ranges is None else self._find_missing()
        has_failed_range = not is_finished and bool(missing)
        return QueryAnswer(
            self.hits, missing, peer_count, round_count, self.answers, attempts, has_failed_range
        )

    def _finish_search(self, outcome: Outcome) -> None:
        fanout, callback = self._fanout, self._callback
        del self._fanout, self._callback  # Breaks the reference cycles.
        if (range_lag := self._context.overload.range_lag).waits:
            range_lag.record_query_end(self._context.get_time())
        if not isinstance(outcome, list):
            self.hits = []  # The calls that are still pending refer to this plan.
            callback(outcome)
            return
        if outcome:
            busy = find_busy_intervals([fanout], [KEY_SPACE] * self.was_withheld)
            if error := self.find_error(busy, fanout.last_failure):
                callback(error)
                return
        peer_count = len(fanout.contacted_names)
        self._context.record_peer_count(peer_count)
        attempts = fanout.attempts if self.query.is_explained else ()
        callback(self.build_answer(not outcome, peer_count, fanout.round_count, attempts))

    def _find_missing(self, max_ranges: int | None = None) -> list[Interval]:
        partition = self._context.get_partition()
        return list(IntervalSet(self.find_uncovered(partition, self.radius, None, max_ranges)))

    def _read_scope(self, requested: Interval, reply: SearchReply | SelectReply) -> Interval:
        """Return the keys that `reply` answers for, and learn its records."""
        if reply.interval is not None and not requested.covers(reply.interval):
            raise ValueError(f"the reply for {reply.interval} exceeds the requested {requested}")
        if reply.records:
            self._context.gossip.merge_records(reply.records)
        return reply.interval or requested


def find_busy_intervals(
    fanouts: Sequence[Fanout[Any, Any]], responsive: list[Interval], late_time: float | None = None
) -> IntervalSet:
    """Return the keys that are `responsive` or were refused, unless their calls have since failed.

    A call that starts after `late_time`, by default half of the timeout, may just lack the time.
    """
    failed = []
    for fanout in fanouts:
        refused, unanswered = fanout.classify_unanswered(late_time)
        responsive = responsive + refused
        failed += unanswered
    failed_set = IntervalSet(failed)
    return IntervalSet([gap for interval in responsive for gap in failed_set.find_gaps(interval)])


class SpeculativeSearchPlan(SearchPlan):
    """Adds to the first round a speculative request to each range that is probably needed.

    Such a request has a guessed radius, so its reply proves nothing until k hits are known within
    that radius. Until then the reply is withheld. The next round discards withheld replies, which
    leaves their keys unanswered.
    """

    def __init__(self, context: CoordinatorContext, query: ClientQuery) -> None:
        super().__init__(context, query)
        self._predicted_radius = self._speculative_radius = math.inf
        self._first_batch: list[Interval] = []
        self._speculative_intervals: set[Interval] = set()
        self._withheld_replies: dict[Interval, list[RawHit]] = {}  # By answered interval.

    def set_prediction(self, radius: float) -> None:
        """With an infinite `radius`, the plan does not speculate."""
        if radius == math.inf:
            return
        self._predicted_radius, self._batch_size = radius, self.widening_factor
        # A radius beyond the next range's bound needs a second round anyway.
        nearest, self._speculative_radius = self.find_nearest(
            self._context.get_partition(), radius, MAX_SPECULATIVE_FACTOR * radius
        )
        self._first_batch = nearest[: self.query.max_ranges]
        self._speculative_intervals = set(self._first_batch[1:])

    def find_needed(self) -> list[Interval]:
        if self._first_batch:
            return self._first_batch
        if self._speculative_intervals:  # A shorter list could cancel a pending request.
            partition = self._context.get_partition()
            return self.find_uncovered(partition, self.radius, None, self.query.max_ranges)
        return super().find_needed()

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        batch = self._first_batch or super().select_batch(unasked, is_round_over)
        if batch:
            self._first_batch = []
            self._withheld_replies.clear()
        return batch

    def build_request(self, interval: Interval, record: RangeRecord, timeout: float) -> Any:
        request = super().build_request(interval, record, timeout)
        if interval in self._speculative_intervals:
            request.radius = min(request.radius, self._speculative_radius)
        return request

    def accept_reply(self, interval: Interval, reply: SearchReply) -> None:
        withheld = self._withheld_replies
        if interval in self._speculative_intervals:
            answered = self._read_scope(interval, reply)
            self._speculative_intervals.remove(interval)
            withheld[answered] = reply.hits
            if self.memory is not None:  # The next `merge_hits` returns these bytes.
                self.memory.add_bytes(byte_count := count_hit_bytes(reply.hits))
                self.hit_bytes += byte_count
        else:
            super().accept_reply(interval, reply)
        if withheld and self._is_speculative_radius_sufficient():
            self.answers += withheld
            self.merge_hits([hit for hits in withheld.values() for hit in hits])
            withheld.clear()

    def _finish_search(self, outcome: Outcome) -> None:
        if self._predicted_radius < math.inf and outcome == [] and self.query.max_ranges is None:
            predictor = self._context.radius_predictor
            predictor.record_radius(self.query.k, self._predicted_radius, self.radius)
        super()._finish_search(outcome)

    def _is_speculative_radius_sufficient(self) -> bool:
        radius = self._speculative_radius
        if self.radius <= radius:
            return True
        hit_count = sum(map(len, self._withheld_replies.values()))
        return hit_count + sum(hit[0] <= radius for hit in self.hits) >= self.query.k
