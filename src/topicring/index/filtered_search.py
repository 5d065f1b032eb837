"""The search kernel for queries with options.

It shares the tree traversal of `index.search`, which numba compiles once for each type of searcher.
A row enters the hits only if it qualifies, so the radius is that of the qualifying rows. The kernel
counts its *work*, in units of about 20 ns, and gives up when that exceeds a limit.
"""

from typing import Any

import numpy as np
from numba import from_dtype, types
from numba.experimental import structref
from numba.extending import overload_method
from numba.typed import List
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel
from topicring.index.block import BLOCK_ROWS
from topicring.index.columns import (
    COLUMNS_TYPE,
    DELETED,
    KEY_WORDS,
    Bytes,
    Columns,
    Rows,
)
from topicring.index.distance import compute_distance, decode_query
from topicring.index.hits import HIT_DTYPE, Hits, encode_hits, reset_heap
from topicring.index.keys import compare_keys, find_boundary_row
from topicring.index.records import copy_payload, find_publisher_end, has_bytes_at
from topicring.index.search import SEARCHER_FIELDS, Searcher, allocate_scratch, search_segment
from topicring.index.values import (
    BUFFER_BYTES,
    BYTES_PER_WORK,
    PAYLOAD_WORK,
    find_delimiter,
    matches_filter,
)

_SEGMENT_WORK = 100
_ABORTED = -1.0  # A radius that prunes everything.


class Selector(Searcher):
    """`heap` has one placeholder: the radius, and a row of the segment that loses a tie at it."""

    states: list[Bytes]  # Of each segment: its own, or a copy.
    masks: list[NDArray[np.bool_]]  # The rows that may match the filter; empty for all.
    listed_rows: list[Rows]  # If `is_listed`, no other row matches, and the tree is not used.
    is_listed: NDArray[np.bool_]
    segment: int
    hits: Hits  # Ascending up to `hit_count`.
    source_hashes: Bytes
    hit_count: int
    is_distinct: bool
    after_distance: float
    after_key: NDArray[np.uint64]
    data: Bytes  # With the next two, a `Program`.
    offsets: Rows
    clauses: NDArray[np.int64]
    text: Bytes
    key: Bytes
    remaining_work: int


@structref.register
class _SelectorType(types.StructRef):  # type: ignore[misc]
    pass


structref.define_boxing(_SelectorType, Selector)
_BYTES, _MASK, _ROWS = types.uint8[::1], types.boolean[::1], types.int64[::1]
_SELECTOR_TYPE = _SelectorType(
    [
        *SEARCHER_FIELDS,
        ("states", types.ListType(_BYTES)),
        ("masks", types.ListType(_MASK)),
        ("listed_rows", types.ListType(_ROWS)),
        ("is_listed", _MASK),
        ("segment", types.int64),
        ("hits", from_dtype(HIT_DTYPE)[::1]),
        ("source_hashes", _BYTES),
        ("hit_count", types.int64),
        ("is_distinct", types.boolean),
        ("after_distance", types.float64),
        ("after_key", types.Array(types.uint64, 2, "C", readonly=True)),
        ("data", _BYTES),
        ("offsets", _ROWS),
        ("clauses", types.int64[:, ::1]),
        ("text", _BYTES),
        ("key", _BYTES),
        ("remaining_work", types.int64),
    ]
)


@compile_kernel()
def create_selector(segments: list[Columns], is_cosine: bool, copies_states: bool) -> Selector:
    selector: Selector = structref.new(_SELECTOR_TYPE)
    allocate_scratch(selector, is_cosine)
    selector.segments = List.empty_list(COLUMNS_TYPE)
    selector.states = List.empty_list(_BYTES)
    for columns in segments:
        selector.segments.append(columns)
        selector.states.append(columns.states.copy() if copies_states else columns.states)
    selector.heap = np.empty(1, HIT_DTYPE)
    selector.text, selector.key = np.empty(BUFFER_BYTES, np.uint8), np.empty(BUFFER_BYTES, np.uint8)
    return selector


@compile_kernel()
def set_filter(selector: Selector, data: Bytes, offsets: Rows, clauses: NDArray[np.int64]) -> None:
    selector.data, selector.offsets, selector.clauses = data, offsets, clauses
    selector.masks, selector.listed_rows = List.empty_list(_MASK), List.empty_list(_ROWS)
    selector.is_listed = np.zeros(len(selector.segments), np.bool_)
    no_mask, no_rows = np.empty(0, np.bool_), np.empty(0, np.int64)
    for _ in range(len(selector.segments)):
        selector.masks.append(no_mask)
        selector.listed_rows.append(no_rows)


@compile_kernel()
def set_mask(selector: Selector, segment: int, mask: NDArray[np.bool_]) -> None:
    """Search only the rows in `mask`, until the next `set_filter`."""
    selector.masks[segment] = mask


@compile_kernel()
def set_rows(selector: Selector, segment: int, rows: Rows) -> None:
    """Search only the distinct `rows`, until the next `set_filter`."""
    selector.listed_rows[segment], selector.is_listed[segment] = rows, True


@compile_kernel(nogil=True)
def select_hits(
    selector: Selector,
    vector: bytes,
    k: int,
    radius: float,
    is_distinct: bool,
    after_distance: float,
    after_key: bytes,
    start: bytes,
    end: bytes,
    max_work: int,
) -> tuple[bytes, float, int]:
    """Return the encoded hits and the final radius, and the work. Past the limit, only that."""
    selector.query = decode_query(vector)
    selector.hits, selector.source_hashes = np.empty(k, HIT_DTYPE), np.empty(k, np.uint8)
    selector.hit_count, selector.remaining_work = 0, max_work
    selector.is_distinct, selector.after_distance = is_distinct, after_distance
    selector.after_key = np.frombuffer(after_key, np.uint64).reshape(-1, KEY_WORDS)
    reset_heap(selector.heap, radius, selector.hit_count)
    for segment, columns in enumerate(selector.segments):
        selector.segment = segment
        reset_heap(selector.heap, selector.heap[0].distance, segment)
        selector.remaining_work -= _SEGMENT_WORK
        span = find_boundary_row(columns, start), find_boundary_row(columns, end)
        if selector.is_listed[segment]:
            rows = selector.listed_rows[segment]
            _check_rows(selector, columns, span, rows, len(rows))
        else:
            search_segment(selector, columns, span)
    hits = selector.hits[: selector.hit_count if selector.remaining_work >= 0 else 0]
    encoded = encode_hits(selector.segments, hits).tobytes()
    return encoded, selector.heap[0].distance, max_work - selector.remaining_work


@overload_method(_SelectorType, "check_candidates")  # type: ignore[untyped-decorator]
def _overload_check(selector: Any, columns: Any, span: Any, candidate_count: Any) -> Any:
    def check_candidates(selector: Any, columns: Any, span: Any, candidate_count: Any) -> None:
        tree_rows, candidates, row_count = columns.tree_rows, selector.candidates, 0
        for index in range(candidate_count):
            if candidates[index] < len(tree_rows):  # The last block may be partly empty.
                candidates[row_count] = tree_rows[candidates[index]]
                row_count += 1
        _check_rows(selector, columns, span, candidates, row_count)

    return check_candidates


@compile_kernel()
def _check_rows(
    selector: Selector, columns: Columns, span: tuple[int, int], rows: Rows, row_count: int
) -> None:
    states, mask = selector.states[selector.segment], selector.masks[selector.segment]
    query, heap, vectors, scores = selector.query, selector.heap, columns.vectors, selector.scores
    selector.remaining_work -= 2 * row_count
    if not len(mask) and row_count <= 2 * BLOCK_ROWS:
        for index in range(row_count):
            scores[0] += vectors[rows[index], 0] > 0  # A prefetch.
    for index in range(row_count):
        if selector.remaining_work < 0:
            heap[0].distance = _ABORTED
            return
        row = rows[index]
        if span[0] <= row < span[1] and states[row] != DELETED and (not len(mask) or mask[row]):
            distance = compute_distance(query, vectors, row, selector.is_cosine)
            if selector.after_distance <= distance <= heap[0].distance:
                _offer_row(selector, columns, row, distance)


@compile_kernel()
def _offer_row(selector: Selector, columns: Columns, row: int, distance: float) -> None:
    hits, hashes, count = selector.hits, selector.source_hashes, selector.hit_count
    if distance == selector.after_distance and (
        compare_keys(columns.keys, row, selector.after_key, len(selector.after_key) - 1) <= 0
    ):
        return
    if count == len(hits) and not _precedes_hit(selector, columns, row, distance, count - 1):
        # Rows are in key order, so all later ones lose the tie too.
        selector.heap[0].row = min(selector.heap[0].row, row)
        return
    clause_count = len(selector.clauses)
    slot = min(count, len(hits) - 1)  # Its hit, if any, is displaced.
    if clause_count or selector.is_distinct:
        text = selector.text
        stop = copy_payload(columns, row, text, row - row)  # A literal 0 would compile it again.
        selector.remaining_work -= PAYLOAD_WORK + stop * max(clause_count, 1) // BYTES_PER_WORK
        if clause_count and not matches_filter(
            text, stop, selector.data, selector.offsets, selector.clauses, selector.key
        ):
            return
        index = _find_same_source(selector, columns, row, stop) if selector.is_distinct else -1
        if index >= 0:
            if not _precedes_hit(selector, columns, row, distance, index):
                return
            slot = index
    selector.hit_count += slot == count
    selector.remaining_work -= 1 + slot // BYTES_PER_WORK
    low, high = 0, slot
    while low < high:  # A binary search, because each tie costs a comparison of keys.
        middle = (low + high) // 2
        if distance < hits[middle].distance or (
            distance == hits[middle].distance
            and _precedes_hit(selector, columns, row, distance, middle)
        ):
            high = middle
        else:
            low = middle + 1
    while slot > low:
        hits[slot], hashes[slot] = hits[slot - 1], hashes[slot - 1]
        slot -= 1
    hits[slot].distance, hits[slot].row, hits[slot].segment = distance, row, selector.segment
    hashes[slot] = columns.source_hashes[row]
    if selector.hit_count == len(hits) and hits[-1].distance < selector.heap[0].distance:
        reset_heap(selector.heap, hits[-1].distance, selector.segment)


@compile_kernel()
def _precedes_hit(
    selector: Selector, columns: Columns, row: int, distance: float, index: int
) -> bool:
    hit = selector.hits[index]
    if distance != hit.distance:
        return bool(distance < hit.distance)
    selector.remaining_work -= 1
    return compare_keys(columns.keys, row, selector.segments[hit.segment].keys, hit.row) < 0


@compile_kernel()
def _find_same_source(selector: Selector, columns: Columns, row: int, stop: int) -> int:
    """Return the index of the hit with the source of `row`, or -1. `text` holds its payload."""
    hashes, source_hash = selector.source_hashes, columns.source_hashes[row]
    start = find_publisher_end(columns, row)
    field: Any = selector.text[start : find_delimiter(selector.text, start + 1, stop)]
    selector.remaining_work -= selector.hit_count // BYTES_PER_WORK
    for index in range(selector.hit_count):
        if hashes[index] == source_hash:
            hit = selector.hits[index]
            other = selector.segments[hit.segment]
            selector.remaining_work -= PAYLOAD_WORK
            if has_bytes_at(other, hit.row, find_publisher_end(other, hit.row), field):
                return index
    return -1
