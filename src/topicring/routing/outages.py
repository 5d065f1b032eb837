"""A circuit breaker for each range, so that reads of an unavailable range cause few calls.

Such reads wait, and take turns to send their call as a probe. An outage only delays calls, so a
wrong one can make an answer late or partial, but never wrong.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from topicring.gossip.range_map import RangeMap
from topicring.model.ring import GroupId, RangeRecord

# An outage starts when a read ends after waiting for a range for at least this long.
MIN_OUTAGE_DURATION = 1.0
# Between the probes of one peer, however many reads wait for however many ranges.
MIN_PROBE_INTERVAL = 0.25
MAX_PROBE_INTERVAL = 1.0
PROBE_INTERVAL_GROWTH = 1.5


@dataclass(slots=True)
class _Outage:
    record: RangeRecord
    needed_time: float = -math.inf  # When a read last asked for a probe.
    is_probe_due: bool = False  # The next probe is exempt from the probe interval.
    probed_names: list[str] = field(default_factory=list)  # In the current pass over the members.


class OutageTable:
    def __init__(self, range_map: RangeMap) -> None:
        self.entries: dict[GroupId, _Outage] = {}  # The least recently probed comes first.
        self.waiters: dict[Callable[[], None], None] = {}  # Called when any outage ends.
        self._range_map = range_map
        self._probe_interval = MIN_PROBE_INTERVAL
        self._next_probe_time = -math.inf

    def start_outage(self, record: RangeRecord) -> None:
        self.entries = {
            group_id: outage
            for group_id, outage in self.entries.items()
            if self._range_map.get_record(group_id)
        }
        self.entries.setdefault(record.group_id, _Outage(record))

    def end_outage(self, group_id: GroupId) -> None:
        if self.entries.pop(group_id, None):
            # Outages often share a cause, such as a partition.
            for outage in self.entries.values():
                outage.is_probe_due = True
            self._probe_interval = MIN_PROBE_INTERVAL
            for resume_read in self.waiters:
                resume_read()

    def has_outage(self, record: RangeRecord) -> bool:
        """A newer record ends the outage, because it shows that the group has had a leader."""
        outage = self.entries.get(record.group_id)
        if outage and outage.record.version < record.version:
            self.end_outage(record.group_id)
        return record.group_id in self.entries

    def acquire_probe(self, group_id: GroupId, now: float) -> bool:
        """Return whether a read may call the group now. If not, it asks at `get_retry_time`."""
        outage = self.entries[group_id]
        outage.needed_time = now
        if not (outage.is_probe_due or self._is_next_to_probe(outage, now)):
            return False
        outage.is_probe_due = False
        self.entries[group_id] = self.entries.pop(group_id)
        self._next_probe_time = now + self._probe_interval
        self._probe_interval = min(PROBE_INTERVAL_GROWTH * self._probe_interval, MAX_PROBE_INTERVAL)
        return True

    def get_retry_time(self, now: float) -> float:
        """Waiting reads get the same time, so that one wake-up serves all of them."""
        return self._next_probe_time if now < self._next_probe_time else now + self._probe_interval

    def _is_next_to_probe(self, outage: _Outage, now: float) -> bool:
        cutoff = now - self._probe_interval - MIN_PROBE_INTERVAL
        return now >= self._next_probe_time and outage is next(
            other for other in self.entries.values() if other.needed_time > cutoff
        )
