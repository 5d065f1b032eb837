"""Queries beside single writes in a small ring: under overload, and while peers fail.

    python -m benchmarks.peak_faults DIRECTORY [--source SRC] [--rate 3000] [STEP...]

A step is a multiple of the sustainable rate, such as 2, or a fault at 70% of that rate, such as
kill-leader or pause-host. The load is an open loop without retries, with one write for 6 queries,
through the peers that do not fail. The generator gets one of the cores, and the peers the others.
"""

import asyncio
import collections
import gc
import json
import os
import random
import resource
import signal
import time
from pathlib import Path

import click
import numpy as np
import uvloop

from benchmarks.query_cpu import Ring, build_queries
from topicring.bench.http_client import HttpClient

PROFILE = "topics"
LATENCY_TARGET = 0.3
CLIENT_TIMEOUT = 20.0
QUERIES_PER_WRITE = 6
MAX_REQUESTS_IN_FLIGHT = 12_000
SENDS_PER_YIELD = 64  # A generator that is behind its schedule must still read responses.
FAULT_LOAD = 0.7
FAULT_WINDOW = 10
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


async def offer_load(urls, token, rate, duration, is_verbose=False):
    """Return for the queries, and for the writes: scheduled time, latency and success."""
    bodies = build_queries(PROFILE, "plain", 20_000, random.randrange(2, 1 << 30))
    samples, in_flight, failures, max_delay = ([], []), set(), collections.Counter(), 0.0

    def create_recorder(is_write, due_time):
        def record_response(status, body):
            in_flight.remove(due_time)
            is_complete = status == 200 and b'"partial":true' not in body
            if not is_complete:
                failures[is_write, status, body[-70:]] += 1
            samples[is_write].append(
                (due_time - start_time, time.monotonic() - due_time, is_complete)
            )

        return record_response

    async with HttpClient(urls) as client:
        start_time = due_time = time.monotonic()
        total_rate, index = rate * (1 + 1 / QUERIES_PER_WRITE), 0
        while (due_time := due_time + random.expovariate(total_rate)) < start_time + duration:
            if (delay := due_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            elif index % SENDS_PER_YIELD == 0:
                await asyncio.sleep(0)
            index, max_delay = index + 1, max(max_delay, -delay)
            server, body = random.choice(client.servers), bodies[index % len(bodies)]
            if is_write := index % (QUERIES_PER_WRITE + 1) == 0:
                body = body.replace(b'"k": 20', b'"source": "https://data.example/%f"' % due_time)
                request = server.format_request(
                    "POST", "/v1/descriptors", body, f"Authorization: Bearer {token}\r\n"
                )
            else:
                request = server.format_request("POST", "/v1/query", body)
            if len(in_flight) >= MAX_REQUESTS_IN_FLIGHT:
                samples[is_write].append((due_time - start_time, 0.0, False))
                continue
            in_flight.add(due_time)
            client.send_request(
                server, request, due_time + CLIENT_TIMEOUT, create_recorder(is_write, due_time)
            )
        while in_flight:
            await asyncio.sleep(0.01)
    if is_verbose:
        click.echo(f"the generator was at most {1000 * max_delay:.0f} ms behind")
        for (is_write, status, message), count in failures.most_common(5):
            click.echo(f"  {count} {'writes' if is_write else 'queries'}: {status} {message}")
    return np.array(samples[0]), np.array(samples[1])


def describe_samples(samples):
    latencies = samples[samples[:, 2] == 1, 1] if samples[:, 2].any() else [np.nan]
    p50, p99 = 1000 * np.percentile(latencies, [50, 99])
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, {1 - samples[:, 2].mean():.2%} missed"


def count_timely(samples):
    return np.count_nonzero((samples[:, 1] <= LATENCY_TARGET) & (samples[:, 2] == 1))


async def find_sustainable_rate(urls, token):
    sustainable_rate, rate, failure_count = 0, 1000, 0
    while failure_count < 2:  # One stall must not end the ramp.
        queries, writes = await offer_load(urls, token, rate, 3)
        if count_timely(queries) >= 0.99 * len(queries) and writes[:, 2].mean() >= 0.99:
            sustainable_rate, rate, failure_count = rate, round(1.15 * rate), 0
        else:
            failure_count += 1
            await asyncio.sleep(2)
    return sustainable_rate


async def choose_failing_peers(ring, role):
    async with HttpClient([ring.peers[0]["url"]]) as client:
        request = client.servers[0].format_request("GET", "/v1/ring")
        _, body = await client.fetch_response(client.servers[0], request, CLIENT_TIMEOUT)
    first, *_, last = json.loads(body)["ranges"]
    holders = [
        next(name for name in each["voters"] if name != each["leader"]) for each in (first, last)
    ]
    names = {
        "leader": [first["leader"]],
        "holder": holders[:1],
        "host": [first["leader"], holders[1]],
    }
    return [peer for peer in ring.peers if peer["name"] in names[role]]


async def run_step(ring, token, rate, step):
    urls = [peer["url"] for peer in ring.peers]
    if step[0].isdigit():
        queries, writes = await offer_load(urls, token, float(step) * rate, 10, is_verbose=True)
        summary = f"{count_timely(queries) / 10 / rate:.0%} of the sustainable rate in time"
        seconds = [count_timely(queries[queries[:, 0] // 1 == second]) for second in range(10)]
    else:
        action, role = step.split("-")
        peers = await choose_failing_peers(ring, role)
        for peer in peers:
            urls.remove(peer["url"])
            asyncio.get_running_loop().call_later(2, os.kill, peer["pid"], SIGNALS[action])
        queries, writes = await offer_load(urls, token, FAULT_LOAD * rate, 2 + FAULT_WINDOW, True)
        seconds = [
            round(1000 * np.percentile(queries[queries[:, 0] // 1 == second, 1], 99))
            for second in range(2 + FAULT_WINDOW)
        ]
        queries, summary = queries[queries[:, 0] >= 2], f"the {FAULT_WINDOW} s after it"
        for peer in peers if action == "pause" else ():
            os.kill(peer["pid"], signal.SIGCONT)
        ring.restart_peers()
    click.echo(
        f"{step}: {summary}; queries {describe_samples(queries)}; "
        f"writes {describe_samples(writes)}"
        f"\n  by second: {list(map(int, seconds))}"
    )


@click.command()
@click.argument("directory", type=Path)
@click.argument("steps", nargs=-1)
@click.option("--source", default="src", help="The build to measure.")
@click.option(
    "--rate", type=int, help="The sustainable queries a second. By default, a ramp finds them."
)
def main(directory, steps, source, rate):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    gc.disable()
    ring, (own_core, *peer_cores) = Ring(directory, source), sorted(os.sched_getaffinity(0))
    ring.cores = peer_cores
    try:
        ring.start_peers(PROFILE, 12, 200_000, 10_000)
        token = json.loads((directory / "cluster.json").read_text())["token"]
        os.sched_setaffinity(0, [own_core])
        urls = [peer["url"] for peer in ring.peers]
        uvloop.run(offer_load(urls, token, 500, 5))
        rate = rate or uvloop.run(find_sustainable_rate(urls, token))
        click.echo(f"sustainable: {rate} queries/s")
        for step in steps:
            time.sleep(12)  # Shedding lasts 10 s, and a member that returned catches up.
            uvloop.run(run_step(ring, token, rate, step))
    finally:
        ring.stop_peers()


if __name__ == "__main__":
    main()
