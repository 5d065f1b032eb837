"""The exact top-k search: the home range gives a radius, then every range within it is asked.

With a prediction, the ranges that are probably needed are asked together with the home range.
"""

import math
from collections.abc import Callable, Sequence

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import Coverage
from topicring.coordinator.fanout import Fanout, Outcome
from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import UnavailableError
from topicring.model.ring import RangeRecord
from topicring.protocol.replica_messages import SEARCH, RawHit, SearchReply, SearchRequest

# Until there are k hits, each round asks this many times as many ranges as the last.
WIDENING_FACTOR = 4
MAX_BATCH_SIZE = 1024
# Calls for more hits than this take longer, so they have a median of their own.
MAX_SMALL_K = 100
# A speculative request searches at most this multiple of the predicted radius. Without a limit,
# each range that is not needed would still find and send k hits.
MAX_SPECULATIVE_FACTOR = 1.25


class QueryAnswer(msgspec.Struct, frozen=True, gc=False):
    hits: list[RawHit]  # Ascending, and exact for the keys outside `missing`.
    missing: list[Interval]  # In key order; empty unless the answer is partial.
    peers_contacted: int
    ranges_searched: int
    rounds: int
    searched: list[Interval]  # In the order of the replies.


def start_search(
    context: CoordinatorContext,
    vector: bytes,
    k: int,
    timeout: float,
    callback: Callable[[QueryAnswer | Exception], None],
) -> Fanout[SearchRequest, SearchReply]:
    """Like `Coordinator.query`, without a task or a future. See `Fanout.start` for `callback`."""
    coverage, predicted_radius = Coverage(vector), math.inf
    context.landmarks.request_check(context.runtime.get_time())
    if context.landmarks.is_predicting:
        estimate = context.landmarks.estimate_radius(
            vector, coverage.find_home(context.get_partition())
        )
        predicted_radius = context.radius_predictor.predict_radius(k, estimate)
    if predicted_radius < math.inf:
        plan: SearchPlan = SpeculativeSearchPlan(context, coverage, k, predicted_radius)
    else:
        plan = SearchPlan(context, coverage, k)
    is_small = k <= MAX_SMALL_K
    hedge_delay = context.search_hedge_delay if is_small else context.large_search_hedge_delay
    if not hedge_delay.durations and context.landmarks.round_trip:
        hedge_delay.record_call(context.landmarks.round_trip)  # Or every first call is hedged.
    fanout = Fanout(context, plan, hedge_delay, timeout)

    def finish_search(outcome: Outcome) -> None:
        if isinstance(outcome, Exception):
            return callback(outcome)
        missing = []
        if outcome:
            missing = list(IntervalSet(plan.find_uncovered()))
            if not plan.searched:
                message = f"ranges {missing} are unreachable: {fanout.last_failure}"
                return callback(UnavailableError(message))
        elif predicted_radius < math.inf:
            context.radius_predictor.record_radius(k, predicted_radius, plan.radius)
        counts = len(fanout.contacted_names), len(plan.searched), fanout.round_count
        return callback(QueryAnswer(plan.hits, missing, *counts, plan.searched))

    fanout.start(finish_search)
    return fanout


class SearchPlan:
    """The `ReadPlan` of a query. Hits are never retracted, so the radius only shrinks."""

    method = SEARCH

    def __init__(self, context: CoordinatorContext, coverage: Coverage, k: int) -> None:
        self.hits: list[RawHit] = []
        self.radius = math.inf
        self._context = context
        self._vector = coverage.vector
        self._k = k
        self._coverage = coverage
        self.searched = self._coverage.answers
        self._batch_size = 1

    def find_uncovered(self) -> list[Interval]:
        return self._coverage.find_uncovered(self._context.get_partition(), self.radius)

    def find_needed(self) -> list[Interval]:
        # Without a radius every range is uncovered; the earlier batches and the next one suffice.
        limit = 2 * self._batch_size if self.radius == math.inf else None
        return self._coverage.find_uncovered(self._context.get_partition(), self.radius, limit)

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        if self.radius < math.inf:
            return unasked
        if not (is_round_over and unasked):
            return ()
        batch = unasked[: self._batch_size]
        self._batch_size = min(WIDENING_FACTOR * self._batch_size, MAX_BATCH_SIZE)
        return batch

    def build_request(
        self, interval: Interval, record: RangeRecord, timeout: float
    ) -> SearchRequest:
        return SearchRequest(
            self._vector,
            self._k,
            self.radius,
            interval.start,
            interval.end,
            record.generation,
            record.configuration_index,
            timeout,
        )

    def accept_reply(self, interval: Interval, reply: SearchReply) -> None:
        if reply.interval is not None and not interval.covers(reply.interval):
            raise ValueError(f"the reply for {reply.interval} exceeds the requested {interval}")
        if reply.records:
            self._context.gossip.merge_records(reply.records)
        self._merge_reply(interval, reply)

    def _merge_reply(self, interval: Interval, reply: SearchReply) -> None:
        self.searched.append(reply.interval or interval)
        if reply.hits:
            # Only unanswered keys are requested, so no key arrives twice, even during a handoff.
            self.hits += reply.hits
            self.hits.sort()
            if len(self.hits) >= self._k:
                del self.hits[self._k :]
                self.radius = self.hits[-1][0]


class SpeculativeSearchPlan(SearchPlan):
    """Adds to the first round a speculative request to each range that is probably needed.

    Such a request has a guessed radius, so its reply proves nothing until k hits are known within
    that radius. Until then the reply is withheld. The next round discards withheld replies, which
    leaves their keys unanswered.
    """

    def __init__(
        self, context: CoordinatorContext, coverage: Coverage, k: int, predicted_radius: float
    ) -> None:
        super().__init__(context, coverage, k)
        self._batch_size = WIDENING_FACTOR
        self._first_batch, next_bound = coverage.find_nearest(
            context.get_partition(), predicted_radius
        )
        # A radius beyond `next_bound` needs a second round anyway.
        self._speculative_radius = min(next_bound, MAX_SPECULATIVE_FACTOR * predicted_radius)
        self._speculative_intervals = set(self._first_batch[1:])
        self._withheld_replies: dict[Interval, SearchReply] = {}

    def find_needed(self) -> list[Interval]:
        if self._first_batch:
            return self._first_batch
        if self._speculative_intervals:
            return self.find_uncovered()  # A shorter list could cancel a pending request.
        return super().find_needed()

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        batch = self._first_batch or super().select_batch(unasked, is_round_over)
        if batch:
            self._first_batch = []
            self._withheld_replies.clear()
        return batch

    def build_request(
        self, interval: Interval, record: RangeRecord, timeout: float
    ) -> SearchRequest:
        request = super().build_request(interval, record, timeout)
        if interval in self._speculative_intervals:
            request.radius = min(request.radius, self._speculative_radius)
        return request

    def _merge_reply(self, interval: Interval, reply: SearchReply) -> None:
        withheld = self._withheld_replies
        if interval in self._speculative_intervals:
            self._speculative_intervals.remove(interval)
            withheld[interval] = reply
        else:
            super()._merge_reply(interval, reply)
        if withheld and self._is_speculative_radius_sufficient():
            for item in withheld.items():
                super()._merge_reply(*item)
            withheld.clear()

    def _is_speculative_radius_sufficient(self) -> bool:
        if self.radius <= self._speculative_radius:
            return True
        hit_count = sum(len(reply.hits) for reply in self._withheld_replies.values())
        return hit_count + sum(hit[0] <= self._speculative_radius for hit in self.hits) >= self._k
