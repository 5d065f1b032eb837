"""How long a leader delays writes."""

import asyncio
from unittest import mock

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from topicring.replica.writes.pacing import (
    MIN_PACED_BYTES_PER_SECOND,
    PACED_BYTES_PER_SECOND,
    SMALL_BATCHING_PERIOD,
    BatchingPolicy,
    BulkPacer,
    compute_small_batching_period,
)


@pytest.mark.parametrize(
    ("lags", "idle_duration", "expected_period"),
    [
        pytest.param([0.002] * 100, 0, SMALL_BATCHING_PERIOD, id="small-lag"),
        pytest.param([0.0005] * 100 + [0.3] * 3, 0, SMALL_BATCHING_PERIOD, id="stalls"),
        pytest.param([0.01] * 40, 0, 1.0, id="sustained-lag"),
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
    assert compute_small_batching_period(runtime.monitor.sustained_lag, 0.0, 20) == expected_period


@pytest.mark.parametrize(("member_count", "max_period"), [(5, 0.25), (20, 1.0), (40, 1.0)])
def test_busy_host_extends_the_batching_period(member_count, max_period):
    runtime = mock.Mock()
    policy, periods = BatchingPolicy(runtime, mock.Mock(sustained_lag=0.0)), []
    for time, busy_time in [(100, 90), (100.5, 90.5), (102, 92), (104, 93.3), (106, 94)]:
        runtime.get_time.return_value, runtime.get_host_busy_time.return_value = time, busy_time
        periods.append(policy.get_small_period(member_count))
    geometric_mean = (0.025 * max_period) ** 0.5
    assert periods == pytest.approx([0.025, 0.025, max_period, geometric_mean, 0.025])


def test_bulk_rate_falls_while_the_loop_lags_and_recovers_afterwards():
    runtime, overload, cost = mock.Mock(), mock.Mock(), 10_000
    runtime.get_time.return_value = 0.0
    pacer = BulkPacer(runtime, overload)

    def offer_writes(lag, duration):
        """Offer 100 KB a second, and return the rate that the pacer then allows."""
        overload.sustained_lag, end_time = lag, runtime.get_time() + duration
        while runtime.get_time() < end_time:
            runtime.get_time.return_value += max(pacing := pacer.pace_write(cost), 0.1)
        return cost / pacing

    assert offer_writes(0.002, 10) == pytest.approx(PACED_BYTES_PER_SECOND)
    assert 40_000 < offer_writes(0.01, 1.6) < 60_000
    assert offer_writes(0.01, 10) == pytest.approx(MIN_PACED_BYTES_PER_SECOND)
    assert offer_writes(0.005, 10) == pytest.approx(MIN_PACED_BYTES_PER_SECOND)
    assert offer_writes(0.0, 60) == pytest.approx(PACED_BYTES_PER_SECOND)
