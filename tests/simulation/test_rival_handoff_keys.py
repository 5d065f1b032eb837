"""A partition separates the two groups of a committed handoff, and each side runs `recover`."""

import asyncio
import contextlib

import pytest

from tests.open_bugs import mark_open_bug
from tests.simulation.recovery_harness import get_keys, get_replica, sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from tests.simulation.test_recovery_diverged_copies import recover_after_refusal
from tests.simulation.test_recovery_quarantined_handoffs import start_handoff
from tests.simulation.test_rival_recoveries import order_generations  # noqa: F401
from topicring.membership.messages import MemberStatus, MemberStatusReply
from topicring.model.request_id import generate_request_id
from topicring.replica.handoff.steps import SourcePhase, TargetPhase

# ruff: noqa: F811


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
    """Return the source's nodes, all keys and the moved keys, as the partition ends."""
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
    return source, keys, moved_keys


@pytest.mark.parametrize("writer_indices", [(), (0,), (1,), (0, 1)], ids=str)
def test_settlement_keeps_the_writes_to_the_moved_keys(harness, writer_indices):
    @harness.run_test
    async def run_steps():
        source, keys, moved_keys = await write_across_partition(harness, writer_indices)
        await asyncio.sleep(100)
        if len(writer_indices) > 1:
            await recover_after_refusal(source[-1], source[1:])
        elif not source[-1].is_ready:  # A side's only copy of other keys may be in quarantine.
            await harness.recover_ranges(source[-1])
        harness.is_balancing = True
        await harness.wait_until_settled()
        deleted_keys = [moved_keys[index] for index in writer_indices[:1]]
        assert harness.list_stored_keys() == [k for k in keys if k not in deleted_keys]


@mark_open_bug("8.213")
def test_rivals_settle_without_an_operator_if_one_side_has_writes(harness):
    @harness.run_test
    async def run_steps():
        (founder, *others), _, _ = await write_across_partition(harness, (0,))

        async def dissolve_group():
            """As when the other side's range records arrive before its fence."""
            reply = MemberStatusReply(MemberStatus.GROUP_DISSOLVED, None)
            founder.peer.membership.current._handle_status(reply)

        await founder.process.run(dissolve_group())
        await asyncio.sleep(200)
        assert founder.drive.image.quarantined
        assert all(node.is_ready for node in others), "open bug"
