"""The links of a settled ring of 4 groups in 2 regions."""

import asyncio
import functools
from unittest import mock

from tests.simulation.load.ring import Layout, restore_balanced_ring
from tests.simulation.load.traffic import Traffic
from tests.support.simulation.network import Partition
from tests.support.simulation.run import run_scenario
from topicring.gossip.gossip import SEED_PROBABILITY
from topicring.protocol.replica_messages import GET_LANDMARKS
from topicring.transport.pool import IDLE_TIMEOUT, SWEEP_INTERVAL

LAYOUT = Layout(region_count=2, group_count=4, hosts_per_region=8, rows_per_range=200)


def run_on_stable_ring(test, seed_probability=0.0):
    """With a positive `seed_probability`, a leader sometimes has a link to a seed as well."""

    async def run_script(exchange):
        await restore_balanced_ring(exchange, LAYOUT)
        await asyncio.sleep(IDLE_TIMEOUT + 3 * SWEEP_INTERVAL)
        await test(exchange)

    def run_test():
        with mock.patch("topicring.gossip.gossip.SEED_PROBABILITY", seed_probability):
            run_scenario(LAYOUT.build_scenario(0), None, run_script)

    return run_test


def get_partners(node):
    """Return this node's partners in each other group, by record."""
    peer = node.peer
    return {
        record: [member.peer for member in peer.coordinator.topology.get_paths(record).linked]
        for record in peer.gossip.range_map.get_records()
        if record.group_id != peer.gossip.local_group_id
    }


def list_links(exchange):
    return {
        (name, peer.name)
        for name, node in exchange.nodes.items()
        if node.peer
        for peer in node.peer.endpoint.get_connected_peers()
    }


def check_links(exchange):
    """Each peer has two partners on different hosts of its region in every group."""
    for node in exchange.nodes.values():
        for partners in get_partners(node).values():
            assert len({peer.host for peer in partners}) >= 2
            assert all(peer.region == node.info.region for peer in partners)
            assert all(map(node.peer.endpoint.is_connected, partners))


@run_on_stable_ring
async def test_requests_and_an_election_open_no_link(exchange):
    check_links(exchange)
    for node in exchange.nodes.values():
        names = {peer.name for partners in get_partners(node).values() for peer in partners}
        names.update(member.peer.name for member in node.peer.gossip.local_members)
        names.update(  # A substitute is the partner of more peers than are its own partners.
            other.name
            for other in exchange.nodes.values()
            if any(node.info in partners for partners in get_partners(other).values())
        )
        assert names.issuperset(peer.name for peer in node.peer.endpoint.get_connected_peers())
    new_links, _ = await run_requests_and_election(exchange)
    assert not new_links


@functools.partial(run_on_stable_ring, seed_probability=SEED_PROBABILITY)
async def test_only_leaders_open_links_when_they_gossip_with_seeds(exchange):
    check_links(exchange)
    new_links, leader_names = await run_requests_and_election(exchange)
    assert all(leader_names.intersection(link) for link in new_links)
    assert len(new_links) <= 4  # One round dials a seed and a contact. Each link is listed twice.


async def run_requests_and_election(exchange):
    """Return the new links, and the names of the old and new leaders."""
    links, traffic = list_links(exchange), Traffic(exchange)
    traffic.start()
    await asyncio.sleep(5)
    leader = next(node for node in exchange.nodes.values() if node.is_leader)
    await leader.process.run(
        leader.peer.membership.current.leader.reconfigurator.transfer_leadership()
    )
    await asyncio.sleep(5)
    traffic.stop()
    await asyncio.sleep(2)
    assert not leader.is_leader
    assert traffic.writes and not any(request.miss for request in traffic.queries + traffic.writes)
    leader_names = {node.name for node in exchange.nodes.values() if node.is_leader}
    return list_links(exchange) - links, leader_names | {leader.name}


@run_on_stable_ring
async def test_requests_to_a_range_without_a_quorum_open_few_links(exchange):
    links, traffic = list_links(exchange), Traffic(exchange)
    record = next(iter(get_partners(next(iter(exchange.nodes.values())))))
    voters = [exchange.nodes[member.peer.name] for member in record.members if member.is_voter]
    for node in voters[:3]:
        node.kill()
    traffic.start()
    await asyncio.sleep(10)
    traffic.stop()
    assert any(query.miss for query in traffic.queries) and any(
        write.miss for write in traffic.writes
    )
    # Each link is listed twice. Dialing the group's other members would take 5 for each peer.
    assert len(list_links(exchange) - links) // 2 <= 2 * len(exchange.nodes)


@run_on_stable_ring
async def test_peer_that_is_cut_off_from_a_group_reaches_it_through_a_sibling(exchange):
    node = next(iter(exchange.nodes.values()))
    record = next(iter(get_partners(node)))
    # Its own partners, and those members that have it as their substitute.
    partners = [m.peer for m in record.members if node.peer.endpoint.is_connected(m.peer)]
    assert partners
    names = frozenset(member.peer.name for member in record.members)
    partition = Partition(frozenset({node.name}), names)
    exchange.fabric.add_partition(partition)

    async def call_members():
        endpoint = node.peer.endpoint
        calls = (endpoint.call(peer, GET_LANDMARKS, record.group_id, 1.0) for peer in partners)
        await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(10)  # The silent links close.
        for member in record.members:
            reply = await endpoint.call(member.peer, GET_LANDMARKS, record.group_id, 2.0)
            assert reply.group_id == record.group_id

    await node.process.run(call_members())
    assert not any(map(node.peer.endpoint.is_connected, partners))
    exchange.fabric.remove_partition(partition)
    await asyncio.sleep(30)
    check_links(exchange)
