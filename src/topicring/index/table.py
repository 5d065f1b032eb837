"""A replica's descriptors in memory, with exact nearest-neighbour search."""

import bisect
import functools
import math
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.curve.jit import bind_kernel
from topicring.index.buffer import WriteBuffer
from topicring.index.columns import OUTSIDE_BOUNDS
from topicring.index.compaction import (
    BUSY_POLICY,
    IDLE_POLICY,
    MAX_SEGMENT_PAYLOAD_BYTES,
    Compaction,
    choose_sources,
)
from topicring.index.field_index import is_indexing_due, warm_up_field_index
from topicring.index.hits import encode_hits
from topicring.index.keys import ABSENT_ROW, find_rows
from topicring.index.publishers import Span, count_publisher, count_publishers
from topicring.index.rows import (
    OUTCOME_DELETED,
    OUTCOME_FORBIDDEN,
    delete_rows,
    filter_rows,
    sum_checksums,
)
from topicring.index.search.distance import is_any_within
from topicring.index.search.searcher import Searcher
from topicring.index.segment import BatchColumns, Segment, count_fixed_bytes, list_columns
from topicring.index.view import HITS_DECODER, FilteredHits, TableView, warm_up_view
from topicring.model.batch import DescriptorBatch, build_batch
from topicring.model.descriptor import encode_payload_prefix, encode_source_field
from topicring.model.keys import are_keys_ascending, count_keys, sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.model.vectors import Vectors

CAPTURE_BATCH_BYTES = 1 << 20
MAX_SEARCH_HITS = 1 << 20  # Bounds the memory of one search.
# A flush itself merges segments below this size: that costs less than a switch of threads.
_INLINE_MERGE_ROWS = 128

__all__ = ["HITS_DECODER", "DescriptorTable", "warm_up_kernels"]


class DescriptorTable:
    """Segments in which each key has at most one live row, and a write buffer.

    A read that a buffered row could affect first flushes the buffer into a segment.

    Only one thread may use a table. No result depends on how the rows are divided into segments.
    """

    def __init__(self, manifest: Manifest) -> None:
        self._dimensions = manifest.dimensions
        self._bounds = manifest.bounds
        self._is_cosine = manifest.metric == "cosine"
        self._compaction: Compaction | None = None
        self._buffer = WriteBuffer()
        self.unsearched_bytes = 0  # See `WriteBuffer.add_batch`.
        self._set_segments([])
        self._delete_rows, self._is_any_within, self._encode_hits = _bind_kernels()

    @classmethod
    def from_chunks(cls, manifest: Manifest, chunks: Iterable[bytes]) -> "DescriptorTable":
        """Return a table of the encoded batches that `capture_chunks` yielded.

        Each run of ascending keys becomes one segment, so no row is indexed or held twice.
        """
        table = cls(manifest)
        run: deque[BatchColumns] = deque()
        last_key, payload_bytes = b"", 0
        for data in chunks:
            batch = DescriptorBatch.decode(data, manifest.dimensions)
            if not len(batch):
                continue
            if not are_keys_ascending(batch.key_data):
                raise ValueError("batch.keys must be strictly ascending")
            payload_bytes += len(batch.payloads)
            if run and (batch.get_key(0) <= last_key or payload_bytes > MAX_SEGMENT_PAYLOAD_BYTES):
                table._add_segment(Segment.from_parts(run, manifest.bounds))
                payload_bytes = len(batch.payloads)
            table._delete_rows(table._columns, batch.key_data, b"")
            run.append(BatchColumns.view_batch(batch).move_off_heap())
            last_key = batch.get_key(-1)
        if run:
            table._add_segment(Segment.from_parts(run, manifest.bounds))
        table._set_segments(table._segments)
        return table

    @property
    def row_count(self) -> int:
        """An estimate that flushes nothing: a buffered batch counts even if it replaces rows."""
        buffered_count = len(self._buffer.rows) + sum(map(len, self._buffer.batches))
        return buffered_count + sum(segment.live_count for segment in self._segments)

    def estimate_bytes(self) -> tuple[int, int]:
        """Return the rows' size when encoded, and in memory. Like `row_count`, flushes nothing."""
        buffered_bytes = sum(batch.byte_count for batch in self._buffer.list_contents())
        sizes = [segment.estimate_live_bytes() for segment in self._segments]
        return (
            buffered_bytes + sum(encoded_bytes for encoded_bytes, _ in sizes),
            buffered_bytes + sum(memory_bytes for _, memory_bytes in sizes),
        )

    def upsert(self, batch: DescriptorBatch) -> None:
        """Insert or replace the rows of `batch`, whose keys are strictly ascending."""
        if batch.dimensions != self._dimensions:
            raise ValueError(f"batch.dimensions must be {self._dimensions}, got {batch.dimensions}")
        keys = batch.key_data
        if len(keys) == KEY_BYTES and not self._buffer.batches:
            self._delete_rows(self._columns, keys, b"")
            self._buffer.add_row(batch)
        elif keys:
            if not are_keys_ascending(keys):
                raise ValueError("batch.keys must be strictly ascending")
            self._buffer.add_batch(batch, self.unsearched_bytes)
            self.unsearched_bytes += batch.byte_count
        if self._buffer.is_full:
            self._flush_buffer()

    def delete(self, keys: bytes, publisher: str | None) -> bytes:
        """Delete `publisher`'s rows among the concatenated `keys`, or anyone's if it is None.

        Return for each key 0 (deleted), 1 (absent) or 2 (another publisher's, and kept).
        """
        prefix = b"" if publisher is None else encode_payload_prefix(publisher)
        if count_keys(keys) > 1 or self._buffer.batches:
            self._flush_buffer()
        elif (row := self._buffer.rows.get(keys)) is not None:
            if not row.payloads.startswith(prefix):
                return OUTCOME_FORBIDDEN.to_bytes()
            self._buffer.remove_row(keys)
            return OUTCOME_DELETED.to_bytes()
        return self._delete_rows(self._columns, keys, prefix)

    def delete_interval(self, interval: Interval) -> None:
        self._flush_buffer()
        for segment in self._segments:
            segment.delete_interval(interval)
        self._set_segments(self._segments)

    def search(
        self, vector: bytes, k: int, radius: float, interval: Interval
    ) -> list[tuple[float, bytes, bytes]]:
        """Return the `k` lowest (distance, key, payload) in `interval` and within `radius`."""
        self._check_vector(vector)
        if not 1 <= k <= MAX_SEARCH_HITS:
            raise ValueError(f"k must be in 1..{MAX_SEARCH_HITS}, got {k}")
        self.unsearched_bytes = 0
        if self._buffer.batches:
            self._flush_buffer()
        rows = self._searcher.find_nearest_rows(vector, k, radius, interval)
        hits = [] if rows is None else HITS_DECODER.decode(self._encode_hits(self._columns, rows))
        final_radius = hits[-1][0] if len(hits) == k else radius
        if self._buffer.rows and self._is_any_within(
            vector, self._buffer.vector_data, final_radius, self._is_cosine
        ):
            self._flush_buffer()
            return self.search(vector, k, final_radius, interval)
        return hits

    def try_search(self, query: Query, interval: Interval, max_work: int) -> FilteredHits | None:
        """Like `search`, with options. Return None if that takes more than `max_work`."""
        if self._buffer.batches:
            self._flush_buffer()
        filtered_hits = self._create_view(is_frozen=False).try_search(query, interval, max_work)
        if filtered_hits and self.is_any_within(
            query.vector, self._buffer.vector_data, filtered_hits.radius
        ):
            self._flush_buffer()
            return self.try_search(query, interval, max_work)
        return filtered_hits

    def freeze_view(self) -> TableView:
        """Capture the rows now. Any thread may then search them."""
        self._flush_buffer()
        return self._create_view(is_frozen=True)

    def is_any_within(self, vector: bytes, vector_data: bytes, radius: float) -> bool:
        """Return whether `search` would report a distance <= `radius` for any of `vector_data`."""
        self._check_vector(vector)
        return self._is_any_within(vector, vector_data, radius, self._is_cosine)

    def get_rows(self, keys: bytes) -> DescriptorBatch:
        """Return the rows of those concatenated `keys` that are present, in key order."""
        key_count = count_keys(keys)
        self._flush_buffer()
        batches = []
        for segment in self._segments:
            rows = find_rows(segment.columns, keys)
            if len(rows := rows[rows != ABSENT_ROW]):
                batches.append(segment.read_rows(rows))
        return self._merge_batches(batches, key_count)

    def scan(
        self,
        interval: Interval,
        limit: int,
        publisher: str | None = None,
        source: str | None = None,
        max_bytes: int = sys.maxsize,
    ) -> DescriptorBatch:
        """Return the first `limit` rows in `interval` that match the filters, in key order.

        A result whose `byte_count` is at least `max_bytes` may end early, as one at `limit` does.
        """
        if limit < 1:
            raise ValueError(f"limit must be at least 1, got {limit}")
        prefix = b"" if publisher is None else encode_payload_prefix(publisher)
        source_field = b"" if source is None else encode_source_field(source)
        self._flush_buffer()
        matches = DescriptorBatch.create_empty(self._dimensions)
        for segment in self._segments:
            span = segment.find_span(interval)
            row_limit = min(limit, len(segment.states))
            rows = filter_rows(
                segment.columns, (span.start, span.stop), row_limit, max_bytes, prefix, source_field
            )
            if not len(rows):
                continue
            matches = self._merge_batches([matches, segment.read_rows(rows)], limit)
            if matches.byte_count > max_bytes:
                fixed_bytes = count_fixed_bytes(self._dimensions) * np.arange(len(matches) + 1)
                row_count = (matches.offsets + fixed_bytes).searchsorted(max_bytes)
                matches = matches.slice(0, int(row_count))
            # The other segments matter only below the last match.
            if len(matches) == limit or matches.byte_count >= max_bytes:
                if matches.get_key(-1) == interval.start:
                    break
                interval = Interval(interval.start, matches.get_key(-1))
        return matches

    def sample_vectors(self, count: int) -> Vectors:
        """Return about `count` vectors, at equal steps through each segment's keys."""
        self._flush_buffer()
        step = max(1, round(self.row_count / count))
        batches = [
            segment.read_rows(np.flatnonzero(segment.states)[::step].copy())
            for segment in self._segments
        ]
        return DescriptorBatch.concatenate(batches, self._dimensions).vectors.copy()

    def sample_rows(self, interval: Interval, count: int) -> DescriptorBatch:
        """Return about `count` rows of `interval`, at equal steps through its keys, in order."""
        self._flush_buffer()
        step = max(1, self.count_rows(interval) // count)
        batches = []
        for segment in self._segments:
            span = segment.find_span(interval)
            rows = span.start + np.flatnonzero(segment.states[span])[step // 2 :: step]
            batches.append(segment.read_rows(rows))
        return self._merge_batches(batches, sum(map(len, batches)))

    def count_rows(self, interval: Interval) -> int:
        if self._buffer.batches:
            self._flush_buffer()
        buffered_count = sum(key in interval for key in self._buffer.rows)
        return buffered_count + sum(segment.count_rows(interval) for segment in self._segments)

    def capture_spans(self, interval: Interval) -> list[Span]:
        """Capture the rows in `interval` now. Any thread may then count them."""
        self._flush_buffer()
        slices = [(segment, segment.find_span(interval)) for segment in self._segments]
        return [Span(segment, rows.start, segment.states[rows].copy()) for segment, rows in slices]

    def count_outside_bounds(self, interval: Interval) -> int:
        """Return the number of rows with a coordinate below or above the manifest's bounds."""
        low, high = self._bounds
        coordinates = np.frombuffer(self._buffer.vector_data, np.float32).astype(np.float64)
        if self._buffer.batches or np.count_nonzero((coordinates < low) | (coordinates > high)):
            self._flush_buffer()
        return sum(
            int(np.count_nonzero(segment.states[segment.find_span(interval)] == OUTSIDE_BOUNDS))
            for segment in self._segments
        )

    def compute_checksum(self, interval: Interval) -> int:
        """Return the sum of a 32-bit hash of each row's key and payload."""
        self._flush_buffer()
        checksum = 0
        for segment in self._segments:
            span = segment.find_span(interval)
            checksum += sum_checksums(segment.columns, span.start, span.stop)
        return checksum

    def get_key_at_rank(self, interval: Interval, rank: int) -> bytes:
        """Return the key that has `rank` rows of `interval` below it."""
        self._flush_buffer()
        for segment in self._segments:
            if (key := self._find_key_at_rank(segment, interval, rank)) is not None:
                return key
        raise IndexError(
            f"rank must be below {self.count_rows(interval)} and not negative, got {rank}"
        )

    def capture_chunks(self) -> Iterator[bytes]:
        """Capture the rows now. Any thread may then iterate over them, as encoded batches."""
        self._flush_buffer()
        captured = [(segment, segment.states.copy()) for segment in self._segments]
        return (
            batch.encode()
            for segment, states in captured
            for batch in segment.export_batches(states, CAPTURE_BATCH_BYTES)
        )

    def plan_compaction(self, is_idle: bool) -> Compaction | None:
        """Return the merge that is due, or None; always None until the last one is finished."""
        if self._compaction is not None:
            return None
        if is_idle and self._buffer.batches:
            self._flush_buffer()
        if sources := choose_sources(self._segments, IDLE_POLICY if is_idle else BUSY_POLICY):
            self._compaction = Compaction(sources)
        return self._compaction

    def finish_compaction(self, compaction: Compaction) -> None:
        """Install the result of `compaction`, or abandon it if its `run` has not completed."""
        if compaction is not self._compaction:
            raise ValueError("compaction is not the one that this table has in progress")
        self._compaction = None
        self._set_segments(compaction.replace_sources(self._segments))

    def list_segments_to_index(self) -> list[Segment]:
        """Return the segments for `build_missing_indexes`."""
        return list(filter(is_indexing_due, self._segments))

    def _create_view(self, *, is_frozen: bool) -> TableView:
        self.unsearched_bytes = 0
        return TableView(self._segments, self._dimensions, self._is_cosine, is_frozen=is_frozen)

    def _flush_buffer(self) -> None:
        """Reads call this, so a failed allocation in any step must leave the rows unchanged."""
        if batches := self._buffer.list_contents():
            batch = self._merge_batches(batches, sum(map(len, batches)))
            segment = Segment.from_parts(deque([BatchColumns.view_batch(batch)]), self._bounds)
            self._delete_rows(self._columns, batch.key_data, b"")
            empty_buffer = WriteBuffer()
            self._append_segment(segment)
            self._buffer = empty_buffer
            self._merge_small_segments()

    def _add_segment(self, segment: Segment) -> None:
        self._append_segment(segment)
        self._merge_small_segments()

    def _append_segment(self, segment: Segment) -> None:
        self._set_segments([*self._segments, segment])

    def _merge_small_segments(self) -> None:
        reserved = self._compaction.sources if self._compaction else ()
        small_segments = [
            segment
            for segment in self._segments
            if len(segment.states) < _INLINE_MERGE_ROWS and segment not in reserved
        ]
        self._merge_segments(choose_sources(small_segments, BUSY_POLICY))

    def _merge_segments(self, sources: list[Segment]) -> None:
        if sources:
            compaction = Compaction(sources)
            compaction.run()
            self._set_segments(compaction.replace_sources(self._segments))

    def _set_segments(self, segments: list[Segment]) -> None:
        segments = [segment for segment in segments if segment.live_count]
        # The largest segment is searched first, and gives the others a small radius.
        segments.sort(key=lambda segment: -len(segment.states))
        columns = list_columns(segments)
        searcher = Searcher((segment.search_segment for segment in segments), self._is_cosine)
        self._segments, self._columns, self._searcher = segments, columns, searcher

    def _merge_batches(self, batches: list[DescriptorBatch], limit: int) -> DescriptorBatch:
        """Return the first `limit` rows in key order. Of a repeated key, the last row is kept."""
        merged = DescriptorBatch.concatenate(batches, self._dimensions)
        if are_keys_ascending(merged.key_data):
            return merged.slice(0, limit)
        return merged.take(sort_unique_keys(merged.keys)[0][:limit])

    def _find_key_at_rank(self, segment: Segment, interval: Interval, rank: int) -> bytes | None:
        span = segment.find_span(interval)

        def get_key(row: int) -> bytes:
            return segment.read_rows(np.array([row])).get_key(0)

        def compute_rank(row: int) -> int:
            key = get_key(row)
            return 0 if key == interval.start else self.count_rows(Interval(interval.start, key))

        # A deleted row has the rank of the next live key.
        row = bisect.bisect_right(range(span.stop), rank, span.start, key=compute_rank) - 1
        is_found = row >= span.start and segment.states[row] and compute_rank(row) == rank
        return get_key(row) if is_found else None

    def _check_vector(self, vector: bytes) -> None:
        if len(vector) != 4 * self._dimensions:
            raise ValueError(f"vector must be {4 * self._dimensions} bytes, got {len(vector)}")


@functools.cache
def _bind_kernels() -> tuple[Callable[..., bytes], Callable[..., bool], Callable[..., bytes]]:
    """Cached, because binding in a forked peer would copy 0.8 MiB of numba's pages."""
    columns = list_columns([])
    return (
        bind_kernel(delete_rows, columns, b"", b""),
        bind_kernel(is_any_within, b"", b"", math.inf, False),
        bind_kernel(encode_hits, columns, b""),
    )


def warm_up_kernels(manifest: Manifest) -> None:
    """Compile or load every kernel of tables and batches, so that none compiles while serving."""
    batch = build_batch(manifest, "publisher", np.ones((1, manifest.dimensions)), ["source"])
    vector = batch.vector_data
    table = DescriptorTable.from_chunks(manifest, [batch.take([0]).encode()])
    table._merge_segments(table._segments)
    table.search(vector, 1, math.inf, KEY_SPACE)
    warm_up_view()
    warm_up_field_index()
    table.get_rows(batch.key_data)
    table.scan(KEY_SPACE, 1)
    table.compute_checksum(KEY_SPACE)
    count_publishers(table.capture_spans(KEY_SPACE))
    count_publisher(table.capture_spans(KEY_SPACE), "publisher")
