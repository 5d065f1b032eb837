"""Listing cursors: a version byte, the next key, and a checksum that also covers the listing.

A cursor is valid on every peer of its exchange and never expires. It is not signed, since the index
is public.
"""

import base64
import re
import zlib

import msgspec

from topicring.curve.interval import KEY_BYTES
from topicring.model.errors import InvalidRequestError

_VERSION = b"\x02"
_CURSOR_PATTERN = re.compile(r"[A-Za-z0-9_-]{71}")

Listing = tuple[str, str | None, str | None]  # The exchange id, the publisher and the source.


def encode_cursor(key: bytes, listing: Listing) -> str:
    checksum = zlib.crc32(key + msgspec.json.encode(listing))
    return base64.urlsafe_b64encode(_VERSION + key + checksum.to_bytes(4)).decode().rstrip("=")


def decode_cursor(cursor: str, listing: Listing) -> bytes:
    if _CURSOR_PATTERN.fullmatch(cursor):
        key = base64.urlsafe_b64decode(cursor + "=")[1 : 1 + KEY_BYTES]
        if encode_cursor(key, listing) == cursor:
            return key
    raise InvalidRequestError(
        "cursor must be the next_cursor of a listing of this exchange with the same publisher and "
        f"source, got {cursor[:80]!r}"
    )
