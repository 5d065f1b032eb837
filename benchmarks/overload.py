"""Goodput under overload, and the latency of top-20 queries beside a client that saturates a peer.

    python benchmarks/overload.py [--entry-peers 10] [--only overload]

It uses only the public API and the benchmark's HTTP client, so it also runs against release 0.3.0.
All clients share one address. Latency counts from the scheduled send time. Goodput is the rate of
complete answers within 300 ms. Clients ignore `Retry-After`. Five times the rate of a peer needs
about two cores of clients, so with several entry peers, confine them with --peer-cores.
"""

import argparse
import asyncio
import functools
import gc
import itertools
import math
import os
import random
import resource
import time
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np
import uvloop

from topicring import Client, LocalCluster
from topicring.bench.http_client import HttpClient
from topicring.bench.workload import generate_vectors

LATENCY_TARGET = 0.3
TIMEOUT_MS = 500
CLIENT_TIMEOUT = 5.0
MAX_CONNECTIONS = 3600  # To one peer, from all processes. A peer keeps 4,096.
RAMP_FACTOR = 1.15
LIGHT_RATE = 100
SENDS_PER_YIELD = 64  # A client that is behind its schedule must still read responses.
HEAVY_CLIENTS = [("top-1000", 32), ("single writes", 256), ("single writes", 2000), ("batches", 8)]
START_DELAY = 0.5
SETTLING_TIME = 2.0


def build_requests(server, kind, token, seed):
    """Return an endless iterator of requests."""
    vectors = generate_vectors("topics", 2000, seed).tolist()
    if kind in ("top-20", "top-1000"):
        path, k = f"/v1/query?timeout_ms={TIMEOUT_MS}", int(kind.removeprefix("top-"))
        bodies = [msgspec.json.encode({"vector": vector, "k": k}) for vector in vectors]
        return itertools.cycle([server.format_request("POST", path, body) for body in bodies])
    rows = [{"vector": vector, "source": f"https://data.example/{seed}"} for vector in vectors]
    path, headers = "/v1/descriptors", f"Authorization: Bearer {token}\r\n"
    if kind == "batches":
        path, rows = f"{path}/batch", [{"descriptors": rows[:1000]}, {"descriptors": rows[1000:]}]
    bodies = map(msgspec.json.encode, rows)
    return itertools.cycle([server.format_request("POST", path, body, headers) for body in bodies])


async def send_open_loop(urls, kind, token, start_time, duration, rate, max_in_flight, seed):
    """Return each request's status (0 without a free connection), latency and sending delay."""
    rng, samples, in_flight = random.Random(seed), [], set()

    def record_response(scheduled_time, lag, status, body):
        in_flight.remove(scheduled_time)
        is_partial = b'"partial":true' in body
        samples.append((206 if is_partial else status, time.monotonic() - scheduled_time, lag))

    async with HttpClient(urls) as client:
        targets = [(server, build_requests(server, kind, token, seed)) for server in client.servers]
        scheduled_time = start_time
        while (scheduled_time := scheduled_time + rng.expovariate(rate)) < start_time + duration:
            if (delay := scheduled_time - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, 0.001))
            elif rng.randrange(SENDS_PER_YIELD) == 0:
                await asyncio.sleep(0)
            if len(in_flight) >= max_in_flight:
                samples.append((0, math.inf, -delay))
                continue
            server, requests = rng.choice(targets)
            in_flight.add(scheduled_time)
            handle_response = functools.partial(record_response, scheduled_time, -delay)
            deadline = scheduled_time + CLIENT_TIMEOUT
            client.send_request(server, next(requests), deadline, handle_response)
        while in_flight:
            await asyncio.sleep(0.01)
    return samples


async def send_closed_loop(urls, kind, token, start_time, duration, loop_count):
    """Return the number of accepted requests per second."""
    async with HttpClient(urls) as client:
        [server], statuses = client.servers, []
        requests = build_requests(server, kind, token, seed=3)

        async def send_requests():
            while time.monotonic() < start_time + duration:
                statuses.append((await client.fetch_response(server, next(requests), 20.0))[0])

        await asyncio.gather(*(send_requests() for _ in range(loop_count)))
    return statuses.count(200) / (duration + START_DELAY)


def run_client(function, *arguments):
    gc.disable()
    return uvloop.run(function(*arguments))


def offer_rate(pool, options, urls, rate, duration):
    count, start_time = options.processes, time.monotonic() + START_DELAY
    arguments = urls, "top-20", "", start_time, duration, rate / count
    max_in_flight = MAX_CONNECTIONS * min(len(urls), 4) // count
    futures = [
        pool.submit(run_client, send_open_loop, *arguments, max_in_flight, seed)
        for seed in range(10, 10 + count)
    ]
    samples = [item for future in futures for item in future.result()]
    statuses, latencies, lags = np.transpose(samples)
    return statuses, latencies, lags, np.sum((statuses == 200) & (latencies <= LATENCY_TARGET))


def measure_overload(pool, options, urls):
    sustainable_rate, rate = 0, options.first_rate * len(urls) ** 0.8
    offer_rate(pool, options, urls, rate, 1.0)  # Opens the links, and builds what is built lazily.

    def is_rate_sustained():
        statuses, _, _, timely_count = offer_rate(pool, options, urls, rate, options.seconds / 3)
        return timely_count >= 0.99 * len(statuses)

    while is_rate_sustained() or is_rate_sustained():  # One stall must not end the ramp.
        sustainable_rate, rate = rate, RAMP_FACTOR * rate
    if not sustainable_rate:
        raise SystemExit(f"--first-rate {rate} is not sustainable")
    print(f"{len(urls)} entry peers sustain {sustainable_rate:.0f}/s")
    for multiple in (2, 5):
        time.sleep(SETTLING_TIME)
        statuses, latencies, lags, timely_count = offer_rate(
            pool, options, urls, multiple * sustainable_rate, options.seconds
        )
        goodput = timely_count / options.seconds
        is_overrun = (statuses != 0) & (latencies > 1.5 * TIMEOUT_MS / 1000)
        print(
            f"at {multiple}x: goodput {goodput:.0f}/s = {goodput / sustainable_rate:.0%}; "
            f"later than 1.5 timeouts {is_overrun.mean():.2%}; "
            f"neither 200 nor 429 {np.isin(statuses, (0, 200, 429), invert=True).mean():.2%}; "
            f"no free connection {np.mean(statuses == 0):.0%}; "
            f"clients up to {1000 * lags.max():.0f} ms behind"
        )


def measure_fairness(pool, options, cluster):
    for kind, loop_count in HEAVY_CLIENTS:
        time.sleep(SETTLING_TIME)
        window = time.monotonic() + START_DELAY, options.seconds
        urls, token = cluster.urls[:1], cluster.token
        heavy = pool.submit(run_client, send_closed_loop, urls, kind, token, *window, loop_count)
        light = pool.submit(
            run_client, send_open_loop, urls, "top-20", token, *window, LIGHT_RATE, 1000, 2
        )
        statuses, latencies, _ = np.transpose(light.result())
        print(
            f"beside {loop_count} loops of {kind} ({heavy.result():.0f}/s): top-20 p99 "
            f"{1000 * np.percentile(latencies, 99):.0f} ms, {np.mean(statuses != 200):.1%} missed"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=10)
    parser.add_argument("--entry-peers", type=int, nargs="+", default=[1])
    parser.add_argument("--descriptors", type=int, default=125_000)
    parser.add_argument("--first-rate", type=float, default=2000, help="of the ramp, for one peer")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--processes", type=int, default=4, help="that generate the load")
    parser.add_argument("--peer-cores", type=int, help="the clients get the other cores")
    parser.add_argument("--only", choices=["overload", "fairness"])
    options = parser.parse_args()
    if options.processes < 2 and options.only != "overload":
        parser.error("fairness runs two clients at once, so --processes must be at least 2")
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with LocalCluster(options.peers) as cluster, ProcessPoolExecutor(options.processes) as pool:
        with Client(cluster.urls, cluster.token) as client:
            vectors = generate_vectors("topics", options.descriptors, 1)
            client.register_many(
                vectors, [f"https://data.example/{n}" for n in range(len(vectors))]
            )
        cluster.wait_until_ready()
        if options.peer_cores:
            cores = sorted(os.sched_getaffinity(0))
            for peer in cluster.peers:
                os.sched_setaffinity(peer.pid, cores[: options.peer_cores])
            os.sched_setaffinity(0, cores[options.peer_cores :])  # The pool has not forked yet.
        time.sleep(SETTLING_TIME)
        for count in () if options.only == "fairness" else options.entry_peers:
            measure_overload(pool, options, cluster.urls[:count])
        if options.only != "overload":
            measure_fairness(pool, options, cluster)


if __name__ == "__main__":
    main()
