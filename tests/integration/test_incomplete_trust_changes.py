"""A retirement or revocation that is not in force everywhere is not reported as a success."""

import random
import shutil

from click.testing import CliRunner

from tests.support.cluster_commands import fetch_status, is_ready, is_token_refused
from tests.support.institutions import create_institution
from tests.support.retirements import remove_retirement_list
from tests.support.second_ring import kill_peers, replace_ring, restart_empty, start_peers
from tests.support.trust_commands import run_command
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli import trust_session
from topicring.cli.main import main
from topicring.trust import replacement
from topicring.trust.authority import Authority


def test_finish_lets_an_institution_fetch_a_certificate_that_it_has_just_issued(tmp_path):
    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]
        polar = create_institution(Authority.load(directory), tmp_path / "polar", "polar")
        (directory / "subjects.jsonl").unlink()  # As in 0.4.0.
        token = polar.issue_token("polar")
        run_command(directory, peer, "replace-root", expected_exit_code=1)
        Authority.load(directory).issue_token("local")
        run_command(polar.directory, peer, "renew", expected_exit_code=1)

        finish = directory, peer, "replace-root", "--finish"
        assert "not confirmed the new root: polar" in run_command(*finish, expected_exit_code=1)
        run_command(polar.directory, peer, "renew")
        run_command(*finish)
        run_command(polar.directory, peer, "revoke", "--publisher", "polar")
        assert is_token_refused(peer, token)


def test_forced_finish_through_an_unjoined_peer_fails_and_its_repeat_delivers():
    with LocalCluster(peers=4) as cluster:
        directory, (*members, unjoined) = cluster.exchange_dir, cluster.peers
        token = Authority.load(directory).issue_token("lab")
        run_command(directory, members[0], "replace-root")
        for peer in members:
            cluster.kill_peer(peer.name)
        restart_empty(cluster, [unjoined])
        finish = "replace-root", "--finish", "--force"
        assert "--unconfirmed" in run_command(directory, unjoined, *finish, expected_exit_code=1)
        assert Authority.load(directory).stored.previous_ca_key
        finish += ("--unconfirmed",)
        assert "not in force" in run_command(directory, unjoined, *finish, expected_exit_code=1)

        cluster.kill_peer(unjoined.name)
        cluster.start_peer(members[0].name)
        output = run_command(directory, members[0], *finish, expected_exit_code=1)
        assert f"peer {members[0].name} refuses all earlier keys" in output
        assert is_token_refused(members[0], token)


def test_commands_need_a_leader_or_the_override(monkeypatch):
    with LocalCluster(peers=3) as cluster:
        directory, (survivor, *others) = cluster.exchange_dir, cluster.peers
        token = Authority.load(directory).issue_token("lab")
        kill_peers(cluster, others)
        wait_until(lambda: not is_ready(survivor))
        with monkeypatch.context() as patch:
            patch.setattr(trust_session, "_CONFIRMATION_TIMEOUT", 0.5)
            for command in (["revoke", "--token", token], ["renew", "--all"], ["replace-root"]):
                output = run_command(directory, survivor, *command, expected_exit_code=1)
                assert "no leader confirms" in output and "pass --unconfirmed" in output
        assert Authority.load(directory).roots.newest_root.number == 0

        assert "may not reach" in run_command(directory, survivor, "revoke", "--unconfirmed")
        assert is_token_refused(survivor, token)
        for command in (["renew", "--all"], ["replace-root"]):  # The others cannot be renewed.
            command.append("--unconfirmed")
            assert "Renewed 1 of 3" in run_command(
                directory, survivor, *command, expected_exit_code=1
            )
        start_peers(cluster, others)
        run_command(directory, survivor, "revoke")  # It waits for the election.


def test_peer_without_a_group_is_confirmed_by_a_leader_that_it_reaches(monkeypatch):
    with LocalCluster(peers=4) as cluster:
        directory, (*members, groupless) = cluster.exchange_dir, cluster.peers
        cluster.kill_peer(groupless.name)
        replace_ring(cluster, members)
        with Client(members[0].url, cluster.token) as client:
            row_count, rng = 20_000, random.Random(0)
            metadata = [{"text": rng.randbytes(450).hex()} for _ in range(row_count)]
            client.register_many([[0] * 16] * row_count, map(str, range(row_count)), metadata)
            wait_until(lambda: client.get_ring().ranges[0].descriptor_count == row_count)
        groupless.command.append("--max-disk=16M")
        shutil.rmtree(groupless.data_dir)
        groupless.find_watermark_path().unlink()
        cluster.start_peer(groupless.name)
        wait_until(lambda: "no range fits" in str(fetch_status(groupless)))
        token = Authority.load(directory).issue_token("lab")
        run_command(directory, groupless, "revoke", "--token", token)
        wait_until(lambda: all(is_token_refused(peer, token) for peer in members))
        assert fetch_status(groupless).group_id is None

        kill_peers(cluster, members)
        monkeypatch.setattr(trust_session, "_CONFIRMATION_TIMEOUT", 0.5)
        assert "--unconfirmed" in run_command(directory, groupless, "revoke", expected_exit_code=1)


def test_status_demands_renew_after_a_retirement_without_a_list(monkeypatch):
    retire_root = replacement.retire_root

    def retire_without_list(authority):
        retire_root(authority)
        remove_retirement_list(authority)

    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]

        def replace_root():
            run_command(directory, peer, "replace-root")
            run_command(directory, peer, "replace-root", "--finish", "--force")
            return CliRunner().invoke(main, ["status", "--url", peer.url]).stdout

        with monkeypatch.context() as patch:
            patch.setattr(replacement, "retire_root", retire_without_list)
            assert "must run `topicring renew`" in replace_root()
        run_command(directory, peer, "renew")
        status = CliRunner().invoke(main, ["status", "--url", peer.url]).stdout
        assert peer.name in status and "topicring renew" not in status
