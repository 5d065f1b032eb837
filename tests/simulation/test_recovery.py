"""`topicring recover` on simulated exchanges that have lost the majority of a group."""

import asyncio
import collections
import dataclasses
import itertools
import re
from unittest import mock

import pytest

from tests.support.simulation.dispute_support import CONTACT_DELAY, check_dispute, keep_side
from tests.support.simulation.loop import ProcessKilledError
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import (
    LEADER_LOSS_DELAY,
    execute_plan,
    get_keys,
    get_replica,
    preview_recovery,
    sort_leader_last,
)
from tests.support.simulation.recovery_steps import SEED_COUNT
from topicring.curve.interval import KEY_SPACE, KEY_SPACE_START
from topicring.gossip.gossip import Gossip
from topicring.gossip.store import GossipStore
from topicring.model.errors import OutcomeUnknownError, UnavailableError
from topicring.protocol.handoff_messages import PROPOSE_STEP, StepRequest
from topicring.protocol.steps import Handoff, Participant, Reserve, SourcePhase, TargetPhase
from topicring.recovery import planner, procedure


def test_recovery_is_refused_while_a_majority_is_reachable(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        nodes = sort_leader_last(nodes)
        for node in nodes[3:]:
            node.kill()
        # Without fsyncs, the remaining majority cannot finish an election.
        for node in nodes[:3]:
            node.drive.mean_latency = 10_000.0
        await asyncio.sleep(LEADER_LOSS_DELAY)
        with pytest.raises(UnavailableError, match="can still elect"):
            await preview_recovery(nodes[0])


def test_a_plan_is_refused_once_the_majority_has_returned(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.destroy_nodes(nodes[2:])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(nodes[0])
        harness.restore_nodes(nodes[2:])
        await harness.exchange.wait_until_converged()
        with pytest.raises(UnavailableError, match="has changed since the survey"):
            await execute_plan(nodes[0], report)
        assert (await preview_recovery(nodes[0])).takeovers == []
        await harness.check_nothing_is_lost()


def test_three_peers_that_lose_two_serve_reads_and_then_writes(harness):
    @harness.run_test
    async def run_steps():
        [[survivor, *lost]] = await harness.start_groups(1, founder_count=3)
        harness.destroy_nodes(lost)
        # After a restart without a leader, every write is appended but unapplied.
        survivor.kill()
        survivor.start()
        await harness.wait_until(lambda: survivor.peer)
        assert get_keys(survivor) == []
        [takeover] = await harness.recover_ranges(survivor)
        assert takeover.descriptor_count == 200
        await harness.wait_until(lambda: survivor.is_ready)
        assert await harness.client.list_page(KEY_SPACE_START, 500) is None
        assert not await harness.client.send_write(harness.create_registration(1))
        harness.add_nodes(2)
        await harness.check_nothing_is_lost()


def test_the_most_advanced_copy_wins_under_load(harness):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        stale, current, *lost = sort_leader_last(nodes)
        stale.kill()
        harness.workload.start()
        await asyncio.sleep(10)
        assert await harness.client.send_write(harness.create_registration(50), node=current)
        harness.destroy_nodes(lost)
        stale.start()
        [takeover] = await harness.recover_ranges(neighbours[0])
        assert takeover.peer == current.name
        harness.add_nodes(3)
        harness.is_balancing = True
        await harness.workload.stop()
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize(("lost_index", "is_record_lost"), [(0, False), (0, True), (1, True)])
def test_a_returning_majority_never_opens_its_replicas(
    harness, monkeypatch, lost_index, is_record_lost
):
    if is_record_lost:  # As when every other peer has restarted from a recent checkpoint.
        monkeypatch.setattr(planner, "_find_dead_ids", lambda *_: set())

    @harness.run_test
    async def run_steps():
        groups = await harness.start_groups(2)
        lost, neighbours = groups[lost_index], groups[1 - lost_index]
        old_id, expected_keys = lost[0].stored_identity.group_id, get_keys(neighbours[0])
        harness.destroy_nodes(lost)
        for node in neighbours:
            node.kill()  # A range map does not survive a restart.
        harness.restore_nodes(neighbours)
        [takeover] = await harness.recover_ranges(neighbours[0])
        assert takeover.empty_ranges
        assert not takeover.is_new_group

        opened_ids = []
        harness.exchange.monitor.observe_replica = lambda r: opened_ids.append(r.identity.group_id)
        harness.restore_nodes(lost)
        await harness.exchange.wait_until_converged()
        assert old_id not in opened_ids
        assert harness.list_stored_keys() == expected_keys


def test_a_partitioned_majority_keeps_its_writes_when_the_partition_ends(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.exchange.monitor.observe_replica = lambda _: None
        partition = Partition(frozenset(node.name for node in nodes[2:]))
        harness.exchange.fabric.add_partition(partition)
        [takeover] = await harness.recover_ranges(nodes[0])
        assert await harness.client.send_write(harness.create_registration(5), node=nodes[4])
        harness.exchange.fabric.remove_partition(partition)
        await check_dispute([harness.exchange.nodes[takeover.peer], *nodes[2:]])
        await keep_side(nodes[0], nodes[4])
        await harness.check_nothing_is_lost()


def test_a_new_owner_starts_after_the_leases_of_the_dead_group_expire(harness):
    # With an institution for each host, groups have leases.
    harness.exchange.scenario = dataclasses.replace(harness.exchange.scenario, institution_count=0)

    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        reader, *lost = sort_leader_last(nodes)
        # Refused connections, unlike a partition, end each survey without a timeout.
        with harness.refuse_connections(nodes):
            report = await preview_recovery(neighbours[0])
            execution = execute_plan(neighbours[0], report)
            await harness.wait_until(lambda: neighbours[0].peer.membership.fences.fences, 0.001)
            harness.destroy_nodes(lost)
            assert reader.replica.log.has_lease()
            await harness.wait_until(
                lambda: any(node.replica.state.interval == KEY_SPACE for node in neighbours), 0.001
            )
            assert not reader.replica.log.has_lease(), "a lease outlasted the takeover"
            await execution


def test_a_group_refuses_the_reserve_of_a_fenced_group(harness):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        survivor, *lost = sort_leader_last(nodes)
        source, target = (group[0].replica.build_record() for group in (nodes, neighbours))
        harness.destroy_nodes(lost)
        await harness.recover_ranges(survivor)
        # The target is unchanged, so only the fence invalidates a delayed request for a merge.
        assert neighbours[0].replica.state.generation == target.generation
        participants = (Participant(r.group_id, r.generation, r.members) for r in (source, target))
        handoff = Handoff(1, source.interval, *participants)
        request = StepRequest(target.group_id, Reserve(handoff.id, handoff, 1))
        leader = sort_leader_last(neighbours)[-1]

        async def send_reserve():
            return await survivor.peer.endpoint.call(leader.info, PROPOSE_STEP, request, 10.0)

        reply = await survivor.process.run(send_reserve())
        assert not reply.is_accepted, "the Reserve was accepted"
        assert leader.replica.state.incoming is None


async def list_unemptied_copies(node):
    """Return a `--keep` for each listed range, for a side that has not restarted it empty."""
    with pytest.raises(UnavailableError, match="--keep") as refusal:
        await preview_recovery(node)
    return [
        f"{next(copy for copy in text.split(' or ') if 'empty' not in copy).split()[0]}:{start}"
        for start, text in re.findall(r"\n  \[(\w+), \w+\): (.*)", str(refusal.value))
    ]


async def check_both_sides_keep_their_rows(harness, partition, sides):
    inside, outside = sides
    await harness.wait_until(lambda: all(node.is_ready for node in inside + outside))
    expected_keys = sorted({key for node in inside + outside for key in get_keys(node)})

    harness.exchange.fabric.remove_partition(partition)
    await asyncio.sleep(CONTACT_DELAY)
    await keep_side(inside[0], *await list_unemptied_copies(inside[0]))
    await harness.wait_until(lambda: all(node.is_ready for node in inside + outside))
    # A restarted member, and a group that a split forms, have a generation below both fences.
    for node in inside + outside:
        node.kill()
        node.start()
    harness.add_nodes(5)
    harness.is_balancing = True
    await harness.wait_until_stable()
    assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize(
    ("inside_counts", "is_record_lost"),
    [((5, 5, 0, 0), False), ((3, 2), False), ((5, 0), True)],
    ids=["whole groups", "a majority on each side", "unknown groups"],
)
def test_no_row_is_lost_if_both_sides_of_a_partition_recover(
    harness, monkeypatch, inside_counts, is_record_lost
):
    if is_record_lost:
        monkeypatch.setattr(planner, "_find_dead_ids", lambda *_: set())

    @harness.run_test
    async def run_steps():
        inside, outside = sides = [], []
        groups = await harness.start_groups(len(inside_counts))
        for nodes, inside_count in zip(groups, inside_counts, strict=True):
            inside += nodes[:inside_count]
            outside += nodes[inside_count:]
        harness.exchange.monitor.observe_replica = lambda _: None
        partition = Partition(frozenset(node.name for node in inside))
        harness.exchange.fabric.add_partition(partition)
        assert all(await asyncio.gather(*(harness.recover_ranges(side[0]) for side in sides)))
        await check_both_sides_keep_their_rows(harness, partition, sides)


def count_smallest_group(nodes):
    return min(collections.Counter(node.stored_identity.group_id for node in nodes).values())


@pytest.mark.parametrize("outside_increment", [1_100_000, 1_900_000, 3_900_000])
@pytest.mark.parametrize("inside_counts", [(2, 2), (5, 0, 2)], ids=["minorities", "whole groups"])
def test_each_key_has_one_owner_after_three_recoveries(
    harness, monkeypatch, inside_counts, outside_increment
):
    """One side recovers twice. The other's generation is below, between or above those two."""
    increments = itertools.chain([1_500_000, outside_increment], itertools.repeat(1_500_000))
    monkeypatch.setattr(procedure, "_draw_generation_increment", lambda _: next(increments))

    @harness.run_test
    async def run_steps():
        inside, outside = sides = [], []
        groups = await harness.start_groups(len(inside_counts))
        harness.exchange.monitor.observe_replica = lambda _: None
        for nodes, inside_count in zip(groups, inside_counts, strict=True):
            if inside_count == 2:
                harness.destroy_nodes([nodes.pop()])
            inside += nodes[:inside_count]
            outside += nodes[inside_count:]
        partition = Partition(frozenset(node.name for node in outside))
        harness.exchange.fabric.add_partition(partition)
        assert await harness.recover_ranges(inside[0])
        assert await harness.recover_ranges(outside[0])
        with mock.patch.object(harness.exchange, "choose_seeds", lambda _: [inside[0].address]):
            # A live group needs 3 members to commit a takeover, and joiners choose at random.
            min_node_count = len(inside) + 2
            while len(inside) < min_node_count or count_smallest_group(inside) < 3:
                inside += harness.add_nodes(1)
                await asyncio.sleep(LEADER_LOSS_DELAY)
        inside_groups = [nodes for nodes in harness.get_groups() if nodes[0] in inside]
        harness.destroy_nodes(min(inside_groups, key=len))
        inside[:] = [node for node in inside if node.is_running]
        assert await harness.recover_ranges(inside[0])

        await asyncio.sleep(LEADER_LOSS_DELAY)
        await check_both_sides_keep_their_rows(harness, partition, sides)


def test_a_recovery_continues_an_earlier_one_that_its_peer_missed(harness, monkeypatch):
    monkeypatch.setattr(GossipStore, "replace_set", lambda *_: [])

    @harness.run_test
    async def run_steps():
        first, second, others = await harness.start_groups(3)
        uninformed = sort_leader_last(others)[0]
        with harness.refuse_connections([uninformed]):  # A partition would deliver the fence late.
            harness.destroy_nodes(first[2:])
            await harness.recover_ranges(first[0])
            harness.destroy_nodes(second[2:])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        assert uninformed.peer.membership.fences.fences == []
        await harness.recover_ranges(uninformed)
        harness.restore_nodes(first[2:] + second[2:])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


def test_a_ring_without_any_copy_restarts_empty(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        harness.destroy_nodes(nodes)
        nodes[0].drive.corrupt()
        harness.restore_nodes(nodes[:1])
        [takeover] = await harness.recover_ranges(nodes[0])
        assert takeover.empty_ranges == [str(KEY_SPACE)]
        harness.add_nodes(2)
        await harness.wait_until_stable()
        await harness.register_rows(3)
        await harness.exchange.wait_until_converged()
        assert len(harness.list_stored_keys()) == 3


@pytest.mark.parametrize("has_grown", [False, True])
def test_a_stale_survivor_takes_exactly_the_unowned_keys(harness, has_grown):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        stale, *lost = sort_leader_last(nodes)
        stale_keys = get_keys(stale)
        stale.kill()
        harness.request_handoff(*((neighbours, lost) if has_grown else (lost, neighbours)))
        generation = get_replica(lost[0]).state.generation
        await harness.wait_until(lambda: get_replica(lost[0]).state.generation > generation)
        await asyncio.sleep(5)
        expected_keys = sorted({*stale_keys, *get_keys(neighbours[0])})
        harness.destroy_nodes(lost)
        stale.start()
        [takeover] = await harness.recover_ranges(stale)
        assert bool(takeover.empty_ranges) == has_grown
        harness.add_nodes(4)
        harness.is_balancing = True
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys


def test_adjacent_dead_groups_each_keep_their_copy(harness):
    @harness.run_test
    async def run_steps():
        groups = await harness.start_groups(2)
        for nodes in groups:
            harness.destroy_nodes(nodes[2:])
        assert len(await harness.recover_ranges(groups[0][0])) == 2
        for nodes in groups:
            harness.restore_nodes(nodes[2:])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


PHASES = [
    TargetPhase.RESERVED,
    TargetPhase.SEALED,
    SourcePhase.COMMITTED,
    TargetPhase.ADOPTED,
    SourcePhase.RELEASED,
]
ALL_HANDOFF_CASES = list(
    itertools.product(["shift", "merge", "split"], PHASES, ["source", "target"], [0, 1])
)
QUICK_HANDOFF_CASES = [
    ("shift", TargetPhase.RESERVED, "source", 0),
    ("split", TargetPhase.SEALED, "source", 0),
    ("split", SourcePhase.COMMITTED, "target", 1),
    ("split", TargetPhase.ADOPTED, "source", 1),
    ("split", SourcePhase.RELEASED, "target", 1),
]


@pytest.mark.parametrize(
    ("kind", "phase", "dead_role", "survivor_count"),
    ALL_HANDOFF_CASES if SEED_COUNT else QUICK_HANDOFF_CASES,
    ids=lambda value: getattr(value, "name", None),
)
def test_a_group_dies_during_a_handoff(harness, kind, phase, dead_role, survivor_count):
    @harness.run_test
    async def run_steps():
        groups = await harness.start_groups(1 if kind == "split" else 2)
        monitor, lost, handoffs = harness.exchange.monitor, [], []

        def get_nodes(participant):
            return harness.exchange.get_group_nodes(participant.group_id)

        def lose_group_at_phase(group_id):
            state = monitor.groups[group_id].state
            progress = state.outgoing or state.incoming
            if not lost and progress and progress.phase is phase:
                participant = getattr(progress.handoff, dead_role)
                handoffs.append(progress.handoff)
                lost.extend(get_nodes(participant)[survivor_count:])
                harness.scheduler.call_later(0, harness.destroy_nodes, lost, participant.group_id)

        monitor.handoff_listeners.append(lose_group_at_phase)
        if kind == "split":
            harness.is_balancing = True
            harness.add_nodes(5)
        else:
            harness.request_handoff(*groups, is_merge=kind == "merge")
        await harness.wait_until(lambda: lost)
        harness.is_balancing = False
        await asyncio.sleep(30)  # A source aborts an uncommitted handoff by itself.

        live = get_nodes(handoffs[0].target if dead_role == "source" else handoffs[0].source)
        state = get_replica(live[0]).state
        expected_keys = get_keys(live[0])
        if state.incoming and state.incoming.phase is TargetPhase.RESERVED:
            expected_keys = [key for key in expected_keys if key not in handoffs[0].interval]
        await harness.recover_ranges(live[0])
        harness.restore_nodes(lost)
        harness.is_balancing = True
        if survivor_count:
            await harness.check_nothing_is_lost()
        else:
            await harness.exchange.wait_until_converged()
            assert harness.list_stored_keys() == expected_keys


def test_the_survey_finds_a_merged_source_that_is_on_no_map(harness, monkeypatch):
    monkeypatch.setattr(Gossip, "contacts", ())

    @harness.run_test
    async def run_steps():
        source, target, others = await harness.start_groups(3)
        expected_keys = get_keys(source[0]) + get_keys(others[0])
        leader = get_replica(sort_leader_last(source)[-1])
        harness.request_handoff(source, target, is_merge=True)
        while leader.state.interval:
            await asyncio.sleep(0.0001)
        harness.destroy_nodes(target)
        await harness.recover_ranges(others[0])
        await harness.exchange.wait_until_converged()
        assert harness.list_stored_keys() == expected_keys


@pytest.mark.parametrize("delay", [0.0, 2.0, 3.5] if SEED_COUNT else [2.0])
def test_two_operators_create_one_group(harness, delay):
    @harness.run_test
    async def run_steps():
        nodes, neighbours = await harness.start_groups(2)
        harness.destroy_nodes(nodes[2:])
        await asyncio.sleep(LEADER_LOSS_DELAY)
        report = await preview_recovery(nodes[0])

        async def try_recovery(node, start_delay):
            await asyncio.sleep(start_delay)
            try:
                await execute_plan(node, report)
            except (UnavailableError, OutcomeUnknownError):
                return False
            return True

        results = await asyncio.gather(
            try_recovery(nodes[0], 0), try_recovery(neighbours[0], delay)
        )
        assert sorted(results) == [False, True]
        harness.restore_nodes(nodes[2:])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("step", ["fence", "takeover"])
def test_a_recovery_is_repeated_after_a_crash_of_all_peers(harness, step):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        survivors, lost = nodes[:2], nodes[2:]
        harness.destroy_nodes(lost)
        await asyncio.sleep(LEADER_LOSS_DELAY)
        execution = execute_plan(survivors[0], await preview_recovery(survivors[0]))
        await harness.wait_until(lambda: all(n.peer.membership.fenced_replica for n in survivors))
        if step == "takeover":
            # The founder writes its new watermark just before it replaces its replica.
            watermarks = [dict(node.drive.watermarks) for node in survivors]
            await harness.wait_until(
                lambda: watermarks != [node.drive.watermarks for node in survivors], 0.0001
            )
        for node in survivors:
            image = node.drive.image
            node.kill()
            node.drive.image = image  # The crash loses the writes in flight.
        with pytest.raises(ProcessKilledError):
            await execution
        harness.restore_nodes(survivors)
        await harness.recover_ranges(survivors[1])
        harness.restore_nodes(lost)
        await harness.check_nothing_is_lost()


def test_a_duplicate_of_a_lost_registration_cannot_undo_a_later_deletion(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        stale, *lost = sort_leader_last(nodes)
        stale.kill()
        registration = harness.create_registration(1)
        assert await harness.client.send_write(registration, node=lost[0])
        harness.destroy_nodes(lost)
        stale.start()
        await harness.recover_ranges(stale)
        harness.add_nodes(2)
        await harness.wait_until_stable()
        key = registration.writes[0].key
        deletion = harness.client.create_deletion([key], "alpha")
        await stale.process.run(deletion.send(stale.peer.coordinator, 10.0))
        assert not await harness.client.send_write(registration)
        assert key not in get_keys(stale)
