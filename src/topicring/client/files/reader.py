"""Reading and validating a descriptor file of any format, one batch at a time."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, BinaryIO, cast

from topicring.client.files.cells import CellParser
from topicring.client.files.columns import Layout, Record
from topicring.client.files.delimited import DelimitedReader
from topicring.client.files.formats import (
    CellError,
    InvalidFileError,
    ProgressCallback,
    ReadOptions,
    ignore_progress,
)
from topicring.client.files.json_lines import JsonLinesReader
from topicring.client.files.numbers import NumberParser
from topicring.client.files.records import RecordReader
from topicring.client.files.rows import ConflictDetector, Row, pack_vectors
from topicring.curve.interval import KEY_BYTES
from topicring.model import api
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Metric
from topicring.model.vectors import MAX_MAGNITUDE, canonicalize_vector, canonicalize_vectors

MAX_REPORTED_ROWS = 20

# Small enough that a batch's Python objects stay in the CPU cache.
_VALIDATION_ROW_COUNT = 500

# A row's number, layout, source, unchecked coordinates and metadata.
_ParsedRow = tuple[int, Layout, str, list[float], bytes]


class DescriptorReader:
    """Reads `stream` once. The attributes describe the file after `read_batches` has ended."""

    def __init__(self, stream: BinaryIO, exchange: api.Exchange, options: ReadOptions) -> None:
        self.row_count = 0
        self.records = _get_reader_type(options)(stream, exchange, options)
        self._options = options
        self._dimensions = exchange.dimensions
        self._metric = cast(Metric, exchange.metric)
        self._ignored_columns: dict[str, None] = {}
        self._missing_columns = set(options.metadata_columns)
        self._exported_publisher: object = None
        self._conflicts = ConflictDetector()
        self._errors: list[tuple[int, str]] = []

    @property
    def ignored_columns(self) -> list[str]:
        return list(self._ignored_columns)

    def read_batches(self, on_progress: ProgressCallback = ignore_progress) -> Iterator[list[Row]]:
        """Yield the rows, or raise InvalidFileError.

        Some checks need the whole file: publish nothing before the iteration has ended.
        """
        records = self.records.read_records()
        numbers = NumberParser(
            self._options.decimal_separator, self.records.conventional_decimal_separator
        )
        parsed_rows = self._parse_records(records, CellParser(numbers, self.records.has_text_cells))
        while batch := list(itertools.islice(parsed_rows, _VALIDATION_ROW_COUNT)):
            rows = self._canonicalize_batch(batch)
            self.row_count += len(rows)
            on_progress("Validating", *self.records.get_progress())
            if not self._errors:
                yield rows
        if self._errors and self.records.may_end_mid_row:
            raise self._build_error("the last row has no line break, so the file may be truncated")
        if self._errors:
            raise self._build_error()
        numbers.check_ambiguity()
        self._conflicts.check_conflicts()
        if self._missing_columns and self.row_count:
            raise InvalidFileError(
                f"--metadata-column {min(self._missing_columns)!r} is not in the file; "
                f"the unused columns are {self.ignored_columns}"
            )

    def _parse_records(self, records: Iterable[Record], parser: CellParser) -> Iterator[_ParsedRow]:
        previous_layout = None
        for row_number, layout, cells in records:
            if layout is None:
                self._add_error(row_number, f"row {row_number}: {cells}")
                continue
            if layout is not previous_layout:
                self._record_layout(previous_layout := layout)
            if layout.id_and_publisher:
                self._check_publisher(row_number, cells, *layout.id_and_publisher)
            try:
                source = parser.parse_source(layout, cells)
                vector = parser.parse_vector(row_number, layout, cells)
                yield row_number, layout, source, vector, parser.parse_metadata(layout, cells)
            except CellError as error:
                self._add_error(row_number, f"row {row_number}, {error}")

    def _record_layout(self, layout: Layout) -> None:
        self._ignored_columns.update(dict.fromkeys(layout.ignored_names))
        self._missing_columns.intersection_update(layout.missing_metadata_columns)

    def _check_publisher(
        self, row_number: int, cells: Sequence[Any], id_index: int, publisher_index: int
    ) -> None:
        """Refuse an export of several publishers: one token would republish all of their rows."""
        publisher = cells[publisher_index]
        if publisher == self._exported_publisher or len(str(cells[id_index])) != 2 * KEY_BYTES:
            return
        if self._exported_publisher is not None:
            raise InvalidFileError(
                f"row {row_number}, column 'publisher': the file is an export of several "
                f"publishers ({self._exported_publisher!r}, {publisher!r}); "
                "create it with `topicring export --publisher NAME`"
            )
        self._exported_publisher = publisher

    def _canonicalize_batch(self, batch: list[_ParsedRow]) -> list[Row]:
        row_numbers, _, sources, coordinates, metadata = zip(*batch, strict=True)
        try:
            vectors = canonicalize_vectors(coordinates, self._dimensions, self._metric)
        except InvalidRequestError:
            for row_number, layout, _, vector, _ in batch:
                self._check_vector(row_number, layout, vector)
            if not self._errors:
                raise
            return []
        rows = list(zip(sources, pack_vectors(vectors), metadata, strict=True))
        self._conflicts.add_rows(row_numbers, rows)
        return rows

    def _check_vector(self, row_number: int, layout: Layout, vector: list[float]) -> None:
        try:
            canonicalize_vector(vector, self._dimensions, self._metric)
        except InvalidRequestError as error:
            cell_error = CellError(_find_invalid_column(layout, vector), error)
            self._add_error(row_number, f"row {row_number}, {cell_error}")

    def _add_error(self, row_number: int, message: str) -> None:
        self._errors.append((row_number, message))
        if len(self._errors) == MAX_REPORTED_ROWS:
            raise self._build_error(f"validation stopped after {MAX_REPORTED_ROWS} invalid rows")

    def _build_error(self, *last_lines: str) -> InvalidFileError:
        lines = [message for _, message in sorted(self._errors)]
        return InvalidFileError("\n".join((*lines, *last_lines)))


def _get_reader_type(options: ReadOptions) -> type[RecordReader]:
    if options.file_format == "parquet":
        # Imported here because loading pyarrow would slow every run on a small text file.
        from topicring.client.files.parquet import ParquetReader

        return ParquetReader
    return JsonLinesReader if options.file_format == "jsonl" else DelimitedReader


def _find_invalid_column(layout: Layout, vector: list[float]) -> str:
    names = [layout.names[index] for index in layout.vector]
    if len(names) == 1:
        return names[0]
    for name, value in zip(names, vector, strict=True):
        if not abs(value) <= MAX_MAGNITUDE:
            return name
    return f"{names[0]}..{names[-1]}"
