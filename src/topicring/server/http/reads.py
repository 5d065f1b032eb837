"""Look-ups, listings, counts and deletion checks."""

import re
from collections.abc import Mapping

import msgspec

from topicring.coordinator.admission import Demand, estimate_read
from topicring.coordinator.coordinator import Coordinator
from topicring.curve.interval import KEY_BYTES, KEY_SPACE_END, KEY_SPACE_START
from topicring.model import api, error_texts
from topicring.model.batch import DescriptorBatch
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import ErrorReason, InvalidRequestError, NotFoundError
from topicring.model.manifest import Manifest
from topicring.model.ring import GroupId
from topicring.server.http.bodies import Body
from topicring.server.http.cursor import decode_cursor, encode_cursor
from topicring.server.http.decoding import SLICE_ITEM_COUNT, decode_body
from topicring.server.http.parameters import parse_boolean, parse_integer
from topicring.server.http.queries import QueryHandlers
from topicring.server.http.responses import (
    Response,
    encode_descriptors,
    encode_json,
)
from topicring.server.http.routing import Operation, RoutedRequest
from topicring.server.metrics import Metrics

# Of the JSON text, which is larger than the rows that the coordinator limits.
MAX_PAGE_BYTES = 8 << 20

_DELETION_CHECK_DECODER = msgspec.json.Decoder(api.DeletionCheckRequest)
_LOOKUP_DECODER = msgspec.json.Decoder(api.LookupRequest)
_GROUP_ID_PATTERN = re.compile("[0-9a-f]{16}")


def _estimate_page(_: int, __: Body, parameters: Mapping[str, str]) -> Demand:
    return estimate_read(parse_integer(parameters, "limit", api.DEFAULT_PAGE_SIZE))


def _parse_group_id(text: str) -> GroupId:
    if not _GROUP_ID_PATTERN.fullmatch(text):
        raise InvalidRequestError(
            f"since must be the positions of an earlier check, got the key {text[:80]!r}"
        )
    return int(text, 16)


class ReadHandlers:
    def __init__(self, manifest: Manifest, coordinator: Coordinator, metrics: Metrics) -> None:
        self._manifest = manifest
        self._coordinator = coordinator
        self._queries = QueryHandlers(manifest, coordinator, metrics, self._fetch_row)

    def list_operations(self) -> list[Operation]:
        return [
            *self._queries.list_operations(),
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
                parameters=(
                    "limit",
                    "cursor",
                    "publisher",
                    "source",
                    "start",
                    "end",
                    "durable",
                    "timeout_ms",
                ),
                estimate_demand=_estimate_page,
            ),
            Operation(
                "get_batch",
                "POST",
                "/v1/descriptors/get",
                self._get_descriptors,
                "read",
                api.LookupPage,
                api.LookupRequest,
                estimate_demand=lambda body_bytes, *_: estimate_read(body_bytes // (2 * KEY_BYTES)),
            ),
            Operation(
                "list_digests",
                "GET",
                "/v1/digests",
                self._list_digests,
                "read",
                api.DigestPage,
                parameters=("cursor", "publisher", "durable", "timeout_ms"),
                estimate_demand=lambda *_: estimate_read(api.DEFAULT_PAGE_SIZE),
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
            Operation(
                "check_deletions",
                "POST",
                "/v1/deletion-check",
                self._check_deletions,
                "read",
                api.DeletionCheck,
                api.DeletionCheckRequest,
                estimate_demand=lambda *_: estimate_read(api.MAX_PAGE_SIZE),
            ),
        ]

    async def _get_descriptor(self, call: RoutedRequest) -> Response:
        """Return one descriptor."""
        row = await self._fetch_row(parse_id(call.get_path_id()), call.get_timeout())
        return Response(encode_descriptors(row))

    async def _list_descriptors(self, call: RoutedRequest) -> Response:
        """List descriptors in id order."""
        publisher, source, cursor = map(call.parameters.get, ("publisher", "source", "cursor"))
        if publisher is not None:
            validate_publisher(publisher)
        if source is not None:
            validate_source(source)
        limit = parse_integer(call.parameters, "limit", api.DEFAULT_PAGE_SIZE)
        listing = self._manifest.exchange_id, publisher, source
        start, end = (
            parse_id(call.parameters[name], name) if name in call.parameters else default
            for name, default in (("start", KEY_SPACE_START), ("end", KEY_SPACE_END))
        )
        if cursor is not None:
            start = max(start, decode_cursor(cursor, listing))
        if start >= end:
            raise InvalidRequestError(f"end must be above start and cursor, got {end.hex()}")
        rows, next_start = await self._coordinator.list_descriptors(
            start,
            limit,
            publisher,
            source,
            call.get_timeout(),
            parse_boolean(call.parameters, "durable"),
            end,
        )
        text, next_start = await self._encode_page(call, rows, next_start)
        next_cursor = None if next_start is None else encode_cursor(next_start, listing)
        return Response(b'{"descriptors":[%b],"next_cursor":%b}' % (text, encode_json(next_cursor)))

    async def _get_descriptors(self, call: RoutedRequest) -> Response:
        """Return those of up to 2,000 descriptors that exist."""
        request, text, next_key = decode_body(_LOOKUP_DECODER, call.body), b"", None
        keys = {parse_id(value, f"ids[{index}]") for index, value in enumerate(request.ids)}
        if keys:
            timeout = call.get_timeout()
            page = await self._coordinator.get_descriptors(sorted(keys), timeout, request.durable)
            text, next_key = await self._encode_page(call, *page)
        next_id = None if next_key is None else next_key.hex()
        return Response(b'{"descriptors":[%b],"next_id":%b}' % (text, encode_json(next_id)))

    async def _list_digests(self, call: RoutedRequest) -> Response:
        """List ids, each with a digest of its descriptor's publisher, source and metadata."""
        publisher, cursor = map(call.parameters.get, ("publisher", "cursor"))
        if publisher is not None:
            validate_publisher(publisher)
        listing = self._manifest.exchange_id, publisher, None
        rows, next_start = await self._coordinator.list_digests(
            KEY_SPACE_START if cursor is None else decode_cursor(cursor, listing),
            api.DIGEST_PAGE_SIZE,
            publisher,
            call.get_timeout(),
            parse_boolean(call.parameters, "durable"),
        )
        next_cursor = None if next_start is None else encode_cursor(next_start, listing)
        return Response(encode_json(api.DigestPage(rows.key_data, rows.payloads, next_cursor)))

    async def _encode_page(
        self, call: RoutedRequest, rows: DescriptorBatch, next_key: bytes | None
    ) -> tuple[bytes, bytes | None]:
        """Return the JSON objects of the rows that fit a page, and the key at which it ends."""
        chunks: list[bytes] = []
        call.get_memory().add_bytes(rows.byte_count)
        for offset in range(0, len(rows), SLICE_ITEM_COUNT):
            if sum(map(len, chunks)) >= MAX_PAGE_BYTES:
                next_key = rows.get_key(offset)
                break
            stop = min(offset + SLICE_ITEM_COUNT, len(rows))
            chunks.append(encode_descriptors(rows.slice(offset, stop)))
            call.get_memory().add_bytes(len(chunks[-1]))
            if len(rows) >= SLICE_ITEM_COUNT:  # A pause would double the latency of a lookup.
                await self._coordinator.admission.yield_to_queries()
        return b",".join(chunks), next_key

    async def _count_descriptors(self, call: RoutedRequest) -> Response:
        """Count the descriptors of each publisher."""
        if (publisher := call.parameters.get("publisher")) is not None:
            validate_publisher(publisher)
        counts = await self._coordinator.count_descriptors(publisher, call.get_timeout())
        ranking = sorted(counts.items(), key=lambda item: (-item[1], item[0]))
        return Response(encode_json(api.PublisherList([api.Publisher(*item) for item in ranking])))

    async def _check_deletions(self, call: RoutedRequest) -> Response:
        """Name the publishers that had a descriptor deleted since an earlier check."""
        request, since = decode_body(_DELETION_CHECK_DECODER, call.body), None
        if request.since is not None:
            since = {_parse_group_id(text): index for text, index in request.since.items()}
        skipped = list(map(api.parse_key_range, request.skipped_ranges))
        check = await self._coordinator.check_deletions(
            since, skipped, request.allow_partial, call.get_timeout()
        )
        positions = None
        if check.positions is not None:
            positions = {f"{key:016x}": index for key, index in check.positions.items()}
        missing_ranges = list(map(api.describe_interval, check.missing))
        return Response(encode_json(api.DeletionCheck(positions, check.publishers, missing_ranges)))

    async def _fetch_row(self, key: bytes, timeout: float) -> DescriptorBatch:
        row = await self._coordinator.get_descriptor(key, timeout)
        if not len(row):
            raise NotFoundError(
                f"{error_texts.ABSENT_DESCRIPTOR}{key.hex()}", reason=ErrorReason.ABSENT_DESCRIPTOR
            )
        return row
