"""The JavaScript example, with a client that is generated from a peer's /openapi.json."""

import json
import os
import shutil
import ssl
import subprocess
import urllib.request
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.fake_peer import FakePeer, create_intervals, serve_peer
from tests.support.http_server import authority, server, verifier
from tests.support.tcp_relay import serve_relay
from topicring import Client, ClockSkewError, LocalCluster, OutcomeUnknownError, RequestExpiredError
from topicring.model.manifest import MAX_DIMENSIONS, Manifest
from topicring.model.request_id import compute_guard_key
from topicring.protocol.replica_messages import RowOutcome
from topicring.server.http.responses import Response
from topicring.server.http.writes import WriteHandlers
from topicring.trust.authority import Authority

__all__ = ["authority", "server", "verifier"]

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "portal"
MODULES_DIRECTORY = EXAMPLE_DIRECTORY / "node_modules"

pytestmark = pytest.mark.skipif(
    not (shutil.which("npm") and MODULES_DIRECTORY.exists()),
    reason="needs Node.js, and `npm install` in examples/portal",
)


def run_script(name, directory, url, token):
    environment = {**os.environ, "TOPICRING_URL": url, "TOPICRING_TOKEN": token}
    command = ["npm", "run", "--silent", "--no-update-notifier", name]
    result = subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, timeout=300
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout.splitlines()


def test_example_compiles_and_runs_on_a_cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("TOPICRING_TOPIC_SPACE", "portal")
    options = {"cors_origins": ["*"], "topic_space": "portal"}
    ignore = shutil.ignore_patterns("node_modules", "schema.d.ts")
    shutil.copytree(EXAMPLE_DIRECTORY, tmp_path, ignore=ignore, dirs_exist_ok=True)
    shutil.copy(Path(__file__).with_name("portal_requests.ts"), tmp_path)
    (tmp_path / "node_modules").symlink_to(MODULES_DIRECTORY)
    with LocalCluster(peers=3, **options) as cluster, Client(cluster.urls) as client:
        with urllib.request.urlopen(f"{cluster.urls[0]}/v1/exchange") as response:
            assert response.headers["Access-Control-Allow-Origin"] == "*"
        for name in ("generate", "check", "start"):
            lines = run_script(name, tmp_path, cluster.urls[0], cluster.token)
        titles = sorted(descriptor.metadata["title"] for descriptor in client.list_descriptors())
    assert titles == ["Glacier lakes", "Sea ice"]
    assert lines == [
        "Related: Glaciers, Tides",
        "Related: Tides, Glacier lakes",
        "Related: Glacier lakes",
    ]


def test_example_retries_with_one_key_and_marks_a_partial_answer(tmp_path):
    authority = Authority.create(tmp_path, Manifest(exchange_id="test"))
    peer = FakePeer(authority.manifest)
    coordinator = peer.coordinator
    coordinator.missing = create_intervals(2)[1:]
    coordinator.delete_source = AsyncMock(side_effect=[({}, coordinator.missing), *[({}, [])] * 5])
    coordinator.row_errors = [OutcomeUnknownError("lost")]
    with serve_peer(peer, authority.issue_peer("peer-0").create_token_verifier()) as port:
        url, token = f"http://127.0.0.1:{port}", authority.issue_token("alice")
        lines = run_script("start", EXAMPLE_DIRECTORY, url, token)
    assert [line.endswith("(some may be missing)") for line in lines] == [True] * 3
    first, retry, following, *_ = coordinator.request_ids
    assert first == retry != following
    partial, repeat, *_ = (call.args for call in coordinator.delete_source.call_args_list)
    assert partial[0] == repeat[0] and partial[1] != repeat[1]  # The selector and the request id.


def publish_dataset(url, token, retry_token=None, **fields):
    """Return whether `publishDataset` succeeded, or its second call with `retry_token`."""
    body = json.dumps({"source": "s", "vector": [1, 2, 3], **fields})
    program = f'await (await import("./portal.js")).publishDataset({body})'
    if retry_token:
        assignment = f"process.env.TOPICRING_TOKEN = {json.dumps(retry_token)}"
        program = f"{program}.catch(() => null); {assignment}; {program}"
    return run_program(program, url, token)


def run_program(program, url, token):
    environment = {**os.environ, "TOPICRING_URL": url, "TOPICRING_TOKEN": token}
    command = ["node", "--input-type=module", "--eval", program]
    return (
        subprocess.run(command, cwd=EXAMPLE_DIRECTORY, env=environment, timeout=300).returncode == 0
    )


@pytest.fixture
def redirected_registrations(monkeypatch):
    async def redirect_request(self, call):
        return Response(b"", 301, (("Location", "/v1/descriptors"),))

    monkeypatch.setattr(WriteHandlers, "_register_descriptor", redirect_request)


def test_redirected_registration_deletes_nothing(redirected_registrations, server):
    with Client(server.url, server.token) as client:
        client.register_many([[0, 0, 0]], ["s"])
    assert not publish_dataset(server.url, server.token)
    assert len(server.coordinator.rows) == 1


def test_administrator_updates_the_named_publisher(authority, server):
    old_id = server.register_descriptor([0, 0, 0], "s")
    token = authority.issue_token("root", is_administrator=True)
    assert publish_dataset(server.url, token, publisher="alice")
    assert [key.hex() == old_id for key in server.coordinator.rows] == [False]


def test_dataset_that_is_not_json_does_not_block_its_source(server):
    program = """
        const { publishDataset } = await import("./portal.js");
        await publishDataset({ source: "s", vector: [1n, 2n, 3n] }).catch(() => null);
        await publishDataset({ source: "s", vector: [1, 2, 3] });
    """
    assert run_program(program, server.url, server.token)
    assert len(server.coordinator.rows) == 1


def test_failed_writes_are_cancelled(server):
    coordinator = server.coordinator
    coordinator.row_errors = [RequestExpiredError("final")]
    coordinator.delete_source = AsyncMock(side_effect=RequestExpiredError("final"))
    assert not any(publish_dataset(server.url, server.token) for _ in range(2))
    [key] = coordinator.rows
    (_, descriptor_id), (request_id, guard_id) = coordinator.cancelled
    assert (descriptor_id, guard_id) == (key.hex(), compute_guard_key(request_id, key).hex())


def test_started_deletion_is_cancelled_for_each_descriptor_of_its_source(server, monkeypatch):
    monkeypatch.setattr("topicring.model.api.DEFAULT_PAGE_SIZE", 2)
    coordinator = server.coordinator
    for index in range(4):
        server.register_descriptor([index, 0, 0], "s")
    coordinator.delete_source = AsyncMock(side_effect=RequestExpiredError("final"))
    coordinator.cancel_request = AsyncMock(
        side_effect=lambda keys, *_: [RowOutcome.CONFLICT] * len(keys)
    )
    assert not publish_dataset(server.url, server.token)
    calls = [call.args for call in coordinator.cancel_request.call_args_list]
    assert {key for keys, *_ in calls for key in keys} > set(coordinator.rows)
    assert {request_id for _, request_id, *_ in calls} == {
        coordinator.delete_source.call_args[0][1]
    }


@pytest.mark.parametrize("is_direct", [True, False])
def test_key_from_a_fast_clock_blocks_its_source_only_behind_a_proxy(server, is_direct):
    server.coordinator.row_errors = [ClockSkewError("ahead")]
    server.coordinator.cancel_request = AsyncMock(return_value=[ClockSkewError("ahead")])
    with serve_relay(server.port) as port:
        url = server.url if is_direct else f"http://127.0.0.1:{port}"
        assert publish_dataset(url, server.token, retry_token=server.token) == is_direct
    assert server.coordinator.cancel_request.call_count == (0 if is_direct else 2)


def test_refusal_is_final_on_a_new_and_a_resumed_tls_session(
    authority, verifier, tmp_path, monkeypatch
):
    write_self_signed_certificate(path := tmp_path / "localhost.pem")
    monkeypatch.setenv("NODE_EXTRA_CA_CERTS", str(path))
    context, peer = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), FakePeer(authority.manifest)
    context.load_cert_chain(path)
    peer.coordinator.row_errors = [ClockSkewError("ahead")] * 2
    program = """
        (await import("node:https")).globalAgent.keepAlive = false;
        const { publishDataset } = await import("./portal.js");
        for (const source of "ab") {
          await publishDataset({ source, vector: [1, 2, 3] }).catch(() => null);
        }
    """
    with serve_peer(peer, verifier, context) as port:
        assert run_program(program, f"https://localhost:{port}", authority.issue_token("alice"))
    assert context.session_stats()["hits"] == 1
    assert not peer.coordinator.row_errors and not peer.coordinator.cancelled


def test_write_with_an_expired_token_is_cancelled_with_the_next(authority, server):
    expired_token = authority.issue_token("alice", lifetime=0)
    assert publish_dataset(server.url, expired_token, retry_token=server.token)
    assert len(server.coordinator.cancelled) == 1


def test_failed_registration_of_the_longest_vector_is_cancelled(tmp_path):
    authority = Authority.create(tmp_path, Manifest(exchange_id="test", dimensions=MAX_DIMENSIONS))
    peer = FakePeer(authority.manifest)
    peer.coordinator.row_errors = [RequestExpiredError("final")]
    with serve_peer(peer, authority.issue_peer("peer-0").create_token_verifier()) as port:
        url, token = f"http://127.0.0.1:{port}", authority.issue_token("alice")
        assert not publish_dataset(url, token, vector=[1] * MAX_DIMENSIONS)
    assert len(peer.coordinator.cancelled) == 1
