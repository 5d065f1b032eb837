"""A restarted peer fetches landmarks as soon as it knows the ranges."""

import asyncio

import pytest

from tests.simulation.script import run_script
from topicring.model.read_policy import ReadPolicy


def measure_first_query(is_delayed):
    """Return its numbers of ranges and of rounds."""
    answers = []

    async def restart_and_query(controller):
        own_id, _ = controller.get_group_ids()
        node, history = controller.get_voters(own_id)[1], controller.client.history
        await asyncio.sleep(20)
        await node.stop()
        node.read_policy = ReadPolicy()
        node.start()
        await controller.exchange.wait_until(lambda: node.peer, 0.001)
        if is_delayed:
            await controller.exchange.wait_until(lambda: node.is_ready, 0.01)
            await asyncio.sleep(1.0)  # A few round trips between regions.
        vector = history.get_vector(history.keys[0])
        answers.append(await node.process.run(node.peer.coordinator.query(vector, 20, 5.0)))

    run_script(restart_and_query, (5, 5), region_count=4, dimensions=16, uniform_fraction=1.0)
    return len(answers[0].searched), answers[0].rounds


def test_restarted_peer_predicts_a_second_after_it_is_ready():
    assert measure_first_query(is_delayed=True) == (2, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="landmarks are not stored on disk")
def test_restarted_peer_predicts_as_soon_as_it_listens():
    assert measure_first_query(is_delayed=False) == (2, 1)
