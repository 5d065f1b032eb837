"""An administrator confirms a partition as a loss. The group that kept serving disputes that."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import astuple, replace

from tests.support.simulation.dispute_support import (
    CONTACT_DELAY,
    check_dispute,
    keep_side,
    start_handoff,
)
from tests.support.simulation.network import Partition
from tests.support.simulation.recovery_harness import RecoveryHarness, get_keys, sort_leader_last
from topicring.fencing.dispute import MAX_LEADER_SILENCE
from topicring.fencing.fence import Fence
from topicring.fencing.fences import SET_NAME
from topicring.gossip.protocol import GossipProtocol
from topicring.model.recovery import RecoveryReport
from topicring.protocol.steps import SourcePhase, TargetPhase
from topicring.recovery import procedure

_FIELD_COUNT_OF_RELEASE_0_5 = 10


@pytest.fixture
def harness(monkeypatch):
    return RecoveryHarness(0, monkeypatch)


@contextlib.contextmanager
def cut_off(harness, nodes):
    harness.exchange.monitor.observe_replica = lambda _: None  # It requires a single history.
    partition = Partition(frozenset(node.name for node in nodes))
    harness.exchange.fabric.add_partition(partition)
    yield
    harness.exchange.fabric.remove_partition(partition)


async def write_through(harness, node):
    request = harness.create_registration(20)
    assert await harness.client.send_write(request, node=node)
    return [write.key for write in request.writes]


@contextlib.asynccontextmanager
async def recover_minority(harness, has_later_writes=True):
    """Yield the founder and the serving majority, and heal the partition after the block."""
    [nodes] = await harness.start_groups(1)
    *minority, a, b, leader = sort_leader_last(nodes)
    with cut_off(harness, minority):
        await write_through(harness, leader)
        [takeover] = await harness.recover_ranges(minority[0])
        await asyncio.sleep(5)
        if has_later_writes:
            await write_through(harness, leader)
        yield harness.exchange.nodes[takeover.peer], [a, b, leader]


async def check_kept_majority(harness, founder, majority):
    await check_dispute([founder, *majority])
    await keep_side(founder, majority[0])
    await harness.check_nothing_is_lost()


def get_fences(node):
    return node.peer.membership.fences


def restart_nodes(nodes):
    for node in nodes:
        node.kill()
        node.start()


async def check_no_dispute(harness):
    await harness.wait_until_stable()
    fences = [fence for n in harness.exchange.nodes.values() for fence in get_fences(n).fences]
    assert fences and not any(fence.disputes for fence in fences)


def test_ring_gives_no_wrong_answer_after_one_cut_off_peer_has_recovered_it_empty(harness):
    @harness.run_test
    async def run_steps():
        low, middle, high = await harness.start_groups(3)
        isolated, *others = sort_leader_last(low)
        serving, keys = others + middle + high, harness.list_stored_keys()

        async def read_continuously(node):
            for key in keys[::7] * 1000:
                await harness.client.get_descriptor(key, node=node)  # Raises if it is wrong.
                await asyncio.sleep(0.05)

        with cut_off(harness, [isolated]):
            [takeover] = await harness.recover_ranges(isolated)
            assert takeover.empty_ranges
            await write_through(harness, high[0])
            readers = [asyncio.ensure_future(read_continuously(n[-1])) for n in (others, high)]
        await check_dispute([isolated, *serving])
        assert not any(node.drive.image.quarantined for node in serving)
        await keep_side(isolated, middle[0])  # One name keeps all three ranges of its side.
        await harness.wait_until(lambda: all(node.is_ready for node in serving))
        assert not any(reader.done() for reader in readers)
        for reader in readers:
            reader.cancel()
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("is_majority_kept", [True, False])
def test_operator_can_keep_either_side(harness, is_majority_kept):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness) as (founder, majority):
            kept = majority[0] if is_majority_kept else founder
            await asyncio.sleep(5)
            expected_keys = get_keys(kept)
        await check_dispute([founder, *majority])
        for node in (founder, *majority):
            assert await harness.client.get_descriptor(expected_keys[0], node=node) is None
            assert not await harness.client.send_write(harness.create_registration(1), 2.0, node)
        await keep_side(majority[1], kept)
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys
        assert is_majority_kept or all(node.drive.image.quarantined for node in majority)


def test_dispute_survives_a_restart_of_all_peers(harness):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness, has_later_writes=False) as (founder, majority):
            pass
        await check_dispute([founder, *majority])
        with cut_off(harness, [founder]):  # It has to remember the dispute by itself.
            restart_nodes(list(harness.exchange.nodes.values()))
            await check_dispute([founder])
        await check_kept_majority(harness, founder, majority)


def test_no_disk_has_the_fence_of_a_serving_member_without_its_dispute(harness):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness, has_later_writes=False) as (_, majority):
            pass

        def find_stored_state():
            values = (v for node in majority for v in node.drive.image.values.values())
            return next((value for value in values if b"fences-v1" in value), None)

        await harness.wait_until(find_stored_state, 0.0005)
        assert b"disputes-v1" in find_stored_state()


@pytest.mark.parametrize("restarted_count", [1, 2, 3])
def test_members_that_restart_just_before_the_contact_lose_no_write(harness, restarted_count):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness) as (founder, majority):
            restart_nodes(majority[-restarted_count:])
            await asyncio.sleep(0.5)
        await check_kept_majority(harness, founder, majority)


def test_dispute_is_raised_again_if_all_members_crash_before_they_store_it(harness):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness) as (founder, majority):
            pass
        images = {node: node.drive.image for node in harness.exchange.nodes.values()}
        await harness.wait_until(lambda: any(get_fences(n).fences for n in majority), 0.0005)
        for node in images:
            node.kill()
        for node, image in images.items():
            node.drive.set_values(image.values)
            node.start()
        await check_kept_majority(harness, founder, majority)


def test_kept_side_includes_the_writes_of_members_that_have_quarantined_their_copies(harness):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness, has_later_writes=False) as (founder, majority):
            restart_nodes(majority[1:])  # They have neither a leader nor a later write to show.
        await check_dispute([founder, majority[0]])
        await keep_side(founder, majority[0])
        await harness.check_nothing_is_lost()


@pytest.mark.parametrize("serving_index", [0, 2])
def test_restarts_widen_no_dispute_to_keys_that_a_group_has_given_away(harness, serving_index):
    @harness.run_test
    async def run_steps():
        groups = await harness.start_groups(3)
        serving = groups[serving_index]  # One of the outer groups began with all keys.
        others = [node for nodes in groups for node in nodes if nodes is not serving]
        interval = serving[0].replica.state.interval
        with cut_off(harness, serving):
            await harness.recover_ranges(others[0])
            await asyncio.sleep(5)
            request = harness.create_registration(50)
            await harness.client.send_write(request, 2.0, serving[0])
            restart_nodes(serving)  # Their checkpoints predate the splits.
        await check_dispute(serving)
        assert get_fences(others[0]).list_disputed_intervals() == [interval]
        restart_nodes(unaffected := [node for node in others if node.replica])
        await asyncio.sleep(30)
        assert unaffected and all(node.replica.log.is_current() for node in unaffected)
        await keep_side(others[0], serving[0])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


def test_dispute_that_arrives_after_its_resolution_stops_nothing(harness):
    @harness.run_test
    async def run_steps():
        async with recover_minority(harness) as (founder, (late, *majority)):
            late.kill()  # It raises the same dispute once it returns.
        await check_dispute([founder, *majority])
        await keep_side(founder, majority[0])
        await harness.wait_until(lambda: all(node.is_ready for node in majority))
        replica = majority[0].replica
        late.start()
        await harness.check_nothing_is_lost()
        assert majority[0].replica is replica


def test_dispute_of_a_second_group_stops_the_range_again(harness):
    @harness.run_test
    async def run_steps():
        first, second, others = await harness.start_groups(3)
        with cut_off(harness, second):
            with cut_off(harness, first):
                await harness.recover_ranges(others[0])
            await check_dispute(first)
            await keep_side(others[0], first[0])
            await asyncio.sleep(20)
        await check_dispute(second)
        await keep_side(others[0], second[0])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


def test_range_records_that_arrive_before_their_fence_dissolve_no_group(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        [learner] = harness.add_nodes(1)
        await harness.wait_until_stable()
        *minority, a, b, leader = sort_leader_last(nodes)
        with cut_off(harness, [*minority, learner]):  # With 3 members, the new group can commit.
            await harness.recover_ranges(learner)
            await asyncio.sleep(30)
            for node in (a, b, leader):  # Only its own call can bring it the fence.
                node.peer.gossip._store._mergers.pop(SET_NAME)
        await check_dispute([leader, *minority])
        assert not any(node.drive.image.quarantined for node in (a, b, leader))


@pytest.mark.parametrize("phase", [*SourcePhase, *TargetPhase], ids=lambda phase: phase.name)
def test_handoff_with_a_disputed_group_loses_nothing(harness, phase):
    @harness.run_test
    async def run_steps():
        low, middle, high = await harness.start_groups(3)
        source, target = (middle, high) if isinstance(phase, TargetPhase) else (high, middle)
        observe_replica = harness.exchange.monitor.observe_replica
        with cut_off(harness, low):
            await harness.recover_ranges(high[0])  # `middle` takes the keys of `low`.
            harness.exchange.monitor.observe_replica = observe_replica
            harness.exchange.monitor.fence_group(low[0].stored_identity.group_id)

            def deliver_dispute():
                for node in (*low, *middle, *high):
                    node.process.run(add_fences(node, fences))

            fences = get_fences(high[0]).fences
            await low[0].process.run(add_fences(low[0], fences))
            fences = get_fences(low[0]).fences
            await start_handoff(harness, source, target, phase, deliver_dispute)
            harness.exchange.monitor.observe_replica = lambda _: None
        await check_dispute([*low, *middle])
        assert all(node.replica for node in high)
        outgoing = sort_leader_last(high)[-1].replica.state.outgoing
        assert outgoing is None or outgoing.phase >= SourcePhase.COMMITTED
        await keep_side(high[0], low[0])
        harness.is_balancing = True
        await harness.check_nothing_is_lost()


async def add_fences(node, fences):
    get_fences(node).add_fences(fences)


@pytest.mark.parametrize("fault", ["cut off", "pause", "kill"])
def test_minority_that_returns_within_a_minute_raises_no_dispute(harness, fault):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        returning, survivor, *lost = sort_leader_last(nodes)
        with harness.refuse_connections([returning]):  # No survey waits for a timeout.
            heard_at = harness.scheduler.now
            if fault != "cut off":
                getattr(returning.process, fault)()
            harness.destroy_nodes(lost)
            await harness.recover_ranges(survivor)
        returning.process.resume() if returning.is_running else returning.start()
        await harness.wait_until(lambda: returning.peer)
        await returning.process.run(add_fences(returning, get_fences(survivor).fences))
        assert harness.scheduler.now - heard_at < MAX_LEADER_SILENCE
        harness.add_nodes(3)
        await check_no_dispute(harness)
        await harness.check_nothing_is_lost()


def test_dead_majority_that_returns_with_more_writes_raises_no_dispute(harness):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        stale, *lost = sort_leader_last(nodes)
        expected_keys = get_keys(stale)
        stale.kill()
        await harness.register_rows(20)
        harness.destroy_nodes(lost)
        stale.start()
        await harness.wait_until(lambda: stale.peer)
        await harness.recover_ranges(stale)
        harness.restore_nodes(lost)
        await check_no_dispute(harness)
        assert harness.list_stored_keys() == expected_keys
        assert all(node.drive.image.quarantined for node in lost)


@pytest.mark.parametrize(("silence", "is_disputed"), [(45, True), (75, False)])
def test_member_with_unrestored_writes_disputes_for_a_minute(harness, silence, is_disputed):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        stale, witness, *lost = sort_leader_last(nodes)
        stale.kill()
        await harness.register_rows(20)
        with harness.refuse_connections([witness]):
            harness.destroy_nodes(lost)
            contact = asyncio.ensure_future(asyncio.sleep(silence))
            stale.start()
            await harness.wait_until(lambda: stale.peer)
            await harness.recover_ranges(stale)
            await contact
        await witness.process.run(add_fences(witness, get_fences(stale).fences))
        await asyncio.sleep(CONTACT_DELAY)
        assert get_fences(stale).is_disputed == is_disputed
        assert bool(witness.drive.image.quarantined) != is_disputed


@pytest.mark.parametrize("is_fence_shortened", [False, True])
def test_group_that_a_grant_replaces_on_purpose_quarantines_its_copies(harness, is_fence_shortened):
    @harness.run_test
    async def run_steps():
        build_fence = procedure._build_fence

        def build_replacing_fence(*arguments):
            fence = build_fence(*arguments)
            return replace(fence, replaced_ids=fence.dead_ids)

        def build_replacing_report(**fields):
            replaced_groups = dict.fromkeys(fields["lost_groups"], "[0, end)")
            return replace(RecoveryReport(**fields), replaced_groups=replaced_groups)

        with mock.patch.multiple(
            procedure, _build_fence=build_replacing_fence, RecoveryReport=build_replacing_report
        ):
            async with recover_minority(harness) as (founder, majority):
                expected_keys, [fence] = get_keys(founder), get_fences(founder).fences
                if is_fence_shortened:  # As a relay of release 0.5.0 passes it on.
                    shortened = Fence(*astuple(fence)[:_FIELD_COUNT_OF_RELEASE_0_5])
                    await majority[0].process.run(add_fences(majority[0], [shortened]))
                    assert get_fences(majority[0]).is_disputed
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == expected_keys
        assert all(node.drive.image.quarantined for node in majority)


def test_peer_that_learns_of_a_fence_gets_the_dispute_without_gossip(harness, monkeypatch):
    """Until then it would answer from the new owner, although it can reach the serving one."""

    @harness.run_test
    async def run_steps():
        given_up, others = map(sort_leader_last, await harness.start_groups(2))
        harness.exchange.monitor.observe_replica = lambda _: None
        replica, informed = given_up[0].replica, others[0]
        fence = Fence(10**6, (replica.state.interval,), (replica.identity.group_id,), (), (), 0, ())
        monkeypatch.setattr(GossipProtocol, "announce_items", lambda *_: None)
        monkeypatch.setattr(GossipProtocol, "reconcile_with", mock.AsyncMock(return_value=False))
        await informed.process.run(add_fences(informed, [fence]))
        await asyncio.sleep(1)
        assert get_fences(informed).is_disputed
