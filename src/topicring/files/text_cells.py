"""The values of the cells of a CSV or TSV row. They depend on no other row of data."""

import contextlib
import csv
import io
import re
import reprlib
from collections.abc import Mapping, Sequence

from topicring.files.columns import Layout
from topicring.files.decoders import (
    CSV_DECODER,
    DECODERS,
    EXPORT_DECODER,
    NULL_CELLS,
    WRITER_DECODERS,
    Decoder,
    has_escapes,
)
from topicring.files.formats import NA_HINT, CellError, InvalidFileError, ReadOptions
from topicring.files.spreadsheet import describe_placeholder, is_error_value

ESCAPE_HINT = "remove it, or start the cell with an apostrophe and pass --dialect export to keep it"

# The first characters of NULL_CELLS, of NA, of spreadsheet errors and of an escape.
_MARKER_INITIALS = "N\\<#E'"
_NONSTANDARD_DELIMITERS = "\t|"
_APOSTROPHE_DECODERS = {name: DECODERS[name] for name in ("csv", "export")}
_DUMP_DECODERS = {name: DECODERS[name] for name in ("csv", "mysql-csv", "postgresql")}
_EXCERPT_CONTEXT_LENGTH = 30


class TextCellDecoder:
    """Decodes the cells of the row that was last passed to `set_row`.

    Without a `decoder`, the row is read as CSV, and a cell that needs a dialect is refused.
    """

    def __init__(
        self,
        decoder: Decoder | None,
        header_line: str,
        delimiter: str,
        layout: Layout,
        options: ReadOptions,
    ) -> None:
        self.ambiguous_na_fields: set[str] = set()  # In which NA was read as text without evidence.
        self._decoder = decoder or CSV_DECODER
        # A sample publishes no text.
        self._needs_dialect = decoder is None and not options.is_sample
        self._refuses_marks = self._needs_dialect and delimiter in _NONSTANDARD_DELIMITERS
        self._has_quoted_header = f'"{layout.names[layout.source]}"' in header_line
        self._delimiter = delimiter
        self._layout = layout
        self._options = options
        self._skips_initial_space = has_spaced_delimiter(layout.names)
        indices = {layout.source, layout.metadata, *layout.metadata_fields.values()}
        indices.update(layout.text_fields.values())
        self._published_indices = sorted(index for index in indices if index is not None)
        separator, padding = re.escape(delimiter), " *" if self._skips_initial_space else ""
        self._raw_cell_pattern = re.compile(
            rf'{separator}({padding}"[^"]*(?:""[^"]*)*"(?![^{separator}\r\n])|[^{separator}\r\n]*)'
        )
        self._has_escaped_null = False
        self._escape_error: InvalidFileError | None = None
        self._row_number = 0
        self._cells: Sequence[str] = ()
        self._row_text = ""

    def __getstate__(self) -> dict[str, object]:
        """Return the state without the current row."""
        return vars(self) | {"_row_number": 0, "_cells": (), "_row_text": ""}

    def set_row(self, row_number: int, cells: Sequence[str], row_text: str) -> None:
        """Raise InvalidFileError if the row needs a dialect. `cells` may be incomplete."""
        self._row_number, self._cells, self._row_text = row_number, cells, row_text
        if self._refuses_marks and _has_marks(row_text):
            raw_cells = self._split_raw_cells()
            for index in self._published_indices:
                if index < len(raw_cells) and _has_marks(raw_cells[index]):
                    raise self._build_dialect_error(index, WRITER_DECODERS)
        elif self._needs_dialect and "\\" in row_text:
            self._check_database_dump()

    def may_join_rows(self) -> bool:
        """Return whether the row has several lines, and each is a row if no cell is quoted."""
        lines = [line for line in io.StringIO(self._row_text, newline="") if not line.isspace()]
        counts = {line.count(self._delimiter) + 1 for line in lines}
        return self._refuses_marks and len(lines) > 1 and counts == {len(self._layout.names)}

    def decode_source(self, is_exported: bool) -> str:
        """A row that `is_exported` was published, so a label such as "Total" is its source."""
        index = self._layout.source
        cell = self._cells[index]
        if cell[:1] == "'":
            if self._decoder.has_apostrophe_escape(cell):
                return cell[1:]
            if self._needs_dialect and EXPORT_DECODER.has_apostrophe_escape(cell):
                raise self._build_dialect_error(index, _APOSTROPHE_DECODERS)
        if cell != cell.strip():
            # The id depends on the whitespace, so neither keeping nor removing it is safe.
            raise self._build_error(index, f"has leading or trailing whitespace; {ESCAPE_HINT}")
        reason = describe_placeholder(cell)
        if reason and (not is_exported or cell in self._decoder.null_cells or self._is_error(cell)):
            raise self._build_error(index, f"{reason}; {ESCAPE_HINT}")
        return self._unescape_cell(index)

    def decode_field(self, key: str, index: int) -> str | None:
        cell = self._cells[index]
        text = cell.strip()
        if text and text[0] in _MARKER_INITIALS:
            if self._decoder.has_apostrophe_escape(cell):
                return cell[1:]
            if self._needs_dialect and cell[0] == "'" and _is_marker(cell[1:]):
                raise self._build_dialect_error(index, _APOSTROPHE_DECODERS)
            if self._is_error(text):
                raise self._build_error(index, f"is a spreadsheet error; {ESCAPE_HINT}")
            if text in self._decoder.null_cells or (text == "NA" and self._is_na_empty(key, index)):
                return None
        return self._unescape_cell(index).strip() if "\\" in text or '"' in text else text

    def decode_json_text(self, index: int) -> str:
        cell = self._cells[index]
        return "" if cell in self._decoder.null_cells else self._unescape_cell(index)

    def _check_database_dump(self) -> None:
        """Refuse CSV with a database's null marker and, in any row, a published escape."""
        raw_cells = self._split_raw_cells()
        self._has_escaped_null = self._has_escaped_null or "\\N" in raw_cells
        for index in self._published_indices:
            if not self._escape_error and index < len(raw_cells) and has_escapes(raw_cells[index]):
                self._escape_error = self._build_dialect_error(index, _DUMP_DECODERS)
        if self._has_escaped_null and self._escape_error:
            raise self._escape_error

    def _unescape_cell(self, index: int) -> str:
        try:
            return self._decoder.unescape_cell(self._cells[index])
        except ValueError as error:
            raise self._build_error(index, f"{error}; pass another --dialect") from None

    def _is_error(self, text: str) -> bool:
        """In an export that does not escape an error value, it is published text."""
        needs_apostrophe = self._decoder.needs_apostrophe
        return is_error_value(text) and (needs_apostrophe is None or needs_apostrophe(text))

    def _is_na_empty(self, key: str, index: int) -> bool:
        """R writes a missing value as NA, and quotes the text "NA". pandas does not quote it."""
        if index in self._layout.number_indices:
            return False
        if self._decoder.has_backslash_escapes:  # A database has its own null marker.
            return bool(self._options.is_na_empty)
        if self._is_quoted(index):
            return False
        if self._options.is_na_empty is not None:
            return self._options.is_na_empty
        if self._has_quoted_header and self._is_quoted(self._layout.source):
            return True
        if key == "title":
            raise self._build_error(index, f"may be text or a missing value; {NA_HINT}")
        self.ambiguous_na_fields.add(key)
        return False

    def _is_quoted(self, index: int) -> bool:
        return self._decoder.has_quoting and self._split_raw_cells()[index].lstrip()[:1] == '"'

    def _split_raw_cells(self) -> list[str]:
        """Return the cells with their enclosing quotation marks, which `csv` does not report."""
        return self._raw_cell_pattern.findall(self._delimiter + self._row_text)

    def _build_error(self, index: int, reason: str) -> CellError:
        return CellError(self._layout.names[index], f"{reprlib.repr(self._cells[index])} {reason}")

    def _build_dialect_error(self, index: int, decoders: Mapping[str, Decoder]) -> InvalidFileError:
        names_by_result: dict[str, list[str]] = {}
        for name, decoder in decoders.items():
            names_by_result.setdefault(self._describe_result(index, decoder), []).append(name)
        lines = [
            f"row {self._row_number}, column {self._layout.names[index]!r}: the value depends on "
            "the program that wrote the file; pass its --dialect:"
        ]
        for result, (*others, last) in names_by_result.items():
            names = f"{', '.join(others)} or {last}" if others else last
            lines.append(f"  --dialect {names} {result}")
        return InvalidFileError("\n".join(lines))

    def _describe_result(self, index: int, decoder: Decoder) -> str:
        lines = io.StringIO(self._row_text, newline="")
        with contextlib.suppress(csv.Error, ValueError, IndexError):
            rows = decoder.split_rows(lines, self._delimiter, self._skips_initial_space)
            cell = next(iter(rows))[index]
            if cell in decoder.null_cells:
                return "gives no value"
            text = cell[1:] if decoder.has_apostrophe_escape(cell) else decoder.unescape_cell(cell)
            return f"gives: {_format_excerpt(text)}" if text else "gives no value"
        return "cannot decode it"


def has_spaced_delimiter(names: Sequence[str]) -> bool:
    """In the header `source, title, ...`, the space belongs to the delimiter."""
    return all(name.startswith(" ") for name in names[1:])


def _has_marks(text: str) -> bool:
    return '"' in text or "\\" in text


def _is_marker(text: str) -> bool:
    """Return whether `text` is published as a field only after an export's apostrophe."""
    return text in NULL_CELLS or is_error_value(text)


def _format_excerpt(text: str) -> str:
    """Show the part of `text` on which dialects differ, without the escapes that `repr` adds."""
    match = re.search(r'["\\\x00-\x1f]', text)
    center = match.start() if match else 0
    start, stop = max(center - _EXCERPT_CONTEXT_LENGTH, 0), center + _EXCERPT_CONTEXT_LENGTH
    excerpt = re.sub(r"[\x00-\x1f]", lambda match: f"<U+{ord(match[0]):04X}>", text[start:stop])
    return "..." * (start > 0) + excerpt + "..." * (stop < len(text))
