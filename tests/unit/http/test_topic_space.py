"""An exchange that was created with a topic space refuses vectors that do not declare it."""

import asyncio
import json

import msgspec
import pytest
from click.testing import CliRunner

from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.http_server import ServerHarness
from topicring import AsyncClient, BulkWriteError, Client, InvalidRequestError
from topicring.cli.main import main
from topicring.cluster.manifest import build_manifest
from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority

ROW = {"vector": [0.5] * 16, "source": "s"}
SPACE = "model/1 & 2"
REMEDY = "--topic-space NAME"


@pytest.fixture(scope="module")
def exchange_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("exchange")
    arguments = ["init", "--exchange-dir", str(directory), "--topic-space", SPACE]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    return directory


@pytest.fixture
def server(exchange_directory):
    authority = Authority.load(exchange_directory)
    peer = FakePeer(authority.manifest)
    with serve_peer(peer, authority.issue_peer("peer-0").create_token_verifier()) as port:
        yield ServerHarness(peer, port, authority.issue_token("alice"))


def run_command(server, *arguments):
    runner = CliRunner(env={"TOPICRING_URL": server.url, "TOPICRING_TOKEN": server.token})
    return runner.invoke(main, arguments, catch_exceptions=False)


@pytest.mark.parametrize(
    ("path", "body"), [("/v1/descriptors", ROW), ("/v1/descriptors/batch", {"descriptors": [ROW]})]
)
def test_http_registration_needs_the_parameter(server, path, body):
    response = server.send_request("POST", path, body)
    assert (response.status, server.coordinator.rows) == (400, {})
    assert "?topic_space=NAME" in response.body["error"]["message"]
    parameters = server.openapi["paths"][path]["post"]["parameters"]
    assert [parameter["name"] for parameter in parameters if parameter["required"]] == [
        "topic_space"
    ]
    response = server.send_request("POST", f"{path}?topic_space=model/1%20%26%202", body)
    assert (response.status, len(server.coordinator.rows)) == (200, 1)


def test_clients_declare_only_what_the_caller_gives(server):
    async def register_row(**options):
        async with AsyncClient(server.url, server.token, **options) as client:
            return await client.register(**ROW)

    with pytest.raises(InvalidRequestError, match="topic_space=NAME"):
        asyncio.run(register_row())
    with Client(server.url, server.token) as client:
        assert client.get_exchange().requires_topic_space
        with pytest.raises(InvalidRequestError, match="topic_space=NAME"):
            client.register(**ROW)
        with pytest.raises(BulkWriteError, match="topic_space=NAME"):
            client.register_many([ROW["vector"]], ["s"])
        assert not server.coordinator.rows
        descriptor_id = asyncio.run(register_row(topic_space=SPACE))
        assert [hit.id for hit in client.query(ROW["vector"]).results] == [descriptor_id]
        assert client.delete(descriptor_id)


@pytest.mark.parametrize(
    "command",
    ["register --source s --vector v0=1", "import FILE", "sync FILE", "sync FILE --dry-run"],
)
def test_commands_need_the_option(server, tmp_path, command):
    path = tmp_path / "catalog.jsonl"
    path.write_text(json.dumps(ROW) + "\n")
    arguments = command.replace("FILE", str(path)).split()
    for options, message in ([], REMEDY), (["--topic-space", "other"], "got 'other'"):
        result = run_command(server, *arguments, *options)
        assert (result.exit_code, server.coordinator.rows) == (1, {})
        assert message in result.stderr
    assert run_command(server, *arguments, "--topic-space", SPACE).exit_code == 0
    assert len(server.coordinator.rows) == ("--dry-run" not in command)


def test_bench_is_refused_before_it_writes(server):
    result = run_command(server, "bench", "--url", server.url, "--processes", "1")
    assert (result.exit_code, server.coordinator.rows) == (1, {})
    assert REMEDY in result.stderr


def test_only_a_new_explicit_space_changes_the_manifest():
    stored = b'{"exchange_id":"test","topic_space":"earth"}'
    manifest = msgspec.json.decode(stored, type=Manifest)
    assert not manifest.requires_topic_space
    assert manifest.compute_digest().hex() == "16954d47a961c9e263aa9d869bcae6ca"  # As in 0.5.0.
    assert b"requires" not in msgspec.json.encode(build_manifest({}))
    with pytest.raises(InvalidRequestError, match="printable name"):
        build_manifest({"topic_space": ""})


def test_files_with_the_requirement_have_a_version_that_release_0_5_refuses(exchange_directory):
    authority = Authority.load(exchange_directory)
    with authority.lock_directory():
        authority.save_changes()
    assert json.loads((exchange_directory / "authority.json").read_text())["format_version"] == 3
    assert authority.issue_peer("peer-1").format_version == 3
