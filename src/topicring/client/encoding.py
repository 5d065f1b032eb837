"""Conversion of the caller's values to request bodies, without importing NumPy or pandas."""

import datetime
import decimal
import math
import re
import reprlib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from topicring.model.api import RegisterRequest
from topicring.model.descriptor import validate_publisher, validate_source
from topicring.model.errors import InvalidRequestError

Vector = Iterable[Any]  # Numbers: a list, a tuple, a one-dimensional array, ...
Metadata = dict[str, Any]

_JSON_SCALAR_TYPES = frozenset((str, int, float, bool, type(None), msgspec.Raw))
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
    """Encode metadata or a filter. Equal values get the same text, as they do in a Parquet file."""
    if value is None or isinstance(value, msgspec.Raw):
        return value
    try:
        return msgspec.Raw(msgspec.json.encode(_convert_value(value)))
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the value cannot be encoded as JSON: {error}") from None


def format_nanoseconds(value: datetime.datetime | datetime.time, nanoseconds: int) -> str:
    text: str = msgspec.to_builtins(value)
    if not nanoseconds:
        return text
    fraction = f".{value.microsecond:06}{nanoseconds:03}"
    return re.sub(r"(\d\d:\d\d:\d\d)(?:\.\d+)?", rf"\g<1>{fraction}", text, count=1)


def encode_body(request: object) -> bytes:
    try:
        return msgspec.json.encode(request, enc_hook=_convert_unknown)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the request cannot be encoded as JSON: {error}") from None


def _convert_value(value: Any) -> Any:
    if type(value) in _JSON_SCALAR_TYPES:
        return value
    if isinstance(value, dict | Mapping):
        return {_convert_value(key): _convert_value(item) for key, item in value.items()}
    if isinstance(value, list | tuple | set | frozenset) or getattr(value, "ndim", 0) > 0:
        return list(map(_convert_value, value))
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if isinstance(value, bytes | bytearray):
        return value.decode()
    if isinstance(value, decimal.Decimal):
        return msgspec.Raw(str(value)) if value.is_finite() else None
    if isinstance(value, datetime.datetime):  # The encoder refuses subclasses, such as Timestamp.
        plain_value = datetime.datetime.combine(value.date(), value.timetz())
        return format_nanoseconds(plain_value, getattr(value, "nanosecond", 0))
    return _convert_scalar(value)


def _convert_scalar(value: Any) -> Any:
    dtype = str(getattr(value, "dtype", ""))
    if dtype in ("float16", "float32"):
        return float(str(value))  # The shortest decimal that identifies it in its own precision.
    if dtype == "datetime64[ns]" and (count := value.item()) is not None:
        return format_nanoseconds(value.astype("datetime64[us]").item(), count % 1000)
    return msgspec.to_builtins(value, enc_hook=_convert_unknown)


def _convert_unknown(value: Any) -> Any:
    if hasattr(value, "tolist"):  # A NumPy array or scalar.
        return value.tolist()
    raise TypeError(f"unsupported value {reprlib.repr(value)}")
