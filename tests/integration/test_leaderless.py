"""What an operator sees after all processes of a group are killed at once."""

import subprocess
import sys
import urllib.request

from tests.support.waiting import wait_until
from topicring import Client, LocalCluster


def list_leaderless_ranges(peer):
    with Client(peer.url) as client:
        return [entry for entry in client.get_ring().ranges if entry.leaderless]


def run_status(peer):
    command = [sys.executable, "-m", "topicring", "status", "--url", peer.url]
    return subprocess.run(command, capture_output=True, text=True, timeout=60).stdout


def test_every_survivor_reports_a_killed_group():
    with LocalCluster(peers=15, group_size=5) as cluster:
        with Client(cluster.urls, token=cluster.token) as client:
            _, dead, other = client.get_ring().ranges
        killed_names = dead.voters + dead.learners
        survivors = [peer for peer in cluster.peers if peer.name not in killed_names]
        for name in killed_names:
            cluster.kill_peer(name)

        wait_until(lambda: all(map(list_leaderless_ranges, survivors)))
        [entry] = list_leaderless_ranges(survivors[0])
        assert (entry.group, entry.leader, entry.healthy_voters) == (dead.group, None, [])
        assert entry.under_replicated
        with urllib.request.urlopen(f"{survivors[0].url}/metrics") as response:
            assert b"topicring_ring_leaderless_ranges 1.0" in response.read()
        output = run_status(survivors[0])
        assert "no live leader among" in output
        assert "`topicring recover`" in output

        other_names = other.voters + other.learners
        for name in other_names:
            cluster.kill_peer(name)
        survivors = [peer for peer in survivors if peer.name not in other_names]
        wait_until(lambda: all(len(list_leaderless_ranges(peer)) == 2 for peer in survivors))
        output = run_status(survivors[0])
        assert "may be cut off" in output and "recover" not in output

        for name in killed_names + other_names:
            cluster.start_peer(name)
        wait_until(lambda: not any(map(list_leaderless_ranges, survivors)))
