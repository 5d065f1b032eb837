"""Validation and the canonical float32 form of vectors. NumPy only: the client imports this."""

import itertools
import math
import numbers
import reprlib
import struct
from collections.abc import Sequence
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray

from topicring.model import error_texts
from topicring.model.errors import InvalidRequestError
from topicring.model.manifest import Metric

Vectors = NDArray[np.float32]

MAX_MAGNITUDE = 1e15
# A stored unit vector is within this tolerance, so registering it again keeps its id.
UNIT_NORM_TOLERANCE = 1e-6

_BLOCK_COORDINATES = 1 << 16
_FLOAT32 = np.dtype(np.float32)
_POSITIVE_ZERO = np.float32(0.0)
_NEGATIVE_ZERO_BYTES = struct.pack("f", -0.0)


def canonicalize_vector(values: object, dimensions: int, metric: Metric) -> Vectors:
    """Return the stored form of one vector, read-only and with shape (dimensions,)."""
    return np.frombuffer(encode_vector(values, dimensions, metric), _FLOAT32)


def encode_vector(values: object, dimensions: int, metric: Metric) -> bytes:
    """Return the bytes of the stored form of one vector.

    Every query passes here, and with cold caches each NumPy operation costs more than these loops.
    """
    coordinates = _convert_vector(values, dimensions)
    encoded = _pack_coordinates(coordinates)
    # Rounding to float32 changes the length of a unit vector by under 1e-7.
    if metric == "cosine" and abs(math.hypot(*coordinates) - 1.0) > UNIT_NORM_TOLERANCE / 2:
        coordinates = struct.unpack(f"{dimensions}f", encoded)
        square_sum = 0.0
        for value in coordinates:  # Not `sum`, which compensates for rounding since Python 3.12.
            square_sum += value * value
        if not square_sum:
            raise InvalidRequestError(
                "vector must not be zero in float32 with the cosine metric, "
                f"got {reprlib.repr(values)}"
            )
        if abs((norm := math.sqrt(square_sum)) - 1.0) > UNIT_NORM_TOLERANCE:
            encoded = _pack_coordinates([value / norm for value in coordinates])
    return encoded


def canonicalize_vectors(values: object, dimensions: int, metric: Metric) -> Vectors:
    """Return the stored form of many vectors, with shape (row count, dimensions)."""
    array = _convert_valid_array(values)
    if array is not None and array.shape[1:] == (dimensions,):
        vectors = _round_coordinates(array)
        if metric == "l2":
            return vectors
        if vectors.any(axis=1).all():
            return _normalize_vectors(vectors)
    return _canonicalize_rows(values, dimensions, metric)


def stack_vectors(rows: list[list[float]], dimensions: int) -> object:
    """Return `rows` as an array, faster than NumPy; or unchanged, if one has another length."""
    try:
        data = b"".join(itertools.starmap(struct.Struct(f"{dimensions}d").pack, rows))
    except struct.error:
        return rows
    return np.frombuffer(data).reshape(-1, dimensions)


def _canonicalize_rows(values: object, dimensions: int, metric: Metric) -> Vectors:
    """Convert row by row, so that an error names the first invalid row."""
    rows = _convert_sequence(values, "vectors must be a list of vectors")
    vectors = np.empty((len(rows), dimensions), np.float32)
    for index, row in enumerate(rows):
        try:
            vectors[index] = canonicalize_vector(row, dimensions, metric)
        except InvalidRequestError as error:
            raise error_texts.build_row_error(index, error) from None
    return vectors


def _convert_vector(values: object, dimensions: int) -> Sequence[float]:
    if isinstance(values, list) and len(values) == dimensions:
        try:
            if math.hypot(*values) <= MAX_MAGNITUDE:
                return values
        except (TypeError, ValueError, OverflowError):
            pass
    array = _convert_valid_array(values)
    if array is None or array.shape != (dimensions,):
        array = _convert_coordinates(values, dimensions)
    return cast(list[float], array.tolist())


def _convert_valid_array(values: object) -> NDArray[Any] | None:
    """Return `values` as an array if it is rectangular, numeric and within MAX_MAGNITUDE."""
    try:
        array = np.asarray(values)
    except (TypeError, ValueError):
        return None
    if array.dtype.kind in "iu":
        array = array.astype(np.float64)
    if array.dtype.kind != "f" or array.size == 0:
        return None
    is_valid = -MAX_MAGNITUDE <= float(array.min()) <= float(array.max()) <= MAX_MAGNITUDE
    return array if is_valid else None  # False for NaN.


def _convert_coordinates(values: object, dimensions: int) -> NDArray[np.float64]:
    """Convert coordinate by coordinate, so that an error names the first invalid one."""
    coordinates = _convert_sequence(values, f"vector must be a list of {dimensions} numbers")
    if len(coordinates) != dimensions:
        raise InvalidRequestError(f"vector must have length {dimensions}, got {len(coordinates)}")
    for axis, value in enumerate(coordinates):
        if isinstance(value, np.generic):
            value = value.item()
        if isinstance(value, bool) or not isinstance(value, numbers.Real):
            raise InvalidRequestError(f"vector[{axis}] must be a number, got {reprlib.repr(value)}")
        if not abs(value) <= MAX_MAGNITUDE:  # type: ignore[operator]
            raise InvalidRequestError(
                f"vector[{axis}] must be finite with a magnitude of at most 1e15, "
                f"got {reprlib.repr(value)}"
            )
    return np.array(coordinates, np.float64)


def _convert_sequence(values: object, requirement: str) -> Sequence[Any] | NDArray[Any]:
    if isinstance(values, Sequence) and not isinstance(values, str | bytes):
        return values
    if hasattr(values, "__array__") and (array := np.asarray(values)).ndim > 0:
        return array
    raise InvalidRequestError(f"{requirement}, got {reprlib.repr(values)}")


def _pack_coordinates(values: Sequence[float]) -> bytes:
    """Round to float32, with -0 as +0."""
    layout = f"{len(values)}f"
    packed = struct.pack(layout, *values)
    if _NEGATIVE_ZERO_BYTES in packed:
        return struct.pack(layout, *[value + 0.0 for value in struct.unpack(layout, packed)])
    return packed


def _round_coordinates(array: NDArray[Any]) -> Vectors:
    rounded = array.astype(np.float32, order="C")
    rounded += _POSITIVE_ZERO  # -0 + +0 is +0.
    return rounded


def _normalize_vectors(vectors: Vectors) -> Vectors:
    """Normalise in place, in blocks, because the float64 copies of a wide sample are large."""
    block_rows = _BLOCK_COORDINATES // vectors.shape[1]
    for start in range(0, len(vectors), block_rows):
        exact = vectors[start : start + block_rows].astype(np.float64)
        # Unlike `sum`, `cumsum` adds in axis order on every machine, and ids depend on the result.
        norms = np.sqrt((exact * exact).cumsum(axis=-1)[..., -1:])
        norms[np.abs(norms - 1.0) <= UNIT_NORM_TOLERANCE] = 1.0
        vectors[start : start + block_rows] = _round_coordinates(exact / norms)
    return vectors
