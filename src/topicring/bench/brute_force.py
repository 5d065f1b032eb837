"""Exact nearest neighbours by comparing every row with every query. It shares no code with peers.

A float32 matrix product with a safety margin discards the pairs that are certainly beyond a
query's current k-th distance. The remaining pairs are computed in float64.
"""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from topicring.bench.workload import Vectors

# Relative. A float32 dot product of 18 terms errs by under 3e-6 of the two squared norms.
MARGIN = 1e-5
TILE_ROWS = 128  # Keeps a tile's product with 2,000 queries in the cache.
_UNKNOWN_DISTANCE = 1e30

_Candidates = tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]


def compute_squared_distances(left: Vectors, right: Vectors) -> NDArray[np.float64]:
    differences = left.astype(np.float64) - right.astype(np.float64)
    return np.asarray((differences * differences).sum(axis=-1))


def find_nearest_rows(
    chunks: Iterable[Vectors], queries: Vectors, k: int, thread_count: int
) -> list[dict[int, float]]:
    """For each query, map the indices of its `k` nearest rows to their squared distances."""
    search = _Search(queries, k)
    starts: list[int] = []
    parts: list[Vectors] = []
    row_count = 0
    with ThreadPoolExecutor(thread_count) as threads:
        for chunk in chunks:
            while len(chunk):
                # Each round at most doubles the rows seen, which keeps its candidates near k.
                size = max(row_count // thread_count, TILE_ROWS)
                starts.append(row_count)
                parts.append(chunk[:size])
                row_count += len(parts[-1])
                chunk = chunk[size:]
                if len(parts) == thread_count:
                    search.merge_candidates(list(threads.map(search.scan_rows, starts, parts)))
                    starts, parts = [], []
        search.merge_candidates(list(threads.map(search.scan_rows, starts, parts)))
    return [
        {row: distance for row, distance in zip(rows, distances, strict=True) if row >= 0}
        for rows, distances in zip(search.rows.tolist(), search.distances.tolist(), strict=True)
    ]


class _Search:
    def __init__(self, queries: Vectors, k: int) -> None:
        self.rows: NDArray[np.int64] = np.full((len(queries), k), -1)
        self.distances: NDArray[np.float64] = np.full((len(queries), k), _UNKNOWN_DISTANCE)
        self._queries = queries

    def scan_rows(self, first_index: int, vectors: Vectors) -> _Candidates:
        """Return (query index, row index, squared distance) of each pair that may be nearer."""
        queries = self._queries
        # [x, |x|^2, 1] . [-2q, 1, |q|^2 - r^2] = |x - q|^2 - r^2
        limits = _shrink_norms(queries) - self.distances[:, -1] * (1 + MARGIN)
        right = np.vstack([-2 * queries.T, np.ones(len(queries)), limits], dtype=np.float32)
        right = np.ascontiguousarray(right)
        left = np.column_stack([vectors, _shrink_norms(vectors), np.ones_like(vectors[:, 0])])
        pairs = [
            np.flatnonzero(left[start : start + TILE_ROWS] @ right <= 0) + start * len(queries)
            for start in range(0, len(left), TILE_ROWS)
        ]
        rows, query_indices = np.divmod(np.concatenate(pairs), len(queries))
        distances = compute_squared_distances(vectors[rows], queries[query_indices])
        return query_indices, rows + first_index, distances

    def merge_candidates(self, candidates: list[_Candidates]) -> None:
        query_count, k = self.rows.shape
        known = np.arange(query_count).repeat(k), self.rows.ravel(), self.distances.ravel()
        columns = zip(known, *candidates, strict=True)
        query_indices, rows, distances = (np.concatenate(column) for column in columns)
        order = np.lexsort((distances, query_indices))
        starts = np.searchsorted(query_indices[order], np.arange(query_count))
        nearest = order[starts[:, None] + np.arange(k)]
        self.rows, self.distances = rows[nearest], distances[nearest]


def _shrink_norms(vectors: Vectors) -> Vectors:
    norms: Vectors = np.einsum("ij,ij->i", vectors, vectors) * np.float32(1 - MARGIN)
    return norms
