import random
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from tests.support.builders import build_interval
from tests.support.range_records import build_member, build_record
from topicring.gossip.range_map import RangeMap
from topicring.model.slots import assign_slots
from topicring.routing.topology import Topology


def test_cached_paths_equal_new_ones_after_any_change_of_members():
    rng, range_map = random.Random(0), RangeMap()
    records = [
        replace(build_record(rng, [2, 1, 1]), interval=build_interval(index, index + 1, 4))
        for index in range(4)
    ]
    local = records[0].members[0]
    endpoint = SimpleNamespace(local=local.peer)
    gossip = SimpleNamespace(
        range_map=range_map, local_group_id=records[0].group_id, is_gateway=False
    )
    topology = Topology(endpoint, gossip, rng)
    for configuration_index in range(2, 400):
        index = rng.randrange(len(records))
        members = [
            member for member in records[index].members if member == local or rng.random() < 0.85
        ]
        members = assign_slots([*members, build_member(rng, f"r{rng.randrange(3)}")])
        records[index] = replace(
            records[index], configuration_index=configuration_index, members=members
        )
        for record in records:
            range_map.merge_record(record)
        for record in records:
            assert topology.get_paths(record) == Topology(endpoint, gossip, rng).get_paths(record)


def test_absence_and_return_pair_no_group_again():
    rng, range_map = random.Random(0), RangeMap()
    own, other = (
        replace(build_record(rng, [3, 3]), interval=build_interval(index, index + 1, 2))
        for index in range(2)
    )
    range_map.merge_record(own)
    endpoint = SimpleNamespace(local=own.members[0].peer)
    gossip = SimpleNamespace(range_map=range_map, local_group_id=own.group_id, is_gateway=False)
    topology = Topology(endpoint, gossip, rng)
    topology.get_paths(other)
    for index, absent_count in enumerate([2, 3, 0], start=2):
        absent = tuple(replace(member, is_absent=True) for member in other.members[:absent_count])
        members = other.members[absent_count:]
        record = replace(other, configuration_index=index, members=members, absent_members=absent)
        range_map.merge_record(record)
        expected_paths = Topology(endpoint, gossip, rng).get_paths(record)
        with mock.patch("topicring.routing.topology.pair_groups", side_effect=AssertionError):
            assert topology.get_paths(record) == expected_paths
