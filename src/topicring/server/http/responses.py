"""Responses. Stored payloads are JSON objects, so they are spliced in without parsing."""

import itertools
from binascii import hexlify
from collections.abc import Sequence

import msgspec
from aiohttp import hdrs

from topicring.curve.interval import KEY_BYTES, Interval
from topicring.model.api import ErrorDetail, ErrorResponse, QueryStats
from topicring.model.batch import DescriptorBatch
from topicring.model.errors import OverloadedError, TopicringError, UnauthenticatedError
from topicring.replica.messages import RawHit
from topicring.server.views import describe_interval

RETRY_AFTER_SECONDS = 1

Headers = tuple[tuple[str, str], ...]

# Without it, a caching proxy keeps even a 404 for minutes, and then gives stale answers.
NO_STORE = hdrs.CACHE_CONTROL, "no-store"
_JSON_HEADERS: Headers = ((hdrs.CONTENT_TYPE, "application/json"), NO_STORE)
encode_json = msgspec.json.Encoder().encode


class Response(msgspec.Struct, frozen=True, gc=False):
    body: bytes
    status: int = 200
    headers: Headers = _JSON_HEADERS  # Sent verbatim, so never derived from a request.


def build_error_response(error: TopicringError) -> Response:
    headers = _JSON_HEADERS
    if isinstance(error, OverloadedError):
        headers += ((hdrs.RETRY_AFTER, str(RETRY_AFTER_SECONDS)),)
    elif isinstance(error, UnauthenticatedError):
        headers += ((hdrs.WWW_AUTHENTICATE, "Bearer"),)
    return Response(encode_json(ErrorResponse(describe_error(error))), error.http_status, headers)


def describe_error(error: TopicringError) -> ErrorDetail:
    # A message may quote input that holds lone surrogates, which UTF-8 cannot encode.
    return ErrorDetail(error.code, str(error).encode(errors="backslashreplace").decode())


def encode_query_response(
    hits: Sequence[RawHit], missing: Sequence[Interval], stats: QueryStats
) -> bytes:
    """Return the JSON of a `QueryResponse`."""
    parts: list[bytes] = []
    for distance, key, payload in hits:
        parts += b'{"id":"', hexlify(key), b'","distance":', encode_json(distance)
        parts += b",", payload[1:], b","
    return b'{"results":[%b],"partial":%b,"missing_ranges":%b,"stats":%b}' % (
        b"".join(parts[:-1]),
        b"true" if missing else b"false",
        encode_json(list(map(describe_interval, missing))) if missing else b"[]",
        encode_json(stats),
    )


def encode_descriptors(batch: DescriptorBatch) -> bytes:
    """Return the JSON of a `Descriptor` for each row, separated by commas."""
    ids = hexlify(batch.keys.tobytes(), b" ", KEY_BYTES).split()
    spans = itertools.pairwise(batch.offsets.tolist())
    fields = [batch.payloads[start + 1 : stop - 1] for start, stop in spans]
    vectors = map(encode_json, batch.vectors.tolist())
    rows = zip(ids, fields, vectors, strict=True)
    return b",".join([b'{"id":"%b",%b,"vector":%b}' % row for row in rows])
