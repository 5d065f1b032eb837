"""The outcome of many leaders' decisions, in the ring model. All durations are model seconds."""

from collections import Counter

import pytest

from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel


def build_model(peer_count, profile="topics", **options):
    model = RingModel(ModelWorkload(profile), **options)
    model.add_peers(peer_count - 5)
    assert model.run_until_stable() < 45
    model.action_counts.clear()
    return model


def load_rows(model, row_count, is_sorted=False):
    model.run_for(model.workload.start_load(model.now, row_count, 100_000, is_sorted))
    return model.run_until_stable()


@pytest.fixture
def loaded_model():
    model = build_model(120)
    load_rows(model, 1_500_000)
    model.action_counts.clear()
    return model


@pytest.mark.parametrize(("peer_count", "range_count"), [(9, 1), (10, 2), (15, 3), (300, 50)])
def test_empty_ring_splits_as_peers_join(peer_count, range_count):
    model = build_model(peer_count)
    assert len(model.get_peer_names()) == peer_count
    assert range_count <= len(model.ranges) <= 1.03 * range_count


@pytest.mark.parametrize(
    ("profile", "is_sorted", "group_size"),
    [("topics", False, "auto"), ("topics", True, "auto"), ("blob", True, 10), ("sphere", False, 8)],
)
def test_skewed_load_is_balanced(profile, is_sorted, group_size):
    model = build_model(120, profile, group_size=group_size)
    assert load_rows(model, 1_500_000, is_sorted) < 120
    assert model.compute_imbalance() <= 1.25
    assert model.copied_row_count < 4 * model.count_stored_rows()


def test_steady_traffic_moves_nothing(loaded_model):
    loaded_model.workload.query_rate, loaded_model.workload.write_rate = 4000, 500
    loaded_model.run_for(300)
    assert not loaded_model.action_counts


def test_ordinary_query_skew_moves_no_learners():
    model = build_model(300, group_size=10)
    load_rows(model, 3_000_000)
    model.action_counts.clear()
    rates = {
        group.interval: (400 if index % 4 == 0 else 150) * min(10, len(group.members))
        for index, group in enumerate(model.ranges)
    }
    model.workload.compute_query_rate = lambda interval, _: rates[interval]
    assert model.compute_query_imbalance() > 1.7
    model.run_for(120)
    assert not model.action_counts


def test_tiny_data_set_moves_nothing():
    model = build_model(30)
    load_rows(model, 400)
    assert not model.action_counts


def test_flash_crowd_moves_only_learners():
    model = build_model(160, group_size=8)
    load_rows(model, 1_500_000)
    model.action_counts.clear()
    model.workload.query_rate, model.workload.hot_topic = 5000, 50
    imbalance = model.compute_query_imbalance()
    assert model.run_until_stable() < 60
    assert model.compute_query_imbalance() < 2 < imbalance
    move_count = model.action_counts["Donate"]
    model.run_for(120)
    # A noisy rate is rounded up to a member count, so each hot range may get one late learner.
    hot = [g for g in model.ranges if g.search_meter.rate > 0.3 * model.workload.query_rate]
    assert model.action_counts["Donate"] - move_count <= len(hot)
    assert model.compute_query_imbalance() < 2
    assert max(len(group.members) for group in model.ranges) <= 2 * 8 + 1
    assert set(model.action_counts) == {"Donate"}


def test_flash_crowd_shares_scarce_learners_evenly(loaded_model):
    workload, ranges = loaded_model.workload, loaded_model.ranges
    workload.query_rate, workload.hot_topic = 4000, 50
    assert loaded_model.run_until_stable() < 60
    hot = [
        ring_range
        for ring_range in ranges
        if workload.compute_query_rate(ring_range.interval, len(ranges)) > 1200
    ]
    counts = [len(group.members) for group in hot]
    assert min(counts) >= 10 or all(
        len(ring_range.members) == 5 for ring_range in ranges if ring_range not in hot
    )
    assert max(counts) - min(counts) <= 2
    assert set(loaded_model.action_counts) == {"Donate"}


@pytest.mark.parametrize(("query_rate", "is_enlarged"), [(8000, False), (30_000, True)])
def test_large_group_grows_only_if_its_members_are_busy(query_rate, is_enlarged):
    model = build_model(400, group_size=20)
    load_rows(model, 1_500_000)
    model.workload.query_rate, model.workload.hot_topic = query_rate, 50
    assert model.compute_query_imbalance() > 2
    assert model.run_until_stable() < 200
    largest = max(model.ranges, key=lambda group: len(group.members))
    assert (len(largest.members) > (25 if is_enlarged else 22)) == is_enlarged


def test_write_surge_is_spread(loaded_model):
    workload = loaded_model.workload
    workload.start_surge(loaded_model.now, duration=120, writes_per_second=500)
    loaded_model.run_for(120)
    assert max(workload.compute_write_rate(group.interval) for group in loaded_model.ranges) < 220
    assert loaded_model.run_until_stable() < 60


def test_write_surge_near_the_limit_of_a_small_ring_settles():
    model = build_model(40)
    load_rows(model, 500_000)
    model.workload.start_surge(model.now, duration=60, writes_per_second=1000)
    model.run_for(120)
    model.action_counts.clear()
    model.run_for(200)
    assert not model.action_counts


def test_groups_are_repaired_after_failures(loaded_model):
    for group in loaded_model.ranges[::2]:
        for member in group.members[:2]:
            loaded_model.kill_peer(member.peer.name)
    loaded_model.run_for(90)
    live_names = loaded_model.get_peer_names()
    for group in loaded_model.ranges:
        assert (
            sum(member.is_voter and member.peer.name in live_names for member in group.members) == 5
        )


@pytest.mark.parametrize("select", [min, max], ids=["oversized", "small"])
def test_dead_group_does_not_block_balancing(select):
    model = build_model(120)
    dead = select(model.ranges, key=lambda group: group.interval)
    for member in dead.members:
        model.kill_peer(member.peer.name)
    load_rows(model, 1_500_000)
    assert len(model.ranges) >= 20
    counts = [
        model.workload.count_rows(ring_range.interval)
        for ring_range in model.ranges
        if ring_range is not dead
    ]
    assert max(counts) <= 1.25 * 1_500_000 / len(model.ranges)


def test_exchange_shrinks_to_three_peers_and_grows_again():
    model = build_model(20)
    load_rows(model, 50_000)
    while len(names := model.get_peer_names()) > 3:
        model.remove_peer(model.rng.choice(names))
        assert model.run_until_stable() < 60
    assert [len(group.members) for group in model.ranges] == [3]
    model.add_peers(17)
    assert model.run_until_stable() < 90
    assert len(model.ranges) == 4
    assert model.compute_imbalance() <= 1.25


def test_groups_span_regions_that_join_one_after_the_other():
    model = RingModel(ModelWorkload(), group_size=8)
    for index in range(6):
        model.add_peers(16, f"host{index or ''}", f"region{index // 2 or ''}")
        model.run_for(15)
    assert model.run_until_stable() < 120
    for group in model.ranges:
        regions = Counter(member.peer.region for member in group.members if member.is_voter)
        assert sorted(regions.values()) == [1, 2, 2]


@pytest.mark.parametrize(("institution_count", "expected_counts"), [(3, [1, 2, 2]), (6, [1] * 5)])
def test_groups_span_institutions_that_join_one_after_the_other(institution_count, expected_counts):
    model = RingModel(ModelWorkload(), group_size=8)
    for index in range(institution_count):
        model.add_peers(60 // institution_count, institution=str(index or ""))
        model.run_for(15)
    assert model.run_until_stable() < 200
    for group in model.ranges:
        counts = Counter(member.peer.institution for member in group.members if member.is_voter)
        assert sorted(counts.values()) == expected_counts


def test_each_group_gets_readers_on_two_hosts_of_each_region():
    model = RingModel(ModelWorkload(), group_size=10)
    for index in range(16):
        model.add_peers(8, f"host{index or ''}", f"region{index // 4 or ''}")
    model.run_until_stable()
    assert load_rows(model, 1_500_000) < 120
    for group in model.ranges:
        hosts = {member.peer.host: member.peer.region for member in group.members}
        host_counts = Counter(hosts.values())
        assert len(host_counts) == 4 and min(host_counts.values()) >= 2
