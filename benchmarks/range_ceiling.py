"""Saturate one range with one publisher's tiny rows, and print the rate of every 10 seconds.

It also runs under release 0.5.0. At the end, the range must hold every acknowledged row.
"""

import argparse
import asyncio
import itertools
import random
import time
from collections import Counter

import msgspec
import psutil
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.api import format_write_headers, generate_idempotency_key, get_failure_cause
from topicring.bench.http_client import HttpClient
from topicring.bench.workload import generate_vectors

VECTOR_COUNT = 500_000
WINDOW_DURATION = 10


def encode_templates(batch_size):
    """Return request bodies, in whose sources `#` stands for the number of a request."""
    rows = [
        {"vector": vector, "source": f"https://data.example.org/datasets/catalog/#/{index:06}"}
        for index, vector in enumerate(generate_vectors("topics", VECTOR_COUNT, seed=1).tolist())
    ]
    batches = (rows[start : start + batch_size] for start in range(0, len(rows), batch_size))
    bodies = rows if batch_size == 1 else ({"descriptors": batch} for batch in batches)
    return list(map(msgspec.json.encode, bodies))


async def send_writes(cluster, options):
    """Return the outcomes of the requests by window, and the numbers of the acknowledged ones."""
    templates, rng = encode_templates(options.batch_size), random.Random(0)
    path = "/v1/descriptors" + "/batch" * (options.batch_size > 1)
    numbers = itertools.cycle(range(options.max_rows // options.batch_size))
    outcomes, saved_numbers, start_time = Counter(), set(), time.monotonic()

    async def send_requests(client, server):
        while time.monotonic() < start_time + options.duration:
            number = next(numbers)
            body = templates[number % len(templates)].replace(b"#", b"%08d" % number)
            headers = format_write_headers(cluster.token, generate_idempotency_key(rng))
            request = server.format_request("POST", path, body, headers)
            status, reply = await client.fetch_response(server, request, 20)
            failure = "" if status == 200 else get_failure_cause(status, reply)
            outcomes[int(time.monotonic() - start_time) // WINDOW_DURATION, failure] += 1
            if failure:
                await asyncio.sleep(0.2)
            else:
                saved_numbers.add(number)

    async with HttpClient(cluster.urls) as client:
        servers = itertools.cycle(client.servers)
        concurrency = 128 if options.batch_size == 1 else 6
        await asyncio.gather(*(send_requests(client, next(servers)) for _ in range(concurrency)))
    return outcomes, saved_numbers


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batch_size", type=int)
    parser.add_argument("--duration", type=int, default=300)
    parser.add_argument("--max-rows", type=int, default=10**8, help="Then replace earlier rows.")
    options = parser.parse_args()
    with LocalCluster(5, bounds=(0, 1)) as cluster, Client(cluster.urls) as client:
        outcomes, saved_numbers = uvloop.run(send_writes(cluster, options))
        processes = [psutil.Process(peer.pid) for peer in cluster.peers]
        cpu_time = sum(sum(process.cpu_times()[:2]) for process in processes)
        memory_bytes = max(process.memory_info().rss for process in processes)
        stored_count = sum(client.count_descriptors(timeout=60).values())
    if stored_count < (saved_count := len(saved_numbers) * options.batch_size):
        raise SystemExit(f"{saved_count} rows were acknowledged, but {stored_count} are stored")
    windows = range(options.duration // WINDOW_DURATION)
    rates = [outcomes[window, ""] * options.batch_size // WINDOW_DURATION for window in windows]
    failures = Counter()
    for (_, failure), count in outcomes.items():
        failures[failure] += count * bool(failure)
    print(f"rows/s: mean {sum(rates) // len(rates)}, least {min(rates)}; by window {rates}")
    print(
        f"failed requests {dict(+failures)}; {stored_count} rows; {memory_bytes >> 20} MiB a peer; "
        f"{1e6 * cpu_time / (sum(rates) * WINDOW_DURATION):.0f} us of CPU a row"
    )


if __name__ == "__main__":
    main()
