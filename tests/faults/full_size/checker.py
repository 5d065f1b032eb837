"""Extends the checker to digests, by generating the loaded rows again."""

from bisect import bisect_left

import numpy as np
from msgspec.structs import replace

from tests.batches import encode_vectors
from tests.faults.brute_force import compute_distances
from tests.faults.checker import Checker, Violation
from tests.faults.full_size.box_tree import SEARCH, BoxTree
from tests.faults.full_size.digest import (
    CHECKSUM_MODULUS,
    PREFIX_DIGITS,
    compute_checksum,
    parse_prefix,
)
from tests.faults.history import Listing, Query
from topicring.bench.workload import DIMENSIONS, generate_vector_chunks
from topicring.curve.grid import Grid

DATA_SEED = 1
UNLIMITED_RADIUS = 100.0


class LoadedRows:
    """The `topics` profile in id order. Only the rows and their id prefixes are product code."""

    def __init__(self, row_count):
        grid = Grid(DIMENSIONS, (0.0, 1.0))
        vectors = np.empty((row_count, DIMENSIONS), np.float32)
        prefixes = np.empty(row_count, np.uint64)
        start = checksum = 0
        for chunk in generate_vector_chunks("topics", row_count, DATA_SEED):
            indexes = np.arange(start, start := start + len(chunk))
            vectors[indexes] = chunk
            prefixes[indexes] = encode_vectors(grid, chunk).view(">u8")[:, 0]
            checksum += compute_checksum(indexes, prefixes[indexes], chunk)
        self.listing_checksum = checksum % CHECKSUM_MODULUS
        self.indexes = np.argsort(prefixes)
        self.rows_by_index = np.argsort(self.indexes)
        self.vectors, self.prefixes = vectors[self.indexes], prefixes[self.indexes]
        self.tree = BoxTree(self.vectors)

    def find_interval(self, key_range):
        """Return the rows that may be in `key_range`, as far as their prefixes show."""
        start = self.prefixes.searchsorted(np.uint64(parse_prefix(key_range["start"])))
        if (end := key_range["end"]) is None:
            return start, len(self.prefixes)
        side = "right" if end[PREFIX_DIGITS:].strip("0") else "left"
        return start, self.prefixes.searchsorted(np.uint64(parse_prefix(end)), side)

    def matches_digest(self, rows, query):
        distances = compute_distances(self.vectors[rows], query.vector, "l2")
        checksum = compute_checksum(self.indexes[rows], self.prefixes[rows], distances)
        return (len(rows), checksum) == (query.digest.row_count, query.digest.checksum)


class DigestChecker(Checker):
    def __init__(self, histories, loaded_rows, baseline_rows=(), clock_error=0.0):
        super().__init__(histories, baseline_rows, clock_error)
        self._loaded = loaded_rows
        self._register_tree = BoxTree(self.vectors)

    def find_violations(self, history):
        clock_id, violations, answers = history.header.clock_id, [], []
        for call in history.calls:
            if isinstance(call, Query) and call.status == 200:
                answers.append(call)
                # Without its loaded rows, the answer would count as shorter than k.
                call = replace(call, k=len(call.rows))
            findings = [*self._check_call(call, clock_id), *self._check_listing(call)]
            violations += [Violation(*finding, call) for finding in findings]
        loaded = find_required_rows(self._loaded.tree, self._loaded.find_interval, answers)
        written = find_required_rows(self._register_tree, self._find_interval, answers)
        for query, (rows, _), neighbours in zip(answers, loaded, written, strict=True):
            findings = [*self._check_digest(query, rows)]
            findings += self._check_written_rows(query, *neighbours, clock_id)
            violations += [Violation(*finding, query) for finding in findings]
        return violations

    def _find_interval(self, key_range):
        end = len(self.ids) if key_range["end"] is None else bisect_left(self.ids, key_range["end"])
        return bisect_left(self.ids, key_range["start"]), end

    def _check_listing(self, call):
        if isinstance(call, Listing):
            expected = len(self._loaded.vectors), self._loaded.listing_checksum
            if (call.digest.row_count, call.digest.checksum) != expected:
                yield "P1", f"the loaded rows have {call.digest}, expected {expected}"
            if not call.digest.is_ordered:
                yield "P5", "the listing is not in id order"

    def _check_digest(self, query, required_rows):
        if not query.digest.is_ordered or count_results(query) > query.k:
            yield "P3", f"the results are out of order, or more than k={query.k}"
        rows = required_rows
        if query.partial:
            rows = np.unique(self._loaded.rows_by_index[query.digest.indexes])
        if not (set(required_rows) <= set(rows) and self._loaded.matches_digest(rows, query)):
            expected = self._loaded.indexes[required_rows[: query.k + 1]].tolist()
            yield "P3", f"the loaded rows have {query.digest}, expected the rows {expected}"

    def _check_written_rows(self, query, rows, distances, clock_id):
        radius = get_radius(query)
        last_id = max((row.id for row in query.rows if row.distance == radius), default="")
        registers = [
            self.registers[row]
            for row, distance in zip(rows, distances, strict=True)
            if (distance, self.ids[row]) < (radius, last_id)
        ]
        return self._check_omissions("P2/P3", registers, query, clock_id)


def count_results(query):
    return len(query.rows) + query.digest.row_count


def get_radius(query):
    return query.digest.radius if count_results(query) >= query.k else UNLIMITED_RADIUS


def find_required_rows(tree, find_interval, queries):
    """Yield (rows, distances) within each query's radius and outside its missing ranges."""
    searches, query_indexes = [], []
    for query_index, query in enumerate(queries):
        start = 0
        for end, next_start in [*sorted(map(find_interval, query.missing_ranges)), (1 << 62, 0)]:
            if start < end:
                searches.append((query.vector, get_radius(query), start, end))
                query_indexes.append(query_index)
            start = max(start, next_start)
    search_indexes, rows, distances = tree.find_rows(np.array(searches, SEARCH))
    owners = np.array(query_indexes, int)[search_indexes]
    order = np.argsort(owners)
    ends = np.cumsum(np.bincount(owners, minlength=len(queries)))
    for matches in np.split(order, ends)[:-1]:
        yield rows[matches], distances[matches]
