"""The reader of CSV and TSV. The header determines the delimiter, and may follow title rows."""

import contextlib
import csv
import itertools
import re
import reprlib
from collections.abc import Iterator
from typing import NamedTuple

from topicring.client.files.columns import Layout, Record, normalize_name
from topicring.client.files.formats import InvalidFileError
from topicring.client.files.numbers import split_list
from topicring.client.files.records import TextRecordReader

MAX_HEADER_LINE = 50

_DELIMITERS = ",;\t|"
_NUMERIC_PATTERN = re.compile(r"[-+0-9.,eE ]+")


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    preceding_rows: list[list[str]]
    line_count: int  # Up to the header's end. A quoted cell can span lines.

    @property
    def row_number(self) -> int:
        return len(self.preceding_rows) + 1


class DelimitedReader(TextRecordReader):
    has_text_cells = True

    def read_records(self) -> Iterator[Record]:
        lines = self._read_lines()
        first_lines = list(itertools.islice(lines, MAX_HEADER_LINE))
        if all(map(str.isspace, itertools.chain(first_lines, lines))):
            return iter(())
        header, layout = self._find_header(first_lines)
        self._skip_title_rows(header, layout)
        if header.delimiter == ";":
            self.conventional_decimal_separator = ","
        body_lines = itertools.chain(first_lines[header.line_count :], lines)
        return self._read_body(body_lines, header, layout)

    def _find_header(self, lines: list[str]) -> tuple[_Header, Layout]:
        errors = []
        # A title row such as "Source,NOAA" is a candidate too, so the widest one's error is shown.
        for header in _find_header_candidates(lines):
            try:
                return header, self._resolve_layout(header.names)
            except InvalidFileError as error:
                errors.append((sum(map(bool, header.names)), f"row {header.row_number}: {error}"))
        if errors:
            raise InvalidFileError(max(errors)[1])
        raise InvalidFileError(
            f"no header with a 'source' column is in the first {MAX_HEADER_LINE} lines, with "
            f"commas, semicolons, tabs or '|' as the delimiter; line 1 is {reprlib.repr(lines[0])}"
        )

    def _skip_title_rows(self, header: _Header, layout: Layout) -> None:
        for row_number, cells in enumerate(header.preceding_rows, 1):
            self.title_row_count += not _is_empty(cells)
            values = [cells[index] for index in layout.vector if index < len(cells)]
            if len(values) == len(layout.vector) == 1:
                values = split_list(values[0])
            is_numeric = all(map(_NUMERIC_PATTERN.fullmatch, values))
            if is_numeric and len(values) == self._exchange.dimensions:
                raise InvalidFileError(
                    f"row {row_number} has a vector but precedes the header in row "
                    f"{header.row_number}; move the header above the data"
                )

    def _read_body(self, lines: Iterator[str], header: _Header, layout: Layout) -> Iterator[Record]:
        # In `source, title, ...` the space belongs to the delimiter.
        is_spaced = all(name.startswith(" ") for name in header.names[1:])
        rows = csv.reader(
            lines, delimiter=header.delimiter, skipinitialspace=is_spaced, strict=True
        )
        row_number, column_count = header.row_number, len(header.names)
        try:
            for row_number, cells in enumerate(rows, header.row_number + 1):
                if _is_empty(cells):
                    continue
                if len(cells) == column_count:
                    yield row_number, layout, cells
                else:
                    yield row_number, None, _describe_cell_count(cells, header.names)
        except csv.Error as error:
            raise InvalidFileError(
                f"row {row_number + 1}: {error}; a quotation mark is unbalanced, "
                "a cell is too long, or the file is truncated"
            ) from None
        self.may_end_mid_row = not self._has_final_line_break


def _find_header_candidates(lines: list[str]) -> list[_Header]:
    """Return, in file order, the rows that have a cell `source` under some delimiter."""
    candidates = []
    for delimiter in _DELIMITERS:
        reader = csv.reader(lines, delimiter=delimiter)
        rows: list[list[str]] = []
        with contextlib.suppress(csv.Error):  # A wrong delimiter can exceed the cell size limit.
            for cells in reader:
                if "source" in map(normalize_name, cells):
                    candidates.append(_Header(cells, delimiter, rows.copy(), reader.line_num))
                rows.append(cells)
    return sorted(candidates, key=lambda header: header.line_count)


def _is_empty(cells: list[str]) -> bool:
    return not any(map(str.strip, cells))


def _describe_cell_count(cells: list[str], names: list[str]) -> str:
    counts = f"expected {len(names)} cells as in the header, got {len(cells)}"
    if len(cells) > len(names):
        return f"{counts}; quote each cell that contains the delimiter"
    return (
        f"{counts}: column {names[len(cells)]!r} is missing after {reprlib.repr(cells[-1])}; "
        "the row is truncated or is not data"
    )
