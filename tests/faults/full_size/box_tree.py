"""An exact radius search for many queries at once. It shares no code with the product."""

import numpy as np

from tests.faults.brute_force import compute_distances

LEAF_ROWS = 1024
QUERIES_PER_BLOCK = 256
# On squared distances. Above the float32 rounding error for coordinates near the unit cube.
MARGIN = 1e-4
SEARCH = np.dtype([("vector", "f4", 16), ("radius", "f8"), ("start", "i8"), ("end", "i8")])


class BoxTree:
    """Bounding boxes of consecutive rows. The order of `vectors` affects only the speed."""

    def __init__(self, vectors):
        self._vectors = vectors
        self._levels = []
        lows, highs, step = vectors, vectors, LEAF_ROWS
        while len(lows) > 1 or (len(lows) and not self._levels):
            starts = np.arange(0, len(lows), step)
            lows, highs = np.minimum.reduceat(lows, starts), np.maximum.reduceat(highs, starts)
            self._levels.append((lows, highs))
            step = 2

    def find_rows(self, searches):
        """Return (search indexes, rows, distances) for the rows in each interval and radius."""
        parts = [(np.empty(0, int), np.empty(0, int), np.empty(0))]
        stack = [(len(self._levels) - 1, 0, np.arange(len(searches)))] if self._levels else []
        while stack:
            level, node, active = stack.pop()
            lows, highs = self._levels[level]
            if node == len(lows):
                continue
            start, end = node * LEAF_ROWS << level, (node + 1) * LEAF_ROWS << level
            subset = searches.take(active)
            gaps = subset["vector"] - np.clip(subset["vector"], lows[node], highs[node])
            is_near = np.einsum("ij,ij->i", gaps, gaps) <= subset["radius"] ** 2 + MARGIN
            active = active[is_near & (subset["start"] < end) & (start < subset["end"])]
            if not level:
                for offset in range(0, len(active), QUERIES_PER_BLOCK):
                    block = active[offset : offset + QUERIES_PER_BLOCK]
                    parts += self._scan_leaf(start, searches.take(block), block)
            elif len(active):
                stack += [(level - 1, 2 * node + child, active) for child in (0, 1)]
        return [np.concatenate(column) for column in zip(*parts, strict=True)]

    def _scan_leaf(self, start, searches, search_indexes):
        vectors, queries = self._vectors[start : start + LEAF_ROWS], searches["vector"]
        limits = searches["radius"] ** 2 + MARGIN - np.einsum("ij,ij->i", queries, queries)
        products = (-2 * queries) @ vectors.T
        products += np.einsum("ij,ij->i", vectors, vectors)
        candidates = np.flatnonzero(products <= limits.astype(np.float32)[:, None])
        if len(candidates):
            indexes, offsets = np.divmod(candidates, len(vectors))
            rows, searches = start + offsets, searches.take(indexes)
            distances = compute_distances(vectors[offsets], searches["vector"], "l2")
            is_match = distances <= searches["radius"]
            is_match &= (searches["start"] <= rows) & (rows < searches["end"])
            yield search_indexes[indexes[is_match]], rows[is_match], distances[is_match]
