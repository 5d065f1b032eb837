"""Numbers written as text, with one decimal separator for the whole file."""

import math
import re
import reprlib
from collections.abc import Sequence
from decimal import Decimal

import msgspec

from topicring.files.formats import CellError, InvalidFileError, ReadOptions
from topicring.model.json_text import parse_number as parse_json_number

SEPARATOR_NAMES = {".": "point", ",": "comma"}
# One number in 10 ends in a zero that is not written. That the last one does, and none of this many
# others, has a probability of 0.0002.
MIN_REFERENCE_COUNT = 60

_NUMBER_PATTERN = re.compile(r"[+-]?(?=[.,]?[0-9])[0-9]*(?:([.,])[0-9]*)?(?:[eE][+-]?[0-9]+)?")
_INTEGER_PATTERN = re.compile(r"[+-]?[0-9]{1,100}")
_GROUPED_INTEGER_PATTERN = re.compile(r"[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}")
_GROUPING_PATTERN = re.compile(r"[+-]?[1-9][0-9]{0,2}[.,'\s][0-9]{3}")
_LIST_DECODER = msgspec.json.Decoder(list[float])


class NumberParser:
    """Takes the decimal separator from the first number that has one, and refuses the other.

    "1,234" could also be an integer with a thousands separator. Unless the separator is declared,
    or is a point in a format that `has_decimal_points`, another number must rule that out.
    """

    def __init__(self, options: ReadOptions, has_decimal_points: bool) -> None:
        self._options = options
        self._separator = options.decimal_separator
        self._has_decimal_points = has_decimal_points
        self._origin = "--decimal"
        self._is_proven = self._separator is not None
        self._is_confirmed = self._is_proven  # Or implied by the format.

    def parse_plain_numbers(self, cells: list[str]) -> list[float] | None:
        """The fast path for a row of JSON numbers. Return None if it needs `parse_number`."""
        if self._is_confirmed and self._separator == ",":
            text = "\0".join(cells)
            if "." in text:
                return None
            text = text.replace(",", ".").replace("\0", ",")
        else:
            text = ",".join(cells)
            if not self._is_confirmed and "." in text:
                return None
        values = parse_json_list(f"[{text}]")
        return values if values is not None and len(values) == len(cells) else None

    def parse_number(self, cell: object, row_number: int, column: str) -> float:
        if isinstance(cell, Decimal):
            return float(cell)
        if isinstance(cell, int | float) and not isinstance(cell, bool):
            return cell
        text = cell.strip().replace("\N{MINUS SIGN}", "-") if isinstance(cell, str) else ""
        if not (match := _NUMBER_PATTERN.fullmatch(text)):
            actual = "no value" if cell in (None, "") else reprlib.repr(cell)
            hint = "; remove the thousands separators" if _GROUPING_PATTERN.match(text) else ""
            raise CellError(column, f"expected a finite number such as -0.25, got {actual}{hint}")
        if separator := match[1]:
            self._check_separator(separator, text, row_number, column)
        return float(text.replace(",", "."))

    def parse_metadata_number(self, cell: object, row_number: int, column: str) -> float:
        """Like `parse_number`, but an integer stays exact and has no fraction."""
        if isinstance(cell, str) and _INTEGER_PATTERN.fullmatch(cell):
            return int(cell)
        number = self.parse_number(cell, row_number, column)
        if isinstance(number, float) and not math.isfinite(number):
            raise CellError(column, f"expected a finite number, got {reprlib.repr(cell)}")
        if isinstance(number, float) and abs(number) >= 2**53:
            return parse_json_number(str(cell).replace(",", ".").replace("\N{MINUS SIGN}", "-"))
        return int(number) if number == int(number) else number

    def check_ambiguity(self) -> None:
        """Call after the last row."""
        if self._separator is not None and not self._is_confirmed:
            name = SEPARATOR_NAMES[self._separator]
            edit = "save the file without thousands separators"
            raise InvalidFileError(
                f"the {name} in {self._origin} may be a decimal or a thousands separator; "
                + self._options.format_remedy(edit, f"--decimal {name}")
            )

    def _check_separator(self, separator: str, text: str, row_number: int, column: str) -> None:
        if self._separator is None:
            self._separator = separator
            self._origin = f"{reprlib.repr(text)} (row {row_number}, column {column!r})"
        if separator != self._separator:
            raise CellError(
                column,
                f"{reprlib.repr(text)} has a {SEPARATOR_NAMES[separator]}, but {self._origin} "
                f"sets a decimal {SEPARATOR_NAMES[self._separator]}; "
                "use one decimal separator and no thousands separators",
            )
        self._is_proven = self._is_proven or not _GROUPED_INTEGER_PATTERN.fullmatch(text)
        self._is_confirmed = self._is_proven or (separator == "." and self._has_decimal_points)


def is_truncated_number(text: str, others: Sequence[str]) -> bool:
    """Return whether `text` has a shorter fraction than `others` make plausible."""
    if not _NUMBER_PATTERN.fullmatch(text.strip()):
        return False
    length, other_lengths = _measure_fraction(text), list(map(_measure_fraction, others))
    if length == 1:  # Only the separator, as in "0."
        return 1 not in other_lengths
    return len(others) >= MIN_REFERENCE_COUNT and length < min(other_lengths)


def _measure_fraction(text: str) -> int:
    """Return the number of characters from the decimal separator on."""
    return len(text.strip().lstrip("+-\N{MINUS SIGN}").lstrip("0123456789"))


def parse_json_list(text: str) -> list[float] | None:
    try:
        return _LIST_DECODER.decode(text)
    except msgspec.DecodeError:
        return None


def split_list(text: str) -> list[str]:
    """Split a list as NumPy, PostgreSQL or a person writes it: "[1. 2.]", "{1,2}", "0,5; 2"."""
    text = text.strip()
    if text[:1] + text[-1:] in ("[]", "()", "{}"):
        text = text[1:-1]
    return text.split(next((delimiter for delimiter in ";," if delimiter in text), None))
