"""`topicring recover` on real processes."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.integration.test_cluster_commands import VECTOR, wait_until
from topicring import Client, LocalCluster


def run_recover(peer, *options, answer=""):
    command = [sys.executable, "-m", "topicring", "recover", "--data-dir", peer.data_dir, *options]
    return subprocess.run(command, input=answer, capture_output=True, text=True, timeout=120)


@pytest.fixture
def cluster():
    with LocalCluster(peers=3) as cluster:
        yield cluster


def test_one_survivor_recovers_and_the_returning_majority_rejoins(cluster):
    survivor, *lost = cluster.peers
    with Client(survivor.url, token=cluster.token) as client:
        client.register(VECTOR, "https://data.example/before")
    assert "nothing to recover" in run_recover(survivor, "--yes").stderr

    for peer in lost:
        cluster.kill_peer(peer.name)
    wait_until(lambda: run_recover(survivor, "--dry-run").returncode == 0)
    declined = run_recover(survivor, answer="n\n")
    assert declined.returncode == 1
    assert "MAY BE LOST" in declined.stdout

    report = json.loads(run_recover(survivor, "--yes", "--json").stdout)
    assert report["is_executed"]
    assert report["unreachable_peers"] == [peer.name for peer in lost]
    assert [takeover["descriptor_count"] for takeover in report["takeovers"]] == [1]

    for peer in lost:
        cluster.start_peer(peer.name)
    cluster.wait_until_ready()
    assert all(list(Path(peer.data_dir).glob("quarantine*")) for peer in lost)
    with Client(lost[0].url, token=cluster.token) as client:
        client.register(VECTOR, "https://data.example/after")
        sources = {hit.source for hit in client.query(VECTOR).results}
    assert sources == {"https://data.example/before", "https://data.example/after"}
