"""A leader resumes from a memory snapshot of its own term, or a majority beside other voters."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tests.support.simulation.memory_snapshot import MemorySnapshot
from tests.support.simulation.scheduler import SimulationError
from tests.support.simulation.script import run_script, skip_fence_check
from tests.support.simulation.snapshot_steps import (
    SNAPSHOT_AGE,
    STALE_READ,
    check_range_waits_for_holders,
    get_first_group,
    get_member_ids,
    read_repeatedly,
    wait_until_ready,
)
from topicring.raft.core import rules
from topicring.raft.core.digests import build_entry
from topicring.raft.core.local import LocalState


async def snapshot_leader(controller, leader):
    """Return a snapshot of `leader`, whose term continues."""
    await asyncio.sleep(6)
    snapshot = MemorySnapshot(controller.exchange, leader, "unchanged")
    assert await snapshot.continue_term()
    return snapshot


def run_restore_beside_restarted_followers(voter_count, age):
    async def script(controller):
        voters, key = get_first_group(controller)
        leader, *followers = voters
        term, old_ids = leader.replica.log.term, get_member_ids(voters)
        snapshot = await snapshot_leader(controller, leader)
        await wait_until_ready(controller, voters)
        await controller.update_key(key, followers[0])
        await asyncio.sleep(age)
        assert leader.replica.log.term == term
        for node in voters:
            node.kill()
        early_followers = followers[: voter_count // 2]
        for node in early_followers:
            node.start()
        await controller.exchange.wait_until(lambda: all(n.replica for n in early_followers))
        snapshot.restore()
        await read_repeatedly(controller, key, voters, 12.0)
        for node in followers[voter_count // 2 :]:
            node.start()
        await wait_until_ready(controller, voters)
        for other_key in [other for other in controller.client.history.keys if other != key][:5]:
            await controller.update_key(other_key, followers[0])
        assert await read_repeatedly(controller, key, voters, 2.0)
        assert set(old_ids) - set(get_member_ids(voters)) == {old_ids[0]}
        leader.host.synchronize_wall_clock()

    with skip_fence_check():  # It would delay the second process past an election timeout.
        run_script(script, [voter_count], request_rate=0.001, institution_count=1)


@pytest.mark.parametrize("age", [2.0, SNAPSHOT_AGE])
@pytest.mark.parametrize("voter_count", [3, 4, 5])
def test_restored_leader_loses_its_id_to_restarted_followers(voter_count, age):
    run_restore_beside_restarted_followers(voter_count, age)


def test_young_snapshot_of_a_leader_acknowledges_a_write_on_one_disk_without_digests():
    def build_plain_entry(*args):
        return replace(build_entry(*args), digest=0)

    with (
        mock.patch("topicring.raft.core.leader.build_entry", build_plain_entry),
        mock.patch.object(rules, "lacks_required_entry", return_value=False),
        pytest.raises(SimulationError, match="acknowledged with 1 durable copies"),
    ):
        run_restore_beside_restarted_followers(3, 2.0)


def run_restore_beside_replaced_voter():
    async def script(controller):
        exchange = controller.exchange
        (leader, lagging, third), key = get_first_group(controller)
        await asyncio.sleep(6)
        lagging.kill()
        snapshot = MemorySnapshot(exchange, leader, "unchanged")
        fourth, group_id = exchange.add_node(), controller.get_group_ids()[0]
        await exchange.wait_until(lambda: fourth in controller.get_voters(group_id))
        await wait_until_ready(controller, [leader, third, fourth])
        await controller.update_key(key, third)
        await asyncio.sleep(SNAPSHOT_AGE)
        with controller.partition_nodes([leader, lagging], [third, fourth]):
            leader.kill()
            lagging.start()
            await exchange.wait_until(lambda: lagging.replica)
            snapshot.restore()
            assert not await read_repeatedly(controller, key, [leader, lagging], 20.0)
        leader.host.synchronize_wall_clock()

    with skip_fence_check():
        run_script(script, [3], request_rate=0.001)


def test_restored_leader_of_three_gives_no_answer_beside_a_voter_that_it_had_replaced():
    run_restore_beside_replaced_voter()


def test_replaced_voter_gives_a_stale_answer_if_its_clock_is_set_back_without_a_witness():
    with (
        mock.patch.object(rules, "is_clock_outvoted", return_value=True),
        pytest.raises(SimulationError, match=STALE_READ),
    ):
        run_restore_beside_replaced_voter()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_one_stopped", [False, True])
def test_restored_majority_loses_its_ids_to_voters_that_were_down_at_the_snapshots(
    is_one_stopped, seed
):
    async def script(controller):
        voters, key = get_first_group(controller)
        restored, holders = voters[:3], voters[3:]
        old_ids = get_member_ids(restored)
        for node in holders:
            node.kill()
        await asyncio.sleep(3)
        snapshots = [
            MemorySnapshot(controller.exchange, node, "wall_corrected", restored)
            for node in restored
        ]
        for node in holders:
            node.start()
        await wait_until_ready(controller, voters)
        await controller.update_key(key, holders[0])
        await asyncio.sleep(SNAPSHOT_AGE)
        if is_one_stopped:
            holders[1].kill()
        for snapshot in snapshots:
            snapshot.restore()
        await read_repeatedly(controller, key, voters, 12.0)
        if is_one_stopped:
            holders[1].start()
        await wait_until_ready(controller, voters)
        assert await read_repeatedly(controller, key, voters, 2.0)
        assert set(old_ids).isdisjoint(get_member_ids(restored))

    run_script(script, [5], request_rate=0.001, seed=seed)


def run_restore_of_new_id(institution_count):
    async def script(controller):
        exchange = controller.exchange
        (leader, restored, holder, *lagging), key = get_first_group(controller)
        with controller.partition_nodes([restored], [leader, holder, *lagging]):
            restored.reboot()
            await exchange.wait_until(lambda: restored.replica and restored.replica.log._is_running)
            old_ids = get_member_ids([restored])
            snapshot = MemorySnapshot(exchange, restored, "unchanged")
        await exchange.wait_until_converged()
        assert get_member_ids([restored]) == old_ids
        await asyncio.sleep(6)
        for node in lagging:
            node.kill()
        await asyncio.sleep(5)
        await controller.update_key(key, holder)
        for node in (leader, holder):
            node.host.pause(stop_clock=False)
        snapshot.restore()
        for node in lagging:
            node.start()
        await check_range_waits_for_holders(controller, key, [restored], [leader, holder], lagging)
        assert get_member_ids([restored]) != old_ids

    with skip_fence_check():
        run_script(script, [5], request_rate=0.001, institution_count=institution_count)


@pytest.mark.parametrize("institution_count", [0, 1], ids=["leases", "quorum reads"])
def test_snapshot_from_before_its_id_had_heard_a_leader_forms_no_quorum(institution_count):
    run_restore_of_new_id(institution_count)


def test_such_a_snapshot_gives_a_stale_answer_if_it_may_act_as_a_voter():
    with (
        mock.patch.object(LocalState, "check_voter_request"),
        pytest.raises(SimulationError, match=STALE_READ),
    ):
        run_restore_of_new_id(1)
