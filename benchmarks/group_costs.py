"""The CPU time of writes, a bulk load, a restart and a join, in one group of 20.

Usage: python benchmarks/group_costs.py [--rows 250000] [--seconds 8]

The defaults are one range's share at 1,000 peers: 250,000 rows in entries of 200, and 10 writes a
second. The script uses only the public API, so it also runs with older releases.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from topicring import Client, LocalCluster

PEER_COUNT = 20
ENTRY_ROWS = 200
WRITE_RATE = 10
SETTLE_SECONDS = 7
LINK_SECONDS = 12  # Links open gradually after the start.


def read_cpu_seconds(cluster):
    """The id is what clock_getcpuclockid(3) returns."""
    return np.array([time.clock_gettime((~peer.pid << 3) | 2) for peer in cluster.peers])


def read_peak_mib(cluster):
    statuses = [Path(f"/proc/{peer.pid}/status").read_text() for peer in cluster.peers]
    return np.mean([int(status.partition("VmHWM:")[2].split()[0]) for status in statuses]) / 1024


def measure_load(cluster, client, vectors):
    sources = [f"https://data.example/datasets/{index:027d}" for index in range(len(vectors))]
    before = read_cpu_seconds(cluster)
    client.register_many(vectors, sources, batch_size=ENTRY_ROWS, concurrency=16)
    time.sleep(SETTLE_SECONDS)
    microseconds = 1e6 * (read_cpu_seconds(cluster) - before).mean() / len(vectors)
    print(f"load: {microseconds:.1f} us per row and member")


def measure_writes(cluster, client, vectors):
    before, start_time, ids = read_cpu_seconds(cluster), time.monotonic(), []
    for index, vector in enumerate(vectors):
        time.sleep(max(0, start_time + index / WRITE_RATE - time.monotonic()))
        if index % 2:
            client.delete(ids.pop())
        else:
            ids.append(client.register(vector, f"https://data.example/writes/{index}"))
    costs = 1000 * (read_cpu_seconds(cluster) - before) / len(vectors)
    print(f"write: {costs.sum():.1f} ms, busiest {costs.max():.2f}, median {np.median(costs):.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=250_000)
    parser.add_argument("--seconds", type=int, default=8, help="of single writes")
    options = parser.parse_args()
    rng = np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as directory:
        with (
            LocalCluster(PEER_COUNT, directory, group_size=PEER_COUNT) as cluster,
            Client(cluster.urls, cluster.token) as client,
        ):
            time.sleep(LINK_SECONDS)
            measure_writes(cluster, client, rng.random((WRITE_RATE * options.seconds, 16)))
            measure_load(cluster, client, rng.random((options.rows, 16), np.float32))
        start_time = time.monotonic()
        with LocalCluster(PEER_COUNT, directory) as cluster:
            print(
                f"restart: {time.monotonic() - start_time:.1f} s, "
                f"{read_cpu_seconds(cluster).mean():.2f} s of CPU and a peak RSS of "
                f"{read_peak_mib(cluster):.0f} MiB per member"
            )
            cluster.add_peers(1)
            print(f"join: {read_cpu_seconds(cluster)[-1]:.2f} s of CPU")


if __name__ == "__main__":
    main()
