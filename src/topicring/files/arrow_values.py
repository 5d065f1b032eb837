"""Conversion of Arrow columns to the JSON values that they stand for.

`to_pylist` is not enough: its result depends on whether pandas is installed, a float32 gains
digits, and the JSON encoder would turn bytes into base64.
"""

import itertools
import reprlib
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from pyarrow import types

from topicring.client.encoding import format_nanoseconds
from topicring.files.formats import InvalidFileError

# The storage of any other extension type, such as a pandas period, is not its value.
_TRANSPARENT_EXTENSIONS = ("arrow.json", "arrow.fixed_shape_tensor", "arrow.uuid")
_MAX_COUNT = 2**63 - 1
# INT96 is read in microseconds, which turns the limits of nanoseconds into these.
_INT96_LIMIT_COUNTS = (_MAX_COUNT // 1000, -_MAX_COUNT // 1000)
_LIST_PREDICATES = (types.is_list, types.is_large_list, types.is_fixed_size_list)


def convert_column(field: Any, array: Any, has_coordinates: bool) -> list[Any]:
    """Return the cells of `array`, or raise InvalidFileError. Coordinates stay exact."""
    try:
        # Without its library, an extension type is read as its storage, and named only here.
        if extension_name := (field.metadata or {}).get(b"ARROW:extension:name"):
            _check_extension(extension_name.decode())
        return _convert_coordinates(array) if has_coordinates else _convert_array(array)
    except (pa.ArrowException, ValueError, KeyError, OverflowError) as error:
        raise InvalidFileError(
            f"column {field.name!r} of type {field.type} cannot be published: {error}"
        ) from None


def is_text(data_type: Any) -> bool:
    if types.is_dictionary(data_type):
        return is_text(data_type.value_type)
    return data_type in (pa.string(), pa.large_string(), pa.string_view())


def _check_extension(name: str) -> None:
    if name not in _TRANSPARENT_EXTENSIONS:
        raise ValueError(f"{name} has no text form; convert the column to strings")


def _check_struct(data_type: Any) -> None:
    members = {field.name: field.type for field in data_type}
    if len(members) < data_type.num_fields:
        raise ValueError("a struct has duplicate field names")
    # pyarrow reads a VARIANT as the struct that stores it.
    if members.get("metadata") == pa.binary() and members.keys() & {"value", "typed_value"}:
        raise ValueError("Parquet's VARIANT is not supported; convert the column to strings")


def _convert_coordinates(array: Any) -> list[Any]:
    if isinstance(array, pa.ExtensionArray):
        _check_extension(array.type.extension_name)
        array = array.storage
    if types.is_float16(array.type):
        array = array.cast(pa.float32())
    elif _is_list(array.type) and types.is_float16(array.type.value_type):
        array = array.cast(pa.large_list(pa.float32()))
    leaf_type = array.type.value_type if _is_list(array.type) else array.type
    if types.is_floating(leaf_type) or types.is_decimal(leaf_type):
        return list(array.to_pylist())
    return _convert_array(array)


def _convert_array(array: Any) -> list[Any]:
    data_type = array.type
    if isinstance(array, pa.ExtensionArray):
        _check_extension(data_type.extension_name)
        is_uuid = data_type.extension_name == "arrow.uuid"
        return _map_values(str, array) if is_uuid else _convert_array(array.storage)
    if types.is_dictionary(data_type):
        return _convert_array(array.dictionary_decode())
    if types.is_nested(data_type):
        return _convert_nested(array)
    if types.is_floating(data_type):
        return _convert_floats(array)
    if types.is_decimal(data_type):
        return _map_values("{:f}".format, array)
    if types.is_temporal(data_type):
        return _convert_times(array)
    is_scalar = types.is_integer(data_type) or data_type in (pa.bool_(), pa.null())
    if is_scalar or is_text(data_type):
        return list(array.to_pylist())
    return _map_values(_decode_bytes, array)


def _convert_nested(array: Any) -> list[Any]:
    values: list[Any]
    if types.is_struct(array.type):
        _check_struct(array.type)
        # A struct has every field in every row, so a null is an absent field.
        values = [{} for _ in range(len(array))]
        for field, child in zip(array.type, array.flatten(), strict=True):
            for fields, value in zip(values, _convert_array(child), strict=True):
                if value is not None:
                    fields[field.name] = value
    elif types.is_map(array.type):
        keys, items = map(_convert_array, array.values.flatten())
        values = [
            _build_object(keys[start:stop], items[start:stop])
            for start, stop in itertools.pairwise(array.offsets.to_pylist())
        ]
    else:
        elements = iter(_convert_array(array.flatten()))
        lengths = array.value_lengths().to_pylist()
        values = [list(itertools.islice(elements, length or 0)) for length in lengths]
    validity = array.is_valid().to_pylist()
    return [value if is_valid else None for value, is_valid in zip(values, validity, strict=True)]


def _build_object(keys: list[Any], items: list[Any]) -> dict[str, Any]:
    names = [key if isinstance(key, str) else msgspec.json.encode(key).decode() for key in keys]
    if len(set(names)) < len(names):
        raise ValueError(f"a map has duplicate keys: {reprlib.repr(names)}")
    return dict(zip(names, items, strict=True))


def _convert_floats(array: Any) -> list[float | None]:
    """Return the shortest decimal that identifies each value in its own precision. NaN is null."""
    values = array.to_numpy(zero_copy_only=False)
    if np.isinf(values).any():
        raise ValueError("JSON has no infinity")
    if values.dtype != np.float64:
        with np.printoptions(legacy=False):
            values = values.astype(str).astype(np.float64)
    return [value if value == value else None for value in values.tolist()]


def _convert_times(array: Any) -> list[str | None]:
    """Return ISO 8601 text, which is the same for an equal value in any unit."""
    data_type = array.type
    if is_time := types.is_time(data_type):
        array.validate(full=True)  # `to_pylist` takes a time modulo 24 hours.
    if types.is_timestamp(data_type) or types.is_duration(data_type):
        _check_limits(array)
    if getattr(data_type, "unit", None) != "ns":
        has_clock_time = is_time or types.is_timestamp(data_type)
        return _map_values(format_nanoseconds if has_clock_time else msgspec.to_builtins, array)
    if types.is_duration(data_type):
        return _convert_times(array.cast(pa.duration("us")))  # Raises if it would lose digits.
    coarse_type = pa.time64("us") if is_time else pa.timestamp("us", data_type.tz)
    counts = array.view(pa.int64()).to_pylist()
    coarse = pa.array([count and count // 1000 for count in counts], pa.int64()).view(coarse_type)
    return [
        None if value is None else format_nanoseconds(value, count % 1000)
        for value, count in zip(coarse.to_pylist(), counts, strict=True)
    ]


def _check_limits(times: Any) -> None:
    """Refuse the extreme counts: DuckDB stores infinity as one, and fastparquet NaT."""
    limits = [_MAX_COUNT, -_MAX_COUNT, -_MAX_COUNT - 1]
    if types.is_timestamp(times.type) and times.type.unit == "us":
        limits += _INT96_LIMIT_COUNTS
    if np.isin(times.view(pa.int64()).drop_null().to_numpy(), limits).any():
        raise ValueError(
            "a value is at the limit of its type, which stands for infinity or a missing value; "
            "store a null instead"
        )


def _decode_bytes(value: object) -> str:
    """Impala and early versions of Spark store strings as unannotated bytes."""
    try:
        if isinstance(value, bytes):
            return value.decode()
    except UnicodeDecodeError:
        pass
    raise ValueError(f"{reprlib.repr(value)} is not UTF-8 text")


def _map_values(convert: Callable[[Any], str], array: Any) -> list[str | None]:
    return [None if value is None else convert(value) for value in array.to_pylist()]


def _is_list(data_type: Any) -> bool:
    return any(predicate(data_type) for predicate in _LIST_PREDICATES)
