"""With 3 voters, a write on the 2 disks of a majority is lost with them."""

import asyncio
from unittest import mock

import pytest

from tests.open_bugs import mark_open_bug
from tests.simulation.script import run_script
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.raft.core.leader import Leader
from topicring.recovery.service import _confirm_leadership
from topicring.replica.commands import Eviction, FloorCorrection, StrictEviction

# As a new leader does with the entries that it finds, and one of release 0.4.0 with all.
commit_on_two_disks = mock.patch.object(Leader, "_limit_commit_by_copies", lambda _, index: index)


@pytest.mark.parametrize("is_durable", [True, False])
def test_row_on_two_disks_is_not_listed(is_durable):
    async def script(controller):
        client, group_id = controller.client, controller.get_group_ids()[1]
        vector = client.history.get_vector(controller.get_key(controller.get_interval(group_id)))
        leader, _, third = controller.get_voters(group_id)

        async def count_listed_rows(node):
            listing = node.peer.coordinator.list_descriptors(
                bytes(48), 9, "lab", None, 3.0, is_durable
            )
            try:
                return len((await node.process.run(listing))[0])
            except UnavailableError:
                return 0

        third.kill()
        assert not await client.send_write(
            client.create_registration("lab", [vector], ["s"]), 8.0, leader
        )
        assert await count_listed_rows(leader) == 0
        third.start()

    run_script(script, [5, 3])


async def write_to_two_disks(controller, row_count=1):
    """Return a key of the write, and the voters, of which the last is down."""
    client = controller.client
    leader, _, third = voters = controller.get_voters(controller.get_group_ids()[0])
    vectors = [client.history.get_vector(client.history.keys[0])] * row_count
    request = client.create_registration("lab", vectors, list(map(str, range(row_count))))
    third.kill()
    assert not await client.send_write(request, 8.0, leader)
    return request.writes[0].key, voters


async def expect_durable_listing_to_fail(node):
    listing = node.peer.coordinator.list_descriptors(bytes(48), 9, "lab", None, 3.0, True)
    with pytest.raises(UnavailableError):
        await node.process.run(listing)


@pytest.mark.parametrize("row_count", [1, 1000])
def test_two_voters_answer_without_the_write_until_the_third_has_it(row_count):
    async def script(controller):
        client = controller.client
        key, (leader, second, third) = await write_to_two_disks(controller, row_count)
        vector = client.history.get_vector(key)
        await asyncio.sleep(70.0)
        for node in (leader, second):
            answers = await client.query_many([(vector, 5, {}), (-vector, 1, {})], node=node)
            assert not any(answer.missing for answer in answers)
            assert await client.get_descriptor(key, node) is False
            assert await client.query(vector, 5, 0.2, node)
            await expect_durable_listing_to_fail(node)
        assert await leader.process.run(_confirm_leadership(leader.replica))
        third.start()
        await asyncio.sleep(10.0)
        assert await client.get_descriptor(key, second)

    run_script(script, [3], request_rate=0.001)


@pytest.mark.parametrize(
    "command", [None, Eviction(0), StrictEviction(0), FloorCorrection(bytes(6))], ids=repr
)
def test_barrier_or_history_command_leaves_the_write_unreadable(command):
    async def script(controller):
        client = controller.client
        leader, second, third = controller.get_voters(controller.get_group_ids()[0])
        vector = client.history.get_vector(client.history.keys[0])
        request = client.create_registration("lab", [vector], ["s"])
        with controller.partition_nodes([third], [leader, second]):
            assert not await client.send_write(request, 0.5, leader)
            with pytest.raises(OutcomeUnknownError):  # The third voter still counts as reachable.
                await leader.process.run(leader.replica.propose(command, 8.0))
            third.kill()
        for node in (leader, second):
            assert await client.get_descriptor(request.writes[0].key, node) is False
            assert await client.query(vector, 5, 0.2, node)
        assert await leader.process.run(_confirm_leadership(leader.replica))
        third.start()
        await asyncio.sleep(10.0)
        assert await client.get_descriptor(request.writes[0].key, second)
        assert not leader.replica.machine.pending

    run_script(script, [3], request_rate=0.001)


@pytest.mark.parametrize("failed_index", [0, 2], ids=["leader", "follower"])
def test_last_acknowledged_write_is_returned_after_an_election_among_two_voters(failed_index):
    """Neither voter knows of the acknowledgement, so neither can require 3 disks for the read."""

    async def script(controller):
        client = controller.client
        leader, second, _ = voters = controller.get_voters(controller.get_group_ids()[0])
        vector = client.history.get_vector(client.history.keys[0])
        for source in map(str, range(20)):  # In a steady stream, notifications are deferred.
            request = client.create_registration("lab", [vector], [source])
            assert await client.send_write(request, 8.0, leader)
        index = leader.replica.log.last_index
        voters[failed_index].kill()
        if leader.is_running:
            leader.kill()
            leader.start()
        await asyncio.sleep(15.0)
        assert all(n.replica.log.acknowledged_index < index for n in voters if n.is_running)
        assert await client.get_descriptor(request.writes[0].key, second)
        voters[failed_index].start()

    run_script(script, [3], request_rate=0.001)


@pytest.mark.parametrize(
    "is_durable",
    [
        True,
        pytest.param(False, marks=mark_open_bug("it may have been acknowledged")),
    ],
)
def test_write_on_two_disks_is_not_returned_after_an_election(is_durable):
    async def script(controller):
        key, (leader, second, third) = await write_to_two_disks(controller)
        leader.kill()
        leader.start()
        await asyncio.sleep(15.0)
        if is_durable:
            await expect_durable_listing_to_fail(second)
        else:
            assert not await controller.client.get_descriptor(key, second), "open bug"
        third.start()

    run_script(script, [3])
