"""Turns one connection's bytes into requests. llhttp, through httptools, does the framing."""

import functools
import itertools
import re
from collections import deque
from urllib.parse import parse_qsl, unquote, urlsplit

import httptools
import msgspec

MAX_TARGET_BYTES = 8 << 10
MAX_HEADER_COUNT = 64
# Of consecutive bytes that are no body: a request's head, or a chunk's extensions and trailers.
MAX_HEAD_BYTES = 512 << 10
_CACHED_TARGET_COUNT = 64
HEAD_END = b"\r\n\r\n"
TAIL_BYTES = len(HEAD_END) + 1  # Enough to see whether an empty line follows a request.
_MAX_TEMPLATE_BYTES = 2048
_CONTENT_LENGTH_PATTERN = re.compile(rb"(?i)(\r\ncontent-length: )\d+(?=\r\n|$)")

QueryString = tuple[tuple[str, str], ...]


class Request(msgspec.Struct, gc=False):
    method: str
    path: str
    query: QueryString
    version: str
    is_keep_alive: bool
    headers: dict[bytes, bytes]  # By lowercase name. Commas join the values of a repeated header.
    body: bytearray  # Received, and not yet taken by `Connection.read_body`.
    is_complete: bool = False
    input_time: float = 0.0  # By the loop's clock, its last byte arrived no earlier.
    line_end_bytes: int = 0  # At the end of its body, once that is complete.

    def get_header(self, lowercase_name: bytes) -> str:
        return self.headers.get(lowercase_name, b"").decode(errors="replace").strip()

    def count_head_bytes(self) -> int:
        return sum(map(len, itertools.chain(self.headers, self.headers.values())))

    def expects_continue(self) -> bool:
        return self.version == "1.1" and self.get_header(b"expect").lower() == "100-continue"


class RequestParser:
    """Appends each request to `requests` once its head is complete. httptools calls `on_*`."""

    def __init__(self) -> None:
        self.requests: deque[Request] = deque()
        self.failure = ""  # Why the bytes after `requests` are no valid HTTP.
        self.receiver: Request | None = None  # Of the body in progress. None discards it.
        self.is_in_message = False
        self.callback_count = 0  # Of body parts and trailers. The connection resets it.
        self.discarded_bytes = 0  # Of the body in progress.
        self.input_time = 0.0  # The bytes being parsed arrived no earlier.
        self._parser = httptools.HttpRequestParser(self)
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._header_count = 0
        self._head_bytes = 0
        self._is_in_body = False
        self._replayed_head = b""

    def feed_data(self, data: bytes) -> None:
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            # Java's client, for one, offers HTTP/2. httptools then skips the request's body.
            self._parser = httptools.HttpRequestParser(self)
            self.feed_data(self._replayed_head + data[upgrade.args[0] :])
        except httptools.HttpParserCallbackError as error:
            self.failure = self.failure or str(error)
        except httptools.HttpParserError as error:
            self.failure = str(error)
        if self._head_bytes > MAX_HEAD_BYTES:
            self.failure = f"the headers exceed {MAX_HEAD_BYTES} bytes"

    def count_head_bytes(self) -> int:
        """Return about the memory of the heads whose requests have not started."""
        return sum(map(Request.count_head_bytes, self.requests), self._head_bytes)

    def close(self) -> None:
        del self._parser  # Breaks the reference cycle.

    def on_message_begin(self) -> None:
        self.is_in_message = True

    def on_url(self, part: bytes) -> None:
        self._target += part
        if len(self._target) > MAX_TARGET_BYTES:
            self._fail_parsing(f"the URL exceeds {MAX_TARGET_BYTES} bytes")

    def on_header(self, name: bytes, value: bytes) -> None:
        if self._is_in_body:
            self.callback_count += 1
            return  # A proxy does not check trailers, so they must not pass for headers.
        headers, name = self._headers, name.lower()
        headers[name] = b"%b,%b" % (headers[name], value) if name in headers else value
        self._header_count += 1
        if self._header_count > MAX_HEADER_COUNT:
            self._fail_parsing(f"a request may have at most {MAX_HEADER_COUNT} headers")

    def on_headers_complete(self) -> None:
        parser = self._parser
        if parser.should_upgrade():
            self._replayed_head = self._format_head_without_upgrade()
            return
        path, query = _split_target(self._target)
        self.receiver = request = Request(
            parser.get_method().decode(),
            path,
            query,
            parser.get_http_version(),
            parser.should_keep_alive(),
            self._headers,
            bytearray(),
        )
        self.requests.append(request)
        self._headers, self._is_in_body, self._head_bytes = {}, True, 0

    def on_body(self, part: bytes) -> None:
        self._head_bytes = 0
        self.callback_count += 1
        if self.receiver is not None:
            self.receiver.body += part
        else:
            self.discarded_bytes += len(part)

    def on_message_complete(self) -> None:
        if self.receiver is not None:
            self.receiver.is_complete, self.receiver.input_time = True, self.input_time
            self.receiver.line_end_bytes = count_line_end_bytes(self.receiver.body[-TAIL_BYTES:])
        self.is_in_message, self.discarded_bytes = False, 0
        self.receiver, self._target, self._headers = None, b"", {}
        self._is_in_body, self._header_count, self._head_bytes = False, 0, 0

    def _format_head_without_upgrade(self) -> bytes:
        method, version = self._parser.get_method(), self._parser.get_http_version().encode()
        if method == b"CONNECT":
            self._fail_parsing("this server is no proxy, and does not support CONNECT")
        fields = [b"%b: %b\r\n" % item for item in self._headers.items() if item[0] != b"upgrade"]
        return b"%b %b HTTP/%b\r\n%b\r\n" % (method, self._target, version, b"".join(fields))

    def _fail_parsing(self, reason: str) -> None:
        self.failure = reason
        raise ValueError(reason)  # Only an exception stops the parser.


def count_line_end_bytes(data: bytes | bytearray) -> int:
    return len(data) - len(data.rstrip(b"\r\n"))


def build_head_template(data: bytes, request: Request) -> bytes | None:
    """Return the head of `request` with `%d` as its length, if `data` was exactly that request.

    llhttp would accept the same head again with any other length, and give the same fields.
    """
    head, _, body = data.partition(HEAD_END)
    if len(head) > _MAX_TEMPLATE_BYTES or not body or body != request.body:
        return None
    template, count = _CONTENT_LENGTH_PATTERN.subn(rb"\1%d", head.replace(b"%", b"%%"))
    is_sized = request.headers.get(b"content-length") == b"%d" % len(body)
    return template if count == 1 and is_sized and template % len(body) == head else None


@functools.lru_cache(_CACHED_TARGET_COUNT)
def _split_target(target: bytes) -> tuple[str, QueryString]:
    text = target.decode(errors="surrogateescape")  # `parse_parameters` refuses invalid bytes.
    parts = urlsplit(f"//host{text}" if text.startswith("/") else text)
    query = parse_qsl(parts.query, keep_blank_values=True, errors="surrogateescape")
    return unquote(parts.path), tuple(query)
