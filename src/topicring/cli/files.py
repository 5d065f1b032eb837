"""`topicring import` and `topicring sync`, and what `topicring restore` shares with them."""

import contextlib
import dataclasses
import functools
import heapq
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO, cast, get_args

import click

from topicring.cli.file_options import (
    STANDARD_STREAM,
    add_dialect_option,
    add_format_option,
    add_remove_field_option,
    add_text_column_option,
    defer_garbage_collection,
    infer_format,
)
from topicring.cli.interruption import report_interruption
from topicring.cli.options import add_client_options, read_claims
from topicring.cli.progress import show_progress
from topicring.cli.terminal import check_standard_stream, escape_text, print_json, print_line
from topicring.client.sync_client import Client
from topicring.files.difference import Change
from topicring.files.formats import (
    GZIP_SUFFIXES,
    FileFormat,
    InvalidFileError,
    ProgressCallback,
    ReadOptions,
)
from topicring.files.importing import import_file
from topicring.files.limits import WriteLimits
from topicring.files.numbers import SEPARATOR_NAMES
from topicring.files.publishers import PublisherResolver
from topicring.files.reader import DescriptorReader
from topicring.files.syncing import SyncOptions, SyncPlan, plan_sync
from topicring.files.text_vectors import TextVectors
from topicring.model.encoder import require_encoder
from topicring.model.topic_space import check_topic_space

_SEPARATORS = {name: separator for separator, name in SEPARATOR_NAMES.items()}
_CHANGES: tuple[Change, ...] = get_args(Change)
_MAX_PRINTED_SOURCES = 20


def _check_encoding(context: click.Context, parameter: click.Parameter, encoding: str) -> str:
    try:
        "".encode(encoding)
    except LookupError as error:
        raise click.BadParameter(str(error)) from None
    return encoding


def _add_column_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options that select a catalog's columns. `add_input_options` consumes them."""
    options = (
        add_text_column_option,
        click.option(
            "--metadata-column",
            "metadata_columns",
            multiple=True,
            metavar="NAME",
            help="Also publish this column as metadata. Repeatable. The index is public.",
        ),
        click.option(
            "--number-column",
            "number_columns",
            multiple=True,
            metavar="NAME",
            help="Like --metadata-column, but publish numbers instead of text.",
        ),
        click.option(
            "--truncate",
            "truncated_fields",
            multiple=True,
            metavar="NAME",
            help="Shorten this field's text where a row's metadata is too large. Repeatable.",
        ),
    )
    for add_option in reversed(options):
        command = add_option(command)
    return command


def add_input_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add FILE and its options to `command`, which receives `reader`."""

    @click.argument(
        "file", type=click.Path(exists=True, dir_okay=False, allow_dash=True, path_type=Path)
    )
    @add_format_option
    @click.option(
        "--encoding",
        default=ReadOptions.encoding,
        callback=_check_encoding,
        help="The text encoding. The default is UTF-8, with or without a byte order mark.",
    )
    @click.option(
        "--decimal",
        type=click.Choice(list(_SEPARATORS)),
        help="The decimal separator. Needed only if every number is ambiguous, as 1,234 is.",
    )
    @add_dialect_option
    @click.option(
        "--na",
        type=click.Choice(["empty", "text"]),
        help="In CSV and TSV: what an unquoted NA is. R writes it for a missing value.",
    )
    @click.option(
        "--partial-export", is_flag=True, help="Accept an export that does not end in its last row."
    )
    @click.option(
        "--ignore-export-record",
        is_flag=True,
        help="Disregard the topic space and the coverage that an export records.",
    )
    @add_remove_field_option
    @functools.wraps(command)
    def run_command(
        client: Client,
        file: Path,
        file_format: FileFormat | None,
        encoding: str,
        decimal: str | None,
        dialect: str | None,
        na: str | None,
        partial_export: bool,
        ignore_export_record: bool,
        metadata_columns: tuple[str, ...] = (),
        number_columns: tuple[str, ...] = (),
        truncated_fields: tuple[str, ...] = (),
        text_columns: tuple[str, ...] = (),
        **arguments: Any,
    ) -> None:
        options = ReadOptions(
            file_format or infer_format(file, is_input=True),
            metadata_columns,
            encoding,
            _SEPARATORS[decimal] if decimal else None,
            number_columns,
            truncated_fields,
            text_columns=text_columns,
            dialect=dialect,
            is_na_empty=na == "empty" if na else None,
            has_gzip_suffix=file.suffix.lower() in GZIP_SUFFIXES,
            is_partial_export=partial_export,
            ignores_export_record=ignore_export_record,
        )
        publishers = read_publishers()
        if file == STANDARD_STREAM:
            check_standard_stream(0)
        with click.open_file(file, "rb") as stream, contextlib.ExitStack() as stack:
            exchange, vectors = client.get_exchange(), None
            if text_columns:
                vectors = TextVectors(require_encoder(exchange.encoder))
                stack.callback(vectors.close)
            reader = DescriptorReader(
                cast(BinaryIO, stream), exchange, options, publishers, vectors
            )
            if client.topic_space:  # Otherwise an export may declare it.
                check_topic_space(exchange, client.topic_space)
            with report_invalid_file(file):
                command(client=client, reader=reader, **arguments)

    return run_command


def read_publishers() -> PublisherResolver:
    claims = read_claims(click.get_current_context().params["token"])
    return PublisherResolver(claims.publisher, claims.is_administrator)


def _read_write_limits() -> WriteLimits:
    claims = read_claims(click.get_current_context().params["token"])
    return WriteLimits(claims.quota, claims.write_rate)


@contextlib.contextmanager
def report_invalid_file(name: object) -> Iterator[None]:
    try:
        yield
    except InvalidFileError as error:
        lines = [f"{name} is invalid; nothing was written:", *str(error).split("\n")]
        raise click.ClickException("\n  ".join(map(escape_text, lines))) from None


@click.command("import")
@add_client_options
@_add_column_options
@add_input_options
@defer_garbage_collection()
@report_interruption(
    "The rows that were already sent are registered, or may still be. Run it again to finish."
)
def run_import(
    client: Client,
    as_json: bool,
    reader: DescriptorReader,
    removable_fields: tuple[str, ...],
) -> None:
    """Register the rows of a CSV, TSV, JSON Lines or Parquet file.

    A row has a `source`, and a `vector` or one column for each axis (v0, v1, ... or the axis
    labels), or the texts of --text-column. `title` and `metadata` are published too. Nothing is
    written unless every row is valid. An interrupted import can be repeated.

    With an administrator token, an export keeps its own publishers. `restore` also deletes.

    \b
    Examples:
      topicring import catalog.csv --metadata-column licence --number-column year
      topicring import catalog.csv --text-column title --text-column description
    """
    limits = _read_write_limits()
    with show_progress() as on_progress:
        changed_id_count = import_file(client, reader, removable_fields, on_progress, limits)
    report = _Report(reader)
    report.add_entry("imported", reader.row_count, f"Rows imported: {reader.row_count:,}.")
    if reader.publishers.is_restore:
        count = len(reader.publishers.exported_publishers)
        report.add_entry("restored_publishers", count, f"Publishers restored: {count:,}.")
    if changed_id_count:
        line = (
            f"Ids that differ from the file's: {changed_id_count:,}. An id depends on the "
            "publisher, the source, the vector, and the exchange's bounds and grid."
        )
        report.add_entry("changed_ids", changed_id_count, line)
    report.print_entries(as_json)


def add_plan_options(run_plan: Callable[..., None]) -> Callable[..., None]:
    """Add the options and the process settings of a command that calls `execute_plan`.

    The command gets a `SyncOptions` in place of `max_delete` and `removable_fields`.
    """

    @functools.wraps(run_plan)
    def pass_options(
        max_delete: int | None, removable_fields: tuple[str, ...], **rest: Any
    ) -> None:
        limits = _read_write_limits()
        run_plan(options=SyncOptions(max_delete, removable_fields, limits=limits), **rest)

    command = report_interruption(
        "The changes that were already sent are applied, or may still be. Run it again to finish."
    )(pass_options)
    command = defer_garbage_collection()(command)
    command = click.option(
        "--max-delete",
        type=click.IntRange(0),
        metavar="N",
        help="Withdraw at most N sources. Default: 10% of them, but no more than the greater of "
        "1% and 100.",
    )(command)
    return click.option("--dry-run", is_flag=True, help="Print the changes, and write nothing.")(
        command
    )


@click.command("sync")
@add_client_options
@_add_column_options
@add_input_options
@click.option(
    "--exact-vectors",
    is_flag=True,
    help="Replace a descriptor even if its vector differs only by rounding, which changes its id.",
)
@add_plan_options
def run_sync(
    client: Client,
    as_json: bool,
    reader: DescriptorReader,
    options: SyncOptions,
    dry_run: bool,
    exact_vectors: bool,
) -> None:
    """Make the publisher's descriptors equal to a file.

    FILE is read as by `import`. Descriptors that are not in it are deleted, but only after every
    row was validated, and their sources' new descriptors were acknowledged.

    \b
    Examples:
      topicring sync catalog.csv --dry-run
      topicring sync catalog.parquet --max-delete 500
    """
    options = dataclasses.replace(options, has_exact_vectors=exact_vectors)
    create_plan = functools.partial(plan_sync, client, reader, options)
    execute_plan(client, reader, create_plan, dry_run, as_json)


def execute_plan(
    client: Client,
    reader: DescriptorReader,
    create_plan: Callable[[ProgressCallback], contextlib.AbstractContextManager[SyncPlan]],
    dry_run: bool,
    as_json: bool,
    get_extra_fields: Callable[[], dict[str, Any]] = dict,
) -> int:
    """Apply the plan, or only check it, and print its summary. Return `unproven_count`."""
    with contextlib.ExitStack() as stack:
        with show_progress() as on_progress:
            plan = stack.enter_context(create_plan(on_progress))
            if not dry_run:
                plan.apply_changes(client, on_progress)
        report = _describe_plan(reader, plan, dry_run, as_json)
        report.fields |= get_extra_fields()
        report.print_entries(as_json)
        if dry_run:
            plan.check_limits()
        return plan.unproven_count


class _Report:
    """A command's result, as JSON fields and as lines of text."""

    def __init__(self, reader: DescriptorReader) -> None:
        self.fields: dict[str, Any] = {}
        self.lines: list[str] = []
        self._reader = reader

    def add_entry(self, name: str, value: object, line: str) -> None:
        self.fields[name] = value
        self.lines.append(line)

    def print_entries(self, as_json: bool) -> None:
        self._describe_file()
        if as_json:
            print_json(self.fields)
        else:
            for line in self.lines:
                print_line(line)
        if self._reader.records.may_end_mid_row:
            print_line("The last row has no line break; check that it is complete.", is_error=True)

    def _describe_file(self) -> None:
        reader, publishers = self._reader, self._reader.publishers
        ignored_columns, title_row_count = reader.ignored_columns, reader.records.title_row_count
        self.fields |= {"ignored_columns": ignored_columns, "title_rows": title_row_count}
        other_publishers = publishers.exported_publishers - {publishers.token_publisher}
        if other_publishers and not publishers.is_restore:
            (name,) = other_publishers
            line = (
                f"The file is an export of {name}, but the rows belong to the token's publisher, "
                f"{publishers.token_publisher}. Only an administrator can restore {name}'s."
            )
            self.add_entry("exported_publisher", name, line)
        if reader.text_vectors:
            count = reader.text_vectors.embedded_count
            self.add_entry("embedded", count, f"Texts embedded: {count:,}.")
        if count := reader.truncated_row_count:
            self.add_entry("truncated_rows", count, f"Rows with truncated metadata: {count:,}.")
        if fields := sorted(reader.ambiguous_na_fields):
            line = f"NA is read as text (see --na) in: {', '.join(fields)}"
            self.add_entry("na_text_fields", fields, line)
        if reader.records.is_completeness_unverified:
            line = "The file has no end mark, so its completeness was not verified."
            self.add_entry("completeness_verified", False, line)
        for record in reader.records.export_records:
            if count := len(record.missing_ranges):
                self.add_entry(
                    "missing_ranges",
                    record.missing_ranges,
                    f"Ranges that the export lacks: {count:,}.",
                )
            if unproven := record.unproven_publishers:
                line = f"The export may lack sources of these publishers: {', '.join(unproven)}"
                self.add_entry("unproven_publishers", unproven, line)
        if title_row_count:
            self.lines.append(f"Title rows skipped above the header: {title_row_count}.")
        if ignored_columns:
            names = ", ".join(ignored_columns)
            self.lines.append(f"Ignored columns (see --metadata-column): {names}")


def _describe_plan(
    reader: DescriptorReader, plan: SyncPlan, dry_run: bool, as_json: bool
) -> _Report:
    report = _Report(reader)
    if dry_run and as_json:
        report.fields["sources"] = {name: sorted(plan.read_sources(name)) for name in _CHANGES}
    elif dry_run:
        report.lines += itertools.chain(*(_list_sources(plan, name) for name in _CHANGES))
    sources: dict[str, int] = {name: plan.count_sources(name) for name in _CHANGES}
    sources["unchanged"] = plan.unchanged_count
    descriptors = {"registered": plan.registration_count, "deleted": plan.deletion_count}
    for subject, counts in (("Sources", sources), ("Descriptors", descriptors)):
        report.fields |= counts
        report.lines.append(f"{subject}: {_format_counts(counts)}.")
    if plan.publisher is None:
        report.fields["publishers"] = changes = plan.count_publisher_changes()
        report.lines += [f"  {name}: {_format_counts(counts)}." for name, counts in changes.items()]
    if count := plan.uncovered_count:
        line = f"Descriptors kept although {plan.coverage.describe_kept_rows()}: {count:,}."
        report.add_entry("uncovered", count, line)
    if count := plan.kept_vector_count:
        line = f"Published vectors kept, because the file's differ only by rounding: {count:,}."
        report.add_entry("kept_vectors", count, line)
    if removals := dict(sorted(plan.removals.counts.items())):
        text = ", ".join(f"{name} from {count:,}" for name, count in removals.items())
        report.add_entry("removed_fields", removals, f"Fields removed: {text}.")
    for record in reader.records.export_records:
        report.add_entry("export_time", record.time, f"The export was taken at {record.time}.")
    report.fields["dry_run"] = dry_run
    if dry_run:
        report.lines.append("This was a dry run: nothing was written.")
    return report


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items())


def _list_sources(plan: SyncPlan, change: Change) -> Iterator[str]:
    for source in heapq.nsmallest(_MAX_PRINTED_SOURCES, plan.read_sources(change)):
        yield f"{change:9} {source}"
    if (remaining_count := plan.count_sources(change) - _MAX_PRINTED_SOURCES) > 0:
        yield f"{change:9} ... and {remaining_count:,} more; --json lists all"
