"""Compiles a query's `filter` into clauses over *value keys*.

A value key is a byte string that sorts like its value: a type tag, then the UTF-8 of a string, or
the decimal exponent and digits of a number. So 2 equals 2.0, no integer is rounded, and each
operator is a set of key intervals. `index.values` derives the same keys from stored payloads.
"""

import bisect
import itertools
import re
import reprlib
from decimal import Decimal
from typing import Any

import msgspec

from topicring.model.errors import InvalidRequestError, TooLargeError

MAX_CONDITION_COUNT = 16
MAX_LISTED_VALUE_COUNT = 1_000  # In all `in` and `not_in` lists of one filter.
MAX_FILTER_BYTES = 64 << 10

FALSE_TAG, TRUE_TAG, NEGATIVE_TAG, ZERO_TAG, POSITIVE_TAG, STRING_TAG = range(1, 7)
EXPONENT_BIAS = 1 << 15

_OPERATORS = ("in", "not_in", "gt", "gte", "lt", "lte", "prefix")
_NUMBER_KEYS = bytes([NEGATIVE_TAG]), bytes([STRING_TAG])
_STRING_KEYS = bytes([STRING_TAG]), bytes([STRING_TAG + 1])
_ALL_KEYS = bytes([FALSE_TAG]), bytes([STRING_TAG + 1])
_UTC_PATTERN = re.compile(r"(.{0,16}\d\d:\d\d:\d\d)(?:\.(\d{1,9}))?(?:Z|\+00:00)", re.ASCII)

# A member of the payload, and a member of that or b"". Each is JSON text up to the colon.
Field = tuple[bytes, bytes]


class Clause(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Holds if any element of `field` is in an interval or, if `is_negated`, if none is."""

    field: Field
    boundaries: tuple[bytes, ...]  # Ascending: the start and the exclusive end of each interval.
    is_negated: bool

    def list_sources(self) -> list[str] | None:
        """Return the sources of which a match must have one, if the clause lists them."""
        starts, ends = self.boundaries[::2], self.boundaries[1::2]
        if self.field[0] != b'"source":' or self.is_negated:
            return None
        if any(end != start + b"\0" for start, end in zip(starts, ends, strict=True)):
            return None
        return [key[1:].decode() for key in starts if key[0] == STRING_TAG]


Filter = tuple[Clause, ...]  # All must hold.


def compile_filter(conditions: dict[str, Any]) -> Filter:
    """`conditions` is JSON that was decoded with `parse_exact_number`.

    Raises InvalidRequestError or TooLargeError.
    """
    if len(conditions) > MAX_CONDITION_COUNT:
        raise TooLargeError(
            f"filter must have at most {MAX_CONDITION_COUNT} conditions, got {len(conditions)}"
        )
    value_count = sum(
        len(operand)
        for condition in conditions.values()
        if isinstance(condition, dict)
        for operand in condition.values()
        if isinstance(operand, list)
    )
    if value_count > MAX_LISTED_VALUE_COUNT:
        raise TooLargeError(
            f"filter must list at most {MAX_LISTED_VALUE_COUNT} values, got {value_count}"
        )
    clauses = [_compile_condition(name, condition) for name, condition in conditions.items()]
    if (byte_count := len(msgspec.json.encode(conditions))) > MAX_FILTER_BYTES:
        raise TooLargeError(f"filter must be at most {MAX_FILTER_BYTES} bytes, got {byte_count}")
    return tuple(clause for each in clauses for clause in each)


def _compile_condition(name: str, condition: Any) -> list[Clause]:
    field, path = _parse_field(name), f"filter[{reprlib.repr(name)}]"
    if not isinstance(condition, dict):
        if not isinstance(condition, str | int | float):
            raise InvalidRequestError(
                f"{path} must be a string, a number, a boolean or an object such as "
                f'{{"in": [...]}}, got {_format_value(condition)}'
            )
        condition = {"in": [condition]}
    if not condition or not condition.keys() <= set(_OPERATORS):
        raise InvalidRequestError(
            f"{path} must have one or more of the operators {', '.join(_OPERATORS)}, "
            f"got {reprlib.repr(list(condition))}"
        )
    clauses, (start, end), listed_keys = [], _ALL_KEYS, None
    utc_bounds = []
    for operator, operand in condition.items():
        if operator == "not_in":
            keys = _encode_list(operand, f"{path}.not_in")
            clauses.append(Clause(field, _list_boundaries(keys), True))
        elif operator == "in":
            listed_keys = _encode_list(operand, f"{path}.in")
        elif operator != "prefix" and isinstance(operand, dict) and "utc" in operand:
            utc_bounds.append(_find_utc_intervals(operator, operand, f"{path}.{operator}"))
        else:
            low, high = _find_interval(operator, operand, f"{path}.{operator}")
            start, end = max(start, low), min(end, high)
    if listed_keys is not None:
        keys = [key for key in listed_keys if start <= key < end]
        clauses.append(Clause(field, _list_boundaries(keys), False))
    elif len(condition) > len(clauses):
        clauses.append(Clause(field, (start, end) if start < end else (), False))
    for bound in utc_bounds:
        clauses[-1] = Clause(field, _intersect_intervals(clauses[-1].boundaries, bound), False)
    return clauses


def _intersect_intervals(left: tuple[bytes, ...], right: tuple[bytes, ...]) -> tuple[bytes, ...]:
    """Each argument and the result are the boundaries of a `Clause`."""
    boundaries: list[bytes] = []
    for key in sorted({*left, *right}):
        if bisect.bisect(left, key) & bisect.bisect(right, key) & 1 != len(boundaries) & 1:
            boundaries.append(key)
    return tuple(boundaries)


def _find_utc_intervals(operator: str, operand: dict[str, Any], path: str) -> tuple[bytes, ...]:
    """Compare in time order, although a `Z` sorts after the digits of a later fraction.

    A time sorts correctly against the bound's 9 decimals, unless its own are a prefix of them.
    """
    text = operand["utc"]
    if not (match := len(operand) == 1 and isinstance(text, str) and _UTC_PATTERN.fullmatch(text)):
        raise InvalidRequestError(
            f"{path} must be a UTC time with at most 9 decimals, such as "
            f'{{"utc": "2024-03-01T12:00:00Z"}}, got {_format_value(operand)}'
        )
    second, digits = match[1], (match[2] or "").ljust(9, "0")
    threshold = _encode_key(f"{second}.{digits}", path)
    boundaries = {threshold, _STRING_KEYS[operator in ("gt", "gte")]}
    for length, suffix in itertools.product(range(10), ("+00:00", "Z")):
        key = _encode_key(f"{second}.{digits[:length]}".rstrip(".") + suffix, path)
        is_lower = operator in ("gt", "lte") or bool(digits[length:].strip("0"))
        if is_lower != (key < threshold):  # Move this one key to the other side.
            boundaries ^= {key, key + b"\0"}
    return tuple(sorted(boundaries))


def _parse_field(name: str) -> Field:
    if name in ("publisher", "source"):
        return b'"%b":' % name.encode(), b""
    if name.startswith("metadata."):
        return b'"metadata":', msgspec.json.encode(name.removeprefix("metadata.")) + b":"
    raise InvalidRequestError(
        f"a key of filter must be publisher, source or metadata.NAME, got {reprlib.repr(name)}"
    )


def _find_interval(operator: str, operand: Any, path: str) -> tuple[bytes, bytes]:
    is_string = isinstance(operand, str)
    if not is_string and (operator == "prefix" or type(operand) not in (int, float)):
        expected = "a string" if operator == "prefix" else "a string or a number"
        raise InvalidRequestError(f"{path} must be {expected}, got {_format_value(operand)}")
    key = _encode_key(operand, path)
    start, end = _STRING_KEYS if is_string else _NUMBER_KEYS
    return {
        "gt": (key + b"\0", end),
        "gte": (key, end),
        "lt": (start, key),
        "lte": (start, key + b"\0"),
        "prefix": (key, key + b"\xff"),  # UTF-8 has no such byte.
    }[operator]


def _encode_list(operand: Any, path: str) -> list[bytes]:
    if not isinstance(operand, list):
        raise InvalidRequestError(f"{path} must be a list, got {_format_value(operand)}")
    return sorted({_encode_key(value, f"{path}[{index}]") for index, value in enumerate(operand)})


def _list_boundaries(sorted_keys: list[bytes]) -> tuple[bytes, ...]:
    return tuple(boundary for key in sorted_keys for boundary in (key, key + b"\0"))


def _encode_key(value: Any, path: str) -> bytes:
    if isinstance(value, str):
        return bytes([STRING_TAG]) + value.encode()
    if isinstance(value, bool):
        return bytes([TRUE_TAG if value else FALSE_TAG])
    if not isinstance(value, int | float):
        raise InvalidRequestError(
            f"{path} must be a string, a number or a boolean, got {_format_value(value)}"
        )
    if not value:
        return bytes([ZERO_TAG])
    number = Decimal(repr(value))  # A payload holds the same shortest digits.
    exponent = (number.adjusted() + EXPONENT_BIAS).to_bytes(2)
    magnitude = exponent + "".join(map(str, number.as_tuple().digits)).rstrip("0").encode()
    if value > 0:
        return bytes([POSITIVE_TAG]) + magnitude
    # The last byte makes a number sort after those that continue its digits.
    return bytes([NEGATIVE_TAG, *(byte ^ 0xFF for byte in magnitude), 0xFF])


def _format_value(value: Any) -> str:
    return "null" if value is None else reprlib.repr(value)
