"""The conversion of published capacities to rows, and the fair sizes that follow from them."""

import math
import random

import pytest
from msgspec.structs import replace

from tests.support.builders import build_interval, build_record
from topicring.balancing.capacity import (
    TARGET_USE,
    compute_fair_sizes,
    estimate_row_capacities,
)
from topicring.balancing.counts import MAX_RANGE_COUNT, compute_range_count
from topicring.index.merge_policy import estimate_segment_rows
from topicring.model.capacity import UNKNOWN_LEVEL, decode_capacity, encode_capacity
from topicring.model.manifest import Manifest

SIZES = {"byte_count": 200_000, "memory_bytes": 100_000, "stored_bytes": 400_000}
RESERVES = {"merge_memory_bytes": 150_000, "merge_disk_bytes": 400_000}


def build_group(memory_levels, disk_level):
    """Return a range of 1,000 rows. The first 5 of `memory_levels` are its voters'."""
    load = {"descriptor_count": 1000, **SIZES, **RESERVES}
    record = build_record(1, build_interval(0, 16), member_count=len(memory_levels), **load)
    members = tuple(
        replace(member, peer=replace(member.peer, memory_level=level, disk_level=disk_level))
        for member, level in zip(record.members, memory_levels, strict=True)
    )
    return replace(record, members=members)


@pytest.mark.parametrize("byte_count", [10**4, 10**7, 3 << 30, 10**12, 16 << 40])
def test_level_is_a_small_integer_that_never_overstates(byte_count):
    assert (level := encode_capacity(byte_count)) <= 256
    assert 0.91 * byte_count < decode_capacity(level) <= byte_count


def test_peer_without_room_has_a_known_capacity():
    assert encode_capacity(-1) != UNKNOWN_LEVEL


@pytest.mark.parametrize(
    ("memory_bytes", "disk_bytes", "expected"),
    [
        (1 << 24, 1 << 40, (1 << 24) / 250),
        (1 << 40, 1 << 24, (1 << 24) / 800),
        (1 << 34, 1 << 44, ((1 << 34) - 150 * estimate_segment_rows(16, 200)) / 100),
    ],
)
def test_smallest_voter_holds_the_rows_and_one_merge(memory_bytes, disk_bytes, expected):
    level = encode_capacity(memory_bytes)
    record = build_group(
        [level + 9, level, level + 1, level, level, 1], encode_capacity(disk_bytes)
    )
    assert estimate_row_capacities(16, [record]) == [pytest.approx(expected, abs=1)]


def test_capacity_is_unknown_while_a_member_runs_the_previous_release():
    assert estimate_row_capacities(16, [build_group([100] * 5 + [UNKNOWN_LEVEL], 100)]) == [None]


def test_fair_sizes_differ_only_as_far_as_the_capacities_require():
    rng = random.Random(1)
    for _ in range(200):
        capacities = [100 ** rng.random() for _ in range(rng.randint(1, 12))]
        use = rng.random() ** 3
        sizes = compute_fair_sizes(capacities, use * sum(capacities))
        assert sum(sizes) == pytest.approx(use * sum(capacities))
        for size, capacity in zip(sizes, capacities, strict=True):
            assert size == pytest.approx(min(max(sizes), max(use, TARGET_USE) * capacity))
    assert compute_fair_sizes([math.inf] * 2, 10) == [5, 5]


@pytest.mark.parametrize(
    ("peer_count", "required_count", "expected"),
    [(30, 100, 6), (1000, 80, 80), (4000, 900, MAX_RANGE_COUNT), (10_000, 1, MAX_RANGE_COUNT)],
)
def test_rows_raise_the_range_count_within_its_limits(peer_count, required_count, expected):
    assert compute_range_count(Manifest(exchange_id="test"), peer_count, required_count) == expected
