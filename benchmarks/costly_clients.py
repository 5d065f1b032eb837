"""A light client's latency beside one client with costly requests, on a local ring.

    python benchmarks/costly_clients.py short|long|wide [--model DIRECTORY] [--loads NAME,...]

`short` has 16 dimensions and realistic rows, `long` has rows of 8 KB, and `wide` 384 dimensions.
Each stage has one kind of costly request, and the last ones a random mix. Both clients are the
shipped ones, with their retries; each has its own process and its own address.
The peers log each stall of their event loops, whose longest CPU time is shown. A stall can also
be a wait for a core, so give the ring as many cores as it has peers.
"""

import asyncio
import collections
import json
import multiprocessing
import os
import random
import socket
import time
import warnings
from pathlib import Path
from unittest import mock

import click
import numpy as np
import psutil

from topicring import AsyncClient, Client, LocalCluster, TopicringError
from topicring.bench.rows import derive_metadata, format_loaded_source
from topicring.model.encoder import format_topic_space
from topicring.server.stalls import STALL_MESSAGE, THRESHOLD_VARIABLE

ROW_COUNTS = {"short": 150_000, "long": 12_000, "wide": 80_000}
LIGHT_INTERVAL = 0.02
MIX_COUNT = 3


def generate_vectors(dimensions, count):
    """Return clusters whose variance falls by axis, like that of sentence embeddings."""
    scales, rng = 1 / (1 + np.arange(dimensions) / 10), np.random.default_rng()
    centers = np.random.default_rng(0).normal(size=(200, dimensions))
    noise = 0.6 * rng.normal(size=(count, dimensions))
    return ((centers[rng.integers(0, len(centers), count)] + noise) * scales).round(4)


def generate_metadata(source, profile):
    metadata = derive_metadata(source, "realistic")
    metadata["bbox"] = [round(90 * random.random(), 5) for _ in range(4)]
    if profile == "long":
        metadata["description"] = ("\u00e9t\u00e9 " + metadata["description"]) * 20
        metadata["description"] = metadata["description"][:8000]
    return metadata


def list_costly_requests(client, dimensions, has_encoder):
    """Return by name a concurrency, and a function that sends one request with a timeout."""

    def draw_vectors(count=1):
        return generate_vectors(dimensions, count)

    def send_query(scale=1, **options):
        return lambda timeout: client.query(scale * draw_vectors()[0], timeout=timeout, **options)

    def send_batch(count, scale=1, **options):
        return lambda timeout: client.query_many(
            scale * draw_vectors(count), timeout=timeout, **options
        )

    def count_facets(facets, **options):
        return lambda timeout: client.count_facets(
            draw_vectors()[0], facets=facets, timeout=timeout, **options
        )

    def send_texts(timeout):
        texts = [derive_metadata(str(row), "realistic")["description"] for row in range(300)]
        return client.query_many(texts=texts, timeout=timeout)

    # No index serves the first alternative, so every row is tested with all the others.
    alternatives = [{"metadata/bbox/0": {"exists": False}}]
    alternatives += [{"metadata.description": {"words": f"w{index}"}} for index in range(50)]
    requests = {
        "far": (64, send_query(1e12)),
        "large_k": (64, send_query(k=1000)),
        "large_k_fields": (64, send_query(k=1000, fields=["year"])),
        "deep_page": (32, send_query(after={"id": "0" * 96, "distance": 1e3})),
        "alternatives": (32, send_query(k=150, filter={"any_of": alternatives})),
        "distinct": (32, send_query(k=1000, distinct="source")),
        "batch": (4, send_batch(1000, k=10)),
        "small_batches": (64, send_batch(32)),
        "far_batch": (4, send_batch(100, 1e12)),
        "filtered_batch": (4, send_batch(500, filter={"metadata.size_bytes": {"lt": 1 << 20}})),
        "facets": (16, count_facets(["source", "metadata.bbox"], k=10_000)),
        "all_facets": (4, count_facets(["source", "metadata.bbox"], max_distance=1e3)),
    }
    return requests | ({"texts": (2, send_texts)} if has_encoder else {})


async def send_costly_requests(url, dimensions, has_encoder, name, duration):
    warnings.simplefilter("ignore")
    outcomes, end_time = collections.Counter(), time.monotonic() + duration

    async def send_in_turn(functions):
        while time.monotonic() < end_time:
            try:
                result = await random.choice(functions)(random.choice([None, 20.0]))
                answers = result if isinstance(result, list) else [result]
                outcomes["partial" if any(answer.partial for answer in answers) else "ok"] += 1
            except TopicringError as error:
                outcomes[error.code] += 1

    async with AsyncClient(url) as client:
        requests = list_costly_requests(client, dimensions, has_encoder)
        names = random.sample(list(requests), 4) if name == "mix" else [name]
        concurrency = max(requests[name][0] for name in names)
        functions = [requests[name][1] for name in names]
        await asyncio.gather(*(send_in_turn(functions) for _ in range(concurrency)))
    return "+".join(names), dict(outcomes)


def run_costly_client(*arguments):
    return asyncio.run(send_costly_requests(*arguments))


class LightSocket(socket.socket):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.bind(("127.0.0.9", 0))


@mock.patch("socket.socket", LightSocket)
def measure_light_client(urls, dimensions, has_encoder, duration):
    """Return the latencies of each kind of cheap request. A failure counts as infinite."""
    vectors, latencies = generate_vectors(dimensions, 100).tolist(), collections.defaultdict(list)
    kinds = {"plain": {}, "filter": {"filter": {"metadata.year": {"gte": 2005}}}}
    kinds |= {"text": {"text": "sea ice in winter"}} if has_encoder else {}
    clients, end_time = [Client(url) for url in urls], time.monotonic() + duration
    while (start_time := time.monotonic()) < end_time:
        kind, options = random.choice(list(kinds.items()))
        try:
            vector = None if kind == "text" else random.choice(vectors)
            random.choice(clients).query(vector, allow_partial=False, **options)
            latencies[kind].append(time.monotonic() - start_time)
        except TopicringError:
            latencies[kind].append(np.inf)
        time.sleep(LIGHT_INTERVAL)
    for client in clients:
        client.close()
    return latencies


def read_stalls(cluster):
    lines = [line for peer in cluster.peers for line in Path(peer.log_file).read_text().split("\n")]
    records = [json.loads(line) for line in lines if STALL_MESSAGE in line]
    return sorted(records, key=lambda record: record["time"])


def load_rows(cluster, profile, dimensions, has_encoder):
    sources = [format_loaded_source(row, "realistic") for row in range(ROW_COUNTS[profile])]
    metadata = (generate_metadata(source, profile) for source in sources)
    with Client(cluster.urls, cluster.token) as client:
        if has_encoder:
            client.topic_space = format_topic_space(client.get_exchange().encoder)
        client.register_many(generate_vectors(dimensions, len(sources)), sources, metadata)
    time.sleep(20)  # Merges follow a load.


def run_stage(cluster, pool, dimensions, has_encoder, name, duration):
    stall_count, arguments = len(read_stalls(cluster)), (dimensions, has_encoder)
    load = pool.apply_async(run_costly_client, (cluster.urls[0], *arguments, name, duration))
    latencies = measure_light_client(cluster.urls[:2], *arguments, duration)
    label, outcomes = load.get()
    processes = [psutil.Process(peer.pid) for peer in cluster.peers]
    time.sleep(1)
    cpu_time = sum(sum(process.cpu_times()[:2]) for process in processes)
    time.sleep(1)
    cpu_time = sum(sum(process.cpu_times()[:2]) for process in processes) - cpu_time
    print(f"{label}: {outcomes}, then {cpu_time:.1f} cores")
    for kind, values in sorted(latencies.items()):
        median, tail = 1000 * np.quantile(values, [0.5, 0.99], method="higher")
        print(f"    {len(values)} {kind}: p50 {median:.0f} ms, p99 {tail:.0f} ms")
    if stalls := read_stalls(cluster)[stall_count:]:
        stall = max(stalls, key=lambda record: record["cpu_ms"])
        duration_ms = max(record["duration_ms"] for record in stalls)
        print(f"    {len(stalls)} stalls of up to {duration_ms} ms, {stall['cpu_ms']} ms of CPU")
        print(f"        {stall['stacks'].get('MainThread')}", flush=True)


@click.command(help=__doc__)
@click.argument("profile", type=click.Choice(list(ROW_COUNTS)))
@click.option("--model", help="Adds text queries to `wide`.")
@click.option("--loads", help="The names of the stages; all by default.")
@click.option("--peers", "peer_count", default=3)
@click.option("--duration", default=8.0)
def main(profile, model, loads, peer_count, duration):
    os.environ[THRESHOLD_VARIABLE] = "50"
    dimensions, has_encoder = 384 if profile == "wide" else 16, bool(model)
    options = {"encoder": model} if model else {"dimensions": dimensions}
    names = [*list_costly_requests(None, dimensions, has_encoder), *["mix"] * MIX_COUNT]
    with (
        multiprocessing.get_context("spawn").Pool(1) as pool,
        LocalCluster(peer_count, sample=generate_vectors(dimensions, 2000), **options) as cluster,
    ):
        load_rows(cluster, profile, dimensions, has_encoder)
        measure_light_client(cluster.urls[:2], dimensions, has_encoder, duration)
        for name in loads.split(",") if loads else names:
            run_stage(cluster, pool, dimensions, has_encoder, name, duration)


if __name__ == "__main__":
    main()
