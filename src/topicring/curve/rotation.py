"""The rotation of a wide exchange, which puts most of the variance into the leading axes.

It is stored as a product of Householder reflections, each given by a vector of bytes. That is
orthogonal however coarse the vectors are, and takes an eighth of the size of a float32 matrix.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from topicring.curve.jit import compile_kernel

# The principal axes are mixed within groups of this many, so that a group's axes vary alike.
MIXED_AXES = 64
_MAX_CODE = 127


class Rotation(NamedTuple):
    """Maps x to `matrix @ (x - mean)`. Every machine decodes the same bits."""

    mean: NDArray[np.float32]
    matrix: NDArray[np.float32]  # Shape (rotated axis, axis).
    # Bounds the relative error of that expression in float32, in any order of summation, against
    # an orthogonal map.
    error: float


def decode_rotation(data: bytes, dimensions: int) -> Rotation:
    """Decode the float32 mean, then `dimensions - i` signed bytes for each reflection i."""
    expected_bytes = 4 * dimensions + dimensions * (dimensions + 1) // 2
    if len(data) != expected_bytes:
        raise ValueError(f"rotation must have {expected_bytes} bytes, got {len(data)}")
    mean = np.frombuffer(data, "<f4", dimensions)
    if not np.isfinite(mean).all():
        raise ValueError("the mean of a rotation must be finite")
    codes, basis = np.frombuffer(data, np.int8, offset=mean.nbytes), np.eye(dimensions)
    stop = len(codes)
    for axis in reversed(range(dimensions)):
        start = stop - (dimensions - axis)
        _reflect_columns(codes[start:stop].astype(np.float64), basis, axis)
        stop = start
    matrix = np.ascontiguousarray(basis.T, np.float32)
    matrix.flags.writeable = False
    # The first term is the rounding of the matrix, and the second that of the arithmetic.
    error = 1.01 * (math.sqrt(dimensions) + (dimensions + 2) ** 1.5) * 2.0**-24
    return Rotation(mean, matrix, error)


def fit_rotation(sample: NDArray[np.float32]) -> bytes:
    """Return the encoded rotation to the mixed principal axes of `sample`."""
    dimensions, mean = sample.shape[1], sample.mean(axis=0, dtype=np.float64)
    covariance = np.zeros((dimensions, dimensions))
    for block in np.array_split(sample, -(-len(sample) // 4096)):
        centered = block - mean
        covariance += centered.T @ centered
    basis = np.linalg.eigh(covariance).eigenvectors[:, ::-1].copy()
    rng = np.random.default_rng(0)
    for group in np.hsplit(basis, range(MIXED_AXES, dimensions, MIXED_AXES)):
        group[:] = group @ np.linalg.qr(rng.normal(size=(group.shape[1],) * 2)).Q
    parts = [mean.astype("<f4").tobytes()]
    for axis in range(dimensions):
        column = basis[axis:, axis]
        codes = np.rint(column * (_MAX_CODE / np.abs(column).max()))
        # The later axes follow the rounded reflection, so that rounding errors do not accumulate.
        _reflect_columns(codes, basis, axis)
        parts.append(codes.astype(np.int8).tobytes())
    return b"".join(parts)


@compile_kernel(nogil=True)
def _reflect_columns(target: NDArray[np.float64], matrix: NDArray[np.float64], first: int) -> None:
    """Apply to `matrix[first:, first:]` the reflection that maps `target` onto its first axis."""
    square = 0.0
    for value in target:
        square += value * value
    if square == 0:
        return
    normal, length = target.copy(), math.sqrt(square)
    normal[0] += math.copysign(length, target[0])
    factor = 1 / (square + length * abs(target[0]))
    heights = np.zeros(len(target))
    for index in range(len(target)):
        row, weight = matrix[first + index, first:], normal[index]
        for column in range(len(heights)):
            heights[column] += weight * row[column]
    for index in range(len(target)):
        row, weight = matrix[first + index, first:], normal[index] * factor
        for column in range(len(heights)):
            row[column] -= weight * heights[column]
