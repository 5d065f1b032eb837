"""Client connections: one request at a time, and bounds on what slow or stalled clients can hold.

At a bound, the oldest holder is disconnected rather than the newest client refused: otherwise a
few stalled clients would lock everyone else out. See journal/http-server.md.
"""

import asyncio
import heapq
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from typing import cast

import msgspec

from topicring.model.api import MAX_BODY_BYTES
from topicring.model.connection_id import format_id_headers
from topicring.model.errors import InvalidRequestError
from topicring.runtime.memory_budget import (
    BUDGET_ERRORS,
    UNCOUNTED_BYTES,
    MemoryBudget,
    Reservation,
)
from topicring.runtime.tasks import Signal
from topicring.server.http.parsing import (
    HEAD_END,
    TAIL_BYTES,
    Request,
    RequestParser,
    build_head_template,
    count_line_end_bytes,
)
from topicring.server.http.responses import Response, build_error_response, format_head
from topicring.server.http.tcp_state import (
    StallClock,
    has_unread_input,
    measure_receive_age,
)
from topicring.server.http.tls import TlsTransport
from topicring.transport.sockets import count_unacknowledged_bytes, limit_connection_count

MAX_CONNECTIONS = 4096
CONNECTION_DESCRIPTOR_SHARE = 1 / 4
# Also bounds the time to send a request's headers. Longer than the 60 s of common proxies.
KEEPALIVE_TIMEOUT = 120.0
# For a TLS handshake, and for a request or response body that makes no progress.
STALL_TIMEOUT = 15.0
# For a last response that only the kernel still holds, and that makes no progress.
LINGER_TIMEOUT = 120.0
# Parsing stops at the first slice that completes a request, which bounds the pipelined ones.
PARSE_SLICE_BYTES = 8 << 10
# Each chunk or trailer costs a call. After this many, a connection waits for its turn to parse.
MAX_CALLBACKS_PER_TURN = 256
MAX_PARSING_TURNS_PER_ITERATION = 2
# A refused body is discarded so that its connection stays usable. A longer one closes it.
MAX_DISCARDED_BYTES = 2 * MAX_BODY_BYTES
# The unit in which large bodies are received and sent.
BODY_CHUNK_BYTES = 64 << 10
# A client that ignores Retry-After resends as soon as it is refused. With thousands of connections,
# it would make each loop iteration, and so each step of every other request, take 50 ms or more.
MAX_REFUSALS_PER_ITERATION = 32
MAX_REFUSAL_DELAY = 0.25  # Or half of its timeout. An older one is sent beyond that limit.
# A client that keeps its rate opens a connection for each held one, which costs more than refusals.
REFUSALS_PER_NEW_CONNECTION = 16


class _KnownHead(msgspec.Struct):
    """The head of a connection's last query. A client usually repeats it with another length."""

    template: bytes
    request: Request
    start_request: Callable[[bytes], None]  # Takes the body.


def _split_body(response: Response) -> Iterator[bytes]:
    """Yield chunks of BODY_CHUNK_BYTES, and a shorter last one."""
    chunk = b""
    for part in (response.body, *(response.parts or ())):
        offset = 0
        while (end := offset + BODY_CHUNK_BYTES - len(chunk)) <= len(part):
            yield chunk + part[offset:end]
            chunk, offset = b"", end
        chunk += part[offset:]
    if chunk:
        yield chunk


class Connection(asyncio.Protocol):
    """Passes each request to the manager's handler, which must send exactly one response.

    Reading pauses while received bytes wait for an earlier request, or for their handler.
    """

    transport: asyncio.Transport
    _idle_timer: asyncio.TimerHandle

    def __init__(self, manager: "ConnectionManager") -> None:
        self.remote_address = self.local_address = ""
        self._id_headers = b""
        self._manager = manager
        self._loop = manager.loop
        self._parser = RequestParser()
        self._unparsed = b""
        self._last_bytes = b""  # The end of the input so far.
        self._sole_input = b""  # While it is parsed: input that found the connection idle.
        self._known_head: _KnownHead | None = None
        self._may_skip_parser = False  # All input has been parsed, and the client is reading.
        self._has_backlog = False  # Input has waited since reading paused for an earlier request.
        self._request: Request | None = None  # Started, and not yet answered.
        self._idle_since = self._loop.time()
        self._is_closing = False  # No further request starts.
        self._is_flushing = False  # The transport closes once its write buffer is empty.
        self._is_reading_paused = False
        self._has_received_eof = False
        self._is_parsing_deferred = False
        # Serves a request that waits for its client's earlier ones. It ends with the connection.
        self.queued_task: asyncio.Task[None] | None = None
        self._stall_timer: asyncio.TimerHandle | None = None  # Set while writing is paused.
        self._progress = Signal()
        self._input_memory: Reservation | None = None  # For large heads, and unparsed input.

    def remember_head(self, request: Request, start_request: Callable[[bytes], None]) -> None:
        """Pass the body of the next request to `start_request`, if it repeats this head.

        Call it before the body of the complete `request` is taken. Not for a write, whose age the
        general parser bounds.
        """
        template = build_head_template(self._sole_input, request)
        if template is not None and request.is_keep_alive and self._is_input_parsed():
            self._known_head = _KnownHead(template, request, start_request)

    def send_response(self, request: Request, response: Response) -> None:
        transport = self.transport
        if not transport.is_closing():
            if request.is_complete and response.status == 200:
                head = format_head(response, request.version, request.is_keep_alive)
            else:
                head = self._format_head(request, response)
            transport.write(head if request.method == "HEAD" else head + response.body)
        self._finish_request(request)

    async def stream_response(self, request: Request, response: Response) -> None:
        """Send the body in chunks, so that the transport holds no copy of it."""
        transport = self.transport
        if not transport.is_closing():
            transport.write(self._format_head(request, response))
        for chunk in () if request.method == "HEAD" else _split_body(response):
            await self._progress.wait_until(lambda: self._stall_timer is None)
            if transport.is_closing():
                break
            transport.write(chunk)
            await asyncio.sleep(0)
        self._finish_request(request)

    def send_continue(self) -> None:
        if not self.transport.is_closing():
            self.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    async def read_body(self, request: Request) -> bytearray:
        """Return the next bytes of the body, or none at its end. Raise OSError if it breaks off."""
        self._advance_requests()
        async with asyncio.timeout(STALL_TIMEOUT):
            await self._progress.wait_until(
                lambda: request.body or request.is_complete or self._has_input_ended()
            )
        if not (request.body or request.is_complete):
            raise ConnectionError(self._parser.failure or "the connection closed")
        chunk, request.body = request.body, bytearray()
        return chunk

    def measure_request_age(self, request: Request) -> float:
        """Return an upper bound on the seconds since the last byte of `request` reached this host.

        The kernel knows the age only of the connection's last byte.
        """
        age = measure_receive_age(self.transport)
        bound = self._loop.time() - request.input_time
        if bound > age and self._may_have_later_input(request):
            age = bound
        return self._manager.stall_clock.add_suspend_duration(age)

    def has_unacknowledged_bytes(self) -> bool:
        return count_unacknowledged_bytes(self.transport) > 0

    def is_waiting_for_client(self) -> bool:
        """Return whether the client, rather than this peer, causes the current wait."""
        if self.queued_task is not None:
            return True
        request = self._request
        return request is None or not request.is_complete or self._stall_timer is not None

    def close_after_response(self) -> None:
        if self._request is None:
            self._close_after_flush()
        else:
            self._request.is_keep_alive = False

    def resume_parsing(self) -> None:
        self._is_parsing_deferred, self._parser.callback_count = False, 0
        self._advance_requests()

    def abort(self) -> None:
        self._is_closing = True
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if address := transport.get_extra_info("peername"):
            own_address, tls = map(transport.get_extra_info, ("sockname", "ssl_object"))
            self.remote_address, self.local_address = address[0], own_address[0]
            self._id_headers = format_id_headers(tls, address, own_address)
        self._idle_timer = self._loop.call_later(KEEPALIVE_TIMEOUT, self._check_idle_time)
        self._manager.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing, self._is_flushing = True, False
        self._known_head = None  # Breaks the reference cycle.
        self._idle_timer.cancel()
        self._parser.close()
        self._release_input()
        self._manager.remove_connection(self)
        if self.queued_task is not None:
            self.queued_task.cancel()
        self.resume_writing()

    def data_received(self, data: bytes) -> None:
        if self._is_closing:
            return
        if self._may_skip_parser and self._request is None and (known := self._known_head):
            head, _, body = data.partition(HEAD_END)
            if body and head == known.template % len(body):
                self._request, start_request = known.request, known.start_request
                self._manager.connections.move_to_end(self)
                start_request(body)
                return
        self._manager.count_input(self, len(data))
        if self._has_backlog:
            self._has_backlog = has_unread_input(self.transport)
        else:
            self._parser.input_time = self._manager.stall_clock.get_input_time()
        if self._request is None and self._is_input_parsed():
            self._sole_input = data
        self._may_skip_parser, self._last_bytes = False, data[-TAIL_BYTES:]
        self._unparsed += data
        self._advance_requests()
        self._reserve_input()
        self._sole_input = b""
        self._may_skip_parser = self._stall_timer is None and self._is_input_parsed()

    def eof_received(self) -> bool:
        """A client that has only ended its input gets its responses."""
        self._has_received_eof = True
        if self._is_closing:
            self._close_after_flush()
        else:
            self._advance_requests()
        return True

    def pause_writing(self) -> None:
        self._may_skip_parser = False  # The next request must wait until the client reads.
        self._check_progress(None)

    def resume_writing(self) -> None:
        if self._stall_timer is not None:
            self._stall_timer.cancel()
            self._stall_timer = None
        self._progress.notify()
        self._loop.call_soon(self.transport.close if self._is_flushing else self._advance_requests)

    def _advance_requests(self) -> None:
        """Parse what may be parsed, and start the next request if none is in progress."""
        if self._is_closing:
            return
        parser, requests, started = self._parser, self._parser.requests, None
        data, offset = self._unparsed, 0
        while offset < len(data) and not parser.failure:
            first = self._request or (requests[0] if requests else None)
            if first is not None and first.is_complete:
                break
            if parser.callback_count > MAX_CALLBACKS_PER_TURN:
                if not self._is_parsing_deferred:
                    self._is_parsing_deferred = True
                    self._manager.defer_parsing(self)
                break
            parser.feed_data(data[offset : offset + PARSE_SLICE_BYTES])
            offset += PARSE_SLICE_BYTES
        if parser.discarded_bytes > MAX_DISCARDED_BYTES:
            self._start_lingering()
            return
        self._unparsed = data[offset:]
        is_blocked = bool(self._unparsed or parser.failure)
        if (request := self._request) is not None:
            self._progress.notify()
        elif requests and self._stall_timer is None:
            request = self._request = started = requests.popleft()
        elif parser.failure and not requests:
            self._refuse_malformed_request()
            return
        elif self._has_input_ended() and not requests:
            self._close_after_flush()
            return
        if requests or (request is not None and len(request.body) > BODY_CHUNK_BYTES):
            is_blocked = True
        if is_blocked != self._is_reading_paused:
            self._set_reading_paused(is_blocked)
        if started is not None:
            self._manager.start_request(self, started)

    def _reserve_input(self) -> None:
        """Disconnect if the input does not fit the budget."""
        byte_count = len(self._unparsed) + self._parser.count_head_bytes()
        if self._request is not None:
            byte_count += self._request.count_head_bytes()
        if byte_count <= UNCOUNTED_BYTES or self.transport.is_closing():
            self._release_input()
            return
        if (memory := self._input_memory) is None:
            memory = self._input_memory = Reservation(self._manager.budget, "input")
            memory.start_transfer(self.abort)
        try:
            memory.add_bytes(byte_count - memory.byte_count)
        except BUDGET_ERRORS:
            self.abort()

    def _release_input(self) -> None:
        if (memory := self._input_memory) is not None:
            self._input_memory = None
            memory.end_transfer()

    def _set_reading_paused(self, is_paused: bool) -> None:
        self._is_reading_paused = is_paused
        if is_paused:
            # A pause for the current request's own body delays nothing but that request.
            self._has_backlog |= self._parser.receiver is None or len(self._parser.requests) > 0
        elif self._has_backlog:
            self._has_backlog = has_unread_input(self.transport)
        if not self.transport.is_closing():
            (self.transport.pause_reading if is_paused else self.transport.resume_reading)()

    def _is_input_parsed(self) -> bool:
        """Return whether no byte follows the requests that have started."""
        parser = self._parser
        return not (parser.requests or parser.is_in_message or parser.failure or self._unparsed)

    def _may_have_later_input(self, request: Request) -> bool:
        if not self._is_input_parsed():
            return True
        # The parser skips empty lines between requests.
        line_end_bytes = count_line_end_bytes(self._last_bytes)
        has_sized_body = bool(request.get_header(b"content-length").lstrip("0"))
        own_bytes = request.line_end_bytes if has_sized_body else len(HEAD_END)
        is_own_end = line_end_bytes == own_bytes < len(self._last_bytes)
        return not is_own_end or has_unread_input(self.transport)

    def _has_input_ended(self) -> bool:
        is_exhausted = self._has_received_eof and not self._unparsed
        return is_exhausted or self._is_closing or bool(self._parser.failure)

    def _format_head(self, request: Request, response: Response) -> bytes:
        # After `Expect`, the next bytes may be either the refused body or another request.
        if not request.is_complete and (request.expects_continue() or self._parser.failure):
            request.is_keep_alive = False
        may_refuse_write = response.status != 200 and b"idempotency-key" in request.headers
        id_headers = self._id_headers if may_refuse_write else b""
        return format_head(response, request.version, request.is_keep_alive, id_headers)

    def _finish_request(self, request: Request) -> None:
        self._request, self._idle_since = None, self._loop.time()
        if self._input_memory is not None:
            self._reserve_input()
        if not request.is_complete:
            self._parser.receiver = None
        if request.is_keep_alive:
            if self._is_reading_paused or self._has_received_eof:
                self._loop.call_soon(self._advance_requests)
        elif isinstance(self.transport, TlsTransport):
            self._start_lingering()  # Unlike a FIN, the client's close_notify is input.
        elif count_unacknowledged_bytes(self.transport):
            self._start_lingering()  # Some clients send a line break after their request.
        elif request.is_complete and not self._is_reading_paused:
            self.close_after_response()
        else:
            self._start_lingering()

    def _refuse_malformed_request(self) -> None:
        error = InvalidRequestError(f"malformed HTTP request: {self._parser.failure}")
        response = build_error_response(error)
        if not self.transport.is_closing():
            self.transport.write(format_head(response, "1.1", False) + response.body)
        self._start_lingering()

    def _start_lingering(self) -> None:
        """Closing with unread input would reset the connection, and could destroy the response."""
        self._is_closing, self._unparsed = True, b""
        if self._has_received_eof:
            self._close_after_flush()
        elif not self.transport.is_closing():
            self._set_reading_paused(False)
            self.transport.write_eof()
            self._idle_timer.cancel()
            self._schedule_linger_check(self._loop.time())

    def _schedule_linger_check(self, progress_time: float) -> None:
        byte_count = count_unacknowledged_bytes(self.transport)
        self._idle_timer = self._loop.call_later(
            STALL_TIMEOUT, self._check_lingering, byte_count, progress_time
        )

    def _check_lingering(self, previous_count: int, progress_time: float) -> None:
        """Input after the close, such as a close_notify, would discard what the kernel holds."""
        byte_count, now = count_unacknowledged_bytes(self.transport), self._loop.time()
        is_written = not self.transport.get_write_buffer_size()
        if 0 < byte_count < previous_count:
            self._schedule_linger_check(now)
        elif byte_count and is_written and now < progress_time + LINGER_TIMEOUT:
            self._schedule_linger_check(progress_time)
        else:
            self._close_after_flush()

    def _close_after_flush(self) -> None:
        """`transport.close` flushes without a timeout, and hides the client's progress."""
        self._is_closing = True
        if self.transport.is_closing():
            return
        if self.transport.get_write_buffer_size():
            self._is_flushing = True
            self.transport.set_write_buffer_limits(0)  # Pauses writing until the buffer is empty.
        else:
            self.transport.close()

    def _check_idle_time(self) -> None:
        idle_since = self._idle_since if self._request is None else math.inf
        delay = min(idle_since - self._loop.time(), 0) + KEEPALIVE_TIMEOUT
        if delay > 0:
            self._idle_timer = self._loop.call_later(delay, self._check_idle_time)
        elif count_unacknowledged_bytes(self.transport):
            self._start_lingering()
        else:
            self.close_after_response()

    def _check_progress(self, previous_count: int | None) -> None:
        # The kernel buffers megabytes, so writing may stay paused for long while the client reads.
        byte_count = count_unacknowledged_bytes(self.transport)
        if byte_count == previous_count:
            self.abort()
        else:
            self._stall_timer = self._loop.call_later(
                STALL_TIMEOUT, self._check_progress, byte_count
            )


class ConnectionManager:
    """The protocol factory. Past its limit it closes the least recently used idle connection."""

    def __init__(
        self,
        handle_request: Callable[[Connection, Request], None],
        budget: MemoryBudget,
        count_input: Callable[[Connection, int], None] = lambda *_: None,
    ) -> None:
        """`count_input` gets the received bytes, except those of a repeated query."""
        self.count_input = count_input
        self.budget = budget
        self.loop = asyncio.get_running_loop()
        self.connections: OrderedDict[Connection, None] = OrderedDict()  # By last use.
        self.stall_clock = StallClock(self.loop)
        self._handle_request = handle_request
        self._refusals: list[tuple[float, int, Connection, Request, Response]] = []  # A heap.
        self._refusal_numbers = itertools.count()
        self._refusal_count = 0  # Sent at once in this iteration.
        self._refusal_credit = 0  # For the next iteration, beyond its limit.
        self._deferred_connections: deque[Connection] = deque()
        self._connection_removed = Signal()

    def __call__(self) -> Connection:
        return Connection(self)

    def add_connection(self, connection: Connection) -> None:
        self.connections[connection] = None
        if self._refusals:
            self._refusal_credit += REFUSALS_PER_NEW_CONNECTION
        limit = limit_connection_count(MAX_CONNECTIONS, CONNECTION_DESCRIPTOR_SHARE)
        if len(self.connections) > limit:
            # If a request is in progress on every other connection, this is the new one.
            evicted = next(filter(Connection.is_waiting_for_client, self.connections))
            del self.connections[evicted]
            evicted.abort()

    def remove_connection(self, connection: Connection) -> None:
        self.connections.pop(connection, None)
        self._connection_removed.notify()

    def start_request(self, connection: Connection, request: Request) -> None:
        self.connections.move_to_end(connection)
        self._handle_request(connection, request)

    def defer_parsing(self, connection: Connection) -> None:
        if not self._deferred_connections:
            self.loop.call_soon(self._resume_parsing)
        self._deferred_connections.append(connection)

    def schedule_refusal(
        self, connection: Connection, request: Request, response: Response, timeout: float
    ) -> None:
        if not (self._refusal_count or self._refusals):
            self.loop.call_soon(self._send_refusals)
        if self._refusal_count < MAX_REFUSALS_PER_ITERATION and not self._refusals:
            self._refusal_count += 1
            connection.send_response(request, response)
            return
        due_time = self.loop.time() + min(MAX_REFUSAL_DELAY, timeout / 2)
        refusal = due_time, next(self._refusal_numbers), connection, request, response
        heapq.heappush(self._refusals, refusal)

    async def shutdown(self, timeout: float) -> None:
        """Give the requests in progress `timeout` to finish, then abort their connections."""
        self.stall_clock.close()
        for connection in list(self.connections):
            connection.close_after_response()
        await self._connection_removed.wait_for(lambda: not self.connections, timeout)
        for connection in list(self.connections):
            connection.abort()

    def _resume_parsing(self) -> None:
        deferred = self._deferred_connections
        turn_count = min(len(deferred), MAX_PARSING_TURNS_PER_ITERATION)
        resumed = [deferred.popleft() for _ in range(turn_count)]
        if deferred:
            self.loop.call_soon(self._resume_parsing)
        for connection in resumed:
            connection.resume_parsing()

    def _send_refusals(self) -> None:
        refusals, now = self._refusals, self.loop.time()
        count = self._refusal_count - self._refusal_credit
        self._refusal_count = self._refusal_credit = 0
        while refusals and (count < MAX_REFUSALS_PER_ITERATION or refusals[0][0] < now):
            Connection.send_response(*heapq.heappop(refusals)[2:])
            count += 1
        if refusals:
            self.loop.call_soon(self._send_refusals)
