"""Sends queries with `explain` beside other load, and says where the median and slowest 1% waited.

    python benchmarks/trace_queries.py URL_FILE --profile embedding --duration 60

A peer's host is its name up to the last hyphen, as `cluster up --name-prefix HOST` makes it.
"""

import argparse
import asyncio
import json
import random
import time
from collections import Counter
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import msgspec

from topicring.bench.http_client import HttpClient
from topicring.bench.workload import generate_vectors
from topicring.model.api import QueryCall, QueryResponse

TIMEOUT = 5.0


class Trace(NamedTuple):
    milliseconds: float
    entry_url: str
    calls: list[QueryCall]

    def find_slowest_calls(self) -> list[QueryCall]:
        """Return the slowest answered call of each round."""
        answered = [call for call in self.calls if call.milliseconds is not None]
        return list({c.round: c for c in sorted(answered, key=lambda c: c.milliseconds)}.values())


async def collect_traces(options: argparse.Namespace) -> tuple[list[Trace], int]:
    vectors = generate_vectors(
        options.profile, int(options.rate * options.duration), random.getrandbits(32)
    )
    traces: list[Trace] = []
    async with HttpClient(options.url_file.read_text().split()) as client:
        servers = random.sample(client.servers, min(len(client.servers), 100))

        async def send_query(vector: list[float]) -> None:
            server = random.choice(servers)
            body = msgspec.json.encode({"vector": vector, "k": 20, "explain": True})
            request = server.format_request("POST", "/v1/query", body)
            started_at = time.monotonic()
            status, reply = await client.fetch_response(server, request, TIMEOUT)
            milliseconds = 1000 * (time.monotonic() - started_at)
            if status == 200:
                calls = msgspec.json.decode(reply, type=QueryResponse).stats.calls
                traces.append(Trace(milliseconds, server.url, calls or []))

        # Opens the connections, so that no query pays for a handshake.
        await asyncio.gather(
            *(client.fetch_response(s, s.format_request("GET", "/livez"), TIMEOUT) for s in servers)
        )
        async with asyncio.TaskGroup() as tasks:
            for vector in vectors.tolist():
                await asyncio.sleep(random.expovariate(options.rate))
                tasks.create_task(send_query(vector))
    return traces, len(vectors) - len(traces)


def summarize_traces(traces: list[Trace]) -> dict[str, object]:
    slowest = [trace.find_slowest_calls() for trace in traces]
    calls = [call for trace in traces for call in trace.calls]
    hosts = Counter(
        max(round_calls, key=lambda call: call.milliseconds).peer.rpartition("-")[0]
        for round_calls in slowest
        if round_calls
    )
    means = {
        "ms": fmean(trace.milliseconds for trace in traces),
        "rounds": fmean(map(len, slowest)),
        "calls": len(calls) / len(traces),
        "repeated_calls": fmean(len(t.calls) - len({c.range for c in t.calls}) for t in traces),
        "slowest_calls_ms": fmean(sum(call.milliseconds for call in part) for part in slowest),
        "mean_call_ms": fmean([c.milliseconds for c in calls if c.milliseconds is not None] or [0]),
    }
    return {name: round(value, 2) for name, value in means.items()} | {
        "errors": Counter(call.error for call in calls if call.error),
        "slowest_hosts": hosts.most_common(3),
        "entry_hosts": Counter(t.entry_url.split(":")[1][2:] for t in traces).most_common(3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url_file", type=Path, help="one URL per line")
    parser.add_argument("--profile", default="embedding")
    parser.add_argument("--rate", type=float, default=50.0, help="queries a second")
    parser.add_argument("--duration", type=float, default=60.0, help="in seconds")
    traces, failure_count = asyncio.run(collect_traces(parser.parse_args()))
    traces.sort(key=lambda trace: trace.milliseconds)
    count = len(traces)
    print(json.dumps({"answered": count, "failed": failure_count}))
    for name, part in (
        ("middle 10%", traces[count * 45 // 100 : count * 55 // 100 + 1]),
        ("slowest 1%", traces[count * 99 // 100 :]),
    ):
        print(name, json.dumps(summarize_traces(part)))


if __name__ == "__main__":
    main()
