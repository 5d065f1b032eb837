"""Compiles a query's `filter` into clauses over *value keys*.

A value key is a byte string that sorts like its value: a type tag, then the UTF-8 of a string, or
the decimal exponent and digits of a number. So 2 equals 2.0, no integer is rounded, and each
operator is a set of key intervals. `index.values` derives the same keys from stored payloads.
A bound that is a time gives an interval of the time keys of `model.times` instead.
"""

import reprlib
from decimal import Decimal
from typing import Any, NamedTuple

import msgspec

from topicring.model.errors import InvalidRequestError, TooLargeError
from topicring.model.misspellings import find_expected_format
from topicring.model.times import ALL_TIME_KEYS, parse_time

MAX_CONDITION_COUNT = 16
MAX_LISTED_VALUE_COUNT = 1_000  # In all `in` and `not_in` lists of one filter.
MAX_FILTER_BYTES = 64 << 10

FALSE_TAG, TRUE_TAG, NEGATIVE_TAG, ZERO_TAG, POSITIVE_TAG, STRING_TAG = range(1, 7)
EXPONENT_BIAS = 1 << 15

_OPERATORS = ("in", "not_in", "gt", "gte", "lt", "lte", "prefix")
_NUMBER_KEYS = bytes([NEGATIVE_TAG]), bytes([STRING_TAG])
_STRING_KEYS = bytes([STRING_TAG]), bytes([STRING_TAG + 1])
_ALL_KEYS = bytes([FALSE_TAG]), bytes([STRING_TAG + 1])
_TIME_FORMATS = {
    "utc": 'an RFC 3339 time with an offset, such as {"utc": "2024-03-01T12:00:00Z"}',
    "time": 'an ISO 8601 date or time, such as {"time": "2024-03-01"}',
}

# A member of the payload, and a member of that or b"". Each is JSON text up to the colon.
Field = tuple[bytes, bytes]


class IndexKey(NamedTuple):
    """Identifies an index: that on the value keys of `field`, or that on its time keys."""

    field: Field
    is_time: bool


class TimeInterval(msgspec.Struct, frozen=True, array_like=True, gc=False):
    start: bytes
    end: bytes  # Exclusive.
    is_rfc_3339: bool  # No other spelling of a time matches.


class Clause(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Holds if any element of `field` is in an interval or, if `is_negated`, if none is."""

    field: Field
    boundaries: tuple[bytes, ...]  # Ascending: the start and the exclusive end of each interval.
    # True negates the clause. With a TimeInterval, the element must also be a time within it.
    # Protocol version 5 refuses only the latter, whereas it would refuse a fourth field always.
    modifier: bool | TimeInterval

    @property
    def is_negated(self) -> bool:
        return self.modifier is True

    @property
    def times(self) -> TimeInterval | None:
        return None if isinstance(self.modifier, bool) else self.modifier

    @property
    def index_key(self) -> IndexKey:
        return IndexKey(self.field, self.times is not None)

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
    return tuple(clause for conjunction in clauses for clause in conjunction)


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
    times = None
    for operator, operand in condition.items():
        operand_path = f"{path}.{operator}"
        if operator == "not_in":
            clauses.append(
                Clause(field, _list_boundaries(_encode_list(operand, operand_path)), True)
            )
        elif operator == "in":
            listed_keys = _encode_list(operand, operand_path)
        elif operator != "prefix" and isinstance(operand, dict) and "text" not in operand:
            times = _add_time_bound(times, operator, operand, operand_path)
        else:
            low, high = _find_interval(operator, operand, operand_path)
            start, end = max(start, low), min(end, high)
    if listed_keys is not None:
        keys = [key for key in listed_keys if start <= key < end]
        clauses.append(Clause(field, _list_boundaries(keys), times or False))
    elif len(condition) > len(clauses):
        clauses.append(Clause(field, (start, end) if start < end else (), times or False))
    return clauses


def _add_time_bound(
    times: TimeInterval | None, operator: str, operand: dict[str, Any], path: str
) -> TimeInterval:
    """Return the part of `times` that satisfies the bound. None stands for all times."""
    if len(operand) != 1 or not operand.keys() <= _TIME_FORMATS.keys():
        raise InvalidRequestError(
            f"{path} must have one of the keys utc, time and text, got {_format_value(operand)}"
        )
    [(kind, text)] = operand.items()
    if not (keys := isinstance(text, str) and parse_time(text, is_rfc_3339=kind == "utc")):
        raise InvalidRequestError(f"{path} must be {_TIME_FORMATS[kind]}, got {text!r:.80}")
    times = times or TimeInterval(*ALL_TIME_KEYS, False)
    start, end = _apply_bound(operator, keys, ALL_TIME_KEYS)
    start, end = max(start, times.start), min(end, times.end)
    return TimeInterval(start, max(start, end), times.is_rfc_3339 or kind == "utc")


def _apply_bound(
    operator: str, equal_keys: tuple[bytes, bytes], all_keys: tuple[bytes, bytes]
) -> tuple[bytes, bytes]:
    """Return the interval of `all_keys` that is in the relation `operator` to `equal_keys`."""
    (start, end), (first, last) = equal_keys, all_keys
    intervals = {"gt": (end, last), "gte": (start, last), "lt": (first, start), "lte": (first, end)}
    return intervals[operator]


def _parse_field(name: str) -> Field:
    if name in ("publisher", "source"):
        return b'"%b":' % name.encode(), b""
    if name.startswith("metadata."):
        return b'"metadata":', msgspec.json.encode(name.removeprefix("metadata.")) + b":"
    raise InvalidRequestError(
        f"a key of filter must be publisher, source or metadata.NAME, got {reprlib.repr(name)}"
    )


def _find_interval(operator: str, operand: Any, path: str) -> tuple[bytes, bytes]:
    if operator == "prefix":
        if not isinstance(operand, str):
            raise InvalidRequestError(f"{path} must be a string, got {_format_value(operand)}")
        key = _encode_key(operand, path)
        return key, key + b"\xff"  # UTF-8 has no such byte.
    if isinstance(operand, dict) and len(operand) == 1 and isinstance(operand["text"], str):
        operand = operand["text"]
    elif type(operand) not in (str, int, float):
        raise InvalidRequestError(
            f"{path} must be a string or a number, got {_format_value(operand)}"
        )
    elif isinstance(operand, str) and (expected_format := find_expected_format(operand)):
        raise InvalidRequestError(
            f"{path} is {operand!r}, which would be compared as text; write {expected_format}, "
            f"or {msgspec.json.encode({'text': operand}).decode()} for the order of text"
        )
    key = _encode_key(operand, path)
    all_keys = _STRING_KEYS if isinstance(operand, str) else _NUMBER_KEYS
    return _apply_bound(operator, (key, key + b"\0"), all_keys)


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
