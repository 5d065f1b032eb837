import asyncio
import random
from unittest import mock

import numpy as np
import pytest

from tests.support.fake_coordinator import (
    REFUSED,
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from tests.support.query_checks import check_query
from topicring.coordinator.context import REFRESH_BURST, REFRESHES_PER_SECOND
from topicring.curve.interval import KEY_SPACE
from topicring.model.errors import OverloadedError, UnavailableError
from topicring.model.impairment import Impairment
from topicring.model.ring import RangeLoad
from topicring.model.vectors import canonicalize_vector
from topicring.protocol.replica_messages import Redirect, SearchReply
from topicring.routing import hedging

FAULTS = [REFUSED, SILENT, UnavailableError("no lease"), Redirect(())]
BUSY = OverloadedError("busy")


@pytest.mark.parametrize("metric", ["l2", "cosine"])
@pytest.mark.parametrize("dimensions", [2, 5, 16, 32])
@run_in_virtual_time
async def test_answers_are_exact_in_two_rounds(dimensions, metric):
    exchange = FakeExchange(16, dimensions=dimensions, metric=metric)
    for scale in [1] * 10 + [-3, 1e12]:
        vector = canonicalize_vector(scale * exchange.rng.random(dimensions), dimensions, metric)
        exchange.endpoint.calls.clear()
        answer = await check_query(exchange, vector)
        assert 1 <= answer.rounds <= 2
        assert answer.peers_contacted == len(answer.searched) == len(exchange.endpoint.calls)
        assert all(call.request.radius < np.inf for call in exchange.endpoint.calls[1:])


@pytest.mark.parametrize("fault", [None, SILENT])
@run_in_virtual_time
async def test_nearest_ranges_shrink_the_radius_first_on_a_local_network(fault):
    exchange, counts = FakeExchange(32, row_count=3200, dimensions=8), {False: 0, True: 0}
    exchange.endpoint.faults.update(dict.fromkeys(exchange.get_names(*range(32))[::5], fault))
    for vector in exchange.rng.random((20, 8), np.float32):
        for is_local in counts:
            exchange.coordinator.landmarks.is_network_local = is_local
            answer = await check_query(exchange, vector)
            assert answer.rounds <= 2 + is_local
            counts[is_local] += len(answer.searched)
    assert counts[True] < 0.9 * counts[False]


@run_in_virtual_time
async def test_ranges_beyond_the_radius_are_not_contacted():
    exchange = FakeExchange()
    answer = await check_query(exchange, exchange.get_vector(3), k=1)
    assert (answer.searched, answer.rounds) == ([exchange.get_interval(3)], 1)


@pytest.mark.parametrize("values", [[0.5], [-0.25, 0.5, 1.25], [0, 1, 2, 3]])
@run_in_virtual_time
async def test_ties_are_ordered_by_key_across_ranges(values):
    vectors = np.random.default_rng(1).choice(values, (400, 2)).astype(np.float32)
    exchange = FakeExchange(20, vectors=vectors, dimensions=2)
    for vector in np.unique(vectors, axis=0):
        for k in (1, 20, 70):
            await check_query(exchange, vector, k)


@run_in_virtual_time
async def test_search_widens_in_growing_batches():
    exchange = FakeExchange(64, row_count=320, dimensions=2)
    answer = await check_query(exchange, exchange.get_vector(30), k=10)
    assert sum(call.request.radius == np.inf for call in exchange.endpoint.calls) == 1 + 4
    assert len(answer.searched) < 20
    answer = await check_query(exchange, exchange.get_vector(30), k=1000)
    assert (len(answer.hits), len(answer.searched), answer.rounds) == (320, 64, 4)


@pytest.mark.parametrize("fault", [*FAULTS, BUSY, SearchReply(KEY_SPACE, [])])
@run_in_virtual_time
async def test_two_failed_replicas_are_bypassed_and_avoided_if_their_links_failed(fault):
    exchange = FakeExchange()
    vector, calls = exchange.get_vector(3), exchange.endpoint.calls
    for _ in range(2):
        await check_query(exchange, vector, k=1)
        exchange.endpoint.faults[calls[-1].name] = fault
    await asyncio.sleep(10)
    exchange.endpoint.suspected_names.clear()
    start_time = get_elapsed_time()
    assert (await check_query(exchange, vector, k=1)).peers_contacted == 3
    assert get_elapsed_time() - start_time < 0.05
    await asyncio.sleep(2)
    expected_count = 1 if fault in (REFUSED, SILENT) else 3
    assert (await check_query(exchange, vector, k=1)).peers_contacted == expected_count


@run_in_virtual_time
async def test_range_whose_members_all_refuse_is_overloaded_rather_than_missing():
    exchange = FakeExchange()
    exchange.fail_group(3, BUSY)
    with pytest.raises(OverloadedError):
        await exchange.query(exchange.get_vector(3), 20, 2.0)
    assert len(exchange.endpoint.calls) == 5


@pytest.mark.parametrize("timeout", [0.05, 2.0])
@pytest.mark.parametrize("fault", FAULTS)
@run_in_virtual_time
async def test_failed_home_range_gives_a_partial_answer(fault, timeout):
    exchange = FakeExchange()
    exchange.fail_group(3, fault)
    vector = exchange.get_vector(3)
    answer = await exchange.query(vector, 20, timeout)
    assert answer.missing == [exchange.get_interval(3)]
    assert answer.hits == exchange.compute_hits(vector, 20, answer.missing)
    assert get_elapsed_time() == pytest.approx(timeout, abs=0.002)
    assert len(exchange.endpoint.calls) < 30


@run_in_virtual_time
async def test_query_that_reaches_no_range_is_unavailable():
    exchange = FakeExchange(2)
    exchange.fail_group(0, REFUSED)
    exchange.fail_group(1, SILENT)
    with pytest.raises(UnavailableError, match=r"\[0, end\).*connection refused"):
        await exchange.query(exchange.get_vector(0), 20, 2.0)


@run_in_virtual_time
async def test_range_that_recovers_before_the_deadline_is_searched():
    exchange = FakeExchange()
    exchange.fail_group(3, UnavailableError("no leader"))
    asyncio.get_running_loop().call_later(1.0, exchange.endpoint.faults.clear)
    await check_query(exchange, exchange.get_vector(3))


@pytest.mark.parametrize("boundary_row", [310, 350, 490])
@run_in_virtual_time
async def test_moved_boundary_loses_and_duplicates_nothing(boundary_row):
    exchange = FakeExchange()
    vector = exchange.get_vector(3)
    exchange.move_boundary(3, boundary_row)
    await check_query(exchange, vector, k=200)
    assert get_elapsed_time() < 0.1


@run_in_virtual_time
async def test_only_the_unanswered_part_of_a_range_is_missing():
    exchange = FakeExchange()
    exchange.gossip.can_refresh = False
    exchange.move_boundary(3, 350)
    exchange.fail_group(4, REFUSED)
    answer = await exchange.query(exchange.get_vector(3), 800, 2.0)
    assert (answer.missing, len(answer.hits)) == ([exchange.get_interval(4)], 650)


@pytest.mark.parametrize("fault", [None, REFUSED, SILENT])
@run_in_virtual_time
async def test_record_without_any_current_member_is_refreshed(fault):
    exchange = FakeExchange()
    exchange.fail_group(3, fault)
    exchange.replace_members(3)
    await check_query(exchange, exchange.get_vector(3))
    assert get_elapsed_time() < 0.5


@run_in_virtual_time
async def test_gap_in_the_map_is_missing_until_a_refresh_fills_it():
    exchange = FakeExchange()
    exchange.remove_route(3)
    exchange.gossip.can_refresh = False
    answer = await exchange.query(exchange.get_vector(3), 20, 2.0)
    assert answer.missing == [exchange.get_interval(3)]
    exchange.gossip.can_refresh = True
    await check_query(exchange, exchange.get_vector(3))


@run_in_virtual_time
async def test_hedge_follows_the_median_call_time_despite_a_slow_minority():
    exchange = FakeExchange(8)
    exchange.endpoint.delays.default_factory = lambda: 0.04
    vector, calls = exchange.get_vector(3), exchange.endpoint.calls
    await check_query(exchange, vector, k=1)
    await asyncio.sleep(1)
    exchange.endpoint.delays[calls[0].name] = 0.5
    for _ in range(30):
        start_time = get_elapsed_time()
        await check_query(exchange, vector, k=1)
        assert get_elapsed_time() - start_time == pytest.approx(0.09, abs=0.002)
        for group_id in (1, 6):
            assert (
                await check_query(exchange, exchange.get_vector(group_id), 1)
            ).peers_contacted == 1
        await asyncio.sleep(1)


@pytest.mark.parametrize("field", ["impairments", "unreachable_ids"])
@run_in_virtual_time
async def test_members_that_their_group_reports_are_called_last(field):
    exchange = FakeExchange()
    exchange.join_group(0)
    record = exchange.true_map.get_record(3)
    for healthy in record.members:
        ids = [member.id for member in record.members if member is not healthy]
        value = (
            [(member_id, Impairment.SLOW_APPENDS) for member_id in ids]
            if field == "impairments"
            else ids
        )
        exchange.update_group(3, load=RangeLoad(**{field: tuple(value)}))
        exchange.gossip.merge_records(exchange.true_map.get_records())
        await check_query(exchange, exchange.get_vector(3), k=1)
        assert exchange.endpoint.calls[-1].name == healthy.peer.name


@run_in_virtual_time
async def test_range_is_not_missing_because_the_retry_budget_is_empty(monkeypatch):
    monkeypatch.setattr(hedging.RetryBudget, "admit_call", lambda *_, **__: False)
    for fault in FAULTS:
        exchange = FakeExchange()
        await check_query(exchange, exchange.get_vector(3), k=1)
        exchange.endpoint.faults[exchange.endpoint.calls[0].name] = fault
        await check_query(exchange, exchange.get_vector(3), k=1)


@pytest.mark.parametrize("delay", [0.05, 1.5])
@run_in_virtual_time
async def test_duplicates_are_bounded_when_every_replica_is_slow(delay):
    exchange = FakeExchange(1, row_count=5)
    exchange.endpoint.delays.default_factory = lambda: delay
    queries = []
    for _ in range(2000):
        queries.append(asyncio.create_task(check_query(exchange, exchange.get_vector(0), k=1)))
        await asyncio.sleep(0.005)
    await asyncio.gather(*queries)
    constant = hedging.MAX_TOKENS + hedging.TOKENS_PER_SECOND * get_elapsed_time()
    assert len(exchange.endpoint.calls) <= 1.2 * len(queries) + constant


@run_in_virtual_time
async def test_cancelled_query_sends_no_more_calls():
    exchange = FakeExchange()
    exchange.fail_group(3, SILENT)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(exchange.query(exchange.get_vector(3), 20, 2.0), 0.001)
    await asyncio.sleep(5)
    assert len(exchange.endpoint.calls) == 1


@pytest.mark.parametrize("seed", range(40))
@run_in_virtual_time
async def test_answers_are_exact_outside_missing_ranges_under_random_faults(seed):
    rng, exchange = random.Random(seed), FakeExchange(row_count=240)
    for name in exchange.get_names(*range(8)):
        exchange.endpoint.delays[name] = rng.expovariate(50)
        exchange.endpoint.scripts[name] = rng.choices([*FAULTS, BUSY, *[None] * 5], k=5)
    failed_group_ids = rng.sample(range(8), rng.randrange(3))
    for group_id in failed_group_ids:
        exchange.fail_group(group_id, rng.choice(FAULTS))
    for group_id in rng.choices(range(7), k=10):
        row = 30 * (group_id + 1) + rng.randint(-14, 14)
        asyncio.get_running_loop().call_later(
            rng.uniform(0, 0.3), exchange.move_boundary, group_id, row
        )
    vectors, k = exchange.rng.random((3, 4), np.float32), rng.choice([1, 20, 100, 1000])
    answers = await asyncio.gather(*(exchange.query(v, k, 10.0) for v in vectors))
    failed_rows = {
        row
        for group in failed_group_ids
        for row in exchange.find_rows(exchange.get_interval(group))
    }
    for vector, answer in zip(vectors, answers, strict=True):
        assert answer.hits == exchange.compute_hits(vector, k, answer.missing)
        assert all(failed_rows.issuperset(exchange.find_rows(part)) for part in answer.missing)


@run_in_virtual_time
async def test_first_query_after_an_isolation_is_exact():
    exchange = FakeExchange(16)
    exchange.endpoint.faults = dict.fromkeys(exchange.get_names(*range(16)), REFUSED)
    with pytest.raises(UnavailableError):
        await exchange.query(exchange.get_vector(3), 20, 2.0)
    exchange.endpoint.faults.clear()
    await check_query(exchange, exchange.get_vector(3), k=500)


@run_in_virtual_time
async def test_dead_ranges_cause_a_bounded_number_of_refreshes():
    exchange = FakeExchange(16)
    exchange.endpoint.faults = dict.fromkeys(exchange.get_names(*range(15)), REFUSED)
    refresh_routes = exchange.gossip.refresh_routes = mock.AsyncMock()
    await exchange.query(exchange.get_vector(3), 20, 4.0)
    assert 0 <= refresh_routes.call_count - REFRESH_BURST <= 4 * REFRESHES_PER_SECOND
