"""Reads between the death of a leader and the first commit of its successor."""

import asyncio

import pytest

from tests.support.simulation.script import define_script_test, run_script
from topicring.protocol.commands import Write

# Shorter than any election, which begins 1.2 s after a heartbeat at the earliest.
SHORT_TIMEOUT = 0.6
FAILOVER_TIMEOUT = 5.0
WARM_UP_DURATION = 10.0


async def restart_node(controller, node):
    node.kill()
    node.start()
    await controller.exchange.wait_until(lambda: node.peer, poll_interval=0.001)


@pytest.mark.parametrize("caller_kind", ["same host", "new link"])
def test_lease_holder_answers_without_a_leader(caller_kind):
    async def read_without_leader(controller):
        own_id, other_id = controller.get_group_ids()
        await asyncio.sleep(WARM_UP_DURATION)
        leader, voter, reader, *_ = controller.get_voters(own_id)
        caller = reader
        if caller_kind == "new link":
            caller = controller.get_voters(other_id)[1]
            await restart_node(controller, caller)
            # `read_replica` has no failover, and a killed peer could be the relay to `reader`.
            await caller.process.run(caller.peer.endpoint.open_link(reader.address, SHORT_TIMEOUT))
        leader.kill()
        voter.kill()
        key = controller.get_key(controller.get_interval(own_id))
        assert await controller.read_replica(key, caller, reader, SHORT_TIMEOUT)
        leader.start()
        voter.start()

    run_script(read_without_leader, [5, 5])


@define_script_test(5, 5)
async def test_restarted_coordinator_reads_a_range_without_a_leader(controller):
    own_id, other_id = controller.get_group_ids()
    await asyncio.sleep(WARM_UP_DURATION)
    leader, voter, *_ = controller.get_voters(own_id)
    caller = controller.get_voters(other_id)[1]
    await restart_node(controller, caller)
    leader.kill()
    voter.kill()
    vector = controller.client.history.get_vector(
        controller.get_key(controller.get_interval(own_id))
    )
    assert await controller.client.query(vector, 1, SHORT_TIMEOUT, caller)
    leader.start()
    voter.start()


async def assert_read_refused_after_clock_stop(controller, key, leader, reader):
    with controller.partition_nodes([reader], [leader]):
        reader.host.pause(stop_clock=True)
        await controller.update_key(key, leader)
        reader.host.resume()
        assert not await controller.read_replica(key, reader, reader, SHORT_TIMEOUT)
        assert reader.replica.log.has_lease()


@define_script_test(5)
async def test_logs_of_the_voters_reveal_that_a_lease_has_expired(controller):
    [group_id] = controller.get_group_ids()
    await asyncio.sleep(WARM_UP_DURATION)
    leader, reader, *_ = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    await assert_read_refused_after_clock_stop(controller, key, leader, reader)


@define_script_test(5)
async def test_reader_refuses_if_its_clock_stopped_after_that_of_a_voter(controller):
    [group_id] = controller.get_group_ids()
    await asyncio.sleep(WARM_UP_DURATION)
    leader, reader, voter, *_ = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    voter.host.pause(stop_clock=True)
    await asyncio.sleep(5.0)
    voter.host.resume()
    await asyncio.sleep(2.0)
    await assert_read_refused_after_clock_stop(controller, key, leader, reader)


@define_script_test(5)
async def test_only_reads_of_a_write_in_doubt_wait_for_the_next_leader(controller):
    [group_id] = controller.get_group_ids()
    await asyncio.sleep(WARM_UP_DURATION)
    leader, *followers = controller.get_voters(group_id)
    key, other_key = controller.client.history.keys[:2]
    write = asyncio.create_task(controller.update_key(key, leader))
    await asyncio.gather(*(controller.wait_for_step(Write, "appended", n) for n in followers))
    with controller.partition_nodes([leader], followers, blocks_inbound=False):
        await write
        leader.kill()
        assert await controller.read_replica(other_key, *followers[:2], SHORT_TIMEOUT)
        assert not await controller.read_replica(key, *followers[:2], SHORT_TIMEOUT)
        assert await controller.read_replica(key, *followers[:2], FAILOVER_TIMEOUT - SHORT_TIMEOUT)
    leader.start()
