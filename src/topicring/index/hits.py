"""The best rows of a search so far: a max-heap by (distance, key)."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import KEY_WORDS, Bytes, Columns
from topicring.index.keys import compare_keys, swap_bytes
from topicring.index.records import copy_payload, get_payload_length

Hit = tuple[float, int, int]  # (distance, segment index, row)
Hits = NDArray[Any]

_HIT_DTYPE = np.dtype([("distance", np.float64), ("segment", np.int64), ("row", np.int64)])
# The segment index of a placeholder, which sorts after every row at the same distance.
_NO_SEGMENT = -1

# MessagePack type codes.
_ARRAY_32, _ARRAY_OF_THREE, _FLOAT_64, _BIN_8, _BIN_16 = 0xDD, 0x93, 0xCB, 0xC4, 0xC5
_LIST_HEADER_BYTES = 5
_HIT_HEADER_BYTES = 15 + KEY_BYTES


@compile_kernel()
def create_hits(k: int, radius: float) -> Hits:
    """Return a heap of `k` placeholders at `radius`, so that its root is always the limit."""
    hits = np.empty(k, _HIT_DTYPE)
    for index in range(k):
        _set_hit(hits, index, (radius, _NO_SEGMENT, 0))
    return hits


@compile_kernel(forceinline=True)
def get_hit(hits: Hits, index: int) -> Hit:
    return hits[index].distance, hits[index].segment, hits[index].row


@compile_kernel(forceinline=True)
def _set_hit(hits: Hits, index: int, hit: Hit) -> None:
    hits[index].distance, hits[index].segment, hits[index].row = hit


@compile_kernel()
def _is_key_before(segments: list[Columns], left: Hit, right: Hit) -> bool:
    if left[1] == _NO_SEGMENT or right[1] == _NO_SEGMENT:
        return left[1] != _NO_SEGMENT
    if left[1] == right[1]:
        return left[2] < right[2]
    return compare_keys(segments[left[1]].keys, left[2], segments[right[1]].keys, right[2]) < 0


@compile_kernel(forceinline=True)
def is_hit_before(segments: list[Columns], left: Hit, right: Hit) -> bool:
    return _is_key_before(segments, left, right) if left[0] == right[0] else left[0] < right[0]


@compile_kernel()
def replace_root(segments: list[Columns], hits: Hits, heap_size: int, hit: Hit) -> None:
    index = 0
    while 2 * index + 1 < heap_size:
        child = 2 * index + 1
        sibling = min(child + 1, heap_size - 1)
        child += is_hit_before(segments, get_hit(hits, child), get_hit(hits, sibling))
        if not is_hit_before(segments, hit, get_hit(hits, child)):
            break
        _set_hit(hits, index, get_hit(hits, child))
        index = child
    _set_hit(hits, index, hit)


@compile_kernel()
def sort_hits(segments: list[Columns], hits: Hits) -> Hits:
    """Heapsort `hits` in place and return the part without placeholders."""
    hit_count = 0
    for index in range(len(hits)):
        hit_count += hits[index].segment != _NO_SEGMENT
    if hit_count:
        for heap_size in range(len(hits) - 1, 0, -1):
            last = get_hit(hits, 0)
            replace_root(segments, hits, heap_size, get_hit(hits, heap_size))
            _set_hit(hits, heap_size, last)
    return hits[:hit_count]


@compile_kernel(forceinline=True)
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
