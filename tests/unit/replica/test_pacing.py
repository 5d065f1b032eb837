"""How long a leader delays the parts of bulk requests."""

import asyncio

import pytest

from tests.simulation.runtime import SimulatedRuntime
from tests.unit.coordinator.fakes import run_in_virtual_time
from topicring.model.errors import OverloadedError
from topicring.replica.pacing import GrowthLimiter, WriteBatcher


@run_in_virtual_time
async def test_batcher_releases_concurrent_writes_together_and_sparse_ones_at_once():
    runtime = SimulatedRuntime(asyncio.get_running_loop())
    batcher, started_at = WriteBatcher(runtime), runtime.get_time()

    async def measure_release_time(arrival_time):
        await asyncio.sleep(arrival_time)
        await batcher.wait_for_release(0.25)
        return runtime.get_time() - started_at

    times = await asyncio.gather(*map(measure_release_time, [0.0, 0.1, 0.2, 0.3, 1.0]))
    assert times == pytest.approx([0.0, 0.25, 0.25, 0.5, 1.0], abs=0.02)
    assert times[1] == times[2]


@run_in_virtual_time
async def test_limiter_queues_rows_up_to_the_maximum_delay_and_refuses_the_rest():
    limiter = GrowthLimiter(SimulatedRuntime(asyncio.get_running_loop()))
    delays = [limiter.reserve_rows(4_000, 0, max_delay=2.5) for _ in range(3)]
    assert delays == pytest.approx([0, 1, 2])
    with pytest.raises(OverloadedError, match="4000 rows a second"):
        limiter.reserve_rows(4_000, 0, max_delay=2.5)
    await asyncio.sleep(3.1)
    delays = [limiter.reserve_rows(4_000, 400_000, max_delay=2.5) for _ in range(2)]
    assert delays == pytest.approx([0, 0.1])
