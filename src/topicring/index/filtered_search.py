"""Tests the payloads of a search's rows against a filter. *Work* is in units of about 20 ns."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Bytes, Columns, Rows
from topicring.index.records import copy_payload
from topicring.index.search.searcher import HIT_DTYPE
from topicring.index.values import BUFFER_BYTES, BYTES_PER_WORK, PAYLOAD_WORK, matches_filter


@bind_on_first_call
@compile_kernel(nogil=True)
def filter_hits(
    segments: list[Columns],
    hit_data: bytes,
    max_count: int,
    max_work: int,
    data: Bytes,
    offsets: Rows,
    clauses: NDArray[np.int64],
) -> tuple[bytes, int]:
    """Return the first `max_count` hits that match a `Program`, and the work."""
    hits = np.frombuffer(hit_data, HIT_DTYPE)
    matches = np.empty(len(hits), HIT_DTYPE)
    text, key = np.empty(BUFFER_BYTES, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    match_count = work = 0
    for hit in hits:
        row = hit.row
        stop = copy_payload(segments[hit.segment], row, text, row - row)
        work += PAYLOAD_WORK + stop * len(clauses) // BYTES_PER_WORK
        if matches_filter(text, stop, data, offsets, clauses, key):
            matches[match_count] = hit
            match_count += 1
        if match_count == max_count or work > max_work:
            break
    return matches[:match_count].tobytes(), work
