"""Which values a read of one descriptor may return.

Each descriptor is a register, whose value is None while it is absent. A write takes effect at most
once, after the start of an attempt that was not refused, and before it is first acknowledged or
seen. A read may return the value of a write that started before the read ended, unless a strictly
later write was acknowledged before the read started.
"""

import math
from collections.abc import Callable, Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

from topicring.oracle.distances import Vectors

ViolationKind = Literal[
    "missing",  # A descriptor that was certainly present is not returned.
    "stale",  # The value was overwritten before the read.
    "refused",  # The value is that of a refused write.
    "unwritten",  # No write that started before the end of the read has the value.
    "unknown",  # No write has the descriptor.
    "unselected",  # The descriptor does not match the read's filter.
    "duplicated",
    "identity",
    "order",
    "count",
    "distance",
    "vector",
    "deletion",  # A deletion misreports whether the descriptor was present.
]


class Violation(NamedTuple):
    kind: ViolationKind
    message: str
    register: "Register | None" = None


class Span(NamedTuple):
    """The time of a read. `shifts` converts `start` and `end` to each other writer's clock."""

    start: float
    end: float
    shifts: Mapping[Hashable, tuple[float, float]] = {}


@dataclass(slots=True, eq=False)
class Write:
    """One request's effect on one descriptor, over all attempts with its idempotency key."""

    value: Any
    attempt_starts: list[float] = field(default_factory=list)  # Ascending; without refused ones.
    acknowledged_at: float = math.inf
    seen_at: float = math.inf


@dataclass(slots=True, eq=False)
class Register:
    name: str
    vector: Vectors  # As stored.
    id: Any = None  # Ordered like the descriptors' ids. None if no response has revealed it.
    initial_value: Any = None
    clock_id: Hashable = None  # All its writes are timed by this clock.
    writes: list[Write] = field(default_factory=list)

    def check_value(self, value: Any, span: Span) -> Iterator[Violation]:
        if not self.observe_value(lambda visible: visible == value, span):
            yield self.explain_value(value, span)

    def explain_value(self, value: Any, span: Span) -> Violation:
        """Return why a read may not see `value`."""
        if value is None:
            return self.build_violation("missing", f"is missing in a read from {span.start}")
        _, end = self._convert_span(span)
        starts = [write.attempt_starts for write in self.writes if write.value == value]
        kind: ViolationKind = "unwritten"
        if value == self.initial_value or any(start and start[0] <= end for start in starts):
            kind = "stale"
        elif not all(starts):
            kind = "refused"
        problem = f"has stale or unwritten value {value} in a read from {span.start}"
        return self.build_violation(kind, problem)

    def observe_value(self, is_match: Callable[[Any], bool], span: Span) -> bool:
        """Return whether a read may see a value that satisfies `is_match`, and record the read."""
        start, end = self._convert_span(span)
        if len(self.writes) == 1 and self.writes[0].acknowledged_at < start:
            return is_match(self.writes[0].value)  # The usual case.
        matches = [write for write in self._find_visible(start, end) if is_match(write.value)]
        if len(matches) == 1 and end < matches[0].seen_at:
            matches[0].seen_at = end
        return bool(matches)

    def find_presences(self, span: Span) -> set[bool]:
        """Return whether a read may see the descriptor present (True), and absent (False)."""
        return {write.value is not None for write in self._find_visible(*self._convert_span(span))}

    def check_deletion_result(self, deletion: Write, was_present: bool) -> Iterator[Violation]:
        """The result is a read of the preceding state, and the last chance to observe its loss."""
        start = min(deletion.attempt_starts, default=math.inf)
        visible = self._find_visible(start, deletion.acknowledged_at)
        if was_present not in [
            write.value is not None for write in visible if write is not deletion
        ]:
            yield self.build_violation("deletion", f"has a deletion reported as {was_present=}")

    def refuse_attempt(self, write: Write, start: float) -> Iterator[Violation]:
        """For a history that is checked while it grows, where a read may precede the refusal."""
        write.attempt_starts.remove(start)
        if write.seen_at < min(write.attempt_starts, default=math.inf):
            yield self.build_violation("refused", f"was read with refused write {write.value}")

    def build_violation(self, kind: ViolationKind, problem: str) -> Violation:
        writes = f"; its last writes: {self.writes[-10:]}" if self.writes else ""
        label = f"{self.name} ({self.id})" if isinstance(self.id, str) else self.name
        return Violation(kind, f"{label} {problem}{writes}", self)

    def _convert_span(self, span: Span) -> tuple[float, float]:
        if shift := span.shifts.get(self.clock_id):
            return span.start + shift[0], span.end + shift[1]
        return span.start, span.end

    def _find_visible(self, start: float, end: float) -> list[Write]:
        started, floor = [], -math.inf
        for write in self.writes:
            if write.attempt_starts and write.attempt_starts[0] <= end:
                started.append(write)
                if write.acknowledged_at < start:
                    floor = max(floor, write.attempt_starts[0])
        if floor == -math.inf:
            return [Write(self.initial_value), *started]
        return [
            write for write in started if write.acknowledged_at >= floor and write.seen_at >= floor
        ]
