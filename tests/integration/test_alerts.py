"""The shipped alerts fire on what real hosts with workers, and real gateways, export."""

import contextlib
import json
from pathlib import Path

import pytest

from tests.support.alerts import format_alert, has_samples, needs_promtool
from tests.support.cluster_commands import VECTOR, is_ready
from tests.support.host_processes import NAMES, Gateway, Host, run_command
from tests.support.peer_processes import fetch_status
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster

pytestmark = needs_promtool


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


def test_host_whose_workers_reach_only_each_other_is_isolated(cluster, host):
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


def test_worker_that_cannot_open_its_directory_is_a_fault(host):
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


def test_gateway_raises_the_alerts_of_a_ring_without_a_leader(cluster, tmp_path):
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


def test_every_kind_of_process_raises_the_alert_of_a_disputed_range(tmp_path):
    alert = format_alert("TopicringRangeDisputed")
    with LocalCluster(6) as cluster, contextlib.ExitStack() as cleanup:
        with Client(cluster.urls) as client:
            [learner_name] = client.get_ring().ranges[0].learners
        learner = cluster.get_peer(learner_name)
        voters = [peer for peer in cluster.peers if peer is not learner]
        for peer in voters:
            cluster.kill_peer(peer.name)
        wait_until(
            lambda: not run_command("recover", "--data-dir", learner.data_dir, "--yes").returncode
        )
        cluster.kill_peer(learner.name)  # As if it were cut off.
        for peer in voters:
            cluster.start_peer(peer.name)
        wait_until(lambda: all(map(is_ready, voters)))
        with Client(voters[0].url, token=cluster.token) as client:
            client.register(VECTOR, "https://data.example/disputed")
        gateway = Gateway(cluster, tmp_path, "--join", voters[0].address)
        cleanup.callback(gateway.process.wait)
        cleanup.callback(gateway.process.kill)
        wait_until(lambda: is_ready(gateway))
        assert not has_samples(gateway.url, alert)

        cluster.start_peer(learner.name)
        for peer in (learner, voters[0], gateway):
            wait_until(lambda url=peer.url: has_samples(url, alert), interval=0.5)
        host = Host(cluster)
        cluster.kill_peer(host.peer.name)
        host.start("--workers", "2")
        cleanup.callback(host.stop)
        worker_fault = f'topicring_fault{{cause="disputed_range", worker="{NAMES[0]}"}}'
        wait_until(
            lambda: has_samples(host.peer.url, f"{alert} and on () {worker_fault}"), interval=0.5
        )
