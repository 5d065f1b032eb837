"""Connects HTTP requests to admission control: who sent one, and what it will cost."""

import contextlib
import functools

from aiohttp import hdrs, web

from topicring.coordinator.admission import Admission
from topicring.coordinator.fair_queue import Ticket
from topicring.model.errors import OverloadedError, UnauthenticatedError
from topicring.runtime.environment import Runtime
from topicring.server.http.clients import ClientResolver
from topicring.server.http.heads import RequestHead
from topicring.server.http.responses import build_error_response
from topicring.server.http.routing import Router
from topicring.server.http.sending import serialize_response
from topicring.server.metrics import Metrics
from topicring.trust.tokens import TokenVerifier


class Gate:
    def __init__(
        self,
        runtime: Runtime,
        admission: Admission,
        router: Router,
        verifier: TokenVerifier,
        clients: ClientResolver,
        metrics: Metrics,
    ) -> None:
        self.admission = admission
        self._runtime = runtime
        self._router = router
        self._verifier = verifier
        self._clients = clients
        self._metrics = metrics

    def identify_reader(self, remote_address: str, request: web.BaseRequest) -> str:
        headers, forwarded_for = request.headers, ""
        if hdrs.X_FORWARDED_FOR in headers:
            forwarded_for = ",".join(headers.getall(hdrs.X_FORWARDED_FOR))
        authorization = headers.get(hdrs.AUTHORIZATION, "")
        return self._identify_client(remote_address, authorization, forwarded_for)

    def screen_request(
        self, remote_address: str, head: RequestHead, data: bytes
    ) -> Ticket | bytes | None:
        """Admit or refuse the whole request in `data` before aiohttp has parsed it.

        Return its ticket, the message that refuses it, or None to decide in its handler.
        """
        operation = self._router.find_operations(head.path).get(head.method)
        # The cost of a GET may depend on its parameters.
        if operation is None or not operation.estimate_demand or operation.method == hdrs.METH_GET:
            return None
        client = self._identify_client(remote_address, head.authorization, head.forwarded_for)
        body = data[len(data) - head.content_length :]
        demand = operation.estimate_demand(len(body), body, {})
        try:
            return self.admission.admit_request(client, demand, self._runtime.get_time())
        except OverloadedError as error:
            self._metrics.record_error(error.code)
            self._metrics.record_request(operation.name, error.http_status, 0.0)
            return _serialize_refusal(str(error), int(self._runtime.get_wall_time()))

    def _identify_client(self, remote_address: str, authorization: str, forwarded_for: str) -> str:
        """A read needs no token, so an invalid one only leaves the client with its address."""
        if authorization:
            with contextlib.suppress(UnauthenticatedError):
                token = authorization.partition(" ")[2].strip()
                return self._verifier.verify_token(token, self._runtime.get_wall_time()).token_id
        return self._clients.resolve_client(remote_address, forwarded_for)


@functools.lru_cache(maxsize=8)
def _serialize_refusal(reason: str, unix_time: int) -> bytes:
    return serialize_response(build_error_response(OverloadedError(reason)), unix_time)
