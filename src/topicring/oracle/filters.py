"""Filters and facets as docs/http-api.md defines them, on decoded JSON.

Decode it with `parse_float=Decimal`. A float stands for its shortest digits, as JSON encodes it.
"""

import datetime
import itertools
import operator
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from decimal import Decimal
from typing import Any

_COMPARISONS: dict[str, Callable[[Any, Any], bool]] = {
    "gt": operator.gt,
    "gte": operator.ge,
    "lt": operator.lt,
    "lte": operator.le,
    "prefix": str.startswith,
}
_RFC_3339 = r"\d{4}-\d\d-\d\d[Tt ](?!24)\d\d:\d\d:\d\d(\.\d+)?([Zz]|[+-]\d\d:\d\d)"
_DATE = r"(\d{4})(?:\Z|-(\d\d)(?!\d)(?:-(\d\d)(?!\d))?)"
_FRACTION = r"(?:(?:\.|,(?!\d{4}-\d\d-\d\d(?!\d)))(?P<fraction>\d+))?"
_OFFSET = r"(?: ?(?P<sign>[+-])(?P<hours>\d\d)(?::?(?P<minutes>\d\d)(?::(?P<seconds>\d\d))?)?)"
# What may follow a date. The first that matches applies.
_TIMES_OF_DAY = (
    rf"[Tt ](?P<digits>\d\d(?::\d\d(?!\d)){{1,2}}){_FRACTION}{_OFFSET}?",
    rf"[Tt](?P<digits>\d+){_FRACTION}{_OFFSET}?",
    rf" (?P<digits>[01]\d|2[0-3])(?!\d)(?:{_OFFSET}\Z)?",
)

# The year, month, day, hour, minute and second in UTC, and the fraction.
_Time = tuple[int | Decimal, ...]


def matches_filter(conditions: Mapping[str, Any], descriptor: Mapping[str, Any]) -> bool:
    """`descriptor` has those of `publisher`, `source` and `metadata` that `conditions` names."""
    for key, condition in conditions.items():
        if key == "any_of":
            if not any(matches_filter(alternative, descriptor) for alternative in condition):
                return False
            continue
        value = get_value(key, descriptor)
        elements = value if isinstance(value, list) else [value]
        operators = dict(condition) if isinstance(condition, dict) else {"in": [condition]}
        if operators.pop("exists", value is not None) != (value is not None):
            return False
        excluded = operators.pop("not_in", ())
        if any(_apply_operator("in", element, excluded) for element in elements):
            return False
        if operators and not any(
            all(_apply_operator(name, element, operand) for name, operand in operators.items())
            for element in elements
        ):
            return False
    return True


def count_facet(key: str, descriptors: Iterable[Mapping[str, Any]]) -> list[tuple[Any, int]]:
    """Return each value of `key`, with the number of descriptors that have it, in any order."""
    counts: Counter[tuple[bool, Any]] = Counter()
    values: dict[tuple[bool, Any], Any] = {}
    for descriptor in descriptors:
        value = get_value(key, descriptor)
        elements = {
            _identify_value(element): element
            for element in (value if isinstance(value, list) else [value])
            if element is not None
        }
        counts.update(elements.keys())
        values |= elements
    return [(values[identity], count) for identity, count in counts.items()]


def _identify_value(value: Any) -> tuple[bool, Any]:
    if isinstance(value, dict | list):
        return True, _freeze_container(value)
    return isinstance(value, bool), Decimal(repr(value)) if isinstance(value, float) else value


def _freeze_container(value: dict[str, Any] | list[Any]) -> Any:
    if isinstance(value, list):
        return tuple(map(_identify_value, value))
    return frozenset((name, _identify_value(member)) for name, member in value.items())


def get_value(key: str, descriptor: Mapping[str, Any]) -> Any:
    """Return the value that the filter key `key` names, or None."""
    steps = key.split(".", 1)
    if key.startswith("metadata/"):
        steps = [step.replace("~1", "/").replace("~0", "~") for step in key.split("/")]
    value: Any = descriptor
    for step in steps:
        if isinstance(value, list):
            value = {str(index): element for index, element in enumerate(value)}
        value = value.get(step) if isinstance(value, Mapping) else None
    return value


def list_words(text: str) -> set[str]:
    """This follows the interpreter's Unicode, so it holds only for characters of Unicode 14."""
    text = "".join(itertools.filterfalse(_is_ignored, text))
    words = [""]
    for character in unicodedata.normalize("NFKD", text):
        kind = unicodedata.category(character)[0]
        if kind in "LN" or (kind == "M" and words[-1]):
            words[-1] += character
        elif words[-1]:
            words.append("")
    return {re.sub("[i\u0131]\u0307*", "i", word.casefold()) for word in words if word}


def _is_ignored(character: str) -> bool:
    name = unicodedata.name(character, "")
    if unicodedata.category(character) == "Cf":
        return name != "ZERO WIDTH SPACE"
    return "VARIATION SELECTOR" in name or name == "COMBINING GRAPHEME JOINER"


def _apply_operator(name: str, element: Any, operand: Any) -> bool:
    if name == "words":
        return isinstance(element, str) and list_words(operand) <= list_words(element)
    if name == "in":
        return any(_compare_values(operator.eq, element, item) for item in operand)
    if not isinstance(operand, dict):
        return _compare_values(_COMPARISONS[name], element, operand)
    [(kind, text)] = operand.items()
    if not isinstance(element, str) or kind == "text":
        return _compare_values(_COMPARISONS[name], element, text)
    if kind == "utc" and not re.fullmatch(_RFC_3339, element, re.ASCII):
        return False
    time, bound = _read_time(element), _read_time(text)
    part_count = {len("YYYY"): 1, len("YYYY-MM"): 2, len("YYYY-MM-DD"): 3}.get(len(text))
    return bool(time) and _COMPARISONS[name](time[:part_count], bound[:part_count])


def _read_time(text: str) -> _Time:
    """Return the time with which `text` starts, or an empty tuple."""
    if not (date := re.match(_DATE, text, re.ASCII)):
        return ()
    year, month, day = (int(part or 1) for part in date.groups())
    matches = (re.match(pattern, text[date.end() :], re.ASCII) for pattern in _TIMES_OF_DAY)
    parts = next((match.groupdict("") for match in matches if match and date[3]), {})
    digits, fraction = parts.get("digits", "00").replace(":", ""), parts.get("fraction", "")
    if len(digits) not in ((6,) if fraction else (2, 4, 6)):
        return ()
    hour, minute, second = (int(digits[start : start + 2] or 0) for start in (0, 2, 4))
    offset = [int(parts.get(name) or 0) for name in ("hours", "minutes", "seconds")]
    shift = 2000 - year // 400 * 400  # The calendar repeats, and `datetime` lacks the outer years.
    is_leap, is_day_end = second == 60, (digits + fraction).rstrip("0") == "24"
    try:
        time = datetime.datetime(
            year + shift, month, day, hour - 24 * is_day_end, minute, second - is_leap
        )
        duration = (
            datetime.datetime(1, 1, 1, offset[0], offset[1], offset[2]) - datetime.datetime.min
        )
    except ValueError:
        return ()
    time += datetime.timedelta(is_day_end) + (duration if parts.get("sign") == "-" else -duration)
    if is_leap and time.time() != datetime.time(23, 59, 59):
        return ()
    seconds = time.second + is_leap, Decimal(f"0.{fraction}")
    return time.year - shift, *time.timetuple()[1:5], *seconds


def _compare_values(compare: Callable[[Any, Any], bool], *values: Any) -> bool:
    left, right = (
        Decimal(repr(value)) if type(value) in (int, float) else value for value in values
    )
    return type(left) is type(right) and compare(left, right)
