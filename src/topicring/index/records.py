"""Kernels for the hot part of payloads: each row's publisher, and the inline payloads.

A row's *head* is its payload if that is inline, and otherwise only its publisher field. Each
publisher of a segment has a *template*, which is the longest of its heads. An inline payload has
five parts: prefix, front, infix, back and suffix. It shares the prefix, infix and suffix with the
template, the last two at the same distance from the end. Its *record* is four bytes (the lengths of
the prefix, infix, back and suffix), the front and the back, so each is read on its own.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.columns import MAX_INLINE_BYTES, Columns, Rows
from topicring.index.keys import HASH_MULTIPLIER
from topicring.index.spans import Bytes, Offsets, copy_bytes, to_int64
from topicring.index.values import find_delimiter

RECORD_HEADER_BYTES = 4
SOURCE_STUB = b',"source_hash":"%08x"'  # In place of the source field, with its `hash_bytes`.

_COMMA = ord(",")  # A payload's first comma ends its publisher field.
_INITIAL_SLOT_COUNT = 16


class RecordColumns(NamedTuple):
    """These fields of `HotArrays`."""

    publisher_ids: NDArray[np.uint32]
    template_offsets: NDArray[np.uint32]
    templates: Bytes
    locations: NDArray[np.uint32]
    records: Bytes


@compile_kernel(forceinline=True)
def find_publisher_end(text: Bytes, start: int, stop: int) -> int:
    """Return the offset of the first comma of the payload `text[start:stop]`."""
    stop = min(stop, start + MAX_INLINE_BYTES)  # Only a malformed payload has no comma by then.
    while start < stop and text[np.uint64(start)] != _COMMA:
        start += 1
    return start


@compile_kernel(forceinline=True)
def find_source_field(text: Bytes, start: int, stop: int) -> tuple[int, int]:
    """Return the span of `,"source":"..."` in the payload `text[start:stop]`."""
    start = find_publisher_end(text, start, stop)
    return start, find_delimiter(text, start + 1, stop)


@compile_kernel(forceinline=True)
def hash_bytes(text: Bytes, start: int, stop: int) -> np.uint32:
    """Segment files store these hashes, so a change needs a new format version."""
    state = np.uint64(stop - start)
    for word_start in range(start, stop, 8):
        word = np.uint64(0)
        for offset in range(word_start, min(word_start + 8, stop)):
            word = word << np.uint64(8) | np.uint64(text[np.uint64(offset)])
        state = (state ^ (state >> np.uint64(32)) ^ word) * HASH_MULTIPLIER
    return np.uint32(((state ^ (state >> np.uint64(32))) * HASH_MULTIPLIER) >> np.uint64(32))


@compile_kernel()
def hash_source(source_field: bytes) -> np.uint32:
    """Return the hash of the rows whose `find_source_field` is `source_field`."""
    return hash_bytes(np.frombuffer(source_field, np.uint8), 0, len(source_field))


@compile_kernel(forceinline=True)
def are_bytes_equal(
    left: Bytes, left_start: int, right: Bytes, right_start: int, count: int
) -> bool:
    difference = 0
    for index in range(count):
        difference |= left[np.uint64(left_start + index)] ^ right[np.uint64(right_start + index)]
    return difference == 0


@compile_kernel()
def has_publisher(columns: Columns, publisher_id: int, data: bytes, span: tuple[int, int]) -> bool:
    """Return whether the payloads with `publisher_id` start with that `span` of `data`."""
    start, stop = columns.template_offsets[publisher_id], columns.template_offsets[publisher_id + 1]
    length = span[1] - span[0]
    return length <= stop - start and are_bytes_equal(
        columns.templates, start, np.frombuffer(data, np.uint8), span[0], length
    )


@compile_kernel(nogil=True)
def choose_templates(
    heads: Bytes, head_lengths: Bytes, publisher_ids: NDArray[np.uint32]
) -> tuple[NDArray[np.uint32], Bytes]:
    """Fill `publisher_ids` for the consecutive `heads`. Return the template offsets and data."""
    template_spans = _assign_publishers(heads, head_lengths, publisher_ids)
    template_offsets = np.zeros(len(template_spans) + 1, np.uint32)
    for index, (start, stop) in enumerate(template_spans):
        template_offsets[index + 1] = template_offsets[index] + stop - start
    templates = np.empty(template_offsets[-1], np.uint8)
    for index, (start, stop) in enumerate(template_spans):
        copy_bytes(heads, start, stop, templates, template_offsets[index])
    return template_offsets, templates


@compile_kernel(nogil=True)
def encode_records(
    heads: Bytes, head_lengths: Bytes, payload_lengths: NDArray[np.uint16], target: RecordColumns
) -> int:
    """Write the records of the inline rows among `heads`, and return their size."""
    publisher_ids, template_offsets, templates, locations, records = target
    start = offset = 0
    for row in range(len(head_lengths)):
        stop = start + head_lengths[row]
        if payload_lengths[row] <= MAX_INLINE_BYTES:
            locations[row], publisher_id = offset, publisher_ids[row]
            span = _get_template_span(template_offsets, publisher_id)
            offset = _encode_record(heads, (start, stop), templates, span, records, offset)
        start = stop
    return offset


@compile_kernel(nogil=True)
def find_template_rows(columns: Columns, rows: Rows) -> Rows:
    """Return, for each publisher of `rows`, the first of them with the longest head."""
    payload_lengths, publisher_ids = columns.payload_lengths, columns.publisher_ids
    longest_rows = np.zeros(len(columns.template_offsets) - 1, np.int64)
    scores = np.zeros(len(longest_rows), np.int64)
    for row in rows:
        length, publisher_id = to_int64(payload_lengths[row]), publisher_ids[row]
        score = 1 if length > MAX_INLINE_BYTES else 1 + length
        if score > scores[publisher_id]:
            scores[publisher_id], longest_rows[publisher_id] = score, row
    return longest_rows[scores > 0]


@compile_kernel(nogil=True)
def transcode_records(
    source: Columns,
    rows: Rows,
    positions: Rows,
    new_ids: NDArray[np.uint32],
    target: RecordColumns,
    offset: int,
) -> int:
    """Write each row's publisher id at its position, and its record from `offset`, if inline.

    `new_ids` maps the publisher ids of `source` to those of `target`. Return the next offset.
    """
    publisher_ids, template_offsets, templates, locations, records = target
    old = _get_record_columns(source)
    payload_lengths, head = source.payload_lengths, np.empty(MAX_INLINE_BYTES, np.uint8)
    for index, row in enumerate(rows):
        position, length = positions[index], to_int64(payload_lengths[row])
        publisher_ids[position] = publisher_id = new_ids[old.publisher_ids[row]]
        if length <= MAX_INLINE_BYTES:
            _decode_record(old, row, length, head, 0)
            locations[position] = offset
            span = _get_template_span(template_offsets, publisher_id)
            offset = _encode_record(head, (0, length), templates, span, records, offset)
    return offset


@compile_kernel()
def _assign_publishers(
    heads: Bytes, head_lengths: Bytes, publisher_ids: NDArray[np.uint32]
) -> list[tuple[int, int]]:
    """Number the distinct publisher fields, and return the span of the longest head of each."""
    spans = [(0, 0) for _ in range(0)]
    slots = np.zeros(_INITIAL_SLOT_COUNT, np.uint32)  # An open hash table of ids plus one.
    stop = 0
    for row in range(len(head_lengths)):
        start, stop = stop, stop + head_lengths[row]
        slot = _find_slot(heads, start, stop, slots, spans)
        if slots[slot] == 0:
            spans.append((start, stop))
            slots[slot] = len(spans)
        publisher_ids[row] = publisher_id = slots[slot] - 1
        if stop - start > spans[publisher_id][1] - spans[publisher_id][0]:
            spans[publisher_id] = start, stop
        if 2 * len(spans) > len(slots):
            slots = np.zeros(4 * len(slots), np.uint32)
            for index, span in enumerate(spans):
                slots[_find_slot(heads, span[0], span[1], slots, spans)] = index + 1
    return spans


@compile_kernel(forceinline=True)
def _find_slot(
    heads: Bytes, start: int, stop: int, slots: NDArray[np.uint32], spans: list[tuple[int, int]]
) -> int:
    """Return the slot that has the publisher of `heads[start:stop]`, or else the free one."""
    length = find_publisher_end(heads, start, stop) - start
    slot = to_int64(hash_bytes(heads, start, start + length)) & (len(slots) - 1)
    while slots[slot]:
        other, other_stop = spans[slots[slot] - 1]
        if find_publisher_end(heads, other, other_stop) - other == length and are_bytes_equal(
            heads, start, heads, other, length
        ):
            break
        slot = (slot + 1) & (len(slots) - 1)
    return int(slot)


@compile_kernel(forceinline=True)
def _encode_record(
    heads: Bytes,
    span: tuple[int, int],
    templates: Bytes,
    template_span: tuple[int, int],
    records: Bytes,
    offset: int,
) -> int:
    """Write the record of the payload at `span`, and return the offset after it."""
    (start, stop), (template_start, template_stop) = span, template_span
    length = stop - start  # The template is at least as long.
    prefix = suffix = 0
    while prefix < length and (
        heads[np.uint64(start + prefix)] == templates[np.uint64(template_start + prefix)]
    ):
        prefix += 1
    while suffix < length - prefix and (
        heads[np.uint64(stop - 1 - suffix)] == templates[np.uint64(template_stop - 1 - suffix)]
    ):
        suffix += 1
    best = run = 0
    for distance in range(1, length - prefix - suffix + 1):
        byte = heads[np.uint64(stop - suffix - distance)]
        run = (run + 1) * (byte == templates[np.uint64(template_stop - suffix - distance)])
        best = max(best, run << 8 | distance - run)
    infix, back = best >> 8, best & 0xFF
    for index, value in enumerate((prefix, infix, back, suffix)):
        records[offset + index] = value
    back_start = stop - suffix - back
    offset += RECORD_HEADER_BYTES
    offset = copy_bytes(heads, start + prefix, back_start - infix, records, offset)
    return copy_bytes(heads, back_start, stop - suffix, records, offset)


@compile_kernel(forceinline=True)
def _get_template_span(offsets: NDArray[np.uint32], publisher_id: np.uint32) -> tuple[int, int]:
    return to_int64(offsets[publisher_id]), to_int64(offsets[publisher_id + 1])


@compile_kernel(forceinline=True)
def _get_record_columns(columns: Columns) -> RecordColumns:
    return RecordColumns(
        columns.publisher_ids,
        columns.template_offsets,
        columns.templates,
        columns.locations,
        columns.records,
    )


@compile_kernel(forceinline=True)
def _decode_record(source: RecordColumns, row: int, length: int, target: Bytes, offset: int) -> int:
    """Write the inline payload of `row` at `offset`, and return the offset after it."""
    publisher_ids, template_offsets, templates, locations, records = source
    template_start, template_stop = _get_template_span(template_offsets, publisher_ids[row])
    header = to_int64(locations[row])
    prefix, infix = to_int64(records[header]), to_int64(records[header + 1])
    back, suffix = to_int64(records[header + 2]), to_int64(records[header + 3])
    front_start = header + RECORD_HEADER_BYTES
    back_start = front_start + length - prefix - infix - back - suffix
    infix_stop = template_stop - suffix - back
    offset = copy_bytes(templates, template_start, template_start + prefix, target, offset)
    offset = copy_bytes(records, front_start, back_start, target, offset)
    offset = copy_bytes(templates, infix_stop - infix, infix_stop, target, offset)
    offset = copy_bytes(records, back_start, back_start + back, target, offset)
    return copy_bytes(templates, template_stop - suffix, template_stop, target, offset)


@compile_kernel()
def copy_head(columns: Columns, row: int, target: Bytes, offset: int) -> int:
    """Write the head of `row` at `offset`, and return the offset after it."""
    length = to_int64(columns.payload_lengths[row])
    if length <= MAX_INLINE_BYTES:
        return _decode_record(_get_record_columns(columns), row, length, target, offset)
    templates = columns.templates
    start, stop = _get_template_span(columns.template_offsets, columns.publisher_ids[row])
    return copy_bytes(templates, start, find_publisher_end(templates, start, stop), target, offset)


@compile_kernel(nogil=True)
def copy_heads(columns: Columns, rows: Rows, target: Bytes, target_starts: Offsets) -> None:
    for index, row in enumerate(rows):
        copy_head(columns, row, target, target_starts[index])


@compile_kernel(nogil=True)
def measure_heads(columns: Columns, rows: Rows, positions: Rows, head_lengths: Bytes) -> None:
    """Write the length of each row's head at its position."""
    templates, offsets = columns.templates, columns.template_offsets
    payload_lengths, publisher_ids = columns.payload_lengths, columns.publisher_ids
    for index, row in enumerate(rows):
        length = to_int64(payload_lengths[row])
        if length > MAX_INLINE_BYTES:
            start = to_int64(offsets[publisher_ids[row]])
            length = find_publisher_end(templates, start, offsets[publisher_ids[row] + 1]) - start
        head_lengths[positions[index]] = length
