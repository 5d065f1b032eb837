"""A circuit breaker for each range, so that reads of an unavailable range cause few calls.

It counts the failed calls of all reads since the range's last reply. While it is open,
reads wait, and one at a time sends its call as a probe. A breaker only delays calls, so a wrong one
can make an answer late or partial, but never wrong.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from topicring.gossip.range_map import RangeMap
from topicring.model.ring import GroupId, RangeRecord

# More than the members of one region, so that a read can reach another region first.
FAILURE_THRESHOLD = 8
PROBE_INTERVAL = 0.5


@dataclass(slots=True)
class CircuitBreaker:
    record: RangeRecord
    failure_count: int = 0
    next_probe_time: float = -math.inf
    probed_names: list[str] = field(default_factory=list)  # In this pass over the members.
    waiters: dict[Callable[[], None], None] = field(default_factory=dict)  # Called on closing.


class BreakerTable:
    def __init__(self, range_map: RangeMap) -> None:
        self.entries: dict[GroupId, CircuitBreaker] = {}  # Of the groups whose last call failed.
        # The map's member revision when a read reached none of many ranges. Any reply resets it.
        self.isolated_revision: int | None = None
        self._range_map = range_map

    def is_isolated(self) -> bool:
        """A cut-off peer calls each range too rarely to open its breaker, so this covers all."""
        return self.isolated_revision == self._range_map.member_revision

    def record_failure(self, record: RangeRecord) -> None:
        breaker = self.entries.get(record.group_id)
        if breaker is None or _is_superseded(breaker, record):
            self.close_breaker(record.group_id)
            for group_id in [key for key in self.entries if not self._range_map.get_record(key)]:
                self.close_breaker(group_id)
            breaker = self.entries[record.group_id] = CircuitBreaker(record)
        # A call may fail after its record has been replaced.
        breaker.failure_count += record.version[:3] == breaker.record.version[:3]

    def record_reply(self, group_id: GroupId) -> None:
        self.isolated_revision = None
        self.close_breaker(group_id)

    def close_breaker(self, group_id: GroupId) -> None:
        if breaker := self.entries.pop(group_id, None):
            for resume_read in breaker.waiters:
                resume_read()

    def find_open_breaker(self, record: RangeRecord) -> CircuitBreaker | None:
        breaker = self.entries.get(record.group_id)
        if breaker is None or breaker.failure_count < FAILURE_THRESHOLD:
            return None
        return None if _is_superseded(breaker, record) else breaker


def _is_superseded(breaker: CircuitBreaker, record: RangeRecord) -> bool:
    """Failures say nothing about a group that has had other keys, members or a leader since."""
    return breaker.record.version[:3] < record.version[:3]
