"""Filters as docs/http-api.md defines them, on decoded JSON.

Decode it with `parse_float=Decimal`. A float stands for its shortest digits, as JSON encodes it.
"""

import operator
import re
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any

_COMPARISONS: dict[str, Callable[[Any, Any], bool]] = {
    "gt": operator.gt,
    "gte": operator.ge,
    "lt": operator.lt,
    "lte": operator.le,
    "prefix": str.startswith,
}


def matches_filter(conditions: Mapping[str, Any], descriptor: Mapping[str, Any]) -> bool:
    """`descriptor` has those of `publisher`, `source` and `metadata` that `conditions` names."""
    for key, condition in conditions.items():
        member, separator, name = key.partition(".")
        value = descriptor[member].get(name) if separator else descriptor[member]
        elements = value if isinstance(value, list) else [value]
        operators = dict(condition) if isinstance(condition, dict) else {"in": [condition]}
        excluded = operators.pop("not_in", ())
        if any(_apply_operator("in", element, excluded) for element in elements):
            return False
        if operators and not any(
            all(_apply_operator(name, element, operand) for name, operand in operators.items())
            for element in elements
        ):
            return False
    return True


def _apply_operator(name: str, element: Any, operand: Any) -> bool:
    if name == "in":
        return any(_compare_values(operator.eq, element, each) for each in operand)
    if isinstance(operand, dict):
        element, operand = _normalize_utc_time(element), _normalize_utc_time(operand["utc"])
    return _compare_values(_COMPARISONS[name], element, operand)


def _normalize_utc_time(value: Any) -> Any:
    """With 9 decimals and no suffix, UTC times sort as text."""
    pattern = r"(.*\d\d:\d\d:\d\d)(?:\.(\d{1,9}))?(?:Z|\+00:00)"
    match = isinstance(value, str) and re.fullmatch(pattern, value)
    return f"{match[1]}.{match[2] or '':0<9}" if match else value


def _compare_values(compare: Callable[[Any, Any], bool], *values: Any) -> bool:
    left, right = (Decimal(repr(each)) if type(each) in (int, float) else each for each in values)
    return type(left) is type(right) and compare(left, right)
