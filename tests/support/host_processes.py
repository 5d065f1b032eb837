"""A host with workers, and a gateway, as processes beside a `LocalCluster`."""

import subprocess
import sys
from pathlib import Path

from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until

NAMES = ["peer-000", "peer-000+2", "peer-000+3"]


class Host:
    def __init__(self, cluster):
        self.cluster, self.peer, self.process = cluster, cluster.peers[0], None
        self.log_path = Path(self.peer.log_file)

    def start(self, *options):
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen([*self.peer.command, *options], stderr=log_file)

    def stop(self):
        self.process.terminate()
        self.process.wait(TIMEOUT)

    def wait_for_workers(self):
        def fetch_ready_workers():
            workers = (fetch_status(self.peer) or {}).get("workers", [])
            return [worker["name"] for worker in workers if worker["ready"]] == NAMES and workers

        return wait_until(fetch_ready_workers)

    def run_trust_command(self, *arguments):
        exchange_directory = Path(self.peer.data_dir).parents[1] / "exchange"
        address = self.cluster.peers[1].address
        return run_command(*arguments, "--exchange-dir", exchange_directory, "--via", address)


def run_command(*arguments):
    command = [sys.executable, "-m", "topicring", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)


class Gateway:
    """It logs every request as slow."""

    def __init__(self, cluster, directory, *serve_options):
        self.data_directory, self.log_path = directory / "data", directory / "log"
        credentials_path = directory / "credentials.json"
        options = "--name", "gateway", "--output", credentials_path
        result = run_command("issue-peer", "--exchange-dir", cluster.exchange_dir, *options)
        result.check_returncode()
        # Another test could take an ephemeral port before the gateway's start, or between two.
        [port] = cluster._launcher._reservations.allocate_ports("127.0.0.1", 1)
        address = f"127.0.0.1:{port}"
        self.url = f"http://{address}"
        command = [sys.executable, "-m", "topicring", "serve", "--gateway", "--slow-request-ms=0"]
        command += ["--data-dir", self.data_directory, "--credentials", credentials_path]
        command += ["--http-listen", address, "--join", cluster.peers[0].address, *serve_options]
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(command, stderr=log_file)
