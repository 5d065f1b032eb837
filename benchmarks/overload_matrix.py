"""Overloads the CPU, links, disk or memory of 5 real peers with each kind of request.

A closed loop measures the capacity. *Steady* clients then offer 40% of it throughout, and
*probe* clients send a few queries and single writes. *Burst* clients raise the total to 3 times the
capacity for a while. All are `AsyncClient`s with their default retries, each role with an address
and a publisher of its own.

A case passes if the steady and probe clients are as fast as before within 10 s, with the same term
and members. For a query, that counts from the start of the last burst call, so it includes the
retries. A write, a batch or a page has 60 s to wait for its turn, and is load until it ends. So
there it counts from the end of the last burst call.

Needs root, iproute2, nftables, openssl, loop devices, and the cgroup v1 cpu and blkio controllers.
`--python` selects the peers' release, and `--older-python` that of every second peer.

    python benchmarks/overload_matrix.py cpu link disk memory --kinds single query
"""

import argparse
import asyncio
import collections
import contextlib
import ctypes
import math
import multiprocessing
import os
import resource
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from gray_failures import Exchange, run_shell, wait_until
from request_kinds import INITIAL_ROW_COUNT, KINDS, MAX_ROW_COUNT, RequestGenerator, run_load

from topicring import AsyncClient, Client

PEER_COUNT = 5
ADDRESSES = [f"10.0.0.{host}" for host in range(1, PEER_COUNT + 1)]
CLIENT_HOSTS = {"steady": 101, "probe": 102, "burst": 103}
BURST_PROCESS_COUNT = 2
PROBE_KINDS = "query", "single"
PROBE_RATE = 4
OVERLOAD_FACTOR = 3
CAPACITY_DURATION = 10
WARMUP_DURATION = 4
BASELINE_DURATION = 10
MIN_BASELINE_CALLS = 2
SETTLING_DURATION = 30  # After the first load, for the range's dictionary and its merges.
RECOVERY_TIMEOUT = 10
OBSERVED_DURATION = 18  # After the overload.
WINDOW_DURATION = 2
STABLE_WINDOW_COUNT = 3  # A later slow window is reported apart: a merge or the host may cause it.

MEGABITS_PER_SECOND = 10  # Of each peer, in each direction.
CPU_CORE_SHARE = 0.5  # Of all peers together, as are the disk's limits.
DISK_LIMITS = {"write_bps": 3 << 20, "write_iops": 400, "read_bps": 20 << 20, "read_iops": 2000}
MAX_MEMORY_BYTES = 450 << 20  # Of each peer.

TABLE_HEADER = """\
| Bottleneck | Kind | Capacity, calls/s | Goodput | Burst calls | Other calls meanwhile | Drain, s \
| Recovery, s | Slow later, s | Peak MiB | Term and members | Result |
|---|---|--:|--:|---|---|--:|--:|--:|--:|---|---|"""

# The forked clients read these times, so that the benchmark can end a load at any moment.
end_times = {role: multiprocessing.Value("d", math.inf, lock=False) for role in CLIENT_HOSTS}


def create_client(client_type, addresses, token, certificate_path):
    context = certificate_path and ssl.create_default_context(cafile=certificate_path)
    urls = [f"{'https' if context else 'http'}://{address}:7400" for address in addresses]
    return client_type(urls, token, allow_insecure_token=True, ssl_context=context)


class MixedExchange(Exchange):
    older_python = certificate_path = None

    def enable_https(self):
        path = self.certificate_path = self.directory / "https.pem"
        names = ",".join(f"IP:{address}" for address in ADDRESSES)
        run_shell(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365 "
            "-subj /CN=ring "
            f"-addext subjectAltName={names} -keyout {path} -out {path} 2>/dev/null"
        )
        self.http_options = ["--http-cert", str(path), "--http-key", str(path)]

    def connect(self, host):
        return create_client(Client, [ADDRESSES[host - 1]], self._token, self.certificate_path)

    def start_peer(self, host, name=None):
        python = self._python
        self._python = self.older_python if self.older_python and host % 2 == 0 else python
        super().start_peer(host, name)
        self._python = python

    def add_clients(self):
        self.tokens = {}
        for role, host in CLIENT_HOSTS.items():
            self.add_host(host)
            result = self.run_command("issue-token", "--publisher", role, "--write-rate", "0")
            self.tokens[role] = result.stdout.strip()

    def get_membership(self):
        """Return the highest term, and the members of each range."""
        term = max(self.connect(host).get_status(timeout=30).term for host in self.processes)
        ranges = self.connect(1).get_ring(timeout=30).ranges
        return term, [(sorted(entry.voters), sorted(entry.learners)) for entry in ranges]

    def take_peak_memory(self):
        """Return the largest resident size of any peer since the last call."""
        sizes = []
        for process in self.processes.values():
            status = Path(f"/proc/{process.pid}/status").read_text()
            sizes.append(int(status.partition("VmHWM:")[2].split()[0]) << 10)
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")
        return max(sizes)


def limit_links(exchange):
    qdisc = f"root tbf rate {MEGABITS_PER_SECOND}mbit burst 64kb latency 50ms"
    for host in exchange.processes:
        run_shell(f"tc qdisc add dev v{host} {qdisc} && tc -n h{host} qdisc add dev eth0 {qdisc}")


def limit_cpu(exchange):
    quota = int(20_000 * CPU_CORE_SHARE)
    exchange.limit_peers("cpu", {"cfs_period_us": 20_000, "cfs_quota_us": quota})


def limit_disk(exchange):
    """The page cache would serve all reads, so a thread drops the peers' files from it."""
    device = exchange.directory.stat().st_dev
    number = f"{os.major(device)}:{os.minor(device)}"
    limits = {f"throttle.{name}_device": f"{number} {rate}" for name, rate in DISK_LIMITS.items()}
    exchange.limit_peers("blkio", limits)
    is_finished = threading.Event()

    def drop_cached_files():
        while not is_finished.wait(0.5):
            with contextlib.suppress(FileNotFoundError):  # A merge has deleted it.
                for path in filter(Path.is_file, exchange.directory.glob("data*/**/*")):
                    with path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    thread = threading.Thread(target=drop_cached_files)
    thread.start()
    exchange.cleanup.callback(thread.join)
    exchange.cleanup.callback(is_finished.set)


# Requests pile up in memory only behind another limit, so `memory` adds `--max-memory` to `cpu`.
BOTTLENECKS = {"cpu": limit_cpu, "link": limit_links, "disk": limit_disk, "memory": limit_cpu}


def run_client(role, token, certificate_path, kind_name, call_rate, index, concurrency):
    with Path(f"/run/netns/h{CLIENT_HOSTS[role]}").open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace of {role}")
    clients = [  # A client prefers its first URL, so each peer is the first of one.
        create_client(AsyncClient, ADDRESSES[start:] + ADDRESSES[:start], token, certificate_path)
        for start in range(PEER_COUNT)
    ]
    row_indices = range(index, MAX_ROW_COUNT, BURST_PROCESS_COUNT)  # Disjoint for each process.
    arguments = clients, row_indices, kind_name, call_rate, concurrency
    return asyncio.run(run_load(*arguments, lambda: end_times[role].value))


def find_slow_windows(samples, baseline_end, origin):
    """Return the indices from `origin` on in which over a quarter of the calls are slow or fail."""
    baseline = [s.end_time - s.start_time for s in samples if s.start_time < baseline_end]
    max_latency = 2 * np.percentile(baseline, 90) + 0.05
    windows = collections.defaultdict(list)
    for start_time, end_time, outcome, _ in samples:
        is_slow = outcome != "ok" or end_time - start_time > max_latency
        windows[int((start_time - origin) // WINDOW_DURATION)].append(is_slow)
    return {index for index, flags in windows.items() if index >= 0 and np.mean(flags) > 0.25}


def find_recovery(slow_indices):
    """Return the seconds before the first stable period, and the slow seconds after its start."""
    index = 0
    while slow_indices.intersection(range(index, index + STABLE_WINDOW_COUNT)):
        index += 1
    return WINDOW_DURATION * index, WINDOW_DURATION * sum(slow > index for slow in slow_indices)


def compute_capacity(samples):
    """Return the calls a second of a closed loop, after the connections have opened."""
    first_time, last_time = min(samples).start_time, max(s.end_time for s in samples)
    first_time += WARMUP_DURATION
    shares = [
        (end_time - max(start_time, first_time)) / (end_time - start_time)
        for start_time, end_time, outcome, _ in samples
        if outcome == "ok" and end_time > first_time
    ]
    return sum(shares) / (last_time - first_time)


def format_outcomes(samples):
    counts = collections.Counter(sample.outcome for sample in samples)
    return ", ".join(f"{count} {outcome}" for outcome, count in counts.most_common())


def print_timeline(name, samples, origin):
    """Print the median latency in ms of each window, and the number of its failed calls."""
    windows = collections.defaultdict(list)
    for sample in sorted(samples):
        windows[int((sample.start_time - origin) // WINDOW_DURATION)].append(sample)
    cells = []
    for index, calls in windows.items():
        latency = np.median([call.end_time - call.start_time for call in calls])
        failure_count = sum(call.outcome != "ok" for call in calls)
        cells.append(f"{'| ' * (index == 0)}{1000 * latency:.0f}")
        cells[-1] += f"!{failure_count}" if failure_count else ""
    print(f"    {name}: {' '.join(cells)}")
    for message, count in collections.Counter(s.message for s in samples if s.message).most_common(
        2
    ):
        print(f"      {count} times: {message}")


def measure_case(exchange, pool, kind_name, options):
    """Print one row of the table, and return whether the case has passed."""

    def start_load(role, name, call_rate, index, concurrency=0):
        arguments = exchange.tokens[role], exchange.certificate_path, name, call_rate
        return pool.submit(run_client, role, *arguments, index, concurrency)

    def run_burst(duration, total_rate, concurrency=0):
        end_times["burst"].value = time.monotonic() + duration
        call_rate = total_rate and total_rate / BURST_PROCESS_COUNT
        indices = range(BURST_PROCESS_COUNT)
        futures = [start_load("burst", kind_name, call_rate, i, concurrency) for i in indices]
        return [sample for future in futures for sample in future.result()]

    first_membership = exchange.get_membership()
    samples = run_burst(CAPACITY_DURATION, None, KINDS[kind_name].concurrency)
    if np.mean([sample.outcome != "ok" for sample in samples]) > 0.05:  # It was an overload.
        time.sleep(RECOVERY_TIMEOUT)
        samples = max(samples, run_burst(CAPACITY_DURATION, None, 1), key=compute_capacity)
    if not (capacity := compute_capacity(samples)):
        print(f"| {options.bottleneck} | {kind_name} | 0 | | {format_outcomes(samples)} | FAIL |")
        return False
    time.sleep(options.pause)

    end_times["steady"].value = end_times["probe"].value = math.inf
    futures = {"steady": start_load("steady", kind_name, options.steady_share * capacity, 0)}
    futures |= {f"probe {name}": start_load("probe", name, PROBE_RATE, 0) for name in PROBE_KINDS}
    time.sleep(max(BASELINE_DURATION, MIN_BASELINE_CALLS / (options.steady_share * capacity)))
    burst_start = time.monotonic()
    burst = run_burst(options.duration, (OVERLOAD_FACTOR - options.steady_share) * capacity)
    fall_time, drain_time = burst_start + options.duration, time.monotonic()
    origin = max(drain_time, fall_time) if KINDS[kind_name].has_long_timeout else fall_time
    end_times["steady"].value = end_times["probe"].value = origin + OBSERVED_DURATION
    loads = {name: future.result() for name, future in futures.items()}

    slow_windows = (find_slow_windows(load, burst_start, origin) for load in loads.values())
    recovery_time, later_duration = find_recovery(set().union(*slow_windows))
    others = [s for load in loads.values() for s in load if burst_start <= s.start_time < origin]
    done_count = sum(s.outcome == "ok" for s in burst + loads["steady"] if s.end_time < drain_time)
    done_count -= sum(s.end_time < burst_start for s in loads["steady"])
    is_stable = exchange.get_membership() == first_membership
    peak_bytes = exchange.take_peak_memory()
    is_within_memory = peak_bytes <= MAX_MEMORY_BYTES or options.bottleneck != "memory"
    has_passed = recovery_time <= RECOVERY_TIMEOUT and is_stable and is_within_memory
    cells = [
        *(options.bottleneck, kind_name, f"{capacity:.3g}"),
        f"{done_count / (drain_time - burst_start) / capacity:.0%}",
        format_outcomes(burst),
        format_outcomes(others),
        f"{max(drain_time - fall_time, 0):.0f}",
        f"{recovery_time}",
        f"{later_duration}",
        f"{peak_bytes >> 20}",
        "same" if is_stable else "changed",
        "pass" if has_passed else "FAIL",
    ]
    print(f"| {' | '.join(cells)} |")
    if options.verbose or not has_passed:
        for name, load in (loads | {"burst": burst}).items():
            print_timeline(name, load, origin)
    return has_passed


async def load_rows(client):
    async with client:
        await RequestGenerator([client], range(INITIAL_ROW_COUNT)).register_rows(INITIAL_ROW_COUNT)


def measure_bottleneck(options, directory, cleanup):
    run_shell(f"mount -t tmpfs none {directory}")  # Other programs' disk writes then don't count.
    cleanup.callback(run_shell, f"umount --lazy {directory}")
    if options.bottleneck == "disk":
        image = directory / "image"
        run_shell(f"truncate -s 6G {image} && mkfs.ext4 -q {image} && mkdir {directory}/mount")
        run_shell(f"mount -o loop,discard {image} {(directory := directory / 'mount')}")
    exchange = MixedExchange(options.python, directory, cleanup)
    exchange.older_python = options.older_python
    if not options.plain_http:
        exchange.enable_https()
    if options.bottleneck == "memory":
        exchange.http_options += ["--max-memory", str(MAX_MEMORY_BYTES)]
    if options.log_directory:
        cleanup.callback(run_shell, f"cp {directory}/*.log {options.log_directory}")
    exchange.bootstrap_ring(PEER_COUNT)
    exchange.add_clients()
    arguments = ADDRESSES, exchange.tokens["burst"], exchange.certificate_path
    asyncio.run(load_rows(create_client(AsyncClient, *arguments)))
    time.sleep(SETTLING_DURATION)
    run_shell(f"sync --file-system {directory}")  # Dirty pages cannot leave the page cache.
    worker_count = BURST_PROCESS_COUNT + len(PROBE_KINDS) + 1
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
        pool.submit(int).result()  # Forks the workers before any thread starts.
        BOTTLENECKS[options.bottleneck](exchange)
        exchange.take_peak_memory()
        results = []
        for name in options.kinds:
            wait_until(
                lambda: all(exchange.connect(h).get_status().ready for h in exchange.processes)
            )
            results.append(measure_case(exchange, pool, name, options))
    return all(results)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bottlenecks", nargs="+", choices=BOTTLENECKS)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--older-python")
    parser.add_argument("--plain-http", action="store_true", help="refusals then need cancelling")
    parser.add_argument("--duration", type=float, default=15, help="seconds of overload")
    parser.add_argument("--pause", type=float, default=3, help="seconds after the closed loop")
    parser.add_argument("--steady-share", type=float, default=0.4, help="of the capacity")
    parser.add_argument("--verbose", action="store_true", help="print every case's latencies")
    parser.add_argument("--log-directory", type=Path, help="receives the peers' logs")
    parser.add_argument("--bottleneck", help=argparse.SUPPRESS)  # Set inside the namespace.
    options = parser.parse_args()
    if options.bottleneck is None:
        print(TABLE_HEADER, flush=True)
        command = ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv, "--bottleneck"]
        sys.exit(max([subprocess.run([*command, name]).returncode for name in options.bottlenecks]))
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        sys.exit(0 if measure_bottleneck(options, Path(directory), cleanup) else 1)


if __name__ == "__main__":
    main()
