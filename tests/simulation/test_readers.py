"""The readers and standby members of 3 groups of 12, under traffic."""

import asyncio
import contextlib
from unittest import mock

from tests.simulation.load.ring import Layout, restore_balanced_ring
from tests.simulation.load.traffic import Traffic
from tests.support.simulation.run import run_scenario
from topicring.model.ring import VOTER_COUNT
from topicring.transport.pool import IDLE_TIMEOUT, SWEEP_INTERVAL


class LargeGroupLayout(Layout):
    group_size = 12


LAYOUT = LargeGroupLayout(region_count=1, group_count=3, hosts_per_region=6, rows_per_range=200)
STANDBY_COUNT = LAYOUT.group_size - VOTER_COUNT
READER_SEARCH_RATE = 10.0  # Lower than a peer's, so that a crowd takes few simulated queries.


def run_with_standby_members(test):
    async def run_script(exchange):
        await restore_balanced_ring(exchange, LAYOUT)
        await asyncio.sleep(IDLE_TIMEOUT + 3 * SWEEP_INTERVAL)
        assert [len(r.load.standby_ids) for r in list_records(exchange)] == [STANDBY_COUNT] * 3
        await test(exchange)

    def run_test():
        with (
            mock.patch("topicring.gossip.gossip.SEED_PROBABILITY", 0.0),
            mock.patch("topicring.balancing.readers.READER_SEARCH_RATE", READER_SEARCH_RATE),
        ):
            run_scenario(LAYOUT.build_scenario(0), None, run_script)

    return run_test


def list_records(exchange):
    return next(n for n in exchange.nodes.values() if n.peer).peer.gossip.range_map.get_records()


def list_standby_nodes(exchange, record):
    return [exchange.nodes[m.peer.name] for m in record.members if m.id in record.load.standby_ids]


def list_links(exchange):
    endpoints = [node.peer.endpoint for node in exchange.nodes.values()]
    return {e.get_link(peer.name) for e in endpoints for peer in e.get_connected_peers()}


def count_searches(node):
    return node.peer.get_status().search_count


@contextlib.asynccontextmanager
async def send_traffic(exchange, load_factor, killed_nodes=()):
    """Fail if any query is missed. No client enters at the hosts of `killed_nodes`."""
    traffic = Traffic(exchange)
    traffic.load_factor, traffic.excluded_hosts = load_factor, {n.host for n in killed_nodes}
    traffic.start()
    yield traffic
    traffic.stop()
    await asyncio.sleep(3)
    assert traffic.queries and [query for query in traffic.queries if query.miss] == []


@run_with_standby_members
async def test_crowd_gets_every_member_without_a_handshake_and_releases_them(exchange):
    links, records = list_links(exchange), list_records(exchange)
    nodes = [node for record in records for node in list_standby_nodes(exchange, record)]
    assert sum(not node.replica.log.is_standby for node in nodes) == len(records)
    async with send_traffic(exchange, load_factor=0.5) as traffic:
        await asyncio.sleep(15)
        assert not any(map(count_searches, nodes))
        traffic.load_factor = 10
        await asyncio.sleep(12)
        assert not any(record.load.standby_ids for record in list_records(exchange))
        assert all(map(count_searches, nodes))
    await asyncio.sleep(90)
    assert [r.load.standby_ids for r in list_records(exchange)] == [
        record.load.standby_ids for record in records
    ]
    assert list_links(exchange) == links


@run_with_standby_members
async def test_killed_leader_and_reader_are_replaced_without_a_miss(exchange):
    record = list_records(exchange)[0]
    voters = [exchange.nodes[member.peer.name] for member in record.members if member.is_voter]
    voters.sort(key=lambda node: not node.is_leader)
    nodes = voters[:2]
    standby_nodes = list_standby_nodes(exchange, record)
    async with send_traffic(exchange, 0.5, nodes):
        await asyncio.sleep(3)
        # A query that an unapplied write could change would wait for the election.
        logs = [node.peer.membership.replica.log for node in voters]
        while any(log.applied_index < logs[0].last_index for log in logs):
            await asyncio.sleep(0.01)
        for node in nodes:
            node.kill()
        await asyncio.sleep(8)
        assert len(list_records(exchange)[0].load.standby_ids) <= STANDBY_COUNT - 2
        await asyncio.sleep(20)
    record = list_records(exchange)[0]
    assert all(m.is_voter != (m.id in record.load.standby_ids) for m in record.members)
    assert set(record.load.substitute_ids) == {m.id for m in record.members if m.is_voter}
    assert sum(not count_searches(node) for node in standby_nodes) >= STANDBY_COUNT - 4
    for node in exchange.nodes.values():
        if node.peer and node.peer.gossip.local_group_id != record.group_id:
            partners = node.peer.coordinator.topology.get_paths(record).linked[:2]
            assert all(m.is_voter and node.peer.endpoint.is_connected(m.peer) for m in partners)
    for node in nodes:
        node.start()


def test_nobody_is_standby_while_another_group_has_the_previous_release():
    async def run_script(exchange):
        exchange.older_names = {"p0"}
        await restore_balanced_ring(exchange, LAYOUT)
        await asyncio.sleep(60)
        assert not any(r.load.standby_ids or r.load.substitute_ids for r in list_records(exchange))

    run_scenario(LAYOUT.build_scenario(0), None, run_script)
