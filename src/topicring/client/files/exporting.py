"""`export`: write the published descriptors so that a failure never leaves a valid, short file."""

import contextlib
import errno
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from topicring.client.files.completeness import mark_continued_lines
from topicring.client.files.formats import FileFormat, ProgressCallback, ignore_progress
from topicring.client.files.listing import list_batches
from topicring.client.files.streams import write_all
from topicring.client.sync_client import Client
from topicring.model.api import Descriptor
from topicring.runtime.files import is_regular_file, open_replacement, path_exists, sync_directory

# Invalid at the end of every format: it is not JSON, has too few cells, and is no Parquet footer.
_FAILURE_MARKER = b"\nEXPORT FAILED\n"


def export_descriptors(
    client: Client,
    stream: BinaryIO,
    file_format: FileFormat,
    *,
    publisher: str | None = None,
    source: str | None = None,
    on_progress: ProgressCallback = ignore_progress,
    on_listing_limit: Callable[[list[str]], None] | None = None,
) -> int:
    """Write the matching descriptors in id order, and return their count.

    Output to a pipe cannot be retracted, so a failure appends a line that every reader refuses.
    """
    descriptor_count = 0

    def count_batches() -> Iterator[list[Descriptor]]:
        nonlocal descriptor_count
        for batch in list_batches(client, publisher, source, on_progress, on_listing_limit):
            descriptor_count += len(batch)
            yield batch

    try:
        dimensions = client.get_exchange().dimensions
        for chunk in _encode_batches(count_batches(), file_format, dimensions):
            write_all(stream, chunk)
        stream.flush()
    except BaseException:
        with contextlib.suppress(OSError):
            write_all(stream, _FAILURE_MARKER)
            stream.flush()
        raise
    return descriptor_count


@contextlib.contextmanager
def open_atomically(path: Path) -> Iterator[BinaryIO]:
    """Yield a stream whose content replaces `path` only if the block succeeds."""
    if path_exists(path) and not is_regular_file(path):  # A device or FIFO must not be replaced.
        with path.open("wb") as stream:
            yield stream
        return
    path = path.resolve()
    # After SIGKILL this file remains, but its suffix is not that of a readable format.
    partial_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.partial")
    with open_replacement(path, partial_path) as stream:
        if path_exists(path):
            shutil.copymode(path, partial_path)
        yield stream
    try:
        sync_directory(path.parent)
    except OSError as error:
        # A directory cannot be synced without read permission, or on some network file systems.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def _encode_batches(
    batches: Iterable[list[Descriptor]], file_format: FileFormat, dimensions: int
) -> Iterator[bytes]:
    if file_format == "jsonl":
        return mark_continued_lines(map(msgspec.json.Encoder().encode_lines, batches), file_format)
    # Imported here because loading pyarrow would slow every small export to JSON Lines.
    from topicring.client.files import tables

    if file_format == "parquet":
        return tables.encode_parquet(batches, dimensions)
    chunks = tables.encode_delimited(batches, dimensions, "," if file_format == "csv" else "\t")
    return mark_continued_lines(chunks, file_format)
