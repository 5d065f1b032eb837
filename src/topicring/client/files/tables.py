"""The writers of CSV, TSV and Parquet, through Arrow tables."""

from collections.abc import Iterable, Sequence
from typing import Any, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from topicring.client.files.columns import get_axis_names
from topicring.client.files.spreadsheet import escape_cell
from topicring.model.api import Descriptor
from topicring.model.vectors import Vectors

_TEXT_FIELDS = [(name, pa.string()) for name in ("id", "publisher", "source", "title", "metadata")]
# Coordinates are written as the shortest decimal of their float32, and a reader rounds that twice:
# to float64, then to float32. Of all float32 magnitudes up to 1e15, this changes only 7.038531e-26.
_DOUBLE_ROUNDED_MAGNITUDE = np.uint32(0x15AE43FD).view(np.float32)


def write_delimited(
    stream: BinaryIO, batches: Iterable[Sequence[Descriptor]], dimensions: int, delimiter: str
) -> None:
    names = [*(name for name, _ in _TEXT_FIELDS), *get_axis_names(dimensions)]
    stream.write(f"{delimiter.join(names)}\n".encode())
    options = arrow_csv.WriteOptions(include_header=False, delimiter=delimiter)
    for batch in batches:
        # An id, a publisher and a JSON object never start with a formula character.
        ids, publishers, sources, titles, metadata = _get_text_columns(batch)
        sources = [escape_cell(source) for source in sources]
        titles = [title and escape_cell(title) for title in titles]
        vectors = _get_vectors(batch)
        needs_float64 = _DOUBLE_ROUNDED_MAGNITUDE in np.abs(vectors)
        axes = vectors.T.astype(np.float64 if needs_float64 else np.float32, order="C")
        table = pa.table([ids, publishers, sources, titles, metadata, *axes], names)
        arrow_csv.write_csv(table, stream, options)


def write_parquet(
    stream: BinaryIO, batches: Iterable[Sequence[Descriptor]], dimensions: int
) -> None:
    schema = pa.schema([*_TEXT_FIELDS, ("vector", pa.list_(pa.float32(), dimensions))])
    with pq.ParquetWriter(
        stream, schema, compression="zstd", use_dictionary=["publisher"], write_page_checksum=True
    ) as writer:
        for batch in batches:
            vectors = pa.FixedSizeListArray.from_arrays(_get_vectors(batch).ravel(), dimensions)
            writer.write(pa.table([*_get_text_columns(batch), vectors], schema=schema))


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
