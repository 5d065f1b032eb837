"""Kernels that store ascending postings in blocks, and read intervals of them into a set of rows.

A *run* is the blocks of one sorted array. A block has a varint for each posting: twice its
difference from the previous one, plus 1 if another varint follows that counts the consecutive rows
after it. A zero ends the block. A set of rows has one bit for each.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Rows
from topicring.index.field_terms import ROW_BITS
from topicring.index.search.layout import find_lowest_bit
from topicring.index.spans import Bytes, to_int64

Bits = NDArray[np.int64]

BLOCK_BYTES = 4096
_MAX_POSTING_BYTES = 12
_ROW_MASK = (1 << ROW_BITS) - 1


@compile_kernel(forceinline=True)
def _write_varint(output: Bytes, offset: int, value: int) -> int:
    while value >= 128:
        output[np.uint64(offset)], offset, value = value & 127 | 128, offset + 1, value >> 7
    output[np.uint64(offset)] = value
    return offset + 1


@compile_kernel(forceinline=True)
def _read_varint(data: Bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        byte = to_int64(data[np.uint64(offset)])
        value, shift, offset = value | (byte & 127) << shift, shift + 7, offset + 1
        if byte < 128:
            return value, offset


@compile_kernel(nogil=True)
def encode_blocks(postings: Rows, index: int, blocks: Bytes) -> tuple[Rows, int]:
    """Fill the zeroed `blocks` from `postings[index:]`, which ascend and may repeat.

    Return the first posting of each block, and the index of the first posting that is left.
    """
    first_postings, block_count = np.empty(len(blocks) // BLOCK_BYTES, np.int64), 0
    while index < len(postings) and block_count < len(first_postings):
        offset, previous = block_count * BLOCK_BYTES, postings[index] - 1
        first_postings[block_count], block_count = postings[index], block_count + 1
        while index < len(postings) and offset < block_count * BLOCK_BYTES - _MAX_POSTING_BYTES:
            first = last = postings[np.uint64(index)]
            index += 1
            while index < len(postings) and postings[np.uint64(index)] <= last + 1:
                last, index = postings[np.uint64(index)], index + 1
            offset = _write_varint(blocks, offset, (first - previous) << 1 | (last > first))
            if last > first:
                offset = _write_varint(blocks, offset, last - first)
            previous = last
    return first_postings[:block_count], index


@bind_on_first_call
@compile_kernel(nogil=True)
def find_blocks(first_postings: Rows, run_starts: Rows, boundaries: Rows) -> Rows:
    """Return the blocks that may hold postings between a pair of `boundaries`."""
    is_needed = np.zeros(len(first_postings), np.bool_)
    for run in range(len(run_starts) - 1):
        for index in range(0, len(boundaries), 2):
            start, end = boundaries[index], boundaries[index + 1]
            low, high = run_starts[run], run_starts[run + 1]
            while high - low > 1:
                middle = (low + high) >> 1
                low, high = (middle, high) if first_postings[middle] <= start else (low, middle)
            while start < end and low < run_starts[run + 1] and first_postings[low] < end:
                is_needed[low], low = True, low + 1
    return np.flatnonzero(is_needed)


@bind_on_first_call
@compile_kernel(nogil=True)
def add_rows(block_data: bytes, first_postings: Rows, boundaries: Rows, bits: Bits) -> None:
    """Set the bits of the rows of the blocks' postings that are between a pair of `boundaries`.

    The pairs ascend by their starts.
    """
    data = np.frombuffer(block_data, np.uint8)
    for block in range(len(first_postings)):
        offset, posting, index = block * BLOCK_BYTES, first_postings[block] - 1, 0
        while data[np.uint64(offset)]:
            value, offset = _read_varint(data, offset)
            posting = first = posting + (value >> 1)
            if value & 1:
                count, offset = _read_varint(data, offset)
                posting += count
            while index < len(boundaries) and first >= boundaries[np.uint64(index + 1)]:
                index += 2
            if index == len(boundaries):
                break
            row, last = first & _ROW_MASK, posting & _ROW_MASK
            while first >= boundaries[np.uint64(index)] and row <= last:
                count = min(last - row, 63 - row % 64)
                bits[np.uint64(row >> 6)] |= ~(-2 << count) << row % 64
                row += count + 1


@bind_on_first_call
@compile_kernel(nogil=True)
def list_rows(bits: Bits, row_count: int, max_count: int) -> Rows | None:
    """Return the rows of `bits` that are below `row_count`, or None past `max_count`."""
    rows, count = np.empty(max_count, np.int64), 0
    for index in range(len(bits)):
        word = bits[index]
        while word:
            row = 64 * index + find_lowest_bit(word)
            if row >= row_count:
                break
            if count == max_count:
                return None
            rows[count], count, word = row, count + 1, word & word - 1
    return rows[:count]
