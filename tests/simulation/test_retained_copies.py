"""A returning member keeps the keys that its group has given away, while their owner is lost."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from tests.support.simulation.recovery_steps import lose_other_group, split_without_one_member
from topicring.model.errors import UnavailableError


@pytest.mark.parametrize("is_restarted", [False, True])
def test_an_older_member_of_a_live_group_restores_the_keys_of_a_lost_one(harness, is_restarted):
    @harness.run_test
    async def run_steps():
        stale, _ = await lose_other_group(harness)
        harness.restore_nodes([stale])
        if is_restarted:
            await asyncio.sleep(100)
            stale.reboot()
        takeovers = await harness.recover_ranges(stale)
        assert not any(takeover.empty_ranges for takeover in takeovers)
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_member_that_catches_up_keeps_the_keys_of_a_lost_group(harness, fault):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source)
        expected_keys = get_keys(stale)
        getattr(stale.process, fault)()
        harness.request_handoff(others, target)
        await asyncio.sleep(30)
        assert len(get_keys(others[0])) < len(expected_keys)
        harness.destroy_nodes(target)
        stale.process.resume() if fault == "pause" else stale.start()
        await harness.recover_ranges(others[0])
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


def test_the_old_copy_is_deleted_once_its_owner_returns(harness):
    @harness.run_test
    async def run_steps():
        stale, lost = await lose_other_group(harness)
        harness.restore_nodes([stale])
        await asyncio.sleep(100)
        assert stale.is_ready and len(stale.drive.image.quarantined) == 1
        harness.restore_nodes(lost)
        await asyncio.sleep(60)
        assert not stale.drive.image.quarantined


def test_no_copy_is_kept_in_a_healthy_ring(harness):
    @harness.run_test
    async def run_steps():
        stale, _ = await split_without_one_member(harness, 2)
        harness.restore_nodes([stale])
        await asyncio.sleep(10)
        assert stale.is_ready and not stale.drive.image.quarantined


@pytest.mark.parametrize("is_listed", [False, True], ids=["removed", "still a member"])
def test_an_old_copy_that_returns_during_a_recovery_stops_it(harness, is_listed):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source)
        expected_keys = get_keys(stale)
        stale.kill()
        harness.request_handoff(others, target)
        await harness.wait_until(lambda: len(get_keys(others[0])) < len(expected_keys))
        if not is_listed:
            harness.add_nodes(1)
        await asyncio.sleep(5 if is_listed else 30)
        harness.destroy_nodes(target)
        recovery = asyncio.ensure_future(harness.recover_ranges(others[0]))
        await harness.wait_until(lambda: others[0].peer.membership.fences.fences)
        with harness.refuse_connections([stale]):  # Until it has read its disk.
            stale.start()
            await asyncio.sleep(3)
        with pytest.raises(UnavailableError, match="has changed since the survey"):
            await recovery
        await harness.recover_ranges(others[0])
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys
