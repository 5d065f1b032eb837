"""`import`: validate a whole file, then register its rows."""

import contextlib
import threading
from collections.abc import Collection, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from topicring.client.errors import PartialResultError
from topicring.client.procedures import is_readable_data_durable
from topicring.client.sync_client import Client
from topicring.client.threads import run_concurrently
from topicring.files.field_removal import FieldRemovals, fetch_metadata, has_values
from topicring.files.formats import InvalidFileError, ProgressCallback, ignore_progress
from topicring.files.limits import NO_LIMITS, WriteLimits
from topicring.files.parallel import read_encoded_rows
from topicring.files.published import BackgroundListing
from topicring.files.reader import DescriptorReader
from topicring.files.rows import (
    NO_MATCH,
    Indices,
    Row,
    RowTable,
    convert_published_row,
    unpack_vector,
)
from topicring.files.text_vectors import TextVectors
from topicring.files.writing import RowWriter
from topicring.model import api
from topicring.model.errors import OverloadedError, UnavailableError

FIELD_REMEDY = "add their values to the file, and name their columns with --metadata-column"

# The published metadata is read with one query for each row, or with a listing of every range.
_MAX_QUERY_COUNT = 1_000
_LISTED_ROWS_PER_QUERY = 300  # The two take about the same time.
# A catalog's size is unknown until it is listed. Past this multiple of the file, queries take over.
_MAX_LISTED_ROWS_PER_ROW = 20
_QUERY_BATCH_ROWS = 200
_QUERY_CONCURRENCY = 4
_COUNT_TIMEOUT = 5.0
# A file of at most this many texts looks up each source, and does not list its whole publisher.
_MAX_LOOKUP_COUNT = 20


def import_file(
    client: Client,
    reader: DescriptorReader,
    removable_fields: Collection[str] = (),
    on_progress: ProgressCallback = ignore_progress,
    limits: WriteLimits = NO_LIMITS,
) -> int:
    """Register every row of `reader`, or none if the file is invalid or would remove a field.

    Return the number of exported rows whose id has changed. Validated rows wait in a temporary
    file. The input is thus parsed once, may be a pipe, and cannot change before the registration.
    """
    removals = FieldRemovals(removable_fields)
    with RowTable() as rows, RowTable() as text_rows:
        with contextlib.closing(_Comparison(client, reader, rows, removals, limits)) as comparison:
            for batch in read_encoded_rows(reader, on_progress):
                (text_rows if reader.text_vectors else rows).append_rows(batch)
                comparison.prefetch_descriptors()
            if reader.records.may_be_failed_export:
                raise InvalidFileError(
                    "the file is empty, as a failed export or copy leaves it. If no row was "
                    "selected, pass --partial-export"
                )
            reader.declare_topic_space(client)
            if reader.text_vectors:
                comparison.add_text_rows(text_rows, reader.text_vectors, on_progress)
            removals.ambiguous_na_fields = reader.ambiguous_na_fields
            removals.struct_fields = reader.records.struct_fields
            replaced, added = comparison.find_required_writes(
                rows.find_distinct_rows(), on_progress
            )
        removals.check_allowed(FIELD_REMEDY)
        free_quota = None
        if comparison.published_count is not None:
            free_quota = limits.check_quota(comparison.published_count, len(added), len(replaced))
        writer = RowWriter(client, limits, on_progress, len(replaced) + len(added), 0, free_quota)
        writer.names_publishers = reader.publishers.is_restore
        writer.register_rows(rows.read_rows(replaced), len(replaced), is_replacement=True)
        writer.register_rows(rows.read_rows(added), len(added))
        return writer.changed_id_count


class _Comparison:
    """Compares `rows` with the published descriptors that they would replace."""

    def __init__(
        self,
        client: Client,
        reader: DescriptorReader,
        rows: RowTable,
        removals: FieldRemovals,
        limits: WriteLimits,
    ) -> None:
        self.published_count: int | None = None  # Of the token's publisher, if it was listed.
        self._limits = limits
        self._records = reader.records
        self._client = client
        self._publishers = reader.publishers
        self._rows = rows
        self._removals = removals
        self._listing: BackgroundListing | None = None

    def close(self) -> None:
        if self._listing:
            self._listing.close()

    def prefetch_descriptors(self) -> None:
        if len(self._rows) > _MAX_QUERY_COUNT and not self._removals.is_any_allowed:
            self._start_listing()

    def add_text_rows(
        self, text_rows: RowTable, vectors: TextVectors, on_progress: ProgressCallback
    ) -> None:
        """Append copies of `text_rows` with their vectors. The comparison shares the listing."""
        indices = np.arange(len(text_rows))
        if len(indices) > _MAX_LOOKUP_COUNT:
            published = self._start_listing().wait_for_table(on_progress)
            vectors.keep_vectors(published.read_rows(np.arange(len(published))))
        else:
            for row in text_rows.read_rows(indices):
                listing = self._client.list_descriptors(publisher=row.publisher, source=row.source)
                vectors.keep_vectors(map(convert_published_row, listing))
        for batch in vectors.embed_rows(text_rows.read_rows(indices), len(indices), on_progress):
            self._rows.append_rows(batch)

    def find_required_writes(
        self, indices: Indices, on_progress: ProgressCallback
    ) -> tuple[Indices, Indices]:
        """Record the fields that the given rows remove. Return the replacing and the new rows.

        Only a listing tells them apart. Without one, all rows count as new, and fit the quota.
        """
        all_rows = indices[:0], indices
        if not len(indices):
            return all_rows
        if not self._may_exceed_quota(len(indices)):
            if self._removals.is_any_allowed:
                return all_rows
            max_row_count = _MAX_LISTED_ROWS_PER_ROW * len(indices)
            is_small = self._listing is None and self._are_queries_cheaper(len(indices))
            if is_small or self._start_listing().exceeds_row_count(max_row_count, on_progress):
                self.close()
                self._compare_by_queries(indices)
                return all_rows
        listing = self._start_listing()
        published = listing.wait_for_table(on_progress)
        if not self._publishers.is_restore:
            self.published_count = len(published)
        matches = published.find_identical_rows(self._rows, indices)
        is_new = matches == NO_MATCH
        is_changed = ~is_new
        old_hashes = published.entries["digest"][matches[~is_new]]
        is_changed[~is_new] = self._rows.entries["digest"][indices[~is_new]] != old_hashes
        changed_rows = self._rows.read_rows(indices[is_changed])
        for row, match in zip(changed_rows, matches[is_changed], strict=True):
            new = msgspec.json.decode(row.metadata)
            if self._records.may_end_mid_row or not has_values(new, listing.field_names):
                self._add_replacement(row, msgspec.json.decode(published.read_row(match).metadata))
        is_replaced = is_changed if listing.is_durable else ~is_new
        return indices[is_replaced], indices[is_new]

    def _may_exceed_quota(self, row_count: int) -> bool:
        if not self._limits.quota or self._publishers.is_restore:
            return False
        publisher, counts = self._publishers.token_publisher, {}
        # An import needs only the ranges of its rows, and a count needs all.
        with contextlib.suppress(UnavailableError, OverloadedError):
            counts = self._client.count_descriptors(publisher=publisher, timeout=_COUNT_TIMEOUT)
        return counts.get(publisher, 0) + row_count > self._limits.quota

    def _start_listing(self) -> BackgroundListing:
        publisher = self._publishers.get_only_publisher()
        if self._listing is None or self._listing.publisher != publisher:
            self.close()
            is_durable = is_readable_data_durable(self._client.get_ring())
            self._listing = BackgroundListing(self._client, publisher, is_durable)
        return self._listing

    def _are_queries_cheaper(self, row_count: int) -> bool:
        ranges = self._client.get_ring().ranges
        descriptor_count = sum(item.descriptor_count for item in ranges)
        return row_count <= len(ranges) + descriptor_count // _LISTED_ROWS_PER_QUERY

    def _compare_by_queries(self, indices: Indices) -> None:
        lock = threading.Lock()

        def compare_batch(batch_indices: Indices, cancellation: object) -> None:
            rows = list(self._rows.read_rows(batch_indices))
            for row, old in zip(rows, _fetch_many_metadata(self._client, rows), strict=True):
                with lock:
                    self._add_replacement(row, old)

        starts = range(0, len(indices), _QUERY_BATCH_ROWS)
        batches = (indices[start : start + _QUERY_BATCH_ROWS] for start in starts)
        run_concurrently(compare_batch, batches, _QUERY_CONCURRENCY)

    def _add_replacement(self, row: Row, old: dict[str, object]) -> None:
        new = msgspec.json.decode(row.metadata)
        self._removals.add_replacement(row.source, old, new)
        if self._records.may_end_mid_row and row == self._rows.read_row(len(self._rows) - 1):
            for name in new.keys() & old.keys():
                if new[name] != old[name] and str(old[name]).startswith(str(new[name])):
                    raise InvalidFileError(
                        f"row {row.number} shortens the published {name!r} and has no line break, "
                        "so it may be truncated. If the file is complete, end it with a line break"
                    )


def _fetch_many_metadata(client: Client, rows: Sequence[Row]) -> Iterator[dict[str, Any]]:
    """Like `fetch_metadata` for each row. One batch of queries settles all but the unusual rows."""
    vectors = [unpack_vector(row.vector) for row in rows]
    answers: Sequence[api.QueryResponse | None] = [None] * len(rows)
    with contextlib.suppress(PartialResultError):
        answers = client.query_many(vectors, 2, allow_partial=False)
    for row, vector, answer in zip(rows, vectors, answers, strict=True):
        ties = [hit for hit in answer.results if hit.distance == 0] if answer else []
        if answer is None or len(ties) == 2:
            yield fetch_metadata(client, row.publisher, row.source, vector)
        elif ties and (ties[0].publisher, ties[0].source) == (row.publisher, row.source):
            yield ties[0].metadata
        else:
            yield {}
