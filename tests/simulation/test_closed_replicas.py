import asyncio
import gc
import weakref
from unittest import mock

import pytest

from tests.support.simulation.script import define_script_test, run_script
from topicring.balancing import placement
from topicring.curve.interval import KEY_SPACE
from topicring.fencing.fence import Fence


@define_script_test(10)
async def test_founder_frees_its_old_copy_before_it_opens_the_new_one(controller):
    node, observations = controller.exchange.nodes["p9"], []
    table = weakref.ref(node.replica.state.table)

    async def release_memory():
        gc.collect()
        observations.append((node.replica, table()))

    node.peer.membership.release_memory = release_memory
    await controller.complete_handoff("split", *controller.get_group_ids())
    assert observations == [(None, None)]


@mock.patch.object(placement, "REMOVE_AFTER", placement.ABSENT_AFTER)
@define_script_test(6)
async def test_rejoin_of_the_same_group_triggers_a_collection(controller):
    exchange, [group_id] = controller.exchange, controller.get_group_ids()
    node = controller.get_voters(group_id)[-1]
    identity, closed_count = node.stored_identity, node.peer.get_closed_replica_count()
    table = weakref.ref(node.replica.state.table)
    with controller.partition_nodes([node], exchange.nodes.values()):
        await exchange.wait_until(lambda: node not in exchange.get_group_nodes(group_id))
    await exchange.wait_until(lambda: node.is_ready and node.stored_identity != identity)
    assert node.stored_identity.group_id == group_id
    assert node.peer.get_closed_replica_count() > closed_count
    gc.collect()
    assert table() is None


@pytest.mark.parametrize("iteration_count", range(8))
def test_copy_survives_a_fence_that_is_lifted_while_the_replica_closes(iteration_count):
    async def lift_fence(controller):
        exchange, [group_id] = controller.exchange, controller.get_group_ids()
        node = controller.get_voters(group_id)[-1]
        identity, fences = node.stored_identity, node.peer.membership.fences

        async def receive_fences():
            fences.add_fences([Fence(1_000_000, (KEY_SPACE,), (group_id,), (), (), 0)])
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            fences.add_fences([Fence(1_500_000, (), (), (group_id,), (), 0)])

        with controller.partition_nodes([node], exchange.nodes.values()):
            node.process.spawn(receive_fences())
            await asyncio.sleep(1.0)
            assert node.stored_identity == identity
        await exchange.wait_until(lambda: node.is_ready)

    run_script(lift_fence, (5,))
