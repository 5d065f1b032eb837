"""The options and process settings that the publishing commands share."""

import contextlib
import gc
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import click

from topicring.files.decoders import DECODERS
from topicring.files.formats import FileFormat, get_file_format
from topicring.files.signatures import describe_unsupported_file

STANDARD_STREAM = Path("-")

add_format_option = click.option(
    "--format",
    "file_format",
    type=click.Choice(get_args(FileFormat), case_sensitive=False),
    help="Default: from the file's extension; jsonl for a standard stream.",
)
add_dialect_option = click.option(
    "--dialect",
    type=click.Choice(list(DECODERS), case_sensitive=False),
    help="The program that wrote the file. Needed for TSV with quotation marks or backslashes, "
    "and for an export without an end mark. `text` has no quoting and no escapes.",
)
add_text_column_option = click.option(
    "--text-column",
    "text_columns",
    multiple=True,
    metavar="NAME",
    help="Embed this column with the exchange's encoder, instead of reading vectors. Repeatable.",
)
add_remove_field_option = click.option(
    "--remove-field",
    "removable_fields",
    multiple=True,
    metavar="NAME",
    help="Let published descriptors lose this metadata field. Repeatable; '*' is any field.",
)


@contextlib.contextmanager
def defer_garbage_collection() -> Iterator[None]:
    """Rows form no cycles, yet collections at the default threshold take a third of the CPU."""
    thresholds = gc.get_threshold()
    gc.set_threshold(500_000)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def infer_format(path: Path, *, is_input: bool) -> FileFormat:
    file_format = "jsonl" if path == STANDARD_STREAM else get_file_format(path)
    if file_format is None:
        content_reason = describe_unsupported_file(path) if is_input else None
        raise click.UsageError(
            content_reason
            or f"the extension of {path.name!r} is not .csv, .tsv, .jsonl or .parquet; "
            "use one of these formats, and name it with the extension or --format"
        )
    return file_format
