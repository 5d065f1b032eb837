"""Decides when a segment gets an index on a field, retains it, and applies it to filters."""

from collections.abc import Callable, Collection, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import bind_on_first_call
from topicring.index.columns import Rows
from topicring.index.field_buckets import PUBLISHER_FIELD, FieldIndex, build_index, list_rows
from topicring.index.rows import find_source_rows
from topicring.index.segment import Segment
from topicring.index.values import (
    BYTES_PER_WORK,
    PAYLOAD_WORK,
    build_program,
)
from topicring.model.descriptor import encode_source_field
from topicring.model.filters import Clause, Filter, IndexKey

# Of all indexes of a segment. The least recently used go first. Those of one filter always stay
# together, or each of its searches would build them again.
MAX_BYTES_PER_ROW = 32
MAX_INDEX_COUNT = 16
MAX_INHERITED_COUNT = 4  # Each reads the payloads of a merge again.
# Each takes a lookup in the segment's own index of source hashes.
MAX_HASHED_SOURCES = 16

_find_source_rows = bind_on_first_call(find_source_rows)


def estimate_build_work(segment: Segment, fields: Iterable[IndexKey]) -> int:
    """Return the work of building indexes on `fields`, in the units of `index.filtered_search`."""
    row_work = PAYLOAD_WORK * len(segment.states)
    byte_work = segment.payload_bytes // BYTES_PER_WORK * (2 if segment.dictionary else 1)
    return sum(row_work + byte_work * (field.field != PUBLISHER_FIELD) for field in fields)


def is_indexing_due(segment: Segment) -> bool:
    """Return whether searches have spent as much as the missing indexes would cost to build."""
    return 0 < estimate_build_work(segment, segment.missing_fields) <= segment.unindexed_work


def request_index(segment: Segment, fields: Iterable[IndexKey]) -> None:
    """Make the build of one missing index due. A search that timed out has paid for no more."""
    missing = tuple(field for field in fields if field not in segment.field_indexes)[:1]
    segment.missing_fields, segment.unindexed_work = missing, estimate_build_work(segment, missing)


def record_use(segment: Segment, fields: Iterable[IndexKey]) -> None:
    recent_fields = dict.fromkeys((*fields, *segment.recent_fields))
    segment.recent_fields = tuple(recent_fields)[:MAX_INHERITED_COUNT]


def inherit_indexes(merged: Segment, sources: Iterable[Segment]) -> None:
    """Build the indexes that searches have used on the largest source. Any thread may call this.

    An inherited index that no search uses is not inherited again.
    """
    source = max(sources, key=lambda segment: len(segment.states))
    fields = [field for field in source.recent_fields if field in source.field_indexes]
    for field in fields:
        _ensure_index(merged, field, fields)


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
        index = _ensure_index(segment, clause.index_key, [other.index_key for other in clauses])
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
                fields = map(encode_source_field, sources)
                parts = [_find_source_rows(segment.columns, field) for field in fields]
                if sum(map(len, parts)) <= max_count:
                    return np.unique(np.concatenate(parts)).astype(np.int64)  # Hashes may repeat.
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
    for name, field_index in {field: index, **segment.field_indexes}.items():
        byte_count = sum(array.nbytes for array in field_index)
        has_capacity = byte_count <= free_bytes and len(retained) < MAX_INDEX_COUNT
        if name == field or name in kept_fields or has_capacity:
            retained[name] = field_index
            free_bytes -= byte_count
    segment.field_indexes = retained
