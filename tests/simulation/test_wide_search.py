"""Queries on wide vectors share scans, and stay exact and fresh. The client checks every answer."""

import asyncio

from tests.support.simulation.script import define_script_test, run_script
from tests.support.simulation.searches import search_replica
from topicring.curve.interval import KEY_SPACE
from topicring.index.pending_search import MAX_PASS_SEARCHES
from topicring.model.errors import OverloadedError
from topicring.protocol.commands import Write
from topicring.replica.reads import frozen_search, passes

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


def test_queued_queries_share_passes_up_to_a_limit(monkeypatch):
    pass_sizes, iterate_pass = [], passes.iterate_pass

    def record_pass(searches):
        pass_sizes.append(len(searches))
        return iterate_pass(searches)

    async def send_burst(controller):
        await asyncio.sleep(10.0)
        leader = controller.get_voters(*controller.get_group_ids())[0]
        vector = controller.client.history.get_vector(controller.get_key(KEY_SPACE))

        async def search_concurrently(client_ids):
            service = frozen_search.FrozenSearchService(leader.peer.runtime)
            searches = [search_replica(leader, vector, 5.0, service, name) for name in client_ids]
            return await asyncio.gather(*searches, return_exceptions=True)

        limit = frozen_search.MAX_JOB_COUNT
        monkeypatch.setattr(passes, "iterate_pass", record_pass)
        replies = await leader.process.run(search_concurrently(range(limit + 3)))
        assert pass_sizes == [MAX_PASS_SEARCHES] * 6
        assert {reply.hits[0][0] for reply in replies[:limit]} == {0.0}
        assert list(map(type, replies[limit:])) == [OverloadedError] * 3

        pass_sizes.clear()
        *replies, light_reply = await leader.process.run(search_concurrently([0] * limit + [1]))
        assert pass_sizes[:5] == [2] + [MAX_PASS_SEARCHES] * 4
        assert light_reply.hits and type(replies[-1]) is OverloadedError

    run_script(send_burst, [5], request_rate=0.001, **WIDE)
