"""A request id has its publisher's scope only where every peer has protocol version 5."""

import asyncio

import pytest

from tests.simulation.recovery_harness import get_keys, sort_leader_last
from tests.simulation.test_recovery import harness  # noqa: F401
from topicring.model.errors import TooLargeError
from topicring.model.request_id import REQUEST_ID_BYTES, add_request_scope, generate_request_id
from topicring.replica import service
from topicring.replica.history import SCOPE_OFFSET
from topicring.replica.messages import WRITE, Deletion, RowOutcome, WriteRequest

# ruff: noqa: F811


def generate_scoped_id(node):
    runtime = node.peer.runtime
    return add_request_scope(generate_request_id(runtime.get_wall_time(), runtime.rng), "alpha")


def delete_keys(node, keys, request_id):
    return node.process.run(node.peer.coordinator.delete(keys, "alpha", request_id, 5.0))


@pytest.mark.parametrize(("older_names", "expected_scope"), [((), b"alpha"), (("p4",), b"")])
def test_leader_checks_a_write_under_the_scope_that_it_logs(
    harness, monkeypatch, older_names, expected_scope
):
    harness.exchange.older_names.update(older_names)

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        leader = sort_leader_last(nodes)[-1]
        assert leader.name not in older_names
        monkeypatch.setattr("topicring.replica.state.MAX_RECORD_ROWS", 3)
        keys, request_id = get_keys(leader), generate_scoped_id(leader)
        assert await delete_keys(leader, keys[:2], request_id) == [RowOutcome.APPLIED] * 2
        results = await delete_keys(leader, keys[2:4], request_id)
        assert list(map(type, results)) == [TooLargeError] * 2
        await asyncio.sleep(5)
        for node in nodes:
            assert get_keys(node) == keys[2:]
            scopes = {key[SCOPE_OFFSET:] for key in node.replica.state.history.records}
            assert scopes == {expected_scope}


def test_leader_of_version_4_gets_no_scope_from_a_coordinator_or_a_relay(harness, monkeypatch):
    harness.exchange.older_names.update(f"p{index}" for index in range(5))
    validate_write = service.validate_write

    @harness.run_test
    async def run_steps():
        [nodes] = await harness.start_groups(1)
        [upgraded] = harness.add_nodes(1)
        await harness.wait_until_settled()
        leader, keys, scopes = sort_leader_last(nodes)[-1], get_keys(upgraded), set()

        def record_scope(message, dimensions):
            if harness.scheduler.current_process is leader.process:
                scopes.add(message.request_id[REQUEST_ID_BYTES:])
            return validate_write(message, dimensions)

        async def relay_deletion():
            deletion = Deletion(generate_scoped_id(upgraded), keys[1], "alpha")
            request = WriteRequest(deletion, 2.0, may_relay=True)
            await upgraded.peer.endpoint.call(upgraded.info, WRITE, request, 3.0)

        monkeypatch.setattr(service, "validate_write", record_scope)
        await delete_keys(upgraded, keys[:1], generate_scoped_id(upgraded))
        await upgraded.process.run(relay_deletion())
        assert get_keys(leader) == keys[2:]
        assert scopes == {b""}
