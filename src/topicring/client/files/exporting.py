"""`export`: write the published descriptors so that a failure never leaves a valid, short file."""

import contextlib
import errno
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from topicring.client.files.formats import FileFormat, ProgressCallback, ignore_progress
from topicring.client.files.listing import list_batches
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
) -> int:
    """Write the matching descriptors in id order, and return their count.

    Output to a pipe cannot be retracted, so a failure appends a line that every reader refuses.
    """
    descriptor_count = 0

    def count_batches() -> Iterator[list[Descriptor]]:
        nonlocal descriptor_count
        for batch in list_batches(client, publisher, source, on_progress):
            descriptor_count += len(batch)
            yield batch

    try:
        _write_batches(stream, count_batches(), file_format, client.get_exchange().dimensions)
        stream.flush()
    except BaseException:
        with contextlib.suppress(OSError):
            stream.write(_FAILURE_MARKER)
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


def _write_batches(
    stream: BinaryIO, batches: Iterable[list[Descriptor]], file_format: FileFormat, dimensions: int
) -> None:
    if file_format == "jsonl":
        stream.writelines(map(msgspec.json.Encoder().encode_lines, batches))
        return
    # Imported here because loading pyarrow would slow every small export to JSON Lines.
    from topicring.client.files import tables

    if file_format == "parquet":
        tables.write_parquet(stream, batches, dimensions)
    else:
        tables.write_delimited(stream, batches, dimensions, "," if file_format == "csv" else "\t")
