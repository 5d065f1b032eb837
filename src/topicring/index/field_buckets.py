"""An index on one field of a segment: its rows in buckets, by ascending value.

The *splitters* between the buckets are the value keys of a sample of the rows. No other value is
stored, so the index and its build take a few bytes a row, however long the values are. A lookup
therefore returns a superset of the matches, and the search tests the payload of each hit.

An index on times has time keys instead, and the empty key for each value that is no time.
"""

import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Rows
from topicring.index.row_selection import RowSelection
from topicring.index.segment import Segment, allocate_array
from topicring.index.spans import Bytes, Offsets, Spans, copy_bytes
from topicring.index.times import convert_to_time_key
from topicring.index.values import (
    BUFFER_BYTES,
    NO_ELEMENT,
    bisect_strings,
    compare_bytes,
    find_field,
    join_strings,
    read_element,
)
from topicring.model.filters import IndexKey

MAX_SAMPLE_COUNT = 4096  # Sorting them holds the GIL for about 1 ms.
MIN_ROWS_PER_SAMPLE = 32
MAX_SPLITTER_BYTES = 128
# A row with a longer list is in an extra, last bucket, which every lookup includes.
MAX_ELEMENT_COUNT = 32
PUBLISHER_FIELD = b'"publisher":', b""

_CHUNK_BYTES = 2 << 20  # Of payloads that a build holds at a time.


class FieldIndex(NamedTuple):
    """Bucket i has the values from splitter i - 1, up to but excluding splitter i."""

    splitters: Bytes
    splitter_offsets: Rows
    starts: NDArray[np.uint32]  # Of each bucket in `rows`, and of the end.
    rows: NDArray[np.uint32]  # A row with a list may occur more than once.


def build_index(segment: Segment, index_key: IndexKey) -> FieldIndex:
    """Any thread may call this, and it may block. It covers deleted rows, so it never changes."""

    def read_payloads(rows: Rows) -> Spans:
        selection = RowSelection.from_rows(segment, rows)
        if index_key.field == PUBLISHER_FIELD:
            return selection.gather_heads()
        return selection.read_payloads()

    field, row_count = (*join_strings(index_key.field), index_key.is_time), len(segment.states)
    chunk_rows = max(1, _CHUNK_BYTES * row_count // segment.encoded_bytes)
    sample_count = min(-(-row_count // MIN_ROWS_PER_SAMPLE), MAX_SAMPLE_COUNT)
    sample_rows = np.arange(sample_count) * row_count // sample_count
    samples: list[bytes] = []
    for start in range(0, sample_count, chunk_rows):
        keys, lengths = _sample_keys(
            *read_payloads(sample_rows[start : start + chunk_rows]), *field
        )
        samples += (key[:n].tobytes() for key, n in zip(keys, lengths.tolist(), strict=True))
    splitters: list[bytes] = []
    for key, equal_keys in itertools.groupby(sorted(samples)):
        splitters += [key, key + b"\0"][: len(list(equal_keys))]  # A frequent value is alone.
    strings = join_strings(splitters)
    element_counts, buckets = np.zeros(row_count, np.uint8), []
    for start in range(0, row_count, chunk_rows):
        payloads = read_payloads(np.arange(start, min(start + chunk_rows, row_count)))
        buckets.append(_find_buckets(*payloads, *field, *strings, element_counts[start:]))
    rows = allocate_array(sum(map(len, buckets)), np.uint32)
    starts = _sort_rows(np.concatenate(buckets), element_counts, len(splitters), rows)
    return FieldIndex(*strings, starts, rows)


@compile_kernel(forceinline=True)
def _read_key(
    text: Bytes, start: int, stop: int, is_list: bool, is_time: bool, key: Bytes
) -> tuple[int, int]:
    """Like `read_element`. An index on times covers every spelling, so it serves all bounds."""
    length, offset = read_element(text, start, stop, is_list, key)
    if is_time:
        length = convert_to_time_key(key, length, bool(np.False_))  # No literal: it compiles again.
    return length, offset


@compile_kernel(nogil=True)
def _sample_keys(
    payloads: Bytes,
    starts: Offsets,
    payload_lengths: Offsets,
    data: Bytes,
    offsets: Rows,
    is_time: bool,
) -> tuple[Bytes, Rows]:
    """Return a prefix of one value key of each payload, and the lengths of those prefixes."""
    key = np.empty(BUFFER_BYTES, np.uint8)
    keys = np.empty((len(starts), MAX_SPLITTER_BYTES), np.uint8)
    lengths, zero = np.zeros(len(keys), np.int64), offsets[0]  # A literal compiles callees again.
    for index in range(len(keys)):
        text, stop = payloads[starts[index] :], payload_lengths[index]
        offset, is_list = find_field(text, stop, data, offsets, zero)
        element_count = 0
        while offset != NO_ELEMENT:
            length, offset = _read_key(text, offset, stop, is_list, is_time, key)
            element_count += 1
            if (index // element_count) % element_count == 0:  # Reservoir sampling.
                length = min(length, MAX_SPLITTER_BYTES)
                lengths[index] = copy_bytes(key, zero, length, keys[index], zero)
    return keys, lengths


@compile_kernel(nogil=True)
def _find_buckets(
    payloads: Bytes,
    starts: Offsets,
    lengths: Offsets,
    data: Bytes,
    offsets: Rows,
    is_time: bool,
    splitters: Bytes,
    splitter_offsets: Rows,
    element_counts: Bytes,
) -> NDArray[np.uint16]:
    """Return the bucket of each element of each payload, and count the payloads' elements."""
    key = np.empty(BUFFER_BYTES, np.uint8)
    splitter_count, zero = len(splitter_offsets) - 1, offsets[0]
    buckets, count = np.empty(len(starts) * MAX_ELEMENT_COUNT, np.uint16), 0
    for row in range(len(starts)):
        text, stop = payloads[starts[row] :], lengths[row]
        offset, is_list = find_field(text, stop, data, offsets, zero)
        while offset != NO_ELEMENT:
            length, offset = _read_key(text, offset, stop, is_list, is_time, key)
            bucket = bisect_strings(
                key, zero, length, splitters, splitter_offsets, zero, splitter_count
            )
            element_counts[row] += 1
            if element_counts[row] == MAX_ELEMENT_COUNT and offset != NO_ELEMENT:
                bucket, offset = splitter_count + 1, NO_ELEMENT
            buckets[count] = bucket
            count += 1
    return buckets[:count].copy()


@compile_kernel(nogil=True)
def _sort_rows(
    buckets: NDArray[np.uint16],
    element_counts: Bytes,
    splitter_count: int,
    rows: NDArray[np.uint32],
) -> NDArray[np.uint32]:
    """Fill the `rows` of an index by a counting sort, and return its `starts`."""
    starts, count = np.zeros(splitter_count + 4, np.uint32), 0
    for bucket in buckets:
        starts[bucket + 2] += 1
    for index in range(2, len(starts)):
        starts[index] += starts[index - 1]
    for row in range(len(element_counts)):
        for _ in range(element_counts[row]):
            rows[starts[buckets[count] + 1]] = row
            starts[buckets[count] + 1] += 1
            count += 1
    return starts[:-1]


@bind_on_first_call
@compile_kernel(nogil=True)
def list_rows(
    splitters: Bytes,
    splitter_offsets: Rows,
    starts: NDArray[np.uint32],
    rows: NDArray[np.uint32],
    data: Bytes,
    offsets: Rows,
    is_subset: bool,
    max_count: int,
) -> Rows | None:
    """Return the rows of the buckets that overlap the intervals with boundaries at `offsets`.

    If `is_subset`, only of those within an interval. Return None past `max_count` rows.
    """
    splitter_count, zero = len(splitter_offsets) - 1, splitter_offsets[0]
    # Each pair is a span of buckets. The last is that of the long lists.
    limits = np.empty(len(offsets) + 1, np.int64)
    limits[-2], limits[-1] = splitter_count + 1, splitter_count + 2 - is_subset
    limit = zero
    for boundary in range(len(offsets) - 1):
        start, stop = offsets[boundary], offsets[boundary + 1]
        bucket = bisect_strings(
            data, start, stop, splitters, splitter_offsets, zero, splitter_count
        )
        low = splitter_offsets[max(bucket - 1, 0)]  # Bucket 0 starts at the empty key.
        is_inside = compare_bytes(data, start, stop, splitters, low, splitter_offsets[bucket]) > 0
        rounds_up = is_inside and (boundary & 1 == 1) != is_subset
        limits[boundary] = limit = max(limit, bucket + rounds_up)
    count = 0
    for index in range(0, len(limits), 2):
        count += zero + starts[limits[index + 1]] - starts[limits[index]]
    if count > max_count:
        return None
    output, count = np.empty(count, np.int64), 0
    for index in range(0, len(limits), 2):
        for position in range(starts[limits[index]], starts[limits[index + 1]]):
            output[count] = rows[position]
            count += 1
    return output
