"""A replica's descriptors, with exact nearest-neighbour search."""

import bisect
import functools
import itertools
import math
import struct
import sys
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from topicring.curve.interval import KEY_SPACE, Interval, increment_key
from topicring.curve.jit import bind_kernel
from topicring.index.buffer import MAX_SEARCHED_ROWS, PlainChange, RowChange, WriteBuffer
from topicring.index.building import build_segment
from topicring.index.capture import (
    SharedSegments,
    Span,
    TableCapture,
    map_segment_files,
    open_segments,
)
from topicring.index.columns import OUTSIDE_BOUNDS
from topicring.index.compaction import Compaction
from topicring.index.compression import Dictionary
from topicring.index.field_index import IndexBudget, get_stored_index, lacks_index
from topicring.index.hits import NO_HITS, PendingHits, encode_hits
from topicring.index.merge_policy import BULK_POLICY, MergePlan, MergePolicy, plan_merge
from topicring.index.pending_search import PendingSearch
from topicring.index.row_selection import MAX_CACHED_READ_COUNT, RowSelection
from topicring.index.rows import (
    ABSENT_ROW,
    delete_rows,
    filter_rows,
    find_rows,
    find_source_segments,
    sample_rows,
    sum_checksums,
)
from topicring.index.scan_page import ScanPage
from topicring.index.search.distance import is_any_within
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, Searcher
from topicring.index.search.wide_searcher import WideSearch
from topicring.index.segment import Segment, are_vectors_cold, get_segment_limits, list_columns
from topicring.index.view import FilteredHits, TableView, WorkLimitError
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload_prefix, encode_source_field
from topicring.model.grid import get_rotation
from topicring.model.keys import are_keys_ascending, count_keys, split_keys
from topicring.model.manifest import Manifest
from topicring.model.query import Query
from topicring.protocol.replica_messages import HITS_DECODER, RawHit
from topicring.storage.files import Content, FileStore, StoredFile

MAX_SEARCH_HITS = 1 << 20  # Bounds the memory of one search.
# A flush itself merges segments below this size: that costs less than a switch of threads.
_INLINE_MERGE_ROWS = 128
# Of a merge's temporary arrays, for each row.
_MERGE_SCRATCH_BYTES = 64

_HIT_BYTES = HIT_DTYPE.itemsize
_unpack_distance = struct.Struct("d").unpack_from


class TableSizes(NamedTuple):
    """The first three count only live rows, as if those were of their segment's average size."""

    encoded_bytes: int  # As batches.
    memory_bytes: int  # Once every segment has a file.
    stored_bytes: int  # Likewise. Without the field indexes, which give way.
    # What the largest merge needs beyond the table's own.
    merge_memory_bytes: int
    merge_disk_bytes: int


class DescriptorTable:
    """Segments in which each key has at most one live row, and a write buffer.

    A read that a buffered row could affect first flushes the buffer into a segment. No method waits
    for the disk unless it says so: a read returns something immutable, which any thread completes.

    Only one thread may use a table. No result depends on how the rows are divided into segments.
    """

    def __init__(self, manifest: Manifest, segments: Iterable[Segment] = ()) -> None:
        self.is_searched = False  # Since the last flush. It keeps the buffer small.
        self.is_filtered = False  # Since the compactor's last check. It keeps the field indexes.
        self.has_missed_cache = False  # In the last `try_search`.
        self.index_budget = IndexBudget()
        self._dimensions = manifest.dimensions
        self.is_wide = are_vectors_cold(manifest.dimensions)
        self._bounds = manifest.bounds
        self._rotation = get_rotation(manifest)
        self._is_cosine = manifest.metric == "cosine"
        self._compaction: Compaction | None = None
        self._rewritten_segments: list[Segment] = []  # Each is due for a merge by itself.
        self._buffer = WriteBuffer()
        self._dictionary: Dictionary | None = None  # That of the buffer's sealed payloads.
        self._set_segments(list(segments))
        self._delete_rows, self._is_any_within = _bind_kernels()

    @classmethod
    def open(
        cls, manifest: Manifest, content: Content, shared: SharedSegments | None = None
    ) -> "DescriptorTable":
        """Return the table that `TableCapture.persist` stored. This blocks, and writes nothing.

        Raises `CorruptDataError` if a chunk or a hot part is damaged.
        """
        rotation = get_rotation(manifest)
        return cls(manifest, open_segments(content, manifest.dimensions, rotation, shared or {}))

    @classmethod
    def from_batches(
        cls, manifest: Manifest, encoded_batches: Iterable[bytes], store: FileStore | None = None
    ) -> "DescriptorTable":
        """Return a table of the stream of `TableCapture.export_batches`, or raise ValueError.

        Each run of ascending keys becomes a few segments, so no row is indexed twice. Large cold
        parts go to `store` as they arrive, and this then blocks.
        """
        table = cls(manifest)
        numbered = table._number_runs(encoded_batches)
        for _, run in itertools.groupby(numbered, key=lambda item: item[0]):
            batches = (batch for _, batch in run)
            table._add_segment(build_segment(batches, manifest.bounds, table._rotation, store))
        return table

    def _number_runs(
        self, encoded_batches: Iterable[bytes]
    ) -> Iterator[tuple[int, DescriptorBatch]]:
        """Yield each batch with the number of its segment."""
        max_rows, max_bytes = get_segment_limits(self._dimensions)
        number, last_key, row_count, byte_count = 0, b"", 0, 0
        for data in encoded_batches:
            if not len(batch := DescriptorBatch.decode(data, self._dimensions)):
                continue
            if not are_keys_ascending(batch.key_data):
                raise ValueError("batch.keys must be strictly ascending")
            row_count, byte_count = row_count + len(batch), byte_count + batch.byte_count
            if batch.get_key(0) <= last_key or row_count > max_rows or byte_count > max_bytes:
                number, row_count, byte_count = number + 1, len(batch), batch.byte_count
            yield number, batch
            # The previous segment is in the table by now, and this batch's is not.
            self._delete_stored_rows([batch.key_data], [b""])
            last_key = batch.get_key(-1)

    @property
    def row_count(self) -> int:
        return len(self._buffer.live_rows) + sum(segment.live_count for segment in self._segments)

    def list_files(self) -> list[StoredFile]:
        files = [file for segment in self._segments if (file := segment.cold.file)]
        return files + [index.file for index in map(get_stored_index, self._segments) if index]

    def get_shared_segments(self) -> SharedSegments:
        return map_segment_files(self._segments)

    def estimate_sizes(self) -> TableSizes:
        buffer = self._buffer
        buffered_bytes = buffer.byte_count * len(buffer.live_rows) // max(buffer.row_count, 1)
        encoded = memory = stored = buffered_bytes
        for segment in self._segments:
            file_bytes = segment.hot_bytes + segment.cold_bytes
            encoded += segment.scale_to_live_rows(segment.encoded_bytes)
            memory += segment.scale_to_live_rows(segment.hot_bytes)
            stored += segment.scale_to_live_rows(file_bytes)
        max_rows, max_bytes = get_segment_limits(self._dimensions)
        row_count = self.row_count
        share = 1 / max(1, row_count / max_rows, encoded / max_bytes)
        scratch = row_count * (_MERGE_SCRATCH_BYTES + self.is_wide * 6 * self._dimensions)
        merge_sizes = int(share * (memory + scratch)), int(share * stored)
        return TableSizes(encoded, memory, stored, *merge_sizes)

    def count_cold_payload_bytes(self) -> int:
        """Return their stored size, with the deleted ones and without the buffer's."""
        return sum(int(segment.arrays.cold_offsets[-1]) for segment in self._segments)

    def list_dictionaries(self, preferred: Iterable[Segment] = ()) -> list[Dictionary]:
        """Return those in use: that of new rows, those of `preferred`, and the others."""
        dictionaries = (segment.dictionary for segment in (*preferred, *self._segments))
        return list(filter(None, dict.fromkeys([self._dictionary, *dictionaries])))

    def upsert(self, batch: DescriptorBatch, dictionary: Dictionary | None = None) -> None:
        """Insert or replace the rows of `batch`, whose keys are strictly ascending.

        Its sealed payloads use `dictionary`, with which the table also compresses the other ones.
        """
        if batch.dimensions != self._dimensions:
            raise ValueError(f"batch.dimensions must be {self._dimensions}, got {batch.dimensions}")
        if not are_keys_ascending(keys := batch.key_data):
            raise ValueError("batch.keys must be strictly ascending")
        self.apply_changes([PlainChange(keys, batch)], dictionary)

    def apply_changes(
        self, changes: Sequence[RowChange], dictionary: Dictionary | None
    ) -> list[bytes]:
        """Like `upsert` or `delete` for each of the valid `changes`. Return the latter's results.

        No segment has a live key of the buffer, so each of the two applies all changes by itself.
        """
        if dictionary is not self._dictionary:
            self._flush_buffer()
            self._dictionary = dictionary
        keys, prefixes = [], []
        for change in changes:
            keys.append(change.keys)
            prefixes.append(_encode_deletion_prefix(change.publisher))
        results = self._buffer.apply_changes(
            changes, prefixes, self._delete_stored_rows(keys, prefixes)
        )
        if len(results) < len(changes) and self._buffer.is_full(self.is_searched):
            self._flush_buffer()
        return results

    def upsert_table(self, other: "DescriptorTable") -> None:
        """Insert or replace the rows of `other` by taking its segments, which leaves it empty."""
        self._flush_buffer()
        other._flush_buffer()
        segments = [segment for segment in other._segments if segment.live_count]
        other._set_segments([])
        for segment in segments:
            if self.count_rows(segment.find_live_interval()):
                keys = segment.arrays.keys[np.flatnonzero(segment.states)]
                self._delete_stored_rows([keys.tobytes()], [b""])
        self._set_segments(self._segments + segments)

    def delete(self, keys: bytes, publisher: str | None) -> bytes:
        """Delete `publisher`'s rows among the concatenated `keys`, or anyone's if it is None.

        Return for each key 0 (deleted), 1 (absent) or 2 (another publisher's, and kept).
        """
        count_keys(keys)
        return self.apply_changes([PlainChange(keys, None, publisher)], self._dictionary)[0]

    def delete_interval(self, interval: Interval) -> None:
        self._flush_buffer()
        for segment in self._segments:
            segment.delete_interval(interval)
        self._set_segments(self._segments)

    def search(
        self, vector: bytes, k: int, radius: float, interval: Interval
    ) -> list[RawHit] | PendingHits:
        """Return the `k` lowest (distance, key, payload) in `interval` and within `radius`."""
        hits = self.search_encoded(vector, k, radius, interval)
        return hits if isinstance(hits, PendingHits) else HITS_DECODER.decode(hits)

    def search_encoded(
        self,
        vector: bytes,
        k: int,
        radius: float,
        interval: Interval,
        max_work: int = sys.maxsize,
        max_bytes: int = sys.maxsize,
    ) -> bytes | bytearray | PendingHits:
        """Like `search`, and return encoded hits. If there are none, that is NO_HITS itself.

        Raises `WorkLimitError` if finding them exceeds `max_work`, or they exceed `max_bytes`.
        """
        if self.is_wide or len(vector) != 4 * self._dimensions or not 1 <= k <= MAX_SEARCH_HITS:
            self._check_search(vector, k)
            raise ValueError("wide vectors are searched by freeze_search")
        buffer = self._buffer
        if buffer.row_count > MAX_SEARCHED_ROWS:
            self._flush_buffer()
            buffer = self._buffer
        self.is_searched = True
        searcher = self._searcher
        rows = searcher.find_nearest_rows(vector, k, radius, interval, BEFORE_ALL_ROWS, max_work)
        if rows is None and searcher.get_work() > max_work:
            raise WorkLimitError
        if buffer.row_count:
            if rows is not None and len(rows) == k * _HIT_BYTES:
                (radius,) = _unpack_distance(rows, -_HIT_BYTES)
            if self._is_any_within(vector, buffer.vector_data, radius, self._is_cosine):
                self._flush_buffer()
                return self.search_encoded(vector, k, radius, interval, max_work, max_bytes)
        if rows is None:
            return NO_HITS
        encoded, gaps = encode_hits(self._columns, rows, max_bytes)
        if not gaps:
            if not encoded:
                raise WorkLimitError
            return encoded
        pending = PendingHits(self._segments, encoded, gaps)
        if pending.missing_count > MAX_CACHED_READ_COUNT or not pending.try_load():
            return pending
        return pending.encoded

    def freeze_search(
        self, vector: bytes, k: int, radius: float, interval: Interval
    ) -> PendingSearch:
        """Like `search`, for wide vectors. It captures the rows now, and scans none."""
        self._check_search(vector, k)
        self._flush_buffer()
        self.is_searched = True
        frozen = [segment.freeze_search_segment() for segment in self._segments]
        search = WideSearch(frozen, self._is_cosine, self._rotation, vector, k, radius, interval)
        return PendingSearch(search, self._segments, self._columns)

    def find_radius(self, vector: bytes, k: int, interval: Interval) -> float:
        """Return the distance of the last hit of a search, or infinity. This reads no payload."""
        self._check_vector(vector)
        self._flush_buffer()
        rows = self._searcher.find_nearest_rows(vector, k, math.inf, interval)
        return math.inf if rows is None else _unpack_distance(rows, -_HIT_BYTES)[0]

    def try_search(self, query: Query, interval: Interval, max_work: int) -> FilteredHits | None:
        """Like `search`, with options. Return None if that needs the disk, or over `max_work`."""
        if self.is_wide:
            return None
        if self._buffer.row_count > MAX_SEARCHED_ROWS:
            self._flush_buffer()
        view = self._create_view(is_frozen=False)
        result = view.try_search(query, interval, max_work)
        self.has_missed_cache = view.has_missed_cache
        if result and self.is_any_within(query.vector, self._buffer.vector_data, result.radius):
            self._flush_buffer()
            return self.try_search(query, interval, max_work)
        return result

    def freeze_view(self) -> TableView:
        """Capture the rows now. Any thread may then search them."""
        self._flush_buffer()
        return self._create_view(is_frozen=True)

    def is_any_within(self, vector: bytes, vector_data: bytes, radius: float) -> bool:
        """Return whether `search` would report a distance <= `radius` for any of `vector_data`."""
        self._check_vector(vector)
        return self._is_any_within(vector, vector_data, radius, self._is_cosine)

    def select_keys(self, keys: bytes, max_bytes: int = sys.maxsize) -> RowSelection:
        """Return the rows of those concatenated `keys` that are present, in key order.

        They end early with the row that takes their size to `max_bytes`.
        """
        count_keys(keys)
        if self._is_any_buffered(keys):
            self._flush_buffer()
        sources = []
        for segment in self._segments:
            rows = find_rows(segment.columns, keys)
            if len(rows := rows[rows != ABSENT_ROW]):
                sources.append((segment, np.unique(rows)))
        return RowSelection.merge(self._dimensions, sources, max_bytes=max_bytes)

    def select_page(
        self,
        interval: Interval,
        limit: int,
        publisher: str | None = None,
        source: str | None = None,
        max_bytes: int = sys.maxsize,
    ) -> ScanPage:
        """Return the first rows in `interval` that match the filters, in key order.

        The page ends at `limit` rows, or with the row that takes its size to `max_bytes`.
        """
        if limit < 1:
            raise ValueError(f"limit must be at least 1, got {limit}")
        prefix = b"" if publisher is None else encode_payload_prefix(publisher)
        source_field = b"" if source is None else encode_source_field(source)
        buffer = self._buffer
        if buffer.may_have_source(source_field) if source_field else buffer.may_contain(prefix):
            self._flush_buffer()
        sources, limit, segments = [], min(limit, sys.maxsize), self._segments
        if source_field:
            segments = [segments[i] for i in find_source_segments(self._columns, source_field)]
        for segment in segments:
            span = segment.find_span(interval)
            rows = filter_rows(segment.columns, span.start, span.stop, limit, prefix, source_field)
            sources.append((segment, rows))
        selection, end = (
            RowSelection.merge(self._dimensions, sources, limit, max_bytes),
            interval.end,
        )
        if len(selection) == limit or len(selection) < sum(len(rows) for _, rows in sources):
            end = increment_key(selection.get_last_key())
        return ScanPage(selection, end, source_field)

    def scan(
        self,
        interval: Interval,
        limit: int,
        publisher: str | None = None,
        source: str | None = None,
        max_bytes: int = sys.maxsize,
    ) -> DescriptorBatch:
        """Read the rows of `select_page`. This blocks."""
        return self.select_page(interval, limit, publisher, source, max_bytes).read_batch()

    def sample_rows(self, interval: Interval, count: int) -> RowSelection:
        """Return about `count` rows of `interval`, at equal steps through each segment's keys."""
        self._flush_buffer()
        step, sources = max(1, round(self.count_rows(interval) / count)), []
        for segment in self._segments:
            span = segment.find_span(interval)
            sources.append((segment, sample_rows(segment.states, span.start, span.stop, step)))
        return RowSelection.merge(self._dimensions, sources)

    def sample_row_bytes(self, interval: Interval, count: int) -> list[int]:
        """Return the encoded sizes of the rows of `sample_rows`."""
        sizes: list[int] = self.sample_rows(interval, count).gather_row_bytes().tolist()
        return sizes

    def count_rows(self, interval: Interval) -> int:
        if self._buffer.row_count > MAX_SEARCHED_ROWS:
            self._flush_buffer()
        start, end = interval.start, interval.end
        buffered_count = sum([start <= key < end for key in self._buffer.live_rows])
        return buffered_count + sum(segment.count_rows(interval) for segment in self._segments)

    def count_outside_bounds(self, interval: Interval) -> int:
        """Return the number of rows with a coordinate below or above the manifest's bounds."""
        (low, high), buffer = self._bounds, self._buffer
        coordinates = np.frombuffer(buffer.vector_data, np.float32).astype(np.float64)
        if (
            buffer.row_count > MAX_SEARCHED_ROWS
            or ((coordinates < low) | (coordinates > high)).any()
        ):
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
            checksum += sum_checksums(segment.states[span], segment.arrays.checksums[span])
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

    def capture(self, interval: Interval = KEY_SPACE) -> TableCapture:
        """Capture the rows in `interval` now, by copying a byte for each."""
        self._flush_buffer()
        return TableCapture([Span.capture(segment, interval) for segment in self._segments])

    def find_damaged_file(self, segment: Segment) -> StoredFile | None:
        file = segment.cold.file
        return file if file and file.damage else None

    def request_rewrite(self, segment: Segment) -> None:
        """Have the next merge copy the live rows of `segment`. A failed one is not repeated."""
        if segment not in self._rewritten_segments:
            self._rewritten_segments.append(segment)

    def rewrite_damaged_segments(self, store: FileStore) -> None:
        """Copy the live rows of each damaged segment, which must be readable. This blocks."""
        for segment in list(filter(self.find_damaged_file, self._segments)):
            while segment.live_count:  # One merge takes only the rows that fit in a segment.
                compaction = Compaction(MergePlan([segment]), self.list_dictionaries([segment]))
                compaction.run(store)
                self._install_compaction(compaction)
        self._set_segments(self._segments)

    def plan_compaction(self, policy: MergePolicy) -> Compaction | None:
        """Return the merge that is due, or None; always None until the last one is finished."""
        if self._compaction is not None:
            return None
        if not policy.is_bulk and self._buffer.row_count > MAX_SEARCHED_ROWS:
            self._flush_buffer()
        if not all(segment.live_count for segment in self._segments):
            self._set_segments(self._segments)
        if plan := self._plan_rewrite() or plan_merge(self._segments, policy):
            # The largest source's dictionary saves the most recompression.
            sources = sorted(plan.sources, key=lambda source: -source.cold_bytes)
            self._compaction = Compaction(plan, self.list_dictionaries(sources))
        return self._compaction

    def finish_compaction(self, compaction: Compaction) -> int:
        """Install the result of `compaction`, or abandon it if its `run` has not completed.

        Return the size of the files that the table has stopped using.
        """
        if compaction is not self._compaction:
            raise ValueError("compaction is not the one that this table has in progress")
        self._compaction = None
        self._install_compaction(compaction)
        files = [source.cold.file for source in compaction.sources if not source.live_count]
        return sum(file.ref.byte_count for file in files if file)

    def find_unindexed_segment(self, must_be_large: bool) -> Segment | None:
        """Return a segment for `ensure_index`."""
        segments = filter(self.index_budget.allows_build, reversed(self._segments))
        return next((s for s in segments if lacks_index(s, must_be_large)), None)

    def limit_indexes(self, max_bytes: int) -> None:
        """Drop the stored field indexes beyond `max_bytes`, and keep later builds within that."""
        for segment in self._segments:
            if index := get_stored_index(segment):
                if (byte_count := index.file.ref.byte_count) <= max_bytes:
                    max_bytes -= byte_count
                else:
                    segment.field_index, segment.min_index_bytes = None, byte_count
        self.index_budget.byte_count = max_bytes

    def has_unpersisted_index(self) -> bool:
        """Return whether a restart would lose an index that takes reads of the disk to build."""
        indexes = (get_stored_index(s) for s in self._segments if not s.is_resident)
        return any(index and not index.is_persisted for index in indexes)

    def _plan_rewrite(self) -> MergePlan | None:
        while self._rewritten_segments:
            if (segment := self._rewritten_segments.pop()).live_count:
                return MergePlan([segment])
        return None

    def _create_view(self, *, is_frozen: bool) -> TableView:
        self.is_searched = True
        return TableView(
            self._segments,
            self._columns,
            self._dimensions,
            self._is_cosine,
            self._rotation,
            is_frozen=is_frozen,
        )

    def _delete_stored_rows(self, keys: list[bytes], prefixes: list[bytes]) -> bytes:
        lengths = array("q", map(len, keys + prefixes)).tobytes()
        return self._delete_rows(self._columns, b"".join(keys), b"".join(prefixes), lengths)

    def _is_any_buffered(self, keys: bytes) -> bool:
        live_rows = self._buffer.live_rows
        return bool(live_rows) and not live_rows.keys().isdisjoint(split_keys(keys))

    def _flush_buffer(self) -> None:
        """Reads call this, so a failed allocation in any step must leave the rows unchanged."""
        if not self._buffer.row_count:
            return
        empty_buffer = WriteBuffer()
        if self._buffer.live_rows:
            batches = [self._buffer.build_batch()]
            segment = build_segment(batches, self._bounds, self._rotation, None, self._dictionary)
            self._set_segments([*self._segments, segment])
        self._buffer, self.is_searched = empty_buffer, False
        self._merge_small_segments()

    def _add_segment(self, segment: Segment) -> None:
        self._set_segments([*self._segments, segment])
        self._merge_small_segments()

    def _merge_small_segments(self) -> None:
        reserved = self._compaction.sources if self._compaction else ()
        small_segments = [
            segment
            for segment in self._segments
            if len(segment.states) < _INLINE_MERGE_ROWS
            and segment.is_resident
            and segment not in reserved
        ]
        if plan := plan_merge(small_segments, BULK_POLICY):
            compaction = Compaction(plan, self.list_dictionaries())
            compaction.run()
            self._install_compaction(compaction)

    def _install_compaction(self, compaction: Compaction) -> None:
        """Each step leaves every key with one live row, so an allocation may fail in any."""
        if (merged := compaction.merged) is not None:
            self._set_segments([*self._segments, merged], kept=merged)
            compaction.move_rows()
            self._set_segments(self._segments)

    def _set_segments(self, segments: list[Segment], kept: Segment | None = None) -> None:
        """Reads in progress keep the previous lists, so no list is ever changed."""
        segments = [segment for segment in segments if segment.live_count or segment is kept]
        segments.sort(key=lambda segment: -len(segment.states))
        columns = list_columns(segments)
        searched = [] if self.is_wide else [segment.search_segment for segment in segments]
        searcher = Searcher(searched, self._is_cosine)
        self._segments, self._columns, self._searcher = segments, columns, searcher

    def _find_key_at_rank(self, segment: Segment, interval: Interval, rank: int) -> bytes | None:
        span = segment.find_span(interval)

        def compute_rank(row: int) -> int:
            key = segment.get_key(row)
            return 0 if key == interval.start else self.count_rows(Interval(interval.start, key))

        # Most partitions end here.
        if span.start == span.stop or not (
            compute_rank(span.start) <= rank <= compute_rank(span.stop - 1)
        ):
            return None
        # A deleted row has the rank of the next live key.
        row = bisect.bisect_right(range(span.stop), rank, span.start, key=compute_rank) - 1
        is_found = row >= span.start and segment.states[row] and compute_rank(row) == rank
        return segment.get_key(row) if is_found else None

    def _check_search(self, vector: bytes, k: int) -> None:
        self._check_vector(vector)
        if not 1 <= k <= MAX_SEARCH_HITS:
            raise ValueError(f"k must be in 1..{MAX_SEARCH_HITS}, got {k}")

    def _check_vector(self, vector: bytes) -> None:
        if len(vector) != 4 * self._dimensions:
            raise ValueError(f"vector must be {4 * self._dimensions} bytes, got {len(vector)}")


@functools.lru_cache(maxsize=256)
def _encode_deletion_prefix(publisher: str | None) -> bytes:
    return b"" if publisher is None else encode_payload_prefix(publisher)


@functools.cache
def _bind_kernels() -> tuple[Callable[..., bytes], Callable[..., bool]]:
    """Cached, because binding in a forked peer would copy 0.8 MiB of numba's pages."""
    return (
        bind_kernel(delete_rows, list_columns([]), b"", b"", b""),
        bind_kernel(is_any_within, b"", b"", math.inf, False),
    )
