"""Takes a quarter of the peers away under load, and measures what their return costs.

Run from the repository root: python -m benchmarks.return_cost --help
"""

import argparse
import asyncio
import json
import random
import shutil
import time

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.traffic_skew import measure_exchange
from topicring.bench.api import ExchangeApi
from topicring.bench.http_client import HttpClient
from topicring.bench.settings import Settings, Target
from topicring.cluster.local import LocalCluster
from topicring.model.api import Ring
from topicring.model.ring import COPY_COUNT

PREPARATION_TIME = 6.0
WARMUP = 10.0  # Excludes the failover.
POLL_INTERVAL = 0.25
STAGE_FIGURES = ("query_count", "query_misses", "worst_10_s_p99_ms", "longest_write_stall_ms")


async def fetch_ranges(urls):
    async with HttpClient(urls[:1]) as client:
        return (await ExchangeApi(client, "").read_json("/v1/ring", Ring)).ranges


def measure_usage(peers):
    """Return the CPU seconds of `peers`, and the MiB that they have written to disk."""
    processes = [psutil.Process(peer.pid) for peer in peers]
    return (
        sum(sum(process.cpu_times()[:2]) for process in processes),
        sum(process.io_counters().write_bytes for process in processes) / 2**20,
    )


def stop_peers(cluster, peers, fault):
    for peer in peers:
        if fault == "pause":
            psutil.Process(peer.pid).suspend()
            continue
        cluster.kill_peer(peer.name)
        peer.find_watermark_path().unlink()
        if fault == "wipe":
            shutil.rmtree(peer.data_dir)


def resume_peers(cluster, peers, fault):
    if fault == "pause":
        for peer in peers:
            psutil.Process(peer.pid).resume()
    else:
        cluster._launcher._start_peers(peers, time.monotonic() + 300)  # All at once.


async def wait_until_all_serve(urls, peer_count):
    while True:
        names = {
            name
            for entry in await fetch_ranges(urls)
            for name in entry.voters + entry.learners
            if name not in entry.unreachable + entry.lagging
        }
        if len(names) == peer_count:
            return
        await asyncio.sleep(POLL_INTERVAL)


async def measure_return(cluster, options):
    settings = Settings(descriptor_count=options.descriptors, idle_duration=0, duration=0)
    await measure_exchange(Target(cluster.urls, cluster.urls, cluster.token), settings)
    ranges = await fetch_ranges(cluster.urls)
    names = [name for entry in ranges for name in entry.voters[COPY_COUNT:] + entry.learners]
    absent = list(map(cluster.get_peer, random.Random(0).sample(names, options.peers // 4)))
    others = [peer for peer in cluster.peers if peer not in absent]
    urls = [peer.url for peer in others]
    settings = replace(
        settings,
        seed=random.getrandbits(32),
        settle_time=0,
        query_rates=(options.query_rate,),
        write_rate=options.peers,
        start_at=time.time() + PREPARATION_TIME,
        warmup=WARMUP,
        duration=options.absence + options.duration - WARMUP,
        process_count=1,
        check_count=100,
    )
    load = asyncio.create_task(measure_exchange(Target(urls, urls, cluster.token), settings))
    await asyncio.sleep(PREPARATION_TIME)
    cpu_before, disk_before = measure_usage(absent) if options.fault == "pause" else (0, 0)
    await asyncio.to_thread(stop_peers, cluster, absent, options.fault)
    await asyncio.sleep(options.absence)
    returned_at = time.monotonic()
    await asyncio.to_thread(resume_peers, cluster, absent, options.fault)
    await wait_until_all_serve(urls, options.peers)
    return_seconds = time.monotonic() - returned_at
    cpu_after, disk_after = measure_usage(absent)
    stage = (await load).stages[0]
    return {
        "seconds_until_all_serve": round(return_seconds, 1),
        "cpu_seconds_of_returning_peers": round(cpu_after - cpu_before, 1),
        "mib_written_by_returning_peers": round(disk_after - disk_before),
        **{name: stage[name] for name in STAGE_FIGURES},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=("pause", "reboot", "wipe"), default="pause")
    parser.add_argument("--absence", type=float, default=60, help="in seconds")
    parser.add_argument("--duration", type=float, default=25, help="seconds of load afterwards")
    parser.add_argument("--peers", type=int, default=40)
    parser.add_argument("--group-size", type=int, default=10)
    parser.add_argument("--descriptors", type=int, default=2_000_000)
    parser.add_argument("--query-rate", type=float, default=300, help="per second")
    parser.add_argument("--data-dir", help="keeps the loaded exchange for later runs")
    options = parser.parse_args()
    if options.absence + options.duration <= WARMUP:
        parser.error(f"--absence plus --duration must exceed the warm-up of {WARMUP:g} s")
    with LocalCluster(
        options.peers, options.data_dir, bounds=(0.0, 1.0), group_size=options.group_size
    ) as cluster:
        print(json.dumps(uvloop.run(measure_return(cluster, options))))


if __name__ == "__main__":
    main()
