"""Writes that no split can divide, and rows whose memory does not follow their bytes."""

import random

import pytest
from msgspec.structs import replace

from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel
from tests.support.builders import build_interval, build_map, build_record
from topicring.balancing.actions import Cut, Shift
from topicring.balancing.balancer import SHEDDING_TIMEOUT, Balancer
from topicring.balancing.capacity import RangeSize, estimate_row_capacities
from topicring.balancing.cuts import find_edge
from topicring.balancing.ranges import TRIGGER_RATIO, RangeLimits, plan_ranges
from topicring.balancing.view import RingView
from topicring.curve.interval import KEY_SPACE
from topicring.model.capacity import decode_capacity, encode_capacity
from topicring.model.manifest import Manifest
from topicring.replica.writes.pacing import RowLoad
from topicring.transport.frames import PROTOCOL_VERSION

ROW_MEMORY_BYTES = 200  # Long metadata is on the disk.
MEMORY_LEVEL, DISK_LEVEL = encode_capacity(128 << 20), encode_capacity(100 << 30)


def test_ring_stops_moving_rows_under_updates_of_one_key():
    model = RingModel(workload := ModelWorkload())
    model.add_peers(25)
    model.run_until_stable()
    model.run_for(workload.start_load(model.now, 120_000, 100_000))
    assert model.run_until_stable() < 200
    interval = sorted(group.interval for group in model.ranges)[2]
    key = workload.get_key_at_rank(interval, workload.count_rows(interval) // 3)
    workload.sample_written_keys = lambda interval, duration: (
        [key] * workload.sample_event_count(300 * duration * (key in interval))
    )
    model.run_for(400)
    model.action_counts.clear()
    model.run_for(200)
    assert not model.action_counts


def build_range(index, row_count, row_bytes, version=PROTOCOL_VERSION):
    memory_bytes = ROW_MEMORY_BYTES * row_count
    load = dict.fromkeys(("byte_count", "stored_bytes"), row_bytes * row_count)
    load |= {"descriptor_count": row_count, "memory_bytes": memory_bytes}
    record = build_record(index + 1, build_interval(index, index + 1, 2), **load)
    levels = {"memory_level": MEMORY_LEVEL, "disk_level": DISK_LEVEL, "version": version}
    members = (replace(member, peer=replace(member.peer, **levels)) for member in record.members)
    return replace(record, members=tuple(members))


def test_range_that_fills_its_memory_shifts_rows_to_a_neighbour_with_equal_bytes():
    full_row_count = int(decode_capacity(MEMORY_LEVEL)) // (2 * ROW_MEMORY_BYTES)  # With a reserve.
    records = [build_range(0, full_row_count, 200), build_range(1, full_row_count // 40, 8000)]
    balancer = Balancer(Manifest(exchange_id="test"), random.Random(1))
    range_map = build_map(records)
    actions = [balancer.plan_action(records[0], range_map, now, 0) for now in range(60)]
    assert any(isinstance(action, Shift) for action in actions)


def test_ring_with_a_peer_of_release_0_6_compares_bytes_as_that_peer_does():
    records = [build_range(0, 300_000, 200), build_range(1, 7500, 8000, version=6)]
    view = RingView(Manifest(exchange_id="test"), {record.group_id: record for record in records})
    assert view.is_constrained and view.sizes[0] == view.sizes[1]


def test_nearly_full_range_slows_bulk_writes_and_expects_space_until_it_is_overdue():
    full_row_count = int(decode_capacity(MEMORY_LEVEL)) // (2 * ROW_MEMORY_BYTES)
    records = [build_range(0, int(0.9 * full_row_count), 200), build_range(1, 1000, 200)]
    balancer = Balancer(Manifest(exchange_id="test"), random.Random(1))
    range_map, limits = build_map(records), []
    for now in range(int(SHEDDING_TIMEOUT) + 10):
        balancer.plan_action(records[0], range_map, now, 0)
        limits.append(balancer.get_growth_limit(records[0], range_map))
    [capacity, _] = estimate_row_capacities(16, records)
    batch, half_full, full = (RowLoad(share * capacity, 0) for share in (0.001, 0.5, 0.999))
    assert limits[0].compute_delay(half_full, batch) == 0
    assert limits[0].compute_delay(full, batch) == pytest.approx(0.2, rel=0.01)
    assert limits[0].expects_free_space(full) and not limits[-1].expects_free_space(full)


def test_only_range_is_never_slowed_for_its_size():
    record = replace(build_range(0, 100_000, 200), interval=KEY_SPACE)
    balancer, range_map = (
        Balancer(Manifest(exchange_id="test"), random.Random(1)),
        build_map([record]),
    )
    balancer.plan_action(record, range_map, 0, 0)
    limit, full = balancer.get_growth_limit(record, range_map), RowLoad(400_000, 0)
    assert not (limit.compute_delay(full, RowLoad(1000, 0)) or limit.expects_free_space(full))


def test_edge_holds_at_most_its_share_by_rows_and_by_bytes():
    """The lower half of the rows has nearly all of the bytes, and both fill the range equally."""
    workload = ModelWorkload()
    workload.enlarge_rows(0, 0.5, 1000)
    workload.set_loaded_share(1, 100_000, is_sorted=False)
    edges = (
        find_edge(Cut(side, 0.19, 0.21, "rows", size=RangeSize(1, 1)), KEY_SPACE, workload, ())
        for side in ("low", "high")
    )
    assert list(map(workload.count_rows, edges)) == pytest.approx([10_000, 20_000], rel=0.1)


def test_nearly_full_range_shifts_rows_whatever_its_writes():
    records = [build_range(0, 310_000, 200), build_range(1, 1000, 200)]
    records = [replace(record, load=replace(record.load, write_rate=900.0)) for record in records]
    for index in range(2, 12):  # Their stalls leave the first two ranges alone.
        records.append(replace(build_range(1, 150_000, 200), group_id=index + 1))
    records = [
        replace(record, interval=build_interval(index, index + 1, len(records)))
        for index, record in enumerate(records)
    ]
    view = RingView(Manifest(exchange_id="test"), {record.group_id: record for record in records})
    plan = plan_ranges(view, RangeLimits(12, 12, TRIGGER_RATIO), stalled_ids=range(3, 13))
    assert plan.shifts[0][0] == 1
