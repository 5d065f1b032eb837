"""Tests the payloads of encoded hits against a filter, and extracts the values of fields."""

import functools
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Rows
from topicring.index.field_terms import LINE_END, WORD_BYTES
from topicring.index.hits import LIST_HEADER_BYTES, find_payload
from topicring.index.spans import Bytes, copy_bytes
from topicring.index.times import convert_to_time_key
from topicring.index.values import (
    BUFFER_BYTES,
    COMMA,
    NO_ELEMENT,
    OPEN_LIST,
    bisect_strings,
    find_delimiter,
    find_value,
    join_strings,
    read_element,
)
from topicring.model.filters import STRING_TAG, AnyOf, Clause, Existence, Field, Filter, TextTest
from topicring.model.stepwise import Steps
from topicring.model.words import fold_text

Mask = NDArray[np.bool_]

_SPACE = ord(" ")
# In the units of `index.view`.
_CLAUSE_WORK = 300
_TESTED_BYTES_PER_WORK = 16
_FOLDED_BYTES_PER_WORK = 4


class _Program(NamedTuple):
    """A clause as arrays. Its strings are the field's steps, the boundaries, and any of `times`."""

    data: Bytes
    offsets: Rows
    step_count: int
    boundary_stop: int
    tests_existence: bool
    is_rfc_3339: bool
    has_words: bool


def match_hits(
    clauses: Filter, hit_data: bytes, is_tested: Mask, add_work: Callable[[int], None]
) -> Steps[Mask]:
    """Return which of the encoded hits that are tested satisfy `clauses`. A step is a clause.

    `add_work` gets the work of each step before that step, and may raise to prevent it.
    """
    is_match = is_tested
    for clause in clauses:
        modifier = clause.modifier
        if isinstance(modifier, AnyOf):
            is_found = np.zeros_like(is_match)
            for alternative in modifier.filters:
                is_untested = is_match & ~is_found
                is_found |= yield from match_hits(alternative, hit_data, is_untested, add_work)
        else:
            add_work(_CLAUSE_WORK + len(hit_data) // _TESTED_BYTES_PER_WORK)
            is_found, lines, owners = _test_elements(hit_data, is_match, *_build_program(clause))
            if lines and isinstance(modifier, TextTest):
                if not lines.isascii():
                    add_work(len(lines) // _FOLDED_BYTES_PER_WORK)
                    lines = fold_text(lines)
                add_work(len(modifier.words) * len(lines) // _TESTED_BYTES_PER_WORK)
                _find_words(lines, owners, b" ".join(modifier.words) + b" ", is_found)
            yield
        is_match = is_match & ~is_found if clause.is_negated else is_found
    return is_match


def extract_values(fields: tuple[Field, ...], hit_data: bytes) -> list[bytes]:
    """Return for each encoded hit the JSON text of its `fields`, one on a line. Null is empty."""
    columns = [_copy_values(hit_data, *join_strings(field)).splitlines() for field in fields]
    return list(map(b"\n".join, zip(*columns, strict=True)))


@functools.lru_cache(maxsize=64)
def _build_program(clause: Clause) -> _Program:
    strings, modifier = [*clause.field, *clause.boundaries], clause.modifier
    test = modifier if isinstance(modifier, TextTest) else TextTest(None, ())
    times = (test.times.start, test.times.end) if test.times else ()
    return _Program(
        *join_strings([*strings, *times]),
        len(clause.field),
        len(strings),
        isinstance(modifier, Existence),
        bool(test.times and test.times.is_rfc_3339),
        bool(test.words),
    )


@bind_on_first_call
@compile_kernel(nogil=True)
def _test_elements(
    hit_data: bytes,
    is_tested: Mask,
    data: Bytes,
    offsets: Rows,
    step_count: int,
    boundary_stop: int,
    tests_existence: bool,
    is_rfc_3339: bool,
    has_words: bool,
) -> tuple[Mask, bytes, Rows]:
    """Return which hits have an element that satisfies a `_Program`.

    If it `has_words`, instead return each such text on a line, and the hit of each line.
    """
    text, key = np.frombuffer(hit_data, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    is_found = np.zeros(len(is_tested), np.bool_)
    lines = np.empty(len(text) * has_words, np.uint8)
    owners, line_count, line_stop = np.empty(len(lines) // 3, np.int64), 0, 0
    zero, string_count = offsets[0], len(offsets) - 1  # A literal compiles callees again.
    stop = zero + LIST_HEADER_BYTES
    for hit in range(len(is_tested)):
        start, stop = find_payload(text, stop)
        if not is_tested[hit]:
            continue
        offset = find_value(text, start, stop, data, offsets, zero, step_count)
        if offset == NO_ELEMENT or tests_existence:
            is_found[hit] = offset != NO_ELEMENT
            continue
        is_list = text[offset] == OPEN_LIST
        offset, has_next = offset + is_list, True
        while has_next and not is_found[hit]:
            length, end = read_element(text, offset, stop, key)
            offset, has_next = end + 1, is_list and text[end] == COMMA
            boundary = bisect_strings(key, zero, length, data, offsets, step_count, boundary_stop)
            if (boundary - step_count) & 1 == 0 or (has_words and key[0] != STRING_TAG):
                continue
            for index in range(length - 1 if has_words else 0):
                lines[np.uint64(line_stop + index)] = max(key[np.uint64(index + 1)], _SPACE)
            if boundary_stop < string_count:
                time_length = convert_to_time_key(key, length, is_rfc_3339)
                limits = boundary_stop, string_count
                if bisect_strings(key, zero, time_length, data, offsets, *limits) != limits[0] + 1:
                    continue
            if has_words:
                lines[line_stop + length - 1], owners[line_count] = LINE_END, hit
                line_count, line_stop = line_count + 1, line_stop + length
            else:
                is_found[hit] = True
    return is_found, lines[:line_stop].tobytes(), owners


@bind_on_first_call
@compile_kernel(nogil=True)
def _find_words(line_data: bytes, owners: Rows, word_data: bytes, is_found: Mask) -> None:
    """Mark the owner of each folded line that has all words. A space follows each word."""
    lines, words = np.frombuffer(line_data, np.uint8), np.frombuffer(word_data, np.uint8)
    start = line = 0
    while start < len(lines):
        stop, word, has_all = start, 0, True
        while lines[np.uint64(stop)] != LINE_END:
            stop += 1
        while has_all and word < len(words):
            has_all, first_byte, length = False, words[word], 0
            for offset in range(start, stop):
                if WORD_BYTES[lines[np.uint64(offset)]] != first_byte:
                    continue
                if offset > start and WORD_BYTES[lines[offset - 1]]:
                    continue
                length = 1
                while WORD_BYTES[lines[offset + length]] == words[word + length]:
                    length += 1
                has_all = words[word + length] == _SPACE and not WORD_BYTES[lines[offset + length]]
                if has_all:
                    break
            word += length + 1
        is_found[owners[line]] |= has_all
        start, line = stop + 1, line + 1


@bind_on_first_call
@compile_kernel(nogil=True)
def _copy_values(hit_data: bytes, data: Bytes, offsets: Rows) -> bytes:
    """Return a line for each hit, with the JSON text of the field whose steps are given."""
    text, zero = np.frombuffer(hit_data, np.uint8), offsets[0]
    lines, line_stop, stop = np.empty(len(text), np.uint8), zero, zero + LIST_HEADER_BYTES
    while stop < len(text):
        start, stop = find_payload(text, stop)
        offset = find_value(text, start, stop, data, offsets, zero, len(offsets) - 1)
        if offset != NO_ELEMENT:
            end = find_delimiter(text, offset, stop)
            line_stop = copy_bytes(text, offset, end, lines, line_stop)
        lines[line_stop] = LINE_END
        line_stop += 1
    return lines[:line_stop].tobytes()
