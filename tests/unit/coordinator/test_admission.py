import asyncio
import contextlib

import pytest

from tests.unit.coordinator.fakes import run_in_virtual_time
from topicring.coordinator.admission import (
    LAG_SAMPLE_INTERVAL,
    MAX_BYTES,
    MAX_REQUESTS,
    MAX_RESULT_ROWS,
    MIN_REQUESTS,
    Admission,
)
from topicring.model.errors import OverloadedError


class LaggingRuntime:
    def __init__(self):
        self.offset = 0.0

    def get_time(self):
        return asyncio.get_running_loop().time() + self.offset

    async def delay_samples(self, lag, sample_count):
        for _ in range(sample_count):
            self.offset += lag
            await asyncio.sleep(LAG_SAMPLE_INTERVAL + 1e-4)


def count_free_slots(admission):
    slot_count = 0
    with contextlib.suppress(OverloadedError), contextlib.ExitStack() as stack:
        while slot_count <= MAX_REQUESTS:
            stack.enter_context(admission.admit(300))
            slot_count += 1
    return slot_count


@run_in_virtual_time
async def test_requests_are_bounded_and_released_after_an_error():
    admission = Admission(LaggingRuntime())
    assert count_free_slots(admission) == MAX_REQUESTS
    assert (admission.request_count, admission.byte_count) == (0, 0)


@run_in_virtual_time
async def test_byte_limit_refuses_batches_but_not_queries():
    admission = Admission(LaggingRuntime())
    with admission.admit(MAX_BYTES // 2), admission.admit(MAX_BYTES // 2):
        with pytest.raises(OverloadedError, match="bytes in flight"), admission.admit(1 << 20):
            pass
        assert count_free_slots(admission) == MAX_REQUESTS - 2


@pytest.mark.parametrize(("lag", "sample_count"), [(30.0, 1), (0.3, 5), (0.03, 100)])
@run_in_virtual_time
async def test_pause_burst_or_small_lag_does_not_lower_the_limit(lag, sample_count):
    runtime = LaggingRuntime()
    admission = Admission(runtime)
    with admission.admit(0):
        await runtime.delay_samples(lag, sample_count)
        assert admission.loop_lag == pytest.approx(lag, abs=0.001)
        assert count_free_slots(admission) == MAX_REQUESTS - 1


@run_in_virtual_time
async def test_persistent_lag_lowers_the_limit_until_it_ends():
    runtime = LaggingRuntime()
    admission = Admission(runtime)
    with admission.admit(0):
        await runtime.delay_samples(0.2, 10)
    assert count_free_slots(admission) == pytest.approx(MIN_REQUESTS, abs=1)
    await asyncio.sleep(4)
    assert (admission.loop_lag, count_free_slots(admission)) == (0.0, MAX_REQUESTS)


@run_in_virtual_time
async def test_idle_peer_runs_no_timer():
    scheduler = asyncio.get_running_loop().scheduler
    with Admission(LaggingRuntime()).admit(0):
        await asyncio.sleep(1)
    callback_count = scheduler.callback_count
    await asyncio.sleep(60)
    assert scheduler.callback_count - callback_count == 2  # Those of the sleep itself.


def test_result_rows_are_bounded_except_for_small_reads():
    admission = Admission(LaggingRuntime())
    for _ in range(2):
        with (
            admission.reserve_rows(MAX_RESULT_ROWS),
            admission.reserve_rows(20),
            pytest.raises(OverloadedError, match="1000 more"),
            admission.reserve_rows(1000),
        ):
            pass
