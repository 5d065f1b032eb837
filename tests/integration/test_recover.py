"""`topicring recover` on real processes."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.integration.test_cluster_commands import VECTOR, wait_until
from topicring import Client, LocalCluster
from topicring.model.errors import UnauthenticatedError
from topicring.server.control import send_command


def run_command(*arguments, answer=""):
    command = [sys.executable, "-m", "topicring", *arguments]
    return subprocess.run(command, input=answer, capture_output=True, text=True, timeout=120)


def run_recover(peer, *options, answer=""):
    return run_command("recover", "--data-dir", peer.data_dir, *options, answer=answer)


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


def test_an_operator_without_the_administrators_keys_needs_a_grant(cluster, tmp_path):
    survivor, *lost = cluster.peers
    with Client(survivor.url, token=cluster.token) as client:
        client.register(VECTOR, "https://data.example/before")
    for peer in lost:
        cluster.kill_peer(peer.name)
    request_path, grant_path = tmp_path / "request.json", tmp_path / "grant.jwt"
    wait_until(lambda: run_recover(survivor, "--request", request_path).returncode == 0)

    state_path = Path(survivor.data_dir).parents[1] / "cluster.json"
    hidden_path = state_path.rename(state_path.with_suffix(".hidden"))
    refused = run_recover(survivor, "--yes", "--allow-empty", "--minority")
    hidden_path.rename(state_path)
    assert refused.returncode == 1 and "topicring grant-recovery" in refused.stderr
    with pytest.raises(UnauthenticatedError):  # The peer checks the grant, not the command.
        send_command(Path(survivor.data_dir), "execute-grant", 10, grant="a" * 100_000)
    keys = "--exchange-dir", cluster.exchange_dir
    assert "--minority" in run_recover(survivor, *keys, "--yes").stderr

    signing = "grant-recovery", request_path, *keys, "--output", grant_path, "--minority"
    assert ", ".join(peer.name for peer in lost) in run_command(*signing, answer="y\n").stdout
    assert "lacks the option" in run_recover(survivor, "--grant", grant_path, "--keep", "a").stderr
    assert "Recovered." in run_recover(survivor, "--grant", grant_path).stdout
    with Client(survivor.url) as client:
        assert [hit.source for hit in client.query(VECTOR).results] == [
            "https://data.example/before"
        ]
    assert "already used" in run_recover(survivor, "--grant", grant_path).stderr
