"""A retirement or revocation that is not in force everywhere is not reported as a success."""

from tests.integration.test_cluster_commands import is_token_refused
from tests.integration.test_second_ring import restart_empty
from tests.integration.test_trust_changes import run_command
from tests.unit.trust.test_institutions import create_institution
from topicring import LocalCluster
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
        assert "only now: polar" in run_command(*finish, expected_exit_code=1)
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
        assert "not in force" in run_command(directory, unjoined, *finish, expected_exit_code=1)

        cluster.kill_peer(unjoined.name)
        cluster.start_peer(members[0].name)
        output = run_command(directory, members[0], *finish, expected_exit_code=1)
        assert f"peer {members[0].name} refuses all earlier keys" in output
        assert is_token_refused(members[0], token)
