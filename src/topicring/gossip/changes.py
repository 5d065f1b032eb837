"""Classifies the difference between two records of one group, by how soon it must be acted on."""

from topicring.model.ring import RangeRecord

COUNT_TOLERANCE = 0.03
COUNT_NOISE = 32
BYTE_NOISE = 128 << 10
STORED_BYTE_NOISE = 4 << 20  # Less than a copy may take of the margin of a disk.
RATE_TOLERANCE = 0.15
RATE_NOISE = 5.0  # With the tolerance, over 5 deviations of a Poisson rate in a `RateMeter`.


def is_member_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether the keys, the members, the reachable ones or the substitutes differ."""
    return (
        old is None
        or old.version[:2] != new.version[:2]
        or old.load.unreachable_ids != new.load.unreachable_ids
        or old.load.substitute_ids != new.load.substitute_ids
    )


def is_urgent_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether the keys, members, roles or handoff differ. These change only in steps."""
    return (
        old is None
        or is_member_change(old, new)
        or (old.term, old.leader_id) != (new.term, new.leader_id)
        or old.load.standby_ids != new.load.standby_ids
        or old.load.handoff != new.load.handoff
        or old.load.leaderless_groups != new.load.leaderless_groups
    )


def is_structural_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether the change is urgent, or the health or size of the range differ."""
    if old is None or is_urgent_change(old, new):
        return True
    before, after = old.load, new.load
    count_threshold = max(COUNT_NOISE, COUNT_TOLERANCE * before.descriptor_count)
    byte_threshold = max(BYTE_NOISE, COUNT_TOLERANCE * before.byte_count)
    return (
        before.impairments != after.impairments
        or before.low_space_ids != after.low_space_ids
        or abs(after.descriptor_count - before.descriptor_count) > count_threshold
        or abs(after.byte_count - before.byte_count) > byte_threshold
    )


def is_significant_change(old: RangeRecord | None, new: RangeRecord) -> bool:
    """Return whether routing or balancing could act differently on `new` than on `old`."""
    return (
        old is None
        or is_structural_change(old, new)
        or abs(new.load.stored_bytes - old.load.stored_bytes) > STORED_BYTE_NOISE
        or _is_significant_rate_change(old.load.query_rate, new.load.query_rate)
        or _is_significant_rate_change(old.load.write_rate, new.load.write_rate)
        or _is_significant_rate_change(old.load.divisible_write_rate, new.load.divisible_write_rate)
    )


def _is_significant_rate_change(old: float, new: float) -> bool:
    # If low rates had a wider relative margin, a general rise of traffic would look like skew.
    return abs(new - old) > RATE_TOLERANCE * max(old, new) + RATE_NOISE
