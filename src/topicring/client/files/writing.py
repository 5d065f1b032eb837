"""The bulk writes of `import` and `sync`."""

import itertools
from array import array
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar, cast

import msgspec

from topicring.client.errors import BulkWriteError
from topicring.client.files.formats import ProgressCallback
from topicring.client.files.rows import Row, unpack_vector
from topicring.client.settlement import RETENTION
from topicring.client.sync_client import Client
from topicring.model.errors import OutcomeUnknownError, TopicringError

T = TypeVar("T")

# A bulk call keeps one result for each row, so this bounds its memory.
_CALL_ROW_COUNT = 200_000
_PROGRESS_ROW_COUNT = 1_000


class IncompleteWriteError(TopicringError):
    """An import or sync stopped after some of its writes. Repeating it is safe."""

    code = "incomplete_write"


def register_rows(
    client: Client,
    rows: Iterable[Row],
    row_count: int,
    on_progress: ProgressCallback,
    *,
    is_restore: bool = False,
) -> int:
    """Return the number of rows that have an id, but were registered under another."""
    changed_id_count = 0

    def register_chunk(chunk: Iterable[Row]) -> None:
        nonlocal changed_id_count
        id_hashes = array("q")

        def extract_source(row: Row) -> str:
            id_hashes.append(hash(row.id) if row.id else 0)
            return row.source

        vectors, sources, metadata, *names = itertools.tee(chunk, 3 + is_restore)
        ids = client.register_many(
            (unpack_vector(row.vector) for row in vectors),
            map(extract_source, sources),
            (cast(Any, msgspec.Raw(row.metadata)) for row in metadata),
            publishers=(row.publisher for row in names[0]) if is_restore else None,
        )
        pairs = zip(id_hashes, ids, strict=True)
        changed_id_count += sum(expected not in (0, hash(actual)) for expected, actual in pairs)

    _write_chunks(client, "Registering", register_chunk, rows, row_count, on_progress)
    return changed_id_count


def delete_rows(
    client: Client, rows: Iterable[Row], row_count: int, on_progress: ProgressCallback
) -> None:
    ids = (cast(str, row.id) for row in rows)
    _write_chunks(client, "Deleting", client.delete_many, ids, row_count, on_progress)


def _write_chunks(
    client: Client,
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
                f"descriptors acknowledged and {len(error.unknown):,} unknown; "
                f"{_settle_writes(client)}. First error: {failures[min(failures)]}"
            ) from error


def _settle_writes(client: Client) -> str:
    """Keep a delayed request from undoing the next command's writes. Return the advice."""
    try:
        client.settle_writes()
    except OutcomeUnknownError:
        return (
            "the unknown writes could not be cancelled, and can undo other writes to their "
            f"descriptors for about {RETENTION / 60:.0f} minutes; repeating the command is safe"
        )
    return "no write is still pending, and repeating the command is safe"
