"""Logs where the time of a slow request went, at a bounded rate."""

import heapq
import logging
import secrets
from collections import Counter
from collections.abc import Sequence

from topicring.coordinator.trace import TracedCall
from topicring.model.api import describe_interval
from topicring.routing.token_bucket import TokenBucket
from topicring.server.http.responses import Response
from topicring.server.http.routing import RoutedRequest

logger = logging.getLogger(__name__)

SLOW_REQUEST_MESSAGE = "slow request"
# For each operation, so that a bulk load does not hide a slow query.
LINE_BURST = 10
LINES_PER_SECOND = 0.2
MAX_LOGGED_CALLS = 16
MAX_CLIENT_ID_LENGTH = 128


class SlowRequestLog:
    def __init__(self) -> None:
        self._buckets: dict[str, TokenBucket] = {}  # By operation.
        self._omitted_counts: Counter[str] = Counter()

    def log_request(
        self, call: RoutedRequest, response: Response, duration: float, is_shedding: bool
    ) -> Response:
        """Return `response`, with the id of its line if it has one.

        A peer that `is_shedding` logs no burst: all peers of its host would spend CPU on one.
        """
        name, end_time = call.operation.name, call.start_time + duration
        if call.operation.kind not in ("read", "write"):
            return response
        if name not in self._buckets:
            self._buckets[name] = TokenBucket(LINE_BURST, LINES_PER_SECOND, end_time)
        if not self._buckets[name].acquire_token(end_time, LINE_BURST - 1 if is_shedding else 0):
            self._omitted_counts[name] += 1
            return response
        request_id = secrets.token_hex(8)
        fields = {
            "request_id": request_id,
            "operation": name,
            "status": response.status,
            "milliseconds": _to_milliseconds(duration),
            "call_count": len(call.peer_calls),
            "calls": _describe_calls(call.peer_calls, call.start_time, end_time),
            "omitted_requests": self._omitted_counts.pop(name, 0),
        }
        if client_id := call.request.get_header(b"x-request-id"):
            fields["client_request_id"] = client_id[:MAX_CLIENT_ID_LENGTH]
        if call.request_id:
            fields["idempotency_key"] = call.request.get_header(b"idempotency-key") or None
        logger.info(SLOW_REQUEST_MESSAGE, extra=fields)
        headers = *response.headers, ("X-Request-Id", request_id)
        return Response(response.body, response.status, headers, response.parts)


def _describe_calls(
    calls: Sequence[TracedCall], start_time: float, end_time: float
) -> list[dict[str, object]]:
    """Return the longest of `calls`, in the order in which they were sent."""

    def get_duration(call: TracedCall) -> float:
        return end_time - call.send_time if call.duration is None else call.duration

    longest = heapq.nlargest(MAX_LOGGED_CALLS, calls, key=get_duration)
    return [
        {
            "peer": call.peer.name,
            "range": {"start": key_range.start, "end": key_range.end},
            "round": call.round_number,
            "start_milliseconds": _to_milliseconds(call.send_time - start_time),
            "milliseconds": None if call.duration is None else _to_milliseconds(call.duration),
            "error": call.failure,
        }
        for call in sorted(longest, key=lambda call: call.send_time)
        for key_range in [describe_interval(call.interval)]
    ]


def _to_milliseconds(seconds: float) -> float:
    return round(1000 * seconds, 1)
