import gc
import weakref
from unittest import mock

from tests.simulation.script import define_script_test
from topicring.balancing import placement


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
    with controller.partition_nodes([node], exchange.nodes.values()):
        await exchange.wait_until(lambda: node not in exchange.get_group_nodes(group_id))
    await exchange.wait_until(lambda: node.is_ready and node.stored_identity != identity)
    assert node.stored_identity.group_id == group_id
    assert node.peer.get_closed_replica_count() > closed_count
