"""Turns the rows that a search found into *encoded hits*, with their keys and payloads.

Those are MessagePack for a list of (distance, key, payload), with fixed-width headers, so that they
decode in one call and a kernel can walk through them.
"""

import struct
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import KEY_WORDS, MAX_INLINE_BYTES, Columns, ColumnsList
from topicring.index.keys import swap_bytes
from topicring.index.records import copy_head
from topicring.index.search.searcher import HIT_DTYPE
from topicring.index.search.state import Hits
from topicring.index.segment import Segment
from topicring.index.spans import Bytes, to_int64
from topicring.model.descriptor import select_fields
from topicring.model.stepwise import Steps
from topicring.protocol.replica_messages import RawHit
from topicring.storage.errors import CorruptDataError

NO_HITS = b"\xdd\0\0\0\0"
LIST_HEADER_BYTES = len(NO_HITS)
HIT_HEADER_BYTES = 15 + KEY_BYTES  # It ends with the payload's length.

# MessagePack type codes.
_ARRAY_32, _ARRAY_OF_THREE, _FLOAT_64, _BIN_8, _BIN_16 = 0xDD, 0x93, 0xCB, 0xC4, 0xC5
# A cold payload's span in the encoded hits, its segment's index, and the span of its record.
_GAP = struct.Struct("5q")
_GAP_FIELD_COUNT = 5
_PROJECTED_HITS_PER_STEP = 16  # A payload with thousands of keys takes 0.3 ms.


class PendingHits:
    """Hits of which some payloads must still be read. No later write changes them."""

    __slots__ = ("_gaps", "_segments", "encoded", "is_in_flight")

    def __init__(self, segments: Sequence[Segment], encoded: bytes, gaps: bytes) -> None:
        """The last two arguments are the result of `encode_hits`."""
        self._segments = segments
        self.encoded = bytearray(encoded)
        self.is_in_flight = False  # Whether `try_load` has probably started all missing reads.
        self._gaps: list[tuple[int, ...]] = list(_GAP.iter_unpack(gaps))

    @property
    def missing_count(self) -> int:
        return len(self._gaps)

    def load_payloads(self) -> int:
        """Complete `encoded`, and return the number of cache misses.

        This blocks, and may raise `CorruptDataError`. All cache misses are requested from the disk
        before any is awaited.
        """
        if self.try_load():
            return 0
        missing_count = len(self._gaps)
        for _, _, index, start, stop in self._gaps:
            self._segments[index].cold.payloads.prefetch_span(start, stop)
        self._fill_gaps(may_block=True)
        return missing_count

    def try_load(self) -> bool:
        """Read the cached payloads, and return whether none is missing. This never blocks.

        Recent versions of Linux also start to read the missing ones.
        """
        try:
            self._fill_gaps(may_block=False)
        except CorruptDataError:  # `load_payloads` raises it again.
            return False
        if not self._gaps:
            return True
        cold_parts = [self._segments[gap[2]].cold for gap in self._gaps]
        self.is_in_flight = all(cold.payloads.has_nonblocking_reads for cold in cold_parts)
        return False

    def _fill_gaps(self, may_block: bool) -> None:
        segments, encoded, missing_gaps = self._segments, memoryview(self.encoded), []
        for gap in self._gaps:
            start, stop, index, record_start, record_stop = gap
            try:
                payload = segments[index].read_cold_payload(record_start, record_stop, may_block)
            except BlockingIOError:
                missing_gaps.append(gap)
            else:
                encoded[start:stop] = payload
        self._gaps = missing_gaps


def iterate_projection(hits: list[RawHit], fields: tuple[str, ...]) -> Steps[list[RawHit]]:
    """Return the result of `select_fields`."""
    selected: list[RawHit] = []
    for start in range(0, len(hits), _PROJECTED_HITS_PER_STEP):
        selected += select_fields(hits[start : start + _PROJECTED_HITS_PER_STEP], fields)
        yield
    return selected


@compile_kernel()
def write_integer(output: Bytes, offset: int, value: int | np.uint64, byte_count: int) -> int:
    for index in range(byte_count):
        output[np.uint64(offset + index)] = np.uint64(value) >> np.uint64(
            8 * (byte_count - 1 - index)
        )
    return offset + byte_count


@compile_kernel(forceinline=True)
def write_list_header(output: Bytes, hit_count: int) -> int:
    return write_integer(output, 0, _ARRAY_32 << 32 | hit_count, LIST_HEADER_BYTES)


@compile_kernel(forceinline=True)
def find_payload(encoded: Bytes, offset: int) -> tuple[int, int]:
    """Return the span of the payload of the hit at `offset`. The next hit follows it."""
    start = offset + HIT_HEADER_BYTES
    return start, start + (to_int64(encoded[start - 2]) << 8 | to_int64(encoded[start - 1]))


@compile_kernel()
def _prefetch_rows(columns: Columns, segment: int, hits: Hits, sinks: NDArray[np.int64]) -> int:
    """Read what the hits in `segment` will need, and return their encoded size.

    These loops update no reference count, which would wait for each cache miss in turn.
    """
    lengths, locations, keys = columns.payload_lengths, columns.locations, columns.keys
    publisher_ids, records, offsets = columns.publisher_ids, columns.records, columns.cold_offsets
    byte_count, last_word = 0, np.uint64(KEY_WORDS - 1)
    for index in range(len(hits)):
        if hits[index].segment == segment:
            row = np.uint64(hits[index].row)
            byte_count += HIT_HEADER_BYTES + lengths[row]
            sinks[index, 0], sinks[index, 1] = locations[row], publisher_ids[row]
            sinks[index, 2] = keys[row, 0] ^ keys[row, last_word]
    for index in range(len(hits)):
        if hits[index].segment == segment:
            location, is_inline = sinks[index, 0], lengths[hits[index].row] <= MAX_INLINE_BYTES
            sinks[index, 3] = records[location] if is_inline else offsets[location]
    return byte_count


@bind_on_first_call
@compile_kernel()
def encode_hits(segment_list: ColumnsList, hit_data: bytes, max_bytes: int) -> tuple[bytes, bytes]:
    """Return the encoded hits with zeros for each cold payload, and a `_GAP` for each of those.

    Both are empty if the first would exceed `max_bytes`.
    """
    segments = segment_list.items
    hits, byte_count = np.frombuffer(hit_data, HIT_DTYPE), LIST_HEADER_BYTES
    gaps, gap_count = np.empty((len(hits), _GAP_FIELD_COUNT), np.int64), 0
    for segment in range(len(segments)):
        for hit in hits:
            if hit.segment == segment:
                byte_count += _prefetch_rows(segments[segment], segment, hits, gaps)
                break
    if byte_count > max_bytes:
        return gaps[:0].tobytes(), gaps[:0].tobytes()
    output = np.zeros(byte_count, np.uint8)
    offset = write_list_header(output, len(hits))
    for hit in hits:
        columns = segments[hit.segment]
        offset = write_integer(output, offset, _ARRAY_OF_THREE << 8 | _FLOAT_64, 2)
        offset = write_integer(output, offset, np.float64(hit.distance).view(np.uint64), 8)
        offset = write_integer(output, offset, _BIN_8 << 8 | KEY_BYTES, 2)
        for word in range(KEY_WORDS):
            offset = write_integer(output, offset, swap_bytes(columns.keys[hit.row, word]), 8)
        length = to_int64(columns.payload_lengths[hit.row])
        offset = write_integer(output, offset, _BIN_16 << 16 | length, 3)
        if length <= MAX_INLINE_BYTES:
            copy_head(columns, hit.row, output, offset)
        else:
            gap, location = gaps[gap_count], columns.locations[hit.row]
            gap[0], gap[1], gap[2] = offset, offset + length, hit.segment
            gap[3], gap[4] = columns.cold_offsets[location], columns.cold_offsets[location + 1]
            gap_count += 1
        offset += length
    return output.tobytes(), gaps[:gap_count].tobytes()
