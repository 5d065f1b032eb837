"""Stored copies are damaged while their peers run."""

import asyncio
import math

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.disk_steps import cut_power, get_voters, start_nodes, update_first_key
from tests.support.simulation.script import define_script_test


@define_script_test(3, request_rate=3.0)
async def test_damaged_copies_are_rewritten_before_a_restart_needs_them(controller):
    voters = get_voters(controller)
    for node in voters:
        node.drive.corrupt()
    await asyncio.sleep(150)
    assert not any(node.drive.image.is_corrupt for node in voters)
    cut_power(voters)
    start_nodes(voters)


async def damage_logs_on_full_disks(voters):
    for node in voters:
        node.drive.corrupt()
        node.drive.capacity_bytes = node.drive.image.count_bytes() + 100
    await asyncio.sleep(150)
    assert all("damaged_copy" in node.peer.get_status().faults for node in voters)


@mark_open_bug("1.15: the disk has no space for the rewrite, so only the memory is intact")
@define_script_test(3, request_rate=3.0)
async def test_damaged_logs_on_full_disks_survive_a_restart(controller):
    voters = get_voters(controller)
    await damage_logs_on_full_disks(voters)
    for node in voters:
        node.kill()
        node.drive.capacity_bytes = math.inf
    start_nodes(voters)
    await asyncio.sleep(30)
    assert not any(node.drive.image.quarantined for node in voters), "open bug"


@define_script_test(3, request_rate=3.0)
async def test_rewrite_on_a_full_disk_keeps_the_memory_until_there_is_room(controller):
    voters = get_voters(controller)
    await damage_logs_on_full_disks(voters)
    for node in voters:
        node.drive.capacity_bytes = math.inf
    await asyncio.sleep(30)
    assert not any("damaged_copy" in node.peer.get_status().faults for node in voters)
    assert not any(node.drive.image.is_corrupt or node.drive.image.quarantined for node in voters)
    await update_first_key(controller, voters[0])
    cut_power(voters)
    start_nodes(voters)


@define_script_test(6, request_rate=3.0)
async def test_leader_that_cannot_rewrite_its_copy_is_replaced(controller):
    leader, follower, *_ = get_voters(controller)
    leader.drive.corrupt()
    leader.drive.capacity_bytes = leader.drive.image.count_bytes() + 100
    await asyncio.sleep(10)
    await update_first_key(controller, follower)
    await asyncio.sleep(120)
    assert leader not in get_voters(controller)
    leader.drive.capacity_bytes = math.inf
