"""The memory, disk and bandwidth of one peer, for 100-character sources and 1 KiB of metadata.

The metadata is random hexadecimal text, which compresses to half. All peers form one group, and
the figures come from their metrics.

    python benchmarks/footprint.py --rows 250000
"""

import argparse
import time
import urllib.request
from pathlib import Path

import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from topicring import Client, LocalCluster

SETTLING_DURATION = 25.0  # Until the last checkpoint has ended, and free memory is returned.
REQUEST_COUNT = 500


def fetch_metrics(peer):
    with urllib.request.urlopen(f"{peer.url}/metrics", timeout=60) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


def generate_rows(rng, row_count):
    sources = [f"https://example.org/{rng.bytes(40).hex()}" for _ in range(row_count)]
    return rng.random((row_count, 16)), sources, [{"text": rng.bytes(506).hex()} for _ in sources]


def print_traffic(label, peers, unit_count, run):
    """Print the bytes per unit that `run` causes, on top of which comes the idle traffic."""
    before = {role: fetch_metrics(peer) for role, peer in peers.items()}
    run()
    for role, peer in peers.items():
        after = fetch_metrics(peer)
        rates = {
            f"{protocol} {direction}": round((after[key] - before[role][key]) / unit_count)
            for protocol in ("peer", "http")
            for direction in ("sent", "received")
            if (key := (f"topicring_{direction}_bytes_total", protocol))
        }
        print(f"bytes per {label}, {role}: {rates}", flush=True)


def print_memory(label, peers):
    for role, peer in peers.items():
        metrics = fetch_metrics(peer)
        with Client(peer.url) as client:
            status = Path(f"/proc/{client.get_status().pid}/status").read_text()
        peak_kib = int(status.partition("VmHWM:")[2].split()[0])
        print(
            f"{label}, {role}: {metrics['process_resident_memory_bytes',] / 2**20:.0f} MiB "
            f"resident, {peak_kib / 1024:.0f} at the peak, "
            f"{metrics['topicring_stored_bytes',] / 2**20:.0f} stored",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=250_000)
    row_count, rng = parser.parse_args().rows, np.random.default_rng(0)
    with LocalCluster(5) as cluster, Client(cluster.urls[0]) as observer:
        leader = cluster.get_peer(observer.get_status().leader_name)
        entry, follower, *_ = (peer for peer in cluster.peers if peer.name != leader.name)
        peers = {"leader": leader, "entry": entry, "follower": follower}
        print_memory("empty", peers)
        with Client(entry.url, token=cluster.token) as client:

            def load_rows():
                for start in range(0, row_count, 50_000):
                    client.register_many(*generate_rows(rng, min(50_000, row_count - start)))

            def register_singly():
                for row in zip(*generate_rows(rng, REQUEST_COUNT), strict=True):
                    client.register(*row)

            def send_queries():
                for vector in rng.random((REQUEST_COUNT, 16)):
                    client.query(vector, k=20)

            print_traffic("imported row", peers, row_count, load_rows)
            print_traffic("single write", peers, REQUEST_COUNT, register_singly)
            print_traffic("top-20 query", peers, REQUEST_COUNT, send_queries)
        duration = SETTLING_DURATION
        print_traffic("idle second", peers, duration, lambda: time.sleep(duration))
        print_memory(f"{row_count} rows", peers)


if __name__ == "__main__":
    main()
