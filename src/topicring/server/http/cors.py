"""Cross-origin reads. No response to a write, and no preflight for one, gets a CORS header."""

from collections.abc import Iterable, Mapping

from topicring.server.http.parsing import Request
from topicring.server.http.responses import Headers, Response
from topicring.server.http.routing import Operation
from topicring.server.settings import ANY_ORIGIN

PREFLIGHT_MAX_AGE_SECONDS = 600

_VARY: Headers = (("Vary", "Origin"),)
_READ_KINDS = ("read", "local")


class CorsPolicy:
    def __init__(self, origins: Iterable[str]) -> None:
        self._headers: dict[str, Headers] = {
            origin: (
                *_VARY,
                ("Access-Control-Allow-Origin", origin),
                ("Access-Control-Expose-Headers", "Retry-After"),
            )
            for origin in origins
        }

    def _get_headers(self, request: Request, operation: Operation) -> Headers:
        if operation.kind not in _READ_KINDS:
            return ()
        origin = request.get_header(b"origin")
        return self._headers.get(origin) or self._headers.get(ANY_ORIGIN, _VARY)

    def add_headers(self, response: Response, request: Request, operation: Operation) -> Response:
        headers = response.headers + self._get_headers(request, operation)
        return Response(response.body, response.status, headers, response.parts)

    def answer_preflight(
        self, request: Request, operations: Mapping[str, Operation]
    ) -> Response | None:
        """Return None unless `request` is the preflight of a read from an allowed origin."""
        operation = operations.get(request.get_header(b"access-control-request-method"))
        if request.method != "OPTIONS" or operation is None:
            return None
        if (headers := self._get_headers(request, operation)) in ((), _VARY):
            return None
        # Reads use only safelisted methods. Without Authorization, no page can send a token.
        headers += (
            ("Access-Control-Allow-Headers", "Content-Type"),
            ("Access-Control-Max-Age", str(PREFLIGHT_MAX_AGE_SECONDS)),
        )
        return Response(b"", 204, headers)
