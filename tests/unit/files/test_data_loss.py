"""`import`, `sync` and `register` lose no descriptor, id or field without an explicit request."""

import gzip
import json

import numpy as np
import pytest

from tests.support.fake_peer import create_record
from tests.support.files import HEADER, create_catalog, export_rows
from topicring.client.sync_client import Client
from topicring.curve.interval import KEY_SPACE
from topicring.files import importing
from topicring.model.errors import OutcomeUnknownError, UnavailableError

LICENSED = "source,v0,v1,v2,title,licence\na,1,0,0,A,CC0\nb,2,0,0,B,CC-BY\nc,3,0,0,C,\n"
FULL = {"a": {"title": "A", "licence": "CC0"}, "b": {"title": "B", "licence": "CC-BY"}}


def export_metadata(run_command):
    return {row["source"]: row["metadata"] for row in export_rows(run_command)}


def format_catalog(sources, vectors, title="Title"):
    rows = zip(sources, vectors.tolist(), strict=True)
    return HEADER + "".join(f"{source},{x},{y},{z},{title}\n" for source, (x, y, z) in rows)


@pytest.mark.parametrize(
    ("row_count", "withdrawn_count", "is_refused"),
    [(2_000, 100, False), (2_000, 101, True), (10_200, 102, False), (10_200, 103, True)],
)
def test_large_catalog_withdraws_at_most_one_percent(
    run_command, row_count, withdrawn_count, is_refused
):
    run_command("import", content=create_catalog(row_count))
    result = run_command("sync", "--dry-run", content=create_catalog(row_count - withdrawn_count))
    assert result.exit_code == is_refused
    assert (f"pass --max-delete {withdrawn_count}" in result.stderr) == is_refused
    assert f"withdrawn s{row_count - withdrawn_count}\n" in result.stdout
    assert f"and {withdrawn_count - 20} more" in result.stdout


def test_small_max_delete_does_not_permit_loss_of_topics(run_command):
    lines = [HEADER, *(f"s{index % 3},{index},0,0,\n" for index in range(300))]
    run_command("import", content="".join(lines))
    content = "".join(lines[:151])
    assert "--max-delete 150" in run_command("sync", "--max-delete", 0, content=content).stderr
    assert run_command("sync", "--max-delete", 150, content=content).exit_code == 0
    assert len(export_rows(run_command)) == 150


def test_dry_run_names_every_source(run_command):
    run_command("import", content=create_catalog(10))
    content = create_catalog(9).replace("Title", "New", 1).replace("s1,1", "s1,7") + "n,1,2,3,\n"
    report = json.loads(run_command("sync", "--dry-run", "--json", content=content).stdout)
    assert report["sources"] == {"added": ["n"], "changed": ["s0", "s1"], "withdrawn": ["s9"]}


@pytest.mark.parametrize("command", ["sync", "import", "import by queries", "large catalog"])
def test_field_is_removed_only_on_request(run_command, monkeypatch, command):
    if command == "import by queries":
        monkeypatch.setattr(importing._Comparison, "_are_queries_cheaper", lambda *_: True)
        command = "import"
    elif command == "large catalog":
        monkeypatch.setattr(importing._Comparison, "_are_queries_cheaper", lambda *_: False)
        monkeypatch.setattr(importing.BackgroundListing, "exceeds_row_count", lambda *_: True)
        command = "import"
    run_command("import", "--metadata-column", "licence", content=LICENSED)
    for options in ([], ["--remove-field", "title"]):
        result = run_command(command, *options, content=LICENSED + "d,4,0,0,D,\n")
        assert (result.exit_code, "'licence' from 2" in result.stderr) == (1, True)
    assert export_metadata(run_command) == FULL | {"c": {"title": "C"}}
    assert run_command(command, "--remove-field", "licence", content=LICENSED).exit_code == 0
    assert export_metadata(run_command) == {name: {"title": name.upper()} for name in "abc"}


def test_new_vectors_do_not_hide_removed_field(run_command):
    run_command("import", "--metadata-column", "licence", content=LICENSED)
    content = LICENSED.replace(",0,0,", ",5,5,")
    assert "'licence' from 2" in run_command("sync", content=content).stderr
    assert run_command("sync", "--metadata-column", "licence", content=content).exit_code == 0
    assert run_command("sync", "--remove-field", "*", content=LICENSED).exit_code == 0


@pytest.mark.parametrize("tie_count", [0, 5, 1_100])
def test_register_removes_field_only_on_request(run_command, server, authority, tie_count):
    with Client(server.url, authority.issue_token("bob")) as client:
        client.register_many([[1, 2, 3]] * tie_count, [f"s{index}" for index in range(tie_count)])
        # With 1,100 ties, some of these ids are beyond the largest k.
        sources = [f"s{index}" for index in range(30 if tie_count else 1)]
        ids = {server.register_descriptor([1, 2, 3], name, year=1): name for name in sources}
        arguments = ("register", "--source", ids[max(ids)], "--vector", "1,2,3", "--title", "Ice")
        assert "--remove-field 'year'" in run_command(*arguments).stderr
        assert client.get(max(ids)).metadata == {"year": 1}
        assert run_command(*arguments, "--metadata", '{"year": 2}').exit_code == 0
        assert run_command(*arguments, "--remove-field", "year").exit_code == 0
        assert client.get(max(ids)).metadata == {"title": "Ice"}
    assert run_command("register", "--source", "new", "--vector", "1,2,3").exit_code == 0


def test_register_does_not_take_partial_answer_for_absence(run_command, server):
    server.coordinator.missing = [KEY_SPACE]
    arguments = ("register", "--source", "s", "--vector", "1,2,3")
    assert (run_command(*arguments).exit_code, server.coordinator.rows) == (1, {})
    assert run_command(*arguments, "--remove-field", "*").exit_code == 0


def test_sync_ignores_spelling_of_equal_metadata(run_command, server):
    server.register_descriptor([1, 0, 0], "a", year=2015.0, title="A")
    content = "source,v0,v1,v2,title,year\na,1,0,0,A,2015\n"
    assert "0 registered" in run_command("sync", "--number-column", "year", content=content).stdout


@pytest.mark.parametrize("source_count", [1, 300])
def test_sync_keeps_ids_despite_embedding_noise(run_command, source_count):
    rng = np.random.default_rng(0)
    sources = [f"s{index % source_count}" for index in range(300)]
    vectors = rng.normal(size=(300, 3))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    run_command("import", content=format_catalog(sources, vectors))
    before = export_rows(run_command)

    def run_sync(*options, title="Title"):
        content = format_catalog(sources, vectors, title)
        report = json.loads(run_command("sync", "--json", *options, content=content).stdout)
        return report["registered"], report["deleted"]

    vectors += rng.choice([-2e-7, 2e-7], vectors.shape)
    assert run_sync() == (0, 0)
    assert run_sync(title="New") == (300, 0)
    assert export_rows(run_command) == [row | {"metadata": {"title": "New"}} for row in before]
    vectors[0, 0] += 1e-4
    assert run_sync(title="New") == (1, 1)
    assert run_sync("--exact-vectors") == (300, 299)


def test_similar_rows_do_not_share_one_descriptor(run_command):
    run_command("import", content=f"{HEADER}a,1,0,0,\nb,1e-9,0,0,\n")
    content = f"{HEADER}a,1.0000002,0,0,\na,1.0000004,0,0,\nb,2e-9,0,0,\n"
    assert "2 registered, 1 deleted" in run_command("sync", content=content).stdout
    assert "0 registered, 0 deleted" in run_command("sync", content=content).stdout


@pytest.mark.parametrize("name", ["a.csv", "a.tsv", "a.jsonl", "a.parquet", "a.jsonl.gz"])
@pytest.mark.parametrize("publishers", [["bob"], ["bob", "007", "root"]])
def test_administrator_restores_export(
    run_command, server, authority, administrator, tmp_path, name, publishers
):
    for publisher in publishers:
        token = authority.issue_token(publisher)
        for source in ("s", "NA"):
            server.register_descriptor([1, 2, 3], source, token, title="NULL", owner=publisher)
    before, path = export_rows(run_command), tmp_path / name
    run_command("export", "--output", path)
    if path.suffix == ".gz":
        assert len(gzip.decompress(path.read_bytes()).splitlines()) == len(before)
    server.coordinator.rows.clear()

    assert "pass it to `restore`" in run_command("sync", path, *administrator).stderr
    assert export_rows(run_command) == []
    for _ in range(2):
        assert json.loads(run_command("import", path, "--json", *administrator).stdout) == {
            "imported": len(before),
            "restored_publishers": len(publishers),
            "ignored_columns": [],
            "title_rows": 0,
        }
        assert export_rows(run_command) == before


def test_restore_checks_fields_of_every_publisher(
    run_command, server, authority, administrator, monkeypatch
):
    monkeypatch.setattr(importing, "_MAX_QUERY_COUNT", 0)
    monkeypatch.setattr("topicring.files.reader._VALIDATION_ROW_COUNT", 1)
    tokens = [authority.issue_token(name) for name in ("bob", "carol")]
    for token in tokens:
        server.register_descriptor([1, 2, 3], token=token)
    content = run_command("export", "--format", "csv").stdout
    for token in tokens:
        server.register_descriptor([1, 2, 3], token=token, year=1)
    assert "'year' from 2" in run_command("import", *administrator, content=content).stderr


def test_import_reports_what_differs_from_the_export(run_command, server, authority, administrator):
    server.register_descriptor([1, 2, 3], "s", authority.issue_token("bob"))
    content = run_command("export", "--format", "csv").stdout
    result = run_command("import", *administrator, content=content + ",,t,,,1,2,3,\n")
    assert "row 3 has no descriptor id" in result.stderr
    result = run_command("import", *administrator, content=content.replace(",2,3,", ",2,4,"))
    assert "Ids that differ from the file's: 1." in result.stdout
    assert "an export of bob" in run_command("import", content=content).stdout


def test_catalog_publisher_column_is_not_an_identity(run_command, administrator):
    run_command("import", *administrator, content="id,publisher,source,vector\n7,NOAA,s,1 2 3\n")
    assert [row["publisher"] for row in export_rows(run_command)] == ["root"]


@pytest.mark.parametrize(("voter_count", "expected_write_count"), [(5, 2), (4, 11)])
def test_import_skips_unchanged_rows_only_if_they_are_on_three_disks(
    run_command, server, voter_count, expected_write_count
):
    server.peer.set_records([create_record(0, KEY_SPACE, voter_count)])
    run_command("import", content=create_catalog(10))
    server.coordinator.row_errors = [None] * 11
    result = run_command("import", content=create_catalog(11).replace("Title", "New", 1))
    assert "Rows imported: 11." in result.stdout
    assert 11 - len(server.coordinator.row_errors) == expected_write_count
    metadata = export_metadata(run_command)
    assert (len(metadata), metadata["s0"]) == (11, {"title": "New"})


@pytest.mark.parametrize("can_cancel", [True, False])
def test_sync_cancels_unknown_writes_before_it_exits(run_command, server, monkeypatch, can_cancel):
    async def time_out(batch, request_id, *arguments):
        unknown_request_ids.add(request_id)
        return [OutcomeUnknownError("timeout")] * len(batch)

    async def cancel_writes(keys, request_id, *_):
        if not can_cancel:
            raise UnavailableError("no leader")
        cancelled_request_ids.add(request_id)
        return [None] * len(keys)

    unknown_request_ids, cancelled_request_ids = set(), set()
    monkeypatch.setattr(server.coordinator, "register", time_out)
    monkeypatch.setattr(server.coordinator, "cancel_request", cancel_writes)
    result = run_command("sync", "--timeout", 0.5, content=create_catalog(2))
    assert (result.exit_code, len(unknown_request_ids)) == (1, 1)
    assert (cancelled_request_ids == unknown_request_ids) == can_cancel
    assert ("could not be cancelled" in result.stderr) != can_cancel


def test_sync_deletes_nothing_for_a_file_that_is_cut_in_an_ignored_column(run_command, server):
    rows = [f"s{index},{index},0,0.5,desk-{index}@example.org\n" for index in range(20)]
    content = "source,v0,v1,v2,contact\n" + "".join(rows)
    assert run_command("sync", content=content).exit_code == 0
    assert run_command("sync", content=content[:-1]).exit_code == 0
    result = run_command("sync", content=content[: -len(rows[-1]) - 5])
    assert result.exit_code == 1 and "may be truncated" in result.stderr
    assert len(server.coordinator.rows) == len(rows)
