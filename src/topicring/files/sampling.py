"""Reading a uniform sample of the vectors of a descriptor file."""

import random
from pathlib import Path

import numpy as np

from topicring.files.formats import InvalidFileError, ReadOptions, get_file_format
from topicring.files.reader import DescriptorReader
from topicring.files.signatures import describe_unsupported_file
from topicring.model import api
from topicring.model.vectors import Vectors


def read_sample(
    path: Path, exchange: api.Exchange, max_row_count: int, dialect: str | None = None
) -> Vectors:
    file_format = get_file_format(path)
    if file_format is None:
        requirement = f"sample {path} must be a .csv, .tsv, .jsonl or .parquet file"
        reason = describe_unsupported_file(path)
        raise InvalidFileError(f"{requirement}: {reason}" if reason else requirement)
    options = ReadOptions(file_format, dialect=dialect, is_partial_export=True, is_sample=True)
    try:
        with path.open("rb") as stream:
            reader = DescriptorReader(stream, exchange, options)
            vectors = _fill_reservoir(reader, max_row_count)
    except (InvalidFileError, OSError) as error:
        raise InvalidFileError(f"cannot read sample {path}: {error}") from None
    return np.frombuffer(b"".join(vectors), np.float32).reshape(-1, exchange.dimensions)


def _fill_reservoir(reader: DescriptorReader, capacity: int) -> list[bytes]:
    """Sample all rows, because a file may be sorted by topic."""
    rng, reservoir = random.Random(0), []
    vectors = (row.vector for rows in reader.read_batches() for row in rows)
    for row_count, vector in enumerate(vectors, 1):
        if row_count <= capacity:
            reservoir.append(vector)
        elif (index := rng.randrange(row_count)) < capacity:
            reservoir[index] = vector
    return reservoir
