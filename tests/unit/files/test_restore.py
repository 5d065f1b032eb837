"""`restore` and `sync` delete only the descriptors that an export proves absent."""

import json

import msgspec
import pandas as pd
import pyarrow.parquet as pq
import pytest

from tests.support.fake_peer import create_intervals, create_record
from tests.support.files import HEADER, create_catalog, decode_record, export_rows
from topicring.files.export_record import RECORD_NAME

NAMES = ["a.csv", "a.tsv", "a.jsonl", "a.parquet"]
ANY_DELETION = "--max-delete", 1000
LOW_VECTOR, HIGH_VECTOR = [-0.9, -0.9, -0.9], [0.9, -0.9, -0.9]  # In the two halves of the ids.


@pytest.fixture
def register(server, authority):
    def register(publisher, source, vector=(1, 2, 3), **metadata):
        token = authority.issue_token(publisher)
        return server.register_descriptor(list(vector), source, token, **metadata)

    return register


@pytest.fixture
def export_file(run_command, tmp_path):
    def export_file(*options, name="a.jsonl", **record_changes):
        path = tmp_path / name
        assert run_command("export", "--output", path, *options).exit_code in (0, 3)
        if record_changes:
            record = decode_record(path.read_text())
            old, new = map(msgspec.json.encode, (record, record | record_changes))
            path.write_bytes(path.read_bytes().replace(old, new))
        return path

    return export_file


def list_sources(run_command):
    return sorted(f"{row['publisher']}/{row['source']}" for row in export_rows(run_command))


@pytest.mark.parametrize("name", NAMES)
def test_restore_undoes_a_bad_sync(run_command, register, export_file, administrator, name):
    run_command("import", content=create_catalog(20))
    register("bob", "b")
    expected, path = export_rows(run_command), export_file(name=name)
    content = create_catalog(10).replace("0.125", "0.12500001").replace("s3,3,0,", "s3,3,5,")
    run_command("sync", "--exact-vectors", *ANY_DELETION, content=content + "junk,1,1,1,\n")
    register("bob", "b", note="junk")
    register("carol", "c")
    damaged = export_rows(run_command)

    arguments = "restore", path, *administrator
    assert "withdraws 2 of 13 sources, more than 10%" in run_command(*arguments).stderr
    assert "--remove-field 'note'" in run_command(*arguments, *ANY_DELETION).stderr
    arguments += *ANY_DELETION, "--remove-field", "note"
    summary = json.loads(run_command(*arguments, "--dry-run", "--json").stdout)
    assert summary["sources"]["withdrawn"] == ["c", "junk"]
    assert export_rows(run_command) == damaged
    assert run_command(*arguments).exit_code == 0
    assert export_rows(run_command) == expected
    assert "0 registered, 0 deleted" in run_command(*arguments).stdout


def test_publishers_with_the_same_source_are_restored_separately(
    run_command, server, register, export_file, administrator
):
    names = "alice", "bob"
    for name in names:
        register(name, "shared")
    expected, path = export_rows(run_command), export_file()
    server.coordinator.rows.clear()
    for name in names:
        register(name, "shared", [3, 2, 1])
    summary = json.loads(run_command("restore", path, "--json", *administrator).stdout)
    assert summary["publishers"] == {name: {"registered": 1, "deleted": 1} for name in names}
    assert export_rows(run_command) == expected


def test_restore_of_one_publisher_changes_no_other(
    run_command, register, export_file, administrator
):
    register("alice", "a")
    register("bob", "b")
    path = export_file()
    for name in ("alice", "bob", "carol"):
        register(name, "later")
    run_command("restore", path, "--publisher", "carol", *ANY_DELETION, *administrator)
    assert list_sources(run_command) == ["alice/a", "alice/later", "bob/b", "bob/later"]
    assert "--publisher alice" in run_command("restore", path, *ANY_DELETION).stderr
    assert "administrator" in run_command("restore", path, "--publisher", "bob").stderr
    assert "neither" in run_command("restore", path, "--publisher", "bbo", *administrator).stderr
    run_command("restore", path, "--publisher", "alice", *ANY_DELETION)
    assert list_sources(run_command) == ["alice/a", "bob/b", "bob/later"]


@pytest.mark.parametrize("name", NAMES)
def test_export_without_rows_empties_its_publisher(run_command, register, export_file, name):
    path = export_file("--publisher", "alice", name=name)
    register("alice", "a")
    register("bob", "b")
    assert "imported: 0" in run_command("import", path).stdout
    assert "--max-delete 1" in run_command("restore", path).stderr
    content = path.read_bytes()
    for length in range(0, len(content) - 1, 7 if name == "a.parquet" else 1):
        path.write_bytes(content[:length])
        run_command("restore", path, *ANY_DELETION)
    assert list_sources(run_command) == ["alice/a", "bob/b"]
    path.write_bytes(content)
    assert run_command("restore", path, *ANY_DELETION).exit_code == 0
    assert list_sources(run_command) == ["bob/b"]


def test_export_of_one_publisher_covers_no_other(run_command, register, export_file, administrator):
    register("bob", "b")
    path = export_file("--publisher", "bob")
    for name in ("alice", "bob"):
        register(name, "later")
    result = run_command("restore", path, "--publisher", "alice", *administrator)
    assert "an export of 'bob' only" in result.stderr
    run_command("restore", path, *ANY_DELETION, *administrator)
    assert list_sources(run_command) == ["alice/later", "bob/b"]


@pytest.mark.parametrize("command", ["restore", "sync"])
@pytest.mark.parametrize("name", NAMES)
def test_export_of_one_source_covers_no_other(run_command, register, export_file, command, name):
    register("alice", "other")
    register("alice", "a")
    expected, path = export_rows(run_command), export_file("--source", "a", name=name)
    register("alice", "a", [3, 2, 1])
    result = run_command(command, path, "--json")
    summary = json.loads(result.stdout)
    assert (summary["deleted"], summary["uncovered"], result.exit_code) == (1, 1, 0)
    assert export_rows(run_command) == expected


@pytest.mark.parametrize("command", ["restore", "sync"])
@pytest.mark.parametrize(("names", "deleted_count"), [(["alice"], 0), (["*"], 0), (["bob"], 1)])
def test_unproven_publisher_loses_nothing(
    run_command, register, export_file, command, names, deleted_count
):
    register("alice", "a")
    path = export_file(unproven_publishers=names)
    register("alice", "later")
    summary = json.loads(run_command(command, path, *ANY_DELETION, "--json").stdout)
    assert (summary["deleted"], summary["unproven_publishers"]) == (deleted_count, names)
    assert len(export_rows(run_command)) == 2 - deleted_count


@pytest.mark.parametrize("command", ["restore", "sync"])
def test_partial_export_covers_no_source_of_a_missing_range(
    run_command, server, register, export_file, command
):
    intervals = create_intervals(2)
    server.peer.set_records([create_record(*item) for item in enumerate(intervals)])
    for source in ("missing", "split"):
        assert bytes.fromhex(register("alice", source, HIGH_VECTOR)) in intervals[1]
    assert bytes.fromhex(register("alice", "saved", LOW_VECTOR)) in intervals[0]
    server.coordinator.unreachable = intervals[1:]
    path = export_file("--allow-partial")
    server.coordinator.unreachable = []
    register("alice", "split", LOW_VECTOR)
    for index in range(20):  # So that one withdrawal is below the usual limit.
        register("alice", f"missing{index}", HIGH_VECTOR)
    register("alice", "moved", LOW_VECTOR)  # It may have been in the missing range.
    expected = export_rows(run_command)
    for options in ((), ANY_DELETION):
        assert "lacks a range" in run_command(command, path, *options).output
        assert export_rows(run_command) == expected


@pytest.mark.parametrize(("later_count", "deleted_count"), [(1, 1), (2, 0)])
def test_partial_export_replaces_vectors_unless_the_source_would_shrink(
    run_command, register, export_file, later_count, deleted_count
):
    saved_id = register("alice", "a", LOW_VECTOR)
    path = export_file(missing_ranges=[{"start": "f" * 96, "end": None}])
    assert run_command("delete", saved_id).exit_code == 0
    for index in range(later_count):
        register("alice", "a", [1, 2, index])
    summary = json.loads(run_command("restore", path, *ANY_DELETION, "--json").stdout)
    assert (summary["registered"], summary["deleted"]) == (1, deleted_count)


@pytest.mark.parametrize("options", [[], ["--dry-run"], ["--json"]])
@pytest.mark.parametrize(
    "record_changes",
    [
        {"unproven_publishers": ["alice"]},
        {"exchange_id": "other"},
        {"missing_ranges": [{"start": "8" + "0" * 95, "end": None}]},
    ],
)
def test_restore_that_keeps_descriptors_for_lack_of_proof_exits_with_3(
    run_command, register, export_file, record_changes, options
):
    register("alice", "a", LOW_VECTOR)
    path = export_file(**record_changes)
    result = run_command("restore", path, *options)
    assert result.exit_code == (0 if "exchange_id" in record_changes else 3)
    assert "Descriptors kept" not in result.stderr
    register("alice", "later", HIGH_VECTOR)
    result = run_command("restore", path, *ANY_DELETION, *options)
    assert result.exit_code == 3
    assert "PARTIAL RESTORE" in result.stderr and "absent: 1." in result.stderr
    assert list_sources(run_command) == ["alice/a", "alice/later"]


def test_missing_ranges_of_another_exchange_cover_nothing(run_command, register, export_file):
    register("alice", "a", LOW_VECTOR)
    path = export_file(exchange_id="other", missing_ranges=[{"start": "f" * 96, "end": None}])
    register("alice", "later", LOW_VECTOR)
    assert "0 deleted" in run_command("sync", path, *ANY_DELETION).stdout


def test_export_of_another_exchange_is_a_catalog_only_for_sync(run_command, register, export_file):
    register("alice", "a")
    path = export_file(exchange_id="other")
    register("alice", "later")
    assert "another exchange: 1" in run_command("restore", path, *ANY_DELETION).stdout
    assert "1 deleted" in run_command("sync", path, *ANY_DELETION).stdout


def test_edited_export_is_a_catalog_only_for_sync(run_command, export_file):
    run_command("import", content=create_catalog(4))
    path = export_file()
    lines = path.read_text().splitlines(True)
    path.write_text("".join(lines[:1] + lines[2:]))
    assert "edited" in run_command("restore", path, *ANY_DELETION).stdout
    assert len(export_rows(run_command)) == 4
    assert "1 deleted" in run_command("sync", path, *ANY_DELETION).stdout


def test_export_without_a_record_is_restored_without_deletions(run_command, server, export_file):
    run_command("import", content=create_catalog(4))
    path = export_file(name="a.parquet")
    pq.write_table(pq.read_table(path).replace_schema_metadata(None), path)
    server.coordinator.rows.popitem()
    run_command("import", content=f"{HEADER}later,1,1,1,\n")
    output = run_command("restore", path, *ANY_DELETION).stdout
    assert "1 registered, 0 deleted" in output and "does not record what it covers" in output
    assert len(export_rows(run_command)) == 5


def test_repeated_row_does_not_replace_a_lost_one(run_command, export_file):
    run_command("import", content=create_catalog(3))
    path = export_file(name="a.parquet")
    pq.write_table(pq.read_table(path).take([0, 1, 1]), path)
    assert "edited" in run_command("restore", path, *ANY_DELETION).stdout
    assert len(export_rows(run_command)) == 3


@pytest.mark.parametrize(("old", "new"), [("0.12345679", "0.1234568"), ('"007"', '"7"')])
def test_row_that_a_spreadsheet_changed_is_not_restored(
    run_command, register, export_file, old, new
):
    register("alice", "007", [0.123456789, 0, 0])
    expected, path = export_rows(run_command), export_file(name="a.csv")
    path.write_text(path.read_text().replace('"publisher"', "publisher", 1).replace(old, new))
    result = run_command("restore", path, "--dialect", "export", *ANY_DELETION)
    assert "row 2: the publisher, source or vector is not that of the id" in result.stderr
    assert export_rows(run_command) == expected


def test_export_of_one_source_without_its_record_withdraws_no_other(
    run_command, register, export_file
):
    register("alice", "a")
    register("alice", "b")
    path = export_file("--source", "a", name="a.parquet")
    pd.read_parquet(path).to_parquet(path)
    assert run_command("sync", path, *ANY_DELETION).exit_code == 0
    assert list_sources(run_command) == ["alice/a", "alice/b"]


@pytest.mark.parametrize("name", NAMES)
def test_partial_export_without_its_record_deletes_nothing(
    run_command, server, register, export_file, name
):
    intervals = create_intervals(2)
    server.peer.set_records([create_record(*item) for item in enumerate(intervals)])
    register("alice", "missing", HIGH_VECTOR)
    for index in range(3):
        register("alice", f"saved{index}", LOW_VECTOR)
    server.coordinator.unreachable = intervals[1:]
    path = export_file("--allow-partial", name=name)
    server.coordinator.unreachable = []
    if name == "a.parquet":
        pd.read_parquet(path).iloc[1:].to_parquet(path)
    else:
        lines = path.read_text().splitlines(True)
        path.write_text("".join(line for line in lines if "exchange_id" not in line))
    summary = json.loads(run_command("sync", path, *ANY_DELETION, "--json").stdout)
    assert (summary["deleted"], summary["uncovered"]) == (0, 2)
    assert summary["ignored_columns"] == ["id", "publisher"]
    assert "2 deleted" in run_command("sync", path, *ANY_DELETION, "--ignore-export-record").stdout


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("row_count", [0, 1, 2])
def test_small_partial_export_needs_no_option(
    run_command, server, register, export_file, name, row_count
):
    intervals = create_intervals(2)
    server.peer.set_records([create_record(*item) for item in enumerate(intervals)])
    for index in range(row_count):
        register("alice", f"saved{index}", LOW_VECTOR)
    server.coordinator.unreachable = intervals[1:]
    path = export_file("--allow-partial", name=name)
    server.coordinator.unreachable = []
    server.coordinator.rows.clear()
    summary = json.loads(run_command("restore", path, "--json").stdout)
    assert (summary["registered"], summary["ignored_columns"]) == (row_count, [])


def test_catalog_is_not_restored(run_command):
    assert "not an export" in run_command("restore", content=create_catalog(1)).stderr


@pytest.mark.parametrize("command", ["import", "sync", "restore"])
@pytest.mark.parametrize("name", NAMES)
def test_export_of_another_topic_space_is_refused(
    run_command, server, register, export_file, command, name
):
    register("alice", "a")
    manifest = server.peer.manifest
    server.peer.manifest = msgspec.structs.replace(manifest, topic_space="older-model")
    path, server.peer.manifest = export_file(name=name), manifest
    server.coordinator.rows.clear()
    result = run_command(command, path, "--topic-space", manifest.topic_space)
    assert (result.exit_code, "topic space 'older-model'" in result.stderr) == (1, True)
    assert export_rows(run_command) == []
    dialect = ("--dialect", "export") if name == "a.jsonl" else ()
    assert run_command(command, path, "--ignore-export-record", *dialect).exit_code == 0
    assert len(export_rows(run_command)) == 1


@pytest.mark.parametrize("command", ["import", "sync", "restore"])
def test_recorded_topic_space_is_a_declaration(
    run_command, server, register, export_file, monkeypatch, command
):
    register("alice", "a")
    path = export_file()
    server.coordinator.rows.clear()
    server.peer.manifest = msgspec.structs.replace(server.peer.manifest, requires_topic_space=True)
    assert "declares none" in run_command(command, path, "--ignore-export-record").stderr
    assert run_command(command, path).exit_code == 0
    assert len(export_rows(run_command)) == 1


@pytest.mark.parametrize("command", ["import", "sync"])
@pytest.mark.parametrize("edit", ["replace", "append"])
def test_recorded_topic_space_does_not_declare_other_vectors(
    run_command, server, register, export_file, command, edit
):
    register("alice", "a")
    expected, path = export_rows(run_command), export_file()
    manifest = msgspec.structs.replace(server.peer.manifest, requires_topic_space=True)
    server.peer.manifest, text = manifest, path.read_text()
    if edit == "replace":
        path.write_text(text.replace("[1.0,2.0,3.0]", "[3.0,2.0,1.0]"))
    else:
        path.write_text(text + '{"source": "b", "vector": [3, 2, 1]}\n')
    assert "declares none" in run_command(command, path).stderr
    assert export_rows(run_command) == expected
    assert run_command(command, path, "--topic-space", manifest.topic_space).exit_code == 0


@pytest.mark.parametrize(
    "change",
    [{"later_field": 1}, {"row_count": "1"}, {"missing_ranges": [{"start": "0", "end": None}]}],
)
def test_damaged_record_is_refused(run_command, export_file, change):
    run_command("import", content=create_catalog(2))
    assert f"{RECORD_NAME} is damaged" in run_command("restore", export_file(**change)).stderr


def test_record_names_the_origin_and_the_selection(run_command, register, export_file):
    register("alice", "a")
    assert decode_record(export_file("--publisher", "alice", "--source", "a").read_text()) == {
        "exchange_id": "test",
        "topic_space": "default",
        "time": "2030-01-01T00:00:00Z",
        "publisher": "alice",
        "source": "a",
        "row_count": 1,
        "missing_ranges": [],
        "unproven_publishers": [],
    }


def test_declared_topic_space_does_not_prevent_an_export(export_file):
    path = export_file("--topic-space", "next-model")
    assert decode_record(path.read_text())["topic_space"] == "default"


def test_partial_restore_keeps_a_source_that_has_left_the_missing_range(
    run_command, server, register, export_file
):
    intervals = create_intervals(2)
    server.peer.set_records([create_record(*item) for item in enumerate(intervals)])
    register("alice", "saved", LOW_VECTOR)
    old_id = register("alice", "moved", HIGH_VECTOR)
    server.coordinator.unreachable = intervals[1:]
    path = export_file("--allow-partial")
    server.coordinator.unreachable = []
    register("alice", "moved", LOW_VECTOR)
    assert run_command("delete", old_id).exit_code == 0
    run_command("restore", path, *ANY_DELETION)
    assert "alice/moved" in list_sources(run_command)


@pytest.mark.parametrize(
    ("record_changes", "options", "exit_code"),
    [
        ({"missing_ranges": [{"start": "8" + "0" * 95, "end": None}]}, (), 3),
        ({"unproven_publishers": ["bob"]}, (), 3),
        ({"unproven_publishers": ["*"]}, ("--publisher", "alice"), 3),
        ({"unproven_publishers": ["bob"]}, ("--publisher", "alice"), 0),
    ],
)
def test_restore_of_a_partial_export_into_an_empty_index_exits_with_3(
    run_command, server, register, export_file, administrator, record_changes, options, exit_code
):
    register("alice", "a", LOW_VECTOR)
    path = export_file(**record_changes)
    server.coordinator.rows.clear()
    result = run_command("restore", path, *administrator, *options)
    assert (result.exit_code, "may lack" in result.stderr) == (exit_code, exit_code == 3)
    assert list_sources(run_command) == ["alice/a"]
