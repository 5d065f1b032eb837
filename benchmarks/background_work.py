"""Top-20 latency beside background work, and the longest stall of any peer's event loop.

Usage: python -m benchmarks.background_work [--rows 1000000] [--peers 5] [--row-size realistic]

The peers form one group. Queries enter at all of them at a fixed rate, first alone, and then beside
an export, an import that changes rows, a bulk deletion, a joiner's copy and a split.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.http_client import HttpClient
from topicring.bench.rows import derive_metadata, format_loaded_source
from topicring.bench.workload import generate_vectors
from topicring.server.stalls import STALL_MESSAGE, THRESHOLD_VARIABLE

QUERY_RATE = 500
STALL_THRESHOLD_MS = 8
CHUNK_ROWS = 50_000
SETTLE_SECONDS = 5
IDLE_FUNCTIONS = ("_write_queue", "_run_jobs", "_worker")


async def send_queries(urls, connection):
    """Send (scheduled Unix time, latency, is a miss) for all queries, once asked to stop."""
    results, vectors = [], generate_vectors("topics", 100_000, seed=2)

    async def send_query(server, vector, scheduled_at):
        body = msgspec.json.encode({"vector": vector.tolist(), "k": 20})
        request = server.format_request("POST", "/v1/query", body)
        status, reply = await client.fetch_response(server, request, 3)
        is_miss = status != 200 or b'"partial":true' in reply
        results.append((scheduled_at, time.time() - scheduled_at, is_miss))

    async with HttpClient(urls) as client, asyncio.TaskGroup() as tasks:
        start_time, count = time.time(), 0
        while not connection.poll():
            while (scheduled_at := start_time + count / QUERY_RATE) <= time.time():
                server = client.servers[count % len(urls)]
                tasks.create_task(send_query(server, vectors[count % len(vectors)], scheduled_at))
                count += 1
            await asyncio.sleep(0.001)
    connection.send(results)


def run_query_process(urls, connection):
    uvloop.run(send_queries(urls, connection))


def register_rows(client, vectors, row_size, revision):
    ids = []
    for start in range(0, len(vectors), CHUNK_ROWS):
        chunk = vectors[start : start + CHUNK_ROWS]
        sources = [format_loaded_source(start + row, row_size) for row in range(len(chunk))]
        metadata = [derive_metadata(f"{source}{revision}", row_size) for source in sources]
        ids += client.register_many(chunk, sources, metadata)
    return ids


def list_phases(cluster, client, options):
    """Load the rows, and return each phase's name with the function that runs it."""
    vectors = generate_vectors("topics", options.rows, seed=1)
    ids = register_rows(client, vectors, options.row_size, 0)
    time.sleep(2 * SETTLE_SECONDS)

    def add_peers(count):
        cluster.add_peers(count)
        cluster.wait_until_ready()

    return {
        "alone": lambda: time.sleep(SETTLE_SECONDS),
        "export": lambda: sum(1 for _ in client.list_descriptors()),
        "import": lambda: register_rows(client, vectors[: len(ids) // 4], options.row_size, 1),
        "deletion": lambda: client.delete_many(ids[: len(ids) // 5]),
        "compaction": lambda: time.sleep(2 * SETTLE_SECONDS),
        "copy": lambda: add_peers(1),
        "split": lambda: add_peers(options.peers - 1),
    }


def read_stalls(cluster):
    for peer in cluster.peers:
        with Path(peer.log_file).open() as file:
            for record in (json.loads(line) for line in file if STALL_MESSAGE in line):
                end_time = np.datetime64(record["time"].removesuffix("+00:00"), "ms")
                yield end_time.astype(np.int64) / 1000, record


def print_phase(name, start_time, end_time, results, stalls, stack_count):
    selected = results[(start_time <= results[:, 0]) & (results[:, 0] < end_time)]
    p50, p99 = 1000 * np.quantile(selected[:, 1], [0.5, 0.99])
    records = [record for stall_time, record in stalls if start_time <= stall_time < end_time]
    longest = max((record["duration_ms"] for record in records), default=0)
    cpu = max((record["cpu_ms"] for record in records), default=0)
    print(
        f"| {name} | {end_time - start_time:.0f} | {p50:.1f} | {p99:.1f} "
        f"| {selected[:, 2].sum():.0f} | {len(records)} | {longest:.0f} | {cpu:.0f} |"
    )
    totals = Counter()
    for record in records:
        totals[record["stacks"].get("MainThread", "")] += record["cpu_ms"]
    for stack, total in totals.most_common(stack_count):
        print(f"    {total:.0f} ms of CPU: {stack}")
    for record in sorted(records, key=lambda record: -record["duration_ms"])[: stack_count // 2]:
        print(f"    {record['duration_ms']} ms, {record['cpu_ms']} of CPU")
        for thread_name, stack in record["stacks"].items():
            if not stack.partition(" < ")[0].endswith(IDLE_FUNCTIONS):
                print(f"        {thread_name}: {stack}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--peers", type=int, default=5)
    parser.add_argument("--row-size", choices=["tiny", "realistic"], default="realistic")
    parser.add_argument("--stacks", type=int, default=0, help="stacks to print for each phase")
    parser.add_argument("--skip", nargs="*", default=[], metavar="PHASE")
    options = parser.parse_args()
    os.environ[THRESHOLD_VARIABLE] = str(STALL_THRESHOLD_MS)
    context = multiprocessing.get_context("spawn")
    with (
        LocalCluster(options.peers, bounds=(0, 1), group_size=options.peers) as cluster,
        Client(cluster.urls[0], cluster.token) as client,
    ):
        phases = list_phases(cluster, client, options)
        connection, remote = context.Pipe()
        context.Process(target=run_query_process, args=(cluster.urls, remote), daemon=True).start()
        time.sleep(3)
        spans = {}
        for name, run_phase in phases.items():
            if name not in options.skip:
                start_time = time.time()
                run_phase()
                spans[name] = start_time, time.time()
        connection.send(None)
        results, stalls = np.array(connection.recv()), list(read_stalls(cluster))
    print("| Beside | s | p50, ms | p99, ms | Misses | Stalls | Longest, ms | Most CPU, ms |")
    for name, span in spans.items():
        print_phase(name, *span, results, stalls, options.stacks)


if __name__ == "__main__":
    main()
