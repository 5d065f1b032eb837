"""An entry peer without lag of its own sheds by the lag of the ranges that it calls."""

import asyncio
import contextlib

import pytest

from tests.support.admission import hold_request, run_reads
from tests.support.fake_coordinator import FakeExchange, get_elapsed_time, run_in_virtual_time
from topicring.model.errors import OverloadedError
from topicring.runtime.overload import TARGET_LAG, TARGET_LAG_LEVEL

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
    delay_ranges(exchange, range(8), 4 * TARGET_LAG, TARGET_LAG_LEVEL)
    await send_queries(exchange, 10, 20)  # Longer than SHEDDING_WINDOW.
    exchange.endpoint.calls.clear()
    answer_count = len(await send_queries(exchange, 10, 20))
    assert 10 < answer_count < 50
    assert len(exchange.endpoint.calls) == 8 * answer_count
    delay_ranges(exchange, range(8), 0.001, 0)
    await send_queries(exchange, 10, 2)
    assert len(await send_queries(exchange, 10, 2)) == 20


@pytest.mark.parametrize(
    ("range_count", "delay", "level"),
    [
        pytest.param(4, 0.1, TARGET_LAG_LEVEL, id="half-of-the-ranges"),
        pytest.param(8, 0.1, TARGET_LAG_LEVEL - 1, id="slow-calls-on-busy-hosts"),
        pytest.param(8, TARGET_LAG / 2, TARGET_LAG_LEVEL, id="outdated-reports"),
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
    await asyncio.sleep(6)
    assert exchange.endpoint.overload.compute_entry_level() == 0


@run_in_virtual_time
async def test_late_calls_are_not_hedged_while_most_ranges_lag():
    exchange = await create_exchange()
    delay_ranges(exchange, range(8), 2 * TARGET_LAG, TARGET_LAG_LEVEL)
    await exchange.query(exchange.get_vector(3), ROW_COUNT, 2.0)
    delay_ranges(exchange, range(8), 0.2, TARGET_LAG_LEVEL)
    answer = await exchange.query(exchange.get_vector(3), ROW_COUNT, 2.0)
    assert answer.peers_contacted == 8
