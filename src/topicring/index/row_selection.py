"""Rows that were chosen from the hot parts at one time, and can be read at any later one."""

import sys
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from topicring.index.columns import HOT_DTYPES, KEY_WORDS, MAX_INLINE_BYTES, KeyWords, Rows
from topicring.index.records import SOURCE_STUB, copy_heads, hash_source, measure_heads
from topicring.index.rows import copy_matrix_rows, merge_rows
from topicring.index.segment import Segment, allocate_array, count_fixed_bytes, list_columns
from topicring.index.spans import Spans, compute_offsets, view_read_only
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload_prefix, encode_source_field, read_publisher
from topicring.model.vectors import Vectors

# Reading this many cached payloads holds the event loop for about 1 ms.
MAX_CACHED_READ_COUNT = 200


class Part(NamedTuple):
    """Some rows of one segment. Both arrays ascend, and are not empty."""

    segment: Segment
    rows: Rows
    positions: Rows  # In the selection.


class RowSelection:
    """Rows in key order. Any thread may use it, and no later write changes it.

    The `gather` methods use only memory. A `read` method may raise `CorruptDataError`, and unless
    it `may_block`, raises `BlockingIOError` if it needs the disk.
    """

    __slots__ = ("_row_count", "dimensions", "parts")

    def __init__(self, dimensions: int, parts: list[Part]) -> None:
        self.dimensions = dimensions
        self.parts = [part for part in parts if len(part.rows)]
        self._row_count = sum(len(part.rows) for part in parts)

    @classmethod
    def from_rows(cls, segment: Segment, rows: Rows) -> "RowSelection":
        return cls(segment.dimensions, [Part(segment, rows, np.arange(len(rows)))])

    @classmethod
    def merge(
        cls,
        dimensions: int,
        sources: Sequence[tuple[Segment, Rows]],
        limit: int = sys.maxsize,
        max_bytes: int = sys.maxsize,
    ) -> "RowSelection":
        """Return the first of the ascending rows of `sources`, among which no key repeats.

        It ends at `limit` rows, or with the row that takes its encoded size to `max_bytes`.
        """
        if not (sources := [source for source in sources if len(source[1])]):
            return cls(dimensions, [])
        if len(sources) == len(sources[0][1]) == 1:  # As in most lookups.
            return cls.from_rows(sources[0][0], sources[0][1])
        segments, row_lists = zip(*sources, strict=True)
        bounds = compute_offsets(np.array(list(map(len, row_lists))))
        rows = np.concatenate(row_lists, out=allocate_array(bounds[-1], np.int64))
        positions, fixed_bytes = allocate_array(len(rows), np.int64), count_fixed_bytes(dimensions)
        limits = limit, max_bytes
        stops = merge_rows(list_columns(segments), rows, bounds, limits, fixed_bytes, positions)
        spans = map(slice, bounds[:-1].tolist(), stops.tolist())
        pairs = zip(segments, spans, strict=True)
        return cls(dimensions, [Part(segment, rows[i], positions[i]) for segment, i in pairs])

    def __len__(self) -> int:
        return self._row_count

    def get_last_key(self) -> bytes:
        return max(segment.get_key(rows[-1]) for segment, rows, _ in self.parts)

    def slice(self, start: int, stop: int) -> "RowSelection":
        parts = []
        for segment, rows, positions in self.parts:
            low, high = positions.searchsorted((start, stop))
            parts.append(Part(segment, rows[low:high], positions[low:high] - start))
        return RowSelection(self.dimensions, parts)

    def take(self, indices: Rows) -> "RowSelection":
        """Return the rows at the ascending `indices`."""
        if len(indices) == len(self):
            return self
        new_positions = np.full(len(self), -1)
        new_positions[indices] = np.arange(len(indices))
        parts = []
        for segment, rows, positions in self.parts:
            is_taken = (positions := new_positions[positions]) >= 0
            parts.append(Part(segment, rows[is_taken], positions[is_taken]))
        return RowSelection(self.dimensions, parts)

    def gather_column(self, name: str) -> NDArray[Any]:
        """Return the rows' values in the one-dimensional column `name` of `HotArrays`."""
        target = allocate_array(len(self), HOT_DTYPES[name])
        for segment, rows, positions in self.parts:
            target[positions] = getattr(segment.arrays, name)[rows]
        return target

    def gather_row_bytes(self) -> Rows:
        """Return each row's size in a batch."""
        lengths = self.gather_column("payload_lengths").astype(np.int64)
        return lengths + count_fixed_bytes(self.dimensions)

    def gather_keys(self, target: KeyWords | None = None) -> KeyWords:
        keys = np.empty((len(self), KEY_WORDS), np.uint64) if target is None else target
        for segment, rows, positions in self.parts:
            source = segment.arrays.keys.view(np.uint32)
            copy_matrix_rows(source, rows, keys.view(np.uint32), positions)
        return keys

    def gather_key_data(self) -> bytes:
        return self.gather_keys().tobytes()

    def gather_heads(self) -> Spans:
        """Return each row's head, consecutively: see `index.records`."""
        lengths = np.empty(len(self), np.uint8)
        for segment, rows, positions in self.parts:
            measure_heads(segment.columns, rows, positions, lengths)
        offsets = compute_offsets(lengths)
        data = allocate_array(offsets[-1], np.uint8)
        for segment, rows, positions in self.parts:
            copy_heads(segment.columns, rows, data, offsets[positions])
        return Spans(view_read_only(data), offsets[:-1], lengths.astype(np.int64))

    def gather_publishers(self) -> list[str]:
        heads = self.gather_heads()
        data = heads.data.tobytes()
        return [read_publisher(data, start) for start in heads.starts.tolist()]

    def gather_digests(self) -> NDArray[np.uint64]:
        """Return the XXH3-64 of each payload."""
        is_cold = self.gather_column("payload_lengths") > MAX_INLINE_BYTES
        digests = np.empty(len(self), np.uint64)
        digests[is_cold] = self.take(np.flatnonzero(is_cold)).gather_cold_digests()
        digests[~is_cold] = compute_digests(self.take(np.flatnonzero(~is_cold)).gather_heads())
        return digests

    def gather_cold_digests(self) -> NDArray[np.uint64]:
        """Like `gather_digests`, if all rows are cold."""
        digests = allocate_array(len(self), np.uint64)
        for segment, rows, positions in self.parts:
            digests[positions] = segment.arrays.cold_digests[segment.arrays.locations[rows]]
        return digests

    def read_stubs(self, may_block: bool = True) -> DescriptorBatch:
        """Return the rows with, for each payload, its publisher field and `encode_source_stub`.

        This reads only the vectors.
        """
        publishers, hashes = self.gather_publishers(), self.gather_column("source_hashes").tolist()
        payloads = [
            encode_payload_prefix(publisher) + SOURCE_STUB % source_hash
            for publisher, source_hash in zip(publishers, hashes, strict=True)
        ]
        return self._assemble_batch(b"".join(payloads), np.array([*map(len, payloads)]), may_block)

    def is_cheap_to_read(self) -> bool:
        """Return whether the event loop may read the rows, if they are cached."""
        read_count = 0
        for segment, rows, _ in self.parts:
            if not segment.is_resident:
                is_cold = segment.arrays.payload_lengths[rows] > MAX_INLINE_BYTES
                read_count += int(is_cold.sum()) + len(rows) * bool(segment.cold.vectors)
        return read_count <= MAX_CACHED_READ_COUNT

    def read_vectors(self, may_block: bool = True, target: Vectors | None = None) -> Vectors:
        vectors = np.empty((len(self), self.dimensions), np.float32) if target is None else target
        for segment, rows, positions in self.parts:
            segment.copy_vectors(rows, vectors, positions, may_block)
        return vectors

    def read_payloads(self, may_block: bool = True) -> Spans:
        """Return the payloads, consecutively."""
        lengths = self.gather_column("payload_lengths").astype(np.int64)
        offsets = compute_offsets(lengths)
        data = np.empty(offsets[-1], np.uint8)
        for segment, rows, positions in self.parts:
            starts, is_cold = offsets[positions], lengths[positions] > MAX_INLINE_BYTES
            if is_cold.any():
                segment.read_cold_payloads(rows[is_cold], may_block).copy_to(data, starts[is_cold])
                rows, starts = rows[~is_cold], starts[~is_cold]
            copy_heads(segment.columns, rows, data, starts)
        return Spans(view_read_only(data), offsets[:-1], lengths)

    def read_batch(self, may_block: bool = True) -> DescriptorBatch:
        if not self.parts:
            return DescriptorBatch.create_empty(self.dimensions)
        payloads = self.read_payloads(may_block)
        return self._assemble_batch(payloads.data.tobytes(), payloads.lengths, may_block)

    def _assemble_batch(self, payloads: bytes, lengths: Rows, may_block: bool) -> DescriptorBatch:
        keys, offsets = (
            self.gather_keys().view(np.uint8),
            compute_offsets(lengths).astype(np.uint32),
        )
        return DescriptorBatch.from_arrays(keys, self.read_vectors(may_block), offsets, payloads)


def encode_source_stub(source: str) -> bytes:
    """Return what follows the publisher in the stub of a row with `source`, and of few others."""
    return SOURCE_STUB % hash_source(encode_source_field(source))


def compute_digests(payloads: Spans) -> NDArray[np.uint64]:
    view = payloads.data.data
    spans = zip(payloads.starts.tolist(), payloads.lengths.tolist(), strict=True)
    return np.array([xxh3_64_intdigest(view[i : i + length]) for i, length in spans], np.uint64)
