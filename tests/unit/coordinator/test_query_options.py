"""The options that the coordinator applies: `max_ranges`, `max_distance` and `explain`."""

import itertools

import msgspec
import numpy as np
import pytest

from tests.support.fake_coordinator import REFUSED, SILENT, FakeExchange, run_in_virtual_time
from topicring.curve.interval_set import IntervalSet
from topicring.model.query import ClientQuery
from topicring.protocol.replica_messages import SEARCH, SearchRequest, SelectReply

RANGE_COUNT = 16


def create_exchange():
    """Its replicas also answer the requests of batches and of filtered searches."""
    exchange = FakeExchange(RANGE_COUNT, dimensions=8)
    handle_call = exchange.endpoint._handle_call

    def handle_any_search(peer, method, request):
        if method is SEARCH:
            return handle_call(peer, method, request)
        scope = request.interval.start, request.interval.end, *request.version, 1.0
        searches = [SearchRequest(q.vector, q.k, q.radius, *scope) for q, _ in request.queries]
        hits = [handle_call(peer, SEARCH, search).hits for search in searches]
        return SelectReply(request.interval, list(map(msgspec.msgpack.encode, hits)))

    exchange.endpoint._handle_call = handle_any_search
    return exchange


async def send_query(exchange, path, vector, k, **options):
    if path == "batched":
        queries = [ClientQuery(bytes(vector), k, **options), ClientQuery(bytes(32), 1)]
        return (await exchange.coordinator.query_many(queries, 2.0))[0]
    return await exchange.query(vector, k, 2.0, after=(-1.0, b"") * (path == "filtered"), **options)


on_every_path = pytest.mark.parametrize("path", ["plain", "filtered", "batched"])


@on_every_path
@run_in_virtual_time
async def test_budget_searches_the_nearest_ranges_and_names_all_others_that_matter(path):
    exchange, partial_count = create_exchange(), 0
    vectors = exchange.rng.random((8, 8), np.float32)
    for vector, k, max_ranges in itertools.product(vectors, (1, 20, 200), (1, 3, RANGE_COUNT)):
        answer = await send_query(exchange, path, vector, k, max_ranges=max_ranges)
        partition = exchange.coordinator._context.get_partition()
        order = partition.rank_intervals(vector.tobytes())[1]
        assert set(answer.searched) <= {partition.intervals[i] for i in order[:max_ranges]}
        assert answer.hits == exchange.compute_hits(vector, k, answer.missing)
        assert all(IntervalSet(answer.missing).find_gaps(interval) for interval in answer.searched)
        assert not answer.has_failed_range
        assert len(answer.searched) == max_ranges or not answer.missing
        partial_count += answer.hits != exchange.compute_hits(vector, k)
    assert partial_count > 10


@on_every_path
@run_in_virtual_time
async def test_failed_range_within_the_budget_is_missing_too(path):
    exchange = create_exchange()
    exchange.fail_group(3, REFUSED)
    vector = exchange.get_vector(3)
    answer = await send_query(exchange, path, vector, 20, max_ranges=3)
    assert answer.has_failed_range and len(answer.searched) == 2
    assert not IntervalSet(answer.missing).find_gaps(exchange.get_interval(3))
    assert answer.hits == exchange.compute_hits(vector, 20, answer.missing)


@on_every_path
@pytest.mark.parametrize("hit_count", [3, 50])
@run_in_virtual_time
async def test_max_distance_bounds_the_hits(path, hit_count):
    exchange = create_exchange()
    expected = exchange.compute_hits(vector := exchange.get_vector(3), hit_count)
    answer = await send_query(exchange, path, vector, 20, radius=expected[-1][0])
    assert (answer.hits, answer.missing) == (expected[:20], [])


@on_every_path
@pytest.mark.parametrize("fault", [REFUSED, SILENT])
@run_in_virtual_time
async def test_explanation_lists_every_call(path, fault):
    exchange = create_exchange()
    vector = exchange.get_vector(3)
    assert not (await send_query(exchange, path, vector, 20)).attempts
    [first, *_] = (await send_query(exchange, path, vector, 20, is_explained=True)).attempts
    exchange.endpoint.faults[first.peer.name] = fault
    answer = await send_query(exchange, path, vector, 20, is_explained=True)
    failed, *others = answer.attempts
    assert (failed.peer, failed.round_number) == (first.peer, 1)
    assert (failed.duration is None, failed.failure is None) == (fault is SILENT,) * 2
    assert sorted(attempt.interval for attempt in others) == sorted(answer.searched)
    assert [attempt.round_number for attempt in others] == [1] + [2] * (len(others) - 1)
    assert all(attempt.duration == pytest.approx(0.001, abs=5e-4) for attempt in others)
