"""Kernels that read a payload's fields as value keys, and test them against a filter.

`model.filters` defines the keys. A payload is JSON as msgspec writes it: without whitespace, and
with `\\u` escapes for control characters only.
"""

import functools
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.columns import Rows
from topicring.index.spans import Bytes
from topicring.index.times import convert_to_time_key
from topicring.model.descriptor import MAX_PAYLOAD_BYTES
from topicring.model.filters import (
    EXPONENT_BIAS,
    FALSE_TAG,
    NEGATIVE_TAG,
    POSITIVE_TAG,
    STRING_TAG,
    TRUE_TAG,
    ZERO_TAG,
    Filter,
)

BUFFER_BYTES = MAX_PAYLOAD_BYTES + 8  # For one payload, or one value key.
NO_ELEMENT = -1
# Testing a payload costs this many units of work, and one more for each of this many bytes.
PAYLOAD_WORK = 8
BYTES_PER_WORK = 16

_SKIPPED_BYTES = 32
_QUOTE, _BACKSLASH, _COMMA, _MINUS, _POINT, _ZERO, _NINE = b'"\\,-.09'
_OPEN_LIST, _OPEN_OBJECT, _CLOSE_OBJECT = b"[{}"
_LETTER_E, _LETTER_F, _LETTER_T, _LETTER_U = b"eftu"
_UNESCAPED = np.frombuffer(bytes.maketrans(b"bfnrt", b"\b\f\n\r\t"), np.uint8)


class Program(NamedTuple):
    """A filter as arrays.

    A clause's strings are its field's two parts, its boundaries, and those of its `times`, if any.
    """

    data: Bytes
    offsets: Rows  # Of each string in `data`, and of the end.
    # Each row: the first string, the one after the boundaries, is_negated, has_times, is_rfc_3339.
    clauses: NDArray[np.int64]


@functools.lru_cache(maxsize=8)
def build_program(clauses: Filter) -> Program:
    strings: list[bytes] = []
    table = np.zeros((len(clauses), 5), np.int64)
    for index, clause in enumerate(clauses):
        first = len(strings)
        strings += *clause.field, *clause.boundaries
        table[index, :3] = first, len(strings), clause.is_negated
        if clause.times is not None:
            table[index, 3:] = True, clause.times.is_rfc_3339
            strings += clause.times.start, clause.times.end
    return Program(*join_strings(strings), table)


def join_strings(strings: Sequence[bytes]) -> tuple[Bytes, Rows]:
    """Return their bytes, and the offsets of each and of the end."""
    offsets = np.array([0, *itertools.accumulate(map(len, strings))], np.int64)
    return np.frombuffer(bytearray().join(strings), np.uint8), offsets


@compile_kernel(forceinline=True)
def _find_closing_quote(text: Bytes, offset: int, stop: int) -> int:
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
            offset = _find_closing_quote(text, offset + 1, stop)
        elif byte | 0x20 == _OPEN_OBJECT:  # Or a list.
            depth += 1
        elif byte | 0x20 == _CLOSE_OBJECT or byte == _COMMA:
            if depth == 0:
                return offset
            depth -= byte != _COMMA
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


@compile_kernel(forceinline=True)
def find_field(text: Bytes, stop: int, data: Bytes, offsets: Rows, first: int) -> tuple[int, bool]:
    """Return the offset of a clause's field's first element or NO_ELEMENT, and if it is a list."""
    offset = 0
    for part in range(first, first + 2):
        start, end = offsets[part], offsets[part + 1]
        if start == end:
            break
        offset += 1
        while offset < stop and compare_bytes(
            text, offset, min(offset + end - start, stop), data, start, end
        ):
            offset = find_delimiter(text, offset, stop) + 1
        offset += end - start
        if offset >= stop:  # Only closing braces follow the metadata's last member.
            return NO_ELEMENT, False
    is_list = text[offset] == _OPEN_LIST
    return offset + is_list, is_list


@compile_kernel(forceinline=True)
def read_element(text: Bytes, start: int, stop: int, is_list: bool, key: Bytes) -> tuple[int, int]:
    """Write the element's value key. Return its length, and the next offset or NO_ELEMENT.

    A null, an object or a nested list has the empty key, which is in no interval.
    """
    end = find_delimiter(text, start, stop)
    byte, length = text[start], 0
    if byte == _QUOTE:
        length = _encode_string(text, start + 1, end - 1, key)
    elif byte == _MINUS or _ZERO <= byte <= _NINE:
        length = _encode_number(text, start, end, key)
    elif byte == _LETTER_T or byte == _LETTER_F:  # noqa: SIM109
        key[0], length = TRUE_TAG if byte == _LETTER_T else FALSE_TAG, 1
    return length, end + 1 if is_list and text[end] == _COMMA else NO_ELEMENT


@compile_kernel(forceinline=True)
def _encode_string(text: Bytes, offset: int, stop: int, key: Bytes) -> int:
    key[0], length = STRING_TAG, 1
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


@compile_kernel()
def matches_filter(
    text: Bytes, stop: int, data: Bytes, offsets: Rows, clauses: NDArray[np.int64], key: Bytes
) -> bool:
    """Return whether the payload `text[:stop]` satisfies a `Program`. `key` is scratch space."""
    for clause in range(len(clauses)):
        first, last = clauses[clause, 0], clauses[clause, 1]
        offset, is_list = find_field(text, stop, data, offsets, first)
        is_found = False
        while offset != NO_ELEMENT and not is_found:
            length, offset = read_element(text, offset, stop, is_list, key)
            boundary = bisect_strings(key, offsets[0], length, data, offsets, first + 2, last)
            is_found = (boundary - first) & 1 == 1
            if is_found and clauses[clause, 3]:
                length = convert_to_time_key(key, length, clauses[clause, 4] == 1)
                boundary = bisect_strings(key, offsets[0], length, data, offsets, last, last + 2)
                is_found = boundary == last + 1
        if is_found == (clauses[clause, 2] == 1):
            return False
    return True
