"""How fast a leader appends bulk writes beside queries."""

import asyncio

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from topicring.replica.writes.pacing import (
    MAX_PACING_DURATION,
    MIN_PACED_BYTES_PER_SECOND,
    PACED_BYTES_PER_SECOND,
    compute_pacing_duration,
)

COST = 10_000


@pytest.mark.parametrize(
    ("lags", "idle_duration", "expected_rate"),
    [
        pytest.param([0.002] * 100, 0, PACED_BYTES_PER_SECOND, id="small-lag"),
        pytest.param([0.0005] * 100 + [0.3] * 3, 0, PACED_BYTES_PER_SECOND, id="stalls"),
        pytest.param([0.015] * 60, 0, MIN_PACED_BYTES_PER_SECOND, id="sustained-lag"),
        pytest.param([0.015] * 200 + [0.0] * 30, 0, PACED_BYTES_PER_SECOND, id="lag-has-ended"),
        pytest.param([0.005] * 100, 1.1, PACED_BYTES_PER_SECOND, id="no-recent-sample"),
    ],
)
@run_in_virtual_time
async def test_only_a_current_sustained_lag_slows_bulk_writes(lags, idle_duration, expected_rate):
    runtime = LaggingRuntime()
    for lag in lags:
        await runtime.add_sample(lag)
    await asyncio.sleep(idle_duration)
    duration = compute_pacing_duration(COST, runtime.monitor.sustained_lag)
    assert COST / duration == pytest.approx(expected_rate)


def test_bulk_rate_falls_exponentially_with_the_lag():
    geometric_mean = (MIN_PACED_BYTES_PER_SECOND * PACED_BYTES_PER_SECOND) ** 0.5
    assert COST / compute_pacing_duration(COST, 0.007) == pytest.approx(geometric_mean)


def test_large_write_delays_the_next_one_for_a_bounded_time():
    assert compute_pacing_duration(256 << 10, 0.012) == MAX_PACING_DURATION
