"""Asynchronous HTTP on aiohttp."""

import asyncio
from ssl import SSLContext

import aiohttp

from topicring.client.effects import (
    CONNECT_TIMEOUT,
    HttpRequest,
    HttpResponse,
    Reply,
    TransportFailure,
)
from topicring.model.errors import InvalidRequestError


class AsyncTransport:
    def __init__(self, ssl_context: SSLContext | None) -> None:
        self._ssl_context = ssl_context
        # Created on first use, because it needs the running event loop.
        self._session: aiohttp.ClientSession | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    async def send_request(self, request: HttpRequest) -> Reply:
        loop = asyncio.get_running_loop()
        if self._session is None:
            self._loop = loop
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=self._ssl_context or True),
                cookie_jar=aiohttp.DummyCookieJar(),
                middlewares=(_prevent_resend,),
            )
        elif loop is not self._loop:
            raise InvalidRequestError(
                "this AsyncClient is open in another event loop; "
                "use `async with` inside each `asyncio.run`"
            )
        # Below the total, so that a failure to connect is never reported as an unknown outcome.
        connect_timeout = min(CONNECT_TIMEOUT, 0.9 * request.timeout)
        try:
            async with (
                asyncio.timeout(request.timeout),
                self._session.request(
                    request.method,
                    request.url + request.target,
                    data=request.body,
                    headers=request.headers,
                    allow_redirects=False,
                    timeout=aiohttp.ClientTimeout(sock_connect=connect_timeout),
                ) as response,
            ):
                retry_after = response.headers.get("Retry-After", "")
                return HttpResponse(response.status, await response.read(), retry_after)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            return TransportFailure(error, may_have_arrived=False)
        except (aiohttp.ClientError, OSError) as error:
            return TransportFailure(error, may_have_arrived=True)

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None


async def _prevent_resend(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Stop aiohttp from resending a DELETE after a disconnect, which hides an unknown outcome."""
    try:
        return await send_request(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error
