"""The description of an operation, which both the router and /openapi.json are built from."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec

from topicring.coordinator.admission import Demand
from topicring.model.api import MAX_ITEM_BYTES
from topicring.runtime.environment import Runtime
from topicring.server.http.responses import Response
from topicring.server.http.tcp_state import has_client_closed
from topicring.trust.tokens import Claims

# Takes the body's length, the body (empty if it has not arrived yet) and the parameters of a GET.
# It runs for refused requests too, so it must be quick. It leaves an invalid body to the handler.
DemandEstimator = Callable[[int, bytes | bytearray, Mapping[str, str]], Demand]


class Call(msgspec.Struct, gc=False):
    """A request that has been routed, authenticated, admitted and received."""

    body: bytes | bytearray
    parameters: Mapping[str, str]
    path: str
    runtime: Runtime
    deadline: float
    claims: Claims | None
    request_id: bytes  # Empty for a read.
    transport: asyncio.Transport | None

    def is_abandoned(self) -> bool:
        return has_client_closed(self.transport)

    def get_timeout(self) -> float:
        """Return the seconds that remain of `timeout_ms`. Only a write's can be 0 or less."""
        remaining = self.deadline - self.runtime.get_time()
        return remaining if self.request_id else max(remaining, 0.001)

    def get_claims(self) -> Claims:
        if self.claims is None:
            raise RuntimeError(f"the operation at {self.path} is not declared as a write")
        return self.claims

    def get_path_id(self) -> str:
        return self.path.rpartition("/")[2]


@dataclass(frozen=True, slots=True)
class Operation:
    name: str  # The operationId, and the label in metrics.
    method: str
    path: str  # May end in /{id}.
    handler: Callable[[Call], Awaitable[Response]]  # Its docstring is the OpenAPI summary.
    kind: Literal["read", "write", "local", "asset"]
    response_type: type | None = None
    request_type: type | None = None
    parameters: tuple[str, ...] = ("timeout_ms", "topic_space")
    max_body_bytes: int = MAX_ITEM_BYTES
    # Without one, the operation skips admission, so that an overloaded peer can be inspected.
    estimate_demand: DemandEstimator | None = None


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
