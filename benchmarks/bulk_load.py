"""The CPU time, disk writes and memory of a bulk load into one group, by role.

The rows are in random order, and enter at every peer. CPU time and disk writes include the merges
after the load. The script also runs with release 0.5.0.
"""

import argparse
import asyncio
import itertools
import json
import random
import time
import urllib.request
from pathlib import Path

import msgspec
import psutil
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.api import format_write_headers, generate_idempotency_key
from topicring.bench.http_client import HttpClient
from topicring.bench.rows import derive_metadata, format_loaded_source
from topicring.bench.workload import generate_vectors

REQUEST_TIMEOUT = 30
IDLE_SECONDS = 3


def encode_bodies(options):
    vectors = generate_vectors(options.profile, options.rows, seed=1)
    for start in range(0, options.rows, options.batch_size):
        rows = []
        for index, vector in enumerate(vectors[start : start + options.batch_size].tolist(), start):
            source = format_loaded_source(index, options.row_size)
            metadata = derive_metadata(source, options.row_size)
            rows.append({"vector": vector, "source": source, "metadata": metadata})
        yield msgspec.json.encode({"descriptors": rows})


async def send_bodies(cluster, bodies, concurrency):
    """Return the number of repeated requests."""
    rng, remaining = random.Random(0), iter(bodies)

    async def send_requests(client):
        retry_count = 0
        for body in remaining:
            headers = format_write_headers(cluster.token, generate_idempotency_key(rng))
            while True:
                server = rng.choice(client.servers)
                request = server.format_request("POST", "/v1/descriptors/batch", body, headers)
                if (await client.fetch_response(server, request, REQUEST_TIMEOUT))[0] == 200:
                    break
                retry_count += 1
                await asyncio.sleep(0.2)
        return retry_count

    async with HttpClient(cluster.urls) as client:
        return sum(await asyncio.gather(*(send_requests(client) for _ in range(concurrency))))


def group_processes_by_role(cluster):
    with urllib.request.urlopen(f"{cluster.urls[0]}/v1/ring") as response:
        [entry] = json.load(response)["ranges"]
    voters = [name for name in entry["voters"] if name != entry["leader"]]
    names = {"leader": [entry["leader"]], "voter": voters, "learner": entry["learners"]}
    return {
        role: [psutil.Process(cluster.get_peer(name).pid) for name in members]
        for role, members in names.items()
        if members
    }


def read_cpu_seconds(roles):
    """The id is what clock_getcpuclockid(3) returns."""
    return {
        role: sum(time.clock_gettime((~process.pid << 3) | 2) for process in processes)
        for role, processes in roles.items()
    }


def measure_memory(process):
    """Return the private MiB now, and at their peak since the last call."""
    directory = Path(f"/proc/{process.pid}")
    lines = (directory / "status").read_text().splitlines()
    peak_bytes = next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))
    (directory / "clear_refs").write_text("5")
    memory = process.memory_full_info()
    return memory.uss >> 20, (memory.uss + peak_bytes - memory.rss) >> 20


def measure_group_peak(processes, duration):
    """Return the highest mean of the private MiB of `processes` in the next `duration` seconds."""
    shared_bytes = sum(
        memory.rss - memory.uss for memory in (p.memory_full_info() for p in processes)
    )
    end_time, peak_bytes = time.monotonic() + duration, 0
    while time.monotonic() < end_time:
        peak_bytes = max(peak_bytes, sum(process.memory_info().rss for process in processes))
        time.sleep(0.05)
    return (peak_bytes - shared_bytes) // len(processes) >> 20


def measure_load(cluster, bodies, options):
    roles = group_processes_by_role(cluster)
    follower = roles["voter"][0]
    idle_start = read_cpu_seconds(roles)
    time.sleep(IDLE_SECONDS)
    start, start_time = read_cpu_seconds(roles), time.monotonic()
    empty_mib, written_bytes = measure_memory(follower)[0], follower.io_counters().write_bytes
    retry_count = uvloop.run(send_bodies(cluster, bodies, options.concurrency))
    duration, loaded = time.monotonic() - start_time, read_cpu_seconds(roles)
    loaded_mib = measure_memory(follower)
    group_peak_mib = measure_group_peak(list(itertools.chain(*roles.values())), options.settle)
    end, idle_count = read_cpu_seconds(roles), (time.monotonic() - start_time) / IDLE_SECONDS
    costs = {
        role: 1e6 * (end[role] - cost - idle_count * (cost - idle_start[role])) / options.rows
        for role, cost in start.items()
    }
    settling_cost = 1e6 * (sum(end.values()) - sum(loaded.values())) / options.rows
    by_role = ", ".join(f"{role} {cost / len(roles[role]):.1f}" for role, cost in costs.items())
    written_bytes = follower.io_counters().write_bytes - written_bytes
    print(
        f"{options.rows / duration:.0f} rows/s, {retry_count} retries; "
        f"{sum(costs.values()):.1f} us of CPU a row ({by_role}; after the load {settling_cost:.1f})"
        f"\nA voter wrote {written_bytes // options.rows} bytes a row. Private MiB (now, peak): "
        f"empty {empty_mib}, loaded {loaded_mib}, settled {measure_memory(follower)}; "
        f"highest mean of all peers after the load {group_peak_mib}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=5)
    parser.add_argument("--rows", type=int, default=250_000)
    parser.add_argument("--row-size", choices=("tiny", "realistic"), default="realistic")
    parser.add_argument("--profile", default="embedding")
    parser.add_argument("--batch-size", type=int, default=1000)
    parser.add_argument("--concurrency", type=int, default=6)
    parser.add_argument("--settle", type=float, default=30, help="seconds after the load")
    options = parser.parse_args()
    bodies = list(encode_bodies(options))
    with LocalCluster(options.peers, bounds=(-1, 2), group_size=options.peers) as cluster:
        measure_load(cluster, bodies, options)
        with Client(cluster.urls) as client:
            stored_count = sum(client.count_descriptors(timeout=60).values())
    if stored_count != options.rows:
        raise SystemExit(f"{options.rows} rows were acknowledged, but {stored_count} are stored")


if __name__ == "__main__":
    main()
