"""The values of `query --filter`: JSON, which is always literal, or the shorthand KEY=VALUE.

A typing mistake in the shorthand would be a valid condition that silently matches nothing. So text
with another operator, stray spaces or quotation marks is refused. Text that may well be a stored
value, such as `CC0,MIT`, is refused only if no descriptor has it, and so is a misspelt field.
"""

import difflib
import json
import re
import shlex
import sys
from collections.abc import Callable, Collection, Iterable
from typing import Any

import click
import msgspec

from topicring.cli.options import is_json_object, parse_json_object
from topicring.model.json_text import AmbiguousNumberError, decode_json, parse_exact_number
from topicring.model.misspellings import NUMBER_FORMAT, find_expected_format
from topicring.model.times import parse_time

_QUOTES = "\"'`\u2018\u2019\u201c\u201d\u201e\u00ab\u00bb"
_SIGNS = "=<>!~^\u2260\u2264\u2265"
_PADDING = r"\s\u200b\ufeff"
_EQUALITY_PATTERN = re.compile(
    rf"""(?P<key> publisher | source
            | metadata[./] (?![{_PADDING}{_QUOTES}]) [^{_SIGNS}]+ (?<![{_PADDING}{_QUOTES}:*$|&]) )
        = (?![{_PADDING}{_QUOTES}{_SIGNS}]) (?P<value> .+ ) (?<![{_PADDING}])""",
    re.VERBOSE | re.DOTALL,
)
_OPERATOR_PATTERN = re.compile(rf"[{_SIGNS}:][{_SIGNS} ]*")
_JSON_OPERATORS = {
    **dict.fromkeys((">=", "=>", "\u2265"), "gte"),
    **dict.fromkeys(("<=", "=<", "\u2264"), "lte"),
    ">": "gt",
    "<": "lt",
    **dict.fromkeys(("!=", "!==", "=!", "<>", "\u2260"), "not_in"),
    **dict.fromkeys(("~", "=~", "~=", "^=", "=^"), "prefix"),
}
_OPERATOR_WORDS = r"([gl][te]|[gl]te|eq|ne|not|in|not_in|is|like|prefix|contains|between)"
_IN_ADVICE = 'for one of several values, write {"KEY": {"in": ["a", "b"]}}'
_RANGE_ADVICE = 'for a comparison, write JSON such as {"KEY": {"gte": 2015, "lte": 2020}}'
# The first pattern that occurs in a KEY=VALUE names what it probably means.
_ADVICE = {
    r"^[^=]*=([^?]*[,;&|]|.*\s|.*\W(?=publisher=|metadata\.))[\w.]+\s*!?[=<>\u2260\u2264\u2265]": (
        "give each condition its own --filter"
    ),
    rf"^\w+\.[^=]+(\W|__){_OPERATOR_WORDS}\W?=|=\$?{_OPERATOR_WORDS}[:.(\s]|=\{{": _RANGE_ADVICE,
    r"=[\d.-]+(\.\.|\sto\s|\s-\s|\u2013)|=\d{4}[-:~/ ]\d{4}$|=\d+[-+]$": _RANGE_ADVICE,
    r"=(\.\.|(since|after|before|from|until)[: ])\d": _RANGE_ADVICE,
    r"=.*([,;|]|\s(?-i:OR|AND|NOT)\s)|=[\[(]|=\S+\s(or|and)\s\S+$": _IN_ADVICE,
    r"^publisher=.*\s|^[^=]*\[\d*\]=": _IN_ADVICE,
    r"^metadata\.(\.|metadata\.)|^[^=]*[-+?.]=": "write metadata.NAME=VALUE",
    r"=.*(\*|\.\+|\D%$)|=\S+\?$|=%|=/.*/$": (
        'there are no wildcards; write {"KEY": {"prefix": "a"}}'
    ),
    r"=(null|none|nan)$": 'for a null or a missing field, write {"KEY": {"exists": false}}',
    r"=(\+[\d.]+|-?\.\d+|-?\d+\.)$": f"write {NUMBER_FORMAT}",
    r"=\$\{?[a-z_]\w*\}?$": "a shell expands no variable in single quotation marks",
    rf"=.*[{_QUOTES}]$": "leave out the quotation mark",
}
# A field that is present and not null or an object meets one of these conditions.
_EXISTENCE_CONDITIONS = {"prefix": ""}, {"gte": -sys.float_info.max}, {"in": [False, True]}
_MIN_FIELD_SIMILARITY = 0.8  # As of `license` and `licence`, or `yer` and `year`.


def parse_filters(texts: Iterable[str]) -> dict[str, Any]:
    conditions: dict[str, Any] = {}
    for text in texts:
        parsed = (
            parse_json_object(text, "--filter", parse_exact_number)
            if is_json_object(text)
            else _parse_equality(text)
        )
        if repeated := sorted(conditions.keys() & parsed.keys()):
            raise click.BadParameter(
                f'{repeated[0]} has two conditions; give one, such as {{"in": [...]}}',
                param_hint="--filter",
            )
        conditions |= parsed
    return conditions


def check_literal_values(texts: Iterable[str], may_match: Callable[[dict[str, Any]], bool]) -> None:
    """Refuse a KEY=VALUE that resembles another condition, unless a descriptor `may_match` it."""
    for text in texts:
        if is_json_object(text):
            continue
        if (advice := _find_advice(text)) and not may_match(_parse_equality(text)):
            raise _build_error(text, f"no descriptor has this value; {advice}")


def check_field_names(
    texts: Iterable[str],
    sample_fields: Callable[[], Collection[str]],
    may_match: Callable[[dict[str, Any]], bool],
) -> None:
    """Refuse a KEY=VALUE whose field no descriptor has, if it resembles one of `sample_fields`."""
    for text in texts:
        key = text.partition("=")[0]
        if not key.startswith("metadata."):
            continue
        name, fields = key.removeprefix("metadata."), sample_fields()
        if name in fields or not (similar := _find_similar_field(name, fields)):
            continue
        if not any(may_match({key: condition}) for condition in _EXISTENCE_CONDITIONS):
            advice = f"no descriptor has the field {name!r}, but some have {similar!r}"
            raise _build_error(text, advice)


def _find_similar_field(name: str, fields: Collection[str]) -> str | None:
    """A field is also similar with an operator or a member after it, as in `year_gte`."""
    folded_name, fields_by_key = (
        name.casefold(),
        {field.casefold(): field for field in sorted(fields)},
    )
    keys = difflib.get_close_matches(folded_name, fields_by_key, 1, _MIN_FIELD_SIMILARITY)
    keys += [key for key in fields_by_key if re.match(rf"{re.escape(key)}[\W_]", folded_name)]
    return fields_by_key[keys[0]] if keys else None


def _parse_equality(text: str) -> dict[str, Any]:
    if not (match := _EQUALITY_PATTERN.fullmatch(text)):
        raise _build_error(text, _suggest_form(text))
    return {match["key"]: {"in": _list_forms(match["value"])}}


def _list_forms(value: str) -> list[Any]:
    """Return the stored values that `value` stands for, since a shell has no types."""
    scalar = _parse_scalar(value)
    return [value] if scalar is None else [value, scalar]


def _parse_scalar(text: str) -> float | None:
    """Return the number or boolean that `text` spells, if a stored one can equal it."""
    try:
        scalar = decode_json(text.lower(), parse_exact_number)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        if isinstance(error.__cause__, AmbiguousNumberError):
            raise click.BadParameter(str(error), param_hint="--filter") from None
        return None
    return scalar if isinstance(scalar, int | float) else None


def _find_advice(text: str) -> str | None:
    key, _, value = text.partition("=")
    if parse_time(value) and len(value) > len("YYYY-MM-DD"):
        bounds = dict.fromkeys(("gte", "lte"), _parse_bound(value))
        return f"for this time in any spelling, write {_format_filter(key, bounds)}"
    if expected_format := find_expected_format(value):
        return f"write {expected_format}"
    advice = (
        suggestion
        for pattern, suggestion in _ADVICE.items()
        if re.search(pattern, text[:1000], re.I)
    )
    return next((_insert_key(suggestion, key) for suggestion in advice), None)


def _insert_key(advice: str, key: str) -> str:
    """Put `key` into the JSON example of `advice`, and quote that for a shell."""
    return re.sub(
        r"\{.*\}", lambda text: shlex.quote(text[0].replace('"KEY"', json.dumps(key))), advice
    )


def _suggest_form(text: str) -> str:
    """Return how to write the condition that `text` probably means."""
    sign = match[0] if (match := _OPERATOR_PATTERN.search(text)) else "="
    name, _, value = (part.strip().strip(_QUOTES) for part in text.partition(sign))
    key = name.lower()
    if name.startswith("metadata/"):
        key = name
    elif key not in ("publisher", "source"):
        key = "metadata." + re.sub(rf"(?i)^metadata\.[{_PADDING}{_QUOTES}]*", "", name)
    equality = f"{key}={value}"
    if not _EQUALITY_PATTERN.fullmatch(equality) or key.lower().startswith("metadata.metadata"):
        example = _format_filter("metadata.year", {"gte": 2015})
        return f"it must be publisher=VALUE, source=VALUE, metadata.NAME=VALUE, or JSON: {example}"
    if not parse_time(value) and (advice := _find_advice(equality)):
        return f"it must be KEY=VALUE or JSON; {advice}"
    if (operator := _JSON_OPERATORS.get(sign.replace(" ", ""))) is None:
        return f"write {shlex.quote(equality)}"
    operands = {"prefix": value, "not_in": _list_forms(value)}
    return f"write {_format_filter(key, {operator: operands.get(operator, _parse_bound(value))})}"


def _parse_bound(text: str) -> Any:
    if (scalar := _parse_scalar(text)) is not None:
        return scalar
    if parse_time(text):
        return {"utc" if parse_time(text, is_rfc_3339=True) else "time": text}
    return text


def _format_filter(key: str, condition: Any) -> str:
    return shlex.quote(json.dumps({key: condition}, ensure_ascii=False))


def _build_error(text: str, advice: str) -> click.BadParameter:
    message = f"{text!r}: {advice}"
    key, separator, value = text.partition("=")
    if separator and re.match(r"(publisher|source)$|metadata[./]", key):
        message += f". For exactly this key and text, write {_format_filter(key, value)}"
    return click.BadParameter(message, param_hint="--filter")
