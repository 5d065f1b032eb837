"""The order of one client's writes, and the outcomes that it reports, over real sockets."""

import asyncio
import json
import multiprocessing
import socket
import warnings

import numpy as np
import pytest

import topicring
from tests.support.client.scripted_replies import ScriptedShell, create_batch_response, create_error
from tests.support.fake_peer import create_intervals
from tests.support.sockets import build_address_infos, drop_connections
from topicring import AsyncClient, Client
from topicring.client import async_transport
from topicring.client.effects import HttpResponse
from topicring.client.ordering import BatchIdentity
from topicring.client.sync_transport import SyncTransport
from topicring.model.api import RegisterRequest
from topicring.server.http.server import HttpServer


@pytest.mark.parametrize("later_vector", [[1, 2, 3], [1, 2, 3 + 1e-12]])
def test_later_row_wins_across_batches(client, server, monkeypatch, later_vector):
    register = server.coordinator.register

    async def delay_first_batch(batch, *arguments):
        await asyncio.sleep(0.2 if b"earlier" in batch.payloads else 0)
        return await register(batch, *arguments)

    monkeypatch.setattr(server.coordinator, "register", delay_first_batch)
    metadata = [{"title": "earlier"}, None, {"title": "later"}]
    ids = client.register_many(
        [[1, 2, 3], [4, 5, 6], later_vector], ["s"] * 3, metadata, batch_size=1
    )
    assert client.get(ids[0]).metadata == {"title": "later"}


@pytest.mark.parametrize(
    ("vector", "source", "expected"),
    [
        ([2.0, 4.0], "s", True),
        ([0.0, 0.0], "s", True),
        ([2.0, 1.0], "s", False),
        ([1.0, 2.0], "t", False),
    ],
)
def test_only_batches_that_may_share_a_descriptor_wait(vector, source, expected):
    earlier = BatchIdentity([RegisterRequest([1.0, 2.0], "s")])
    assert (
        earlier.may_share_descriptor(BatchIdentity([RegisterRequest(vector, source)])) == expected
    )


def test_batch_that_a_proxy_refuses_is_cancelled_and_split_in_order(server, monkeypatch):
    send_request, batches = SyncTransport.send_request, []

    def limit_batch_size(self, request):
        if request.target.startswith("/v1/descriptors/batch"):
            batches.append(
                "".join(row["source"] for row in json.loads(request.body)["descriptors"])
            )
        if request.body.count(b"source") > 2:
            return HttpResponse(413, b"<html>Request Entity Too Large</html>")
        return send_request(self, request)

    monkeypatch.setattr(SyncTransport, "send_request", limit_batch_size)
    with Client(server.url, server.token) as client:
        ids = client.register_many(np.ones((8, 3)), list("01234567"), batch_size=4, concurrency=1)
    assert batches == ["0123", "01", "23", "45", "67"]
    assert {key for _, key in server.coordinator.cancelled} == set(ids[:4])


def test_batch_that_a_peer_refuses_is_split_in_order():
    refusal = create_error(topicring.TooLargeError)
    shell = ScriptedShell(refusal, create_batch_response(None, None))
    assert len(shell.register_rows(8, batch_size=4)) == 8
    bodies = [request.body for request in shell.requests]
    assert [body.count(b"source") for body in bodies] == [4, 2, 2, 2, 2]
    assert [b'"%d"' % (2 * index) in body for index, body in enumerate(bodies[1:])] == [True] * 4
    with pytest.raises(topicring.BulkWriteError) as raised:
        ScriptedShell(refusal).register_rows(4)
    assert isinstance(raised.value.refused[0], topicring.TooLargeError)
    assert (len(raised.value.refused), raised.value.unknown) == (4, {})


def lose_outcome(server, write):
    """Return the request id of `write`, which ends with an unknown outcome."""
    errors = topicring.OutcomeUnknownError("lost"), topicring.RequestExpiredError("final")
    server.coordinator.row_errors = list(errors)
    with pytest.raises((topicring.OutcomeUnknownError, topicring.BulkWriteError)):
        write()
    return server.coordinator.request_ids[-1]


WRITES = {
    "register": lambda client, _: client.register([1, 2, 3], "s"),
    "register_many": lambda client, _: client.register_many([[1, 2, 3]], ["s"]),
    "delete": lambda client, descriptor_id: client.delete(descriptor_id.upper()),
    "delete_many": lambda client, descriptor_id: client.delete_many([descriptor_id]),
}


@pytest.mark.parametrize("earlier", WRITES)
def test_later_write_cancels_an_unknown_one_to_the_same_descriptor(client, server, earlier):
    descriptor_id = client.register([1, 2, 3], "s")
    for write_later in WRITES.values():
        request_id = lose_outcome(server, lambda: WRITES[earlier](client, descriptor_id))
        client.delete(client.register([3, 2, 1], "s"))
        assert server.coordinator.cancelled == []
        for _ in range(2):
            write_later(client, descriptor_id)
        assert server.coordinator.cancelled.pop() == (request_id, descriptor_id)


def test_later_write_is_refused_until_the_unknown_one_is_cancelled(client, server):
    descriptor_id = client.register([1, 2, 3], "s")
    request_id = lose_outcome(server, lambda: client.register([1, 2, 3], "s"))
    server.coordinator.row_errors = [topicring.OutcomeUnknownError("lost")] * 100
    with pytest.raises(topicring.UnavailableError, match="nothing was written"):
        client.delete(descriptor_id, timeout=0.3)
    assert server.coordinator.request_ids[-1] == request_id
    with pytest.raises(topicring.OutcomeUnknownError, match="may still take effect"):
        client.settle_writes(timeout=0.3)
    server.coordinator.row_errors, server.coordinator.cancelled = [], []
    for _ in range(2):
        client.settle_writes()
    assert server.coordinator.cancelled == [(request_id, descriptor_id)]


async def test_cancelled_call_is_settled_and_its_invalid_row_blocks_nothing(server, monkeypatch):
    async with AsyncClient(server.url, server.token) as client:
        with monkeypatch.context() as patch:
            patch.setattr(HttpServer, "_run_call", lambda *_: asyncio.sleep(5))
            writes = client.register([1], "s"), client.register_many([[1, 2, 3]], ["s"])
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(asyncio.gather(*writes, return_exceptions=True), 0.2)
        descriptor_id = await client.register([1, 2, 3], "s")
    assert [cancelled_id for _, cancelled_id in server.coordinator.cancelled] == [descriptor_id]


async def test_write_that_got_no_connection_has_a_known_outcome(monkeypatch):
    monkeypatch.setattr(async_transport, "MAX_CONNECTIONS_PER_PEER", 5)
    writers = []
    async with await asyncio.start_server(
        lambda _, writer: writers.append(writer), "127.0.0.1", 0
    ) as silent:
        url = f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}"
        async with AsyncClient(url, "token", timeout=0.5) as client:
            writes = [client.register([1, 2, 3], f"s{row}") for row in range(50)]
            errors = list(map(type, await asyncio.gather(*writes, return_exceptions=True)))
        await asyncio.sleep(0.05)
        for writer in writers:
            writer.close()
    assert set(errors) == {topicring.OutcomeUnknownError, topicring.UnavailableError}
    assert errors.count(topicring.OutcomeUnknownError) <= len(writers)


@pytest.mark.parametrize(("action", "expected_count"), [("default", 5), ("ignore", 0)])
def test_every_partial_answer_warns(client, server, action, expected_count):
    server.coordinator.missing = create_intervals(2)[:1]
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter(action, topicring.PartialResultWarning)
        for _ in range(5):
            client.query(np.zeros(3))
    assert [record.category for record in records].count(
        topicring.PartialResultWarning
    ) == expected_count


def test_name_whose_first_address_drops_packets(client_type, server, monkeypatch):
    addresses = build_address_infos(["127.0.0.2", "127.0.0.1"], server.port)
    with drop_connections("127.0.0.2", server.port):
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(addresses))
        with client_type(f"http://peer.test:{server.port}") as client:
            assert client.get_status().name == "peer-0"


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_child_forked_during_a_request_can_use_the_client(server):
    with Client(server.url) as client:
        client.get_status()
        child = multiprocessing.get_context("fork").Process(target=client.get_status, daemon=True)
        with client._transport._pool.lock:  # As if another thread were taking a connection.
            child.start()
        child.join(30)
        assert child.exitcode == 0
        assert client.get_status().name == "peer-0"
