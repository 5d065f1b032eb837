"""A restarted peer fetches landmarks as soon as it knows the ranges."""

import asyncio

import pytest

from tests.simulation.script import define_script_test
from topicring.model.read_policy import ReadPolicy

define_test = define_script_test(5, 5, region_count=4, dimensions=16, uniform_fraction=1.0)


async def restart_follower(controller):
    node = controller.get_voters(controller.get_group_ids()[0])[1]
    await asyncio.sleep(20)
    await node.stop()
    node.read_policy = ReadPolicy()
    node.start()
    await controller.exchange.wait_until(lambda: node.peer, 0.001)
    return node


@define_test
async def test_restarted_peer_predicts_a_second_after_it_is_ready(controller):
    node, history = await restart_follower(controller), controller.client.history
    await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
    await asyncio.sleep(1.0)  # A few round trips between regions.
    vector = history.get_vector(history.keys[0])
    answer = await node.process.run(node.peer.coordinator.query(vector, 20, 2.0))
    assert (len(answer.searched), answer.rounds) == (2, 1)


@pytest.mark.xfail(strict=True, reason="landmarks are not stored on disk")
@define_test
async def test_restarted_peer_predicts_as_soon_as_it_listens(controller):
    node = await restart_follower(controller)
    assert node.peer.coordinator._context.landmarks.is_predicting
