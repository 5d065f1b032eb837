"""An exchange whose hosts are network namespaces, each with its own watermark directory.

The calling process must be alone in a new network namespace, as under `unshare -Urn`. It holds the
bridge, so clients reach every host during a partition.
"""

import asyncio
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from tests.support.faults.exchange import Exchange, fetch_json, run_command, wait_until
from tests.support.faults.history import History, create_header, save_history
from tests.support.faults.skewed_clock import build_program, set_clock_offset
from tests.support.faults.workload import BOUNDS, Workload, create_sample, create_topics

FOUNDER_COUNT = 5


def get_program(python):
    return python, "-P", "-m", "topicring"


def run_script(script, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class Host:
    def __init__(self, index, institution, runtime_root):
        self.name, self.address = f"host-{index}", f"198.18.0.{index + 1}"
        self.institution = institution
        self.runtime_directory = runtime_root / self.name
        # The namespace lasts until this process's standard input closes.
        command = ["unshare", "--net", "sh", "-c", "echo; cat"]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self.prefix = ("nsenter", f"--net=/proc/{self._holder.pid}/ns/net")
        run_script(
            f"ip link add {self.name} type veth peer name eth0 netns {self._holder.pid};"
            f"ip link set {self.name} master bridge0 up"
        )
        run_script(
            f"ip link set lo up; ip link set eth0 up; ip address add {self.address}/24 dev eth0;"
            "nft add table ip faults;"
            "nft add chain ip faults input '{ type filter hook input priority 0; }'",
            self.prefix,
        )

    def drop_packets_from(self, hosts):
        addresses = ", ".join(host.address for host in hosts)
        run_script(f"nft add rule ip faults input ip saddr '{{ {addresses} }}' drop", self.prefix)

    def accept_all_packets(self):
        run_script("nft flush chain ip faults input", self.prefix)

    def close(self):
        self._holder.communicate()


@dataclass
class Peer:
    name: str
    host: Host
    port: int
    data_dir: Path
    credentials_path: Path
    python: str  # Its environment has the release that the peer runs.

    @property
    def address(self):
        return f"{self.host.address}:{self.port}"

    @property
    def url(self):
        return f"http://{self.host.address}:{self.port + 1}"


class NamespaceCluster:
    def __init__(self, directory, institutions, python):
        """There is one host for each item of `institutions`."""
        if "UP" in subprocess.check_output(["ip", "-brief", "link"], text=True):
            raise RuntimeError("this network namespace is in use; run under `unshare -Urn`")
        self.directory = directory
        self.exchange_dir = directory / "exchange"
        self.python = python  # Of the administrator's commands, and of new peers.
        self.token = None
        self.peers = []
        self._ports = itertools.count(7400, 2)
        self._runtime_root = Path(tempfile.mkdtemp(dir="/dev/shm"))
        run_script(
            "ip link set lo up; ip link add bridge0 type bridge;"
            "ip address add 198.18.0.254/24 dev bridge0; ip link set bridge0 up"
        )
        self.hosts = [Host(*item, self._runtime_root) for item in enumerate(institutions)]

    def get_peer(self, name):
        return next(peer for peer in self.peers if peer.name == name)

    def define_peer(self, name, host, credentials_path=None):
        credentials_path = credentials_path or self.directory / f"{name}.json"
        port, data_dir = next(self._ports), self.directory / name
        self.peers.append(Peer(name, host, port, data_dir, credentials_path, self.python))
        return self.peers[-1]

    async def run_admin_command(self, name, *arguments):
        options = "--exchange-dir", self.exchange_dir
        return await run_command(name, *options, *arguments, program=get_program(self.python))

    async def issue_peers(self, count):
        """Return the names of `count` new peers, which take the hosts in turn."""
        indexes = range(len(self.peers), len(self.peers) + count)
        peers = [self.define_peer(f"peer-{i}", self.hosts[i % len(self.hosts)]) for i in indexes]
        commands = [
            self.run_admin_command(
                *("issue-peer", "--name", peer.name, "--institution", peer.host.institution),
                *("--output", peer.credentials_path),
            )
            for peer in peers
        ]
        await asyncio.gather(*commands)
        return [peer.name for peer in peers]

    def close(self):
        for host in self.hosts:
            host.close()
        shutil.rmtree(self._runtime_root)


class NamespaceExchange(Exchange):
    """`close` deletes the data directories, and leaves the history and the logs."""

    @classmethod
    async def create(
        cls, peer_count, output_directory, institutions, python=sys.executable, dimensions=None
    ):
        """With `dimensions`, the exchange has that many, and is fitted to the workload's topics."""
        (output_directory / "data").mkdir(parents=True)
        cluster = NamespaceCluster(output_directory / "data", institutions, python)
        options = []
        if dimensions:
            sample_path = cluster.directory / "sample.jsonl"
            rows = (
                json.dumps({"source": str(index), "vector": vector})
                for index, vector in enumerate(create_sample(dimensions).tolist())
            )
            sample_path.write_text("\n".join(rows))
            options = ["--dimensions", dimensions, "--sample", sample_path, "--bounds", *BOUNDS]
            options += "--expected-peers", peer_count
        await cluster.run_admin_command("init", *options)
        cluster.token = await cluster.run_admin_command(
            "issue-token", "--publisher", "faults", "--write-rate", 0
        )
        exchange = cls(cluster, output_directory)
        exchange.history = History(create_header("l2"), exchange.calls)
        try:
            await exchange.start_peers(*await cluster.issue_peers(min(peer_count, FOUNDER_COUNT)))
            manifest = await wait_until(
                lambda: fetch_json(exchange.session, cluster.peers[0].url + "/v1/exchange"),
                "the first peer listens",
            )
            exchange.workload = Workload(exchange.recorder, create_topics(manifest), seed=1)
            await cluster.run_admin_command("bootstrap", *(p.address for p in cluster.peers))
            await exchange.add_peers(peer_count - len(cluster.peers))
        except BaseException:
            await exchange.close()
            raise
        return exchange

    async def close(self):
        if self._load_task:
            self._load_task.cancel()
            await asyncio.wait([self._load_task])
        await self.session.close()
        await self.kill_peers(*self.running_names)
        save_history(self.history, self.output_directory / "history.jsonl")
        self.cluster.close()
        shutil.rmtree(self.cluster.directory)

    def get_host(self, name):
        return self.cluster.get_peer(name).host

    def list_names(self, *hosts):
        return [name for name in self.running_names if self.get_host(name) in hosts]

    def list_exited_names(self):
        return [name for name in self.running_names if self._subprocesses[name].poll() is not None]

    def send_signal(self, signal_number, *names):
        for name in names:
            self._subprocesses[name].send_signal(signal_number)  # Ignores a process that exited.

    def set_clock_offset(self, name, seconds, monotonic_seconds=0.0):
        set_clock_offset(self.cluster.directory / f"{name}.clock", seconds, monotonic_seconds)

    async def start_peers(self, *names):
        for peer in map(self.cluster.get_peer, names):
            self.set_clock_offset(peer.name, 0)
            command = [
                *peer.host.prefix,
                *build_program(self.cluster.directory / f"{peer.name}.clock", peer.python),
                *("serve", "--data-dir", peer.data_dir, "--credentials", peer.credentials_path),
                *("--host", peer.host.name, "--runtime-dir", peer.host.runtime_directory),
                *("--peer-listen", peer.address, "--http-listen", peer.url.removeprefix("http://")),
                "--behind-tls-proxy",  # The recorder sends its token over plain HTTP.
            ]
            if peer not in self.cluster.peers[:FOUNDER_COUNT] or self.workload:
                for seed in self.cluster.peers[:FOUNDER_COUNT]:
                    command += ["--join", seed.address]
            with (self.output_directory / f"{peer.name}.log").open("ab") as log_file:
                self._subprocesses[peer.name] = subprocess.Popen(command, stderr=log_file)
            self.running_names.append(peer.name)

    async def add_peers(self, count):
        names = await self.cluster.issue_peers(count)
        await self.start_peers(*names)
        return names

    async def remove_peer(self, name):
        peer = self.cluster.get_peer(name)
        # The control socket is per namespace.
        await super().remove_peer(name, (*peer.host.prefix, *get_program(peer.python)))

    def list_outdated_names(self):
        peers = map(self.cluster.get_peer, self.running_names)
        return [peer.name for peer in peers if peer.python != sys.executable]

    async def upgrade_peer(self, name):
        """Restart it on the code of this process, as are peers that are added from now on."""
        self.running_names.remove(name)
        await self.stop_peer(name)
        self.cluster.python = self.cluster.get_peer(name).python = sys.executable
        await self.start_peers(name)

    async def cut_power(self, *names):
        """Kill the peers and delete their watermarks. Unsynced writes survive."""
        await self.kill_peers(*names)
        for peer in map(self.cluster.get_peer, names):
            for path in peer.host.runtime_directory.glob(f"*-{peer.name}.watermark"):
                path.unlink()

    async def copy_disk(self, name, destination):
        self.send_signal(signal.SIGSTOP, name)
        try:
            await asyncio.sleep(0.05)
            source = self.get_data_directory(name)
            await asyncio.to_thread(shutil.copytree, source, destination)
        finally:
            self.send_signal(signal.SIGCONT, name)

    def restore_disk(self, name, source):
        """Without a `source`, the peer has no data directory afterwards."""
        if self.get_data_directory(name).exists():
            self.wipe_disks(name)
        if source is not None:
            shutil.copytree(source, self.get_data_directory(name))

    def partition_hosts(self, hosts, *, is_one_way=False):
        others = [host for host in self.cluster.hosts if host not in hosts]
        for host in others:
            host.drop_packets_from(hosts)
        for host in () if is_one_way else hosts:
            host.drop_packets_from(others)

    def heal_partitions(self):
        for host in self.cluster.hosts:
            host.accept_all_packets()
