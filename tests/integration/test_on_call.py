"""What the operator of one peer uses: limits, `doctor`, metrics and alerts."""

import json
import re
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

from tests.support.alerts import RULES_PATH
from tests.support.peer_processes import TIMEOUT, fetch_status
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli.serve import serve_peer


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(6) as cluster:
        yield cluster


@pytest.fixture
def restart_peer(cluster):
    """Restart the first peer with further options."""
    peer, processes = cluster.peers[0], []

    def restart(*options):
        for process in processes:
            process.terminate()
            process.wait(TIMEOUT)
        processes.append(subprocess.Popen([*peer.command, *options], stderr=subprocess.DEVNULL))
        wait_until(lambda: fetch_status(peer))
        return peer

    cluster.stop_peer(peer.name)
    yield restart
    for process in processes:
        process.terminate()
        process.wait(TIMEOUT)


def fetch_metrics(peer):
    with urllib.request.urlopen(f"{peer.url}/metrics", timeout=TIMEOUT) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


def run_doctor(peer):
    data_directory = peer.command[peer.command.index("--data-dir") + 1]
    command = [sys.executable, "-m", "topicring", "doctor", "--data-dir", data_directory, "--json"]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    return result.returncode, {finding["check"]: finding for finding in json.loads(result.stdout)}


def register_rows(cluster, row_count, seed):
    """Register 1 KiB of incompressible metadata with each row."""
    rng = np.random.default_rng(seed)
    sources = [f"https://example.org/{seed}/{index}" for index in range(row_count)]
    metadata = [{"text": rng.bytes(506).hex()} for _ in sources]
    with Client(cluster.urls[1], token=cluster.token) as client:
        client.register_many(rng.random((row_count, 16)), sources, metadata)


def test_doctor_checks_a_healthy_peer(cluster):
    _, findings = run_doctor(cluster.peers[1])
    # The other outcomes depend on the load of this machine.
    assert {"upload", "download", "clock", "cpu", "disk sync"} < findings.keys()
    for check in ("links", "inbound port", "large frames", "disk space", "memory"):
        assert findings[check]["outcome"] == "ok", findings[check]
    assert "Mbit/s" in findings["upload"]["detail"]


def test_metrics_count_bytes_and_exist_for_the_alerts(cluster):
    before = fetch_metrics(cluster.peers[1])
    register_rows(cluster, 3000, seed=0)
    after = fetch_metrics(cluster.peers[1])
    for key in (("topicring_received_bytes_total", "http"), ("topicring_sent_bytes_total", "peer")):
        assert after[key] - before[key] > 3000 * 1024
    assert (
        after["topicring_sent_bytes_total", "http"] > before["topicring_sent_bytes_total", "http"]
    )
    assert fetch_metrics(cluster.peers[2])["topicring_received_bytes_total", "peer"] > 0
    wait_until(lambda: fetch_metrics(cluster.peers[2])["topicring_stored_bytes",] > 1_000_000)
    expressions = " ".join(re.findall(r"expr: (.*)", RULES_PATH.read_text()))
    names = set(re.findall(r"(?:topicring|process)_\w+", expressions)) - {"topicring_fault"}
    assert names <= {key[0] for key in after}


def test_peer_gives_up_its_vote_and_a_range_that_outgrows_its_disk_limit(cluster, restart_peer):
    peer = restart_peer("--no-vote", "--max-disk", "16M")
    wait_until(lambda: fetch_status(peer)["role"] == "learner")
    register_rows(cluster, 30_000, seed=1)
    wait_until(lambda: ("topicring_fault", "no_fitting_range") in fetch_metrics(peer))
    assert fetch_status(peer)["descriptor_count"] == 0
    exit_code, findings = run_doctor(peer)
    assert (exit_code, findings["status"]["outcome"]) == (1, "failed")

    restart_peer("--no-vote", "--max-disk", "1G", "--max-memory", "4G")
    wait_until(lambda: fetch_status(peer)["descriptor_count"] >= 30_000)
    assert fetch_status(peer)["role"] == "learner"


@pytest.mark.parametrize(
    ("text", "size"),
    [("512M", 512 << 20), ("1.5GiB", 3 << 29), ("20 gb", 20 * 10**9), ("20000000", 20_000_000)],
)
def test_sizes_are_parsed(text, size):
    arguments = ["--data-dir", "data", "--credentials", __file__, "--max-disk", text]
    assert serve_peer.make_context("serve", arguments).params["max_disk_bytes"] == size


@pytest.mark.parametrize("text", ["", "4", "-1G", "1e9", "4 bananas", "9" * 400])
def test_invalid_sizes_are_refused(text):
    result = CliRunner().invoke(serve_peer, ["--max-memory", text])
    assert result.exit_code == 2 and "--max-memory" in result.output


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Debian's prometheus package")
def test_alerts_fire_only_for_the_own_faults_of_a_peer():
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    cases_path = Path(__file__).with_name("alert_cases.yml")
    subprocess.run(["promtool", "test", "rules", cases_path], check=True)
