"""`export`: write the published descriptors so that a failure never leaves a valid, short file."""

import contextlib
import errno
import functools
import re
import secrets
import shutil
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import msgspec

from topicring.client.sync_client import Client
from topicring.files.completeness import mark_continued_lines
from topicring.files.export_record import (
    ANY_PUBLISHER,
    PARTIAL_MARK_NAME,
    RECORD_NAME,
    ExportRecord,
)
from topicring.files.formats import FileFormat, ProgressCallback, ignore_progress
from topicring.files.listed_rows import ListedRows
from topicring.files.listing import ProvenListing
from topicring.files.streams import write_all
from topicring.model.api import Descriptor
from topicring.runtime.files import is_regular_file, open_replacement, path_exists, sync_directory

INCOMPLETE_PREFIX = "incomplete-"
# Invalid at the end of every format: it is not JSON, has too few cells, and is no Parquet footer.
_FAILURE_MARKER = b"\nEXPORT FAILED\n"
_ID_FIELD_PATTERN = re.compile(rb"^[^,]*,", re.MULTILINE)


@dataclass
class OutputFile:
    stream: BinaryIO
    is_complete: bool = True  # Otherwise it must not replace an earlier export.
    sibling_path: Path | None = None  # Where it was saved instead, for that reason.


def export_descriptors(
    client: Client,
    stream: BinaryIO,
    file_format: FileFormat,
    *,
    publisher: str | None = None,
    source: str | None = None,
    allows_partial: bool = False,
    omits_lone_record: bool = False,
    on_progress: ProgressCallback = ignore_progress,
) -> ExportRecord:
    """Write the matching descriptors in id order, with the record of what they prove.

    Output to a pipe cannot be retracted, so a failure appends a line that every reader refuses.
    With `omits_lone_record`, a complete text export without descriptors has no row at all.
    """
    try:
        exchange, start_time = client.get_exchange(), _format_current_time()
        with contextlib.closing(ListedRows()) as rows:
            listing = ProvenListing(client, publisher, source, allows_partial)
            listing.fill_rows(rows, on_progress)
            unproven = listing.unproven_publishers
            record = ExportRecord(
                exchange_id=exchange.exchange_id,
                topic_space=exchange.topic_space,
                time=start_time,
                publisher=publisher,
                source=source,
                row_count=rows.row_count,
                missing_ranges=listing.missing_ranges,
                unproven_publishers=[ANY_PUBLISHER] if unproven is None else sorted(unproven),
            )
            is_omitted = omits_lone_record and record.is_complete and not record.row_count
            encoded_record = b"" if is_omitted else msgspec.json.encode(record)
            batches = rows.read_batches(on_progress)
            # Without its record, one source must not pass for the publisher's whole catalog.
            is_partial = source is not None or not record.is_complete
            for chunk in _encode_batches(
                batches, encoded_record, is_partial, file_format, exchange.dimensions
            ):
                write_all(stream, chunk)
        stream.flush()
    except BaseException:
        with contextlib.suppress(OSError):
            write_all(stream, _FAILURE_MARKER)
            stream.flush()
        raise
    return record


@contextlib.contextmanager
def open_atomically(path: Path) -> Iterator[OutputFile]:
    """Yield a file that replaces `path` only if the block succeeds, and leaves it complete."""
    if path_exists(path) and not is_regular_file(path):  # A device or FIFO must not be replaced.
        with path.open("wb") as stream:
            yield OutputFile(stream)
        return
    sibling_name, path = INCOMPLETE_PREFIX + path.name, path.resolve()
    # After SIGKILL this file remains, but its suffix is not that of a readable format.
    partial_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.partial")
    synced_path = partial_path.with_suffix(".synced")
    try:
        with open_replacement(synced_path, partial_path) as stream:
            if path_exists(path):
                shutil.copymode(path, partial_path)
            yield (output := OutputFile(stream))
        if not output.is_complete and path_exists(path) and path.stat().st_size:
            output.sibling_path = path.with_name(sibling_name)
        synced_path.replace(output.sibling_path or path)
    finally:
        synced_path.unlink(missing_ok=True)
    try:
        sync_directory(path.parent)
    except OSError as error:
        # A directory cannot be synced without read permission, or on some network file systems.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _format_current_time() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def _encode_batches(
    batches: Iterable[list[Descriptor]],
    encoded_record: bytes,
    is_partial: bool,
    file_format: FileFormat,
    dimensions: int,
) -> Iterator[bytes]:
    if file_format == "jsonl":
        return mark_continued_lines(
            _encode_json_lines(batches, encoded_record, is_partial), file_format
        )
    # Imported here because loading pyarrow would slow every small export to JSON Lines.
    from topicring.files import tables

    if file_format == "parquet":
        return tables.encode_parquet(batches, encoded_record, is_partial, dimensions)
    delimiter = "," if file_format == "csv" else "\t"
    chunks = tables.encode_delimited(batches, encoded_record, is_partial, dimensions, delimiter)
    return mark_continued_lines(chunks, file_format)


def _encode_json_lines(
    batches: Iterable[list[Descriptor]], record: bytes, is_partial: bool
) -> Iterator[bytes]:
    field = b'"%b":%b' % (RECORD_NAME.encode(), record)
    chunks = map(msgspec.json.Encoder().encode_lines, batches)
    # Both fields follow the id, because the line marks expect the id first and the vector last.
    if is_partial:
        marked_start = b'\\g<0>"%b":true,' % PARTIAL_MARK_NAME.encode()
        chunks = map(functools.partial(_ID_FIELD_PATTERN.sub, marked_start), chunks)
    if first_chunk := next(chunks, None):
        yield first_chunk.replace(b",", b",%b," % field, 1)
    elif record:
        yield b"{%b}\n" % field
    yield from chunks
