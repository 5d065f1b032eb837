"""An inverted index on one field of a segment, built when a filter is too selective without one.

It covers deleted rows too, so it is immutable and lives as long as its segment.
"""

from collections import deque
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Bytes, Columns, Rows
from topicring.index.keys import HASH_MULTIPLIER
from topicring.index.records import (
    copy_bytes,
    copy_payload,
    find_publisher_end,
    has_bytes_at,
    hash_field,
)
from topicring.index.segment import BatchColumns, Segment
from topicring.index.values import (
    BUFFER_BYTES,
    NO_ELEMENT,
    build_program,
    compare_bytes,
    find_field,
    is_in_intervals,
    read_element,
)
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload, encode_source_field
from topicring.model.filters import Filter, compile_filter

# Of all indexes of a segment. A field with few values takes 4. The least recently used go first.
MAX_BYTES_PER_ROW = 32
MAX_INDEX_COUNT = 16
# Testing this many keys takes about 0.1 ms.
MAX_QUICK_KEY_COUNT = 4096
# Each selects one row in 256 by the segment's own hashes. An index of sources would rarely fit.
MAX_HASHED_SOURCES = 3
_HASH_BITS = 17


class FieldIndex(NamedTuple):
    """Value keys, each with its rows. A key may be listed more than once."""

    keys: Bytes
    key_offsets: Rows
    row_offsets: NDArray[np.uint32]
    rows: NDArray[np.uint32]


def select_rows(segment: Segment, clauses: Filter) -> NDArray[np.bool_]:
    """Return whether each row matches. Any thread may call this."""
    data, offsets, table = build_program(clauses)
    mask = np.ones(len(segment.states), np.bool_)
    for clause, (first, last, _) in zip(clauses, table.tolist(), strict=True):
        index: FieldIndex | None = segment.field_indexes.get(clause.field)
        if index is None:
            index = FieldIndex(*_build_index(segment.columns, data, offsets, first))
        _retain_index(segment, clause.field, index)
        marks, rows = np.zeros(len(mask), np.bool_), np.empty(len(index.rows), np.int64)
        marks[rows[: _list_rows(*index, data, offsets, first, last, rows)]] = True
        mask &= ~marks if clause.is_negated else marks
    return mask


def find_candidates(segment: Segment, clauses: Filter, max_count: int) -> Rows | None:
    """Return at most `max_count` rows that include every match, if an index shows them quickly."""
    data, offsets, table = build_program(clauses)
    for clause, (first, last, _) in zip(clauses, table.tolist(), strict=True):
        if len(clause.boundaries) <= 2 * MAX_HASHED_SOURCES and (sources := clause.list_sources()):
            rows = _find_source_rows(segment, sources, max_count)
            if rows is not None and len(rows) <= max_count:
                return rows
        index: FieldIndex | None = segment.field_indexes.get(clause.field)
        if index is None or clause.is_negated or len(index.key_offsets) > MAX_QUICK_KEY_COUNT:
            continue
        rows = np.empty(max_count, np.int64)
        if (count := _list_rows(*index, data, offsets, first, last, rows)) <= max_count:
            _retain_index(segment, clause.field, index)
            return np.unique(rows[:count])  # Several elements of one list may match.
    return None


def _find_source_rows(segment: Segment, sources: list[str], max_count: int) -> Rows | None:
    parts = []
    for field in map(encode_source_field, sources):
        hashes, source_hash = _hash_source(segment.columns, field)
        rows = np.flatnonzero(hashes == source_hash)
        if len(rows) > max_count:
            return None
        parts.append(rows[: _keep_source_rows(segment.columns, field, rows)])
    return np.concatenate(parts)


@bind_on_first_call
@compile_kernel()
def _hash_source(columns: Columns, source_field: bytes) -> tuple[Bytes, int]:
    """Return the hashes of all rows' sources, and that of `source_field`."""
    text = np.frombuffer(source_field, np.uint8)
    return columns.source_hashes[: len(columns.keys)], hash_field(text, 1, len(text))[0]


@bind_on_first_call
@compile_kernel()
def _keep_source_rows(columns: Columns, source_field: bytes, rows: Rows) -> int:
    """Move the rows that have the source to the front, and return their count."""
    records, offsets, prefetched = columns.records, columns.record_offsets, np.empty_like(rows)
    for index, row in enumerate(rows):  # These cache misses overlap.
        prefetched[index] = records[offsets[row]]
    count = 0
    for row in rows:
        rows[count] = row
        count += has_bytes_at(columns, row, find_publisher_end(columns, row), source_field)
    return count


def warm_up_field_index() -> None:
    """Compile or load the kernels that build a segment and its field indexes."""
    payload = encode_payload("publisher", "source")
    offsets = np.array([0, len(payload)], np.uint32).tobytes()
    batch = DescriptorBatch(1, bytes(KEY_BYTES), bytes(4), offsets, payload)
    segment = Segment.from_parts(deque([BatchColumns.view_batch(batch)]), (0.0, 1.0))
    select_rows(segment, compile_filter({"source": ""}))
    _find_source_rows(segment, [""], 1)


def _retain_index(segment: Segment, field: object, index: FieldIndex) -> None:
    """Replace the dictionary rather than change it, so that no other thread needs a lock."""
    if next(iter(segment.field_indexes), None) == field:
        return
    retained: dict[object, Any] = {}
    free_bytes = MAX_BYTES_PER_ROW * len(segment.states)
    for name, each in {field: index, **segment.field_indexes}.items():
        byte_count = sum(array.nbytes for array in each)
        if byte_count <= free_bytes and len(retained) < MAX_INDEX_COUNT:
            retained[name] = each
            free_bytes -= byte_count
    segment.field_indexes = retained


@compile_kernel()
def _double_array(array: NDArray[Any]) -> NDArray[Any]:
    doubled = np.empty(2 * len(array), array.dtype)
    for index in range(len(array)):
        doubled[index] = array[index]
    return doubled


@compile_kernel(nogil=True)
def _build_index(
    columns: Columns, data: Bytes, offsets: Rows, first: int
) -> tuple[Bytes, Rows, NDArray[np.uint32], NDArray[np.uint32]]:
    text, key = np.empty(BUFFER_BYTES, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    # The last key with each hash. A collision only lists a key again. Key 0 is the empty one.
    recent_keys = np.zeros(1 << _HASH_BITS, np.uint32)
    keys, key_offsets = np.empty(4 * BUFFER_BYTES, np.uint8), np.zeros(BUFFER_BYTES, np.int64)
    postings = np.empty(len(columns.keys) + BUFFER_BYTES, np.int64)  # Key number << 32 | row.
    key_count, posting_count, zero = 1, 0, key_offsets[0]
    for row in range(len(columns.keys)):
        # A payload has under BUFFER_BYTES elements, and their keys take under 3 times its bytes.
        if key_offsets[key_count] + 3 * BUFFER_BYTES > len(keys):
            keys = _double_array(keys)
        if key_count + BUFFER_BYTES > len(key_offsets):
            key_offsets = _double_array(key_offsets)
        if posting_count + BUFFER_BYTES > len(postings):
            postings = _double_array(postings)
        stop = copy_payload(columns, row, text, zero)
        offset, is_list = find_field(text, stop, data, offsets, first)
        while offset != NO_ELEMENT:
            length, offset = read_element(text, offset, stop, is_list, key)
            state = np.uint64(0)
            for index in range(length):
                state = (state ^ key[index]) * HASH_MULTIPLIER
            slot = state >> np.uint64(64 - _HASH_BITS)
            number = np.int64(recent_keys[slot])
            if compare_bytes(key, zero, length, keys, key_offsets[number], key_offsets[number + 1]):
                recent_keys[slot] = key_count
                end = copy_bytes(key, zero, length, keys, key_offsets[key_count])
                key_count += 1
                key_offsets[key_count] = end
            postings[posting_count] = np.int64(recent_keys[slot]) << 32 | row
            posting_count += 1
    row_offsets, rows = _group_postings(postings[:posting_count], key_count)
    return (
        keys[: key_offsets[key_count]].copy(),
        key_offsets[: key_count + 1].copy(),
        row_offsets,
        rows,
    )


@compile_kernel()
def _group_postings(
    postings: Rows, key_count: int
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """A counting sort by key number."""
    offsets, rows = np.zeros(key_count + 2, np.uint32), np.empty(len(postings), np.uint32)
    for posting in postings:
        offsets[(posting >> 32) + 2] += 1
    for number in range(2, len(offsets)):
        offsets[number] += offsets[number - 1]
    for posting in postings:
        rows[offsets[(posting >> 32) + 1]] = posting & 0xFFFFFFFF
        offsets[(posting >> 32) + 1] += 1
    return offsets, rows


@bind_on_first_call
@compile_kernel(nogil=True)
def _list_rows(
    keys: Bytes,
    key_offsets: Rows,
    row_offsets: NDArray[np.uint32],
    rows: NDArray[np.uint32],
    data: Bytes,
    offsets: Rows,
    first: int,
    last: int,
    output: Rows,
) -> int:
    """Return the number of rows, or any number above the length of `output` if they exceed it."""
    count = 0
    for number in range(len(key_offsets) - 1):
        start, stop = key_offsets[number], key_offsets[number + 1]
        if is_in_intervals(keys, start, stop, data, offsets, first, last):
            if count + row_offsets[number + 1] - row_offsets[number] > len(output):
                return len(output) + 1
            for index in range(row_offsets[number], row_offsets[number + 1]):
                output[count] = rows[index]
                count += 1
    return count
