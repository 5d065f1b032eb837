"""A settlement of rival recoveries leaves groups that the existing peers can fill."""

import asyncio
import contextlib

import pytest

from tests.open_bugs import mark_open_bug
from tests.simulation.recovery_harness import sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from tests.simulation.test_recovery_quarantined_handoffs import start_handoff
from topicring.model.ring import COPY_COUNT
from topicring.replica.handoff.steps import TargetPhase

# ruff: noqa: F811


@mark_open_bug("8.216")
@pytest.mark.parametrize("harness", [0], indirect=True)
def test_all_groups_accept_writes_after_rivals_of_an_interrupted_handoff(harness):
    @harness.run_test
    async def run_steps():
        source, target = map(sort_leader_last, await harness.start_groups(2))
        with contextlib.ExitStack() as partition:
            isolation = harness.refuse_connections([*source[2:], *target[:2]])
            await start_handoff(
                harness,
                source,
                target,
                TargetPhase.ADOPTED,
                lambda: partition.enter_context(isolation),
            )
            harness.exchange.monitor.observe_replica = lambda _: None
            for leader in (source[-1], target[-1]):
                await harness.recover_ranges(leader)
            await asyncio.sleep(15)
        harness.is_balancing = True
        await asyncio.sleep(200)
        assert min(map(len, harness.get_groups())) >= COPY_COUNT, "open bug"
