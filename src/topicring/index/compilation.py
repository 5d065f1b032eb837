"""Independent jobs that together put the table's slowest kernels into numba's cache.

`python -m topicring.index.compilation INDEX...` runs them. A kernel that no job covers is compiled
by `warm_up_kernels`.
"""

import sys

import numpy as np

from topicring.index import rows
from topicring.index.field_index import warm_up_field_index
from topicring.index.search.searcher import warm_up_search
from topicring.index.segment import Segment, list_columns
from topicring.index.view import warm_up_view

_DIMENSIONS = 2


def _compile_row_operations() -> None:
    segment = Segment(1, _DIMENSIONS, 0)  # Its only row counts as deleted.
    columns, segments = segment.columns, list_columns([segment])
    rows.delete_rows(segments, b"", b"")
    rows.merge_rows(columns, segments, segment.states, np.zeros(1, np.uint32))
    segment.read_rows(rows.filter_rows(columns, (0, 1), 1, 1, b"", b""))


JOBS = (warm_up_view, warm_up_search, warm_up_field_index, _compile_row_operations)

if __name__ == "__main__":
    for argument in sys.argv[1:]:
        JOBS[int(argument)]()
