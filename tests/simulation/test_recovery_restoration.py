"""`status` names a quarantined copy with lost writes, and `recover --restore` reverts to it."""

import asyncio
import re

import pytest
from msgspec.structs import astuple, replace

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.dispute_support import check_dispute, keep_side
from tests.support.simulation.election_operator import attempt_election
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from tests.support.simulation.recovery_operator import (
    execute_plan,
    preview_recovery,
)
from topicring.fencing.fence import Fence
from topicring.model.errors import InvalidRequestError, UnavailableError
from topicring.model.request_id import generate_request_id
from topicring.model.ring import COPY_COUNT
from topicring.protocol.steps import SourcePhase, TargetPhase
from topicring.raft.core.errors import StateRollbackError
from topicring.recovery import grant_check, procedure
from topicring.recovery.lost_copies import CHECK_PERIOD


@pytest.fixture(params=[0, 1])
def harness(request, monkeypatch):
    harness = RecoveryHarness(request.param, monkeypatch)
    # The monitor takes the return of an old copy for a violation.
    harness.exchange.monitor.observe_replica = lambda _: None
    return harness


async def collect_notices(harness):
    """Return the names of the peers that advise `--restore`, by its group."""
    await harness.wait_until(lambda: all(n.is_ready for n in harness.exchange.nodes.values()))
    await asyncio.sleep(3 * CHECK_PERIOD)
    notices = {}
    for node in harness.exchange.nodes.values():
        for group in re.findall(r"--restore (\w+)", " ".join(node.peer.get_status().warnings)):
            notices.setdefault(group, set()).add(node.name)
    return notices


def format_group(node):
    return f"{node.stored_identity.group_id:016x}"


async def return_after_recovery(harness, operator, stopped):
    """Recover without `stopped`, and start them once they could not dispute it any more."""
    harness.destroy_nodes(stopped)
    await asyncio.sleep(70)
    if not operator.is_running:
        operator.start()
    await harness.recover_ranges(operator)
    harness.restore_nodes(stopped)


async def revert_to_stale_copy(harness):
    """Return the nodes, their first group, and its keys, of which the ring now lacks 50."""
    [nodes] = await harness.start_groups(1)
    stale, *stopped = nodes = sort_leader_last(nodes)
    group = format_group(stale)
    stale.kill()
    await harness.register_rows(50)
    await asyncio.sleep(2)
    expected_keys = get_keys(stopped[-1])
    # A voter that the write did not wait for may still defer its sync, and lose it in the crash.
    write_index = stopped[-1].replica.state.last_write_index
    holder_names = {n.name for n in stopped if n.replica.log._log.synced_index >= write_index}
    assert len(holder_names) >= COPY_COUNT
    await return_after_recovery(harness, stale, stopped)
    assert await collect_notices(harness) == {group: holder_names}
    assert len(harness.list_stored_keys()) == len(expected_keys) - 50
    return nodes, group, expected_keys


async def restore_group(node, group):
    report = await preview_recovery(node, restored_groups=[group])
    await execute_plan(node, report)
    return report


def test_a_mistaken_recovery_is_undone(harness):
    @harness.run_test
    async def run_steps():
        (operator, *_), group, expected_keys = await revert_to_stale_copy(harness)
        serving_group = format_group(operator)
        report = await restore_group(operator, group)
        assert report.replaced_groups == {serving_group: "[0, end)"}
        assert [copy.descriptor_count for copy in report.restored_copies] == [len(expected_keys)]
        assert await collect_notices(harness) == {}
        assert harness.list_stored_keys() == expected_keys
        with pytest.raises(InvalidRequestError, match="nothing to restore"):
            await restore_group(operator, group)


@pytest.mark.parametrize("duration", [10, 90])
@pytest.mark.parametrize("cut_off_count", [1, 2])
def test_grant_against_a_running_side_without_a_leader_loses_no_write_silently(
    harness, cut_off_count, duration
):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        nodes, group = sort_leader_last(nodes), format_group(nodes[0])
        cut_off, lost, holders = nodes[:cut_off_count], nodes[cut_off_count:3], nodes[3:]
        partition = Partition(frozenset(node.name for node in cut_off))
        harness.exchange.fabric.add_partition(partition)
        assert await harness.client.send_write(harness.create_registration(50), node=holders[-1])
        expected_keys = get_keys(holders[-1])
        harness.destroy_nodes(lost)
        await harness.recover_ranges(cut_off[0])
        await asyncio.sleep(duration)
        harness.exchange.fabric.remove_partition(partition)
        harness.add_nodes(len(lost))
        await asyncio.sleep(20)
        if "--keep" in (holders[0].peer.get_status().unready_reason or ""):
            await keep_side(cut_off[0], holders[-1])
        else:
            assert group in await collect_notices(harness)
            await restore_group(cut_off[0], group)
        assert await collect_notices(harness) == {}
        assert harness.list_stored_keys() == expected_keys


def test_a_peer_leaves_only_once_the_ring_has_its_lost_writes(harness):
    @harness.run_test
    async def run_steps():
        (operator, holder, *_), group, _ = await revert_to_stale_copy(harness)
        holder.kill()
        holder.start()  # Its first periodic check is still to come.
        await harness.wait_until(lambda: holder.is_ready)
        with pytest.raises(UnavailableError, match=f"quarantine-1 .* --restore {group}"):
            await holder.process.run(holder.peer.leave())
        await restore_group(operator, group)
        await collect_notices(harness)
        await holder.process.run(holder.peer.leave())


def test_a_peer_does_not_leave_with_a_copy_of_keys_without_an_owner(harness):
    @harness.run_test
    async def run_steps():
        (_, holder, *_), _, _ = await revert_to_stale_copy(harness)
        for node in harness.exchange.nodes.values():
            node.kill()
        holder.start()
        await asyncio.sleep(CHECK_PERIOD)
        with pytest.raises(UnavailableError, match=r"quarantine-1 .* no owner that answers"):
            await holder.process.run(holder.peer.leave())


async def restart_without_space_beside_lost_writes(harness):
    (_, holder, *_), _, _ = await revert_to_stale_copy(harness)
    holder.kill()
    holder.drive.delete_copies("replica")
    holder.drive.max_bytes = holder.drive.image.count_bytes() + 3000
    holder.start()
    await asyncio.sleep(120)
    return holder


@mark_open_bug("10.561: the disk cannot hold both, and the quarantined copy may be the last")
def test_a_peer_without_space_beside_its_lost_writes_becomes_a_voter(harness):
    @harness.run_test
    async def run_steps():
        holder = await restart_without_space_beside_lost_writes(harness)
        assert holder.peer.get_status().role != "gateway", "open bug"


def test_a_peer_without_space_beside_its_lost_writes_keeps_them_and_serves_as_a_gateway(harness):
    @harness.run_test
    async def run_steps():
        holder = await restart_without_space_beside_lost_writes(harness)
        status = holder.peer.get_status()
        assert (status.role, status.unready_reason) == ("gateway", None)
        assert {"quarantined_copy", "lost_writes"} <= set(status.faults)
        assert holder.drive.image.quarantined


def test_every_copy_of_the_replaced_group_is_quarantined_and_can_be_restored(harness):
    @harness.run_test
    async def run_steps():
        nodes, group, _ = await revert_to_stale_copy(harness)
        await harness.register_rows(7)
        await asyncio.sleep(2)
        serving_group, serving_keys = format_group(nodes[0]), harness.list_stored_keys()
        await restore_group(nodes[0], group)
        assert await collect_notices(harness) == {serving_group: {node.name for node in nodes}}
        await restore_group(nodes[0], serving_group)
        notices = await collect_notices(harness)
        assert group in notices and serving_group not in notices
        assert harness.list_stored_keys() == serving_keys


def test_a_restoration_that_loses_the_serving_leader_can_be_repeated(harness):
    @harness.run_test
    async def run_steps():
        nodes, group, expected_keys = await revert_to_stale_copy(harness)
        operator, *_, leader = sort_leader_last(nodes)
        restoration = asyncio.ensure_future(restore_group(operator, group))
        await harness.wait_until(lambda: operator.peer.membership.fenced_replica)
        leader.kill()
        with pytest.raises(UnavailableError, match="a replaced group changed its leader"):
            await restoration
        leader.start()
        await harness.recover_ranges(operator)
        assert group in await collect_notices(harness)
        await restore_group(operator, group)
        await collect_notices(harness)
        assert harness.list_stored_keys() == expected_keys


def test_a_grant_must_name_the_serving_group_and_the_restored_copy(harness):
    @harness.run_test
    async def run_steps():
        (operator, *_), group, _ = await revert_to_stale_copy(harness)
        report = await preview_recovery(operator, restored_groups=[group])
        [copy] = report.restored_copies
        for edit in (
            {"replaced_groups": {}},
            {"restored_copies": []},
            {"restored_copies": [replace(copy, descriptor_count=1000)]},
        ):
            with pytest.raises(UnavailableError, match="has changed since the survey"):
                await execute_plan(operator, replace(report, **edit))
        assert len(operator.peer.membership.fences.fences) == 1


@pytest.mark.parametrize("is_written", [False, True])
def test_keys_that_have_moved_since_they_restarted_empty_are_restored(harness, is_written):
    @harness.run_test
    async def run_steps():
        stopped, neighbours = await harness.start_groups(2)
        group, expected_keys = format_group(stopped[0]), harness.list_stored_keys()
        lost_interval = stopped[0].replica.state.interval
        await return_after_recovery(harness, neighbours[0], stopped)
        assert list(await collect_notices(harness)) == [group]
        if is_written:
            await harness.register_rows(400)
        harness.is_balancing = True
        await harness.wait_until(lambda: len(harness.get_groups()) == 2)
        await harness.wait_until_stable()
        harness.is_balancing = False
        expected_keys += (key for key in harness.list_stored_keys() if key not in lost_interval)
        await restore_group(neighbours[0], group)
        assert bool(await collect_notices(harness)) == is_written
        assert harness.list_stored_keys() == sorted(set(expected_keys))


@pytest.mark.parametrize("is_written", [False, True])
def test_a_chain_of_recoveries_is_named_only_if_it_has_a_write(harness, is_written):
    @harness.run_test
    async def run_steps():
        stopped, neighbours = await harness.start_groups(2)
        group, operator = format_group(stopped[0]), neighbours[0]
        await return_after_recovery(harness, operator, stopped)
        assert list(await collect_notices(harness)) == [group]
        if is_written:
            await harness.register_rows(50)
            await asyncio.sleep(2)
        slot_names = {m.peer.name for m in operator.replica.log.configuration.get_slots()}
        voters = [n for n in harness.exchange.nodes.values() if n.name in slot_names]
        await return_after_recovery(harness, operator, [n for n in voters if n is not operator][:3])
        await collect_notices(harness)
        serving_group = format_group(operator)
        await restore_group(operator, group)
        assert (serving_group in await collect_notices(harness)) == is_written


def test_the_other_keys_of_the_replaced_group_keep_their_writes_under_load(harness):
    @harness.run_test
    async def run_steps():
        stopped, neighbours = await harness.start_groups(2)
        group, kept_interval = format_group(stopped[0]), neighbours[0].replica.state.interval
        expected_keys = set(harness.list_stored_keys())
        await return_after_recovery(harness, neighbours[0], stopped)
        assert await collect_notices(harness) == {group: {node.name for node in stopped}}

        restoration = asyncio.ensure_future(restore_group(neighbours[0], group))
        row_count = len(expected_keys)
        while not restoration.done():
            request = harness.create_registration(1)
            key = request.writes[0].key
            if key in kept_interval and await harness.client.send_write(request):
                expected_keys.add(key)
        await restoration
        assert group not in await collect_notices(harness)
        assert len(expected_keys) > row_count
        assert expected_keys <= set(harness.list_stored_keys())


@pytest.mark.parametrize("is_choice_wrong", [False, True])
def test_only_the_rejected_side_of_a_dispute_is_named_and_it_can_be_restored(
    harness, is_choice_wrong
):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        isolated, *others = nodes = sort_leader_last(nodes)
        group, partition = format_group(isolated), Partition(frozenset([isolated.name]))
        harness.exchange.fabric.add_partition(partition)
        await harness.recover_ranges(isolated)
        assert await harness.client.send_write(harness.create_registration(50), node=others[-1])
        await asyncio.sleep(2)
        expected_keys = get_keys(others[-1])
        harness.exchange.fabric.remove_partition(partition)
        await check_dispute(nodes)
        await keep_side(isolated, isolated if is_choice_wrong else others[-1])
        if is_choice_wrong:
            assert await collect_notices(harness) == {group: {node.name for node in others}}
            await restore_group(isolated, group)
            assert group not in await collect_notices(harness)
        else:
            assert await collect_notices(harness) == {}
        assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("is_written", [False, True])
def test_a_later_checkpoint_is_named_only_if_it_has_a_later_write(harness, is_written):
    @harness.run_test
    async def run_steps():
        [[stale, *others, leader]] = map(sort_leader_last, await harness.start_groups(1))
        await harness.register_rows(5)
        await asyncio.sleep(10)
        stale.kill()
        if is_written:
            await harness.register_rows(1)
        await leader.process.run(leader.replica.propose(None, 30.0))
        await asyncio.sleep(10)
        for node in (leader, *others):
            await node.process.run(node.replica.log.request_checkpoint())
        assert leader.drive.image.replica.snapshot.point.index > (
            stale.drive.image.replica.entries[-1].index
        )
        await return_after_recovery(harness, stale, [leader, *others])
        assert bool(await collect_notices(harness)) == is_written


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("phase", [SourcePhase.COPYING, TargetPhase.SEALED], ids=lambda x: x.name)
def test_a_copy_in_a_handoff_is_named_only_if_it_has_a_later_write(harness, phase, is_written):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source if isinstance(phase, SourcePhase) else target)
        await harness.register_rows(50)
        await asyncio.sleep(10)
        stale.kill()
        if is_written:
            await harness.register_rows(50)
        harness.request_handoff(source, target)
        state = others[-1].replica.state
        async with asyncio.timeout(60):
            while getattr(state.outgoing or state.incoming, "phase", None) is not phase:
                await asyncio.sleep(0.001)
        await return_after_recovery(harness, stale, others)
        assert bool(await collect_notices(harness)) == is_written


async def check_no_false_alert(harness, stale, stopped):
    """Recover from `stale`, which has every row of `stopped`."""
    expected_keys = harness.list_stored_keys()
    await return_after_recovery(harness, stale, stopped)
    notices = await collect_notices(harness)
    assert harness.list_stored_keys() == expected_keys
    assert not notices, "open bug"


@mark_open_bug("10.148: keys may have left and returned with the writes of another group")
def test_a_copy_that_is_ahead_only_by_a_finished_handoff_is_not_named(harness):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        stale, *others = sort_leader_last(source)
        row_count = len(get_keys(stale))
        stale.kill()
        harness.request_handoff(others, target)
        await asyncio.sleep(30)
        assert len(get_keys(others[-1])) < row_count and not others[-1].replica.state.outgoing
        await check_no_false_alert(harness, stale, others)


@mark_open_bug("10.148: a checkpoint does not store the term of its last write")
def test_a_checkpoint_of_a_later_term_without_a_later_write_is_not_named(harness):
    @harness.run_test
    async def run_steps():
        [[stale, *others, leader]] = map(sort_leader_last, await harness.start_groups(1))
        last_index = stale.replica.log.last_index
        request = harness.create_registration(5)
        registration = asyncio.ensure_future(harness.client.send_write(request, node=leader))
        await harness.wait_until(lambda: stale.replica.log.last_index > last_index, 0.0001)
        partition = Partition(frozenset([stale.name]))  # It never hears of the acknowledgement.
        harness.exchange.fabric.add_partition(partition)
        assert await registration
        await stale.stop()
        harness.exchange.fabric.remove_partition(partition)
        await leader.stop()
        leader.start()
        await asyncio.sleep(20)
        for node in (leader, *others):
            await node.process.run(node.replica.log.request_checkpoint())
        assert leader.drive.image.replica.snapshot.point.term > (
            stale.drive.image.replica.entries[-1].term
        )
        await check_no_false_alert(harness, stale, [leader, *others])


def test_a_restoration_of_some_keys_of_a_group_founds_one_group(harness):
    """Two groups would share its 5 members, and one with 2 voters takes no write."""

    @harness.run_test
    async def run_steps():
        stopped, neighbours = await harness.start_groups(2)
        group, expected_keys = format_group(stopped[0]), harness.list_stored_keys()
        await return_after_recovery(harness, neighbours[0], stopped)
        await collect_notices(harness)
        report = await restore_group(neighbours[0], group)
        assert len(report.takeovers) == 1
        assert await collect_notices(harness) == {}
        assert len(harness.get_groups()) == 1 and harness.list_stored_keys() == expected_keys


def test_a_recovery_that_lost_nothing_leaves_nothing_to_restore(harness):
    @harness.run_test
    async def run_steps():
        [(operator, *stopped)] = await harness.start_groups(1)
        group = format_group(operator)
        await return_after_recovery(harness, operator, stopped)
        assert await collect_notices(harness) == {}
        assert all(node.drive.image.quarantined for node in stopped)
        with pytest.raises(InvalidRequestError, match="nothing to restore"):
            await restore_group(operator, group)


def test_a_recovery_by_release_0_4_raises_no_alert(harness, monkeypatch):
    def build_old_fence(*arguments):
        return Fence(*astuple(build_fence(*arguments))[:6])

    build_fence = procedure._build_fence
    monkeypatch.setattr(procedure, "_build_fence", build_old_fence)
    monkeypatch.setattr(grant_check, "_check_fence_scope", lambda *_: None)  # It had no grants.

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.destroy_nodes(nodes[2:])
        harness.add_nodes(3)
        await harness.recover_ranges(nodes[0])
        assert await collect_notices(harness) == {}
        assert any(node.drive.image.quarantined for node in nodes[:2])


def test_a_copy_whose_committed_entries_a_leader_lacked_is_named_until_it_is_restored(harness):
    @harness.run_test
    async def run_steps():
        [[node, *_]] = map(sort_leader_last, await harness.start_groups(1))
        group, expected_keys = format_group(node), get_keys(node)
        node.peer.membership.current.end_membership(
            StateRollbackError(node.replica.log.last_position)
        )
        assert await collect_notices(harness) == {group: {node.name}}
        await harness.register_rows(7)
        await restore_group(node, group)
        await collect_notices(harness)
        [notice] = node.peer.get_status().warnings
        assert "quarantine-2" in notice and "quarantine-1" not in notice
        assert harness.list_stored_keys() == expected_keys


def test_unacknowledged_entry_from_before_a_power_cut_is_no_lost_write(harness):
    @harness.run_test
    async def run_steps():
        await harness.start_groups(1)
        harness.add_nodes(2)
        await harness.wait_until_stable()
        [nodes] = harness.get_groups()
        voter_ids = nodes[0].replica.log.configuration.get_voter_ids()
        *_, follower, leader = sort_leader_last(
            node for node in nodes if node.replica.identity.member_id in voter_ids
        )
        others = [node for node in nodes if node not in (follower, leader)]
        expected_keys, last_index = get_keys(leader), leader.replica.log.last_index
        cut_power(others)
        request_id = generate_request_id(leader.host.get_wall_time(), leader.peer.runtime.rng)
        leader.process.spawn(leader.peer.coordinator.delete(expected_keys[:1], None, request_id, 9))
        await asyncio.sleep(0.4)
        assert follower.replica.log.last_index > last_index
        cut_power([follower, leader])
        start_nodes(others)
        await asyncio.sleep(10)
        await harness.wait_until(lambda: all(node.replica for node in others))
        for node in others:
            await attempt_election(node)
        await harness.wait_until(lambda: all(node.is_ready for node in others))
        await asyncio.sleep(660)  # The group removes an absent member after 10 minutes.
        assert len(others[0].replica.log.configuration.members) == len(others)
        start_nodes([follower, leader])
        await harness.wait_until(lambda: leader.drive.image.quarantined)
        assert await collect_notices(harness) == {}
        assert harness.list_stored_keys() == expected_keys
