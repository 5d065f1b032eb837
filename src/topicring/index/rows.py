"""Kernels that write, merge, delete and read a segment's rows."""

import heapq

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import (
    DELETED,
    INSIDE_BOUNDS,
    KEY_WORDS,
    OUTSIDE_BOUNDS,
    RECORD_HEADER_BYTES,
    Bytes,
    Columns,
    Rows,
)
from topicring.index.keys import (
    ABSENT_ROW,
    HASH_MULTIPLIER,
    KeyWords,
    compute_bloom_bits,
    find_rows,
    hash_key,
    swap_bytes,
)
from topicring.index.records import (
    compress_record,
    copy_bytes,
    copy_payload,
    find_publisher_end,
    get_payload_length,
    has_bytes_at,
    hash_field,
)
from topicring.model.keys import Keys
from topicring.model.vectors import Vectors

OUTCOME_DELETED = 0
OUTCOME_ABSENT = 1
OUTCOME_FORBIDDEN = 2


@compile_kernel(forceinline=True)
def _copy_row(
    keys: KeyWords,
    vectors: Vectors,
    row: int,
    target_keys: KeyWords,
    target_vectors: Vectors,
    target_row: int,
) -> None:
    for word in range(KEY_WORDS):
        target_keys[target_row, word] = keys[row, word]
    for axis in range(vectors.shape[1]):
        target_vectors[target_row, axis] = vectors[row, axis]


@compile_kernel()
def _fill_bloom_filter(columns: Columns) -> None:
    keys, bloom_filter = columns.keys, columns.bloom_filter
    for row in range(len(keys)):
        word, mask = compute_bloom_bits(hash_key(keys, row), len(bloom_filter))
        bloom_filter[word] |= mask


@compile_kernel(nogil=True)
def write_rows(
    target: Columns,
    first_row: int,
    keys: Keys,
    vectors: Vectors,
    offsets: NDArray[np.uint32],
    payloads: Bytes,
    bounds: tuple[float, float],
) -> None:
    """Append the columns of a batch to `target`, which has `first_row` rows so far."""
    words = keys.view(np.uint64)
    for index in range(len(words)):
        row = first_row + index
        _copy_row(words, vectors, index, target.keys, target.vectors, row)
        is_inside = True
        for axis in range(vectors.shape[1]):
            is_inside &= (bounds[0] <= vectors[index, axis]) & (vectors[index, axis] <= bounds[1])
        target.states[row] = INSIDE_BOUNDS if is_inside else OUTSIDE_BOUNDS

        start, stop = offsets[index], offsets[index + 1]
        checksum = hash_key(words, index)
        for offset in range(start, stop):
            checksum = (checksum ^ payloads[np.uint64(offset)]) * HASH_MULTIPLIER
        target.checksums[row] = checksum >> np.uint64(32)
        target.publisher_hashes[row], source_start = hash_field(payloads, start, stop)
        target.source_hashes[row] = hash_field(payloads, source_start, stop)[0]
        offset = target.record_offsets[row] + RECORD_HEADER_BYTES
        compress_record(target, row, copy_bytes(payloads, start, stop, target.records, offset))
    if first_row + len(words) == len(target.keys):
        _fill_bloom_filter(target)


@compile_kernel(forceinline=True)
def _create_cursor(keys: KeyWords, source_index: int, row: int) -> tuple[np.uint64, ...]:
    """Return a tuple that sorts by the key of `row` and ends with `source_index` and `row`."""
    return (
        swap_bytes(keys[row, 0]),
        swap_bytes(keys[row, 1]),
        swap_bytes(keys[row, 2]),
        swap_bytes(keys[row, 3]),
        swap_bytes(keys[row, 4]),
        swap_bytes(keys[row, 5]),
        np.uint64(source_index),
        np.uint64(row),
    )


@compile_kernel(nogil=True)
def merge_rows(
    target: Columns, sources: list[Columns], states: Bytes, origins: NDArray[np.uint32]
) -> None:
    """Fill `target` with the rows that are live in `states`, the sources' concatenated states.

    `origins` receives each target row's index in `states`.
    """
    first_rows = np.empty(len(sources) + 1, np.int64)
    first_rows[0] = 0
    for index, source in enumerate(sources):
        first_rows[index + 1] = first_rows[index] + len(source.keys)
    target_row = first_rows[0]
    cursors = [
        _create_cursor(source.keys, index, target_row) for index, source in enumerate(sources)
    ]
    heapq.heapify(cursors)
    while cursors:
        index, row = np.int64(cursors[0][-2]), np.int64(cursors[0][-1])  # type: ignore[assignment]
        source, origin = sources[index], first_rows[index] + row
        if row + 1 < len(source.keys):
            heapq.heapreplace(cursors, _create_cursor(source.keys, index, int(row + 1)))
        else:
            heapq.heappop(cursors)
        if states[origin] != DELETED:
            origins[target_row] = origin
            _copy_row(
                source.keys, source.vectors, int(row), target.keys, target.vectors, target_row
            )
            target.checksums[target_row] = source.checksums[row]
            target.publisher_hashes[target_row] = source.publisher_hashes[row]
            target.source_hashes[target_row] = source.source_hashes[row]
            offset = target.record_offsets[target_row] + RECORD_HEADER_BYTES
            compress_record(
                target, target_row, copy_payload(source, int(row), target.records, offset)
            )
            target_row += 1
    _fill_bloom_filter(target)


@compile_kernel()
def gather_states(source_states: Bytes, origins: NDArray[np.uint32], states: Bytes) -> None:
    """Like `np.take`, which would first convert `origins` to 8 bytes a row."""
    for row in range(len(states)):
        states[row] = source_states[origins[row]]


@compile_kernel()
def delete_rows(segments: list[Columns], keys: bytes, payload_prefix: bytes) -> bytes:
    """Delete each key's row if its payload starts with `payload_prefix`; return the outcomes."""
    outcomes = np.empty(len(keys) // KEY_BYTES, np.uint8)
    outcomes[:] = OUTCOME_ABSENT
    for columns in segments:
        for index, row in enumerate(find_rows(columns, keys)):
            if row == ABSENT_ROW or columns.states[row] == DELETED:
                continue
            if len(payload_prefix) == 0 or has_bytes_at(columns, row, 0, payload_prefix):
                columns.states[row] = DELETED
                columns.live_count[0] -= 1
                outcomes[index] = OUTCOME_DELETED
            else:
                outcomes[index] = OUTCOME_FORBIDDEN
    return outcomes.tobytes()


@compile_kernel()
def filter_rows(
    columns: Columns,
    span: tuple[int, int],
    limit: int,
    max_bytes: int,
    payload_prefix: bytes,
    source_field: bytes,
) -> Rows:
    """Return the first `limit` live rows in `span` that match. An empty filter matches.

    The result ends early with the row that takes its encoded size to `max_bytes`.
    """
    start, stop = span
    states, fixed_bytes = columns.states, KEY_BYTES + 4 * columns.vectors.shape[1] + 4
    publisher_hash = hash_field(np.frombuffer(payload_prefix, np.uint8), 0, len(payload_prefix))[0]
    source_hash = hash_field(np.frombuffer(source_field, np.uint8), 1, len(source_field))[0]
    publisher_hashes, source_hashes = columns.publisher_hashes, columns.source_hashes
    rows = np.empty(min(limit, stop - start), np.int64)
    row_count = byte_count = 0
    for row in range(start, stop):
        if states[row] == DELETED or (len(source_field) and source_hashes[row] != source_hash):
            continue
        if len(payload_prefix) and not (
            publisher_hashes[row] == publisher_hash
            and has_bytes_at(columns, row, 0, payload_prefix)
        ):
            continue
        if len(source_field):
            position = len(payload_prefix) or find_publisher_end(columns, row)
            if not has_bytes_at(columns, row, position, source_field):
                continue
        rows[row_count] = row
        row_count += 1
        byte_count += fixed_bytes + get_payload_length(columns, row)
        if row_count == limit or byte_count >= max_bytes:
            break
    return rows[:row_count]


@compile_kernel(nogil=True)
def read_rows(
    columns: Columns, rows: Rows, keys: KeyWords, vectors: Vectors, offsets: NDArray[np.uint32]
) -> Bytes:
    """Copy `rows` into the columns of a batch, and return its payloads."""
    offsets[0] = 0
    for index, row in enumerate(rows):
        _copy_row(columns.keys, columns.vectors, row, keys, vectors, index)
        offsets[index + 1] = offsets[index] + get_payload_length(columns, row)
    payloads = np.empty(offsets[-1], np.uint8)
    for index, row in enumerate(rows):
        copy_payload(columns, row, payloads, offsets[index])
    return payloads


@compile_kernel(nogil=True)
def count_payload_bytes(columns: Columns) -> int:
    byte_count = 0
    for row in range(len(columns.keys)):
        byte_count += get_payload_length(columns, row)
    return byte_count


@compile_kernel()
def sum_checksums(columns: Columns, start: int, stop: int) -> int:
    states, checksums = columns.states[start:stop], columns.checksums[start:stop]
    total = 0
    for index in range(len(states)):
        total += checksums[index] * np.int64(states[index] != DELETED)
    return total
