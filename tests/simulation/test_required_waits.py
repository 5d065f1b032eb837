"""Outages that remain, because ending them could give a wrong answer or lose a needed vote."""

import asyncio
import itertools
from unittest import mock

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.run import run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import Controller, define_script_test
from topicring.health.liveness import probe_members
from topicring.membership.unknown_slots import BACKGROUND_PROBE_INTERVAL
from topicring.protocol import steps


async def adopt_keys(controller):
    """Return the voters of both groups, and a key that the target has just adopted."""
    source_id, target_id = controller.get_group_ids()
    source, target = controller.get_voters(source_id), controller.get_voters(target_id)
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(steps.Adopt, "appended")
    return source, target, controller.get_key(handoff.interval)


@define_script_test(5, 5)
async def test_cut_off_source_still_answers_for_adopted_keys(controller):
    source, target, key = await adopt_keys(controller)
    client = controller.client
    with controller.partition_nodes(source, target):
        await asyncio.sleep(60.0)
        assert await controller.read_replica(key, source[1], source[0])
        assert not await client.send_write(client.create_update(key), node=target[0])


@mark_open_bug("the target cannot tell a dead source from one that is cut off")
@define_script_test(5, 5)
async def test_target_writes_adopted_keys_while_the_source_has_no_majority(controller):
    source, target, key = await adopt_keys(controller)
    for node in source[:3]:
        node.kill()
    await asyncio.sleep(60.0)
    client = controller.client
    assert await client.send_write(client.create_update(key), node=target[0]), "open bug"
    for node in source:
        node.start()


async def check_diskless_voter_stays(controller):
    exchange, (group_id, other_id) = controller.exchange, controller.get_group_ids()
    voters, others = controller.get_voters(group_id), controller.get_voters(other_id)
    node = exchange.create_node()
    with controller.partition_nodes(voters, others):
        with controller.partition_nodes([node], others):
            voters[-1].kill()
            while node not in controller.get_voters(group_id):
                node.kill()
                node.start()  # With other seeds.
                await asyncio.sleep(30.0)
        node.kill()
        node.drive.wipe()
        with controller.partition_nodes([node], voters):
            while not node.is_ready:
                node.kill()
                node.start()
                await asyncio.sleep(30.0)
            for _ in range(2):  # A restart changes nothing.
                await asyncio.wait([asyncio.create_task(node.leave())], timeout=30.0)
                assert node.is_running
                node.kill()
                node.start()
                await asyncio.sleep(10.0)
    voters[-1].start()
    await asyncio.sleep(30.0)
    async with asyncio.timeout(90.0):
        await node.leave()
    assert not node.is_running


@define_script_test(5, 5)
async def test_diskless_voter_that_is_cut_off_from_its_group_does_not_leave(controller):
    await check_diskless_voter_stays(controller)


@define_script_test(5, 5)
async def test_diskless_voter_that_rejoins_before_the_partition_is_reported_stays(controller):
    with mock.patch("topicring.health.liveness.LEADERLESS_AFTER", 3600.0):
        await check_diskless_voter_stays(controller)


async def start_new_peer(controller, node, leader):
    """Start `node`, and wait until it is a member of the group of `leader`."""
    record = leader.replica.build_record()
    with mock.patch("topicring.membership.joiner.choose_group", return_value=record):
        node.start()
        await controller.exchange.wait_until(lambda: node.is_ready, 0.01)


async def leave_after_joining_in_partition(controller, is_restarted):
    """Return whether the `leave` was refused."""
    voters, *groups = map(controller.get_voters, controller.get_group_ids())
    others = list(itertools.chain(*groups))
    await asyncio.sleep(5.0)  # The leaders publish their row counts.
    node = controller.exchange.create_node()
    with controller.partition_nodes(voters, [*others, node]):
        await start_new_peer(controller, node, others[0])
        if is_restarted:
            node.kill()
            await start_new_peer(controller, node, others[0])
        await asyncio.wait_for(node.leave(), 30.0)
    return node.is_running


@define_script_test(5, 5)
async def test_new_peer_stays_while_its_first_probes_are_in_progress(controller):
    assert await leave_after_joining_in_partition(controller, is_restarted=False)


@define_script_test(5, 5)
async def test_new_peer_stays_although_it_restarts_during_its_first_probes(controller):
    assert await leave_after_joining_in_partition(controller, is_restarted=True)


@mark_open_bug("5.22: a new peer cannot tell a dead group from one in which it was a voter")
@define_script_test(5, 5)
async def test_new_peer_leaves_while_another_range_is_down(controller):
    voters, others = map(controller.get_voters, controller.get_group_ids())
    for voter in voters:
        voter.kill()
    await asyncio.sleep(30.0)  # Until the group is reported.
    node = controller.exchange.create_node()
    await start_new_peer(controller, node, others[0])
    await asyncio.wait_for(node.leave(), 30.0)
    assert not node.is_running, "open bug"
    for voter in voters:
        voter.start()


@define_script_test(5, 5)
async def test_new_peer_leaves_if_it_has_reached_the_group_that_is_cut_off(controller):
    voters, others = map(controller.get_voters, controller.get_group_ids())
    await asyncio.sleep(5.0)  # The leaders publish their row counts.
    node = controller.exchange.create_node()
    await start_new_peer(controller, node, others[0])
    await asyncio.sleep(1.0)
    with controller.partition_nodes(voters, [*others, node]):
        await asyncio.sleep(30.0)  # Until the group is reported.
        await asyncio.wait_for(node.leave(), 30.0)
        assert not node.is_running


@define_script_test(*[5] * 11)
async def test_new_peer_probes_one_unlinked_group_in_each_pass(controller):
    unlinked_ids = []

    def record_probe(endpoint, peers, group_id):
        if not all(map(endpoint.is_connected, peers)):
            unlinked_ids.append(group_id)
        return probe_members(endpoint, peers, group_id)

    with mock.patch("topicring.membership.unknown_slots.probe_members", record_probe):
        node = controller.exchange.add_node()
        await controller.exchange.wait_until(lambda: node.is_ready)
        await asyncio.sleep(BACKGROUND_PROBE_INTERVAL / 2)
    assert len(unlinked_ids) == 1
    await asyncio.wait_for(node.leave(), 30.0)
    assert not node.is_running


@define_script_test(*[5] * 11)
async def test_range_that_fails_after_the_background_probes_does_not_block_a_leave(controller):
    voters, *groups = map(controller.get_voters, controller.get_group_ids())
    node = controller.exchange.create_node()
    await start_new_peer(controller, node, groups[4][0])
    await asyncio.sleep(3 * BACKGROUND_PROBE_INTERVAL)
    with controller.partition_nodes(voters, [*itertools.chain(*groups), node]):
        node.kill()
        await start_new_peer(controller, node, groups[4][0])
        await asyncio.wait_for(node.leave(), 30.0)
        assert not node.is_running


@define_script_test(*[5] * 11)
async def test_new_peer_of_a_large_ring_stays_before_the_partition_is_reported(controller):
    assert await leave_after_joining_in_partition(controller, is_restarted=False)


def test_new_peer_of_an_empty_ring_stays_before_the_partition_is_reported():
    async def run_phases(exchange):
        controller = Controller(exchange)
        with controller.install_hooks():
            await exchange.restore_ring((5, 5))
            assert await leave_after_joining_in_partition(controller, is_restarted=False)

    run_scenario(build_plain_scenario(peer_count=10), None, run_phases)
