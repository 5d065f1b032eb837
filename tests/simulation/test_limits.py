"""The limits that an operator sets for one peer: no vote, and memory."""

import asyncio
from unittest import mock

import pytest

from tests.support.simulation.health_steps import (
    get_key,
    get_voters,
    limit_write_stall,
    register_batch,
)
from tests.support.simulation.limit_steps import set_available_memory
from tests.support.simulation.script import define_script_test
from topicring.model.errors import InsufficientStorageError
from topicring.storage.errors import DiskFailedError


@define_script_test(6)
async def test_peer_that_avoids_voting_steps_back_until_it_is_needed(controller):
    exchange, (node, writer, other, *_) = controller.exchange, get_voters(controller)
    async with limit_write_stall(controller, writer):
        await node.stop()
        node.avoids_voting = True
        node.start()
        await exchange.wait_until(lambda: node.is_ready and node not in get_voters(controller))
        other.kill()
        await exchange.wait_until(lambda: node in get_voters(controller))
        other.start()
        await exchange.wait_until(lambda: node not in get_voters(controller))


@define_script_test(6)
async def test_peer_without_memory_leaves_its_range_and_returns_when_it_fits(controller):
    exchange, (_, writer, node, *_) = controller.exchange, get_voters(controller)
    set_available_memory(node, 0)
    async with limit_write_stall(controller, writer, max_stall=2.0):
        await exchange.wait_until(lambda: node.stored_identity is None)
        await asyncio.sleep(10)
    assert node.stored_identity is None and len(get_voters(controller)) == 5
    assert "no range fits this peer" in node.peer.membership.get_capacity_warning()
    node.peer.runtime.available_memory = 1 << 30
    await exchange.wait_until(lambda: node.is_ready)
    assert node.peer.membership.get_capacity_warning() is None


@define_script_test(6)
async def test_peer_without_a_range_survives_a_disk_failure(controller):
    exchange, node = controller.exchange, get_voters(controller)[-1]
    membership = node.peer.membership
    set_available_memory(node, 0)
    await exchange.wait_until(membership.get_capacity_warning)
    failure = DiskFailedError("the data directory was unmounted")
    with mock.patch.object(membership._context.disk, "measure_space", side_effect=failure):
        await exchange.wait_until(lambda: membership.disk_error)
    node.peer.runtime.available_memory = 1 << 30
    await exchange.wait_until(lambda: node.is_ready)
    assert node.peer.membership is membership


@define_script_test(5)
async def test_group_that_is_short_of_memory_refuses_only_registrations(controller):
    leader, *followers = get_voters(controller)
    for node in followers[:3]:
        set_available_memory(node, 1)
    await asyncio.sleep(1)
    with pytest.raises(InsufficientStorageError, match=followers[0].name):
        leader.replica.space.check_capacity()
    assert not await register_batch(controller, leader, 1)
    deletion = controller.client.create_deletion([get_key(controller)], None)
    await controller.send_write(deletion, leader)
    followers[0].peer.runtime.available_memory = 1 << 30
    await asyncio.sleep(5)
    assert await register_batch(controller, leader, 1)
    for node in followers:
        node.peer.runtime.available_memory = 1 << 30
