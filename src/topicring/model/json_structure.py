"""Kernels that scan a large JSON text without building its values.

Their results need to be right only for valid JSON, because a decoder also parses the text.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel

_QUOTE, _BACKSLASH, _COMMA, _COLON = b'"\\,:'
_OPEN_BRACE, _CLOSE_BRACE, _OPEN_BRACKET, _CLOSE_BRACKET = b"{}[]"
_BLOCK_BYTES = 32
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@compile_kernel(forceinline=True)
def _find_string_end(text: NDArray[np.uint8], offset: int) -> int:
    """Return the offset of the first unescaped quote. Without one, it is at least the length."""
    while offset < len(text):
        stop, is_special = min(offset + _BLOCK_BYTES, len(text)), False
        for index in range(offset, stop):  # It compiles to SIMD, unless its length is a constant.
            byte = text[np.uint64(index)]
            is_special |= (byte == _QUOTE) | (byte == _BACKSLASH)
        if not is_special:
            offset = stop
        while offset < stop:
            if text[np.uint64(offset)] == _QUOTE:
                return offset
            if text[np.uint64(offset)] == _BACKSLASH:
                offset += 1
            offset += 1
    return offset


@bind_on_first_call
@compile_kernel()
def find_separators(
    window: bytes, depth: int, is_in_string: bool
) -> tuple[NDArray[np.int64], int, int, bool]:
    """Return the offsets of the commas at depth 2, and the offset and state at which to continue.

    That offset is beyond the window if its last byte escapes the next one.
    """
    text = np.frombuffer(window, np.uint8)
    separators, count, offset = np.empty(len(text), np.int64), 0, 0
    while offset < len(text):
        if is_in_string:
            offset = _find_string_end(text, offset)
            is_in_string = offset >= len(text)
            offset += not is_in_string
            continue
        byte = text[np.uint64(offset)]
        is_in_string = byte == _QUOTE
        if byte == _COMMA:
            separators[count] = offset
            count += depth == 2
        elif byte >= _OPEN_BRACKET:
            depth += (byte == _OPEN_BRACE) | (byte == _OPEN_BRACKET)
            depth -= (byte == _CLOSE_BRACE) | (byte == _CLOSE_BRACKET)
        offset += 1
    return separators[:count], offset, depth, is_in_string


@bind_on_first_call
@compile_kernel()
def hash_object_keys(data: bytes) -> NDArray[np.uint64]:
    """Return a hash of each key and of its object's offset, so a repeated key repeats a hash.

    A key with an escape has several spellings, so it adds its hash twice.
    """
    text = np.frombuffer(data, np.uint8)
    hashes, object_offsets = np.empty(2 * len(text), np.uint64), np.empty(len(text) + 1, np.int64)
    object_offsets[0] = count = depth = offset = string_start = string_stop = 0
    while offset < len(text):
        byte = text[np.uint64(offset)]
        offset += 1
        if byte == _QUOTE:
            string_start, string_stop = offset, min(_find_string_end(text, offset), len(text))
            offset = string_stop + 1
        elif byte == _COLON:
            state, has_escape = np.uint64(object_offsets[depth]) * _HASH_MULTIPLIER, False
            for index in range(string_start, string_stop):
                state = (state ^ state >> np.uint64(32) ^ text[np.uint64(index)]) * _HASH_MULTIPLIER
                has_escape |= text[np.uint64(index)] == _BACKSLASH
            hashes[count] = hashes[count + 1] = state
            count, string_start = count + 1 + has_escape, string_stop
        elif byte == _OPEN_BRACE:
            depth += 1
            object_offsets[depth] = offset
        elif byte == _CLOSE_BRACE:
            depth = max(depth - 1, 0)
    return hashes[:count]


def may_repeat_keys(data: bytes) -> bool:
    """Return False if no object in `data` repeats a key."""
    hashes = np.sort(hash_object_keys(data))
    return bool((hashes[1:] == hashes[:-1]).any())


def warm_up_json_kernels() -> None:
    find_separators(b"", 0, False)
    may_repeat_keys(b"")
