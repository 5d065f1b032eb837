"""Each alert about one process fires for a peer, a host with workers and a gateway.

The tests of each kind share one process, in order.
"""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from tests.support.alerts import (
    format_alert,
    has_result,
    has_samples,
    needs_promtool,
    scrape_metrics,
)
from tests.support.cluster_commands import VECTOR
from tests.support.host_processes import Gateway
from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.trust_commands import run_command
from tests.support.waiting import wait_until
from topicring import LocalCluster
from topicring.server.pid_file import wait_for_exit
from topicring.trust.authority import Authority

pytestmark = needs_promtool


class Target:
    """The scraped process. `scrapes` has the metrics after each of its starts."""

    def __init__(self, cluster, name, url, command, worker_count):
        self.cluster, self.name, self.url = cluster, name, url
        self.command = [*command, "--workers", str(worker_count)]
        self.worker_count, self.process, self.scrapes = worker_count, None, []

    def restart(self, stderr=subprocess.DEVNULL):
        self.kill()
        self.process = subprocess.Popen(self.command, stderr=stderr)
        wait_until(lambda: len(self.list_statuses()) == self.worker_count)
        self.scrapes.append(wait_until(self.scrape_all_workers))

    def scrape_all_workers(self):
        scrape = scrape_metrics(self.url)
        count = sum(name.startswith("process_start_time_seconds") for name in scrape)
        return count == self.worker_count and scrape

    def kill(self):
        if self.process and self.process.returncode is None:
            workers = psutil.Process(self.process.pid).children()
            self.process.kill()
            self.process.wait()
            assert not wait_for_exit(workers, TIMEOUT)

    def list_statuses(self):
        status = fetch_status(self)
        return status.get("workers") or [status] if status else []

    def list_processes(self):
        process = psutil.Process(self.process.pid)
        return process.children() if self.worker_count > 1 else [process]

    def wait_for_alert(self, name, **labels):
        wait_until(lambda: has_samples(self.url, format_alert(name, **labels)), interval=0.5)


@pytest.fixture(scope="module", params=["peer", "workers", "gateway"])
def target(request, tmp_path_factory):
    with LocalCluster(4) as cluster:
        if request.param == "gateway":
            gateway = Gateway(cluster, tmp_path_factory.mktemp("gateway"))
            target = Target(cluster, "gateway", gateway.url, gateway.process.args, 1)
            target.process = gateway.process
        else:
            peer, worker_count = cluster.peers[0], 2 if request.param == "workers" else 1
            cluster.stop_peer(peer.name)
            target = Target(cluster, peer.name, peer.url, peer.command, worker_count)
        try:
            target.restart()
            yield target
        finally:
            target.kill()


def test_healthy_process_raises_none_of_the_alerts_that_do_not_depend_on_load(target):
    names = "PeerDown|PeerRestarting|PeerIsolated|CertificateExpiring|OpenFilesNearLimit"
    alerts = f'ALERTS{{alertname=~"Topicring({names})"}}'
    wait_until(lambda: has_samples(target.url, f"up == 1 and on () absent({alerts})"), interval=0.5)


def test_open_files_near_limit(target):
    process, address = target.list_processes()[-1], urlsplit(target.url)
    limits = process.rlimit(psutil.RLIMIT_NOFILE)

    def has_alert():
        process.rlimit(psutil.RLIMIT_NOFILE, (int(process.num_fds() / 0.85), limits[1]))
        return has_samples(target.url, format_alert("TopicringOpenFilesNearLimit"))

    with contextlib.ExitStack() as cleanup:
        cleanup.callback(process.rlimit, psutil.RLIMIT_NOFILE, limits)
        for _ in range(60):
            # The response proves the accept. After the limit is set, connections that are still in
            # the backlog would take the remaining descriptors, and no scrape would be accepted.
            connection = http.client.HTTPConnection(address.hostname, address.port, TIMEOUT)
            cleanup.callback(connection.close)
            connection.request("GET", "/v1/exchange")
            connection.getresponse().read()
        wait_until(has_alert, interval=0.5)


def test_peer_overloaded(target):
    processes, is_finished = target.list_processes(), threading.Event()
    body, headers = json.dumps({"vector": VECTOR}).encode(), {"Content-Type": "application/json"}

    def send_queries():
        request = urllib.request.Request(f"{target.url}/v1/query", body, headers)
        while not is_finished.is_set():
            with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=TIMEOUT):
                pass

    def throttle_processes():
        while not is_finished.is_set():
            for number, duration in ((signal.SIGSTOP, 0.07), (signal.SIGCONT, 0.01)):
                for process in processes:
                    process.send_signal(number)
                time.sleep(duration)

    functions = [throttle_processes, *[send_queries] * 16]
    with ThreadPoolExecutor(len(functions)) as pool:
        futures = [pool.submit(function) for function in functions]
        try:
            target.wait_for_alert("TopicringPeerOverloaded")
        finally:
            is_finished.set()
    for future in futures:
        future.result()


def test_peer_down(target):
    target.kill()
    target.wait_for_alert("TopicringPeerDown")
    target.restart()
    assert not has_result(format_alert("TopicringPeerRestarting"), *target.scrapes[-2:])


def test_peer_degraded_by_a_closed_standard_error(target):
    reader, writer = os.pipe()
    os.close(reader)
    target.restart(writer)
    os.close(writer)
    target.wait_for_alert("TopicringPeerDegraded", cause="logging")


def test_certificate_expiring(target):
    credentials = Authority.load(target.cluster.exchange_dir).issue_peer(
        target.name, lifetime=10 * 86_400
    )
    path = target.command[target.command.index("--credentials") + 1]
    credentials.save(Path(path), overwrite=True)
    target.restart()
    target.wait_for_alert("TopicringCertificateExpiring", certificate="peer")


def test_peer_restarting(target):
    while len(target.scrapes) < 5:
        target.restart()
    assert has_result(format_alert("TopicringPeerRestarting"), *target.scrapes)


def test_revoked_peer_has_a_fault_and_is_isolated(target):
    cluster = target.cluster
    run_command(cluster.exchange_dir, cluster.peers[1], "revoke", "--peer", target.name, "--force")
    target.wait_for_alert("TopicringPeerFault", cause="invalid_credentials")
    target.wait_for_alert("TopicringPeerIsolated")
