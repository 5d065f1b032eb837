from tests.simulation.script import define_script_test
from topicring.model.read_policy import ReadPolicy


@define_script_test(5, 5)
async def test_quorum_read_needs_the_leader_despite_a_lease(controller):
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
