"""The groups to which this leader's handoffs have failed."""

from typing import NamedTuple

from topicring.model.ring import GroupId, RangeRecord

# One failure is usually a race with another handoff. After more, the wait doubles between these.
MIN_BACKOFF = 1.0
MAX_BACKOFF = 30.0


class _Failures(NamedTuple):
    generation: int
    time: float
    backoff: float


class PartnerFailures:
    """A group whose range has changed since has completed a handoff, so its failures expire."""

    def __init__(self) -> None:
        self._failures: dict[GroupId, _Failures] = {}

    def record_failure(self, target: RangeRecord, now: float) -> None:
        last = self._find_failures(target)
        backoff = min(max(2 * last.backoff, MIN_BACKOFF), MAX_BACKOFF) if last else 0.0
        self._failures[target.group_id] = _Failures(target.generation, now, backoff)

    def is_avoided(self, target: RangeRecord, now: float) -> bool:
        last = self._find_failures(target)
        return last is not None and now < last.time + last.backoff

    def rank_partner(self, target: RangeRecord) -> tuple[bool, float]:
        """The lowest rank has not failed, or has failed longest ago."""
        last = self._find_failures(target)
        return (True, last.time) if last else (False, 0.0)

    def _find_failures(self, target: RangeRecord) -> _Failures | None:
        last = self._failures.get(target.group_id)
        return last if last and last.generation == target.generation else None
