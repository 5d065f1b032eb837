"""Compiles a query's `filter` into clauses over *value keys*.

A value key is a byte string that sorts like its value: a type tag, then the UTF-8 of a string, or
the decimal exponent and digits of a number. So 2 equals 2.0, no integer is rounded, and each
comparison is a set of key intervals. `index.values` derives the same keys from stored payloads.
A bound that is a time gives an interval of the time keys of `model.times` instead.
"""

import re
import reprlib
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import msgspec

from topicring.model.api import MAX_ANY_OF_DEPTH
from topicring.model.errors import InvalidRequestError, TooLargeError
from topicring.model.misspellings import find_expected_format
from topicring.model.times import ALL_TIME_KEYS, parse_time

MAX_CONDITION_COUNT = 16  # In one object.
# These four count over a filter and all its alternatives.
MAX_TOTAL_CONDITION_COUNT = 64  # An empty alternative counts as one.
MAX_LISTED_VALUE_COUNT = 3_000  # The Python clients list a timestamp in up to 3 spellings.
MAX_WORD_COUNT = 64
MAX_FILTER_BYTES = 128 << 10
MAX_POINTER_DEPTH = 16

FALSE_TAG, TRUE_TAG, NEGATIVE_TAG, ZERO_TAG, POSITIVE_TAG, STRING_TAG = range(1, 7)
EXPONENT_BIAS = 1 << 15
ALL_KEYS = bytes([FALSE_TAG]), bytes([STRING_TAG + 1])

_OPERATORS = ("in", "not_in", "gt", "gte", "lt", "lte", "prefix", "words", "exists")
_NUMBER_KEYS = bytes([NEGATIVE_TAG]), bytes([STRING_TAG])
_STRING_KEYS = bytes([STRING_TAG]), bytes([STRING_TAG + 1])
_TIME_FORMATS = {
    "utc": 'an RFC 3339 time with an offset, such as {"utc": "2024-03-01T12:00:00Z"}',
    "time": 'an ISO 8601 date or time, such as {"time": "2024-03-01"}',
}
_INVALID_ESCAPE_PATTERN = re.compile("~(?![01])")

# The steps from a payload to a value. Each is the JSON text of a member's name, and a colon. In a
# list, that name is an index. A second step of b"" is ignored.
Field = tuple[bytes, ...]


class TimeInterval(msgspec.Struct, frozen=True, array_like=True, gc=False):
    start: bytes
    end: bytes  # Exclusive.
    is_rfc_3339: bool  # No other spelling of a time matches.


class TextTest(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, tag=0):
    """The element must also be a text that is a time in `times`, if given, and has all `words`."""

    times: TimeInterval | None
    words: tuple[bytes, ...]  # A result of `split_words`.

    @property
    def depends_on_version(self) -> bool:
        """Whether release 0.6.0 and later ones can disagree on which texts match."""
        return bool(self.words or (self.times and not self.times.is_rfc_3339))


class Version7TextTest(TextTest, frozen=True, tag=3):
    """Each test that `depends_on_version`. Release 0.6.0 cannot decode it, and so refuses it."""


class Existence(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, tag=1):
    """The clause has no boundaries, and tests whether its field is present and not null."""

    is_present: bool


class AnyOf(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, tag=2):
    """The clause has no field and no boundaries, and holds if one of `filters` does."""

    filters: "tuple[tuple[Clause, ...], ...]"


class Clause(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Holds if any element of `field` is in an interval or, if `is_negated`, if none is."""

    field: Field
    boundaries: tuple[bytes, ...]  # Ascending: the start and the exclusive end of each interval.
    modifier: bool | TextTest | Version7TextTest | Existence | AnyOf  # True negates the clause.

    @property
    def is_negated(self) -> bool:
        modifier = self.modifier
        return not modifier.is_present if isinstance(modifier, Existence) else modifier is True

    def list_sources(self) -> list[str] | None:
        """Return the sources of which a match must have one, if the clause lists them."""
        if self.field[0] != b'"source":' or self.modifier is not False:
            return None
        starts, ends = self.boundaries[::2], self.boundaries[1::2]
        if any(end != start + b"\0" for start, end in zip(starts, ends, strict=True)):
            return None
        return [key[1:].decode() for key in starts if key[0] == STRING_TAG]


Filter = tuple[Clause, ...]  # All must hold.


def list_text_tests(clauses: Filter) -> Iterator[TextTest]:
    for clause in clauses:
        if isinstance(clause.modifier, TextTest):
            yield clause.modifier
        elif isinstance(clause.modifier, AnyOf):
            for alternative in clause.modifier.filters:
                yield from list_text_tests(alternative)


def compile_filter(conditions: dict[str, Any]) -> Filter:
    """`conditions` is JSON that was decoded with `parse_exact_number`.

    Raises InvalidRequestError or TooLargeError.
    """
    if (byte_count := len(msgspec.json.encode(conditions))) > MAX_FILTER_BYTES:
        raise TooLargeError(f"filter must be at most {MAX_FILTER_BYTES} bytes, got {byte_count}")
    return _Compiler().compile_conditions(conditions, "filter", 0)


class _Compiler:
    """Counts the parts of one filter, and refuses it at the first part beyond a limit."""

    def __init__(self) -> None:
        self._counts = dict.fromkeys(("conditions", "values", "words"), 0)

    def compile_conditions(self, conditions: dict[str, Any], path: str, depth: int) -> Filter:
        if len(conditions) > MAX_CONDITION_COUNT:
            raise TooLargeError(
                f"{path} must have at most {MAX_CONDITION_COUNT} conditions, got {len(conditions)}"
            )
        self._count_parts("conditions", max(len(conditions), 1), MAX_TOTAL_CONDITION_COUNT)
        clauses = []
        for name, condition in conditions.items():
            if name == "any_of":
                clauses.append(self._compile_any_of(condition, f"{path}.any_of", depth + 1))
            else:
                field = parse_field(name, f"a key of {path}")
                clauses += self._compile_condition(
                    field, condition, f"{path}[{reprlib.repr(name)}]"
                )
        return tuple(clauses)

    def _count_parts(self, kind: str, count: int, limit: int) -> None:
        self._counts[kind] += count
        if self._counts[kind] > limit:
            raise TooLargeError(
                f"filter must have at most {limit} {kind} in all, got {self._counts[kind]} or more"
            )

    def _compile_any_of(self, alternatives: Any, path: str, depth: int) -> Clause:
        if depth > MAX_ANY_OF_DEPTH:
            raise TooLargeError(f"filter must nest any_of at most {MAX_ANY_OF_DEPTH} levels deep")
        filters = []
        for index, conditions in enumerate(_check_list(alternatives, path)):
            if not isinstance(conditions, dict):
                raise InvalidRequestError(
                    f'{path}[{index}] must be a filter such as {{"publisher": "a"}}, '
                    f"got {_format_value(conditions)}"
                )
            filters.append(self.compile_conditions(conditions, f"{path}[{index}]", depth))
        return Clause((), (), AnyOf(tuple(filters)))

    def _compile_condition(self, field: Field, condition: Any, path: str) -> list[Clause]:
        if not isinstance(condition, dict):
            if not isinstance(condition, str | int | float):
                raise InvalidRequestError(
                    f"{path} must be a string, a number, a boolean or an object such as "
                    f'{{"in": [...]}}, got {_format_value(condition)}'
                )
            return [Clause(field, _list_boundaries([encode_key(condition, path)]), False)]
        if not condition or not condition.keys() <= set(_OPERATORS):
            raise InvalidRequestError(
                f"{path} must have one or more of the operators {', '.join(_OPERATORS)}, "
                f"got {reprlib.repr(list(condition))}"
            )
        clauses, (start, end), listed_keys = [], ALL_KEYS, None
        times: TimeInterval | None = None
        words: tuple[bytes, ...] = ()
        for operator, operand in condition.items():
            operand_path = f"{path}.{operator}"
            if operator == "not_in":
                boundaries = _list_boundaries(self._encode_list(operand, operand_path))
                clauses.append(Clause(field, boundaries, True))
            elif operator == "exists":
                clauses.append(Clause(field, (), _parse_existence(operand, operand_path)))
            elif operator == "in":
                listed_keys = self._encode_list(operand, operand_path)
            elif operator == "words":
                words = self._parse_words(operand, operand_path)
            elif operator != "prefix" and isinstance(operand, dict) and "text" not in operand:
                times = _add_time_bound(times, operator, operand, operand_path)
            else:
                low, high = _find_interval(operator, operand, operand_path)
                start, end = max(start, low), min(end, high)
        modifier = _build_text_test(times, words) if times or words else False
        if listed_keys is not None:
            keys = [key for key in listed_keys if start <= key < end]
            clauses.append(Clause(field, _list_boundaries(keys), modifier))
        elif len(condition) > len(clauses):
            clauses.append(Clause(field, (start, end) if start < end else (), modifier))
        return clauses

    def _encode_list(self, operand: Any, path: str) -> list[bytes]:
        self._count_parts("values", len(_check_list(operand, path)), MAX_LISTED_VALUE_COUNT)
        return sorted({encode_key(value, f"{path}[{i}]") for i, value in enumerate(operand)})

    def _parse_words(self, operand: Any, path: str) -> tuple[bytes, ...]:
        # Imported here, because the operators' commands need the clauses' types, but no numba.
        from topicring.model.words import split_words

        if not isinstance(operand, str) or not (words := split_words(operand)):
            raise InvalidRequestError(
                f"{path} must be a string with a letter or a digit, got {_format_value(operand)}"
            )
        self._count_parts("words", len(words), MAX_WORD_COUNT)
        return words


def _build_text_test(times: TimeInterval | None, words: tuple[bytes, ...]) -> TextTest:
    test = TextTest(times, words)
    return Version7TextTest(times, words) if test.depends_on_version else test


def _check_list(operand: Any, path: str) -> list[Any]:
    if not isinstance(operand, list):
        raise InvalidRequestError(f"{path} must be a list, got {_format_value(operand)}")
    return operand


def _parse_existence(operand: Any, path: str) -> Existence:
    if not isinstance(operand, bool):
        raise InvalidRequestError(f"{path} must be true or false, got {_format_value(operand)}")
    return Existence(operand)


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


def parse_field(name: str, path: str) -> Field:
    """Return the field of the filter key `name`, which an error calls `path`."""
    if name in ("publisher", "source"):
        return b'"%b":' % name.encode(), b""
    if name.startswith("metadata."):
        steps = [name.removeprefix("metadata.")]
    elif name.startswith("metadata/"):
        if name.count("/") > MAX_POINTER_DEPTH:
            raise TooLargeError(
                f"{path} must have at most {MAX_POINTER_DEPTH} slashes, got {reprlib.repr(name)}"
            )
        if _INVALID_ESCAPE_PATTERN.search(name):
            raise InvalidRequestError(
                f"{path} must write ~ as ~0 and a name's / as ~1, got {reprlib.repr(name)}"
            )
        steps = [step.replace("~1", "/").replace("~0", "~") for step in name.split("/")[1:]]
    else:
        raise InvalidRequestError(
            f"{path} must be publisher, source, metadata/NAME/NAME or metadata.NAME, "
            f"got {reprlib.repr(name)}"
        )
    return b'"metadata":', *(msgspec.json.encode(step) + b":" for step in steps)


def _find_interval(operator: str, operand: Any, path: str) -> tuple[bytes, bytes]:
    if operator == "prefix":
        if not isinstance(operand, str):
            raise InvalidRequestError(f"{path} must be a string, got {_format_value(operand)}")
        key = encode_key(operand, path)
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
    key = encode_key(operand, path)
    all_keys = _STRING_KEYS if isinstance(operand, str) else _NUMBER_KEYS
    return _apply_bound(operator, (key, key + b"\0"), all_keys)


def _list_boundaries(sorted_keys: list[bytes]) -> tuple[bytes, ...]:
    return tuple(boundary for key in sorted_keys for boundary in (key, key + b"\0"))


def encode_key(value: Any, path: str) -> bytes:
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
