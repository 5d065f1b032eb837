"""Receiving and sending bodies at the client's pace, under the transfer budget."""

import asyncio
import contextlib

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError

from topicring.model.errors import InvalidRequestError, OverloadedError, TooLargeError
from topicring.server.http.connections import STALL_TIMEOUT, TransferBudget
from topicring.server.http.responses import Response

# Bodies up to this size bypass the budget, since the number of connections bounds their total.
SMALL_BODY_BYTES = 64 << 10


class UnsupportedEncodingError(InvalidRequestError):
    http_status = 415


def check_body_encoding(request: web.BaseRequest) -> None:
    encoding = request.headers.get(hdrs.CONTENT_ENCODING)
    if encoding and encoding.lower() != "identity":
        raise UnsupportedEncodingError(
            f"Content-Encoding must be identity, got {encoding[:80]!r}; send the JSON uncompressed"
        )


def check_body_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise TooLargeError(f"body must be at most {max_bytes} bytes, got {byte_count}")


async def receive_body(
    request: web.BaseRequest, max_bytes: int, budget: TransferBudget
) -> bytearray:
    body = bytearray()
    with budget.open_transfer(request) as transfer:
        try:
            if request.headers.get(hdrs.EXPECT, "").lower() == "100-continue":
                await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            while not request.content.at_eof():
                async with asyncio.timeout(STALL_TIMEOUT):
                    body += await request.content.readany()
                check_body_size(len(body), max_bytes)
                if len(body) > SMALL_BODY_BYTES and not budget.reserve_bytes(transfer, len(body)):
                    raise OverloadedError("too many large bodies are in transfer; retry later")
        except (OSError, HttpProcessingError, web.RequestPayloadError) as error:
            raise InvalidRequestError(
                f"body is incomplete after {len(body)} bytes: {type(error).__name__}"
            ) from None
    return body


async def send_large_response(
    request: web.BaseRequest, response: Response, budget: TransferBudget, can_refuse: bool
) -> web.StreamResponse:
    """Send the body in chunks, so that the transport holds no copy and progress is observable."""
    body = response.body
    stream = web.StreamResponse(status=response.status, headers=response.headers)
    stream.content_length = len(body)
    with budget.open_transfer(request) as transfer, contextlib.suppress(ConnectionError):
        if not budget.reserve_bytes(transfer, len(body)) and can_refuse:
            raise OverloadedError("too many large bodies are in transfer; retry later")
        await stream.prepare(request)
        if request.method != hdrs.METH_HEAD:
            for offset in range(0, len(body), SMALL_BODY_BYTES):
                await stream.write(body[offset : offset + SMALL_BODY_BYTES])
                await asyncio.sleep(0)  # `write` waits only while the socket is full.
    return stream
