"""The base of the reads that need one answer for every key."""

from collections.abc import Sequence

from topicring.coordinator.context import CoordinatorContext
from topicring.curve.interval import Interval
from topicring.curve.interval_set import IntervalSet


class KeySpacePlan:
    """Requests all ranges at once. Only unanswered keys are requested, so no answers overlap."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._answered = IntervalSet()

    def find_needed(self) -> list[Interval]:
        intervals = self._context.get_partition().intervals
        return [gap for interval in intervals for gap in self._answered.find_gaps(interval)]

    def select_batch(self, unasked: list[Interval], is_round_over: bool) -> Sequence[Interval]:
        return unasked

    def record_answer(self, interval: Interval, end: bytes) -> None:
        """Record a reply for the keys of the requested `interval` below `end`."""
        answered = Interval(interval.start, end)
        if not interval.covers(answered):
            raise ValueError(f"the reply for {answered} exceeds the requested {interval}")
        self._answered.add(answered)
