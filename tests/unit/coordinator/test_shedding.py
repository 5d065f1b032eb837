"""Queries while replicas report a shed level."""

import asyncio
import contextlib
from unittest import mock

import pytest

from tests.support.admission import hold_request, report_level, run_reads
from tests.support.fake_coordinator import (
    SILENT,
    FakeExchange,
    build_peers,
    build_record,
    run_in_virtual_time,
)
from topicring.coordinator.fanout import Fanout
from topicring.curve.interval import KEY_SPACE
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.routing.replicas import ReplicaSelector
from topicring.runtime.overload import (
    LAG_LEVEL_LIFETIME,
    LEVEL_COUNT,
    REPORT_DOUBLING_TIME,
    OverloadMonitor,
)

QUERY_COUNT = 200


async def measure_answered_share(exchange, group_id, k=1):
    coordinator, vector, answers = exchange.coordinator, exchange.get_vector(group_id), []

    async def run_query():
        with (
            contextlib.suppress(OverloadedError),
            hold_request(coordinator.admission),
        ):
            answers.append(await exchange.query(vector, k, 2.0))

    await asyncio.gather(*(run_query() for _ in range(QUERY_COUNT)))
    return len(answers) / QUERY_COUNT


@run_in_virtual_time
async def test_only_queries_for_the_overloaded_range_are_refused_and_never_sent():
    exchange = FakeExchange()
    await report_level(exchange, exchange.get_names(3), 192)
    answered_share = await measure_answered_share(exchange, 3)
    assert answered_share == pytest.approx(0.25, abs=0.1)
    assert len(exchange.endpoint.calls) == round(answered_share * QUERY_COUNT)
    assert await measure_answered_share(exchange, 6) == 1
    await asyncio.sleep(2 * REPORT_DOUBLING_TIME)
    assert await measure_answered_share(exchange, 3) == 1


@run_in_virtual_time
async def test_refusals_do_not_compound_over_ranges():
    exchange = FakeExchange(row_count=80)
    await report_level(exchange, exchange.get_names(*range(8)), 128)
    assert await measure_answered_share(exchange, 3, k=80) == pytest.approx(0.5, abs=0.1)


@pytest.mark.parametrize(("shedding_count", "is_cold"), [(1, True), (4, False)])
@run_in_virtual_time
async def test_queries_move_to_a_member_with_capacity(shedding_count, is_cold):
    exchange = FakeExchange()
    names = exchange.get_names(3)
    exchange.endpoint.cold_names.update(names[shedding_count:] if is_cold else ())
    await report_level(exchange, names[:shedding_count], LEVEL_COUNT - 1)
    assert await measure_answered_share(exchange, 3) == 1
    assert sum(call.name in names[:shedding_count] for call in exchange.endpoint.calls) < 10


@run_in_virtual_time
async def test_calls_avoid_a_lagging_host_until_its_report_is_forgotten():
    exchange = FakeExchange()
    exchange.join_group(0)
    monitor = exchange.coordinator.admission.monitor

    async def find_called_name():
        await exchange.query(exchange.get_vector(3), 1, 2.0)
        return exchange.endpoint.calls[-1].name

    name = await find_called_name()
    monitor.record_report("neighbour", f"{name}-host", 3, asyncio.get_running_loop().time())
    await asyncio.sleep(LAG_LEVEL_LIFETIME)
    assert await find_called_name() != name
    await asyncio.sleep(2.1 * LAG_LEVEL_LIFETIME)
    assert await find_called_name() == name


@run_in_virtual_time
async def test_overloaded_range_causes_no_handshakes():
    exchange = FakeExchange()
    names = exchange.get_names(3)
    exchange.endpoint.cold_names.update(names[2:])
    await report_level(exchange, names[:2], 128)
    await measure_answered_share(exchange, 3)
    assert {call.name for call in exchange.endpoint.calls} == set(names[:2])


@run_in_virtual_time
async def test_shed_queries_do_not_move_to_a_distant_region():
    exchange = FakeExchange(1)
    near, distant = build_peers("near", 2), build_peers("distant", 3, "east")
    exchange.update_group(0, members=build_record(0, KEY_SPACE, distant + near).members)
    exchange.gossip.merge_records(exchange.true_map.get_records())
    for peer in near + distant:
        exchange.endpoint.round_trips[peer.name] = 0.02 if peer in near else 0.16
    exchange.coordinator.start()
    await asyncio.sleep(60)
    await report_level(exchange, [peer.name for peer in near], 128)
    assert await measure_answered_share(exchange, 0) == pytest.approx(0.5, abs=0.1)
    await exchange.coordinator.close()


@pytest.mark.parametrize("fault", [None, OverloadedError("busy")])
@run_in_virtual_time
async def test_overloaded_range_gets_no_hedges_or_retries(fault):
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.22
    exchange.fail_group(3, fault)
    await report_level(exchange, exchange.get_names(3), 128)
    expected_share = 0 if fault else pytest.approx(0.5, abs=0.1)
    assert await measure_answered_share(exchange, 3) == expected_share
    assert min(call.request.timeout for call in exchange.endpoint.calls) == pytest.approx(2.0)


@run_in_virtual_time
async def test_read_that_no_member_sheds_ranks_no_members(monkeypatch):
    exchange = FakeExchange(row_count=80)
    exchange.join_group(0)
    await report_level(exchange, exchange.get_names(*range(8)), 128)
    monkeypatch.setattr(exchange.coordinator.admission, "draw_priority", lambda _: 200)
    monkeypatch.setattr(ReplicaSelector, "choose_peer", choose_peer := mock.Mock())
    assert (await exchange.query(exchange.get_vector(3), 80, 2.0)).peers_contacted == 8
    choose_peer.assert_not_called()


@run_in_virtual_time
async def test_one_refusal_does_not_end_a_read_that_the_other_members_admit(monkeypatch):
    exchange = FakeExchange()
    await exchange.query(vector := exchange.get_vector(3), 1, 2.0)
    exchange.endpoint.faults[exchange.endpoint.calls[0].name] = OverloadedError("busy")
    await report_level(exchange, exchange.get_names(3), 128)
    monkeypatch.setattr(exchange.coordinator.admission, "draw_priority", lambda _: 200)
    answer = await exchange.query(vector, 1, 2.0)
    assert (answer.peers_contacted, answer.missing) == (2, [])


@run_in_virtual_time
async def test_postponed_hedges_of_a_read_share_their_timer(monkeypatch):
    monkeypatch.setattr(OverloadMonitor, "loop_lag", 0.05)
    exchange = FakeExchange(row_count=80)
    exchange.endpoint.delays.default_factory = lambda: 0.3
    with mock.patch.object(
        Fanout, "_handle_timer", autospec=True, side_effect=Fanout._handle_timer
    ) as handle_timer:
        answer = await exchange.query(exchange.get_vector(3), 80, 8.0)
    assert answer.peers_contacted == 8
    assert handle_timer.call_count <= 4 * answer.rounds


@run_in_virtual_time
async def test_overloaded_range_without_leases_gets_few_retries():
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.22
    exchange.fail_group(3, UnavailableError("no lease"))
    await report_level(exchange, names := exchange.get_names(3), 128)
    admitted_count = QUERY_COUNT * await measure_answered_share(exchange, 3)  # All are partial.
    assert sum(call.name in names for call in exchange.endpoint.calls) <= 1.2 * admitted_count


@run_in_virtual_time
async def test_report_does_not_decay_while_calls_are_unanswered():
    exchange = FakeExchange()
    exchange.endpoint.delays.update(dict.fromkeys(exchange.get_names(3), 1.9))
    await report_level(exchange, exchange.get_names(3), 128)
    first_queries = asyncio.create_task(measure_answered_share(exchange, 3))
    await asyncio.sleep(1.5 * REPORT_DOUBLING_TIME)
    assert await measure_answered_share(exchange, 3) < 0.03
    await first_queries


@run_in_virtual_time
async def test_latency_and_dead_ranges_cause_no_refusal():
    exchange = FakeExchange(row_count=80)
    exchange.endpoint.delays.default_factory = lambda: 0.165
    exchange.fail_group(3, SILENT)
    for group_id in (3, 3, 6):
        assert await measure_answered_share(exchange, group_id) == 1


@run_in_virtual_time
async def test_shedding_entry_peer_sends_no_hedges():
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.1
    admission = exchange.coordinator.admission
    await run_reads(admission)
    admission.monitor.shed_level = 1
    answer = await exchange.query(exchange.get_vector(3), 1, 2.0)
    assert answer.peers_contacted == 1


@pytest.mark.parametrize(
    ("lag_level", "delay", "is_hedged"),
    [(0, 0.05, True), (1, 0.05, False), (1, 0.07, True), (2, 0.11, False), (2, 0.13, True)],
)
@run_in_virtual_time
async def test_busy_host_postpones_a_hedge(lag_level, delay, is_hedged):
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: delay
    exchange.coordinator.admission.monitor.lag_level = lag_level
    answer = await exchange.query(exchange.get_vector(3), 1, 2.0)
    assert (answer.peers_contacted > 1) == is_hedged


@pytest.mark.parametrize(("delay", "expected_count"), [(0.6, 1), (60.0, 2)])
@run_in_virtual_time
async def test_local_lag_postpones_a_failover(delay, expected_count, monkeypatch):
    monkeypatch.setattr(OverloadMonitor, "loop_lag", 0.05)
    exchange = FakeExchange(range_count=1)
    vector = exchange.get_vector(0)
    await exchange.query(vector, 1, 2.0)
    exchange.endpoint.delays[exchange.endpoint.calls[0].name] = delay
    assert (await exchange.query(vector, 1, 2.0)).peers_contacted == expected_count


@run_in_virtual_time
async def test_local_lag_does_not_widen_a_search(monkeypatch):
    monkeypatch.setattr(OverloadMonitor, "loop_lag", 0.05)
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.6
    assert (await exchange.query(exchange.get_vector(3), 1, 2.0)).peers_contacted == 1


@pytest.mark.parametrize("is_congested", [False, True])
@run_in_virtual_time
async def test_late_replies_in_a_congested_network_cause_no_further_searches(is_congested):
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.9
    monitor = exchange.coordinator.admission.monitor
    if is_congested:
        monitor.record_congestion(monitor._runtime.get_time())
    assert not (await exchange.query(exchange.get_vector(3), 1, 2.0)).missing
    assert (len(exchange.endpoint.calls) == 1) == is_congested


@run_in_virtual_time
async def test_deadline_in_a_congested_network_is_an_overload():
    exchange = FakeExchange()
    exchange.endpoint.delays.default_factory = lambda: 0.9
    monitor = exchange.coordinator.admission.monitor
    monitor.record_congestion(monitor._runtime.get_time())
    with pytest.raises(OverloadedError):
        await exchange.query(exchange.get_vector(3), 1, 0.5)
