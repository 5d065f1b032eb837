"""The words of a text, as docs/http-api.md defines them, in linear time and without the GIL.

Peers compare words that other peers have folded, so the result must not depend on the interpreter.
Classes come from a fixed table, and `unicodedata` sees only the characters of
Unicode 14, whose decomposition, combining class and case folding are stable. It must not see a
user's text in any case, because it orders marks in quadratic time.

A change of the rule needs a new `INDEX_VERSION`, and a new subclass of `TextTest`.
"""

import functools
import itertools
import sys
import unicodedata
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.model.character_classes import (
    IGNORED,
    LETTER,
    MARK,
    SEPARATOR,
    UNASSIGNED_SYMBOL,
    list_class_runs,
)

# A *part* is a folded code point. Above it, a mark has 1 plus its combining class: its *rank*.
_RANK_SHIFT = 21
_CODE_POINT_MASK = (1 << _RANK_SHIFT) - 1
_NO_RANK = 1 << 9
_MAX_CODE_POINT = sys.maxunicode
_MAX_CHARACTER_BYTES = 4
_UNCHANGED_INDEX, _IGNORED_INDEX, _SEPARATOR_INDEX = range(3)
_SPACE, _LINE_END, _LETTER_I, _DOTLESS_I, _DOT_ABOVE = map(ord, " \ni\u0131\u0307")
# The only mark with a case. It folds to a letter, so it must first find its position among marks.
_IOTA_SUBSCRIPT, _IOTA = 0x345, 0x3B9


class _FoldingTable(NamedTuple):
    indexes: NDArray[np.uint16]  # For each code point, an index into `offsets`.
    offsets: NDArray[np.int32]  # The start and the end of its `parts`.
    parts: NDArray[np.int32]


def fold_text(data: bytes) -> bytes:
    """Return the folded words of the UTF-8 `data`, between spaces and the line feeds of `data`.

    The text between ASCII separators can be folded separately. ASCII is only converted to lower
    case, and split at what is neither a letter nor a digit.
    """
    capacity = 2 * len(data) + _MAX_CHARACTER_BYTES
    while True:  # A character expands to at most 11 times its bytes.
        folded, is_complete = _fold_characters(data, capacity, *_build_table())
        if is_complete:
            return folded
        capacity *= 2


def split_words(text: str) -> tuple[bytes, ...]:
    """Return the UTF-8 of the different words of `text`, longest first: those are often rarest."""
    words = dict.fromkeys(fold_text(text.encode()).split())
    return tuple(sorted(words, key=len, reverse=True))


@functools.cache
def _build_table() -> _FoldingTable:
    runs, indexes = list_class_runs(), np.zeros(_MAX_CODE_POINT + 1, np.uint16)
    classes = "".join(character_class * len(run) for run, character_class in runs)

    @functools.cache
    def fold_character(character: str) -> list[int]:
        """`character` has no decomposition."""
        code_point = ord(character)
        if classes[code_point] == MARK:
            return [code_point | 1 + unicodedata.combining(character) << _RANK_SHIFT]
        if classes[code_point] == SEPARATOR:
            return [_SPACE]
        return [_LETTER_I] if code_point == _DOTLESS_I else list(map(ord, character.casefold()))

    expansions: list[list[int]] = [[], [], [_SPACE], [_LINE_END]]
    for run, character_class in runs:
        if character_class in (IGNORED, SEPARATOR, UNASSIGNED_SYMBOL):
            is_ignored = character_class == IGNORED
            indexes[run.start : run.stop] = _IGNORED_INDEX if is_ignored else _SEPARATOR_INDEX
        for character in _list_changed_characters(run, character_class):
            indexes[ord(character)] = len(expansions)
            decomposed = unicodedata.normalize("NFKD", character)
            expansions.append([part for other in decomposed for part in fold_character(other)])
    indexes[_LINE_END], indexes[_DOTLESS_I] = _SEPARATOR_INDEX + 1, indexes[ord("I")]
    offsets = np.array([0, *itertools.accumulate(map(len, expansions))], np.int32)
    return _FoldingTable(indexes, offsets, np.fromiter(itertools.chain(*expansions), np.int32))


def _list_changed_characters(run: range, character_class: str) -> list[str]:
    """Return those that need their own parts: marks, and what decomposes or has another case."""
    if character_class not in (LETTER, MARK, SEPARATOR):
        return []
    text = np.arange(run.start, run.stop, dtype="<u4").tobytes().decode("utf-32-le", "ignore")
    if character_class == MARK:
        return list(text)
    if unicodedata.is_normalized("NFKD", text) and text.casefold() == text:
        return []
    return [other for other in text if unicodedata.normalize("NFKD", other).casefold() != other]


@bind_on_first_call
@compile_kernel(nogil=True)
def _fold_characters(
    data: bytes,
    capacity: int,
    indexes: NDArray[np.uint16],
    offsets: NDArray[np.int32],
    parts: NDArray[np.int32],
) -> tuple[bytes, bool]:
    """Return the folded text and True, or False if it may exceed `capacity` bytes."""
    text, output = np.frombuffer(data, np.uint8), np.empty(capacity, np.uint8)
    # The marks that await their order. No character has more of them than bytes.
    marks = np.empty(len(text), np.int32)
    offset = length = mark_count = capacity - capacity  # A literal compiles callees again.
    while offset < len(text):
        code_point, offset = _read_character(text, offset)
        index = np.int64(indexes[np.uint64(code_point)])
        first, last = offsets[np.uint64(index)], offsets[np.uint64(index + 1)]
        last += index == _UNCHANGED_INDEX
        if length + _MAX_CHARACTER_BYTES * (mark_count + last - first) > capacity:
            return output[:0].tobytes(), False
        for position in range(first, last):
            part = code_point if index == _UNCHANGED_INDEX else int(parts[np.uint64(position)])
            rank = part >> _RANK_SHIFT
            if rank and (length == 0 or output[np.uint64(length - 1)] <= _SPACE):
                continue  # The mark belongs to a separator.
            if rank > 1:
                marks[mark_count], mark_count = part, mark_count + 1
                continue
            if mark_count:
                length, mark_count = _write_marks(marks, mark_count, output, length), 0
            length = _write_character(part & _CODE_POINT_MASK, output, length)
    return output[: _write_marks(marks, mark_count, output, length)].tobytes(), True


@compile_kernel()
def _write_marks(
    marks: NDArray[np.int32], count: int, output: NDArray[np.uint8], length: int
) -> int:
    """Write them in canonical order, by a pass for each rank, and return the new length."""
    rank = marks[0] >> _RANK_SHIFT if count == 1 else 0
    while rank != _NO_RANK:
        next_rank = _NO_RANK
        for index in range(count):
            code_point, other_rank = marks[index] & _CODE_POINT_MASK, marks[index] >> _RANK_SHIFT
            if other_rank > rank:
                next_rank = min(next_rank, other_rank)
            elif other_rank == rank and not (
                code_point == _DOT_ABOVE and output[length - 1] == _LETTER_I
            ):
                code_point = _IOTA if code_point == _IOTA_SUBSCRIPT else code_point
                length = _write_character(code_point, output, length)
        rank = next_rank
    return length


@compile_kernel(forceinline=True)
def _read_character(text: NDArray[np.uint8], offset: int) -> tuple[int, int]:
    """Return a code point and the next offset. Invalid UTF-8 exceeds no array's bounds."""
    code_point = int(np.int64(text[np.uint64(offset)]))
    if code_point < 0x80:
        return code_point, offset + 1
    byte_count = 2 + (code_point >= 0xE0) + (code_point >= 0xF0)
    if offset + byte_count > len(text):
        return _SPACE, len(text)
    code_point &= 0x7F >> byte_count
    for index in range(offset + 1, offset + byte_count):
        code_point = code_point << 6 | int(np.int64(text[np.uint64(index)])) & 0x3F
    return min(code_point, _MAX_CODE_POINT), offset + byte_count


@compile_kernel(forceinline=True)
def _write_character(code_point: int, output: NDArray[np.uint8], length: int) -> int:
    if code_point < 0x80:
        output[np.uint64(length)] = code_point
        return length + 1
    byte_count = 2 + (code_point >= 0x800) + (code_point >= 0x10000)
    for index in range(byte_count - 1, 0, -1):
        output[np.uint64(length + index)] = 0x80 | code_point & 0x3F
        code_point >>= 6
    output[np.uint64(length)] = 0xF00 >> byte_count & 0xFF | code_point
    return length + byte_count
