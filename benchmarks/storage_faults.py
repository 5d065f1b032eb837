"""Storage faults and costs on real processes. Needs root, for its private mounts and networks.

python benchmarks/storage_faults.py full-disk containers slow-link join-memory shrink checkpoints
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import numpy as np
import psutil

from topicring import Client, LocalCluster, TopicringError

RNG = np.random.default_rng(1)
MIB = 1 << 20


def run_command(command):
    subprocess.run(command, shell=True, check=True)


def connect_client(cluster):
    return Client(cluster.urls[:3], token=cluster.token, allow_insecure_token=True)


def register_rows(client, row_count, metadata_bytes):
    metadata = [{"text": RNG.bytes(metadata_bytes // 2).hex()} for _ in range(row_count)]
    sources = [f"https://example.org/{RNG.bytes(8).hex()}" for _ in range(row_count)]
    return client.register_many(RNG.random((row_count, 16)), sources, metadata)


def fetch_status(peer):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{peer.url}/v1/status") as response:
        return json.load(response)
    return {}


def wait_until(condition, timeout):
    """Return the seconds until `condition` holds, or None."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() > start + timeout:
            return None
        time.sleep(0.1)
    return round(time.monotonic() - start, 1)


def measure_directory(path):
    return round(sum(file.stat().st_size for file in Path(path).rglob("*")) / MIB)


def describe_outcome(request):
    try:
        request()
    except TopicringError as error:
        return f"{type(error).__name__}: {str(error)[:260]}"
    return "ok"


@contextlib.contextmanager
def start_process(command):
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def add_empty_peer(cluster):
    [peer] = cluster.add_peers(1)
    cluster.stop_peer(peer.name)
    shutil.rmtree(peer.data_dir)
    return peer


def fill_disks():
    with tempfile.TemporaryDirectory() as directory, LocalCluster(3) as cluster:
        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
            shutil.copytree(peer.data_dir, directory, dirs_exist_ok=True)
            run_command(f"mount -t tmpfs -o size=100m tmpfs {peer.data_dir}")
            run_command(f"mv {directory}/* {peer.data_dir}")
            cluster.start_peer(peer.name)
        cluster.wait_until_ready()
        client, ids = connect_client(cluster), []
        while (
            outcome := describe_outcome(lambda: ids.extend(register_rows(client, 4000, 1000)))
        ) == "ok":
            pass
        print(f"after {len(ids)} rows:", outcome)
        print("status:", fetch_status(cluster.peers[0]).get("warnings"))
        print("query:", describe_outcome(lambda: client.query(RNG.random(16))))
        print("deletion:", describe_outcome(lambda: client.delete_many(ids[1000:])))
        delay = wait_until(
            lambda: describe_outcome(lambda: register_rows(client, 1, 10)) == "ok", 60
        )
        print("seconds until a registration succeeds:", delay)
        for peer in cluster.peers:
            run_command(f"umount --lazy {peer.data_dir}")
        print(
            "after unmounting:",
            describe_outcome(lambda: client.register([0.5] * 16, "s", timeout=3)),
        )
        print("status:", fetch_status(cluster.peers[0])["unready_reason"])


def restart_in_containers():
    """All peers see their own directory at one path, and share /dev/shm."""
    with tempfile.TemporaryDirectory() as path, LocalCluster(3) as cluster:
        register_rows(connect_client(cluster), 100, 10)
        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
        for _ in range(2):
            with contextlib.ExitStack() as stack:
                for peer in cluster.peers:
                    script = f'mount --bind {peer.data_dir} {path}; exec "$@" --data-dir {path}'
                    command = ["unshare", "--mount", "sh", "-c", script, "sh", *peer.command]
                    stack.enter_context(start_process(command))
                    wait_until(lambda peer=peer: fetch_status(peer), 60)
                wait_until(lambda: all(fetch_status(peer)["ready"] for peer in cluster.peers), 30)
                print("rows:", [fetch_status(peer)["descriptor_count"] for peer in cluster.peers])
        print("quarantined:", len(list(cluster.data_dir.glob("peers/*/quarantine-*"))))


def join_over_slow_link():
    with start_process(["unshare", "--net", "sleep", "600"]) as holder:
        time.sleep(0.5)
        enter = f"nsenter --net --target {holder.pid}"
        run_command(
            f"ip link add near type veth peer name far netns {holder.pid} && ip link set near up"
            f" && ip address add 10.9.0.1/24 dev near && {enter} ip link set far up"
            f" && {enter} ip address add 10.9.0.2/24 dev far"
            " && tc qdisc add dev near root tbf rate 1200kbit burst 16k latency 200ms"
        )
        with LocalCluster(5, listen_host="10.9.0.1", is_behind_tls_proxy=True) as cluster:
            peer = add_empty_peer(cluster)
            register_rows(connect_client(cluster), 36_000, 0)
            time.sleep(3)
            peer.url = "http://10.9.0.2:7400"
            options = (
                "--peer-listen 10.9.0.2:7401 --advertise 10.9.0.2:7401 --http-listen 10.9.0.2:7400"
            )
            with start_process([*enter.split(), *peer.command, *options.split()]):
                warnings = set()

                def has_rows():
                    time.sleep(1)
                    status = fetch_status(peer)
                    warnings.update(status.get("warnings", ()))
                    return status.get("descriptor_count")

                print("seconds until the rows arrive:", wait_until(has_rows, 90))
                print("status:", max(warnings, default=None))


def measure_join_memory():
    with LocalCluster(3) as cluster:
        peer = add_empty_peer(cluster)
        for _ in range(4):
            register_rows(connect_client(cluster), 50_000, 1000)
        time.sleep(5)
        with start_process(peer.command) as process:
            print("seconds:", wait_until(lambda: fetch_status(peer).get("descriptor_count"), 120))
            time.sleep(12)
            lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
            print(*(line for line in lines if line.startswith(("VmHWM", "VmRSS"))))
            limit = psutil.Process(process.pid).memory_info().data
        shutil.rmtree(peer.data_dir)
        with start_process(["prlimit", f"--data={limit}", *peer.command]) as process:
            wait_until(lambda: process.poll() or fetch_status(peer).get("warnings"), 40)
            print(f"with {limit // MIB} MiB: exit code", process.poll())
            print("status:", fetch_status(peer).get("warnings"))


def delete_most_rows():
    with LocalCluster(3) as cluster:
        client, data_directory = connect_client(cluster), cluster.peers[0].data_dir
        ids = [row_id for _ in range(4) for row_id in register_rows(client, 50_000, 1000)]
        print("MiB with 200,000 rows:", measure_directory(data_directory))
        client.delete_many(ids[2000:])
        time.sleep(60)
        print("MiB with 2,000 rows:", [measure_directory(peer.data_dir) for peer in cluster.peers])


def measure_checkpoint_stalls():
    with LocalCluster(5) as cluster:
        client, latencies, is_finished = connect_client(cluster), [], threading.Event()

        def time_writes():
            with connect_client(cluster) as single_client:
                while not is_finished.wait(0.01):
                    start = time.monotonic()
                    single_client.register([0.5] * 16, f"source-{len(latencies)}")
                    latencies.append(time.monotonic() - start)

        thread = threading.Thread(target=time_writes)
        thread.start()
        for _ in range(300):
            register_rows(client, 1000, 1000)
        is_finished.set()
        thread.join()
        print("ms at p50, p99, max:", np.round(1000 * np.percentile(latencies, [50, 99, 100])))


CASES = {
    "full-disk": fill_disks,
    "containers": restart_in_containers,
    "slow-link": join_over_slow_link,
    "join-memory": measure_join_memory,
    "shrink": delete_most_rows,
    "checkpoints": measure_checkpoint_stalls,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        os.execvp(
            "unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv, "--isolated"]
        )
    run_command("ip link set lo up")
    for name in arguments.cases:
        print(f"== {name}", flush=True)
        CASES[name]()
