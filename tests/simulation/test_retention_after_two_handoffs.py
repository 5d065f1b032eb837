"""A retained copy stays available to a recovery while any of its keys has no live owner."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from topicring.fencing.retention import OWNER_CHECK_PERIOD
from topicring.raft.core import sender


async def move_keys(harness, source, target):
    row_count = len(get_keys(source[-1]))
    harness.request_handoff(source, target)
    await harness.wait_until(lambda: len(get_keys(source[-1])) < row_count)
    await asyncio.sleep(2)


async def check_recovery(harness, node, expected_keys):
    await harness.recover_ranges(node)
    await harness.wait_until_stable()
    missing_count = len(set(expected_keys) - set(harness.list_stored_keys()))
    assert not missing_count, "rows are missing"


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_copy_is_kept_for_a_handoff_that_arrives_after_it_is_saved(harness, monkeypatch, fault):
    @harness.run_test
    async def run_steps():
        stopped, source, lost = await harness.start_groups(3)
        stale, *others = sort_leader_last(source)
        expected_keys = get_keys(stale)
        getattr(stale.process, fault)()
        await asyncio.sleep(20)
        await move_keys(harness, others, stopped)
        await move_keys(harness, others, lost)
        harness.destroy_nodes(lost)
        for node in stopped:
            node.kill()
        with monkeypatch.context() as patch:  # The two handoffs arrive in separate appends.
            patch.setattr(sender, "_MAX_BATCH_BYTES", 256)
            patch.setattr(sender, "_MEMBER_WINDOW_BYTES", 512)
            stale.process.resume() if fault == "pause" else stale.start()
            await asyncio.sleep(10)
        for node in stopped:
            node.start()
        await asyncio.sleep(3 * OWNER_CHECK_PERIOD)
        await check_recovery(harness, stale, expected_keys)
        await harness.wait_until(lambda: not stale.peer.membership.quarantine.origins)


def test_a_newer_retained_copy_does_not_hide_an_older_one(harness):
    @harness.run_test
    async def run_steps():
        first, source, second = await harness.start_groups(3)
        stale, *others = sort_leader_last(source)
        expected_keys = get_keys(stale)
        for copy_count, target in enumerate((first, second), 1):
            stale.kill()
            await move_keys(harness, others, target)
            harness.destroy_nodes(target)
            stale.start()
            await asyncio.sleep(OWNER_CHECK_PERIOD)
            assert len(stale.drive.image.quarantined) == copy_count
        await check_recovery(harness, stale, expected_keys)


def test_a_copy_that_returns_after_its_keys_restarted_empty_is_kept(harness):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source)
        stale.decommission()
        harness.add_nodes(1)
        await move_keys(harness, others, target)
        for node in target:
            node.kill()
        harness.restore_nodes([stale])
        await harness.wait_until(lambda: stale.drive.image.quarantined)
        stale.kill()
        harness.destroy_nodes(target)
        [takeover] = await harness.recover_ranges(others[0])
        assert takeover.empty_ranges
        stale.start()
        await asyncio.sleep(6 * OWNER_CHECK_PERIOD)
        assert stale.drive.image.quarantined
