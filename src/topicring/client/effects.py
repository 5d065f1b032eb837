"""The boundary between the client's logic, which does no I/O, and the shells that do it.

A procedure is a generator. It yields an `HttpRequest` and is sent the reply. Or it yields a
number of seconds to sleep, or a `BlockingJob` to run, and is sent None.
"""

from collections.abc import Callable, Generator
from typing import TypeVar

from msgspec import Struct

from topicring.runtime.proxies import Proxy

T = TypeVar("T")

# An unreachable host must leave most of a deadline for the other URLs.
CONNECT_TIMEOUT = 3.0


class HttpRequest(Struct, frozen=True):
    url: str  # The peer's base URL.
    method: str
    target: str  # The encoded path and query string.
    headers: dict[str, str]
    body: bytes | None
    timeout: float
    queue_timeout: float  # How long it may wait for a free connection before `timeout` starts.
    # Called after such a wait, during which the time left and the preferred URL have changed.
    rebuild: "Callable[[], HttpRequest]"

    def __repr__(self) -> str:
        # Without the headers: tracebacks that show local variables must not show the token.
        return f"HttpRequest({self.method} {self.url}{self.target})"


class HttpResponse(Struct, frozen=True):
    status: int
    body: bytes
    retry_after: str = ""
    # The peer named the client's own connection, so no proxy sent a copy. Never set with a 200.
    is_direct: bool = True
    proxy: Proxy | None = None  # The environment's, if it has forwarded a plain HTTP request.


class TransportFailure(Struct, frozen=True):
    error: Exception
    may_have_arrived: bool


class BlockingJob(Struct, frozen=True):
    run: Callable[[], None]


Reply = HttpResponse | TransportFailure
Procedure = Generator[HttpRequest | BlockingJob | float, Reply | None, T]


def run_blocking(function: Callable[[], T]) -> Procedure[T]:
    """Return the result of `function`, which the asyncio client calls in a thread."""
    results: list[T] = []
    yield BlockingJob(lambda: results.append(function()))
    return results[0]


def check_picklable(ssl_context: object) -> None:
    if ssl_context is not None:
        raise TypeError(
            "a client with an ssl_context cannot be pickled; create a client in each process"
        )
