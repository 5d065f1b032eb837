"""Time `import`, `export` and an unchanged `sync` in each format, on a local cluster of 5 peers.

Usage: python benchmarks/file_commands.py ROW_COUNT [--formats csv jsonl] [--repeats 3]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from topicring import Client, LocalCluster

CHUNK_ROW_COUNT = 100_000


def load_descriptors(cluster, row_count):
    rng = np.random.default_rng(0)
    with Client(cluster.urls, cluster.token) as client:
        for start in range(0, row_count, CHUNK_ROW_COUNT):
            indices = range(start, min(start + CHUNK_ROW_COUNT, row_count))
            client.register_many(
                rng.random((len(indices), 16), np.float32),
                [f"https://data.example/datasets/{index}" for index in indices],
                [{"title": f"Data set number {index}"} for index in indices],
            )


def measure_command(cluster, label, *arguments):
    """Run one command as a new process, print its costs, and return its JSON report."""
    environment = {**os.environ, "TOPICRING_URL": cluster.urls[0], "TOPICRING_TOKEN": cluster.token}
    command = [sys.executable, "-m", "topicring", *arguments, "--json"]
    start_time = time.perf_counter()
    process = psutil.Popen(command, env=environment, stdout=subprocess.PIPE)
    peak_bytes = 0  # Sampled, because a child's ru_maxrss includes its parent's memory.
    while process.status() != psutil.STATUS_ZOMBIE:
        peak_bytes = max(peak_bytes, process.memory_info().rss)
        time.sleep(0.005)
    wall_seconds = time.perf_counter() - start_time
    cpu_seconds = sum(process.cpu_times()[:2])
    costs = f"{wall_seconds:6.2f} s wall {cpu_seconds:6.2f} s CPU {peak_bytes >> 20:4} MiB"
    print(f"{label:8} {arguments[0]:7} {costs}", flush=True)
    return json.loads(process.communicate()[0])


def measure_format(cluster, directory, file_format, row_count):
    path = f"{directory}/catalog.{file_format}"
    counts = [
        measure_command(cluster, file_format, "export", "--output", path)["exported"],
        measure_command(cluster, file_format, "import", path)["imported"],
        # Without the comparison, every row is written, as in a first import.
        measure_command(cluster, "+writes", "import", path, "--remove-field", "*")["imported"],
        measure_command(cluster, file_format, "sync", path)["unchanged"],
    ]
    if counts != [row_count] * len(counts):
        raise SystemExit(f"expected {row_count} rows from each command, got {counts}")


def measure_changing_import(cluster, directory):
    """Import a file in which every row's metadata differs from the published one."""
    path = Path(directory, "changed.jsonl")
    measure_command(cluster, "jsonl", "export", "--output", str(path))
    path.write_bytes(path.read_bytes().replace(b"Data set", b"Data set,"))
    measure_command(cluster, "changed", "import", str(path))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--formats", nargs="*", default=["csv", "tsv", "jsonl", "parquet"])
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    with LocalCluster(peers=5) as cluster, tempfile.TemporaryDirectory() as directory:
        load_descriptors(cluster, options.row_count)
        for file_format in options.formats * options.repeats:
            measure_format(cluster, directory, file_format, options.row_count)
        for _ in range(options.repeats):
            measure_changing_import(cluster, directory)


if __name__ == "__main__":
    main()
