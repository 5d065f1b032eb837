"""A member that catches up has the keys of a lost group on its disk at every moment."""

import asyncio
import math

import pytest

from tests.support.simulation.disk import SimulatedDisk
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    get_keys,
    preview_recovery,
    sort_leader_last,
)
from topicring.fencing.quarantine_store import QuarantineStore
from topicring.model.errors import UnavailableError
from topicring.storage.errors import DiskFailedError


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
            await node.process.run(log.request_checkpoint())  # The disk drops the entries too.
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
    await harness.wait_until_stable()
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


def test_a_member_without_room_for_a_snapshot_does_not_block_a_recovery(harness):
    @harness.run_test
    async def run_steps():
        stale, others, expected_keys = await lose_keys_of_stopped_member(harness, True)
        stale.drive.capacity_bytes = stale.drive.image.count_bytes() + 1000
        stale.start()
        await harness.wait_until(lambda: stale.replica and stale.replica.log.cannot_hold_copy)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        with pytest.raises(UnavailableError, match="no disk space to keep its old copy"):
            await preview_recovery(others[0])
        await harness.recover_ranges(others[0])
        stale.drive.capacity_bytes = math.inf
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


def test_no_keys_restart_empty_while_a_member_of_a_live_group_has_a_failed_disk(
    harness, monkeypatch
):
    async def refuse_write(*_):
        raise DiskFailedError("database or disk is full")

    @harness.run_test
    async def run_steps():
        stale, others, expected_keys = await lose_keys_of_stopped_member(harness, False)
        with monkeypatch.context() as patch:
            patch.setattr(QuarantineStore, "_write_origins", refuse_write)
            stale.start()
            await harness.wait_until(lambda: stale.peer and stale.peer.membership.disk_error)
            with pytest.raises(UnavailableError, match=stale.name):
                await preview_recovery(others[0])
        await harness.wait_until(lambda: stale.drive.image.quarantined)
        await check_recovery(harness, stale, expected_keys)
