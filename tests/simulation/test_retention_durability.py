"""A member that catches up has the keys of a lost group on its disk at every moment."""

import asyncio
import math

import pytest

from tests.simulation.disk import SimulatedDisk
from tests.simulation.recovery_harness import get_keys, sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from topicring.raft.storage.disk import DiskFailedError

# ruff: noqa: F811


async def lose_keys_of_stopped_member(harness, needs_snapshot):
    """Return a member that has missed a handoff to a lost group, the other members and its keys."""
    source, target = await harness.start_groups(2)
    stale, *others = sort_leader_last(source)
    expected_keys = get_keys(stale)
    stale.kill()
    harness.request_handoff(others, target)
    await harness.wait_until(lambda: len(get_keys(others[0])) < len(expected_keys))
    await asyncio.sleep(2)
    harness.destroy_nodes(target)
    if needs_snapshot:
        for node in others:
            log = node.replica.log
            log._log.trim(log._applier.applied_index)
    return stale, others, expected_keys


async def catch_up_after_loss(harness, needs_snapshot):
    """Return a member that has just dropped the keys of a lost group, and its former keys."""
    stale, others, expected_keys = await lose_keys_of_stopped_member(harness, needs_snapshot)
    snapshot_index = stale.drive.image.replica.snapshot.point.index
    stale.start()
    async with asyncio.timeout(60):
        while not stale.replica or stale.replica.state.interval != others[0].replica.state.interval:
            await asyncio.sleep(0.01)
    assert (stale.drive.image.replica.snapshot.point.index > snapshot_index) == needs_snapshot
    return stale, expected_keys


async def check_recovery(harness, node, expected_keys):
    await harness.recover_ranges(node)
    await harness.wait_until_settled()
    assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("needs_snapshot", [False, True], ids=["entries", "snapshot"])
@pytest.mark.parametrize("delay", [0.0, 0.5, 2.0])
def test_a_reboot_just_after_catching_up_keeps_the_old_copy(harness, needs_snapshot, delay):
    @harness.run_test
    async def run_steps():
        stale, expected_keys = await catch_up_after_loss(harness, needs_snapshot)
        await asyncio.sleep(delay)
        stale.reboot()
        await check_recovery(harness, stale, expected_keys)


@pytest.mark.parametrize("needs_snapshot", [False, True], ids=["entries", "snapshot"])
@pytest.mark.parametrize("fault", ["failed write", "no space"])
def test_a_member_without_room_for_both_copies_keeps_the_old_one(
    harness, monkeypatch, fault, needs_snapshot
):
    async def refuse_copy(disk, stored):
        raise DiskFailedError("database or disk is full")

    if fault == "failed write":
        monkeypatch.setattr(SimulatedDisk, "save_quarantined", refuse_copy)

    @harness.run_test
    async def run_steps():
        stale, _, expected_keys = await lose_keys_of_stopped_member(harness, needs_snapshot)
        if fault == "no space":
            stale.drive.capacity_bytes = 2 * stale.drive.image.count_bytes()
        stale.start()
        await asyncio.sleep(30)
        stale.drive.capacity_bytes = math.inf
        stale.reboot()
        await check_recovery(harness, stale, expected_keys)
        await harness.wait_until(lambda: not stale.drive.image.quarantined)
