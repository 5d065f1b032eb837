"""Searches with options, on a table's segments as they were at one time.

*Work* is in units of 20 ns. A search is a sequence of bounded steps: see `runtime.scheduler`.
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
from topicring.index.field_index import MIN_INDEXED_ROWS, iterate_index_build, lacks_index
from topicring.index.field_lookup import BLOCK_WORK, RowLookup
from topicring.index.filtered_search import extract_values, match_hits
from topicring.index.hits import PendingHits, encode_hits, iterate_projection
from topicring.index.pending_search import MAX_PASS_SEARCHES, PendingSearch, iterate_searches
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, Searcher
from topicring.index.search.wide_searcher import WideSearch, WideSearcher
from topicring.index.segment import Segment, are_vectors_cold
from topicring.model.api import MAX_FACET_HITS, MAX_K, MAX_RESULT_BYTES
from topicring.model.descriptor import get_source_field
from topicring.model.filters import Filter
from topicring.model.query import UNSENT_VALUES, Query
from topicring.model.stepwise import Steps, finish_steps
from topicring.protocol.replica_messages import HITS_DECODER, RawHit
from topicring.storage.errors import CorruptDataError

# A search first tests payloads instead of a costly lookup, until that has cost as much.
# Likewise for a missing small index, until this share of its build's work. A large one takes
# longer to build than to test every payload, so only the compactor builds those.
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
MAX_STEP_BYTES = 512 << 10  # Of the encoded hits that a step tests, or that a handler reads.
_HIT_BYTES = HIT_DTYPE.itemsize


class WorkLimitError(Exception):
    """A search has exceeded the limit that its caller gave."""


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
        self.work = 0  # Of all searches so far.
        self.has_missed_cache = False  # In `try_search`, which has then started reads of the disk.
        self._vector_bytes = 4 * dimensions
        self._segments, self._columns, self._is_cosine = segments, columns, is_cosine
        self._is_wide, self._rotation = are_vectors_cold(dimensions), rotation
        self._filtered = self._unfiltered = [
            segment.freeze_search_segment() if is_frozen else segment.search_segment
            for segment in segments
        ]
        self._searcher: Searcher | WideSearcher  # Of `_filtered`, once there is a `_filter`.
        self._filter: Filter | None = None
        self._final_work = sys.maxsize  # The value of `work` at which the search gives up.
        self._lookup_due_work = sys.maxsize  # That from which the skipped lookups pay.
        self._unindexed_segments: list[Segment] = []  # Those whose index the filter would use.

    def try_search(
        self, query: Query, interval: Interval, max_work: int, may_block: bool = False
    ) -> FilteredHits | None:
        """Return None if this exceeds `max_work`, or if only `iterate_search` can do what it needs.

        That is to build an index, to scan wide vectors, or unless it `may_block`, to read the disk.
        """
        self._check_query(query)
        if self._is_wide:
            return None
        self._final_work = self.work + max_work
        try:
            finish_steps(self._use_filter(query, may_block))
            if self.work <= self._lookup_due_work:
                return finish_steps(self._find_hits(query, interval, may_block))
        except BlockingIOError:
            self.has_missed_cache = True
        except (WorkLimitError, CorruptDataError):  # `iterate_search` raises the latter again.
            pass
        return None

    def iterate_search(self, query: Query, interval: Interval) -> Steps[FilteredHits]:
        """Search without a limit. The steps block, and may build small field indexes."""
        self._check_query(query)
        self._final_work = sys.maxsize
        yield from self._use_filter(query, may_block=True)
        self._final_work = self._lookup_due_work
        with contextlib.suppress(WorkLimitError):
            return (yield from self._find_hits(query, interval, may_block=True))
        self._final_work = self._lookup_due_work = sys.maxsize
        for segment in self._unindexed_segments:
            if not lacks_index(segment, must_be_large=True):
                yield from iterate_index_build(segment)
        yield from self._narrow_segments(query.filter, sys.maxsize, may_block=True)
        return (yield from self._find_hits(query, interval, may_block=True))

    def iterate_next_searches(
        self, queries: Iterable[Query], interval: Interval
    ) -> Steps[list[FilteredHits]]:
        """Like `iterate_search`, for the first of `queries` and the next ones of its pass."""
        shared: list[Query] = []
        for query in queries:
            is_plain = self._is_wide and query.is_plain
            if not is_plain and not shared:
                return [(yield from self.iterate_search(query, interval))]
            hit_count = query.k + sum(earlier.k for earlier in shared)
            if not is_plain or len(shared) == MAX_PASS_SEARCHES or (shared and hit_count > MAX_K):
                break
            self._check_query(query)
            shared.append(query)
        scope, searches = (self._unfiltered, self._is_cosine, self._rotation), []
        for query in shared:
            after = query.after or BEFORE_ALL_ROWS
            search = WideSearch(*scope, query.vector, query.k, query.radius, interval, after)
            searches.append(PendingSearch(search, self._segments, self._columns))
        results, encoded_hits = [], (yield from iterate_searches(searches))
        for query, hits, pending in zip(shared, encoded_hits, searches, strict=True):
            results.append((yield from self._build_result(query, hits, pending.search.radius)))
        return results

    def _find_hits(self, query: Query, interval: Interval, may_block: bool) -> Steps[FilteredHits]:
        """Test growing pages of the nearest rows until `k` qualify."""
        k, after, page_rows = query.k, query.after or BEFORE_ALL_ROWS, query.k
        matches, tested_count, first_work = _Matches(query), 0, self.work
        while True:
            if any(segment.field_index for segment in self._unindexed_segments):
                yield from self._narrow_segments(query.filter, sys.maxsize, may_block)
            page = yield from self._find_page(query, page_rows, interval, after)
            hits = np.frombuffer(page, HIT_DTYPE)
            self._add_work(_PAGE_ROW_WORK * len(hits) * bool(tested_count))
            if query.is_plain:
                radius = hits.item(-1)[0] if len(hits) == k else query.radius
                max_bytes = sys.maxsize if may_block else MAX_STEP_BYTES
                encoded, gaps = encode_hits(self._columns, page, max_bytes)
                if not encoded:
                    raise WorkLimitError
                encoded = self._read_hits(encoded, gaps, may_block)
                return (yield from self._build_result(query, encoded, radius))
            yield from self._test_page(page, matches, k, may_block)
            if len(matches.hits) == k or len(hits) < page_rows:
                radius = matches.hits[-1][0] if len(matches.hits) == k else query.radius
                return (yield from self._build_result(query, matches.encode_hits(), radius))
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

    def _find_page(
        self, query: Query, row_count: int, interval: Interval, after: tuple[float, bytes]
    ) -> Steps[bytes]:
        self._add_work(0)
        searcher, max_work = self._searcher, min(self._final_work - self.work, sys.maxsize)
        arguments = query.vector, row_count, query.radius, interval, after, max_work
        if isinstance(searcher, WideSearcher):
            page = yield from searcher.iterate_search(*arguments)
        else:
            page = searcher.find_nearest_rows(*arguments)
        self._add_work(searcher.get_work())
        yield
        return page or b""

    def _test_page(self, page: bytes, matches: "_Matches", k: int, may_block: bool) -> Steps[None]:
        """Add the rows of `page` that qualify to `matches`, until it has `k`."""
        start, part_rows = 0, min(max(k, _MIN_PART_ROWS), _MAX_PART_ROWS)
        while start < len(page) and len(matches.hits) < k:
            part = page[start : start + part_rows * _HIT_BYTES]
            encoded, gaps = encode_hits(self._columns, part, MAX_STEP_BYTES)
            hit_count = len(part) // _HIT_BYTES
            if not encoded:
                part_rows = hit_count // 2  # Any one row fits.
                continue
            hit_data = self._read_hits(encoded, gaps, may_block)
            work = yield from matches.add_hits(hit_data, hit_count, self._add_work)
            self.work += work
            start += len(part)
            yield

    def _read_hits(self, encoded: bytes, gaps: bytes, may_block: bool) -> bytes:
        """Return the complete encoded hits for a result of `encode_hits`."""
        pending = PendingHits(self._segments, encoded, gaps) if gaps else None
        self._add_work(_COLD_READ_WORK * pending.missing_count if pending else 0)
        if pending is None:
            return encoded
        if may_block:
            self.work += _DISK_READ_WORK * pending.load_payloads()
        elif not pending.try_load():
            raise BlockingIOError
        return bytes(pending.encoded)

    def _build_result(
        self, query: Query, encoded_hits: bytes, radius: float
    ) -> Steps[FilteredHits]:
        if query.fields is not None:
            hits = yield from iterate_projection(HITS_DECODER.decode(encoded_hits), query.fields)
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

    def _add_work(self, work: int) -> None:
        self.work += work
        if self.work > self._final_work:
            raise WorkLimitError

    def _use_filter(self, query: Query, may_block: bool) -> Steps[None]:
        if query.filter is not self._filter and query.filter != self._filter:
            budget = self._compute_block_budget(query.k) if query.filter else 0
            skipped_work = yield from self._narrow_segments(query.filter, budget, may_block)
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

    def _narrow_segments(self, clauses: Filter, block_budget: int, may_block: bool) -> Steps[int]:
        """Search only rows that may satisfy `clauses`. Return the work to exclude more of them."""
        filtered, unindexed, skipped_work = list(self._unfiltered), [], 0
        total_rows = sum(len(segment.states) for segment in self._segments)
        first_work, narrowed_rows, listed_count = self.work, 0, 0
        for index, segment in enumerate(self._segments if clauses else ()):
            if (row_count := len(segment.states)) >= MIN_INDEXED_ROWS:
                budget = block_budget * row_count // total_rows
                lookup = RowLookup(segment, budget, may_block, self._add_work)
                filtered[index] = yield from lookup.narrow_segment(filtered[index], clauses)
                skipped_work += lookup.skipped_work
                listed_rows, narrowed_rows = filtered[index].listed_rows, narrowed_rows + row_count
                listed_count += 0 if listed_rows is None else len(listed_rows)
                work = self.work - first_work + _LISTED_ROW_WORK * listed_count
                if first_work + work * total_rows // narrowed_rows > self._final_work:
                    raise WorkLimitError  # The other segments will be alike, so waste no more.
                if lookup.needed_index:
                    unindexed.append(segment)
                    if not lacks_index(segment, must_be_large=True):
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

    def add_hits(
        self, hit_data: bytes, hit_count: int, add_work: Callable[[int], None]
    ) -> Steps[int]:
        """Test the encoded hits, which follow all earlier ones.

        `add_work` gets the filter's work in advance. Return the other work.
        """
        query, work = self._query, _PAYLOAD_WORK * hit_count
        is_tested = np.ones(hit_count, np.bool_)
        is_match = (yield from match_hits(query.filter, hit_data, is_tested, add_work)).tolist()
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
