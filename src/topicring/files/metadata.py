"""Comparison and truncation of metadata."""

import bisect
from collections.abc import Sequence
from typing import Any

import msgspec

_ELLIPSIS = "\N{HORIZONTAL ELLIPSIS}"


def _parse_float(text: str) -> float:
    value = float(text)
    return int(value) if value.is_integer() else value


_CANONICAL_DECODER = msgspec.json.Decoder(float_hook=_parse_float)


def is_same_json(first: bytes, second: bytes) -> bool:
    """Ignore key order and the spelling of numbers. Unlike `==` on values, 1 is not true."""
    return first == second or _canonicalize_json(first) == _canonicalize_json(second)


def is_same_value(cell: object, value: object) -> bool:
    """Return whether `cell` is the JSON value `value`, or its text."""
    encoded = msgspec.json.encode(value)
    if is_same_json(msgspec.json.encode(cell), encoded):
        return True
    try:
        return isinstance(cell, str) and is_same_json(cell.encode(), encoded)
    except (msgspec.DecodeError, RecursionError):
        return False


def truncate_fields(metadata: dict[str, Any], keys: Sequence[str], max_bytes: int) -> bytes | None:
    """Encode `metadata` with the strings at `keys` cut to the greatest common length that fits."""

    def encode_with_length(length: int) -> bytes:
        shortened = {
            key: metadata[key][:length] + _ELLIPSIS for key in keys if len(metadata[key]) > length
        }
        return msgspec.json.encode(metadata | shortened)

    def is_too_large(length: int) -> bool:
        return len(encode_with_length(length)) > max_bytes

    length = bisect.bisect_left(range(max_bytes), True, key=is_too_large) - 1
    return encode_with_length(length) if length > 0 else None


def _canonicalize_json(text: bytes) -> bytes:
    return msgspec.json.encode(_CANONICAL_DECODER.decode(text), order="sorted")
