"""What the operator of a host with workers uses. The tests share one ring of 5 hosts, in order."""

import contextlib
import json
import os
import shutil
import signal
import urllib.request
from pathlib import Path

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.support.host_processes import NAMES, Host, run_command
from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until
from topicring import LocalCluster
from topicring.server.pid_file import find_process, wait_for_exit


def fetch_metric(peer, name):
    with urllib.request.urlopen(f"{peer.url}/metrics", timeout=TIMEOUT) as response:
        families = text_string_to_metric_families(response.read().decode())
    return [
        sample.labels for family in families for sample in family.samples if sample.name == name
    ]


@pytest.fixture(scope="module")
def host():
    with LocalCluster(5) as cluster:
        host = Host(cluster)
        cluster.stop_peer(host.peer.name)
        host.start("--workers", "3", "--max-memory", "3G")
        try:
            host.wait_for_workers()
            yield host
        finally:
            host.stop()


def test_status_doctor_and_metrics_cover_every_worker(host):
    assert find_process(Path(host.peer.pid_file)).pid == host.process.pid
    output = run_command("status", "--url", host.peer.url).stdout
    assert [line.split()[0] for line in output.splitlines() if line.startswith("peer-")] == NAMES
    findings = json.loads(run_command("doctor", "--data-dir", host.peer.data_dir, "--json").stdout)
    assert {*NAMES[1:], "inbound port"} <= {finding["check"] for finding in findings}
    assert fetch_metric(host.peer, "topicring_ready") == [{"worker": name} for name in NAMES]
    assert len({worker["watermark_path"] for worker in host.wait_for_workers()}) == 3


def test_hanging_worker_is_reported_and_gets_no_client(host):
    pid = host.wait_for_workers()[0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:

        def fetch_report():
            with contextlib.suppress(OSError):  # It may still get a connection.
                return urllib.request.urlopen(f"{host.peer.url}/v1/status", timeout=1).read()

        wait_until(fetch_report)
        wait_until(lambda: all(fetch_report() for _ in range(6)))
        assert fetch_status(host.peer)["stopped_workers"] == {NAMES[0]: "does not answer"}
        assert {"cause": "workers", "worker": NAMES[1]} in fetch_metric(
            host.peer, "topicring_fault"
        )
        assert run_command("status", "--url", host.peer.url, "--safe-to-stop").returncode == 1
    finally:
        os.kill(pid, signal.SIGCONT)
    host.wait_for_workers()


def test_recover_does_not_wait_for_a_hanging_worker(host):
    pid = host.wait_for_workers()[2]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        result = run_command("recover", "--dry-run", "--data-dir", host.peer.data_dir)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert "Skipping worker 3" in result.stderr
    host.wait_for_workers()


def test_renewal_and_reload_reach_every_worker(host):
    result = host.run_trust_command("renew", "--all")
    assert "Renewed 7 of 7 peers" in result.stdout, result.stderr
    host.process.send_signal(signal.SIGHUP)
    wait_until(lambda: host.log_path.read_text().count("reloaded the peer certificate") == 3)


def test_one_worker_can_neither_leave_nor_be_revoked(host):
    result = run_command("leave", "--data-dir", Path(host.peer.data_dir) / "workers" / "2")
    assert (result.returncode, "lower --workers" in result.stderr) == (1, True)
    result = host.run_trust_command("revoke", "--peer", NAMES[1], "--force")
    assert (result.returncode, "--peer peer-000 revokes all" in result.stderr) == (2, True)


def test_workers_end_with_their_supervisor_which_reports_a_common_error(host):
    workers = psutil.Process(host.process.pid).children()
    host.process.kill()
    host.process.wait()
    assert len(workers) == 3 and not wait_for_exit(workers, TIMEOUT)

    command = host.cluster.peers[1].command
    host.start("--workers", "3", "--credentials", command[command.index("--credentials") + 1])
    assert host.process.wait(TIMEOUT) == 1
    assert host.log_path.read_text().splitlines()[-1].startswith("Error: ")
    host.start("--workers", "3")
    host.wait_for_workers()


def test_commands_reach_the_host_while_its_first_worker_cannot_start(host):
    directory = Path(host.peer.data_dir)
    path, saved_path = directory / "renewal.json", directory / "renewal.saved"
    pid = host.wait_for_workers()[0]["pid"]
    with contextlib.suppress(FileNotFoundError):
        path.rename(saved_path)
    path.mkdir()  # Unlike a file mode, this also stops root.
    os.kill(pid, signal.SIGKILL)

    def has_failed_start():
        reasons = (fetch_status(host.peer) or {}).get("stopped_workers", {})
        return "renewal.json" in reasons.get(NAMES[0], "")

    wait_until(has_failed_start)
    findings = json.loads(run_command("doctor", "--data-dir", directory, "--json").stdout)
    assert {finding["check"]: finding["outcome"] for finding in findings}[NAMES[0]] == "failed"
    for arguments in (["stop", "--timeout", 1], ["leave"]):
        result = run_command(*arguments, "--data-dir", directory)
        assert result.returncode == 1 and "renewal.json" in result.stderr, result.stderr
    assert "no peer" not in run_command("recover", "--dry-run", "--data-dir", directory).stderr
    host.stop()
    path.rmdir()
    with contextlib.suppress(FileNotFoundError):
        saved_path.rename(path)
    host.start("--workers", "3")
    host.wait_for_workers()


def test_warning_names_a_quarantined_copy_below_the_hosts_directory(host):
    log_path = Path(host.peer.data_dir) / "workers" / "2" / "quarantine-1" / "log"
    host.stop()
    log_path.mkdir(parents=True)  # Every read fails.
    host.start("--workers", "3")

    def list_warnings():
        warnings = host.wait_for_workers()[1].get("warnings", [])
        return [warning for warning in warnings if "quarantine-1" in warning]

    assert wait_until(list_warnings)[0].startswith("workers/2/quarantine-1 in the data directory")
    shutil.rmtree(log_path.parent)


def test_revocation_covers_every_worker(host):
    result = host.run_trust_command("revoke", "--peer", NAMES[0])
    assert result.returncode == 0, result.stderr
    wait_until(lambda: [w.get("revoked") for w in fetch_status(host.peer)["workers"]] == [True] * 3)


def test_one_of_three_hosts_is_refused_a_stop_without_a_wait():
    with LocalCluster(3) as cluster:
        host = Host(cluster)
        cluster.stop_peer(host.peer.name)
        host.start("--workers", "3")
        try:
            host.wait_for_workers()
            result = run_command("stop", "--data-dir", host.peer.data_dir, "--timeout", "5")
            assert "Waiting" not in result.stderr and "has only 3 hosts" in result.stderr
        finally:
            host.stop()
