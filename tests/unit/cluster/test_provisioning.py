import fcntl
import itertools
import os
import shutil
from contextlib import closing

import pytest
from click.testing import CliRunner

from topicring.cli import cluster
from topicring.cluster.options import check_options_match, create_state
from topicring.cluster.ports import PortReservations
from topicring.cluster.provisioning import provision_peers
from topicring.cluster.state import ClusterDirectory
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority


@pytest.fixture
def directory(tmp_path):
    return ClusterDirectory(tmp_path / "cluster")


def define_cluster(directory, peer_count, **options):
    state = create_state(directory, peer_count, options)
    with closing(PortReservations()) as reservations:
        state.peers = provision_peers(directory, state, peer_count, reservations, [])
    state.peers[0].pid = os.getpid()  # Marks the first peer as started.
    directory.save_state(state)
    return state


def test_only_started_peers_are_saved(directory):
    state = define_cluster(directory, 3)
    assert directory.load_state().peers == state.peers[:1]


@pytest.mark.parametrize("peer_count", [3, 40])
def test_every_peer_has_several_seeds_that_lead_to_the_first(directory, peer_count):
    peers = define_cluster(directory, peer_count).peers
    for index, peer in enumerate(peers):
        seeds = {value for option, value in itertools.pairwise(peer.command) if option == "--join"}
        assert len(seeds) >= 2
        assert peer.address not in seeds
        assert index == 0 or seeds & {earlier.address for earlier in peers[:index]}


@pytest.mark.parametrize(
    ("peer_count", "options", "expected_message"),
    [
        (2, {}, "at least 3, got 2"),
        ("3", {}, "an integer, got '3'"),
        (3, {"base_port": -1}, "base_port must be positive"),
        (3, {"metric": "manhattan"}, "manhattan"),
        (3, {"metrics": "l2"}, "unknown cluster options: metrics"),
        (3, {"listen_host": "0.0.0.0"}, "--advertise-host"),
        (3, {"name_prefix": "../peer"}, "peer name"),
        (1, {"seeds": ["seed.invalid:1"]}, "--exchange-dir"),
    ],
)
def test_invalid_options_create_nothing(directory, peer_count, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        create_state(directory, peer_count, options)
    assert not directory.path.exists()


def test_restart_refuses_only_changed_options(directory):
    state = define_cluster(directory, 3, metric="cosine", region="north")
    check_options_match(state, {"metric": "cosine", "bounds": [-1, 2]})
    for name, value in {"metric": "l2", "region": "south", "exchange_dir": "other"}.items():
        with pytest.raises(InvalidRequestError, match=name):
            check_options_match(state, {name: value})


def test_restart_accepts_only_the_original_sample(directory):
    sample = list(itertools.product(range(40), range(25)))
    options = {"dimensions": 2, "bounds": (0, 50), "sample": sample}
    state = define_cluster(directory, 3, **options)
    assert Authority.load(directory.exchange_directory).manifest.bounds == (0, 50)
    check_options_match(state, options)
    check_options_match(state, {})
    with pytest.raises(InvalidRequestError, match="sample does not give the grid"):
        check_options_match(state, {**options, "sample": [row[::-1] for row in sample]})


def test_existing_data_is_not_taken_for_a_new_cluster(directory):
    directory.data_directory.mkdir(parents=True)
    with pytest.raises(InvalidRequestError, match="choose another directory"):
        create_state(directory, 3, {})


def test_copied_cluster_is_refused(directory, tmp_path):
    define_cluster(directory, 3)
    copy = ClusterDirectory(shutil.copytree(directory.path, tmp_path / "copy"))
    with pytest.raises(InvalidRequestError, match="works only there"):
        copy.load_state()


def test_deletion_keeps_an_exchange_that_existed_before(directory):
    Authority.create(directory.exchange_directory, Manifest(exchange_id="test"))
    state = define_cluster(directory, 3, exchange_dir=directory.exchange_directory, first_ring=True)
    directory.delete_cluster(state)
    assert list(directory.path.iterdir()) == [directory.exchange_directory]


def test_down_also_stops_the_peers_of_a_concurrent_command(directory, monkeypatch):
    state, stopped_peers = define_cluster(directory, 3), []

    def wait_for_other_command(_, operation):
        if operation & fcntl.LOCK_NB:
            raise BlockingIOError
        for peer in state.peers:
            peer.pid = os.getpid()
        directory.save_state(state)

    monkeypatch.setattr(fcntl, "flock", wait_for_other_command)
    monkeypatch.setattr(cluster, "stop_peers", stopped_peers.extend)
    result = CliRunner().invoke(cluster.stop_cluster, ["--data-dir", str(directory.path)])
    assert (result.exit_code, stopped_peers) == (0, state.peers)
    assert "Waiting for another command" in result.output
