"""A group that merges its range away, and then takes a part of another."""

import asyncio
from unittest import mock

from tests.support.simulation.script import define_script_test
from topicring.balancing.actions import Relocate
from topicring.balancing.balancer import Balancer
from topicring.balancing.history import STALL_DURATION
from topicring.protocol.steps import Finish, Release


async def begin_relocation(controller):
    """Merge the first range into the second. Return the id and the nodes of its group."""
    source_id, target_id, _ = controller.get_group_ids()
    nodes = controller.exchange.get_group_nodes(source_id)
    target = controller.get_voters(target_id)[0].replica.build_record()
    await controller.begin_action(source_id, Relocate(target))
    return source_id, nodes


@define_script_test(7, 5, 5)
async def test_relocated_group_keeps_its_members(controller):
    old_interval = controller.get_interval(controller.get_group_ids()[0])
    group_id, nodes = await begin_relocation(controller)
    identities = [node.replica.identity for node in nodes]
    await controller.wait_for_step(Finish)
    await asyncio.sleep(2.0)
    interval = controller.get_interval(group_id)
    assert len(controller.get_group_ids()) == 3 and interval.start > old_interval.start
    assert [node.replica.identity for node in nodes] == identities
    for node in nodes:
        assert not any(map(node.replica.state.table.count_rows, old_interval.subtract(interval)))


@define_script_test(7, 5, 5)
async def test_group_dissolves_if_its_leader_changes_before_the_claim(controller):
    group_id, nodes = await begin_relocation(controller)
    leader = controller.get_voters(group_id)[0]
    await controller.wait_for_step(Release, node=leader)
    leader.decommission()
    nodes.remove(leader)

    def has_moved(node):
        return node.replica is not None and node.replica.identity.group_id != group_id

    await controller.exchange.wait_until(lambda: all(map(has_moved, nodes)))
    assert group_id not in controller.get_group_ids()


@define_script_test(6, 5, 5, initial_row_count=3000, uniform_fraction=1.0, seed=1)
async def test_range_that_awaited_a_dissolved_group_is_not_left_out_of_the_plan(controller):
    controller.is_balancer_enabled = True
    await asyncio.sleep(30)  # Each leader's history now has all groups.
    controller.is_balancer_enabled = False
    with mock.patch.object(Balancer, "choose_claim", return_value=None):
        await begin_relocation(controller)
        controller.is_balancer_enabled = True
        await controller.wait_for_step(Finish)
    assert len(controller.get_group_ids()) == 2
    async with asyncio.timeout(STALL_DURATION):
        await controller.exchange.wait_until(lambda: len(controller.get_group_ids()) == 3)
