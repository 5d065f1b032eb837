"""The description of an operation, which both the router and /openapi.json are built from."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from topicring.coordinator.admission import Demand
from topicring.coordinator.fair_queue import Ticket
from topicring.coordinator.trace import TracedCall
from topicring.model.api import MAX_ITEM_BYTES
from topicring.runtime.environment import Runtime
from topicring.runtime.memory_budget import Reservation
from topicring.server.http.bodies import Body
from topicring.server.http.connections import Connection
from topicring.server.http.parsing import Request
from topicring.server.http.responses import Response
from topicring.server.http.tcp_state import has_client_closed
from topicring.trust.tokens import Claims

# Takes the body's length, the body (empty if it has not arrived yet) and the parameters of a GET.
# It runs for refused requests too, so it must be quick. It leaves an invalid body to the handler.
DemandEstimator = Callable[[int, Body, Mapping[str, str]], Demand]


class RoutedRequest(msgspec.Struct, gc=False):
    """A routed request. Its handler gets it once it is authenticated, received and admitted."""

    operation: "Operation"
    connection: Connection
    request: Request
    runtime: Runtime
    start_time: float
    parameters: Mapping[str, str] = {}
    timeout: float = 0.0
    full_timeout: float = 0.0  # `timeout` before the wait in the socket is subtracted.
    deadline: float = 0.0  # `timeout` after the body's arrival.
    body: Body = b""  # Dropped before the response is sent.
    body_bytes: int = 0
    token: str = ""
    claims: Claims | None = None
    request_id: bytes = b""  # Empty for a read.
    client: str = ""  # For its fair share: a token id or an address.
    ticket: Ticket | None = None
    decoded_body: Any = None  # Set if `Operation.decode_body` has decoded it.
    is_plain: bool = False  # It found only the fields that every request has.
    peer_calls: Sequence[TracedCall] = ()  # For the log of slow requests.

    def is_abandoned(self) -> bool:
        return has_client_closed(self.connection.transport)

    def get_timeout(self) -> float:
        """Return the seconds that remain of `timeout_ms`. Only a write's can be 0 or less."""
        remaining = self.deadline - self.runtime.get_time()
        return remaining if remaining > 0.001 or self.request_id else 0.001

    def get_claims(self) -> Claims:
        if self.claims is None:
            raise RuntimeError(f"the operation at {self.request.path} is not declared as a write")
        return self.claims

    def get_memory(self) -> Reservation:
        if self.ticket is None:
            raise RuntimeError(f"the operation at {self.request.path} has no admitted demand")
        return self.ticket.memory

    def get_path_id(self) -> str:
        return self.request.path.rpartition("/")[2]


# Takes a call's response, or the exception that its handler has raised.
CallFinisher = Callable[[RoutedRequest, Response | Exception], None]


@dataclass(frozen=True, slots=True)
class Operation:
    name: str  # The operationId, and the label in metrics.
    method: str
    path: str  # May end in /{id}.
    handler: Callable[[RoutedRequest], Awaitable[Response]]  # Its docstring is the OpenAPI summary.
    kind: Literal["read", "write", "local", "asset"]
    response_type: type | None = None
    request_type: type | None = None
    parameters: tuple[str, ...] = ("timeout_ms", "topic_space")
    max_body_bytes: int = MAX_ITEM_BYTES
    # Without one, the operation skips admission, so that an overloaded peer can be inspected.
    estimate_demand: DemandEstimator | None = None
    # Decodes an ordinary body, and returns its demand. None leaves both to the other functions.
    decode_body: Callable[[RoutedRequest], Demand | None] | None = None
    # Answers a call by callback, which saves a task. It returns False to leave it to `handler`.
    try_start: Callable[[RoutedRequest, CallFinisher], bool] | None = None


class Router:
    def __init__(self, operations: Iterable[Operation]) -> None:
        self._paths: dict[str, dict[str, Operation]] = {}
        for operation in operations:
            methods = self._paths.setdefault(operation.path, {})
            methods[operation.method] = operation
            if operation.method == "GET":
                methods["HEAD"] = operation

    def find_operations(self, path: str) -> Mapping[str, Operation]:
        """Return the operations at `path` by method; none if the path is unknown."""
        return self._paths.get(path) or self._paths.get(path.rpartition("/")[0] + "/{id}", {})
