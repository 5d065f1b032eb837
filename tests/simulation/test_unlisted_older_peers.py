"""A peer of the previous release that fits no range is in no range record."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.simulation.gateways import add_gateway
from topicring.gossip.gossip import MEMBER_ROUND_INTERVAL
from topicring.gossip.roster import GATEWAY_TIMEOUT
from topicring.server.views import describe_ring
from topicring.transport.frames import PROTOCOL_VERSION


async def add_groupless_peer(harness, version):
    node = harness.exchange.create_node()
    node.version = version
    node.start()
    await harness.wait_until(lambda: node.peer, poll_interval=0.001)
    node.peer.runtime.available_memory = 0
    await asyncio.sleep(120)  # Idle links close meanwhile.
    assert "no range fits" in node.peer.membership.get_capacity_warning()
    return node


@pytest.mark.parametrize("group_count", [1, 3])
def test_linked_peers_name_an_older_peer_without_a_group(harness, group_count):
    @harness.run_test
    async def run_steps():
        members = [node for group in await harness.start_groups(group_count) for node in group]
        old = await add_groupless_peer(harness, PROTOCOL_VERSION - 1)
        linked = [node for node in members if node.peer.endpoint.get_link(old.name)]
        assert linked
        for ring in (describe_ring(node.peer) for node in linked):
            assert ring.outdated_peers == [old.name]
            assert ring.protocol_versions == {
                str(old.version): 1,
                str(PROTOCOL_VERSION): len(members),
            }

        await old.stop()
        await asyncio.sleep(GATEWAY_TIMEOUT + 1.25 * MEMBER_ROUND_INTERVAL + 1)
        assert not any(describe_ring(node.peer).outdated_peers for node in members)


@pytest.mark.parametrize("version", [PROTOCOL_VERSION, PROTOCOL_VERSION + 1])
def test_an_upgraded_peer_without_a_group_changes_no_count(harness, version):
    @harness.run_test
    async def run_steps():
        [members] = await harness.start_groups(1)
        await add_groupless_peer(harness, version)
        for ring in (describe_ring(node.peer) for node in members):
            assert ring.protocol_versions == {str(PROTOCOL_VERSION): len(members)}
            assert not ring.outdated_peers


def test_every_peer_names_an_older_peer_without_a_group(harness):
    @harness.run_test
    async def run_steps():
        members = [node for group in await harness.start_groups(3) for node in group]
        old = await add_groupless_peer(harness, PROTOCOL_VERSION - 1)
        names = [
            node.name for node in members if old.name in describe_ring(node.peer).outdated_peers
        ]
        assert names == [node.name for node in members]


def test_every_peer_names_an_older_gateway_until_it_is_upgraded(harness):
    @harness.run_test
    async def run_steps():
        members = [node for group in await harness.start_groups(3) for node in group]
        gateway = add_gateway(harness.exchange, reachable_share=0.0)
        for version, expected_names in (
            (PROTOCOL_VERSION - 1, [gateway.name]),
            (PROTOCOL_VERSION, []),
        ):
            gateway.kill()
            gateway.version = version
            gateway.start()
            await asyncio.sleep(20)
            for node in members:
                assert describe_ring(node.peer).outdated_peers == expected_names


def test_ring_names_the_members_of_an_unsupported_release(harness):
    """A peer of the previous release still links to them, and so keeps them in its group."""

    @harness.run_test
    async def run_steps():
        [[node, *_]] = await harness.start_groups(1)
        assert not describe_ring(node.peer).unsupported_peers
        [route] = node.peer.gossip.range_map.routes
        first, *others = route.record.members
        unsupported = replace(first, peer=replace(first.peer, version=PROTOCOL_VERSION - 2))
        record = replace(route.record, members=(unsupported, *others), term=route.record.term + 1)
        node.peer.gossip.range_map.merge_record(record)
        assert describe_ring(node.peer).unsupported_peers == [first.peer.name]
