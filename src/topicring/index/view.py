"""Searches with options, on a table's segments as they were at one time."""

import sys
from typing import NamedTuple

import msgspec
import numpy as np

from topicring.curve.interval import Interval
from topicring.curve.jit import bind_on_first_call
from topicring.index import hits
from topicring.index.field_index import estimate_build_work, find_candidates, select_rows
from topicring.index.filtered_search import filter_hits
from topicring.index.search.searcher import BEFORE_ALL_ROWS, HIT_DTYPE, Searcher
from topicring.index.segment import Segment, list_columns
from topicring.index.values import PAYLOAD_WORK, build_program
from topicring.model.api import MAX_K
from topicring.model.filters import Filter, IndexKey, compile_filter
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
_PAGE_GROWTH = 4
_MAX_PAGE_ROWS = 1 << 16


class _Source(msgspec.Struct):
    source: str


HITS_DECODER = msgspec.msgpack.Decoder(list[tuple[float, bytes, bytes]])
_SOURCE_DECODER = msgspec.json.Decoder(_Source)
_encode_hits = bind_on_first_call(hits.encode_hits)


class FilteredHits(NamedTuple):
    encoded_hits: bytes  # MessagePack of the ascending (distance, key, payload).
    radius: float  # No row beyond it could change the hits.


class TableView:
    """Only one thread at a time may use a view. A frozen one is unaffected by later writes."""

    def __init__(
        self,
        segments: list[Segment],
        dimensions: int,
        is_cosine: bool,
        *,
        is_frozen: bool,
    ) -> None:
        self.work = 0  # Of all searches so far, in the units of `index.filtered_search`.
        self.is_cancelled = False  # Another thread may set it to end `search` early.
        self._vector_bytes = 4 * dimensions
        self._segments = list(segments)
        self._columns, self._is_cosine = list_columns(segments), is_cosine
        self._unfiltered = [segment.search_segment for segment in segments]
        if is_frozen:
            self._unfiltered = [
                segment._replace(states=segment.states.copy()) for segment in self._unfiltered
            ]
        self._filtered = self._unfiltered
        self._searcher = Searcher([], is_cosine)
        self._filter: Filter | None = None
        self._mask_due_work = sys.maxsize  # The value of `work` from which masks pay.
        self._missing_fields: list[tuple[Segment, tuple[IndexKey, ...]]] = []

    def try_search(self, query: Query, interval: Interval, max_work: int) -> FilteredHits | None:
        """Return None if this exceeds `max_work`, or if `search` is due to make masks."""
        if len(query.vector) != self._vector_bytes or not 1 <= query.k <= MAX_K:
            raise ValueError(
                f"a query must have a vector of {self._vector_bytes} bytes and k in 1..{MAX_K}, "
                f"got {len(query.vector)} bytes and k={query.k}"
            )
        self._use_filter(query.filter)
        if self.work > self._mask_due_work:
            return None
        rows, work = self._find_rows(query, interval, max_work)
        self.work += work
        for segment, fields in self._missing_fields:
            segment.missing_fields = fields
            segment.unindexed_work += work
        if work > max_work:
            return None
        distances = np.frombuffer(rows, HIT_DTYPE)["distance"]
        radius = distances.item(-1) if len(distances) == query.k else query.radius
        return FilteredHits(_encode_hits(self._columns, rows), radius)

    def _find_rows(self, query: Query, interval: Interval, max_work: int) -> tuple[bytes, int]:
        """Test growing pages of the nearest rows until `k` qualify. Return those, and the work."""
        after, page_rows = query.after or BEFORE_ALL_ROWS, query.k
        rows, work, result_bytes = b"", 0, query.k * HIT_DTYPE.itemsize
        sources: set[str] = set()
        while len(rows) < result_bytes and work <= max_work:
            page = self._searcher.find_nearest_rows(
                query.vector, page_rows, query.radius, interval, after, max_work - work
            )
            work += self._searcher.get_work()
            if page is None:
                break
            matches = page
            if query.filter:
                missing_count = query.k - len(rows) // HIT_DTYPE.itemsize
                max_count = page_rows if query.is_distinct else missing_count
                program = build_program(query.filter)
                matches, filter_work = filter_hits(
                    self._columns, page, max_count, max_work - work, *program
                )
                work += filter_work
            if query.is_distinct:
                work += 4 * PAYLOAD_WORK * len(matches) // HIT_DTYPE.itemsize
                matches = self._select_new_sources(matches, sources)
            rows += matches
            if len(page) < page_rows * HIT_DTYPE.itemsize:
                break
            distance, segment, row = np.frombuffer(page, HIT_DTYPE).item(-1)
            after = distance, self._unfiltered[segment].keys[row].tobytes()
            page_rows = min(_PAGE_GROWTH * page_rows, _MAX_PAGE_ROWS)
        return rows[:result_bytes], work

    def _select_new_sources(self, rows: bytes, sources: set[str]) -> bytes:
        """Return the first of `rows` of each source that is not in `sources`, and add those."""
        indices = []
        for index, hit in enumerate(HITS_DECODER.decode(_encode_hits(self._columns, rows))):
            if (source := _SOURCE_DECODER.decode(hit[2]).source) not in sources:
                sources.add(source)
                indices.append(index)
        return np.frombuffer(rows, HIT_DTYPE)[indices].tobytes()

    def search(self, query: Query, interval: Interval) -> FilteredHits:
        """Search without a limit. This may build field indexes, which reads every row."""
        self._use_filter(query.filter)
        if self._missing_fields and (
            result := self.try_search(query, interval, self._mask_due_work - self.work)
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
            self._searcher = Searcher(self._filtered, self._is_cosine)
            self._mask_due_work, self._missing_fields = sys.maxsize, []
        self._check_cancelled()
        result = self.try_search(query, interval, sys.maxsize)
        if result is None:
            raise RuntimeError("a search without a limit exceeded its limit")
        return result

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
            self.work += _LOOKUP_WORK * min(len(clauses), 1 + len(segment.field_indexes))
            sparse_count = MIN_INDEXED_ROWS + len(segment.states) // SPARSE_DIVISOR
            max_count = min(sparse_count, MAX_CANDIDATE_COUNT)
            if (rows := find_candidates(segment, clauses, max_count)) is not None:
                self._filtered[index] = self._filtered[index]._replace(listed_rows=rows)
            elif missing := tuple(field for field in fields if field not in segment.field_indexes):
                self._missing_fields.append((segment, missing))
                self._mask_due_work += estimate_build_work(segment, len(missing)) // 2
        self._searcher = Searcher(self._filtered, self._is_cosine)


def warm_up_view() -> None:
    """Compile or load the kernels of views."""
    columns = list_columns([])
    filter_hits(columns, b"", 1, 1, *build_program(compile_filter({"source": ""})))
    _encode_hits(columns, b"")
