"""A peer stops answering in the event in which it learns that its ring has been replaced."""

import asyncio

import pytest

from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from topicring.curve.interval import KEY_SPACE
from topicring.model.errors import TopicringError
from topicring.protocol.replica_messages import SCAN, ScanReply, ScanRequest


async def can_read_own_replica(node):
    endpoint, request = node.peer.endpoint, ScanRequest(KEY_SPACE, 1, None, None, 0.2)
    try:
        return isinstance(await endpoint.call(node.info, SCAN, request, 0.2), ScanReply)
    except TopicringError:
        return False


async def learn_of_replacement(node):
    assert await can_read_own_replica(node)
    node.peer.endpoint.add_replaced_ring_ids([node.peer.endpoint.ring_id])
    for _ in range(40):
        assert not await can_read_own_replica(node)
        await asyncio.sleep(0.2)


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("peers_per_host", [1, 5])
def test_member_of_a_replaced_ring_uses_no_remaining_lease(is_leader, peers_per_host):
    async def replace_ring(exchange):
        await exchange.bootstrap_ring(5)
        await asyncio.sleep(5)
        node = next(node for node in exchange.nodes.values() if node.is_leader == is_leader)
        await node.process.run(learn_of_replacement(node))

    run_scenario(build_plain_scenario(peers_per_host=peers_per_host), script=replace_ring)
