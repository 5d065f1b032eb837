"""Independent jobs that together put the table's slowest kernels into numba's cache.

`python -m topicring.index.compilation INDEX...` runs them. Each takes about a quarter of the first
start's compilation. A kernel that no job covers is compiled by `warm_up_kernels`.
"""

import math
import sys
from collections import deque

import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.index import rows
from topicring.index.search import create_searcher, search_segments
from topicring.index.segment import BatchColumns, Segment, list_columns
from topicring.model.batch import DescriptorBatch

_DIMENSIONS = 2


def _compile_search() -> None:
    searcher = create_searcher(list_columns([]), False)
    search_segments(searcher, bytes(4 * _DIMENSIONS), 1, math.inf, b"", b"")


def _compile_building() -> None:
    batch = DescriptorBatch(_DIMENSIONS, bytes(KEY_BYTES), bytes(4 * _DIMENSIONS), bytes(8), b"")
    Segment.from_parts(deque([BatchColumns.view_batch(batch)]), (0.0, 1.0))


def _compile_row_operations() -> None:
    segment = Segment(1, _DIMENSIONS, 0)  # Its only row counts as deleted.
    columns, segments = segment.columns, list_columns([segment])
    rows.delete_rows(create_searcher(segments, False), b"", b"")
    rows.merge_rows(columns, segments, segment.states, np.zeros(1, np.uint32))
    segment.read_rows(rows.filter_rows(columns, (0, 1), 1, 1, b"", b""))


JOBS = (_compile_search, _compile_building, _compile_row_operations)

if __name__ == "__main__":
    for argument in sys.argv[1:]:
        JOBS[int(argument)]()
