"""Sample files, and readers of their rows."""

import io
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from topicring.files.formats import ReadOptions
from topicring.files.reader import DescriptorReader
from topicring.files.rows import RowTable, encode_rows
from topicring.model import api


def read_metadata(*arguments, **options):
    return [metadata for _, _, metadata in read_rows(*arguments, **options)]


EXCHANGE = api.Exchange(
    "test", 2, "l2", (-1, 2), "auto", "default", ["ice", "sea level"], max_metadata_bytes=1024
)
EXPECTED_ROWS = [
    ("a", np.float32([1.234, -2]).tobytes(), {"title": "é"}),
    ("007", np.float32([0.5, 0.001]).tobytes(), {}),
]
CLEAN_CSV = "source,title,v0,v1\na,é,1.234,-2\n007,,0.5,0.001\n"


def create_reader(content, file_format="csv", **options):
    stream = io.BytesIO(content.encode() if isinstance(content, str) else content)
    return DescriptorReader(stream, EXCHANGE, ReadOptions(file_format, **options))


def read_rows(*arguments, **options):
    with RowTable() as table:
        for batch in create_reader(*arguments, **options).read_batches():
            table.append_rows(encode_rows(batch))
        rows = table.read_rows(table.find_distinct_rows())
        return [(row.source, row.vector, json.loads(row.metadata)) for row in rows]


def encode_parquet(**columns):
    stream = io.BytesIO()
    pq.write_table(pa.table(columns), stream)
    return stream.getvalue()
