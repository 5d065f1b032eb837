"""Recognizes plain HTTP/1.1 requests in a connection's bytes, without the work of serving them.

A refusal through aiohttp costs several times as much as its system calls. Anything that is not
certainly a plain request is left to aiohttp. See journal/admission-control.md.
"""

import functools
import re

import msgspec

MAX_HEAD_BYTES = 4096
_CACHED_HEAD_COUNT = 256

_HEAD = re.compile(r"([A-Z]+) (/[\w/.]*)(?:\?[!-~]*)? HTTP/1\.1((?:\r\n[\w-]+:[ -~]*)+)", re.ASCII)
# A page on another origin can read a refusal only if it has CORS headers.
_UNUSUAL_HEADERS = frozenset(("transfer-encoding", "expect", "upgrade", "origin"))


class RequestHead(msgspec.Struct, frozen=True, gc=False):
    method: str
    path: str
    content_length: int
    authorization: str
    forwarded_for: str


@functools.lru_cache(_CACHED_HEAD_COUNT)
def parse_head(head: bytes) -> RequestHead | None:
    """Return None unless the body has a known length, and the connection stays open after it."""
    if (match := _HEAD.fullmatch(head.decode("latin-1"))) is None:
        return None
    fields = [line.partition(":") for line in match[3].split("\r\n")[1:]]
    headers = {name.lower(): value.strip() for name, _, value in fields}
    length = headers.get("content-length", "0")
    if (
        len(headers) < len(fields)
        or not _UNUSUAL_HEADERS.isdisjoint(headers)
        or headers.get("connection", "keep-alive").lower() != "keep-alive"
        or not (length.isdigit() and len(length) < 10)
    ):
        return None
    authorization, forwarded_for = headers.get("authorization"), headers.get("x-forwarded-for")
    return RequestHead(match[1], match[2], int(length), authorization or "", forwarded_for or "")


class RequestTracker:
    """Follows the boundaries between one connection's requests, until one is unusual."""

    __slots__ = ("_missing_bytes",)

    def __init__(self) -> None:
        self._missing_bytes = 0  # Of the current body. Negative once the boundaries are unknown.

    def feed_data(self, data: bytes) -> RequestHead | None:
        """Return the head if `data` is exactly one whole request."""
        if self._missing_bytes:
            self._missing_bytes -= len(data)
            return None
        head_bytes = data.find(b"\r\n\r\n", 0, MAX_HEAD_BYTES)
        if head_bytes < 0 or (head := parse_head(data[:head_bytes])) is None:
            self._missing_bytes = -1
            return None
        self._missing_bytes = head_bytes + 4 + head.content_length - len(data)
        return None if self._missing_bytes else head
