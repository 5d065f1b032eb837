import asyncio
from unittest import mock

import pytest

from tests.support.simulation.limit_steps import fill_disks
from tests.support.simulation.script import define_script_test
from topicring.balancing.balancer import Balancer
from topicring.model.errors import InsufficientStorageError, OverloadedError
from topicring.protocol.steps import Abort
from topicring.replica.writes.pacing import GrowthLimit


@define_script_test(5)
async def test_full_group_refuses_only_registrations_until_it_has_room(controller):
    [group_id] = controller.get_group_ids()
    leader, *followers = controller.get_voters(group_id)
    client, key = controller.client, controller.get_key(controller.get_interval(group_id))
    await fill_disks(followers[:2])
    assert "add space" in followers[0].peer.get_status().warnings[0]
    await controller.update_key(key, leader)

    await fill_disks(followers[2:3])
    with pytest.raises(InsufficientStorageError, match=followers[2].name):
        leader.peer.membership.replica.space.check_capacity()
    request = client.create_registration("publisher", [client.history.get_vector(key)], ["new"])
    row_count = leader.peer.get_status().descriptor_count
    await client.send_write(request, node=followers[0])
    assert leader.peer.get_status().descriptor_count == row_count
    await controller.send_write(client.create_deletion([key], None), followers[0])
    assert leader.peer.get_status().descriptor_count == row_count - 1

    followers[2].drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)
    assert followers[2].peer.get_status().warnings == ()
    await controller.send_write(request, leader)


@define_script_test(5)
async def test_full_group_that_is_about_to_shed_rows_asks_for_a_retry(controller):
    [group_id] = controller.get_group_ids()
    leader, *followers = controller.get_voters(group_id)
    key = controller.get_key(controller.get_interval(group_id))
    vectors = [controller.client.history.get_vector(key)]
    await fill_disks(followers[:3])
    for is_overdue, expected_type in ((False, OverloadedError), (True, InsufficientStorageError)):
        limit = GrowthLimit(max_use=0.85, row_use=0.01, is_overdue=is_overdue)
        request = controller.client.create_registration("publisher", vectors, ["new"])
        with mock.patch.object(Balancer, "get_growth_limit", return_value=limit):
            await asyncio.sleep(2.0)
            [result] = await request.send(leader.peer.coordinator, 2.0)
        assert type(result) is expected_type
    for node in followers[:3]:
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)


@define_script_test(5, 5)
async def test_full_group_takes_no_handoff_until_it_has_room(controller):
    source_id, target_id = controller.get_group_ids()
    interval, nodes = controller.get_interval(target_id), controller.get_voters(target_id)
    await fill_disks(nodes[1:4])
    await controller.begin_handoff("shift", source_id, target_id)
    await controller.wait_for_step(Abort)
    assert controller.get_interval(target_id) == interval
    for node in nodes:
        node.drive.capacity_bytes *= 2
    await asyncio.sleep(5.0)
    await controller.complete_handoff("shift", source_id, target_id)
    assert controller.get_interval(target_id) != interval
