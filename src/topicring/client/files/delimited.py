"""The reader of CSV and TSV. The header determines the delimiter, and may follow title rows."""

import collections
import contextlib
import csv
import itertools
import re
import reprlib
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

from topicring.client.files.columns import Layout, Record, normalize_name
from topicring.client.files.dialect import DUMP_HINT, Dialect
from topicring.client.files.formats import InvalidFileError
from topicring.client.files.numbers import is_truncated_number, split_list
from topicring.client.files.records import MAX_LINE_LENGTH, TextRecordReader

MAX_HEADER_LINE = 50

_DELIMITERS = ",;\t|"
_NUMERIC_PATTERN = re.compile(r"[-+0-9.,eE ]+")
_LINE_BREAK_PATTERN = re.compile(r"\r\n?|\n")
_REFERENCE_ROW_COUNT = 32  # Enough for `is_truncated_number` with two dimensions.

_Quoting = Literal[0, 3]  # csv.QUOTE_MINIMAL or csv.QUOTE_NONE.


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    preceding_rows: list[list[str]]
    line_count: int  # Up to the header's end. A quoted cell can span lines.

    @property
    def row_number(self) -> int:
        return len(self.preceding_rows) + 1


class DelimitedReader(TextRecordReader):
    def read_records(self) -> Iterator[Record]:
        csv.field_size_limit(MAX_LINE_LENGTH)
        lines = self._read_lines()
        first_lines = list(itertools.islice(lines, MAX_HEADER_LINE))
        if all(map(str.isspace, itertools.chain(first_lines, lines))):
            return iter(())
        header, layout = self._find_header(first_lines)
        self._skip_title_rows(header, layout)
        if header.delimiter == ";":
            self.conventional_decimal_separator = ","
        body_lines = itertools.chain(first_lines[header.line_count :], lines)
        header_line = first_lines[header.line_count - 1]
        self.dialect = Dialect(header_line, header.delimiter, layout, self._options)
        return self._read_body(body_lines, header, layout, self.dialect)

    @property
    def _quoting_remedy(self) -> str:
        return self._options.format_remedy(
            "remove any stray quotation marks", "--no-quoting if they are ordinary text"
        )

    @property
    def _quoting(self) -> _Quoting:
        return csv.QUOTE_MINIMAL if self._options.has_quoting else csv.QUOTE_NONE

    def _find_header(self, lines: list[str]) -> tuple[_Header, Layout]:
        errors = []
        # A title row such as "Source,NOAA" is a candidate too, so the widest one's error is shown.
        for header in _find_header_candidates(lines, self._quoting):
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
            if self._has_vector(cells, layout):
                raise InvalidFileError(
                    f"row {row_number} has a vector but precedes the header in row "
                    f"{header.row_number}; move the header above the data"
                )
        for row_number, cells in enumerate([*header.preceding_rows, header.names], 1):
            if self._count_quoted_vectors(cells, header.delimiter, layout):
                raise InvalidFileError(
                    f"row {row_number}: a quoted cell encloses rows of data; {self._quoting_remedy}"
                )

    def _read_body(
        self, lines: Iterator[str], header: _Header, layout: Layout, dialect: Dialect
    ) -> Iterator[Record]:
        lines, raw_lines = itertools.tee(lines)
        delimiter = header.delimiter
        # In `source, title, ...` the space belongs to the delimiter.
        is_spaced = all(name.startswith(" ") for name in header.names[1:])
        rows = csv.reader(
            lines,
            delimiter=delimiter,
            skipinitialspace=is_spaced,
            quoting=csv.QUOTE_MINIMAL if dialect.has_quoting else csv.QUOTE_NONE,
            strict=True,
        )
        row_number, column_count = header.row_number, len(header.names)
        last_rows: collections.deque[list[str]] = collections.deque(maxlen=_REFERENCE_ROW_COUNT)
        cells: list[str] = []
        line_count = 0
        try:
            for row_number, cells in enumerate(
                dialect.join_escaped_cells(rows), header.row_number + 1
            ):
                span, line_count = rows.line_num - line_count, rows.line_num
                row_text = "".join(itertools.islice(raw_lines, span))
                if _is_empty(cells):
                    continue
                if span > 1 and self._count_quoted_vectors(cells, delimiter, layout) > 1:
                    reason = _describe_merge(header.line_count + line_count, span)
                    yield row_number, None, f"{reason}; {self._quoting_remedy}"
                elif len(cells) != column_count:
                    reason = _describe_cell_count(cells, header.names)
                    hint = f"; {DUMP_HINT}" if dialect.may_continue_row(cells) else ""
                    yield row_number, None, reason + hint
                elif layout.source and cells[0].startswith("# "):
                    yield row_number, None, _describe_comment(cells[0])
                else:
                    last_rows.append(cells)
                    dialect.set_row(row_number, cells, row_text)
                    yield row_number, layout, cells
        except csv.Error as error:
            raise InvalidFileError(
                f"row {row_number + 1}: {error}; a quotation mark is unbalanced, or the file is "
                f"truncated; {self._quoting_remedy}"
            ) from None
        self.may_end_mid_row = not self._has_final_line_break
        ends_in_row = self.may_end_mid_row and last_rows and last_rows[-1] is cells
        if ends_in_row and (number := _find_truncated_coordinate(last_rows, layout)):
            reason = f"the last number, {number!r}, has fewer digits than the others"
            yield row_number, None, f"{reason}; if it is complete, add a line break after it"

    def _has_vector(self, cells: list[str], layout: Layout) -> bool:
        values = _get_coordinates(cells, layout)
        is_numeric = all(map(_NUMERIC_PATTERN.fullmatch, values))
        return is_numeric and len(values) == self._exchange.dimensions

    def _count_quoted_vectors(self, cells: list[str], delimiter: str, layout: Layout) -> int:
        """Count the lines of `cells` that would be rows with a vector, without their quoting.

        Two stray quotation marks make one valid row of all the lines between them. The lines of a
        real multi-line cell hold at most one vector: that of their own row.
        """
        lines: list[list[str]] = [[]]
        for cell in cells:
            first, *others = _LINE_BREAK_PATTERN.split(cell)
            lines[-1] += first.split(delimiter) if others else [cell]
            lines += [other.split(delimiter) for other in others]
        return sum(self._has_vector(line, layout) for line in lines)


def _get_coordinates(cells: list[str], layout: Layout) -> list[str]:
    values = [cells[index] for index in layout.vector if index < len(cells)]
    return split_list(values[0]) if len(values) == len(layout.vector) == 1 else values


def _find_truncated_coordinate(last_rows: Sequence[list[str]], layout: Layout) -> str | None:
    """Return the coordinate at the very end of the file, if it appears to have lost digits."""
    last_cell = last_rows[-1][-1]
    if len(layout.names) - 1 not in layout.vector or not re.search(r"[0-9.,]\Z", last_cell):
        return None
    coordinates = [value for cells in last_rows for value in _get_coordinates(cells, layout)]
    number = split_list(last_cell)[-1] if len(layout.vector) == 1 else last_cell
    coordinates.remove(number)
    return number if is_truncated_number(number, coordinates) else None


def _find_header_candidates(lines: list[str], quoting: _Quoting) -> list[_Header]:
    """Return, in file order, the rows that have a cell `source` under some delimiter."""
    candidates = []
    for delimiter in _DELIMITERS:
        reader = csv.reader(lines, delimiter=delimiter, quoting=quoting)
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


def _describe_merge(last_line_number: int, line_count: int) -> str:
    return (
        f"a quoted cell joins lines {last_line_number - line_count + 1} to {last_line_number}, "
        "which are separate rows"
    )


def _describe_comment(cell: str) -> str:
    return (
        f"{reprlib.repr(cell)} starts a comment; "
        "remove the row, or start the cell with an apostrophe to keep it"
    )
