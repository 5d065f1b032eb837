"""Matching of vectors that differ only by rounding, as two runs of one embedding model produce."""

import math

import numpy as np
from numpy.typing import NDArray

from topicring.files.rows import NO_MATCH, Indices, RowTable, unpack_vector

# Embedding the same text again moves a unit vector by about 1e-6. See journal/file-commands.md.
MAX_RELATIVE_NOISE = 1e-5
MAX_ABSOLUTE_NOISE = 2e-5

_PROJECTION_COUNT = 3
_CHUNK_ROW_COUNT = 10_000


def find_similar_rows(
    table: RowTable, indices: Indices, other: RowTable, other_indices: Indices
) -> Indices:
    """Return, for each given row of `other`, a distinct one of `indices` or NO_MATCH.

    The two have the same source, and their vectors differ only by noise. A projection never
    increases a distance, so sorting by one leaves few candidates even if a source has many vectors.
    """
    matches = np.full(len(other_indices), NO_MATCH)
    sources = table.entries["source"][indices]
    other_sources = other.entries["source"][other_indices]
    common_sources = np.intersect1d(sources, other_sources)
    if not len(common_sources):
        return matches
    is_common = np.isin(sources, common_sources)
    indices, sources = indices[is_common], sources[is_common]
    positions = np.flatnonzero(np.isin(other_sources, common_sources))
    projections = _project_vectors(table, indices)
    other_projections = _project_vectors(other, other_indices[positions])

    # NumPy orders complex numbers by the real part, then by the imaginary part.
    keys = common_sources.searchsorted(sources) + 1j * projections[:, 0]
    order = keys.argsort()
    keys, indices, projections = keys[order], indices[order], projections[order]
    targets = common_sources.searchsorted(other_sources[positions]) + 1j * other_projections[:, 0]
    starts = keys.searchsorted(targets - 1j * MAX_ABSOLUTE_NOISE)
    stops = keys.searchsorted(targets + 1j * MAX_ABSOLUTE_NOISE, "right")

    is_taken = bytearray(len(table))
    for target in np.flatnonzero(starts < stops):
        window = slice(starts[target], stops[target])
        candidates = indices[window]
        if len(candidates) > 1:
            offsets = np.abs(projections[window] - other_projections[target]).max(axis=1)
            candidates = candidates[offsets <= MAX_ABSOLUTE_NOISE]
        vector = other.read_row(other_indices[positions[target]]).vector
        for index in candidates.tolist():
            if not is_taken[index] and _is_noise(vector, table.read_row(index).vector):
                is_taken[index] = True
                matches[positions[target]] = index
                break
    return matches


def _is_noise(first: bytes, second: bytes) -> bool:
    stored = unpack_vector(second)
    tolerance = min(MAX_RELATIVE_NOISE * math.hypot(*stored), MAX_ABSOLUTE_NOISE)
    return math.dist(unpack_vector(first), stored) <= tolerance


def _project_vectors(table: RowTable, indices: Indices) -> NDArray[np.float64]:
    dimensions = len(unpack_vector(table.read_row(0).vector))
    directions = np.random.default_rng(0).normal(size=(dimensions, _PROJECTION_COUNT))
    directions /= np.linalg.norm(directions, axis=0)
    projections = np.empty((len(indices), _PROJECTION_COUNT))
    for start in range(0, len(indices), _CHUNK_ROW_COUNT):
        chunk = slice(start, start + _CHUNK_ROW_COUNT)
        data = b"".join(row.vector for row in table.read_rows(indices[chunk]))
        projections[chunk] = np.frombuffer(data, np.float32).reshape(-1, dimensions) @ directions
    return projections
