"""A group needs a lagging voter for its majority, and that has no room for a second copy."""

import asyncio
import math
from unittest import mock

import pytest

from tests.support.open_bugs import mark_open_bug
from tests.support.segment_files import use_small_segments
from tests.support.simulation.disk_steps import cut_power, start_nodes
from tests.support.simulation.election_operator import wait_for_election
from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.gossip.gossip import Gossip
from topicring.membership import membership
from topicring.protocol.membership_messages import RemovalNotice
from topicring.raft.driver.snapshots import SnapshotManager

OUTAGE_DURATION = 60.0


@pytest.fixture(autouse=True)
def keep_merge_reserve_small():
    with use_small_segments():
        yield


async def replace_rows(harness, node):
    """A snapshot then shares no file with an older copy."""
    assert await harness.client.send_write(harness.client.create_deletion(get_keys(node), "alpha"))
    await harness.register_rows(1000)


async def stop_voters_after_checkpoint(lagging, others):
    """A restart frees the old logs, so `lagging` will need a snapshot, which fits only alone."""
    await asyncio.sleep(1)
    for node in others:
        await node.process.run(node.replica.log.request_checkpoint())
    size = others[0].replica.machine.estimate_size()
    lagging.drive.max_bytes = max(size.required_disk_bytes, lagging.drive.image.count_bytes())
    lagging.drive.max_bytes += size.snapshot_bytes // 4
    for node in others:
        node.kill()


async def stop_voters(harness):
    """Return the stopped voters and their keys. The first voter lacks the last 2 writes."""
    [nodes] = await harness.start_groups(1)
    lagging, *others = nodes = sort_leader_last(nodes)
    await harness.register_rows(1000)
    await harness.wait_until_stable()
    await lagging.process.run(lagging.replica.log.request_checkpoint())
    await lagging.stop()
    await replace_rows(harness, others[-1])
    await asyncio.sleep(1)
    expected_keys = get_keys(others[-1])
    await stop_voters_after_checkpoint(lagging, others)
    return nodes, expected_keys


async def wait_for_discard(harness, lagging):
    await harness.wait_until(lambda: lagging.replica and lagging.replica.log.cannot_hold_copy)
    await harness.wait_until(lambda: lagging.replica and not lagging.replica.log.last_index, 0.001)


async def check_range(harness, lagging, expected_keys, stopped=()):
    await harness.wait_until(lambda: lagging.is_ready)
    assert get_keys(lagging) == expected_keys
    assert not lagging.drive.image.quarantined
    lagging.drive.max_bytes = math.inf
    start_nodes(stopped)
    await harness.check_nothing_is_lost()


def limit_memory_instead_of_disk(node, monkeypatch):
    """Leave `node` too little memory for a snapshot while it has its old copy."""
    node.drive.max_bytes = math.inf
    measure_memory = SimulatedRuntime.measure_available_memory

    def measure_limited_memory(runtime):
        replica = node.replica if node.peer and node.peer.runtime is runtime else None
        if replica and replica.log.last_index and not any(replica.log.discarded_position):
            return replica.machine.estimate_size().memory_bytes
        return measure_memory(runtime)

    monkeypatch.setattr(SimulatedRuntime, "measure_available_memory", measure_limited_memory)


@pytest.mark.parametrize("resource", ["disk", "memory"])
def test_range_resumes_while_two_voters_are_down(harness, monkeypatch, resource):
    @harness.run_test
    async def run_steps():
        nodes, expected_keys = await stop_voters(harness)
        if resource == "memory":
            limit_memory_instead_of_disk(nodes[0], monkeypatch)
        start_nodes(nodes[:3])
        await asyncio.gather(
            wait_for_discard(harness, nodes[0]), wait_for_election(harness.exchange, nodes[1])
        )
        await check_range(harness, nodes[0], expected_keys, nodes[3:])


@pytest.mark.parametrize("lost_disk_count", [1, 2])
def test_range_resumes_after_a_power_cut_with_lost_disks(harness, lost_disk_count):
    @harness.run_test
    async def run_steps():
        (lagging, *others), expected_keys = await stop_voters(harness)
        cut_power(others)
        for node in others[:lost_disk_count]:
            node.drive.wipe()
        start_nodes([lagging, *others])
        await wait_for_discard(harness, lagging)
        await check_range(harness, lagging, expected_keys)


def test_emptied_voter_completes_a_confirmed_majority_after_a_power_cut(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        nodes, expected_keys = await stop_voters(harness)
        cut_power(nodes)
        start_nodes(nodes[:3])
        election = asyncio.ensure_future(wait_for_election(harness.exchange, nodes[1]))
        await wait_for_discard(harness, nodes[0])
        with monkeypatch.context() as patch:
            patch.setattr(SnapshotManager, "_needs_download", lambda _: False)
            await asyncio.sleep(OUTAGE_DURATION)
            cut_power(nodes[:3])
        assert not nodes[0].drive.image.replica.snapshot.point.index
        start_nodes(nodes[:3])
        await election
        await check_range(harness, nodes[0], expected_keys, nodes[3:])


def test_copy_with_the_keys_of_a_lost_group_is_not_discarded(harness):
    @harness.run_test
    async def run_steps():
        source, target = await harness.start_groups(2)
        await harness.register_rows(2000)
        await harness.wait_until_stable()
        lagging, *others = sort_leader_last(source)
        old_keys = get_keys(lagging)
        await lagging.process.run(lagging.replica.log.request_checkpoint())
        await lagging.stop()
        harness.request_handoff(others, target)
        await harness.wait_until(lambda: len(get_keys(others[0])) < len(old_keys))
        await asyncio.sleep(2)
        await replace_rows(harness, others[-1])
        harness.destroy_nodes(target)
        await stop_voters_after_checkpoint(lagging, others)
        start_nodes([lagging, *others[:2]])
        election = asyncio.ensure_future(wait_for_election(harness.exchange, others[0]))
        await asyncio.sleep(OUTAGE_DURATION)
        election.cancel()
        assert lagging.replica.log.can_discard_copy
        assert get_keys(lagging) == old_keys


@pytest.mark.parametrize("obstacle", ["outgrown", "stale_map", "awaits_replacement"])
def test_superseded_copy_is_kept_while_another_condition_fails(harness, monkeypatch, obstacle):
    @harness.run_test
    async def run_steps():
        nodes, _ = await stop_voters(harness)
        lagging = nodes[0]
        if obstacle == "outgrown":
            lagging.drive.max_bytes = nodes[1].drive.image.count_bytes()
        elif obstacle == "stale_map":
            monkeypatch.setattr(Gossip, "reconcile_with", mock.AsyncMock(return_value=False))
        else:
            monkeypatch.setattr(membership, "REPLACEMENT_TIMEOUT", math.inf)
        start_nodes(nodes[:3])
        election = asyncio.ensure_future(wait_for_election(harness.exchange, nodes[1]))
        await harness.wait_until(lambda: lagging.replica and lagging.replica.log.cannot_hold_copy)
        await asyncio.sleep(OUTAGE_DURATION)
        election.cancel()
        assert lagging.replica.log.can_discard_copy == (obstacle != "outgrown")
        assert lagging.replica.log.discarded_position == (0, 0)


@pytest.mark.parametrize(
    "is_outgrown",
    [False, pytest.param(True, marks=mark_open_bug("10.560: the third voter cannot hold a copy"))],
)
def test_range_takes_writes_while_a_majority_of_its_voters_runs(harness, is_outgrown):
    @harness.run_test
    async def run_steps():
        nodes, keys = await stop_voters(harness)
        if is_outgrown:
            nodes[0].drive.max_bytes = nodes[1].drive.image.count_bytes()
        start_nodes(nodes[:3])
        election = asyncio.ensure_future(wait_for_election(harness.exchange, nodes[1]))
        await asyncio.sleep(2 * OUTAGE_DURATION)
        election.cancel()
        assert nodes[0].replica.log.cannot_hold_copy == is_outgrown
        deletion = harness.client.create_deletion(keys[:1], "alpha")
        assert await harness.client.send_write(deletion, node=nodes[1]), "open bug"


def test_tombstone_of_an_emptied_voter_has_the_discarded_position(harness):
    @harness.run_test
    async def run_steps():
        nodes, _ = await stop_voters(harness)
        start_nodes(nodes[:3])
        election = asyncio.ensure_future(wait_for_election(harness.exchange, nodes[1]))
        await wait_for_discard(harness, nodes[0])
        election.cancel()
        lifecycle, log = nodes[0].peer.membership, nodes[0].replica.log
        group_id, member_id = log.identity.group_id, log.identity.member_id

        async def end_membership():
            lifecycle.current.end_membership(RemovalNotice(group_id, member_id, position=(1, 1)))

        await nodes[0].process.run(end_membership())
        get_tombstone = lifecycle.tombstones.get_tombstone
        await harness.wait_until(lambda: any(get_tombstone(group_id).min_position), 0.001)
        assert get_tombstone(group_id).min_position == log.discarded_position > (1, 1)
