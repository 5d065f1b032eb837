"""What a faulty peer or a careless institution cannot do, on real processes."""

import asyncio
import contextlib
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from tests.support.cluster_commands import (
    SOURCE,
    VECTOR,
    fetch_status,
    fetch_unready_reason,
    is_ready,
)
from tests.support.institutions import create_institution
from tests.support.trust_commands import run_command
from tests.support.waiting import wait_until
from topicring import Client, LocalCluster
from topicring.cli.main import main
from topicring.cli.peer_connection import open_endpoint
from topicring.model.batch import build_row
from topicring.model.errors import (
    ForbiddenError,
    QuotaExceededError,
    UnauthenticatedError,
)
from topicring.model.request_id import add_request_scope, generate_request_id
from topicring.protocol.replica_messages import (
    AUTHORIZED_WRITE,
    Deletion,
    Registration,
    WriteRequest,
)
from topicring.trust.authority import Authority


def send_write(credentials, peer, write, token):
    """Call `peer` as an entry peer that has checked nothing."""
    request = WriteRequest(write, 20.0, True, token=token, entry_peer="faulty-1")

    async def call_peer():
        async with open_endpoint(credentials, 60.0) as endpoint:
            hello = await endpoint.identify(peer.address, 30.0)
            return await endpoint.call(hello.peer, AUTHORIZED_WRITE, request, 30.0)

    return asyncio.run(call_peer())


def generate_id(scope):
    return add_request_scope(generate_request_id(time.time(), random.Random()), scope)


def test_leader_refuses_writes_that_their_token_does_not_permit(tmp_path):
    with LocalCluster(peers=3) as cluster:
        authority = Authority.load(cluster.exchange_dir)
        institution = create_institution(authority, tmp_path / "ice-lab", "ice-lab")
        credentials = institution.issue_peer("faulty-1")
        owner_token, token = authority.issue_token("owner"), institution.issue_token("ice-lab")
        expired_token = authority.issue_token("owner", lifetime=-60)
        with Client(cluster.urls, owner_token) as client:
            key = bytes.fromhex(client.register(VECTOR, SOURCE, {"revision": 1}))
            row = build_row(authority.manifest, "owner", VECTOR, SOURCE, {"revision": 2}).encode()
            follower = next(peer for peer in cluster.peers if fetch_status(peer).role == "voter")
            for write, sent_token, error_type in (
                (Registration(generate_id("ice-lab"), row), token, ForbiddenError),
                (Deletion(generate_id("ice-lab"), key, "owner"), token, ForbiddenError),
                (Deletion(generate_id(None), key, None), token, ForbiddenError),
                (Deletion(generate_id("owner"), key, "owner"), expired_token, UnauthenticatedError),
                (Deletion(generate_id(None), key, None), "", UnauthenticatedError),
            ):
                with pytest.raises(error_type, match="token"):
                    send_write(credentials, follower, write, sent_token)
            assert [hit.metadata for hit in client.query(VECTOR).results] == [{"revision": 1}]
            send_write(credentials, follower, Registration(generate_id("owner"), row), owner_token)
            assert [hit.metadata for hit in client.query(VECTOR).results] == [{"revision": 2}]

        log_paths = [Path(peer.log_file) for peer in cluster.peers]
        wait_until(lambda: any("entry peer faulty-1" in path.read_text() for path in log_paths))
        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
        paths = [path for peer in cluster.peers for path in Path(peer.data_dir).rglob("*")]
        stored = b"".join(path.read_bytes() for path in paths + log_paths if path.is_file())
        assert not any(secret[-40:].encode() in stored for secret in (owner_token, token))


def admit_institution(cluster, directory, *options):
    """Admit the institution with the name of `directory`. Return the administrator's output."""
    request, answer = directory.with_suffix(".csr"), directory.with_suffix(".json")
    name = f"--name={directory.name}"
    outputs = []
    for exchange_directory, *arguments in (
        (directory, "request-admission", name, "--output", request),
        (cluster.exchange_dir, "admit-institution", request, name, "--output", answer, *options),
        (directory, "accept-admission", answer),
    ):
        arguments = [*map(str, arguments), f"--exchange-dir={exchange_directory}"]
        result = CliRunner().invoke(main, arguments, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        outputs.append(result.output)
    return outputs[1]


def try_registration(peer, token, source):
    """Return the id, or None if the institution is at its limit."""
    with Client(peer.url, token) as client:
        try:
            return client.register(VECTOR, f"{SOURCE}/{source}")
        except QuotaExceededError as error:
            assert "institution ice-lab" in str(error)
            return None


def test_descriptor_limit_covers_all_publishers_and_earlier_tokens(tmp_path):
    with LocalCluster(peers=3) as cluster:
        directory, peers = tmp_path / "ice-lab", cluster.peers
        assert "any number of descriptors" in admit_institution(cluster, directory)
        tokens = [Authority.load(directory).issue_token(name) for name in ("ice-lab", "a@ice-lab")]
        for token in tokens:
            with Client(cluster.urls, token) as client:
                client.register_many([VECTOR] * 1000, [f"{SOURCE}/{i}" for i in range(1000)])

        assert "renew --via" in admit_institution(cluster, directory, "--max-descriptors=2000")
        run_command(cluster.exchange_dir, peers[0], "renew")
        assert try_registration(peers[0], tokens[0], "new") is None
        for peer in peers:  # These writes replace a row, until the peer has the limit.
            wait_until(lambda: try_registration(peer, tokens[1], 0) is None)  # noqa: B023
        assert try_registration(peers[0], cluster.token, "of-another-publisher")

        with Client(cluster.urls, tokens[0]) as client:
            client.delete_source(f"{SOURCE}/0")
        wait_until(lambda: try_registration(peers[1], tokens[1], "new"))

        for finish_options in ((), ("--finish", "--force")):
            run_command(cluster.exchange_dir, peers[0], "replace-root", *finish_options)
            run_command(directory, peers[0], "renew")
        cluster.stop_peer(peers[0].name)
        cluster.start_peer(peers[0].name)
        assert try_registration(peers[0], tokens[0], "after-restart") is None

        assert "at most 2,000 descriptors" in admit_institution(cluster, directory, "--max-peers=1")
        admit_institution(cluster, directory, "--max-descriptors=0")
        assert try_registration(peers[1], Authority.load(directory).issue_token("b@ice-lab"), 0)
        wait_until(lambda: try_registration(peers[2], tokens[0], "unlimited"))


@contextlib.contextmanager
def run_peer(peer, *extra_arguments, program=("-m", "topicring")):
    """Run the stopped `peer` with a modified command. Later options override earlier ones."""
    arguments = [*peer.command[peer.command.index("serve") :], *extra_arguments]
    with Path(peer.log_file).open("ab") as log_file:
        process = subprocess.Popen([sys.executable, *program, *arguments], stderr=log_file)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def test_peer_past_the_limit_of_its_institution_waits_until_another_leaves(tmp_path):
    with LocalCluster(peers=5) as cluster, contextlib.ExitStack() as stack:
        directory, peers = tmp_path / "ice-lab", cluster.peers[3:]
        admit_institution(cluster, directory, "--max-peers=1")
        for peer in peers:  # Only for their addresses.
            cluster.stop_peer(peer.name)
        for index, peer in enumerate(peers):
            path = tmp_path / f"{index}.credentials.json"
            options = f"--exchange-dir={directory}", f"--name=p{index}", f"--output={path}"
            result = CliRunner().invoke(main, ["issue-peer", *options], catch_exceptions=False)
            assert ("only 1 hold a range" in result.output) == bool(index)
            options = f"--credentials={path}", f"--data-dir={tmp_path / peer.name}"
            stack.enter_context(run_peer(peer, *options, f"--join={cluster.peers[0].address}"))

        [waiting] = wait_until(
            lambda: [p for p in peers if "--max-peers" in fetch_unready_reason(p)]
        )
        [member] = [peer for peer in peers if peer != waiting]
        wait_until(lambda: is_ready(member))
        assert not is_ready(waiting)
        leave = CliRunner().invoke(main, ["leave", f"--data-dir={tmp_path / member.name}"])
        assert leave.exit_code == 0, leave.output
        wait_until(lambda: is_ready(waiting))


def test_peer_limit_holds_before_gossip_has_spread_it(tmp_path):
    with LocalCluster(peers=5) as cluster, contextlib.ExitStack() as stack:
        directory, (member, waiting) = tmp_path / "ice-lab", cluster.peers[3:]
        admit_institution(cluster, directory, "--max-peers=1")

        def replace_peer(peer):
            path = tmp_path / f"{peer.name}.credentials.json"
            options = f"--exchange-dir={directory}", f"--name={peer.name}", f"--output={path}"
            result = CliRunner().invoke(main, ["issue-peer", *options], catch_exceptions=False)
            assert result.exit_code == 0, result.output
            cluster.stop_peer(peer.name)  # Only for its address.
            options = f"--credentials={path}", f"--data-dir={tmp_path / peer.name}"
            program = "-m", "tests.support.unshared_limits"
            seed_option = f"--join={cluster.peers[0].address}"
            stack.enter_context(run_peer(peer, *options, seed_option, program=program))

        replace_peer(member)
        wait_until(lambda: is_ready(member))
        replace_peer(waiting)
        wait_until(lambda: is_ready(waiting) or "--max-peers" in fetch_unready_reason(waiting))
        assert not is_ready(waiting)


def test_member_with_a_changed_row_quarantines_its_copy_and_copies_again():
    with LocalCluster(peers=3) as cluster, contextlib.ExitStack() as stack:
        sources = [f"{SOURCE}/{index}" for index in range(6000)]
        metadata = [{"text": "a" * (index % 400)} for index in range(6000)]  # Inline and cold.
        with Client(cluster.urls, cluster.token) as client:
            client.register_many([VECTOR] * 6000, sources, metadata)
        processes = []
        for peer in cluster.peers:
            cluster.stop_peer(peer.name)
        for peer in cluster.peers:
            program = "-m", "tests.support.row_changes"
            processes.append(stack.enter_context(run_peer(peer, program=program)))
        wait_until(lambda: all(map(is_ready, cluster.peers)))

        changed, *others = cluster.peers
        processes[0].send_signal(signal.SIGUSR1)
        wait_until(lambda: "its rows differed" in str(fetch_status(changed).warnings))
        wait_until(lambda: fetch_status(changed).descriptor_count == 6000 and is_ready(changed))
        assert list(Path(changed.data_dir).glob("quarantine*"))
        for peer in cluster.peers:
            with Client(peer.url) as client:
                assert sorted(row.source for row in client.list_descriptors()) == sorted(sources)
        assert not any(list(Path(peer.data_dir).glob("quarantine*")) for peer in others)
