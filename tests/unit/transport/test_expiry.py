import asyncio
import functools
from unittest import mock

import pytest

from tests.support.fake_coordinator import run_in_virtual_time
from topicring.transport.expiry import ExpiryTimer


@run_in_virtual_time
async def test_each_callback_runs_at_its_deadline_unless_it_is_removed():
    loop, timer, times = asyncio.get_running_loop(), ExpiryTimer(), {}
    start_time = loop.time()

    def record_time(delay):
        times[delay] = loop.time() - start_time

    callbacks = {delay: functools.partial(record_time, delay) for delay in (30, 10, 5, 40, 20)}
    for delay, callback in callbacks.items():
        timer.add_callback(callback, delay)
    timer.remove_callback(callbacks[5])
    timer.remove_callback(callbacks[30])
    await asyncio.sleep(60)
    assert times == pytest.approx({10: 10, 20: 20, 40: 40}, abs=0.01)


@run_in_virtual_time
async def test_later_deadlines_start_no_timer():
    loop, timer = asyncio.get_running_loop(), ExpiryTimer()
    with mock.patch.object(loop, "call_at", wraps=loop.call_at) as call_at:
        for delay in range(100, 600):
            timer.add_callback(mock.Mock(), delay)
    call_at.assert_called_once()
