"""Files and pipes that a command inherits as open file descriptors."""

import gzip
import os
import select
import sys

import pytest

from tests.unit.files.test_commands import create_catalog
from tests.unit.files.test_reader import CLEAN_CSV, EXCHANGE
from topicring.client.files.formats import InvalidFileError, ReadOptions
from topicring.client.files.reader import DescriptorReader


@pytest.mark.skipif(sys.platform != "linux", reason="/dev/fd/N must be a symbolic link")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the link's target is replaced")
def test_export_to_descriptor_path_appends(run_command, tmp_path):
    run_command("import", content=create_catalog(4))
    path = tmp_path / "appended.jsonl"
    path.write_text("earlier row\n")
    with path.open("ab") as stream:
        run_command("export", "--format", "jsonl", "--output", f"/dev/fd/{stream.fileno()}")
    assert len(path.read_text().splitlines()) == 5


@pytest.mark.xfail(strict=True, raises=InvalidFileError, reason="`peek` returns only 1 byte")
def test_pause_within_gzip_signature_is_not_truncation(monkeypatch):
    def write_remainder(*arguments):
        writer.write(content[1:])
        writer.close()

    content = gzip.compress(CLEAN_CSV.encode())
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, False)
    monkeypatch.setattr(select, "select", write_remainder)
    with os.fdopen(read_descriptor, "rb") as stream, os.fdopen(write_descriptor, "wb", 0) as writer:
        writer.write(content[:1])
        (rows,) = DescriptorReader(stream, EXCHANGE, ReadOptions("csv")).read_batches()
    assert len(rows) == 2
