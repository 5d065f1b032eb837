"""Turns the rows that a search found into their keys and payloads."""

import numpy as np

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import compile_kernel
from topicring.index.columns import KEY_WORDS, Bytes, Columns
from topicring.index.keys import swap_bytes
from topicring.index.records import copy_payload, get_payload_length
from topicring.index.search.searcher import HIT_DTYPE

# MessagePack type codes.
_ARRAY_32, _ARRAY_OF_THREE, _FLOAT_64, _BIN_8, _BIN_16 = 0xDD, 0x93, 0xCB, 0xC4, 0xC5
_LIST_HEADER_BYTES = 5
_HIT_HEADER_BYTES = 15 + KEY_BYTES


@compile_kernel()
def _write_integer(output: Bytes, offset: int, value: int | np.uint64, byte_count: int) -> int:
    for index in range(byte_count):
        output[np.uint64(offset + index)] = np.uint64(value) >> np.uint64(
            8 * (byte_count - 1 - index)
        )
    return offset + byte_count


@compile_kernel()
def encode_hits(segments: list[Columns], hit_data: bytes) -> bytes:
    """Return MessagePack for a list of (distance, key, payload), which decodes in one call."""
    hits, byte_count = np.frombuffer(hit_data, HIT_DTYPE), _LIST_HEADER_BYTES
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
    return output.tobytes()
