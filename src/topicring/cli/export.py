"""`topicring export`. It is separate from `import` and `sync`, so that it starts without NumPy."""

import contextlib
import gzip
import io
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, TextIO, cast

import click
import msgspec

from topicring.cli.file_options import (
    STANDARD_STREAM,
    add_format_option,
    defer_garbage_collection,
    infer_format,
)
from topicring.cli.interruption import report_interruption
from topicring.cli.options import add_client_options
from topicring.cli.progress import show_progress
from topicring.cli.query import PARTIAL_EXIT_CODE
from topicring.cli.terminal import check_standard_stream, print_json, print_line
from topicring.client.sync_client import Client
from topicring.files.export_record import ANY_PUBLISHER, ExportRecord
from topicring.files.exporting import (
    INCOMPLETE_PREFIX,
    OutputFile,
    export_descriptors,
    open_atomically,
)
from topicring.files.formats import GZIP_SUFFIXES, FileFormat
from topicring.files.streams import BlockingWriter, find_descriptor_path
from topicring.model.api import parse_key_range
from topicring.runtime.files import is_directory, path_exists


@click.command("export")
@click.option(
    "--output",
    "-o",
    type=click.Path(dir_okay=False, writable=True, allow_dash=True, path_type=Path),
    default="-",
    help=f"The file to write. Only a complete export replaces it; another is saved beside it, as "
    f"{INCOMPLETE_PREFIX}NAME. .gz compresses it.",
)
@add_format_option
@click.option("--publisher", metavar="NAME", help="Export only this publisher's descriptors.")
@click.option("--source", metavar="URL", help="Export only this source's descriptors.")
@click.option(
    "--allow-partial",
    is_flag=True,
    help="Save the reachable ranges, record the others in the file, and exit with 3.",
)
@add_client_options
@defer_garbage_collection()
@report_interruption("The export is incomplete.")
def run_export(
    client: Client,
    as_json: bool,
    output: Path,
    file_format: FileFormat | None,
    publisher: str | None,
    source: str | None,
    allow_partial: bool,
) -> None:
    """Write descriptors as JSON Lines, CSV, TSV or Parquet.

    The file records its exchange, topic space, time and selection. The exit code is 3 if it was
    written, but lacks a range or may lack a source that was updated meanwhile.

    \b
    Examples:
      topicring export --output backup.parquet
      topicring export --publisher polar-institute --output catalog.csv
    """
    client.topic_space = None  # An export sends no vector, so any exchange can be exported.
    descriptor_path = find_descriptor_path(output)
    if descriptor_path and not output.suffix:
        file_format = file_format or "jsonl"
    file_format = file_format or infer_format(output, is_input=False)
    if file_format == "parquet" and output.suffix.lower() == ".gz":
        raise click.UsageError("Parquet is already compressed; remove .gz from --output")
    is_stream = output == STANDARD_STREAM or descriptor_path is not None
    is_compressed = file_format != "parquet" and output.suffix.lower() in GZIP_SUFFIXES
    with (
        _open_descriptor(descriptor_path) if descriptor_path else _open_output(output) as file,
        _compress_output(file.stream)
        if is_compressed
        else contextlib.nullcontext(file.stream) as stream,
        show_progress(not file.stream.isatty()) as on_progress,
    ):
        if file_format == "parquet" and file.stream.isatty():
            raise click.UsageError("Parquet is binary; pass --output FILE")
        record = export_descriptors(
            client,
            stream,
            file_format,
            publisher=publisher,
            source=source,
            allows_partial=allow_partial,
            # The next program of a pipeline expects a descriptor in every row.
            omits_lone_record=is_stream and file_format != "parquet",
            on_progress=on_progress,
        )
        file.is_complete = record.is_complete
        # A message in the same file would corrupt the export. `nohup` merges both streams.
        is_in_stdout, is_in_stderr = (
            _is_same_file(file.stream, stream) for stream in (sys.stdout, sys.stderr)
        )
    saved_path = file.sibling_path or output
    if as_json and not is_in_stdout:
        summary = {"exported": record.row_count, "output": str(saved_path), "format": file_format}
        if record.unproven_publishers:  # The name in release 0.5.0.
            summary["changing_publishers"] = record.unproven_publishers
        print_json(summary | msgspec.to_builtins(record))
    elif not is_in_stdout:
        print_line(f"Descriptors exported to {saved_path}: {record.row_count:,}.")
    if not is_in_stderr:
        for line in _describe_gaps(record):
            print_line(line, is_error=True)
        if file.sibling_path:
            print_line(f"{output} is unchanged. The export is in {saved_path}.", is_error=True)
    if not record.is_complete:
        raise click.exceptions.Exit(PARTIAL_EXIT_CODE)


def _describe_gaps(record: ExportRecord) -> Iterator[str]:
    if record.missing_ranges:
        ranges = ", ".join(map(repr, map(parse_key_range, record.missing_ranges)))
        yield f"The export is partial. These ranges were unreachable: {ranges}."
    if not record.unproven_publishers:
        return
    prefix = "The export may lack a source that was updated meanwhile"
    if ANY_PUBLISHER in record.unproven_publishers:
        yield f"{prefix}: ranges merged, recovered or restarted during every listing. Repeat it."
    else:
        names = ", ".join(record.unproven_publishers)
        yield f"{prefix}. These publishers deleted descriptors during every listing: {names}."


def _compress_output(file: BinaryIO) -> BinaryIO:
    # The empty name keeps that of the temporary file out of the header.
    return cast(BinaryIO, gzip.GzipFile("", "wb", compresslevel=1, fileobj=BlockingWriter(file)))


def _is_same_file(file: BinaryIO, stream: TextIO | None) -> bool:
    try:
        return stream is not None and os.path.sameopenfile(file.fileno(), stream.fileno())
    except io.UnsupportedOperation:  # A stream in memory.
        return stream is not None and file is stream.buffer


@contextlib.contextmanager
def _open_descriptor(path: Path) -> Iterator[OutputFile]:
    """Opening `path` by name would truncate the file, and would not share the caller's offset."""
    if not path.is_relative_to(Path("/dev/fd").resolve().parent):  # Another process's.
        with path.open("ab") as stream:
            yield OutputFile(stream)
    elif path.name == "1":
        with _open_output(STANDARD_STREAM) as file:
            yield file
    elif not path_exists(path):
        raise click.BadParameter(f"file descriptor {path.name} is not open", param_hint="--output")
    else:
        check_standard_stream(int(path.name))
        with open(int(path.name), "wb", buffering=0, closefd=False) as raw_stream:
            yield OutputFile(raw_stream)


@contextlib.contextmanager
def _open_output(path: Path) -> Iterator[OutputFile]:
    if not is_directory(path.parent):
        raise click.BadParameter(f"{str(path.parent)!r} is not a directory", param_hint="--output")
    if path == STANDARD_STREAM:
        check_standard_stream(1)
        yield OutputFile(sys.stdout.buffer)
    else:
        with open_atomically(path) as file:
            yield file
