"""A client reports "nothing was written", or forgets a write, only with a peer's proof."""

import asyncio
import json
import threading

import pytest

from tests.support.client.scripted_replies import (
    DISCONNECTED,
    REGISTERED,
    URLS,
    ScriptedShell,
    create_batch_response,
    create_error,
)
from tests.support.client.write_outcomes import (
    DESCRIPTOR_ID,
    EXPIRED,
    create_id_response,
    delete_source,
    settle_writes,
)
from topicring import AsyncClient, BulkWriteError, Client, PartialDeletionError
from topicring.client import bulk, procedures, settlement, source_deletion
from topicring.client.effects import HttpResponse
from topicring.model import errors
from topicring.server.http.server import HttpServer


def create_source_response(is_partial):
    missing_ranges = [{"start": "0" * 96, "end": None}] * is_partial
    body = {"results": [], "partial": is_partial, "missing_ranges": missing_ranges}
    return HttpResponse(207 if is_partial else 200, json.dumps(body).encode())


def lose_registration(*later_replies):
    shell = ScriptedShell(DISCONNECTED, EXPIRED, *later_replies)
    with pytest.raises(errors.OutcomeUnknownError):
        shell.register_row()
    return shell


@pytest.mark.parametrize("body", [b"<html>", b'{"error": {"code": "Denied", "message": "no"}}'])
@pytest.mark.parametrize("status", [302, 401, 404, 405, 413, 429])
def test_foreign_response_proves_nothing(status, body):
    shell = ScriptedShell(HttpResponse(status, body))
    with pytest.raises(errors.OutcomeUnknownError, match=f"HTTP {status}"):
        shell.register_row()
    with pytest.raises(errors.OutcomeUnknownError):
        settle_writes(shell)
    with pytest.raises(BulkWriteError) as raised:
        ScriptedShell(HttpResponse(status, body)).register_rows(4)
    assert list(raised.value.unknown) == [0, 1, 2, 3]


def test_foreign_server_is_skipped_but_not_retried():
    shell = ScriptedShell(HttpResponse(404, b"<html>"), REGISTERED)
    assert shell.read_resource() == shell.read_resource()
    assert [request.url for request in shell.requests] == [URLS[0], URLS[1], URLS[1]]
    shell = ScriptedShell(HttpResponse(404, b"<html>"))
    with pytest.raises(errors.TopicringError, match="HTTP 404"):
        shell.read_resource()
    assert len(shell.requests) == len(URLS)


def test_direct_refusal_is_proof(client, server):
    server.coordinator.error = errors.RequestExpiredError("too old")
    with pytest.raises(errors.RequestExpiredError):
        client.delete(DESCRIPTOR_ID)
    client.settle_writes()


def test_refusal_through_a_proxy_is_no_proof(client, proxied_server):
    proxied_server.coordinator.error = errors.RequestExpiredError("too old")
    for write in (client.delete, client.delete_source):
        with pytest.raises(errors.OutcomeUnknownError, match="too old"):
            write(DESCRIPTOR_ID)
    with pytest.raises(errors.InvalidRequestError):  # Every copy gets this refusal.
        client.register([1], "s")
    proxied_server.coordinator.error = None
    proxied_server.coordinator.row_errors = [None, *[errors.InsufficientStorageError("full")] * 2]
    with pytest.raises(BulkWriteError) as raised:
        client.register_many([[1, 2, 3]] * 2, ["a", "b"])
    assert (list(raised.value.saved), list(raised.value.unknown)) == ([0], [1])


def test_only_an_invalid_row_settles_a_write_without_a_cancellation():
    shell = lose_registration(create_error(errors.InvalidRequestError), create_id_response())
    with pytest.raises(errors.OutcomeUnknownError):
        settle_writes(shell)
    settle_writes(shell)
    assert shell.requests[-1].target.startswith("/v1/descriptors/cancel")


def test_deletion_by_source_cancels_an_old_write_of_another_source():
    shell = lose_registration(*[create_id_response()] * 2, create_source_response(False))
    shell.now += settlement.RETENTION + 1
    shell.run_procedure(source_deletion.delete_source(shell.session, "other", None, None, None))
    assert shell.requests[-2].target.startswith("/v1/descriptors/cancel")
    assert not shell.session.unknown_writes


def test_old_unknown_write_is_kept_until_it_is_cancelled():
    deleted = HttpResponse(200, b'{"deleted": true}')
    replies = create_id_response(), EXPIRED, deleted, create_id_response(), deleted
    shell = lose_registration(*replies)
    for expected_count in (1, 0):
        shell.now += 86_400
        assert shell.run_procedure(procedures.delete_descriptor(shell.session, "0" * 96, None))
        assert len(shell.session.unknown_writes) == expected_count
    assert shell.requests[-2].target.startswith("/v1/descriptors/cancel")


@pytest.mark.parametrize("is_partial", [False, True])
def test_deletion_by_source_remembers_a_lost_attempt(is_partial):
    shell = ScriptedShell(DISCONNECTED, create_source_response(is_partial), EXPIRED, urls=URLS[0])
    if is_partial:
        with pytest.raises(PartialDeletionError):
            delete_source(shell)
    else:
        assert delete_source(shell) == []
    with pytest.raises(errors.OutcomeUnknownError):
        settle_writes(shell)


def test_failed_items_are_retried_at_another_url():
    failure = create_id_response(error={"code": "unavailable", "message": "partitioned"})
    cancelling = lose_registration(create_id_response(), failure, create_id_response())
    settle_writes(cancelling)
    deleting = ScriptedShell(create_source_response(True), create_source_response(False))
    assert delete_source(deleting) == []
    for shell in (cancelling, deleting):
        assert {request.url for request in shell.requests[-2:]} == set(URLS)
    shell = ScriptedShell(create_batch_response("unavailable"), create_batch_response(None))
    shell.register_rows(3, batch_size=1)
    assert [request.url for request in shell.requests].count(URLS[0]) == 1


def plan_two_batches(shell):
    write = bulk.plan_registration(shell.session, [[1], [2]], ["a", "b"], None, None, 1, None)
    return write, *write.plan_batches()


def test_no_batch_starts_after_an_interruption():
    shell = ScriptedShell(create_batch_response(None))
    write, first, _ = plan_two_batches(shell)
    write.abandon_batches()
    shell.run_procedure(first)
    assert shell.requests == []


def test_no_batch_starts_after_a_failure():
    shell = ScriptedShell(EXPIRED, create_batch_response(None))
    write, *batches = plan_two_batches(shell)
    for batch in batches:
        shell.run_procedure(batch)
    with pytest.raises(BulkWriteError, match="0 rows saved, 2 refused"):
        write.collect_results()


@pytest.fixture
def held_request(monkeypatch):
    """An event that is set once the server holds its first request, which it never answers."""
    is_held, run_call = threading.Event(), HttpServer._run_call

    async def hold_first_call(self, call):
        if is_held.is_set():
            await run_call(self, call)
        is_held.set()

    monkeypatch.setattr(HttpServer, "_run_call", hold_first_call)
    return is_held


@pytest.mark.parametrize("later", ["settle_writes", "register"])
@pytest.mark.parametrize("is_bulk", [False, True])
async def test_write_of_a_just_cancelled_task_is_settled(server, held_request, is_bulk, later):
    async with AsyncClient(server.url, server.token) as client:
        task = asyncio.create_task(
            client.register_many([[1, 2, 3]], ["s"]) if is_bulk else client.register([1, 2, 3], "s")
        )
        assert await asyncio.to_thread(held_request.wait, 60)
        task.cancel()
        await (client.register([1, 2, 3], "s") if later == "register" else client.settle_writes())
        assert len(server.coordinator.cancelled) == 1


def test_settle_writes_covers_a_running_call(server):
    with Client(server.url, server.token) as client:
        running = procedures.delete_descriptor(client._session, DESCRIPTOR_ID, None)
        next(running)
        client.settle_writes()
    assert [key for _, key in server.coordinator.cancelled] == [DESCRIPTOR_ID]
