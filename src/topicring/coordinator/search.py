"""The exact top-k search: the home range gives a radius, then every range within it is asked.

With a prediction, the ranges that are probably needed are asked together with the home range.
"""

import math
from collections.abc import Sequence

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import Coverage
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.prediction import RadiusDistribution
from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import UnavailableError
from topicring.model.ring import RangeRecord
from topicring.replica.messages import SEARCH, RawHit, SearchReply, SearchRequest
from topicring.routing.hedging import HedgePolicy

# Until there are k hits, each round asks this many times as many ranges as the last.
WIDENING_FACTOR = 4
MAX_BATCH_SIZE = 1024


class QueryAnswer(msgspec.Struct, frozen=True, gc=False):
    hits: list[RawHit]  # Ascending, and exact for the keys outside `missing`.
    missing: list[Interval]  # In key order; empty unless the answer is partial.
    peers_contacted: int
    ranges_searched: int
    rounds: int
    searched: list[Interval]  # In the order of the replies.


async def run_search(
    context: CoordinatorContext, hedging: HedgePolicy, vector: bytes, k: int, timeout: float
) -> QueryAnswer:
    # The hedge delay tracks the service time, queueing included, so load turns prediction off.
    is_predicting = context.should_predict(hedging.delay)
    estimate, distribution = math.inf, None
    if is_predicting:
        estimate = context.landmarks.estimate_radius(vector, context.get_partition())
        distribution = context.radius_predictor.predict_radius(k, estimate)
    if distribution is None:
        plan = SearchPlan(context, vector, k)
    else:
        plan = SpeculativeSearchPlan(context, vector, k, distribution)
    fanout = Fanout(context, plan, hedging, timeout)
    missing = []
    if await fanout.run():
        missing = list(IntervalSet(plan.find_uncovered()))
        if not plan.searched:
            raise UnavailableError(f"ranges {missing} are unreachable: {fanout.last_failure}")
    elif is_predicting:
        context.radius_predictor.record_radius(k, estimate, plan.radius)
    peer_count, range_count = len(fanout.contacted_names), len(plan.searched)
    return QueryAnswer(
        plan.hits, missing, peer_count, range_count, fanout.round_count, plan.searched
    )


class SearchPlan:
    """The `ReadPlan` of a query. Hits are never retracted, so the radius only shrinks."""

    method = SEARCH

    def __init__(self, context: CoordinatorContext, vector: bytes, k: int) -> None:
        self.hits: list[RawHit] = []
        self.radius = math.inf
        self._context = context
        self._vector = vector
        self._k = k
        self._coverage = Coverage(vector)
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
        self, context: CoordinatorContext, vector: bytes, k: int, distribution: RadiusDistribution
    ) -> None:
        super().__init__(context, vector, k)
        self._batch_size = WIDENING_FACTOR
        self._speculative_radius = distribution.speculative_radius
        partition = context.get_partition()
        range_count = distribution.choose_range_count(self._coverage.iterate_bounds(partition))
        self._first_batch = self._coverage.find_uncovered(partition, math.inf, range_count)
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
