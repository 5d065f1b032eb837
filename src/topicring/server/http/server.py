"""The HTTP listener, and the steps of every request: route, authenticate, admit, receive, answer.

It uses aiohttp's low-level server, without `Application`; see journal/http-server.md.
"""

import logging
from collections.abc import Sequence
from ssl import SSLContext

from aiohttp import hdrs, web

from topicring.model.api import DEFAULT_READ_TIMEOUT, DEFAULT_WRITE_TIMEOUT
from topicring.model.errors import (
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    TopicringError,
)
from topicring.model.request_id import generate_request_id, parse_request_id
from topicring.server.http.bodies import (
    SMALL_BODY_BYTES,
    check_body_encoding,
    check_body_size,
    receive_body,
    send_large_response,
)
from topicring.server.http.clients import ClientResolver, IpNetwork
from topicring.server.http.connections import Connection, ConnectionManager, TransferBudget
from topicring.server.http.cors import CorsPolicy
from topicring.server.http.gate import Gate
from topicring.server.http.inspection import InspectionHandlers, list_asset_operations
from topicring.server.http.listener import Listener
from topicring.server.http.openapi import build_openapi
from topicring.server.http.parameters import get_bearer_token, parse_integer, parse_parameters
from topicring.server.http.reads import ReadHandlers
from topicring.server.http.responses import Response, build_error_response, encode_json
from topicring.server.http.routing import Call, Operation, Router
from topicring.server.http.sending import build_refusal, build_web_response, convert_response
from topicring.server.http.tcp_state import measure_receive_age
from topicring.server.http.writes import WriteHandlers
from topicring.server.metrics import Metrics
from topicring.server.peer import Peer
from topicring.transport.address import parse_address
from topicring.trust.tokens import Claims, TokenVerifier

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT = 2.0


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
    ) -> None:
        self._runtime = peer.runtime
        self._admission = peer.coordinator.admission
        self._verifier = verifier
        self._manifest = peer.manifest
        self._cors = CorsPolicy(cors_origins) if cors_origins else None
        self._host, self.port = parse_address(listen_address)
        self._ssl_context = ssl_context
        self._is_encrypted = ssl_context is not None or is_behind_tls_proxy
        self._metrics = metrics = Metrics(peer)
        self._budget = TransferBudget(peer.runtime)
        self._operations = [
            *ReadHandlers(peer.manifest, peer.coordinator, metrics).list_operations(),
            *WriteHandlers(peer.manifest, peer.coordinator, metrics).list_operations(),
            *InspectionHandlers(peer, metrics).list_operations(),
            Operation("openapi", "GET", "/openapi.json", self._get_openapi, "local", dict),
            *list_asset_operations(),
        ]
        self._router = Router(self._operations)
        clients = ClientResolver(trusted_proxies)
        self._gate = Gate(peer.runtime, self._admission, self._router, verifier, clients, metrics)
        self._listener: Listener | None = None

    async def start(self) -> None:
        """Listen. Afterwards `port` is the bound port, also if the listen address had port 0."""
        self._connections = ConnectionManager(self._handle_request, self._gate)
        listener = Listener(self._connections, self._ssl_context)
        self.port = await listener.start(self._host, self.port)
        self._listener = listener

    async def close(self) -> None:
        """Stop listening, and give requests in progress SHUTDOWN_TIMEOUT to finish."""
        if self._listener is not None:
            listener, self._listener = self._listener, None
            await listener.close()
            await self._connections.shutdown(SHUTDOWN_TIMEOUT)

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        start_time = self._runtime.get_time()
        connection = self._connections.start_request(request)
        operations = self._router.find_operations(request.path)
        operation = operations.get(request.method)
        if operation is None:
            if self._cors and (preflight := self._cors.answer_preflight(request, operations)):
                return build_web_response(preflight)
            return build_refusal(request, self._refuse_route(request, ", ".join(operations)))
        try:
            response = await self._run_operation(operation, request, connection)
        except TopicringError as error:
            response = self._report_error(error)
        except Exception:
            logger.exception("operation %s failed", operation.name)
            error_type = OutcomeUnknownError if operation.kind == "write" else TopicringError
            response = self._report_error(error_type("internal error; see the peer's log"))
        finally:
            connection.release_ticket()
        duration = self._runtime.get_time() - start_time
        self._metrics.record_request(operation.name, response.status, duration)
        traffic = self._metrics.http_traffic
        traffic.received_bytes += request.content.total_bytes
        if isinstance(response, Response):
            traffic.sent_bytes += len(response.body)
            if self._cors:
                response = self._cors.add_headers(response, request, operation)
            if response.status >= 400 and not request.content.is_eof():
                return build_refusal(request, response)
            return convert_response(request, response, self._runtime.get_wall_time())
        traffic.sent_bytes += request.writer.output_size
        return response

    async def _run_operation(
        self, operation: Operation, request: web.BaseRequest, connection: Connection
    ) -> Response | web.StreamResponse:
        """Return the response to send, or the stream of a large one that has been sent."""
        is_write = operation.kind == "write"
        claims, request_id = self._authenticate_write(request) if is_write else (None, b"")
        timeout = DEFAULT_WRITE_TIMEOUT if is_write else DEFAULT_READ_TIMEOUT
        parameters = {}
        if request.rel_url.raw_query_string and operation.kind != "asset":
            parameters = parse_parameters(request, operation.parameters)
            timeout = parse_integer(parameters, "timeout_ms", int(timeout * 1000)) / 1000
            if "topic_space" in parameters:
                self._check_topic_space(parameters["topic_space"])
        body: bytes | bytearray = b""
        if operation.request_type:
            check_body_encoding(request)
            if request.content.is_eof():  # It arrived with the headers.
                body = request.content.read_nowait()
                check_body_size(len(body), operation.max_body_bytes)
            else:
                body = await self._receive_body(
                    operation, request, self._identify_client(request, connection, claims)
                )
        now, transport = self._runtime.get_time(), request.transport
        # It may have waited in the socket while this process was paused or saturated.
        if is_write or self._admission.monitor.is_lagging():
            timeout -= measure_receive_age(transport)
        call = Call(
            body,
            parameters,
            request.path,
            self._runtime,
            now + timeout,
            claims,
            request_id,
            transport,
        )
        if operation.estimate_demand:
            if timeout <= 0 and not is_write:
                raise OverloadedError("the request's timeout passed before this peer could read it")
            if (ticket := connection.ticket) is None:
                demand = operation.estimate_demand(len(body), body, parameters)
                client = self._identify_client(request, connection, claims)
                ticket = connection.ticket = self._admission.admit_request(client, demand, now)
            if ticket.is_queued:
                await ticket.wait_for_turn(timeout)
        response = await operation.handler(call)
        connection.release_ticket()  # The client sets the pace of a large response.
        del call, body  # A client that reads slowly must not keep its request in memory.
        if len(response.body) > SMALL_BODY_BYTES:
            if self._cors:
                response = self._cors.add_headers(response, request, operation)
            # 429 promises that nothing was written, so the response to a write is always sent.
            return await send_large_response(
                request, response, self._budget, can_refuse=not is_write
            )
        return response

    async def _receive_body(
        self, operation: Operation, request: web.BaseRequest, client: str
    ) -> bytearray:
        declared_bytes = request.content_length or 0
        check_body_size(declared_bytes, operation.max_body_bytes)
        # Refuse before the transfer, but hold no admission during it: the client sets its pace.
        if operation.estimate_demand:
            demand = operation.estimate_demand(declared_bytes, b"", {})
            self._admission.check_limits(client, demand, self._runtime.get_time())
        return await receive_body(request, operation.max_body_bytes, self._budget)

    def _identify_client(
        self, request: web.BaseRequest, connection: Connection, claims: Claims | None
    ) -> str:
        if claims is not None:
            return claims.token_id
        return self._gate.identify_reader(connection.remote_address, request)

    def _authenticate_write(self, request: web.BaseRequest) -> tuple[Claims, bytes]:
        """Return the token's claims and the request id."""
        wall_time = self._runtime.get_wall_time()
        token = get_bearer_token(request, self._is_encrypted)
        claims = self._verifier.verify_token(token, wall_time)
        idempotency_key = request.headers.get("Idempotency-Key")
        if idempotency_key is None:
            return claims, generate_request_id(wall_time, self._runtime.rng)
        return claims, parse_request_id(idempotency_key)

    def _check_topic_space(self, declared: str) -> None:
        if declared != self._manifest.topic_space:
            raise InvalidRequestError(
                f"topic_space must be the exchange's, {self._manifest.topic_space!r}, got "
                f"{declared[:80]!r}; vectors of different models are not comparable"
            )

    def _refuse_route(self, request: web.BaseRequest, allowed_methods: str) -> Response:
        if not allowed_methods:
            message = f"unknown path {request.path[:200]!r}; see /openapi.json"
            return self._report_error(NotFoundError(message))
        message = f"method must be one of {allowed_methods}, got {request.method}"
        response = self._report_error(InvalidRequestError(message))
        return Response(response.body, 405, (*response.headers, (hdrs.ALLOW, allowed_methods)))

    def _report_error(self, error: TopicringError) -> Response:
        self._metrics.record_error(error.code)
        return build_error_response(error)

    async def _get_openapi(self, call: Call) -> Response:
        """Return this description."""
        return Response(encode_json(build_openapi(self._operations, self._manifest)))
