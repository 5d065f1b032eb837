"""Conversion of the caller's values to request bodies. Accepts NumPy without importing it."""

import math
import reprlib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from topicring.model.errors import InvalidRequestError

Vector = Iterable[Any]  # Numbers: a list, a tuple, a one-dimensional array, ...
Metadata = dict[str, Any]


def convert_vector(vector: Vector) -> list[float]:
    """Return `vector` as a list. JSON cannot carry NaN or infinity; the peer checks the rest."""
    try:
        if isinstance(vector, str | bytes | dict | set):
            raise TypeError
        values: list[float] = vector.tolist() if hasattr(vector, "tolist") else list(vector)
        if not math.isfinite(sum(values)):
            for index, value in enumerate(values):
                if not math.isfinite(value):
                    raise InvalidRequestError(f"vector[{index}] must be finite, got {value}")
    except (TypeError, OverflowError):
        raise InvalidRequestError(
            f"vector must be a sequence of numbers, got {reprlib.repr(vector)}"
        ) from None
    return values


def encode_body(request: object) -> bytes:
    try:
        return msgspec.json.encode(request, enc_hook=_convert_unknown)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the request cannot be encoded as JSON: {error}") from None


def _convert_unknown(value: Any) -> Any:
    if hasattr(value, "tolist"):  # A NumPy array or scalar.
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"unsupported value {reprlib.repr(value)}")
