"""Conversion of one row's cells, from any format, to the fields of a descriptor."""

import operator
import reprlib
from collections.abc import Sequence
from typing import Any

import msgspec

from topicring.files.columns import Layout, normalize_name
from topicring.files.decoders import NULL_CELLS
from topicring.files.formats import CellError
from topicring.files.metadata import is_same_value, truncate_fields
from topicring.files.numbers import NumberParser, parse_json_list, split_list
from topicring.files.spreadsheet import (
    describe_placeholder,
    is_error_value,
    is_missing_value,
)
from topicring.files.text_cells import TextCellDecoder
from topicring.model.descriptor import encode_metadata, validate_source
from topicring.model.encoder import TEXT_DIGEST_FIELD, validate_text
from topicring.model.errors import InvalidRequestError
from topicring.model.json_text import decode_json

_NUMBER_TYPES = frozenset((int, float))


class CellParser:
    """Each method raises CellError for an invalid cell.

    A row that `is_exported` was published before, so text that looks like a placeholder is data.
    """

    def __init__(
        self,
        numbers: NumberParser,
        text_cells: TextCellDecoder | None,
        truncated_fields: Sequence[str],
        max_metadata_bytes: int,
    ) -> None:
        self._max_metadata_bytes = max_metadata_bytes
        self.truncated_row_count = 0
        self._numbers = numbers
        self._text_cells = text_cells
        self._truncated_fields = frozenset(map(normalize_name, truncated_fields))

    def parse_source(self, layout: Layout, cells: Sequence[Any], is_exported: bool) -> str:
        cell, column = cells[layout.source], layout.names[layout.source]
        source: str = self._text_cells.decode_source(is_exported) if self._text_cells else cell
        try:
            validate_source(source)
        except InvalidRequestError as error:
            raise CellError(column, error) from None
        if self._text_cells or is_exported:
            return source
        # A typed format has no comments or footers, but its writer can turn a null into text.
        if is_missing_value(source) or is_error_value(source):
            reason = describe_placeholder(source)
            raise CellError(column, f"{reprlib.repr(cell)} {reason}; remove the row")
        return source

    def parse_vector(self, row_number: int, layout: Layout, cells: Sequence[Any]) -> list[float]:
        """Return the coordinates. Their count and magnitudes are checked later, in bulk."""
        if len(layout.vector) == 1:
            (index,) = layout.vector
            return self._parse_list(cells[index], row_number, layout.names[index])
        values = list(operator.itemgetter(*layout.vector)(cells))
        if self._text_cells:
            if vector := self._numbers.parse_plain_numbers(values):
                return vector
        elif _NUMBER_TYPES.issuperset(map(type, values)):
            return values
        return [
            self._numbers.parse_number(cells[index], row_number, layout.names[index])
            for index in layout.vector
        ]

    def parse_text(self, layout: Layout, cells: Sequence[Any]) -> str:
        """Return the text columns' values, one on each line. A list has a line for each item."""
        lines: list[str] = []
        for name, index in layout.text_fields.items():
            cell = self._text_cells.decode_field(name, index) if self._text_cells else cells[index]
            for value in cell if isinstance(cell, list) else [cell]:
                if isinstance(value, dict | list):
                    raise CellError(layout.names[index], f"expected text, got {reprlib.repr(cell)}")
                if value is not None:
                    lines += filter(None, map(str.strip, str(value).splitlines()))
        try:
            return validate_text("\n".join(lines))
        except InvalidRequestError as error:
            raise CellError(" + ".join(layout.text_fields), error) from None

    def parse_metadata(
        self, row_number: int, layout: Layout, cells: Sequence[Any], text_digest: str | None
    ) -> bytes:
        """Return the JSON object that merges the `metadata` column and the published columns."""
        metadata: dict[str, Any] = {}
        columns = []
        if layout.metadata is not None and (cell := cells[layout.metadata]) not in (None, ""):
            column = layout.names[layout.metadata]
            if self._text_cells:
                cell = self._text_cells.decode_json_text(layout.metadata)
            if metadata := _parse_object(cell, column):
                columns.append(column)
        for key, index in layout.metadata_fields.items():
            value, column = cells[index], layout.names[index]
            if self._text_cells:
                value = self._text_cells.decode_field(key, index)
            if value is None or value == "":
                continue
            if index in layout.number_indices:
                if isinstance(value, str) and is_missing_value(value):
                    continue
                value = self._numbers.parse_metadata_number(value, row_number, column)
            columns.append(column)
            if metadata.get(key) is None:
                metadata[key] = value
            elif not is_same_value(value, metadata[key]):
                raise CellError(
                    column,
                    f"{reprlib.repr(value)} conflicts with {reprlib.repr(metadata[key])}, "
                    f"the value of {key!r} in the metadata column",
                )
        if text_digest:
            metadata[TEXT_DIGEST_FIELD] = text_digest
        try:
            return encode_metadata(metadata, self._max_metadata_bytes)
        except InvalidRequestError as error:
            return self._truncate_metadata(metadata, " + ".join(columns), error)

    def _truncate_metadata(self, metadata: dict[str, Any], columns: str, error: Exception) -> bytes:
        texts = {key: value for key, value in metadata.items() if isinstance(value, str)}
        keys = [key for key in texts if normalize_name(key) in self._truncated_fields]
        if encoded := truncate_fields(metadata, keys, self._max_metadata_bytes):
            self.truncated_row_count += 1
            return encoded
        if others := [key for key in texts if key not in (*keys, TEXT_DIGEST_FIELD)]:
            longest_key = max(others, key=lambda key: len(texts[key]))
            raise CellError(columns, f"{error}; to shorten it, pass --truncate {longest_key!r}")
        raise CellError(columns, error)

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


def _parse_object(cell: object, column: str) -> dict[str, Any]:
    value = cell
    if isinstance(cell, str):
        try:
            value = decode_json(cell)
        except (msgspec.DecodeError, RecursionError) as error:
            if cell.strip() in ("", "NA", *NULL_CELLS):
                return {}
            raise CellError(
                column, f"expected a JSON object, got {reprlib.repr(cell)}: {error}"
            ) from None
    if value is None:
        return {}
    if not isinstance(value, dict):
        raise CellError(column, f"expected a JSON object, got {reprlib.repr(cell)}")
    return value
