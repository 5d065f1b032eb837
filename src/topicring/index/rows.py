"""Kernels that find, order, move and delete the rows of segments. They read only hot parts."""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import DELETED, KEY_WORDS, Columns, ColumnsList, KeyWords, Rows
from topicring.index.keys import compare_keys, count_keys_below, hash_key, swap_bytes
from topicring.index.records import has_publisher, hash_source
from topicring.index.spans import Bytes, to_int64

OUTCOME_DELETED = 0
OUTCOME_ABSENT = 1
OUTCOME_FORBIDDEN = 2

ABSENT_ROW = -1
BLOOM_ROWS_PER_WORD = 6


@compile_kernel()
def _compute_bloom_bits(key_hash: np.uint64, word_count: int) -> tuple[np.uint64, np.uint64]:
    """Return a key's word index and bit mask in a Bloom filter: one cache miss per lookup."""
    mask = np.uint64(0)
    for shift in range(0, 24, 6):
        mask |= np.uint64(1) << ((key_hash >> np.uint64(shift)) & np.uint64(63))
    return ((key_hash >> np.uint64(32)) * np.uint64(word_count)) >> np.uint64(32), mask


@compile_kernel(nogil=True)
def fill_bloom_filter(keys: KeyWords, bloom_filter: NDArray[np.uint64]) -> None:
    for row in range(len(keys)):
        word, mask = _compute_bloom_bits(hash_key(keys, row), len(bloom_filter))
        bloom_filter[word] |= mask


@compile_kernel()
def find_rows(columns: Columns, keys: bytes) -> Rows:
    """Return the live row of each of the concatenated `keys`, or ABSENT_ROW."""
    words = np.frombuffer(keys, np.uint64).reshape(-1, KEY_WORDS)
    stored, states, bloom_filter = columns.keys, columns.states, columns.bloom_filter
    lowest, highest = swap_bytes(stored[0, 0]), swap_bytes(stored[-1, 0])
    rows = np.empty(len(words), np.int64)
    for index in range(len(words)):
        rows[index] = ABSENT_ROW
        if not lowest <= swap_bytes(words[index, 0]) <= highest:  # Most partitions end here.
            continue
        word, mask = _compute_bloom_bits(hash_key(words, index), len(bloom_filter))
        if bloom_filter[word] & mask == mask:
            row = min(count_keys_below(stored, words, index), len(stored) - 1)
            if compare_keys(stored, row, words, index) == 0 and states[row] != DELETED:
                rows[index] = row
    return rows


@compile_kernel()
def delete_rows(segments: ColumnsList, keys: bytes, prefixes: bytes, length_data: bytes) -> bytes:
    """Run several deletions in order, and return the outcome for each of their keys.

    `keys` and `prefixes` are concatenated. `length_data` has each deletion's bytes of keys as an
    int64, and then each one's bytes of prefix. A row is deleted if its payload has the prefix.
    """
    lengths = np.frombuffer(length_data, np.int64)
    prefix_spans, index, start = np.empty((len(keys) // KEY_BYTES, 2), np.int64), 0, 0
    for deletion in range(len(lengths) // 2):
        stop = start + lengths[len(lengths) // 2 + deletion]
        for _ in range(lengths[deletion] // KEY_BYTES):
            prefix_spans[index, 0], prefix_spans[index, 1] = start, stop
            index += 1
        start = stop
    outcomes = np.empty(len(prefix_spans), np.uint8)
    outcomes[:] = OUTCOME_ABSENT
    for columns in segments.items:
        for position, row in enumerate(find_rows(columns, keys)):
            if row == ABSENT_ROW or columns.states[row] == DELETED:
                continue
            span = prefix_spans[position, 0], prefix_spans[position, 1]
            if span[0] == span[1] or has_publisher(
                columns, to_int64(columns.publisher_ids[row]), prefixes, span
            ):
                columns.states[row] = DELETED
                columns.live_count[0] -= 1
                outcomes[position] = OUTCOME_DELETED
            else:
                outcomes[position] = OUTCOME_FORBIDDEN
    return outcomes.tobytes()


@compile_kernel()
def _find_publisher_id(columns: Columns, payload_prefix: bytes) -> int:
    """Return -1 if the segment has no such publisher."""
    span = to_int64(0), len(payload_prefix)
    for publisher_id in range(len(columns.template_offsets) - 1):
        if has_publisher(columns, publisher_id, payload_prefix, span):
            return publisher_id
    return -1


@compile_kernel()
def filter_rows(
    columns: Columns, start: int, stop: int, limit: int, payload_prefix: bytes, source_field: bytes
) -> Rows:
    """Return the first `limit` live rows from `start` to `stop` that match; b"" matches all.

    Only a 32-bit hash of the source is compared, so the caller must check the payloads.
    """
    states, publisher_ids, order = columns.states, columns.publisher_ids, columns.source_order
    publisher_id = _find_publisher_id(columns, payload_prefix) if len(payload_prefix) else 0
    if publisher_id < 0:
        stop = start
    if len(source_field):
        source_hash = hash_source(source_field)
        start = _bisect_sources(columns, source_hash, start)
        stop = _bisect_sources(columns, source_hash, stop)
    rows, row_count = np.empty(min(limit, stop - start), np.int64), 0
    for index in range(start, stop):
        row = to_int64(order[index]) if len(source_field) else index
        if (len(payload_prefix) == 0 or publisher_ids[row] == publisher_id) and states[row]:
            rows[row_count] = row
            row_count += 1
            if row_count == limit:
                break
    return rows[:row_count]


@compile_kernel()
def _bisect_sources(columns: Columns, source_hash: np.uint32, row: int) -> int:
    """Return the number of entries of `source_order` below (source_hash, row)."""
    hashes, order = columns.source_hashes, columns.source_order
    low, high = 0, len(order)
    while low < high:
        middle = (low + high) >> 1
        other_hash = hashes[order[middle]]
        if other_hash < source_hash or (other_hash == source_hash and order[middle] < row):
            low = middle + 1
        else:
            high = middle
    return low


@compile_kernel()
def find_source_rows(columns: Columns, source_field: bytes) -> NDArray[np.uint32]:
    """Return the rows, deleted ones included, whose source has the hash of `source_field`."""
    source_hash = hash_source(source_field)
    zero = len(source_field) - len(source_field)  # A literal would compile the callee again.
    start = _bisect_sources(columns, source_hash, zero)
    return columns.source_order[start : _bisect_sources(columns, source_hash, len(columns.keys))]


@compile_kernel()
def find_source_segments(segments: ColumnsList, source_field: bytes) -> Rows:
    """Return the indices of the segments in which `find_source_rows` finds a row."""
    indices, count = np.empty(len(segments.items), np.int64), 0
    for index, columns in enumerate(segments.items):
        indices[count] = index
        count += len(find_source_rows(columns, source_field)) > 0
    return indices[:count]


@compile_kernel()
def sample_rows(states: Bytes, start: int, stop: int, step: int) -> Rows:
    """Return the middle one of each `step` live rows from `start` to `stop`."""
    rows, row_count = np.empty((stop - start) // step + 1, np.int64), 0
    remaining_count = step // 2 + 1
    for row in range(start, stop):
        remaining_count -= states[np.uint64(row)] != DELETED
        if remaining_count == 0:
            rows[row_count], remaining_count = row, step
            row_count += 1
    return rows[:row_count]


@compile_kernel(nogil=True)
def merge_rows(
    segment_list: ColumnsList,
    rows: Rows,
    bounds: Rows,
    limits: tuple[int, int],
    fixed_bytes: int,
    positions: Rows,
) -> Rows:
    """Write the rank by key of the first rows to `positions`; return where each segment's end.

    `rows[bounds[i] : bounds[i + 1]]` are ascending rows of `segments[i]`. The merge ends when it
    has reached one of `limits`: a row count, and a size of `fixed_bytes` plus the payload a row.
    """
    segments, lengths = segment_list.items, np.empty(len(rows), np.uint16)
    # Until a row has its position, that holds the first word of its key. The main loop then needs
    # no segment, whose reference counts would cost more than the merge.
    words = positions.view(np.uint64)
    for index, columns in enumerate(segments):
        keys, payload_lengths = columns.keys, columns.payload_lengths
        for cursor in range(bounds[index], bounds[index + 1]):
            words[cursor] = swap_bytes(keys[rows[cursor], 0])
            lengths[cursor] = payload_lengths[rows[cursor]]
    cursors, active = bounds[:-1].copy(), np.flatnonzero(bounds[:-1] < bounds[1:])
    head_words, active_count = words[cursors[active]], len(active)
    row_count = byte_count = 0
    while active_count and row_count < limits[0] and byte_count < limits[1]:
        best, best_word, tie_count = 0, head_words[0], 0
        for slot in range(1, active_count):
            tie_count += head_words[slot] == best_word
            best = slot if head_words[slot] < best_word else best
            best_word = min(best_word, head_words[slot])
        for slot in range(best + 1, active_count if tie_count else 0):
            if head_words[slot] == best_word:
                index, other = active[slot], active[best]
                keys, other_keys = segments[index].keys, segments[other].keys
                if compare_keys(keys, rows[cursors[index]], other_keys, rows[cursors[other]]) < 0:
                    best = slot
        index = active[best]
        positions[cursors[index]] = row_count
        row_count, byte_count = row_count + 1, byte_count + fixed_bytes + lengths[cursors[index]]
        cursors[index] += 1
        if cursors[index] < bounds[index + 1]:
            head_words[best] = words[cursors[index]]
        else:
            active_count -= 1
            active[best], head_words[best] = active[active_count], head_words[active_count]
    return cursors


@compile_kernel(nogil=True)
def copy_matrix_rows(
    source: NDArray[np.uint32], rows: Rows, target: NDArray[np.uint32], positions: Rows
) -> None:
    """`target[positions] = source[rows]`, without a temporary copy."""
    for index, row in enumerate(rows):
        position = np.uint64(positions[index])
        for column in range(source.shape[1]):
            target[position, column] = source[np.uint64(row), column]


@compile_kernel()
def move_rows(source: Columns, rows: Rows, target: Columns, positions: Rows) -> None:
    """Make each row that is still live in `source` live at its position in `target` instead."""
    source_states, target_states, live_count = source.states, target.states, 0
    for index, row in enumerate(rows):
        target_states[positions[index]] = source_states[row]
        live_count += source_states[row] != DELETED
        source_states[row] = DELETED
    source.live_count[0] -= live_count
    target.live_count[0] += live_count


@compile_kernel()
def sum_checksums(states: Bytes, checksums: NDArray[np.uint32]) -> int:
    total = 0
    for row in range(len(states)):
        total += checksums[row] * to_int64(states[row] != DELETED)
    return total


@compile_kernel()
def find_live_span(states: Bytes, start: int, stop: int) -> tuple[int, int]:
    """Return `start` and `stop` without the deleted rows at either end."""
    while start < stop and states[start] == DELETED:
        start += 1
    while start < stop and states[stop - 1] == DELETED:
        stop -= 1
    return start, stop
