"""How long a leader delays writes."""

import asyncio
from unittest import mock

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from topicring.replica.writes.pacing import (
    MAX_SMALL_BATCHING_PERIOD,
    SMALL_BATCHING_PERIOD,
    BatchingPolicy,
    compute_small_batching_period,
)


@pytest.mark.parametrize(
    ("lags", "idle_duration", "expected_period"),
    [
        pytest.param([0.002] * 100, 0, SMALL_BATCHING_PERIOD, id="small-lag"),
        pytest.param([0.0005] * 100 + [0.3] * 3, 0, SMALL_BATCHING_PERIOD, id="stalls"),
        pytest.param([0.01] * 40, 0, MAX_SMALL_BATCHING_PERIOD, id="sustained-lag"),
        pytest.param([0.01] * 40 + [0.0] * 30, 0, SMALL_BATCHING_PERIOD, id="lag-has-ended"),
        pytest.param([0.005] * 100, 1.1, SMALL_BATCHING_PERIOD, id="no-recent-sample"),
    ],
)
@run_in_virtual_time
async def test_only_sustained_lag_extends_the_batching_period(lags, idle_duration, expected_period):
    runtime = LaggingRuntime()
    for lag in lags:
        await runtime.add_sample(lag)
    await asyncio.sleep(idle_duration)
    assert compute_small_batching_period(runtime.monitor.sustained_lag, 0.0) == expected_period


def test_busy_host_extends_the_batching_period():
    runtime = mock.Mock()
    policy, periods = BatchingPolicy(runtime, mock.Mock(sustained_lag=0.0)), []
    for time, busy_time in [(100, 90), (100.5, 90.5), (102, 92), (104, 93.35), (106, 94)]:
        runtime.get_time.return_value, runtime.get_host_busy_time.return_value = time, busy_time
        periods.append(policy.get_small_period())
    assert periods == pytest.approx([0.025, 0.025, 0.25, 0.125, 0.025])
