"""An exchange directory founds no second ring while its first one may exist."""

import contextlib
import os
import shutil
import time

import pytest
from click.testing import CliRunner

from tests.integration.test_cluster_commands import is_ready, wait_until
from tests.integration.test_trust_changes import run_command
from tests.open_bugs import mark_open_bug
from topicring import Client, LocalCluster
from topicring.cli.main import main
from topicring.cluster.state import ClusterDirectory
from topicring.gossip.gossip import JOINING_ROUND_INTERVAL
from topicring.membership import founding
from topicring.model.errors import TopicringError, UnavailableError
from topicring.trust.authority import Authority
from topicring.trust.ring_file import read_ring_file


def run_bootstrap(directory, peers, *options, expected_exit_code=0):
    arguments = ["bootstrap", "--exchange-dir", str(directory), *options]
    result = CliRunner().invoke(main, [*arguments, *(peer.address for peer in peers)])
    assert result.exit_code == expected_exit_code, result.output
    return result.output


def restart_empty(cluster, peers):
    """Afterwards, each has `--join` only to the first of `peers`."""
    for peer in peers:
        cluster.kill_peer(peer.name)
    for peer in peers:
        shutil.rmtree(peer.data_dir)
        peer.find_watermark_path().unlink(missing_ok=True)
        if "--join" in peer.command:
            del peer.command[peer.command.index("--join") :]
        if peer is not peers[0]:
            peer.command += ["--join", peers[0].address]
        cluster.start_peer(peer.name)


def knows_ring(peer):
    with contextlib.suppress(TopicringError), Client(peer.url) as client:
        return bool(client.get_ring().ranges)


def test_stopped_peer_of_the_ring_prevents_another_unless_it_is_declared_lost():
    with LocalCluster(peers=4) as cluster:
        *founders, stopped = cluster.peers
        cluster.kill_peer(stopped.name)
        restart_empty(cluster, founders)
        output = run_bootstrap(cluster.exchange_dir, founders, expected_exit_code=1)
        assert stopped.name in output and "--replace-ring" in output
        run_bootstrap(cluster.exchange_dir, founders, "--replace-ring")
        wait_until(lambda: all(map(is_ready, founders)))


@pytest.mark.parametrize(
    "is_copy",
    [
        False,
        pytest.param(True, marks=mark_open_bug("it has no record", match="peer-003 enforces it")),
    ],
)
def test_commands_refuse_a_peer_of_the_replaced_ring(tmp_path, is_copy):
    with LocalCluster(peers=4) as cluster:
        directory, (*founders, returned) = cluster.exchange_dir, cluster.peers
        copy = shutil.copytree(directory, tmp_path / "copy")
        cluster.kill_peer(returned.name)
        restart_empty(cluster, founders)
        run_bootstrap(directory, founders, "--replace-ring")
        wait_until(lambda: all(map(is_ready, founders)))
        run_command(directory, founders[0], "revoke")  # Rewrites the record.
        cluster.start_peer(returned.name)
        wait_until(lambda: knows_ring(returned))
        directory = copy if is_copy else directory
        record = read_ring_file(Authority.load(directory))
        for command in ("revoke", "renew", "replace-root"):
            assert "replaced" in run_command(directory, returned, command, expected_exit_code=1)
        assert read_ring_file(Authority.load(directory)) == record
        assert "of 3 peers" in run_command(
            directory, founders[0], "renew", "--via", returned.address
        )


@mark_open_bug("the returned peer knows no newer ring")
def test_empty_peer_that_reached_the_replaced_ring_can_join_the_new_one():
    with LocalCluster(peers=5) as cluster:
        *founders, returned, late = cluster.peers
        for peer in (returned, late):
            cluster.kill_peer(peer.name)
        restart_empty(cluster, founders)
        run_bootstrap(cluster.exchange_dir, founders, "--replace-ring")
        wait_until(lambda: all(map(is_ready, founders)))
        cluster.start_peer(returned.name)
        wait_until(lambda: knows_ring(returned))
        shutil.rmtree(late.data_dir)
        late.find_watermark_path().unlink(missing_ok=True)
        late.command[late.command.index("--join") :] = ["--join", returned.address]
        cluster.start_peer(late.name)
        wait_until(lambda: knows_ring(late))
        time.sleep(2 * JOINING_ROUND_INTERVAL)  # A gossip round stores the ring id.
        for peer in (returned, late):
            cluster.stop_peer(peer.name)
        late.command[-1] = founders[0].address
        cluster.start_peer(late.name)
        wait_until(lambda: get_ring_id(late))
        assert get_ring_id(late) == get_ring_id(founders[0]), "open bug"


def get_ring_id(peer):
    with contextlib.suppress(TopicringError), Client(peer.url) as client:
        return client.get_status().ring_id


def test_ring_whose_peers_are_all_empty_is_founded_again():
    with LocalCluster(peers=5) as cluster:
        restart_empty(cluster, cluster.peers)
        run_bootstrap(cluster.exchange_dir, cluster.peers[:3])
        wait_until(lambda: all(map(is_ready, cluster.peers)))


def test_running_ring_is_not_replaced_from_any_copy_that_has_reached_it(tmp_path):
    directory = tmp_path / "exchange"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    backup = shutil.copytree(directory, tmp_path / "backup")
    with LocalCluster(peers=3, exchange_dir=directory) as cluster:
        run_command(backup, cluster.peers[0], "revoke")
        for each in (directory, backup):
            with pytest.raises(TopicringError, match="already belongs to ring"):
                LocalCluster(peers=3, exchange_dir=each, name_prefix="second").close()


@pytest.mark.parametrize("is_joined", [False, True])
def test_new_cluster_replaces_a_stopped_ring_only_once_its_data_is_deleted(tmp_path, is_joined):
    directory, stopped = tmp_path / "exchange", ClusterDirectory(tmp_path / "stopped")
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    with LocalCluster(3, None if is_joined else stopped.path, exchange_dir=directory) as first:
        if is_joined:
            seeds = [first.peers[0].address]
            LocalCluster(1, stopped.path, exchange_dir=directory, seeds=seeds).close()
    try:
        with pytest.raises(TopicringError, match=str(stopped.data_directory)):
            LocalCluster(peers=3, exchange_dir=directory).close()
    finally:
        stopped.delete_tree()
    LocalCluster(peers=3, exchange_dir=directory).close()


def test_new_cluster_does_not_replace_a_ring_that_another_copy_started(tmp_path):
    directory = tmp_path / "exchange"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    backup = shutil.copytree(directory, tmp_path / "backup")
    with LocalCluster(peers=3, exchange_dir=directory) as cluster:
        run_command(backup, cluster.peers[0], "revoke")
    with pytest.raises(TopicringError, match=cluster.peers[0].address):
        LocalCluster(peers=3, exchange_dir=backup).close()
    (backup / "ring.json").unlink()
    LocalCluster(peers=3, exchange_dir=backup).close()


def test_failed_command_is_repeated_only_with_all_its_founders(monkeypatch):
    async def fail_creation(*_):
        raise UnavailableError("interrupted")

    with LocalCluster(peers=5) as cluster:
        directory, (*founders, stopped) = cluster.exchange_dir, cluster.peers
        cluster.kill_peer(stopped.name)
        restart_empty(cluster, founders)
        with monkeypatch.context() as patch:
            patch.setattr(founding, "create_group", fail_creation)
            run_bootstrap(directory, founders, "--replace-ring", expected_exit_code=1)
        cluster.kill_peer(founders[3].name)
        restart_empty(cluster, founders[:3])  # Ends their reservations.
        assert founders[3].address in run_bootstrap(directory, founders[:3], expected_exit_code=1)
        cluster.start_peer(founders[3].name)
        run_bootstrap(directory, founders)


@mark_open_bug("it equals a first bootstrap", match="DID NOT RAISE")
def test_copy_that_never_reached_the_ring_founds_no_other(tmp_path):
    directory = tmp_path / "exchange"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    backup = shutil.copytree(directory, tmp_path / "backup")
    with LocalCluster(peers=3, exchange_dir=directory), pytest.raises(TopicringError):
        LocalCluster(peers=3, exchange_dir=backup, name_prefix="second").close()


@mark_open_bug("a moved data directory looks deleted", match="DID NOT RAISE")
def test_new_cluster_does_not_replace_a_stopped_ring_whose_data_has_moved(tmp_path):
    directory, stopped = tmp_path / "exchange", tmp_path / "stopped"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    LocalCluster(3, stopped, exchange_dir=directory).close()
    stopped.rename(tmp_path / "moved")
    try:
        with pytest.raises(TopicringError):
            LocalCluster(peers=3, exchange_dir=directory).close()
    finally:
        ClusterDirectory((tmp_path / "moved").rename(stopped)).delete_tree()


def test_new_cluster_does_not_replace_a_ring_on_an_unmounted_file_system(tmp_path, monkeypatch):
    directory, mount_point = tmp_path / "exchange", tmp_path / "disk"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(directory)]).exit_code == 0
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "ismount", lambda path: str(path) == str(mount_point))
        LocalCluster(3, mount_point / "stopped", exchange_dir=directory).close()
    ClusterDirectory(mount_point / "stopped").delete_tree()
    with pytest.raises(TopicringError, match=f"mounted at {mount_point}"):
        LocalCluster(peers=3, exchange_dir=directory).close()
    (directory / "ring.json").unlink()
    for _ in range(2):  # The replaced ring's file system prevents no later one.
        LocalCluster(peers=3, exchange_dir=directory).close()
