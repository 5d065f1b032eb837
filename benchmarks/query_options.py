"""The CPU time and latency of query options and batches, and their effect on plain queries.

    python benchmarks/query_options.py --peers 1000 --descriptors 12500000

Each row has a `bucket` of 1,000, a `decile` and a title, all independent of its vector. CPU time is
that of all peers above idle. Latency counts from the scheduled send time; a refused or partial
answer counts as infinite. The first answers of each case are compared with a brute-force search.
"""

import argparse
import asyncio
import math
import random
import resource
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from topicring import AsyncClient, Client, LocalCluster, TopicringError
from topicring.bench.workload import generate_vectors
from topicring.oracle.distances import compute_squared_distances

K = 20
LOW_RATE = 5
ROWS_PER_SOURCE = 4
LOAD_ROWS = 100_000
ENTRY_PEER_COUNT = 32
CHECKED_COUNT = 1
SETTLING_TIME = 20.0
IDLE_DURATION = 3.0
MIN_QUERY_COUNT = 30

# By name: the options of query number n, and which rows qualify.
CASES = {
    "plain": (lambda n: {}, lambda n, rows: rows >= 0),
    "distinct": (lambda n: {"distinct": "source"}, None),
    "filter 10%": (
        lambda n: {"filter": {"metadata.decile": n % 10}},
        lambda n, rows: rows % 10 == n % 10,
    ),
    "filter 0.1%": (
        lambda n: {"filter": {"metadata.bucket": n % 1000}},
        lambda n, rows: rows % 1000 == n % 1000,
    ),
    "one source": (
        lambda n: {"filter": {"source": f"https://data.example/{n}"}},
        lambda n, rows: rows // ROWS_PER_SOURCE == n,
    ),
    "filter 0%": (lambda n: {"filter": {"metadata.bucket": -1 - n}}, lambda n, rows: rows < 0),
}


def load_rows(url, token, first_row, vectors):
    rows = range(first_row, first_row + len(vectors))
    sources = [f"https://data.example/{row // ROWS_PER_SOURCE}" for row in rows]
    metadata = [
        {"title": f"Survey {row}", "decile": row % 10, "bucket": row % 1000} for row in rows
    ]
    with Client(url, token, timeout=300) as client:
        client.register_many(vectors, sources, metadata, concurrency=2)


class Benchmark:
    def __init__(self, cluster, vectors, seconds):
        self._pids = [peer.pid for peer in cluster.peers]
        self._vectors = vectors
        self._seconds = seconds
        self._rng = random.Random(0)
        urls = self._rng.sample(cluster.urls, min(ENTRY_PEER_COUNT, len(cluster.urls)))
        self._clients = [AsyncClient(url) for url in urls]
        self._queries = generate_vectors("topics", 20_000, 2)
        self._idle_rate = 0.0
        self._unchecked = []

    async def run_cases(self, rate):
        await self._send_queries("plain", rate)
        await self._measure_idle_rate()
        if not self._unchecked:
            await self._report_queries("filter 0.1%", LOW_RATE, " without indexes")
        for case in CASES:
            await self._report_queries(case, rate if case == "plain" else rate / 2)
        await self._report_queries("filter 0.1%", LOW_RATE)
        for case in ("plain", "filter 10%"):
            cpu, count = await self._measure_cpu(self._send_batches(case))
            print(
                f"batches, {case}: {1000 * cpu / count:.2f} ms CPU, {count / self._seconds:.0f}/s"
            )
        for label, load in (
            ("filter 0%", self._send_queries("filter 0%", rate / 2)),
            ("batches", self._send_batches("plain")),
        ):
            latencies, _ = await asyncio.gather(self._send_queries("plain", rate), load)
            print(f"plain beside {label}: {format_latencies(latencies)}")
        await asyncio.gather(*(client.close() for client in self._clients))

    def check_answers(self):
        rows = np.arange(len(self._vectors))
        for case, number, answer in self._unchecked:
            vectors = self._vectors[CASES[case][1](number, rows)]
            squared = compute_squared_distances(vectors, self._queries[number])
            if [hit.distance for hit in answer.results] != np.sqrt(np.sort(squared)[:K]).tolist():
                raise SystemExit(f"query {number} of case {case} has a wrong answer")
        print(f"{len(self._unchecked)} answers equal a brute-force search")

    async def _measure_idle_rate(self):
        """Repeat until it stops falling: compactions and shifts follow a load."""
        previous_rate, self._idle_rate = math.inf, 0.0
        while True:
            start_time = time.monotonic()
            cpu, _ = await self._measure_cpu(asyncio.sleep(IDLE_DURATION))
            if (rate := cpu / (time.monotonic() - start_time)) > 0.9 * previous_rate:
                self._idle_rate = min(rate, previous_rate)
                return print(f"idle: {self._idle_rate:.2f} cores")
            previous_rate = rate

    async def _report_queries(self, case, rate, note=""):
        cpu, latencies = await self._measure_cpu(self._send_queries(case, rate))
        # At a low rate, the variation of the idle CPU time exceeds that of the queries.
        cpu_text = f"{1000 * cpu / len(latencies):.2f} ms CPU, " if rate > LOW_RATE else ""
        print(
            f"{case}{note} at {rate:g}/s: {cpu_text}{format_latencies(latencies)}",
            flush=True,
        )

    async def _measure_cpu(self, awaitable):
        start_cpu, start_time = self._read_cpu_time(), time.monotonic()
        result = await awaitable
        idle_cpu = self._idle_rate * (time.monotonic() - start_time)
        return self._read_cpu_time() - start_cpu - idle_cpu, result

    def _read_cpu_time(self):
        paths = [path for pid in self._pids for path in Path(f"/proc/{pid}/task").iterdir()]
        return sum(read_thread_time(path) for path in paths)

    async def _send_queries(self, case, rate):
        async def send_query(scheduled_time, is_checked):
            number, client = self._rng.randrange(len(self._queries)), self._choose_client()
            options = CASES[case][0](number)
            try:
                answer = await client.query(
                    self._queries[number], K, allow_partial=False, **options
                )
            except TopicringError:
                return math.inf
            if is_checked and case != "plain" and CASES[case][1]:
                self._unchecked.append((case, number, answer))
            return time.monotonic() - scheduled_time

        tasks, scheduled_time = [], time.monotonic()
        for index in range(max(round(rate * self._seconds), MIN_QUERY_COUNT)):
            scheduled_time += self._rng.expovariate(rate)
            await asyncio.sleep(scheduled_time - time.monotonic())
            tasks.append(asyncio.create_task(send_query(scheduled_time, index < CHECKED_COUNT)))
        return await asyncio.gather(*tasks)

    async def _send_batches(self, case):
        """One client, in a process of its own, so that decoding delays no other measurement."""
        arguments = self._choose_client().urls, self._queries, CASES[case][0](0), self._seconds
        with ProcessPoolExecutor(1) as pool:
            return await asyncio.wrap_future(pool.submit(send_batches, *arguments))

    def _choose_client(self):
        return self._rng.choice(self._clients)


def send_batches(urls, queries, options, seconds):
    count, end_time = 0, time.monotonic() + seconds
    with Client(urls) as client:
        while time.monotonic() < end_time:
            batch = queries[count % len(queries) :][:1000]
            count += len(client.query_many(batch, K, allow_partial=False, **options))
    return count


def read_thread_time(path):
    try:
        return int((path / "schedstat").read_text().split()[0]) / 1e9
    except OSError:  # A thread that frees memory has ended.
        return 0.0


def format_latencies(latencies):
    median, p99 = 1000 * np.percentile(latencies, [50, 99], method="higher")
    return f"median {median:.0f} ms, p99 {p99:.0f} ms"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--descriptors", type=int, default=250_000)
    parser.add_argument("--rate", type=float, default=200, help="plain; half for the other cases")
    parser.add_argument("--seconds", type=float, default=5, help="for each case")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4, help="that load the descriptors")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    vectors = generate_vectors("topics", options.descriptors, 1)
    with LocalCluster(options.peers) as cluster:
        with ProcessPoolExecutor(options.processes) as pool:
            futures = [
                pool.submit(load_rows, url, cluster.token, first, vectors[first:][:LOAD_ROWS])
                for first in range(0, len(vectors), LOAD_ROWS)
                for url in random.choices(cluster.urls)
            ]
            for future in futures:
                future.result()
        cluster.wait_until_ready()
        time.sleep(SETTLING_TIME)
        with Client(cluster.urls) as client:
            print(f"{options.peers} peers, {len(client.get_ring().ranges)} ranges", flush=True)
        benchmark = Benchmark(cluster, vectors, options.seconds)
        for _ in range(options.repeats):
            asyncio.run(benchmark.run_cases(options.rate))
    benchmark.check_answers()


if __name__ == "__main__":
    main()
