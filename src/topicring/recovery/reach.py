"""Tells whether a peer may be on the smaller side of a partition. Pure."""

from collections.abc import Collection, Container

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


def may_be_cut_off(
    range_map: RangeMap, leaderless_ids: Collection[GroupId], linked_names: Container[str]
) -> bool:
    """Estimate `reaches_minority` without a survey, once some range is known to be missing.

    Only the first ranges of a long run are probed, so any range without a link counts too.
    """
    live_ids = {
        record.group_id
        for record in range_map.get_records()
        if any(member.peer.name in linked_names for member in record.members)
    }.difference(leaderless_ids)
    is_range_missing = bool(leaderless_ids or range_map.gaps)
    return is_range_missing and reaches_minority(range_map, live_ids, linked_names)
