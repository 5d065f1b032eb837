"""Queries with options, and batches, stay exact and fresh. The client checks every answer."""

import asyncio
import json

import pytest

from tests.support.simulation.runtime import STEP_SLICE_DURATION
from tests.support.simulation.script import define_script_test, run_script
from topicring.curve.interval import KEY_SPACE
from topicring.index.view import TableView
from topicring.model.errors import UnavailableError
from topicring.protocol import steps
from topicring.protocol.commands import Write
from topicring.replica.reads import filtered_search
from topicring.runtime import scheduler

SHORT_TIMEOUT = 0.6
ALL_ROWS = {"filter": {"publisher": {"prefix": ""}}}


def record_calls(monkeypatch):
    """Return the list that receives each request to a replica."""
    requests, select_hits = [], filtered_search.FilteredSearchService.select_hits

    def record_and_select(service, replica, request, *arguments):
        requests.append(request)
        return select_hits(service, replica, request, *arguments)

    monkeypatch.setattr(filtered_search.FilteredSearchService, "select_hits", record_and_select)
    return requests


@pytest.mark.parametrize("query_count", [1, 2])
def test_pending_metadata_change_is_waited_for(query_count):
    async def read_during_change(controller):
        client, [group_id] = controller.client, controller.get_group_ids()
        await asyncio.sleep(10.0)
        leader, *followers = controller.get_voters(group_id)
        key = controller.get_key(KEY_SPACE)
        update = client.create_update(key)
        request = json.loads(update.writes[0].payload)["metadata"]["request"]
        options = {"filter": {"metadata.request": request}}
        queries = [(client.history.get_vector(key), 1, options)] * query_count
        write = asyncio.create_task(controller.send_write(update, leader))
        await asyncio.gather(*(controller.wait_for_step(Write, "appended", n) for n in followers))
        with controller.partition_nodes([leader], followers, blocks_inbound=False):
            await write  # The followers do not know that it is committed.
            leader.kill()
            assert not any(await client.query_many(queries, SHORT_TIMEOUT, followers[0]))
            answers = await client.query_many(queries, 10.0, followers[0])
            assert [answer.hits[0][1] for answer in answers] == [key] * query_count
        leader.start()

    run_script(read_during_change, [5])


@define_script_test(5, 5, 5)
async def test_batch_routed_by_an_outdated_map_covers_the_moved_keys(controller):
    source_id, target_id, other_id = controller.get_group_ids()
    client, node = controller.client, controller.get_voters(other_id)[1]
    handoff = await controller.begin_handoff("shift", source_id, target_id)
    vector = client.history.get_vector(controller.get_key(handoff.interval))
    node.process.pause()
    queries = [(vector, 20, {}), (vector, 1000, ALL_ROWS), (vector, 5, {"distinct": "source"})]
    batch = asyncio.create_task(client.query_many(queries, node=node))
    await controller.wait_for_step(steps.Finish)
    node.process.resume()
    assert all(answer and not answer.missing for answer in await batch)


@define_script_test(5, 5, 5)
async def test_only_queries_that_need_a_dead_range_are_partial(controller):
    dead_id, _, own_id = controller.get_group_ids()
    client, dead_nodes = controller.client, controller.get_voters(dead_id)
    node, dead_interval = controller.get_voters(own_id)[0], controller.get_interval(dead_id)
    near, far = (
        client.history.get_vector(controller.get_key(controller.get_interval(group_id)))
        for group_id in (dead_id, own_id)
    )
    for dead_node in dead_nodes:
        dead_node.kill()
    queries = [(near, 5, ALL_ROWS), (far, 1, ALL_ROWS), (far, 1, {"filter": {"source": ""}})]
    answers = await client.query_many(queries, node=node)
    assert [answer.missing for answer in answers] == [[dead_interval], [], [dead_interval]]
    assert len(answers[0].hits) == 5
    for dead_node in dead_nodes:
        dead_node.start()


def test_batch_sends_each_range_one_message_a_round_and_trains_nothing(monkeypatch):
    requests = record_calls(monkeypatch)

    async def send_batch(controller):
        client, node = controller.client, controller.get_voters(controller.get_group_ids()[0])[0]
        context = node.peer.coordinator._context
        durations = list(context.search_hedge_delay.durations)
        vectors = map(client.history.get_vector, client.history.keys[:200])
        requests.clear()  # The initial load may have read a row back with options.
        answers = await client.query_many([(vector, 20, {}) for vector in vectors], node=node)
        assert max(answer.rounds for answer in answers) == 2
        assert 3 < len(requests) <= 6
        assert list(context.search_hedge_delay.durations) == durations
        assert not context.radius_predictor._corrections

    run_script(send_batch, [5, 5, 5])


@pytest.mark.parametrize("max_reply_bytes", [1, filtered_search.MAX_REPLY_BYTES])
def test_work_beyond_a_limit_is_deferred_and_stays_exact(monkeypatch, max_reply_bytes):
    """With no work in a slice, every query takes the worker thread and the field indexes."""
    monkeypatch.setattr(filtered_search, "SLICE_WORK", 1)
    monkeypatch.setattr(filtered_search, "MAX_REPLY_BYTES", max_reply_bytes)

    async def query_during_writes(controller):
        client = controller.client
        for key in client.history.keys[:5]:
            query = (
                client.history.get_vector(key),
                20,
                {"filter": {"metadata.request": {"lt": "8"}}},
            )
            results = await asyncio.gather(
                client.query_many([query] * 3),
                client.query_many([query]),
                client.send_write(client.create_update(key)),
            )
            assert all(answer and not answer.missing for answer in results[0] + results[1])

    run_script(query_during_writes, [5], initial_row_count=1000)


@pytest.mark.parametrize(
    ("attribute", "value"),
    [
        ("topicring.replica.reads.filtered_search.MAX_VIEW_COUNT", 0),
        ("topicring.runtime.overload.OverloadMonitor.is_lagging", lambda _: True),
    ],
    ids=["views", "lag"],
)
def test_replica_at_its_limit_refuses_and_opens_no_breaker(monkeypatch, attribute, value):

    async def send_batches(controller):
        client, [group_id] = controller.client, controller.get_group_ids()
        node = controller.get_voters(group_id)[0]
        vector = client.history.get_vector(controller.get_key(KEY_SPACE))
        monkeypatch.setattr(attribute, value)
        for _ in range(10):
            assert await client.query_many([(vector, 1, {})] * 2, node=node) == [None, None]
        assert controller.exchange.counters["selections.overloaded"] == 20
        assert not node.peer.coordinator._context.breakers.entries
        assert await client.query(vector, 1, node=node)
        monkeypatch.undo()

    run_script(send_batches, [5])


def test_search_in_a_worker_does_no_step_after_its_timeout(monkeypatch):
    step_times = []

    async def send_query(controller):
        get_time = asyncio.get_running_loop().time

        def search_forever(*_):
            while True:
                yield step_times.append(get_time())

        vector = controller.client.history.get_vector(controller.get_key(KEY_SPACE))
        with monkeypatch.context() as patch:
            patch.setattr(filtered_search, "SLICE_WORK", 1)
            patch.setattr(scheduler, "SLICE_DURATION", STEP_SLICE_DURATION)
            patch.setattr(TableView, "iterate_next_searches", search_forever)
            assert await controller.client.query_many([(vector, 20, ALL_ROWS)]) == [None]
            end_time = get_time()
            await asyncio.sleep(10.0)
        assert step_times and max(step_times) <= end_time

    run_script(send_query, [5], initial_row_count=1000, request_rate=0)


@define_script_test(5)
async def test_only_reads_that_a_pending_write_could_change_wait_for_it(controller):
    client, [group_id] = controller.client, controller.get_group_ids()
    await asyncio.sleep(10.0)
    leader, *followers = controller.get_voters(group_id)
    key = controller.get_key(KEY_SPACE)
    [answer] = await client.query_many([(client.history.get_vector(key), 20, {})])
    near, far = (
        (client.history.get_vector(query_key), 1, {}) for query_key in (key, answer.hits[-1][1])
    )
    update = client.create_update(key)
    publisher = json.loads(update.writes[0].payload)["publisher"]
    write = asyncio.create_task(controller.send_write(update, leader))
    await asyncio.gather(*(controller.wait_for_step(Write, "appended", n) for n in followers))
    with controller.partition_nodes([leader], followers, blocks_inbound=False):
        await write  # The followers do not know that it is committed.
        leader.kill()
        answers, other_count, own_count = await asyncio.gather(
            client.query_many([near, far, near, far], SHORT_TIMEOUT, followers[0]),
            followers[0].peer.coordinator.count_descriptors("other", SHORT_TIMEOUT),
            followers[0].peer.coordinator.count_descriptors(publisher, SHORT_TIMEOUT),
            return_exceptions=True,
        )
        assert [bool(answer and not answer.missing) for answer in answers] == [False, True] * 2
        assert not controller.exchange.counters["selections.overloaded"]
        assert (other_count, type(own_count)) == ({}, UnavailableError)
    leader.start()
