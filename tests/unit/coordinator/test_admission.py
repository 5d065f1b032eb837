import asyncio
import contextlib

import pytest

from tests.unit.coordinator.fakes import FakeExchange, run_in_virtual_time
from tests.unit.runtime.test_overload import LaggingRuntime
from topicring.coordinator.admission import (
    MAX_BYTES,
    MAX_REQUESTS,
    MAX_RESULT_ROWS,
    SHEDDING_WINDOW,
    SLOW_READ_DURATION,
    Admission,
)
from topicring.model.errors import OverloadedError


def create_admission(shed_level=0):
    admission = FakeExchange().coordinator.admission
    admission.monitor.count_request = lambda: None
    admission.monitor.shed_level = shed_level
    return admission


@contextlib.contextmanager
def hold_request(admission, body_bytes, is_read=False):
    read_start_time = admission._runtime.get_time() if is_read else None
    admission.admit_request(body_bytes, read_start_time)
    try:
        yield
    finally:
        admission.release_request(body_bytes, read_start_time)


async def run_reads(admission, read_count=2, duration=4 * SLOW_READ_DURATION):
    with contextlib.suppress(OverloadedError), contextlib.ExitStack() as stack:
        for _ in range(read_count):
            stack.enter_context(hold_request(admission, 300, is_read=True))
            await asyncio.sleep(duration / read_count)


def count_free_slots(admission):
    slot_count = 0
    with contextlib.suppress(OverloadedError), contextlib.ExitStack() as stack:
        while slot_count <= MAX_REQUESTS:
            stack.enter_context(hold_request(admission, 300))
            slot_count += 1
    return slot_count


def measure_admitted_share(admission, is_read):
    admitted_count = 0
    for _ in range(1000):
        with contextlib.suppress(OverloadedError), hold_request(admission, 300, is_read=is_read):
            admitted_count += 1
    return admitted_count / 1000


@run_in_virtual_time
async def test_requests_are_bounded_and_released_after_an_error():
    admission = create_admission()
    assert count_free_slots(admission) == MAX_REQUESTS
    assert (admission.request_count, admission.byte_count) == (0, 0)


@run_in_virtual_time
async def test_byte_limit_refuses_batches_but_not_queries():
    admission = create_admission()
    with hold_request(admission, MAX_BYTES // 2), hold_request(admission, MAX_BYTES // 2):
        with (
            pytest.raises(OverloadedError, match="bytes in flight"),
            hold_request(admission, 1 << 20),
        ):
            pass
        assert count_free_slots(admission) == MAX_REQUESTS - 2


@run_in_virtual_time
async def test_result_rows_are_bounded_except_for_small_reads():
    admission = create_admission()
    for _ in range(2):
        admission.reserve_rows(MAX_RESULT_ROWS)
        admission.reserve_rows(20)
        with pytest.raises(OverloadedError, match="1000 more"):
            admission.reserve_rows(1000)
        admission.release_rows(20)
        admission.release_rows(MAX_RESULT_ROWS)


@run_in_virtual_time
async def test_shed_level_refuses_its_share_of_reads_and_no_writes():
    admission = create_admission(shed_level=192)
    await run_reads(admission)
    assert measure_admitted_share(admission, is_read=True) == pytest.approx(0.25, abs=0.05)
    assert measure_admitted_share(admission, is_read=False) == 1
    await asyncio.sleep(1.1 * SHEDDING_WINDOW)
    assert measure_admitted_share(admission, is_read=True) == 1


@pytest.mark.parametrize(("read_count", "duration"), [(1, 2.0), (200, 0.1)])
@run_in_virtual_time
async def test_sequential_or_fast_reads_are_not_shed(read_count, duration):
    admission = create_admission(shed_level=255)
    await run_reads(admission, read_count, duration)
    assert measure_admitted_share(admission, is_read=True) == 1


@pytest.mark.parametrize(
    ("lags", "is_refused"),
    [
        pytest.param([0.25] * 2, True, id="saturated"),
        pytest.param([0.1] * 2, False, id="short-backlog"),
        pytest.param([1.5], False, id="pause"),
        pytest.param([0.005] * 50, False, id="dead-range"),
    ],
)
@run_in_virtual_time
async def test_old_read_and_severe_lag_refuse_reads_before_the_shed_level_rises(lags, is_refused):
    runtime = LaggingRuntime()
    admission = Admission(runtime, runtime.monitor)
    with hold_request(admission, 300, is_read=True):
        assert {await runtime.add_sample(lag) for lag in lags} == {0}
        assert measure_admitted_share(admission, is_read=True) == (0 if is_refused else 1)
        assert measure_admitted_share(admission, is_read=False) == 1
    assert measure_admitted_share(admission, is_read=True) == 1
