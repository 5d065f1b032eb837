"""Classifies the difference between two records of one group, by how soon it must be acted on."""

import math

from topicring.model.ring import RangeRecord

COUNT_TOLERANCE = 0.03
COUNT_NOISE = 32
BYTE_NOISE = 128 << 10
RATE_TOLERANCE = 0.15
RATE_NOISE_DEVIATIONS = 3


def is_structural_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether the keys, members, leader, health, handoff or size of the range differ."""
    if old is None or old.version[:3] != new.version[:3] or old.leader_id != new.leader_id:
        return True
    before, after = old.load, new.load
    count_threshold = max(COUNT_NOISE, COUNT_TOLERANCE * before.descriptor_count)
    byte_threshold = max(BYTE_NOISE, COUNT_TOLERANCE * before.byte_count)
    return (
        before.handoff != after.handoff
        or before.unreachable_ids != after.unreachable_ids
        or before.impairments != after.impairments
        or before.leaderless_groups != after.leaderless_groups
        or abs(after.descriptor_count - before.descriptor_count) > count_threshold
        or abs(after.byte_count - before.byte_count) > byte_threshold
    )


def is_significant_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether routing or balancing could act differently on `new` than on `old`."""
    return (
        old is None
        or is_structural_change(old, new)
        or _is_significant_rate_change(old.load.query_rate, new.load.query_rate)
        or _is_significant_rate_change(old.load.write_rate, new.load.write_rate)
    )


def _is_significant_rate_change(old: float, new: float) -> bool:
    # The difference of two 2-second samples of a Poisson rate has a deviation of sqrt(rate).
    rate = max(old, new, 1.0)
    return abs(new - old) > RATE_TOLERANCE * rate + RATE_NOISE_DEVIATIONS * math.sqrt(rate)
