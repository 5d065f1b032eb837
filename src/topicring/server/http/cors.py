"""Cross-origin reads. No response to a write, and no preflight for one, gets a CORS header."""

from collections.abc import Iterable, Mapping

from aiohttp import hdrs, web

from topicring.server.http.responses import Headers, Response
from topicring.server.http.routing import Operation
from topicring.server.settings import ANY_ORIGIN

PREFLIGHT_MAX_AGE_SECONDS = 600

_VARY: Headers = ((hdrs.VARY, "Origin"),)
_READ_KINDS = ("read", "local")


class CorsPolicy:
    def __init__(self, origins: Iterable[str]) -> None:
        self._headers: dict[str, Headers] = {
            origin: (
                *_VARY,
                (hdrs.ACCESS_CONTROL_ALLOW_ORIGIN, origin),
                (hdrs.ACCESS_CONTROL_EXPOSE_HEADERS, "Retry-After"),
            )
            for origin in origins
        }

    def _get_headers(self, request: web.BaseRequest, operation: Operation) -> Headers:
        if operation.kind not in _READ_KINDS:
            return ()
        origin = request.headers.get(hdrs.ORIGIN, "")
        return self._headers.get(origin) or self._headers.get(ANY_ORIGIN, _VARY)

    def add_headers(
        self, response: Response, request: web.BaseRequest, operation: Operation
    ) -> Response:
        headers = response.headers + self._get_headers(request, operation)
        return Response(response.body, response.status, headers)

    def answer_preflight(
        self, request: web.BaseRequest, operations: Mapping[str, Operation]
    ) -> Response | None:
        """Return None unless `request` is the preflight of a read from an allowed origin."""
        operation = operations.get(request.headers.get(hdrs.ACCESS_CONTROL_REQUEST_METHOD, ""))
        if request.method != hdrs.METH_OPTIONS or operation is None:
            return None
        if (headers := self._get_headers(request, operation)) in ((), _VARY):
            return None
        # Reads use only safelisted methods. Without Authorization, no page can send a token.
        headers += (
            (hdrs.ACCESS_CONTROL_ALLOW_HEADERS, "Content-Type"),
            (hdrs.ACCESS_CONTROL_MAX_AGE, str(PREFLIGHT_MAX_AGE_SECONDS)),
        )
        return Response(b"", 204, headers)
