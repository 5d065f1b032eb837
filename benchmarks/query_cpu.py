"""Compare the CPU per query of several builds, in rings that run side by side on the same cores.

    python -m benchmarks.query_cpu DIRECTORY old=.releases/0.5.0/src new=src [--profile topics]

Each NAME=SOURCE gets a ring in DIRECTORY/NAME, which is loaded once and kept for later runs. All
rings get the same queries in the same windows, so a drift of the machine's speed cancels out of
their ratio. Every second peer is an entry, which separates the cost of an entry from that of a
replica. Answers are compared between the rings.
"""

import asyncio
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from topicring.bench.http_client import HttpClient
from topicring.bench.workload import format_source, generate_vectors, get_bounds, get_metric

WORKLOADS = ("plain", "k200", "filtered", "far", "repeated")
SAMPLE_SEED = 1 << 32
REQUEST_TIMEOUT = 5.0


def build_queries(profile, workload, count, seed):
    vectors = generate_vectors(profile, count, seed)
    if workload == "far":
        vectors = np.random.default_rng(seed).uniform(-1, 2, vectors.shape)
    elif workload == "repeated":
        vectors = vectors[np.arange(count) % 5]
    queries = [
        {"vector": vector, "k": 200 if workload == "k200" else 20} for vector in vectors.tolist()
    ]
    for index, query in enumerate(queries[::3] if workload == "filtered" else ()):
        query["filter"] = {"source": {"prefix": format_source(100 * index)[:25]}}  # Keeps 2.5%.
    return [json.dumps(query).encode() for query in queries]


class Ring:
    def __init__(self, directory, source):
        self.directory = directory
        self.cores = sorted(os.sched_getaffinity(0))
        self._environment = {**os.environ, "PYTHONPATH": str(Path(source).resolve())}
        self.answers, self.latencies, self.peer_counts, self.miss_count = {}, [], [], 0

    def run_command(self, *arguments):
        command = [
            "taskset",
            "-c",
            ",".join(map(str, self.cores)),
            sys.executable,
            "-m",
            "topicring",
        ]
        command += map(str, arguments)
        subprocess.run(command, env=self._environment, check=True, stdout=subprocess.DEVNULL)

    def start_peers(self, profile, peer_count, row_count, base_port):
        state_path, sample_path = (
            self.directory / "cluster.json",
            self.directory.with_suffix(".jsonl"),
        )
        if not state_path.exists():
            vectors = enumerate(generate_vectors(profile, 100_000, SAMPLE_SEED).tolist())
            rows = (json.dumps({"source": format_source(i), "vector": v}) for i, v in vectors)
            sample_path.write_text("\n".join(rows))
            self.run_command(
                *("cluster", "up", "--data-dir", self.directory, "--peers", peer_count),
                *("--group-size", 5, "--base-port", base_port, "--sample", sample_path),
                *("--metric", get_metric(profile), "--bounds", *get_bounds(profile)),
            )
            sample_path.unlink()
            self.run_command(
                *("bench", "--url-file", state_path, "--profile", profile, "--duration", 0),
                *("--descriptors", row_count, "--batch-size", 10_000, "--idle-duration", 0),
            )
        self.restart_peers()

    def restart_peers(self):
        """Start those that do not run."""
        self.run_command("cluster", "up", "--data-dir", self.directory)
        self.peers = json.loads((self.directory / "cluster.json").read_text())["peers"]

    def stop_peers(self):
        self.run_command("cluster", "down", "--data-dir", self.directory)

    def read_cpu_time(self):
        """Return the microseconds of all threads of the entry peers, and of the others."""
        times = [
            sum(
                int(path.read_text().split()[0])
                for path in Path(f"/proc/{peer['pid']}/task").glob("*/schedstat")
            )
            for peer in self.peers
        ]
        return np.array([sum(times[::2]), sum(times[1::2])]) / 1000

    async def send_queries(self, client, bodies, rate):
        self.answers, self.latencies, self.peer_counts, self.miss_count = {}, [], [], 0
        due_time = time.monotonic()
        for index, body in enumerate(bodies):
            due_time += random.expovariate(rate)
            await asyncio.sleep(due_time - time.monotonic())
            server = random.choice(client.servers)
            request = server.format_request("POST", "/v1/query", body)
            client.send_request(
                server, request, due_time + REQUEST_TIMEOUT, self._create_recorder(index)
            )
        await asyncio.sleep(0.2)

    def _create_recorder(self, index):
        send_time = time.monotonic()

        def record_response(status, body):
            results, _, trailer = body.rpartition(b',"partial":')
            if status != 200 or trailer.startswith(b"true"):
                self.miss_count += 1
                return
            self.latencies.append(time.monotonic() - send_time)
            self.answers[index] = hash(
                tuple(part.partition(b",")[0] for part in results.split(b'"distance":')[1:])
            )
            self.peer_counts.append(
                json.loads(b'{"partial":' + trailer)["stats"]["peers_contacted"]
            )

        return record_response


async def measure_window(rings, activity):
    """Return the duration of `activity`, and each ring's CPU time in it."""
    start_time, before = time.monotonic(), [ring.read_cpu_time() for ring in rings]
    await activity
    used = [ring.read_cpu_time() - start for ring, start in zip(rings, before, strict=True)]
    return time.monotonic() - start_time, np.array(used)


async def compare_rings(rings, profile, workloads, rate, duration, round_count):
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(HttpClient([peer["url"] for peer in ring.peers[::2]]))
            for ring in rings.values()
        ]

        async def send_to_all(workload, seconds):
            bodies = build_queries(
                profile, workload, int(rate * seconds), random.randrange(2, 1 << 30)
            )
            pairs = zip(rings.values(), clients, strict=True)
            await asyncio.gather(
                *(ring.send_queries(client, bodies, rate) for ring, client in pairs)
            )

        await send_to_all("plain", 12)  # Opens the links, and outlasts the first compactions.
        for workload in workloads:
            await send_to_all(workload, 2)
            costs, lines, difference_count = [], {name: [] for name in rings}, 0
            for _ in range(round_count):
                idle_duration, idle = await measure_window(
                    rings.values(), asyncio.sleep(duration / 2)
                )
                elapsed, used = await measure_window(
                    rings.values(), send_to_all(workload, duration)
                )
                costs.append((used - idle * elapsed / idle_duration) / int(rate * duration))
                first = next(iter(rings.values()))
                for name, ring in rings.items():
                    difference_count += sum(
                        first.answers.get(i, answer) != answer for i, answer in ring.answers.items()
                    )
                    percentiles = 1000 * np.percentile(ring.latencies, [50, 99])
                    lines[name].append(
                        (*percentiles, statistics.fmean(ring.peer_counts), ring.miss_count)
                    )
            totals = np.sum(costs, axis=2)
            click.echo(f"{profile}, {workload}: {difference_count} answers differ")
            for index, name in enumerate(rings):
                entry, other = np.median(np.array(costs)[:, index], axis=0)
                ratios = totals[:, index] / totals[:, 0]
                p50, p99, peer_count, _ = np.median(lines[name], axis=0)
                click.echo(
                    f"  {name}: {np.median(totals[:, index]):.0f} us (entry {entry - other:.0f}, "
                    f"replicas {2 * other:.0f}), ratio {np.median(ratios):.3f} "
                    f"({min(ratios):.2f} to {max(ratios):.2f}), {peer_count:.2f} peers, "
                    f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, "
                    f"{sum(line[3] for line in lines[name])} missed"
                )


@click.command()
@click.argument("directory", type=Path)
@click.argument("builds", nargs=-1, required=True)
@click.option("--profile", default="embedding")
@click.option(
    "--workload", "workloads", type=click.Choice(WORKLOADS), multiple=True, default=["plain"]
)
@click.option("--peers", default=60)
@click.option("--descriptors", default=1_200_000)
@click.option("--rate", default=150, help="Queries a second for each ring.")
@click.option("--duration", default=5.0, help="Seconds of each window.")
@click.option("--rounds", default=5)
def main(directory, builds, profile, workloads, peers, descriptors, rate, duration, rounds):
    directory.mkdir(parents=True, exist_ok=True)
    sources = dict(build.split("=") for build in builds)
    rings = {name: Ring(directory / name, source) for name, source in sources.items()}
    with contextlib.ExitStack() as stack:
        for ring in rings.values():
            stack.callback(ring.stop_peers)
            base_port = 10_000 + 1000 * len(list(directory.glob("*/cluster.json")))
            ring.start_peers(profile, peers, descriptors, base_port)
        uvloop.run(compare_rings(rings, profile, workloads, rate, duration, rounds))


if __name__ == "__main__":
    main()
