"""Time `sync` of a generated catalog: its first run, an unchanged file, and a day's changes.

It also runs under release 0.5.0. A run counts only if its summary has the expected counts.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from topicring import LocalCluster
from topicring.bench.rows import derive_metadata, format_loaded_source

DIMENSIONS = 16
CHUNK_ROW_COUNT = 10_000
# Of every 1,000 rows, on the second day.
EDITED_COUNT, MOVED_COUNT, WITHDRAWN_COUNT = 10, 5, 2


def generate_rows(row_count, row_size, moved_count=0, edited_count=0, withdrawn_count=0):
    for start in range(0, row_count, CHUNK_ROW_COUNT):
        vectors = np.random.default_rng(start).random((2, CHUNK_ROW_COUNT, DIMENSIONS)).round(7)
        for index, old, new in zip(range(start, row_count), *vectors.tolist(), strict=False):
            source, rank = format_loaded_source(index, row_size), index % 1000
            metadata = derive_metadata(source, row_size) or {"title": f"Data set number {index}"}
            if moved_count <= rank < moved_count + edited_count:
                metadata["title"] += ", revised"
            if rank < 1000 - withdrawn_count:
                yield source, new if rank < moved_count else old, metadata


def write_catalog(path, rows):
    """Return the options that publish all of its columns."""
    with path.open("w", newline="") as stream:
        if path.suffix == ".jsonl":
            for source, vector, metadata in rows:
                print(json.dumps({"source": source, "vector": vector, **metadata}), file=stream)
        else:
            writer = csv.writer(stream)
            for index, (source, vector, metadata) in enumerate(rows):
                if index == 0:
                    writer.writerow(["source", *metadata, *(f"v{i}" for i in range(DIMENSIONS))])
                writer.writerow([source, *metadata.values(), *vector])
    kinds = {name: "number" if type(metadata[name]) is int else "metadata" for name in metadata}
    return [f"--{kind}-column={name}" for name, kind in kinds.items() if name != "title"]


def measure_sync(cluster, label, arguments, expected_counts):
    def sum_peer_cpu():
        return sum(sum(psutil.Process(peer.pid).cpu_times()[:2]) for peer in cluster.peers)

    environment = {**os.environ, "TOPICRING_URL": cluster.urls[0], "TOPICRING_TOKEN": cluster.token}
    command = [sys.executable, "-m", "topicring", "sync", *map(str, arguments), "--json"]
    start_time, start_cpu = time.perf_counter(), sum_peer_cpu()
    process, peak_bytes = psutil.Popen(command, env=environment, stdout=subprocess.PIPE), 0
    while process.status() != psutil.STATUS_ZOMBIE:
        peak_bytes = max(peak_bytes, process.memory_info().rss)
        time.sleep(0.01)
    duration, client_cpu = time.perf_counter() - start_time, sum(process.cpu_times()[:4])
    report = json.loads(process.communicate()[0])
    if (counts := (report["registered"], report["deleted"])) != expected_counts:
        raise SystemExit(f"expected {expected_counts} registrations and deletions, got {counts}")
    print(
        f"{label:10} {duration:7.2f} s; CPU of the client {client_cpu:7.2f} s, of the peers "
        f"{sum_peer_cpu() - start_cpu:7.2f} s; {peak_bytes >> 20} MiB",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int, help="A multiple of 1,000.")
    parser.add_argument("--row-size", choices=["tiny", "realistic"], default="tiny")
    parser.add_argument("--format", choices=["csv", "jsonl"], default="csv")
    parser.add_argument("--peers", type=int, default=5)
    parser.add_argument("--move-all", action="store_true", help="End with new vectors for all.")
    options = parser.parse_args()
    row_count, thousands = options.row_count, options.row_count // 1000
    changes = MOVED_COUNT, EDITED_COUNT, WITHDRAWN_COUNT
    changed_counts = thousands * sum(changes[:2]), thousands * (MOVED_COUNT + WITHDRAWN_COUNT)
    runs = [
        ("first", (), (row_count, 0)),
        ("unchanged", (), (0, 0)),
        ("changed", changes, changed_counts),
    ]
    if options.move_all:
        moved_count = thousands * (1000 - MOVED_COUNT - WITHDRAWN_COUNT)
        runs.append(("all moved", (1000, 0, WITHDRAWN_COUNT), (moved_count, moved_count)))
    with (
        LocalCluster(options.peers, bounds=(0, 1), group_size=5) as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        path = Path(directory, f"catalog.{options.format}")
        for label, counts, expected_counts in runs:
            if label != "unchanged":
                columns = write_catalog(path, generate_rows(row_count, options.row_size, *counts))
            cluster.wait_until_ready()
            measure_sync(cluster, label, [path, *columns], expected_counts)


if __name__ == "__main__":
    main()
