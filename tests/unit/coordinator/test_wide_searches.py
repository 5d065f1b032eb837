"""A client has only a few searches in flight that widen to most ranges."""

import asyncio
import collections
from unittest.mock import Mock

import msgspec
import pytest

from tests.support.fake_coordinator import (
    SILENT,
    FakeExchange,
    get_elapsed_time,
    run_in_virtual_time,
)
from topicring.coordinator.admission import estimate_read
from topicring.coordinator.fair_queue import MAX_WIDE_SEARCHES_PER_FLOW
from topicring.model.errors import OverloadedError
from topicring.model.query import ClientQuery
from topicring.protocol.replica_messages import SelectReply

RANGE_COUNT = 40
NARROW_K, WIDE_K = 1, 2


class Client:
    """A query with NARROW_K has a hit in every range, and one with WIDE_K has none."""

    is_batched = False  # A single query is sent as a batch.

    def __init__(self, call_duration):
        def select_hits(peer, method, request):
            hit = 1e9, request.interval.start, b""
            hits = [[hit] * (query.k == NARROW_K) for query, _ in request.queries]
            return SelectReply(request.interval, list(map(msgspec.msgpack.encode, hits)))

        self.exchange = FakeExchange(RANGE_COUNT)
        admission = self.exchange.coordinator.admission
        self.ticket = admission.admit_request("client", estimate_read(1000), 0.0)
        self.slots = self.ticket.flow.wide_search_slots
        self.exchange.endpoint._handle_call = select_hits
        self.exchange.endpoint.delays = collections.defaultdict(lambda: call_duration)

    async def send_batch(self, k_values):
        vector, coordinator = self.exchange.get_vector(0).tobytes(), self.exchange.coordinator
        queries = [ClientQuery(vector, k, after=(0.0, b"")) for k in k_values]
        if self.is_batched or len(queries) > 1:
            return await coordinator.query_many(queries, 2.0, self.ticket)
        try:
            return [await coordinator.query(queries[0], 2.0, self.ticket)]
        except OverloadedError as error:
            return [error]

    async def send_wide_queries(self, count):
        batches = await asyncio.gather(*(self.send_batch([WIDE_K]) for _ in range(count)))
        return [answer for [answer] in batches]

    def occupy_slots(self, duration):
        for _ in range(MAX_WIDE_SEARCHES_PER_FLOW):
            self.slots.try_acquire_slot(callback := Mock())
            asyncio.get_running_loop().call_later(duration, self.slots.release_slot, callback)


@pytest.fixture(autouse=True, params=[False, True], ids=["alone", "batched"])
def choose_entry_point(request, monkeypatch):
    monkeypatch.setattr(Client, "is_batched", request.param)


@run_in_virtual_time
async def test_wide_searches_of_one_client_take_turns():
    client = Client(0.02)
    answers = asyncio.create_task(client.send_wide_queries(32))
    await asyncio.sleep(0.05)  # The first ones are in their third round.
    assert len(client.exchange.endpoint.calls) == 32 + MAX_WIDE_SEARCHES_PER_FLOW * (
        RANGE_COUNT - 1
    )
    assert [answer.missing for answer in await answers] == [[]] * 32


@run_in_virtual_time
async def test_search_that_gets_its_slot_late_names_no_healthy_range():
    client = Client(0.9)
    client.occupy_slots(0.9)
    assert isinstance((await client.send_batch([WIDE_K]))[0], OverloadedError)


@run_in_virtual_time
async def test_only_the_wide_query_of_a_batch_is_refused():
    client = Client(0.02)
    client.occupy_slots(10.0)
    *narrow, wide = await client.send_batch([NARROW_K] * 99 + [WIDE_K])
    assert [answer.missing for answer in narrow] == [[]] * 99
    assert isinstance(wide, OverloadedError)
    assert get_elapsed_time() < 2.0


@run_in_virtual_time
async def test_late_reply_of_the_home_range_is_merged_without_a_slot():
    client = Client(0.02)
    client.exchange.endpoint.delays.update(dict.fromkeys(client.exchange.get_names(0), 1.2))
    client.occupy_slots(10.0)
    assert (await client.send_batch([NARROW_K]))[0].missing == []


@pytest.mark.parametrize(("silent_count", "query_count"), [(1, 32), (8, 12)])
@run_in_virtual_time
async def test_silent_ranges_keep_no_slot(silent_count, query_count):
    client = Client(0.02)
    for index in range(RANGE_COUNT - silent_count, RANGE_COUNT):
        client.exchange.fail_group(index, SILENT)
    answers = await client.send_wide_queries(query_count)
    start = client.exchange.get_interval(RANGE_COUNT - silent_count).start
    assert [[interval.start for interval in answer.missing] for answer in answers] == [
        [start]
    ] * query_count


@run_in_virtual_time
async def test_cancelled_searches_release_their_slots():
    client = Client(0.02)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(client.send_wide_queries(32), 0.03)
    assert all(client.slots.try_acquire_slot(Mock()) for _ in range(MAX_WIDE_SEARCHES_PER_FLOW))
