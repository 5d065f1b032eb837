"""What the text of a CSV or TSV cell means, which depends on the program that wrote the file.

The evidence is how the cells are quoted, and which backslash sequences occur. Without evidence or
an option, a cell with two meanings is refused.
"""

import itertools
import re
import reprlib
from collections.abc import Iterable, Iterator, Sequence

from topicring.client.files.columns import Layout
from topicring.client.files.completeness import is_exported_line
from topicring.client.files.formats import NA_HINT, CellError, InvalidFileError, ReadOptions
from topicring.client.files.quoting import OptionalQuoting
from topicring.client.files.spreadsheet import (
    describe_placeholder,
    escape_cell,
    is_always_escaped,
    is_error_value,
    is_escaped,
    is_formula,
    is_quotation,
    is_quoted_hashtag,
)

# How databases and pandas write an empty cell. Not "NA" or "None": a country and a licence.
NULL_CELLS = frozenset(("NULL", "\\N", "NaN", "<NA>"))

# The first characters of these, of NA, of spreadsheet errors and of an escape.
_MARKER_INITIALS = "N\\<#E'"
_ESCAPE_HINT = "remove it, or start the cell with an apostrophe to keep it"
DUMP_HINT = (
    "pass --backslashes escape for a text dump by PostgreSQL or MySQL, or else --backslashes text"
)
_AMBIGUOUS_APOSTROPHE = (
    "starts with an apostrophe that may be an escape; pass --apostrophes escape "
    "for an export by 0.4.0, or --apostrophes text for one by 0.3.0"
)
# What PostgreSQL's COPY and MySQL write after a backslash.
_BACKSLASH_ESCAPES = dict(zip("\\bfnrtv0\n\r", "\\\b\f\n\r\t\v\0\n\r", strict=True))
_BACKSLASH_PATTERN = re.compile(r"\\(.?)", re.DOTALL)
_DUMP_DELIMITERS = "\t|"
_DOUBLED_MARK_PATTERN = re.compile(r'\w""|""\w')  # Not an empty string, as in alt="".


class Dialect:
    """Decodes the cells of the row that was last passed to `set_row`."""

    def __init__(self, header_line: str, delimiter: str, layout: Layout, options: ReadOptions):
        self._is_text_dump = options.has_backslash_escapes and delimiter in _DUMP_DELIMITERS
        self.has_quoting = options.has_quoting and not self._is_text_dump
        self.ambiguous_na_fields: set[str] = set()  # In which NA was read as text without evidence.
        # Exported rows with a leading apostrophe that is text in 0.3.0, but an escape in 0.4.0.
        self.quotation_row_numbers: set[int] = set()
        self._has_export_header = is_exported_line(header_line)
        self._has_quoted_header = f'"{layout.names[layout.source]}"' in header_line
        self._delimiter = delimiter
        self._escapes = _BACKSLASH_ESCAPES | {delimiter: delimiter}
        self._layout = layout
        self._options = options
        self._row_number = 0
        self._cells: Sequence[str] = ()
        self._row_text = ""
        self._has_dump_null = False
        self._has_literal_backslash = False
        self._continuation_row_number = 0  # Follows the last line that ended in a backslash.
        self._possible_escapes: dict[bool, str] = {}  # The first cell, by whether it is quoted.
        self._has_required_quoting = '"' in header_line  # A text dump has no such cell.
        self._has_carriage_return = "\r" in header_line  # The last row may have no line break.
        self._optional_quoting = {
            index: OptionalQuoting() for index in layout.metadata_fields.values()
        }
        # readr's write_tsv doubles each quotation mark, and quotes no cell.
        self._may_double_marks = self.has_quoting and delimiter == "\t" and not options.is_sample
        self._doubled_mark: str | None = None  # The first published cell with one.
        self._has_release_0_3_cell = False
        self._release_0_4_escape: str | None = None  # The first that 0.3.0 did not write.

    def join_escaped_cells(self, rows: Iterable[list[str]]) -> Iterator[list[str]]:
        """Undo each split at a delimiter or a line break that a backslash escapes."""
        if not self._is_text_dump:
            yield from rows
            return
        cells: list[str] = []
        parts: list[str] = []  # Of the unfinished cell.
        for row in rows:
            for number, part in enumerate(row or [""], 1):
                parts.append(part)
                if _ends_in_escape(part):
                    parts.append(self._delimiter if number < len(row) else "\n")
                else:
                    cells.append("".join(parts))
                    parts = []
            if not parts:
                yield cells
                cells = []
        if parts:
            yield [*cells, "".join(parts[:-1])]

    def may_continue_row(self, cells: Sequence[str]) -> bool:
        """Return whether `--backslashes escape` would join a cell with the following text."""
        is_undecided = self._options.has_backslash_escapes is None
        return (
            is_undecided
            and self._delimiter in _DUMP_DELIMITERS
            and any(map(_ends_in_escape, cells))
        )

    def set_row(self, row_number: int, cells: Sequence[str], row_text: str) -> None:
        self._row_number, self._cells, self._row_text = row_number, cells, row_text
        if self._options.has_backslash_escapes is None:
            # A complete row does not continue a cell.
            self._has_literal_backslash |= row_number == self._continuation_row_number
            if "\\" in row_text:
                self._record_backslashes()
            if self._delimiter in _DUMP_DELIMITERS:
                self._record_quotation_marks()
        if self._may_double_marks and '"' in row_text:
            self._record_doubled_marks()
        # Later releases quote the id only in the last row.
        if self._has_export_header and row_text.startswith('"'):
            for index in (self._layout.source, *self._layout.metadata_fields.values()):
                if not cells[index].startswith("'") and escape_cell(cells[index]) != cells[index]:
                    self._has_release_0_3_cell |= self._is_written_by_export(index)

    def decode_source(self, is_exported: bool) -> str:
        """A row that `is_exported` was published, so a label such as "Total" is its source."""
        index = self._layout.source
        cell = self._cells[index]
        if self._has_apostrophe_escape(index, is_exported):
            return self.decode_backslashes(index)[1:]
        if cell != cell.strip():
            # The id depends on the whitespace, so neither keeping nor removing it is safe.
            raise self._build_error(index, f"has leading or trailing whitespace; {_ESCAPE_HINT}")
        reason = describe_placeholder(cell)
        may_be_placeholder = not is_exported or cell in NULL_CELLS or is_error_value(cell)
        if reason and may_be_placeholder and not self._is_written_by_export(index):
            raise self._build_error(index, f"{reason}; {_ESCAPE_HINT}")
        return self.decode_backslashes(index)

    def decode_field(self, key: str, is_exported: bool) -> str | None:
        index = self._layout.metadata_fields[key]
        text = self._cells[index].strip()
        if text and text[0] in _MARKER_INITIALS:
            if self._has_apostrophe_escape(index, is_exported):
                return self.decode_backslashes(index)[1:]
            if is_error_value(text) and not self._is_written_by_export(index):
                raise self._build_error(index, f"is a spreadsheet error; {_ESCAPE_HINT}")
            if text in NULL_CELLS and not self._is_written_by_export(index):
                return None
            if text == "NA" and self._is_na_empty(key, index):
                return None
        return self.decode_backslashes(index).strip() if "\\" in text else text

    def decode_backslashes(self, index: int) -> str:
        cell = self._cells[index]
        if not self._options.has_backslash_escapes or cell == "\\N":
            return cell
        try:
            return _BACKSLASH_PATTERN.sub(lambda match: self._escapes[match[1]], cell)
        except KeyError as error:
            raise self._build_error(index, f"has the unknown escape \\{error.args[0]}") from None

    def check_ambiguity(self) -> None:
        """Call after the last row."""
        if self._release_0_4_escape and (self._has_release_0_3_cell or self.quotation_row_numbers):
            raise InvalidFileError(self._release_0_4_escape)
        if self._may_double_marks and self._doubled_mark:
            raise InvalidFileError(
                f"{self._doubled_mark}, as R's readr::write_tsv writes them; write the file with "
                'quote = "needed", or pass --no-quoting to publish them doubled'
            )
        if self._has_literal_backslash:
            return
        for is_quoted, location in self._possible_escapes.items():
            if self._has_dump_null or (not is_quoted and self._delimiter in _DUMP_DELIMITERS):
                raise InvalidFileError(f"{location}; {DUMP_HINT}")
        if self._has_required_quoting and not self._has_dump_null:
            return
        has_rule = any(column.has_enough_examples() for column in self._optional_quoting.values())
        for index, column in self._optional_quoting.items():
            example = (
                column.first_quoted
                if self._has_dump_null
                else column.find_unexplained_cell(has_rule)
            )
            if example:
                raise InvalidFileError(
                    f"row {example[0]}, column {self._layout.names[index]!r}: "
                    f"{reprlib.repr(example[1])} is in quotation marks that may be text; "
                    f"{DUMP_HINT}, which removes them"
                )

    def _record_backslashes(self) -> None:
        layout = self._layout
        published_indices = (layout.source, layout.metadata, *layout.metadata_fields.values())
        for index, is_quoted in enumerate(self._find_quoted_cells()):
            cell = self._cells[index]
            if cell == "\\N" and not is_quoted:
                self._has_dump_null = True
            elif "\\" in cell:
                if index == len(self._cells) - 1 and not is_quoted and _ends_in_escape(cell):
                    self._continuation_row_number = self._row_number + 1
                    cell += "\n"  # MySQL escapes a line break with a backslash before it.
                if not _BACKSLASH_ESCAPES.keys() >= set(_BACKSLASH_PATTERN.findall(cell)):
                    self._has_literal_backslash = True
                elif index in published_indices and is_quoted not in self._possible_escapes:
                    error = self._build_error(index, "has backslashes that may be escapes")
                    self._possible_escapes[is_quoted] = f"row {self._row_number}, {error}"

    def _record_doubled_marks(self) -> None:
        if '"' in self._row_text.replace('""', ""):
            self._may_double_marks = False
            return
        for index in (self._layout.source, *self._layout.metadata_fields.values()):
            if not self._doubled_mark and _DOUBLED_MARK_PATTERN.search(self._cells[index]):
                error = self._build_error(index, "has doubled quotation marks")
                self._doubled_mark = f"row {self._row_number}, {error}"

    def _record_quotation_marks(self) -> None:
        """A text dump quotes nothing. A writer that quotes the source quotes all strings."""
        is_quoted = self._find_quoted_cells() if '"' in self._row_text else []
        if is_quoted and is_quoted[self._layout.source]:
            return
        for index in itertools.compress(itertools.count(), is_quoted):
            cell = self._cells[index]
            if not set(cell).isdisjoint(f'{self._delimiter}"\r\n'):
                self._has_required_quoting = True
            elif index in self._optional_quoting and _is_plain_text(cell):
                column = self._optional_quoting[index]
                column.add_quoted_cell(self._row_number, cell, self._has_carriage_return)
        for index, column in self._optional_quoting.items():
            if not (is_quoted and is_quoted[index]) and _is_plain_text(self._cells[index]):
                column.add_unquoted_cell(self._cells[index])

    def _has_apostrophe_escape(self, index: int, is_exported: bool) -> bool:
        cell = self.decode_backslashes(index)
        if not is_escaped(cell):
            return False
        if is_exported and is_always_escaped(cell):
            return True
        if self._options.has_apostrophe_escapes is not None:
            return self._options.has_apostrophe_escapes
        if is_quotation(cell):
            if is_exported and not is_quoted_hashtag(cell):
                raise self._build_error(index, _AMBIGUOUS_APOSTROPHE)
            if is_exported:
                self.quotation_row_numbers.add(self._row_number)
            return False
        if is_formula(cell) and not describe_placeholder(cell[1:]):
            raise self._build_error(
                index,
                "starts with an apostrophe that may only keep a spreadsheet from evaluating it; "
                "pass --apostrophes escape to remove it, or --apostrophes text to keep it",
            )
        if is_exported and not self._release_0_4_escape:
            error = self._build_error(index, _AMBIGUOUS_APOSTROPHE)
            self._release_0_4_escape = f"row {self._row_number}, {error}"
        return True

    def _is_na_empty(self, key: str, index: int) -> bool:
        """R writes a missing value as NA, and quotes the text "NA". pandas does not quote it."""
        is_quoted = self._find_quoted_cells()
        if is_quoted[index] or index in self._layout.number_indices:
            return False
        if self._options.is_na_empty is not None:
            return self._options.is_na_empty
        if self._has_quoted_header and is_quoted[self._layout.source]:
            return True
        if key == "title":
            raise self._build_error(index, f"may be text or a missing value; {NA_HINT}")
        self.ambiguous_na_fields.add(key)
        return False

    def _is_written_by_export(self, index: int) -> bool:
        return (
            self._has_export_header
            and is_exported_line(self._row_text)
            and self._find_quoted_cells()[index]
        )

    def _find_quoted_cells(self) -> list[bool]:
        """`csv` does not report this, but the lengths of the cells locate them in the row."""
        if not self.has_quoting:
            return [False] * len(self._cells)
        text, offset, flags = self._row_text, 0, []
        for cell in self._cells:
            while text.startswith(" ", offset) and not cell.startswith(" "):
                offset += 1  # The space belongs to the delimiter.
            flags.append(text.startswith('"', offset))
            offset += len(cell) + 1 + (cell.count('"') + 2 if flags[-1] else 0)
        return flags

    def _build_error(self, index: int, reason: str) -> CellError:
        return CellError(self._layout.names[index], f"{reprlib.repr(self._cells[index])} {reason}")


def _ends_in_escape(text: str) -> bool:
    return (len(text) - len(text.rstrip("\\"))) % 2 == 1


def _is_plain_text(cell: str) -> bool:
    """Return whether `cell` has the same value with and without quoting."""
    return cell == cell.strip() and cell not in ("", "NA") and cell not in NULL_CELLS
