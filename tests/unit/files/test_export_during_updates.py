"""An export has a whole version of each source that is updated meanwhile, or reports the doubt."""

import errno
import itertools
import json
import tempfile
from string import ascii_lowercase

import pytest

from tests.support.fake_peer import create_intervals, create_record
from tests.support.files import create_catalog, decode_record, decode_rows, export_rows
from topicring.client.sync_client import Client
from topicring.coordinator.deletions import DeletionCheck
from topicring.files import listed_rows
from topicring.files.listing import MAX_LISTING_COUNT
from topicring.model.api import describe_interval

EVERY_LISTING = range(1, MAX_LISTING_COUNT + 1)


@pytest.fixture
def client(server, run_command):
    run_command("import", content=create_catalog(4))
    with Client(server.url, server.token) as client:
        yield client


def intercept_listings(monkeypatch, list_rows):
    """Pass each listing's number and rows through `list_rows`. Return the publisher filters."""

    def list_with_writes(client, **filters):
        publishers.append(filters["publisher"])
        return iter(list_rows(len(publishers), lambda: list(list_descriptors(client, **filters))))

    list_descriptors, publishers = Client.list_descriptors, []
    monkeypatch.setattr(Client, "list_descriptors", list_with_writes)
    return publishers


def hide_source(client, monkeypatch, listing_numbers, stable_topic_count=0):
    """In each given listing, a topic moves from the last position to one behind the cursor."""

    def move_topic(vector):
        nonlocal moved_id
        old_id, moved_id = moved_id, client.register(vector, "moved")
        client.delete(old_id)

    def list_rows(number, read_rows):
        client.register([0, 0, 0], f"new{number}")  # It masks the hidden source in any count.
        if number not in listing_numbers:
            return read_rows()
        rows = [row for row in read_rows() if row.id <= middle.id]
        move_topic(first.vector)
        rows += [row for row in read_rows() if row.id > middle.id]
        move_topic(last.vector)
        return rows

    first, middle, _, last = client.list_descriptors()
    moved_id = client.register(last.vector, "moved")
    for index in range(stable_topic_count):
        client.register([9, 9, index], "moved")
    return intercept_listings(monkeypatch, list_rows)


@pytest.mark.parametrize("stable_topic_count", [0, 2])
@pytest.mark.parametrize("hidden_count", [0, 1, 4, MAX_LISTING_COUNT - 1])
def test_listing_is_repeated_until_it_has_no_deletion(
    client, run_command, monkeypatch, hidden_count, stable_topic_count
):
    filters = hide_source(client, monkeypatch, range(hidden_count + 1), stable_topic_count)
    result = run_command("export")
    rows, record = decode_rows(result.stdout), decode_record(result.stdout)
    assert (result.exit_code, record["unproven_publishers"]) == (0, [])
    assert [row["source"] for row in rows].count("moved") == 1 + stable_topic_count
    assert [row["id"] for row in rows] == sorted({row["id"] for row in rows})
    assert record["row_count"] == len(rows)
    assert filters == [None] + ["alice"] * hidden_count


@pytest.mark.parametrize("options", [(), ("--publisher", "alice"), ("--source", "moved")])
def test_source_that_always_moves_beside_registrations_is_reported(
    client, run_command, monkeypatch, tmp_path, options
):
    hide_source(client, monkeypatch, EVERY_LISTING)
    path = tmp_path / "backup.jsonl"
    result = run_command("export", "--output", path, "--json", *options)
    assert (result.exit_code, "every listing: alice." in result.stderr) == (3, True)
    summary = json.loads(result.stdout)
    assert summary["unproven_publishers"] == summary["changing_publishers"] == ["alice"]
    assert decode_record(path.read_text())["unproven_publishers"] == ["alice"]
    assert '"source":"moved","publisher"' not in path.read_text()


def test_proven_listing_replaces_the_earlier_ones(client, run_command, monkeypatch):
    def list_rows(number, read_rows):
        rows = read_rows()
        if number == 1:
            client.delete(rows[0].id)
        return rows

    intercept_listings(monkeypatch, list_rows)
    assert len(export_rows(run_command)) == 3


def test_unproven_publisher_has_the_union_with_the_last_metadata(client, run_command, monkeypatch):
    def list_rows(number, read_rows):
        client.register([7, 7, 7], "edited", {"number": number})
        descriptor_id = client.register([8, 8, 8], f"brief{number}")
        rows = read_rows()
        client.delete(descriptor_id)
        return rows

    intercept_listings(monkeypatch, list_rows)
    metadata = {row["source"]: row["metadata"] for row in export_rows(run_command)}
    assert len(metadata) == 4 + 1 + MAX_LISTING_COUNT
    assert metadata["edited"] == {"number": MAX_LISTING_COUNT}


@pytest.mark.parametrize(("names", "full_listing_count"), [("ab", 1), (ascii_lowercase, 12)])
def test_only_deleting_publishers_are_listed_again(
    client, server, authority, run_command, monkeypatch, names, full_listing_count
):
    def list_rows(number, read_rows):
        server.coordinator.deleting_publishers += names
        return read_rows()

    for name in names:
        server.register_descriptor([1, 2, 3], token=authority.issue_token(name))
    filters = intercept_listings(monkeypatch, list_rows)
    output = run_command("export").stdout
    assert len(decode_rows(output)) == 4 + len(names)
    assert decode_record(output)["unproven_publishers"] == list(names)
    assert (filters.count(None), filters.count("alice")) == (full_listing_count, 0)


@pytest.mark.parametrize("name", ["backup.jsonl", "backup.csv.gz"])
def test_unproven_export_is_saved_beside_an_earlier_one(
    client, run_command, monkeypatch, tmp_path, name
):
    (directory := tmp_path / "backups").mkdir()
    path, sibling_path = directory / name, directory / f"incomplete-{name}"
    assert run_command("export", "--output", path).exit_code == 0
    content = path.read_bytes()
    hide_source(client, monkeypatch, EVERY_LISTING)
    result = run_command("export", "--output", path, "--json")
    assert (result.exit_code, json.loads(result.stdout)["output"]) == (3, str(sibling_path))
    assert set(directory.iterdir()) == {path, sibling_path}
    assert path.read_bytes() == content != sibling_path.read_bytes()


def test_export_without_evidence_is_made_and_proves_no_publisher(
    client, server, run_command, monkeypatch
):
    async def check_deletions(*arguments):
        return DeletionCheck({}, None)

    server.coordinator.check_deletions = check_deletions
    filters = intercept_listings(monkeypatch, lambda _, read_rows: read_rows())
    result = run_command("export", "--allow-partial")
    assert (result.exit_code, len(filters)) == (3, MAX_LISTING_COUNT) and "merged" in result.stderr
    assert decode_record(result.stdout)["unproven_publishers"] == ["*"]
    assert len(decode_rows(result.stdout)) == 4


@pytest.mark.parametrize("failed_listing_number", [0, 1, 5])
def test_partial_export_has_the_reachable_ranges(
    client, server, run_command, monkeypatch, tmp_path, failed_listing_number
):
    """The range fails before the export, in its first listing, or in a repetition."""

    def list_rows(number, read_rows):
        if number == 1:
            server.coordinator.deleting_publishers.append("alice")
        if number == failed_listing_number:
            server.coordinator.unreachable = [intervals[2]]
        return read_rows()

    for vector in itertools.product((-0.9, 0.1, 0.9), repeat=3):
        client.register(vector, "spread")
    rows, intervals = export_rows(run_command), create_intervals(4)
    server.peer.set_records([create_record(*item) for item in enumerate(intervals)])
    reachable_rows = [row for row in rows if bytes.fromhex(row["id"]) not in intervals[2]]
    assert 0 < len(reachable_rows) < len(rows)
    server.coordinator.unreachable = [] if failed_listing_number else [intervals[2]]
    intercept_listings(monkeypatch, list_rows)
    result = run_command("export", "--allow-partial", "--timeout", 0.5)
    assert (result.exit_code, "unreachable: [8, c)" in result.stderr) == (3, True)
    assert decode_rows(result.stdout) == (rows if failed_listing_number > 4 else reachable_rows)
    missing, record = describe_interval(intervals[2]), decode_record(result.stdout)
    assert record["missing_ranges"] == [{"start": missing.start, "end": missing.end}]
    assert record["unproven_publishers"] == []
    assert run_command("export", "--output", tmp_path / "a.csv", "--timeout", 0.5).exit_code == 1


def test_full_temporary_directory_fails_export(client, run_command, monkeypatch):
    def refuse_file(**options):
        raise OSError(errno.ENOSPC, "No space left on device")

    expected = run_command("export").stdout
    monkeypatch.setattr(listed_rows, "_MAX_BUFFERED_BYTES", 1)
    assert run_command("export").stdout == expected
    monkeypatch.setattr(tempfile, "TemporaryFile", refuse_file)
    result = run_command("export")
    assert (result.exit_code, result.stdout) == (1, "\nEXPORT FAILED\n")
    assert "TMPDIR" in result.stderr
