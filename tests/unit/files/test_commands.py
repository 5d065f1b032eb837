import csv
import errno
import functools
import itertools
import json
import os

import pytest

from tests.support.files import HEADER, create_catalog, export_rows
from topicring.client.errors import BulkWriteError
from topicring.client.sync_client import Client
from topicring.files import listing, writing
from topicring.model.errors import OutcomeUnknownError, UnavailableError


@pytest.mark.parametrize("command", ["import", "sync"])
def test_invalid_last_row_prevents_every_write(run_command, command):
    result = run_command(command, content=create_catalog(12_000) + "z,1,x,3,\n")
    assert result.exit_code == 1
    assert "row 12002, column 'v1'" in result.stderr
    assert export_rows(run_command) == []


def test_full_temporary_directory_is_named(run_command, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("tempfile.TemporaryFile", functools.partial(open, "/dev/full", "wb"))
        result = run_command("import", content=create_catalog(1))
    assert result.exit_code == 1
    assert "No space left on device; nothing was written. Set TMPDIR" in result.stderr


def test_sync_writes_difference_for_one_publisher(run_command, server, authority, monkeypatch):
    monkeypatch.setattr(writing, "_CALL_ROW_COUNT", 2)
    other_id = server.register_descriptor([9, 0, 0], "s9", authority.issue_token("bob"))
    run_command("import", content=create_catalog(10))
    before = export_rows(run_command)
    content = create_catalog(9).replace("Title", "New", 1).replace("s1,1", "s1,7") + "n,1,2,3,\n"
    expected = {"added": 1, "changed": 2, "withdrawn": 1, "registered": 3, "deleted": 2}

    report = json.loads(run_command("sync", "--json", "--dry-run", content=content).stdout)
    assert report.items() >= expected.items()
    assert export_rows(run_command) == before

    report = json.loads(run_command("sync", "--json", content=content).stdout)
    assert report.items() >= expected.items()
    rows = {row["source"]: row for row in export_rows(run_command)}
    assert (rows["s0"]["metadata"], rows["s1"]["vector"][0]) == ({"title": "New"}, 7)
    assert rows["s9"]["id"] == other_id
    assert "0 registered, 0 deleted" in run_command("sync", content=content).stdout


@pytest.mark.parametrize("row_count", [0, 8])
def test_large_withdrawal_requires_max_delete(run_command, row_count):
    run_command("import", content=create_catalog(10))
    content, withdrawn_count = create_catalog(row_count), 10 - row_count
    for options in ([], ["--dry-run"], ["--max-delete", withdrawn_count - 1]):
        result = run_command("sync", *options, content=content)
        assert result.exit_code == 1
        assert f"pass --max-delete {withdrawn_count}" in result.stderr
    assert len(export_rows(run_command)) == 10
    assert run_command("sync", "--max-delete", withdrawn_count, content=content).exit_code == 0
    assert len(export_rows(run_command)) == row_count


def test_truncation_that_keeps_every_source_is_refused(run_command):
    lines = [HEADER, *(f"s{index % 3},{index},0,0,\n" for index in range(300))]
    run_command("import", content="".join(lines))
    assert "omits 150 of 300" in run_command("sync", content="".join(lines[:151])).stderr
    assert len(export_rows(run_command)) == 300


@pytest.mark.parametrize("content", [create_catalog(2), "source,v0,v1,v2\na,1,2,3\nb,1,2,0.125\n"])
def test_truncation_at_every_offset_of_last_row_is_refused(run_command, content):
    run_command("import", content=content)
    before = export_rows(run_command)
    for length in range(content.rstrip().rindex("\n") + 2, len(content) - 1):
        result = run_command("sync", "--max-delete", 100, content=content[:length])
        assert (result.exit_code, "truncated" in result.stderr) == (1, True)
    assert run_command("sync", content=content.rstrip()).exit_code == 0
    assert export_rows(run_command) == before


def test_failed_registration_prevents_deletion(run_command, monkeypatch):
    def fail_registration(*arguments, **options):
        raise BulkWriteError({}, {}, {0: OutcomeUnknownError("timeout")})

    run_command("import", content=create_catalog(2))
    before = export_rows(run_command)
    monkeypatch.setattr(Client, "register_many", fail_registration)
    result = run_command("sync", content=create_catalog(2).replace("s1,1", "s1,5"))
    assert (result.exit_code, "repeating the command is safe" in result.stderr) == (1, True)
    assert export_rows(run_command) == before


@pytest.mark.parametrize("file_format", ["csv", "tsv", "jsonl", "parquet"])
def test_failed_export_leaves_no_valid_short_file(run_command, monkeypatch, tmp_path, file_format):
    def fail_listing(client, **filters):
        yield from itertools.islice(list_descriptors(client, **filters), 19)
        raise UnavailableError("a range is unreachable")

    run_command("import", content=create_catalog(20))
    list_descriptors = Client.list_descriptors
    path = tmp_path / f"catalog.{file_format}"
    path.write_text("previous")
    with monkeypatch.context() as patch:
        patch.setattr(Client, "list_descriptors", fail_listing)
        patch.setattr(listing, "BATCH_ROW_COUNT", 1)
        assert run_command("export", "--output", path).exit_code == 1
        assert (list(tmp_path.iterdir()), path.read_text()) == ([path], "previous")
        path.write_bytes(run_command("export", "--format", file_format).stdout_bytes)
    assert "is invalid" in run_command("sync", path).stderr
    assert len(export_rows(run_command)) == 20


@pytest.mark.parametrize(
    ("error_number", "expected_exit_code"), [(None, 0), (errno.EINVAL, 0), (errno.EIO, 1)]
)
def test_export_syncs_directory_after_rename(
    run_command, monkeypatch, tmp_path, error_number, expected_exit_code
):
    def record_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), tmp_path.stat()):
            synced_paths.extend(tmp_path.iterdir())
            if error_number:
                raise OSError(error_number, os.strerror(error_number))

    path, synced_paths = tmp_path / "catalog.jsonl", []
    monkeypatch.setattr(os, "fsync", record_sync)
    assert run_command("export", "--output", path).exit_code == expected_exit_code
    assert synced_paths == [path]


def test_exported_text_is_not_formula(run_command, server):
    server.register_descriptor([-0.1, 0, 0], "=1+1", title="@SUM(A1)")
    (row,) = csv.DictReader(run_command("export", "--format", "csv").stdout.splitlines())
    assert (row["source"], row["title"], row["v0"]) == ("'=1+1", "'@SUM(A1)", "-0.1")


def test_export_of_several_publishers_is_not_republished(run_command, server, authority):
    server.register_descriptor([1, 0, 0], "a")
    server.register_descriptor([2, 0, 0], "b", authority.issue_token("bob"))
    content = run_command("export", "--format", "csv").stdout
    assert "several publishers" in run_command("import", content=content).stderr
    content = run_command("export", "--format", "csv", "--publisher", "alice").stdout
    assert run_command("import", content=content).exit_code == 0
    assert len(export_rows(run_command)) == 2
