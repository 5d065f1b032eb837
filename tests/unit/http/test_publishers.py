"""Publishers: naming another, counts, limits, purges and the declared topic space."""

import json

import pytest
from click.testing import CliRunner

from topicring.cli.main import main
from topicring.client.sync_client import Client
from topicring.model.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    QuotaExceededError,
    UnavailableError,
)

ROW = {"vector": [1, 2, 3], "source": "s"}


@pytest.fixture
def administrator_token(authority):
    return authority.issue_token("root", is_administrator=True)


@pytest.mark.parametrize("metadata", [None, [{}, {}, {}]])
def test_administrator_registers_with_each_publishers_own_id(
    server, authority, administrator_token, metadata
):
    publishers = ["bob", "alice", "bob"]
    vectors = [[index, 0, 0] for index in range(3)]
    with Client(server.url, administrator_token) as client:
        ids = client.register_many(vectors, ["s"] * 3, metadata, publishers=publishers)
        assert [client.get(descriptor_id).publisher for descriptor_id in ids] == publishers
    assert ids == [
        server.register_descriptor(vector, "s", authority.issue_token(publisher))
        for vector, publisher in zip(vectors, publishers, strict=True)
    ]


def test_ordinary_token_can_name_only_its_own_publisher(server):
    rows = [{**ROW, "publisher": "alice"}, {**ROW, "publisher": "bob"}]
    response = server.send_request("POST", "/v1/descriptors/batch", {"descriptors": rows})
    assert response.status == 403
    assert "descriptors[1].publisher" in response.body["error"]["message"]
    assert server.send_request("POST", "/v1/descriptors", rows[1]).status == 403
    assert not server.coordinator.rows
    assert server.send_request("POST", "/v1/descriptors", rows[0]).status == 200


@pytest.mark.parametrize("publisher", ["", 'a"b'])
def test_invalid_publisher_is_refused(server, administrator_token, publisher):
    body = {"descriptors": [ROW, {**ROW, "publisher": publisher}]}
    response = server.send_request("POST", "/v1/descriptors/batch", body, administrator_token)
    assert (response.status, server.coordinator.rows) == (400, {})
    assert "descriptors[1].publisher" in response.body["error"]["message"]


def run_command(server, token, command_line, **options):
    runner = CliRunner(env={"TOPICRING_URL": server.url, "TOPICRING_TOKEN": token})
    return runner.invoke(main, command_line, catch_exceptions=False, **options)


def test_publisher_is_counted_and_purged_after_confirmation(server, authority, administrator_token):
    for source in "abc":
        server.register_descriptor([1, 2, 3], source, authority.issue_token("bob"))
    server.register_descriptor([1, 2, 3])
    assert server.send_request("GET", "/v1/publishers").body["publishers"] == [
        {"name": "bob", "descriptor_count": 3},
        {"name": "alice", "descriptor_count": 1},
    ]
    purge = "delete --publisher bob"
    assert "administrator" in run_command(server, server.token, f"{purge} --yes").stderr
    assert "all 3 descriptors" in run_command(server, administrator_token, purge, input="n").stderr
    assert run_command(server, administrator_token, "delete --publisher '' --yes").exit_code == 1
    assert len(server.coordinator.rows) == 4
    assert "Deleted: 3" in run_command(server, administrator_token, purge, input="y").stdout
    listed = json.loads(run_command(server, "", "publishers --json").stdout)["publishers"]
    assert listed == [{"name": "alice", "descriptor_count": 1}]


def test_purge_names_the_other_publishers_of_an_institution(server, authority, administrator_token):
    for publisher in ("u9", "library@u9", "physics@u9", "library@u99", "xu9"):
        server.register_descriptor([1, 2, 3], "s", authority.issue_token(publisher))
    result = run_command(server, administrator_token, "delete --publisher u9 --yes --json")
    remaining = {"library@u9": 1, "physics@u9": 1}
    assert json.loads(result.stdout) == {"deleted_count": 1, "remaining_publishers": remaining}
    assert all(text in result.stderr for text in (*remaining, "delete --institution u9"))

    server.register_descriptor([1, 2, 3], "s", authority.issue_token("u9"))
    purge = "delete --institution u9"
    assert "administrator" in run_command(server, server.token, f"{purge} --yes").stderr
    assert run_command(server, administrator_token, f"{purge} --source s").exit_code == 2
    assert "physics@u9 (1)" in run_command(server, administrator_token, purge, input="n").stderr
    assert len(server.coordinator.rows) == 5
    assert "Deleted: 3" in run_command(server, administrator_token, purge, input="y").stdout
    with Client(server.url) as client:
        assert client.count_descriptors() == {"library@u99": 1, "xu9": 1}


def test_only_a_token_with_limits_is_charged_and_a_refusal_writes_nothing(server, authority):
    options = f"--exchange-dir {authority.directory} --publisher bob"
    limited, unlimited = (
        run_command(server, "", f"issue-token {options} {limits}").stdout.strip()
        for limits in ("", "--quota 0 --write-rate 0")
    )
    server.coordinator.charge_error = QuotaExceededError("full")
    with Client(server.url, limited) as client, pytest.raises(QuotaExceededError):
        client.register([1, 2, 3], "s")
    response = server.send_request("POST", "/v1/descriptors/batch", {"descriptors": [ROW]}, limited)
    assert (response.status, server.coordinator.rows) == (403, {})
    assert server.register_descriptor([1, 2, 3], "s", unlimited)
    assert [(charge.quota, charge.write_rate) for charge in server.coordinator.charges] == [
        (2_000_000, 5_000)
    ] * 2


def test_other_topic_space_is_refused(server):
    with Client(server.url, server.token, topic_space="other & new") as client:
        for call in (lambda: client.register([1, 2, 3], "s"), lambda: client.query([1, 2, 3])):
            with pytest.raises(InvalidRequestError, match=r"'default', got 'other & new'"):
                call()
    register = "register --source s --vector 1,2,3 --topic-space"
    assert run_command(server, server.token, f"{register} other").exit_code == 1
    assert not server.coordinator.rows
    assert run_command(server, server.token, f"{register} default").exit_code == 0


def test_only_rows_that_were_certainly_not_written_are_refunded(server, authority, monkeypatch):
    refunded_counts = []

    async def charge_rows(*_):
        return refunded_counts.append

    monkeypatch.setattr(server.coordinator, "charge_rows", charge_rows)
    server.coordinator.row_errors += [UnavailableError("down"), OutcomeUnknownError("late")]
    body = {"descriptors": [{**ROW, "source": source} for source in "abc"]}
    token = authority.issue_token("bob", quota=10)
    assert server.send_request("POST", "/v1/descriptors/batch", body, token).status == 207
    assert refunded_counts == [1]


def test_listing_of_a_key_range_has_only_its_ids(server):
    ids = sorted(server.register_descriptor([1, 2, 3], f"s{index}") for index in range(4))
    page = server.send_request("GET", f"/v1/descriptors?start={ids[1]}&end={ids[3]}").body
    assert ([row["id"] for row in page["descriptors"]], page["next_cursor"]) == (ids[1:3], None)
    for query in (f"start={ids[1]}&end={ids[1]}", "start=0", "end=x"):
        assert server.send_request("GET", f"/v1/descriptors?{query}").status == 400


def test_deletion_check_takes_its_own_positions_only(server):
    descriptor_id = server.register_descriptor([1, 2, 3])
    positions = server.send_request("POST", "/v1/deletion-check", {}).body["positions"]
    server.send_request("DELETE", f"/v1/descriptors/{descriptor_id}")
    check = server.send_request("POST", "/v1/deletion-check", {"since": positions}).body
    assert check["publishers"] == ["alice"]
    for body in (
        {"since": {"group": 1}},
        {"since": dict.fromkeys(positions, -1)},
        {"skipped_ranges": [{"start": "f" * 96, "end": "0" * 96}]},
    ):
        assert server.send_request("POST", "/v1/deletion-check", body).status == 400
