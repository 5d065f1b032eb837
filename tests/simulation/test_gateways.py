"""A gateway serves like any peer over outbound links, whichever peers it can reach."""

import asyncio

import numpy as np
import pytest

from tests.support.simulation.gateways import GatewayNode, add_gateway
from tests.support.simulation.network import Partition
from tests.support.simulation.script import define_script_test, run_script
from topicring.model.errors import InvalidRequestError
from topicring.server.views import describe_ring

LINK_IDLE_DURATION = 200.0
FAILOVER_DURATION = 30.0
ORIGIN = np.zeros(2, np.float32)


async def start_gateway(controller, **options):
    gateway = add_gateway(controller.exchange, **options)
    await controller.exchange.wait_until(lambda: gateway.is_ready)
    await asyncio.sleep(20)
    return gateway


async def check_service(controller, gateway):
    """Each range takes a write through `gateway`, which then sees one made elsewhere."""
    client = controller.client
    for group_id in controller.get_group_ids():
        key = controller.get_key(controller.get_interval(group_id))
        await controller.update_key(key, gateway)
        await controller.update_key(key, controller.get_voters(group_id)[0])
        assert await client.query(client.history.get_vector(key), 1000, node=gateway)


@define_script_test(5, 5, 5, uniform_fraction=1.0)
async def test_gateway_keeps_two_idle_links_to_each_group_and_needs_no_relay(controller):
    gateway = await start_gateway(controller)
    await asyncio.sleep(LINK_IDLE_DURATION)
    dial_count, endpoint = gateway.dial_count, gateway.peer.endpoint
    await asyncio.sleep(LINK_IDLE_DURATION)
    assert gateway.dial_count == dial_count
    for group_id in controller.get_group_ids():
        assert sum(endpoint.is_connected(n.info) for n in controller.get_voters(group_id)) == 2
    forwarded_count = endpoint.forwarded_count
    await check_service(controller, gateway)
    assert endpoint.forwarded_count == forwarded_count
    assert gateway.peer.get_status().role == "gateway" and not gateway.drive.has_replica


@pytest.mark.parametrize("drops_dials", [False, True])
def test_gateway_that_reaches_one_peer_follows_a_split_and_seldom_dials(drops_dials):
    async def run_steps(controller):
        seed = controller.get_voters(controller.get_group_ids()[0])[1]
        options = {"reachable_share": 0.0, "drops_dials": drops_dials, "seeds": [seed.address]}
        gateway = await start_gateway(controller, **options)
        await check_service(controller, gateway)
        await controller.complete_handoff("split", controller.get_group_ids()[1])
        await controller.exchange.wait_until(lambda: len(gateway.peer.gossip.range_map.routes) == 3)
        await check_service(controller, gateway)
        await asyncio.sleep(LINK_IDLE_DURATION)
        dial_count = gateway.dial_count
        await asyncio.sleep(LINK_IDLE_DURATION)
        assert gateway.dial_count - dial_count <= LINK_IDLE_DURATION / 15

    run_script(run_steps, (5, 10), uniform_fraction=1.0)


@define_script_test(8, 8, 8, uniform_fraction=1.0)
async def test_query_to_an_unreachable_group_takes_one_relay(controller):
    await asyncio.sleep(LINK_IDLE_DURATION)
    seed = controller.get_voters(controller.get_group_ids()[0])[1]
    gateway = await start_gateway(controller, reachable_share=0.0, seeds=[seed.address])
    counts = gateway.peer.endpoint.forwarded_count, seed.peer.endpoint.forwarded_count
    for _ in range(20):
        assert await controller.client.query(ORIGIN, 1000, node=gateway)
    assert gateway.peer.endpoint.forwarded_count - counts[0] >= 40
    assert seed.peer.endpoint.forwarded_count - counts[1] < 10  # Its own gossip.


@define_script_test(5, 5, uniform_fraction=1.0)
async def test_gateway_is_unready_and_answers_nothing_while_it_is_cut_off(controller):
    exchange, client = controller.exchange, controller.client
    seeds = [controller.get_voters(group_id)[1] for group_id in controller.get_group_ids()]
    addresses = [seed.address for seed in seeds]
    gateway = await start_gateway(controller, reachable_share=0.0, seeds=addresses)
    seeds[0].kill()
    await check_service(controller, gateway)
    exchange.fabric.add_partition(partition := Partition(frozenset([gateway.label])))
    await exchange.wait_until(lambda: not gateway.is_ready)
    assert gateway.peer.get_status().unready_reason.startswith("no peer is reachable")
    assert not await client.query(ORIGIN, 20, node=gateway)
    exchange.fabric.remove_partition(partition)
    seeds[0].start()
    await exchange.wait_until(lambda: gateway.is_ready)
    await gateway.process.run(gateway.peer.leave())
    exchange.gateways.remove(gateway)


@define_script_test(5)
async def test_second_gateway_of_a_name_exits(controller):
    exchange, first = controller.exchange, await start_gateway(controller)
    second = GatewayNode(exchange, first.name, first.host, seeds=first.seeds)
    second.label = "second"
    second.start()
    second.start = second.kill  # Its supervisor gives up.
    await exchange.wait_until(lambda: exchange.counters["fatal_exits"])
    assert first.is_ready and not second.is_running


@define_script_test(6)
async def test_gateway_refuses_a_directory_with_a_replica(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[1]
    await node.stop()
    gateway = GatewayNode(controller.exchange, node.name, node.host)
    gateway.drive = node.drive
    with pytest.raises(InvalidRequestError, match="has a copy of a range"):
        await gateway.start_without_supervisor()
    node.start()


@define_script_test(5, 5, uniform_fraction=1.0)
async def test_peer_that_fits_no_range_is_a_gateway_until_one_fits(controller):
    exchange = controller.exchange
    node = exchange.add_node()
    await exchange.wait_until(lambda: node.peer, 0.001)
    node.peer.runtime.available_memory = 0
    await exchange.wait_until(lambda: node.is_serving)
    await asyncio.sleep(LINK_IDLE_DURATION)
    assert node.peer.get_status().role == "gateway" and node.is_serving
    forwarded_count = node.peer.endpoint.forwarded_count
    await check_service(controller, node)
    assert node.peer.endpoint.forwarded_count == forwarded_count
    node.peer.runtime.available_memory = 1 << 30
    await exchange.wait_until(lambda: node.is_ready)
    await check_service(controller, node)


async def check_failover(controller, gateway, cut_names):
    """Cut `cut_names` off from the other members, but not from `gateway`."""
    exchange = controller.exchange
    partition = Partition(frozenset(cut_names), frozenset(exchange.nodes.keys() - cut_names))
    exchange.fabric.add_partition(partition)
    await asyncio.sleep(FAILOVER_DURATION)
    assert gateway.is_ready and not gateway.peer.find_leaderless_ids()
    assert await controller.client.query(ORIGIN, 1000, node=gateway)
    key = controller.get_key(controller.get_interval(controller.get_group_ids()[0]))
    await controller.update_key(key, gateway)
    exchange.fabric.remove_partition(partition)


def list_linked_names(gateway):
    return {peer.name for peer in gateway.peer.endpoint.get_connected_peers()}


@pytest.mark.parametrize("cut_index", [0, 1])
def test_gateway_uses_its_second_relay_once_the_first_is_cut_off(cut_index):
    """It reaches the relays only at its `--join` addresses, which they do not advertise."""

    async def run_steps(controller):
        relays = controller.get_voters(controller.get_group_ids()[0])[:2]
        aliases = {f"{relay.name}.test:443": relay.address for relay in relays}
        options = {"reachable_share": 0.0, "seeds": list(aliases), "aliases": aliases}
        gateway = await start_gateway(controller, **options)
        await asyncio.sleep(LINK_IDLE_DURATION)
        assert list_linked_names(gateway) == {relay.name for relay in relays}
        await check_failover(controller, gateway, {relays[cut_index].name})

    run_script(run_steps, (5,), uniform_fraction=1.0)


@define_script_test(5, uniform_fraction=1.0)
async def test_gateway_replaces_partners_that_are_cut_off_from_their_group(controller):
    gateway = await start_gateway(controller)
    await asyncio.sleep(LINK_IDLE_DURATION)
    [record] = gateway.peer.gossip.range_map.get_records()
    partner_names = set(gateway.peer.coordinator.topology.get_paths(record).partner_names)
    for peer in gateway.peer.endpoint.get_connected_peers():
        if peer.name not in partner_names:  # Gossip may keep the link to a seed in use.
            gateway.peer.endpoint.get_link(peer.name).fail("the test closes it")
    await check_failover(controller, gateway, partner_names)


@pytest.mark.parametrize("group_sizes", [(5,), (5, 5, 5)])
def test_gateway_reports_a_ring_without_any_leader(group_sizes):
    async def run_steps(controller):
        gateway, group_ids = await start_gateway(controller), controller.get_group_ids()
        killed = [node for group_id in group_ids for node in controller.get_voters(group_id)[:3]]
        for node in killed:
            node.kill()
        await asyncio.sleep(40)
        ranges = describe_ring(gateway.peer).ranges
        assert [(r.leaderless, r.under_replicated) for r in ranges] == [(True, True)] * len(ranges)
        assert "no range with a leader" in gateway.peer.get_status().unready_reason
        for node in killed:
            node.start()
        await asyncio.sleep(40)
        assert gateway.is_ready and not gateway.peer.find_leaderless_ids()

    run_script(run_steps, group_sizes)


@define_script_test(5, 5, 5)
async def test_gateway_stays_ready_while_one_range_has_no_leader(controller):
    gateway = await start_gateway(controller)
    for group_id in controller.get_group_ids():
        for node in (killed := controller.get_voters(group_id)[:3]):
            node.kill()
        await asyncio.sleep(40)
        assert gateway.is_ready and gateway.peer.find_leaderless_ids() == {group_id}
        for node in killed:
            node.start()
        await asyncio.sleep(40)
