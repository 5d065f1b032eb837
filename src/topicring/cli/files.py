"""`topicring import` and `topicring sync`."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO, cast

import click

from topicring.cli.file_options import add_format_option, defer_garbage_collection, infer_format
from topicring.cli.options import add_client_options, read_publisher
from topicring.cli.progress import show_progress
from topicring.cli.terminal import escape_text, print_json, print_line
from topicring.client.files.formats import FileFormat, InvalidFileError, ReadOptions
from topicring.client.files.importing import import_file
from topicring.client.files.numbers import SEPARATOR_NAMES
from topicring.client.files.reader import DescriptorReader
from topicring.client.files.syncing import SyncPlan, apply_plan, check_plan, plan_sync
from topicring.client.sync_client import Client

_SEPARATORS = {name: separator for separator, name in SEPARATOR_NAMES.items()}


def _check_encoding(context: click.Context, parameter: click.Parameter, encoding: str) -> str:
    try:
        "".encode(encoding)
    except LookupError as error:
        raise click.BadParameter(str(error)) from None
    return encoding


def _add_input_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add FILE and its options to `command`, which receives `reader`."""

    @click.argument(
        "file", type=click.Path(exists=True, dir_okay=False, allow_dash=True, path_type=Path)
    )
    @add_format_option
    @click.option(
        "--metadata-column",
        "metadata_columns",
        multiple=True,
        metavar="NAME",
        help="Also publish this column as metadata. Repeatable. The index is public.",
    )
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
    @functools.wraps(command)
    def run_command(
        client: Client,
        file: Path,
        file_format: FileFormat | None,
        metadata_columns: tuple[str, ...],
        encoding: str,
        decimal: str | None,
        **arguments: Any,
    ) -> None:
        file_format = file_format or infer_format(file)
        separator = _SEPARATORS[decimal] if decimal else None
        options = ReadOptions(file_format, metadata_columns, encoding, separator)
        _get_publisher()  # Report a missing token before a long validation.
        with click.open_file(file, "rb") as stream:
            reader = DescriptorReader(cast(BinaryIO, stream), client.get_exchange(), options)
            try:
                command(client=client, reader=reader, **arguments)
            except InvalidFileError as error:
                lines = [f"{file} is invalid; nothing was written:", *str(error).split("\n")]
                raise click.ClickException("\n  ".join(map(escape_text, lines))) from None

    return run_command


@click.command("import")
@add_client_options
@_add_input_options
@defer_garbage_collection()
def run_import(client: Client, as_json: bool, reader: DescriptorReader) -> None:
    """Register the rows of a CSV, TSV, JSON Lines or Parquet file.

    A row has a `source`, and a `vector` or one column for each axis (v0, v1, ... or the axis
    labels). `title` and `metadata` are published too. Nothing is written unless every row is
    valid. An interrupted import can be repeated.

    \b
    Example:
      topicring import catalog.csv --metadata-column licence
    """
    with show_progress() as on_progress:
        import_file(client, reader, on_progress)
    summary = f"Rows imported: {reader.row_count:,}."
    _print_report(reader, as_json, {"imported": reader.row_count}, [summary])


@click.command("sync")
@add_client_options
@_add_input_options
@click.option("--dry-run", is_flag=True, help="Print the changes, and write nothing.")
@click.option(
    "--max-delete",
    type=click.IntRange(0),
    metavar="N",
    help="Withdraw at most N sources. Default: 10% of them, and an empty file is refused.",
)
@defer_garbage_collection()
def run_sync(
    client: Client, as_json: bool, reader: DescriptorReader, dry_run: bool, max_delete: int | None
) -> None:
    """Make the publisher's descriptors equal to a file.

    FILE is read as by `import`. Descriptors that are not in it are deleted, but only after every
    row was validated and every registration was acknowledged.

    \b
    Examples:
      topicring sync catalog.csv --dry-run
      topicring sync catalog.parquet --max-delete 500
    """
    with show_progress() as on_progress:
        plan = plan_sync(client, _get_publisher(), reader, on_progress)
        if not dry_run:
            apply_plan(client, plan, max_delete, on_progress)
    _print_plan(reader, as_json, plan, dry_run)
    if dry_run:
        check_plan(plan, max_delete)


def _get_publisher() -> str:
    return read_publisher(click.get_current_context().params["token"])


def _print_plan(reader: DescriptorReader, as_json: bool, plan: SyncPlan, dry_run: bool) -> None:
    sources = {
        "added": plan.added,
        "changed": plan.changed,
        "withdrawn": plan.withdrawn,
        "unchanged": plan.unchanged,
    }
    descriptors = {"registered": len(plan.registrations), "deleted": len(plan.deletions)}
    lines = [
        f"{subject}: {', '.join(f'{count:,} {name}' for name, count in counts.items())}."
        for subject, counts in (("Sources", sources), ("Descriptors", descriptors))
    ]
    if dry_run:
        lines.append("This was a dry run: nothing was written.")
    _print_report(reader, as_json, {**sources, **descriptors, "dry_run": dry_run}, lines)


def _print_report(
    reader: DescriptorReader, as_json: bool, fields: dict[str, Any], lines: list[str]
) -> None:
    ignored_columns, title_row_count = reader.ignored_columns, reader.records.title_row_count
    if as_json:
        print_json({**fields, "ignored_columns": ignored_columns, "title_rows": title_row_count})
        return
    for line in lines:
        print_line(line)
    if title_row_count:
        print_line(f"Title rows skipped above the header: {title_row_count}.")
    if ignored_columns:
        print_line(f"Ignored columns (see --metadata-column): {', '.join(ignored_columns)}")
