"""A run of `import` or `sync` completes, is completed by its repetition, or writes nothing."""

import itertools
import re
import types

import pytest

from tests.support.client.write_outcomes import proxied_server
from tests.support.files import HEADER, create_catalog, export_rows
from tests.support.open_bugs import mark_open_bug
from topicring.client.sync_client import Client
from topicring.files import writing
from topicring.files.limits import WriteLimits
from topicring.model.errors import QuotaExceededError
from topicring.protocol.replica_messages import RowOutcome

__all__ = ["proxied_server"]


def create_topics(version, titles=("Title", "")):
    rows = (
        f"s{index},{index},{topic},{version},{title}\n"
        for topic, title in enumerate(titles)
        for index in range(200)
    )
    return HEADER + "".join(rows)


@pytest.fixture
def interrupt_sync(run_command, monkeypatch):
    def interrupt_sync(content, method, row_count, *arguments):
        """Interrupt the command once `method` has written `row_count` rows, over all its calls."""

        def write_some(client, *columns, **options):
            nonlocal row_count
            results = write_all(
                client, *(itertools.islice(c, row_count) for c in columns), **options
            )
            if not (row_count := row_count - len(results)):
                raise KeyboardInterrupt
            return results

        write_all = getattr(Client, method)
        with monkeypatch.context() as patch:
            patch.setattr(Client, method, write_some)
            assert "interrupted" in run_command("sync", *arguments, content=content).stderr

    return interrupt_sync


@pytest.mark.parametrize("final_version", [1, 2, 3])
@pytest.mark.parametrize(
    ("method", "row_count"), [("register_many", 200), ("register_many", 400), ("delete_many", 250)]
)
def test_interrupted_sync_is_completed_only_by_whole_file(
    run_command, interrupt_sync, method, row_count, final_version
):
    run_command("sync", content=create_topics(1))
    interrupt_sync(create_topics(2), method, row_count)
    truncated = create_topics(final_version, titles=["Title"])
    omitted_count = re.search(r"omits (\d+) of", run_command("sync", content=truncated).stderr)[1]
    assert int(omitted_count) >= 200
    assert run_command("sync", content=create_topics(final_version)).stderr == ""
    assert [row["vector"][2] for row in export_rows(run_command)] == [final_version] * 400


def test_several_interrupted_syncs_are_completed(run_command, interrupt_sync):
    run_command("sync", content=create_topics(1))
    for version in (2, 2, 3):
        interrupt_sync(create_topics(version), "register_many", 150)
    assert run_command("sync", content=create_topics(3)).stderr == ""
    assert len(export_rows(run_command)) == 400


@pytest.mark.parametrize(
    ("old_titles", "new_titles"), [(["A"], ["A", ""]), (["A", "B", ""], ["A", ""])]
)
@pytest.mark.parametrize(("method", "row_count"), [("register_many", 300), ("delete_many", 150)])
def test_interruption_causes_no_field_removal(
    run_command, interrupt_sync, old_titles, new_titles, method, row_count
):
    options = ("--max-delete", 200)
    run_command("sync", content=create_topics(1, old_titles))
    interrupt_sync(create_topics(2, new_titles), method, row_count, *options)
    untitled = create_topics(3, ["", ""])
    assert "--remove-field" in run_command("sync", *options, content=untitled).stderr
    assert run_command("sync", *options, content=create_topics(2, new_titles)).stderr == ""
    assert len(export_rows(run_command)) == 400


def test_sync_needs_no_writable_state_directory(run_command, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", "/dev/null")
    assert run_command("sync", content=create_topics(1)).exit_code == 0


@pytest.mark.parametrize("row_count", [1, 99, 100, 101, 250, 400])
def test_interrupted_sync_is_completed_on_another_machine(
    run_command, interrupt_sync, monkeypatch, tmp_path, row_count
):
    run_command("sync", content=create_topics(1))
    interrupt_sync(create_topics(2), "register_many", row_count)
    versions = {f"s{index}": [] for index in range(200)}
    for row in export_rows(run_command):
        versions[row["source"]].append(row["vector"][2])
    assert all(version.count(1) == 2 or version.count(2) == 2 for version in versions.values())
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    result = run_command("sync", content=create_topics(2))
    assert result.exit_code == 0, result.stderr
    assert [row["vector"][2] for row in export_rows(run_command)] == [2] * 400


def test_rows_that_an_import_has_left_need_the_named_option(run_command):
    run_command("import", content=create_topics(2) + create_topics(1).removeprefix(HEADER))
    refusal = run_command("sync", content=create_topics(2)).stderr
    assert "omits 400 of 800" in refusal
    assert run_command("sync", *refusal.split()[-2:], content=create_topics(2)).exit_code == 0


COMMANDS = [["sync"], ["import"], ["import", "--remove-field", "*"]]


@pytest.mark.parametrize("command", [*COMMANDS, ["sync", "--dry-run"]])
def test_run_above_quota_writes_nothing(run_command, authority, command):
    token = ("--token", authority.issue_token("alice", quota=799))
    run_command("sync", *token, content=create_topics(1))
    before = export_rows(run_command)
    assert "--quota 800" in run_command(*command, *token, content=create_topics(2)).stderr
    assert export_rows(run_command) == before


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("proves_refusals", [True, False])
def test_replacements_near_quota_are_completed(
    run_command, server, authority, monkeypatch, request, command, proves_refusals
):
    async def charge_rows(charge, timeout):
        """Like a peer, count replaced rows as new until a refusal causes a recount."""
        nonlocal charged_count
        if charged_count + charge.row_count > charge.quota:
            charged_count = len(server.coordinator.rows)
            raise QuotaExceededError("full")
        charged_count += charge.row_count

    async def cancel_without_proof(keys, *_):
        return [RowOutcome.ABSENT] * len(keys)

    if not proves_refusals:  # Like a peer of release 0.4.0.
        request.getfixturevalue("proxied_server")
        monkeypatch.setattr(server.coordinator, "cancel_request", cancel_without_proof)
    charged_count = 0
    monkeypatch.setattr(server.coordinator, "charge_rows", charge_rows)
    monkeypatch.setattr(writing, "_RECOUNT_DELAYS", [0], raising=False)
    token = ("--token", authority.issue_token("alice", quota=25))
    run_command("import", *token, content=create_catalog(20))
    result = run_command(*command, *token, content=create_catalog(25).replace("Title", "New"))
    assert result.stderr == ""
    assert [row["metadata"]["title"] for row in export_rows(run_command)] == ["New"] * 25
    result = run_command(*command, *token, content=create_catalog(25).replace("Title", "New"))
    assert result.stderr == ""


@pytest.mark.parametrize("command", ["import", "sync"])
def test_batch_holds_one_second_of_write_rate(run_command, server, authority, command):
    token = authority.issue_token("alice", write_rate=20)
    assert run_command(command, "--token", token, content=create_catalog(50)).exit_code == 0
    assert [charge.row_count for charge in server.coordinator.charges] == [20, 20, 10]


@mark_open_bug("10.72: the old rows of one large source look like an omission")
def test_interrupted_move_of_one_large_source_is_completed(run_command, interrupt_sync):
    old, new = (HEADER + "".join(f"a,{x},0,{z},\n" for x in range(200)) for z in (1, 2))
    run_command("sync", content=old)
    interrupt_sync(new, "register_many", 200)
    assert run_command("sync", content=new).exit_code == 0, "open bug"


@mark_open_bug("10.73: a command cannot read the free capacity of its institution")
@pytest.mark.parametrize("command", ["import", "sync"])
def test_run_above_the_institutions_limit_writes_nothing(
    run_command, server, authority, verifier, monkeypatch, command
):
    async def charge_rows(charge, timeout):
        if len(server.coordinator.rows) + charge.row_count > charge.quota:
            raise QuotaExceededError("the institution's limit is reached")

    limits = types.SimpleNamespace(max_descriptors=150)
    monkeypatch.setattr(verifier, "get_limits", lambda institution: limits)
    monkeypatch.setattr(server.coordinator, "charge_rows", charge_rows)
    monkeypatch.setattr(WriteLimits, "batch_size", 100)
    result = run_command(command, content=create_catalog(200))
    assert result.exit_code == 1 and "limit is reached" in result.stderr
    assert not server.coordinator.rows, "open bug"
