"""The links that reads open while each range has one open link, as on one machine."""

import asyncio
import contextlib

import pytest

from tests.unit.coordinator.fakes import (
    REFUSED,
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from topicring.model.errors import UnavailableError
from topicring.replica.messages import Redirect
from topicring.routing import dials
from topicring.runtime.overload import OverloadMonitor

RANGE_COUNT = 20


def build_exchange():
    """Return an exchange, and the name of the one connected member of each range."""
    exchange = FakeExchange(RANGE_COUNT, row_count=10 * RANGE_COUNT)
    names = exchange.get_names(*range(RANGE_COUNT))
    exchange.endpoint.cold_names = set(names) - set(names[::5])
    return exchange, names[::5]


def count_dialed_peers(exchange):
    return len({call.name for call in exchange.endpoint.calls} & exchange.endpoint.cold_names)


async def query_ranges(exchange, group_ids):
    async def query_range(group_id):
        with contextlib.suppress(UnavailableError):
            return await exchange.coordinator.query(exchange.get_vector(group_id), 1, 2.0)

    return await asyncio.gather(*map(query_range, group_ids))


@run_in_virtual_time
async def test_late_replicas_cause_few_dials():
    exchange, _ = build_exchange()
    exchange.endpoint.delays.default_factory = lambda: 0.24
    answers = await query_ranges(exchange, range(RANGE_COUNT))
    assert not any(answer.missing for answer in answers)
    assert count_dialed_peers(exchange) == dials.DIAL_BURST


@pytest.mark.parametrize("fault", [SILENT, UnavailableError("no lease")])
@run_in_virtual_time
async def test_two_failed_replicas_are_bypassed_in_time_without_a_budget(fault):
    exchange, _ = build_exchange()
    for group_id in range(8):
        exchange.endpoint.faults.update(dict.fromkeys(exchange.get_names(group_id)[:2], fault))
    assert not any(answer.missing for answer in await query_ranges(exchange, range(8)))


@run_in_virtual_time
async def test_dead_replicas_are_replaced_at_once():
    exchange, connected_names = build_exchange()
    exchange.endpoint.faults.update(dict.fromkeys(connected_names, REFUSED))
    assert not any(answer.missing for answer in await query_ranges(exchange, range(RANGE_COUNT)))
    assert get_elapsed_time() < 0.01


@run_in_virtual_time
async def test_ranges_without_a_quorum_cause_a_bounded_number_of_dials():
    exchange, _ = build_exchange()
    for group_id in range(RANGE_COUNT):
        exchange.fail_group(group_id, UnavailableError("no leader"))
    await query_ranges(exchange, range(RANGE_COUNT))
    assert count_dialed_peers(exchange) <= dials.DIAL_BURST + dials.URGENT_DIAL_BURST + 2


@run_in_virtual_time
async def test_writes_to_leaderless_groups_cause_few_dials():
    exchange, _ = build_exchange()
    for group_id in range(RANGE_COUNT):
        exchange.fail_group(group_id, Redirect(()))
    results = await exchange.coordinator.register(exchange.rows, bytes(16), 5.0)
    assert all(isinstance(result, UnavailableError) for result in results)
    assert count_dialed_peers(exchange) <= dials.DIAL_BURST


@pytest.mark.parametrize("fault", [SILENT, UnavailableError("no leader")])
@run_in_virtual_time
async def test_severely_lagging_peer_uses_only_its_open_links(fault, monkeypatch):
    monkeypatch.setattr(OverloadMonitor, "is_lag_severe", lambda self: True)
    exchange = FakeExchange(1, row_count=10)
    exchange.endpoint.cold_names = set(exchange.get_names(0)[:-1])
    exchange.fail_group(0, fault)
    await query_ranges(exchange, [0])
    await exchange.coordinator.register(exchange.rows, bytes(16), 10.0)
    assert len(exchange.endpoint.calls) > 2
    assert count_dialed_peers(exchange) == 0
