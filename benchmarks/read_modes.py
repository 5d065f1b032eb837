"""The CPU time of a query in each read mode, on real processes of one machine.

python benchmarks/read_modes.py one-host|three-clock|quorum [SERVE_OPTION...]

Except in `one-host`, each peer gets a `--host` of its own. In `three-clock` it also gets an
institution of its own.
"""

import contextlib
import statistics
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from topicring import Client, LocalCluster, TopicringError
from topicring.trust.authority import Authority

PEER_COUNT = 20
ROW_COUNT = 20_000
QUERY_COUNT = 1000
SETTLING_TIME = 12.0
IDLE_TIME = 8.0


def restart_peers(cluster, mode, serve_options, stack):
    authority, processes = Authority.load(cluster.exchange_dir), []
    for peer in cluster.peers:
        cluster.kill_peer(peer.name)
    for peer in cluster.peers:
        command = [*peer.command, *serve_options]
        if mode != "one-host":
            command += ["--host", peer.name]
        if mode == "three-clock":
            path = Path(cluster.data_dir, f"{peer.name}.json")
            authority.issue_peer(peer.name, institution=peer.name).save(path)
            command += ["--credentials", str(path)]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
        processes.append(psutil.Process(process.pid))
    return processes


def wait_until_ready(client):
    for _ in range(600):
        with contextlib.suppress(TopicringError):
            if client.get_status().ready:
                return
        time.sleep(0.2)
    raise TimeoutError(f"{client.urls} is not ready")


def read_cpu_time(processes):
    """Sum the scheduler's nanoseconds, because `cpu_times` counts in ticks of 10 ms."""
    paths = (path for process in processes for path in Path(f"/proc/{process.pid}/task").iterdir())
    return sum(int((path / "schedstat").read_text().split()[0]) for path in paths) / 1e9


def main(mode, *serve_options):
    rng = np.random.default_rng(0)
    with (
        LocalCluster(PEER_COUNT, dimensions=4, group_size=5) as cluster,
        contextlib.ExitStack() as stack,
    ):
        clients = [stack.enter_context(Client(url, token=cluster.token)) for url in cluster.urls]
        sources = [f"source-{row}" for row in range(ROW_COUNT)]
        clients[0].register_many(rng.random((ROW_COUNT, 4)), sources)
        processes = restart_peers(cluster, mode, serve_options, stack)
        for client in clients:
            wait_until_ready(client)
        time.sleep(SETTLING_TIME)
        start_cpu = read_cpu_time(processes)
        time.sleep(IDLE_TIME)
        idle_rate = (read_cpu_time(processes) - start_cpu) / IDLE_TIME
        for repetition in range(4):  # The first one opens links.
            start_cpu, start_time = read_cpu_time(processes), time.monotonic()
            answers = [
                clients[index % PEER_COUNT].query(vector, k=20)
                for index, vector in enumerate(rng.random((QUERY_COUNT, 4)))
            ]
            duration = time.monotonic() - start_time
            cpu_time = read_cpu_time(processes) - start_cpu - idle_rate * duration
            stats = [answer.stats for answer in answers]
            if repetition:
                print(
                    f"{mode} {' '.join(serve_options)}: "
                    f"{1e6 * cpu_time / QUERY_COUNT:.0f} µs of CPU per query, "
                    f"{statistics.fmean(item.peers_contacted for item in stats):.2f} peers, "
                    f"{statistics.fmean(item.ranges_searched for item in stats):.2f} ranges; "
                    f"idle {1e3 * idle_rate / PEER_COUNT:.2f} ms/s per peer"
                )


if __name__ == "__main__":
    main(*sys.argv[1:])
