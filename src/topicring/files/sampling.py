"""Reading a uniform sample of the vectors or the texts of a descriptor file."""

import contextlib
import random
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np

from topicring.files.formats import InvalidFileError, ReadOptions, get_file_format
from topicring.files.reader import DescriptorReader
from topicring.files.signatures import describe_unsupported_file
from topicring.model import api
from topicring.model.vectors import Vectors

T = TypeVar("T")


def read_sample(
    path: Path, exchange: api.Exchange, max_row_count: int, dialect: str | None = None
) -> Vectors:
    with _open_sample(path, exchange, dialect, ()) as reader:
        all_vectors = (row.vector for rows in reader.read_batches() for row in rows)
        vectors = _fill_reservoir(all_vectors, max_row_count)
    return np.frombuffer(b"".join(vectors), np.float32).reshape(-1, exchange.dimensions)


def read_sample_texts(
    path: Path,
    exchange: api.Exchange,
    max_row_count: int,
    dialect: str | None,
    columns: tuple[str, ...],
) -> list[str]:
    with _open_sample(path, exchange, dialect, columns) as reader:
        return _fill_reservoir(reader.read_texts(), max_row_count)


@contextlib.contextmanager
def _open_sample(
    path: Path, exchange: api.Exchange, dialect: str | None, text_columns: tuple[str, ...]
) -> Iterator[DescriptorReader]:
    file_format = get_file_format(path)
    if file_format is None:
        requirement = f"sample {path} must be a .csv, .tsv, .jsonl or .parquet file"
        reason = describe_unsupported_file(path)
        raise InvalidFileError(f"{requirement}: {reason}" if reason else requirement)
    options = ReadOptions(
        file_format,
        text_columns=text_columns,
        dialect=dialect,
        is_partial_export=True,
        is_sample=True,
    )
    try:
        with path.open("rb") as stream:
            yield DescriptorReader(stream, exchange, options)
    except (InvalidFileError, OSError) as error:
        raise InvalidFileError(f"cannot read sample {path}: {error}") from None


def _fill_reservoir(items: Iterable[T], capacity: int) -> list[T]:
    """Sample all rows, because a file may be sorted by topic."""
    rng, reservoir = random.Random(0), []
    for row_count, item in enumerate(items, 1):
        if row_count <= capacity:
            reservoir.append(item)
        elif (index := rng.randrange(row_count)) < capacity:
            reservoir[index] = item
    return reservoir
