"""The CPU time and latency of query options and batches, and their effect on plain queries.

    python benchmarks/query_options.py DIR/cluster.json --descriptors 12500000

The exchange runs on this host, and `topicring bench` has loaded it. Filters select by source, or
for realistic rows by `size_bytes`; both are independent of the vector. `words` names one institute
in the source, which keeps 0.025%, and for 0.01% also bounds that source. CPU time is that of all
peers above idle. Latency counts from the scheduled send time; a refused or partial answer counts as
infinite. The first answer of each filter stage is compared with a brute-force search.
"""

import argparse
import asyncio
import json
import math
import random
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from xxhash import xxh3_64_intdigest

from topicring.bench.http_client import HttpClient
from topicring.bench.rows import format_loaded_source
from topicring.bench.workload import PROFILES, format_source, generate_vectors
from topicring.oracle.distances import compute_squared_distances

K = 20
LOW_RATE = 5
ENTRY_PEER_COUNT = 8
BUCKET_COUNT = 4000  # A row's bucket is its institute, or a 4,000th of the range of `size_bytes`.
BUCKET_WIDTH = 2**32 // BUCKET_COUNT + 1
BATCH_SIZE = 1000
WORDS_RATE = 50
FLOOD_LOOP_COUNT = 32
IDLE_DURATION = 3.0


class Benchmark:
    def __init__(self, options, pids, client):
        self._options = options
        self._pids = pids
        self._client = client
        self._rng = random.Random(0)
        self._vectors = generate_vectors(options.profile, 20_000, 2).tolist()
        self._idle_rate = self._measured_duration = 0.0
        self.unchecked = []  # Each query with its buckets or rows, and its answer.

    async def run_stages(self):
        rate, seconds = self._options.rate, self._options.seconds
        await self._send_queries(rate, seconds)
        await self._measure_idle_rate()
        await self._run_word_stages()
        if self._options.only_words:
            return
        await self._report_queries("0.1%, first use", LOW_RATE, 2 * seconds, share=0.001)
        await self._report_queries("plain", rate, seconds)
        await self._report_queries("distinct", rate, seconds, distinct="source")
        await self._report_queries("10%, first use", rate, seconds, share=0.1)
        await asyncio.gather(
            self._report_queries("0%, first use", LOW_RATE, 2 * seconds, share=0.0),
            self._report_queries("plain beside it", rate, 2 * seconds),
        )
        await self._report_queries("0%", rate / 10, seconds, share=0.0)
        await self._report_queries("0.1%", rate / 10, seconds, share=0.001)
        await self._report_queries("3%", rate / 10, seconds, share=0.03)
        await self._report_queries("10%", rate, seconds, share=0.1)
        await self._report_queries("plain", rate, seconds)
        for name, share in (("plain", None), ("10%", 0.1)):
            cpu, count = await self._measure_cpu(self._send_batches(share))
            print(f"batches, {name}: {count / seconds:.0f}/s cpu_ms={1000 * cpu / count:.2f}")
        for name, load in (
            ("batches", self._send_batches(None)),
            ("0%", self._flood_filters(lambda: self._draw_filter(0.0)[1])),
            ("0% on new fields", self._flood_filters(lambda: {f"metadata.{time.time_ns()}": 0})),
        ):
            latencies, count = await asyncio.gather(self._send_queries(rate, seconds), load)
            print(f"plain beside {name} at {count / seconds:.0f}/s: {format_latencies(latencies)}")

    async def _run_word_stages(self):
        seconds, shares = self._options.seconds, [1 / BUCKET_COUNT]
        shares += [0.0001] * (self._options.row_size == "tiny")
        for share, label in zip([shares[-1], *shares], [", first use", "", ""], strict=False):
            name = f"words {100 * share:g}%{label}"
            await self._report_queries(name, WORDS_RATE, 2 * seconds, share=share, has_words=True)
        for k, rate in ((1000, 4 * LOW_RATE), (10_000, LOW_RATE)):
            facets = ["publisher", "metadata.license", "metadata.year"]
            await self._report_queries(f"facets of {k}", rate, seconds, k=k, facets=facets)

    def _draw_words(self, share):
        """Return the rows of a `share` of at most one institute, and the filter for them."""
        institute = self._rng.randrange(BUCKET_COUNT)
        rows = range(institute, self._options.descriptors, BUCKET_COUNT)
        condition = {"words": f"Institute {institute:04d}"}
        if (count := round(share * BUCKET_COUNT * len(rows))) < len(rows):
            condition |= {"gte": format_source(rows[0]), "lt": format_source(rows[count])}
        return np.array(rows[:count], int), {"source": condition}

    def _draw_filter(self, share):
        """Return a range of buckets, and the filter for their rows."""
        count = round(share * BUCKET_COUNT)
        start = self._rng.randrange(BUCKET_COUNT - count)
        field, low, high = "source", format_source(start), format_source(start + count)
        low, high = low[:-12], high[:-12] + "/"  # Without a bucket, an interval without a row.
        if self._options.row_size == "realistic":
            field, low = "metadata.size_bytes", start * BUCKET_WIDTH - 0.5
            high = low + count * BUCKET_WIDTH + 0.25
        return range(start, start + count), {field: {"gte": low, "lt": high}}

    async def _measure_idle_rate(self):
        """Repeat until it stops falling: compactions and shifts follow a load."""
        previous_rate, self._idle_rate = math.inf, 0.0
        while True:
            cpu, _ = await self._measure_cpu(asyncio.sleep(IDLE_DURATION))
            if (rate := cpu / self._measured_duration) > 0.9 * previous_rate:
                self._idle_rate = min(rate, previous_rate)
                return print(f"idle_cores={self._idle_rate:.2f}")
            previous_rate = rate

    async def _report_queries(self, name, rate, seconds, **options):
        cpu, latencies = await self._measure_cpu(self._send_queries(rate, seconds, **options))
        # At a low rate, the variation of the idle CPU time exceeds that of the queries.
        cpu_text = f" cpu_ms={1000 * cpu / len(latencies):.2f}" if rate > LOW_RATE else ""
        print(f"{name}: {rate:g}/s {format_latencies(latencies)}{cpu_text}", flush=True)

    async def _measure_cpu(self, awaitable):
        start_time, start_cpu = time.monotonic(), sum(map(read_cpu_time, self._pids))
        result = await awaitable
        self._measured_duration = time.monotonic() - start_time
        cpu = sum(map(read_cpu_time, self._pids)) - start_cpu
        return cpu - self._idle_rate * self._measured_duration, result

    async def _fetch_answer(self, server, path, body):
        """Return the response's body, or None unless it is complete."""
        request = server.format_request("POST", path, body)
        status, reply = await self._client.fetch_response(server, request, 30)
        return reply if status == 200 and b'"partial":true' not in reply else None

    async def _send_queries(self, rate, seconds, share=None, has_words=False, **options):
        path = "/v1/facets" if "facets" in options else "/v1/query"
        draw_filter = self._draw_words if has_words else self._draw_filter

        async def send_query(scheduled_time, is_checked):
            query = {"vector": self._rng.choice(self._vectors), "k": K, **options}
            if share is not None:
                buckets, query["filter"] = draw_filter(share)
            server = self._rng.choice(self._client.servers)
            reply = await self._fetch_answer(server, path, msgspec.json.encode(query))
            if reply and is_checked and share is not None:
                self.unchecked.append((query, buckets, reply))
            return time.monotonic() - scheduled_time if reply else math.inf

        tasks, scheduled_time = [], time.monotonic()
        for index in range(round(rate * seconds)):
            scheduled_time += self._rng.expovariate(rate)
            while (delay := scheduled_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            tasks.append(asyncio.create_task(send_query(scheduled_time, index == 0)))
        return await asyncio.gather(*tasks)

    async def _repeat_request(self, server, path, build_body):
        """Return the number of complete responses to one request after another."""
        count, end_time = 0, time.monotonic() + self._options.seconds
        while time.monotonic() < end_time:
            count += await self._fetch_answer(server, path, build_body()) is not None
        return count

    async def _send_batches(self, share):
        options = {} if share is None else {"filter": self._draw_filter(share)[1]}
        queries = [{"vector": vector, "k": K, **options} for vector in self._vectors]
        bodies = [
            msgspec.json.encode({"queries": queries[start : start + BATCH_SIZE]})
            for start in range(0, len(queries), BATCH_SIZE)
        ]
        server, path = self._client.servers[0], "/v1/query/batch"
        return BATCH_SIZE * await self._repeat_request(server, path, lambda: random.choice(bodies))

    async def _flood_filters(self, draw_filter):
        def build_body():
            query = {"vector": self._rng.choice(self._vectors), "filter": draw_filter()}
            return msgspec.json.encode(query)

        servers = self._client.servers[:1] * FLOOD_LOOP_COUNT
        loops = (self._repeat_request(server, "/v1/query", build_body) for server in servers)
        return sum(await asyncio.gather(*loops))


def read_cpu_time(pid):
    return time.clock_gettime(~pid << 3 | 2)  # The clock id that clock_getcpuclockid(3) returns.


def format_latencies(latencies):
    median, p99 = 1000 * np.percentile(latencies, [50, 99], method="higher")
    return f"p50/p99={median:.1f}/{p99:.1f} missed={latencies.count(math.inf)}"


def check_answers(options, unchecked):
    vectors = generate_vectors(options.profile, options.descriptors, 1)
    buckets = np.arange(len(vectors)) % BUCKET_COUNT
    if options.row_size == "realistic":
        sources = (format_loaded_source(row, "realistic") for row in range(len(vectors)))
        sizes = np.fromiter(
            (xxh3_64_intdigest(source.encode()) >> 32 for source in sources), np.int64
        )
        buckets = sizes // BUCKET_WIDTH
    for query, selected, reply in unchecked:
        rows = selected
        if isinstance(selected, range):
            rows = np.flatnonzero((selected.start <= buckets) & (buckets < selected.stop))
        squared = compute_squared_distances(vectors[rows], np.float32(query["vector"]))
        expected = {
            format_loaded_source(row, options.row_size) for row in rows[squared.argsort()[:K]]
        }
        if {hit["source"] for hit in json.loads(reply)["results"]} != expected:
            raise SystemExit(f"wrong answer to {query}")
    print(f"checked={len(unchecked)} wrong=0")


async def measure_options(options):
    peers = json.loads(options.cluster_file.read_text())["peers"]
    entries = random.Random(0).sample(peers, min(ENTRY_PEER_COUNT, len(peers)))
    async with HttpClient([peer["url"] for peer in entries]) as client:
        benchmark = Benchmark(options, [peer["pid"] for peer in peers], client)
        await benchmark.run_stages()
    return benchmark.unchecked


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--descriptors", type=int, required=True, help="as given to `bench`")
    parser.add_argument("--profile", choices=PROFILES, default="topics")
    parser.add_argument("--row-size", choices=["tiny", "realistic"], default="tiny")
    parser.add_argument("--rate", type=float, default=500, help="a tenth for selective filters")
    parser.add_argument("--seconds", type=float, default=5, help="for each stage")
    parser.add_argument("--only-words", action="store_true", help="and facets; about 50 s")
    options = parser.parse_args()
    check_answers(options, uvloop.run(measure_options(options)))


if __name__ == "__main__":
    main()
