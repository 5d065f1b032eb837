"""A partition separates the two groups of a committed handoff, and each side runs `recover`."""

import asyncio
import contextlib

import pytest

from tests.simulation.recovery_harness import get_keys, get_replica, sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from tests.simulation.test_recovery_diverged_copies import recover_after_refusal
from tests.simulation.test_recovery_quarantined_handoffs import start_handoff
from tests.simulation.test_rival_recoveries import order_generations  # noqa: F401
from topicring.model.request_id import generate_request_id
from topicring.replica.handoff.steps import SourcePhase, TargetPhase

# ruff: noqa: F811


async def delete_key(harness, node, key):
    request_id = generate_request_id(node.host.get_wall_time(), harness.scheduler.create_rng("id"))
    await node.process.run(node.peer.coordinator.delete([key], None, request_id, 5.0))
    assert key not in get_keys(node)


@pytest.mark.parametrize("writer_indices", [(), (0,), (1,), (0, 1)], ids=str)
def test_settlement_keeps_the_writes_to_the_moved_keys(harness, writer_indices):
    @harness.run_test
    async def run_steps():
        source, target = map(sort_leader_last, await harness.start_groups(2))
        keys, leaders = harness.list_stored_keys(), (source[-1], target[-1])
        with contextlib.ExitStack() as partition:
            isolation = harness.refuse_connections([*source[1:], target[0]])
            await start_handoff(
                harness,
                source,
                target,
                TargetPhase.ADOPTED,
                lambda: partition.enter_context(isolation),
            )
            harness.exchange.monitor.observe_replica = lambda _: None
            await asyncio.sleep(5)
            outgoing = get_replica(source[-1]).state.outgoing
            assert outgoing.phase is SourcePhase.COMMITTED
            moved_keys = get_keys(source[-1], outgoing.handoff.interval)
            for leader in leaders:
                await harness.recover_ranges(leader)
            await asyncio.sleep(15)
            for index in writer_indices:
                await delete_key(harness, leaders[index], moved_keys[index])
        await asyncio.sleep(100)
        if len(writer_indices) > 1:
            await recover_after_refusal(leaders[0], source[1:])
        elif not leaders[0].is_ready:  # A side's only copy of other keys may be in quarantine.
            await harness.recover_ranges(leaders[0])
        harness.is_balancing = True
        await harness.wait_until_settled()
        deleted_keys = [moved_keys[index] for index in writer_indices[:1]]
        assert harness.list_stored_keys() == [k for k in keys if k not in deleted_keys]
