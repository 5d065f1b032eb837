"""A partition separates the two groups of a committed handoff, and each side runs `recover`."""

import asyncio
import contextlib

import pytest

from tests.support.simulation.dispute_support import check_dispute, keep_side, start_handoff
from tests.support.simulation.recovery_harness import get_keys, get_replica, sort_leader_last
from tests.support.simulation.recovery_steps import order_generations  # noqa: F401
from topicring.model.request_id import generate_request_id
from topicring.model.ring import COPY_COUNT
from topicring.protocol.membership_messages import MemberStatus, MemberStatusReply
from topicring.protocol.steps import SourcePhase, TargetPhase


async def delete_key(harness, node, key):
    request_id = generate_request_id(node.host.get_wall_time(), harness.scheduler.create_rng("id"))
    await node.process.run(node.peer.coordinator.delete([key], None, request_id, 5.0))
    assert key not in get_keys(node)


@contextlib.asynccontextmanager
async def partition_after_adoption(harness, source, target, isolated_nodes):
    """Start a handoff, and isolate `isolated_nodes` from its Adopt until the block ends."""
    with contextlib.ExitStack() as partition:
        isolation = harness.refuse_connections(isolated_nodes)
        await start_handoff(
            harness, source, target, TargetPhase.ADOPTED, lambda: partition.enter_context(isolation)
        )
        harness.exchange.monitor.observe_replica = lambda _: None
        yield


async def write_across_partition(harness, writer_indices):
    """Return the source's nodes, both leaders, all keys and the moved keys, once it has healed."""
    source, target = map(sort_leader_last, await harness.start_groups(2))
    keys, leaders = harness.list_stored_keys(), (source[-1], target[-1])
    async with partition_after_adoption(harness, source, target, [*source[1:], target[0]]):
        await asyncio.sleep(5)
        outgoing = get_replica(source[-1]).state.outgoing
        assert outgoing.phase is SourcePhase.COMMITTED
        moved_keys = get_keys(source[-1], outgoing.handoff.interval)
        for leader in leaders:
            await harness.recover_ranges(leader)
        await asyncio.sleep(15)
        for index in writer_indices:
            await delete_key(harness, leaders[index], moved_keys[index])
    return source, leaders, keys, moved_keys


@pytest.mark.parametrize("writer_indices", [(), (0,), (1,), (0, 1)], ids=str)
@pytest.mark.parametrize("kept_index", [0, 1], ids=["source", "target"])
def test_kept_side_has_its_writes_to_the_moved_keys(harness, kept_index, writer_indices):
    @harness.run_test
    async def run_steps():
        _, leaders, keys, moved_keys = await write_across_partition(harness, writer_indices)
        await check_dispute(leaders)
        await keep_side(leaders[0], leaders[kept_index])
        harness.is_balancing = True
        await harness.wait_until_stable()
        deleted_keys = [moved_keys[index] for index in writer_indices if index == kept_index]
        assert harness.list_stored_keys() == [k for k in keys if k not in deleted_keys]


def test_kept_side_is_restored_although_a_founder_has_quarantined_its_copy(harness):
    @harness.run_test
    async def run_steps():
        (founder, *_), leaders, keys, moved_keys = await write_across_partition(harness, (0,))

        async def dissolve_group():
            """As when the other side's range records arrive before its fence."""
            reply = MemberStatusReply(MemberStatus.GROUP_DISSOLVED, None)
            founder.peer.membership.current._handle_status(reply)

        await founder.process.run(dissolve_group())
        await check_dispute(leaders)
        assert founder.drive.image.quarantined
        await keep_side(leaders[0], leaders[0])
        harness.is_balancing = True
        await harness.wait_until_stable()
        assert harness.list_stored_keys() == [k for k in keys if k != moved_keys[0]]


@pytest.mark.parametrize("kept_index", [0, 1], ids=["source", "target"])
def test_all_groups_accept_writes_after_rivals_of_an_interrupted_handoff(harness, kept_index):
    @harness.run_test
    async def run_steps():
        source, target = map(sort_leader_last, await harness.start_groups(2))
        leaders = source[-1], target[-1]
        async with partition_after_adoption(harness, source, target, [*source[2:], *target[:2]]):
            for leader in leaders:
                await harness.recover_ranges(leader)
            await asyncio.sleep(15)
        harness.is_balancing = True
        await check_dispute(leaders)
        await keep_side(leaders[0], leaders[kept_index])
        await asyncio.sleep(200)
        assert min(map(len, harness.get_groups())) >= COPY_COUNT
        await harness.register_rows(50)
