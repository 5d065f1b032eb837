"""Stops, empties and restarts the peers of a local cluster, and replaces its ring."""

import shutil

from click.testing import CliRunner

from tests.support.cluster_commands import is_ready
from tests.support.waiting import wait_until
from topicring.cli.main import main


def run_bootstrap(directory, peers, *options, expected_exit_code=0):
    arguments = ["bootstrap", "--exchange-dir", str(directory), *options]
    result = CliRunner().invoke(main, [*arguments, *(peer.address for peer in peers)])
    assert result.exit_code == expected_exit_code, result.output
    return result.output


def set_seeds(peer, *seeds):
    if "--join" in peer.command:
        del peer.command[peer.command.index("--join") :]
    for seed in seeds:
        peer.command += ["--join", seed.address]


def kill_peers(cluster, peers):
    for peer in peers:
        cluster.kill_peer(peer.name)


def start_peers(cluster, peers):
    for peer in peers:
        cluster.start_peer(peer.name)


def restart_empty(cluster, peers):
    """Afterwards, each has `--join` only to the first of `peers`."""
    kill_peers(cluster, peers)
    for peer in peers:
        shutil.rmtree(peer.data_dir)
        peer.find_watermark_path().unlink(missing_ok=True)
        set_seeds(peer, *([] if peer is peers[0] else peers[:1]))
        cluster.start_peer(peer.name)


def replace_ring(cluster, founders):
    restart_empty(cluster, founders)
    run_bootstrap(cluster.exchange_dir, founders, "--replace-ring")
    wait_until(lambda: all(map(is_ready, founders)))
