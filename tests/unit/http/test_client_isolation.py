"""One client's large requests neither starve another client nor outlast their timeout.

The handlers are called without a socket, so that the order of their steps is deterministic.
"""

import asyncio
import contextlib
import json
import threading
from types import SimpleNamespace
from unittest import mock

import numpy as np

from tests.support.fake_coordinator import get_elapsed_time, run_in_virtual_time
from tests.support.fake_peer import FakeCoordinator
from tests.support.simulation.runtime import SimulatedRuntime
from topicring.coordinator.admission import estimate_write
from topicring.coordinator.search import QueryAnswer
from topicring.model.encoder import EncoderSpec
from topicring.model.errors import OverloadedError
from topicring.model.manifest import Manifest
from topicring.runtime.environment import SystemRuntime
from topicring.server.http.queries import SLICE_QUERY_COUNT, QueryHandlers
from topicring.server.http.routing import RoutedRequest
from topicring.server.http.writes import WriteHandlers

MANIFEST = Manifest(exchange_id="test", dimensions=3, encoder=EncoderSpec("model", {}))


class Handlers:
    def __init__(self, runtime, verifier):
        self.coordinator = FakeCoordinator(runtime, MANIFEST.dimensions)
        self._runtime, self._verifier = runtime, verifier
        operations = [
            *QueryHandlers(MANIFEST, self.coordinator, mock.Mock(), None).list_operations(),
            *WriteHandlers(MANIFEST, self.coordinator, verifier, mock.Mock()).list_operations(),
        ]
        self._operations = {(item.method, item.path): item for item in operations}

    async def post_request(self, client, path, body, timeout=60.0):
        operation, now = self._operations["POST", path], self._runtime.get_time()
        call = RoutedRequest(operation, None, SimpleNamespace(headers={}), self._runtime, now)
        call.body, call.client = json.dumps(body).encode(), client
        call.timeout, call.full_timeout, call.deadline = timeout, timeout, now + timeout
        call.claims = SimpleNamespace(
            publisher=client, token_id=client, is_administrator=False, quota=0, write_rate=0
        )
        demand = estimate_write(0, is_batch=True)  # A read would make the others pause.
        call.ticket = self.coordinator.admission.admit_request(client, demand, now)
        try:
            return await operation.handler(call)
        finally:
            self.coordinator.admission.release_request(call.ticket)


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


def test_text_query_takes_turns_with_another_clients_batch(verifier, monkeypatch):
    embedded_texts, may_embed = [], threading.Event()

    def embed_text(text):
        may_embed.wait(60)
        embedded_texts.append(text)
        return np.ones(MANIFEST.dimensions)

    async def send_queries():
        post_request = Handlers(SystemRuntime(), verifier).post_request
        await post_request("bob", "/v1/query", {"text": "loads the encoder"})
        may_embed.clear()
        batch = {"queries": [{"text": f"text {index}"} for index in range(SLICE_QUERY_COUNT)]}
        requests = ("alice", "/v1/query/batch", batch), ("bob", "/v1/query", {"text": "single"})
        tasks = []
        for request in requests:
            tasks.append(asyncio.create_task(post_request(*request)))
            await run_iterations(100)
        may_embed.set()
        assert [response.status for response in await asyncio.gather(*tasks)] == [200, 200]

    encoder = SimpleNamespace(embed_text=embed_text)
    monkeypatch.setattr("topicring.server.text_embedding.load_encoder", lambda _: encoder)
    may_embed.set()
    asyncio.run(send_queries())
    assert embedded_texts.index("single") <= 4


@run_in_virtual_time
async def test_count_of_facets_ends_at_the_timeout(verifier):
    handlers = Handlers(SimulatedRuntime(asyncio.get_running_loop()), verifier)
    hits = [(0.0, b"", b'"source %d"' % index) for index in range(10_000)]
    handlers.coordinator.query = mock.AsyncMock(return_value=QueryAnswer(hits, [], 1, 1, [], False))
    # Each slice of the count waits this long for the other requests of a busy peer.
    handlers.coordinator.admission.yield_to_queries = lambda: asyncio.sleep(0.25)
    body = {"vector": [0, 0, 0], "k": len(hits), "facets": ["source"]}
    with contextlib.suppress(OverloadedError):
        await handlers.post_request("alice", "/v1/facets", body, timeout=3.0)
    assert get_elapsed_time() <= 3.5


def build_batch_body(row_count):
    return {"descriptors": [{"vector": [0, 0, 0], "source": f"s{row}"} for row in range(row_count)]}


async def count_batch_iterations(verifier, small_batch_count):
    """Return the loop iterations of a large batch, beside another publisher's open small ones."""
    handlers = Handlers(SimulatedRuntime(asyncio.get_running_loop()), verifier)
    path, iteration_count = "/v1/descriptors/ids", 0
    large_batch = asyncio.create_task(handlers.post_request("bob", path, build_batch_body(1000)))

    async def send_small_batches():
        while not large_batch.done():
            await handlers.post_request("alice", path, build_batch_body(1))
            await asyncio.sleep(0)

    senders = [asyncio.create_task(send_small_batches()) for _ in range(small_batch_count)]
    while not large_batch.done():
        iteration_count += 1
        await asyncio.sleep(0)
    assert (await large_batch).status == 200
    await asyncio.gather(*senders)
    return iteration_count


@run_in_virtual_time
async def test_batch_takes_turns_with_another_publishers_small_batches(verifier):
    few, many = [await count_batch_iterations(verifier, count) for count in (1, 100)]
    assert many <= 3 * few
