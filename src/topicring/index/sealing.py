"""Sealed payloads: long payloads in the form in which a segment stores them.

A leader seals the rows of a large write once, and no member then reads their text. A sealed
payload takes the place of the original one in a `DescriptorBatch`, and has these parts:

    stub      The publisher field and `encode_source_stub`: what a check of pending writes reads.
    frame     The original payload, compressed with the range's dictionary.
    trailer   Its source hash, Seal checksum, length and XXH3-64, and `SEALED_SUFFIX`.

Logs store this form. Every number is little-endian.
"""

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.columns import MAX_INLINE_BYTES, KeyWords, Rows
from topicring.index.compression import Dictionary
from topicring.index.keys import HASH_MULTIPLIER, hash_key
from topicring.index.records import SOURCE_STUB, find_publisher_end, find_source_field, hash_bytes
from topicring.index.row_selection import compute_digests
from topicring.index.spans import Bytes, Offsets, Spans, copy_bytes, to_int64
from topicring.model.batch import PAYLOAD_DIGEST_BYTES, SEALED_SUFFIX, DescriptorBatch
from topicring.model.descriptor import MAX_PAYLOAD_BYTES

_STUB = np.frombuffer(SOURCE_STUB % 0, np.uint8)
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_SUFFIX, _SUFFIX_BYTES = int.from_bytes(SEALED_SUFFIX, "little"), len(SEALED_SUFFIX)
_TRAILER_BYTES = 10 + PAYLOAD_DIGEST_BYTES + _SUFFIX_BYTES


def seal_batch(batch: DescriptorBatch, dictionary: Dictionary) -> DescriptorBatch:
    """Return `batch` with every cold payload sealed. Some may be already."""
    offsets, payloads = batch.offsets, np.frombuffer(batch.payloads, np.uint8)
    if not len(rows := _find_unsealed_rows(offsets, payloads)):
        return batch
    starts = offsets[rows].astype(np.int64)
    spans = Spans(payloads, starts, offsets[rows + 1] - starts)
    checksums = compute_checksums(batch.keys.view(np.uint64), rows, *spans)
    frames = dictionary.compress_payloads(spans)
    offsets, payloads = _seal_rows(
        offsets, payloads, rows, *frames, checksums, compute_digests(spans)
    )
    columns = batch.key_data, batch.vector_data, offsets.tobytes(), payloads.tobytes()
    return DescriptorBatch(batch.dimensions, *columns)


def has_valid_lengths(batch: DescriptorBatch) -> bool:
    """Return whether `batch` decodes: sealing enlarges a payload that does not compress."""
    return len(batch.payloads) <= MAX_PAYLOAD_BYTES or (
        int(np.diff(batch.offsets).max()) <= MAX_PAYLOAD_BYTES
    )


@compile_kernel(forceinline=True)
def _read_integer(data: Bytes, offset: int, byte_count: int) -> np.uint64:
    value = np.uint64(0)
    for index in range(byte_count):
        value |= np.uint64(data[np.uint64(offset + index)]) << np.uint64(8 * index)
    return value


@compile_kernel(forceinline=True)
def _write_integer(data: Bytes, offset: int, byte_count: int, value: np.uint64) -> int:
    for index in range(byte_count):
        data[np.uint64(offset + index)] = value >> np.uint64(8 * index)
    return offset + byte_count


@compile_kernel(forceinline=True)
def find_frame(payloads: Bytes, start: int, stop: int) -> tuple[int, int]:
    """Return the start and the length of a payload's frame. The length is 0 unless it is sealed."""
    trailer = stop - _TRAILER_BYTES
    if (
        trailer < start
        or _read_integer(payloads, stop - _SUFFIX_BYTES, _SUFFIX_BYTES) != _SUFFIX
        or _read_integer(payloads, trailer + 8, 2) <= MAX_INLINE_BYTES
    ):
        return start, 0
    start = find_publisher_end(payloads, start, stop) + len(_STUB)
    return start, max(0, trailer - start)


@compile_kernel(forceinline=True)
def read_trailer(payloads: Bytes, stop: int) -> tuple[np.uint64, np.uint64, np.uint64, np.uint64]:
    """Return the source hash, checksum, length and digest of a sealed payload."""
    trailer = stop - _TRAILER_BYTES
    return (
        _read_integer(payloads, trailer, 4),
        _read_integer(payloads, trailer + 4, 4),
        _read_integer(payloads, trailer + 8, 2),
        _read_integer(payloads, trailer + 10, PAYLOAD_DIGEST_BYTES),
    )


@compile_kernel()
def hash_sources(offsets: NDArray[np.uint32], payloads: Bytes) -> NDArray[np.uint32]:
    """Return the source hash of each payload, sealed or not."""
    hashes = np.empty(len(offsets) - 1, np.uint32)
    for row in range(len(hashes)):
        start, stop = to_int64(offsets[row]), to_int64(offsets[row + 1])
        if find_frame(payloads, start, stop)[1]:
            hashes[row] = read_trailer(payloads, stop)[0]
        else:
            source_start, source_stop = find_source_field(payloads, start, stop)
            hashes[row] = hash_bytes(payloads, source_start, source_stop)
    return hashes


@compile_kernel()
def _find_unsealed_rows(offsets: NDArray[np.uint32], payloads: Bytes) -> Rows:
    rows, row_count = np.empty(len(offsets) - 1, np.int64), 0
    for row in range(len(rows)):
        start, stop = to_int64(offsets[row]), to_int64(offsets[row + 1])
        if stop - start > MAX_INLINE_BYTES and not find_frame(payloads, start, stop)[1]:
            rows[row_count] = row
            row_count += 1
    return rows[:row_count]


@compile_kernel(nogil=True)
def _seal_rows(
    offsets: NDArray[np.uint32],
    payloads: Bytes,
    rows: Rows,
    frames: Bytes,
    frame_starts: Offsets,
    frame_lengths: Offsets,
    checksums: NDArray[np.uint32],
    digests: NDArray[np.uint64],
) -> tuple[NDArray[np.uint32], Bytes]:
    """Return the offsets and the payloads of the batch. The later arrays are those of `rows`."""
    byte_count = len(payloads) + len(frames) + len(rows) * (len(_STUB) + _TRAILER_BYTES)
    new_offsets, output = np.zeros(len(offsets), np.uint32), np.empty(byte_count, np.uint8)
    index = offset = 0
    for row in range(len(offsets) - 1):
        start, stop = to_int64(offsets[row]), to_int64(offsets[row + 1])
        if index == len(rows) or rows[index] != row:
            new_offsets[row + 1] = offset = copy_bytes(payloads, start, stop, output, offset)
            continue
        source_start, source_stop = find_source_field(payloads, start, stop)
        source_hash = to_int64(hash_bytes(payloads, source_start, source_stop))
        offset = copy_bytes(payloads, start, source_start, output, offset)
        offset = copy_bytes(_STUB, 0, len(_STUB), output, offset)
        for digit in range(8):  # They precede the closing quote.
            output[offset - 2 - digit] = _HEX_DIGITS[source_hash >> 4 * digit & 15]
        frame_stop = frame_starts[index] + frame_lengths[index]
        offset = copy_bytes(frames, frame_starts[index], frame_stop, output, offset)
        offset = _write_integer(output, offset, 4, np.uint64(source_hash))
        offset = _write_integer(output, offset, 4, np.uint64(checksums[index]))
        offset = _write_integer(output, offset, 2, np.uint64(stop - start))
        offset = _write_integer(output, offset, PAYLOAD_DIGEST_BYTES, digests[index])
        offset = _write_integer(output, offset, _SUFFIX_BYTES, np.uint64(_SUFFIX))
        new_offsets[row + 1], index = offset, index + 1
    return new_offsets, output[:offset]


@compile_kernel(nogil=True)
def compute_checksums(
    keys: KeyWords, rows: Rows, payloads: Bytes, starts: Offsets, lengths: Offsets
) -> NDArray[np.uint32]:
    """Return the terms of `rows` in a handoff's Seal. Segment files and logs store them.

    Each byte waits for the previous one's multiplication, so four rows advance together.
    """
    states, counts = np.empty(len(rows), np.uint64), np.zeros(len(rows), np.int64)
    for index, row in enumerate(rows):
        states[index] = hash_key(keys, row)
    for first in range(0, len(rows) - 3, 4):
        a, b, c, d = states[first], states[first + 1], states[first + 2], states[first + 3]
        i, j, k, m = starts[first], starts[first + 1], starts[first + 2], starts[first + 3]
        count = min(lengths[first], lengths[first + 1], lengths[first + 2], lengths[first + 3])
        for step in range(count):
            a = (a ^ payloads[np.uint64(i + step)]) * HASH_MULTIPLIER
            b = (b ^ payloads[np.uint64(j + step)]) * HASH_MULTIPLIER
            c = (c ^ payloads[np.uint64(k + step)]) * HASH_MULTIPLIER
            d = (d ^ payloads[np.uint64(m + step)]) * HASH_MULTIPLIER
        states[first], states[first + 1], states[first + 2], states[first + 3] = a, b, c, d
        for lane in range(4):
            counts[first + lane] = count
    checksums = np.empty(len(rows), np.uint32)
    for index in range(len(rows)):
        state = states[index]
        for offset in range(starts[index] + counts[index], starts[index] + lengths[index]):
            state = (state ^ payloads[np.uint64(offset)]) * HASH_MULTIPLIER
        checksums[index] = state >> np.uint64(32)
    return checksums
