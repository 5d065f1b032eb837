"""Kernels that find a field in a payload, and read its elements as value keys.

`model.filters` defines the keys. A payload is JSON as msgspec writes it: without whitespace, and
with `\\u` escapes for control characters only.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from topicring.curve.jit import compile_kernel
from topicring.index.columns import Rows
from topicring.index.spans import Bytes, to_int64
from topicring.model.descriptor import MAX_PAYLOAD_BYTES
from topicring.model.filters import (
    EXPONENT_BIAS,
    FALSE_TAG,
    NEGATIVE_TAG,
    POSITIVE_TAG,
    STRING_TAG,
    TRUE_TAG,
    ZERO_TAG,
)

BUFFER_BYTES = MAX_PAYLOAD_BYTES + 8  # For one payload, or one value key.
NO_ELEMENT = -1

_SKIPPED_BYTES = 32
_QUOTE, _BACKSLASH, _MINUS, _POINT, _ZERO, _NINE = b'"\\-.09'
COMMA, OPEN_LIST, OPEN_OBJECT, CLOSE_OBJECT, LETTER_N = b",[{}n"
_LETTER_E, _LETTER_F, _LETTER_T, _LETTER_U = b"eftu"
_UNESCAPED = np.frombuffer(bytes.maketrans(b"bfnrt", b"\b\f\n\r\t"), np.uint8)


def join_strings(strings: Sequence[bytes]) -> tuple[Bytes, Rows]:
    """Return their bytes, and the offsets of each and of the end."""
    offsets = np.array([0, *itertools.accumulate(map(len, strings))], np.int64)
    return np.frombuffer(bytearray().join(strings), np.uint8), offsets


@compile_kernel(forceinline=True)
def find_closing_quote(text: Bytes, offset: int, stop: int) -> int:
    """Return the offset of the quote that ends a string, which has started before `offset`."""
    while True:
        while offset + _SKIPPED_BYTES <= stop:
            special_count = np.uint8(0)
            for index in range(_SKIPPED_BYTES):  # One SIMD comparison.
                byte = text[np.uint64(offset + index)]
                special_count = np.uint8(special_count + ((byte == _QUOTE) | (byte == _BACKSLASH)))
            if special_count:
                break
            offset += _SKIPPED_BYTES
        while offset < stop and text[np.uint64(offset)] != _QUOTE:
            offset += 1
            if text[np.uint64(offset - 1)] == _BACKSLASH:
                offset += 1
                break
        else:
            return offset


@compile_kernel(forceinline=True)
def find_delimiter(text: Bytes, offset: int, stop: int) -> int:
    """Return the offset of the comma or bracket that ends the value or member at `offset`."""
    depth = 0
    while offset < stop:
        byte = text[np.uint64(offset)]
        if byte == _QUOTE:
            offset = find_closing_quote(text, offset + 1, stop)
        elif byte | 0x20 == OPEN_OBJECT:  # Or a list.
            depth += 1
        elif byte | 0x20 == CLOSE_OBJECT or byte == COMMA:
            if depth == 0:
                return offset
            depth -= byte != COMMA
        offset += 1
    return stop


@compile_kernel(forceinline=True)
def compare_bytes(
    left: Bytes, left_start: int, left_stop: int, right: Bytes, right_start: int, right_stop: int
) -> int:
    """Return a number below, equal to or above 0 as the left string is to the right one."""
    for index in range(min(left_stop - left_start, right_stop - right_start)):
        byte, other = left[np.uint64(left_start + index)], right[np.uint64(right_start + index)]
        if byte != other:
            return -1 if byte < other else 1
    return (left_stop - left_start) - (right_stop - right_start)


@compile_kernel()
def find_value(
    text: Bytes, offset: int, stop: int, data: Bytes, offsets: Rows, first: int, last: int
) -> int:
    """Return the offset of a field's value in the payload `text[offset:stop]`, or NO_ELEMENT.

    The steps of the field are the strings `first` up to `last`. A null counts as absent.
    """
    for step in range(first, last):
        start, end, byte = offsets[step], offsets[step + 1], text[offset]
        if start == end:
            break
        if byte | 0x20 != OPEN_OBJECT:  # Nor a list.
            return NO_ELEMENT
        skipped_count = _read_index(data, start + 1, end - 2)
        offset += 1
        while (
            skipped_count
            if byte == OPEN_LIST
            else compare_bytes(text, offset, min(offset + end - start, stop), data, start, end)
        ):
            offset, skipped_count = find_delimiter(text, offset, stop) + 1, skipped_count - 1
            if text[offset - 1] != COMMA:
                return NO_ELEMENT
        offset += 0 if byte == OPEN_LIST else end - start
    is_absent = text[offset] == LETTER_N or text[offset] | 0x20 == CLOSE_OBJECT  # Or an empty list.
    return NO_ELEMENT if is_absent else offset


@compile_kernel(forceinline=True)
def _read_index(data: Bytes, start: int, stop: int) -> int:
    """Return the list index that RFC 6901 reads in `data[start:stop]`, or -1."""
    if not 0 < stop - start < 10 or (stop - start > 1 and data[start] == _ZERO):
        return -1
    index = 0
    for offset in range(start, stop):
        if not _ZERO <= data[offset] <= _NINE:
            return -1
        index = 10 * index + to_int64(data[offset]) - _ZERO
    return index


@compile_kernel()
def read_element(text: Bytes, start: int, stop: int, key: Bytes) -> tuple[int, int]:
    """Write the element's value key. Return its length, and the offset of the element's delimiter.

    A null, an object or a list has the empty key, which is in no interval.
    """
    end = find_delimiter(text, start, stop)
    byte, length = text[start], 0
    if byte == _QUOTE:
        length = _encode_string(text, start + 1, end - 1, key)
    elif byte == _MINUS or _ZERO <= byte <= _NINE:
        length = _encode_number(text, start, end, key)
    elif byte == _LETTER_T or byte == _LETTER_F:  # noqa: SIM109
        key[0], length = TRUE_TAG if byte == _LETTER_T else FALSE_TAG, 1
    return length, end


@compile_kernel(forceinline=True)
def _encode_string(text: Bytes, offset: int, stop: int, key: Bytes) -> int:
    key[0], length, escape_count = STRING_TAG, 1, 0
    for index in range(stop - offset):  # SIMD, for the many strings without an escape.
        key[np.uint64(1 + index)] = character = text[np.uint64(offset + index)]
        escape_count |= character == _BACKSLASH
    if not escape_count:
        return 1 + stop - offset
    while offset < stop:
        byte = np.int64(text[np.uint64(offset)])
        if byte == _BACKSLASH:
            offset += 1
            byte = np.int64(_UNESCAPED[text[offset]])
            if byte == _LETTER_U:
                offset += 4
                high, low = np.int64(text[offset - 1]), np.int64(text[offset])
                byte = 16 * (high & 15) + (low & 15) + 9 * (low >> 6)
        key[np.uint64(length)] = byte
        offset, length = offset + 1, length + 1
    return length


@compile_kernel(forceinline=True)
def _encode_number(text: Bytes, offset: int, stop: int, key: Bytes) -> int:
    is_negative = text[offset] == _MINUS
    offset += is_negative
    length, exponent, is_fraction = 3, EXPONENT_BIAS - 1, False
    while offset < stop and text[offset] | 0x20 != _LETTER_E:
        if text[offset] == _POINT:
            is_fraction = True
        elif length > 3 or text[offset] != _ZERO:
            key[length] = text[offset]
            length += 1
            exponent += not is_fraction
        else:
            exponent -= is_fraction
        offset += 1
    if length == 3:
        key[0] = ZERO_TAG
        return 1
    power = 0
    for index in range(offset + 1, stop):
        if text[index] >= _ZERO:
            power = 10 * power + (np.int64(text[index]) - _ZERO)  # type: ignore[assignment]
    exponent += -power if offset < stop and text[offset + 1] == _MINUS else power
    while key[length - 1] == _ZERO:
        length -= 1
    key[0], key[1], key[2] = POSITIVE_TAG, exponent >> 8, exponent & 0xFF
    if is_negative:
        for index in range(1, length):
            key[index] ^= 0xFF
        key[0], key[length] = NEGATIVE_TAG, 0xFF
    return int(length + is_negative)


@compile_kernel(forceinline=True)
def bisect_strings(
    keys: Bytes, start: int, stop: int, data: Bytes, offsets: Rows, low: int, high: int
) -> int:
    """Like `bisect.bisect_right`, for `keys[start:stop]` among the strings `low` up to `high`."""
    while low < high:
        middle = (low + high) >> 1
        if compare_bytes(keys, start, stop, data, offsets[middle], offsets[middle + 1]) < 0:
            high = middle
        else:
            low = middle + 1
    return low
