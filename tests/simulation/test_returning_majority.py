"""A majority that was down together may have missed a recovery, and serves only after a check."""

import asyncio
from dataclasses import replace

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.simulation.dispute_support import check_dispute, keep_side
from tests.support.simulation.election_operator import confirm_election
from tests.support.simulation.history import ViolationError
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import LEADER_LOSS_DELAY, get_keys, sort_leader_last
from tests.support.simulation.recovery_steps import return_majority_during_recovery
from topicring.curve.interval import KEY_SPACE


@pytest.mark.parametrize(
    "faults",
    [
        ("kill", "kill", "kill"),
        ("pause", "pause", "pause"),
        ("kill", "kill", "pause"),
    ],
    ids=["restarted", "paused", "paused leader"],
)
def test_a_majority_that_missed_a_recovery_neither_answers_nor_acknowledges(harness, faults):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, _, *majority = sort_leader_last(nodes)
        harness.exchange.monitor.observe_replica = lambda _: None
        partition = Partition(frozenset(node.name for node in majority))
        harness.exchange.fabric.add_partition(partition)
        for node, fault in zip(majority, faults, strict=True):
            getattr(node.process, fault)()
        await harness.recover_ranges(survivor)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: spare.is_ready)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        registration = harness.create_registration(1)
        assert await harness.client.send_write(registration, node=survivor)

        for node, fault in zip(majority, faults, strict=True):
            node.process.resume() if fault == "pause" else node.start()
        await harness.wait_until(lambda: all(node.peer for node in majority))
        for node in majority[::-1] * 3:
            await harness.client.get_descriptor(registration.writes[0].key, node=node)
            assert not await harness.client.send_write(harness.create_registration(1), 2.0, node)
        harness.exchange.fabric.remove_partition(partition)
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("remedy", ["last voter", "recovery", "election"])
def test_a_restarted_majority_waits_for_its_last_voter_or_for_a_recovery(harness, remedy):
    @harness.run_test
    async def run_steps():
        [[absent, *others]] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        harness.destroy_nodes([absent, *others])
        harness.restore_nodes(others)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert f"waiting for {absent.name};" in others[0].peer.get_status().unready_reason
        if remedy == "recovery":
            await harness.recover_ranges(others[0])
        elif remedy == "election":
            assert (await confirm_election(others[0])).may_have_missed_recovery
            assert not others[0].peer.membership.fences.fences
        else:
            harness.restore_nodes([absent])
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("group_count", [1, 2], ids=["own member", "other group"])
def test_one_peer_that_kept_running_lets_a_restarted_majority_serve(harness, group_count):
    @harness.run_test
    async def run_steps():
        nodes, *_ = await harness.start_groups(group_count)
        for node in nodes[:2]:
            node.decommission()
        for node in nodes[2 : 3 + group_count]:
            node.kill()
            node.start()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await harness.register_rows(20)


@pytest.mark.parametrize(
    ("duration", "is_host_suspended"),
    [
        (7, False),
        (14, False),
        (3600, True),
        pytest.param(
            60, False, marks=mark_open_bug("the absent voter may have recovered the range")
        ),
    ],
)
def test_four_of_five_voters_serve_after_a_common_pause(harness, duration, is_host_suspended):
    @harness.run_test
    async def run_steps():
        if is_host_suspended:
            harness.exchange.scenario = replace(harness.exchange.scenario, peers_per_host=5)
        [[absent, *others]] = await harness.start_groups(1)
        harness.destroy_nodes([absent])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        if is_host_suspended:
            await absent.host.suspend_processes(duration)
        else:
            await pause_nodes(others, duration)
        await asyncio.sleep(60)
        assert all(node.is_ready for node in others), "open bug"
        await harness.register_rows(1)


async def pause_nodes(nodes, duration):
    for node in nodes:
        node.process.pause()
    await asyncio.sleep(duration)
    for node in nodes:
        node.process.resume()


@pytest.mark.parametrize(
    "reason", ["other host", "other host in an upgrade", "earlier restart", "running host"]
)
def test_a_pause_needs_the_absent_voter_if_that_may_have_recovered(harness, reason):
    """Only the first case expires the ids. In the others, `FenceCheck` alone stops the voters."""

    @harness.run_test
    async def run_steps():
        if reason in ("earlier restart", "running host"):
            harness.exchange.scenario = replace(harness.exchange.scenario, peers_per_host=5)
        harness.exchange.older_names = {"p0"} if reason.endswith("upgrade") else set()
        [[absent, *others]] = await harness.start_groups(1)
        harness.destroy_nodes([absent])
        if reason == "earlier restart":
            harness.destroy_nodes(others)
            harness.restore_nodes(others)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        if reason == "running host":
            await pause_nodes(others, 60)
        else:
            hosts = dict.fromkeys(node.host for node in others)
            await asyncio.gather(*(host.suspend_processes(60) for host in hosts))
        await asyncio.sleep(30)
        assert not any(node.is_ready for node in others)


@pytest.mark.parametrize("delay", [0.0, 10.0, 14.0])
def test_a_majority_that_returns_during_a_recovery_keeps_its_writes(harness, delay):
    @harness.run_test
    async def run_steps():
        _, stale = await return_majority_during_recovery(harness, delay)
        await harness.recover_ranges(stale)
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_whole_group_that_returns_asks_other_peers_before_it_answers(harness, fault):
    @harness.run_test
    async def run_steps():
        nodes, others = await harness.start_groups(2)
        harness.exchange.monitor.observe_replica = lambda _: None
        with harness.refuse_connections(nodes):
            for node in nodes:
                getattr(node.process, fault)()
            await harness.recover_ranges(others[0])
            for node in nodes:
                node.process.resume() if fault == "pause" else node.start()
            await asyncio.sleep(1.5)  # The voters reach each other first.
            logs = [node.replica.log for node in nodes]
        await harness.wait_until(lambda: all(x.peer.membership.fences.fences for x in nodes))
        assert all(log.is_suspended for log in logs)


def test_pauses_in_quick_succession_count_as_one(harness):
    @harness.run_test
    async def run_steps():
        [[survivor, _, *majority]] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        with harness.refuse_connections(majority):  # No dial finishes between two pauses.
            recovery = asyncio.ensure_future(harness.recover_ranges(survivor))
            while not recovery.done():
                await pause_nodes(majority, 10)
                await asyncio.sleep(0.01)
            await recovery
            await asyncio.sleep(LEADER_LOSS_DELAY)
            for node in majority:
                registration = harness.create_registration(1)
                assert not await harness.client.send_write(registration, 2.0, node)


def test_a_majority_that_was_paused_while_its_disks_had_failed_is_checked(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, _, *majority = sort_leader_last(nodes)
        harness.exchange.monitor.observe_replica = lambda _: None
        for node in majority:
            node.drive.is_failing = True
        await harness.client.send_write(harness.create_registration(1), 2.0, survivor)
        await harness.wait_until(lambda: all(x.peer.membership.disk_error for x in majority))
        partition = Partition(frozenset(node.name for node in majority))
        harness.exchange.fabric.add_partition(partition)
        for node in majority:
            node.process.pause()
            node.drive.is_failing = False
        await harness.recover_ranges(survivor)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: spare.is_ready)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        registration = harness.create_registration(1)
        assert await harness.client.send_write(registration, node=survivor)

        for node in majority:
            node.process.resume()
        for node in majority[::-1] * 3:
            await harness.client.get_descriptor(registration.writes[0].key, node=node)
            assert not await harness.client.send_write(harness.create_registration(1), 2.0, node)
        harness.exchange.fabric.remove_partition(partition)
        await harness.check_nothing_is_lost()


async def check_stale_side_until_contact(harness, founder, stale_nodes, interval, partition):
    """The stale side misses a new write, and takes its own. At first contact, both sides stop."""
    registration = harness.create_registration(20)
    assert await harness.client.send_write(registration, node=founder)
    key = next(write.key for write in registration.writes if write.key in interval)
    for node in stale_nodes:
        node.start()
    await asyncio.sleep(LEADER_LOSS_DELAY)
    with pytest.raises(ViolationError, match="is missing in a read"):
        await harness.client.get_descriptor(key, node=stale_nodes[0])
    await harness.client.send_write(harness.create_registration(20), 2.0, stale_nodes[0])
    expected_keys = get_keys(sort_leader_last(stale_nodes)[-1])
    assert key not in expected_keys

    harness.exchange.fabric.remove_partition(partition)
    await check_dispute([founder, *stale_nodes])
    for node in (founder, stale_nodes[0]):
        assert await harness.client.get_descriptor(key, node=node) is None
    await keep_side(founder, stale_nodes[0])
    harness.is_balancing = True
    await harness.wait_until_stable()
    assert [key for key in harness.list_stored_keys() if key in interval] == expected_keys


@pytest.mark.parametrize("killed_count", [0, 2], ids=["only partitioned", "one partitioned"])
def test_a_partitioned_majority_serves_old_data_until_the_first_contact(harness, killed_count):
    """A voter that ran throughout cannot tell a recovering minority from a stopped one."""

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, _, *majority = sort_leader_last(nodes)
        harness.exchange.monitor.observe_replica = lambda _: None
        partition = Partition(frozenset(node.name for node in majority))
        harness.exchange.fabric.add_partition(partition)
        for node in majority[:killed_count]:
            node.kill()
        await harness.recover_ranges(survivor)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: spare.is_ready)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        await check_stale_side_until_contact(harness, survivor, majority, KEY_SPACE, partition)


def test_a_whole_group_behind_a_partition_serves_old_data_until_the_first_contact(harness):
    """To its members, that equals a restart of the only running group."""

    @harness.run_test
    async def run_steps():
        nodes, others = await harness.start_groups(2)
        harness.exchange.monitor.observe_replica = lambda _: None
        interval = nodes[0].replica.state.interval
        partition = Partition(frozenset(node.name for node in nodes))
        harness.exchange.fabric.add_partition(partition)
        for node in nodes:
            node.kill()
        await harness.recover_ranges(others[0])
        await check_stale_side_until_contact(harness, others[0], nodes, interval, partition)
