import gc
import weakref

from tests.simulation.script import define_script_test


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
