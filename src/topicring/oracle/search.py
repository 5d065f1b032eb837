"""An exact radius search for many queries at once, and the k nearest rows by shrinking radii.

Bounding boxes and a float32 matrix product, both with a margin for rounding, discard the pairs
that are certainly beyond a radius. The remaining pairs are computed in float64.
"""

import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from topicring.oracle.distances import (
    Distances,
    Vectors,
    compute_squared_distances,
    convert_to_distances,
    convert_to_squared,
)

Indexes = NDArray[np.int64]

LEAF_ROWS = 1024
QUERIES_PER_BLOCK = 256  # Keeps their product with a leaf in the cache.
# A float32 dot product errs by under half of this, times its terms and the squared norms, or by
# underflow.
_MARGIN_PER_TERM = 6e-7
_MIN_TERM_COUNT = 34
_ABSOLUTE_MARGIN = 1e-35
_MAX_SQUARED_RADIUS = 1e36  # Finite in float32, and above any distance between valid vectors.


class Matches(NamedTuple):
    """Parallel columns, with one entry for each row within the radius of a search."""

    search_indexes: Indexes
    rows: Indexes
    distances: Distances


class BoxTree:
    """Bounding boxes of consecutive rows. The order of `vectors` affects only the speed."""

    def __init__(self, vectors: Vectors, metric: str) -> None:
        self._vectors = vectors
        self._metric = metric
        self._levels: list[tuple[Vectors, Vectors]] = []
        lows, highs, step = vectors, vectors, LEAF_ROWS
        while len(lows) > 1 or (len(lows) and not self._levels):
            starts = np.arange(0, len(lows), step)
            lows, highs = np.minimum.reduceat(lows, starts), np.maximum.reduceat(highs, starts)
            self._levels.append((lows, highs))
            step = 2

    def find_rows(
        self, queries: Vectors, radii: ArrayLike, intervals: ArrayLike | None = None
    ) -> Matches:
        """Search i covers the rows from `intervals[i][0]` up to `intervals[i][1]`, or all rows."""
        radii = np.asarray(radii, np.float64)
        intervals = [(0, len(self._vectors))] * len(radii) if intervals is None else intervals
        starts, ends = np.asarray(intervals, np.int64).reshape(-1, 2).T
        limits = _widen_radii(convert_to_squared(radii, self._metric), queries)
        parts = []
        stack = [(len(self._levels) - 1, 0, np.arange(len(radii)))] if self._levels else []
        while stack:
            level, node, active = stack.pop()
            lows, highs = self._levels[level]
            if node == len(lows) or not len(active):
                continue
            start, end = node * LEAF_ROWS << level, (node + 1) * LEAF_ROWS << level
            subset = queries[active]
            gaps = subset - np.clip(subset, lows[node], highs[node])
            is_near = np.einsum("ij,ij->i", gaps, gaps) <= limits[active]
            active = active[is_near & (starts[active] < end) & (start < ends[active])]
            if level:
                stack += [(level - 1, 2 * node + child, active) for child in (0, 1)]
                continue
            indexes, rows, squared = _scan_rows(
                self._vectors[start:end], queries[active], limits[active]
            )
            indexes, rows = active[indexes], rows + start
            distances = convert_to_distances(squared, self._metric)
            is_match = (distances <= radii[indexes]) & (starts[indexes] <= rows)
            is_match &= rows < ends[indexes]
            parts.append(Matches(indexes[is_match], rows[is_match], distances[is_match]))
        return _concatenate_matches(parts)


def find_nearest_rows(
    chunks: Iterable[Vectors], queries: Vectors, k: int, thread_count: int
) -> list[dict[int, float]]:
    """For each query, map the indices of its `k` nearest rows to their squared distances."""
    rows = np.full((len(queries), k), -1)
    squared = np.full((len(queries), k), np.inf)

    def scan_part(part: tuple[int, Vectors]) -> Matches:
        first_row, vectors = part
        matches = _scan_rows(vectors, queries, _widen_radii(squared[:, -1], queries))
        return matches._replace(rows=matches.rows + first_row)

    parts = _split_chunks(chunks, thread_count)
    with ThreadPoolExecutor(thread_count) as threads:
        while batch := list(itertools.islice(parts, thread_count)):
            known = Matches(np.arange(len(queries)).repeat(k), rows.ravel(), squared.ravel())
            found = _concatenate_matches([known, *threads.map(scan_part, batch)])
            order = np.lexsort((found.distances, found.search_indexes))
            starts = np.searchsorted(found.search_indexes[order], np.arange(len(queries)))
            nearest = order[starts[:, None] + np.arange(k)]
            rows, squared = found.rows[nearest], found.distances[nearest]
    return [
        {row: square for row, square in zip(indexes, squares, strict=True) if row >= 0}
        for indexes, squares in zip(rows.tolist(), squared.tolist(), strict=True)
    ]


def _split_chunks(chunks: Iterable[Vectors], thread_count: int) -> Iterator[tuple[int, Vectors]]:
    """`thread_count` parts about double the rows seen, which keeps their candidates near k."""
    row_count = 0
    for chunk in chunks:
        while len(chunk):
            part = chunk[: max(row_count // thread_count, 128)]
            yield row_count, part
            row_count, chunk = row_count + len(part), chunk[len(part) :]


def _scan_rows(vectors: Vectors, queries: Vectors, limits: Distances) -> Matches:
    """Return a superset of the pairs within the squared radii `limits`, with squared distances."""
    # [-2q, 1, |q|^2 - r^2] . [x, |x|^2, 1] = |x - q|^2 - r^2
    left = np.vstack([-2 * queries.T, np.ones(len(queries)), _shrink_norms(queries) - limits])
    left = np.ascontiguousarray(left.T, np.float32)
    right = np.column_stack([vectors, _shrink_norms(vectors), np.ones(len(vectors), np.float32)])
    query_indexes, rows = [np.empty(0, np.int64)], [np.empty(0, np.int64)]
    for start in range(0, len(right), LEAF_ROWS):
        leaf = np.ascontiguousarray(right[start : start + LEAF_ROWS].T)
        for offset in range(0, len(left), QUERIES_PER_BLOCK):
            pairs = np.flatnonzero(left[offset : offset + QUERIES_PER_BLOCK] @ leaf <= 0)
            query_indexes.append(pairs // leaf.shape[1] + offset)
            rows.append(pairs % leaf.shape[1] + start)
    indexes, all_rows = np.concatenate(query_indexes), np.concatenate(rows)
    squared = compute_squared_distances(vectors[all_rows], queries[indexes])
    return Matches(indexes, all_rows, squared)


def _compute_margin(vectors: Vectors) -> float:
    return _MARGIN_PER_TERM * max(int(vectors.shape[-1]) + 2, _MIN_TERM_COUNT)


def _widen_radii(squared_radii: Distances, queries: Vectors) -> Distances:
    widened = squared_radii * (1 + _compute_margin(queries)) + _ABSOLUTE_MARGIN
    return np.minimum(widened, _MAX_SQUARED_RADIUS)


def _shrink_norms(vectors: Vectors) -> Vectors:
    norms: Vectors = np.einsum("ij,ij->i", vectors, vectors)
    return norms * np.float32(1 - _compute_margin(vectors))


def _concatenate_matches(parts: list[Matches]) -> Matches:
    empty = Matches(np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0))
    return Matches(*(np.concatenate(column) for column in zip(empty, *parts, strict=True)))
