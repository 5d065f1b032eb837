"""How long a leader delays writes."""

import asyncio

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.model.errors import OverloadedError
from topicring.replica.writes.pacing import (
    MAX_BATCHING_PERIOD,
    PACED_BYTES_PER_SECOND,
    BulkPacer,
    GrowthLimiter,
    WriteBatcher,
    compute_bulk_cost,
    compute_lag_batching_period,
)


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


@pytest.mark.parametrize(
    ("lags", "idle_duration", "expected_period"),
    [
        pytest.param([0.002] * 100, 0, 0, id="small-lag"),
        pytest.param([0.0005] * 100 + [0.3] * 3, 0, 0, id="stalls"),
        pytest.param([0.01] * 40, 0, MAX_BATCHING_PERIOD, id="sustained-lag"),
        pytest.param([0.01] * 40 + [0.0] * 30, 0, 0, id="lag-has-ended"),
        pytest.param([0.005] * 100, 1.1, 0, id="no-recent-sample"),
    ],
)
@run_in_virtual_time
async def test_only_sustained_lag_batches_writes(lags, idle_duration, expected_period):
    runtime = LaggingRuntime()
    for lag in lags:
        await runtime.add_sample(lag)
    await asyncio.sleep(idle_duration)
    assert compute_lag_batching_period(runtime.monitor.sustained_lag) == expected_period


@run_in_virtual_time
async def test_limiter_queues_rows_up_to_the_maximum_delay_and_refuses_the_rest():
    limiter = GrowthLimiter(SimulatedRuntime(asyncio.get_running_loop()))
    delays = [limiter.reserve_rows(4_000, 0, max_delay=2.5) for _ in range(3)]
    assert delays == pytest.approx([0, 1, 2])
    with pytest.raises(OverloadedError, match="4000 rows a second"):
        limiter.reserve_rows(4_000, 0, max_delay=2.5)
    await asyncio.sleep(3.1)
    delays = [limiter.reserve_rows(4_000, 2_000_000, max_delay=2.5) for _ in range(2)]
    assert delays == pytest.approx([0, 0.1])


@run_in_virtual_time
async def test_bulk_entries_are_spaced_by_their_cost_and_never_wait_past_their_limit():
    pacer = BulkPacer(SimulatedRuntime(asyncio.get_running_loop()))
    costs = [PACED_BYTES_PER_SECOND, compute_bulk_cost(32_768, 0), 1, 1]
    assert [pacer.reserve_turn(cost, 1.5) for cost in costs] == pytest.approx([0, 1, 1.5, 1.5])
    await asyncio.sleep(2.5)
    assert pacer.reserve_turn(1, 1.5) == 0
