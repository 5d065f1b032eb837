"""The kernel that reads stored text as a time key, which `model.times` defines."""

import numpy as np

from topicring.curve.jit import compile_kernel
from topicring.index.spans import Bytes
from topicring.model.filters import STRING_TAG
from topicring.model.times import SECONDS_PER_DAY, TIME_KEY_BYTES

_COLON, _MINUS, _PLUS, _POINT, _SPACE, _ZERO, _NINE, _LETTER_T, _LETTER_Z = b":-+. 09tz"
_SEPARATORS = np.frombuffer(b"--t::", np.uint8)  # Before the month, day, hour, minute and second.
_MONTH_STARTS = np.cumsum([0, 31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31])
_YEAR_END = 5  # In a value key, which starts with a tag. Each later part takes 3 bytes.
_INVALID = 1 << 20  # Exceeds the limit of every part.


@compile_kernel()
def convert_to_time_key(key: Bytes, stop: int, is_rfc_3339: bool) -> int:
    """Replace the value key `key[:stop]` by its time key. Return that length, or 0 if it has none.

    Unless `is_rfc_3339`, any text has one that is a year, or starts with an ISO 8601 month.
    """
    if stop < _YEAR_END or key[0] != STRING_TAG:
        return 0
    zero = stop - stop  # A literal compiles callees again.
    end, part_count = zero + _YEAR_END, zero
    year = 100 * _read_pair(key, end - 4, stop) + _read_pair(key, end - 2, stop)
    while part_count < len(_SEPARATORS) and _has_part(key, end, stop, part_count):
        end, part_count = end + 3, part_count + 1
    month = _read_pair(key, zero + 6, stop) if part_count > 0 else zero + 1
    day = _read_pair(key, zero + 9, stop) if part_count > 1 else 1
    hour = _read_pair(key, zero + 12, stop) if part_count > 2 else 0
    minute = _read_pair(key, zero + 15, stop) if part_count > 3 else 0
    second = _read_pair(key, zero + 18, stop) if part_count > 4 else 0
    if year > 9999 or (not part_count and end < stop) or not 1 <= month <= 12:
        return 0
    day_count = _count_days(year, month) + day
    if day < 1 or day_count > _count_days(year, month + 1) or hour > 23 or minute > 59:
        return 0
    fraction_start = end + 1
    if part_count == 5 and _is_digit(key, fraction_start, stop) and key[end] == _POINT:
        end = fraction_start
        while _is_digit(key, end, stop):
            end += 1
    if is_rfc_3339 and not (part_count == 5 and _is_rfc_3339_offset(key, end, stop)):
        return 0
    offset = _read_offset(key, end, stop) if part_count > 2 else 0
    seconds = day_count * SECONDS_PER_DAY + 3600 * hour + 60 * minute + min(second, 59) - offset
    if offset == _INVALID or second > 59 + ((seconds + 1) % SECONDS_PER_DAY == 0):
        return 0
    for index in range(TIME_KEY_BYTES):
        key[index] = (2 * seconds + (second == 60)) >> 8 * (TIME_KEY_BYTES - 1 - index) & 0xFF
    while end > fraction_start and key[end - 1] == _ZERO:
        end -= 1
    for index in range(fraction_start, end):
        key[TIME_KEY_BYTES + index - fraction_start] = key[index]
    return TIME_KEY_BYTES + max(end - fraction_start, 0)


@compile_kernel(forceinline=True)
def _count_days(year: int, month: int) -> int:
    """Return the days from 0000-01-01 to the start of `month`, which may be 13."""
    years = year + (month > 2)  # Those whose leap day, if any, has passed.
    leap_day_count = (years + 3) // 4 - (years + 99) // 100 + (years + 399) // 400
    return int(365 * year + leap_day_count + _MONTH_STARTS[month - 1])


@compile_kernel(forceinline=True)
def _has_part(key: Bytes, start: int, stop: int, part: int) -> bool:
    """Return whether `key[start:]` begins with the separator of `part` and exactly two digits."""
    if _read_pair(key, start + 1, stop) == _INVALID or _is_digit(key, start + 3, stop):
        return False
    if _SEPARATORS[part] == _LETTER_T:
        return bool(key[start] | 0x20 == _LETTER_T or key[start] == _SPACE)
    return bool(key[start] == _SEPARATORS[part])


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
def _read_offset(key: Bytes, start: int, stop: int) -> int:
    """Return the seconds of `+hh[[:]mm[:ss]]` after an optional space: 0 if absent, or _INVALID."""
    start += start < stop and key[start] == _SPACE
    hours = _read_pair(key, start + 1, stop)
    if hours == _INVALID or (key[start] != _PLUS and key[start] != _MINUS):
        return 0
    minute_start = start + 3 + (start + 3 < stop and key[start + 3] == _COLON)
    minutes, seconds = _read_pair(key, minute_start, stop), _read_pair(key, minute_start + 3, stop)
    if minutes == _INVALID:
        minutes = seconds = 0
    elif seconds == _INVALID or key[minute_start + 2] != _COLON:
        seconds = 0
    if hours > 23 or minutes > 59 or seconds > 59:
        return _INVALID
    return (3600 * hours + 60 * minutes + seconds) * (1 if key[start] == _PLUS else -1)


@compile_kernel(forceinline=True)
def _read_pair(key: Bytes, start: int, stop: int) -> int:
    """Return the number of the two digits at `start`, or _INVALID."""
    if _is_digit(key, start, stop) and _is_digit(key, start + 1, stop):
        return int(10 * (np.int64(key[start]) - _ZERO) + np.int64(key[start + 1]) - _ZERO)
    return _INVALID


@compile_kernel(forceinline=True)
def _is_digit(key: Bytes, offset: int, stop: int) -> bool:
    return bool(offset < stop and _ZERO <= key[offset] <= _NINE)
