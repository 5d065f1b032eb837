"""`restore`: make the index, or one publisher, equal to an export. It runs a `SyncPlan`."""

import contextlib
import dataclasses
import itertools
from collections.abc import Iterator

from topicring.client.sync_client import Client
from topicring.files.coverage import Coverage
from topicring.files.formats import InvalidFileError, ProgressCallback, ignore_progress
from topicring.files.matching import RowMatcher
from topicring.files.reader import DescriptorReader
from topicring.files.rows import Row, encode_rows
from topicring.files.syncing import SyncOptions, SyncPlan
from topicring.model.descriptor import validate_publisher
from topicring.model.errors import ForbiddenError, InvalidRequestError

_FIELD_REMEDY = "use a later export"


@contextlib.contextmanager
def plan_restore(
    client: Client,
    reader: DescriptorReader,
    publisher: str | None,
    options: SyncOptions,
    on_progress: ProgressCallback = ignore_progress,
) -> Iterator[SyncPlan]:
    """Validate the whole export, and compare its rows of `publisher`, or all, with the index."""
    reader.publishers.keeps_publishers = True
    batches = reader.read_batches(on_progress)
    first_batch = next(batches, [])
    selected_publisher = _select_publisher(reader, publisher)
    with contextlib.closing(RowMatcher()) as rows:
        for batch in itertools.chain([first_batch], batches):
            selected_rows = _select_rows(batch, selected_publisher, publisher is not None)
            rows.append_rows(encode_rows(selected_rows))
        if reader.edited_row_number:
            raise InvalidFileError(
                f"row {reader.edited_row_number}: the publisher, source or vector is not that of "
                "the id, as after an edit or a spreadsheet's rounding. Restore the original "
                "export, or publish this file with `sync` or `import`"
            )
        reader.declare_topic_space(client)
        if selected_publisher != reader.publishers.token_publisher:  # The quota is the token's.
            limits = dataclasses.replace(options.limits, quota=0)
            options = dataclasses.replace(options, limits=limits)
        options = dataclasses.replace(options, has_exact_vectors=True, field_remedy=_FIELD_REMEDY)
        coverage = Coverage(reader.records.export_records, defect=_find_defect(reader, rows))
        plan = SyncPlan(rows, selected_publisher, coverage, reader, options)
        plan.compare_rows(client, on_progress)
        if (
            publisher is not None
            and reader.row_count
            and not (rows.row_count or rows.published_count)
        ):
            raise InvalidRequestError(
                f"neither the export nor the index has a descriptor of --publisher {publisher!r}"
            )
        yield plan


def _select_publisher(reader: DescriptorReader, requested: str | None) -> str | None:
    """Return the publisher to restore, or None for all."""
    records, publishers = reader.records.export_records, reader.publishers
    exported = records[0].publisher if records else None
    if requested is not None:
        validate_publisher(requested)
        if exported not in (None, requested):
            raise InvalidRequestError(
                f"--publisher is {requested!r}, but the file is an export of {exported!r} only"
            )
    selected = requested or exported
    if publishers.is_administrator:
        return selected
    if selected not in (None, publishers.token_publisher):
        raise ForbiddenError(
            f"only an administrator can restore {selected!r}; the token's publisher is "
            f"{publishers.token_publisher!r}"
        )
    return publishers.token_publisher


def _select_rows(batch: list[Row], publisher: str | None, is_requested: bool) -> list[Row]:
    """Return the rows of `publisher`. Only `--publisher` may skip those of others."""
    for row in batch:
        if row.id is None:
            raise InvalidFileError(
                f"row {row.number} has no descriptor id, so the file is not an export; "
                "publish it with `import` or `sync`"
            )
        if not is_requested and publisher not in (None, row.publisher):
            raise InvalidRequestError(
                f"row {row.number} belongs to {row.publisher!r}, and nothing was written. Pass "
                f"--publisher {publisher} to restore only that publisher, or restore an export "
                "of all publishers with an administrator token"
            )
    return [row for row in batch if publisher in (None, row.publisher)]


def _find_defect(reader: DescriptorReader, rows: RowMatcher) -> str | None:
    """Return why the file proves the absence of no descriptor, or None."""
    records = reader.records.export_records
    if not records:
        return "it does not record what it covers, as exports before release 0.6.0 do not"
    if any(record.exchange_id != reader.exchange_id for record in records):
        return "it is from another exchange"
    is_edited = any(record.row_count != reader.row_count for record in records)
    if is_edited or reader.records.is_completeness_unverified or rows.has_repeated_rows():
        return "it was truncated, edited or saved again after the export"
    return None
