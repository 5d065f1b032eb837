"""Every peer can list the lost peers, and no range looks healthy without a leader."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from tests.support.simulation.gateways import add_gateway
from tests.support.simulation.script import define_script_test
from topicring.balancing.placement import REMOVE_AFTER
from topicring.gossip.roster import RETENTION
from topicring.server.peer_list import count_down_peers, describe_peers
from topicring.server.views import format_id


async def fetch_peer_list(node):
    async def survey_ring():
        return describe_peers(node.peer, await node.peer.surveyor.survey_ring())

    return await node.process.run(survey_ring())


async def fetch_problems(node):
    peers = (await fetch_peer_list(node)).peers
    return {peer.name: peer.state for peer in peers if peer.state != "up"}


def list_running_nodes(exchange):
    return [node for node in exchange.nodes.values() if node.is_running]


@define_script_test(7, 7)
async def test_lost_peers_outlast_their_membership_and_all_witnesses(controller):
    exchange = controller.exchange
    first_id, second_id = controller.get_group_ids()
    killed, departed = controller.get_voters(first_id)[0], controller.get_voters(second_id)[1]
    await asyncio.sleep(20)
    kill_time = killed.peer.runtime.get_wall_time()
    killed.decommission()
    await departed.leave()
    await asyncio.sleep(REMOVE_AFTER + 60)
    expected = {killed.name: "down", departed.name: "left"}
    for node in list_running_nodes(exchange):
        assert await fetch_problems(node) == expected
        assert abs((await fetch_peer_list(node)).peers[0].last_seen - kill_time) < 20

    added = exchange.add_node()
    added.start()
    await exchange.wait_until(lambda: added.is_ready)
    await asyncio.sleep(30)
    nodes = list_running_nodes(exchange)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.start()
    await exchange.wait_until(lambda: all(node.is_ready for node in nodes))
    await asyncio.sleep(30)
    assert expected.keys() <= added.peer.gossip.roster.entries.keys()
    assert await fetch_problems(added) == expected
    assert abs((await fetch_peer_list(added)).peers[0].last_seen - kill_time) < 20

    hosts = list(dict.fromkeys(node.host for node in nodes))
    for offset, expected_problems in ((RETENTION - 3600, expected), (3600, {})):
        for host in hosts:
            host.wall_clock_error += offset
        await asyncio.sleep(30)
        assert await fetch_problems(added) == expected_problems


@define_script_test(5, 5, 5)
async def test_gateway_is_listed_until_and_after_it_fails_even_with_its_monitor(controller):
    exchange = controller.exchange
    gateway = add_gateway(exchange, reachable_share=0.0)

    async def check_state(expected_state):
        await asyncio.sleep(45)
        for node in list_running_nodes(exchange):
            states = {peer.name: peer.state for peer in (await fetch_peer_list(node)).peers}
            assert states[gateway.name] == expected_state

    await check_state("up")
    gateway.kill()
    await check_state("down")
    gateway.start()
    await check_state("up")
    monitor_name = list_running_nodes(exchange)[0].peer.gossip.roster.entries[gateway.name].reporter
    gateway.kill()
    exchange.nodes[monitor_name].kill()
    await check_state("down")
    exchange.nodes[monitor_name].start()
    await check_state("down")
    gateway.start()
    await check_state("up")


@define_script_test(5, 5, 5)
async def test_range_is_silent_within_10_seconds_of_losing_its_majority(controller):
    first_id, second_id, _ = controller.get_group_ids()
    observer, voters = controller.get_voters(first_id)[1], controller.get_voters(second_id)
    assert not (await fetch_peer_list(observer)).silent_groups
    for node in voters[:3]:
        node.host.pause(stop_clock=False)
    start_time = asyncio.get_running_loop().time()
    while (age := asyncio.get_running_loop().time() - start_time) < 15:
        silent_groups = (await fetch_peer_list(observer)).silent_groups
        assert silent_groups == [format_id(second_id)] or (age < 8 and not silent_groups)
        await asyncio.sleep(0.1)
    states = dict(zip((node.name for node in voters), ["down"] * 3 + ["impaired"] * 2, strict=True))
    assert await fetch_problems(observer) == states
    for node in voters[:3]:
        node.host.resume()
    await asyncio.sleep(60)
    assert not await fetch_problems(observer)


@define_script_test(11, 5)
async def test_moved_peers_are_not_lost(controller):
    exchange = controller.exchange
    await asyncio.sleep(20)
    await controller.complete_handoff("split", controller.get_group_ids()[0])
    await asyncio.sleep(40)
    for node in list_running_nodes(exchange):
        assert not node.peer.gossip.roster.entries
        assert not await fetch_problems(node)


@define_script_test(6)
async def test_departure_is_reported_although_the_map_has_no_record_of_a_leader(controller):
    exchange = controller.exchange
    observer = controller.get_voters(controller.get_group_ids()[0])[0]
    gateway = add_gateway(exchange)
    await exchange.wait_until(lambda: gateway.is_ready)
    await asyncio.sleep(10)
    range_map = gateway.peer.gossip.range_map
    records = tuple(replace(record, sequence=0) for record in range_map.get_records())
    with mock.patch.object(range_map, "get_records", return_value=records):
        await gateway.leave()
    assert await fetch_problems(observer) == {gateway.name: "left"}


@define_script_test(5, 5)
async def test_silent_gateway_is_down_as_soon_as_a_member_would_be(controller):
    exchange = controller.exchange
    killed, paused, running = (add_gateway(exchange) for _ in range(3))
    await asyncio.sleep(30)
    fault_time = killed.peer.runtime.get_wall_time()
    killed.kill()
    paused.host.pause(stop_clock=False, stop_wall_clock=False)
    await asyncio.sleep(5)
    for node in (list_running_nodes(exchange)[0], running):
        lost = [peer for peer in (await fetch_peer_list(node)).peers if peer.state != "up"]
        assert {peer.name: peer.state for peer in lost} == {
            killed.name: "down",
            paused.name: "down",
        }
        assert all(fault_time - 10 < peer.last_seen <= fault_time + 1 for peer in lost)
    paused.host.resume()
    await asyncio.sleep(10)
    assert await fetch_problems(running) == {killed.name: "down"}


@define_script_test(5)
async def test_running_members_of_a_leaderless_range_do_not_count_as_down(controller):
    voters = controller.get_voters(controller.get_group_ids()[0])
    await asyncio.sleep(30)
    for node in voters[:3]:
        node.kill()
    await asyncio.sleep(60)
    assert [count_down_peers(node.peer) for node in voters[3:]] == [3, 3]
    for node in voters[:3]:
        node.start()
