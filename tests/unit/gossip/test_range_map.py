import random

import pytest

from tests.support.builders import build_interval, build_map, build_record
from topicring.curve.interval import KEY_SPACE
from topicring.model.ring import RangeLoad

SLOT_COUNT = 16


def generate_records(rng):
    records = []
    for generation in range(rng.randrange(12)):
        interval = build_interval(*sorted(rng.sample(range(SLOT_COUNT + 1), 2)))
        group_id = rng.randrange(1, 5)
        records += [build_record(group_id, interval, generation, sequence=n) for n in (1, 2)]
    return records


@pytest.mark.parametrize("seed", range(60))
def test_each_key_routes_to_its_newest_record_in_any_merge_order(seed):
    rng = random.Random(seed)
    records = generate_records(rng)
    range_map = build_map(rng.sample(records, len(records)))
    assert range_map.routes == build_map(records).routes
    owners = []
    for slot in range(SLOT_COUNT):
        key = build_interval(slot, slot + 1).start
        expected = next((record for record in reversed(records) if key in record.interval), None)
        route = range_map.find_route(key)
        assert (route and route.record) == expected
        assert any(key in gap for gap in range_map.gaps) == (expected is None)
        owners.append(expected)
    assert range_map.is_complete == all(owners)
    start, end = sorted(rng.sample(range(SLOT_COUNT + 1), 2))
    expected_records = tuple(dict.fromkeys(filter(None, owners[start:end])))
    assert range_map.get_records(build_interval(start, end)) == expected_records
    newest = {record.group_id: record for record in records if record in owners}
    for group_id in range(1, 5):
        assert range_map.get_record(group_id) == newest.get(group_id)
    assert not any(map(range_map.merge_record, records))


def test_only_a_change_of_intervals_changes_the_layout():
    range_map = build_map([build_record(1, KEY_SPACE)])
    layout_version, routes = range_map.layout_version, range_map.routes
    assert range_map.merge_record(build_record(1, KEY_SPACE, sequence=2))
    assert range_map.merge_record(build_record(2, KEY_SPACE, generation=2))
    assert range_map.layout_version == layout_version
    assert range_map.merge_record(build_record(3, build_interval(8, 16), generation=3))
    assert range_map.layout_version > layout_version
    assert [route.interval for route in routes] == [KEY_SPACE]


def test_follower_record_keeps_the_rates_that_the_leader_measured():
    range_map = build_map([build_record(1, KEY_SPACE, descriptor_count=5, query_rate=80.0)])
    range_map.merge_record(build_record(1, KEY_SPACE, generation=2, sequence=0, descriptor_count=9))
    assert range_map.get_record(1).load == RangeLoad(descriptor_count=9, query_rate=80.0)


def test_neighbours_are_found_across_gaps():
    low, high = build_record(1, build_interval(0, 2)), build_record(2, build_interval(9, 16))
    range_map = build_map([low, high])
    assert range_map.get_neighbours(build_interval(4, 5)) == [low, high]
    assert range_map.get_neighbours(low.interval) == [high]


def test_known_record_that_takes_a_route_is_a_member_change():
    owner, interval = build_record(1, build_interval(0, 4), 5), build_interval(2, 4)
    range_map = build_map([owner, build_record(2, interval, 6)])
    range_map.exclude_records(lambda record: record.group_id == 2)
    range_map.merge_record(build_record(3, interval, 1))
    revision = range_map.member_revision
    range_map.merge_record(owner)
    assert [route.record for route in range_map.routes] == [owner, owner]
    assert range_map.member_revision > revision
