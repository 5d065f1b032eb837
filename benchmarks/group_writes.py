"""The CPU time of single writes and of a re-harvest in one group, by role.

Usage: python benchmarks/group_writes.py [--peers 20] [--seconds 20] [--rows 50000] [STAGE ...]

A stage is WRITES,BATCHES,QUERIES: requests a second, with Poisson arrivals. A batch changes 15
realistic sources as `topicring bench` does: it edits, moves and withdraws them. The defaults are
one group's share of the writes at 1,000 peers. All writes enter at one learner, and queries at
every member. The script also runs with release 0.5.0.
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
from topicring.bench.workload import generate_vectors, get_bounds, get_metric

DEFAULT_STAGES = ["0,0,120", "10,0,120", "0,6.7,120", "10,6.7,120"]
BATCH_ROW_COUNT = 15
SOURCE_COUNT = 10_000
MIN_DELETED_ID_COUNT = 10  # A shorter request would be a small write, unlike that of a large ring.
PROFILE = "embedding"
HIT_COUNT = 2  # One range's share of a query's top 20 at 1,000 peers.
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
        self._vectors = generate_vectors(PROFILE, 100_000, seed=2)
        self._catalog = [None] * SOURCE_COUNT  # Each source's vector and id, if it is registered.
        self._outdated_ids = []
        self._row_indices = itertools.count(10**10)

    async def send_requests(self, kind, rate, duration):
        rng, end_time = random.Random(kind), time.monotonic() + duration
        send_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            while rate and (send_time := send_time + rng.expovariate(rate)) < end_time:
                await asyncio.sleep(send_time - time.monotonic())
                tasks.create_task(self._start_operation(kind))

    async def change_sources(self, indices):
        rows = {}
        for index in indices:
            draw, (vector, old_id) = self._rng.random(), self._catalog[index] or (None, None)
            if old_id and draw < 0.3:
                vector, self._catalog[index] = None, None
                self._outdated_ids.append(old_id)
            if not old_id or draw >= 0.1:
                rows[index] = self._generate_row(index, "realistic", vector)
        body = {"descriptors": list(rows.values())}
        if reply := await self._send_request("batch", "/v1/descriptors/batch", body):
            for (index, row), result in zip(rows.items(), reply["results"], strict=True):
                self._catalog[index] = row["vector"], result["id"]
        if len(self._outdated_ids) >= MIN_DELETED_ID_COUNT:
            body, self._outdated_ids = {"ids": self._outdated_ids}, []
            await self._send_request("deletion", "/v1/descriptors/delete", body)

    def _start_operation(self, kind):
        if kind == "batch":
            return self.change_sources(self._rng.sample(range(SOURCE_COUNT), BATCH_ROW_COUNT))
        if kind == "write":
            row = self._generate_row(next(self._row_indices), "tiny")
            return self._send_request(kind, "/v1/descriptors", row)
        body = {"vector": self._rng.choice(self._vectors).tolist(), "k": HIT_COUNT}
        return self._send_request(kind, "/v1/query", body)

    async def _send_request(self, kind, path, body):
        """Return the decoded reply to a batch, unless it has failed."""
        server, headers = self._rng.choice(self._client.servers), ""
        if kind != "query":
            server = self._entry_server
            headers = format_write_headers(self._token, generate_idempotency_key(self._rng))
        request = server.format_request("POST", path, msgspec.json.encode(body), headers)
        start_time = time.monotonic()
        status, response = await self._client.fetch_response(server, request, REQUEST_TIMEOUT)
        self.latencies[kind].append(time.monotonic() - start_time)
        if status != 200:
            self.failure_counts[kind, status, bytes(response[:120])] += 1
        return msgspec.json.decode(response) if status == 200 and kind == "batch" else None

    def _generate_row(self, index, row_size, vector=None):
        source = format_loaded_source(index, row_size)
        return {
            "vector": vector or self._rng.choice(self._vectors).tolist(),
            "source": source,
            "metadata": derive_metadata(f"{source}{self._rng.random()}", row_size),
        }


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
        if any(float(stage.split(",")[1]) for stage in stages):
            await generator.change_sources(range(SOURCE_COUNT))
        await asyncio.sleep(LINK_SECONDS)
        for stage in stages:
            await measure_stage(generator, roles, stage, duration)
            for failure, count in generator.failure_counts.most_common(5):
                print(f"  {count} requests failed: {failure}")
            generator.failure_counts.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20, help="at least 6")
    parser.add_argument("--seconds", type=float, default=20, help="of each stage")
    parser.add_argument("--rows", type=int, default=50_000, help="tiny ones, loaded first")
    parser.add_argument("stages", nargs="*", default=DEFAULT_STAGES)
    options = parser.parse_args()
    space = {"metric": get_metric(PROFILE), "bounds": get_bounds(PROFILE)}
    with LocalCluster(options.peers, group_size=options.peers, **space) as cluster:
        with Client(cluster.urls, cluster.token) as client:
            vectors = generate_vectors(PROFILE, options.rows, seed=1)
            client.register_many(vectors, [f"loaded/{index}" for index in range(len(vectors))])
        uvloop.run(measure_stages(cluster, options.stages, options.seconds))


if __name__ == "__main__":
    main()
