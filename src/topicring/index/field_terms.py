"""Kernels that derive *postings* from payloads: integers with a term above a row.

A *path* is the hash of a field's steps, in which all list indexes and all names of digits are the
same step. A list's elements have the list's own path. An *entry* is a path of 8 bytes, followed by
a value key: that of each element, or the empty one of an object or a list. A text that is a time
has a second entry, with the path of `convert_to_time_path` and its time key.

A word's term is a hash of it and its path. An entry's term has three parts:

    bucket       Its position among the *splitters*, which are entries from a sample.
    code         Its next bytes after the prefix that the bucket's two splitters share.
    fingerprint  A hash, for equality.

So the *rank*, which is the first two, never falls as the entry rises, however long the values are.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.columns import Rows
from topicring.index.keys import HASH_MULTIPLIER
from topicring.index.spans import Bytes, Offsets, copy_bytes, to_int64
from topicring.index.times import convert_to_time_key
from topicring.index.values import (
    BUFFER_BYTES,
    CLOSE_OBJECT,
    COMMA,
    LETTER_N,
    OPEN_LIST,
    OPEN_OBJECT,
    find_closing_quote,
    read_element,
)
from topicring.model.filters import STRING_TAG

ROW_BITS = 20
PATH_BYTES = 8
MAX_ENTRY_BYTES = 128  # A longer entry is cut.
MAX_SPLITTER_COUNT = (1 << 13) - 1
LINE_END = ord("\n")
# The lower case of an ASCII letter or digit, any byte of another character, or else 0.
WORD_BYTES = np.array(
    [byte if byte > 127 else bytes([byte]).isalnum() * (byte | 0x20) for byte in range(256)],
    np.uint8,
)

_CODE_BYTES = 3
_FINGERPRINT_BITS = 4
_FINGERPRINT_MASK = (1 << _FINGERPRINT_BITS) - 1
_WORD_FLAG = (MAX_SPLITTER_COUNT + 1) << 8 * _CODE_BYTES + _FINGERPRINT_BITS
_ROOT_PATH, _INDEX_STEP, _TIME_STEP, _NAME_STEP = range(1, 5)
_SPACE, _ZERO, _NINE = b" 09"
_MAX_EXPANSION = 8  # From a payload's bytes to those of its entries.


@compile_kernel(forceinline=True)
def _mix_hash(state: int, value: int) -> int:
    product = np.uint64(state ^ value) * HASH_MULTIPLIER
    return to_int64(product ^ product >> np.uint64(29))


@compile_kernel(forceinline=True)
def _extend_path(path: int, text: Bytes, start: int, stop: int) -> int:
    """Return the path of the member whose name has the JSON text `text[start:stop]`, unquoted."""
    state, is_index = _mix_hash(path, _NAME_STEP), start < stop
    for offset in range(start, stop):
        byte = to_int64(text[np.uint64(offset)])
        state, is_index = _mix_hash(state, byte), is_index & (_ZERO <= byte) & (byte <= _NINE)  # noqa: SIM300
    return _mix_hash(path, _INDEX_STEP) if is_index else state


@compile_kernel()
def compute_path(data: Bytes, offsets: Rows) -> int:
    """Return the path of the field whose steps are the strings at `offsets`."""
    path = offsets[0] + _ROOT_PATH
    for step in range(len(offsets) - 1):
        path = _extend_path(path, data, offsets[step] + 1, offsets[step + 1] - 2)
    return int(path)


@compile_kernel()
def convert_to_time_path(path: int) -> int:
    return _mix_hash(path, _TIME_STEP)


@compile_kernel()
def _hash_line(text: Bytes, start: int, stop: int, path: int, row: int, postings: Rows) -> int:
    """Write the postings of the words of `text[start:stop]`, and return their count.

    A separator must end the text. No branch depends on a byte, since words have random lengths.
    """
    state, count, was_letter = np.uint64(path), np.uint64(0), False
    for offset in range(start, stop):
        byte = WORD_BYTES[text[np.uint64(offset)]]
        postings[count] = state
        count += np.uint64(was_letter & (byte == 0))
        was_letter = byte != 0
        state = (state ^ byte) * HASH_MULTIPLIER if was_letter else np.uint64(path)
    for index in range(to_int64(count)):
        term = _WORD_FLAG | _mix_hash(postings[index], path) >> 32 & 0xFFFFFFFF
        postings[index] = term << ROW_BITS | row
    return to_int64(count)


@compile_kernel(nogil=True)
def hash_words(line_data: bytes, owners: NDArray[np.int64]) -> Rows:
    """Return the postings of the words of folded lines. `owners` has each line's path and row."""
    lines = np.frombuffer(line_data, np.uint8).copy()  # Writable, as in the other caller.
    postings, count = np.empty(len(lines) // 2 + 1, np.int64), 0
    start = line = len(lines) - len(lines)  # A literal compiles callees again.
    for offset in range(len(lines)):
        if lines[offset] == LINE_END:
            path, row = owners[line, 0], owners[line, 1]
            count += _hash_line(lines, start, offset + 1, path, row, postings[count:])
            start, line = offset + 1, line + 1
    return postings[:count]


@compile_kernel()
def _move_unicode_words(text: Bytes, stop: int, lines: Bytes, line_stop: int) -> int:
    """Move the words of `text[1:stop]` that are not ASCII to `lines`, and return the new end."""
    bits = np.uint8(0)
    for offset in range(stop):
        bits = np.uint8(bits | text[np.uint64(offset)])
    offset = 1 if bits > 127 else stop
    while offset < stop:
        if text[np.uint64(offset)] > 127:
            while WORD_BYTES[text[offset - 1]]:
                offset -= 1
            while WORD_BYTES[text[offset]]:
                lines[line_stop], text[offset] = text[offset], _SPACE
                line_stop, offset = line_stop + 1, offset + 1
            lines[line_stop], line_stop = _SPACE, line_stop + 1
        offset += 1
    return line_stop


@compile_kernel(forceinline=True)
def _write_entry(path: int, key: Bytes, length: int, entries: Bytes, offset: int) -> int:
    for index in range(PATH_BYTES):
        entries[np.uint64(offset + index)] = path >> 8 * (PATH_BYTES - 1 - index) & 0xFF
    length = min(length, MAX_ENTRY_BYTES - PATH_BYTES)
    return copy_bytes(key, length - length, length, entries, offset + PATH_BYTES)


@compile_kernel(nogil=True)
def parse_payloads(
    text: Bytes, starts: Offsets, lengths: Offsets, first_row: int
) -> tuple[Bytes, Rows, Rows, Rows, bytes, NDArray[np.int64]]:
    """Return the entries of consecutive rows, their offsets and rows, and the words' postings.

    Words that are not ASCII need folding, so they follow as the arguments of `hash_words`.
    """
    capacity, key = len(text) // 2 + 1, np.empty(BUFFER_BYTES, np.uint8)
    entries, lines = np.empty(_MAX_EXPANSION * len(text), np.uint8), np.empty(len(text), np.uint8)
    offsets, entry_rows = np.empty(capacity + 1, np.int64), np.empty(capacity, np.int64)
    postings, owners = np.empty(capacity, np.int64), np.empty((capacity, 2), np.int64)
    paths, are_lists = np.empty(BUFFER_BYTES, np.int64), np.empty(BUFFER_BYTES, np.bool_)
    entry_count = word_count = line_count = line_stop = offsets[0] = zero = len(text) - len(text)
    paths[0], are_lists[0] = _ROOT_PATH, False
    for index in range(len(starts)):
        offset, stop, depth = starts[index] + 1, starts[index] + lengths[index], 0
        while offset < stop and depth >= 0:
            byte, path = text[offset], paths[depth]
            if byte == COMMA or byte | 0x20 == CLOSE_OBJECT:
                offset, depth = offset + 1, depth - (byte != COMMA)
                continue
            if not are_lists[depth]:
                end = find_closing_quote(text, offset + 1, stop)
                path, offset = _extend_path(path, text, offset + 1, end), end + 2
                if offset >= stop:
                    break
            start, byte, length = offset, text[offset], zero
            if byte | 0x20 == OPEN_OBJECT:  # Or a list.
                paths[depth + 1] = _mix_hash(path, _INDEX_STEP) if are_lists[depth] else path
                are_lists[depth + 1] = byte == OPEN_LIST
                offset, depth = offset + 1, depth + 1
                if depth == 1:  # No filter names the metadata as a whole.
                    continue
            else:
                length, offset = read_element(text, offset, stop, key)
                if byte == LETTER_N:
                    continue
            offsets[entry_count + 1] = _write_entry(
                path, key, length, entries, offsets[entry_count]
            )
            entry_rows[entry_count] = first_row + index
            entry_count += 1
            if not length or key[0] != STRING_TAG:
                continue
            key[length], row, line_start = _SPACE, first_row + index, line_stop
            line_stop = _move_unicode_words(key, length + 1, lines, line_stop)
            if line_stop > line_start:
                lines[line_stop - 1], owners[line_count, 0] = LINE_END, path
                owners[line_count, 1], line_count = row, line_count + 1
            word_count += _hash_line(key, zero, length + 1, path, row, postings[word_count:])
            # Every spelling of a time gets an entry, so the entries serve all bounds.
            if _ZERO <= text[start + 1] <= _NINE:
                read_element(text, start, stop, key)  # Some of its words may have been moved.
                length = convert_to_time_key(key, length, depth < 0)
                if length:
                    path, end = convert_to_time_path(path), offsets[entry_count]
                    offsets[entry_count + 1] = _write_entry(path, key, length, entries, end)
                    entry_rows[entry_count], entry_count = row, entry_count + 1
    words = postings[:word_count], lines[:line_stop].tobytes(), owners
    return entries, offsets[: entry_count + 1], entry_rows[:entry_count], *words


@compile_kernel(forceinline=True)
def _compute_term(
    data: Bytes, start: int, stop: int, splitters: Bytes, splitter_offsets: Rows
) -> tuple[int, bool]:
    """Return the term of the entry `data[start:stop]`, and whether that entry is a splitter."""
    length = min(stop - start, MAX_ENTRY_BYTES)
    low, high = 0, len(splitter_offsets) - 1
    low_shared = high_shared = 0  # The bytes that it shares with the splitters on either side.
    while low < high:
        middle, shared = (low + high) >> 1, min(low_shared, high_shared)
        other = splitter_offsets[np.uint64(middle)]
        other_length = splitter_offsets[np.uint64(middle + 1)] - other
        limit = min(length, other_length)
        while shared < limit and (
            data[np.uint64(start + shared)] == splitters[np.uint64(other + shared)]
        ):
            shared += 1
        if (
            data[np.uint64(start + shared)] < splitters[np.uint64(other + shared)]
            if shared < limit
            else length < other_length
        ):
            high, high_shared = middle, shared
        else:
            low, low_shared = middle + 1, shared
    rank, shared, fingerprint = low, min(low_shared, high_shared), 0
    for index in range(shared, shared + _CODE_BYTES):
        rank = rank << 8 | (to_int64(data[np.uint64(start + index)]) if index < length else 0)
    for index in range(shared + _CODE_BYTES, length):
        fingerprint += to_int64(data[np.uint64(start + index)]) * (index * index * 40503 + 1)
    term = rank << _FINGERPRINT_BITS | _mix_hash(fingerprint, 0) >> 48 & _FINGERPRINT_MASK
    return term, low_shared == stop - start


@compile_kernel(nogil=True)
def hash_entries(
    entries: Bytes, offsets: Rows, rows: Rows, splitters: Bytes, splitter_offsets: Rows
) -> Rows:
    """Return the postings of the entries that `parse_payloads` has returned."""
    postings = np.empty(len(rows), np.int64)
    for index in range(len(rows)):
        start, stop = offsets[index], offsets[index + 1]
        term, _ = _compute_term(entries, start, stop, splitters, splitter_offsets)
        postings[index] = term << ROW_BITS | rows[index]
    return postings


@compile_kernel(nogil=True)
def convert_intervals(
    data: Bytes, offsets: Rows, is_subset: bool, splitters: Bytes, splitter_offsets: Rows
) -> Rows:
    """Return the boundaries of the postings of all entries in the intervals at `offsets`.

    If `is_subset`, return only postings that are certain to be of such an entry. The starts ascend
    only by rank, and the intervals may overlap.
    """
    boundaries = np.empty(len(offsets) - 1, np.int64)
    for index in range(0, len(boundaries), 2):
        start, middle, stop = offsets[index], offsets[index + 1], offsets[index + 2]
        low, is_low_exact = _compute_term(data, start, middle, splitters, splitter_offsets)
        high, is_high_exact = _compute_term(data, middle, stop, splitters, splitter_offsets)
        is_point = stop - middle == middle - start + 1 and data[stop - 1] == 0
        for offset in range(middle - start if is_point else 0):
            is_point &= data[start + offset] == data[middle + offset]
        if is_point and not is_subset:
            high = low + 1
        else:
            rounds_low, rounds_high = (
                is_subset and not is_low_exact,
                not (is_subset or is_high_exact),
            )
            low = (low >> _FINGERPRINT_BITS) + rounds_low << _FINGERPRINT_BITS
            high = (high >> _FINGERPRINT_BITS) + rounds_high << _FINGERPRINT_BITS
        boundaries[index], boundaries[index + 1] = low << ROW_BITS, max(low, high) << ROW_BITS
    return boundaries
