"""Measures how real peers spread uneven traffic. Prints one Markdown row per window.

Run from the repository root: python -m benchmarks.traffic_skew --help
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import time
from dataclasses import dataclass

import msgspec
import uvloop
from msgspec.structs import replace

from topicring.bench import monitor, workload
from topicring.bench.api import ExchangeApi
from topicring.bench.http_client import HttpClient
from topicring.bench.report import build_report
from topicring.bench.runner import run_benchmark
from topicring.bench.settings import Settings, Target
from topicring.cluster.local import LocalCluster
from topicring.model.api import RegisterRequest, Ring

ROWS_PER_PEER = 12_500
PHASES = ("steady", "flash-crowd", "write-surge", "growth")
SURGE_CONCURRENCY = 32
STAGE_FIGURES = ("busiest_peer_cpu_over_mean", "query_p99_ms", "query_miss_percent", "write_p99_ms")


@dataclass
class Experiment:
    cluster: LocalCluster
    target: Target
    client: HttpClient
    settings: Settings
    options: argparse.Namespace


async def measure_exchange(target, settings):
    measurements = await run_benchmark(target, settings, lambda _: None)
    if measurements.violations:
        raise SystemExit("\n".join(measurements.violation_examples))
    return build_report(measurements)


async def send_surge(experiment):
    """Register single descriptors in a corner of the bounds that no topic is near."""
    indices, rng, started_at = itertools.count(), random.Random(0), time.monotonic()

    async def send_registrations():
        for index in indices:
            delay = started_at + index / experiment.options.surge_rate - time.monotonic()
            if delay < -1:
                continue  # No burst after a stall.
            await asyncio.sleep(delay)
            vector = [rng.gauss(0.95, 0.02) for _ in range(workload.DIMENSIONS)]
            body = msgspec.json.encode(RegisterRequest(vector, f"https://surge.example/{index}"))
            api = ExchangeApi(experiment.client, experiment.target.token)
            await api.write_json("/v1/descriptors", body)

    await asyncio.gather(*(send_registrations() for _ in range(SURGE_CONCURRENCY)))


async def run_phase_load(experiment, phase):
    if phase == "write-surge":
        await send_surge(experiment)
    elif phase == "growth":
        await asyncio.sleep(3)  # Until the first window has begun.
        await asyncio.to_thread(experiment.cluster.add_peers, experiment.options.peers // 5)


async def count_moved_rows(client):
    statuses = await monitor.read_statuses(client)
    return sum(status.handoff_row_count for _, status in statuses.values())


async def measure_window(experiment, settings):
    async with HttpClient(experiment.cluster.urls) as client:
        moved_count = await count_moved_rows(client)
        settings = replace(settings, seed=random.getrandbits(32))
        report = await measure_exchange(experiment.target, settings)
        ranges = (await ExchangeApi(client, "").read_json("/v1/ring", Ring)).ranges
        return {
            "moved_rows": await count_moved_rows(client) - moved_count,
            "largest_range_over_mean": report.summary["largest_range_over_mean"],
            "largest_group": max(len(entry.voters + entry.learners) for entry in ranges),
            "highest_write_rate": max(entry.write_rate for entry in ranges),
            **{name: report.stages[0][name] for name in STAGE_FIGURES},
        }


async def run_phase(experiment, phase):
    settings = replace(experiment.settings, hot_share=0.3 if phase == "flash-crowd" else 0.0)
    load_task = asyncio.create_task(run_phase_load(experiment, phase))
    started_at, elapsed = time.monotonic(), 0.0
    while elapsed < experiment.options.phase_duration:
        figures = await measure_window(experiment, settings)
        if not elapsed:
            print(f"\n| {phase}: seconds | {' | '.join(figures).replace('_', ' ')} |")
            print("|---" * (1 + len(figures)) + "|")
        elapsed = time.monotonic() - started_at
        cells = (f"{round(value, 2):,}" for value in figures.values())
        print(f"| {elapsed:.0f} | {' | '.join(cells)} |", flush=True)
    load_task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await load_task


async def run_phases(cluster, options):
    target = Target(cluster.urls, cluster.urls, cluster.token)
    settings = Settings(
        descriptor_count=ROWS_PER_PEER * options.peers,
        load_order=options.load_order,
        idle_duration=0,
        query_rates=(options.query_rate or 3.0 * options.peers,),
        write_rate=options.peers / 2,
        hot_topic=options.hot_topic,
        warmup=1,
        duration=15,
        check_count=200,
    )
    summary = (await measure_exchange(target, replace(settings, duration=0))).summary
    for name in ("load_rate", "settle_seconds", "largest_range_over_mean"):
        print(f"{name}: {summary[name]}")
    settings = replace(settings, load="never", settle_time=0)
    async with HttpClient(target.urls) as client:
        for phase in options.phases:
            await run_phase(Experiment(cluster, target, client, settings, options), phase)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    parser.add_argument("--phase-duration", type=float, default=110, help="in seconds")
    parser.add_argument("--peers", type=int, default=200)
    parser.add_argument("--group-size", type=int)
    parser.add_argument("--load-order", choices=("random", "topic"), default="random")
    parser.add_argument("--hot-topic", type=int, default=0)
    parser.add_argument("--surge-rate", type=float, default=500, help="writes per second")
    parser.add_argument("--query-rate", type=float, help="per second; default: 3 for each peer")
    options = parser.parse_args()
    group_size = options.group_size or "auto"
    with LocalCluster(options.peers, bounds=(0.0, 1.0), group_size=group_size) as cluster:
        uvloop.run(run_phases(cluster, options))


if __name__ == "__main__":
    main()
