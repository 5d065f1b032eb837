"""Asynchronous HTTP on aiohttp."""

import asyncio
import math
from collections import defaultdict
from ssl import SSLContext
from types import SimpleNamespace
from typing import cast
from urllib.parse import urlsplit

import aiohttp
from aiohttp.connector import Connection

from topicring.client.connection_slots import KEEPALIVE_TIMEOUT, ConnectionSlots, Slot
from topicring.client.effects import (
    CONNECT_TIMEOUT,
    HttpRequest,
    HttpResponse,
    Reply,
    TransportFailure,
    check_picklable,
)
from topicring.model.connection_id import (
    CONNECTION_ID_HEADER,
    compute_connection_id,
    is_direct_response,
)
from topicring.model.errors import InvalidRequestError
from topicring.runtime.proxies import Proxy, ProxyError, ProxySettings

# Further requests wait for a connection. For each peer, so that a silent one cannot block failover.
MAX_CONNECTIONS_PER_PEER = 256


class _Attempt:
    def __init__(self, slots: ConnectionSlots, slot: Slot) -> None:
        self.is_sent = False  # Whether the request got a connection.
        self._slots, self._slot = slots, slot

    def mark_as_sent(self) -> None:
        self.is_sent = True
        if self._slot is Slot.OPENING:
            self._slot = Slot.CONNECTED
            self._slots.finish_opening()

    def release_slot(self, reply: Reply | None) -> None:
        is_unused = reply is None and not self.is_sent
        self._slots.release_slot(self._slot, is_unused or isinstance(reply, HttpResponse))


class AsyncTransport:
    def __init__(self, ssl_context: SSLContext | None) -> None:
        self._ssl_context = ssl_context
        self._proxies = ProxySettings()
        # Created on first use, because it needs the running event loop.
        self._session: aiohttp.ClientSession | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._slots: defaultdict[str, ConnectionSlots] = defaultdict(  # By URL.
            lambda: ConnectionSlots(MAX_CONNECTIONS_PER_PEER)
        )

    def __reduce__(self) -> tuple[object, ...]:
        check_picklable(self._ssl_context)
        return AsyncTransport, (None,)

    async def send_request(self, request: HttpRequest) -> Reply:
        session = self._open_session()
        while True:
            url, slots, reply = request.url, self._slots[request.url], None
            free_slot = slots.try_acquire_slot()
            try:
                attempt = _Attempt(
                    slots, free_slot or await slots.wait_for_slot(request.queue_timeout)
                )
            except TimeoutError:
                message = f"this client's connections stayed in use, or {url} is slow to accept one"
                return TransportFailure(TimeoutError(message), may_have_arrived=False)
            try:
                if session.closed:
                    return TransportFailure(OSError("the client is closed"), may_have_arrived=False)
                request = request if free_slot else request.rebuild()
                if request.url == url:
                    proxy = self._proxies.find_proxy(url)
                    reply = await _exchange_messages(session, request, proxy, attempt)
                    return reply
            except ProxyError as error:
                return TransportFailure(error, may_have_arrived=False)
            finally:
                attempt.release_slot(reply)

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    def _open_session(self) -> aiohttp.ClientSession:
        loop = asyncio.get_running_loop()
        if self._session is None:
            self._loop = loop
            self._slots.clear()  # A waiter belongs to one event loop.
            tracing = aiohttp.TraceConfig()
            tracing.on_connection_create_end.append(_mark_as_sent)
            tracing.on_connection_reuseconn.append(_mark_as_sent)
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    ssl=self._ssl_context or True, limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT
                ),
                cookie_jar=aiohttp.DummyCookieJar(),
                trace_configs=[tracing],
                response_class=_Response,
            )
        elif loop is not self._loop:
            raise InvalidRequestError(
                "this AsyncClient is open in another event loop; "
                "use `async with` inside each `asyncio.run`"
            )
        return self._session


async def _exchange_messages(
    session: aiohttp.ClientSession, request: HttpRequest, proxy: Proxy | None, attempt: _Attempt
) -> Reply:
    # Half, so that a request that was slow to connect still has time for its reply.
    timeout = aiohttp.ClientTimeout(
        connect=request.timeout / 2, sock_connect=CONNECT_TIMEOUT, ceil_threshold=math.inf
    )
    headers = request.headers
    forwarding_proxy = proxy if proxy and urlsplit(request.url).scheme == "http" else None
    if forwarding_proxy:
        headers = headers | forwarding_proxy.build_forwarding_headers()
    try:
        async with (
            asyncio.timeout(request.timeout),
            session.request(
                request.method,
                request.url + request.target,
                data=request.body,
                headers=headers,
                proxy=f"http://{proxy.address}" if proxy else None,
                proxy_headers=proxy.headers if proxy else None,
                allow_redirects=False,
                timeout=timeout,
                middlewares=(_send_once,),
                trace_request_ctx=attempt,
            ) as response,
        ):
            retry_after = response.headers.get("Retry-After", "")
            is_direct = cast(_Response, response).is_direct
            body = await response.read()
            return HttpResponse(response.status, body, retry_after, is_direct, forwarding_proxy)
    except (aiohttp.ClientError, OSError) as error:
        if proxy and isinstance(error, aiohttp.ClientHttpProxyError):
            return TransportFailure(proxy.build_refusal(error.status), may_have_arrived=False)
        if proxy and not (attempt.is_sent or isinstance(error, aiohttp.ClientSSLError)):
            return TransportFailure(proxy.build_failure(error), may_have_arrived=False)
        return TransportFailure(error, may_have_arrived=attempt.is_sent)


class _Response(aiohttp.ClientResponse):
    """Inspects its connection, which aiohttp releases before it returns a short response."""

    is_direct = False

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        names, transport = ("ssl_object", "sockname", "peername"), connection.transport
        tls, *addresses = map(transport.get_extra_info, names) if transport else [None] * 3
        await super().start(connection)
        if CONNECTION_ID_HEADER in self.headers and all(addresses):
            connection_id = compute_connection_id(tls, *addresses)
            self.is_direct = is_direct_response(self.headers.get, connection_id)
        return self


async def _mark_as_sent(_: aiohttp.ClientSession, context: SimpleNamespace, __: object) -> None:
    context.trace_request_ctx.mark_as_sent()


async def _send_once(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp would resend a DELETE after a disconnect, which hides an unknown outcome."""
    try:
        return await send_request(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error
