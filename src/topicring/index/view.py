"""Searches with options, on a table's segments as they were at one time.

*Work* is in units of 20 ns.
"""

import contextlib
import itertools
import math
import sys
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
import numpy as np

from topicring.curve.interval import Interval
from topicring.curve.rotation import Rotation
from topicring.index.columns import ColumnsList
from topicring.index.field_index import MIN_INDEXED_ROWS, IndexBudget, ensure_index, lacks_index
from topicring.index.field_lookup import BLOCK_WORK, RowLookup
from topicring.index.filtered_search import extract_values, match_hits
from topicring.index.hits import PendingHits, encode_hits
from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch, run_searches
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, Searcher
from topicring.index.search.wide_searcher import WideSearch, WideSearcher
from topicring.index.segment import Segment, are_vectors_cold
from topicring.model.api import MAX_FACET_HITS, MAX_K, MAX_RESULT_BYTES
from topicring.model.descriptor import get_source_field, select_fields
from topicring.model.filters import Filter
from topicring.model.query import UNSENT_VALUES, Query
from topicring.protocol.replica_messages import HITS_DECODER, RawHit
from topicring.storage.errors import CorruptDataError, DiskFailedError
from topicring.storage.files import FileStore

# A search first tests payloads instead of a costly lookup, until that has cost as much.
# Likewise for a missing index, until this share of its build's work.
_BUILD_WAIT_SHARE = 1 / 4
_BUILD_BYTES_PER_WORK = 4
_POSTINGS_PER_BLOCK = 2048
_PAYLOAD_WORK = 20
_COLD_READ_WORK = 300  # Of a cached payload.
_DISK_READ_WORK = 3_000  # More, for each payload that was not.
_PAGE_ROW_WORK = 40  # Of ordering and encoding a row of a page after the first.
_PROJECTION_WORK = 100
_LISTED_ROW_WORK = 2
_MAX_PAGE_GROWTH = 8
_MAX_PAGE_ROWS = 1 << 16
# A page's payloads are read in parts of about k rows, so that few are read in vain.
_MIN_PART_ROWS, _MAX_PART_ROWS = 32, 512
_HIT_BYTES = HIT_DTYPE.itemsize


class _WorkLimitError(Exception):
    pass


class FilteredHits(NamedTuple):
    encoded_hits: bytes  # MessagePack of the ascending (distance, key, payload).
    radius: float  # No row beyond it could change the hits.


class TableView:
    """Only one thread at a time may use a view. A frozen one is unaffected by later writes."""

    def __init__(
        self,
        segments: list[Segment],
        columns: ColumnsList,
        dimensions: int,
        is_cosine: bool,
        rotation: Rotation | None,
        *,
        is_frozen: bool,
        store: FileStore | None = None,
        index_budget: IndexBudget | None = None,
    ) -> None:
        """`search` writes large field indexes to `store`."""
        self.work = 0  # Of all searches so far.
        self.may_build_large = True  # The indexes that take space in the store.
        self.is_cancelled = False  # Another thread may set it to end `search` early.
        self._vector_bytes = 4 * dimensions
        self._segments, self._columns, self._is_cosine = segments, columns, is_cosine
        self._is_wide, self._rotation = are_vectors_cold(dimensions), rotation
        self._filtered = self._unfiltered = [
            segment.freeze_search_segment() if is_frozen else segment.search_segment
            for segment in segments
        ]
        self._searcher: Searcher | WideSearcher  # Of `_filtered`, once there is a `_filter`.
        self._filter: Filter | None = None
        self._store, self._index_budget = store, index_budget
        self._final_work = sys.maxsize  # The value of `work` at which the search gives up.
        self._lookup_due_work = sys.maxsize  # That from which the skipped lookups pay.
        self._unindexed_segments: list[Segment] = []  # Those whose index the filter would use.

    def try_search(self, query: Query, interval: Interval, max_work: int) -> FilteredHits | None:
        """Return None if this exceeds `max_work`, or if only `search` can do what it needs.

        That is to read the disk, to build an index, or to scan wide vectors.
        """
        self._check_query(query)
        if self._is_wide:
            return None
        self._final_work = self.work + max_work
        # `search` raises a `CorruptDataError` again.
        with contextlib.suppress(_WorkLimitError, BlockingIOError, CorruptDataError):
            self._use_filter(query, may_block=False)
            if self.work <= self._lookup_due_work:
                return self._find_hits(query, interval, may_block=False)
        return None

    def search(self, query: Query, interval: Interval) -> FilteredHits:
        """Search without a limit. This blocks, and may build field indexes from every row."""
        self._check_query(query)
        self._final_work = sys.maxsize
        self._use_filter(query, may_block=True)
        self._final_work = self._lookup_due_work
        with contextlib.suppress(_WorkLimitError):
            return self._find_hits(query, interval, may_block=True)
        self._final_work = self._lookup_due_work = sys.maxsize
        for segment in self._unindexed_segments:
            self._check_cancelled()
            if self.may_build_large or not lacks_index(segment, must_be_large=True):
                with contextlib.suppress(DiskFailedError):  # A full disk must not stop reads.
                    ensure_index(segment, self._store, budget=self._index_budget)
        self._narrow_segments(query.filter, sys.maxsize, may_block=True)
        return self._find_hits(query, interval, may_block=True)

    def _find_hits(self, query: Query, interval: Interval, may_block: bool) -> FilteredHits:
        """Test growing pages of the nearest rows until `k` qualify."""
        k, after, page_rows = query.k, query.after or BEFORE_ALL_ROWS, query.k
        matches, tested_count, first_work = _Matches(query), 0, self.work
        part_bytes = min(max(k, _MIN_PART_ROWS), _MAX_PART_ROWS) * _HIT_BYTES
        while True:
            self._add_work(0)
            max_work = min(self._final_work - self.work, sys.maxsize)
            page = self._searcher.find_nearest_rows(
                query.vector, page_rows, query.radius, interval, after, max_work
            )
            hits = np.frombuffer(page := page or b"", HIT_DTYPE)
            self._add_work(
                self._searcher.get_work() + _PAGE_ROW_WORK * len(hits) * bool(tested_count)
            )
            if query.is_plain:
                radius = hits.item(-1)[0] if len(hits) == k else query.radius
                return self._build_result(query, self._read_hits(page, may_block), radius)
            for start in range(0, len(page), part_bytes):
                part = page[start : start + part_bytes]
                hit_data, hit_count = self._read_hits(part, may_block), len(part) // _HIT_BYTES
                self.work += matches.add_hits(hit_data, hit_count, self._add_work)
                if len(matches.hits) == k:
                    return self._build_result(query, matches.encode_hits(), matches.hits[-1][0])
            if len(hits) < page_rows:
                return self._build_result(query, matches.encode_hits(), query.radius)
            distance, segment, row = hits.item(-1)
            after = distance, self._segments[segment].get_key(row)
            tested_count, match_count = tested_count + len(hits), len(matches.hits)
            # Twice the rows that the share of matches so far predicts.
            page_rows = 2 * (k - match_count) * tested_count // max(match_count, 1) + k // 2
            # No more than the remaining work allows, at the cost of a row so far.
            spare_work = max(self._final_work - self.work, 0)
            affordable_rows = spare_work * tested_count // (self.work - first_work)
            max_rows = min(_MAX_PAGE_GROWTH * tested_count, affordable_rows + k, _MAX_PAGE_ROWS)
            page_rows = min(page_rows, max_rows)

    def _read_hits(self, rows: bytes, may_block: bool) -> bytes:
        """Return the encoded hits of `rows`."""
        encoded, gaps = encode_hits(self._columns, rows)
        pending = PendingHits(self._segments, encoded, gaps) if gaps else None
        self._add_work(_COLD_READ_WORK * pending.missing_count if pending else 0)
        if pending is None:
            return encoded
        if may_block:
            self.work += _DISK_READ_WORK * pending.load_payloads()
        elif not pending.try_load():
            raise BlockingIOError
        return bytes(pending.encoded)

    def search_next(self, queries: Iterable[Query], interval: Interval) -> list[FilteredHits]:
        """Like `search`, for the first of `queries` and those after it that share its pass."""
        shared: list[Query] = []
        for query in queries:
            is_plain = self._is_wide and query.is_plain
            if not is_plain and not shared:
                return [self.search(query, interval)]
            hit_count = query.k + sum(earlier.k for earlier in shared)
            if not is_plain or len(shared) == MAX_PASS_SEARCHES or (shared and hit_count > MAX_K):
                break
            self._check_query(query)
            shared.append(query)
        self._check_cancelled()
        scope, searches = (self._unfiltered, self._is_cosine, self._rotation), []
        for query in shared:
            after = query.after or BEFORE_ALL_ROWS
            search = WideSearch(*scope, query.vector, query.k, query.radius, interval, after)
            searches.append(PendingSearch(search, self._segments, self._columns))
        results = zip(shared, run_searches(searches), searches, strict=True)
        return [
            self._build_result(query, hits, pending.search.radius)
            for query, hits, pending in results
        ]

    def _build_result(self, query: Query, encoded_hits: bytes, radius: float) -> FilteredHits:
        if query.fields is not None:
            hits = select_fields(HITS_DECODER.decode(encoded_hits), query.fields)
            encoded_hits = msgspec.msgpack.encode(hits)
            self.work += _PROJECTION_WORK * len(hits)
        return FilteredHits(encoded_hits, radius)

    def _create_searcher(self) -> Searcher | WideSearcher:
        if self._is_wide:
            return WideSearcher(self._filtered, self._is_cosine, self._rotation)
        return Searcher(self._filtered, self._is_cosine)

    def _check_query(self, query: Query) -> None:
        max_k = MAX_FACET_HITS + 1 if query.facets else MAX_K
        if len(query.vector) != self._vector_bytes or not 1 <= query.k <= max_k:
            raise ValueError(
                f"a query must have a vector of {self._vector_bytes} bytes and k in 1..{max_k}, "
                f"got {len(query.vector)} bytes and k={query.k}"
            )

    def _check_cancelled(self) -> None:
        if self.is_cancelled:
            raise TimeoutError("the search was cancelled")

    def _add_work(self, work: int) -> None:
        self._check_cancelled()
        self.work += work
        if self.work > self._final_work:
            raise _WorkLimitError

    def _use_filter(self, query: Query, may_block: bool) -> None:
        if query.filter is not self._filter and query.filter != self._filter:
            budget = self._compute_block_budget(query.k) if query.filter else 0
            skipped_work = self._narrow_segments(query.filter, budget, may_block)
            self._lookup_due_work = self.work + skipped_work if skipped_work else sys.maxsize

    def _compute_block_budget(self, k: int) -> int:
        """Return the size of a lookup that costs as much as testing payloads until `k` match.

        The more postings it has, the sooner that is. For wide vectors, each page is another scan.
        """
        if self._is_wide or not self._segments:
            return sys.maxsize
        row_count = sum(len(segment.states) for segment in self._segments)
        row_work = _PAYLOAD_WORK + _PAGE_ROW_WORK
        row_work += 0 if self._segments[0].is_resident else _COLD_READ_WORK
        return math.isqrt(k * row_count * row_work // (_POSTINGS_PER_BLOCK * BLOCK_WORK))

    def _narrow_segments(self, clauses: Filter, block_budget: int, may_block: bool) -> int:
        """Search only rows that may satisfy `clauses`. Return the work to exclude more of them."""
        filtered, unindexed, skipped_work = list(self._unfiltered), [], 0
        total_rows = sum(len(segment.states) for segment in self._segments)
        first_work, narrowed_rows, listed_count = self.work, 0, 0
        for index, segment in enumerate(self._segments if clauses else ()):
            if (row_count := len(segment.states)) >= MIN_INDEXED_ROWS:
                budget = block_budget * row_count // total_rows
                lookup = RowLookup(segment, budget, may_block, self._add_work)
                filtered[index] = lookup.narrow_segment(filtered[index], clauses)
                skipped_work += lookup.skipped_work
                listed_rows, narrowed_rows = filtered[index].listed_rows, narrowed_rows + row_count
                listed_count += 0 if listed_rows is None else len(listed_rows)
                work = self.work - first_work + _LISTED_ROW_WORK * listed_count
                if first_work + work * total_rows // narrowed_rows > self._final_work:
                    raise _WorkLimitError  # The other segments will be alike, so waste no more.
                if lookup.needed_index:
                    unindexed.append(segment)
                    build_work = segment.payload_bytes // _BUILD_BYTES_PER_WORK
                    skipped_work += int(_BUILD_WAIT_SHARE * build_work)
        self._filter, self._filtered, self._unindexed_segments = clauses, filtered, unindexed
        self._searcher = self._create_searcher()
        return skipped_work


class _Matches:
    """The first `k` hits that qualify for a query, with their payloads or their facets' values."""

    def __init__(self, query: Query) -> None:
        self.hits: list[RawHit] = []
        self._query = query
        self._sources: set[bytes] = set()
        self._value_bytes = 0

    def add_hits(self, hit_data: bytes, hit_count: int, add_work: Callable[[int], None]) -> int:
        """Test the encoded hits, which follow all earlier ones.

        `add_work` gets the filter's work in advance. Return the other work.
        """
        query, work = self._query, _PAYLOAD_WORK * hit_count
        is_match = match_hits(
            query.filter, hit_data, np.ones(hit_count, np.bool_), add_work
        ).tolist()
        if not any(is_match):
            return work
        hits = HITS_DECODER.decode(hit_data)
        indices: Iterable[int] = itertools.compress(range(hit_count), is_match)
        if query.is_distinct:
            indices = (index for index in indices if self._add_source(hits[index][2]))
        indices = list(itertools.islice(indices, query.k - len(self.hits)))
        if query.facets:
            values = extract_values(query.facets, hit_data)
            self.hits += [
                (*hits[index][:2], self._limit_values(values[index])) for index in indices
            ]
            return work + _PROJECTION_WORK * len(indices)
        self.hits += [hits[index] for index in indices]
        return work

    def encode_hits(self) -> bytes:
        return msgspec.msgpack.encode(self.hits)

    def _add_source(self, payload: bytes) -> bool:
        source_count = len(self._sources)
        self._sources.add(get_source_field(payload))
        return len(self._sources) > source_count

    def _limit_values(self, values: bytes) -> bytes:
        self._value_bytes += len(values)
        return values if self._value_bytes <= MAX_RESULT_BYTES else UNSENT_VALUES
