"""`topicring recover` on real processes."""

import json
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from tests.support.cluster_commands import VECTOR, fetch_unready_reason, is_ready
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.model.errors import UnauthenticatedError, UnavailableError
from topicring.server.control import send_command
from topicring.trust.authority import Authority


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


def test_fence_outlasts_the_root_that_granted_it(cluster):
    survivor, *lost = cluster.peers
    keys = "--exchange-dir", cluster.exchange_dir, "--via", survivor.address
    assert run_command("replace-root", *keys).returncode == 0
    for peer in lost:
        cluster.kill_peer(peer.name)
    wait_until(lambda: run_recover(survivor, "--dry-run").returncode == 0)
    assert run_recover(survivor, "--yes").returncode == 0
    cluster.start_peer(lost[0].name)
    cluster.add_peers(1)
    for options in (["--finish"], [], ["--finish"]):
        run_command("replace-root", *keys, "--force", *options)
    assert Authority.load(cluster.exchange_dir).roots.current.roots[0].number == 2

    # It has seen neither the fence nor its grant, whose root is retired.
    credentials = Authority.load(cluster.exchange_dir).issue_peer(lost[1].name)
    command = lost[1].command
    credentials.save(Path(command[command.index("--credentials") + 1]), overwrite=True)
    cluster.start_peer(lost[1].name)
    cluster.wait_until_ready()
    assert list(Path(lost[1].data_dir).glob("quarantine*"))


def test_voters_that_were_given_up_dispute_the_recovery_and_keep_their_writes():
    with LocalCluster(peers=6) as cluster, Client(cluster.peers[0].url) as client:
        [learner_name] = client.get_ring().ranges[0].learners
        [learner] = (peer for peer in cluster.peers if peer.name == learner_name)
        voters = [peer for peer in cluster.peers if peer is not learner]
        for peer in voters:
            cluster.kill_peer(peer.name)
        wait_until(lambda: run_recover(learner, "--dry-run").returncode == 0)
        assert run_recover(learner, "--yes").returncode == 0
        cluster.kill_peer(learner.name)  # As if it were cut off.
        for peer in voters:
            cluster.start_peer(peer.name)
        wait_until(lambda: all(map(is_ready, voters)))
        with Client(voters[0].url, token=cluster.token) as writer:
            writer.register(VECTOR, "https://data.example/disputed")

        cluster.start_peer(learner.name)
        wait_until(
            lambda: all("disputed" in (fetch_unready_reason(p) or "") for p in cluster.peers)
        )
        for peer in (learner, voters[0]):
            status = run_command("status", "--url", peer.url).stdout
            assert "recover --keep" in status and "Restart or reconnect" not in status
            with urllib.request.urlopen(f"{peer.url}/metrics") as response:
                assert b'topicring_fault{cause="disputed_range"} 1' in response.read()
            with Client(peer.url) as reader, pytest.raises(UnavailableError):
                reader.query(VECTOR)
        refusal = run_recover(learner, "--yes")
        assert refusal.returncode == 1 and "--keep PEER" in refusal.stderr
        assert "(1 descriptors in its copy of [0, end)" in refusal.stderr
        assert run_recover(learner, "--yes", "--keep", voters[0].name).returncode == 0
        cluster.wait_until_ready()
        assert [hit.source for hit in client.query(VECTOR).results] == [
            "https://data.example/disputed"
        ]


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
    assert "on one of them, which needs no grant" in refused.stderr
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
