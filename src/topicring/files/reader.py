"""Reading and validating a descriptor file of any format, one batch at a time."""

import itertools
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import BinaryIO, cast

import msgspec
import numpy as np

from topicring.client.sync_client import Client
from topicring.files.cells import CellParser
from topicring.files.columns import EXPORT_NAMES, Layout, Record, normalize_name
from topicring.files.decoders import DECODERS, WRITER_DECODERS
from topicring.files.delimited import DelimitedReader
from topicring.files.export_record import PARTIAL_MARK_NAME, RECORD_NAME
from topicring.files.formats import (
    CellError,
    InvalidFileError,
    ProgressCallback,
    ReadOptions,
    ignore_progress,
)
from topicring.files.json_lines import JsonLinesReader
from topicring.files.numbers import NumberParser
from topicring.files.publishers import PublisherResolver, get_exported_id
from topicring.files.records import RecordReader
from topicring.files.rows import Row, compute_identities, pack_vectors
from topicring.files.text_vectors import TextVectors
from topicring.model import api
from topicring.model.descriptor import EMPTY_METADATA
from topicring.model.encoder import compute_encoder_digest, compute_text_digest, format_topic_space
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Metric
from topicring.model.topic_space import check_topic_space
from topicring.model.vectors import MAX_MAGNITUDE, canonicalize_vector, canonicalize_vectors

MAX_REPORTED_ROWS = 20

# Small enough that a batch's Python objects stay in the CPU cache.
_VALIDATION_ROW_COUNT = 500


class _ParsedRow(msgspec.Struct, gc=False):
    row: Row  # Without its vector.
    layout: Layout
    coordinates: list[float]  # Unchecked. Empty if the row has a text.
    is_truncated: bool


class DescriptorReader:
    """Reads `stream` once. The attributes describe the file after `read_batches` has ended.

    Without `publishers`, the rows have no publisher and can be read, but not registered.
    With text columns, the rows lack their vectors, which the caller gets from `text_vectors`.
    """

    def __init__(
        self,
        stream: BinaryIO,
        exchange: api.Exchange,
        options: ReadOptions,
        publishers: PublisherResolver | None = None,
        text_vectors: TextVectors | None = None,
    ) -> None:
        self.text_vectors = text_vectors
        self._encoder_digest = compute_encoder_digest(exchange.encoder) if exchange.encoder else b""
        self.exchange_id = exchange.exchange_id
        self.row_count = 0
        self.truncated_row_count = 0
        # Otherwise, a last row that is cut inside that cell can equal the whole row.
        self.is_last_cell_published = True
        # The first row that has no id, or not the id of its publisher, source and vector.
        self.edited_row_number: int | None = None
        self.publishers = publishers or PublisherResolver("")
        self._has_publishers = publishers is not None
        self.records = _get_reader_type(options)(stream, exchange, options)
        self._exchange = exchange
        self._options = options
        self._dimensions = exchange.dimensions
        self._metric = cast(Metric, exchange.metric)
        self._ignored_columns: dict[str, None] = {}
        self._missing_columns = {
            **dict.fromkeys(options.metadata_columns, "--metadata-column"),
            **dict.fromkeys(options.number_columns, "--number-column"),
            **dict.fromkeys(options.text_columns, "--text-column"),
        }
        self._errors: list[tuple[int, str]] = []

    def __getstate__(self) -> dict[str, object]:
        """Return all that `read_block` depends on, without the counts to which it adds."""
        return vars(self) | {"row_count": 0, "truncated_row_count": 0, "text_vectors": None}

    @property
    def ignored_columns(self) -> list[str]:
        is_restore = self.publishers.keeps_publishers and self.publishers.exported_publishers
        used_names = RECORD_NAME, PARTIAL_MARK_NAME, *(EXPORT_NAMES if is_restore else ())
        return [name for name in self._ignored_columns if normalize_name(name) not in used_names]

    @property
    def has_lost_record(self) -> bool:
        """Whether the rows are of an incomplete export, and nothing says what that lacks."""
        if self.records.export_records or self._options.ignores_export_record:
            return False
        return PARTIAL_MARK_NAME in map(normalize_name, self._ignored_columns)

    @property
    def ambiguous_na_fields(self) -> set[str]:
        return self.records.text_cells.ambiguous_na_fields if self.records.text_cells else set()

    def read_batches(self, on_progress: ProgressCallback = ignore_progress) -> Iterator[list[Row]]:
        """Yield the rows, or raise InvalidFileError.

        Some checks need the whole file: publish nothing before the iteration has ended.
        """
        return self._validate_batches(self._parse_file(), on_progress)

    def read_block(self, records: Iterable[Record]) -> list[Row]:
        """Return the rows of `records`, or raise InvalidFileError. Call it only on a copy."""
        batches = self._validate_batches(self._parse_batches(records), None)
        rows = list(itertools.chain.from_iterable(batches))
        if self._errors:
            raise self._build_error()
        return rows

    def read_texts(self) -> Iterator[str]:
        """Like `read_batches`, but yield only each row's text."""
        return (item.row.text for batch in self._parse_file() for item in batch)

    def _validate_batches(
        self, batches: Iterable[list[_ParsedRow]], on_progress: ProgressCallback | None
    ) -> Iterator[list[Row]]:
        for batch in batches:
            rows = [item.row for item in batch]
            if not self._options.text_columns:
                matrix = _stack_vectors([item.coordinates for item in batch], self._dimensions)
                self._canonicalize_batch(batch, matrix)
            if on_progress:
                on_progress("Validating", *self.records.get_progress())
            if not self._errors:
                self.edited_row_number = self.edited_row_number or self._find_edited_row(rows)
                yield rows

    def _parse_batches(self, records: Iterable[Record]) -> Iterator[list[_ParsedRow]]:
        parser = CellParser(
            self._numbers,
            self.records.text_cells,
            self._options.truncated_fields,
            self._exchange.max_metadata_bytes,
        )
        parsed_rows = self._parse_records(records, parser)
        while batch := list(itertools.islice(parsed_rows, _VALIDATION_ROW_COUNT)):
            self.row_count += len(batch)
            yield batch
        self.truncated_row_count += parser.truncated_row_count

    def _parse_file(self) -> Iterator[list[_ParsedRow]]:
        _check_dialect(self._options)
        records = self.records.read_records()
        self._numbers = NumberParser(self._options, self.records.has_decimal_points)
        for batch in self._parse_batches(records):
            self.is_last_cell_published = self._is_last_cell_published(batch[-1])
            yield batch
        self.records.check_file()
        if self._errors and self.records.may_end_mid_row:
            raise self._build_error("the last row has no line break, so the file may be truncated")
        if self._errors:
            raise self._build_error()
        self._numbers.check_ambiguity()
        self.publishers.check_file()
        if self._missing_columns and self.row_count:
            name = min(self._missing_columns)
            raise InvalidFileError(
                f"{self._missing_columns[name]} {name!r} is not in the file; "
                f"the unused columns are {self.ignored_columns}"
            )

    def _is_last_cell_published(self, item: _ParsedRow) -> bool:
        """Return whether the row's vector, metadata or text digest depends on all of that cell."""
        layout, index = item.layout, len(item.layout.names) - 1
        if index in layout.text_fields.values():
            return True
        names = map(normalize_name, self._options.truncated_fields)
        is_truncated = item.is_truncated and normalize_name(layout.names[index]) in names
        return layout.uses_column(index) and not is_truncated

    def declare_topic_space(self, client: Client) -> None:
        """Give an undeclared `client` the space of the encoder or the export. Raise if unfit.

        The record says nothing about vectors that were added or replaced after the export.
        """
        if self.text_vectors and (spec := self._exchange.encoder):
            client.topic_space = client.topic_space or format_topic_space(spec)
        elif (records := self.records.export_records) and not self.edited_row_number:
            client.topic_space = client.topic_space or records[0].topic_space
        check_topic_space(self._exchange, client.topic_space)

    def _parse_records(self, records: Iterable[Record], parser: CellParser) -> Iterator[_ParsedRow]:
        previous_layout = None
        for row_number, layout, cells in records:
            if layout is None:
                self._add_error(row_number, f"row {row_number}: {cells}")
                continue
            if layout is not previous_layout:
                self._record_layout(previous_layout := layout)
            exported_id = get_exported_id(layout, cells)
            is_exported = exported_id is not None
            try:
                publisher = self.publishers.resolve_publisher(
                    row_number, layout, cells, is_exported and self._has_publishers
                )
                source, text, digest, vector, metadata = "", "", "", [], EMPTY_METADATA
                if not (self._options.is_sample and layout.text_fields):
                    source = parser.parse_source(layout, cells, is_exported)
                if layout.text_fields:
                    text = parser.parse_text(layout, cells)
                    digest = compute_text_digest(self._encoder_digest, text)
                else:
                    vector = parser.parse_vector(row_number, layout, cells)
                truncated_count = parser.truncated_row_count
                if not self._options.is_sample:
                    metadata = parser.parse_metadata(row_number, layout, cells, digest)
                row = Row(
                    row_number, exported_id, publisher, source, b"", metadata, b"", text, digest
                )
                yield _ParsedRow(row, layout, vector, parser.truncated_row_count > truncated_count)
            except CellError as error:
                self._add_error(row_number, f"row {row_number}, {error}")

    def _find_edited_row(self, rows: list[Row]) -> int | None:
        names = {row.publisher for row in rows}
        exported_names = {name: self.publishers.get_exported_publisher(name) for name in names}
        publishers = [exported_names[row.publisher] for row in rows]
        identities = compute_identities(rows, publishers)
        for row, publisher, identity in zip(rows, publishers, identities, strict=True):
            if not (row.id and row.id.lower().endswith(identity.hex())):
                return row.number
            if publisher == row.publisher:
                row.identity = identity
        return None

    def _record_layout(self, layout: Layout) -> None:
        self._ignored_columns.update(dict.fromkeys(layout.ignored_names))
        for name in self._missing_columns.keys() - layout.missing_columns:
            del self._missing_columns[name]

    def _canonicalize_batch(self, batch: list[_ParsedRow], matrix: object) -> None:
        try:
            vectors = canonicalize_vectors(matrix, self._dimensions, self._metric)
        except InvalidRequestError:
            for item in batch:
                self._check_vector(item.row.number, item.layout, item.coordinates)
            if not self._errors:
                raise
            return
        for item, packed_vector in zip(batch, pack_vectors(vectors), strict=True):
            item.row.vector = packed_vector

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


def _check_dialect(options: ReadOptions) -> None:
    if options.dialect not in (None, *DECODERS):
        raise InvalidFileError(
            f"dialect must be one of {', '.join(DECODERS)}, got {options.dialect!r}"
        )
    if options.file_format in ("jsonl", "parquet") and options.dialect in WRITER_DECODERS:
        raise InvalidFileError(
            f"--dialect {options.dialect} decodes only CSV and TSV, but the format is "
            f"{options.file_format}; omit that option"
        )


def _get_reader_type(options: ReadOptions) -> type[RecordReader]:
    if options.file_format == "parquet":
        # Imported here because loading pyarrow would slow every run on a small text file.
        from topicring.files.parquet import ParquetReader

        return ParquetReader
    return JsonLinesReader if options.file_format == "jsonl" else DelimitedReader


def _stack_vectors(vectors: Sequence[list[float]], dimensions: int) -> object:
    """Return a matrix, in a third of the time of `np.asarray`; or `vectors`, if they form none."""
    try:
        data = b"".join(itertools.starmap(struct.Struct(f"{dimensions}d").pack, vectors))
    except (struct.error, OverflowError):
        return vectors
    return np.frombuffer(data).reshape(-1, dimensions)


def _find_invalid_column(layout: Layout, vector: list[float]) -> str:
    names = [layout.names[index] for index in layout.vector]
    if len(names) == 1:
        return names[0]
    for name, value in zip(names, vector, strict=True):
        if not abs(value) <= MAX_MAGNITUDE:
            return name
    return f"{names[0]}..{names[-1]}"
