"""One large range on real peers: memory, disk, restarts, copies, cold queries and stalls.

It uses only public interfaces, so the interpreter of an earlier release runs it too:

    python benchmarks/large_range.py --rows 5000000
    .releases/0.5.0/.venv/bin/python benchmarks/large_range.py --rows 5000000

The rows are loaded through the API into all peers but one, which joins later. Every answer to the
open-loop queries is compared with brute force, and its metadata with what was registered. Memory is
the resident size above that of the empty peer. The last line has all figures as JSON.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.api import format_write_headers, generate_idempotency_key, get_failure_cause
from topicring.bench.http_client import HttpClient
from topicring.bench.rows import derive_metadata, format_loaded_source, parse_loaded_source
from topicring.bench.workload import generate_vectors
from topicring.oracle.search import find_nearest_rows

K = 20
QUERY_COUNT = 3_000
QUERY_RATE = 100
LOAD_CHUNK_ROWS = 20_000
PHASES = ("cold", "source", "restart", "merge", "join", "return")
PROCESSES = multiprocessing.get_context("spawn")
WRITER_PREFIX = "urn:writer:"


def load_rows(urls, token, vectors, first_row, row_size):
    sources = [format_loaded_source(first_row + row, row_size) for row in range(len(vectors))]
    with Client(urls, token, timeout=300) as client:
        client.register_many(vectors, sources, [derive_metadata(s, row_size) for s in sources])


def check_answer(reply, expected_rows, row_size):
    """Return why the answer is wrong, or "". The writer's rows may displace the last hits."""
    answer = json.loads(reply)
    if answer["partial"]:
        return "partial"
    hits = [hit for hit in answer["results"] if not hit["source"].startswith(WRITER_PREFIX)]
    rows = [parse_loaded_source(hit["source"], row_size) for hit in hits]
    has_metadata = all(
        hit["metadata"] == (derive_metadata(hit["source"], row_size) or {}) for hit in hits
    )
    is_exact = len(answer["results"]) == K and set(rows) == set(expected_rows[: len(rows)])
    return "" if is_exact and has_metadata else "WRONG"


async def send_requests(connection, urls, token, row_size, queries, write_rate):
    """Send queries and writes open loop until told to stop. Return (kind, latency, failure)."""
    rng, replies = random.Random(), []
    derive_metadata("", row_size)  # Builds the corpus.

    async def send_query(number, scheduled_time):
        number = (first_query + number) % len(queries)
        body = {"vector": queries[number][0].tolist(), "k": K}
        await send_request("query", number, "/v1/query", body, "", scheduled_time)

    async def send_write(number, scheduled_time):
        source = f"{WRITER_PREFIX}{rng.getrandbits(64)}"
        vector = [rng.random() for _ in queries[0][0]]
        body = {"vector": vector, "source": source, "metadata": derive_metadata(source, row_size)}
        headers = format_write_headers(token, generate_idempotency_key(rng))
        await send_request("write", number, "/v1/descriptors", body, headers, scheduled_time)

    async def send_request(kind, number, path, body, headers, scheduled_time):
        server = client.servers[number % len(urls)]
        request = server.format_request("POST", path, msgspec.json.encode(body), headers)
        status, reply = await client.fetch_response(server, request, 15)
        replies.append((kind, time.monotonic() - scheduled_time, number, status, reply))

    first_query = rng.randrange(len(queries))
    async with HttpClient(urls) as client, asyncio.TaskGroup() as tasks:
        start_time, counts = time.monotonic(), Counter()
        connection.send(None)
        while not connection.poll():
            for send, rate in ((send_query, QUERY_RATE), (send_write, write_rate)):
                while (scheduled_time := start_time + counts[send] / rate) <= time.monotonic():
                    tasks.create_task(send(counts[send], scheduled_time))
                    counts[send] += 1
            await asyncio.sleep(0.001)
    results = []
    for kind, latency, number, status, reply in replies:
        failure = "" if status in (200, 201) else get_failure_cause(status, reply)
        if kind == "query" and not failure:
            failure = check_answer(reply, queries[number][1], row_size)
        results.append((kind, latency, failure))
    connection.send(results)


def run_sender(*arguments):
    uvloop.run(send_requests(*arguments))


def read_memory(pid, field="VmRSS"):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition(f"{field}:")[2].split()[0])


def read_cpu_time(pid):
    return time.clock_gettime((~pid << 3) | 2)


def list_files(peer):
    return [path for path in Path(peer.data_dir).rglob("*") if path.is_file()]


def count_disk_bytes(peer):
    sizes = {}
    for path in list_files(peer):
        with contextlib.suppress(OSError):
            sizes[path.stat().st_ino] = path.stat().st_size
    return sum(sizes.values())


def read_received_bytes(peer):
    with urllib.request.urlopen(f"{peer.url}/metrics") as response:
        lines = response.read().decode().splitlines()
    prefix = 'topicring_received_bytes_total{protocol="peer"}'
    return next(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def drop_cached_pages(peers):
    for path in itertools.chain(*map(list_files, peers)):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def print_crash_logs(peers):
    """Print the end of the log of each peer that has exited, before the directory is deleted."""
    for peer in peers:
        if not Path(f"/proc/{peer.pid}").exists():
            lines = Path(peer.log_file).read_text().splitlines()
            lines = [line for line in lines if '"stacks"' not in line]
            print(f"{peer.name} exited:", *lines[-60:], sep="\n", flush=True)


@contextlib.contextmanager
def repeat_in_thread(function, period):
    is_stopped = threading.Event()

    def repeat_function():
        while not is_stopped.wait(period):
            function()

    (thread := threading.Thread(target=repeat_function)).start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


class Benchmark:
    def __init__(self, cluster, row_count, row_size):
        self.cluster, self.row_count, self.row_size = cluster, row_count, row_size
        self.figures = {}
        self.empty_bytes = read_memory(cluster.peers[0].pid)
        command = [sys.executable, "-m", "topicring", "issue-token", "--publisher", "lab"]
        command += ["--exchange-dir", cluster.exchange_dir, "--quota", "0", "--write-rate", "0"]
        self.token = subprocess.check_output(command, text=True).strip()
        self.vectors = generate_vectors("topics", row_count, seed=1)
        queries = generate_vectors("topics", QUERY_COUNT, seed=2)
        nearest = find_nearest_rows([self.vectors], queries, K, thread_count=4)
        self.queries = [(q, sorted(n, key=n.get)) for q, n in zip(queries, nearest, strict=True)]

    def record_figures(self, phase, **figures):
        self.figures.setdefault(phase, {}).update(figures)
        print(phase, json.dumps(figures), flush=True)

    def convert_to_row_bytes(self, resident_bytes):
        return round((resident_bytes - self.empty_bytes) / self.row_count)

    @contextlib.contextmanager
    def measure_phase(self, name, write_rate=20):
        """Only the first two peers get requests, so that the last can stop."""
        cluster, (connection, remote) = self.cluster, PROCESSES.Pipe()
        arguments = remote, cluster.urls[:2], self.token, self.row_size, self.queries, write_rate
        PROCESSES.Process(target=run_sender, args=arguments, daemon=True).start()
        connection.recv()
        log_offsets = {peer.name: Path(peer.log_file).stat().st_size for peer in cluster.peers}
        for peer in cluster.peers:
            Path(f"/proc/{peer.pid}/clear_refs").write_text("5")  # Resets VmHWM.
        disk_sizes = [count_disk_bytes(cluster.peers[0])]
        with repeat_in_thread(lambda: disk_sizes.extend(map(count_disk_bytes, cluster.peers)), 1):
            yield
        connection.send(None)
        results, stalls = connection.recv(), [(0, 0, {})]
        for peer in cluster.peers:
            lines = Path(peer.log_file).read_bytes()[log_offsets.get(peer.name, 0) :].splitlines()
            records = [json.loads(line) for line in lines if b'"stacks"' in line]
            stalls += [
                (record["duration_ms"], record["cpu_ms"], record["stacks"]) for record in records
            ]
        latencies = [1000 * latency for kind, latency, _ in results if kind == "query"]
        peak_bytes = max(read_memory(peer.pid, "VmHWM") for peer in cluster.peers)
        self.record_figures(
            name,
            query_count=len(latencies),
            query_ms=np.quantile(latencies, [0.5, 0.99]).round(1).tolist(),
            failures=Counter(f"{kind}: {failure}" for kind, _, failure in results if failure),
            peak_memory=self.convert_to_row_bytes(peak_bytes),
            peak_disk=round(max(disk_sizes) / self.row_count),
            stall_ms=max(stall[0] for stall in stalls),
            stall_cpu_ms=max(stall[1] for stall in stalls),
        )
        for stall in sorted(stalls, key=lambda stall: stall[0])[:0:-1][:3]:
            print("  stall", *stall[:2], stall[2].get("MainThread"), flush=True)

    def register_rows(self, row_count):
        chunks = [
            (self.cluster.urls, self.token, self.vectors[start:stop], start, self.row_size)
            for start, stop in itertools.pairwise(
                [*range(0, row_count, LOAD_CHUNK_ROWS), row_count]
            )
        ]
        with PROCESSES.Pool(2) as pool:
            pool.starmap(load_rows, chunks, chunksize=1)

    def wait_for_merges(self):
        """Wait until no peer has used a third of a core for 12 s."""
        quiet_count = 0
        while quiet_count < 12:
            times = {peer.pid: read_cpu_time(peer.pid) for peer in self.cluster.peers}
            time.sleep(1)
            is_quiet = all(read_cpu_time(pid) - old < 1 / 3 for pid, old in times.items())
            quiet_count = quiet_count + 1 if is_quiet else 0

    def measure_load(self):
        peers, start_time = self.cluster.peers, time.monotonic()
        self.register_rows(self.row_count)
        duration = time.monotonic() - start_time
        self.wait_for_merges()
        cpu_time = np.mean([read_cpu_time(peer.pid) for peer in peers])
        self.record_figures(
            "load",
            rows_per_second=round(self.row_count / duration),
            peer_cpu_us_per_row=round(1e6 * cpu_time / self.row_count, 1),
            empty_mib=self.empty_bytes >> 20,
        )
        time.sleep(150)  # The load's deduplication records expire.
        with self.measure_phase("steady"):
            time.sleep(20)
        self.record_figures(
            "steady",
            memory=self.convert_to_row_bytes(max(read_memory(peer.pid) for peer in peers)),
            disk=round(max(map(count_disk_bytes, peers)) / self.row_count),
        )

    def measure_cold(self):
        os.sync()
        with (
            repeat_in_thread(lambda: drop_cached_pages(self.cluster.peers), 0.2),
            self.measure_phase("cold"),
        ):
            time.sleep(20)

    def measure_source(self):
        """A request for the manifest reads no range, so it times only the client and HTTP."""
        durations = []
        with self.measure_phase("source"), Client(self.cluster.urls[0]) as client:
            for row in random.sample(range(self.row_count), 50):
                source, start_time = format_loaded_source(row, self.row_size), time.monotonic()
                assert [
                    descriptor.source for descriptor in client.list_descriptors(source=source)
                ] == [source]
                duration = time.monotonic() - start_time
                time.sleep(0.1)
                start_time = time.monotonic()
                client.get_exchange()
                durations.append((1000 * duration, 1000 * (time.monotonic() - start_time)))
                time.sleep(0.1)
        lookup_ms, manifest_ms = np.quantile(durations, [0.5, 1], axis=0).round(1).T.tolist()
        self.record_figures("source", lookup_ms=lookup_ms, manifest_ms=manifest_ms)

    def restart_last_peer(self, absence):
        """Return the peer, and the seconds from its start until it is ready."""
        self.cluster.stop_peer(name := self.cluster.peers[-1].name)
        time.sleep(absence)
        start_time = time.monotonic()
        self.cluster.start_peer(name)
        peer = self.cluster.get_peer(name)
        while True:
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"{peer.url}/readyz").close()
                return peer, round(time.monotonic() - start_time, 1)
            time.sleep(0.05)

    def measure_restart(self):
        with self.measure_phase("restart"):
            peer, duration = self.restart_last_peer(0)
            self.record_figures("restart", seconds=duration, cpu=round(read_cpu_time(peer.pid), 1))
            time.sleep(5)
        self.record_figures("restart", memory=self.convert_to_row_bytes(read_memory(peer.pid)))

    def measure_merge(self):
        """Registering a seventh of the rows again makes every partition due."""
        self.register_rows(self.row_count // 7)
        with self.measure_phase("merge"):
            self.wait_for_merges()

    def measure_join(self):
        with self.measure_phase("join"):
            start_time = time.monotonic()
            [peer] = self.cluster.add_peers(1)
            self.record_figures(
                "join",
                seconds=round(time.monotonic() - start_time, 1),
                cpu=round(read_cpu_time(peer.pid), 1),
                joiner_peak_memory=self.convert_to_row_bytes(read_memory(peer.pid, "VmHWM")),
            )

    def measure_return(self):
        with self.measure_phase("return", write_rate=500):
            other = self.cluster.peers[1]
            first_bytes = read_received_bytes(other)
            peer, duration = self.restart_last_peer(60)
            self.record_figures(
                "return",
                seconds=duration,
                received_mb=round(read_received_bytes(peer) / 1e6, 1),
                other_peer_received_mb=round((read_received_bytes(other) - first_bytes) / 1e6, 1),
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--row-size", choices=["tiny", "realistic"], default="realistic")
    parser.add_argument("--peers", type=int, default=5)
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=PHASES)
    options = parser.parse_args()
    os.environ["TOPICRING_STALL_THRESHOLD_MS"] = "10"
    os.environ["PYTHONFAULTHANDLER"] = "1"
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(options.peers - 1, directory, timeout=900, bounds=(0, 1)) as cluster,
    ):
        benchmark = Benchmark(cluster, options.rows, options.row_size)
        try:
            for phase in ("load", *options.phases):
                getattr(benchmark, f"measure_{phase}")()
        finally:
            print_crash_logs(cluster.peers)
        print(json.dumps(benchmark.figures))


if __name__ == "__main__":
    main()
