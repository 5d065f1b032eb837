"""Files and pipes that a command inherits as open file descriptors."""

import gzip
import os
import select
import subprocess
import sys

import pytest

from tests.support.file_readers import CLEAN_CSV, EXCHANGE
from tests.support.files import create_catalog, decode_rows, export_rows
from topicring.files.formats import ReadOptions
from topicring.files.reader import DescriptorReader

requires_proc = pytest.mark.skipif(sys.platform != "linux", reason="requires /proc")


@requires_proc
@pytest.mark.parametrize("is_unlinked", [False, True])
@pytest.mark.parametrize("directory", ["/dev/fd", "/proc/thread-self/fd", "/proc/{child_id}/fd"])
def test_export_to_descriptor_path_appends(run_command, tmp_path, directory, is_unlinked):
    run_command("import", content=create_catalog(4))
    path, link = tmp_path / "appended", tmp_path / "link.jsonl"
    path.write_text("earlier row\n")
    with (
        path.open("a+b") as stream,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[stream.fileno()]) as child,
    ):
        if is_unlinked:
            path.unlink()
        link.symlink_to(f"{directory.format(child_id=child.pid)}/{stream.fileno()}")
        for output in (link.readlink(), link):
            assert ": 4." in run_command("export", "--format", "jsonl", "--output", output).stdout
        stream.seek(0)
        assert len(stream.readlines()) == 9


@requires_proc
def test_export_advances_offset_of_descriptor(run_command, tmp_path):
    path = tmp_path / "shared.csv"
    with path.open("wb", buffering=0) as stream:
        stream.write(b"before\n")
        run_command("export", "--format", "csv", "--output", f"/dev/fd/{stream.fileno()}")
        stream.write(b"after\n")
    assert path.read_text() == f"before\n{run_command('export', '--format', 'csv').stdout}after\n"


@requires_proc
def test_alias_of_standard_output_gets_no_summary(server, run_command):
    def export_to(output):
        command = [sys.executable, "-m", "topicring", "export", "--url", server.url, "-o", output]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    run_command("import", content=create_catalog(4))
    assert decode_rows(export_to("/dev/stderr").stdout) == export_rows(run_command)
    assert export_to("/dev/fd/3").returncode != 0  # Not inherited.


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


def run_in_shell(server, arguments):
    return subprocess.run(
        ["sh", "-c", f'"$0" -m topicring {arguments}', sys.executable],
        env={**os.environ, "TOPICRING_URL": server.url, "TOPICRING_TOKEN": server.token},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        ("export >&-", "standard output is closed"),
        ("export --output /dev/stdout >&-", "standard output is closed"),
        ("export --output /dev/stderr 2>&-", ""),
        ("import - --format csv <&-", "standard input is closed"),
        ("delete --publisher alice <&-", "standard input is closed"),
    ],
)
def test_closed_standard_stream_is_refused(server, arguments, expected_error):
    result = run_in_shell(server, arguments)
    assert result.returncode == 2
    assert expected_error in result.stderr


def test_export_needs_no_standard_error(server):
    assert run_in_shell(server, "export 2>&-").returncode == 0


@pytest.mark.parametrize("is_unbuffered", [False, True])
@pytest.mark.parametrize("options", [["--csv"], ["--json"], []])
def test_output_that_exceeds_file_size_limit_fails(
    server, run_command, tmp_path, options, is_unbuffered
):
    run_command("import", content=create_catalog(4))
    arguments = ["query", "0,0,0", *options]
    limit = len(run_command(*arguments).stdout_bytes) - 10
    script = (
        "import resource; from topicring.cli.main import main; "
        f"resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, {limit})); main()"
    )
    with (tmp_path / "answer").open("wb") as stream:
        result = subprocess.run(
            [sys.executable, "-B", "-c", script, *arguments, "--url", server.url],
            env={**os.environ, "PYTHONUNBUFFERED": "1" if is_unbuffered else ""},
            stdout=stream,
            stderr=subprocess.PIPE,
            text=True,
        )
    assert result.returncode == 1
    assert "File too large" in result.stderr
