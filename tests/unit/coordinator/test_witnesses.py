import random
from types import SimpleNamespace

from topicring.coordinator.leases import MIN_SELECTION_INTERVAL, ClockSourcePool
from topicring.model.ring import PeerInfo


def build_institution(name, region):
    return [PeerInfo(f"{name}-{index}", "", name, region, name) for index in range(40)]


def create_pool(peers):
    endpoint = SimpleNamespace(
        local=build_institution("own", "west")[0],
        get_connected_peers=peers.copy,
        is_suspected=lambda _: False,
        get_round_trip=lambda peer: 0.02 if peer.region == "west" else 0.08,
    )
    return ClockSourcePool(SimpleNamespace(rng=random.Random(0)), endpoint, lambda: None)


def test_late_clock_sources_are_replaced_by_near_ones_and_distant_ones_remain():
    near = build_institution("a", "west") + build_institution("b", "west")
    pool = create_pool(near + build_institution("c", "east") + build_institution("d", "east"))
    for _ in range(10):
        first, second, *others = pool.get_clock_sources(0.0)
        assert {first.institution, second.institution} == {"a", "b"}
        assert {peer.institution for peer in others} == set("abcd")
        pool.remove_clock_source(first)
        pool.remove_clock_source(second)


def test_pool_of_too_few_institutions_is_soon_selected_again():
    pool = create_pool(peers := build_institution("a", "west"))
    pool.get_clock_sources(0.0)
    peers += build_institution("b", "west")
    assert {peer.institution for peer in pool.get_clock_sources(MIN_SELECTION_INTERVAL)} == {
        "a",
        "b",
    }
