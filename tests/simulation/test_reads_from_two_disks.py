"""With 3 voters, a write on the 2 disks of a majority is lost with them."""

import asyncio

import numpy as np
import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys
from tests.support.simulation.script import run_script
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.protocol.commands import Eviction, FloorCorrection, StrictEviction
from topicring.recovery.service import _confirm_leadership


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


def restart_node(node):
    node.kill()
    node.start()


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
@pytest.mark.parametrize("failed_index", [0, 2], ids=["leader", "follower"])
def test_last_acknowledged_write_is_returned_after_an_election_among_two_voters(
    failed_index, is_restarted
):
    """No message that the leader sends at or after the acknowledgement reaches another voter."""

    async def script(controller):
        client = controller.client
        group_id = controller.get_group_ids()[0]
        leader, second, third = voters = controller.get_voters(group_id)
        vector = client.history.get_vector(controller.get_key(controller.get_interval(group_id)))
        for source in map(str, range(20)):  # In a steady stream, notifications are deferred.
            request = client.create_registration("lab", [vector], [source])
            assert await client.send_write(request, 8.0, leader)
        with controller.partition_nodes([leader], [second, third]):
            voters[failed_index].kill()
            for node in voters:
                if node.is_running and (is_restarted or node is leader):
                    restart_node(node)
            await asyncio.sleep(1.0)
        await asyncio.sleep(15.0)
        assert await client.get_descriptor(request.writes[0].key, second)
        voters[failed_index].start()

    # Two restarted voters need another group for their `FenceCheck`.
    run_script(script, [3, 5] if is_restarted else [3], request_rate=0.001)


@pytest.mark.parametrize("is_durable", [True, False])
def test_write_on_two_disks_is_not_returned_after_an_election(is_durable):
    async def script(controller):
        key, (leader, second, third) = await write_to_two_disks(controller)
        restart_node(leader)
        await asyncio.sleep(15.0)
        if is_durable:
            await expect_durable_listing_to_fail(second)
        else:
            assert not await controller.client.get_descriptor(key, second)
        third.start()

    run_script(script, [3])


async def apply_write_on_two_disks(controller, is_deletion):
    """Return the write's key, the key of the farthest row, and the voters. The last is down."""
    client, history = controller.client, controller.client.history
    leader, _, third = voters = controller.get_voters(controller.get_group_ids()[0])
    keys = get_keys(leader)
    vector = history.get_vector(keys[0])
    request = client.create_registration("lab", [vector], ["s"])
    key = request.writes[0].key
    if is_deletion:
        assert await client.send_write(request, 8.0, leader)
        request = client.create_deletion([key], "lab")
    third.kill()
    assert not await client.send_write(request, 8.0, leader)
    restart_node(leader)
    await asyncio.sleep(15.0)
    assert not any(node.replica.machine.pending for node in voters[:2])
    far_key = max(keys, key=lambda key: np.linalg.norm(history.get_vector(key) - vector))
    return key, far_key, voters


@pytest.mark.parametrize("is_deletion", [False, True], ids=["registration", "deletion"])
@pytest.mark.parametrize("dimensions", [2, 40])
def test_only_reads_that_a_write_on_two_disks_could_change_are_partial(is_deletion, dimensions):
    async def script(controller):
        client = controller.client
        key, far_key, (leader, second, third) = await apply_write_on_two_disks(
            controller, is_deletion
        )
        near, far = map(client.history.get_vector, (key, far_key))
        for node in (leader, second):
            assert await client.get_descriptor(key, node) is None
            assert await client.get_descriptor(far_key, node)
            assert not await client.query(near, 1, node=node)
            assert await client.query(far, 1, node=node)
            answers = await client.query_many([(near, 1, {}), (far, 1, {})], node=node)
            assert [bool(answer and not answer.missing) for answer in answers] == [False, True]
            with pytest.raises(UnavailableError):
                await node.process.run(node.peer.coordinator.count_descriptors("lab", 3.0))
        third.start()
        await asyncio.sleep(10.0)
        assert await client.get_descriptor(key, second) is not is_deletion

    run_script(script, [3], request_rate=0.001, dimensions=dimensions)


def test_checkpoint_does_not_make_a_write_on_two_disks_readable():
    async def script(controller):
        key, _, (*survivors, third) = await apply_write_on_two_disks(controller, False)
        for node in survivors:
            await node.process.run(node.replica.log._snapshots._save_checkpoint())
            restart_node(node)
            await asyncio.sleep(15.0)
        assert any(node.is_leader for node in survivors)
        assert await controller.client.get_descriptor(key, survivors[0]) is None
        third.start()
        await asyncio.sleep(10.0)
        assert await controller.client.get_descriptor(key, survivors[0])

    run_script(script, [3], request_rate=0.001)


def test_initial_state_of_a_recovered_group_is_readable_from_one_disk(monkeypatch):
    harness = RecoveryHarness(0, monkeypatch)

    @harness.run_test
    async def run_steps():
        [(survivor, *lost)] = await harness.start_groups(1)
        await survivor.process.run(survivor.replica.log._snapshots._save_checkpoint())
        keys = get_keys(survivor)
        harness.destroy_nodes(lost)
        await asyncio.sleep(15)
        await harness.recover_ranges(survivor)
        await harness.wait_until(lambda: survivor.is_leader)
        assert await harness.client.get_descriptor(keys[0], survivor)
        harness.add_nodes(4)
