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
_WEEKDAY = r"(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?"
_DATE_PATTERN = re.compile(
    rf"""( \d{{4}} \ ?(?P<first>[-/.\u2010-\u2015\u2212])\ ? \d\d? \ ?(?P=first)\ ? \d\d?
         | \d\d? (?P<second>[-/.])\ ? \d\d? (?P=second)\ ? \d{{4}}
         | \d\d? / \d\d? / \d\d | \d\d (?P<third>[-.]) \d\d (?P=third) \d\d
         | (19|20)\d\d (/\d\d | [ _]\d\d[ _]\d\d)
         | {_DAY} [-/ ] (de\ )? {_WORD},? [-/ ] (de\ )? \d{{4}}
         | \d{{4}} [-/] \d | \d\d? [-/] \d{{4}} | \d{{4}} \ ?[年년].*
         ) ((T|_|,?\ +)\d.*)?
         | ({_WEEKDAY},?\ )? ([\d.]+ (st|nd|rd|th)? [-/ ]?)? {_MONTH} [-/, ]* \d.*
         | \d+ [-/ ] {_MONTH}
         | (now|today) [-+/] \d*[a-z]""",
    re.IGNORECASE | re.VERBOSE,
)
_NUMBER_PATTERN = re.compile(
    r"""[-+\u2212\u2013]? ( \d+,\d+ | \d{1,3} ([\s,'\u2019_]\d{2,3})* [\s,'\u2019_]\d{3} ([.,]\d+)?
                          | \d{1,3} (\.\d{3})+ (\.\d{3}|,\d+) )
        | [\u2212\u2013$\u20ac\u00a3] [\d.]+ | [\d.]+ \ ? ([%$\u20ac\u00a3] | k | [kKMGT]i?B)
        | \d+\.\d+ \ ?[KM]""",
    re.VERBOSE,
)
# An operator or quotation marks around a date or a number make it text.
_DECORATED_PATTERN = re.compile(r"""[<>=\u2264\u2265"']+ ?(?P<value>-?\d[^"']*)["']*""")


def find_expected_format(text: str) -> str | None:
    """Return the right format if `text` looks like a date or a number and is not valid."""
    if len(text) > _MAX_LENGTH:
        return None
    if match := _DECORATED_PATTERN.fullmatch(text):
        is_date = "-" in match["value"][1:] and parse_time(match["value"])
        return f"{DATE_FORMAT if is_date else NUMBER_FORMAT}, and no operator or quotation mark"
    if _DATE_PATTERN.fullmatch(text.strip()) and not parse_time(text):
        return DATE_FORMAT
    return NUMBER_FORMAT if _NUMBER_PATTERN.fullmatch(text.strip()) else None
