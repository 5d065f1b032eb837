"""A recovery election needs electors that vouch for the log in every majority of its slots."""

import asyncio

import pytest

from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys
from tests.support.simulation.recovery_steps import damage_disks, resume_nodes
from tests.support.simulation.script import skip_fence_check


@pytest.fixture
def harness(monkeypatch):
    with skip_fence_check():
        yield RecoveryHarness(0, monkeypatch)


async def check_no_election(stale_nodes, current_nodes):
    for node in current_nodes:
        node.host.pause(stop_clock=False)
    start_nodes(stale_nodes)
    for _ in range(40):
        await asyncio.sleep(1)
        assert not any(node.is_leader for node in stale_nodes)


@pytest.mark.parametrize(
    ("is_restored", "keeps_watermarks"), [(False, False), (False, True), (True, True)]
)
def test_replaced_voter_of_three_is_not_elected(harness, is_restored, keeps_watermarks):
    async def run_steps():
        [[*damaged, replaced]] = await harness.start_groups(1, founder_count=3)
        images = {node: node.drive.image for node in damaged}
        replaced.kill()
        await asyncio.sleep(10)
        [successor] = harness.add_nodes(1)
        await asyncio.sleep(20)
        assert len(successor.replica.log.configuration.get_slots()) == 3
        await harness.register_rows(10)
        expected_keys = get_keys(successor)
        damage_disks(damaged, images if is_restored else None, keeps_watermarks)
        await check_no_election([*damaged, replaced], [successor])
        reason = replaced.peer.get_status().unready_reason
        assert "topicring recover" in reason
        assert "later member" in reason

        resume_nodes([successor])
        harness.exchange.monitor.retire_group(successor.stored_identity.group_id)
        [takeover] = await harness.recover_ranges(replaced)
        assert takeover.peer == successor.name
        await harness.check_nothing_is_lost()
        assert set(expected_keys) <= set(harness.list_stored_keys())

    harness.run_test(run_steps)


def test_learner_of_a_single_voter_is_not_elected_by_its_empty_disk(harness):
    async def run_steps():
        [[founder, *lost]] = await harness.start_groups(1, founder_count=3)
        harness.destroy_nodes(lost)
        await harness.recover_ranges(founder)
        [learner] = harness.add_nodes(1)
        await harness.wait_until(
            lambda: learner.replica and learner.replica.log.applied_index, poll_interval=0.0002
        )
        assert len(learner.replica.log.latest_configuration.get_slots()) == 1
        learner.kill()
        others = harness.add_nodes(4)
        await asyncio.sleep(30)
        await harness.register_rows(10)
        damage_disks([founder])
        await check_no_election([founder, learner], others)
        resume_nodes(others)
        await harness.check_nothing_is_lost()

    harness.run_test(run_steps)


def test_recover_keeps_the_third_copy_after_a_power_cut_with_two_lost_disks(harness):
    async def run_steps():
        [nodes] = await harness.start_groups(1, founder_count=3)
        cut_power(nodes)
        damage_disks(nodes[:2])
        await check_no_election(nodes, [])
        harness.exchange.monitor.retire_group(nodes[2].stored_identity.group_id)
        [takeover] = await harness.recover_ranges(nodes[2])
        assert not takeover.empty_ranges
        await harness.check_nothing_is_lost()

    harness.run_test(run_steps)
