"""Conversion of one row's cells, from any format, to the fields of a descriptor."""

import math
import reprlib
from collections.abc import Sequence
from typing import Any

import msgspec

from topicring.client.files.columns import Layout
from topicring.client.files.formats import CellError
from topicring.client.files.numbers import NumberParser, parse_json_list, split_list
from topicring.client.files.spreadsheet import is_escaped, is_total_label, unescape_cell
from topicring.model.descriptor import encode_metadata, validate_source
from topicring.model.errors import InvalidRequestError

_NUMBER_TYPES = frozenset((int, float))


class CellParser:
    """Each method raises CellError for an invalid cell."""

    def __init__(self, numbers: NumberParser, has_text_cells: bool) -> None:
        self._numbers = numbers
        self._has_text_cells = has_text_cells

    def parse_source(self, layout: Layout, cells: Sequence[Any]) -> str:
        cell = cells[layout.source]
        source: str = unescape_cell(cell) if self._has_text_cells else cell
        try:
            validate_source(source)
        except InvalidRequestError as error:
            raise CellError(layout.names[layout.source], error) from None
        if self._has_text_cells and (reason := _describe_ambiguity(cell, source)):
            raise CellError(
                layout.names[layout.source],
                f"{reprlib.repr(cell)} {reason}; "
                "remove it, or start the cell with an apostrophe to keep it",
            )
        return source

    def parse_vector(self, row_number: int, layout: Layout, cells: Sequence[Any]) -> list[float]:
        """Return the coordinates. Their count and magnitudes are checked later, in bulk."""
        if len(layout.vector) == 1:
            (index,) = layout.vector
            return self._parse_list(cells[index], row_number, layout.names[index])
        values = [cells[index] for index in layout.vector]
        if self._has_text_cells:
            if vector := self._numbers.parse_plain_numbers(values):
                return vector
        elif _NUMBER_TYPES.issuperset(map(type, values)):
            return values
        return [
            self._numbers.parse_number(cells[index], row_number, layout.names[index])
            for index in layout.vector
        ]

    def parse_metadata(self, layout: Layout, cells: Sequence[Any]) -> bytes:
        """Return the JSON object that merges the `metadata` column and the published columns."""
        metadata: dict[str, Any] = {}
        columns = []
        if layout.metadata is not None:
            column = layout.names[layout.metadata]
            if metadata := _parse_object(cells[layout.metadata], column):
                columns.append(column)
        for key, index in layout.metadata_fields.items():
            value = unescape_cell(cells[index]) if self._has_text_cells else cells[index]
            if value is None or value == "" or (isinstance(value, float) and math.isnan(value)):
                continue
            columns.append(layout.names[index])
            if metadata.setdefault(key, value) != value:
                raise CellError(
                    columns[-1],
                    f"{reprlib.repr(value)} conflicts with {reprlib.repr(metadata[key])}, "
                    f"the value of {key!r} in the metadata column",
                )
        try:
            return encode_metadata(metadata)
        except InvalidRequestError as error:
            raise CellError(" + ".join(columns), error) from None

    def _parse_list(self, cell: object, row_number: int, column: str) -> list[float]:
        if isinstance(cell, str):
            if vector := parse_json_list(cell):
                return vector
            cell = split_list(cell)
        if not isinstance(cell, list):
            raise CellError(column, f"expected a list of numbers, got {reprlib.repr(cell)}")
        if _NUMBER_TYPES.issuperset(map(type, cell)):
            return cell
        return [self._numbers.parse_number(value, row_number, column) for value in cell]


def _describe_ambiguity(cell: str, source: str) -> str | None:
    if source == cell:
        return "marks a row of totals" if is_total_label(source) else None
    # The id depends on the whitespace, so neither keeping nor removing it is a safe default.
    return None if is_escaped(cell) else "has leading or trailing whitespace"


def _parse_object(cell: object, column: str) -> dict[str, Any]:
    value = cell
    if isinstance(cell, str):
        try:
            value = msgspec.json.decode(cell) if cell.strip() else None
        except (msgspec.DecodeError, RecursionError) as error:
            raise CellError(
                column, f"expected a JSON object, got {reprlib.repr(cell)}: {error}"
            ) from None
    if value is None:
        return {}
    if not isinstance(value, dict):
        raise CellError(column, f"expected a JSON object, got {reprlib.repr(cell)}")
    return value
