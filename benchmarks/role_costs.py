"""Prints where a local ring's time goes: the machine's, and that of the peers in each role.

    python benchmarks/role_costs.py DIR/cluster.json

It reads Linux's scheduler statistics, and sends one request for each interval.
"""

import argparse
import json
import shutil
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from record_host import read_host_counters

COUNTER_NAMES = ("loop_ms", "threads_ms", "runnable_ms", "wakeups", "disk_read_kb", "written_kb")


def fetch_roles(peers: list[dict]) -> dict[str, str]:
    for peer in peers:
        with suppress(OSError), urllib.request.urlopen(f"{peer['url']}/v1/ring", None, 5) as body:
            roles = {}
            for key_range in json.load(body)["ranges"]:
                roles |= dict.fromkeys(key_range["learners"], "learner")
                roles |= dict.fromkeys(key_range.get("standby", ()), "standby")
                roles |= dict.fromkeys(key_range["voters"], "voter")
                roles[key_range["leader"]] = "leader"
            return roles
    return {}


def read_peer_counters(peers: list[dict]) -> dict[str, np.ndarray]:
    """Return the values of COUNTER_NAMES for each running peer."""
    counters = {}
    for peer in filter(lambda peer: peer["pid"], peers):
        with suppress(OSError, psutil.Error):
            process = psutil.Process(peer["pid"])
            schedstat = Path(f"/proc/{process.pid}/schedstat").read_text()
            loop_ns, runnable_ns, wakeup_count = map(int, schedstat.split())
            threads_ms = 1000 * sum(process.cpu_times()[:2]) - loop_ns / 1e6
            io = process.io_counters()
            values = loop_ns / 1e6, threads_ms, runnable_ns / 1e6, wakeup_count
            counters[peer["name"]] = np.array([*values, io.read_bytes / 1e3, io.write_bytes / 1e3])
    return counters


def print_host_rates(before: dict[str, float], after: dict[str, float], free_bytes: int) -> None:
    duration = after["time"] - before["time"]
    names = "busy", "iowait", "idle", "steal", "read_mb", "written_mb"
    print(
        time.strftime("%T machine, per second:"),
        *(f"{name}={(after[name] - before[name]) / duration:.1f}" for name in names),
        f"available_gb={after['available_mb'] / 1000:.0f} free_disk_gb={free_bytes / 1e9:.0f}",
    )


def print_role_rates(role: str, rates: list[np.ndarray]) -> None:
    means = dict(zip(COUNTER_NAMES, np.mean(rates, axis=0), strict=True))
    cores = len(rates) * (means["loop_ms"] + means["threads_ms"]) / 1000
    figures = (f"{name}={value:.1f}" for name, value in means.items())
    print(f"  {role}: count={len(rates)} cores={cores:.1f}, each per second:", *figures, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_path", type=Path)
    parser.add_argument("--interval", type=float, default=15.0, help="in seconds")
    options = parser.parse_args()
    host_before, before = read_host_counters(), {}
    while True:
        time.sleep(options.interval)
        peers = json.loads(options.cluster_path.read_text())["peers"]
        host_after, after = read_host_counters(), read_peer_counters(peers)
        print_host_rates(host_before, host_after, shutil.disk_usage(options.cluster_path).free)
        duration = host_after["time"] - host_before["time"]
        roles, rates = fetch_roles(peers), defaultdict(list)
        for name in before.keys() & after.keys() & roles.keys():
            rates[roles[name]].append((after[name] - before[name]) / duration)
        for role in sorted(rates):
            print_role_rates(role, rates[role])
        host_before, before = host_after, after


if __name__ == "__main__":
    main()
