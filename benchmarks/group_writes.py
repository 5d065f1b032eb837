"""The CPU time of single writes and of a re-harvest in one group, by role.

Usage: python benchmarks/group_writes.py [--peers 20] [--seconds 20] [STAGE ...]

A stage is WRITES,BATCHES,QUERIES: requests a second, with Poisson arrivals. A batch has 15
realistic rows. The defaults are one group's share of the writes at 1,000 peers. All writes enter at
one learner, and queries at every member. The script also runs with release 0.5.0.
"""

import argparse
import asyncio
import collections
import itertools
import json
import random
import time
import urllib.request

import msgspec
import numpy as np
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.api import format_write_headers, generate_idempotency_key
from topicring.bench.http_client import HttpClient
from topicring.bench.rows import derive_metadata, format_loaded_source
from topicring.bench.workload import generate_vectors

DEFAULT_STAGES = ["0,0,120", "10,0,120", "0,6.7,120", "10,6.7,120"]
BATCH_ROW_COUNT = 15
LOADED_ROW_COUNT = 50_000
LINK_SECONDS = 8  # Links open gradually after the start.
WARMUP_SECONDS = 5
REQUEST_TIMEOUT = 20


def group_peers_by_role(cluster):
    with urllib.request.urlopen(f"{cluster.urls[0]}/v1/ring") as response:
        [entry] = json.load(response)["ranges"]
    *learners, entry_name = entry["learners"]
    voters = [name for name in entry["voters"] if name != entry["leader"]]
    names = {"leader": [entry["leader"]], "voter": voters, "learner": learners}
    names["entry"] = [entry_name]
    return {role: list(map(cluster.get_peer, members)) for role, members in names.items()}


def read_cpu_seconds(peers):
    """The id is what clock_getcpuclockid(3) returns."""
    return sum(time.clock_gettime((~peer.pid << 3) | 2) for peer in peers)


class LoadGenerator:
    def __init__(self, cluster, client, entry_peer):
        self.latencies = collections.defaultdict(list)
        self.failure_counts = collections.Counter()
        self._token = cluster.token
        self._client = client
        self._entry_server = client.servers[cluster.urls.index(entry_peer.url)]
        self._rng = random.Random()
        self._vectors = generate_vectors("topics", 100_000, seed=2)
        self._row_indices = itertools.count(10**10)

    async def send_requests(self, kind, rate, duration):
        rng, end_time = random.Random(kind), time.monotonic() + duration
        send_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while rate and (send_time := send_time + rng.expovariate(rate)) < end_time:
                await asyncio.sleep(send_time - time.monotonic())
                tasks.create_task(self._send_request(kind))

    async def _send_request(self, kind):
        server = self._entry_server
        headers = format_write_headers(self._token, generate_idempotency_key(self._rng))
        if kind == "write":
            path, body = "/v1/descriptors", self._generate_row("tiny")
        elif kind == "batch":
            rows = [self._generate_row("realistic") for _ in range(BATCH_ROW_COUNT)]
            path, body = "/v1/descriptors/batch", {"descriptors": rows}
        else:
            server, headers = self._rng.choice(self._client.servers), ""
            path, body = "/v1/query", {"vector": self._rng.choice(self._vectors).tolist(), "k": 20}
        request = server.format_request("POST", path, msgspec.json.encode(body), headers)
        start_time = time.monotonic()
        status, response = await self._client.fetch_response(server, request, REQUEST_TIMEOUT)
        self.latencies[kind].append(time.monotonic() - start_time)
        if status != 200:
            self.failure_counts[kind, status, bytes(response[:120])] += 1

    def _generate_row(self, row_size):
        source = format_loaded_source(next(self._row_indices), row_size)
        vector = self._rng.choice(self._vectors).tolist()
        return {"vector": vector, "source": source, "metadata": derive_metadata(source, row_size)}


async def measure_stage(generator, roles, stage, duration):
    rates = zip(("write", "batch", "query"), map(float, stage.split(",")), strict=True)
    total_duration = WARMUP_SECONDS + duration
    load = asyncio.gather(*(generator.send_requests(*item, total_duration) for item in rates))
    await asyncio.sleep(WARMUP_SECONDS)
    generator.latencies.clear()
    initial_seconds = {role: read_cpu_seconds(peers) for role, peers in roles.items()}
    await asyncio.sleep(duration)
    costs = {
        role: 1000 * (read_cpu_seconds(peers) - initial_seconds[role]) / duration
        for role, peers in roles.items()
    }
    await load
    parts = [f"{role} {cost / max(len(roles[role]), 1):.1f}" for role, cost in costs.items()]
    for kind, latencies in sorted(generator.latencies.items()):
        median, p99 = 1000 * np.quantile(latencies, [0.5, 0.99])
        parts.append(f"{kind} median {median:.0f} ms, p99 {p99:.0f} ms")
    print(f"{stage}: {sum(costs.values()):.0f} ms of CPU a second; {'; '.join(parts)}", flush=True)


async def measure_stages(cluster, stages, duration):
    roles = group_peers_by_role(cluster)
    async with HttpClient(cluster.urls) as client:
        generator = LoadGenerator(cluster, client, *roles["entry"])
        for stage in stages:
            await measure_stage(generator, roles, stage, duration)
            for failure, count in generator.failure_counts.most_common(5):
                print(f"  {count} requests failed: {failure}")
            generator.failure_counts.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20, help="at least 6")
    parser.add_argument("--seconds", type=float, default=20, help="of each stage")
    parser.add_argument("stages", nargs="*", default=DEFAULT_STAGES)
    options = parser.parse_args()
    with LocalCluster(options.peers, bounds=(0, 1), group_size=options.peers) as cluster:
        with Client(cluster.urls, cluster.token) as client:
            vectors = generate_vectors("topics", LOADED_ROW_COUNT, seed=1)
            client.register_many(vectors, [f"loaded/{index}" for index in range(len(vectors))])
        time.sleep(LINK_SECONDS)
        uvloop.run(measure_stages(cluster, options.stages, options.seconds))


if __name__ == "__main__":
    main()
