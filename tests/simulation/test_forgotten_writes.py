"""The last holder of a write that its group has forgotten returns, and no leader checks its log."""

import asyncio

import pytest

from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from tests.support.simulation.recovery_steps import (
    register_later_rows,
    resume_nodes,
    roll_back_majority,
)
from topicring.raft.driver.catch_up import EntrySource
from topicring.recovery.lost_copies import CHECK_PERIOD


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


async def remove_member(harness, node, other):
    def is_member():
        return any(m.peer.name == node.name for m in other.replica.log.configuration.members)

    harness.add_nodes(2)
    for _ in range(180):
        await asyncio.sleep(10)
        if not is_member():
            return
    raise TimeoutError(f"{node.name} is still a member")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_removed_holder_of_a_forgotten_write_keeps_its_copy_and_raises_an_alert(
    harness, is_restarted
):
    @harness.run_test
    async def run_steps():
        resumed, (holder, other), expected_keys = await roll_back_majority(harness, write_count=2)
        other.kill()
        harness.destroy_nodes([other])
        await register_later_rows(harness, resumed[0], write_count=10)
        await remove_member(harness, holder, resumed[0])
        if is_restarted:
            holder.kill()
        resume_nodes([holder])
        if is_restarted:
            holder.start()
        await asyncio.sleep(6 * CHECK_PERIOD)
        assert set(expected_keys) - set(get_keys(resumed[0]))
        assert "lost_writes" in holder.peer.get_status().faults


def test_removed_member_whose_writes_the_group_has_keeps_no_copy(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        absent, *_, leader = sort_leader_last(nodes)
        for _ in range(3):
            await harness.register_rows(10)
        absent.kill()
        await register_later_rows(harness, leader, write_count=3)
        await remove_member(harness, absent, leader)
        absent.start()
        await harness.wait_until(lambda: absent.is_ready)
        assert absent.peer.membership.quarantine.added_count == 0


def test_holder_that_gets_a_snapshot_keeps_its_copy_and_raises_an_alert(harness, monkeypatch):
    monkeypatch.setattr(EntrySource, "has_entries", lambda *_: False)

    @harness.run_test
    async def run_steps():
        resumed, (holder, other), expected_keys = await roll_back_majority(harness, write_count=2)
        other.kill()
        harness.destroy_nodes([other])
        await register_later_rows(harness, resumed[0], write_count=10)
        [leader] = (node for node in resumed if node.is_leader)
        leader.replica.log._log.trim(leader.replica.log.applied_index)
        resume_nodes([holder])
        await asyncio.sleep(6 * CHECK_PERIOD)
        assert holder.is_ready and set(expected_keys) - set(get_keys(holder))
        assert "lost_writes" in holder.peer.get_status().faults
