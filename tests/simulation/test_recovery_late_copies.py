"""`topicring recover` gives up no copy on a peer that answers slowly, or returns while it waits."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.simulation.disk import SimulatedDisk
from tests.support.simulation.network import SimulatedNetwork
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    execute_plan,
    get_keys,
    preview_recovery,
    sort_leader_last,
)
from tests.support.simulation.recovery_steps import lose_other_group
from topicring.gossip.gossip import Gossip
from topicring.model.errors import TopicringError, UnavailableError
from topicring.raft.driver.snapshots import SnapshotManager
from topicring.storage.errors import DiskFailedError
from topicring.transport.endpoint import Endpoint


async def check_late_return(harness, returning, delay=0.0):
    """Start `returning` after a recovery has published its fence, and repeat that recovery."""
    node = next(node for node in harness.exchange.nodes.values() if node.peer)
    fences = node.peer.membership.fences
    fence_count = len(fences.fences)
    recovery = asyncio.ensure_future(harness.recover_ranges(node))
    await harness.wait_until(lambda: len(fences.fences) > fence_count)
    await asyncio.sleep(delay)
    harness.restore_nodes([returning])
    with pytest.raises(UnavailableError, match="has changed since the survey"):
        await recovery
    assert not any(takeover.empty_ranges for takeover in await harness.recover_ranges(node))


async def lose_founder(harness, monkeypatch):
    """Return a survivor whose quarantined copy is the last one, and a peer without a copy."""
    [nodes] = await harness.start_groups(1)
    harness.destroy_nodes(nodes[2:])
    with monkeypatch.context() as patch:
        patch.setattr(SnapshotManager, "_needs_download", lambda _: False)
        [takeover] = await harness.recover_ranges(nodes[0])
        survivor, founder = sorted(nodes[:2], key=lambda node: node.name == takeover.peer)
        [spare] = harness.add_nodes(1)
        await harness.wait_until(lambda: survivor.replica and spare.replica)
        harness.destroy_nodes([founder])
    return survivor, spare


# With seed 1, only the earlier fence names the survivor.
@pytest.mark.parametrize("harness", [0, 1], indirect=True)
def test_recovery_stops_for_a_returning_quarantined_copy(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        survivor, _ = await lose_founder(harness, monkeypatch)
        survivor.decommission()
        survivor.drive.delete_copies("replica")  # It stopped before it had joined.
        await check_late_return(harness, survivor)
        harness.add_nodes(1)
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("delay", [0.0, 5.0, 10.0])
def test_recovery_stops_for_a_returning_former_member_of_a_live_group(harness, delay):
    @harness.run_test
    async def run_steps():
        stale, _ = await lose_other_group(harness)
        await check_late_return(harness, stale, delay)
        await harness.check_nothing_is_lost()


def move_node(harness, monkeypatch, node):
    """Give the stopped `node` a new address, and keep it from dialling the recovering peer."""
    operator = next(other for other in harness.exchange.nodes.values() if other.peer)
    operator_address, connect = operator.peer.endpoint.local.address, SimulatedNetwork.connect

    async def connect_or_refuse(network, address, create_receiver, _):
        if (network.name, address) == (node.name, operator_address):
            raise ConnectionRefusedError(f"{address} refused the connection")
        await connect(network, address, create_receiver)

    monkeypatch.setattr(SimulatedNetwork, "connect", connect_or_refuse)
    node.port += 1000


@pytest.mark.parametrize("delay", [5.0, 15.0])
def test_recovery_stops_for_a_copy_that_returns_at_a_new_address(harness, monkeypatch, delay):
    @harness.run_test
    async def run_steps():
        lost, _ = await harness.start_groups(2)
        harness.destroy_nodes(lost)
        move_node(harness, monkeypatch, lost[0])
        await check_late_return(harness, lost[0], delay)
        harness.add_nodes(4)
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


def test_recovery_continues_if_a_new_peer_joins_while_it_waits(harness):
    @harness.run_test
    async def run_steps():
        lost, (operator, *_) = await harness.start_groups(2)
        harness.destroy_nodes(lost)
        recovery = asyncio.ensure_future(harness.recover_ranges(operator))
        await harness.wait_until(lambda: operator.peer.membership.fences.fences)
        harness.add_nodes(1)
        [takeover] = await recovery
        assert takeover.empty_ranges


def delay_quarantine_reads(monkeypatch, delay):
    load_quarantined = SimulatedDisk.load_quarantined

    async def load_after_delay(disk, *arguments):
        await asyncio.sleep(delay)
        return await load_quarantined(disk, *arguments)

    monkeypatch.setattr(SimulatedDisk, "load_quarantined", load_after_delay)


@pytest.mark.parametrize(("return_delay", "read_delay"), [(0.0, 30.0), (15.0, 9.0)])
def test_recovery_stops_for_a_returning_peer_that_is_still_reading_its_copy(
    harness, monkeypatch, return_delay, read_delay
):
    @harness.run_test
    async def run_steps():
        survivor, _ = await lose_founder(harness, monkeypatch)
        survivor.decommission()
        survivor.drive.delete_copies("replica")
        delay_quarantine_reads(monkeypatch, read_delay)
        await check_late_return(harness, survivor, return_delay)
        harness.add_nodes(1)
        await harness.check_nothing_is_lost()


def delay_replica_loads(monkeypatch, delay):
    load = SimulatedDisk.load

    async def load_after_delay(*arguments):
        await asyncio.sleep(delay)
        return await load(*arguments)

    monkeypatch.setattr(SimulatedDisk, "load", load_after_delay)


def test_recovery_stops_for_a_peer_that_is_still_starting(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        stale, _ = await lose_other_group(harness)
        delay_replica_loads(monkeypatch, 30)
        await check_late_return(harness, stale)


def test_recovery_is_refused_while_a_peer_cannot_finish_its_start(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        (starting, *lost), neighbours = await harness.start_groups(2)
        starting.kill()
        harness.destroy_nodes(lost)
        with monkeypatch.context() as patch:
            delay_replica_loads(patch, 60)
            starting.start()
            with pytest.raises(UnavailableError, match=f"still starting.*{starting.name}"):
                await harness.recover_ranges(neighbours[0])
        await harness.wait_until(lambda: starting.peer)
        [takeover] = await harness.recover_ranges(neighbours[0])
        assert takeover.peer == starting.name and not takeover.empty_ranges


@pytest.mark.parametrize("is_surveyed", [True, False], ids=["before the survey", "during the wait"])
def test_recovery_is_refused_while_a_peer_starts_at_a_new_address(
    harness, monkeypatch, is_surveyed
):
    @harness.run_test
    async def run_steps():
        (starting, *lost), (operator, *_) = await harness.start_groups(2)
        await asyncio.sleep(30)  # Its saved contacts then include the other group.
        starting.kill()
        harness.destroy_nodes(lost)
        starting.port += 1000
        delay_replica_loads(monkeypatch, 60)
        recovery = asyncio.ensure_future(harness.recover_ranges(operator))
        if not is_surveyed:
            await harness.wait_until(lambda: operator.peer.membership.fences.fences)
        starting.start()
        message = f"still starting.*{starting.name}" if is_surveyed else "has changed since"
        with pytest.raises(UnavailableError, match=message):
            await recovery
        await harness.wait_until(lambda: starting.peer)
        [takeover] = await harness.recover_ranges(operator)
        assert takeover.peer == starting.name and not takeover.empty_ranges


def test_peers_that_have_left_or_are_revoked_are_listed_apart(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, left, revoked, *lost = sort_leader_last(nodes)
        await left.process.run(left.peer.leave())
        left.decommission()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        harness.destroy_nodes([revoked, *lost])
        survivor.peer.endpoint.set_revocations(lambda name, _: name == revoked.name)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(survivor)
        assert report.unreachable_peers == sorted(node.name for node in lost)
        assert report.former_peers == sorted([left.name, revoked.name])


def test_recovery_waits_for_a_slow_read_of_a_quarantined_copy(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        _, spare = await lose_founder(harness, monkeypatch)
        delay_quarantine_reads(monkeypatch, 30)
        [takeover] = await harness.recover_ranges(spare)
        assert takeover.descriptor_count == 200
        harness.add_nodes(1)
        await harness.check_nothing_is_lost()


def test_recovery_is_refused_while_the_only_copy_is_on_a_hung_disk(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        survivor, spare = await lose_founder(harness, monkeypatch)
        delay_quarantine_reads(monkeypatch, 3600)
        with pytest.raises(UnavailableError, match=f"cannot read their copies.*{survivor.name}"):
            await harness.recover_ranges(spare)


def test_recovery_names_the_peer_and_directory_of_an_unreadable_copy(harness, monkeypatch):
    async def fail_read(*_):
        raise DiskFailedError("Input/output error")

    @harness.run_test
    async def run_steps():
        survivor, spare = await lose_founder(harness, monkeypatch)
        with monkeypatch.context() as patch:
            patch.setattr(SimulatedDisk, "load_quarantined", fail_read)
            expected_message = f"peer {survivor.name} cannot read quarantine-1.*Input/output error"
            with pytest.raises(TopicringError, match=expected_message):
                await harness.recover_ranges(spare)
        [takeover] = await harness.recover_ranges(spare)
        assert takeover.descriptor_count == 200


def test_a_paused_peer_still_counts_as_unreachable(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivor, paused, *lost = sort_leader_last(nodes)
        expected_keys = get_keys(survivor)
        harness.destroy_nodes(lost)
        recovery = asyncio.ensure_future(harness.recover_ranges(survivor))
        await asyncio.sleep(LEADER_LOSS_DELAY - 0.1)
        paused.process.pause()
        await recovery
        assert get_keys(survivor) == expected_keys


@pytest.mark.parametrize("has_moved", [False, True], ids=["silent", "at a new address"])
def test_silence_alone_does_not_give_up_a_starting_peer(harness, monkeypatch, has_moved):
    """No peer can tell it from a lost one, so only the administrator can give up its copy."""

    @harness.run_test
    async def run_steps():
        (starting, *lost), (operator, *_) = await harness.start_groups(2)
        starting.kill()
        harness.destroy_nodes(lost)
        if has_moved:
            starting.port += 1000
            monkeypatch.setattr(Gossip, "announce_new_address", lambda _: asyncio.sleep(0))
        else:
            monkeypatch.setattr(Endpoint, "announce_startup", lambda _: asyncio.sleep(0))
        delay_replica_loads(monkeypatch, 60)
        starting.start()
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(operator)
        assert starting.name in report.stopped_peers
        lost_names = [node.name for node in lost]
        with pytest.raises(UnavailableError, match=f"does not give up {starting.name}"):
            await execute_plan(operator, replace(report, stopped_peers=lost_names))
        await harness.wait_until(lambda: starting.peer)
        [takeover] = await harness.recover_ranges(starting)
        assert takeover.peer == starting.name and not takeover.empty_ranges
