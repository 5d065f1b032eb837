"""`import`: validate a whole file, then register its rows."""

import itertools
import tempfile
from collections.abc import Callable, Iterable, Iterator
from typing import IO, TypeVar

import msgspec

from topicring.client.errors import BulkWriteError
from topicring.client.files.formats import ProgressCallback, ignore_progress
from topicring.client.files.reader import DescriptorReader
from topicring.client.files.rows import Row, unpack_vector
from topicring.client.sync_client import Client
from topicring.model.errors import TopicringError

T = TypeVar("T")

# A bulk call keeps one result for each row, so this bounds its memory.
_CALL_ROW_COUNT = 200_000
_PROGRESS_ROW_COUNT = 1_000
_BATCH_DECODER = msgspec.msgpack.Decoder(list[Row])


class IncompleteWriteError(TopicringError):
    """An import or sync stopped after some of its writes. Repeating it is safe."""

    code = "incomplete_write"


def import_file(
    client: Client, reader: DescriptorReader, on_progress: ProgressCallback = ignore_progress
) -> None:
    """Register every row of `reader`, or none if the file is invalid.

    Validated rows wait in a temporary file. The input is thus parsed once, may be a pipe, and
    cannot change between validation and registration.
    """
    # Unbuffered, so that a full disk fails in `_spool_batch` and not in a later flush.
    with tempfile.TemporaryFile(buffering=0) as spool:
        batches = reader.read_batches(on_progress)
        sizes = [_spool_batch(spool, batch) for batch in batches]
        spool.seek(0)
        rows = (row for size in sizes for row in _BATCH_DECODER.decode(spool.read(size)))
        register_rows(client, rows, reader.row_count, on_progress)


def _spool_batch(spool: IO[bytes], batch: list[Row]) -> int:
    data = msgspec.msgpack.encode(batch)
    offset = 0
    try:
        while offset < len(data):
            offset += spool.write(data[offset:])
    except OSError as error:
        raise TopicringError(
            f"cannot store the validated rows in {tempfile.gettempdir()}: {error.strerror}; "
            "nothing was written. Set TMPDIR to another directory"
        ) from error
    return offset


def register_rows(
    client: Client, rows: Iterable[Row], row_count: int, on_progress: ProgressCallback
) -> None:
    def register_chunk(chunk: Iterable[Row]) -> None:
        sources, vectors, metadata = itertools.tee(chunk, 3)
        client.register_many(
            (unpack_vector(vector) for _, vector, _ in vectors),
            (source for source, _, _ in sources),
            (msgspec.json.decode(encoded) for _, _, encoded in metadata),
        )

    write_chunks("Registering", register_chunk, rows, row_count, on_progress)


def write_chunks(
    phase: str,
    write_chunk: Callable[[Iterable[T]], object],
    rows: Iterable[T],
    row_count: int,
    on_progress: ProgressCallback,
) -> None:
    """Pass `rows` to the bulk call `write_chunk`. Return only if every row was acknowledged."""

    def track_rows() -> Iterator[T]:
        for index, row in enumerate(rows):
            if index % _PROGRESS_ROW_COUNT == 0:
                on_progress(phase, index, row_count)
            yield row

    tracked_rows = track_rows()
    for start in range(0, row_count, _CALL_ROW_COUNT):
        try:
            write_chunk(itertools.islice(tracked_rows, _CALL_ROW_COUNT))
        except BulkWriteError as error:
            failures = error.refused | error.unknown
            raise IncompleteWriteError(
                f"{phase.lower()} stopped with {start + len(error.saved):,} of {row_count:,} "
                f"descriptors acknowledged and {len(error.unknown):,} unknown; repeating the "
                f"command is safe. First error: {failures[min(failures)]}"
            ) from error
