import asyncio
import contextlib
from unittest import mock

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from tests.support.lagging_runtime import LaggingRuntime
from tests.support.transport import simulate
from topicring.model.errors import OverloadedError
from topicring.runtime.overload import (
    LEVEL_COUNT,
    MAX_LAG_LEVEL,
    MAX_READ_LAG,
    REPORT_DOUBLING_TIME,
    SAMPLE_INTERVAL,
)


async def simulate_queue(runtime, offered_load, hop_count, duration):
    """Return the work admitted at a delay below 300 ms, as a share of the capacity.

    The CPU is a fluid queue. A read waits for the whole backlog, in `hop_count` equal parts.
    """
    backlog = timely_work = 0.0
    end_time = runtime.get_time() + duration
    while runtime.get_time() < end_time:
        lag = backlog / hop_count
        step = SAMPLE_INTERVAL + lag
        work = step * offered_load * (1 - runtime.monitor.shed_level / LEVEL_COUNT)
        timely_work += work * (backlog < 0.3)
        backlog = max(0.0, backlog + work - step)
        await runtime.add_sample(lag, is_serving=True)
    return timely_work / duration


@pytest.mark.parametrize("hop_count", [1, 6])
@pytest.mark.parametrize("offered_load", [1.2, 3])
@run_in_virtual_time
async def test_goodput_is_kept_under_overload_and_shedding_ends_with_it(offered_load, hop_count):
    runtime = LaggingRuntime()
    assert await simulate_queue(runtime, offered_load, hop_count, duration=60) > 0.9
    levels = [await runtime.add_sample(0.0) for _ in range(round(0.5 / SAMPLE_INTERVAL))]
    assert levels[-1] == 0


@pytest.mark.parametrize(
    "lags",
    [
        pytest.param([30.0], id="pause"),
        pytest.param([0.3] * 3, id="burst"),
        pytest.param([0.3] * 5, id="consecutive-stalls"),
        pytest.param(([0.3] * 3 + [0.005] * 12) * 20, id="repeated-bursts"),
        pytest.param([0.01] * 200, id="busy"),
        pytest.param(([0.2] + [0.001] * 10) * 20, id="expensive-queries"),
    ],
)
@run_in_virtual_time
async def test_transient_or_small_lag_sheds_nothing(lags):
    runtime = LaggingRuntime()
    assert {await runtime.add_sample(lag) for lag in lags + [0.0] * 10} == {0}


@run_in_virtual_time
async def test_burst_of_requests_in_one_loop_iteration_sheds_nothing():
    runtime = LaggingRuntime()
    for _ in range(500):
        runtime.monitor.count_request()
        runtime.offset += 0.001
        assert runtime.monitor.shed_level == 0
    assert {await runtime.add_sample(0.0) for _ in range(10)} == {0}


@pytest.mark.parametrize(("lag", "is_reported"), [(0.03, False), (0.06, True)])
@run_in_virtual_time
async def test_only_severe_lag_is_reported_as_a_shed_level(lag, is_reported):
    runtime = LaggingRuntime()
    for _ in range(100):
        await runtime.add_sample(lag)
    assert runtime.monitor.shed_level > 0.75 * LEVEL_COUNT
    assert (runtime.monitor.reported_level > MAX_LAG_LEVEL) == is_reported


@pytest.mark.parametrize(("lag", "expected_level"), [(0.002, 0), (0.004, 1), (0.008, 2), (0.03, 4)])
@run_in_virtual_time
async def test_lower_lag_is_reported_as_a_lag_level(lag, expected_level):
    runtime = LaggingRuntime()
    for _ in range(100):
        await runtime.add_sample(lag)
    assert runtime.monitor.reported_level == expected_level


@pytest.mark.parametrize(
    ("busy_share", "late_lag", "expected_level"),
    [(0.7, 0.004, 0), (0.8, 0.004, 1), (0.9, 0.004, 2), (0.9, 0.0, 0)],
)
@run_in_virtual_time
async def test_busy_host_has_a_lag_level_after_a_late_sample(busy_share, late_lag, expected_level):
    runtime = LaggingRuntime()
    runtime.busy_share = busy_share
    for lag in [late_lag, *[0.0] * 100] * 2:
        await runtime.add_sample(lag)
    assert runtime.monitor.reported_level == expected_level


@simulate
async def test_handshake_triggers_a_lag_sample(fabric, a, b):
    with mock.patch.object(a.endpoint.overload, "request_sample") as request_sample:
        await a.call(b)
        await a.call(b)
    request_sample.assert_called_once()


@run_in_virtual_time
async def test_backlog_of_remote_reads_cannot_prolong_a_loop_iteration():
    runtime = LaggingRuntime()
    for _ in range(5000):
        with contextlib.suppress(OverloadedError):
            runtime.monitor.admit_remote_read()
            runtime.offset += 0.001
    assert MAX_READ_LAG < runtime.offset < MAX_READ_LAG + 2 * SAMPLE_INTERVAL


@run_in_virtual_time
async def test_reads_queued_during_a_pause_are_served():
    runtime = LaggingRuntime()
    for pause in (30.0, 0.0):
        for _ in range(1000):
            runtime.monitor.admit_remote_read()
        runtime.offset += pause
    assert await runtime.add_sample(0.0) == 0


@run_in_virtual_time
async def test_idle_peer_runs_no_timer():
    runtime, scheduler = LaggingRuntime(), asyncio.get_running_loop().scheduler
    await simulate_queue(runtime, offered_load=3, hop_count=6, duration=5)
    await asyncio.sleep(5)
    callback_count = scheduler.callback_count
    await asyncio.sleep(60)
    assert scheduler.callback_count - callback_count == 2  # Those of the sleep itself.
    assert (runtime.monitor.shed_level, runtime.monitor.loop_lag) == (0, 0.0)


@simulate
async def test_reported_level_decays_until_the_next_reply(fabric, a, b):
    def find_shedding_names(priority, elapsed=0.0):
        return a.endpoint.overload.find_shedding_names(priority, a.process.time() + elapsed)

    for level, expected_names in [(100, ["b"]), (0, []), (100, ["b"])]:
        b.endpoint.overload.reported_level = level
        await a.call(b)
        assert (find_shedding_names(99), find_shedding_names(100)) == (expected_names, [])
    assert find_shedding_names(0, elapsed=REPORT_DOUBLING_TIME / 2) == ["b"]
    assert find_shedding_names(0, elapsed=REPORT_DOUBLING_TIME) == []
    assert not a.endpoint.overload.reports
