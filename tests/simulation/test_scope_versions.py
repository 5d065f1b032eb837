"""A request id has its publisher's scope in the leader's checks and in every member's records."""

import asyncio

from tests.support.simulation.recovery_harness import get_keys, sort_leader_last
from topicring.model.errors import TooLargeError
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import RowOutcome
from topicring.protocol.request_records import SCOPE_OFFSET


def generate_scoped_id(node):
    runtime = node.peer.runtime
    return add_request_scope(generate_request_id(runtime.get_wall_time(), runtime.rng), "alpha")


def delete_keys(node, keys, request_id):
    return node.process.run(node.peer.coordinator.delete(keys, "alpha", request_id, 5.0))


def test_leader_checks_a_write_under_the_scope_that_it_logs(harness, monkeypatch):
    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        leader = sort_leader_last(nodes)[-1]
        monkeypatch.setattr("topicring.replica.state.range_state.MAX_RECORD_ROWS", 3)
        keys, request_id = get_keys(leader), generate_scoped_id(leader)
        assert await delete_keys(leader, keys[:2], request_id) == [RowOutcome.APPLIED] * 2
        results = await delete_keys(leader, keys[2:4], request_id)
        assert list(map(type, results)) == [TooLargeError] * 2
        await asyncio.sleep(5)
        for node in nodes:
            assert get_keys(node) == keys[2:]
            request_keys = node.replica.state.history.iterate_request_keys()
            assert {key[SCOPE_OFFSET:] for key in request_keys} == {b"alpha"}
