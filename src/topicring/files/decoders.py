"""The values of `--dialect`. Each is one fixed way to split delimited text and decode its cells."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Protocol

from topicring.files.spreadsheet import needs_escape, needs_release_0_3_escape

# How databases and pandas write an empty cell. Not "NA" or "None": a country and a licence.
NULL_CELLS = frozenset(("NULL", "\\N", "NaN", "<NA>"))

# What PostgreSQL's COPY and MySQL write after a backslash.
_BACKSLASH_ESCAPES = dict(zip("\\bfnrtv0", "\\\b\f\n\r\t\v\0", strict=True))
_BACKSLASH_PATTERN = re.compile(r"\\(.?)", re.DOTALL)
# MySQL does not escape a carriage return, which ends a line for Python.
_ESCAPE_OR_RETURN_PATTERN = re.compile(r"\\(.?)|\r\Z", re.DOTALL)


class RowIterator(Protocol):
    """The result of `csv.reader`."""

    @property
    def line_num(self) -> int: ...

    def __iter__(self) -> Iterator[list[str]]: ...


@dataclass(frozen=True)
class Decoder:
    has_quoting: bool
    null_cells: frozenset[str]
    has_backslash_escapes: bool = False
    has_doubled_quotation_marks: bool = False  # Although no cell is quoted.
    # Only for an export: whether it has put an apostrophe before this text.
    needs_apostrophe: Callable[[str], bool] | None = None

    def split_rows(
        self, lines: Iterable[str], delimiter: str, skips_initial_space: bool = False
    ) -> RowIterator:
        """Yield the cells of each row for `unescape_cell`, or raise csv.Error."""
        if self.has_backslash_escapes:
            lines = _preserve_escapes(lines, f'{delimiter}"\r\n')
        return csv.reader(
            lines,
            delimiter=delimiter,
            escapechar="\\" if self.has_backslash_escapes else None,
            quoting=csv.QUOTE_MINIMAL if self.has_quoting else csv.QUOTE_NONE,
            skipinitialspace=skips_initial_space,
            strict=True,
        )

    def unescape_cell(self, cell: str) -> str:
        """Return the text of `cell`, or raise ValueError if this dialect never writes it."""
        if self.has_backslash_escapes and "\\" in cell:
            try:
                return _BACKSLASH_PATTERN.sub(lambda match: _BACKSLASH_ESCAPES[match[1]], cell)
            except KeyError as error:
                raise ValueError(f"has the unknown escape \\{error.args[0]}") from None
        if self.has_doubled_quotation_marks:
            if '"' in cell.replace('""', ""):
                raise ValueError("has a quotation mark that is not doubled")
            return cell.replace('""', '"')
        return cell

    def has_apostrophe_escape(self, cell: str) -> bool:
        return cell[:1] == "'" and self.needs_apostrophe is not None and self.needs_apostrophe(cell)


CSV_DECODER = Decoder(has_quoting=True, null_cells=NULL_CELLS)
# It escapes every text in `null_cells`, so an unescaped one comes from a later edit.
EXPORT_DECODER = Decoder(has_quoting=True, null_cells=NULL_CELLS, needs_apostrophe=needs_escape)

_TEXT_NULL_CELLS = NULL_CELLS - {"\\N"}
_MYSQL_NULL_CELLS = frozenset(("\\N", "NULL"))

WRITER_DECODERS = {
    "csv": CSV_DECODER,
    "text": Decoder(has_quoting=False, null_cells=_TEXT_NULL_CELLS),
    "postgresql": Decoder(
        has_quoting=False, null_cells=frozenset(["\\N"]), has_backslash_escapes=True
    ),
    "mysql": Decoder(has_quoting=False, null_cells=_MYSQL_NULL_CELLS, has_backslash_escapes=True),
    "mysql-csv": Decoder(
        has_quoting=True, null_cells=_MYSQL_NULL_CELLS, has_backslash_escapes=True
    ),
    "readr": Decoder(
        has_quoting=False, null_cells=_TEXT_NULL_CELLS, has_doubled_quotation_marks=True
    ),
}
EXPORT_DECODERS = {
    "export": EXPORT_DECODER,
    "export-0.4": EXPORT_DECODER,
    "export-0.3": Decoder(
        has_quoting=True, null_cells=frozenset(), needs_apostrophe=needs_release_0_3_escape
    ),
}
DECODERS = WRITER_DECODERS | EXPORT_DECODERS


def has_escapes(raw_cell: str) -> bool:
    """Return whether `raw_cell` has a backslash, and a database could have written each one."""
    characters = set(_BACKSLASH_PATTERN.findall(raw_cell))
    return bool(characters) and characters <= {*_BACKSLASH_ESCAPES, *'"\r\n,;'}


def _preserve_escapes(lines: Iterable[str], syntax_characters: str) -> Iterator[str]:
    """Escape each backslash escape for `csv`, which would turn both \\n and \\\\n into letters.

    `csv` then resolves only the escapes of `syntax_characters`, which decide where a cell ends.
    """

    def preserve_escape(match: re.Match[str]) -> str:
        if match[1] is None:
            return "\\\r"
        return match[0] if match[1] in syntax_characters else match[0].replace("\\", "\\\\")

    return (_ESCAPE_OR_RETURN_PATTERN.sub(preserve_escape, line) for line in lines)
