"""Requests and responses, and their HTTP/1.1 wire format. llhttp does the parsing."""

import time
from collections import deque
from http import HTTPStatus
from urllib.parse import unquote

import httptools
import msgspec

from topicring.model.errors import InvalidRequestError

# Data is parsed only on demand and in slices, which bounds the requests that pipelining can queue.
SLICE_BYTES = 8 << 10
MAX_HEAD_BYTES = 32 << 10

_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}".encode() for status in HTTPStatus
}


class Request(msgspec.Struct, gc=False):
    method: str
    path: str
    query_string: str  # Still percent-encoded.
    headers: dict[bytes, bytes]  # By lower-case name.
    is_keep_alive: bool
    body: bytearray  # What has been parsed so far.
    is_complete: bool = False
    is_answered: bool = False

    def get_content_length(self) -> int:
        # llhttp has validated it, but allows more leading zeros than `int` does.
        return int(self.headers.get(b"content-length", b"").strip().lstrip(b"0") or 0)


class Response(msgspec.Struct, gc=False):
    body: bytes
    status: int = 200
    headers: tuple[bytes, ...] = (b"Content-Type: application/json",)  # Never a client's text.


def encode_head(response: Response, is_keep_alive: bool) -> bytes:
    return b"%b\r\n%b\r\nContent-Length: %d\r\nDate: %b\r\n%b\r\n" % (
        _STATUS_LINES[response.status],
        b"\r\n".join(response.headers),
        len(response.body),
        time.strftime("%a, %d %b %Y %H:%M:%S GMT", time.gmtime()).encode(),
        b"Connection: keep-alive\r\n" if is_keep_alive else b"Connection: close\r\n",
    )


class RequestParser:
    """Turns the bytes of one connection into `requests`, of which the last may be incomplete.

    httptools calls the `on_` methods.
    """

    def __init__(self) -> None:
        self.unparsed = bytearray()
        self.requests: deque[Request] = deque()
        self._parser = httptools.HttpRequestParser(self)
        self._failure: str | None = None
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._head_bytes = 0  # Also counts trailers and chunk extensions.
        self._request: Request | None = None  # Receives the body.

    def parse_slice(self) -> None:
        """Parse the start of `unparsed`. Malformed data makes the next call raise."""
        if self._head_bytes >= MAX_HEAD_BYTES:
            self._failure = f"headers must be at most {MAX_HEAD_BYTES} bytes"
        if self._failure is not None:
            raise InvalidRequestError(f"malformed HTTP request: {self._failure}")
        data = self.unparsed[:SLICE_BYTES]
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._decline_upgrade(head_end=upgrade.args[0])
        except httptools.HttpParserError as error:
            self._failure = str(error)
        else:
            del self.unparsed[:SLICE_BYTES]

    def on_url(self, fragment: bytes) -> None:
        self._target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        parser = self._parser
        if parser.should_upgrade():
            return
        path, query_string = _split_target(self._target)
        method, is_keep_alive = parser.get_method().decode(), parser.should_keep_alive()
        self._request = Request(
            method, path, query_string, self._headers, is_keep_alive, bytearray()
        )
        self.requests.append(self._request)
        self._target, self._headers, self._head_bytes = b"", {}, 0

    def on_body(self, fragment: bytes) -> None:
        if self._request is not None:
            self._request.body += fragment
            self._head_bytes = 0

    def on_message_complete(self) -> None:
        if self._request is not None:
            self._request.is_complete = True
            self._request, self._head_bytes = None, 0
            self._headers.clear()  # Trailers are ignored.

    def _decline_upgrade(self, head_end: int) -> None:
        """llhttp skips the body of a request that offers HTTP/2. Parse it without the offer."""
        if self._headers.pop(b"upgrade", None) is None:
            self._failure = "CONNECT is not supported"
            return
        method, version = self._parser.get_method(), self._parser.get_http_version().encode()
        lines = [b"%b %b HTTP/%b" % (method, self._target, version)]
        lines += map(b": ".join, self._headers.items())
        self.unparsed[:head_end] = b"\r\n".join([*lines, b"\r\n"])
        self._parser, self._target, self._headers = httptools.HttpRequestParser(self), b"", {}


def _split_target(target: bytes) -> tuple[str, str]:
    path, _, query_string = target.decode(errors="replace").partition("?")
    if not path.startswith("/"):  # The absolute form, which a client of a proxy sends.
        path = "/" + "".join(path.split("/", 3)[3:])
    return unquote(path), query_string
