"""A member that catches up has the keys of a lost group on its disk at every moment."""

import asyncio

import pytest

from tests.simulation.disk import SimulatedDisk
from tests.simulation.recovery_harness import get_keys, sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from topicring.raft.storage.disk import DiskFailedError

# ruff: noqa: F811


async def catch_up_after_loss(harness, needs_snapshot=False):
    """Return a member that has just dropped the keys of a lost group, and its former keys."""
    source, target = await harness.start_groups(2)
    stale, *others = sort_leader_last(source)
    expected_keys = get_keys(stale)
    stale.kill()
    snapshot_index = stale.drive.image.replica.snapshot.point.index
    harness.request_handoff(others, target)
    await harness.wait_until(lambda: len(get_keys(others[0])) < len(expected_keys))
    await asyncio.sleep(2)
    harness.destroy_nodes(target)
    if needs_snapshot:
        for node in others:
            log = node.replica.log
            log._log.trim(log._applier.applied_index)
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


@pytest.mark.xfail(strict=True, reason="a member without room for both copies still catches up")
def test_a_member_without_room_for_both_copies_keeps_the_old_one(harness, monkeypatch):
    async def refuse_copy(disk, stored):
        raise DiskFailedError("database or disk is full")

    monkeypatch.setattr(SimulatedDisk, "save_quarantined", refuse_copy)

    @harness.run_test
    async def run_steps():
        await check_recovery(harness, *await catch_up_after_loss(harness))
