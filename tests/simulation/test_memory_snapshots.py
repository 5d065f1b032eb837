"""Voters resume from memory snapshots, stall, or have their wall clocks stepped."""

import asyncio
import contextlib
import math
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.election_operator import confirm_election, wait_for_election
from tests.support.simulation.memory_snapshot import CLOCK_MODES, MemorySnapshot
from tests.support.simulation.scheduler import SimulationError
from tests.support.simulation.script import run_script
from tests.support.simulation.snapshot_steps import (
    SNAPSHOT_AGE,
    STALE_READ,
    check_range_waits_for_holders,
    get_first_group,
    get_member_ids,
    read_repeatedly,
    wait_until_ready,
)
from topicring.raft.core import clocks, group_clock, voter_clocks
from topicring.raft.driver import driver

BARELY_DETECTABLE_AGE = 15.5  # Over MAX_TIME_GAP also on a clock that is 1% slow.
HOUR = 3600.0


async def forget_write(controller, key, restored, holders, lagging, clock_mode, age=SNAPSHOT_AGE):
    """Acknowledge a write without `lagging`. Then `holders` crash, and `restored` forget it."""
    await asyncio.sleep(2)
    snapshots = [MemorySnapshot(controller.exchange, node, clock_mode) for node in restored]
    end_time = controller.exchange.scheduler.now + age
    for node in lagging:
        node.kill()
    await wait_until_ready(controller, [*restored, *holders])
    await controller.update_key(key, restored[0])
    await asyncio.sleep(end_time - controller.exchange.scheduler.now)
    for node in holders:
        node.host.pause(stop_clock=False)
    for snapshot in snapshots:
        snapshot.restore()
    for node in lagging:
        node.start()


def run_restore_of_one_voter(restored_index, clock_mode, age=SNAPSHOT_AGE, **options):
    async def script(controller):
        voters, key = get_first_group(controller)
        restored = [voters.pop(restored_index)]
        holders, lagging, old_ids = voters[:2], voters[2:], get_member_ids(restored)
        await forget_write(controller, key, restored, holders, lagging, clock_mode, age)
        await check_range_waits_for_holders(controller, key, restored, holders, lagging)
        assert get_member_ids(restored) != old_ids

    run_script(script, [5, 5], request_rate=0.001, **options)


@pytest.mark.parametrize("institution_count", [0, 1], ids=["leases", "quorum reads"])
@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
@pytest.mark.parametrize("restored_index", [0, 1], ids=["leader", "follower"])
def test_restored_voter_forms_no_quorum_with_lagging_voters(
    restored_index, clock_mode, institution_count
):
    run_restore_of_one_voter(restored_index, clock_mode, institution_count=institution_count)


@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
@pytest.mark.parametrize("restored_index", [0, 1], ids=["leader", "follower"])
def test_snapshot_just_over_15_s_old_is_detected(restored_index, clock_mode):
    run_restore_of_one_voter(restored_index, clock_mode, age=BARELY_DETECTABLE_AGE)


@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
def test_restored_voter_gives_a_stale_answer_if_no_time_gap_expires_its_id(clock_mode):
    with contextlib.ExitStack() as patches:
        for module in (group_clock, clocks, voter_clocks, driver):
            patches.enter_context(mock.patch.object(module, "MAX_TIME_GAP", math.inf))
        patches.enter_context(mock.patch.object(driver, "MAX_STALL_DURATION", math.inf))
        with pytest.raises(SimulationError, match=STALE_READ):
            run_restore_of_one_voter(1, clock_mode)


def test_snapshot_under_15_s_old_can_give_a_stale_answer_while_the_other_holders_are_silent():
    """A limit: the 3 running voters see what they would see after a short pause."""
    with pytest.raises(SimulationError, match=STALE_READ):
        run_restore_of_one_voter(1, "wall_corrected", age=12.0)


@pytest.mark.parametrize("clock_mode", ["wall_corrected", "both_advanced"])
def test_restored_majority_waits_for_the_silent_voters(clock_mode):
    async def script(controller):
        voters, key = get_first_group(controller)
        restored, holders = voters[:3], voters[3:]
        await forget_write(controller, key, restored, holders, [], clock_mode)
        await check_range_waits_for_holders(controller, key, restored, holders, [])

    run_script(script, [5, 5], request_rate=0.001)


def test_one_lagging_voter_exposes_two_restored_ones():
    async def script(controller):
        voters, key = get_first_group(controller)
        restored, holders, lagging = voters[:2], voters[2:4], voters[4:]
        await forget_write(controller, key, restored, holders, lagging, "unchanged")
        await check_range_waits_for_holders(controller, key, restored, holders, lagging)

    run_script(script, [5, 5], request_rate=0.001)


@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
def test_voters_that_no_witness_contradicts_continue_from_their_snapshots(clock_mode):
    """A limit: the running voters see what they would see after a pause."""

    async def script(controller):
        voters, key = get_first_group(controller)
        await forget_write(controller, key, voters, [], [], clock_mode)
        await read_repeatedly(controller, key, voters, 12.0)

    with pytest.raises(SimulationError, match=STALE_READ):
        run_script(script, [5, 5], request_rate=0.001)


@pytest.mark.parametrize("duration", [BARELY_DETECTABLE_AGE, 16.5, SNAPSHOT_AGE])
@pytest.mark.parametrize(
    ("voter_count", "paused_count", "expired_count"), [(5, 1, 1), (5, 4, 4), (3, 2, 2), (5, 5, 0)]
)
def test_long_pause_changes_each_id_at_most_once_and_needs_no_operator(
    voter_count, paused_count, expired_count, duration
):
    async def script(controller):
        voters, key = get_first_group(controller)
        paused, old_ids = voters[:paused_count], get_member_ids(voters)
        for node in paused:
            node.process.pause()
        await asyncio.sleep(duration)
        for node in paused:
            node.process.resume()
        await asyncio.sleep(1)
        new_ids = get_member_ids(voters)
        assert set(old_ids) - set(new_ids) == set(old_ids[:expired_count])
        await wait_until_ready(controller, voters)
        await controller.update_key(key, paused[0])
        assert get_member_ids(voters) == new_ids

    run_script(script, [voter_count])


def test_restored_voter_loses_its_id_if_all_others_have_stalled_too():
    async def script(controller):
        (leader, restored, holder, *lagging), key = get_first_group(controller)
        await asyncio.sleep(2)
        snapshot = MemorySnapshot(controller.exchange, restored, "both_advanced")
        await wait_until_ready(controller, [restored])
        await controller.update_key(key, leader)
        others, old_ids = [leader, holder, *lagging], get_member_ids([restored])
        for node in others:
            node.process.pause()
        await asyncio.sleep(SNAPSHOT_AGE)
        snapshot.restore()
        for node in others:
            node.process.resume()
        assert await read_repeatedly(controller, key, [restored, *others], 5.0)
        assert get_member_ids([restored]) != old_ids

    run_script(script, [5], request_rate=0.001)


@pytest.mark.parametrize("step", [-HOUR, HOUR])
@pytest.mark.parametrize("stepped_count", [1, 3])
@pytest.mark.parametrize("dead_count", [0, 2])
def test_step_of_wall_clocks_alone_changes_no_id(dead_count, stepped_count, step):
    async def script(controller):
        voters, key = get_first_group(controller)
        live, dead = voters[: 5 - dead_count], voters[5 - dead_count :]
        for node in dead:
            node.kill()
        await asyncio.sleep(10)
        old_ids, term = get_member_ids(live), live[0].replica.log.term
        for error in (step, 0.0):
            for node in live[:stepped_count]:
                node.host.wall_clock_error = error
            assert await read_repeatedly(controller, key, live, 5.0)
        await controller.update_key(key, live[0])
        assert (get_member_ids(live), live[0].replica.log.term) == (old_ids, term)
        for node in dead:
            node.start()

    run_script(script, [5], request_rate=0.001)


def test_clock_that_stays_wrong_changes_the_id_only_once():
    async def script(controller):
        voters, key = get_first_group(controller)
        node, old_ids = voters[1], get_member_ids(voters)
        await node.host.stop_clock(HOUR / 100, stop_wall_clock=True)
        await controller.exchange.wait_until(lambda: node.replica and node.is_ready)
        await asyncio.sleep(5)
        new_ids = get_member_ids(voters)
        assert set(old_ids) - set(new_ids) == {old_ids[1]}
        node.kill()
        node.start()
        await asyncio.sleep(60)
        await controller.update_key(key, voters[0])
        assert get_member_ids(voters) == new_ids
        node.host.synchronize_wall_clock()

    run_script(script, [5], request_rate=0.001)


async def expire_id_after_restart(controller, node):
    """Restart `node`, whose process then knows no commit index, and stall it."""
    old_ids = get_member_ids([node])
    node.kill()
    node.start()
    await controller.exchange.wait_until(lambda: node.replica)
    node.process.pause()
    await asyncio.sleep(SNAPSHOT_AGE)
    node.process.resume()
    await asyncio.sleep(5)
    assert get_member_ids([node]) != old_ids


@pytest.mark.parametrize("is_disk_lost", [False, True], ids=["holders down", "holders wiped"])
def test_leader_that_restarts_and_stalls_keeps_its_acknowledged_write(is_disk_lost):
    async def script(controller):
        (leader, *others), key = get_first_group(controller)
        holders, lagging = others[:2], others[2:]
        for node in lagging:
            node.kill()
        await asyncio.sleep(10)
        await controller.update_key(key, leader)
        for node in holders:
            node.kill()
            if is_disk_lost:
                node.drive.wipe()
        await expire_id_after_restart(controller, leader)
        for node in others if is_disk_lost else lagging:
            node.start()
        if not is_disk_lost:
            await wait_for_election(controller.exchange, leader)
        await wait_until_ready(controller, [leader, *lagging])
        assert await controller.read_replica(key, leader, leader, timeout=5.0)
        for node in holders:
            node.start()

    run_script(script, [5], request_rate=0.001)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
def test_restored_voter_of_three_does_not_vote_twice_in_one_term(clock_mode, seed):
    """A quorum of 2 has only one witness of the time that the restored voter has lost."""

    async def script(controller):
        exchange, client = controller.exchange, controller.client
        voters, key = get_first_group(controller)
        first, second, restored = voters
        await asyncio.sleep(2)
        snapshot = MemorySnapshot(exchange, restored, clock_mode)
        await wait_until_ready(controller, [restored])
        with controller.partition_nodes([first], [second]):
            with controller.partition_nodes([first], [restored]):
                await exchange.wait_until(lambda: second.is_leader or restored.is_leader)
                await client.send_write(client.create_update(key), 2.0, second)
                await asyncio.sleep(SNAPSHOT_AGE)
            with controller.partition_nodes([second], [restored]):
                snapshot.restore()
                await asyncio.sleep(15)
                await client.send_write(request := client.create_update(key), 2.0, first)
        await wait_until_ready(controller, voters)
        await client.send_write(request, node=first)
        await read_repeatedly(controller, key, voters, 2.0)
        restored.host.synchronize_wall_clock()

    run_script(script, [3], request_rate=0.001, seed=seed)


@pytest.mark.parametrize("age", [15.0, 15.1])
@pytest.mark.parametrize("clock_mode", CLOCK_MODES)
def test_snapshot_whose_age_is_within_the_drift_of_15_s_is_detected(clock_mode, age):
    run_restore_of_one_voter(1, clock_mode, age=age)


async def advance_clock_in_bare_majority(controller, running, dead, fast):
    for node in dead:
        node.kill()
    await asyncio.sleep(5)
    with controller.partition_nodes([fast], [node for node in running if node is not fast]):
        await asyncio.sleep(5)
        fast.replica.log._local.group_clock.offset += 100
    await asyncio.sleep(30)


@mark_open_bug("9.52: one fast clock cannot be told from two restored voters")
def test_bare_majority_with_a_fast_clock_elects_a_leader():
    async def script(controller):
        voters, _ = get_first_group(controller)
        running, dead = voters[:3], voters[3:]
        await advance_clock_in_bare_majority(controller, running, dead, running[1])
        assert any(node.is_leader for node in running), "open bug"
        for node in dead:
            node.start()

    run_script(script, [5], request_rate=0.001)


@pytest.mark.parametrize("fast_index", [0, 1], ids=["leader", "follower"])
@pytest.mark.parametrize(("voter_count", "running_count"), [(5, 3), (4, 3)])
def test_recover_ends_the_outage_of_a_bare_majority_with_a_fast_clock(
    voter_count, running_count, fast_index
):
    async def script(controller):
        voters, key = get_first_group(controller)
        running, dead = voters[:running_count], voters[running_count:]
        old_ids = get_member_ids(running)
        await advance_clock_in_bare_majority(controller, running, dead, running[fast_index])
        assert not any(node.is_leader for node in running)
        assert await confirm_election(running[2])
        await controller.update_key(key, running[2])
        assert get_member_ids(running) == old_ids
        for node in dead:
            node.start()

    run_script(script, [voter_count], request_rate=0.001)
