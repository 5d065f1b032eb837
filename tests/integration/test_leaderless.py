"""What an operator sees after all processes of a group are killed at once."""

import subprocess
import sys
import urllib.request

from tests.integration.test_cluster_commands import wait_until
from topicring import Client, LocalCluster


def list_leaderless_ranges(peer):
    with Client(peer.url) as client:
        return [entry for entry in client.get_ring().ranges if entry.leaderless]


def test_every_survivor_reports_a_killed_group():
    with LocalCluster(peers=10, group_size=5) as cluster:
        with Client(cluster.urls, token=cluster.token) as client:
            _, dead = client.get_ring().ranges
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
        command = [sys.executable, "-m", "topicring", "status", "--url", survivors[0].url]
        output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
        assert "no live leader among" in output
        assert "`topicring recover`" in output

        for name in killed_names:
            cluster.start_peer(name)
        wait_until(lambda: not any(map(list_leaderless_ranges, survivors)))
