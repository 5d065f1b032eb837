"""Distances as docs/descriptors.md defines them. Shares no code with the product."""

import numpy as np

ROWS_PER_BLOCK = 2048
QUERIES_PER_BLOCK = 512
# Far above the relative rounding error of a float64 dot product with up to 34 terms.
FILTER_TOLERANCE = 1e-9


def sum_squares(vectors):
    """Sum in axis order; `np.sum` adds pairwise, which rounds differently."""
    return np.cumsum(np.square(vectors), axis=-1)[..., -1]


def convert_to_stored(vectors, metric):
    """Return the values that the exchange stores for `vectors`, as float64."""
    rounded = np.asarray(vectors, np.float32).astype(np.float64)
    if metric == "l2":
        return rounded
    norms = np.sqrt(sum_squares(rounded))[..., None]
    return np.where(abs(norms - 1) <= 1e-6, rounded, (rounded / norms).astype(np.float32))


def compute_distances(vectors, query_vector, metric):
    sums = sum_squares(convert_to_stored(vectors, metric) - convert_to_stored(query_vector, metric))
    return np.sqrt(sums) if metric == "l2" else sums / 2


def find_within_radii(vectors, query_vectors, radii, metric):
    """Yield, for each query, the (row index, distance) pairs that are within its radius."""
    for offset in range(0, len(radii), QUERIES_PER_BLOCK):
        block = slice(offset, offset + QUERIES_PER_BLOCK)
        candidates = find_candidates(vectors, query_vectors[block], radii[block], metric)
        for indexes, vector, radius in zip(
            candidates, query_vectors[block], radii[block], strict=True
        ):
            distances = compute_distances(vectors[indexes], vector, metric) if indexes else []
            pairs = zip(indexes, map(float, distances), strict=True)
            yield [(index, distance) for index, distance in pairs if distance <= radius]


def find_candidates(vectors, query_vectors, radii, metric):
    """Return a superset of the row indexes within each radius, by testing every pair."""
    queries = convert_to_stored(query_vectors, metric)
    squared_radii = np.square(radii) if metric == "l2" else 2 * np.asarray(radii)
    limits = squared_radii - (1 - FILTER_TOLERANCE) * sum_squares(queries)
    query_terms = np.column_stack([-2 * queries, np.ones(len(queries))])
    candidates = [[] for _ in queries]
    for offset in range(0, len(vectors), ROWS_PER_BLOCK):
        rows = convert_to_stored(vectors[offset : offset + ROWS_PER_BLOCK], metric)
        row_terms = np.column_stack([rows, (1 - FILTER_TOLERANCE) * sum_squares(rows)])
        is_candidate = query_terms @ row_terms.T <= limits[:, None]
        for index in np.flatnonzero(is_candidate.any(axis=1)):
            candidates[index] += (offset + np.flatnonzero(is_candidate[index])).tolist()
    return candidates
