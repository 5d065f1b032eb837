"""The reader of CSV and TSV. The header determines the delimiter, and may follow title rows."""

import collections
import contextlib
import csv
import itertools
import re
import reprlib
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from topicring.files.columns import Layout, Record, normalize_name
from topicring.files.completeness import is_exported_line, is_marked_export
from topicring.files.decoders import CSV_DECODER, DECODERS, EXPORT_DECODER, Decoder
from topicring.files.export_record import RECORD_NAME
from topicring.files.formats import InvalidFileError
from topicring.files.numbers import is_truncated_number, split_list
from topicring.files.publishers import get_exported_id
from topicring.files.records import MAX_LINE_LENGTH, TextRecordReader
from topicring.files.rows import hash_source
from topicring.files.text_cells import ESCAPE_HINT, TextCellDecoder, has_spaced_delimiter

MAX_HEADER_LINE = 50

_DELIMITERS = ",;\t|"
_NUMERIC_PATTERN = re.compile(r"[-+0-9.,eE ]+")
_ADDRESS_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*:\S+")
_DOI_PATTERN = re.compile(r"10\.[0-9]+/\S+")
_LINE_BREAK_PATTERN = re.compile(r"\r\n?|\n")
_REFERENCE_ROW_COUNT = 32  # Enough for `is_truncated_number` with two dimensions.
_QUOTING_REMEDY = (
    "remove any stray quotation marks, or pass --dialect text if they are ordinary text"
)
_QUOTED_TEXT_HINT = ", or --dialect csv if the lines are one text"


_SplitRow = tuple[list[str], str, int]  # The cells, the text and the number of lines of a row.


class _Header(NamedTuple):
    names: list[str]
    delimiter: str
    preceding_rows: list[list[str]]
    line_count: int  # Up to the header's end. A quoted cell can span lines.

    @property
    def row_number(self) -> int:
        return len(self.preceding_rows) + 1


class _SplitError(Exception):
    """The text that starts with `row_text` is not a row of the dialect."""

    def __init__(self, reason: csv.Error, row_text: str) -> None:
        super().__init__(reason)
        self.row_text = row_text


class DelimitedReader(TextRecordReader):
    def read_records(self) -> Iterator[Record]:
        csv.field_size_limit(MAX_LINE_LENGTH)
        lines = self._read_lines()
        first_lines = list(itertools.islice(lines, MAX_HEADER_LINE))
        if all(map(str.isspace, itertools.chain(first_lines, lines))):
            return iter(())
        header, layout = self._find_header(first_lines)
        self._skip_title_rows(header, layout, first_lines)
        self._header, self._layout = header, layout
        self._header_line = first_lines[header.line_count - 1]
        decoder = self._select_decoder(is_marked_export(self._header_line))
        self._decoder = decoder or CSV_DECODER
        # A spreadsheet separates cells by commas only in a locale with decimal points.
        self.has_decimal_points = header.delimiter == "," or is_marked_export(self._header_line)
        self.text_cells = self._cell_decoder = TextCellDecoder(
            decoder, self._header_line, header.delimiter, layout, self._options
        )
        # A block that ends in an escaped line break would pass for a complete one.
        self.can_take_blocks = not self._decoder.has_backslash_escapes
        self.row_number, self.line_number = header.row_number, header.line_count
        self.return_block(first_lines[header.line_count :])
        return self.read_block(self._read_lines())

    def read_block(self, lines: Iterable[str]) -> Iterator[Record]:
        csv.field_size_limit(MAX_LINE_LENGTH)
        rows = _split_rows(lines, self._header, self._decoder)
        if self._layout.id_and_publisher and not is_marked_export(self._header_line):
            rows = self._detect_unmarked_export(rows, self._header_line, self._layout)
        return self._read_body(rows, self._header, self._layout, self._cell_decoder)

    def _has_open_cell(self, text: str) -> bool:
        return self._decoder.has_quoting and text.count('"') % 2 == 1

    def _select_decoder(self, is_marked_export: bool) -> Decoder | None:
        dialect = self._options.dialect
        if not is_marked_export:
            return DECODERS[dialect] if dialect else None
        if dialect and DECODERS[dialect] != EXPORT_DECODER:
            raise InvalidFileError(
                f"the file is an export by 0.5.0 or later, which --dialect {dialect} would "
                "misread; omit that option"
            )
        return EXPORT_DECODER

    def _detect_unmarked_export(
        self, rows: Iterator[_SplitRow], header_line: str, layout: Layout
    ) -> Iterator[_SplitRow]:
        """A catalog can have its own `id` and `publisher`, so only a descriptor's id counts."""
        has_rows = False
        for row in rows:
            cells = row[0]
            has_rows = has_rows or not _is_empty(cells)
            if len(cells) == len(layout.names) and get_exported_id(layout, cells):
                self._accept_unmarked_export()
            yield row
        if not has_rows and is_exported_line(header_line):
            self._accept_unmarked_export()

    def _find_header(self, lines: list[str]) -> tuple[_Header, Layout]:
        errors, key_column = [], self._options.key_column
        has_quoting = DECODERS[self._options.dialect or "csv"].has_quoting
        # A title row such as "Source,NOAA" is a candidate too, so the widest one's error is shown.
        for header in _find_header_candidates(lines, has_quoting, key_column):
            try:
                return header, self._resolve_layout(header.names)
            except InvalidFileError as error:
                errors.append((sum(map(bool, header.names)), f"row {header.row_number}: {error}"))
        if errors:
            raise InvalidFileError(max(errors)[1])
        raise InvalidFileError(
            f"no header with a {key_column!r} column is in the first {MAX_HEADER_LINE} lines, with "
            f"commas, semicolons, tabs or '|' as the delimiter; line 1 is {reprlib.repr(lines[0])}"
        )

    def _skip_title_rows(self, header: _Header, layout: Layout, lines: list[str]) -> None:
        sources = _list_source_cells(lines[: header.line_count - 1], header, layout, 0)
        sources += (
            cells[layout.source] for cells in header.preceding_rows if cells[layout.source :]
        )
        self.skipped_source_hashes.extend(map(hash_source, sources))
        body_sources = _list_source_cells(
            lines[header.line_count :], header, layout, len(layout.names)
        )
        example = next(filter(None, body_sources), "")
        for row_number, cells in enumerate(header.preceding_rows, 1):
            self.title_row_count += not _is_empty(cells)
            if self._is_data_row(cells, header, layout, example):
                raise InvalidFileError(
                    f"row {row_number} has data but precedes the header in row "
                    f"{header.row_number}; move the header above the data"
                )
        for row_number, cells in enumerate([*header.preceding_rows, header.names], 1):
            if self._count_quoted_rows(cells, header, layout, example):
                raise InvalidFileError(
                    f"row {row_number}: a quoted cell encloses rows of data; {_QUOTING_REMEDY}"
                )

    def _read_body(
        self, rows: Iterator[_SplitRow], header: _Header, layout: Layout, decoder: TextCellDecoder
    ) -> Iterator[Record]:
        column_count = len(header.names)
        last_rows: collections.deque[list[str]] = collections.deque(maxlen=_REFERENCE_ROW_COUNT)
        cells: list[str] = []
        record_index = header.names.index(RECORD_NAME) if RECORD_NAME in header.names else None
        try:
            for cells, row_text, span in rows:
                row_number = self.row_number = self.row_number + 1
                self.line_number += span
                if record_index is not None and len(cells) == column_count and cells[record_index]:
                    self._add_export_record(cells[record_index].strip())
                    cells[record_index] = ""
                if _is_empty(cells):
                    continue
                decoder.set_row(row_number, cells, row_text)
                if span > 1 and self._check_quoted_lines(cells, row_text):
                    reason = _describe_merge(self.line_number, span)
                    hint = _QUOTED_TEXT_HINT if layout.text_fields else ""
                    yield row_number, None, f"{reason}; {_QUOTING_REMEDY}{hint}"
                elif layout.text_fields and _repeats_header(cells, layout):
                    yield (
                        row_number,
                        None,
                        "the header is repeated; remove it, and give all rows one order of columns",
                    )
                elif len(cells) != column_count:
                    reason = _describe_cell_count(cells, header.names)
                    yield row_number, None, reason + _format_dialect_hint(row_text)
                elif layout.source and cells[0].startswith("# "):
                    yield row_number, None, _describe_comment(cells[0])
                else:
                    last_rows.append(cells)
                    yield row_number, layout, cells
        except _SplitError as error:
            decoder.set_row(self.row_number + 1, (), error.row_text)
            raise InvalidFileError(
                f"row {self.row_number + 1}: {error}; a quotation mark is unbalanced, or the file "
                f"is truncated{_format_dialect_hint(error.row_text)}"
            ) from None
        self.may_end_mid_row = not self._has_final_line_break
        ends_in_row = self.may_end_mid_row and last_rows and last_rows[-1] is cells
        if ends_in_row and (number := _find_truncated_coordinate(last_rows, layout)):
            reason = f"the last number, {number!r}, has fewer digits than the others"
            yield self.row_number, None, f"{reason}; if it is complete, add a line break after it"

    def _check_quoted_lines(self, cells: list[str], row_text: str) -> bool:
        """Record the sources that the lines of a row may hide. Return whether they are rows."""
        header, layout = self._header, self._layout
        source = cells[layout.source] if layout.source < len(cells) else ""
        lines = _LINE_BREAK_PATTERN.split(row_text)
        sources = _list_source_cells(lines, header, layout, len(layout.names))
        if source in sources:
            sources.remove(source)  # Another row of the same source still counts.
        self.skipped_source_hashes.extend(map(hash_source, sources))
        return (
            self._cell_decoder.may_join_rows()
            or self._count_quoted_rows(cells, header, layout, source) > 1
        )

    def _is_data_row(self, cells: list[str], header: _Header, layout: Layout, example: str) -> bool:
        """`example` is a source of the file."""
        if layout.text_fields:
            return len(cells) == len(layout.names) and _has_source_and_text(
                cells, header, layout, example
            )
        values = _get_coordinates(cells, layout)
        is_numeric = all(map(_NUMERIC_PATTERN.fullmatch, values))
        return is_numeric and len(values) == self._exchange.dimensions

    def _count_quoted_rows(
        self, cells: list[str], header: _Header, layout: Layout, example: str
    ) -> int:
        """Count the lines of `cells` that would be rows of data, without their quoting.

        Two stray quotation marks make one valid row of all the lines between them. The lines of a
        real multi-line cell hold at most one vector: that of their own row. Without vectors, they
        may resemble rows by chance, so with `--dialect` only those with an address count.
        """
        delimiter = header.delimiter
        lines: list[list[str]] = [[]]
        for cell in cells:
            first, *others = _LINE_BREAK_PATTERN.split(cell)
            lines[-1] += first.split(delimiter) if others else [cell]
            lines += [other.split(delimiter) for other in others]
        rows = [line for line in lines if self._is_data_row(line, header, layout, example)]
        if layout.text_fields and self._options.dialect:
            return sum(_has_address(row, layout) for row in rows)
        return len(rows)


def _split_rows(lines: Iterable[str], header: _Header, decoder: Decoder) -> Iterator[_SplitRow]:
    lines, raw_lines = itertools.tee(lines)
    rows = decoder.split_rows(lines, header.delimiter, has_spaced_delimiter(header.names))
    line_count = 0
    try:
        for cells in rows:
            span, line_count = rows.line_num - line_count, rows.line_num
            row_text = next(raw_lines) if span == 1 else "".join(itertools.islice(raw_lines, span))
            yield cells, row_text, span
    except csv.Error as error:
        row_text = "".join(itertools.islice(raw_lines, rows.line_num - line_count))
        raise _SplitError(error, row_text) from None


def _has_address(cells: list[str], layout: Layout) -> bool:
    return bool(_ADDRESS_PATTERN.fullmatch(cells[layout.source].strip()))


def _list_source_cells(
    lines: list[str], header: _Header, layout: Layout, min_cell_count: int
) -> list[str]:
    """Return each cell that can be the source of a line, if any other may contain the delimiter."""
    sources, index, column_count = [], layout.source, len(layout.names)
    for line in lines:
        if len(cells := line.split(header.delimiter)) >= min_cell_count:
            last_index = index and index + max(len(cells) - column_count, 0)
            sources += cells[last_index if index == column_count - 1 else index : last_index + 1]
    return [cell.strip().strip('"') for cell in sources]


def _mask_words(source: str) -> str:
    """Return the form of an identifier: "a-0" for ds-17."""
    return re.sub(r"[^\W_]+", lambda match: "a" if match[0].isalpha() else "0", source.strip())


def _has_source_and_text(cells: list[str], header: _Header, layout: Layout, example: str) -> bool:
    """Return whether the file itself shows that `cells` are a row, and no title or prose.

    Their source must be an address, a DOI, or numbered like `example`. In prose, a space follows
    each comma or semicolon. No deletion depends on this: see `skipped_source_hashes`.
    """
    if _has_address(cells, layout):
        return True
    form = _mask_words(source := cells[layout.source])
    if not (
        _DOI_PATTERN.fullmatch(source.strip()) or ("0" in form and form == _mask_words(example))
    ):
        return False
    if not has_spaced_delimiter(header.names) and any(cell[:1] == " " for cell in cells[1:]):
        return False
    texts = (cells[index] for index in layout.text_fields.values() if index != layout.source)
    return any(map(str.strip, texts)) and not _repeats_header(cells, layout)


def _repeats_header(cells: list[str], layout: Layout) -> bool:
    """In a file with vectors, a column's name fails as a number instead."""
    names = {normalize_name(cell.lstrip("\ufeff").strip('"')) for cell in cells}
    indices = layout.source, *layout.text_fields.values()
    return all(normalize_name(layout.names[index]) in names for index in indices)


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


def _find_header_candidates(lines: list[str], has_quoting: bool, name: str) -> list[_Header]:
    """Return, in file order, the rows that have a cell `name` under some delimiter."""
    candidates = []
    for delimiter in _DELIMITERS:
        reader = csv.reader(
            lines, delimiter=delimiter, quoting=csv.QUOTE_MINIMAL if has_quoting else csv.QUOTE_NONE
        )
        rows: list[list[str]] = []
        with contextlib.suppress(csv.Error):  # A wrong delimiter can exceed the cell size limit.
            for cells in reader:
                if normalize_name(name) in map(normalize_name, cells):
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
    return f"{reprlib.repr(cell)} starts a comment; {ESCAPE_HINT}"


def _format_dialect_hint(row_text: str) -> str:
    if "\\" in row_text:
        return "; if its backslashes are escapes, pass --dialect postgresql, mysql or mysql-csv"
    return f"; {_QUOTING_REMEDY}" if '"' in row_text else ""
