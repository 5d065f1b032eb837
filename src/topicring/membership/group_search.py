"""Which group a peer without one asks first, and when it must ask none."""

import math

from topicring.curve.interval import Interval
from topicring.gossip.range_map import RangeMap
from topicring.membership.departure import Departure
from topicring.membership.joiner import Joiner
from topicring.model.ring import COPY_COUNT, GroupId


class GroupSearch:
    def __init__(self, range_map: RangeMap, joiner: Joiner, departure: Departure) -> None:
        self.recovered_intervals: list[Interval] = []  # Of the fenced copy that it last gave up.
        self._range_map = range_map
        self._joiner = joiner
        self._departure = departure

    def prefer_recovered_group(self) -> None:
        self._joiner.next_group_id = self._find_recovered_group_id(math.inf)

    def prepare_attempt(self) -> bool:
        """Set the joiner's preferred group. Return False if no attempt may be made now."""
        joiner, departure = self._joiner, self._departure
        if departure.is_requested:
            joiner.next_group_id = departure.find_slot_group_id()
            # Otherwise it waits only for the end of an election.
            return joiner.next_group_id is not None or not departure.released_group_ids
        gaps = self._range_map.gaps
        if any(gap.overlaps(interval) for gap in gaps for interval in self.recovered_intervals):
            return False  # Another recovery may be about to found a group on the quarantined copy.
        if joiner.next_group_id is None:
            joiner.next_group_id = self._find_recovered_group_id(COPY_COUNT)
        return True

    def _find_recovered_group_id(self, member_limit: float) -> GroupId | None:
        """Return the smallest owner of the recovered keys, if it is below `member_limit`."""
        owners = (
            record
            for interval in self.recovered_intervals
            for record in self._range_map.get_records(interval)
        )
        smallest = min(owners, key=lambda record: len(record.members), default=None)
        return smallest.group_id if smallest and len(smallest.members) < member_limit else None
