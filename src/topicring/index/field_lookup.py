"""Narrows a segment to the rows that may satisfy a filter. A search still tests each hit's payload.

*Work* is in units of 20 ns. None stands for all rows.
"""

import functools
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from topicring.curve.jit import bind_on_first_call
from topicring.index.columns import Rows
from topicring.index.field_index import Directory, FieldIndex
from topicring.index.field_postings import BLOCK_BYTES, Bits, add_rows, find_blocks, list_rows
from topicring.index.field_terms import (
    PATH_BYTES,
    ROW_BITS,
    compute_path,
    convert_intervals,
    convert_to_time_path,
    hash_words,
)
from topicring.index.rows import find_source_rows
from topicring.index.search.searcher import SearchSegment
from topicring.index.segment import Segment
from topicring.index.spans import Bytes
from topicring.index.values import join_strings
from topicring.model.descriptor import encode_source_field
from topicring.model.filters import ALL_KEYS, AnyOf, Clause, Existence, Filter, TextTest
from topicring.model.stepwise import Steps

# Each takes a lookup in the segment's own index of source hashes.
MAX_HASHED_SOURCES = 16
# Reading one row in this many is about as fast as searching the tree for them.
SPARSE_DIVISOR = 32
_MIN_SPARSE_ROWS = 512
_FEW_ROW_COUNT = 4  # Testing their payloads costs less than another lookup.
_LOOKUP_WORK = 1_000
BLOCK_WORK = 500
_ROWS_PER_MASK_WORK = 128

_find_source_rows = bind_on_first_call(find_source_rows)
_convert_intervals = bind_on_first_call(convert_intervals)


class _Probe(NamedTuple):
    """A condition on one path. A row satisfies it only if it has all `words`, and an entry."""

    words: list[Rows]  # For each, the two boundaries of its postings.
    entries: tuple[Bytes, Rows] | None  # The boundaries of their intervals; None for any.


class RowLookup:
    """The lookups of one filter in one segment. It raises what `FieldIndex.read_directory` does."""

    def __init__(
        self, segment: Segment, block_budget: int, may_block: bool, add_work: Callable[[int], None]
    ) -> None:
        """A lookup is skipped if it needs over `block_budget` blocks, beyond 2 in each run."""
        self.skipped_work = 0
        self.needed_index = False
        self._segment = segment
        self._row_count = len(segment.states)
        self._block_budget = block_budget
        self._may_block = may_block
        self._add_work = add_work

    def narrow_segment(self, rows: SearchSegment, clauses: Filter) -> Steps[SearchSegment]:
        """A step is a lookup."""
        if (bits := (yield from self._match_filter(clauses))) is None:
            return rows
        max_count = _MIN_SPARSE_ROWS + self._row_count // SPARSE_DIVISOR
        if (listed_rows := list_rows(bits, self._row_count, max_count)) is not None:
            return rows._replace(listed_rows=listed_rows)
        self._add_work(self._row_count // _ROWS_PER_MASK_WORK)
        states = np.unpackbits(bits.view(np.uint8), count=self._row_count, bitorder="little")
        states *= rows.states
        return rows._replace(states=states)

    def _match_filter(self, clauses: Filter) -> Steps[Bits | None]:
        return self._intersect_rows(map(self._match_clause, clauses))

    def _match_clause(self, clause: Clause) -> Steps[Bits | None]:
        if isinstance(clause.modifier, AnyOf):
            return (yield from self._unite_rows(map(self._match_filter, clause.modifier.filters)))
        is_short = len(clause.boundaries) <= 2 * MAX_HASHED_SOURCES
        if is_short and (sources := clause.list_sources()) is not None:
            return self._match_sources(sources)
        index: FieldIndex | None = self._segment.field_index
        if index is None:
            self.needed_index = True
            return None
        directory, is_negated = index.read_directory(self._may_block), clause.is_negated
        probes = (self._match_probe(directory, p, is_negated) for p in _list_probes(clause))
        bits = yield from self._unite_rows(probes)
        return ~bits if is_negated and bits is not None else bits

    def _match_sources(self, sources: list[str]) -> Bits:
        bits = self._create_bits()
        for source in sources:
            rows = _find_source_rows(self._segment.columns, encode_source_field(source))
            self._add_work(_LOOKUP_WORK // 4 + len(rows))
            np.bitwise_or.at(bits, rows >> 6, np.left_shift(1, rows & 63, dtype=np.int64))
        return bits

    def _match_probe(
        self, directory: Directory, probe: _Probe, is_subset: bool
    ) -> Steps[Bits | None]:
        lookups = probe.words
        if probe.entries is not None:
            pairs = _convert_intervals(*probe.entries, is_subset, *directory[:2]).reshape(-1, 2)
            self._add_work(20 * len(pairs))
            lookups = [
                *lookups,
                (pairs[pairs[:, 0].argsort()] if len(pairs) > 1 else pairs).ravel(),
            ]
        return self._intersect_rows(self._read_rows(directory, lookup) for lookup in lookups)

    def _read_rows(self, directory: Directory, boundaries: Rows) -> Steps[Bits | None]:
        yield
        blocks = find_blocks(directory.first_postings, directory.run_starts, boundaries)
        is_skipped = len(blocks) > 2 * len(directory.run_starts) + self._block_budget
        self._add_work(_LOOKUP_WORK + (not is_skipped) * BLOCK_WORK * len(blocks))
        if is_skipped:
            self.skipped_work += BLOCK_WORK * len(blocks)
            return None
        numbers: list[int] = blocks.tolist()
        if self._may_block:
            data = directory.blocks.read_blocks(numbers, BLOCK_BYTES)
        else:
            read_span = directory.blocks.read_span
            data = b"".join(
                [read_span(n * BLOCK_BYTES, (n + 1) * BLOCK_BYTES, False) for n in numbers]
            )
        add_rows(data, directory.first_postings[blocks], boundaries, bits := self._create_bits())
        return bits

    def _intersect_rows(self, lookups: Iterable[Steps[Bits | None]]) -> Steps[Bits | None]:
        result = None
        for lookup in lookups:
            if (bits := (yield from lookup)) is not None:
                result = bits if result is None else result & bits
                if list_rows(result, self._row_count, _FEW_ROW_COUNT) is not None:
                    break
        return result

    def _unite_rows(self, lookups: Iterable[Steps[Bits | None]]) -> Steps[Bits | None]:
        result = None
        for lookup in lookups:
            if (bits := (yield from lookup)) is None:
                return None
            result = bits if result is None else result | bits
        return self._create_bits() if result is None else result

    def _create_bits(self) -> Bits:
        return np.zeros(-(-self._row_count // 64), np.int64)


@functools.lru_cache(maxsize=64)
def _list_probes(clause: Clause) -> list[_Probe]:
    """Return probes of which a row that satisfies the clause, unnegated, satisfies one.

    For a negated clause, the reverse holds. Fields with a step of digits share their paths, so
    such a clause has no probe.
    """
    steps, modifier = [step for step in clause.field if step], clause.modifier
    are_indexes = [step[1:-2].isdigit() for step in steps]
    if clause.is_negated and any(are_indexes):
        return []
    test = modifier if isinstance(modifier, TextTest) else TextTest(None, ())
    probes = []
    # If the last step is a list's index, the element has the list's path.
    for path_steps in (steps, steps[:-1])[: 1 + are_indexes[-1]]:
        path = compute_path(*join_strings(path_steps))
        starts = hash_words(b" ".join(test.words) + b"\n", np.array([[path, 0]], np.int64))
        words = [np.array([start, start + (1 << ROW_BITS)]) for start in starts.tolist()]
        keys = (b"", b"\xff") if isinstance(modifier, Existence) else clause.boundaries
        if test.times:
            path, keys = convert_to_time_path(path), (test.times.start, test.times.end)
        prefix = path.to_bytes(PATH_BYTES, signed=True)
        entries = None if keys == ALL_KEYS else join_strings([prefix + key for key in keys])
        probes.append(_Probe(words, entries))
    return probes
