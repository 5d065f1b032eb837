"""Planned stops take turns, so that every group keeps 3 running voters."""

import asyncio
import random
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.scheduler import SimulationError
from tests.support.simulation.script import define_script_test, run_script
from topicring.membership.stop_grants import GRANT_DURATION
from topicring.model.api import STOP_WINDOW
from topicring.model.ring import COPY_COUNT


async def request_stop(node):
    return (await node.process.run(node.peer.request_stop())).reason is None


async def list_granted(nodes):
    results = await asyncio.gather(*map(request_stop, nodes))
    return [node for node, is_granted in zip(nodes, results, strict=True) if is_granted]


def get_voters(controller):
    return controller.get_voters(controller.get_group_ids()[0])


async def restart_all_nodes(controller, seed):
    """Each peer asks until it has a turn, and then stops at some time within it."""
    exchange, rng = controller.exchange, random.Random(seed)

    async def restart_node(node):
        while not await request_stop(node):
            await asyncio.sleep(2)
        await asyncio.sleep(rng.choice([0, rng.uniform(0, STOP_WINDOW)]))
        await node.stop()
        for group_id in controller.get_group_ids():
            running_count = sum(voter.is_running for voter in controller.get_voters(group_id))
            assert running_count >= COPY_COUNT, "too few voters run"
        await asyncio.sleep(rng.uniform(0, 60))
        node.start()

    async def change_leaders():
        while True:
            await asyncio.sleep(rng.uniform(1, 15))
            leader, *others = controller.get_voters(rng.choice(controller.get_group_ids()))
            if leader.is_leader:
                await leader.process.run(resign(leader, rng.choice(others)))

    async def resign(leader, successor):
        if leader.is_leader and successor.replica:
            leader.replica.log.resign([successor.replica.identity.member_id])

    task = asyncio.create_task(change_leaders())
    async with asyncio.timeout(1800):
        await asyncio.gather(*map(restart_node, list(exchange.nodes.values())))
    task.cancel()


@pytest.mark.parametrize(("seed", "group_sizes"), [(0, (5,)), (1, (8,)), (2, (5, 6))])
def test_all_peers_restart_at_once_while_leaders_change(seed, group_sizes):
    run_script(lambda controller: restart_all_nodes(controller, seed), group_sizes, seed=seed)


def test_checker_notices_grants_that_do_not_count():
    target = "topicring.membership.leadership.stop_granter.list_active_grants"
    with mock.patch(target, return_value=[]), pytest.raises(SimulationError, match="too few"):
        run_script(lambda controller: restart_all_nodes(controller, 0), (5,))


@define_script_test(5)
async def test_grants_survive_their_leader_and_end_by_expiry_or_restart(controller):
    await asyncio.sleep(5)
    leader, first, *others = get_voters(controller)
    assert await list_granted([leader, first]) == [leader, first]
    await leader.stop()
    await asyncio.sleep(STOP_WINDOW)
    assert not await list_granted(others)
    await asyncio.sleep(GRANT_DURATION - STOP_WINDOW)
    [second] = await list_granted(others)

    leader.start()
    await second.stop()
    second.start()
    await asyncio.sleep(15)
    assert len(await list_granted([leader, first])) == 2


@define_script_test(7)
async def test_crash_is_counted_at_once_and_repaired_with_a_holder(controller):
    await asyncio.sleep(5)
    voters = get_voters(controller)
    learners = [node for node in controller.exchange.nodes.values() if node not in voters]
    assert await request_stop(learners[0])
    voters[1].host.pause(stop_clock=False)
    assert not await request_stop(voters[2])
    learners[1].kill()
    await asyncio.sleep(10)
    assert learners[0] in get_voters(controller)
    voters[1].host.resume()
    learners[1].start()


@define_script_test(5)
async def test_peers_that_ask_all_the_time_do_not_keep_the_turn(controller):
    await asyncio.sleep(5)
    waiter, *others = get_voters(controller)
    await list_granted(others)
    async with asyncio.timeout(900):
        while not await request_stop(waiter):
            await list_granted(others)
            await asyncio.sleep(2)


@define_script_test(5)
async def test_group_does_not_shrink_below_its_grants(controller):
    await asyncio.sleep(5)
    _, leaver, *others = get_voters(controller)
    assert len(await list_granted(others)) == 2
    departure = asyncio.create_task(leaver.leave())
    await asyncio.sleep(STOP_WINDOW)
    assert len(get_voters(controller)) == 5
    await departure
    assert len(get_voters(controller)) == 4


async def move_holders_by_split(controller):
    """Return the voters of the new group that have no grant."""
    await asyncio.sleep(5)
    [old_id], nodes = controller.get_group_ids(), list(controller.exchange.nodes.values())
    holders = await list_granted([node for node in nodes if node not in get_voters(controller)])
    assert len(holders) == 2
    await controller.complete_handoff("split", old_id)
    await asyncio.sleep(10)
    [new_id] = set(controller.get_group_ids()) - {old_id}
    others = [node for node in controller.get_voters(new_id) if node not in holders]
    assert len(others) < 5, "no holder has moved"
    return others


@define_script_test(10)
async def test_grant_follows_its_holder_into_the_new_group_of_a_split(controller):
    others = await move_holders_by_split(controller)
    assert len(others) - len(await list_granted(others)) == COPY_COUNT
    await asyncio.sleep(2 * GRANT_DURATION)
    assert len(await list_granted(others)) == 2


@mark_open_bug("10.169: a group with a member of the previous release is not told of the grant")
@define_script_test(10, older_names=[f"p{index}" for index in range(2, 10)])
async def test_grant_follows_its_holder_into_a_group_with_an_older_member(controller):
    others = await move_holders_by_split(controller)
    assert any(node.name in controller.exchange.older_names for node in others)
    assert len(others) - len(await list_granted(others)) >= COPY_COUNT, "open bug"
