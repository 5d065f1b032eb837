import asyncio

import pytest
from msgspec.structs import replace

from tests.support.fake_coordinator import SILENT, FakeExchange, run_in_virtual_time
from topicring.model.read_policy import ReadPolicy
from topicring.model.ring import HandoffSummary, RangeLoad
from topicring.replica.reads.landmarks import MAX_AGE


async def list_fetched_groups(exchange, duration=60):
    exchange.endpoint.calls.clear()
    await asyncio.sleep(duration)
    return sorted(call.request for call in exchange.endpoint.calls)


def publish_record(exchange, group_id, **changes):
    record = exchange.true_map.get_record(group_id)
    exchange.true_map.merge_record(replace(record, sequence=record.sequence + 1, **changes))
    exchange.gossip.merge_records(exchange.true_map.get_records())


def start_exchange(mode):
    exchange = FakeExchange(4)
    exchange.read_policy = ReadPolicy(mode)
    for group_id in range(4):
        publish_record(exchange, group_id, load=RangeLoad(1000))
    exchange.coordinator.start()
    return exchange


@pytest.mark.parametrize("mode", ["auto", "never"])
@run_in_virtual_time
async def test_peer_that_cannot_predict_fetches_nothing(mode):
    exchange = start_exchange(mode)
    assert await list_fetched_groups(exchange) == []
    await exchange.coordinator.close()


@run_in_virtual_time
async def test_landmarks_are_fetched_after_a_change_or_for_a_query_after_their_maximum_age():
    exchange = start_exchange("always")
    assert await list_fetched_groups(exchange) == [0, 1, 2, 3]
    handoff = HandoffSummary("source", 2, exchange.get_interval(3))
    publish_record(exchange, 0, load=RangeLoad(1100))
    publish_record(exchange, 1, load=RangeLoad(1500))
    publish_record(exchange, 2, generation=2)
    publish_record(exchange, 3, load=RangeLoad(1500, handoff=handoff))
    assert await list_fetched_groups(exchange) == [1, 2]
    scheduler = asyncio.get_running_loop().scheduler
    callback_count = scheduler.callback_count
    assert await list_fetched_groups(exchange, MAX_AGE) == []
    assert scheduler.callback_count - callback_count == 2  # Those of the sleep itself.
    await exchange.query(exchange.get_vector(0), 1, 2.0)
    assert await list_fetched_groups(exchange) == [0, 1, 2]
    await exchange.coordinator.close()


@pytest.mark.parametrize("has_queries", [False, True])
@run_in_virtual_time
async def test_only_a_peer_with_queries_fetches_during_a_bulk_load(has_queries):
    exchange, fetch_count = start_exchange("always"), 0
    for step in range(2, 30):
        for group_id in range(4):
            publish_record(exchange, group_id, load=RangeLoad(1000 * step))
        if has_queries:
            await exchange.query(exchange.get_vector(0), 1, 2.0)
        fetch_count += len(await list_fetched_groups(exchange, 2))
    assert bool(fetch_count) == has_queries
    assert has_queries or await list_fetched_groups(exchange) == [0, 1, 2, 3]
    await exchange.coordinator.close()


@run_in_virtual_time
async def test_silent_range_does_not_keep_the_others_from_being_fetched():
    exchange = start_exchange("always")
    exchange.fail_group(0, SILENT)
    assert [group for group in await list_fetched_groups(exchange) if group] == [1, 2, 3]
    await exchange.coordinator.close()
