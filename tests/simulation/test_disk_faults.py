"""Moved, old, cloned and lost data directories, reboots, and founders that die."""

import asyncio
import contextlib
import math
from unittest import mock

import pytest

from tests.support.simulation.disk_steps import (
    commit_on_two_disks,
    cut_power,
    get_voters,
    start_nodes,
    update_first_key,
)
from tests.support.simulation.election_operator import confirm_election
from tests.support.simulation.invariants import check_stored_rows
from tests.support.simulation.recovery_operator import recover_blocked_groups, recover_ranges
from tests.support.simulation.run import apply_load, run_scenario
from tests.support.simulation.scenario import build_plain_scenario
from tests.support.simulation.script import define_script_test, run_script, skip_fence_check
from tests.support.simulation.workload import Workload
from topicring.model.errors import TopicringError, UnavailableError
from topicring.model.ring import Member
from topicring.protocol.membership_messages import FoundRequest, RemovalNotice
from topicring.protocol.raft_state import Lineage, Recovery
from topicring.raft.core.node import Node
from topicring.storage.disk import Identity


def get_recoveries(node):
    return node.replica.log.latest_configuration.settings.recoveries


@contextlib.contextmanager
def forbid_snapshot_transfers():
    with mock.patch.object(Node, "begin_install", side_effect=AssertionError("a snapshot")):
        yield


@pytest.mark.parametrize("is_other_host", [False, True])
def test_abandoned_directory_forms_no_quorum_with_lagging_voters(is_other_host):
    async def move_directory(controller):
        exchange = controller.exchange
        leader, current, moved, *lagging = get_voters(controller)
        original = moved.drive
        moved.kill()
        moved.drive = moved.copy_drive(exchange.add_spare_host(moved) if is_other_host else None)
        moved.start()
        await asyncio.sleep(10)
        for node in lagging:
            node.kill()
        key = await update_first_key(controller, leader)
        for node in (leader, current, moved):
            node.kill()
        moved.drive = original
        start_nodes([moved, *lagging])
        await asyncio.sleep(30)
        for node in (moved, *lagging):
            assert not await controller.read_replica(key, moved, node)
        start_nodes([leader, current])

    with skip_fence_check():
        run_script(move_directory, [5])


@pytest.mark.parametrize("role_index", [0, 1], ids=["leader", "follower"])
def test_clone_answers_no_stale_read_and_stalls_no_write(role_index):
    async def run_clone(controller):
        voters = get_voters(controller)
        clone = controller.exchange.add_clone(voters[role_index])
        clone.start()
        for _ in range(20):
            await asyncio.sleep(0.5)
            key = await update_first_key(controller, voters[2])
            for node in (clone, voters[role_index]):
                await controller.read_replica(key, voters[3], node)
        assert not clone.is_ready
        clone.decommission()

    run_script(run_clone, [5])


@define_script_test(7)
async def test_rebooted_voter_keeps_its_log_and_its_slot(controller):
    leader, node, *_ = get_voters(controller)
    old_id = node.replica.identity.member_id
    with forbid_snapshot_transfers():
        node.reboot()
        await asyncio.sleep(8)
    voter_ids = leader.replica.log.configuration.get_voter_ids()
    assert node.is_ready
    assert node.replica.identity.member_id in voter_ids
    assert old_id not in voter_ids
    assert not get_recoveries(node)


@define_script_test(7, 7)
async def test_power_cut_of_the_whole_exchange_copies_no_snapshot(controller):
    nodes = list(controller.exchange.nodes.values())
    with forbid_snapshot_transfers():
        cut_power(nodes)
        start_nodes(nodes)
        await asyncio.sleep(8)
    assert all(node.is_ready and len(get_recoveries(node)) == 1 for node in nodes)


@define_script_test(9)
async def test_old_disk_fetches_a_snapshot_from_a_member_that_its_log_does_not_list(controller):
    nodes = list(controller.exchange.nodes.values())
    node, image = nodes[-1], nodes[-1].drive.image
    cut_power(nodes)
    start_nodes(nodes)
    await asyncio.sleep(15)
    node.kill()
    node.drive.restore(image)
    with mock.patch("topicring.raft.driver.transfer._MIN_DELEGATED_BYTES", 0):
        node.start()
        await asyncio.sleep(10)
        assert node.is_ready


@pytest.mark.parametrize("peer_count", [3, 5])
@pytest.mark.parametrize("delay", [0.0, 0.05, 0.5])
def test_peer_that_reboots_just_after_replacing_its_lost_disk(peer_count, delay):
    async def lose_disk(controller):
        _, node, *others = get_voters(controller)
        stopped = others[:1] if peer_count == 5 else []
        for other_node in (node, *stopped):
            other_node.kill()
        node.drive.wipe()
        node.start()
        await controller.exchange.wait_until(
            lambda: node.replica and node.replica.log.applied_index, poll_interval=0.005
        )
        await asyncio.sleep(delay)
        node.reboot()
        await asyncio.sleep(15)
        await update_first_key(controller, node)
        start_nodes(stopped)

    run_script(lose_disk, [peer_count])


@pytest.mark.parametrize(
    ("group_sizes", "lost_count"), [([5], 1), ([5], 2), ([4], 2), ([3], 1), ([4, 8], 2)]
)
def test_power_cut_after_which_some_voters_return_empty(group_sizes, lost_count):
    async def lose_disks(controller):
        voters = get_voters(controller)
        await update_first_key(controller, voters[0])
        cut_power(voters)
        for node in voters[:lost_count]:
            node.drive.wipe()
        start_nodes(voters[:lost_count])
        await asyncio.sleep(10)  # Where there is another group, they join it.
        start_nodes(voters)
        await asyncio.sleep(40)
        assert bool(await confirm_election(voters[-1])) == (len(voters) == 3)
        if len(voters) == 3:
            await controller.exchange.wait_until_converged()
        await update_first_key(controller, voters[-1])

    run_script(lose_disks, group_sizes)


@define_script_test(6)
async def test_starting_peer_does_not_vote_as_one_without_a_copy(controller):
    """A peer opens links, and waits for an unreachable member, before it starts its log."""
    *restored, intact, first, second = voters = get_voters(controller)
    [learner] = (node for node in controller.exchange.nodes.values() if node not in voters)
    images = [node.drive.image for node in restored]
    cut_power([first, second])
    learner.host.power_off()
    key = await update_first_key(controller, restored[0])
    cut_power([*restored, intact])
    for node, image in zip(restored, images, strict=True):
        node.drive.restore(image)
    start_nodes([*restored, first, second])
    await asyncio.sleep(5)
    intact.start()
    for _ in range(20):
        await asyncio.sleep(0.5)
        await controller.read_replica(key, first, first)
    assert await controller.read_replica(key, first, first)
    learner.host.power_on()
    learner.start()


@commit_on_two_disks
@define_script_test(3)
async def test_two_lost_disks_of_three_drop_only_unacknowledged_entries(controller):
    leader, follower, survivor = get_voters(controller)
    client, exchange = controller.client, controller.exchange
    key = await update_first_key(controller, leader)
    survivor.kill()
    applied_index = leader.replica.log.applied_index
    for _ in range(40):
        leader.replica.log.probe_members()
    request = client.create_update(key)
    attempt = asyncio.ensure_future(client.send_write(request, node=leader))
    await asyncio.sleep(0.1)
    assert leader.replica.log.applied_index > applied_index + 40
    assert not await controller.read_replica(key, leader, leader, timeout=0.1)
    assert request.writes[0].seen_at == math.inf

    for node in (leader, follower):
        node.kill()
        node.drive.wipe()
    assert not await attempt
    start_nodes([leader, follower, survivor])
    operator = asyncio.ensure_future(recover_blocked_groups(exchange))
    await exchange.wait_until(lambda: survivor.is_leader, poll_interval=0.01)
    assert [view.state for view in exchange.monitor.groups.values()] == [survivor.replica.state]
    await exchange.wait_until(lambda: exchange.counters["operator_recoveries"])
    operator.cancel()
    await exchange.wait_until_converged()
    await update_first_key(controller, survivor)
    assert not await client.send_write(request, node=survivor)  # Its key predates the recovery.
    assert await controller.read_replica(key, survivor, survivor)


@pytest.mark.parametrize("head_start", [0, 15])
@pytest.mark.parametrize("peer_count", [4, 5])
def test_empty_voters_elect_no_replaced_voter_while_a_newer_log_campaigns(peer_count, head_start):
    async def lose_disks(controller):
        exchange = controller.exchange
        *wiped, replaced = get_voters(controller)
        replaced.kill()
        await asyncio.sleep(5)
        newcomers = [exchange.add_node() for _ in range(peer_count - 3)]
        await exchange.wait_until(lambda: set(get_voters(controller)) == {*wiped, *newcomers})
        key = await update_first_key(controller, wiped[0])
        for node in (*wiped, *newcomers):
            node.kill()
        for node in wiped:
            node.drive.wipe()
        replaced.start()
        await asyncio.sleep(head_start)
        start_nodes([*wiped, *newcomers])
        for _ in range(60):
            await asyncio.sleep(0.5)
            await controller.read_replica(key, replaced, replaced)
        if peer_count == 4:  # Only 1 of its 3 voters has a copy.
            exchange.monitor.retire_group(replaced.stored_identity.group_id)
            await recover_ranges(exchange, replaced)
            await exchange.wait_until_converged()
        await update_first_key(controller, replaced)

    run_script(lose_disks, [3])


@pytest.mark.parametrize("is_power_cut", [False, True])
@pytest.mark.parametrize("is_loss", [False, True])
def test_disks_of_two_voters_and_of_every_learner_fail_together(is_loss, is_power_cut):
    async def damage_disks(controller):
        leader, follower, intact, *lagging = voters = get_voters(controller)
        nodes = list(controller.exchange.nodes.values())
        damaged = [leader, follower, *(node for node in nodes if node not in voters)]
        images = [node.drive.image for node in damaged]
        with controller.partition_nodes(lagging, nodes):
            key = await update_first_key(controller, leader)
            for node, image in zip(damaged, images, strict=True):
                node.kill()
                node.drive.wipe() if is_loss else node.drive.restore(image)
            intact.kill()
            if is_power_cut:
                cut_power(nodes)
        start_nodes(damaged + lagging)
        await asyncio.sleep(20)
        for node in lagging:
            assert not await controller.read_replica(key, node, node)
        intact.start()

    run_script(damage_disks, [8])


@pytest.mark.parametrize("has_watermark", [False, True])
def test_backups_from_before_a_split_answer_no_stale_read(has_watermark):
    async def restore_backups(controller):
        exchange, [source_id] = controller.exchange, controller.get_group_ids()
        images = {node: node.drive.image for node in exchange.nodes.values()}
        handoff = await controller.complete_handoff("split", source_id)
        await exchange.wait_until_converged()
        *restored, intact, first, second = controller.get_voters(handoff.target.group_id)
        key = controller.get_key(handoff.interval)
        for node in (first, second):
            node.kill()
        await controller.update_key(key, intact)
        for node in (*restored, intact):
            node.kill()
        for node in restored:
            node.drive.restore(images[node])
            if not has_watermark:
                node.drive.watermarks.clear()
        start_nodes([*restored, first, second])
        for _ in range(10):
            await asyncio.sleep(2)
            for node in (*restored, first, second):
                assert not await controller.read_replica(key, node, node, timeout=0.2)
        intact.start()

    run_script(restore_backups, [10])


@define_script_test(5)
async def test_empty_clone_cannot_vote_away_the_last_copy_of_a_write(controller):
    leader, wiped, intact, *lagging = voters = get_voters(controller)
    for node in lagging:
        node.kill()
    key = await update_first_key(controller, leader)
    cut_power(voters)
    clone = controller.exchange.add_clone(leader)
    for node in (clone, wiped):
        node.drive.wipe()
    start_nodes([*lagging, clone, wiped])
    await asyncio.sleep(20)
    assert not await controller.read_replica(key, lagging[0], lagging[0])
    intact.start()
    await controller.exchange.wait_until(lambda: intact.is_ready)
    assert await controller.read_replica(key, intact, intact, timeout=5.0)
    controller.exchange.replace_with_clone(clone)


@define_script_test(6, 5)
async def test_offer_for_a_split_does_not_end_a_membership_that_an_invitation_began(controller):
    own_id, other_id = controller.get_group_ids()
    voters = controller.get_voters(own_id)
    [node] = (node for node in controller.exchange.get_group_nodes(own_id) if node not in voters)
    membership, identity = node.peer.membership, node.replica.identity

    async def offer_and_accept_invitation():
        member_id = membership.offer_member_id(identity.member_id)
        membership._elector.invitation = Identity(identity.ring_id, other_id, 1)
        await membership.current.request_removal()
        await asyncio.sleep(0.5)
        assert membership.replica.identity.group_id == other_id
        members = (Member(member_id, node.info, is_voter=True),)
        with pytest.raises(UnavailableError, match="withdrew its offer"):
            await membership.create_group(FoundRequest(identity.ring_id, 2, members, None))
        assert membership.replica.identity.group_id == other_id

    await node.process.run(offer_and_accept_invitation())


def test_candidate_locates_an_empty_voter_that_only_its_unapplied_log_lists():
    async def move_peers(exchange):
        await exchange.bootstrap_ring(3)
        founders = list(exchange.nodes.values())
        newcomers = [exchange.add_node() for _ in range(2)]
        await exchange.wait_until_converged()
        await asyncio.sleep(20)
        leader = next(node for node in founders if node.is_leader)
        followers = [node for node in founders + newcomers if node is not leader]
        cut_power(followers)
        leader.replica.log.probe_members()  # No other log can win now.
        await asyncio.sleep(0.5)
        cut_power([leader])
        newcomers[1].drive.wipe()
        for node in (leader, newcomers[1]):
            node.port += 1
        with mock.patch.object(exchange, "choose_seeds", return_value=[followers[0].address]):
            start_nodes([*followers, leader])
        async with asyncio.timeout(60):
            await exchange.wait_until_converged()

    run_scenario(build_plain_scenario(), script=move_peers)


@pytest.mark.parametrize("founder_count", [3, 5])
def test_ring_that_only_one_founder_stored_forms_after_a_granted_recovery(founder_count):
    async def kill_founders(exchange):
        first, *others = founders = await exchange.start_founders(founder_count)
        for node in others:
            node.drive.hang_writes()
        bootstrap = asyncio.ensure_future(exchange.run_bootstrap(founders))
        await exchange.wait_until(lambda: first.replica, poll_interval=0.005)
        for node in others:
            node.kill()
            node.drive.wipe()
            node.drive.resume_writes()
        bootstrap.cancel()
        with contextlib.suppress(asyncio.CancelledError, TopicringError):
            await bootstrap
        with mock.patch.object(exchange, "choose_seeds", return_value=()):
            start_nodes(others)
        await asyncio.sleep(30)
        assert not first.is_leader
        assert "topicring recover" in first.peer.get_status().unready_reason
        await recover_ranges(exchange, first)
        await exchange.wait_until_converged()
        async with apply_load(exchange) as workload:
            await workload.wait_for_initial_rows()

    run_scenario(build_plain_scenario(peer_count=founder_count), script=kill_founders)


@pytest.mark.parametrize("restored_count", [2, 3])
@pytest.mark.parametrize("pause", [5, 40])
def test_old_disks_of_the_founders_leave_the_newest_copy_intact(restored_count, pause):
    async def restore_founders(exchange):
        await exchange.bootstrap_ring(3)
        founders = list(exchange.nodes.values())
        restored, images = founders[:restored_count], [node.drive.image for node in founders]
        for node in founders[restored_count:]:
            node.kill()
        others = [exchange.add_node() for _ in range(5)]
        await exchange.wait_until(lambda: all(node.is_ready for node in restored + others))
        workload = Workload(exchange)
        workload.start()
        await workload.wait_for_initial_rows()
        await workload.stop()
        await asyncio.sleep(10)

        for node in others:
            node.host.pause(stop_clock=False)
        cut_power(restored)
        for node, image in zip(restored, images, strict=False):
            node.drive.restore(image)
        start_nodes(founders)
        await asyncio.sleep(pause)
        assert not any(node.is_leader for node in founders)
        if pause > 10:  # Their operator falsely confirms the disks.
            assert await confirm_election(founders[0])
        for node in others:
            node.host.resume()

        await asyncio.sleep(20)
        await exchange.wait_until_converged()
        await workload.check_service()
        for node in exchange.nodes.values():
            check_stored_rows(workload.client.history, node.replica.state)
            assert bool(node.drive.image.quarantined) == (pause > 10 and node in founders)
        assert not exchange.counters["fatal_exits"]

    run_scenario(build_plain_scenario(peer_count=8), script=restore_founders)


@define_script_test(5)
async def test_removal_notice_from_a_fork_without_the_acknowledged_writes_is_ignored(controller):
    _, node, *_ = get_voters(controller)
    replica, fork = node.replica, Lineage((Recovery(2, 1),), last_index=2, acknowledged_index=1)
    notice = RemovalNotice(replica.identity.group_id, replica.identity.member_id, lineage=fork)
    node.process.call_soon(node.peer.membership.current.handle_removal_notice, notice)
    await asyncio.sleep(1)
    assert node.replica is replica
