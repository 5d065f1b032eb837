"""Reads and writes while the clocks of several hosts stop together, or are wrong."""

import asyncio
import contextlib
from unittest import mock

import pytest

from tests.support.simulation.script import define_script_test, run_script
from topicring.curve.interval import KEY_SPACE, Interval, increment_key
from topicring.model.errors import TopicringError
from topicring.protocol.replica_messages import ScanReply, ScanRequest
from topicring.replica.reads.freshness import read_fresh


async def look_up_key(controller, key, node, timeout=0.5):
    """Read `key` through the coordinator of `node`. Check any answer, and return if any."""
    history = controller.client.history
    tick = history.take_tick()
    with contextlib.suppress(TopicringError):
        rows = await node.process.run(node.peer.coordinator.get_descriptor(key, timeout))
        history.check_listing(Interval(key, increment_key(key)), rows, tick)
        return True
    return False


async def update_during_clock_stop(controller, key, stopped, running, stops_wall_clocks):
    for node in stopped:
        node.host.pause(stop_clock=True, stop_wall_clock=stops_wall_clocks)
    await controller.exchange.wait_until(lambda: any(node.is_leader for node in running))
    await controller.update_key(key, running[0])
    for node in stopped:
        node.host.resume()


async def read_after_clock_stop(controller, group_id, stopped, stops_wall_clocks):
    """Miss a write on the `stopped` nodes, and read from them before they hear of it."""
    voters = controller.get_voters(group_id)
    running = [voter for voter in voters if voter not in stopped]
    replicas = [node for node in stopped if node in voters]
    key = controller.get_key(controller.get_interval(group_id))
    nodes = controller.exchange.nodes.values()
    await asyncio.gather(*(controller.open_link(a, b) for a in nodes for b in stopped if a != b))
    with controller.partition_nodes(stopped, running):
        await update_during_clock_stop(controller, key, stopped, running, stops_wall_clocks)
        assert all(node.replica.log.has_lease() for node in replicas)
        await asyncio.gather(
            *(look_up_key(controller, key, node) for node in nodes),
            *(controller.read_replica(key, a, b) for a in stopped for b in replicas),
        )
    for node in stopped:
        await controller.exchange.wait_until(lambda node=node: node.is_ready)
        assert await look_up_key(controller, key, node, timeout=5.0)


@pytest.mark.parametrize("stops_wall_clocks", [False, True])
def test_leader_and_follower_whose_clocks_stopped_give_no_stale_answer(stops_wall_clocks):
    async def stop_two_voters(controller):
        group_id, _ = controller.get_group_ids()
        stopped = controller.get_voters(group_id)[:2]
        await read_after_clock_stop(controller, group_id, stopped, stops_wall_clocks)

    run_script(stop_two_voters, [5, 5])


@define_script_test(5, 5, 5, institution_count=5)
async def test_stopped_hosts_of_one_institution_count_as_one_clock(controller):
    group_id, *_ = controller.get_group_ids()
    institution = controller.get_voters(group_id)[1].institution
    stopped = [n for n in controller.exchange.nodes.values() if n.institution == institution]
    assert len(stopped) == 3
    await read_after_clock_stop(controller, group_id, stopped, stops_wall_clocks=True)


@define_script_test(5, institution_count=1)
async def test_any_number_of_clocks_may_stop_without_leases(controller):
    [group_id] = controller.get_group_ids()
    voters = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    with controller.partition_nodes(voters[:2], voters):
        for node in voters[:2]:
            node.host.pause(stop_clock=True, stop_wall_clock=True)
        await controller.exchange.wait_until(lambda: any(node.is_leader for node in voters[2:]))
        await controller.update_key(key, voters[2])
        for node in voters[:2]:
            node.host.resume()
        assert voters[0].is_leader and voters[1].is_ready
        assert not any(await asyncio.gather(*(look_up_key(controller, key, n) for n in voters[:2])))
    await asyncio.gather(*(n.host.stop_clock(8.0, stop_wall_clock=True) for n in voters[1:]))
    for node in voters:
        node.host.synchronize_wall_clock()
    assert await look_up_key(controller, key, voters[1], timeout=5.0)


@define_script_test(5)
async def test_batch_on_hosts_whose_clocks_stopped_is_refused(controller):
    [group_id], client = controller.get_group_ids(), controller.client
    voters, key = controller.get_voters(group_id), controller.get_key(KEY_SPACE)
    stopped, running = voters[:2], voters[2:]
    # A batch would wait for any pending write, and so not rely on the lease alone.
    await controller.exchange.wait_until(
        lambda: not any(node.replica.machine.pending for node in stopped)
    )
    with controller.partition_nodes(stopped, running):
        await update_during_clock_stop(controller, key, stopped, running, stops_wall_clocks=True)
        queries = [(client.history.get_vector(key), 1, {})] * 2
        assert await client.query_many(queries, 1.0, stopped[0]) == [None, None]
    for node in stopped:
        node.host.synchronize_wall_clock()


@define_script_test(5)
async def test_leased_read_that_waits_for_a_commit_carries_its_claim(controller):
    [group_id] = controller.get_group_ids()
    reader = controller.get_voters(group_id)[1]

    async def check_claim():
        expected_deadline = reader.replica.log.get_lease_deadline()
        attempt = mock.Mock(side_effect=[None, ScanReply(b"", b"")])
        request = ScanRequest(KEY_SPACE, 1, None, None, 1.0)
        reply = await read_fresh(reader.replica, request, attempt)
        assert reply.lease and reply.lease.deadline == expected_deadline

    await reader.process.run(check_claim())
