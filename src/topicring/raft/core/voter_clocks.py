"""What a candidate knows about the group clocks of its voters. group_clock.py has the rules."""

from collections.abc import Container
from typing import NamedTuple

from topicring.model.ring import MemberId
from topicring.raft.core import rules
from topicring.raft.core.group_clock import CLOCK_SOURCE_COUNT, MAX_TIME_GAP
from topicring.raft.core.local import LocalState


class _Reading(NamedTuple):
    """Bounds on a group clock's offset from the candidate's monotonic clock."""

    min_offset: float
    max_offset: float
    name: str


class VoterClocks:
    def __init__(self, local: LocalState) -> None:
        self._local = local
        self._readings: dict[MemberId, _Reading] = {}
        # Bounds on the majority's offset. Without a majority of clocks, those of the highest one.
        self._min_offset = self._max_offset = 0.0

    def record_time(
        self, voter_id: MemberId, name: str, group_time: float, request_time: float, now: float
    ) -> None:
        """The voter has read `group_time` between `request_time` and `now`."""
        self._readings.setdefault(
            voter_id, _Reading(group_time - now, group_time - request_time, name)
        )
        readings = self._readings.values()
        self._min_offset = self._find_offset([(item.min_offset, item.name) for item in readings])
        self._max_offset = self._find_offset([(item.max_offset, item.name) for item in readings])

    def find_suspected_ids(self) -> set[MemberId]:
        """Return the voters that may be far behind, whatever the delays of the votes were."""
        return self._find_ids_behind(self._max_offset)

    def find_expiring_ids(self, voter_names: Container[str]) -> set[MemberId]:
        """Return the voters that a vote request should expire, once `voter_names` have answered.

        One clock does not expire several ids while a further voter could outvote it.
        """
        behind_ids = self._find_ids_behind(self._min_offset)
        if len(behind_ids) <= 1 or rules.has_all_electors(
            self._local.log.configuration, voter_names
        ):
            return behind_ids
        offsets = sorted(reading.min_offset for reading in self._readings.values())
        witnessed_ids = self._find_ids_behind(offsets[-CLOCK_SOURCE_COUNT])
        return behind_ids if behind_ids <= witnessed_ids else set()

    def lacks_witness(self) -> bool:
        """Return whether a clock is far ahead, and too few agree to show that it is only fast."""
        return bool(self._find_ids_behind(self._min_offset))

    def adopt_majority_time(self, now: float) -> None:
        """Call when the pre-vote is won. Raises `IdExpiredError` if the candidate is far behind."""
        if self._readings:
            clock, min_time = self._local.group_clock, now + self._min_offset
            clock.check_time(min_time, now)
            clock.raise_offset(self._min_offset)
            clock.limit_offset(self._max_offset, min_time, now)

    def _find_offset(self, offsets: list[tuple[float, str]]) -> float:
        offset = rules.find_majority_offset(self._local.log.configuration, offsets)
        return max(offsets)[0] if offset is None else offset

    def _find_ids_behind(self, offset: float) -> set[MemberId]:
        return {
            voter_id
            for voter_id, reading in self._readings.items()
            if reading.min_offset < offset - MAX_TIME_GAP
        }
