"""The kernel that reads stored text as a time key, which `model.times` defines."""

import numpy as np

from topicring.curve.jit import compile_kernel
from topicring.index.spans import Bytes
from topicring.model.filters import STRING_TAG
from topicring.model.times import SECONDS_PER_DAY, TIME_KEY_BYTES

_COLON, _COMMA, _MINUS, _PLUS, _POINT, _SPACE, _ZERO, _NINE, _LETTER_T, _LETTER_Z = b":,-+. 09tz"
_MONTH_STARTS = np.cumsum([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
# In a value key, which starts with a tag.
_YEAR_END, _MONTH_END, _DAY_END, _SECOND_END = 5, 8, 11, 20
_INVALID = 1 << 20  # Exceeds the limit of every part.


@compile_kernel()
def convert_to_time_key(key: Bytes, stop: int, is_rfc_3339: bool) -> int:
    """Replace the value key `key[:stop]` by its time key. Return that length, or 0 if it has none.

    Unless `is_rfc_3339`, any text has one that is a year, or starts with an ISO 8601 month. A
    change of this rule needs a new `INDEX_VERSION`, and a new subclass of `TextTest`.
    """
    if stop < _YEAR_END or key[0] != STRING_TAG:
        return 0
    zero = stop - stop  # A literal compiles callees again.
    year = 100 * _read_pair(key, zero + 1, stop) + _read_pair(key, zero + 3, stop)
    has_month = _has_part(key, zero + _YEAR_END, stop, _MINUS)
    has_day = has_month and _has_part(key, zero + _MONTH_END, stop, _MINUS)
    month = _read_pair(key, zero + _YEAR_END + 1, stop) if has_month else zero + 1
    day = _read_pair(key, zero + _MONTH_END + 1, stop) if has_day else 1
    if year > 9999 or (not has_month and stop > _YEAR_END) or not 1 <= month <= 12:
        return 0
    day_count = _count_days(year, month) + day
    if day < 1 or day_count > _count_days(year, month + 1):
        return 0
    hour, minute, second, part_count, end = _read_time_of_day(key, stop if has_day else zero)
    # After a space, a number alone may start other text, as in "24h mean" or "10-20 cm".
    is_bare_hour = part_count == 1 and key[_DAY_END] == _SPACE
    fraction_start = end + 1
    if part_count and not is_bare_hour and _has_fraction(key, end, stop):
        if part_count < 3:  # Of an hour or a minute.
            return 0
        end = fraction_start
        while _is_digit(key, end, stop):
            end += 1
    if is_rfc_3339 and not (
        fraction_start == _SECOND_END + 1
        and key[_SECOND_END] != _COMMA
        and hour < 24
        and _is_rfc_3339_offset(key, end, stop)
    ):
        return 0
    offset, offset_end = _read_offset(key, end, stop if part_count else zero)
    offset = 0 if is_bare_hour and offset_end < stop else offset
    while end > fraction_start and key[end - 1] == _ZERO:
        end -= 1
    max_hour = 23 if minute or second or end > fraction_start else 24  # That ends the day.
    seconds = day_count * SECONDS_PER_DAY + 3600 * hour + 60 * minute + min(second, 59) - offset
    max_second = 59 + ((seconds + 1) % SECONDS_PER_DAY == 0)
    if offset == _INVALID or hour > max_hour or minute > 59 or second > max_second:
        return 0
    for index in range(TIME_KEY_BYTES):
        key[index] = (2 * seconds + (second == 60)) >> 8 * (TIME_KEY_BYTES - 1 - index) & 0xFF
    for index in range(fraction_start, end):
        key[TIME_KEY_BYTES + index - fraction_start] = key[index]
    return TIME_KEY_BYTES + max(end - fraction_start, 0)


@compile_kernel(forceinline=True)
def _read_time_of_day(key: Bytes, stop: int) -> tuple[int, int, int, int, int]:
    """Return the hour, minute and second after the date, how many of them it has, and their end."""
    start = end = stop - stop + _DAY_END + 1
    while _is_digit(key, end, stop):
        end += 1
    digit_count, hour = end - start, _read_pair(key, start, stop)
    is_after_letter = digit_count > 0 and key[_DAY_END] | 0x20 == _LETTER_T
    if is_after_letter and (digit_count == 4 or digit_count == 6):
        second = _read_pair(key, start + 4, stop) if digit_count == 6 else 0
        return hour, _read_pair(key, start + 2, stop), second, digit_count // 2, end
    if digit_count != 2 or not (is_after_letter or key[_DAY_END] == _SPACE):
        return _INVALID * is_after_letter, 0, 0, 0, end
    if not _has_part(key, end, stop, _COLON):
        is_hour = is_after_letter or hour < 24
        return hour * is_hour, 0, 0, 1 if is_hour else 0, end
    minute = _read_pair(key, end + 1, stop)
    if not _has_part(key, end + 3, stop, _COLON):
        return hour, minute, 0, 2, end + 3
    return hour, minute, _read_pair(key, end + 4, stop), 3, end + 6


@compile_kernel(forceinline=True)
def _has_fraction(key: Bytes, start: int, stop: int) -> bool:
    """A comma may instead precede the next date of a list."""
    if not _is_digit(key, start + 1, stop):
        return False
    is_date = (
        _read_pair(key, start + 1, stop) + _read_pair(key, start + 3, stop) < _INVALID
        and _has_part(key, start + 5, stop, _MINUS)
        and _has_part(key, start + 8, stop, _MINUS)
    )
    return bool(key[start] == _POINT or (key[start] == _COMMA and not is_date))


@compile_kernel(forceinline=True)
def _count_days(year: int, month: int) -> int:
    """Return the days from 0000-01-01 to the start of `month`, which may be 13."""
    years = year + (month > 2)  # Those whose leap day, if any, has passed.
    leap_day_count = (years + 3) // 4 - (years + 99) // 100 + (years + 399) // 400
    return int(365 * year + leap_day_count + _MONTH_STARTS[month - 1])


@compile_kernel(forceinline=True)
def _has_part(key: Bytes, start: int, stop: int, separator: int) -> bool:
    """Return whether `key[start:]` begins with `separator` and exactly two digits."""
    if _read_pair(key, start + 1, stop) == _INVALID or _is_digit(key, start + 3, stop):
        return False
    return bool(key[start] == separator)


@compile_kernel(forceinline=True)
def _is_rfc_3339_offset(key: Bytes, start: int, stop: int) -> bool:
    if stop - start == 1:
        return bool(key[start] | 0x20 == _LETTER_Z)
    return bool(
        stop - start == 6
        and (key[start] == _PLUS or key[start] == _MINUS)
        and key[start + 3] == _COLON
        and _read_pair(key, start + 1, stop) + _read_pair(key, start + 4, stop) < _INVALID
    )


@compile_kernel(forceinline=True)
def _read_offset(key: Bytes, start: int, stop: int) -> tuple[int, int]:
    """Read `+hh[[:]mm[:ss]]` after an optional space.

    Return its seconds, which are 0 if it is absent and may be _INVALID, and its end.
    """
    start += start < stop and key[start] == _SPACE
    hours, end = _read_pair(key, start + 1, stop), start + 3
    if hours == _INVALID or (key[start] != _PLUS and key[start] != _MINUS):
        return 0, start
    minute_start = end + (end < stop and key[end] == _COLON)
    minutes, seconds = _read_pair(key, minute_start, stop), _read_pair(key, minute_start + 3, stop)
    if minutes == _INVALID:
        minutes = seconds = 0
    elif seconds == _INVALID or key[minute_start + 2] != _COLON:
        seconds, end = 0, minute_start + 2
    else:
        end = minute_start + 5
    if hours > 23 or minutes > 59 or seconds > 59:
        return _INVALID, end
    return (3600 * hours + 60 * minutes + seconds) * (1 if key[start] == _PLUS else -1), end


@compile_kernel(forceinline=True)
def _read_pair(key: Bytes, start: int, stop: int) -> int:
    """Return the number of the two digits at `start`, or _INVALID."""
    if _is_digit(key, start, stop) and _is_digit(key, start + 1, stop):
        return int(10 * (np.int64(key[start]) - _ZERO) + np.int64(key[start + 1]) - _ZERO)
    return _INVALID


@compile_kernel(forceinline=True)
def _is_digit(key: Bytes, offset: int, stop: int) -> bool:
    return bool(offset < stop and _ZERO <= key[offset] <= _NINE)
