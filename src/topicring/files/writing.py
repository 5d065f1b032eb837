"""The bulk writes of `import` and `sync`."""

import itertools
import time
from array import array
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar, cast

import msgspec

from topicring.client.errors import BulkWriteError
from topicring.client.sync_client import Client
from topicring.files.formats import ProgressCallback
from topicring.files.limits import WriteLimits
from topicring.files.rows import Row, unpack_vector
from topicring.model.errors import OutcomeUnknownError, QuotaExceededError, TopicringError

T = TypeVar("T")

# A bulk call keeps one result for each row, so this bounds its memory.
_CALL_ROW_COUNT = 200_000
_PROGRESS_ROW_COUNT = 1_000
# Near its quota, a call keeps its rows too, and waits this many seconds for the peers to recount.
_RETAINED_ROW_COUNT = 20_000
_RECOUNT_DELAYS = (0.05, 0.2, 1, 2, 4, 8, 15, 30)


class IncompleteWriteError(TopicringError):
    """An import or sync stopped after some of its writes. Repeating it is safe."""

    code = "incomplete_write"


def register_rows(
    client: Client,
    rows: Iterable[Row],
    limits: WriteLimits,
    on_progress: ProgressCallback,
    *,
    replacement_count: int,
    new_count: int,
    free_quota: int | None,
    is_restore: bool = False,
) -> int:
    """Return the number of rows that have an id, but were registered under another.

    `rows` starts with the replacements, because they need the free quota that new rows use up.
    """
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
            batch_size=limits.batch_size,
            concurrency=limits.concurrency,
        )
        pairs = zip(id_hashes, ids, strict=True)
        changed_id_count += sum(expected not in (0, hash(actual)) for expected, actual in pairs)

    def register_near_quota(chunk: Iterable[Row]) -> None:
        """Replaced rows count against the quota until the peers count the descriptors again."""
        pending_rows = list(chunk)
        for delay in _RECOUNT_DELAYS:
            try:
                return register_chunk(pending_rows)
            except BulkWriteError as error:
                if not _is_quota_refusal(error):
                    raise
                pending_rows = [
                    row for index, row in enumerate(pending_rows) if index not in error.saved
                ]
            time.sleep(delay)
        return register_chunk(pending_rows)

    row_count = replacement_count + new_count
    if free_quota is None or row_count <= max(free_quota, 0):
        write_chunk, sizes = register_chunk, _split_count(row_count, _CALL_ROW_COUNT)
    else:
        write_chunk = register_near_quota
        sizes = _split_count(replacement_count, min(free_quota, _RETAINED_ROW_COUNT))
        sizes += _split_count(new_count, _RETAINED_ROW_COUNT)
    _write_chunks(client, "Registering", write_chunk, rows, sizes, on_progress)
    return changed_id_count


def _is_quota_refusal(error: BulkWriteError) -> bool:
    """Also if it is unproven, as behind a proxy: a retry first cancels such rows."""
    refusals = error.refused | {row: each.__cause__ for row, each in error.unknown.items()}
    rows = min(refusals), *error.unknown
    return all(isinstance(refusals[row], QuotaExceededError) for row in rows)


def delete_rows(
    client: Client, rows: Iterable[Row], row_count: int, on_progress: ProgressCallback
) -> None:
    ids = (cast(str, row.id) for row in rows)
    sizes = _split_count(row_count, _CALL_ROW_COUNT)
    _write_chunks(client, "Deleting", client.delete_many, ids, sizes, on_progress)


def _split_count(count: int, max_size: int) -> list[int]:
    return [min(max_size, count - start) for start in range(0, count, max_size)]


def _write_chunks(
    client: Client,
    phase: str,
    write_chunk: Callable[[Iterable[T]], object],
    rows: Iterable[T],
    chunk_sizes: list[int],
    on_progress: ProgressCallback,
) -> None:
    """Pass `rows` to the bulk call `write_chunk`. Return only if every row was acknowledged."""
    row_count = sum(chunk_sizes)

    def track_rows() -> Iterator[T]:
        for index, row in enumerate(rows):
            if index % _PROGRESS_ROW_COUNT == 0:
                on_progress(phase, index, row_count)
            yield row

    tracked_rows = track_rows()
    for start, size in zip(itertools.accumulate(chunk_sizes, initial=0), chunk_sizes, strict=False):
        try:
            write_chunk(itertools.islice(tracked_rows, size))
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
            "descriptors while a proxy or the network holds them; repeating the command is safe"
        )
    return "no write is still pending, and repeating the command is safe"
