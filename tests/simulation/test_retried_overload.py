"""Three times the capacity of 10 Mbit/s links, from clients that resend each refused write."""

import asyncio

import pytest

from tests.support.simulation.congestion import (
    OVERLOAD_FACTOR,
    WARMUP_DURATION,
    OpenLoopWriter,
    compute_capacity,
    measure_goodput,
    run_congested_script,
)

MEMBER_COUNT = 5
# Those of release 0.6.0's clients, which ask 3 URLs in each round, and get no `Retry-After`.
RETRY_DELAYS = 0, 0, 0.1, 0, 0, 0.2, 0, 0, 0.4


@pytest.mark.parametrize("row_count", [50, 200])
def test_retries_cost_neither_the_leader_nor_the_capacity(row_count):
    async def run_steps(controller):
        capacity = compute_capacity(row_count, MEMBER_COUNT)
        log = controller.get_voters(controller.get_group_ids()[0])[0].replica.log
        term, duration = log.term, 15
        writers = [
            OpenLoopWriter(
                controller, "harvester", row_count, OVERLOAD_FACTOR * capacity, RETRY_DELAYS
            ),
            OpenLoopWriter(controller, "other", 1, 2),
        ]
        load = asyncio.gather(*(writer.run(WARMUP_DURATION + duration) for writer in writers))
        assert await measure_goodput(controller, load, duration) > 0.8 * capacity
        assert load.result()[1] == 1
        assert log.term == term

    run_congested_script(run_steps, MEMBER_COUNT)
