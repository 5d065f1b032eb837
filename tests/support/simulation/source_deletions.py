"""The record of a deletion by source, whose keys are known only from its reply."""

import math
from dataclasses import dataclass, field

from tests.support.simulation.history import Outcome, ViolationError, format_key
from topicring.coordinator.source_deletion import SourceSelector


@dataclass(eq=False)
class SourceDeletion:
    """One request. An attempt in flight counts as a deletion of every key that it selects."""

    id: bytes
    selector: SourceSelector
    writes: dict = field(default_factory=dict)  # By key.
    attempts: dict = field(default_factory=dict)  # The writes of each one in flight, by start tick.
    recorded_at: float = math.inf  # The tick of the first response that shows a recorded attempt.

    def add_key(self, history, key, origin):
        """Add `key` to the attempts in flight, if its (publisher, source) `origin` is selected."""
        selector = self.selector
        if origin != (selector.publisher, selector.source) or key == selector.kept_key:
            return
        if key not in self.writes:
            self.writes[key] = history.add_write(key, None)
        for tick, writes in self.attempts.items():
            if key not in writes:
                writes[key] = self.writes[key]
                writes[key].attempt_starts.append(tick)

    def fail_attempt(self, history, tick, outcome):
        for write in self.attempts.pop(tick).values():
            history.end_attempt(write, tick, outcome)

    def finish_attempt(self, history, tick, listed_keys, missing):
        """Return the writes of `listed_keys`. Any other key must be absent, or in `missing`."""
        writes = self.attempts.pop(tick)
        for key in listed_keys - writes.keys():
            raise ViolationError(f"{self.selector} listed the unselected key {format_key(key)}")
        for key, write in writes.items():
            if key not in listed_keys:
                history.end_attempt(write, tick, Outcome.REFUSED)
                if not any(key in interval for interval in missing):
                    history.check_value(key, None, tick)
        return [writes[key] for key in listed_keys]
