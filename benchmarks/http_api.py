"""CPU cost and event loop stalls of the HTTP layer, in front of a coordinator that does no work.

Run from the repository root: python -m benchmarks.http_api
"""

import asyncio
import collections
import gc
import json
import multiprocessing
import socket
import time
from types import SimpleNamespace

import numpy as np
import uvloop

from tests.support.fake_peer import FakePeer
from topicring import Client
from topicring.coordinator.search import QueryAnswer
from topicring.model.descriptor import encode_payload
from topicring.model.manifest import Manifest
from topicring.protocol.replica_messages import RowOutcome
from topicring.server.http.server import HttpServer
from topicring.trust.tokens import Claims

QUERY_COUNT = 16_000
CONNECTION_COUNT = 8
REPEAT_COUNT = 5

RNG = np.random.default_rng(0)
VECTORS = RNG.random((10_000, 16), np.float32)
SOURCES = [f"https://data.example/{row}" for row in range(len(VECTORS))]
HITS = [(RNG.random(), RNG.bytes(48), encode_payload("alice", source)) for source in SOURCES[:20]]
FANOUT = SimpleNamespace(attempts=[])


def answer_query(query, timeout, ticket, callback):
    callback(QueryAnswer(HITS, [], 6, 2, []))
    return FANOUT


async def accept_batch(batch, *_):
    return [RowOutcome.APPLIED] * len(batch)


async def start_server():
    peer = FakePeer(Manifest(exchange_id="benchmark"))
    peer.coordinator.start_query, peer.coordinator.register = answer_query, accept_batch
    verifier = SimpleNamespace(verify_token=lambda *_: Claims("alice", "token", 0))
    server = HttpServer(peer, verifier, "127.0.0.1:0", None, False)
    await server.start()
    return server.port


def send_queries(port):
    body = json.dumps({"vector": VECTORS[0].tolist(), "k": 20})
    request = f"POST /v1/query HTTP/1.1\r\nHost: test\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    connections = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTION_COUNT)]
    for _ in range(QUERY_COUNT // CONNECTION_COUNT):
        for connection in connections:
            connection.sendall(request.encode())
        for connection in connections:
            if not connection.recv(1 << 16).startswith(b"HTTP/1.1 200"):
                raise RuntimeError("a query failed")


def send_batches(port):
    with Client(f"http://127.0.0.1:{port}", "token") as client:
        client.register_many(np.tile(VECTORS, (4, 1)), SOURCES * 4, batch_size=len(VECTORS))


async def measure_cpu(function, port):
    """Return the event loop's CPU seconds while another process runs `function(port)`."""
    process = multiprocessing.get_context("fork").Process(target=function, args=(port,))
    process.start()
    start_time = time.thread_time()
    await asyncio.to_thread(process.join)
    if process.exitcode:
        raise RuntimeError(f"{function.__name__} exited with {process.exitcode}")
    return time.thread_time() - start_time


async def record_iterations(durations):
    while True:
        start_time = time.thread_time()
        await asyncio.sleep(0)
        durations.append(time.thread_time() - start_time)


async def run_benchmark():
    port = await start_server()
    gc.freeze()  # As a peer does once it has loaded its modules.
    figures = collections.defaultdict(list)
    for _ in range(REPEAT_COUNT):
        seconds = await measure_cpu(send_queries, port)
        figures["query (us)"].append(1e6 * seconds / QUERY_COUNT)
        seconds = await measure_cpu(send_batches, port)
        figures["batch of 10,000 (ms)"].append(1e3 * seconds / 4)
        durations = []
        recorder = asyncio.create_task(record_iterations(durations))
        await measure_cpu(send_batches, port)
        recorder.cancel()
        figures["longest loop iteration, 4 batches at once (ms)"].append(1e3 * max(durations))
    for name, values in figures.items():
        print(f"{name}: {np.median(values):.1f} ({min(values):.1f} to {max(values):.1f})")


if __name__ == "__main__":
    uvloop.run(run_benchmark())
