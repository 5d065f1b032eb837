"""The writers of CSV, TSV and Parquet, through Arrow tables."""

from collections.abc import Iterable, Sequence
from typing import Any, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

from topicring.client.files.columns import get_axis_names
from topicring.client.files.spreadsheet import escape_cell
from topicring.model.api import Descriptor
from topicring.model.vectors import Vectors

_TEXT_FIELDS = [(name, pa.string()) for name in ("id", "publisher", "source", "title", "metadata")]


def write_delimited(
    stream: BinaryIO, batches: Iterable[Sequence[Descriptor]], dimensions: int, delimiter: str
) -> None:
    axis_fields = [(name, pa.float64()) for name in get_axis_names(dimensions)]
    schema = pa.schema([*_TEXT_FIELDS, *axis_fields])
    options = arrow_csv.WriteOptions(delimiter=delimiter)
    with arrow_csv.CSVWriter(stream, schema, write_options=options) as writer:
        for batch in batches:
            # An id, a publisher and a JSON object never start with a formula character.
            ids, publishers, sources, titles, metadata = _get_text_columns(batch)
            sources = [escape_cell(source) for source in sources]
            titles = [title and escape_cell(title) for title in titles]
            axes = _shorten_coordinates(_get_vectors(batch)).T
            writer.write(
                pa.table([ids, publishers, sources, titles, metadata, *axes], schema=schema)
            )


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


def _shorten_coordinates(vectors: Vectors) -> NDArray[np.float64]:
    """Return values that round to `vectors` and print as 0.1 instead of 0.10000000149011612."""
    shortest = pa.array(vectors.ravel()).cast(pa.string()).cast(pa.float64())
    values = shortest.to_numpy().reshape(vectors.shape)
    # A reader rounds twice, to float64 and then to float32, which changes 7.038531e-26.
    return np.where(values.astype(np.float32) == vectors, values, vectors)
