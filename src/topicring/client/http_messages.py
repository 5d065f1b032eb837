"""HTTP/1.1 messages of the blocking client. llhttp, through httptools, does the framing.

`http.client` parses headers as an email, which took half of a query's CPU in the client.
"""

import re

import httptools

from topicring.runtime.proxies import MAX_RESPONSE_HEAD_BYTES

_UNSAFE_VALUE_PATTERN = re.compile(r"[^\t -~]")


class InvalidResponseError(OSError):
    """The bytes are no HTTP response, or end before its last one."""


def format_request_head(
    method: str, target: str, host: str, headers: dict[str, str], body: bytes | None
) -> bytes:
    """`target` and `host` must be encoded. The error for a header never shows its value."""
    lines = [f"{method} {target} HTTP/1.1\r\nHost: {host}\r\nAccept-Encoding: identity\r\n"]
    if body is not None or method == "POST":
        lines.append(f"Content-Length: {len(body or b'')}\r\n")
    for name, value in headers.items():
        if _UNSAFE_VALUE_PATTERN.search(value):
            raise ValueError(f"the header {name} must be printable ASCII")
        lines.append(f"{name}: {value}\r\n")
    return ("".join(lines) + "\r\n").encode("ascii")


class ResponseParser:
    """Parses one final response, after any informational ones. httptools calls `on_*`."""

    def __init__(self) -> None:
        self.status = 0  # Until the head of the final response is complete.
        self.body_parts: list[bytes] = []
        self.is_complete = False
        self.is_keep_alive = False
        self._headers: dict[bytes, bytes] = {}  # By lowercase name. Commas join repeated ones.
        self._head_bytes = 0  # Received since the last byte of the body.
        self._parser = httptools.HttpResponseParser(self)
        self._parser.set_dangerous_leniencies(lenient_optional_cr_before_lf=True)

    def feed_data(self, data: bytes) -> None:
        """An empty `data` is the end of the input. Raises InvalidResponseError."""
        if not data:
            self._end_input()
            return
        self._head_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserCallbackError as error:  # From a signal handler, as for Ctrl-C.
            raise error.__context__ or error from None
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.is_keep_alive = False
            if not self.is_complete:
                raise InvalidResponseError(f"the response is no valid HTTP: {error}") from None
        if self._head_bytes > MAX_RESPONSE_HEAD_BYTES and not self.is_complete:
            raise InvalidResponseError(f"the headers exceed {MAX_RESPONSE_HEAD_BYTES} bytes")

    def get_header(self, name: str) -> str | None:
        value = self._headers.get(name.lower().encode())
        return None if value is None else value.decode("latin-1").strip()

    def close(self) -> None:
        del self._parser  # Breaks the reference cycle.

    def on_message_begin(self) -> None:
        self.is_keep_alive = False  # A second response would pass for that of the next request.
        if not self.status:
            self._headers = {}

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self.status:  # A trailer must not pass for a header.
            headers, name = self._headers, name.lower()
            headers[name] = b"%b, %b" % (headers[name], value) if name in headers else value

    def on_headers_complete(self) -> None:
        if not self.status and not 100 <= (status := self._parser.get_status_code()) < 200:
            self.status = status

    def on_body(self, part: bytes) -> None:
        self._head_bytes = 0
        if not self.is_complete:
            self.body_parts.append(part)

    def on_message_complete(self) -> None:
        if self.status and not self.is_complete:
            self.is_complete, self.is_keep_alive = True, self._parser.should_keep_alive()

    def _end_input(self) -> None:
        if not self.status:
            raise InvalidResponseError("the connection closed without a response")
        encodings = self._headers.get(b"transfer-encoding", b"").lower()
        if b"content-length" in self._headers or b"chunked" in encodings:
            byte_count = sum(map(len, self.body_parts))
            raise InvalidResponseError(
                f"the connection closed after {byte_count} bytes of the body"
            )
        self.is_complete = True
