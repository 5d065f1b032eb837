import asyncio

from tests.support.simulation.script import define_script_test
from topicring.model.read_policy import ReadPolicy


@define_script_test(5, 5)
async def test_quorum_read_needs_a_voter_majority_despite_a_lease(controller):
    own_id, other_id = controller.get_group_ids()
    voters, caller = controller.get_voters(own_id), controller.get_voters(other_id)[0]
    key, reader = controller.get_key(controller.get_interval(own_id)), voters[1]
    await reader.stop()
    reader.read_policy = ReadPolicy(uses_quorum_reads=True)
    reader.start()
    await controller.exchange.wait_until(lambda: reader.is_ready)
    await controller.open_link(caller, reader)
    assert await controller.read_replica(key, caller, reader)
    with controller.partition_nodes([reader], voters):
        assert reader.replica.log.has_lease()
        assert not await controller.read_replica(key, caller, reader)


@define_script_test(6, institution_count=1)
async def test_quorum_reads_need_no_leader_and_survive_the_loss_of_the_fastest_voters(controller):
    [group_id] = controller.get_group_ids()
    nodes = list(controller.exchange.nodes.values())
    key, voters = (
        controller.get_key(controller.get_interval(group_id)),
        controller.get_voters(group_id),
    )
    assert all(node.is_ready and not node.replica.log.has_lease() for node in nodes)
    for node in nodes:
        assert await controller.read_replica(key, node, node)
    survivors = [node for node in nodes if node not in voters[:2]]
    with controller.partition_nodes(voters[:2], nodes):
        for node in survivors:
            assert await controller.read_replica(key, node, node, timeout=0.2)
        assert not any(node.is_leader for node in survivors)


@define_script_test(5, institution_count=1)
async def test_quorum_read_includes_a_write_that_arrives_during_its_poll(controller):
    [group_id] = controller.get_group_ids()
    leader, reader, *_ = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    with controller.partition_nodes([reader], [leader]):
        await controller.update_key(key, leader)
        read = asyncio.create_task(controller.read_replica(key, reader, reader, timeout=2.0))
        await asyncio.sleep(0.1)
        assert not read.done()
    assert await read
