"""Kernels for payloads, stored as differences from a template so that each is read on its own.

The first payload of each publisher in a segment is stored whole and becomes a *template*
(publishers with the same hash share one). Another payload has five parts: prefix, head, infix, tail
and suffix. It shares the prefix, infix and suffix with the template, the last two at the same
distance from the end. Its *record* is five bytes (the template index, and the lengths of the
prefix, infix, tail and suffix), the head and the tail.
"""

from typing import Any

import numpy as np

from topicring.curve.jit import compile_kernel
from topicring.index.columns import RECORD_HEADER_BYTES, Bytes, Columns

_MAX_SHARED_BYTES = 255
_COMMA = ord(",")  # A payload's first comma ends its publisher field.


@compile_kernel(forceinline=True)
def copy_bytes(source: Bytes, start: int, stop: int, target: Bytes, offset: int) -> int:
    """Copy `source[start:stop]` to `offset`, ascending, and return the offset after the copy."""
    for index in range(stop - start):
        # Unsigned indices skip numba's test for negative ones, which prevents SIMD.
        target[np.uint64(offset + index)] = source[np.uint64(start + index)]
    return offset + stop - start


@compile_kernel(forceinline=True)
def _locate_parts(columns: Columns, row: int) -> tuple[tuple[Any, Any], ...]:
    """Return the (start, stop) in `records` of each of a payload's five parts."""
    records, offsets = columns.records, columns.record_offsets
    start = offsets[row]
    template = columns.template_rows[records[start]] - 1
    prefix_start = offsets[template] + RECORD_HEADER_BYTES
    suffix_stop = np.int64(offsets[template + 1])
    suffix_start = suffix_stop - records[start + 4]
    infix_stop = suffix_start - records[start + 3]
    tail_stop = np.int64(offsets[row + 1])
    tail_start = tail_stop - records[start + 3]
    return (
        (prefix_start, prefix_start + records[start + 1]),
        (start + RECORD_HEADER_BYTES, tail_start),
        (infix_stop - records[start + 2], infix_stop),
        (tail_start, tail_stop),
        (suffix_start, suffix_stop),
    )


@compile_kernel()
def get_payload_length(columns: Columns, row: int) -> int:
    length = 0
    for start, stop in _locate_parts(columns, row):
        length += stop - start
    return length


@compile_kernel()
def copy_payload(columns: Columns, row: int, target: Bytes, offset: int) -> int:
    """Write the payload of `row` at `offset`, and return the offset after it."""
    records = columns.records
    for start, stop in _locate_parts(columns, row):
        offset = copy_bytes(records, start, stop, target, offset)
    return offset


@compile_kernel()
def has_bytes_at(columns: Columns, row: int, position: int, expected: bytes) -> bool:
    """Return whether the payload of `row` contains `expected` at `position`."""
    records = columns.records
    index = -position  # The index in `expected` of the current part's first byte.
    for start, stop in _locate_parts(columns, row):
        difference = 0
        for offset in range(max(0, -index), min(stop - start, len(expected) - index)):
            difference |= records[np.uint64(start + offset)] ^ expected[np.uint64(index + offset)]
        if difference:
            return False
        index += stop - start
    return index >= len(expected)


@compile_kernel()
def find_publisher_end(columns: Columns, row: int) -> int:
    """Return the position of the first comma in the payload of `row`, or else its length."""
    records = columns.records
    position = 0
    for start, stop in _locate_parts(columns, row):
        for offset in range(start, stop):
            if records[np.uint64(offset)] == _COMMA:
                return int(position + offset - start)
        position += stop - start
    return position


@compile_kernel()
def hash_publisher(columns: Columns, row: int, multiplier: np.uint64) -> np.uint64:
    """Return a 64-bit hash of the payload of `row`, up to its first comma."""
    records = columns.records
    state = np.uint64(0)
    for start, stop in _locate_parts(columns, row):
        for offset in range(start, stop):
            byte = np.uint64(records[np.uint64(offset)])
            if byte == _COMMA:
                return state
            state = (state ^ (state >> np.uint64(32)) ^ byte) * multiplier
    return state


@compile_kernel()
def compress_record(columns: Columns, row: int, stop: int) -> None:
    """Convert the last record in place: it holds a whole payload, from its header to `stop`."""
    records, offsets, templates = columns.records, columns.record_offsets, columns.template_rows
    header = offsets[row]
    start = header + RECORD_HEADER_BYTES
    template_index = hash_field(records, start, stop)[0] % len(templates)
    template = templates[template_index] - 1
    prefix = infix = tail = suffix = 0
    if template < 0:
        templates[template_index] = row + 1
    else:
        template_start, template_stop = (
            offsets[template] + RECORD_HEADER_BYTES,
            offsets[template + 1],
        )
        length = min(stop - start, template_stop - template_start)
        while prefix < min(length, _MAX_SHARED_BYTES) and (
            records[np.uint64(start + prefix)] == records[np.uint64(template_start + prefix)]
        ):
            prefix += 1
        while suffix < min(length - prefix, _MAX_SHARED_BYTES) and (
            records[np.uint64(stop - 1 - suffix)] == records[np.uint64(template_stop - 1 - suffix)]
        ):
            suffix += 1
        limit = min(length - prefix - suffix, _MAX_SHARED_BYTES)
        infix, tail = _find_infix(records, stop - suffix, template_stop - suffix, limit)
    for index, value in enumerate((template_index, prefix, infix, tail, suffix)):
        records[header + index] = value
    tail_start = stop - suffix - tail
    head_stop = copy_bytes(records, start + prefix, tail_start - infix, records, start)
    offsets[row + 1] = copy_bytes(records, tail_start, stop - suffix, records, head_stop)


@compile_kernel(forceinline=True)
def _find_infix(records: Bytes, stop: int, template_stop: int, limit: int) -> tuple[int, int]:
    """Return the longest match in the `limit` bytes before both stops, and the length after it."""
    best = length = 0
    for distance in range(1, limit + 1):
        byte = records[np.uint64(stop - distance)]
        length = (length + 1) * (byte == records[np.uint64(template_stop - distance)])
        best = max(best, length << 8 | distance - length)
    return best >> 8, best & 0xFF


@compile_kernel(forceinline=True)
def hash_field(payloads: Bytes, start: int, stop: int) -> tuple[int, int]:
    """Return a one-byte hash of the bytes before the next comma, and the offset after the comma."""
    state = 0
    while start < stop and payloads[np.uint64(start)] != _COMMA:
        state = (31 * state + payloads[np.uint64(start)]) & 0xFF
        start += 1
    return state, start + 1
