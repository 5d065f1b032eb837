"""The kernels of wide cells, whose weights are bytes: finding a cell, and ranking intervals.

Both begin with integer estimates of the scores, which cost half as much as the scores.
"""

import math
from array import array

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

# A cell's expected share of the hits falls by e to this power for each standard deviation of the
# query's scores. See journal/wide-layout.md.
SHARPNESS = 3.5
_MAX_WEIGHT = 128
_MAX_CODE = 16_000  # Its product with _MAX_WEIGHT and 1,024 axes fits 31 bits.
# Relative. Over twice the rounding error of a score and of its estimate.
_ROUNDING_MARGIN = 2.0**-40

Floats = NDArray[np.float64]
Weights = NDArray[np.int8]  # Shape (cell, axis).


@compile_kernel(nogil=True)
def find_wide_cells(weights: Weights, offsets: Floats, vector_data: bytes) -> NDArray[np.int64]:
    """Return each vector's cell. Only those whose estimate is near the highest are scored."""
    vectors = np.frombuffer(vector_data, np.float32).reshape(-1, weights.shape[1])
    cells, estimates = np.empty(len(vectors), np.int64), np.empty(len(offsets))
    offset_error = _ROUNDING_MARGIN * np.abs(offsets).max()
    for row in range(len(vectors)):
        error = _estimate_scores(weights, offsets, vectors[row], estimates) + offset_error
        highest = best = -math.inf
        for estimate in estimates:
            highest = max(highest, estimate)
        for cell in range(len(offsets)):
            if estimates[cell] >= highest - 2 * error:
                score = offsets[cell]
                for axis in range(weights.shape[1]):
                    score += np.float64(vectors[row, axis]) * weights[cell, axis]
                if score > best:
                    cells[row], best = cell, score
    return cells


@compile_kernel()
def fill_interval_order(
    weights: Weights, offsets: Floats, spans: NDArray[np.int64], vector: bytes, order: "array[int]"
) -> None:
    """Sort intervals by the hits that they should hold. `spans` has each one's range of cells."""
    scores, interval_counts = np.empty(len(offsets)), np.zeros(len(offsets))
    _estimate_scores(weights, offsets, np.frombuffer(vector, np.float32), scores)
    highest, factor = scores.max(), SHARPNESS / max(scores.std(), 1e-100)
    for index in range(len(spans)):
        for cell in range(spans[index, 0], spans[index, 1]):
            interval_counts[cell] += 1
    losses = np.zeros(len(spans))
    for index in range(len(spans)):
        for cell in range(spans[index, 0], spans[index, 1]):
            losses[index] -= math.exp(factor * (scores[cell] - highest)) / interval_counts[cell]
    for rank, index in enumerate(losses.argsort(kind="mergesort")):
        order[rank] = index


@compile_kernel()
def _estimate_scores(
    weights: Weights, offsets: Floats, vector: NDArray[np.float32], estimates: Floats
) -> float:
    """Fill `estimates`, and return their largest error, apart from the rounding of `offsets`.

    Each coordinate is rounded to a multiple of `unit`, which moves it by at most half of that.
    """
    magnitude = 1e-100
    for coordinate in vector:
        magnitude = max(magnitude, abs(np.float64(coordinate)))
    unit, codes = magnitude / _MAX_CODE, np.empty(len(vector), np.int16)
    for axis in range(len(vector)):
        codes[axis] = np.int32(np.rint(vector[axis] / unit))
    for cell in range(len(offsets)):
        total = np.int32(0)
        for axis in range(len(codes)):
            total = np.int32(total + codes[axis] * weights[cell, axis])
        estimates[cell] = offsets[cell] + unit * total
    return float((unit / 2 + _ROUNDING_MARGIN * magnitude) * _MAX_WEIGHT * len(vector))
