"""Searches with options, on a table's segments as they were at one time."""

import math
import sys
from typing import NamedTuple

import numpy as np

from topicring.curve.interval import KEY_BYTES, KEY_SPACE, Interval
from topicring.curve.jit import bind_on_first_call
from topicring.index import filtered_search
from topicring.index.columns import Columns
from topicring.index.field_index import estimate_build_work, find_candidates, select_rows
from topicring.index.segment import Segment, list_columns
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
_BEFORE_ALL = -math.inf, bytes(KEY_BYTES)

_create_selector = bind_on_first_call(filtered_search.create_selector)
_set_filter = bind_on_first_call(filtered_search.set_filter)
_set_rows = bind_on_first_call(filtered_search.set_rows)
_select_hits = bind_on_first_call(filtered_search.select_hits)


class FilteredHits(NamedTuple):
    encoded_hits: bytes  # MessagePack of the ascending (distance, key, payload).
    radius: float  # No row beyond it could change the hits.


class TableView:
    """Only one thread at a time may use a view. A frozen one is unaffected by later writes."""

    def __init__(
        self,
        segments: list[Segment],
        columns: list[Columns],
        dimensions: int,
        is_cosine: bool,
        *,
        is_frozen: bool,
    ) -> None:
        self.work = 0  # Of all searches so far, in the units of `index.filtered_search`.
        self.is_cancelled = False  # Another thread may set it to end `search` early.
        self._vector_bytes = 4 * dimensions
        self._segments = list(segments)
        self._selector = _create_selector(columns, is_cosine, is_frozen)
        self._filter: Filter | None = None
        self._mask_due_work = sys.maxsize  # The value of `work` from which masks pay.
        self._missing_fields: list[tuple[Segment, tuple[IndexKey, ...]]] = []
        self._listed_segments: set[int] = set()  # Their few candidates need no mask.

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
        encoded_hits, radius, work = _select_hits(
            self._selector,
            query.vector,
            query.k,
            query.radius,
            query.is_distinct,
            *(query.after or _BEFORE_ALL),
            interval.start,
            interval.end,
            max_work,
        )
        self.work += work
        for segment, fields in self._missing_fields:
            segment.missing_fields = fields
            segment.unindexed_work += work
        return FilteredHits(encoded_hits, radius) if work <= max_work else None

    def search(self, query: Query, interval: Interval) -> FilteredHits:
        """Search without a limit. This may build field indexes, which reads every row."""
        self._use_filter(query.filter)
        if self._missing_fields and (
            result := self.try_search(query, interval, self._mask_due_work - self.work)
        ):
            return result
        if self._mask_due_work < sys.maxsize:
            for index, segment in enumerate(self._segments):
                if len(segment.states) >= MIN_INDEXED_ROWS and index not in self._listed_segments:
                    mask = select_rows(segment, query.filter, self._check_cancelled)
                    filtered_search.set_mask(self._selector, index, mask)
                    if np.count_nonzero(mask) <= len(mask) // SPARSE_DIVISOR:
                        _set_rows(self._selector, index, np.flatnonzero(mask))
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
        _set_filter(self._selector, *build_program(clauses))
        self._filter, self._listed_segments, self._missing_fields = clauses, set(), []
        self._mask_due_work = self.work + MAX_UNMASKED_WORK if clauses else sys.maxsize
        fields = dict.fromkeys(clause.index_key for clause in clauses)
        for index, segment in enumerate(self._segments if clauses else ()):
            if len(segment.states) < MIN_INDEXED_ROWS:
                continue
            self.work += _LOOKUP_WORK * min(len(clauses), 1 + len(segment.field_indexes))
            sparse_count = MIN_INDEXED_ROWS + len(segment.states) // SPARSE_DIVISOR
            max_count = min(sparse_count, MAX_CANDIDATE_COUNT)
            if (rows := find_candidates(segment, clauses, max_count)) is not None:
                _set_rows(self._selector, index, rows)
                self._listed_segments.add(index)
            elif missing := tuple(field for field in fields if field not in segment.field_indexes):
                self._missing_fields.append((segment, missing))
                self._mask_due_work += estimate_build_work(segment, len(missing)) // 2


def warm_up_view() -> None:
    """Compile or load the kernels of views."""
    segment = Segment(1, 1, 0)  # Its only row counts as deleted.
    view = TableView([segment], list_columns([segment]), 1, False, is_frozen=True)
    view.search(Query(bytes(4), 1), KEY_SPACE)
    filtered_search.set_mask(view._selector, 0, np.zeros(1, np.bool_))
    _set_rows(view._selector, 0, np.zeros(0, np.int64))
