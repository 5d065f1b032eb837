"""Writes at three times the capacity of 10 Mbit/s links: most of that capacity still commits."""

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


@pytest.mark.parametrize(
    ("row_count", "member_count", "duration"), [(1, 20, 20), (20, 11, 10), (250, 11, 30)]
)
def test_most_of_the_capacity_commits(row_count, member_count, duration):
    async def run_steps(controller):
        capacity = compute_capacity(row_count, member_count)
        writer = OpenLoopWriter(controller, "harvester", row_count, OVERLOAD_FACTOR * capacity)
        load = writer.run(WARMUP_DURATION + duration)
        goodput = await measure_goodput(controller, load, duration)
        print(f"share of the capacity: {goodput / capacity:.2f}")
        assert goodput > 0.8 * capacity

    run_congested_script(run_steps, member_count)


def test_other_writers_pass_a_publisher_that_overloads_the_range():
    async def run_steps(controller):
        capacity = compute_capacity(200)
        writers = [
            OpenLoopWriter(controller, "harvester", 200, OVERLOAD_FACTOR * capacity),
            OpenLoopWriter(controller, "harvester", 1, 5),
            OpenLoopWriter(controller, "other", 20, 10),
        ]
        shares = await asyncio.gather(*(writer.run(30) for writer in writers))
        assert shares[1:] == [1, 1]

    run_congested_script(run_steps)


def test_member_catches_up_during_the_overload():
    async def run_steps(controller):
        exchange, rate = controller.exchange, OVERLOAD_FACTOR * compute_capacity(50)
        voters = controller.get_voters(controller.get_group_ids()[0])
        learner = next(node for node in exchange.nodes.values() if node not in voters)
        controller.client.excluded_nodes = [learner]
        load = asyncio.create_task(OpenLoopWriter(controller, "harvester", 50, rate).run(60))
        await asyncio.sleep(WARMUP_DURATION)
        await learner.stop()
        await asyncio.sleep(20)
        learner.start()
        start_time = exchange.scheduler.now
        await exchange.wait_until(lambda: learner.is_ready)
        print(f"ready after {exchange.scheduler.now - start_time:.0f} s")
        assert not load.done()
        await load
        controller.client.excluded_nodes = ()

    run_congested_script(run_steps)
