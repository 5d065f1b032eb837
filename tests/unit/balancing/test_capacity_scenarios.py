"""Rings of unequal peers, in the ring model. Capacities are rows, and durations model seconds."""

import random

import pytest

from tests.support.balancing.model_group import get_capacity
from tests.support.balancing.model_workload import ModelWorkload
from tests.support.balancing.ring_model import RingModel
from tests.support.open_bugs import mark_open_bug

SMALL, LARGE = 20_000, 2_000_000
QUIET_PERIOD = 70  # Longer than the balancer remembers a peer.


def build_model(capacities, host_count=1000, **options):
    """Return an empty ring of peers with `capacities`. The first 5 are equal, and found it."""
    hosts = [f"host{index % host_count}" for index in range(len(capacities))]
    founders = {"founder_capacity": capacities[0], "founder_hosts": hosts[:5]}
    model = RingModel(ModelWorkload(), slowdown=0.3, **founders, **options)
    joiners = model.rng.sample(capacities[5:], len(capacities) - 5)
    for host, capacity in zip(hosts[5:], joiners, strict=True):
        model.add_peers(1, host=host, capacity=capacity)
    model.run_until_stable()
    model.action_counts.clear()
    return model


def load_rows(model, row_count, duration=300, first_row_count=SMALL / 10):
    model.workload.start_growth(model.now, first_row_count, row_count, duration)
    assert model.run_until_stable(QUIET_PERIOD, timeout=duration + 400) < duration + 300


def list_voter_capacities(group):
    return sorted(round(get_capacity(m.peer), -3) for m in group.members if m.is_voter)


def find_group(model, select):
    return select(model.ranges, key=list_voter_capacities)


def compute_max_use(model):
    pairs = zip(model.ranges, model.list_capacities(), strict=True)
    return max(group.state.table.row_count / capacity for group, capacity in pairs)


@pytest.mark.parametrize("host_count", [1, 1000])
def test_large_peers_group_together_and_fill_before_any_row_is_refused(host_count):
    model = build_model([SMALL] * 10 + [LARGE] * 10, host_count)
    load_rows(model, 0.85 * 2 * LARGE)
    assert model.first_refusal_row_count is None
    assert [len(set(list_voter_capacities(group))) for group in model.ranges] == [1] * 4
    assert len(model.get_peer_names()) == 20
    model.action_counts.clear()
    model.run_for(300)
    assert not model.action_counts


@pytest.mark.parametrize(("large_count", "seed"), [(10, 2), (10, 3), (5, 5)])
def test_fast_load_waits_for_the_many_small_ranges(large_count, seed):
    model = build_model([SMALL] * 20 + [LARGE] * large_count, seed=seed)
    load_rows(model, 0.7 * LARGE * large_count / 5)
    assert model.first_refusal_row_count is None
    assert len(model.ranges) == 4 + large_count / 5


def test_load_that_doubles_every_20_s_is_not_refused_while_the_ring_has_room():
    model = build_model([SMALL] * 20 + [LARGE] * 10, seed=2)
    load_rows(model, 0.7 * 2 * LARGE, duration=200)
    assert model.first_refusal_row_count is None


@pytest.mark.parametrize(
    "use", [0.1, pytest.param(0.6, marks=mark_open_bug("10.235: the merged rows would not fit"))]
)
def test_ring_without_a_learner_regroups_unequal_peers(use):
    model, row_count = build_model([SMALL] * 10), use * 2 * SMALL
    load_rows(model, row_count, duration=100)
    first, second = ([member.peer.name for member in group.members] for group in model.ranges)
    for index, name in enumerate(first[:3] + second[:2]):
        model.kill_peer(name)
        model.add_peers(1, host=f"new{index}", capacity=LARGE)
        model.run_until_stable()
    assert [len(set(list_voter_capacities(group))) for group in model.ranges] == [2, 2]
    assert model.first_refusal_row_count is None
    model.workload.start_growth(model.now, row_count, 3 * SMALL, 300)
    model.run_for(400)
    assert model.first_refusal_row_count is None, "open bug"


def test_churn_moves_only_replacements_in_a_ring_of_many_sizes():
    rng = random.Random(1)
    capacities = [SMALL] * 5 + [SMALL * 100 ** rng.random() for _ in range(55)]
    model = build_model(capacities)
    ideal_capacity = sum(sorted(capacities, reverse=True)[4::5])
    load_rows(model, 0.5 * ideal_capacity, duration=700)
    assert model.first_refusal_row_count is None
    assert sum(model.list_capacities()) > 0.75 * ideal_capacity

    model.action_counts.clear()
    model.copied_row_count, churn_count = 0, 12
    for index in range(churn_count):
        peer = rng.choice(rng.choice(model.ranges).members).peer
        model.kill_peer(peer.name)
        model.add_peers(1, host=f"new{index}", capacity=1.01 * get_capacity(peer))
        model.run_for(30)
    assert model.run_until_stable(QUIET_PERIOD) < 100
    assert compute_max_use(model) < 0.9
    assert model.copied_row_count < 3 * churn_count * model.count_stored_rows() / len(capacities)
    model.action_counts.clear()
    model.run_for(150)
    assert not model.action_counts


@pytest.mark.parametrize(
    "draw_capacity",
    [lambda rng: 1e6 * 100 ** rng.random(), lambda rng: rng.uniform(1.9e5, 2.1e5)],
    ids=["ample", "similar"],
)
def test_capacities_change_nothing_while_equal_ranges_fit(draw_capacity):
    rng, layouts = random.Random(1), []
    for capacities in ([None] * 30, [draw_capacity(rng) for _ in range(30)]):
        model = build_model(capacities)
        load_rows(model, 400_000, duration=100)
        members = [[member.peer.name for member in group.members] for group in model.ranges]
        layouts.append((model.action_counts, members, [group.interval for group in model.ranges]))
    assert layouts[0] == layouts[1]


def test_ranges_split_when_the_rows_outgrow_their_members():
    model = build_model([100_000] * 40, group_size=20)
    assert len(model.ranges) == 2
    load_rows(model, 340_000)
    assert model.first_refusal_row_count is None
    assert len(model.ranges) == 6 and len(model.get_peer_names()) == 40


def test_large_peers_that_join_a_full_ring_take_its_rows():
    model = build_model([SMALL] * 10)
    load_rows(model, 1.7 * SMALL, duration=100)
    for index in range(5):
        model.add_peers(1, host=f"new{index}", capacity=LARGE)
    assert model.run_until_stable(QUIET_PERIOD) < 200
    assert sorted(round(capacity / LARGE) for capacity in model.list_capacities()) == [0, 0, 1]


def test_group_that_no_peer_can_repair_sheds_rows_until_one_can():
    model = build_model([SMALL] * 6 + [LARGE] * 10)
    load_rows(model, 0.6 * LARGE)
    model.kill_peer(find_group(model, max).members[-1].peer.name)
    model.action_counts.clear()
    model.run_for(90)
    assert not model.action_counts["Shift"]  # The peer may be restarting.
    model.run_for(60)
    assert model.run_until_stable(QUIET_PERIOD) < 300
    live_names = model.get_peer_names()
    for group in model.ranges:
        assert sum(m.is_voter and m.peer.name in live_names for m in group.members) == 5


def test_spread_comes_before_capacity():
    model = RingModel(ModelWorkload(), slowdown=0.3, founder_capacity=SMALL)
    model.add_peers(5, host="server", capacity=LARGE)
    for index in range(10):
        model.add_peers(1, host=f"host{index}", capacity=SMALL)
    model.run_until_stable(QUIET_PERIOD)

    def count_server_voters():
        groups = model.ranges
        return max(sum(m.is_voter and m.peer.host == "server" for m in g.members) for g in groups)

    max_count = max(2, count_server_voters())
    load_rows(model, 2 * SMALL, duration=200)
    assert count_server_voters() <= max_count
    assert len(model.ranges) == 4


@pytest.mark.parametrize(
    ("hosts", "range_count", "row_count"),
    [
        ([(4, SMALL)] * 5 + [(2, LARGE)] * 5, 6, 1.4 * LARGE),
        ([(1, SMALL)] * 12 + [(8, LARGE)] * 2, 4, 2.5 * SMALL),
    ],
)
def test_hosts_with_workers_converge_and_fill(hosts, range_count, row_count):
    """`hosts` has the worker count of each, and the capacity of one worker."""
    model = build_model([capacity for _, capacity in hosts])
    peers = [member.peer for group in model.ranges for member in group.members]
    peers.sort(key=get_capacity)
    for peer, (count, _) in zip(peers, sorted(hosts, key=lambda host: host[1]), strict=True):
        model.add_workers(peer, count - 1)
    model.run_until_stable(QUIET_PERIOD)
    load_rows(model, row_count)
    assert len(model.ranges) == range_count and compute_max_use(model) < 0.9
    for group in model.ranges:
        assert len({m.peer.credential_name for m in group.members if m.is_voter}) == 5
    model.action_counts.clear()
    model.run_for(150)
    assert not model.action_counts
