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
from topicring.index.columns import Bytes, Columns, Rows
from topicring.index.records import copy_bytes, copy_payload
from topicring.index.segment import Segment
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


class FieldIndex(NamedTuple):
    """Bucket i has the values from splitter i - 1, up to but excluding splitter i."""

    splitters: Bytes
    splitter_offsets: Rows
    starts: NDArray[np.uint32]  # Of each bucket in `rows`, and of the end.
    rows: NDArray[np.uint32]  # A row with a list may occur more than once.


def build_index(segment: Segment, index_key: IndexKey) -> FieldIndex:
    """Any thread may call this. It covers deleted rows too, so it never changes."""
    field = *join_strings(index_key.field), index_key.is_time
    sample_count = min(len(segment.states) // MIN_ROWS_PER_SAMPLE, MAX_SAMPLE_COUNT)
    keys = np.empty((sample_count, MAX_SPLITTER_BYTES), np.uint8)
    lengths = _sample_keys(segment.columns, *field, keys).tolist()
    samples = sorted(key[:length].tobytes() for key, length in zip(keys, lengths, strict=True))
    splitters: list[bytes] = []
    for key, equal_keys in itertools.groupby(samples):  # A frequent value gets a bucket of its own.
        splitters += [key, key + b"\0"][: len(list(equal_keys))]
    strings = join_strings(splitters)
    return FieldIndex(*strings, *_fill_buckets(segment.columns, *field, *strings))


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
def _sample_keys(columns: Columns, data: Bytes, offsets: Rows, is_time: bool, keys: Bytes) -> Rows:
    """Write a prefix of one value key of evenly spaced rows, and return the lengths."""
    text, key = np.empty(BUFFER_BYTES, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    lengths, zero = np.zeros(len(keys), np.int64), offsets[0]  # A literal compiles callees again.
    for index in range(len(keys)):
        stop = copy_payload(columns, index * len(columns.keys) // len(keys), text, zero)
        offset, is_list = find_field(text, stop, data, offsets, zero)
        element_count = 0
        while offset != NO_ELEMENT:
            length, offset = _read_key(text, offset, stop, is_list, is_time, key)
            element_count += 1
            if (index // element_count) % element_count == 0:  # Reservoir sampling.
                length = min(length, MAX_SPLITTER_BYTES)
                lengths[index] = copy_bytes(key, zero, length, keys[index], zero)
    return lengths


@compile_kernel(nogil=True)
def _fill_buckets(
    columns: Columns,
    data: Bytes,
    offsets: Rows,
    is_time: bool,
    splitters: Bytes,
    splitter_offsets: Rows,
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the `starts` and `rows` of an index, by a counting sort."""
    text, key = np.empty(BUFFER_BYTES, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    row_count, splitter_count, zero = len(columns.keys), len(splitter_offsets) - 1, offsets[0]
    buckets = np.empty(row_count * MAX_ELEMENT_COUNT, np.uint16)  # Unwritten pages cost nothing.
    element_counts, starts = np.zeros(row_count, np.uint8), np.zeros(splitter_count + 4, np.uint32)
    count = 0
    for row in range(row_count):
        stop = copy_payload(columns, row, text, zero)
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
            starts[bucket + 2] += 1
            count += 1
    for bucket in range(2, len(starts)):
        starts[bucket] += starts[bucket - 1]
    rows, count = np.empty(count, np.uint32), 0
    for row in range(row_count):
        for _ in range(element_counts[row]):
            rows[starts[buckets[count] + 1]] = row
            starts[buckets[count] + 1] += 1
            count += 1
    return starts[:-1], rows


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
