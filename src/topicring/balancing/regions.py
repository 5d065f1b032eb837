"""Evens out the members that the groups have in each region. Pure.

All peers of a region read a range from that group's members in the region. If it has fewer than
other groups, each serves more reads, and some peers get only one link to it (routing/pairing.py).
"""

import math
from collections import Counter
from typing import NamedTuple

from topicring.balancing.members import MemberQuotas
from topicring.balancing.view import RingView
from topicring.model.ring import get_expected_members, get_live_members

# With fewer members per group, a region is served by the goals of `Spread.compute_gain`.
MIN_MEAN_COUNT = 2
# Below this share of the region's mean count, a group requests a learner.
MIN_COUNT_RATIO = 0.8
# From this many ranges on, links are scarce, so the counts are evened out fully.
MIN_EXACT_RANGE_COUNT = 150
# Moves of one plan for each region, per range. Each costs a snapshot, unless the ring is empty.
MOVES_PER_RANGE = 0.02


class RegionMove(NamedTuple):
    donor: int
    recipient: int
    region: str


def plan_region_moves(view: RingView, quotas: MemberQuotas) -> list[RegionMove]:
    """Return moves of one learner each. No donor falls below its quota."""
    counts = [
        Counter(m.peer.region for m in get_expected_members(record)) for record in view.records
    ]
    sizes = list(view.live_counts)
    is_exact = len(counts) >= MIN_EXACT_RANGE_COUNT
    move_limit = math.ceil(MOVES_PER_RANGE * len(counts)) if view.has_data else None
    moves = []
    for region, total in sorted(sum(counts, Counter()).items()):
        if (mean := total / len(counts)) < MIN_MEAN_COUNT:
            continue
        quota = math.ceil(mean) if is_exact else min(int(mean), round(MIN_COUNT_RATIO * mean))
        order = sorted(range(len(counts)), key=lambda index: counts[index][region])
        donors = [
            index
            for index in order
            if counts[index][region] > int(mean)
            and sizes[index] > quotas.retained[index]
            and any(
                member.peer.region == region and not member.is_voter
                for member in get_live_members(view.records[index])
            )
        ]
        if move_limit:
            del donors[:-move_limit]
        for recipient in order:
            count = counts[recipient][region]
            if count >= quota or not donors or counts[donors[-1]][region] <= count + 1:
                break
            # One more than the limit makes the recipient donate from its largest region.
            has_room = sizes[recipient] <= quotas.limits[recipient]
            if has_room and not (view.is_leaderless[recipient] or view.is_overfull(recipient)):
                moves.append(RegionMove(donors.pop(), recipient, region))
                sizes[moves[-1].donor] -= 1
                sizes[recipient] += 1
    return moves
