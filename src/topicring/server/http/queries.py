"""Queries: one at a time or in a batch, with or without options."""

import asyncio
import copy
import functools
import math
from collections.abc import Awaitable, Callable, Mapping

import msgspec
from msgspec.structs import replace

from topicring.coordinator.admission import BASE_COST, MAX_COST, Demand, estimate_read
from topicring.coordinator.coordinator import Coordinator
from topicring.coordinator.fanout import Attempt
from topicring.coordinator.search import QueryAnswer
from topicring.model import api
from topicring.model.api import describe_interval
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import parse_id, select_fields
from topicring.model.errors import (
    InvalidRequestError,
    OverloadedError,
    TooLargeError,
    TopicringError,
)
from topicring.model.filters import MAX_FILTER_BYTES, Filter, compile_filter, parse_field
from topicring.model.json_text import check_unique_keys, parse_exact_number
from topicring.model.manifest import Manifest
from topicring.model.query import ClientQuery
from topicring.model.vectors import encode_vector
from topicring.runtime.scheduler import Job
from topicring.runtime.tasks import cancel_tasks, gather_results
from topicring.server.http.bodies import Body
from topicring.server.http.decoding import BatchDecoder, decode_body
from topicring.server.http.facets import encode_facets
from topicring.server.http.responses import (
    Response,
    describe_error,
    encode_json,
    encode_query_response,
)
from topicring.server.http.routing import CallFinisher, Operation, RoutedRequest
from topicring.server.metrics import Metrics
from topicring.server.text_embedding import TextEmbedder

# In microseconds, as all costs. Any option takes a query out of the class of plain ones. A filter
# or `after` may need every range, and a long filter is sent to each.
OPTION_COST = 1_000
WIDENING_COST = 5_000
BATCH_QUERY_COST = 100
FACET_HIT_COST = 10
TEXT_COST = 5_000  # Of a few words. It rises until the model's limit of tokens.
MAX_TEXT_COST = 50_000
TEXT_COST_PER_BYTE = 40
PLAIN_QUERY_BYTES = 2048
BYTES_PER_COORDINATE = 24
PARSED_BYTES_PER_COST = 10
# Every range may receive all of a batch's different filters.
MAX_BATCH_FILTER_BYTES = MAX_FILTER_BYTES
# The queries, or the hits, between two yields to the event loop.
SLICE_QUERY_COUNT = 32
SLICE_HIT_COUNT = 1_000
# The share of its timeout for which a batch's searches wait for its other `like` lookups.
LOOKUP_WAIT_SHARE = 1 / 8
# A search with an unreachable range ends only at the deadline, and its hits are still counted.
MIN_FACET_COUNT_TIME = 0.25

_QUERY_DECODER = msgspec.json.Decoder(api.QueryRequest, float_hook=parse_exact_number)
_FACET_DECODER = msgspec.json.Decoder(api.FacetRequest, float_hook=parse_exact_number)
_BATCH_DECODER = BatchDecoder(api.BatchQueryRequest, "queries", parse_exact_number)
_ABSENT = msgspec.Raw(b"null")


class _CostlyFields(msgspec.Struct, gc=False):
    """The fields of a query that determine its cost. The decoder skips the others."""

    k: int = api.DEFAULT_K
    filter: msgspec.Raw = _ABSENT
    after: msgspec.Raw = _ABSENT
    distinct: str | None = None
    max_distance: float | None = None
    text: msgspec.Raw = _ABSENT

    def estimate_text_cost(self) -> int:
        if self.text == _ABSENT:
            return 0
        return min(TEXT_COST + TEXT_COST_PER_BYTE * len(self.text), MAX_TEXT_COST)

    def estimate_option_cost(self) -> int:
        if self.filter != _ABSENT or self.after != _ABSENT:
            return WIDENING_COST + len(self.filter)
        return 0 if self.distinct is None and self.max_distance is None else OPTION_COST


class _CostlyBatch(msgspec.Struct):
    queries: list[_CostlyFields]


class _FacetSize(msgspec.Struct, gc=False):
    k: int


_FACET_SIZE_DECODER = msgspec.json.Decoder(_FacetSize)
_COSTLY_FIELDS_DECODER = msgspec.json.Decoder(_CostlyFields)
_COSTLY_BATCH_DECODER = msgspec.json.Decoder(_CostlyBatch)
# A longer body gets the highest cost unread. It has over 1,000 objects only if it has options.
_MAX_ESTIMATED_BYTES = 512 << 10
_MAX_ESTIMATED_OBJECTS = 4 * api.MAX_BATCH_QUERIES


def _estimate_query(byte_count: int, body: Body, _: Mapping[str, str]) -> Demand:
    try:
        fields = _COSTLY_FIELDS_DECODER.decode(body)
    except (ValueError, RecursionError):
        fields = _CostlyFields()
    cost = max(fields.estimate_option_cost(), _estimate_parsing_cost(byte_count))
    cost += fields.estimate_text_cost()
    return estimate_read(fields.k if 0 < fields.k <= api.MAX_K else 0, cost)


def _estimate_facets(byte_count: int, body: Body, parameters: Mapping[str, str]) -> Demand:
    """A hit carries only its values. Without `k`, their number is unknown."""
    try:
        hit_count = min(_FACET_SIZE_DECODER.decode(body).k, api.MAX_FACET_K)
    except (ValueError, RecursionError):
        hit_count = api.MAX_FACET_K
    _, cost = _estimate_query(byte_count, body, parameters)
    return estimate_read(0, cost + WIDENING_COST + FACET_HIT_COST * max(hit_count, 0))


def _estimate_parsing_cost(byte_count: int) -> int:
    """An invalid body is parsed again for its error message."""
    return max(0, byte_count - PLAIN_QUERY_BYTES) // PARSED_BYTES_PER_COST


def _estimate_batch(byte_count: int, body: Body, _: Mapping[str, str]) -> Demand:
    if byte_count > _MAX_ESTIMATED_BYTES or bytes(body).count(b"{") > _MAX_ESTIMATED_OBJECTS:
        return estimate_read(0, MAX_COST)
    try:
        queries = _COSTLY_BATCH_DECODER.decode(body).queries
    except (ValueError, RecursionError):
        queries = []
    # A batch shares the calls, which are most of an option's cost.
    option_cost = sum(query.estimate_option_cost() for query in queries) * BATCH_QUERY_COST
    cost = OPTION_COST + BATCH_QUERY_COST * len(queries) + option_cost // (4 * BASE_COST)
    cost = max(cost, _estimate_parsing_cost(byte_count))
    cost += sum(query.estimate_text_cost() for query in queries)
    return estimate_read(sum(max(query.k, 0) for query in queries), cost)


class _FilterCompiler:
    """Gives the equal filters of one request the same object, or the same error."""

    def __init__(self) -> None:
        self._filters: dict[bytes, Filter | TopicringError] = {}
        self._byte_count = 0

    def compile_filter(self, conditions: api.Conditions | None) -> Filter:
        if not conditions:
            return ()
        text = encode_json(conditions)
        if text not in self._filters:
            if self._byte_count and self._byte_count + len(text) > MAX_BATCH_FILTER_BYTES:
                raise TooLargeError(
                    f"the different filters of a batch must total at most {MAX_BATCH_FILTER_BYTES} "
                    "bytes; send this query in another batch"
                )
            # A refused filter costs as much as a valid one, unless its size refuses it.
            self._byte_count += len(text) if len(text) <= MAX_FILTER_BYTES else 0
            try:
                self._filters[text] = compile_filter(conditions)
            except (InvalidRequestError, TooLargeError) as error:
                self._filters[text] = copy.copy(error)  # Without the traceback's reference cycle.
        if isinstance(result := self._filters[text], TopicringError):
            raise copy.copy(result)
        return result


def _build_query(request: api.QueryRequest, vector: bytes, clauses: Filter) -> ClientQuery:
    """Convert a request's options. Every query passes here, alone or in a batch."""
    after = None
    if request.after is not None:
        after = request.after.distance, parse_id(request.after.id, "after.id")
        if request.distinct:
            raise InvalidRequestError(
                "after cannot be combined with distinct, because a later page would repeat "
                "sources; raise k instead"
            )
    return ClientQuery(
        vector,
        request.k,
        math.inf if request.max_distance is None else request.max_distance,
        request.distinct is not None,
        after,
        clauses,
        None if request.fields is None else tuple(request.fields),
        max_ranges=request.max_ranges,
        is_explained=request.explain,
    )


def _describe_attempt(attempt: Attempt) -> api.QueryCall:
    milliseconds = None if attempt.duration is None else round(1000 * attempt.duration, 3)
    key_range, number = describe_interval(attempt.interval), attempt.round_number
    return api.QueryCall(attempt.peer.name, key_range, number, milliseconds, attempt.failure)


class QueryHandlers:
    def __init__(
        self,
        manifest: Manifest,
        coordinator: Coordinator,
        metrics: Metrics,
        fetch_row: Callable[[bytes, float], Awaitable[DescriptorBatch]],
    ) -> None:
        self._manifest = manifest
        self._coordinator = coordinator
        self._metrics = metrics
        self._fetch_row = fetch_row
        self._max_plain_bytes = PLAIN_QUERY_BYTES + BYTES_PER_COORDINATE * manifest.dimensions
        self._embedder = TextEmbedder(manifest)

    def list_operations(self) -> list[Operation]:
        create_operation = functools.partial(Operation, method="POST", kind="read")
        return [
            create_operation(
                name="query",
                path="/v1/query",
                handler=self._answer_query,
                response_type=api.QueryResponse,
                request_type=api.QueryRequest,
                estimate_demand=_estimate_query,
                decode_body=self._decode_query,
                try_start=self._try_start_query,
            ),
            create_operation(
                name="query_batch",
                path="/v1/query/batch",
                handler=self._answer_batch,
                response_type=api.BatchQueryResponse,
                request_type=api.BatchQueryRequest,
                max_body_bytes=api.MAX_QUERY_BATCH_BYTES,
                estimate_demand=_estimate_batch,
            ),
            create_operation(
                name="count_facets",
                path="/v1/facets",
                handler=self._answer_facets,
                response_type=api.FacetResponse,
                request_type=api.FacetRequest,
                estimate_demand=_estimate_facets,
            ),
        ]

    def _decode_query(self, call: RoutedRequest) -> Demand | None:
        """Decoding a short body costs no more than estimating it. An invalid one is estimated."""
        if len(call.body) > self._max_plain_bytes:
            return None
        body = bytes(call.body)
        try:
            request = call.decoded_body = _QUERY_DECODER.decode(body)
            # Each key has a colon. A body with only these two repeats none, and has no option.
            if request.vector is not None and body.count(b":") == 1 + (b'"k":' in body):
                call.is_plain = True
                return estimate_read(request.k)
            check_unique_keys(str(body, "utf-8"))
        except (ValueError, RecursionError):
            call.decoded_body = None
            return None
        is_plain = request.text is None and not request.has_options()
        return estimate_read(request.k) if is_plain else None

    def _try_start_query(self, call: RoutedRequest, finish_call: CallFinisher) -> bool:
        """Leave to `_answer_query` only a query that must wait for its vector."""
        request = call.decoded_body or decode_body(_QUERY_DECODER, call.body)
        if request.vector is None or request.like is not None or request.text is not None:
            return False

        is_plain = call.is_plain or not request.has_options()

        def finish_query(answer: QueryAnswer | Exception) -> None:
            if isinstance(answer, QueryAnswer):
                try:
                    finish_call(call, Response(self._encode_answer(request, answer, is_plain)))
                except TooLargeError as error:
                    finish_call(call, error)
            else:
                finish_call(call, answer)

        vector = encode_vector(request.vector, self._manifest.dimensions, self._manifest.metric)
        if call.is_plain:
            query = ClientQuery(vector, request.k)
        else:
            query = _build_query(request, vector, _FilterCompiler().compile_filter(request.filter))
        read = self._coordinator.start_query(query, call.get_timeout(), call.ticket, finish_query)
        call.peer_calls = read.attempts
        return True

    async def _answer_query(self, call: RoutedRequest) -> Response:
        """Return the exact k nearest descriptors that qualify."""
        request = call.decoded_body or decode_body(_QUERY_DECODER, call.body)
        query = await self._prepare_single_query(request, call)
        answer = await self._coordinator.query(query, call.get_timeout(), call.ticket)
        return Response(self._encode_answer(request, answer, not request.has_options()))

    async def _answer_facets(self, call: RoutedRequest) -> Response:
        """Count the values of fields over the exact nearest descriptors that qualify."""
        request = decode_body(_FACET_DECODER, call.body)
        names = list(dict.fromkeys(request.facets))
        # Without any, the hits would have whole payloads.
        fields = tuple(parse_field(name, "an item of facets") for name in names or ["publisher"])
        # One more hit shows that `max_distance` has too many.
        k = request.k or (api.DEFAULT_K if request.max_distance is None else api.MAX_FACET_HITS + 1)
        options = request.vector, request.like, k, False, request.filter, None, request.max_distance
        query_request = api.QueryRequest(*options, text=request.text, max_ranges=request.max_ranges)
        query = await self._prepare_single_query(query_request, call)
        query = replace(query, facets=fields)
        answer = await self._coordinator.query(query, call.get_timeout(), call.ticket)
        self._metrics.record_query(None, answer.has_failed_range)
        yield_to_queries = self._coordinator.admission.yield_to_queries
        try:
            async with asyncio.timeout(max(call.get_timeout(), MIN_FACET_COUNT_TIME)):
                body = await encode_facets(names, answer, yield_to_queries, call.get_memory())
        except TimeoutError:
            raise OverloadedError(
                f"the values of {len(answer.hits)} results were not counted in "
                f"{call.full_timeout:.3g} s; raise timeout_ms, or lower k or max_distance"
            ) from None
        return Response(body)

    async def _answer_batch(self, call: RoutedRequest) -> Response:
        """Answer up to 1,000 queries, each on its own terms."""
        admission = self._coordinator.admission
        requests = await self._decode_batch(call.body)
        with self._embedder.scheduler.open_job(call.client) as encoder_job:
            results = await self._search_batch(requests, call, encoder_job)
        parts: list[bytes] = []
        hit_count, status = 0, 200
        for request, result in zip(requests, results, strict=True):
            if isinstance(result, QueryAnswer):
                hits, hit_count = result.hits, hit_count + len(result.hits) + 10
                try:
                    parts += self._encode_answer(request, result, is_plain=False), b","
                except TopicringError as error:
                    result = error.with_traceback(None)
                hits.clear()  # The text takes over their memory and their reservation.
            if isinstance(result, TopicringError):
                self._metrics.record_error(result.code)
                parts += encode_json(api.ErrorResponse(describe_error(result))), b","
                status = 207
            if hit_count >= SLICE_HIT_COUNT:
                hit_count = 0
                await admission.yield_to_queries()
        return Response(b'{"answers":[', status, parts=[*parts[:-1], b"]}"])

    async def _search_batch(
        self, requests: list[api.QueryRequest], call: RoutedRequest, encoder_job: Job
    ) -> list[QueryAnswer | TopicringError]:
        """Search together the queries whose vectors are known. Those of slow lookups follow."""
        compiler, lookup_timeout = _FilterCompiler(), LOOKUP_WAIT_SHARE * call.get_timeout()
        results: dict[int, QueryAnswer | TopicringError] = {}
        ready: dict[int, ClientQuery] = {}
        lookups: list[asyncio.Task[None]] = []
        searches: list[asyncio.Task[None]] = []

        async def prepare_query(index: int) -> None:
            try:
                ready[index] = await self._prepare_query(
                    requests[index], call, compiler, encoder_job
                )
            except TopicringError as error:
                results[index] = error

        async def search_queries(queries: dict[int, ClientQuery]) -> None:
            answers = await self._coordinator.query_many(
                list(queries.values()), call.get_timeout(), call.ticket
            )
            results.update(zip(queries, answers, strict=True))

        try:
            for start in range(0, len(requests), SLICE_QUERY_COUNT):
                first_lookup = len(lookups)
                for index, request in enumerate(requests[start : start + SLICE_QUERY_COUNT], start):
                    if request.like or request.text:
                        lookups.append(asyncio.create_task(prepare_query(index)))
                    else:
                        await prepare_query(index)
                if started := lookups[first_lookup:]:  # Spreads the calls over time.
                    await asyncio.wait(
                        started, timeout=lookup_timeout * len(started) / len(requests)
                    )
                await self._coordinator.admission.yield_to_queries()
            while (pending := [task for task in lookups if not task.done()]) or ready:
                if pending:
                    await asyncio.wait(pending, timeout=lookup_timeout)
                if ready:
                    searches.append(asyncio.create_task(search_queries(ready.copy())))
                    ready.clear()
            await gather_results(*lookups, *searches)
        finally:
            await cancel_tasks([*lookups, *searches])
        return [results[index] for index in range(len(requests))]

    async def _decode_batch(self, body: Body) -> list[api.QueryRequest]:
        requests: list[api.QueryRequest] = []
        for _, part in _BATCH_DECODER.decode_slices(body):
            requests += part.queries
            if len(requests) > api.MAX_BATCH_QUERIES:
                raise TooLargeError(
                    f"queries must have at most {api.MAX_BATCH_QUERIES} items, "
                    f"got {len(requests)} or more"
                )
            await self._coordinator.admission.yield_to_queries()
        if (hit_count := sum(request.k for request in requests)) > api.MAX_BATCH_HITS:
            raise TooLargeError(
                f"the k of all queries must total at most {api.MAX_BATCH_HITS}, got {hit_count}"
            )
        return requests

    async def _prepare_single_query(
        self, request: api.QueryRequest, call: RoutedRequest
    ) -> ClientQuery:
        with self._embedder.scheduler.open_job(call.client) as encoder_job:
            return await self._prepare_query(request, call, _FilterCompiler(), encoder_job)

    async def _prepare_query(
        self,
        request: api.QueryRequest,
        call: RoutedRequest,
        compiler: _FilterCompiler,
        encoder_job: Job,
    ) -> ClientQuery:
        """Validate the options first, because the vector may take a lookup or the encoder."""
        query = _build_query(request, b"", compiler.compile_filter(request.filter))
        return replace(query, vector=await self._resolve_vector(request, call, encoder_job))

    async def _resolve_vector(
        self, request: api.QueryRequest, call: RoutedRequest, encoder_job: Job
    ) -> bytes:
        """Return the query's canonical vector. A text also sets `request.vector`."""
        given = [name for name in ("vector", "like", "text") if getattr(request, name) is not None]
        if len(given) != 1:
            found = f"both {given[0]} and {given[1]}" if given else "neither"
            raise InvalidRequestError(f"a query needs text, or either vector or like, got {found}")
        if request.like is not None:
            row = await self._fetch_row(parse_id(request.like, "like"), call.get_timeout())
            return row.vector_data
        if request.text is not None:
            if request.after is not None:
                raise InvalidRequestError(
                    "after cannot be combined with text, whose vector differs slightly between "
                    "peers; send the first page's vector instead"
                )
            if not (self._embedder.is_loaded or "timeout_ms" in call.parameters):
                await self._embedder.wait_for_encoder(api.ENCODER_LOAD_TIMEOUT)
                call.deadline = call.runtime.get_time() + call.timeout
            timeout = call.get_timeout()
            request.vector = await self._embedder.embed_text(request.text, timeout, encoder_job)
        return encode_vector(request.vector, self._manifest.dimensions, self._manifest.metric)

    def _encode_answer(
        self, request: api.QueryRequest, answer: QueryAnswer, is_plain: bool
    ) -> bytes:
        counts = answer.peers_contacted, len(answer.searched), answer.rounds
        if request.explain:
            calls = list(map(_describe_attempt, answer.attempts))
            stats = api.QueryStats(*counts, list(map(describe_interval, answer.searched)), calls)
        else:
            stats = api.QueryStats(*counts)
        # Operators compare the fan-out of plain queries with the one that the grid was fitted for.
        self._metrics.record_query(stats if is_plain else None, answer.has_failed_range)
        return encode_query_response(
            answer.hits if request.fields is None else select_fields(answer.hits, request.fields),
            answer.missing,
            stats,
            None if request.text is None else request.vector,
        )
