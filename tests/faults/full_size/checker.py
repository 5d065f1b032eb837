"""Extends the checker to digests, by generating the loaded rows again."""

import math

import numpy as np

from tests.faults.full_size.digest import (
    CHECKSUM_MODULUS,
    PREFIX_DIGITS,
    compute_checksum,
    parse_prefix,
)
from tests.support.batches import encode_vectors
from tests.support.faults.checker import Checker, Violation, find_neighbours, select_answers
from tests.support.faults.history import Listing
from topicring.bench.workload import DIMENSIONS, generate_part_chunks, list_parts
from topicring.curve.grid import Grid
from topicring.oracle.distances import compute_distances
from topicring.oracle.search import BoxTree

DATA_SEED = 1


class LoadedRows:
    """The `topics` profile in id order. Only the rows and their id prefixes are product code."""

    def __init__(self, row_count):
        grid = Grid(DIMENSIONS, (0.0, 1.0))
        vectors = np.empty((row_count, DIMENSIONS), np.float32)
        prefixes = np.empty(row_count, np.uint64)
        start = checksum = 0
        for chunk in generate_part_chunks("topics", list_parts(row_count, DATA_SEED)):
            indexes = np.arange(start, start := start + len(chunk))
            vectors[indexes] = chunk
            prefixes[indexes] = encode_vectors(grid, chunk).view(">u8")[:, 0]
            checksum += compute_checksum(indexes, prefixes[indexes], chunk)
        self.listing_checksum = checksum % CHECKSUM_MODULUS
        self.indexes = np.argsort(prefixes)
        self.rows_by_index = np.argsort(self.indexes)
        self.vectors, self.prefixes = vectors[self.indexes], prefixes[self.indexes]
        self.tree = BoxTree(self.vectors, "l2")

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

    def find_violations(self, history):
        answers, loaded = select_answers(history), self._loaded
        radii = [self.get_last_rank(query)[0] for query in answers]
        required = find_neighbours(loaded.tree, loaded.find_interval, answers, radii, "l2")
        findings = [(call, self._check_listing(call)) for call in history.calls]
        findings += [
            (query, self._check_digest(query, rows))
            for query, (rows, _) in zip(answers, required, strict=True)
        ]
        violations = [
            Violation(*finding, call)
            for call, call_findings in findings
            for finding in call_findings
        ]
        return super().find_violations(history) + violations

    def get_last_rank(self, query):
        if count_results(query) < query.k:
            return math.inf, None
        radius = query.digest.radius
        return radius, max((row.id for row in query.rows if row.distance == radius), default=None)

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


def count_results(query):
    return len(query.rows) + query.digest.row_count
