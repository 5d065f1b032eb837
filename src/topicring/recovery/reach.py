"""Tells whether a peer may be on the smaller side of a partition. Pure."""

from collections.abc import Container

from topicring.gossip.range_map import RangeMap
from topicring.model.ring import GroupId, RangeRecord


def reaches_minority(
    range_map: RangeMap, live_ids: Container[GroupId], reachable_names: Container[str]
) -> bool:
    """Return whether at most half of the ranges have a reachable leader or majority of voters.

    Each gap in `range_map` counts as one range with neither.
    """

    def is_reached(record: RangeRecord) -> bool:
        voters = [
            member.peer.name in reachable_names for member in record.members if member.is_voter
        ]
        return record.group_id in live_ids or 2 * sum(voters) > len(voters)

    records = range_map.get_records()
    return 2 * sum(map(is_reached, records)) <= len(records) + len(range_map.gaps)
