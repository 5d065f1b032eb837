"""How long a leader delays the parts of bulk requests."""

import asyncio

import pytest

from tests.simulation.runtime import SimulatedRuntime
from tests.unit.coordinator.fakes import run_in_virtual_time
from topicring.replica.write_batcher import WriteBatcher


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
