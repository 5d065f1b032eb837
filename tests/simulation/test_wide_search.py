"""Queries on wide vectors share scans, and stay exact and fresh. The client checks every answer."""

import asyncio
import math

import numpy as np
import pytest

from tests.support.simulation.script import define_script_test, run_script
from topicring.curve.interval import KEY_SPACE
from topicring.model.errors import OverloadedError
from topicring.protocol.commands import Write
from topicring.protocol.replica_messages import SearchRequest
from topicring.replica.reads import wide_search

WIDE = {"dimensions": 40}


@define_script_test(5, 5, **WIDE)
async def test_queries_stay_exact_through_handoffs(controller):
    source_id, target_id = controller.get_group_ids()
    await controller.complete_handoff("shift", source_id, target_id)
    vector = controller.client.history.get_vector(controller.get_key(KEY_SPACE))
    answers = await controller.client.query_many([(vector, k, {}) for k in (1, 20, 5)])
    assert [len(answer.hits) for answer in answers] == [1, 20, 5]


@define_script_test(5, **WIDE)
async def test_only_a_query_that_a_pending_write_could_change_waits_for_it(controller):
    client, [group_id] = controller.client, controller.get_group_ids()
    await asyncio.sleep(10.0)
    leader, reader, *others = controller.get_voters(group_id)
    key = controller.get_key(KEY_SPACE)
    [answer] = await client.query_many([(client.history.get_vector(key), 20, {})])
    near, far = map(client.history.get_vector, (key, answer.hits[-1][1]))
    update, followers = client.create_update(key), [reader, *others]
    write = asyncio.create_task(controller.send_write(update, leader))
    await asyncio.gather(*(controller.wait_for_step(Write, "appended", node) for node in followers))
    with controller.partition_nodes([leader], followers, blocks_inbound=False):
        await write  # The followers do not know that it is committed.
        leader.kill()
        near_search = reader.process.run(search_replica(reader, near, 20.0))
        assert (await reader.process.run(search_replica(reader, far))).hits
        await asyncio.sleep(0.1)
        assert not near_search.done()
        assert (await near_search).hits[0][1:] == (key, update.writes[0].payload)
    leader.start()


async def search_replica(node, vector, timeout=5.0, service=None):
    service = service or wide_search.WideSearchService(node.peer.runtime)
    vector = np.float32(vector).tobytes()
    request = SearchRequest(vector, 1, math.inf, KEY_SPACE.start, KEY_SPACE.end, 0, 0, timeout)
    return await service.search(node.replica, request)


@pytest.mark.parametrize("extra_count", [0, 3])
def test_queued_queries_share_passes_up_to_a_limit(monkeypatch, extra_count):
    pass_sizes, run_searches = [], wide_search.run_searches

    def record_pass(searches):
        pass_sizes.append(len(searches))
        return run_searches(searches)

    async def send_burst(controller):
        await asyncio.sleep(10.0)
        leader = controller.get_voters(*controller.get_group_ids())[0]
        key = controller.get_key(KEY_SPACE)
        vector = controller.client.history.get_vector(key)

        async def search_concurrently():
            service = wide_search.WideSearchService(leader.peer.runtime)
            count = wide_search.MAX_QUEUED_SEARCHES + extra_count
            searches = [search_replica(leader, vector, service=service) for _ in range(count)]
            return await asyncio.gather(*searches, return_exceptions=True)

        with monkeypatch.context() as patch:
            patch.setattr(wide_search, "run_searches", record_pass)
            replies = await leader.process.run(search_concurrently())
        assert pass_sizes == [wide_search.MAX_PASS_SEARCHES] * 4
        assert {reply.hits[0][0] for reply in replies[: sum(pass_sizes)]} == {0.0}
        assert list(map(type, replies[sum(pass_sizes) :])) == [OverloadedError] * extra_count

    run_script(send_burst, [5], request_rate=0.001, **WIDE)
