"""The best rows of a search: a heap within one segment, and a sorted array across segments."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import KEY_WORDS, Bytes, Columns
from topicring.index.keys import compare_keys, swap_bytes
from topicring.index.records import copy_payload, get_payload_length

Hits = NDArray[Any]

HIT_DTYPE = np.dtype([("distance", np.float64), ("row", np.int64), ("segment", np.int64)], True)
# The row of a placeholder, which sorts after every real row at the same distance.
_NO_ROW = 1 << 62

# MessagePack type codes.
_ARRAY_32, _ARRAY_OF_THREE, _FLOAT_64, _BIN_8, _BIN_16 = 0xDD, 0x93, 0xCB, 0xC4, 0xC5
_LIST_HEADER_BYTES = 5
_HIT_HEADER_BYTES = 15 + KEY_BYTES


@compile_kernel()
def reset_heap(heap: Hits, radius: float, segment: int) -> None:
    """Fill the max-heap with placeholders at `radius`, so that its root is always the limit."""
    for index in range(len(heap)):
        heap[index].distance, heap[index].row, heap[index].segment = radius, _NO_ROW, segment


@compile_kernel()
def is_before(distance: float, row: int, other_distance: float, other_row: int) -> bool:
    """Compare two rows of one segment, where row order is key order."""
    return (distance < other_distance) | ((distance == other_distance) & (row < other_row))


@compile_kernel(forceinline=True)
def replace_root(heap: Hits, heap_size: int, distance: float, row: int) -> None:
    index = 0
    while 2 * index + 1 < heap_size:
        left, right = heap[2 * index + 1], heap[min(2 * index + 2, heap_size - 1)]
        child = 2 * index + 1 + is_before(left.distance, left.row, right.distance, right.row)
        if not is_before(distance, row, heap[child].distance, heap[child].row):
            break
        heap[index].distance, heap[index].row = heap[child].distance, heap[child].row
        index = child
    heap[index].distance, heap[index].row = distance, row


@compile_kernel()
def sort_heap(heap: Hits) -> int:
    """Sort `heap` in place, and return the number of hits before its placeholders."""
    hit_count = 0
    for index in range(len(heap)):
        hit_count += heap[index].row != _NO_ROW
    for last in range(len(heap) - 1 if hit_count else 0, 0, -1):
        distance, row = heap[0].distance, heap[0].row
        replace_root(heap, last, heap[last].distance, heap[last].row)
        heap[last].distance, heap[last].row = distance, row
    return hit_count


@compile_kernel()
def merge_hits(segments: list[Columns], left: Hits, right: Hits, k: int) -> Hits:
    """Return the first `k` of two sorted arrays, by (distance, key)."""
    merged = np.empty(min(k, len(left) + len(right)), HIT_DTYPE)
    left_count = 0
    for index in range(len(merged)):
        right_count = index - left_count
        is_left = left_count < len(left)
        if is_left and right_count < len(right):
            hit, other = left[left_count], right[right_count]
            is_left = hit.distance < other.distance
            if hit.distance == other.distance:
                keys, other_keys = segments[hit.segment].keys, segments[other.segment].keys
                is_left = compare_keys(keys, hit.row, other_keys, other.row) < 0
        merged[index] = left[left_count] if is_left else right[right_count]
        left_count += is_left
    return merged


@compile_kernel()
def _write_integer(output: Bytes, offset: int, value: int | np.uint64, byte_count: int) -> int:
    for index in range(byte_count):
        output[np.uint64(offset + index)] = np.uint64(value) >> np.uint64(
            8 * (byte_count - 1 - index)
        )
    return offset + byte_count


@compile_kernel()
def encode_hits(segments: list[Columns], hits: Hits) -> Bytes:
    """Return MessagePack for a list of (distance, key, payload), which decodes in one call."""
    byte_count = _LIST_HEADER_BYTES
    for hit in hits:
        byte_count += _HIT_HEADER_BYTES + get_payload_length(segments[hit.segment], hit.row)
    output = np.empty(byte_count, np.uint8)
    offset = _write_integer(output, 0, _ARRAY_32 << 32 | len(hits), 5)
    for hit in hits:
        columns = segments[hit.segment]
        offset = _write_integer(output, offset, _ARRAY_OF_THREE << 8 | _FLOAT_64, 2)
        offset = _write_integer(output, offset, np.float64(hit.distance).view(np.uint64), 8)
        offset = _write_integer(output, offset, _BIN_8 << 8 | KEY_BYTES, 2)
        for word in range(KEY_WORDS):
            offset = _write_integer(output, offset, swap_bytes(columns.keys[hit.row, word]), 8)
        payload_length = get_payload_length(columns, hit.row)
        offset = _write_integer(output, offset, _BIN_16 << 16 | payload_length, 3)
        offset = copy_payload(columns, hit.row, output, offset)
    return output
