"""The exact top-k search: the home range gives a radius, then every range within it is asked."""

import itertools
import math
from collections.abc import Iterator, Sequence

import msgspec

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.coverage import Coverage
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.hedging import HedgePolicy
from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet
from topicring.model.errors import UnavailableError
from topicring.model.ring import RangeRecord
from topicring.replica.messages import SEARCH, SearchReply, SearchRequest

# Until there are k hits, each round asks this many times as many ranges as the last.
WIDENING_FACTOR = 4
MAX_BATCH_SIZE = 1024

Hit = tuple[float, bytes, bytes]  # (distance, key, payload)


class QueryAnswer(msgspec.Struct, frozen=True, gc=False):
    hits: list[Hit]  # Ascending, and exact for the keys outside `missing`.
    missing: list[Interval]  # In key order; empty unless the answer is partial.
    peers_contacted: int
    ranges_searched: int
    rounds: int
    searched: list[Interval]  # In the order of the replies.


async def run_search(
    context: CoordinatorContext, hedging: HedgePolicy, vector: bytes, k: int, timeout: float
) -> QueryAnswer:
    plan = SearchPlan(context, vector, k)
    fanout = Fanout(context, plan, hedging, timeout)
    missing = []
    if await fanout.run():
        missing = list(IntervalSet(plan.find_uncovered()))
        if not plan.searched:
            raise UnavailableError(f"ranges {missing} are unreachable: {fanout.last_failure}")
    return QueryAnswer(
        hits=plan.hits,
        missing=missing,
        peers_contacted=len(fanout.contacted_names),
        ranges_searched=len(plan.searched),
        rounds=fanout.round_count,
        searched=plan.searched,
    )


class SearchPlan:
    """The `ReadPlan` of a query. Hits are never retracted, so the radius only shrinks."""

    method = SEARCH

    def __init__(self, context: CoordinatorContext, vector: bytes, k: int) -> None:
        self.hits: list[Hit] = []
        self.searched: list[Interval] = []
        self._context = context
        self._vector = vector
        self._k = k
        self._coverage = Coverage(vector)
        self._radius = math.inf
        self._batch_size = 1

    def find_uncovered(self) -> Iterator[Interval]:
        return self._coverage.find_uncovered(self._context.get_partition(), self._radius)

    def find_needed(self) -> list[Interval]:
        # Without a radius every range is uncovered; the earlier batches and the next one suffice.
        limit = 2 * self._batch_size if self._radius == math.inf else None
        return list(itertools.islice(self.find_uncovered(), limit))

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        if self._radius < math.inf:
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
            self._radius,
            interval,
            record.generation,
            record.configuration_index,
            timeout,
        )

    def accept_reply(self, interval: Interval, reply: SearchReply) -> None:
        if not interval.covers(reply.interval):
            raise ValueError(f"the reply for {reply.interval} exceeds the requested {interval}")
        if reply.records:
            self._context.gossip.merge_records(reply.records)
        self._coverage.add_answer(reply.interval)
        self.searched.append(reply.interval)
        if reply.hits:
            # Only unanswered keys are requested, so no key arrives twice, even during a handoff.
            self.hits += reply.hits
            self.hits.sort()
            if len(self.hits) >= self._k:
                del self.hits[self._k :]
                self._radius = self.hits[-1][0]
