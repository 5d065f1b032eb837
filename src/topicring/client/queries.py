"""Queries, alone or in batches, as procedures that both clients run."""

import math
import numbers
import reprlib
import sys
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from topicring.client.effects import Procedure
from topicring.client.encoding import (
    Vector,
    convert_vector,
    copy_filter,
    encode_body,
)
from topicring.client.errors import PartialResultError, PartialResultWarning
from topicring.client.retry import RequestAttempts, Session, is_retryable
from topicring.model import api
from topicring.model.encoder import validate_text
from topicring.model.errors import (
    InvalidRequestError,
    OverloadedError,
    TooLargeError,
    TopicringError,
    build_error,
)

Filter = Mapping[str, Any]
Distinct = Literal["source"]
After = api.Hit | Mapping[str, Any]  # A hit, or its `distance` and `id`.

# Smaller than a peer's limit, so that one request takes it about a tenth of a second.
BATCH_HIT_COUNT = 20_000
BATCH_TEXT_COUNT = 50  # A peer embeds a few words in about 5 ms.
_MAX_COORDINATE_BYTES = 26


class _BatchItem(msgspec.Struct):
    """A `QueryResponse` or an `ErrorResponse`, which have no tag to tell them apart."""

    results: list[api.Hit] = []
    partial: bool = False
    missing_ranges: list[api.KeyRange] = []
    stats: api.QueryStats | None = None
    vector: list[float] | None = None
    error: api.ErrorDetail | None = None


class _BatchResponse(msgspec.Struct):
    answers: list[_BatchItem]


def build_request(
    k: int,
    explain: bool,
    conditions: Filter | None,
    distinct: Distinct | None,
    max_distance: float | None,
    after: After | None = None,
    *,
    max_ranges: int | None = None,
    fields: Iterable[str] | None = None,
) -> api.QueryRequest:
    """Return a request without a vector. The peer checks what JSON can carry."""
    if max_distance == math.inf:
        max_distance = None
    elif isinstance(max_distance, numbers.Real) and not math.isfinite(max_distance):
        raise InvalidRequestError(f"max_distance must be 0 or more, got {max_distance}")
    position = None
    if isinstance(after, api.Hit):
        position = api.Position(after.distance, after.id)
    elif isinstance(after, Mapping) and after.keys() >= {"distance", "id"}:
        position = api.Position(after["distance"], after["id"])
    elif after is not None:
        raise InvalidRequestError(
            f"after must be a Hit, or a mapping with distance and id, got {reprlib.repr(after)}"
        )
    filter_object = copy_filter(conditions)
    options = explain, filter_object, distinct, max_distance, position
    names = None if fields is None else _list_names(fields, "fields")
    return api.QueryRequest(None, None, k, *options, max_ranges=max_ranges, fields=names)


def _list_names(names: Iterable[str], parameter: str) -> list[str]:
    if isinstance(names, str | bytes) or not isinstance(names, Iterable):
        raise InvalidRequestError(f"{parameter} must be a list of keys, got {reprlib.repr(names)}")
    return list(names)


def count_facets(
    session: Session,
    facets: Iterable[str],
    k: int | None,
    max_distance: float | None,
    query: api.QueryRequest,
    timeout: float | None,
) -> Procedure[api.FacetResponse]:
    """`query` has the topic and the other options. Unlike its default, infinity counts all."""
    max_distance = sys.float_info.max if max_distance == math.inf else max_distance
    topic, options = (query.vector, query.like, query.text), (query.filter, query.max_ranges)
    request = api.FacetRequest(_list_names(facets, "facets"), *topic, k, max_distance, *options)
    call, body = RequestAttempts(session, timeout), encode_body(request)
    answer = yield from call.send_request("POST", "/v1/facets", body, api.FacetResponse)
    if answer.partial and query.max_ranges is None:
        call.avoid_peer()
    return answer


def query_nearest(
    session: Session,
    vector: Vector | None,
    like: str | None,
    request: api.QueryRequest,
    timeout: float | None,
) -> Procedure[api.QueryResponse]:
    request.vector, request.like = None if vector is None else convert_vector(vector), like
    call, body = RequestAttempts(session, timeout), encode_body(request)
    answer = yield from call.send_request("POST", "/v1/query", body, api.QueryResponse)
    if _has_failed_range(request, answer):
        call.avoid_peer()
    return answer


def _has_failed_range(request: api.QueryRequest, answer: api.QueryResponse) -> bool:
    """It may then be the entry peer that is partitioned, rather than the range."""
    return answer.partial and answer.stats.ranges_searched < (request.max_ranges or math.inf)


def query_many(
    session: Session,
    vectors: Iterable[Vector] | None,
    template: api.QueryRequest,
    timeout: float | None,
    texts: Iterable[str] | None = None,
) -> Procedure[list[api.QueryResponse]]:
    if not (isinstance(template.k, numbers.Integral) and 1 <= template.k <= api.MAX_K):
        raise InvalidRequestError(f"k must be an integer in 1..{api.MAX_K}, got {template.k!r}")
    max_count = api.MAX_BATCH_QUERIES if texts is None else BATCH_TEXT_COUNT
    batch_size = min(max_count, BATCH_HIT_COUNT // int(template.k))
    template_bytes = len(encode_body(template))
    answers: list[api.QueryResponse] = []
    requests: dict[int, api.QueryRequest] = {}
    byte_count = 0
    for row, request in enumerate(_build_requests(vectors, texts, template)):
        topic_bytes = len(request.text or "") + _MAX_COORDINATE_BYTES * len(request.vector or ())
        byte_count += template_bytes + topic_bytes
        if requests and (len(requests) == batch_size or byte_count > api.MAX_QUERY_BATCH_BYTES):
            answers += yield from _send_batch(session, requests, timeout)
            requests, byte_count = {}, template_bytes + topic_bytes
        requests[row] = request
    return answers + (yield from _send_batch(session, requests, timeout))


def _build_requests(
    vectors: Iterable[Vector] | None, texts: Iterable[str] | None, template: api.QueryRequest
) -> Iterator[api.QueryRequest]:
    """Convert each row before the next is read, since an iterator may reuse its buffer."""
    items: Any = vectors if texts is None else texts
    if texts is not None and (vectors is not None or isinstance(texts, str)):
        raise InvalidRequestError("texts must be a list of strings, and excludes vectors")
    if hasattr(items, "to_numpy"):  # Iterating over a DataFrame gives its column labels.
        items = items.to_numpy()
    if not isinstance(items, Iterable):
        raise InvalidRequestError(f"vectors must be a matrix, got {reprlib.repr(items)}")
    for row, item in enumerate(items):
        try:
            if texts is None:
                yield replace(template, vector=convert_vector(item))
            else:
                yield replace(template, text=validate_text(item))
        except InvalidRequestError as error:
            raise InvalidRequestError(f"row {row}: {error}") from None


def _send_batch(
    session: Session, requests: dict[int, api.QueryRequest], timeout: float | None
) -> Procedure[list[api.QueryResponse]]:
    """Repeat the queries that are refused for now. `requests` is keyed by row."""
    call, answers = RequestAttempts(session, timeout, is_bulk=True), dict[int, api.QueryResponse]()
    batch_size = len(requests)
    while rows := [row for row in requests if row not in answers][:batch_size]:
        body = encode_body(api.BatchQueryRequest([requests[row] for row in rows]))
        try:
            response = yield from call.send_request("POST", "/v1/query/batch", body, _BatchResponse)
        except TooLargeError:  # The hits are large, or a proxy has a lower limit.
            if not (batch_size := len(rows) // 2):
                raise
            continue
        if len(response.answers) != len(rows):
            raise TopicringError(f"{len(rows)} queries got {len(response.answers)} answers")
        failure = None
        for row, item in zip(rows, response.answers, strict=True):
            if item.stats is not None:
                answers[row] = api.QueryResponse(
                    item.results, item.partial, item.missing_ranges, item.stats, item.vector
                )
                continue
            detail = item.error or api.ErrorDetail(TopicringError.code, "the answer is empty")
            failure = build_error(detail.code, f"row {row}: {detail.message}", detail.reason)
            if not is_retryable(failure):
                raise failure
        answered = (row for row in rows if row in answers)
        if failure or any(_has_failed_range(requests[row], answers[row]) for row in answered):
            call.avoid_peer()
        if isinstance(failure, OverloadedError):
            call.record_refused_queries()
        if failure and not (yield from call.wait_for_retry()):
            raise failure
    return [answers[row] for row in requests]


def check_answers(
    answers: Iterable[api.QueryResponse | api.FacetResponse], allow_partial: bool
) -> None:
    """Raise, or warn once, for the first partial answer."""
    for answer in answers:
        if answer.partial:
            error = PartialResultError(answer)
            if not allow_partial:
                raise error
            # `warnings.warn` would show only the first partial answer of each line that queries.
            caller = sys._getframe()
            while caller.f_globals.get("__package__") == __package__ and caller.f_back:
                caller = caller.f_back
            module = caller.f_globals.get("__name__", "")
            location = caller.f_code.co_filename, caller.f_lineno, module
            warnings.warn_explicit(str(error), PartialResultWarning, *location)
            return
