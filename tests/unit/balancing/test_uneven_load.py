"""Writes that no split can divide, and rows whose memory does not follow their bytes."""

import random

from msgspec.structs import replace

from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel
from tests.support.builders import build_interval, build_map, build_record
from tests.support.open_bugs import mark_open_bug
from topicring.balancing.actions import Shift
from topicring.balancing.balancer import Balancer
from topicring.model.capacity import decode_capacity, encode_capacity
from topicring.model.manifest import Manifest

ROW_MEMORY_BYTES = 200  # Long metadata is on the disk.
MEMORY_LEVEL, DISK_LEVEL = encode_capacity(128 << 20), encode_capacity(100 << 30)


@mark_open_bug("10.228: the balancer splits for writes that all go to one key")
def test_ring_stops_moving_rows_under_updates_of_one_key():
    model = RingModel(workload := ModelWorkload())
    model.add_peers(25)
    model.run_until_stable()
    model.run_for(workload.start_load(model.now, 120_000, 100_000))
    assert model.run_until_stable() < 200
    interval = sorted(group.interval for group in model.ranges)[2]
    key = workload.get_key_at_rank(interval, workload.count_rows(interval) // 3)
    workload.get_written_keys = lambda: [key]
    workload.compute_write_rate = lambda interval: 300.0 * bool(interval and key in interval)
    model.run_for(400)
    model.action_counts.clear()
    model.run_for(200)
    assert not model.action_counts, "open bug"


def build_range(index, row_count, row_bytes):
    memory_bytes = ROW_MEMORY_BYTES * row_count
    load = dict.fromkeys(("byte_count", "stored_bytes"), row_bytes * row_count)
    load |= {"descriptor_count": row_count, "memory_bytes": memory_bytes}
    record = build_record(index + 1, build_interval(index, index + 1, 2), **load)
    levels = {"memory_level": MEMORY_LEVEL, "disk_level": DISK_LEVEL}
    members = (replace(member, peer=replace(member.peer, **levels)) for member in record.members)
    return replace(record, members=tuple(members))


@mark_open_bug("10.229: the balancer compares bytes, whatever memory they take")
def test_range_that_fills_its_memory_shifts_rows_to_a_neighbour_with_equal_bytes():
    full_row_count = int(decode_capacity(MEMORY_LEVEL)) // (2 * ROW_MEMORY_BYTES)  # With a reserve.
    records = [build_range(0, full_row_count, 200), build_range(1, full_row_count // 40, 8000)]
    balancer = Balancer(Manifest(exchange_id="test"), random.Random(1))
    range_map = build_map(records)
    actions = [balancer.plan_action(records[0], range_map, now, 0) for now in range(60)]
    assert any(isinstance(action, Shift) for action in actions), "open bug"
