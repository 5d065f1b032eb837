"""An entry peer without lag of its own sheds by the lag of the ranges that it calls."""

import asyncio
import contextlib
import random

import pytest

from tests.support.admission import hold_request, run_reads
from tests.support.fake_coordinator import FakeExchange, get_elapsed_time, run_in_virtual_time
from topicring.coordinator.admission import FAST_READ_DURATION, SHEDDING_WINDOW, SLOW_READ_DURATION
from topicring.model.errors import OverloadedError
from topicring.runtime.overload import TARGET_LAG_LEVEL
from topicring.runtime.range_lag import STATE_LIFETIME, TARGET_WAIT, RangeLagController

ROW_COUNT = 80  # A query for all rows calls all 8 ranges.


def delay_ranges(exchange, group_ids, delay, level):
    for name in exchange.get_names(*group_ids):
        exchange.endpoint.delays[name], exchange.endpoint.reported_levels[name] = delay, level


async def send_queries(exchange, rate, duration):
    """Return the latency of each answered query."""
    latencies, vector = [], exchange.get_vector(3)

    async def run_query():
        start_time = get_elapsed_time()
        with contextlib.suppress(OverloadedError), hold_request(exchange.coordinator.admission):
            await exchange.query(vector, ROW_COUNT, 2.0)
            latencies.append(get_elapsed_time() - start_time)

    async with asyncio.TaskGroup() as tasks:
        for _ in range(round(rate * duration)):
            tasks.create_task(run_query())
            await asyncio.sleep(1 / rate)
    return latencies


async def create_exchange():
    exchange = FakeExchange(row_count=ROW_COUNT)
    await run_reads(exchange.coordinator.admission)
    return exchange


@run_in_virtual_time
async def test_queries_are_refused_before_any_call_until_the_ranges_stop_lagging():
    exchange = await create_exchange()
    delay_ranges(exchange, range(8), 2.5 * TARGET_WAIT, TARGET_LAG_LEVEL)
    await send_queries(exchange, 10, 20)  # Longer than SHEDDING_WINDOW.
    exchange.endpoint.calls.clear()
    answer_count = len(await send_queries(exchange, 10, 20))
    assert 0 < answer_count < 50
    assert len(exchange.endpoint.calls) == 8 * answer_count
    delay_ranges(exchange, range(8), 0.001, 0)
    await send_queries(exchange, 10, STATE_LIFETIME)
    assert len(await send_queries(exchange, 10, 2)) == 20


@run_in_virtual_time
async def test_refusals_end_while_the_ranges_lag_but_every_query_is_fast():
    exchange = await create_exchange()
    delay_ranges(exchange, range(8), 1.5 * TARGET_WAIT, TARGET_LAG_LEVEL)
    latencies = await send_queries(exchange, 10, 2 * SHEDDING_WINDOW)
    assert len(latencies) < 20 * SHEDDING_WINDOW and max(latencies) < FAST_READ_DURATION
    assert len(await send_queries(exchange, 10, 5)) == 50


@pytest.mark.parametrize(
    ("range_count", "delay", "level"),
    [
        pytest.param(4, 0.1, TARGET_LAG_LEVEL, id="half-of-the-ranges"),
        pytest.param(8, 0.1, TARGET_LAG_LEVEL - 1, id="slow-calls-on-busy-hosts"),
        pytest.param(8, TARGET_WAIT / 2, TARGET_LAG_LEVEL, id="outdated-reports"),
    ],
)
@run_in_virtual_time
async def test_nothing_is_refused_unless_most_ranges_are_late_and_report_lag(
    range_count, delay, level
):
    exchange = await create_exchange()
    delay_ranges(exchange, range(range_count), delay, level)
    assert len(await send_queries(exchange, 10, 5)) == 50
    assert exchange.endpoint.overload.compute_entry_level() == 0


@run_in_virtual_time
async def test_round_trip_is_no_lag():
    exchange = await create_exchange()
    exchange.coordinator.landmarks.round_trip = 0.08
    delay_ranges(exchange, range(8), 0.085, TARGET_LAG_LEVEL)
    assert len(await send_queries(exchange, 10, 5)) == 50


@run_in_virtual_time
async def test_lag_of_an_ended_overload_refuses_no_later_query():
    exchange = await create_exchange()
    delay_ranges(exchange, range(8), 0.5, TARGET_LAG_LEVEL)
    await send_queries(exchange, 10, 3)
    assert exchange.endpoint.overload.compute_entry_level()
    await asyncio.sleep(STATE_LIFETIME + 0.1)
    assert exchange.endpoint.overload.compute_entry_level() == 0


@run_in_virtual_time
async def test_late_calls_are_not_hedged_while_most_ranges_lag():
    exchange = await create_exchange()
    delay_ranges(exchange, range(8), 2 * TARGET_WAIT, TARGET_LAG_LEVEL)
    await exchange.query(exchange.get_vector(3), ROW_COUNT, 2.0)
    delay_ranges(exchange, range(8), 0.2, TARGET_LAG_LEVEL)
    answer = await exchange.query(exchange.get_vector(3), ROW_COUNT, 2.0)
    assert answer.peers_contacted == 8


@pytest.mark.parametrize("has_progress", [False, True])
@run_in_virtual_time
async def test_old_read_refuses_all_others_only_while_none_ends(has_progress):
    exchange = await create_exchange()
    admission = exchange.coordinator.admission
    admission.monitor.compute_range_level = lambda: 1
    admitted_count = 0
    with hold_request(admission):
        for _ in range(20):
            await asyncio.sleep(SLOW_READ_DURATION * (0.5 if has_progress else 1.1))
            with contextlib.suppress(OverloadedError), hold_request(admission):
                admitted_count += 1
    assert admitted_count >= 18 if has_progress else admitted_count == 0


@pytest.mark.parametrize("offered_load", [1.5, 3])
@run_in_virtual_time
async def test_many_entry_peers_with_few_queries_each_keep_a_shared_queue_short(
    offered_load,
):
    """The hosts are one queue with a capacity of 3 queries a second for each entry peer."""
    peer_count, capacity, round_count = 100, 300, 3
    rng, timely_times, busy_until = random.Random(0), [], 0.0
    controllers = [RangeLagController() for _ in range(peer_count)]

    async def run_query(controller):
        nonlocal busy_until
        start_time = get_elapsed_time()
        for _ in range(round_count):
            now = get_elapsed_time()
            busy_until = max(busy_until, now) + 1 / capacity / round_count
            await asyncio.sleep(wait := busy_until - now)
            for range_id in rng.sample(range(50), 4):
                controller.record_call(range_id, wait, True, 50, now + wait)
        controller.record_query_end(get_elapsed_time())
        if get_elapsed_time() < start_time + 0.3:
            timely_times.append(start_time)

    async with asyncio.TaskGroup() as tasks:
        while (now := get_elapsed_time()) < 30:
            if rng.random() < (controller := rng.choice(controllers)).compute_admitted_share(now):
                tasks.create_task(run_query(controller))
            await asyncio.sleep(rng.expovariate(offered_load * capacity))
    assert sum(time > 10 for time in timely_times) > 0.8 * capacity * 20
