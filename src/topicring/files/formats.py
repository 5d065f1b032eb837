"""The file formats, and the types that their readers share."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from topicring.model.errors import InvalidRequestError

if TYPE_CHECKING:
    from topicring.model.api import Descriptor

FileFormat = Literal["csv", "tsv", "jsonl", "parquet"]
# Receives the name of the current phase, its completed amount, and its total if that is known.
ProgressCallback = Callable[[str, int, int | None], None]

BATCH_ROW_COUNT = 10_000
_MAX_BATCH_COORDINATES = 1 << 19  # Each becomes a Python object.
GZIP_SUFFIXES = (".gz", ".gzip")
NA_HINT = "pass --na empty or --na text"

_FORMATS_BY_SUFFIX: dict[str, FileFormat] = {
    ".csv": "csv",
    ".tsv": "tsv",
    ".tab": "tsv",
    ".jsonl": "jsonl",
    ".ndjson": "jsonl",
    ".parquet": "parquet",
    ".pq": "parquet",
}


@dataclass(frozen=True)
class ReadOptions:
    file_format: FileFormat
    metadata_columns: tuple[str, ...] = ()
    encoding: str = "utf-8-sig"
    decimal_separator: str | None = None
    number_columns: tuple[str, ...] = ()
    truncated_fields: tuple[str, ...] = ()
    text_columns: tuple[str, ...] = ()
    dialect: str | None = None  # A key of DECODERS.
    is_na_empty: bool | None = None  # None leaves it to the quoting of the header and the row.
    has_gzip_suffix: bool = False
    is_partial_export: bool = False
    ignores_export_record: bool = False
    is_sample: bool = False  # No metadata is read, and the command's only option is --dialect.

    @property
    def key_column(self) -> str:
        """The column that every header has. A sample of texts needs no sources."""
        return self.text_columns[0] if self.is_sample and self.text_columns else "source"

    def format_remedy(self, edit: str, option: str) -> str:
        """Advise an `edit` of the file, and `option` if the command has it."""
        return edit if self.is_sample else f"{edit}, or pass {option}"


class InvalidFileError(InvalidRequestError):
    """A file cannot be read, or has invalid rows. Nothing was written."""


class CellError(Exception):
    """One cell is invalid. The reader adds the row number, and continues with the next row."""

    def __init__(self, column: str, reason: object) -> None:
        super().__init__(f"column {column!r}: {reason}")


def get_file_format(path: Path) -> FileFormat | None:
    if path.suffix.lower() in GZIP_SUFFIXES:
        path = Path(path.stem)
    return _FORMATS_BY_SUFFIX.get(path.suffix.lower())


def ignore_progress(phase: str, completed: int, total: int | None) -> None:
    """The default ProgressCallback."""


def limit_batch_rows(row_count: int, dimensions: int) -> int:
    """Return `row_count`, or fewer for wide vectors."""
    return min(row_count, _MAX_BATCH_COORDINATES // max(dimensions, 1))


def take_batch(descriptors: Iterator["Descriptor"], max_row_count: int) -> list["Descriptor"]:
    """Return the next descriptors; none at the end."""
    if (first := next(descriptors, None)) is None:
        return []
    row_count = limit_batch_rows(max_row_count, len(first.vector))
    return [first, *itertools.islice(descriptors, row_count - 1)]
