"""A revocation, renewal or root replacement that succeeds has happened, and locks nobody out."""

import asyncio
import contextlib
import itertools
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tests.support.cluster_commands import fetch_status, is_ready, is_token_refused
from tests.support.host_processes import Gateway
from tests.support.institutions import create_institution
from tests.support.open_bugs import mark_open_bug
from tests.support.trust_commands import run_command
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli.main import main
from topicring.cli.trust_session import TrustSession
from topicring.model.errors import InvalidRequestError, QuotaExceededError, TopicringError
from topicring.model.manifest import Manifest
from topicring.protocol.gossip_messages import FETCH
from topicring.server.renewals import INSTALL_CERTIFICATE, OFFER_INSTITUTIONS
from topicring.server.revocations import OFFER_REVOCATIONS
from topicring.transport.endpoint import Endpoint
from topicring.trust import admission, replacement
from topicring.trust.authority import Authority
from topicring.trust.issuances import Issuance


def test_revocation_counts_no_revoked_or_stopped_voter():
    with LocalCluster(peers=5) as cluster:
        first, *others = cluster.peers

        def revoke_peers(peers, expected_exit_code):
            arguments = ["revoke", *(f"--peer={peer.name}" for peer in peers)]
            return run_command(
                cluster.exchange_dir, first, *arguments, expected_exit_code=expected_exit_code
            )

        assert "under 3 running voters" in revoke_peers(others[:3], 1)
        revoke_peers(others[:1], 0)
        cluster.kill_peer(others[1].name)
        assert "under 3 running voters" in revoke_peers(others[2:3], 1)
        revoked_names = Authority.load(cluster.exchange_dir).read_revocations().peer_names
        assert revoked_names == {others[0].name}


def test_revocation_counts_no_voter_that_has_just_lost_its_disk(monkeypatch):
    fetch_revocations = TrustSession.fetch_revocations
    with LocalCluster(peers=4) as cluster, socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        first, revoked, _, emptied = cluster.peers

        async def restart_empty_and_fetch(session):
            """The session's records still list `emptied` as a healthy voter."""
            monkeypatch.undo()
            cluster.kill_peer(emptied.name)
            shutil.rmtree(emptied.data_dir)
            emptied.find_watermark_path().unlink(missing_ok=True)
            # The leader cannot connect to this address, so the peer cannot rejoin.
            emptied.command.append(f"--advertise=127.0.0.1:{unused.getsockname()[1]}")
            cluster.start_peer(emptied.name)
            wait_until(lambda: is_listening(emptied))
            return await fetch_revocations(session)

        monkeypatch.setattr(TrustSession, "fetch_revocations", restart_empty_and_fetch)
        arguments = "revoke", f"--peer={revoked.name}"
        output = run_command(cluster.exchange_dir, first, *arguments, expected_exit_code=1)
        assert "under 3 running voters" in output


def is_listening(peer):
    with contextlib.suppress(TopicringError), Client(peer.url) as client:
        return bool(client.get_status())


def overlap_commands(monkeypatch, method_name, directory, peer, *commands, call_index=0):
    """Run `commands` in other processes, just before call `call_index` of the method returns."""
    method, call_indices = getattr(TrustSession, method_name), itertools.count()

    async def call_and_run_commands(*arguments, **options):
        result = await method(*arguments, **options)
        for command_arguments in commands if next(call_indices) == call_index else ():
            command = [sys.executable, "-m", "topicring", *command_arguments]
            subprocess.run(
                [*command, "--exchange-dir", directory, "--via", peer.address], check=True
            )
        return result

    monkeypatch.setattr(TrustSession, method_name, call_and_run_commands)


@pytest.mark.parametrize("uses_copy", [False, True])
def test_overlapping_revocations_keep_3_voters(monkeypatch, tmp_path, uses_copy):
    with LocalCluster(peers=5) as cluster:
        directory, (first, *others) = cluster.exchange_dir, cluster.peers
        options = [f"--peer={peer.name}" for peer in others]
        other_directory = shutil.copytree(directory, tmp_path / "copy") if uses_copy else directory
        other_command = ["revoke", *options[:2]]
        overlap_commands(monkeypatch, "find_running_names", other_directory, first, other_command)
        output = run_command(directory, first, "revoke", options[2], expected_exit_code=1)
        assert "nothing is revoked" in output
        assert others[2].name not in Authority.load(directory).read_revocations().peer_names


def test_revocation_counts_no_voter_that_an_undelivered_one_has_reserved(monkeypatch, tmp_path):
    fetch_revocations = TrustSession.fetch_revocations

    async def fail_delivery(session, offer=()):
        if offer:
            raise TopicringError("interrupted")
        return await fetch_revocations(session)

    with LocalCluster(peers=5) as cluster:
        directory, (first, *others) = cluster.exchange_dir, cluster.peers
        options = [f"--peer={peer.name}" for peer in others]
        copy = shutil.copytree(directory, tmp_path / "copy")
        with monkeypatch.context() as patch:
            patch.setattr(TrustSession, "fetch_revocations", fail_delivery)
            output = run_command(copy, first, "revoke", options[0], expected_exit_code=1)
        assert "nothing is saved" in output  # A later command would deliver it unchecked.
        assert not Authority.load(copy).read_revocations().peer_names
        output = run_command(directory, first, "revoke", *options[1:3], expected_exit_code=1)
        assert f"has begun to revoke {others[0].name};" in output
        run_command(directory, first, "revoke", options[3])  # The refused command reserves nothing.


def test_every_voter_has_a_revocation_when_the_command_returns(monkeypatch):
    call, receiver_names = Endpoint.call, set()

    async def record_offer(endpoint, peer, method, request, timeout):
        reply = await call(endpoint, peer, method, request, timeout)
        if method is OFFER_REVOCATIONS and request:
            receiver_names.add(peer.name)
        return reply

    with LocalCluster(peers=5) as cluster:
        *running, stopped = cluster.peers
        arguments = cluster.exchange_dir, running[0], "revoke", "--publisher", "local"
        monkeypatch.setattr(Endpoint, "call", record_offer)
        assert "so does every voter" in run_command(*arguments)
        assert receiver_names == {peer.name for peer in cluster.peers}
        cluster.kill_peer(stopped.name)
        assert "the 1 voters that did not confirm" in run_command(*arguments)


def test_revoked_voters_that_no_informed_peer_reaches_are_told_by_the_command(monkeypatch):
    with LocalCluster(peers=4) as cluster:
        first, *running, stopped = cluster.peers
        cluster.kill_peer(stopped.name)

        async def kill_informed_peer(_):
            cluster.kill_peer(first.name)

        monkeypatch.setattr(TrustSession, "exchange_revocations", kill_informed_peer)
        options = (f"--peer={peer.name}" for peer in (*running, stopped))
        output = run_command(cluster.exchange_dir, first, "revoke", "--force", *options)
        assert f"did not answer: {stopped.name}." in output
        assert all(fetch_status(peer).revoked for peer in running)


def test_finish_retires_no_root_that_it_has_not_checked(monkeypatch):
    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]
        run_command(directory, peer, "replace-root")
        Authority.load(directory).issue_token("local")
        finish = ["replace-root", "--finish"]
        overlap_commands(
            monkeypatch, "exchange_revocations", directory, peer, finish, finish[:1], call_index=1
        )
        assert "keys are unchanged" in run_command(directory, peer, *finish, expected_exit_code=1)
        assert Authority.load(directory).stored.previous_ca_key


@pytest.mark.parametrize("method_name", ["exchange_roots", "exchange_revocations"])
def test_finish_survives_the_connection_that_its_retirement_closes(monkeypatch, method_name):
    method, closed_sessions = getattr(TrustSession, method_name), []

    async def close_during_call(session, *arguments):
        call = asyncio.ensure_future(method(session, *arguments))
        if not (closed_sessions or session._authority.stored.previous_ca_key):
            closed_sessions.append(session)
            await asyncio.sleep(0)  # The request is sent.
            session._endpoint.get_link(session.peer.name).close("the connection closed")
        return await call

    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]
        run_command(directory, peer, "replace-root")
        Authority.load(directory).issue_token("local")
        monkeypatch.setattr(TrustSession, method_name, close_during_call)
        run_command(directory, peer, "replace-root", "--finish")
        assert closed_sessions


def test_overlapping_admissions_accept_one_key(monkeypatch, tmp_path):
    directory = Authority.create(tmp_path / "exchange", Manifest(exchange_id="ab" * 8)).directory
    allow_intermediates, futures = admission.allow_intermediates, []

    def start_other_admission(authority):
        monkeypatch.undo()
        arguments = Authority.load(directory), tmp_path / "other", "polar"
        futures.append(executor.submit(create_institution, *arguments))
        wait(futures, timeout=1)  # Without a lock, it finishes now.
        allow_intermediates(authority)

    monkeypatch.setattr(admission, "allow_intermediates", start_other_admission)
    with ThreadPoolExecutor() as executor:
        create_institution(Authority.load(directory), tmp_path / "polar", "polar")
    with pytest.raises(InvalidRequestError, match="another key"):
        futures[0].result()


def test_root_replacement_locks_out_no_peer_institution_or_backup(tmp_path):
    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]
        authority, log_path = Authority.load(directory), directory / "issued.jsonl"
        polar = create_institution(authority, tmp_path / "polar", "polar")
        authority.issue_peer("absent")
        log = log_path.read_bytes()
        unrecorded = create_institution(authority, tmp_path / "unrecorded", "unrecorded")
        log_path.write_bytes(log)  # As after restoring a backup.
        token = polar.issue_token("polar")

        assert "not in the ring: absent" in run_command(directory, peer, "replace-root")
        new_token = Authority.load(directory).issue_token("local")
        backup = shutil.copytree(directory, tmp_path / "backup")
        run_command(polar.directory, peer, "renew")
        run_command(unrecorded.directory, peer, "renew", expected_exit_code=1)
        finish = directory, peer, "replace-root", "--finish"
        assert "old keys: unrecorded." in run_command(*finish, expected_exit_code=1)
        run_command(*finish, "--force")
        assert "no replacement is in progress" in run_command(*finish, expected_exit_code=1)

        run_command(polar.directory, peer, "revoke", "--publisher", "polar")
        run_command(backup, peer, "revoke", "--publisher", "local")
        assert is_token_refused(peer, token) and is_token_refused(peer, new_token)


def test_peer_that_no_record_lists_is_renewed(monkeypatch):
    """The command's map omits one peer, and the peer at --via reports it as linked."""
    fetch_records, exchange_roots, hidden = (
        TrustSession.fetch_records,
        TrustSession.exchange_roots,
        [],
    )

    async def hide_member(session):
        await fetch_records(session)
        [record] = session.records
        *members, last = sorted(record.members, key=lambda member: member.peer.name)
        session.records = [msgspec.structs.replace(record, members=tuple(members))]
        hidden.append(last.peer)

    async def report_link(session, peer):
        return msgspec.structs.replace(await exchange_roots(session, peer), unlisted_peers=hidden)

    with LocalCluster(peers=3) as cluster:
        monkeypatch.setattr(TrustSession, "fetch_records", hide_member)
        monkeypatch.setattr(TrustSession, "exchange_roots", report_link)
        output = run_command(cluster.exchange_dir, cluster.peers[0], "renew", "--all")
        assert "Renewed 3 of 3" in output


def test_peer_without_a_range_is_renewed_and_gets_the_new_root(tmp_path):
    with LocalCluster(peers=3) as cluster:
        directory, first = cluster.exchange_dir, cluster.peers[0]
        gateway = Gateway(cluster, tmp_path)
        with gateway.process as process, contextlib.ExitStack() as stack:
            stack.callback(process.kill)
            with Client(first.url) as client:
                wait_until(lambda: "gateway" in {peer.name for peer in client.get_peers().peers})
            assert "Renewed 4 of 4" in run_command(directory, first, "renew", "--all")
            run_command(directory, first, "replace-root")
            token = Authority.load(directory).issue_token("local")
            run_command(directory, first, "replace-root", "--finish")
            with Client(gateway.url, token, timeout=60) as client:
                assert client.get(client.register([0.5] * 16, "source")).source == "source"


def test_renew_asks_every_via_for_a_missing_peer_and_fails_if_some_peer_is_silent(
    monkeypatch, tmp_path
):
    fetch_records = TrustSession.fetch_records

    async def hide_addresses(session):
        """As at a site that reaches peers only at other addresses than the advertised ones."""
        await fetch_records(session)
        [record] = session.records
        members = (replace(m, peer=replace(m.peer, address=address)) for m in record.members)
        session.records = [replace(record, members=tuple(members))]

    with LocalCluster(peers=3) as cluster, socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        address, (first, *others) = f"127.0.0.1:{unused.getsockname()[1]}", cluster.peers
        polar = create_institution(Authority.load(cluster.exchange_dir), tmp_path / "p", "polar")
        polar.issue_peer("gateway")
        monkeypatch.setattr(TrustSession, "fetch_records", hide_addresses)
        arguments = polar.directory, first, "renew", "--all", "--unconfirmed"
        assert "may be running unrenewed" in run_command(*arguments, expected_exit_code=1)
        options = (f"--via={peer.address}" for peer in others)
        assert "not in the ring: gateway@polar" in run_command(*arguments, *options)


def test_unsaved_renewal_fails_until_it_is_saved():
    with LocalCluster(peers=3) as cluster:
        directory, (first, second, _) = cluster.exchange_dir, cluster.peers
        path = Path(second.data_dir) / "renewal.json"
        path.mkdir()
        run_command(directory, first, "renew", "--all", expected_exit_code=1)
        run_command(directory, first, "renew", expected_exit_code=1)
        path.rmdir()
        run_command(directory, first, "renew")
        assert path.is_file()


def test_renew_tries_the_next_via_if_a_peer_cannot_store_values():
    with LocalCluster(peers=3) as cluster:
        directory, (first, second, _) = cluster.exchange_dir, cluster.peers
        path = Path(first.data_dir) / "gossip-v2.value"

        def replace_with_directory():
            with contextlib.suppress(FileExistsError):  # The peer has written it again.
                path.unlink(missing_ok=True)
                path.mkdir()  # Unlike a file mode, this also stops root.
            return path.is_dir()

        wait_until(replace_with_directory)
        output = run_command(directory, first, "renew", "--all", expected_exit_code=1)
        assert f"peer {first.name} cannot write" in output
        output = run_command(directory, second, "renew", "--all", "--via", first.address)
        assert "Renewed 3 of 3" in output


def test_renewal_survives_a_connection_that_closes_during_each_kind_of_call(monkeypatch):
    call, method_numbers = Endpoint.call, set()
    methods = FETCH, OFFER_INSTITUTIONS, INSTALL_CERTIFICATE

    def close_during_call(endpoint, peer, method, *arguments):
        reply = call(endpoint, peer, method, *arguments)
        link = endpoint.get_link(peer.name)
        if link and method in methods and method.number not in method_numbers:
            method_numbers.add(method.number)
            link.close("the connection closed")
        return reply

    with LocalCluster(peers=3) as cluster:
        monkeypatch.setattr(Endpoint, "call", close_during_call)
        assert "Renewed 3 of 3" in run_command(
            cluster.exchange_dir, cluster.peers[0], "replace-root"
        )
        assert len(method_numbers) == len(methods)


def test_gateway_without_a_link_is_named_as_such(monkeypatch):
    exchange_roots = TrustSession.exchange_roots

    async def report_gateway(session, peer):
        gateway = replace(session.peer, name="gateway", address="", is_gateway=True)
        return replace(await exchange_roots(session, peer), gateways=[gateway])

    with LocalCluster(peers=3) as cluster:
        monkeypatch.setattr(TrustSession, "exchange_roots", report_gateway)
        output = run_command(cluster.exchange_dir, cluster.peers[0], "renew", expected_exit_code=1)
        assert "no link reaches the gateway gateway" in output


def test_root_of_release_0_3_is_not_replaced_while_a_peer_is_stopped(monkeypatch):
    with LocalCluster(peers=3) as cluster:
        monkeypatch.setattr(replacement.certificates, "allows_intermediates", lambda _: False)
        cluster.stop_peer(cluster.peers[2].name)
        run_command(cluster.exchange_dir, cluster.peers[0], "replace-root", expected_exit_code=1)
        assert Authority.load(cluster.exchange_dir).roots.newest_root.number == 0


def restart_with_empty_directories(cluster):
    directory, peers = cluster.exchange_dir, cluster.peers
    exchange_id = Authority.load(directory).manifest.exchange_id
    for peer in peers:
        cluster.stop_peer(peer.name)
    for peer in peers:
        shutil.rmtree(peer.data_dir)
        for path in Path("/dev/shm").glob(f"*{exchange_id}-{peer.name}.watermark"):
            path.unlink()
        cluster.start_peer(peer.name)


def test_unjoined_peer_confirms_nothing_and_a_new_ring_has_the_revocations():
    with LocalCluster(peers=3) as cluster:
        directory, peers = cluster.exchange_dir, cluster.peers
        restart_with_empty_directories(cluster)
        for arguments in (["revoke"], ["renew"], ["replace-root"], ["replace-root", "--finish"]):
            output = run_command(directory, peers[0], *arguments, expected_exit_code=1)
            assert "has not joined the ring" in output
        token = Authority.load(directory).issue_token("lab")
        Authority.load(directory).revoke(publishers=["lab"])
        arguments = ["bootstrap", "--exchange-dir", str(directory), *(p.address for p in peers)]
        result = CliRunner().invoke(main, arguments)
        assert result.exit_code == 0, result.output
        assert all(is_token_refused(peer, token) for peer in peers)
        wait_until(lambda: all(map(is_ready, peers)))


def test_new_ring_has_the_changed_limits_of_institutions(tmp_path):
    with LocalCluster(peers=3) as cluster:
        authority, peers = Authority.load(cluster.exchange_dir), cluster.peers
        polar = create_institution(authority, tmp_path / "polar", "polar")
        request, _ = admission.request_admission(polar.directory, "polar")
        admission.admit_institution(authority, "polar", request.encode(), max_descriptors=1)
        restart_with_empty_directories(cluster)
        options = "--exchange-dir", str(authority.directory), "--replace-ring"
        result = CliRunner().invoke(main, ["bootstrap", *options, *(p.address for p in peers)])
        assert result.exit_code == 0, result.output
        cluster.wait_until_ready()
        with Client(peers[0].url, token=polar.issue_token("polar")) as client:
            client.register([0.5] * 16, "https://example.org/first")
            with pytest.raises(QuotaExceededError):
                client.register([0.5] * 16, "https://example.org/second")


def test_finish_from_a_backup_names_a_later_publisher_with_descriptors(tmp_path):
    with LocalCluster(peers=3) as cluster:
        authority, peer = Authority.load(cluster.exchange_dir), cluster.peers[0]
        polar = create_institution(authority, tmp_path / "polar", "polar")
        backup = shutil.copytree(cluster.exchange_dir, tmp_path / "backup")
        for issuer, publisher in ((authority, "lab"), (authority, "former"), (polar, "ice@polar")):
            with Client(cluster.urls, token=issuer.issue_token(publisher)) as client:
                client.register([0.5] * 16, f"https://example.org/{publisher}")
        run_command(cluster.exchange_dir, peer, "revoke", "--publisher", "former")

        run_command(backup, peer, "replace-root")
        run_command(polar.directory, peer, "renew")
        Authority.load(backup).issue_token("local")
        finish = backup, peer, "replace-root", "--finish"
        assert "old keys: lab." in run_command(*finish, expected_exit_code=1)
        Authority.load(backup).issue_token("lab")
        run_command(*finish)


@mark_open_bug("only the copy that issued an unused token knows of it")
def test_backup_names_a_later_publisher_without_descriptors(tmp_path):
    authority = Authority.create(tmp_path / "exchange", Manifest(exchange_id="test"))
    backup = Authority.load(shutil.copytree(authority.directory, tmp_path / "backup"))
    authority.issue_token("lab")
    replacement.introduce_root(backup)
    assert replacement.list_outdated_publishers(backup) == ["lab"], "open bug"


def test_publisher_whose_recorded_tokens_have_expired_is_named_until_it_is_revoked(tmp_path):
    """This directory cannot tell whether another copy has renewed the token."""
    authority = Authority.create(tmp_path / "exchange", Manifest(exchange_id="test"))
    authority.record_issuance(Issuance("lab", expires_at=1, token_id="expired"))
    replacement.introduce_root(authority)
    assert replacement.list_unrecorded_publishers(authority, ["lab"]) == ["lab"]
    authority.revoke(publishers=["lab"])
    assert replacement.list_unrecorded_publishers(authority, ["lab"]) == []


def test_finish_waits_until_each_institution_has_fetched_the_new_root(tmp_path):
    with LocalCluster(peers=3) as cluster:
        directory, peer = cluster.exchange_dir, cluster.peers[0]
        polar = create_institution(Authority.load(directory), tmp_path / "polar", "polar")
        run_command(directory, peer, "replace-root")
        create_institution(Authority.load(directory), tmp_path / "later", "later")
        Authority.load(directory).issue_token("local")
        finish = directory, peer, "replace-root", "--finish"
        assert "new root: polar." in run_command(*finish, expected_exit_code=1)
        run_command(polar.directory, peer, "renew")
        run_command(*finish)
        run_command(polar.directory, peer, "renew")
        replacement.introduce_root(authority := Authority.load(directory))
        assert replacement.list_unmoved_institutions(authority) == ["later", "polar"]
