"""The dates, times and intervals of ISO 8601, in the one form that is published."""

import calendar
import datetime
import re
from collections.abc import Iterable
from typing import NamedTuple

_DATE_PATTERN = re.compile(r"(\d{4}(?:-\d\d){0,2})(?:Z|[+-]\d\d:\d\d)?", re.ASCII)
_OTHER_DATE_PATTERN = re.compile(r"\d{8}|\d{4}-?W\d\d-?\d", re.ASCII)  # Basic, or by week.
_ORDINAL_DATE_PATTERN = re.compile(r"(\d{4})-(\d{3})", re.ASCII)
_TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\d[T ]\d|\d{8}T\d", re.ASCII)
# After a time of day, or as `Z` or `+01:00` after a date.
_OFFSET_PATTERN = re.compile(r"([T:][\d.,]+)([+-]\d\d(?:\d\d)?)\Z|([Zz]|[+-]\d\d:\d\d)\Z", re.ASCII)
_REPETITION_PATTERN = re.compile(r"R(\d{0,9})/", re.ASCII)
_DURATION_PATTERN = re.compile(
    r"P(?=T?\d)(?:(\d+)Y)?(?:(\d+)M)?(?:(\d+)W)?(?:(\d+)D)?(?:T(?:(\d+)H)?(?:(\d+)M)?(?:(\d+)S)?)?",
    re.ASCII,
)
# data.json allows a frequency as `modified`.
_FREQUENCY_PATTERN = re.compile(r"(R.*/)?PT?\d[\w.]*")
_OPEN_BOUNDS = "", ".."


class Period(NamedTuple):
    """Each bound is as the catalog spells it, and empty if it is open."""

    start: str
    end: str


def split_interval(text: str) -> Period:
    """Return the bounds of an ISO 8601 interval. Any other text is both."""
    text = text.strip()
    repetition = _REPETITION_PATTERN.match(text)
    parts = text[repetition.end() if repetition else 0 :].split("/")
    if len(parts) != 2:
        return Period(text, text)
    start, end = map(str.strip, parts)
    if repetition and not repetition[1]:  # It repeats without a limit.
        return Period("", end) if start.startswith("P") else Period(start, "")
    count = int(repetition[1]) if repetition else 1
    if duration := _DURATION_PATTERN.fullmatch(end):
        return Period(start, _add_duration(start, duration, count) or text)
    if duration := _DURATION_PATTERN.fullmatch(start):
        return Period(_add_duration(end, duration, -count) or text, end)
    if count != 1:
        return Period(start, text)
    # An end may omit the offset and the leading components that it shares with the start.
    (local_start, start_offset), (local_end, end_offset) = map(_split_offset, (start, end))
    prefix = local_start[: -len(local_end)]
    if re.match(r"\d\d(\D|\Z)", end) and prefix.endswith(("-", "T")):
        local_end = prefix + local_end
    end = local_end + (end_offset or (start_offset if _TIME_PATTERN.match(local_end) else ""))
    return Period(start, end)


def normalize_times(texts: Iterable[str], omitted_dates: list[str]) -> list[str]:
    """Return the dates, and the times in UTC. Append what is not ISO 8601 to `omitted_dates`."""
    times = []
    for text in map(str.strip, texts):
        if time := _normalize_time(text):
            times.append(time)
        elif text not in _OPEN_BOUNDS and not _FREQUENCY_PATTERN.fullmatch(text):
            omitted_dates.append(text)
    return times


def enclose_periods(periods: Iterable[Period], omitted_dates: list[str]) -> Period:
    """Return the earliest start and the latest end. One open or unreadable bound leaves it open."""
    starts, ends = [], []
    for period in periods:
        texts = [text.strip() for text in period]
        start, end = bounds = list(map(_normalize_time, texts))
        pairs = zip(texts, bounds, strict=True)
        omitted_dates += [text for text, bound in pairs if not bound and text not in _OPEN_BOUNDS]
        if start or end:
            starts.append(start)
            ends.append(end)
    # The year 2020 ends after 2020-06.
    end = max(ends, key=lambda end: f"{end}~", default="") if all(ends) else ""
    return Period(min(starts, default=""), end)


def _split_offset(text: str) -> tuple[str, str]:
    """Return `text` without its offset from UTC, and that offset or ""."""
    offset = match[2] or match[3] if (match := _OFFSET_PATTERN.search(text)) else ""
    return text.removesuffix(offset), offset


def _normalize_time(text: str) -> str:
    """Return "" unless `text` is ISO 8601. A time without an offset is in UTC."""
    try:
        if match := _DATE_PATTERN.fullmatch(text):
            _parse_start(match[1])
            return match[1]
        if _OTHER_DATE_PATTERN.fullmatch(text):
            return datetime.date.fromisoformat(text).isoformat()
        if match := _ORDINAL_DATE_PATTERN.fullmatch(text):
            date = datetime.date(int(match[1]), 1, 1) + datetime.timedelta(int(match[2]) - 1)
            return date.isoformat() if date.year == int(match[1]) else ""
        if _TIME_PATTERN.match(text):
            time = datetime.datetime.fromisoformat(text.upper())
            time -= time.utcoffset() or datetime.timedelta()
            return f"{time.replace(tzinfo=None).isoformat()}Z"
    except (ValueError, OverflowError):
        pass
    return ""


def _parse_start(text: str) -> datetime.datetime:
    """Return the first instant of a year, a month, a date or a time."""
    return datetime.datetime.fromisoformat(text if len(text) > 10 else f"{text}-01-01"[:10])


def _add_duration(text: str, duration: re.Match[str], count: int) -> str:
    """Return the time `count` durations after `text`, or "" if there is none."""
    try:
        time = _parse_start(text.upper() if _TIME_PATTERN.match(text) else _normalize_time(text))
        years, months, weeks, days, *clock = (count * int(part) for part in duration.groups("0"))
        year, month_index = divmod(12 * (time.year + years) + time.month - 1 + months, 12)
        day = min(time.day, calendar.monthrange(year, month_index + 1)[1])
        time = time.replace(year, month_index + 1, day)
        time += datetime.timedelta(7 * weeks + days, 3600 * clock[0] + 60 * clock[1] + clock[2])
    except (ValueError, OverflowError):
        return ""
    return (time if any(clock) or _TIME_PATTERN.match(text) else time.date()).isoformat()
