"""No failed, killed or truncated export passes as a whole one."""

import contextlib
import csv
import gzip
import io
import itertools
import json
import os
import signal
import threading

import pyarrow.csv as arrow_csv
import pyarrow.json as arrow_json
import pytest

from tests.support.files import create_catalog, export_rows
from topicring.cli import export
from topicring.client.sync_client import Client
from topicring.files import listed_rows
from topicring.files.export_record import RECORD_NAME
from topicring.files.exporting import OutputFile, export_descriptors
from topicring.files.formats import InvalidFileError, ReadOptions
from topicring.files.importing import import_file
from topicring.files.publishers import PublisherResolver
from topicring.files.reader import DescriptorReader


@pytest.fixture
def client(server, run_command, monkeypatch):
    monkeypatch.setattr(listed_rows, "BATCH_ROW_COUNT", 2)
    run_command("import", content=create_catalog(4))
    with Client(server.url, server.token) as client:
        yield client


@pytest.mark.parametrize("name", ["a.csv", "a.tsv", "a.jsonl", "a.jsonl.gz", "a.csv.gz"])
def test_export_truncated_at_any_offset_is_refused(client, run_command, tmp_path, name):
    def import_content(content):
        options, publishers = ReadOptions(name.split(".")[1]), PublisherResolver("alice")
        import_file(client, DescriptorReader(io.BytesIO(content), exchange, options, publishers))

    exchange = client.get_exchange()
    run_command("export", "--output", tmp_path / name)
    content = (tmp_path / name).read_bytes()
    import_content(content)
    # A JSON object is complete without its line break.
    for length in range(len(content) - name.endswith("jsonl")):
        with pytest.raises(InvalidFileError):
            import_content(content[:length])


def test_export_of_release_0_4_truncated_at_line_break_is_refused(client, run_command):
    header, row, *_ = run_command("export", "--format", "csv").stdout.splitlines(True)
    descriptor_id, cells = row.split(",", 1)
    # Release 0.4.0 quotes nothing in the header, and the id in every row.
    content = header.replace('"', "") + f'"{descriptor_id}",{cells}'
    for command in (["import"], ["sync", "--max-delete", 4]):
        assert "--dialect export-0.4" in run_command(*command, content=content).stderr
    result = run_command("import", "--dialect", "export-0.4", content=content)
    assert "completeness was not verified" in result.stdout
    result = run_command("import", "--dialect", "export-0.4", "--json", content=content)
    assert json.loads(result.stdout)["completeness_verified"] is False


@pytest.mark.parametrize("content", [b"", b"\x1f"])
def test_truncated_gzip_signature_withdraws_nothing(client, run_command, tmp_path, content):
    path = tmp_path / "a.csv.gz"
    path.write_bytes(content)
    assert "truncated" in run_command("sync", path, "--max-delete", 4).stderr
    assert len(export_rows(run_command)) == 4


def test_intended_part_of_export_is_imported_on_request(client, run_command):
    content = "".join(run_command("export", "--format", "csv").stdout.splitlines(True)[:3])
    assert "--partial-export" in run_command("import", content=content).stderr
    assert "imported: 2" in run_command("import", "--partial-export", content=content).stdout


def test_dump_that_quotes_only_text_columns_is_whole(run_command):
    content = f'id,publisher,source,title,metadata,v0,v1,v2\n{"0" * 96},"alice","s","A",,1,2,3\n'
    assert "imported: 1" in run_command("import", "--dialect", "csv", content=content).stdout


def test_empty_part_of_export_is_imported_on_request(run_command):
    assert "--partial-export" in run_command("import", content="").stderr
    assert "imported: 0" in run_command("import", "--partial-export", content="").stdout


@pytest.mark.parametrize("cells", ['"Sea ice, Arctic",s', '"Ice,snow","a,b"', '"Ozone",s'])
def test_export_saved_with_quoted_title_after_id_is_whole(run_command, cells):
    content = f"id,title,source,v0,v1,v2\n{'0' * 96},{cells},1,2,3\n"
    assert "imported: 1" in run_command("import", content=content).stdout


def test_other_programs_read_only_the_descriptors(client, run_command):
    ids = [descriptor.id for descriptor in client.list_descriptors()]
    table = run_command("export", "--format", "csv").stdout_bytes
    lines = run_command("export").stdout_bytes
    assert [row["id"] for row in csv.DictReader(table.decode().splitlines())] == ids
    assert [json.loads(line)["id"] for line in lines.splitlines()] == ids
    assert arrow_json.read_json(io.BytesIO(lines))["id"].to_pylist() == ids
    names = arrow_csv.read_csv(io.BytesIO(table)).column_names
    assert names == [
        "id",
        "publisher",
        "source",
        "title",
        "metadata",
        "v0",
        "v1",
        "v2",
        RECORD_NAME,
    ]


class ShortStream(io.BytesIO):
    def write(self, data):
        return super().write(memoryview(data)[:7])

    def writelines(self, lines):
        for line in lines:
            self.write(line)


def test_short_writes_lose_no_compressed_bytes(client, run_command, monkeypatch, tmp_path):
    stream, path = ShortStream(), tmp_path / "backup.jsonl.gz"
    path.symlink_to("/dev/fd/3")
    file = OutputFile(stream)
    monkeypatch.setattr(export, "_open_descriptor", lambda path: contextlib.nullcontext(file))
    assert run_command("export", "--output", path).exit_code == 0
    assert gzip.decompress(stream.getvalue()) == run_command("export").stdout_bytes


@pytest.mark.parametrize("file_format", ["csv", "jsonl", "parquet"])
def test_short_writes_lose_nothing(client, file_format):
    expected, actual = io.BytesIO(), ShortStream()
    for stream in (expected, actual):
        export_descriptors(client, stream, file_format)
    assert actual.getvalue() == expected.getvalue()


def test_export_waits_for_non_blocking_pipe(client, run_command, monkeypatch):
    run_command("import", content=create_catalog(2_000))
    monkeypatch.setattr(listed_rows, "BATCH_ROW_COUNT", 2_000)
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    lines = []
    with os.fdopen(read_descriptor, "rb") as reader:
        thread = threading.Thread(target=lambda: lines.extend(reader))
        thread.start()
        with os.fdopen(write_descriptor, "wb", buffering=0) as stream:
            export_descriptors(client, stream, "jsonl")
        thread.join()
    assert len(lines) == 2_000


def test_interrupted_parquet_export_has_no_footer(client):
    class InterruptedStream(io.BytesIO):
        write_numbers = itertools.count()

        def write(self, data):
            if next(self.write_numbers) == 1:
                raise KeyboardInterrupt
            return super().write(data)

    stream = InterruptedStream()
    with pytest.raises(KeyboardInterrupt):
        export_descriptors(client, stream, "parquet")
    assert stream.getvalue().endswith(b"\nEXPORT FAILED\n")
    assert stream.getvalue().count(b"PAR1") == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT])
def test_signal_marks_export_as_failed(run_command, monkeypatch, number):
    def deliver_signal(client):
        signal.getsignal(number)(number, None)

    monkeypatch.setattr(Client, "get_exchange", deliver_signal)
    previous_handler = signal.signal(number, signal.SIG_DFL)
    try:
        result = run_command("export")
    finally:
        signal.signal(number, previous_handler)
    assert (result.exit_code, result.stdout) == (1, "\nEXPORT FAILED\n")


def test_output_path_of_standard_output_gets_only_the_data(client, run_command):
    assert run_command("export", "--output", "/dev/stdout").stdout == run_command("export").stdout
