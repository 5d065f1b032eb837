"""`sync`: make a publisher's descriptors equal to a file, by writing only the difference."""

import contextlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import get_args

import numpy as np

from topicring.client.sync_client import Client
from topicring.files.applying import WriteScheduler
from topicring.files.coverage import Coverage
from topicring.files.difference import WRITE_ENTRY, Change, Difference, Stage
from topicring.files.field_removal import FieldRemovals
from topicring.files.formats import InvalidFileError, ProgressCallback, ignore_progress
from topicring.files.importing import FIELD_REMEDY
from topicring.files.limits import NO_LIMITS, WriteLimits
from topicring.files.matching import RowMatcher, SourceGroup
from topicring.files.parallel import read_encoded_rows
from topicring.files.reader import DescriptorReader
from topicring.files.rows import hash_source
from topicring.files.spilling import Entries, SpilledArray
from topicring.files.writing import RowWriter
from topicring.model.errors import InvalidRequestError

# By default, a sync withdraws at most the first share of a catalog. Above the count, at most the
# second: a large file that loses its last few percent looks like one that withdraws them.
MAX_WITHDRAWN_PERCENT = 10
MAX_LARGE_LOSS_PERCENT = 1
LARGE_LOSS_COUNT = 100

_LOCATION_ENTRY = np.dtype([("location", "u8")])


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
    """The difference between the rows of `matcher` and the published descriptors.

    Both are of `publisher`, or of all publishers if it is None.
    """

    def __init__(
        self,
        matcher: RowMatcher,
        publisher: str | None,
        coverage: Coverage,
        reader: DescriptorReader,
        options: SyncOptions,
    ) -> None:
        self.publisher = publisher
        self.coverage = coverage
        self.removals = FieldRemovals(options.removable_fields)
        self.removals.ambiguous_na_fields = reader.ambiguous_na_fields
        self.removals.struct_fields = reader.records.struct_fields
        self.registration_count = self.deletion_count = 0
        self.uncovered_count = self.kept_vector_count = 0
        self.unproven_count = 0  # The uncovered descriptors within the export's selection.
        self._matcher = matcher
        self._options = options
        self._names_publishers = publisher != reader.publishers.token_publisher
        self._is_file_empty = not (reader.row_count or reader.records.export_records)
        self._may_end_mid_row = reader.records.may_end_mid_row
        self._is_last_cell_published = reader.is_last_cell_published
        self._skipped_hashes = np.sort(np.array(reader.records.skipped_source_hashes, np.uint64))
        self._skipped_source: str | None = None  # It would lose a descriptor.
        self._writes = SpilledArray(matcher.file, WRITE_ENTRY, "source")
        self._source_rows = {
            change: SpilledArray(matcher.file, _LOCATION_ENTRY, "location")
            for change in get_args(Change)
        }
        self._replacement_count = self._omitted_count = self._omitted_topic_count = 0
        self._is_last_row_written = self._is_last_source_published = False

    @property
    def unchanged_count(self) -> int:
        touched_count = self.count_sources("changed") + self.count_sources("withdrawn")
        return self._matcher.source_count - touched_count

    def compare_rows(self, client: Client, on_progress: ProgressCallback) -> None:
        """Call once, before any other method."""
        for group in self._matcher.find_changed_sources(
            client, self.publisher, self.coverage, on_progress
        ):
            self._add_difference(group)
        for array in (self._writes, *self._source_rows.values()):
            array.flush_entries()  # A full disk must fail the command before its first write.

    def count_sources(self, change: Change) -> int:
        return len(self._source_rows[change])

    def read_sources(self, change: Change) -> Iterator[str]:
        for entries in self._source_rows[change].read_partitions():
            yield from (row.source for row in self._matcher.file.read_rows(entries["location"]))

    def count_publisher_changes(self) -> dict[str, dict[str, int]]:
        """Return the registered and the deleted count of each publisher that changes, by name."""
        registered, deleted, read_rows = (
            Counter[str](),
            Counter[str](),
            self._matcher.file.read_rows,
        )
        for writes in self._writes.read_partitions():
            is_deletion = writes["row"] == 0
            registered.update(row.publisher for row in read_rows(writes["row"][~is_deletion]))
            deleted.update(row.publisher for row in read_rows(writes["published"][is_deletion]))
        return {
            name: {"registered": registered[name], "deleted": deleted[name]}
            for name in sorted(registered | deleted)
        }

    def check_limits(self) -> None:
        """Raise if the plan is what a truncated file or a forgotten option would produce.

        Also raise if it does not fit the quota.
        """
        # A row that is cut inside its last cell still parses. It equals its published row only if
        # that cell is not published in full.
        may_be_cut = self._may_end_mid_row and (
            self._is_last_row_written or not self._is_last_cell_published
        )
        if may_be_cut and (self.deletion_count or self._is_last_source_published):
            raise SyncRefusedError(
                "the last row has no line break, so it may be truncated; nothing was written. "
                "If the file is complete, end it with a line break"
            )
        if self._skipped_source is not None:
            raise SyncRefusedError(
                f"source {self._skipped_source!r:.200} would lose a descriptor, but a line above "
                "the header or inside a quoted cell may be its row; nothing was written. Move the "
                "header above the data, and remove any stray quotation marks. If the line is no "
                "row, first run `topicring delete --source` for that source"
            )
        if reason := self._describe_excess_deletion():
            sufficient_limit = self.count_sources("withdrawn")
            if _is_large_loss(self._omitted_topic_count, self._matcher.published_count):
                sufficient_limit = max(sufficient_limit, self._omitted_topic_count)
            raise SyncRefusedError(
                f"{reason}; nothing was written. "
                f"If the file is complete, pass --max-delete {sufficient_limit}"
            )
        self.removals.check_allowed(self._options.field_remedy)
        self._check_quota()

    def apply_changes(self, client: Client, on_progress: ProgressCallback) -> None:
        """Check the limits, and write. A source loses rows only after it has all its new ones."""
        self.check_limits()
        limits, counts = self._options.limits, (self.registration_count, self.deletion_count)
        writer = RowWriter(client, limits, on_progress, *counts, self._check_quota())
        writer.names_publishers = self._names_publishers
        scheduler = WriteScheduler(client, writer, self._matcher.file, self._writes, limits)
        # Between its registrations and its deletions, a source has both its old and its new rows.
        # To a repetition of the command, the old ones are descriptors that its file omits.
        final_count = self._matcher.published_count + self._count_new_rows() - self.deletion_count
        published_count = min(self._matcher.published_count, final_count)
        max_omitted_count = max(
            LARGE_LOSS_COUNT,
            MAX_LARGE_LOSS_PERCENT * published_count // 100,
            self._options.max_delete or 0,
        )
        scheduler.send_writes(max_omitted_count)

    def _count_new_rows(self) -> int:
        return self.registration_count - self._replacement_count

    def _check_quota(self) -> int | None:
        return self._options.limits.check_quota(
            self._matcher.published_count, self._count_new_rows(), self._replacement_count
        )

    def _add_difference(self, group: SourceGroup) -> None:
        difference = Difference(
            group, self.coverage, self.removals, self._options.has_exact_vectors
        )
        writes = difference.writes
        self._writes.append_entries(writes)
        for change, locations in difference.source_rows.items():
            self._source_rows[change].append_entries(locations.view(_LOCATION_ENTRY))
        self.registration_count += int(np.count_nonzero(writes["row"]))
        self.deletion_count += int(np.count_nonzero(writes["row"] == 0))
        self.uncovered_count += len(difference.uncovered)
        uncovered_rows = group.published.read_rows(difference.uncovered)
        self.unproven_count += sum(map(self.coverage.selects_row, uncovered_rows))
        self.kept_vector_count += difference.kept_vector_count
        self._replacement_count += int(np.count_nonzero(writes["stage"] == Stage.REPLACEMENT))
        self._omitted_count += difference.omitted_count
        self._omitted_topic_count += difference.omitted_topic_count
        self._skipped_source = self._skipped_source or self._find_skipped_source(writes)
        for write in writes[writes["row"] == self._matcher.last_location]:
            self._is_last_row_written = True
            self._is_last_source_published = write["source"] in group.published.entries["source"]

    def _find_skipped_source(self, writes: Entries) -> str | None:
        """Return a source that loses more rows than it gets, and that a skipped line may have."""
        if not len(hashes := self._skipped_hashes):
            return None
        is_omitted = np.isin(writes["stage"], (Stage.OMISSION, Stage.SHRINKING_MOVE))
        locations = writes["published"][is_omitted & (writes["row"] == 0)]
        for row in self._matcher.file.read_rows(locations):
            index = hashes.searchsorted(source_hash := np.uint64(hash_source(row.source)))
            if source_hash in hashes[index : index + 1]:
                return row.source
        return None

    def _describe_excess_deletion(self) -> str | None:
        max_delete, published_count = self._options.max_delete, self._matcher.published_count
        withdrawn_count, source_count = self.count_sources("withdrawn"), self._matcher.source_count
        withdrawal = f"the file withdraws {withdrawn_count:,} of {source_count:,} sources"
        omitted_count = self._omitted_count if max_delete is None else self._omitted_topic_count
        if max_delete is not None:
            if withdrawn_count > max_delete:
                return f"{withdrawal}, more than --max-delete {max_delete}"
        elif self._is_file_empty:
            return "the file is empty"
        elif 100 * withdrawn_count > MAX_WITHDRAWN_PERCENT * source_count:
            return f"{withdrawal}, more than {MAX_WITHDRAWN_PERCENT}%"
        elif _is_large_loss(withdrawn_count, source_count):
            return f"{withdrawal}, more than {MAX_LARGE_LOSS_PERCENT}%"
        if omitted_count > (max_delete or 0) and _is_large_loss(omitted_count, published_count):
            return (
                f"the file omits {omitted_count:,} of {published_count:,} descriptors "
                f"without a replacement, more than {MAX_LARGE_LOSS_PERCENT}% (an import or an "
                "interrupted sync may have left them)"
            )
        return None


@contextlib.contextmanager
def plan_sync(
    client: Client,
    reader: DescriptorReader,
    options: SyncOptions,
    on_progress: ProgressCallback = ignore_progress,
    coverage: Coverage | None = None,
) -> Iterator[SyncPlan]:
    """Validate the whole file and compare it with the publisher's descriptors. Write nothing."""
    publishers = reader.publishers
    with contextlib.closing(RowMatcher(reader.text_vectors)) as matcher:
        for batch in read_encoded_rows(reader, on_progress):
            if publishers.is_restore:
                raise InvalidFileError(
                    "the file is an export of other publishers, and `sync` changes only the "
                    f"descriptors of {publishers.token_publisher!r}; pass it to `restore`"
                )
            matcher.append_rows(batch)
        reader.declare_topic_space(client)
        coverage = coverage or _build_coverage(reader)
        plan = SyncPlan(matcher, publishers.token_publisher, coverage, reader, options)
        plan.compare_rows(client, on_progress)
        yield plan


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
