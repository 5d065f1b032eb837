"""`recover` without a grant, and `--trust-disk`: a majority of intact disks elects a leader."""

import asyncio

import pytest

from tests.support.simulation.election_operator import confirm_election, plan_election
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import LEADER_LOSS_DELAY, RecoveryHarness, get_keys
from tests.support.simulation.script import define_script_test, run_script
from topicring.cli.status import summarize_ring
from topicring.model.errors import UnavailableError
from topicring.server.views import describe_ring

# Far longer than any delay before an election.
OUTAGE_DURATION = 60.0


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


def get_groups(controller):
    return [controller.get_voters(group_id) for group_id in controller.get_group_ids()]


def reboot_nodes(nodes, *, missing=(), images=None, trusts_disk=False):
    """Cut the power of `nodes` and of `missing`, and start only `nodes` again."""
    for node in (*nodes, *missing):
        node.host.power_off()
        node.host.power_on()
    for node in nodes:
        if images:
            node.drive.restore(images[node])
        node.trusts_disk = trusts_disk
        node.start()


def get_unready_reason(node):
    return node.peer.get_status().unready_reason


@pytest.mark.parametrize("voter_count", [3, 4, 5])
def test_rebooted_majority_waits_for_recover_and_names_the_missing_voter(voter_count):
    async def cut_power(controller):
        [[missing, *others]] = get_groups(controller)
        key = controller.client.history.keys[0]
        await controller.update_key(key, missing)
        reboot_nodes(others, missing=[missing])
        await asyncio.sleep(OUTAGE_DURATION)
        for node in others:
            assert f"waiting for {missing.name};" in get_unready_reason(node)
            assert "`topicring recover`" in get_unready_reason(node)
            [entry] = describe_ring(node.peer).ranges
            assert (entry.healthy_voters, entry.unreachable) == ([], [missing.name])
        plan = await confirm_election(others[-1])
        assert plan.electors == sorted(node.name for node in others)
        assert plan.missing_voters == [missing.name]
        assert await controller.read_replica(key, others[-1], others[-1], timeout=5.0)
        assert not any(node.peer.membership.fences.fences for node in others)
        missing.start()
        await controller.exchange.wait_until_converged()
        assert not any(node.drive.image.quarantined for node in (missing, *others))

    run_script(cut_power, [voter_count])


@pytest.mark.parametrize("missing_count", [1, 2])
def test_trusted_majority_serves_after_a_power_cut(missing_count):
    async def cut_power(controller):
        [voters] = get_groups(controller)
        missing, others = voters[:missing_count], voters[missing_count:]
        reboot_nodes(others, missing=missing, trusts_disk=True)
        await asyncio.sleep(25.0)
        assert all(node.is_ready for node in others)
        await controller.update_key(controller.client.history.keys[0], others[0])
        for node in missing:
            node.start()

    run_script(cut_power, [5])


@pytest.mark.parametrize("trusts_disk", [False, True])
def test_ring_of_three_needs_a_confirmation_after_a_power_cut(trusts_disk):
    async def cut_power(controller):
        [voters] = get_groups(controller)
        reboot_nodes(voters, trusts_disk=trusts_disk)
        await asyncio.sleep(15.0 if trusts_disk else OUTAGE_DURATION)
        assert all(node.is_ready == trusts_disk for node in voters)
        if not trusts_disk:
            assert all("`topicring recover`" in get_unready_reason(node) for node in voters)
            assert not (await confirm_election(voters[0])).missing_voters

    run_script(cut_power, [3])


@define_script_test(5, 5)
async def test_trust_disk_does_not_resume_a_ring_in_which_each_range_lacks_a_voter(controller):
    groups = get_groups(controller)
    missing, others = [nodes[0] for nodes in groups], [n for nodes in groups for n in nodes[1:]]
    reboot_nodes(others, missing=missing, trusts_disk=True)
    await asyncio.sleep(OUTAGE_DURATION)
    assert not any(node.is_ready for node in others)
    for node in others:
        ring = describe_ring(node.peer)
        assert not any(entry.healthy_voters for entry in ring.ranges)
        assert summarize_ring(ring).leaderless_count == 2
    assert (await confirm_election(others[0])).may_have_missed_recovery
    await asyncio.sleep(10.0)
    assert all(node.is_ready for node in others)
    for node in missing:
        node.start()


@define_script_test(10)
async def test_trust_disk_sees_a_split_that_the_checkpoint_lacks(controller):
    [group_id] = controller.get_group_ids()
    await controller.complete_handoff("split", group_id)
    await controller.exchange.wait_until_converged()
    nodes, majority = list(controller.exchange.nodes.values()), controller.get_voters(group_id)[:3]
    missing = [node for node in nodes if node not in majority]
    reboot_nodes(majority, missing=missing, trusts_disk=True)
    await asyncio.sleep(OUTAGE_DURATION)
    assert not any(node.is_leader for node in majority)
    for node in missing:
        node.start()


@pytest.mark.parametrize("cut_off_count", [1, 2])
def test_cut_off_minority_gets_no_election_and_no_advice_to_recover(cut_off_count):
    async def cut_off_nodes(controller):
        [voters] = get_groups(controller)
        minority = voters[:cut_off_count]
        with controller.partition_nodes(minority, voters):
            reboot_nodes(minority, trusts_disk=True)
            await asyncio.sleep(OUTAGE_DURATION)
            assert await plan_election(minority[0]) is None
            assert voters[-1].name in get_unready_reason(minority[0])
            assert "recover" not in get_unready_reason(minority[0])

    run_script(cut_off_nodes, [5])


@define_script_test(5)
async def test_group_that_needs_no_operator_gets_no_plan(controller):
    [voters] = get_groups(controller)
    assert await plan_election(voters[1]) is None
    voters[0].kill()
    for node in voters[1:]:
        node.drive.hang_writes()  # No vote is stored, so the ordinary election stays unfinished.
    await asyncio.sleep(LEADER_LOSS_DELAY)
    assert await plan_election(voters[1]) is None
    for node in voters:
        node.drive.resume_writes()
        node.start()


@define_script_test(5)
async def test_disk_that_its_watermark_shows_to_be_old_is_not_confirmed(controller):
    [[leader, current, restored, *lagging]] = get_groups(controller)
    image = restored.drive.image
    for node in lagging:
        node.kill()
    await controller.update_key(controller.client.history.keys[0], leader)
    restored.kill()
    reboot_nodes(lagging, missing=[leader, current], trusts_disk=True)
    restored.drive.restore(image)
    restored.trusts_disk = True
    restored.start()
    await asyncio.sleep(OUTAGE_DURATION)
    assert await plan_election(restored) is None
    assert not any(node.is_leader for node in (restored, *lagging))
    leader.start()
    current.start()


@define_script_test(3)
async def test_confirmation_does_not_cover_a_voter_that_rebooted_after_the_plan(controller):
    [[missing, first, second]] = get_groups(controller)
    reboot_nodes([first, second], missing=[missing])
    await asyncio.sleep(LEADER_LOSS_DELAY)
    plan = await plan_election(first)
    reboot_nodes([second])
    await asyncio.sleep(LEADER_LOSS_DELAY)
    with pytest.raises(UnavailableError, match="nothing was done"):
        await first.process.run(first.peer.election.run_election(plan.plan_id))
    missing.start()


def test_elector_that_is_still_copying_gets_a_snapshot_before_the_first_commit(harness):
    """The recovery entry needs that elector, and no member can apply anything before it."""

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1, founder_count=3)
        nodes += harness.add_nodes(2)
        await harness.wait_until_stable()
        copying = nodes[-1]
        copying.kill()
        copying.drive.wipe()
        copying.start()
        await harness.wait_until(lambda: copying.stored_identity, 0.0001)
        assert not copying.drive.image.replica.snapshot.point.index
        reboot_nodes(nodes)
        await harness.check_nothing_is_lost()


def test_new_copy_of_an_old_snapshot_is_not_confirmed_with_a_replaced_voter(harness, monkeypatch):
    """A restarted leader of 0.6.0 has applied only its checkpoint, which lists the 3 founders."""
    monkeypatch.setattr("topicring.raft.core.node.Node._restore_commit_index", lambda _: None)

    @harness.run_test
    async def run_steps():
        [[founder, copying, replaced]] = await harness.start_groups(1, founder_count=3)
        replaced.decommission()
        others = [founder, *harness.add_nodes(3)]
        await harness.wait_until_stable()
        await harness.register_rows(10)
        copying.kill()
        copying.drive.wipe()
        copying.start()
        await harness.wait_until(lambda: copying.stored_identity, 0.0001)
        reboot_nodes([copying, *others])
        await harness.wait_until(lambda: copying.drive.image.replica.snapshot.point.index, 0.0001)
        assert copying.drive.image.replica.snapshot.point.configuration.index == 1
        partition = Partition(frozenset({copying.name, replaced.name}))
        harness.exchange.fabric.add_partition(partition)
        reboot_nodes([copying])
        harness.restore_nodes([replaced])
        await asyncio.sleep(OUTAGE_DURATION)
        assert await confirm_election(replaced) is None
        assert await confirm_election(copying) is None
        harness.exchange.fabric.remove_partition(partition)
        await harness.check_nothing_is_lost()


def test_majority_that_knows_its_fence_gets_no_election(harness):
    @harness.run_test
    async def run_steps():
        [[survivor, other, *majority]] = await harness.start_groups(1)
        harness.destroy_nodes(majority)
        await harness.recover_ranges(survivor)
        other.kill()
        for node in majority:
            node.trusts_disk = True
        harness.restore_nodes(majority)
        await asyncio.sleep(1.0)
        assert await plan_election(majority[0]) is None
        other.start()
        await harness.check_nothing_is_lost()


# The limits of docs/promises.md: what does happen after a false statement, or beyond 2 old disks.


async def restore_founders(harness, founder_count, restored_count):
    """Reboot founders on old disks, out of reach of the later voters. Return both lists."""
    [founders] = await harness.start_groups(1, founder_count)
    images = {node: node.drive.image for node in founders}
    others = harness.add_nodes(4)
    await harness.wait_until_stable()
    await harness.register_rows(10)
    await asyncio.sleep(8.0)  # Learners defer their syncs.
    harness.exchange.monitor.observe_replica = lambda _: None  # It requires a single history.
    restored, others = founders[:restored_count], founders[restored_count:] + others
    partition = Partition(frozenset(node.name for node in restored))
    harness.exchange.fabric.add_partition(partition)
    reboot_nodes(restored, images=images)
    await asyncio.sleep(OUTAGE_DURATION)
    return restored, others, partition


@pytest.mark.parametrize("restored_count", [2, 3])
def test_falsely_confirmed_disks_answer_from_old_data_until_the_first_contact(
    harness, restored_count
):
    @harness.run_test
    async def run_steps():
        restored, others, partition = await restore_founders(harness, 3, restored_count)
        expected_keys = get_keys(others[0])
        assert not any(node.is_leader for node in restored)
        assert await confirm_election(restored[0])
        await asyncio.sleep(1.0)
        assert set(get_keys(restored[0])) < set(expected_keys)
        harness.exchange.fabric.remove_partition(partition)
        await harness.wait_until_stable()
        assert all(get_keys(node) == expected_keys for node in restored + others)


def test_group_whose_voters_are_all_rolled_back_together_loses_the_later_writes(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        images, old_keys = {node: node.drive.image for node in nodes}, get_keys(nodes[0])
        await harness.register_rows(10)
        harness.exchange.monitor.observe_replica = lambda _: None
        reboot_nodes(nodes, images=images)
        await harness.wait_until_stable()
        assert all(get_keys(node) == old_keys for node in nodes)


def test_falsely_confirmed_disk_loses_the_write_that_only_absent_voters_have(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        *lagging, restored, first, second = sorted(nodes, key=lambda node: node.is_leader)
        images, old_keys = {node: node.drive.image for node in nodes}, get_keys(restored)
        for node in lagging:
            node.kill()
        assert await harness.client.send_write(harness.create_registration(1), node=second)
        expected_keys = get_keys(second)
        harness.exchange.monitor.observe_replica = lambda _: None
        reboot_nodes([restored, *lagging], missing=[first, second], images=images)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert await confirm_election(restored)
        await asyncio.sleep(1.0)
        assert get_keys(restored) == old_keys != expected_keys


def test_trusted_majority_that_was_given_up_answers_from_old_data_while_it_is_out_of_reach(harness):
    @harness.run_test
    async def run_steps():
        [[survivor, _, *majority]] = await harness.start_groups(1)
        harness.destroy_nodes(majority)
        await harness.recover_ranges(survivor)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: spare.is_ready)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.register_rows(1)
        harness.exchange.fabric.add_partition(Partition(frozenset(n.name for n in majority)))
        for node in majority:
            node.trusts_disk = True
        harness.restore_nodes(majority)
        await harness.wait_until(lambda: all(node.is_ready for node in majority))
        assert set(get_keys(majority[0])) < set(get_keys(survivor))
