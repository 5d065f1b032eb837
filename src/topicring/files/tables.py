"""The encoders of CSV, TSV and Parquet, through Arrow tables."""

import io
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from topicring.files.columns import get_axis_names
from topicring.files.export_record import PARTIAL_MARK_NAME, RECORD_NAME
from topicring.files.spreadsheet import escape_cell
from topicring.model.api import Descriptor
from topicring.model.vectors import Vectors

_TEXT_FIELDS = [(name, pa.string()) for name in ("id", "publisher", "source", "title", "metadata")]
# Coordinates are written as the shortest decimal of their float32, and a reader rounds that twice:
# to float64, then to float32. Of all float32 magnitudes up to 1e15, this changes only 7.038531e-26.
_DOUBLE_ROUNDED_MAGNITUDE = np.uint32(0x15AE43FD).view(np.float32)


def encode_delimited(
    batches: Iterable[Sequence[Descriptor]],
    record: bytes,
    is_partial: bool,
    dimensions: int,
    delimiter: str,
) -> Iterator[bytes]:
    """`record` fills the last cell of the first row, which without descriptors has no other."""
    names = [*(name for name, _ in _TEXT_FIELDS), *get_axis_names(dimensions)]
    names += [PARTIAL_MARK_NAME, RECORD_NAME] if is_partial else [RECORD_NAME]
    yield f"{delimiter.join(names)}\n".encode()
    buffer = io.BytesIO()
    options = arrow_csv.WriteOptions(include_header=False, delimiter=delimiter)
    record_cell: str | None = record.decode()
    for batch in batches:
        # An id, a publisher and a JSON object never start with a formula character.
        ids, publishers, sources, titles, metadata = _get_text_columns(batch)
        sources = [escape_cell(source) for source in sources]
        titles = [title and escape_cell(title) for title in titles]
        vectors = _get_vectors(batch)
        needs_float64 = _DOUBLE_ROUNDED_MAGNITUDE in np.abs(vectors)
        axes = vectors.T.astype(np.float64 if needs_float64 else np.float32, order="C")
        records = pa.array([record_cell, *[None] * (len(batch) - 1)], pa.string())
        marks = [[True] * len(batch)] if is_partial else []
        table = pa.table(
            [ids, publishers, sources, titles, metadata, *axes, *marks, records], names
        )
        arrow_csv.write_csv(table, buffer, options)
        yield _drain_buffer(buffer)
        record_cell = None
    if record_cell:
        empty_cells = [pa.array([None], pa.string())] * (len(names) - 1)
        arrow_csv.write_csv(pa.table([*empty_cells, [record_cell]], names), buffer, options)
        yield _drain_buffer(buffer)


def encode_parquet(
    batches: Iterable[Sequence[Descriptor]], record: bytes, is_partial: bool, dimensions: int
) -> Iterator[bytes]:
    """pyarrow writes a valid footer even after a failure, so it must not have the real output."""
    buffer = io.BytesIO()
    fields = [*_TEXT_FIELDS, ("vector", pa.list_(pa.float32(), dimensions))]
    fields += [(PARTIAL_MARK_NAME, pa.bool_())] if is_partial else []
    schema = pa.schema(fields, metadata={RECORD_NAME: record})
    with pq.ParquetWriter(
        buffer, schema, compression="zstd", use_dictionary=["publisher"], write_page_checksum=True
    ) as writer:
        for batch in batches:
            vectors = pa.FixedSizeListArray.from_arrays(_get_vectors(batch).ravel(), dimensions)
            marks = [[True] * len(batch)] if is_partial else []
            writer.write(pa.table([*_get_text_columns(batch), vectors, *marks], schema=schema))
            yield _drain_buffer(buffer)
    yield _drain_buffer(buffer)


def _drain_buffer(buffer: io.BytesIO) -> bytes:
    data = buffer.getvalue()
    buffer.seek(0)
    buffer.truncate()
    return data


def _get_text_columns(batch: Sequence[Descriptor]) -> list[Sequence[Any]]:
    rows = ((row.id, row.publisher, row.source, *_split_title(row.metadata)) for row in batch)
    return list(zip(*rows, strict=True))


def _split_title(metadata: dict[str, Any]) -> tuple[str | None, str | None]:
    """Return the cells `title` and `metadata`. A title that is not plain text stays in the JSON."""
    title = metadata.get("title")
    if isinstance(title, str) and title and title.isprintable():
        metadata = metadata.copy()
        del metadata["title"]
    else:
        title = None
    return title, msgspec.json.encode(metadata).decode() if metadata else None


def _get_vectors(batch: Sequence[Descriptor]) -> Vectors:
    return np.array([descriptor.vector for descriptor in batch], np.float32)
