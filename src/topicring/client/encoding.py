"""Conversion of the caller's values to request bodies, without importing NumPy or pandas."""

import datetime
import decimal
import math
import re
import reprlib
import sys
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from topicring.model.api import MAX_ANY_OF_DEPTH, RegisterRequest
from topicring.model.descriptor import validate_publisher, validate_source
from topicring.model.errors import InvalidRequestError

Vector = Iterable[Any]  # Numbers: a list, a tuple, a one-dimensional array, ...
Metadata = dict[str, Any]

_JSON_SCALAR_TYPES = frozenset((str, int, float, bool, type(None), msgspec.Raw))
_BYTES_TYPES = (bytes, bytearray, memoryview)
_NON_VECTOR_TYPES = (str, bytes, Mapping, set, frozenset)
_TIME_TYPES = (datetime.datetime, datetime.time)
_MAX_DECIMAL_DIGITS = 76  # Of Arrow's widest decimal.
_PERIOD_LENGTHS = {"datetime64[Y]": 4, "datetime64[M]": 7, "datetime64[D]": 10}
_BOUND_SELECTORS = {"gt": max, "gte": min, "lt": min, "lte": max}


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
        for labels in getattr(metadata, "axes", ()):
            check_unique_labels(labels)
        metadata = metadata.to_dict()
    if publisher is not None and type(publisher) is not str:
        validate_publisher(publisher)
    try:
        return RegisterRequest(values, source, copy_as_json(metadata), publisher)
    except InvalidRequestError as error:
        raise InvalidRequestError(f"metadata is invalid: {error}") from None


def check_unique_labels(labels: Any) -> None:
    """`to_dict` of a Series or a DataFrame keeps only the last value of a repeated label."""
    if not getattr(labels, "is_unique", True):
        label = labels[labels.duplicated()][0]
        raise InvalidRequestError(f"metadata has the label {reprlib.repr(label)} more than once")


def copy_as_json(value: object) -> Any:
    """Encode metadata or a filter."""
    if value is None or isinstance(value, msgspec.Raw):
        return value
    try:
        return msgspec.Raw(msgspec.json.encode(_convert_value(value)))
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the value cannot be encoded as JSON: {error}") from None


def copy_filter(conditions: object) -> Any:
    """Like `copy_as_json`, but a value also matches its other stored form, if it has one."""
    return copy_as_json(_add_filter_forms(conditions, MAX_ANY_OF_DEPTH))


def _add_filter_forms(conditions: object, max_depth: int) -> object:
    """The peer refuses what is left unchanged."""
    if not isinstance(conditions, Mapping) or max_depth < 0:
        return conditions
    return _build_dict(
        (name, [_add_filter_forms(alternative, max_depth - 1) for alternative in value])
        if name == "any_of" and isinstance(value, list | tuple)
        else (name, _add_stored_forms(value))
        for name, value in conditions.items()
    )


def format_nanoseconds(
    value: datetime.datetime | datetime.time, nanoseconds: int = 0, utc_suffix: str = "Z"
) -> str:
    """The encoder would round an offset to minutes."""
    text = re.sub(r"\+00:00$", utc_suffix, value.isoformat())
    if not nanoseconds:
        return text
    fraction = f".{value.microsecond:06}{nanoseconds:03}"
    return re.sub(r"(\d\d:\d\d:\d\d)(?:\.\d+)?", rf"\g<1>{fraction}", text, count=1)


def encode_body(request: object) -> bytes:
    try:
        return msgspec.json.encode(request, enc_hook=_convert_unknown)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidRequestError(f"the request cannot be encoded as JSON: {error}") from None


def _add_stored_forms(condition: Any) -> Any:
    if not isinstance(condition, Mapping):
        forms = _list_stored_forms(condition)
        return {"in": forms} if len(forms) > 1 else condition
    operands = _build_dict(condition.items())
    for name, operand in condition.items():
        if name in _BOUND_SELECTORS:
            operands[name] = _select_bound(name, operand)
        elif isinstance(operand, list | tuple | set | frozenset) or _is_timestamp_array(operand):
            operands[name] = [form for item in operand for form in _list_stored_forms(item)]
            if hasattr(operand, "dropna") and str(operand.dtype).startswith("datetime64"):
                operands[name] += operand.dropna().astype(str).tolist()  # As `to_csv` writes them.
                operands[name] = list(dict.fromkeys(operands[name]))  # Each counts in the limit.
        elif _find_narrow_float_type(operand) and operand.ndim == 1:
            forms = [*_read_shortest_decimals(operand), *operand.tolist()]
            operands[name] = list(dict.fromkeys(forms))
        elif _is_object_array(operand):
            operands[name] = [
                form for item in operand.tolist() for form in _list_stored_forms(item)
            ]
    return operands


def _select_bound(name: str, operand: Any) -> Any:
    if isinstance(operand, datetime.timedelta) or _get_dtype_kind(operand) == "m":
        raise InvalidRequestError(
            f"filter operator {name} cannot compare durations, which are stored as text such as "
            "'PT5S'; store and compare a number of seconds"
        )
    if isinstance(operand, decimal.Decimal):
        return operand
    if isinstance(operand, datetime.time) and operand.tzinfo is not None:
        raise InvalidRequestError(
            f"filter operator {name} cannot compare a time of day with a time zone, got {operand}; "
            "store and compare a timestamp"
        )
    if isinstance(operand, Mapping) and list(operand) == ["utc"]:
        return _build_utc_bound(operand["utc"])
    if text := _format_timestamp(operand):
        text = text[: _get_period_length(operand)]
        return {"time": text} if _get_utc_offset(operand) is None else _build_utc_bound(operand)
    return _BOUND_SELECTORS[name](_list_stored_forms(operand))


def _build_utc_bound(value: Any) -> dict[str, Any]:
    """`value` is text or a timestamp. Without a time zone, the latter is in UTC."""
    if text := _format_timestamp(value):
        value = text + "Z" if _get_utc_offset(value) is None else text
    return {"utc": value}


def _format_timestamp(value: Any) -> str | None:
    """Return a timestamp, or the midnight of a date, as text. Return None for any other value."""
    if not (isinstance(value, datetime.date) or (_get_dtype_kind(value) == "M" and not value.ndim)):
        return None
    if (offset := _get_utc_offset(value)) and offset % datetime.timedelta(minutes=1):
        value = value.astimezone(datetime.UTC)  # RFC 3339 has no seconds in an offset.
    text: str | None = _convert_value(value)
    return text + "T00:00:00" if text and "T" not in text else text


def _get_period_length(value: Any) -> int | None:
    """Return the length of the ISO 8601 text of a year, a month or a day. None is an instant."""
    if isinstance(value, datetime.date):
        return None if isinstance(value, datetime.datetime) else _PERIOD_LENGTHS["datetime64[D]"]
    return _PERIOD_LENGTHS.get(str(value.dtype))


def _get_utc_offset(value: Any) -> datetime.timedelta | None:
    return value.utcoffset() if getattr(value, "tzinfo", None) else None


def _get_dtype_kind(value: Any) -> str:
    return getattr(getattr(value, "dtype", None), "kind", "")


def _is_timestamp_array(value: Any) -> bool:
    return _get_dtype_kind(value) == "M" and value.ndim == 1


def _is_object_array(value: Any) -> bool:
    """Such as a column of decimals. An Arrow array has no `dtype`."""
    is_arrow = hasattr(value, "to_pylist") and hasattr(value, "tolist")
    return is_arrow or (_get_dtype_kind(value) == "O" and value.ndim == 1)


def _list_utc_forms(value: Any) -> list[str]:
    """UTC is stored as `+00:00` for a pandas value, and as `Z` for any other."""
    text = _convert_value(value) if isinstance(value, _TIME_TYPES) else None
    match = re.fullmatch(r"(.+)(?:Z|\+00:00)", text or "")
    return [match[1] + "+00:00", match[1] + "Z"] if match else []


def _list_stored_forms(value: Any) -> list[Any]:
    """`import` stores a float32 as its shortest decimal, and a Decimal as text."""
    if isinstance(value, decimal.Decimal) and value.is_finite():
        return [value, str(value) if abs(value.adjusted()) > _MAX_DECIMAL_DIGITS else f"{value:f}"]
    if forms := _list_utc_forms(value):
        return forms
    if type(value).__name__ == "datetime64" and (text := _convert_value(value)):
        return sorted({text, str(value)})  # Release 0.4.0 stored the digits of the value's unit.
    if _find_narrow_float_type(value) and value.ndim == 0 and math.isfinite(value):
        return sorted({_read_shortest_decimals(value), float(value)})
    return [value]


def _convert_value(value: Any) -> Any:
    if type(value) in _JSON_SCALAR_TYPES:
        if type(value) is float and math.isinf(value):  # The encoder would write null.
            raise ValueError(f"JSON has no infinity, got {value}; use None for a missing value")
        return value
    if isinstance(value, dict):
        return _convert_mapping(value)
    if isinstance(value, list | tuple):
        return list(map(_convert_value, value))
    if isinstance(value, _BYTES_TYPES):
        return str(value, "utf-8")
    if isinstance(value, decimal.Decimal):
        if value.is_finite():
            return msgspec.Raw(str(value))
        return None if value.is_nan() else _convert_value(float(value))
    if type(value) in _TIME_TYPES:
        return format_nanoseconds(value)
    if isinstance(value, Mapping):
        return _convert_mapping(value)
    kept_types = *_BYTES_TYPES, *_TIME_TYPES, decimal.Decimal
    plain_value = msgspec.to_builtins(value, builtin_types=kept_types, enc_hook=_convert_unknown)
    # `to_builtins` merges keys that become equal, at any depth. The encoder writes each of them.
    if isinstance(plain_value, dict | list | tuple) and (
        0 < _count_keys(plain_value) < _count_keys(value)
    ):
        raise ValueError(f"a key in {reprlib.repr(value)} occurs more than once as text")
    return _convert_value(plain_value)


def _count_keys(value: Any) -> int:
    """The count includes `":` in strings, which no conversion changes."""
    return msgspec.json.encode(value, enc_hook=_convert_unknown).count(b'":')


def _convert_mapping(mapping: Mapping[Any, Any]) -> dict[Any, Any]:
    """Distinct keys can become equal, such as b"x" and "x", or 1 and "1"."""
    return _build_dict((_convert_key(key), _convert_value(item)) for key, item in mapping.items())


def _convert_key(key: Any) -> Any:
    name = key if isinstance(key, decimal.Decimal) else _convert_value(key)
    if type(name) is not str:
        (name,) = msgspec.json.decode(msgspec.json.encode({name: None}))
    return name


def _build_dict(pairs: Iterable[tuple[Any, Any]]) -> dict[Any, Any]:
    """Unlike `dict`, refuse a repeated key, which a multi-valued mapping can have too."""
    result = {}
    for key, item in pairs:
        if key in result:
            raise InvalidRequestError(f"the key {reprlib.repr(key)} occurs more than once as text")
        result[key] = item
    return result


def _convert_unknown(value: Any) -> Any:
    """The encoder calls this at any depth, also in a dataclass, and converts the result further."""
    if isinstance(value, Mapping):
        return _build_dict(value.items())
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if isinstance(value, datetime.datetime):  # The encoder refuses subclasses, such as Timestamp.
        if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
            return value.isoformat()
        plain_value = datetime.datetime.combine(value.date(), value.timetz())
        return format_nanoseconds(plain_value, getattr(value, "nanosecond", 0), "+00:00")
    if hasattr(value, "to_timedelta64"):  # A Timedelta of pandas.
        return value.to_timedelta64()
    if not hasattr(value, "tolist"):
        raise TypeError(f"unsupported value {reprlib.repr(value)}")
    kind = _get_dtype_kind(value)
    if kind == "M":
        return list(value) if value.ndim else _convert_datetime64(value)
    if kind == "m":
        return list(value) if value.ndim else _convert_timedelta64(value)
    return value.tolist()


def _convert_datetime64(value: Any) -> Any:
    item = value.item()
    if not isinstance(item, int):  # An integer stands for a value that `datetime` cannot hold.
        return item
    if value.dtype == "datetime64[ns]":
        return format_nanoseconds(value.astype("datetime64[us]").item(), item % 1000)
    return str(value)


def _convert_timedelta64(value: Any) -> Any:
    """`item` returns a count instead of a `timedelta` for nanoseconds, the default of pandas."""
    item = value.item()
    if not isinstance(item, int) or value.dtype != "timedelta64[ns]":
        return item
    if item % 1000 == 0:
        return datetime.timedelta(microseconds=item // 1000)
    days, nanoseconds = divmod(abs(item), 86_400 * 10**9)
    prefix = ("-P" if item < 0 else "P") + (f"{days}D" if days else "")
    return f"{prefix}T{nanoseconds // 10**9}.{nanoseconds % 10**9:09}S"


def _read_shortest_decimals(array: Any) -> Any:
    """Like `tolist`, but a float16 or float32 becomes the shortest decimal that identifies it."""
    float_type = _find_narrow_float_type(array)

    def shorten_floats(value: Any) -> Any:
        if isinstance(value, list):
            return list(map(shorten_floats, value))
        return float(str(float_type(value))) if isinstance(value, float) else value

    with sys.modules["numpy"].printoptions(legacy=False):  # Otherwise `str` may keep 6 digits.
        return shorten_floats(array.tolist())


def _find_narrow_float_type(array: Any) -> Any:
    dtype: Any = getattr(array, "dtype", None)
    if hasattr(dtype, "categories"):
        dtype = dtype.categories.dtype
    scalar_type = getattr(getattr(dtype, "numpy_dtype", dtype), "type", object)
    return scalar_type if scalar_type.__name__ in ("float16", "float32") else None
