"""Searches with options, on a table's segments as they were at one time."""

import sys
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from topicring.curve.interval import Interval
from topicring.curve.rotation import Rotation
from topicring.index.columns import ColumnsList
from topicring.index.field_index import (
    estimate_build_work,
    find_candidates,
    is_indexing_due,
    record_use,
    request_index,
    select_rows,
)
from topicring.index.filtered_search import append_matches
from topicring.index.hits import NO_HITS, PendingHits, encode_hits
from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch, run_searches
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, Searcher
from topicring.index.search.wide_searcher import WideSearch, WideSearcher
from topicring.index.segment import Segment, are_vectors_cold
from topicring.index.values import build_program
from topicring.model.api import MAX_K
from topicring.model.filters import Filter, IndexKey
from topicring.model.query import Query

# Reading every payload of a smaller segment takes about as long as a search.
MIN_INDEXED_ROWS = 512
# Reading one row in this many is about as fast as searching the tree for them.
SPARSE_DIVISOR = 64
MAX_CANDIDATE_COUNT = 4096  # Sorting them takes about 0.1 ms.
# After this much work with one filter, masks cost less than testing more payloads. Half the work of
# building the missing indexes is added, so that a filter which keeps 0.1% waits for no build.
MAX_UNMASKED_WORK = 200_000
_LOOKUP_WORK = 2_000
_COLD_READ_WORK = 300  # Of a cached payload.
_DISK_READ_WORK = 3_000  # More, for each payload that was not.
_PAGE_ROW_WORK = 40  # Of ordering and encoding a row of a page after the first.
_MAX_PAGE_GROWTH = 8
_MAX_PAGE_ROWS = 1 << 16
# A page's payloads are read in parts of this size, or of k, so that few are read in vain.
_PART_ROWS = 32
_HIT_BYTES = HIT_DTYPE.itemsize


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
    ) -> None:
        self.work = 0  # Of all searches so far, in the units of `index.filtered_search`.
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
        self._mask_due_work = sys.maxsize  # The value of `work` from which masks pay.
        self._missing_fields: list[tuple[Segment, tuple[IndexKey, ...]]] = []

    def try_search(
        self, query: Query, interval: Interval, max_work: int, may_block: bool = False
    ) -> FilteredHits | None:
        """Return None if this exceeds `max_work`, or if `search` is due to make masks.

        Unless it `may_block`, also return None if a payload is not cached, or the vectors are wide.
        """
        self._check_query(query)
        if self._is_wide and not may_block:
            return None
        self._use_filter(query.filter)
        if self.work > self._mask_due_work:
            return None
        first_work = self.work
        try:
            return self._find_hits(query, interval, first_work + max_work, may_block)
        finally:  # A cancelled search counts too.
            for segment, fields in self._missing_fields:
                if not is_indexing_due(segment):
                    segment.missing_fields = fields
                segment.unindexed_work += self.work - first_work

    def _find_hits(
        self, query: Query, interval: Interval, final_work: int, may_block: bool
    ) -> FilteredHits | None:
        """Test growing pages of the nearest rows until `k` qualify."""
        k, after, page_rows = query.k, query.after or BEFORE_ALL_ROWS, query.k
        matches, match_count, tested_count = NO_HITS, 0, 0
        first_work, part_bytes = self.work, max(k, _PART_ROWS) * _HIT_BYTES
        while True:
            max_work = min(final_work - self.work, sys.maxsize)
            page = self._searcher.find_nearest_rows(
                query.vector, page_rows, query.radius, interval, after, max_work
            )
            self.work += self._searcher.get_work()
            hits = np.frombuffer(page := page or b"", HIT_DTYPE)
            self.work += _PAGE_ROW_WORK * len(hits) if tested_count else 0
            for start in range(0, len(page), part_bytes):
                self._check_cancelled()
                encoded = self._read_hits(page[start : start + part_bytes], final_work, may_block)
                if encoded is None:
                    return None
                if query.filter or query.is_distinct:
                    matches, match_count, part_count, work = append_matches(
                        matches, encoded, k, query.is_distinct, *build_program(query.filter)
                    )
                    self.work += work
                else:
                    matches, match_count, part_count = encoded, len(hits), len(hits)
                tested_count += part_count
                if match_count == k:
                    return FilteredHits(matches, hits.item(start // _HIT_BYTES + part_count - 1)[0])
            if self.work > final_work:
                return None
            if len(hits) < page_rows:
                return FilteredHits(matches, query.radius)
            distance, segment, row = hits.item(-1)
            after = distance, self._segments[segment].get_key(row)
            # Twice the rows that the share of matches so far predicts.
            page_rows = 2 * (k - match_count) * tested_count // max(match_count, 1) + k // 2
            # No more than the remaining work allows, at the cost of a row so far.
            affordable_rows = (final_work - self.work) * tested_count // (self.work - first_work)
            max_rows = min(_MAX_PAGE_GROWTH * tested_count, affordable_rows + k, _MAX_PAGE_ROWS)
            page_rows = min(page_rows, max_rows)

    def _read_hits(self, rows: bytes, final_work: int, may_block: bool) -> bytes | None:
        """Return the encoded hits of `rows`, unless that needs the disk or too much work."""
        encoded, gaps = encode_hits(self._columns, rows)
        pending = PendingHits(self._segments, encoded, gaps) if gaps else None
        self.work += _COLD_READ_WORK * pending.missing_count if pending else 0
        if self.work > final_work:
            return None
        if pending is None:
            return encoded
        if may_block:
            self.work += _DISK_READ_WORK * pending.load_payloads()
        return bytes(pending.encoded) if pending.try_load() else None

    def search(self, query: Query, interval: Interval) -> FilteredHits:
        """Search without a limit. This blocks, and may build field indexes from every row."""
        try:
            return self._search_or_index(query, interval)
        except TimeoutError:
            # Otherwise every repetition could time out too, and no index would ever be finished.
            for segment, fields in self._missing_fields:
                request_index(segment, fields)
            raise

    def _search_or_index(self, query: Query, interval: Interval) -> FilteredHits:
        self._use_filter(query.filter)
        if self._missing_fields and (
            result := self.try_search(query, interval, self._mask_due_work - self.work, True)
        ):
            return result
        if self._mask_due_work < sys.maxsize:
            for index, segment in enumerate(self._segments):
                unmasked = self._filtered[index]
                if len(segment.states) >= MIN_INDEXED_ROWS and unmasked.listed_rows is None:
                    mask = select_rows(segment, query.filter, self._check_cancelled)
                    is_sparse = np.count_nonzero(mask) <= len(mask) // SPARSE_DIVISOR
                    self._filtered[index] = unmasked._replace(
                        states=unmasked.states * mask,
                        listed_rows=np.flatnonzero(mask) if is_sparse else None,
                    )
            self._searcher = self._create_searcher()
            self._mask_due_work, self._missing_fields = sys.maxsize, []
        self._check_cancelled()
        result = self.try_search(query, interval, sys.maxsize, True)
        if result is None:
            raise RuntimeError("a search without a limit exceeded its limit")
        return result

    def search_next(self, queries: Iterable[Query], interval: Interval) -> list[FilteredHits]:
        """Like `search`, for the first of `queries` and those after it that share its pass."""
        shared: list[Query] = []
        for query in queries:
            is_plain = self._is_wide and not query.filter and not query.is_distinct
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
        pairs = zip(run_searches(searches), searches, strict=True)
        return [FilteredHits(encoded, pending.search.radius) for encoded, pending in pairs]

    def _create_searcher(self) -> Searcher | WideSearcher:
        if self._is_wide:
            return WideSearcher(self._filtered, self._is_cosine, self._rotation)
        return Searcher(self._filtered, self._is_cosine)

    def _check_query(self, query: Query) -> None:
        if len(query.vector) != self._vector_bytes or not 1 <= query.k <= MAX_K:
            raise ValueError(
                f"a query must have a vector of {self._vector_bytes} bytes and k in 1..{MAX_K}, "
                f"got {len(query.vector)} bytes and k={query.k}"
            )

    def _check_cancelled(self) -> None:
        if self.is_cancelled:
            raise TimeoutError("the search was cancelled")

    def _use_filter(self, clauses: Filter) -> None:
        if clauses is self._filter or clauses == self._filter:
            return
        self._filter, self._filtered, self._missing_fields = clauses, list(self._unfiltered), []
        self._mask_due_work = self.work + MAX_UNMASKED_WORK if clauses else sys.maxsize
        fields = dict.fromkeys(clause.index_key for clause in clauses)
        for index, segment in enumerate(self._segments if clauses else ()):
            if len(segment.states) < MIN_INDEXED_ROWS:
                continue
            record_use(segment, fields)
            self.work += _LOOKUP_WORK * min(len(clauses), 1 + len(segment.field_indexes))
            sparse_count = MIN_INDEXED_ROWS + len(segment.states) // SPARSE_DIVISOR
            max_count = min(sparse_count, MAX_CANDIDATE_COUNT)
            if (rows := find_candidates(segment, clauses, max_count)) is not None:
                self._filtered[index] = self._filtered[index]._replace(listed_rows=rows)
            elif missing := tuple(field for field in fields if field not in segment.field_indexes):
                self._missing_fields.append((segment, missing))
                self._mask_due_work += estimate_build_work(segment, missing) // 2
        self._searcher = self._create_searcher()
