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
_REGISTERING, _DELETING = "registering", "deleting"
# Near its quota, a call keeps its rows too, and waits this many seconds for the peers to recount.
_RETAINED_ROW_COUNT = 20_000
_RECOUNT_DELAYS = (0.05, 0.2, 1, 2, 4, 8, 15, 30)


class IncompleteWriteError(TopicringError):
    """An import or sync stopped after some of its writes. Repeating it is safe."""

    code = "incomplete_write"


class RowWriter:
    """Sends the rows of one command. A call returns only if all its rows were acknowledged."""

    def __init__(
        self,
        client: Client,
        limits: WriteLimits,
        on_progress: ProgressCallback,
        registration_count: int,
        deletion_count: int,
        free_quota: int | None,
    ) -> None:
        self.names_publishers = False  # Whether a row may be of another publisher than the token's.
        self.changed_id_count = 0  # The rows that have an id, but were registered under another.
        self._client = client
        self._limits = limits
        self._on_progress = on_progress
        self._total_counts = {_REGISTERING: registration_count, _DELETING: deletion_count}
        self._acknowledged_counts = dict.fromkeys(self._total_counts, 0)
        self._free_quota = free_quota

    def register_rows(
        self, rows: Iterable[Row], row_count: int, is_replacement: bool = False
    ) -> None:
        """Send replacements first, because they need the free quota that new rows use up."""
        free_quota = self._free_quota
        if free_quota is None or self._total_counts[_REGISTERING] <= max(free_quota, 0):
            self._write_chunks(_REGISTERING, self._register_chunk, rows, row_count, _CALL_ROW_COUNT)
        else:
            size = min(free_quota, _RETAINED_ROW_COUNT) if is_replacement else _RETAINED_ROW_COUNT
            self._write_chunks(_REGISTERING, self._register_near_quota, rows, row_count, size)

    def delete_ids(self, ids: Iterable[str], id_count: int) -> None:
        self._write_chunks(_DELETING, self._client.delete_many, ids, id_count, _CALL_ROW_COUNT)

    def _register_chunk(self, chunk: Iterable[Row]) -> None:
        id_hashes = array("q")

        def extract_source(row: Row) -> str:
            id_hashes.append(hash(row.id) if row.id else 0)
            return row.source

        vectors, sources, metadata, *names = itertools.tee(chunk, 3 + self.names_publishers)
        ids = self._client.register_many(
            (unpack_vector(row.vector) for row in vectors),
            map(extract_source, sources),
            (cast(Any, msgspec.Raw(row.metadata)) for row in metadata),
            publishers=(row.publisher for row in names[0]) if names else None,
            batch_size=self._limits.batch_size,
            concurrency=self._limits.concurrency,
        )
        pairs = zip(id_hashes, ids, strict=True)
        self.changed_id_count += sum(old not in (0, hash(actual)) for old, actual in pairs)

    def _register_near_quota(self, chunk: Iterable[Row]) -> None:
        """Replaced rows count against the quota until the peers count the descriptors again."""
        pending_rows = list(chunk)
        for delay in _RECOUNT_DELAYS:
            try:
                return self._register_chunk(pending_rows)
            except BulkWriteError as error:
                if not _is_quota_refusal(error):
                    raise
                pending_rows = [
                    row for index, row in enumerate(pending_rows) if index not in error.saved
                ]
            time.sleep(delay)
        return self._register_chunk(pending_rows)

    def _write_chunks(
        self,
        action: str,
        write_chunk: Callable[[Iterable[T]], object],
        rows: Iterable[T],
        row_count: int,
        max_chunk_size: int,
    ) -> None:
        """Pass `rows` to the bulk call `write_chunk`."""
        counts, total_count = self._acknowledged_counts, sum(self._total_counts.values())

        def track_rows(first_index: int) -> Iterator[T]:
            for index, row in enumerate(rows):
                if index % _PROGRESS_ROW_COUNT == 0:
                    self._on_progress("Writing", first_index + index, total_count)
                yield row

        tracked_rows = track_rows(sum(counts.values()))
        for start in range(0, row_count, max_chunk_size):
            size = min(max_chunk_size, row_count - start)
            try:
                write_chunk(itertools.islice(tracked_rows, size))
            except BulkWriteError as error:
                failures = error.refused | error.unknown
                raise IncompleteWriteError(
                    f"{action} stopped with {counts[action] + len(error.saved):,} of "
                    f"{self._total_counts[action]:,} descriptors acknowledged and "
                    f"{len(error.unknown):,} unknown; {_settle_writes(self._client)}. "
                    f"First error: {failures[min(failures)]}"
                ) from error
            counts[action] += size


def _is_quota_refusal(error: BulkWriteError) -> bool:
    """Also if it is unproven, as behind a proxy: a retry first cancels such rows."""
    refusals = error.refused | {
        row: row_error.__cause__ for row, row_error in error.unknown.items()
    }
    rows = min(refusals), *error.unknown
    return all(isinstance(refusals[row], QuotaExceededError) for row in rows)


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
