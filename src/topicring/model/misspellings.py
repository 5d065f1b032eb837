"""Recognizes text that was meant as a date or a number, in a form that does not compare as one."""

import re

from topicring.model.times import parse_time

DATE_FORMAT = "a date as 2020-06-01 and a time as 2020-06-01T12:00:00Z"
NUMBER_FORMAT = (
    "a number as 10000.5, with a decimal point and without thousands separators or a unit"
)

_MAX_LENGTH = 64  # Longer text is neither, and would make the patterns slow.
_DAY, _WORD = r"\d\d?(st|nd|rd|th|er|\.)?", r"[^\W\d]{3,}\.?"
_MONTH = (
    r"(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
    r"|oct(ober)?|(nov|dec)(ember)?)\.?"
)
_DATE_PATTERN = re.compile(
    rf"""( \d{{4}} \ ?(?P<first>[-/.\u2010-\u2015\u2212])\ ? \d\d? \ ?(?P=first)\ ? \d\d?
         | \d\d? (?P<second>[-/.])\ ? \d\d? (?P=second)\ ? \d{{4}}
         | \d\d? / \d\d? / \d\d
         | {_DAY} [-/ ] (de\ )? {_WORD},? [-/ ] (de\ )? \d{{4}}
         | {_MONTH} [-/ ] ({_DAY},?\ )? \d{{4}}
         | \d{{4}} [-/] \d | \d\d? [-/] \d{{4}} | \d{{4}} \ ?[年년].*
         ) ((T|,?\ +)\d.*)?""",
    re.IGNORECASE | re.VERBOSE,
)
_NUMBER_PATTERN = re.compile(
    r"""[-+\u2212\u2013]? ( \d+,\d+ | \d{1,3} ([\s,'\u2019_]\d{2,3})* [\s,'\u2019_]\d{3} ([.,]\d+)?
                          | \d{1,3} (\.\d{3})+ (\.\d{3}|,\d+) )
        | [\u2212\u2013$\u20ac\u00a3] [\d.]+ | [\d.]+ \ ? ([%\u20ac] | k | [kKMGT]i?B)""",
    re.VERBOSE,
)


def find_expected_format(text: str) -> str | None:
    """Return DATE_FORMAT or NUMBER_FORMAT if `text` looks like one and is not valid, or None."""
    if len(text) > _MAX_LENGTH:
        return None
    if _DATE_PATTERN.fullmatch(text.strip()) and not parse_time(text):
        return DATE_FORMAT
    return NUMBER_FORMAT if _NUMBER_PATTERN.fullmatch(text.strip()) else None
