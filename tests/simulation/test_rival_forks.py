"""Two histories of one group meet, on whole peers."""

import asyncio

import pytest

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.fork_steps import (
    create_rival_forks,
    form_second_group,
    grow_from_cold_backup,
)
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys
from tests.support.simulation.recovery_operator import execute_plan, preview_recovery
from tests.support.simulation.recovery_steps import damage_disks, resume_nodes
from tests.support.simulation.script import Controller
from topicring.model.errors import UnavailableError


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


def test_second_group_gives_way_although_its_wall_clocks_are_earlier(harness):
    async def run_steps():
        founders, images, others = await grow_from_cold_backup(harness)
        expected_keys = get_keys(others[0])
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("topicring.raft.core.recovery._RANDOM_BITS", 1)  # Gives the lower id.
            await form_second_group(harness, founders, images, others)
        resume_nodes(others)
        await harness.wait_until_stable()
        assert all(get_keys(node) == expected_keys for node in founders + others)

    harness.run_test(run_steps)


def test_second_group_gives_way_although_a_member_without_proof_has_the_first_contact(harness):
    async def run_steps():
        founders, images, others = await grow_from_cold_backup(harness)
        expected_keys = get_keys(others[0])
        await form_second_group(harness, founders, images, others)
        *electors, rebooted = founders
        rebooted.reboot()
        await asyncio.sleep(15)
        with Controller(harness.exchange).partition_nodes(electors, others):
            resume_nodes(others)
            await asyncio.sleep(20)
        await harness.wait_until_stable()
        assert all(get_keys(node) == expected_keys for node in founders + others)

    harness.run_test(run_steps)


def test_rival_fork_stays_closed_after_restarts_without_the_other_side(harness):
    async def run_steps():
        founders, others = await create_rival_forks(harness)
        resume_nodes(others)
        await harness.wait_until(lambda: all(n.peer.membership.has_rival_fork for n in founders))
        cut_power(others)  # Their announcements would close a reopened copy again.
        for _ in range(2):
            cut_power(founders)
            start_nodes(founders)
            for _ in range(300):
                await asyncio.sleep(0.1)
                assert not any(node.replica for node in founders)
            assert all("--keep" in node.peer.get_status().unready_reason for node in founders)

    harness.run_test(run_steps)


@pytest.mark.parametrize("is_second_kept", [False, True])
def test_rival_forks_stop_until_an_operator_chooses(harness, is_second_kept):
    async def run_steps():
        founders, others = await create_rival_forks(harness)
        nodes, kept = founders + others, founders[0] if is_second_kept else others[0]
        expected_keys = get_keys(kept)
        resume_nodes(others)
        for _ in range(2):
            await asyncio.sleep(20)
            assert all("--keep" in node.peer.get_status().unready_reason for node in nodes)
            assert not any(node.drive.image.quarantined for node in nodes)
            cut_power(nodes)
            start_nodes(nodes)

        await asyncio.sleep(5)
        with pytest.raises(UnavailableError, match="--keep"):
            await preview_recovery(nodes[1])
        report = await preview_recovery(nodes[1], [kept.name])
        await execute_plan(nodes[1], report)
        await harness.wait_until_stable()
        assert all(get_keys(node) == expected_keys for node in nodes)

    harness.run_test(run_steps)


def test_range_record_of_another_peer_prevents_a_second_group(harness):
    async def run_steps():
        founders, images, others = await grow_from_cold_backup(harness)
        others[1].drive.is_failing = True  # It closes its replica, and goes on with gossip.
        await harness.register_rows(1)
        await harness.wait_until(lambda: others[1].replica is None)
        others[0].host.pause(stop_clock=False)
        damage_disks(founders, images)
        harness.exchange.choose_seeds = lambda _: [others[1].address]
        start_nodes(founders)
        for _ in range(30):
            await asyncio.sleep(1)
            assert not any(node.is_leader for node in founders)
        others[1].drive.is_failing = False
        resume_nodes(others[:1])
        await harness.check_nothing_is_lost()

    harness.run_test(run_steps)


def test_member_behind_its_own_reports_joins_under_a_new_id(harness):
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        node, *_, leader = sorted(nodes, key=lambda node: node.is_leader)
        old_id = node.replica.identity.member_id
        progress = leader.replica.log._node.leader.tracker.followers[old_id]
        progress.earlier_synced_index = node.replica.log.last_index + 1
        await harness.check_nothing_is_lost()
        assert node.replica.identity.member_id != old_id
        assert node.drive.image.quarantined

    harness.run_test(run_steps)
