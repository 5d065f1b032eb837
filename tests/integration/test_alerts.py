"""The shipped alerts fire on what real hosts with workers, and real gateways, export."""

import json
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest

from tests.support.host_processes import NAMES, Gateway, Host, run_command
from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until
from topicring import LocalCluster

RULES_PATH = Path(__file__).parents[2] / "deploy" / "topicring.rules.yml"

pytestmark = pytest.mark.skipif(
    not shutil.which("promtool"), reason="needs Debian's prometheus package"
)


@pytest.fixture
def cluster():
    with LocalCluster(5) as cluster:
        yield cluster


@pytest.fixture
def host(cluster):
    host = Host(cluster)
    cluster.stop_peer(host.peer.name)
    host.start("--workers", "3")
    try:
        host.wait_for_workers()
        yield host
    finally:
        host.stop()


@pytest.fixture
def has_samples(tmp_path):
    """Tell whether `expression` has a result after 20 minutes of the present metrics at `url`."""

    def has_samples(url, expression):
        with urllib.request.urlopen(f"{url}/metrics", timeout=TIMEOUT) as response:
            lines = response.read().decode().splitlines()
        samples = [line.rsplit(" ", 1) for line in lines if line.startswith("topicring_")]
        series = [{"series": name, "values": f"{float(value):f}x20"} for name, value in samples]
        query = f"count({expression}) > bool 0"
        check = {"expr": query, "eval_time": "20m", "exp_samples": [{"labels": "{}", "value": 1}]}
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
        path = tmp_path / "case.yml"
        path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
        result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
        if result.returncode and "got: nil" not in result.stdout + result.stderr:
            pytest.fail(result.stdout + result.stderr)
        return result.returncode == 0

    return has_samples


def format_alert(name):
    return f'ALERTS{{alertstate="firing", alertname="{name}"}}'


def test_host_whose_workers_reach_only_each_other_is_isolated(cluster, host, has_samples):
    alert = format_alert("TopicringPeerIsolated")
    assert not has_samples(host.peer.url, alert)
    for peer in cluster.peers[1:]:
        cluster.kill_peer(peer.name)
    wait_until(lambda: has_samples(host.peer.url, alert), interval=1)
    wait_until(lambda: not fetch_status(host.peer)["workers"][0]["ready"])
    lines = run_command("status", "--url", host.peer.url).stdout.splitlines()
    assert any(line.startswith(f"{NAMES[0]} ") and "not counted" in line for line in lines)
    findings = json.loads(run_command("doctor", "--data-dir", host.peer.data_dir, "--json").stdout)
    assert [finding["outcome"] for finding in findings if finding["check"] == "links"] == ["failed"]


def test_worker_that_cannot_open_its_directory_is_a_fault(host, has_samples):
    alert = format_alert("TopicringPeerFault")
    assert not has_samples(host.peer.url, alert)
    directory = Path(host.peer.data_dir) / "workers" / "2"
    findings = json.loads(run_command("doctor", "--data-dir", directory, "--json").stdout)
    assert {f["check"]: f["outcome"] for f in findings}["inbound port"] == "ok"
    host.stop()
    (directory / "renewal.json").mkdir()  # Unlike a file mode, this also stops root.
    host.start("--workers", "3")
    wait_until(lambda: fetch_status(host.peer))
    wait_until(lambda: has_samples(host.peer.url, alert), interval=1)
    assert "renewal.json" in fetch_status(host.peer)["stopped_workers"][NAMES[1]]


def test_gateway_raises_the_alerts_of_a_ring_without_a_leader(cluster, has_samples, tmp_path):
    conditions = (
        "topicring_ring_leaderless_ranges > 0",
        "topicring_ring_under_replicated_ranges > 0",
        "topicring_ready == 0",
    )
    gateway = Gateway(cluster, tmp_path)
    try:
        wait_until(lambda: fetch_status(gateway))
        wait_until(lambda: not has_samples(gateway.url, " or ".join(conditions)), interval=1)
        for peer in cluster.peers[2:]:
            cluster.kill_peer(peer.name)
        wait_until(lambda: has_samples(gateway.url, " and ".join(conditions)), interval=1)
    finally:
        gateway.process.kill()
        gateway.process.wait()
