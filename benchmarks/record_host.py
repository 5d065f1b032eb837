"""Prints one JSON line of cumulative counters of this Linux host and its peers, at each interval.

    python benchmarks/record_host.py DIR/cluster.json > HOST.jsonl

`benchmarks/time_table.py` turns the files of all hosts into a table of where the time went.
"""

import argparse
import json
import shutil
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import psutil

STATUS_TIMEOUT = 1.0


def read_pressure(resource: str) -> float:
    """Return the seconds in which some task waited for `resource`."""
    with suppress(OSError):
        return int(Path("/proc/pressure", resource).read_text().split()[4].split("=")[1]) / 1e6
    return 0.0


def read_host_counters() -> dict[str, float]:
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    interfaces = psutil.net_io_counters(pernic=True).items()
    return {
        "time": time.time(),
        "cores": psutil.cpu_count(),
        "busy": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "iowait": cpu.iowait,
        "idle": cpu.idle,
        "steal": cpu.steal,
        "cpu_wait": read_pressure("cpu"),
        "disk_wait": read_pressure("io"),
        "read_mb": disk.read_bytes / 1e6,
        "written_mb": disk.write_bytes / 1e6,
        # A tunnel's bytes appear on two interfaces.
        "sent_mb": max((nic.bytes_sent for name, nic in interfaces if name != "lo"), default=0)
        / 1e6,
        "available_mb": psutil.virtual_memory().available / 1e6,
    }


class PeerReader:
    def __init__(self, cluster_path: Path) -> None:
        self._cluster_path = cluster_path
        # The last readings, so that the sums do not fall when a peer is slow or has gone.
        self._cpu_times: dict[int, tuple[float, float]] = {}
        self._statuses: dict[str, dict] = {}

    def read_counters(self) -> dict[str, float]:
        if not self._cluster_path.exists():
            return {}
        peers = json.loads(self._cluster_path.read_text())["peers"]
        for peer in peers:
            with suppress(psutil.Error, OSError, KeyError):
                self._cpu_times[peer["pid"]] = psutil.Process(peer["pid"]).cpu_times()[:2]
                with urllib.request.urlopen(
                    f"{peer['url']}/v1/status", None, STATUS_TIMEOUT
                ) as body:
                    self._statuses[peer["name"]] = json.load(body)
        statuses = self._statuses.values()
        return {
            "peers": len(peers),
            "ready": sum(status["ready"] for status in statuses),
            "leaders": sum(status["role"] == "leader" for status in statuses),
            "rows": sum(status["descriptor_count"] for status in statuses),
            "moved_rows": sum(status["handoff_row_count"] for status in statuses),
            "searches": sum(status["search_count"] for status in statuses),
            "peer_user": sum(user for user, _ in self._cpu_times.values()),
            "peer_system": sum(system for _, system in self._cpu_times.values()),
            "free_disk_mb": shutil.disk_usage(self._cluster_path).free / 1e6,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_path", type=Path)
    parser.add_argument("--interval", type=float, default=10.0, help="in seconds")
    options = parser.parse_args()
    reader = PeerReader(options.cluster_path)
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        counters = read_host_counters() | reader.read_counters()
        rounded = {name: round(value, 1) for name, value in counters.items()}
        print(json.dumps(rounded, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
