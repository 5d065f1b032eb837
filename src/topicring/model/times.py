"""Parses the times in a filter's bounds into *time keys*.

A time key is a byte string that sorts like its instant. Its first TIME_KEY_BYTES hold twice the
seconds since the day before 0000-01-01 in UTC, plus 1 for a leap second. The digits of the fraction
follow, without trailing zeros. `index.times` derives the same keys from stored text.
"""

import calendar
import datetime
import re

TIME_KEY_BYTES = 5
SECONDS_PER_DAY = 86_400
ALL_TIME_KEYS = b"\0", b"\xff"

_DAYS_PER_400_YEARS = 146_097
_RFC_3339_PATTERN = re.compile(r".{10}[T ]\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)", re.IGNORECASE)
_ISO_8601_PATTERN = re.compile(
    r"""(?P<year>\d{4}) (-(?P<month>\d\d) (-(?P<day>\d\d)
        ([T ](?P<hour>[01]\d|2[0-3])
            (:(?P<minute>[0-5]\d) (:(?P<second>[0-5]\d|60) ([.,](?P<fraction>\d+))? )? )?
            (Z | \ ?(?P<sign>[+-]) (?P<offset>([01]\d|2[0-3]) (:?[0-5]\d (:[0-5]\d)? )? ))?
        )? )? )?""",
    re.ASCII | re.IGNORECASE | re.VERBOSE,
)


def parse_time(text: str, is_rfc_3339: bool = False) -> tuple[bytes, bytes] | None:
    """Return the start and the exclusive end of the time keys that `text` denotes, if it is valid.

    A time of day is one instant, and a year, month or day all of its instants. UTC is the default.
    """
    match = _ISO_8601_PATTERN.fullmatch(text)
    if match is None or (is_rfc_3339 and not _RFC_3339_PATTERN.fullmatch(text)):
        return None
    cycle_count, year = divmod(int(match["year"]), 400)  # `datetime` has no year 0.
    try:
        date = datetime.date(400 + year, int(match["month"] or 1), int(match["day"] or 1))
    except ValueError:
        return None
    day_count = (date - datetime.date(399, 12, 31)).days + cycle_count * _DAYS_PER_400_YEARS
    seconds = day_count * SECONDS_PER_DAY
    if not match["hour"]:
        end = seconds + _count_period_days(date, match) * SECONDS_PER_DAY
        return _encode_seconds(seconds), _encode_seconds(end)
    is_leap_second = match["second"] == "60"
    seconds += _sum_seconds(match["hour"], match["minute"], match["second"]) - is_leap_second
    offset = _sum_seconds(*re.findall(r"\d\d", match["offset"] or ""))
    seconds += offset if match["sign"] == "-" else -offset
    if is_leap_second and (seconds + 1) % SECONDS_PER_DAY:  # It ends a day of UTC.
        return None
    key = _encode_seconds(seconds, is_leap_second) + (match["fraction"] or "").rstrip("0").encode()
    return key, key + b"\0"


def _count_period_days(start: datetime.date, match: re.Match[str]) -> int:
    if match["day"]:
        return 1
    if match["month"]:
        return calendar.monthrange(start.year, start.month)[1]
    return 365 + calendar.isleap(start.year)


def _sum_seconds(*parts: str | None) -> int:
    """`parts` are the hours, minutes and seconds, of which the last may be missing."""
    return sum(int(part or 0) * unit for part, unit in zip(parts, (3600, 60, 1), strict=False))


def _encode_seconds(seconds: int, is_leap_second: bool = False) -> bytes:
    return (2 * seconds + is_leap_second).to_bytes(TIME_KEY_BYTES)
