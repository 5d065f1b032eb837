"""Counts descriptors by publisher, over all ranges."""

from collections import Counter

from topicring.coordinator.context import CoordinatorContext
from topicring.coordinator.fanout import Fanout
from topicring.coordinator.key_space import KeySpacePlan
from topicring.curve.interval import Interval
from topicring.model.errors import UnavailableError
from topicring.model.ring import RangeRecord
from topicring.protocol.replica_messages import COUNT_ROWS, CountReply, CountRequest


async def count_descriptors(
    context: CoordinatorContext, publisher: str | None, timeout: float
) -> Counter[str]:
    """Return the count of `publisher`, or of all. Raises unless every range answers."""
    plan = CountPlan(context, publisher)
    fanout = Fanout(context, plan, context.scan_hedge_delay, timeout)
    if missing := await fanout.run():
        raise UnavailableError(f"range {missing[0]} is unreachable: {fanout.last_failure}")
    return +plan.counts


class CountPlan(KeySpacePlan):
    """The `ReadPlan` of a count."""

    method = COUNT_ROWS

    def __init__(self, context: CoordinatorContext, publisher: str | None) -> None:
        super().__init__(context)
        self.counts: Counter[str] = Counter()
        self._publisher = publisher

    def build_request(
        self, interval: Interval, record: RangeRecord, timeout: float
    ) -> CountRequest:
        return CountRequest(interval, self._publisher, timeout)

    def accept_reply(self, interval: Interval, reply: CountReply) -> None:
        self.record_answer(interval, reply.end)
        self.counts.update(reply.counts)
