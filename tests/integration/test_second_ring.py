"""An exchange directory founds no second ring while its first one may exist."""

import contextlib
import itertools
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from click.testing import CliRunner

from tests.support.cluster_commands import fetch_status, fetch_unready_reason, is_ready
from tests.support.second_ring import (
    kill_peers,
    replace_ring,
    restart_empty,
    run_bootstrap,
    set_seeds,
    start_peers,
)
from tests.support.trust_commands import run_command
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli import trust_session
from topicring.cli.main import main
from topicring.cluster.state import ClusterDirectory
from topicring.gossip.gossip import JOINING_ROUND_INTERVAL
from topicring.membership import founding
from topicring.model.errors import TopicringError, UnavailableError
from topicring.trust.authority import Authority
from topicring.trust.founding_ticket import create_ticket
from topicring.trust.ring_file import read_ring_file


@pytest.fixture
def directory(tmp_path):
    """A new exchange directory."""
    path = tmp_path / "exchange"
    assert CliRunner().invoke(main, ["init", "--exchange-dir", str(path)]).exit_code == 0
    return path


@pytest.fixture
def backup(tmp_path, directory):
    """A copy of `directory` that predates its ring."""
    return shutil.copytree(directory, tmp_path / "backup")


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
    ("is_copy", "has_reached_new_ring"), [(False, False), (True, True), (True, False)]
)
def test_commands_refuse_a_peer_of_the_replaced_ring(
    tmp_path, monkeypatch, is_copy, has_reached_new_ring
):
    monkeypatch.setattr(trust_session, "_CONFIRMATION_TIMEOUT", 2.0)
    with LocalCluster(peers=4) as cluster:
        directory, (*founders, returned) = cluster.exchange_dir, cluster.peers
        copy = shutil.copytree(directory, tmp_path / "copy")
        cluster.kill_peer(returned.name)
        replace_ring(cluster, founders)
        run_command(directory, founders[0], "revoke")  # Rewrites the record.
        if not has_reached_new_ring:
            kill_peers(cluster, founders)
        cluster.start_peer(returned.name)
        wait_until(lambda: (is_refused if has_reached_new_ring else knows_ring)(returned))
        directory = copy if is_copy else directory
        record = read_ring_file(Authority.load(directory))
        for command in ("revoke", "renew", "replace-root"):
            assert "replaced" in run_command(directory, returned, command, expected_exit_code=1)
        assert read_ring_file(Authority.load(directory)) == record
        if not has_reached_new_ring:
            start_peers(cluster, founders)
            wait_until(lambda: all(map(is_ready, founders)))
        assert "of 3 peers" in run_command(
            directory, founders[0], "renew", "--via", returned.address
        )


@pytest.mark.parametrize("has_reached_new_ring", [True, False])
def test_emptied_voters_do_not_elect_a_peer_of_the_replaced_ring(has_reached_new_ring):
    with LocalCluster(peers=6) as cluster:
        old_peers, founders = cluster.peers[:3], cluster.peers[3:]
        returned, *emptied = old_peers
        kill_peers(cluster, founders)
        replace_ring(cluster, old_peers)
        kill_peers(cluster, old_peers)
        replace_ring(cluster, founders)
        set_seeds(returned, *(founders[:1] if has_reached_new_ring else ()))
        cluster.start_peer(returned.name)
        wait_until(lambda: (is_refused if has_reached_new_ring else knows_ring)(returned))
        for peer in emptied:
            shutil.rmtree(peer.data_dir)  # Its watermark stays, and vouches for `returned`.
            set_seeds(peer, returned)
        start_peers(cluster, emptied)
        if not has_reached_new_ring:  # A group of 3 waits for an operator.
            wait_until(
                lambda: is_ready(returned) or "later member" in str(fetch_unready_reason(returned))
            )
            assert not is_ready(returned)
            return
        wait_until(lambda: is_ready(returned) or all(map(is_refused, emptied)))
        assert not is_ready(returned)
        assert "has been replaced" in fetch_unready_reason(returned)
        for peer in emptied:
            cluster.stop_peer(peer.name)
            set_seeds(peer, returned, founders[0])
        start_peers(cluster, emptied)
        wait_until(lambda: all(map(is_ready, emptied)))
        assert set(map(get_ring_id, emptied)) == {get_ring_id(founders[0])}


def test_replaced_ring_serves_its_old_data_until_its_first_contact_with_the_new_one():
    """The administrator declared it lost. To its peers, that equals an outage."""
    with LocalCluster(peers=6) as cluster:
        old_peers, founders = cluster.peers[:3], cluster.peers[3:]
        kill_peers(cluster, founders)
        replace_ring(cluster, old_peers)
        with Client(old_peers[0].url, cluster.token) as client:
            descriptor_id = client.register([0.5] * 16, "old")
            kill_peers(cluster, old_peers)
            replace_ring(cluster, founders)
            start_peers(cluster, old_peers)
            wait_until(lambda: all(map(is_ready, old_peers)))
            assert client.get(descriptor_id).source == "old"
            cluster.stop_peer(old_peers[1].name)
            set_seeds(old_peers[1], founders[0])
            cluster.start_peer(old_peers[1].name)
            wait_until(lambda: "has been replaced" in str(fetch_unready_reason(old_peers[0])))
            assert not can_read(client, descriptor_id)


@pytest.mark.parametrize("is_old_ring_a_replacement", [False, True])
def test_ring_from_a_backup_that_predates_the_old_ring_stops_it(is_old_ring_a_replacement):
    with LocalCluster(peers=6) as cluster:
        old_peers, founders = cluster.peers[:3], cluster.peers[3:]
        kill_peers(cluster, founders)
        if is_old_ring_a_replacement:
            replace_ring(cluster, old_peers)
        kill_peers(cluster, old_peers)
        (cluster.exchange_dir / "ring.json").unlink()
        replace_ring(cluster, founders)
        set_seeds(old_peers[1], founders[0])
        cluster.start_peer(old_peers[1].name)
        wait_until(lambda: "has been replaced" in str(fetch_unready_reason(old_peers[1])))
        assert all(map(is_ready, founders))


def test_empty_peer_that_reached_the_replaced_ring_can_join_the_new_one():
    with LocalCluster(peers=5) as cluster:
        *founders, returned, late = cluster.peers
        kill_peers(cluster, (returned, late))
        replace_ring(cluster, founders)
        kill_peers(cluster, founders)  # Otherwise `returned` refuses `late`.
        cluster.start_peer(returned.name)
        wait_until(lambda: knows_ring(returned))
        shutil.rmtree(late.data_dir)
        late.find_watermark_path().unlink(missing_ok=True)
        set_seeds(late, returned)
        cluster.start_peer(late.name)
        wait_until(lambda: knows_ring(late))
        time.sleep(2 * JOINING_ROUND_INTERVAL)  # A gossip round stores the ring id.
        for peer in (returned, late):
            cluster.stop_peer(peer.name)
        set_seeds(late, founders[0])
        start_peers(cluster, (*founders, late))
        wait_until(lambda: is_refused(late))
        assert "restart" in fetch_unready_reason(late)
        cluster.stop_peer(late.name)
        cluster.start_peer(late.name)
        wait_until(lambda: is_ready(late))
        assert get_ring_id(late) == get_ring_id(founders[0])


def test_ring_that_was_replaced_by_mistake_serves_again_after_a_restart():
    with LocalCluster(peers=7) as cluster:
        *old_peers, emptied = cluster.peers[:4]
        founders = cluster.peers[4:]
        kill_peers(cluster, (emptied, *founders))
        replace_ring(cluster, old_peers)
        kill_peers(cluster, old_peers)
        replace_ring(cluster, founders)
        set_seeds(old_peers[0], founders[0])
        start_peers(cluster, old_peers)
        shutil.rmtree(emptied.data_dir)
        emptied.find_watermark_path().unlink(missing_ok=True)
        set_seeds(emptied, old_peers[0])
        wait_until(lambda: "has been replaced" in fetch_unready_reason(old_peers[0]))
        cluster.start_peer(emptied.name)
        wait_until(lambda: is_refused(emptied) and any(Path(emptied.data_dir).glob("gossip*")))
        kill_peers(cluster, (*founders, *old_peers, emptied))
        start_peers(cluster, (*old_peers, emptied))
        wait_until(lambda: is_ready(emptied) or "replaced" in str(fetch_status(emptied)))
        assert is_ready(emptied)
        wait_until(lambda: all(map(is_ready, old_peers)))


def is_refused(peer):
    with contextlib.suppress(TopicringError):
        return bool(fetch_status(peer).refused_links)


def can_read(client, descriptor_id):
    with contextlib.suppress(TopicringError):
        return bool(client.get(descriptor_id, timeout=1))


def get_ring_id(peer):
    with contextlib.suppress(TopicringError), Client(peer.url) as client:
        return client.get_status().ring_id


def test_ring_whose_peers_are_all_empty_is_founded_again():
    with LocalCluster(peers=5) as cluster:
        restart_empty(cluster, cluster.peers)
        run_bootstrap(cluster.exchange_dir, cluster.peers[:3])
        wait_until(lambda: all(map(is_ready, cluster.peers)))


def test_running_ring_is_not_replaced_from_any_copy_that_has_reached_it(directory, backup):
    with LocalCluster(peers=3, exchange_dir=directory) as cluster:
        run_command(backup, cluster.peers[0], "revoke")
        for exchange_directory, is_replacing in itertools.product(
            (directory, backup), (False, True)
        ):
            with pytest.raises(TopicringError, match="already belongs to ring"):
                LocalCluster(
                    3, exchange_dir=exchange_directory, name_prefix="new", replace_ring=is_replacing
                )


def test_new_cluster_replaces_a_ring_only_if_it_is_declared_lost(tmp_path, directory):
    stopped = tmp_path / "stopped"
    LocalCluster(3, stopped, exchange_dir=directory).close()
    moved = stopped.rename(tmp_path / "moved")
    for options in ({}, {"first_ring": True}):
        with pytest.raises(TopicringError, match="pass --replace-ring"):
            LocalCluster(peers=3, exchange_dir=directory, **options)
    moved.rename(stopped)
    (directory / "local-peers.jsonl").write_text("Release 0.5.0 wrote this file.")
    LocalCluster(3, stopped, exchange_dir=directory, first_ring=True).close()  # A restart.
    ClusterDirectory(stopped).delete_tree()
    LocalCluster(peers=3, exchange_dir=directory, replace_ring=True).close()


def test_failed_command_is_repeated_only_with_all_its_founders(monkeypatch):
    async def fail_creation(*_):
        raise UnavailableError("interrupted")

    with LocalCluster(peers=5) as cluster:
        directory, (*founders, stopped) = cluster.exchange_dir, cluster.peers
        cluster.kill_peer(stopped.name)
        restart_empty(cluster, founders)
        with monkeypatch.context() as patch:
            patch.setattr(founding, "create_group", fail_creation)
            output = run_bootstrap(directory, founders, "--replace-ring", expected_exit_code=1)
        assert "restart them on empty directories" in output
        cluster.kill_peer(founders[3].name)
        restart_empty(cluster, founders[:3])  # Ends their reservations.
        assert founders[3].address in run_bootstrap(directory, founders[:3], expected_exit_code=1)
        cluster.start_peer(founders[3].name)
        run_bootstrap(directory, founders)


def test_copy_that_never_reached_the_ring_founds_no_other(directory, backup):
    with LocalCluster(peers=3, exchange_dir=directory) as cluster:
        with pytest.raises(TopicringError, match="--first-ring"):
            LocalCluster(peers=3, exchange_dir=backup, name_prefix="second").close()
        restart_empty(cluster, cluster.peers)
        assert "--first-ring" in run_bootstrap(backup, cluster.peers, expected_exit_code=1)
        run_bootstrap(backup, cluster.peers, "--replace-ring")  # A restore from that backup.


def test_first_ring_is_declared_without_a_ticket(tmp_path, directory, backup, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "other-host"))
        with pytest.raises(TopicringError, match="--first-ring"):
            LocalCluster(peers=3, exchange_dir=directory).close()
        cluster = LocalCluster(peers=3, exchange_dir=directory, first_ring=True)
    with cluster:
        run_command(directory, cluster.peers[0], "revoke")  # On the host that has the ticket.
        with pytest.raises(TopicringError, match="no unspent founding ticket"):
            LocalCluster(peers=3, exchange_dir=backup, name_prefix="second").close()
        restart_empty(cluster, cluster.peers)
        output = run_bootstrap(directory, cluster.peers, "--first-ring", expected_exit_code=1)
        assert "records ring" in output


def test_failed_start_keeps_the_ticket(directory):
    with socket.create_server(("127.0.0.1", 0)) as listener, pytest.raises(TopicringError):
        LocalCluster(peers=3, exchange_dir=directory, base_port=listener.getsockname()[1])
    LocalCluster(peers=3, exchange_dir=directory).close()


def test_overlapping_commands_from_two_copies_found_one_ring(directory, backup, monkeypatch):
    """No --join connects the founders, and both commands have seen the ticket."""
    barrier, bootstrap_ring = threading.Barrier(2), founding.bootstrap_ring

    async def found_after_other_check(*arguments):
        barrier.wait(60)
        return await bootstrap_ring(*arguments)

    def run_bootstrap_command(path, founders):
        addresses = [peer.address for peer in founders]
        main(["bootstrap", "--exchange-dir", str(path), *addresses], standalone_mode=False)

    with LocalCluster(peers=6, exchange_dir=directory) as cluster:
        halves = cluster.peers[:3], cluster.peers[3:]
        kill_peers(cluster, cluster.peers)
        for founders in halves:
            restart_empty(cluster, founders)
        (directory / "ring.json").unlink()  # The state after `init`.
        create_ticket(Authority.load(directory))
        monkeypatch.setattr(founding, "bootstrap_ring", found_after_other_check)
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(run_bootstrap_command, path, founders)
                for path, founders in zip((directory, backup), halves, strict=True)
            ]
        [error] = [future.exception() for future in futures if future.exception()]
        assert "no unspent founding ticket" in str(error)
        assert sum(bool(get_ring_id(founders[0])) for founders in halves) == 1
