"""`sync`: make a publisher's descriptors equal to a file, by writing only the difference."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from topicring.client.sync_client import Client
from topicring.files.checkpoint import SyncCheckpoint
from topicring.files.coverage import Coverage
from topicring.files.export_record import ANY_PUBLISHER
from topicring.files.field_removal import FieldRemovals
from topicring.files.formats import InvalidFileError, ProgressCallback, ignore_progress
from topicring.files.importing import FIELD_REMEDY
from topicring.files.limits import NO_LIMITS, WriteLimits
from topicring.files.metadata import is_same_json
from topicring.files.noise import find_similar_rows
from topicring.files.published import BackgroundListing
from topicring.files.reader import DescriptorReader
from topicring.files.rows import NO_MATCH, Indices, Row, RowTable
from topicring.files.writing import delete_rows, register_rows
from topicring.model.errors import InvalidRequestError

# By default, a sync withdraws at most the first share of a catalog. Above the count, at most the
# second: a large file that loses its last few percent looks like one that withdraws them.
MAX_WITHDRAWN_PERCENT = 10
MAX_LARGE_LOSS_PERCENT = 1
LARGE_LOSS_COUNT = 100

Change = Literal["added", "changed", "withdrawn"]


class SyncRefusedError(InvalidRequestError):
    """The file may be truncated. Nothing was written."""


@dataclass(frozen=True)
class SyncOptions:
    max_delete: int | None = None
    removable_fields: tuple[str, ...] = ()
    has_exact_vectors: bool = False
    limits: WriteLimits = NO_LIMITS
    field_remedy: str = FIELD_REMEDY


class SyncPlan:
    """The difference between the rows of a file and the published descriptors.

    Both tables hold the rows of `publisher`, or of all publishers if it is None.
    """

    def __init__(
        self,
        rows: RowTable,
        published: RowTable,
        publisher: str | None,
        coverage: Coverage,
        reader: DescriptorReader,
        options: SyncOptions,
    ) -> None:
        self.publisher = publisher
        self.coverage = coverage
        self._names_publishers = publisher != reader.publishers.token_publisher
        self._is_file_empty = not (reader.row_count or reader.records.export_records)
        self.removals = FieldRemovals(options.removable_fields)
        self.removals.ambiguous_na_fields = reader.ambiguous_na_fields
        self.removals.struct_fields = reader.records.struct_fields
        self._checkpoint = SyncCheckpoint(reader.exchange_id, publisher or ANY_PUBLISHER)
        # The checks see the catalog as it was before an unfinished run.
        self._is_original = ~self._checkpoint.find_registrations(published.hashes["identity"])
        self._rows = rows
        self._published = published
        self._options = options
        indices = rows.find_distinct_rows()
        matches = published.find_identical_rows(rows, indices)
        is_new = matches == NO_MATCH
        if not options.has_exact_vectors:
            unmatched = self._find_unmatched_descriptors(matches)
            matches[is_new] = find_similar_rows(published, unmatched, rows, indices[is_new])
        self.kept_vector_count = int(np.count_nonzero(matches[is_new] != NO_MATCH))
        is_new = matches == NO_MATCH
        is_changed = self._compare_metadata(indices, matches)
        # Indices of `rows`. The first ones replace the metadata of these `published` rows.
        self.registrations = np.concatenate([indices[is_changed], indices[is_new]])
        self._replaced = matches[is_changed]
        self._added = indices[is_new]
        unmatched = self._find_unmatched_descriptors(matches)
        is_covered = coverage.find_covered_rows(published, unmatched)
        self.deletions, self.uncovered = unmatched[is_covered], unmatched[~is_covered]
        self._compare_moved_sources(indices, matches)
        self._count_sources(indices)
        # A row that is truncated inside its last cell still parses, but equals no published row.
        self._may_be_truncated = (
            reader.records.may_end_mid_row
            and len(rows) - 1 in self.registrations
            and (
                len(self.deletions) > 0
                or len(rows) - 1 not in self._added
                or rows.hashes["source"][-1] in published.hashes["source"][self._is_original]
            )
        )

    def count_sources(self, change: Change) -> int:
        return len(self._source_rows[change])

    def read_sources(self, change: Change) -> Iterator[str]:
        table = self._published if change == "withdrawn" else self._rows
        return (row.source for row in table.read_rows(self._source_rows[change]))

    def count_unproven_rows(self) -> int:
        """Count the `uncovered` descriptors, except those outside the export's selection."""
        records, name = self.coverage.records, self.coverage.exported_publisher
        return sum(
            all(record.selects_rows(name or row.publisher, row.source) for record in records)
            for row in self._published.read_rows(self.uncovered)
        )

    def count_publisher_changes(self) -> dict[str, dict[str, int]]:
        """Return the registered and the deleted count of each publisher that changes, by name."""
        registered = Counter(row.publisher for row in self._rows.read_rows(self.registrations))
        deleted = Counter(row.publisher for row in self._published.read_rows(self.deletions))
        return {
            name: {"registered": registered[name], "deleted": deleted[name]}
            for name in sorted(registered | deleted)
        }

    def check_limits(self) -> None:
        """Raise if the plan is what a truncated file or a forgotten option would produce.

        Also raise if it does not fit the quota.
        """
        if self._may_be_truncated:
            raise SyncRefusedError(
                "the last row is new or changed and has no line break, so it may be truncated; "
                "nothing was written. If the file is complete, end it with a line break"
            )
        if reason := self._describe_excess_deletion():
            sufficient_limit = self.count_sources("withdrawn")
            if _is_large_loss(self._omitted_topic_count, len(self._published)):
                sufficient_limit = max(sufficient_limit, self._omitted_topic_count)
            is_partial = self.coverage.has_missing_ranges
            condition = "they are to be deleted" if is_partial else "the file is complete"
            raise SyncRefusedError(
                f"{reason}; nothing was written. "
                f"If {condition}, pass --max-delete {sufficient_limit}"
            )
        self.removals.check_allowed(self._options.field_remedy)
        self._check_quota()

    def apply_changes(self, client: Client, on_progress: ProgressCallback) -> None:
        """Check the limits, register, and delete only after every registration was acknowledged."""
        self.check_limits()
        self._checkpoint.save_changes(
            self._rows.hashes["identity"][self._added],
            self._published.hashes["identity"][self.deletions],
        )
        register_rows(
            client,
            self._read_registrations(),
            self._options.limits,
            on_progress,
            replacement_count=len(self._replaced),
            new_count=len(self._added),
            free_quota=self._check_quota(),
            is_restore=self._names_publishers,
        )
        deleted_rows = self._published.read_rows(self.deletions)
        delete_rows(client, deleted_rows, len(self.deletions), on_progress)
        self._checkpoint.delete_file()

    def _check_quota(self) -> int | None:
        return self._options.limits.check_quota(
            len(self._published), len(self._added), len(self._replaced)
        )

    def _read_registrations(self) -> Iterator[Row]:
        rows = self._rows.read_rows(self.registrations)
        for row, replaced in itertools.zip_longest(rows, self._replaced):
            if replaced is not None and self.kept_vector_count:
                row.vector = self._published.read_row(replaced).vector
            yield row

    def _find_unmatched_descriptors(self, matches: Indices) -> Indices:
        is_unmatched = np.ones(len(self._published), np.bool_)
        is_unmatched[matches[matches != NO_MATCH]] = False
        return np.flatnonzero(is_unmatched)

    def _compare_metadata(self, indices: Indices, matches: Indices) -> NDArray[np.bool_]:
        """Return which rows have other metadata than their match, and record removed fields."""
        positions = np.flatnonzero(matches != NO_MATCH)
        new_hashes = self._rows.hashes["metadata"][indices[positions]]
        positions = positions[new_hashes != self._published.hashes["metadata"][matches[positions]]]
        is_changed = np.zeros(len(indices), np.bool_)
        rows = self._rows.read_rows(indices[positions])
        old_rows = self._published.read_rows(matches[positions])
        for position, row, old_row in zip(positions, rows, old_rows, strict=True):
            if not is_same_json(row.metadata, old_row.metadata):
                is_changed[position] = True
                old, new = map(msgspec.json.decode, (old_row.metadata, row.metadata))
                self.removals.add_replacement(row.source, old, new)
        return is_changed

    def _compare_moved_sources(self, indices: Indices, matches: Indices) -> None:
        """Record the fields that a source loses when other vectors replace its old ones."""
        order = self._rows.hashes["source"][indices].argsort()
        is_published = matches[order] != NO_MATCH
        is_original = np.isin(matches[order], np.flatnonzero(self._is_original))
        row_sources = self._rows.hashes["source"][indices[order]]
        old_sources = self._published.hashes["source"][self.deletions]
        positions = np.flatnonzero(np.isin(old_sources, row_sources))
        positions = positions[old_sources[positions].argsort()]
        sources = np.unique(old_sources[positions])
        starts = row_sources.searchsorted(sources)
        stops = row_sources.searchsorted(sources, "right")
        deleted_rows = self._published.read_rows(self.deletions[positions])
        groups = itertools.groupby(deleted_rows, lambda row: (row.publisher, row.source))
        for ((_, source), group), start, stop in zip(groups, starts, stops, strict=True):
            rows = map(self._rows.read_row, indices[order[start:stop]].tolist())
            new = [msgspec.json.decode(row.metadata) for row in rows]
            old = [msgspec.json.decode(row.metadata) for row in group]
            # `_compare_metadata` has counted what the retained descriptors lose.
            # An unfinished run's rows count only once the source has all of them.
            is_retained = is_published if is_published[start:stop].all() else is_original
            old += itertools.compress(new, is_retained[start:stop])
            self.removals.add_replacements(source, old, new)

    def _count_sources(self, indices: Indices) -> None:
        row_sources, published_sources = (
            self._rows.hashes["source"],
            self._published.hashes["source"],
        )
        touched = np.union1d(row_sources[self.registrations], published_sources[self.deletions])
        new_counts, new_rows = _find_sources(row_sources[indices], touched)
        old_counts, old_rows = _find_sources(published_sources, touched)
        is_added, is_withdrawn = old_counts == 0, new_counts == 0
        # One row of each source.
        self._source_rows: dict[Change, Indices] = {
            "added": np.sort(indices[new_rows[is_added]]),
            "changed": np.sort(indices[new_rows[~is_added & ~is_withdrawn]]),
            "withdrawn": np.sort(old_rows[is_withdrawn]),
        }
        # Descriptors that are deleted without a new one for the same source.
        # After an unfinished run, a source counts its old or its new vectors, whichever are more.
        is_retained = ~self._checkpoint.find_deletions(self._published.hashes["identity"])
        if not is_retained.all():
            old_counts = np.maximum(
                _find_sources(published_sources[self._is_original], touched)[0],
                _find_sources(published_sources[is_retained], touched)[0],
            )
        kept_counts = _find_sources(published_sources[self.uncovered], touched)[0]
        omitted_counts = np.maximum(old_counts - kept_counts - new_counts, 0)
        self._omitted_count = int(omitted_counts.sum())
        self._omitted_topic_count = int(omitted_counts[~is_withdrawn].sum())
        self._source_count = _count_distinct(published_sources)
        self.unchanged_count = self._source_count - int(np.count_nonzero(~is_added))

    def _describe_excess_deletion(self) -> str | None:
        max_delete, published_count = self._options.max_delete, len(self._published)
        withdrawn_count = self.count_sources("withdrawn")
        withdrawal = f"the file withdraws {withdrawn_count:,} of {self._source_count:,} sources"
        omitted_count = self._omitted_count if max_delete is None else self._omitted_topic_count
        if max_delete is not None:
            if withdrawn_count > max_delete:
                return f"{withdrawal}, more than --max-delete {max_delete}"
        elif self._is_file_empty:
            return "the file is empty"
        elif omitted_count and self.coverage.has_missing_ranges:
            return (
                f"the export lacks a range, which may have held the earlier vectors of "
                f"{omitted_count:,} descriptors that it omits"
            )
        elif 100 * withdrawn_count > MAX_WITHDRAWN_PERCENT * self._source_count:
            return f"{withdrawal}, more than {MAX_WITHDRAWN_PERCENT}%"
        elif _is_large_loss(withdrawn_count, self._source_count):
            return f"{withdrawal}, more than {MAX_LARGE_LOSS_PERCENT}%"
        if omitted_count > (max_delete or 0) and _is_large_loss(omitted_count, published_count):
            return (
                f"the file omits {omitted_count:,} of {published_count:,} descriptors "
                f"without a replacement, more than {MAX_LARGE_LOSS_PERCENT}% (an import or an "
                "interrupted sync on another machine may have left them)"
            )
        return None


@contextlib.contextmanager
def plan_sync(
    client: Client,
    reader: DescriptorReader,
    options: SyncOptions,
    on_progress: ProgressCallback = ignore_progress,
) -> Iterator[SyncPlan]:
    """Validate the whole file and compare it with the publisher's descriptors. Write nothing."""
    publishers = reader.publishers
    batches = reader.read_batches(on_progress)
    first_batch = next(batches, [])  # The listing would age while a pipe's writer is still working.
    with RowTable() as rows, BackgroundListing(client, publishers.token_publisher) as listing:
        for batch in itertools.chain([first_batch], batches):
            if publishers.is_restore:
                raise InvalidFileError(
                    "the file is an export of other publishers, and `sync` changes only the "
                    f"descriptors of {publishers.token_publisher!r}; pass it to `restore`"
                )
            rows.append_rows(batch)
        reader.declare_topic_space(client)
        published = listing.wait_for_table(on_progress)
        coverage = _build_coverage(reader)
        yield SyncPlan(rows, published, publishers.token_publisher, coverage, reader, options)


def _build_coverage(reader: DescriptorReader) -> Coverage:
    """The user may have edited an export, and may publish it in another exchange or name."""
    records, publishers = reader.records.export_records, reader.publishers
    if reader.has_lost_record:
        return Coverage(defect="it is incomplete, and has lost the record of what it lacks")
    name = publishers.get_exported_publisher(publishers.token_publisher)
    for record in records:
        has_same_ids = (record.exchange_id, name) == (
            reader.exchange_id,
            publishers.token_publisher,
        )
        if record.missing_ranges and not has_same_ids:
            return Coverage(defect="its missing ranges are those of another exchange or publisher")
    return Coverage(records, name)


def _is_large_loss(count: int, total: int) -> bool:
    return count > LARGE_LOSS_COUNT and 100 * count > MAX_LARGE_LOSS_PERCENT * total


def _find_sources(
    sources: NDArray[np.uint64], targets: NDArray[np.uint64]
) -> tuple[Indices, Indices]:
    """Return how often each of `targets` occurs in `sources`, and, if it does, one index."""
    order = sources.argsort()
    starts = sources[order].searchsorted(targets)
    counts = sources[order].searchsorted(targets, "right") - starts
    return counts, np.append(order, NO_MATCH)[starts]


def _count_distinct(values: NDArray[np.uint64]) -> int:
    return len(np.unique_counts(values).counts)
