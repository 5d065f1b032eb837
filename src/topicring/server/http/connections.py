"""Client connections, and the bounds on what slow or stalled ones can hold.

At a bound, the oldest holder is disconnected rather than the newest client refused: otherwise a
few stalled clients would lock everyone else out.
"""

import asyncio
import contextlib
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web

from topicring.coordinator.fair_queue import Ticket
from topicring.model.errors import InvalidRequestError
from topicring.runtime.environment import Runtime
from topicring.server.http.gate import Gate
from topicring.server.http.heads import RequestHead, RequestTracker
from topicring.server.http.responses import build_error_response
from topicring.server.http.sending import build_web_response
from topicring.server.http.tcp_state import count_unacknowledged_bytes
from topicring.transport.sockets import limit_connection_count

MAX_CONNECTIONS = 4096
CONNECTION_DESCRIPTOR_SHARE = 1 / 4
# Also bounds the time to send a request's headers. Longer than the 60 s of common proxies.
KEEPALIVE_TIMEOUT = 120.0
# For a TLS handshake, and for a request or response body that makes no progress.
STALL_TIMEOUT = 15.0
MAX_TRANSFER_BYTES = 128 << 20
# Younger transfers are never evicted, so that a burst of healthy ones cannot evict each other.
MIN_EVICTION_AGE = 2.0
# aiohttp queues 32 pipelined requests, or fewer once a body exceeds twice this size.
READ_BUFFER_BYTES = 4 << 10
# That back-pressure ignores headers. Only requests with over 16 KiB of them can reach this limit.
MAX_QUEUED_BYTES = 1 << 20
# Covers a request's method, version, whitespace and chunk sizes, which the parser discards.
FRAMING_BYTES = 2 << 10
# A client that ignores Retry-After resends as soon as it is refused. With thousands of connections,
# it would make each loop iteration, and so each step of every other request, take 50 ms or more.
MAX_REFUSALS_PER_ITERATION = 64


class Connection(web.RequestHandler):
    """aiohttp's protocol, with early refusals, JSON errors, and limits on stalls and pipelining."""

    manager: "ConnectionManager"
    remote_address = ""
    ticket: Ticket | None = None  # Of the request in progress.
    _refusal: bytes | None = None  # Not sent yet.
    _started_count = 0  # Of the requests that aiohttp has parsed.
    _stall_timer: asyncio.TimerHandle | None = None
    _last_body: StreamReader = EMPTY_PAYLOAD  # Of the last request that was started.
    _queued_bytes = 0  # Received for the requests after that one.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # aiohttp clears `self.transport` on close, while unsent bytes may still keep it open.
        self._open_transport = cast(asyncio.Transport, transport)
        self._tracker = RequestTracker()
        if address := transport.get_extra_info("peername"):
            self.remote_address = address[0]
        super().connection_made(transport)

    def connection_lost(self, exc: BaseException | None) -> None:
        if not self._request_in_progress:
            self.release_ticket()  # Its handler may never start.
        super().connection_lost(exc)

    def release_ticket(self) -> None:
        if self.ticket is not None:
            self.manager.gate.admission.release_request(self.ticket)
            self.ticket = None

    def data_received(self, data: bytes) -> None:
        if self._refusal is not None:
            self.send_refusal()  # Responses keep the order of their requests.
        head = self._tracker.feed_data(data) if data else None
        if head is not None and self._try_refuse(head, data):
            return
        if data and self._last_body.is_eof():
            self._queued_bytes += len(data)
            if self._queued_bytes > MAX_QUEUED_BYTES:
                self.abort()
                return
        super().data_received(data)

    def send_refusal(self) -> None:
        if self._refusal is not None and not self._open_transport.is_closing():
            self._open_transport.write(self._refusal)
        self._refusal = None

    def _try_refuse(self, head: RequestHead, data: bytes) -> bool:
        # Earlier responses come first, and a client that reads none must get back-pressure.
        if self._request_in_progress or self._request_count != self._started_count or self._paused:
            return False
        self.release_ticket()
        verdict = self.manager.gate.screen_request(self.remote_address, head, data)
        if isinstance(verdict, bytes):
            self._refusal = verdict
            self.manager.schedule_refusal(self)
            return True
        self.ticket = verdict
        return False

    def resume_reading(self, resume_parser: bool = True) -> None:
        # aiohttp resumes whenever a body is read, even if a queued request's body caused the pause.
        # `resume_parser` is False when that body is complete, which does end its pause.
        if not (resume_parser and self._queued_bytes):
            super().resume_reading(resume_parser)

    def dequeue_request(self, request: web.BaseRequest) -> None:
        """Stop counting the bytes of `request`, whose handler is starting."""
        self._started_count += 1
        self._last_body = body = request.content
        # No request is queued behind an incomplete body.
        byte_count = self._queued_bytes - body.total_bytes - FRAMING_BYTES if body.is_eof() else 0
        if byte_count > 0:
            byte_count -= len(request.raw_path) + sum(map(len, chain(*request.raw_headers)))
        self._queued_bytes = max(byte_count, 0)

    def is_waiting_for_client(self) -> bool:
        """Return whether the client, rather than this peer, has to act next."""
        if self._refusal is not None:
            return False
        return not self._request_in_progress or not self._last_body.is_eof() or self._paused

    def abort(self) -> None:
        self._open_transport.abort()

    def pause_writing(self) -> None:
        super().pause_writing()
        self._check_progress(None)

    def _check_progress(self, previous_count: int | None) -> None:
        # The kernel buffers megabytes, so writing may stay paused for long while the client reads.
        byte_count = count_unacknowledged_bytes(self._open_transport)
        if byte_count == previous_count:
            self.abort()
        else:
            loop = asyncio.get_running_loop()
            self._stall_timer = loop.call_later(STALL_TIMEOUT, self._check_progress, byte_count)

    def resume_writing(self) -> None:
        if self._stall_timer is not None:
            self._stall_timer.cancel()
        super().resume_writing()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if status != InvalidRequestError.http_status:
            return super().handle_error(request, status, exc, message)
        self.release_ticket()
        error = InvalidRequestError(f"malformed HTTP request: {message}")
        response = build_web_response(build_error_response(error))
        response.force_close()
        return response


class ConnectionManager(web.Server):
    """The protocol factory. Past its limit it closes the least recently used idle connection."""

    def __init__(
        self, handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], gate: Gate
    ) -> None:
        super().__init__(handler)
        self.gate = gate
        self._refused: deque[Connection] = deque()
        self._by_last_use: OrderedDict[web.RequestHandler, None] = OrderedDict()

    def __call__(self) -> Connection:
        connection = Connection(
            self,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]  # Documented, but not in the annotation.
            keepalive_timeout=KEEPALIVE_TIMEOUT,
            auto_decompress=False,
            read_bufsize=READ_BUFFER_BYTES,
            max_headers=64,
        )
        connection.manager = self
        return connection

    def schedule_refusal(self, connection: Connection) -> None:
        if not self._refused:
            self._loop.call_soon(self._send_refusals)
        self._refused.append(connection)

    def _send_refusals(self) -> None:
        for _ in range(min(len(self._refused), MAX_REFUSALS_PER_ITERATION)):
            self._refused.popleft().send_refusal()
        if self._refused:
            self._loop.call_soon(self._send_refusals)

    def start_request(self, request: web.BaseRequest) -> Connection:
        connection: Connection = request.protocol  # type: ignore[assignment]
        connection.dequeue_request(request)
        if connection in self._by_last_use:
            self._by_last_use.move_to_end(connection)
        return connection

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        super().connection_made(handler, transport)
        self._by_last_use[handler] = None
        limit = limit_connection_count(MAX_CONNECTIONS, CONNECTION_DESCRIPTOR_SHARE)
        if len(self._by_last_use) > limit:
            # If a request is in progress on every other connection, this is the new one.
            candidates = cast(Iterator[Connection], iter(self._by_last_use))
            evicted = next(filter(Connection.is_waiting_for_client, candidates))
            del self._by_last_use[evicted]
            evicted.abort()

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        super().connection_lost(handler, exc)
        self._by_last_use.pop(handler, None)

    async def shutdown(self, timeout: float | None = None) -> None:
        self.pre_shutdown()
        await super().shutdown(timeout)
        for connection in list(self._by_last_use):
            cast(Connection, connection).abort()


@dataclass(eq=False, slots=True)
class Transfer:
    connection: Connection
    start_time: float
    byte_count: int = 0


class TransferBudget:
    """Bounds the memory of the large bodies that are being received or sent."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._transfers: list[Transfer] = []  # Oldest first.
        self.byte_count = 0

    @contextlib.contextmanager
    def open_transfer(self, request: web.BaseRequest) -> Iterator[Transfer]:
        transfer = Transfer(cast(Connection, request.protocol), self._runtime.get_time())
        self._transfers.append(transfer)
        try:
            yield transfer
        finally:
            self._release_transfer(transfer)

    def reserve_bytes(self, transfer: Transfer, byte_count: int) -> bool:
        """Raise the share of `transfer` to `byte_count`. Return whether the total still fits."""
        self.byte_count += byte_count - transfer.byte_count
        transfer.byte_count = byte_count
        while self.byte_count > MAX_TRANSFER_BYTES:
            oldest = next((other for other in self._transfers if other is not transfer), None)
            if oldest is None or self._runtime.get_time() - oldest.start_time < MIN_EVICTION_AGE:
                return False
            self._release_transfer(oldest)
            oldest.connection.abort()
        return True

    def _release_transfer(self, transfer: Transfer) -> None:
        self.byte_count -= transfer.byte_count
        transfer.byte_count = 0
        if transfer in self._transfers:
            self._transfers.remove(transfer)
