"""The HTTP server, and the steps of every request: route, authenticate, receive, admit, answer."""

import contextlib
import copy
import functools
import logging
from collections.abc import Sequence
from ssl import SSLContext

from topicring.coordinator.trace import Trace
from topicring.model import error_texts
from topicring.model.api import (
    DEFAULT_READ_TIMEOUT,
    DEFAULT_WRITE_TIMEOUT,
)
from topicring.model.errors import (
    ErrorReason,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    TopicringError,
    UnauthenticatedError,
    UnavailableError,
)
from topicring.model.request_id import generate_request_id, parse_request_id
from topicring.model.topic_space import check_topic_space
from topicring.runtime.memory_budget import BUDGET_ERRORS, Reservation
from topicring.runtime.overload import TARGET_LAG
from topicring.runtime.tasks import TaskSet
from topicring.server.http.bodies import Body, check_body_encoding, check_body_size, receive_body
from topicring.server.http.clients import ClientResolver, IpNetwork
from topicring.server.http.connections import BODY_CHUNK_BYTES, Connection, ConnectionManager
from topicring.server.http.cors import CorsPolicy
from topicring.server.http.inspection import InspectionHandlers, list_asset_operations
from topicring.server.http.listener import Listener
from topicring.server.http.openapi import build_openapi
from topicring.server.http.pacing import OperationPacer
from topicring.server.http.parameters import get_bearer_token, parse_integer, parse_parameters
from topicring.server.http.parsing import Request
from topicring.server.http.read_window import ReadWindow
from topicring.server.http.reads import ReadHandlers
from topicring.server.http.responses import Response, build_error_response, encode_json
from topicring.server.http.routing import Operation, RoutedRequest, Router
from topicring.server.http.slow_requests import SlowRequestLog
from topicring.server.http.tcp_state import measure_receive_age
from topicring.server.http.writes import WriteHandlers
from topicring.server.metrics import Metrics
from topicring.server.peer import Peer
from topicring.server.settings import DEFAULT_SLOW_REQUEST_MS
from topicring.server.supervisor.worker import Worker
from topicring.transport.address import parse_address
from topicring.trust.tokens import TokenVerifier

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT = 2.0
# The memory that a body takes while its request runs, as a multiple of its size. A write holds
# the body, its rows and their sorted copy. A read holds each number as a Python object.
_BODY_EXPANSIONS = {"write": 3, "read": 8}
_EMPTY_BODIES = (b"", b"{}", b"null")  # Some libraries send one with every request.


def _check_body(operation: Operation, body: Body) -> None:
    check_body_size(len(body), operation.max_body_bytes)
    if not operation.request_type and bytes(body).strip() not in _EMPTY_BODIES:
        raise InvalidRequestError(
            f"{operation.method} {operation.path} takes no body, got {len(body)} bytes; "
            "send its parameters in the query string"
        )


class HttpServer:
    def __init__(
        self,
        peer: Peer,
        verifier: TokenVerifier,
        listen_address: str,
        ssl_context: SSLContext | None,
        is_behind_tls_proxy: bool,
        trusted_proxies: Sequence[IpNetwork] = (),
        cors_origins: Sequence[str] = (),
        worker: Worker | None = None,
        slow_request_ms: int = DEFAULT_SLOW_REQUEST_MS,
    ) -> None:
        self._slow_duration = slow_request_ms / 1000
        self._slow_requests = SlowRequestLog()
        self._worker = worker
        self._runtime = peer.runtime
        self._admission = peer.coordinator.admission
        self._overload = self._admission.monitor
        self._verifier = verifier
        self._gossip = peer.gossip
        self._manifest = peer.manifest
        self._cors = CorsPolicy(cors_origins) if cors_origins else None
        self._host, self.port = parse_address(listen_address)
        self._ssl_context = ssl_context
        self._is_encrypted = ssl_context is not None or is_behind_tls_proxy
        self._metrics = metrics = Metrics(peer)
        self._budget = peer.runtime.memory_budget
        self._read_window = ReadWindow(
            self._overload, peer.runtime.get_time, peer.endpoint.probe_congestion
        )
        self.inspection = InspectionHandlers(peer, metrics, worker)
        self._operations = [
            *ReadHandlers(peer.manifest, peer.coordinator, metrics).list_operations(),
            *WriteHandlers(peer.manifest, peer.coordinator, verifier, metrics).list_operations(),
            *self.inspection.list_operations(),
            Operation("openapi", "GET", "/openapi.json", self._get_openapi, "local", dict),
            *list_asset_operations(),
        ]
        self._router = Router(self._operations)
        self._pacers = {
            operation.name: OperationPacer()
            for operation in self._operations
            if not operation.estimate_demand
        }
        self._clients = ClientResolver(trusted_proxies)
        self._tasks = TaskSet(is_critical=False)
        self._listener: Listener | None = None

    async def start(self) -> None:
        """Listen. Afterwards `port` is the bound port, also if the listen address had port 0."""
        self._connections = ConnectionManager(
            self._handle_request, self._budget, self._count_client_bytes
        )
        listener = Listener(self._connections, self._ssl_context, self._overload.is_lagging)
        if self._worker:
            listener.accept_passed_connections(self._worker.http_listener)
        else:
            self.port = await listener.start(self._host, self.port)
        self._listener = listener

    async def close(self) -> None:
        """Stop listening, and give requests in progress SHUTDOWN_TIMEOUT to finish."""
        if self._listener is not None:
            listener, self._listener = self._listener, None
            await listener.close()
            await self._connections.shutdown(SHUTDOWN_TIMEOUT)
            await self._tasks.close()
            self._read_window.close()

    def _handle_request(self, connection: Connection, request: Request) -> None:
        operations = self._router.find_operations(request.path)
        if (operation := operations.get(request.method)) is None:
            preflight = self._cors and self._cors.answer_preflight(request, operations)
            response = preflight or self._refuse_route(request, ", ".join(operations))
            connection.send_response(request, response)
            return
        call = RoutedRequest(
            operation, connection, request, self._runtime, self._runtime.get_time()
        )
        try:
            self._read_head(call)
        except Exception as error:
            self._finish_call(call, error)
            return
        if not request.is_complete:
            self._tasks.spawn(self._receive_body(call))
            return
        if operation.try_start is not None:
            connection.remember_head(request, functools.partial(self._repeat_call, copy.copy(call)))
        body, request.body = request.body, bytearray()
        self._start_call(call, body, call.start_time)

    def _repeat_call(self, first_call: RoutedRequest, body: bytes) -> None:
        """A peer at five times its capacity spends most of its time on this refusal."""
        admission, now = self._admission, self._runtime.get_time()
        may_refuse = now < admission.refusal_expiry and self._cors is None
        if may_refuse and (reason := admission.repeat_refusal(first_call.client, now)):
            response, name = self._report_error(OverloadedError(reason)), first_call.operation.name
            self._metrics.record_request(name, 429, 0.0, len(body), len(response.body))
            connection, request = first_call.connection, first_call.request
            self._connections.schedule_refusal(connection, request, response, first_call.timeout)
            return
        call = first_call.__copy__()  # type: ignore[attr-defined]
        call.start_time = now
        self._start_call(call, body, now)

    def _start_call(
        self, call: RoutedRequest, body: Body, now: float, has_slot: bool = False
    ) -> None:
        """Admit a request whose `body` is complete, and start it unless it is queued."""
        operation, call.body, call.body_bytes = call.operation, body, len(body)
        try:
            if len(body) > operation.max_body_bytes or not operation.request_type:
                _check_body(operation, body)
            needs_slot = operation.kind == "read" and not has_slot
            if needs_slot and not self._read_window.try_admit_read(
                call.connection, call.client, now
            ):
                self._tasks.spawn(self._start_in_turn(call, now))
                return
            if operation.estimate_demand:
                decode_body = operation.decode_body
                if decode_body is None or (demand := decode_body(call)) is None:
                    demand = operation.estimate_demand(len(body), body, call.parameters)
                call.ticket = self._admission.admit_request(call.client, demand, now)
                call.ticket.memory.add_bytes(_BODY_EXPANSIONS[operation.kind] * len(body))
            if call.request_id or self._overload.recent_lag > TARGET_LAG:
                self._subtract_socket_wait(call)
            call.deadline, ticket, try_start = now + call.timeout, call.ticket, operation.try_start
            if try_start and ticket and not ticket.is_queued and try_start(call, self._finish_call):
                return
        except OverloadedError as error:
            self._finish_call(call, error, is_refusal=True)
        except Exception as error:
            self._finish_call(call, error)
        else:
            self._tasks.spawn(self._run_call(call))

    async def _start_in_turn(self, call: RoutedRequest, arrival_time: float) -> None:
        memory = Reservation(self._budget, call.client)
        try:
            memory.add_bytes(len(call.body))
            await self._read_window.wait_for_slot(call.connection, call.client, call.timeout / 2)
        except TopicringError as error:
            self._finish_call(call, error)
            return
        finally:
            memory.release()
        now = self._runtime.get_time()
        call.timeout -= now - arrival_time
        self._start_call(call, call.body, now, has_slot=True)

    def _subtract_socket_wait(self, call: RoutedRequest) -> None:
        """A request may have waited in its socket while this process was paused or saturated."""
        if call.request_id:
            call.timeout -= call.connection.measure_request_age(call.request)
        elif self._overload.is_lagging():
            age = measure_receive_age(call.connection.transport)
            call.timeout = min(call.timeout, call.full_timeout - age)
            if call.timeout <= 0 and call.ticket is not None:
                raise OverloadedError("the request's timeout passed before this peer could read it")

    def _read_head(self, call: RoutedRequest) -> None:
        operation, request = call.operation, call.request
        call.timeout = DEFAULT_READ_TIMEOUT
        if operation.kind == "write":
            call.timeout = DEFAULT_WRITE_TIMEOUT
            self._authenticate_write(call)
        if request.query and operation.kind != "asset":
            call.parameters = parameters = parse_parameters(request, operation.parameters)
            call.timeout = parse_integer(parameters, "timeout_ms", int(call.timeout * 1000)) / 1000
            if "topic_space" in parameters:
                check_topic_space(self._manifest, parameters["topic_space"])
        if operation.request_type and b"content-encoding" in request.headers:
            check_body_encoding(request)
        call.full_timeout, call.client = call.timeout, self._identify_client(call)

    async def _run_call(self, call: RoutedRequest) -> None:
        try:
            self._finish_call(call, await self._run_handler(call))
        except Exception as error:
            self._finish_call(call, error)

    async def _run_handler(self, call: RoutedRequest) -> Response:
        if call.ticket is not None and call.ticket.is_queued:
            await call.ticket.wait_for_turn(call.timeout)
        if call.claims is not None:
            await self._wait_for_revocations(call)
            self._verify_token(call)  # It may have been revoked since the head arrived.
        if pacer := self._pacers.get(call.operation.name):
            return await pacer.run_call(call, call.client)
        trace = Trace()
        try:
            return await call.operation.handler(call)
        finally:
            call.peer_calls = trace.close()

    async def _receive_body(self, call: RoutedRequest) -> None:
        operation, request = call.operation, call.request
        try:
            # llhttp accepts any number of leading zeros, and `int` at most 4,300 digits.
            declared_bytes = int(request.get_header(b"content-length").lstrip("0") or 0)
            check_body_size(declared_bytes, operation.max_body_bytes)
            # Refuse before the transfer, but hold no admission during it: the client sets its pace.
            memory, expansion = Reservation(self._budget, call.client), 1
            if operation.estimate_demand:
                demand = operation.estimate_demand(declared_bytes, b"", {})
                self._admission.check_limits(call.client, demand, self._runtime.get_time())
                memory.owner, expansion = (call.client, demand[0]), _BODY_EXPANSIONS[operation.kind]
                memory.add_bytes(expansion * declared_bytes)
                memory.release()
            body = await receive_body(
                call.connection, request, operation.max_body_bytes, memory, expansion
            )
        except Exception as error:
            self._finish_call(call, error)
        else:
            self._start_call(call, body, self._runtime.get_time())

    def _finish_call(
        self, call: RoutedRequest, outcome: Response | Exception, is_refusal: bool = False
    ) -> None:
        """Release what the call holds first, since the client sets the pace of the response."""
        if (ticket := call.ticket) is not None:
            self._admission.release_request(ticket)
        call.ticket, call.body, call.decoded_body = None, b"", None
        if type(outcome) is Response and self._cors is None:
            response = outcome
        else:
            response = self._build_response(call, outcome)
        if response.status < 400:
            self._read_window.record_response(call.connection)
        else:  # Its body is small.
            self._read_window.discard_read(call.connection)
        duration, name = self._runtime.get_time() - call.start_time, call.operation.name
        if duration > self._slow_duration:
            is_shedding = self._overload.compute_entry_level() > 0
            response = self._slow_requests.log_request(call, response, duration, is_shedding)
        sent_bytes = response.count_bytes()
        self._count_client_bytes(call.connection, sent_bytes)
        if sent_bytes > BODY_CHUNK_BYTES or response.parts:
            memory = Reservation(self._budget, ticket.memory.owner if ticket else call.client)
            self._start_large_response(call, response, memory)
            return
        self._metrics.record_request(name, response.status, duration, call.body_bytes, sent_bytes)
        if is_refusal:
            self._connections.schedule_refusal(
                call.connection, call.request, response, call.timeout
            )
        else:
            call.connection.send_response(call.request, response)

    def _count_client_bytes(self, connection: Connection, byte_count: int) -> None:
        if connection.remote_address != connection.local_address:
            self._overload.client_bytes += byte_count

    def _build_response(self, call: RoutedRequest, outcome: Response | Exception) -> Response:
        if isinstance(outcome, Response):
            response = outcome
        elif isinstance(outcome, TopicringError):
            response = self._report_error(outcome)
            # Its frames may refer to it again, and would hold their data until a full collection.
            outcome.__traceback__ = outcome.__context__ = outcome.__cause__ = None
        else:
            logger.error("operation %s failed", call.operation.name, exc_info=outcome)
            error_type = OutcomeUnknownError if call.operation.kind == "write" else TopicringError
            response = self._report_error(error_type("internal error; see the peer's log"))
        if self._cors:
            return self._cors.add_headers(response, call.request, call.operation)
        return response

    def _start_large_response(
        self, call: RoutedRequest, response: Response, memory: Reservation
    ) -> None:
        """Reserve before any other request can take the bytes that the call has just released."""
        try:
            memory.expect_bytes(response.count_bytes())
        except BUDGET_ERRORS as error:
            # 429 promises that nothing was written, so the response to a write is always sent.
            if call.operation.kind != "write":
                self._finish_call(call, error)
                return
        self._tasks.spawn(self._send_large_response(call, response, memory))

    async def _send_large_response(
        self, call: RoutedRequest, response: Response, memory: Reservation
    ) -> None:
        with memory.open_transfer(call.connection.abort):
            await call.connection.stream_response(call.request, response)
        duration, name = self._runtime.get_time() - call.start_time, call.operation.name
        sizes = call.body_bytes, response.count_bytes()
        self._metrics.record_request(name, response.status, duration, *sizes)

    def _identify_client(self, call: RoutedRequest) -> str:
        """A read needs no token, so an invalid one only leaves the client with its address."""
        request, forwarded_for = call.request, ""
        if call.claims is not None:
            return call.claims.token_id
        if b"authorization" in request.headers:
            with contextlib.suppress(UnauthenticatedError):
                token = request.get_header(b"authorization").partition(" ")[2].strip()
                return self._verifier.verify_token(token, self._runtime.get_wall_time()).token_id
        if b"x-forwarded-for" in request.headers:
            forwarded_for = request.get_header(b"x-forwarded-for")
        return self._clients.resolve_client(call.connection.remote_address, forwarded_for)

    async def _wait_for_revocations(self, call: RoutedRequest) -> None:
        gossip = self._gossip
        if not (gossip.has_shared_sets or await gossip.wait_for_shared_sets(call.get_timeout())):
            raise UnavailableError(
                "nothing was written: this peer has reached no voter since it started, so it may "
                "lack the ring's revocations"
            )

    def _verify_token(self, call: RoutedRequest) -> None:
        call.token = get_bearer_token(call.connection, call.request, self._is_encrypted)
        call.claims = self._verifier.verify_token(call.token, self._runtime.get_wall_time())

    def _authenticate_write(self, call: RoutedRequest) -> None:
        request, wall_time = call.request, self._runtime.get_wall_time()
        self._verify_token(call)
        if b"idempotency-key" in request.headers:
            call.request_id = parse_request_id(request.get_header(b"idempotency-key"))
        else:
            call.request_id = generate_request_id(wall_time, self._runtime.rng)

    def _refuse_route(self, request: Request, allowed_methods: str) -> Response:
        if not allowed_methods:
            message = f"{error_texts.UNKNOWN_PATH}{request.path[:200]!r}; see /openapi.json"
            return self._report_error(NotFoundError(message, reason=ErrorReason.UNKNOWN_PATH))
        message = f"method must be one of {allowed_methods}, got {request.method}"
        response = self._report_error(InvalidRequestError(message))
        return Response(response.body, 405, (*response.headers, ("Allow", allowed_methods)))

    def _report_error(self, error: TopicringError) -> Response:
        self._metrics.record_error(error.code)
        return build_error_response(error)

    async def _get_openapi(self, call: RoutedRequest) -> Response:
        """Return this description."""
        return Response(self._openapi_document)

    @functools.cached_property
    def _openapi_document(self) -> bytes:
        return encode_json(build_openapi(self._operations, self._manifest))
