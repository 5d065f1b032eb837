"""The operator's commands and `LocalCluster`, on real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.cluster_commands import (
    SOURCE,
    VECTOR,
    fetch_status,
    fetch_unready_reason,
    get_credentials_path,
    is_ready,
    is_token_refused,
    run_command,
)
from tests.support.tls_handshake import get_remote_certificate
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cluster.launcher import stop_peers
from topicring.cluster.state import ClusterDirectory
from topicring.model.errors import TopicringError
from topicring.server.pid_file import find_process, wait_for_exit
from topicring.transport.address import parse_address
from topicring.trust.authority import Authority


def query_ids(peer):
    with Client(peer.url) as client:
        return [hit.id for hit in client.query(VECTOR, allow_partial=False, timeout=30).results]


def count_running(peers):
    return sum(find_process(Path(peer.pid_file)) is not None for peer in peers)


@pytest.fixture
def start_cluster(tmp_path):
    def run_cluster_up(name, *options):
        run_command("cluster", "up", "--data-dir", tmp_path / name, *options)
        return ClusterDirectory(tmp_path / name).load_state()

    yield run_cluster_up
    for state_path in list(tmp_path.glob("*/cluster.json")):
        run_command("cluster", "down", "--delete", "--data-dir", state_path.parent)
        assert not state_path.parent.exists()


def test_cluster_restarts_with_its_ring_and_data(start_cluster, tmp_path):
    state = start_cluster("main", "--peers", 5)
    document = json.loads((tmp_path / "main/cluster.json").read_text())
    assert document.keys() >= {"token", "exchange_dir", "peers"}
    assert document["peers"][0].keys() >= {"name", "url", "pid", "data_dir", "command"}
    assert all(map(is_ready, state.peers))
    wiped = state.peers[0]
    ring_id = fetch_status(wiped).ring_id
    with Client(wiped.url, state.token) as client:
        descriptor_id = client.register(VECTOR, SOURCE)

    original = psutil.Process(wiped.pid)
    fork_server = original.parent()
    assert fork_server.num_threads() == 1
    original.kill()
    original.wait(30)
    shutil.rmtree(wiped.data_dir)
    restarted = subprocess.Popen(wiped.command)
    try:
        wait_until(lambda: is_ready(wiped))
        assert fetch_status(wiped).descriptor_count == 1
        os.kill(state.peers[1].pid, signal.SIGSTOP)
        run_command("cluster", "down", "--data-dir", tmp_path / "main")
        assert restarted.poll() == 0
    finally:
        restarted.kill()
    assert count_running(state.peers) == 0
    assert not wait_for_exit([fork_server], 30)

    with socket.create_server(parse_address(state.peers[2].address)):
        result = run_command("cluster", "up", "--data-dir", tmp_path / "main", expected_exit_code=1)
    assert state.peers[2].address in result.stderr
    assert "keep running" in result.stderr
    # All voters were down, so the absent one could have recovered the range meanwhile.
    reason = f"waiting for {state.peers[2].name};"
    wait_until(lambda: reason in fetch_unready_reason(wiped))
    assert count_running(state.peers) == 4

    peers = start_cluster("main", "--peers", 5).peers
    assert [peer.url for peer in peers] == [peer.url for peer in state.peers]
    assert {fetch_status(peer).ring_id for peer in peers} == {ring_id}
    assert query_ids(peers[-1]) == [descriptor_id]


def test_peers_are_added_join_from_another_directory_and_leave(start_cluster, tmp_path):
    state = start_cluster("main", "--peers", 3)
    founder = state.peers[0]
    with Client(founder.url, state.token) as client:
        descriptor_id = client.register(VECTOR, SOURCE)

    run_command("cluster", "add", "--peers", 2, "--data-dir", tmp_path / "main")
    peers = ClusterDirectory(tmp_path / "main").load_state().peers
    assert peers[:3] == state.peers
    assert count_running(peers) == 5

    options = ["--exchange-dir", state.exchange_dir, "--join", peers[4].address, "--region", "east"]
    [joined] = start_cluster("east", "--peers", 1, *options).peers
    assert fetch_status(joined).region == "east"

    run_command("leave", "--data-dir", founder.data_dir)
    assert count_running([founder]) == 0
    assert query_ids(joined) == [descriptor_id]


def test_terminated_restart_leaves_its_peers_running(start_cluster, tmp_path):
    paused, stopped, _ = start_cluster("main", "--peers", 3).peers
    directory = ClusterDirectory(tmp_path / "main")
    stop_peers([stopped])
    os.kill(paused.pid, signal.SIGSTOP)  # The command waits for this peer.
    arguments = ["cluster", "up", "--data-dir", directory.path]
    with subprocess.Popen([sys.executable, "-m", "topicring", *arguments]) as command:
        wait_until(lambda: directory.load_state().peers[1].pid != stopped.pid)
        command.terminate()
    assert command.returncode == 1
    os.kill(paused.pid, signal.SIGCONT)
    wait_until(lambda: is_ready(stopped))


def test_revocation_reaches_every_peer_and_survives_a_restart():
    with LocalCluster(peers=5) as cluster:
        first, revoked = cluster.peers[0], cluster.peers[4]
        options = ["--exchange-dir", cluster.exchange_dir, "--via", first.address]
        assert not is_token_refused(first, cluster.token)
        run_command("revoke", "--token", cluster.token, *options)
        wait_until(lambda: all(is_token_refused(peer, cluster.token) for peer in cluster.peers))

        # As after restoring a backup: the next list must not undo the first revocation.
        (cluster.exchange_dir / "revocations.jwt").unlink()
        run_command("revoke", "--peer", revoked.name, *options)
        wait_until(lambda: not is_ready(revoked))

        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
        cluster.start_peer(first.name)
        assert is_token_refused(first, cluster.token)


async def test_local_cluster_in_an_event_loop_reloads_certificates_and_cleans_up():
    with LocalCluster(peers=3) as cluster:
        peer = cluster.peers[0]
        cluster.kill_peer(peer.name)
        cluster.start_peer(peer.name)
        cluster.wait_until_ready()

        renewed = Authority.load(cluster.exchange_dir).issue_peer(peer.name)
        renewed.save(get_credentials_path(peer))
        os.kill(peer.pid, signal.SIGHUP)

        def fetch_certificate():
            connection = socket.create_connection(parse_address(peer.address))
            with renewed.create_client_context().wrap_socket(connection) as tls_connection:
                return get_remote_certificate(tls_connection)

        wait_until(lambda: fetch_certificate() == renewed.certificate)
        processes = [psutil.Process(peer.pid) for peer in cluster.peers]
        watermark_path = peer.find_watermark_path()
        assert watermark_path.exists()
    assert not any(process.is_running() for process in processes)
    assert not cluster.data_dir.exists()
    assert not watermark_path.exists()


def test_peer_refuses_the_data_directory_of_another():
    with LocalCluster(peers=3) as cluster:
        peer = cluster.peers[0]
        cluster.stop_peer(peer.name)
        renamed = Authority.load(cluster.exchange_dir).issue_peer("renamed")
        renamed.save(get_credentials_path(peer))
        with pytest.raises(TopicringError, match=f"belongs to peer {peer.name}"):
            cluster.start_peer(peer.name)


def test_peers_do_not_outlive_a_killed_owner():
    script = (
        "import signal, topicring; cluster = topicring.LocalCluster(peers=3); "
        "print(cluster.data_dir, flush=True); signal.pause()"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as owner:
        try:
            directory = ClusterDirectory(Path(owner.stdout.readline().decode().strip()))
            processes = [psutil.Process(peer.pid) for peer in directory.load_state().peers]
        finally:
            owner.kill()
    assert not wait_for_exit(processes, 30)
    wait_until(lambda: not directory.path.exists())


def test_demo_verifies_both_answers():
    output = run_command("demo").stdout
    assert output.count("match brute force") == 2
    assert output.count("Sent SIGKILL") == 2
    assert output.count("Sea ice") == 20
