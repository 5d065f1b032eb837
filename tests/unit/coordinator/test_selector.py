import asyncio
import collections
import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.unit.coordinator.fakes import (
    LOCAL,
    FakeEndpoint,
    FakeExchange,
    build_peers,
    build_record,
    run_in_virtual_time,
)
from topicring.coordinator import links
from topicring.curve.interval import KEY_SPACE
from topicring.model.impairment import Impairment
from topicring.model.ring import RangeLoad
from topicring.routing.selector import PENALTY_DURATION, VOTER_WEIGHT, ReplicaSelector
from topicring.transport.warmer import WARM_DURATION

PEERS = build_peers("member", 10)


def choose_peer(endpoint, peers):
    return ReplicaSelector(endpoint).choose_peer(build_record(0, KEY_SPACE, peers), (), 0.0)


def test_coordinators_spread_over_the_followers_and_keep_their_choice_when_one_leaves():
    counts = collections.Counter()
    for local in build_peers("coordinator", 1800):
        chosen = choose_peer(FakeEndpoint(local=local), PEERS)
        counts[chosen] += 1
        assert chosen in (PEERS[-1], choose_peer(FakeEndpoint(local=local), PEERS[:-1]))
    assert counts[PEERS[0]] == 0
    weights = np.array([VOTER_WEIGHT] * 4 + [1.0] * 5)
    expected_counts = 1800 * weights / weights.sum()
    assert [counts[peer] for peer in PEERS[1:]] == pytest.approx(expected_counts, rel=0.2)


def test_own_replica_is_preferred():
    colocated = [replace(peer, host=LOCAL.host) for peer in PEERS]
    [remote] = build_peers("remote", 1, "east")
    assert choose_peer(FakeEndpoint(), [*colocated, LOCAL]) == LOCAL
    assert choose_peer(FakeEndpoint(), [*colocated, LOCAL, remote]) == LOCAL


def test_load_moves_reads_to_another_open_link_but_opens_none():
    endpoint = FakeEndpoint()
    endpoint.cold_names = {peer.name for peer in PEERS[:-2]}
    for less_loaded, more_loaded in itertools.permutations(PEERS[-2:]):
        endpoint.pending_counts[less_loaded.name] = 50
        endpoint.pending_counts[more_loaded.name] = 51
        assert choose_peer(endpoint, PEERS) == less_loaded


def test_calls_that_wait_for_a_handshake_cause_no_second_handshake():
    endpoint = FakeEndpoint()
    endpoint.cold_names = {peer.name for peer in PEERS}
    first_choice = choose_peer(endpoint, PEERS)
    endpoint.pending_counts[first_choice.name] = 3
    assert choose_peer(endpoint, PEERS) == first_choice


def test_round_trip_decides_without_region_labels():
    for nearest in PEERS:
        endpoint = FakeEndpoint()
        endpoint.round_trips = {peer.name: 0.005 if peer == nearest else 0.08 for peer in PEERS}
        assert choose_peer(endpoint, PEERS) == nearest


def test_unhealthy_members_are_the_last_choice():
    endpoint, record = FakeEndpoint(), build_record(0, KEY_SPACE, PEERS[:5])
    selector = ReplicaSelector(endpoint)
    peers = [candidate.peer for candidate in selector.rank_members(record)]
    ids = {member.peer: member.id for member in record.members}
    selector.penalize_peer(peers[0].name, 0.0)
    endpoint.suspected_names.add(peers[1].name)
    load = RangeLoad(
        impairments=((ids[peers[2]], Impairment.SLOW_DISK),), unreachable_ids=(ids[peers[3]],)
    )
    record = replace(record, load=load)
    assert selector.choose_peer(record, (), 0.0) == peers[4]
    assert selector.choose_peer(record, [peers[4].name], 0.0) == peers[2]
    assert selector.choose_peer(record, (), PENALTY_DURATION) == peers[0]
    assert selector.choose_peer(record, [peer.name for peer in peers], 0.0) is None


def test_idle_first_choice_is_the_cheapest_member():
    rng, record, choice_count = random.Random(0), build_record(0, KEY_SPACE, PEERS), 0
    names = [peer.name for peer in PEERS]
    for _ in range(300):
        endpoint = FakeEndpoint()
        selector = ReplicaSelector(endpoint)
        selector.penalize_peer(rng.choice(names), 0.0)
        endpoint.cold_names.add(rng.choice(names))
        endpoint.suspected_names.add(rng.choice(names))
        endpoint.pending_counts[rng.choice(names)] = 1
        endpoint.round_trips = {name: rng.choice([None, 0.001, 0.01, 0.1]) for name in names}
        if choice := selector.find_idle_first_choice(record):
            choice_count += 1
            expected_peer = selector.choose_peer(record, (), 0.0)
            assert choice == (expected_peer, selector.estimate_latency(expected_peer))
    assert 100 < choice_count < 200


@pytest.mark.parametrize(("host", "step", "link_count"), [(None, 40, 2), (LOCAL.host, 8, 1)])
@run_in_virtual_time
async def test_links_open_gradually_with_first_choices_first(host, step, link_count):
    exchange = FakeExchange(60)
    for group_id in range(60):
        peers = [replace(peer, host=host or peer.host) for peer in build_peers(f"g{group_id}", 5)]
        exchange.update_group(group_id, members=build_record(0, None, peers).members)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    exchange.endpoint.cold_names = set(exchange.get_names(*range(60)))
    warmed_names = exchange.endpoint.warmed_names
    exchange.coordinator.start()
    for _ in range(30):
        previous_count = len(warmed_names)
        await asyncio.sleep(2)
        link_counts = collections.Counter(name.split("-")[0] for name in warmed_names)
        assert len(warmed_names) - previous_count <= step
        assert len(link_counts) == min(60, len(warmed_names))
    assert list(link_counts.values()) == [link_count] * 60
    await exchange.coordinator.close()


@run_in_virtual_time
async def test_changed_group_is_updated_alone_and_all_links_are_renewed_in_time():
    exchange = FakeExchange(2)
    warmed_names = exchange.endpoint.warmed_names
    exchange.coordinator.start()
    await asyncio.sleep(300)
    warmed_names.clear()
    for _ in range(int(WARM_DURATION - links.MAX_UPDATE_POSTPONEMENT)):
        if not warmed_names:
            await asyncio.sleep(1)
    assert len(warmed_names) == 4
    warmed_names.clear()
    exchange.replace_members(1)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    await asyncio.sleep(2 * links.CHECK_INTERVAL)
    assert sorted(name.split("-")[0] for name in warmed_names) == ["new1", "new1"]
    await exchange.coordinator.close()


@run_in_virtual_time
async def test_links_converge_on_the_nearest_reachable_region():
    exchange = FakeExchange(1)
    endpoint = exchange.endpoint
    round_trips = {"north": 0.16, "south": 0.12, "east": 0.08, "west": 0.02}
    peers = [peer for region in round_trips for peer in build_peers(region, 3, region)]
    exchange.update_group(0, members=build_record(0, KEY_SPACE, peers).members)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    endpoint.cold_names = {peer.name for peer in peers}
    endpoint.round_trips = {peer.name: round_trips[peer.region] for peer in peers}
    exchange.coordinator.start()
    for region in ("west", "east", "south"):
        await asyncio.sleep(120)
        await exchange.coordinator.query(exchange.get_vector(0), 1, 2.0)
        assert endpoint.calls[-1].name.startswith(region)
        endpoint.suspected_names.update(peer.name for peer in peers if peer.region == region)
    await exchange.coordinator.close()


async def list_warm_peers(peers):
    """Return the members to which a link is opened. The first of `peers` is the leader."""
    exchange = FakeExchange(1)
    exchange.update_group(0, members=build_record(0, KEY_SPACE, peers).members)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    for peer in peers:
        exchange.endpoint.round_trips[peer.name] = 0.02 if peer.region == "west" else 0.16
    exchange.coordinator.start()
    await asyncio.sleep(60)
    await exchange.coordinator.close()
    return [peer for peer in peers if peer.name in exchange.endpoint.warmed_names]


@run_in_virtual_time
async def test_links_of_a_range_go_to_two_hosts():
    for other in PEERS:
        peers = [peer if peer is other else replace(peer, host="shared") for peer in PEERS]
        assert sorted(peer.host for peer in await list_warm_peers(peers)) == [other.host, "shared"]


@run_in_virtual_time
async def test_link_to_a_distant_leader_is_kept_open():
    leader, follower = build_peers("distant", 2, "east")
    warm_peers = await list_warm_peers([leader, follower, *PEERS])
    assert [peer for peer in warm_peers if peer.region == "east"] == [leader]


@run_in_virtual_time
async def test_range_on_the_local_host_gets_one_link():
    assert len(await list_warm_peers([replace(peer, host=LOCAL.host) for peer in PEERS])) == 1


@run_in_virtual_time
async def test_links_wait_for_groups_to_stop_changing_but_not_forever():
    exchange = FakeExchange(3)
    intervals = list(map(exchange.get_interval, range(3)))
    group_ids = itertools.count(2)

    async def replace_groups(duration):
        for _ in range(duration):
            for interval, group_id in zip(intervals, group_ids, strict=False):
                record = build_record(group_id, interval, PEERS)
                exchange.gossip.merge_records([replace(record, generation=group_id)])
            await asyncio.sleep(1)

    exchange.coordinator.start()
    await replace_groups(100)
    assert not exchange.endpoint.warmed_names
    await replace_groups(40)
    assert exchange.endpoint.warmed_names
    await exchange.coordinator.close()
