"""Queries, look-ups and listings."""

from collections.abc import Mapping

import msgspec

from topicring.coordinator.admission import Demand, estimate_read
from topicring.coordinator.coordinator import Coordinator
from topicring.curve.interval import KEY_SPACE_START
from topicring.model import api
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import InvalidRequestError, NotFoundError
from topicring.model.manifest import Manifest
from topicring.model.vectors import encode_vector
from topicring.server.http.cursor import decode_cursor, encode_cursor
from topicring.server.http.decoding import SLICE_ITEM_COUNT, decode_body
from topicring.server.http.parameters import parse_integer
from topicring.server.http.responses import (
    Response,
    encode_descriptors,
    encode_json,
    encode_query_response,
)
from topicring.server.http.routing import Call, Operation
from topicring.server.metrics import Metrics
from topicring.server.views import describe_interval

# Of the JSON text, which is larger than the rows that the coordinator limits.
MAX_PAGE_BYTES = 8 << 20

_QUERY_DECODER = msgspec.json.Decoder(api.QueryRequest)


class _CostlyFields(msgspec.Struct, gc=False):
    """The fields of a query that determine its cost. The decoder skips the others."""

    k: int = api.DEFAULT_K


_COSTLY_FIELDS_DECODER = msgspec.json.Decoder(_CostlyFields)


def _estimate_query(_: int, body: bytes | bytearray, __: Mapping[str, str]) -> Demand:
    try:
        fields = _COSTLY_FIELDS_DECODER.decode(body)
    except (ValueError, RecursionError):
        fields = _CostlyFields()
    return estimate_read(fields.k if 0 < fields.k <= api.MAX_K else 0)


def _estimate_page(_: int, __: bytes | bytearray, parameters: Mapping[str, str]) -> Demand:
    return estimate_read(parse_integer(parameters, "limit", api.DEFAULT_PAGE_SIZE))


class ReadHandlers:
    def __init__(self, manifest: Manifest, coordinator: Coordinator, metrics: Metrics) -> None:
        self._manifest = manifest
        self._coordinator = coordinator
        self._metrics = metrics

    def list_operations(self) -> list[Operation]:
        return [
            Operation(
                "query",
                "POST",
                "/v1/query",
                self._answer_query,
                "read",
                api.QueryResponse,
                api.QueryRequest,
                estimate_demand=_estimate_query,
            ),
            Operation(
                "get",
                "GET",
                "/v1/descriptors/{id}",
                self._get_descriptor,
                "read",
                api.Descriptor,
                estimate_demand=lambda *_: estimate_read(1),
            ),
            Operation(
                "list",
                "GET",
                "/v1/descriptors",
                self._list_descriptors,
                "read",
                api.DescriptorPage,
                parameters=("limit", "cursor", "publisher", "source", "timeout_ms"),
                estimate_demand=_estimate_page,
            ),
            Operation(
                "publishers",
                "GET",
                "/v1/publishers",
                self._count_descriptors,
                "read",
                api.PublisherList,
                parameters=("publisher", "timeout_ms"),
                estimate_demand=lambda *_: estimate_read(api.MAX_PAGE_SIZE),
            ),
        ]

    async def _answer_query(self, call: Call) -> Response:
        """Return the exact k nearest descriptors."""
        query = decode_body(_QUERY_DECODER, call.body)
        if query.vector is not None and query.like is None:
            manifest = self._manifest
            vector = encode_vector(query.vector, manifest.dimensions, manifest.metric)
        elif query.like is not None and query.vector is None:
            row = await self._fetch_row(parse_id(query.like, "like"), call.get_timeout())
            vector = row.vectors[0].tobytes()
        else:
            given = "neither" if query.like is None else "both"
            raise InvalidRequestError(f"a query needs either vector or like, got {given}")
        answer = await self._coordinator.query(vector, query.k, call.get_timeout())
        searched = list(map(describe_interval, answer.searched)) if query.explain else None
        stats = api.QueryStats(
            answer.peers_contacted, answer.ranges_searched, answer.rounds, searched
        )
        self._metrics.record_query(stats, is_partial=bool(answer.missing))
        return Response(encode_query_response(answer.hits, answer.missing, stats))

    async def _get_descriptor(self, call: Call) -> Response:
        """Return one descriptor."""
        row = await self._fetch_row(parse_id(call.get_path_id()), call.get_timeout())
        return Response(encode_descriptors(row))

    async def _list_descriptors(self, call: Call) -> Response:
        """List descriptors in id order."""
        publisher, source, cursor = map(call.parameters.get, ("publisher", "source", "cursor"))
        if publisher is not None:
            validate_publisher(publisher)
        if source is not None:
            validate_source(source)
        limit = parse_integer(call.parameters, "limit", api.DEFAULT_PAGE_SIZE)
        listing = self._manifest.exchange_id, publisher, source
        start = KEY_SPACE_START if cursor is None else decode_cursor(cursor, listing)
        rows, next_start = await self._coordinator.list_descriptors(
            start, limit, publisher, source, call.get_timeout()
        )
        chunks: list[bytes] = []
        for offset in range(0, len(rows), SLICE_ITEM_COUNT):
            if sum(map(len, chunks)) >= MAX_PAGE_BYTES:
                next_start = rows.get_key(offset)
                break
            stop = min(offset + SLICE_ITEM_COUNT, len(rows))
            chunks.append(encode_descriptors(rows.slice(offset, stop)))
            await self._coordinator.admission.yield_to_queries()
        next_cursor = None if next_start is None else encode_cursor(next_start, listing)
        return Response(
            b'{"descriptors":[%b],"next_cursor":%b}' % (b",".join(chunks), encode_json(next_cursor))
        )

    async def _count_descriptors(self, call: Call) -> Response:
        """Count the descriptors of each publisher."""
        if (publisher := call.parameters.get("publisher")) is not None:
            validate_publisher(publisher)
        counts = await self._coordinator.count_descriptors(publisher, call.get_timeout())
        ranking = sorted(counts.items(), key=lambda item: (-item[1], item[0]))
        return Response(encode_json(api.PublisherList([api.Publisher(*item) for item in ranking])))

    async def _fetch_row(self, key: bytes, timeout: float) -> DescriptorBatch:
        row = await self._coordinator.get_descriptor(key, timeout)
        if not len(row):
            raise NotFoundError(f"no descriptor has id {key.hex()}")
        return row
