"""Converts a `Response` into the object that aiohttp sends."""

import functools
from http import HTTPStatus
from wsgiref.handlers import format_date_time

from aiohttp import HttpVersion11, hdrs, web

from topicring.server.http.responses import Headers, Response


class _SerializedResponse(web.StreamResponse):
    """A whole HTTP message, after which the connection stays open.

    `web.Response` runs about 20 more functions to produce the same bytes; see journal/query-cpu.md.
    """

    keep_alive = True

    def __init__(self, message: bytes) -> None:
        # The base class's state serves only the members that this class overrides.
        self._message = message

    async def prepare(self, request: web.BaseRequest) -> None:
        await request.writer.write_eof(self._message)

    async def write_eof(self, data: bytes = b"") -> None:
        """`prepare` has written everything."""


def convert_response(
    request: web.BaseRequest, response: Response, wall_time: float
) -> web.StreamResponse:
    """HEAD, HTTP/1.0 and `Connection: close` change the message, and are left to `web.Response`."""
    if request.keep_alive and request.version == HttpVersion11 and request.method != hdrs.METH_HEAD:
        return _SerializedResponse(serialize_response(response, int(wall_time)))
    return build_web_response(response)


def serialize_response(response: Response, unix_time: int) -> bytes:
    head, body = _format_head(response.status, response.headers), response.body
    date = _format_date(unix_time)
    return b"%bDate: %b\r\nContent-Length: %d\r\n\r\n%b" % (head, date, len(body), body)


def build_refusal(request: web.BaseRequest, response: Response) -> web.Response:
    """After `Expect`, the next bytes may be either the refused body or another request."""
    refusal = build_web_response(response)
    if hdrs.EXPECT in request.headers and not request.content.is_eof():
        refusal.force_close()
    return refusal


def build_web_response(response: Response) -> web.Response:
    return web.Response(body=response.body, status=response.status, headers=response.headers)


@functools.lru_cache(maxsize=64)
def _format_head(status: int, headers: Headers) -> bytes:
    fields = "".join(f"{name}: {value}\r\n" for name, value in headers)
    return f"HTTP/1.1 {status} {HTTPStatus(status).phrase}\r\n{fields}".encode()


@functools.lru_cache(maxsize=1)
def _format_date(unix_time: int) -> bytes:
    return format_date_time(unix_time).encode()
