"""Responses. Stored payloads are JSON objects, so they are spliced in without parsing."""

import bisect
import functools
import itertools
import time
from binascii import hexlify
from collections.abc import Sequence
from http import HTTPStatus
from wsgiref.handlers import format_date_time

import msgspec

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.api import (
    MAX_RESULT_BYTES,
    ErrorDetail,
    ErrorResponse,
    QueryStats,
    describe_interval,
)
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import MAX_PAYLOAD_BYTES
from topicring.model.errors import (
    OverloadedError,
    TooLargeError,
    TopicringError,
    UnauthenticatedError,
)
from topicring.protocol.replica_messages import RawHit

RETRY_AFTER_SECONDS = 1

Headers = tuple[tuple[str, str], ...]

# Without it, a caching proxy keeps even a 404 for minutes, and then gives stale answers.
NO_STORE = "Cache-Control", "no-store"
_JSON_HEADERS: Headers = (("Content-Type", "application/json"), NO_STORE)
encode_json = msgspec.json.Encoder().encode
_MAX_UNMEASURED_HITS = MAX_RESULT_BYTES // MAX_PAYLOAD_BYTES


class BackoffError(OverloadedError):
    """A refusal with a `Retry-After` of its own."""

    retry_after_seconds = RETRY_AFTER_SECONDS


class Response(msgspec.Struct, frozen=True, gc=False):
    body: bytes
    status: int = 200
    headers: Headers = _JSON_HEADERS  # Sent verbatim, so never derived from a request.
    # They follow `body`. Joining a large response would double its memory.
    parts: list[bytes] | None = None

    def count_bytes(self) -> int:
        return len(self.body) if self.parts is None else sum(map(len, self.parts), len(self.body))


def format_head(
    response: Response, version: str, is_keep_alive: bool, id_field: bytes = b""
) -> bytes:
    """Return the status line and the headers. `version` is the request's."""
    now, status = int(time.time()), response.status
    head = _format_fields(status, response.headers, version, is_keep_alive, now // 60)
    if status == 204:
        return b"%b%02d GMT\r\n%b\r\n" % (head, now % 60, id_field)
    fields = head, now % 60, id_field, response.count_bytes()
    return b"%b%02d GMT\r\n%bContent-Length: %d\r\n\r\n" % fields


@functools.lru_cache(maxsize=64)
def _format_fields(
    status: int, headers: Headers, version: str, is_keep_alive: bool, unix_minute: int
) -> bytes:
    """Return the head up to the seconds of its date."""
    if not is_keep_alive:
        headers += (("Connection", "close"),)
    elif version == "1.0":
        headers += (("Connection", "keep-alive"),)
    fields = "".join(f"{name}: {value}\r\n" for name, value in headers)
    version = "1.0" if version == "1.0" else "1.1"
    date = format_date_time(60 * unix_minute).removesuffix("00 GMT")
    return f"HTTP/{version} {status} {HTTPStatus(status).phrase}\r\n{fields}Date: {date}".encode()


def build_error_response(error: TopicringError) -> Response:
    if isinstance(error, OverloadedError):
        seconds = (
            error.retry_after_seconds if isinstance(error, BackoffError) else RETRY_AFTER_SECONDS
        )
        return _build_refusal(str(error), error.reason, seconds)
    headers = _JSON_HEADERS
    if isinstance(error, UnauthenticatedError):
        headers += (("WWW-Authenticate", "Bearer"),)
    return Response(encode_json(ErrorResponse(describe_error(error))), error.http_status, headers)


@functools.lru_cache(maxsize=16)
def _build_refusal(message: str, reason: str | None, retry_after_seconds: int) -> Response:
    """Cached, because an overloaded peer sends the same few many thousand times a second."""
    error = OverloadedError(message, reason=reason)
    headers = (*_JSON_HEADERS, ("Retry-After", str(retry_after_seconds)))
    return Response(encode_json(ErrorResponse(describe_error(error))), error.http_status, headers)


def describe_error(error: TopicringError) -> ErrorDetail:
    # A message may quote input that holds lone surrogates, which UTF-8 cannot encode.
    message = str(error).encode(errors="backslashreplace").decode()
    return ErrorDetail(error.code, message, error.reason)


def encode_query_response(
    hits: Sequence[RawHit],
    missing: Sequence[Interval],
    stats: QueryStats,
    vector: list[float] | None = None,
) -> bytes:
    """Return the JSON of a `QueryResponse`, or raise TooLargeError."""
    if len(hits) > _MAX_UNMEASURED_HITS:
        _check_result_size(hits)
    parts: list[bytes] = []
    for distance, key, payload in hits:
        parts += b'{"id":"', hexlify(key), b'","distance":', encode_json(distance)
        parts += b",", payload[1:], b","
    return b'{"results":[%b],"partial":%b,"missing_ranges":%b,"stats":%b%b}' % (
        b"".join(parts[:-1]),
        b"true" if missing else b"false",
        encode_json(list(map(describe_interval, missing))) if missing else b"[]",
        encode_json(stats),
        b',"vector":' + encode_json(vector) if vector else b"",
    )


def _check_result_size(hits: Sequence[RawHit]) -> None:
    totals = list(itertools.accumulate(len(payload) for _, _, payload in hits))
    if totals[-1] > MAX_RESULT_BYTES:
        raise TooLargeError(
            f"the {len(hits)} results have {totals[-1]} bytes, over the limit of "
            f"{MAX_RESULT_BYTES}; name the metadata keys that you need in fields, or lower k to "
            f"{bisect.bisect_right(totals, MAX_RESULT_BYTES)}"
        )


def encode_descriptors(batch: DescriptorBatch) -> bytes:
    """Return the JSON of a `Descriptor` for each row, separated by commas."""
    ids = hexlify(batch.keys.tobytes(), b" ", KEY_BYTES).split()
    spans = itertools.pairwise(batch.offsets.tolist())
    fields = [batch.payloads[start + 1 : stop - 1] for start, stop in spans]
    vectors = map(encode_json, batch.vectors.tolist())
    rows = zip(ids, fields, vectors, strict=True)
    return b",".join([b'{"id":"%b",%b,"vector":%b}' % row for row in rows])
