"""Decides when a segment gets an index on a field, retains it, and applies it to filters."""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.interval import KEY_BYTES
from topicring.curve.jit import bind_on_first_call, compile_kernel
from topicring.index.columns import Bytes, Columns, Rows
from topicring.index.field_buckets import FieldIndex, build_index, list_rows
from topicring.index.records import find_publisher_end, has_bytes_at, hash_field
from topicring.index.segment import BatchColumns, Segment
from topicring.index.values import (
    BYTES_PER_WORK,
    PAYLOAD_WORK,
    build_program,
)
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import encode_payload, encode_source_field
from topicring.model.filters import Clause, Filter, IndexKey, compile_filter

# Of all indexes of a segment. The least recently used go first. Those of one filter always stay
# together, or each of its searches would build them again.
MAX_BYTES_PER_ROW = 32
MAX_INDEX_COUNT = 16
# Each selects one row in 256 by the segment's own hashes, which needs no index.
MAX_HASHED_SOURCES = 3


def estimate_build_work(segment: Segment, field_count: int) -> int:
    """Return the work to build `field_count` indexes, in the units of `index.filtered_search`."""
    row_work = PAYLOAD_WORK * len(segment.states)
    return field_count * (row_work + segment.payload_bytes // BYTES_PER_WORK)


def is_indexing_due(segment: Segment) -> bool:
    """Return whether searches have spent as much as the missing indexes would cost to build."""
    return 0 < estimate_build_work(segment, len(segment.missing_fields)) <= segment.unindexed_work


def build_missing_indexes(segments: Iterable[Segment]) -> None:
    """Any thread may call this."""
    for segment in segments:
        for field in segment.missing_fields:
            _ensure_index(segment, field, segment.missing_fields)
        segment.missing_fields, segment.unindexed_work = (), 0


def select_rows(
    segment: Segment, clauses: Filter, check_cancelled: Callable[[], None] = lambda: None
) -> NDArray[np.bool_]:
    """Return whether each row may match. This builds missing indexes. Any thread may call it."""
    data, offsets, table = build_program(clauses)
    mask = np.ones(len(segment.states), np.bool_)
    for clause, (first, last, *_) in zip(clauses, table.tolist(), strict=True):
        check_cancelled()
        index = _ensure_index(segment, clause.index_key, [each.index_key for each in clauses])
        strings = data, _select_boundaries(clause, offsets, first, last), clause.is_negated
        marks = np.zeros(len(mask), np.bool_)
        marks[list_rows(*index, *strings, len(index.rows))] = True
        mask &= ~marks if clause.is_negated else marks
    return mask


def find_candidates(segment: Segment, clauses: Filter, max_count: int) -> Rows | None:
    """Return at most `max_count` rows that include every match, if an index shows them quickly."""
    data, offsets, table = build_program(clauses)
    for clause, (first, last, *_) in zip(clauses, table.tolist(), strict=True):
        index: FieldIndex | None = segment.field_indexes.get(clause.index_key)
        if index is None or clause.is_negated:
            if len(clause.boundaries) <= 2 * MAX_HASHED_SOURCES and (
                sources := clause.list_sources()
            ):
                rows = _find_source_rows(segment, sources, max_count)
                if rows is not None and len(rows) <= max_count:
                    return rows
        else:
            strings = data, _select_boundaries(clause, offsets, first, last), False
            rows = list_rows(*index, *strings, max_count)
            if rows is not None:
                _retain_index(segment, clause.index_key, index, segment.field_indexes)
                return np.unique(rows)  # Several elements of one list may match.
    return None


def _select_boundaries(clause: Clause, offsets: Rows, first: int, last: int) -> Rows:
    """Return the offsets of the `Program`'s strings that delimit `clause` in its index."""
    return offsets[first + 2 : last + 1] if clause.times is None else offsets[last : last + 3]


def _find_source_rows(segment: Segment, sources: list[str], max_count: int) -> Rows | None:
    parts = []
    for field in map(encode_source_field, sources):
        hashes, source_hash = _hash_source(segment.columns, field)
        rows = np.flatnonzero(hashes == source_hash)
        if len(rows) > max_count:
            return None
        parts.append(rows[: _keep_source_rows(segment.columns, field, rows)])
    return np.concatenate(parts)


@bind_on_first_call
@compile_kernel()
def _hash_source(columns: Columns, source_field: bytes) -> tuple[Bytes, int]:
    """Return the hashes of all rows' sources, and that of `source_field`."""
    text = np.frombuffer(source_field, np.uint8)
    return columns.source_hashes[: len(columns.keys)], hash_field(text, 1, len(text))[0]


@bind_on_first_call
@compile_kernel()
def _keep_source_rows(columns: Columns, source_field: bytes, rows: Rows) -> int:
    """Move the rows that have the source to the front, and return their count."""
    records, offsets, prefetched = columns.records, columns.record_offsets, np.empty_like(rows)
    for index, row in enumerate(rows):  # These cache misses overlap.
        prefetched[index] = records[offsets[row]]
    count = 0
    for row in rows:
        rows[count] = row
        count += has_bytes_at(columns, row, find_publisher_end(columns, row), source_field)
    return count


def warm_up_field_index() -> None:
    """Compile or load the kernels that build a segment and its field indexes."""
    payload = encode_payload("publisher", "source")
    offsets = np.array([0, len(payload)], np.uint32).tobytes()
    batch = DescriptorBatch(1, bytes(KEY_BYTES), bytes(4), offsets, payload)
    segment = Segment.from_parts(deque([BatchColumns.view_batch(batch)]), (0.0, 1.0))
    select_rows(segment, compile_filter({"source": ""}))
    _find_source_rows(segment, [""], 1)


def _ensure_index(
    segment: Segment, field: IndexKey, kept_fields: Collection[IndexKey]
) -> FieldIndex:
    index: FieldIndex = segment.field_indexes.get(field) or build_index(segment, field)
    _retain_index(segment, field, index, kept_fields)
    return index


def _retain_index(
    segment: Segment, field: IndexKey, index: FieldIndex, kept_fields: Collection[IndexKey]
) -> None:
    """Replace the dictionary rather than change it, so that no other thread needs a lock."""
    if next(iter(segment.field_indexes), None) == field:
        return
    retained: dict[IndexKey, Any] = {}
    free_bytes = MAX_BYTES_PER_ROW * len(segment.states)
    for name, each in {field: index, **segment.field_indexes}.items():
        byte_count = sum(array.nbytes for array in each)
        has_capacity = byte_count <= free_bytes and len(retained) < MAX_INDEX_COUNT
        if name == field or name in kept_fields or has_capacity:
            retained[name] = each
            free_bytes -= byte_count
    segment.field_indexes = retained
