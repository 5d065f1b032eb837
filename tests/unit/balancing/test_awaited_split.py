"""Shifts between two nearly full ranges, of which one should split once it has the members."""

from msgspec.structs import replace

from tests.support.builders import build_interval, build_record
from topicring.balancing.ranges import TRIGGER_RATIO, RangeLimits, plan_ranges
from topicring.balancing.view import RingView
from topicring.model.capacity import encode_capacity
from topicring.model.manifest import Manifest

ROW_BYTES = 1000
CAPACITIES = 200_000, 2300, 2300  # In rows, each of which needs as much again as a merge reserve.
MEMBER_COUNTS = 5, 8, 7


def build_range(index, row_count):
    sizes = dict.fromkeys(("byte_count", "stored_bytes"), ROW_BYTES * row_count)
    load = {"descriptor_count": row_count, "memory_bytes": row_count, **sizes}
    interval = build_interval(index, index + 1, len(CAPACITIES))
    record = build_record(index + 1, interval, member_count=MEMBER_COUNTS[index], **load)
    level = encode_capacity(2 * ROW_BYTES * CAPACITIES[index])
    members = tuple(
        replace(member, peer=replace(member.peer, memory_level=level, disk_level=level))
        for member in record.members
    )
    return replace(record, members=members)


def plan_shift_targets(row_counts):
    records = [build_range(index, row_count) for index, row_count in enumerate(row_counts)]
    view = RingView(Manifest(exchange_id="test"), {record.group_id: record for record in records})
    plan = plan_ranges(view, RangeLimits(4, 4, TRIGGER_RATIO), ())
    return {source: target for source, (target, _) in plan.shifts.items()}


def test_shift_into_a_range_that_awaits_a_split_is_not_reversed():
    before, after = (plan_shift_targets((2900, 1770 - count, 1575 + count)) for count in (0, 177))
    assert (before.get(1), after.get(2)) != (2, 1)
