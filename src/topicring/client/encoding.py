"""Conversion of the caller's values to request bodies, without importing NumPy or pandas."""

import datetime
import math
import reprlib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from topicring.model.api import RegisterRequest
from topicring.model.descriptor import validate_publisher, validate_source
from topicring.model.errors import InvalidRequestError

Vector = Iterable[Any]  # Numbers: a list, a tuple, a one-dimensional array, ...
Metadata = dict[str, Any]

_NON_VECTOR_TYPES = (str, bytes, dict, set, frozenset)


def convert_vector(vector: Any) -> list[float]:
    """Return `vector` as a list. JSON cannot carry NaN or infinity; the peer checks the rest."""
    if getattr(vector, "ndim", 1) != 1:  # Iterating over a DataFrame gives its column labels.
        raise InvalidRequestError(f"vector must be one-dimensional, got shape {vector.shape}")
    try:
        if isinstance(vector, _NON_VECTOR_TYPES):
            raise TypeError
        values: list[float] = vector.tolist() if hasattr(vector, "tolist") else list(vector)
        total = sum(values)
        if type(total) is not float:  # Such as bool, Decimal or longdouble: not JSON numbers.
            values = list(map(float, values))
        if not math.isfinite(total):
            for index, value in enumerate(values):
                if not math.isfinite(value):
                    raise InvalidRequestError(f"vector[{index}] must be finite, got {value}")
    except (TypeError, OverflowError):
        raise InvalidRequestError(
            f"vector must be a sequence of numbers, got {reprlib.repr(vector)}"
        ) from None
    return values


def convert_descriptor(
    vector: Vector, source: str, metadata: Any = None, publisher: str | None = None
) -> RegisterRequest:
    """Return a copy that shares no mutable value with the arguments."""
    values = convert_vector(vector)
    if type(source) is not str:  # The encoder would turn bytes into base64, which a peer accepts.
        validate_source(source)
    if hasattr(metadata, "to_dict"):  # A row of a DataFrame.
        metadata = metadata.to_dict()
    if publisher is not None and type(publisher) is not str:
        validate_publisher(publisher)
    try:
        return RegisterRequest(values, source, copy_as_json(metadata), publisher)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"metadata is invalid: {error}") from None


def copy_as_json(value: object) -> Any:
    """Return a value that `encode_body` encodes as it would encode `value` now."""
    return None if value is None else msgspec.Raw(encode_body(value))


def encode_body(request: object) -> bytes:
    try:
        return msgspec.json.encode(request, enc_hook=_convert_unknown)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the request cannot be encoded as JSON: {error}") from None


def _convert_unknown(value: Any) -> Any:
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if isinstance(value, datetime.datetime):  # The encoder refuses subclasses, such as Timestamp.
        return value.isoformat()
    if str(getattr(value, "dtype", "")).startswith("datetime64"):  # `tolist` may give integers.
        return value.astype(str).tolist()
    if hasattr(value, "tolist"):  # A NumPy array or scalar.
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"unsupported value {reprlib.repr(value)}")
