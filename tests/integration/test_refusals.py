"""Revocations, expired certificates and interrupted commands, on real processes."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from tests.support.cluster_commands import (
    fetch_status,
    get_credentials_path,
    is_ready,
    is_token_refused,
    run_command,
)
from tests.support.waiting import wait_until
from topicring import LocalCluster
from topicring.trust.authority import Authority


@contextlib.contextmanager
def pause_peers(peers):
    for peer in peers:
        os.kill(peer.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for peer in peers:
            os.kill(peer.pid, signal.SIGCONT)


def test_revocations_accumulate_and_a_revoked_peer_cannot_recover():
    with LocalCluster(peers=4) as cluster:
        *majority, isolated = cluster.peers
        authority = Authority.load(cluster.exchange_dir)
        tokens = [authority.issue_token(publisher) for publisher in "ab"]
        revoke = ["revoke", "--exchange-dir", cluster.exchange_dir, "--via"]
        cluster.stop_peer(isolated.name)
        run_command(*revoke, majority[0].address, "--token", tokens[0])
        (cluster.exchange_dir / "revocations.jwt").unlink()  # As after restoring a backup.
        with pause_peers(majority):
            cluster.start_peer(isolated.name)
            run_command(*revoke, isolated.address, "--token", tokens[1], "--unconfirmed")
            cluster.kill_peer(isolated.name)  # The list must be on its disk already.
        cluster.start_peer(isolated.name)
        wait_until(lambda: all(is_token_refused(p, t) for p in cluster.peers for t in tokens))

        run_command(*revoke, majority[0].address, "--peer", isolated.name)
        assert len(authority.read_revocations().token_ids) == 2
        wait_until(lambda: fetch_status(isolated).revoked)
        status = run_command("status", "--url", isolated.url).stdout
        assert f"peer {isolated.name} is revoked" in status and "recover" not in status
        recover = ["recover", "--data-dir", isolated.data_dir, "--yes"]
        assert "is revoked" in run_command(*recover, expected_exit_code=1).stderr


def test_expired_peers_are_reported_and_not_recovered_and_an_interrupted_leave_is_cancelled():
    with LocalCluster(peers=4) as cluster:
        valid, *expiring = cluster.peers
        authority = Authority.load(cluster.exchange_dir)
        for peer in expiring:
            credentials = authority.issue_peer(peer.name, lifetime=4)
            credentials.save(get_credentials_path(peer))
            os.kill(peer.pid, signal.SIGHUP)
        expired = expiring[-1]
        wait_until(lambda: fetch_status(expired).certificate_expires_at == credentials.expires_at)
        metric = 'topicring_certificate_expiry_timestamp_seconds{certificate="peer"} '
        with urllib.request.urlopen(expired.url + "/metrics") as response:
            value = response.read().decode().partition(metric)[2].split()[0]
        assert float(value) == credentials.expires_at
        wait_until(lambda: time.time() > credentials.expires_at + 1)
        cluster.kill_peer(valid.name)  # Its links date from the previous certificates.
        cluster.start_peer(valid.name)

        wait_until(lambda: len(fetch_status(valid).refused_links) == 3)
        for peer in (valid, expired):
            status = run_command("status", "--url", peer.url).stdout
            assert "certificate has expired" in status and "recover" not in status
        recover = ["recover", "--data-dir", valid.data_dir, "--yes"]
        assert "running, not lost" in run_command(*recover, expected_exit_code=1).stderr
        log_path = Path(expired.log_file)
        wait_until(
            lambda: any(
                '"error"' in line and "expired" in line for line in log_path.read_text().split("\n")
            )
        )

        # It cannot reach its group, so the command waits.
        leave = [sys.executable, "-m", "topicring", "leave", "--data-dir", valid.data_dir]
        with subprocess.Popen(leave, stderr=subprocess.PIPE, text=True) as command:
            wait_until(lambda: "leaving the exchange" in Path(valid.log_file).read_text())
            command.terminate()
            assert "is cancelled" in command.stderr.read()
        assert command.returncode == 1
        timed_leave = ["leave", "--data-dir", valid.data_dir, "--timeout", "4"]
        wait_until(lambda: "No leader" in run_command(*timed_leave, expected_exit_code=1).stderr)

        for peer in expiring:
            authority.issue_peer(peer.name).save(get_credentials_path(peer))
            os.kill(peer.pid, signal.SIGHUP)
        wait_until(lambda: all(map(is_ready, cluster.peers)))
        wait_until(lambda: not fetch_status(valid).refused_links)


def test_command_via_an_expired_peer_advises_new_credentials():
    with LocalCluster(peers=3) as cluster:
        peer = cluster.peers[0]
        credentials = Authority.load(cluster.exchange_dir).issue_peer(peer.name, lifetime=4)
        credentials.save(get_credentials_path(peer))
        os.kill(peer.pid, signal.SIGHUP)
        wait_until(lambda: fetch_status(peer).certificate_expires_at == credentials.expires_at)
        wait_until(lambda: time.time() > credentials.expires_at + 1)
        renew = ["renew", "--exchange-dir", cluster.exchange_dir, "--via", peer.address]
        message = run_command(*renew, expected_exit_code=1).stderr
        assert "issue-peer --overwrite" in message and "another exchange" not in message
