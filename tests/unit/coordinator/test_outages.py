"""Requests for ranges that an earlier read has found unavailable."""

import asyncio

import pytest

from tests.support.admission import hold_request, report_level, run_reads
from tests.support.fake_coordinator import (
    REFUSED,
    REQUEST_ID,
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from tests.support.query_checks import check_query
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.routing.breaker import FAILURE_THRESHOLD, PROBE_INTERVAL
from topicring.runtime.overload import LEVEL_COUNT, TARGET_LAG, OverloadMonitor

RANGE_COUNT = 16
ALL_GROUP_IDS = range(RANGE_COUNT)
ROW_COUNT = 160  # As `k`, it makes a query need every range.
NO_LEADER = UnavailableError("no leader")


async def run_queries(exchange, count, interval=0.0, k=ROW_COUNT):
    """Return the answers and errors of overlapping queries whose home range is that of group 3."""
    tasks = []
    for _ in range(count):
        query = exchange.query(exchange.get_vector(3), k, 2.0)
        tasks.append(asyncio.gather(query, return_exceptions=True))
        await asyncio.sleep(interval)
    return [result for [result] in await asyncio.gather(*tasks)]


async def start_outages(group_ids, fault=NO_LEADER):
    exchange = FakeExchange(RANGE_COUNT, ROW_COUNT)
    for group_id in group_ids:
        exchange.fail_group(group_id, fault)
    await run_queries(exchange, FAILURE_THRESHOLD)
    await asyncio.sleep(3)
    exchange.endpoint.calls.clear()
    return exchange


@pytest.mark.parametrize("fault", [NO_LEADER, REFUSED, SILENT])
@pytest.mark.parametrize("group_ids", [[3], [3, 5, 9, 12], ALL_GROUP_IDS])
@run_in_virtual_time
async def test_probe_rate_is_independent_of_the_query_count(group_ids, fault):
    exchange = await start_outages(group_ids, fault)
    results = await run_queries(exchange, 100, interval=0.2)
    failed_names = exchange.get_names(*group_ids)
    probe_count = sum(call.name in failed_names for call in exchange.endpoint.calls)
    assert 10 < probe_count <= len(group_ids) * get_elapsed_time() / PROBE_INTERVAL
    missing = [exchange.get_interval(group_id) for group_id in group_ids]
    hits = exchange.compute_hits(exchange.get_vector(3), ROW_COUNT, missing)
    if hits:
        assert all((answer.hits, answer.missing) == (hits, missing) for answer in results)
    else:
        assert all(isinstance(result, UnavailableError) for result in results)


@pytest.mark.parametrize("fault", [NO_LEADER, REFUSED, SILENT])
@run_in_virtual_time
async def test_one_successful_probe_completes_all_waiting_queries(fault):
    exchange = await start_outages(ALL_GROUP_IDS, fault)
    await run_queries(exchange, 10, interval=1.0)
    start_time = get_elapsed_time()
    asyncio.get_running_loop().call_later(0.5, exchange.endpoint.faults.clear)
    vector = exchange.get_vector(3)
    await asyncio.gather(*(check_query(exchange, vector, ROW_COUNT) for _ in range(10)))
    assert get_elapsed_time() - start_time < 0.55 + PROBE_INTERVAL


@run_in_virtual_time
async def test_permanent_outages_do_not_starve_the_probes_of_a_recovered_range():
    exchange = await start_outages([3, 5, 12])
    exchange.fail_group(12, None)
    answers = await run_queries(exchange, 20, interval=0.1)
    assert answers[-1].missing == [exchange.get_interval(3), exchange.get_interval(5)]


@pytest.mark.parametrize("member_index", range(5))
@run_in_virtual_time
async def test_probes_reach_the_only_member_that_has_recovered(member_index):
    exchange = await start_outages([3, 5, 12])
    await run_queries(exchange, 10, interval=1.0)
    del exchange.endpoint.faults[sorted(exchange.get_names(12))[member_index]]
    answers = await run_queries(exchange, 20, interval=1.0)
    assert answers[-1].missing == [exchange.get_interval(3), exchange.get_interval(5)]


@run_in_virtual_time
async def test_outages_that_no_query_needs_do_not_delay_a_probe():
    exchange = await start_outages(ALL_GROUP_IDS)
    exchange.fail_group(12, None)
    await check_query(exchange, exchange.get_vector(12), k=1, timeout=0.01)


@pytest.mark.parametrize("is_announced", [True, False])
@run_in_virtual_time
async def test_newer_record_ends_an_outage(is_announced):
    exchange = await start_outages(ALL_GROUP_IDS if is_announced else [12], REFUSED)
    exchange.replace_members(12)
    if is_announced:
        exchange.gossip.merge_records(exchange.true_map.get_records())
    [answer] = await run_queries(exchange, 1)
    assert exchange.get_interval(12) in answer.searched


@pytest.mark.parametrize("fault", [NO_LEADER, REFUSED, SILENT])
@run_in_virtual_time
async def test_failures_count_across_queries_with_short_timeouts(fault):
    exchange = FakeExchange(1, row_count=10)
    exchange.fail_group(0, fault)
    for index in range(150):
        if index == 15:
            exchange.endpoint.calls.clear()
        with pytest.raises(UnavailableError):
            await exchange.query(exchange.get_vector(0), 1, 0.1)
    assert len(exchange.endpoint.calls) <= 13.5 / PROBE_INTERVAL + 1


@run_in_virtual_time
async def test_outage_gives_a_partial_answer_although_its_members_shed():
    exchange = await start_outages([3])
    await report_level(exchange, exchange.get_names(3), LEVEL_COUNT - 1)
    answers = await run_queries(exchange, 5)
    assert all(answer.missing == [exchange.get_interval(3)] for answer in answers)


@run_in_virtual_time
async def test_lagging_peer_names_only_the_failed_range_as_missing(monkeypatch):
    exchange = await start_outages([12])
    await run_reads(exchange.coordinator.admission)
    monkeypatch.setattr(OverloadMonitor, "loop_lag", 2 * TARGET_LAG)
    [answer] = await run_queries(exchange, 1)
    assert answer.missing == [exchange.get_interval(12)]


@pytest.mark.parametrize("group_id", ALL_GROUP_IDS)
@run_in_virtual_time
async def test_lagging_peer_probes_a_recovered_range_in_any_round(group_id, monkeypatch):
    exchange = await start_outages([group_id])
    exchange.endpoint.faults.clear()
    await run_reads(exchange.coordinator.admission)
    monkeypatch.setattr(OverloadMonitor, "loop_lag", TARGET_LAG)
    await check_query(exchange, exchange.get_vector(3), ROW_COUNT, timeout=0.05)


@run_in_virtual_time
async def test_write_retries_rarely_during_an_outage():
    exchange = await start_outages([0])
    asyncio.get_running_loop().call_later(7.0, exchange.endpoint.faults.clear)
    await exchange.coordinator.register(exchange.rows.slice(0, 1), REQUEST_ID, 10.0)
    assert len(exchange.written) == 1
    assert len(exchange.endpoint.calls) <= 16


@run_in_virtual_time
async def test_peer_that_reaches_no_range_makes_few_calls_and_is_unavailable_until_a_reply():
    exchange = FakeExchange(RANGE_COUNT, ROW_COUNT)
    for group_id in ALL_GROUP_IDS:
        exchange.fail_group(group_id, NO_LEADER)
    await run_queries(exchange, 1)
    exchange.endpoint.calls.clear()
    for group_id in ALL_GROUP_IDS:
        with pytest.raises(UnavailableError):
            await exchange.query(exchange.get_vector(group_id), 1, 2.0)
    assert len(exchange.endpoint.calls) <= 3 * RANGE_COUNT
    admission = exchange.coordinator.admission
    await run_reads(admission)
    admission.monitor.shed_level = LEVEL_COUNT
    with pytest.raises(UnavailableError, match="reaches no range"), hold_request(admission):
        pass
    exchange.endpoint.faults.clear()
    await check_query(exchange, exchange.get_vector(3), ROW_COUNT)
    admission.monitor.shed_level = LEVEL_COUNT
    with pytest.raises(OverloadedError), hold_request(admission):
        pass
