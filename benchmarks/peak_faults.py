"""Queries beside single writes in a small ring: under overload, and while peers fail.

    python -m benchmarks.peak_faults DIRECTORY [--source SRC] [--rate 3000] [STEP...]

A step is a multiple of the sustainable rate, such as 2, or a fault at 70% of that rate, such as
kill-leader or pause-host. The load is an open loop without retries, with one write for 6 queries,
through the peers that do not fail. The peers get up to 4 cores, and as many others generate load.
"""

import asyncio
import collections
import functools
import gc
import json
import os
import random
import resource
import signal
import time
from concurrent.futures import ProcessPoolExecutor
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
MAX_PEER_CORES = 4
START_DELAY = 1.0
FAULT_LOAD = 0.7
FAULT_DELAY = 2
FAULT_WINDOW = 10
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


async def send_requests(urls, token, rate, start_time, duration):
    bodies = build_queries(PROFILE, "plain", 20_000, random.randrange(2, 1 << 30))
    await asyncio.sleep(start_time - time.monotonic())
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
        due_time = start_time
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
    return samples, failures, max_delay


def run_generator(*arguments):
    random.seed()
    return uvloop.run(send_requests(*arguments))


def offer_load(urls, token, rate, duration, is_verbose=False, fault=None):
    """Return for the queries, and for the writes: scheduled time, latency and success."""
    count, start_time = len(os.sched_getaffinity(0)), time.monotonic() + START_DELAY
    with ProcessPoolExecutor(count) as pool:
        arguments = urls, token, rate / count, start_time, duration
        futures = [pool.submit(run_generator, *arguments) for _ in range(count)]
        if fault:
            time.sleep(start_time + FAULT_DELAY - time.monotonic())
            fault()
        samples, counters, delays = zip(*(future.result() for future in futures), strict=True)
    failures, max_delay = sum(counters, collections.Counter()), max(delays)
    if is_verbose:
        click.echo(f"the generator was at most {1000 * max_delay:.0f} ms behind")
        for (is_write, status, message), count in failures.most_common(5):
            click.echo(f"  {count} {'writes' if is_write else 'queries'}: {status} {message}")
    return tuple(np.concatenate(parts) for parts in zip(*samples, strict=True))


def describe_samples(samples):
    latencies = samples[samples[:, 2] == 1, 1] if samples[:, 2].any() else [np.nan]
    p50, p99 = 1000 * np.percentile(latencies, [50, 99])
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, {1 - samples[:, 2].mean():.2%} missed"


def count_timely(samples):
    return np.count_nonzero((samples[:, 1] <= LATENCY_TARGET) & (samples[:, 2] == 1))


def find_sustainable_rate(urls, token):
    sustainable_rate, rate, failure_count = 0, 1000, 0
    while failure_count < 2:  # One stall must not end the ramp.
        queries, writes = offer_load(urls, token, rate, 3)
        if count_timely(queries) >= 0.99 * len(queries) and writes[:, 2].mean() >= 0.99:
            sustainable_rate, rate, failure_count = rate, round(1.15 * rate), 0
        else:
            failure_count += 1
            time.sleep(2)
    return sustainable_rate


async def choose_failing_peers(ring, role):
    async with HttpClient([ring.peers[0]["url"]]) as client:
        request = client.servers[0].format_request("GET", "/v1/ring")
        _, body = await client.fetch_response(client.servers[0], request, CLIENT_TIMEOUT)
    first, *_, last = json.loads(body)["ranges"]
    holders = [
        next(name for name in status["voters"] if name != status["leader"])
        for status in (first, last)
    ]
    names = {
        "leader": [first["leader"]],
        "holder": holders[:1],
        "host": [first["leader"], holders[1]],
    }
    return [peer for peer in ring.peers if peer["name"] in names[role]]


def signal_peers(peers, number):
    for peer in peers:
        os.kill(peer["pid"], number)


def run_step(ring, token, rate, step):
    urls = [peer["url"] for peer in ring.peers]
    if step[0].isdigit():
        queries, writes = offer_load(urls, token, float(step) * rate, 10, is_verbose=True)
        summary = f"{count_timely(queries) / 10 / rate:.0%} of the sustainable rate in time"
        seconds = [count_timely(queries[queries[:, 0] // 1 == second]) for second in range(10)]
        summary += f", {queries[:, 2].sum() / 10 / rate:.0%} at all"
    else:
        action, role = step.split("-")
        peers = uvloop.run(choose_failing_peers(ring, role))
        urls = [peer["url"] for peer in ring.peers if peer not in peers]
        fault = functools.partial(signal_peers, peers, SIGNALS[action])
        duration = FAULT_DELAY + FAULT_WINDOW
        queries, writes = offer_load(urls, token, FAULT_LOAD * rate, duration, True, fault)
        seconds = [
            round(1000 * np.percentile(queries[queries[:, 0] // 1 == second, 1], 99))
            for second in range(duration)
        ]
        queries, summary = queries[queries[:, 0] >= FAULT_DELAY], f"the {FAULT_WINDOW} s after it"
        signal_peers(peers if action == "pause" else (), signal.SIGCONT)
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
    ring, cores = Ring(directory, source), sorted(os.sched_getaffinity(0))
    core_count = min(len(cores) // 2, MAX_PEER_CORES)
    ring.cores = cores[:core_count]
    try:
        ring.start_peers(PROFILE, 12, 200_000, 10_000)
        token = json.loads((directory / "cluster.json").read_text())["token"]
        os.sched_setaffinity(0, cores[-core_count:])
        urls = [peer["url"] for peer in ring.peers]
        offer_load(urls, token, 500, 5)
        rate = rate or find_sustainable_rate(urls, token)
        click.echo(f"sustainable: {rate} queries/s")
        for step in steps:
            time.sleep(12)  # Shedding lasts 10 s, and a member that returned catches up.
            run_step(ring, token, rate, step)
    finally:
        ring.stop_peers()


if __name__ == "__main__":
    main()
