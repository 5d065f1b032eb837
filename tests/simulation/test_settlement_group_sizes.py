"""A settlement of rival recoveries leaves groups that the existing peers can fill."""

import asyncio

import pytest

from tests.open_bugs import mark_open_bug
from tests.simulation.recovery_harness import sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from tests.simulation.test_rival_handoff_keys import partition_after_adoption
from topicring.model.ring import COPY_COUNT

# ruff: noqa: F811


@mark_open_bug("8.216")
@pytest.mark.parametrize("harness", [0], indirect=True)
def test_all_groups_accept_writes_after_rivals_of_an_interrupted_handoff(harness):
    @harness.run_test
    async def run_steps():
        source, target = map(sort_leader_last, await harness.start_groups(2))
        async with partition_after_adoption(harness, source, target, [*source[2:], *target[:2]]):
            for leader in (source[-1], target[-1]):
                await harness.recover_ranges(leader)
            await asyncio.sleep(15)
        harness.is_balancing = True
        await asyncio.sleep(200)
        assert min(map(len, harness.get_groups())) >= COPY_COUNT, "open bug"
