"""A restarted peer fetches landmarks as soon as it knows the ranges."""

import asyncio

from tests.simulation.script import define_script_test
from topicring.model.read_policy import ReadPolicy


@define_script_test(5, 5, region_count=4, dimensions=16, uniform_fraction=1.0)
async def test_restarted_peer_predicts_the_radius_of_its_first_query(controller):
    own_id, _ = controller.get_group_ids()
    node, history = controller.get_voters(own_id)[1], controller.client.history
    await asyncio.sleep(20)
    await node.stop()
    node.read_policy = ReadPolicy()
    node.start()
    await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
    await asyncio.sleep(1.0)  # A few round trips between regions.
    vector = history.get_vector(history.keys[0])
    answer = await node.process.run(node.peer.coordinator.query(vector, 20, 2.0))
    assert (len(answer.searched), answer.rounds) == (2, 1)
