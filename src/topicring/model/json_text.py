"""Decoding of users' JSON that neither drops a repeated key nor rounds an integer."""

import json
import math
import re
import reprlib
from collections import Counter
from collections.abc import Callable
from decimal import Decimal, InvalidOperation
from typing import Any

import msgspec

# float64 keeps any decimal of 15 digits, so only such a number can be an integer that it rounds.
_LONG_NUMBER_PATTERN = re.compile(r"[.eE](?<=\d{15}.)")
_ROUND_TRIP_DIGIT_COUNT = 17  # Identifies any float64.
_SCIENTIFIC_PATTERN = re.compile(r"\s*[-+]?\d\.\d+[eE]")


class AmbiguousNumberError(ValueError):
    """A filter's number spells both an integer and a float64, which compare as different values."""


def parse_number(text: str) -> float:
    """The `float_hook` for metadata: the nearest float64, or an integer that it would round."""
    value = float(text)
    if math.isinf(value):
        raise ValueError(f"the number {reprlib.repr(text)} is out of range")
    if abs(value) >= 2**53 and (exact := Decimal(text)) != Decimal(repr(value)):
        is_written_in_full = exact.adjusted() < len(exact.as_tuple().digits)
        is_printed_float = exact == int(value) and _SCIENTIFIC_PATTERN.match(text)
        if is_written_in_full and exact == int(exact) and not is_printed_float:
            return int(exact)
    return value


def parse_exact_number(text: str) -> float:
    """The `float_hook` for filters. It refuses a number unless it spells one storable value."""
    value = parse_number(text)
    if isinstance(value, int) and value == float(value):
        raise AmbiguousNumberError(
            f"the number {reprlib.repr(text)} may mean the integer {value} or the float64 "
            f"{float(value)}; write one of these"
        )
    try:
        if text == repr(value) or _is_spelling(Decimal(text), value):
            return value
    except InvalidOperation:  # The exponent is out of range.
        pass
    raise ValueError(
        f"the number {reprlib.repr(text)} is more precise than metadata, which holds it as {value}"
    )


def check_unique_keys(text: str) -> None:
    """Raise msgspec.DecodeError if an object in the valid JSON `text` repeats a key."""
    strings = text.split('"')[1::2]
    if "\\" in text or len(set(strings)) < len(strings):
        _KEY_CHECKER.decode(text)


def decode_json(text: str, float_hook: Callable[[str], float] | None = None) -> Any:
    """Raise msgspec.DecodeError or RecursionError. `float_hook` defaults to `parse_number`."""
    if float_hook or _LONG_NUMBER_PATTERN.search(text):
        value = msgspec.json.Decoder(float_hook=float_hook or parse_number).decode(text)
    else:
        value = msgspec.json.decode(text)
    check_unique_keys(text)
    return value


def decode_object(text: str, float_hook: Callable[[str], float] | None = None) -> dict[str, Any]:
    if not isinstance(value := decode_json(text, float_hook), dict):
        raise msgspec.DecodeError(f"expected an object, got {reprlib.repr(value)}")
    return value


def _is_spelling(number: Decimal, value: float) -> bool:
    """Return whether a program that prints `value`, the nearest to `number`, can write `number`."""
    if number == Decimal(repr(value)):
        return True
    digit_count = len(number.as_tuple().digits)
    if digit_count <= _ROUND_TRIP_DIGIT_COUNT and value != int(value):
        return True  # Some printers, such as Grisu2, do not choose the nearest last digit.
    return number == Decimal(f"{value:.{digit_count - 1}e}")


def _check_members(members: list[tuple[str, Any]]) -> None:
    if len(dict(members)) < len(members):
        ((key, count),) = Counter(key for key, _ in members).most_common(1)
        raise msgspec.DecodeError(f"the key {key[:80]} must occur once, got {count} times")


_KEY_CHECKER = json.JSONDecoder(object_pairs_hook=_check_members, parse_float=len, parse_int=len)
