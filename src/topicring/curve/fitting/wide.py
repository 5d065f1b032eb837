"""Fitting the cells of wide vectors: cones about the sample's mean, by spherical k-means."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from topicring.curve.cells import encode_cells
from topicring.curve.fitting.clustering import compute_means
from topicring.curve.fitting.ordering import order_spectrally

CELL_COUNT = 1024
MIN_CELL_ROWS = 8
LLOYD_STEP_COUNT = 10
# A row links its cell with this many next best ones.
LINKED_CELL_COUNT = 2
_BLOCK_ROWS = 2048
_MAX_CODE = 127

Vectors = NDArray[np.float32]


def fit_wide_cells(vectors: Vectors) -> bytes:
    """Return the encoded cells. Memory is one copy of `vectors`, which are distinct."""
    cell_count = min(CELL_COUNT, 1 << (len(vectors) // MIN_CELL_ROWS).bit_length() - 1)
    mean, directions = vectors.mean(axis=0, dtype=np.float64), np.empty_like(vectors)
    for start in range(0, len(vectors), _BLOCK_ROWS):
        rows = slice(start, start + _BLOCK_ROWS)
        directions[rows] = _normalize_rows(vectors[rows] - mean)
    centers = np.random.default_rng(0).choice(directions, cell_count, replace=False)
    for _ in range(LLOYD_STEP_COUNT):
        cells = np.concatenate([block.argmax(axis=1) for block in _score_rows(directions, centers)])
        centers = _normalize_rows(compute_means(directions, cells, centers.astype(np.float64)))
    links, sizes = np.zeros((cell_count, cell_count)), np.zeros(cell_count)
    for scores in _score_rows(directions, centers):
        indices, homes = np.arange(len(scores)), scores.argmax(axis=1)
        others = homes
        np.add.at(sizes, homes, 1)
        for _ in range(LINKED_CELL_COUNT):
            scores[indices, others] = -np.inf
            others = scores.argmax(axis=1)
            np.add.at(links, (homes, others), 1)
    centers = centers[order_spectrally(links + links.T, sizes)]
    codes = np.rint(centers * (_MAX_CODE / max(np.abs(centers).max(), 1e-9)))
    return encode_cells(codes, -(codes @ mean))


def _score_rows(directions: Vectors, centers: Vectors) -> Iterator[Vectors]:
    for start in range(0, len(directions), _BLOCK_ROWS):
        yield directions[start : start + _BLOCK_ROWS] @ centers.T


def _normalize_rows(rows: NDArray[np.float64]) -> Vectors:
    lengths = np.linalg.norm(rows, axis=1, keepdims=True)
    return np.asarray(rows / np.where(lengths, lengths, 1), np.float32)
