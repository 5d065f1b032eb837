"""How long one partly broken machine stalls the writes of others, on real processes.

Each peer runs in a network namespace of its own, on a bridge in a private namespace. Needs root,
iproute2, nftables, strace and the cgroup v1 cpu controller. `--python` selects another release.

    python benchmarks/gray_failures.py hanging_disks thin_uplink
"""

import argparse
import contextlib
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path

from topicring import Client, TopicringError

JUMBO_MTU = 9000  # The TLS handshake then passes a black hole that drops full packets.
IGNORED_LINE = re.compile('"info"|cannot reach the ring through')
# Cuts the link to the target's leader once a handoff has committed, if the trigger file exists.
LAUNCHER = """
import os, subprocess, sys
from topicring.cli.main import main
from topicring.replica.handoff.driver import HandoffDriver
complete = HandoffDriver._activate_target
async def cut_and_complete(self, outgoing, target):
    if os.path.exists(trigger := os.environ["CUT_TRIGGER"]) and not outgoing.handoff.is_split:
        os.remove(trigger)
        leader = self._context.directory.range_map.get_record(target.group_id).get_leader()
        rule = "add rule inet filter input ip saddr %s drop" % leader.address.split(":")[0]
        subprocess.run(["nft", rule], check=True)
    await complete(self, outgoing, target)
HandoffDriver._activate_target = cut_and_complete
main()
"""


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


class Exchange:
    def __init__(self, python, directory, cleanup):
        self.directory, self.cleanup, self.processes = directory, cleanup, {}
        self.mtu = 1500
        self.http_options = ["--behind-tls-proxy"]
        self._python = python
        self._environment = os.environ | {
            "TOPICRING_EXCHANGE_DIR": str(directory / "exchange"),
            "CUT_TRIGGER": str(directory / "trigger"),
        }
        run_shell(
            "mkdir -p /run/netns && mount -t tmpfs none /run/netns && mount -t tmpfs none /dev/shm "
            "&& ip link add name br0 type bridge && ip addr add 10.0.0.254/24 dev br0 "
            "&& ip link set br0 up && ip link set lo up"
        )
        self.run_command("init", "--dimensions", "16")
        self._token = self.run_command("issue-token", "--publisher", "lab").stdout.strip()

    def label_host(self, host):
        return f"h{host}"

    def run_command(self, *arguments, host=None):
        namespace = ["ip", "netns", "exec", f"h{host}"] if host else []
        command = [*namespace, self._python, "-m", "topicring", *arguments]
        options = {"env": self._environment, "cwd": self.directory, "timeout": 60}
        return subprocess.run(command, capture_output=True, text=True, **options)

    def add_host(self, host):
        run_shell(
            f"ip netns add h{host} && mkdir /dev/shm/h{host} "
            f"&& ip link add name v{host} type veth peer name eth0 netns h{host} "
            f"&& ip link set v{host} mtu {self.mtu} master br0 up "
            f"&& ip -n h{host} link set eth0 mtu {self.mtu}"
        )
        self.run_on_host(
            host,
            f"ip addr add 10.0.0.{host}/24 dev eth0 && ip link set eth0 up && ip link set lo up "
            "&& nft add table inet filter "
            "&& nft add chain inet filter input '{ type filter hook input priority 0; }' "
            "&& nft add chain inet filter output '{ type filter hook output priority 0; }'",
        )

    def run_on_host(self, host, command):
        subprocess.run(["ip", "netns", "exec", f"h{host}", "sh", "-c", command], check=True)

    def add_rule(self, host, rule):
        self.run_on_host(host, f"nft add rule inet filter {rule}")

    def issue_credentials(self, host):
        """Leases need 5 institutions, except in release 0.3, which has no such option."""
        has_option = "--institution" in self.run_command("issue-peer", "--help").stdout
        options = ["--institution", f"institution{host}"] if has_option else []
        self.run_command("issue-peer", "--name", f"p{host}", *options)

    def add_peer(self, host):
        self.add_host(host)
        self.issue_credentials(host)
        self.start_peer(host)

    def start_peer(self, host, name=None):
        command = [
            *("ip", "netns", "exec", f"h{host}", "sh", "-c"),
            f'mount --bind /dev/shm/h{host} /dev/shm && exec "$0" "$@"',
            *(self._python, "-c", LAUNCHER, "serve", "--data-dir", f"data{host}"),
            *(
                "--credentials",
                f"{name or f'p{host}'}.credentials.json",
                "--host",
                self.label_host(host),
            ),
            *("--peer-listen", f"10.0.0.{host}:7401", "--http-listen", f"10.0.0.{host}:7400"),
            *("--join", "10.0.0.1:7401", "--join", "10.0.0.2:7401", *self.http_options),
        ]
        with (self.directory / f"{host}.log").open("a") as log:
            self.processes[host] = self.start_process(command, stderr=log)

    def stop_peer(self, host):
        self.processes[host].terminate()
        self.processes[host].wait()

    def limit_peers(self, controller, limits, hosts=None):
        """Move the peers of `hosts`, by default all, into one new cgroup with `limits`."""
        cgroup = Path(f"/sys/fs/cgroup/{controller}/topicring-{os.getpid()}")
        cgroup.mkdir()
        self.cleanup.callback(cgroup.rmdir)
        for name, value in limits.items():
            (cgroup / f"{controller}.{name}").write_text(str(value))
        for host in hosts or self.processes:
            self.cleanup.callback(self.processes[host].wait)
            self.cleanup.callback(self.processes[host].kill)
            (cgroup / "cgroup.procs").write_text(str(self.processes[host].pid))

    def start_process(self, command, **options):
        process = subprocess.Popen(command, cwd=self.directory, env=self._environment, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def bootstrap_ring(self, peer_count):
        for host in range(1, peer_count + 1):
            self.add_peer(host)
        # The first start compiles the kernels, which can outlast the command's timeout.
        wait_until(lambda: all(self.connect(host).get_status() for host in (1, 2, 3)), 300)
        self.run_command("bootstrap", *(f"10.0.0.{host}:7401" for host in (1, 2, 3)))
        wait_until(lambda: all(self.connect(host).get_status().ready for host in self.processes))
        time.sleep(5)

    def connect(self, host):
        return Client([f"http://10.0.0.{host}:7400"], token=self._token, allow_insecure_token=True)

    def get_voters(self, through=1):
        """Return the hosts of the first range's voters, the leader first."""
        entry = self.connect(through).get_ring().ranges[0]
        return [int(name[1:]) for name in sorted(entry.voters, key=lambda n: n != entry.leader)]

    def register_batch(self, host, row_count, timeout=20, scale=1.0):
        """Return the seconds for which the call ran, or its error."""
        vectors = [[scale * random.random() for _ in range(16)] for _ in range(row_count)]
        sources = [f"https://data.example/{random.getrandbits(256):x}" for _ in vectors]
        started_at = time.monotonic()
        try:
            self.connect(host).register_many(vectors, sources, timeout=timeout)
        except TopicringError as error:
            return f"{type(error).__name__} after {time.monotonic() - started_at:.1f} s"
        return f"{time.monotonic() - started_at:.1f} s"

    @contextlib.contextmanager
    def measure_writes(self, host, duration):
        """Write single rows through `host` during the block, and for at least `duration`."""
        times, latencies, is_finished = [time.monotonic()], [], threading.Event()

        def write_rows():
            client = self.connect(host)
            while not is_finished.wait(0.03):
                started_at, vector = time.monotonic(), [random.random() for _ in range(16)]
                with contextlib.suppress(TopicringError):
                    client.register(vector, "https://data.example/", timeout=10)
                    times.append(time.monotonic())
                    latencies.append(times[-1] - started_at)

        writer = threading.Thread(target=write_rows, daemon=True)
        writer.start()
        time.sleep(1)
        yield
        time.sleep(max(0, times[0] + duration - time.monotonic()))
        is_finished.set()
        gaps = [later - earlier for earlier, later in pairwise([*times, time.monotonic()])]
        print(
            f"  longest stall {max(gaps):.1f} s; stalled for {sum(g for g in gaps if g > 1):.0f} "
            f"of {sum(gaps):.0f} s; median of the last 20 writes "
            f"{1000 * statistics.median(latencies[-20:] or [0]):.0f} ms"
        )
        writer.join()

    def print_diagnosis(self, *hosts):
        for host in self.processes:
            lines = (self.directory / f"{host}.log").read_text().splitlines()
            for line in [line for line in lines if not IGNORED_LINE.search(line)][-3:]:
                message = json.loads(line)["message"] if line.startswith("{") else line
                print(f"  log of p{host}{' (faulty)' * (host in hosts)}: {message}")
        for host in hosts:
            status = self.run_command("status", "--url", f"http://10.0.0.{host}:7400")
            print("  status:", (status.stdout or status.stderr).splitlines()[0])


def wait_until(condition, timeout=90):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(TopicringError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"the condition is false after {timeout} s")


def run_hanging_disks(exchange):
    exchange.bootstrap_ring(5)
    leader, healthy, _, *faulty = exchange.get_voters()
    with exchange.measure_writes(leader, 30):
        for host in faulty:
            injection = "inject=fsync,fdatasync:delay_enter=600s"
            options = ["-qqf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", injection]
            exchange.start_process(["strace", *options, "-p", str(exchange.processes[host].pid)])
        time.sleep(8)
        url = f"http://10.0.0.{healthy}:7400"
        print(" ", exchange.run_command("status", "--safe-to-stop", "--url", url).stdout.strip())
        result = exchange.run_command(
            "leave",
            "--data-dir",
            str(exchange.directory / f"data{healthy}"),
            "--timeout",
            "15",
            host=healthy,
        )
        print("  leave:", (result.stdout or result.stderr).strip())
    exchange.print_diagnosis(*faulty)


def run_failing_dials(exchange):
    exchange.bootstrap_ring(6)
    exchange.stop_peer(1)  # Its successor has served no snapshot, and so has no bulk links.
    exchange.start_peer(1)
    time.sleep(8)
    leader, other, *_ = exchange.get_voters(2)
    exchange.add_rule(leader, "output 'tcp dport 7401 tcp flags & (syn | ack) == syn drop'")
    with exchange.measure_writes(other, 25):
        print("  batch:", exchange.register_batch(other, 1000))
    exchange.print_diagnosis(leader)


def run_dropped_idle_link(exchange):
    exchange.bootstrap_ring(6)
    leader, other, *_ = exchange.get_voters()
    exchange.run_on_host(
        leader,
        "nft add rule inet filter input ct state invalid drop && cd /proc/sys/net/netfilter "
        "&& echo 60 > nf_conntrack_tcp_timeout_established",
    )
    exchange.register_batch(other, 1000)
    time.sleep(3)
    exchange.run_on_host(leader, "echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose")
    time.sleep(65)
    with exchange.measure_writes(other, 8):
        print("  batch:", exchange.register_batch(other, 1000, timeout=40))
    exchange.print_diagnosis(leader)


def run_closed_port(exchange):
    exchange.bootstrap_ring(11)
    wait_until(lambda: len(exchange.connect(1).get_ring().ranges) == 2)
    time.sleep(8)
    voters = exchange.get_voters()
    others = [host for host in exchange.processes if host not in voters]
    faulty = voters[1]
    exchange.stop_peer(faulty)
    for host in others[-2:]:  # In a large ring, it has no reason to dial most coordinators.
        exchange.add_rule(faulty, f"output ip daddr 10.0.0.{host} tcp dport 7401 drop")
    exchange.add_rule(faulty, "input 'tcp dport 7401 tcp flags & (syn | ack) == syn drop'")
    exchange.start_peer(faulty)
    wait_until(lambda: exchange.connect(faulty).get_status().leader_name)
    # Restart leaders until the faulty voter wins an election, or has lost its vote.
    for _ in range(8):
        leader, *followers = exchange.get_voters(others[0])
        if faulty not in followers:
            break
        exchange.stop_peer(leader)
        exchange.start_peer(leader)
        time.sleep(4)
    print("  the faulty peer is a", exchange.connect(faulty).get_status().role)
    print("  batches:", [exchange.register_batch(host, 100, timeout=10) for host in others])
    time.sleep(10)
    exchange.print_diagnosis(faulty)


def run_thin_uplink(exchange, is_entry_peer=True):
    exchange.bootstrap_ring(5)
    leader, other, *_ = exchange.get_voters()
    exchange.run_on_host(
        leader, "tc qdisc add dev eth0 root tbf rate 10mbit burst 32k latency 50ms"
    )

    def count_sent_bytes():
        link = json.loads(subprocess.check_output(["ip", "-s", "-j", "link", "show", f"v{leader}"]))
        return link[0]["stats64"]["rx"]["bytes"]

    byte_count = count_sent_bytes()
    with exchange.measure_writes(other, 5):
        host = leader if is_entry_peer else other
        print(f"  import of 16 MB through p{host}:", exchange.register_batch(host, 66_000, 30))
    print(f"  it sent {(count_sent_bytes() - byte_count) / 1e6:.0f} MB")
    exchange.print_diagnosis(leader)


def run_thin_uplink_other_entry(exchange):
    run_thin_uplink(exchange, is_entry_peer=False)


def run_cut_during_handoff(exchange):
    exchange.bootstrap_ring(11)
    wait_until(lambda: len(exchange.connect(1).get_ring().ranges) == 2)
    time.sleep(5)
    trigger = exchange.directory / "trigger"
    trigger.touch()
    with exchange.measure_writes(1, 5):
        exchange.register_batch(1, 3000, scale=0.4)
        wait_until(lambda: not trigger.exists(), timeout=30)
        print("  batch after the cut:", exchange.register_batch(1, 1000, timeout=25, scale=0.4))
    exchange.print_diagnosis()


def run_second_process(exchange):
    exchange.bootstrap_ring(6)
    leader, follower, *_ = exchange.get_voters()
    exchange.add_host(99)
    with exchange.measure_writes(leader, 30):
        exchange.start_peer(99, name=f"p{follower}")
    print("  exit code of the second process:", exchange.processes[99].poll())
    exchange.print_diagnosis(follower)


def run_staggered_crash(exchange):
    """One of 3 hosts loses its 2 voters, and its learner a second later."""
    exchange.label_host = lambda host: f"h{host % 3}"
    exchange.bootstrap_ring(9)
    leader, *followers = exchange.get_voters()
    label = statistics.mode(host % 3 for host in followers if host % 3 != leader % 3)
    crashed = [host for host in exchange.processes if host % 3 == label]
    for host in sorted(crashed, key=lambda host: host not in followers):
        time.sleep(0 if host in followers else 1)
        exchange.processes[host].kill()
    time.sleep(12)
    print("  batch:", exchange.register_batch(leader, 10, timeout=10))


def run_mtu_black_hole(exchange):
    exchange.mtu = JUMBO_MTU
    exchange.bootstrap_ring(9)
    exchange.register_batch(1, 20_000)
    exchange.add_host(10)
    exchange.add_rule(10, "input 'meta length > 4000 drop'")
    exchange.issue_credentials(10)
    with exchange.measure_writes(1, 30):
        exchange.start_peer(10)
    print("  voters:", [entry.voters for entry in exchange.connect(1).get_ring().ranges])
    exchange.print_diagnosis(10)


def run_mtu_leader(exchange, voter_index=0, max_packet_bytes=4000):
    exchange.mtu = JUMBO_MTU
    exchange.bootstrap_ring(6)
    voters = exchange.get_voters()
    with exchange.measure_writes(voters[-1], 25):
        for chain in ("input", "output"):
            rule = f"{chain} 'meta length > {max_packet_bytes} ip daddr != 10.0.0.254 drop'"
            exchange.add_rule(voters[voter_index], rule)
        print("  batch:", exchange.register_batch(voters[-1], 1000))
    exchange.print_diagnosis(voters[voter_index])


def run_mtu_follower(exchange):
    run_mtu_leader(exchange, voter_index=1)


def run_mtu_leader_without_handshakes(exchange):
    run_mtu_leader(exchange, max_packet_bytes=1000)


def run_doctor(exchange):
    exchange.mtu = JUMBO_MTU
    exchange.bootstrap_ring(6)
    exchange.run_on_host(4, "tc qdisc add dev eth0 root tbf rate 5mbit burst 32k latency 50ms")
    exchange.add_rule(5, "input 'tcp dport 7401 tcp flags & (syn | ack) == syn drop'")
    exchange.add_rule(6, "input 'meta length > 4000 drop'")
    for host, fault in ((3, "none"), (4, "5 Mbit/s uplink"), (5, "closed port"), (6, "black hole")):
        result = exchange.run_command("doctor", "--data-dir", f"data{host}", host=host)
        print(f"  fault: {fault}; exit code {result.returncode}\n{result.stdout}{result.stderr}")


def run_throttled_leader(exchange):
    exchange.bootstrap_ring(6)
    leader, other, *_ = exchange.get_voters()
    is_finished = threading.Event()

    def send_queries():
        client = exchange.connect(leader)
        while not is_finished.wait(0.002):
            with contextlib.suppress(TopicringError):
                client.query([random.random() for _ in range(16)])

    for _ in range(4):
        threading.Thread(target=send_queries, daemon=True).start()
    with exchange.measure_writes(other, 25):
        exchange.limit_peers("cpu", {"cfs_quota_us": 10_000}, [leader])
        started_at = time.monotonic()
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: exchange.get_voters(other)[0] != leader, timeout=20)
            print(f"  handed over after {time.monotonic() - started_at:.1f} s")
    is_finished.set()
    exchange.print_diagnosis(leader)


CASES = {
    name.removeprefix("run_"): function
    for name, function in list(globals().items())
    if name.startswith("run_") and function is not run_shell
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for case in arguments.cases:
        if not arguments.in_namespace:
            options = ["--in-namespace", "--python", arguments.python]
            subprocess.run(
                ["unshare", "--net", "--mount", sys.executable, __file__, case, *options]
            )
            continue
        print(case)
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            CASES[case](Exchange(arguments.python, Path(directory), cleanup))


if __name__ == "__main__":
    main()
