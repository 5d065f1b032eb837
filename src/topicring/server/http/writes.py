"""Registrations and deletions. A batch is validated as a whole before any of it is written."""

import asyncio
import functools
import reprlib
from collections.abc import Sequence
from weakref import WeakValueDictionary

import msgspec

from topicring.coordinator.admission import Demand, estimate_write
from topicring.coordinator.coordinator import Coordinator
from topicring.coordinator.quotas import INSTITUTION_PREFIX, Charge
from topicring.coordinator.source_deletion import SourceSelector
from topicring.coordinator.writes import CancellationResult, RowResult
from topicring.curve.interval import KEY_BYTES
from topicring.model import api
from topicring.model.api import describe_interval
from topicring.model.batch import DescriptorBatch, build_batch, build_row
from topicring.model.descriptor import parse_id, validate_publisher, validate_source
from topicring.model.errors import (
    ForbiddenError,
    InvalidRequestError,
    OutcomeUnknownError,
    OverloadedError,
    TopicringError,
)
from topicring.model.json_text import parse_number
from topicring.model.manifest import Manifest
from topicring.model.request_id import add_request_scope
from topicring.model.topic_space import check_topic_space
from topicring.model.vectors import stack_vectors
from topicring.protocol.replica_messages import RowOutcome
from topicring.server.http.decoding import SLICE_ITEM_COUNT, BatchDecoder, decode_body
from topicring.server.http.responses import (
    RETRY_AFTER_SECONDS,
    Response,
    describe_error,
    encode_json,
)
from topicring.server.http.routing import Operation, RoutedRequest
from topicring.server.metrics import Metrics
from topicring.trust.tokens import Claims, TokenVerifier

_REGISTER_DECODER = msgspec.json.Decoder(api.RegisterRequest, float_hook=parse_number)
_BATCH_REGISTER_DECODER = BatchDecoder(api.BatchRegisterRequest, "descriptors")
_BATCH_DELETE_DECODER = BatchDecoder(api.BatchDeleteRequest, "ids")
_MAX_INLINE_JOIN_BYTES = 4 << 20  # Copying them into new pages takes about 3 ms.
_FORBIDDEN_MESSAGE = "only the descriptor's publisher or an administrator can delete it"


def _estimate_single_write(body_bytes: int, *_: object) -> Demand:
    return estimate_write(body_bytes, is_batch=False)


def _estimate_batch(body_bytes: int, *_: object) -> Demand:
    return estimate_write(body_bytes, is_batch=True)


def _resolve_publisher(claims: Claims, publisher: str | None) -> str:
    if publisher is None or publisher == claims.publisher:
        return claims.publisher
    if not claims.is_administrator:
        raise ForbiddenError(
            f"publisher must be the token's, {claims.publisher!r}, got {reprlib.repr(publisher)}; "
            "only an administrator can write for another publisher"
        )
    return publisher


def _build_scoped_id(call: RoutedRequest) -> bytes:
    claims = call.get_claims()
    return add_request_scope(call.request_id, None if claims.is_administrator else claims.publisher)


class WriteHandlers:
    def __init__(
        self,
        manifest: Manifest,
        coordinator: Coordinator,
        verifier: TokenVerifier,
        metrics: Metrics,
    ) -> None:
        self._verifier = verifier
        self._manifest = manifest
        self._coordinator = coordinator
        self._metrics = metrics
        self._slice_lock = asyncio.Lock()
        self._client_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    def list_operations(self) -> list[Operation]:
        return [
            Operation(
                "register",
                "POST",
                "/v1/descriptors",
                self._register_descriptor,
                "write",
                api.RegisterResponse,
                api.RegisterRequest,
                estimate_demand=_estimate_single_write,
            ),
            Operation(
                "register_batch",
                "POST",
                "/v1/descriptors/batch",
                self._register_batch,
                "write",
                api.BatchResponse,
                api.BatchRegisterRequest,
                max_body_bytes=api.MAX_BODY_BYTES,
                estimate_demand=_estimate_batch,
            ),
            Operation(
                "delete",
                "DELETE",
                "/v1/descriptors/{id}",
                self._delete_descriptor,
                "write",
                api.DeleteResponse,
                estimate_demand=_estimate_single_write,
            ),
            Operation(
                "delete_batch",
                "POST",
                "/v1/descriptors/delete",
                self._delete_batch,
                "write",
                api.BatchResponse,
                api.BatchDeleteRequest,
                max_body_bytes=api.MAX_BODY_BYTES,
                estimate_demand=_estimate_batch,
            ),
            Operation(
                "delete_source",
                "DELETE",
                "/v1/descriptors",
                self._delete_source,
                "write",
                api.SourceDeletionResponse,
                parameters=("source", "except", "publisher", "timeout_ms", "topic_space"),
                # It calls every range, as a large batch does.
                estimate_demand=lambda *_: _estimate_batch(api.MAX_ITEM_BYTES),
            ),
            Operation(
                "compute_ids",
                "POST",
                "/v1/descriptors/ids",
                self._compute_ids,
                "write",
                api.BatchResponse,
                api.BatchRegisterRequest,
                max_body_bytes=api.MAX_BODY_BYTES,
                estimate_demand=_estimate_batch,
            ),
            Operation(
                "cancel",
                "POST",
                "/v1/descriptors/cancel",
                self._cancel_request,
                "write",
                api.BatchResponse,
                api.BatchDeleteRequest,
                max_body_bytes=api.MAX_BODY_BYTES,
                estimate_demand=_estimate_batch,
            ),
        ]

    async def _register_descriptor(self, call: RoutedRequest) -> Response:
        """Register a descriptor, or replace its metadata."""
        check_topic_space(self._manifest, call.parameters.get("topic_space"))
        batch = self._build_row(call, decode_body(_REGISTER_DECODER, call.body))
        (outcome,) = await self._register_rows(call, batch)
        if isinstance(outcome, TopicringError):
            raise outcome
        return Response(encode_json(api.RegisterResponse(batch.key_data.hex())))

    async def _register_batch(self, call: RoutedRequest) -> Response:
        """Register up to 10,000 descriptors. Not atomic."""
        check_topic_space(self._manifest, call.parameters.get("topic_space"))
        slices = []
        for first_index, request in _BATCH_REGISTER_DECODER.decode_slices(call.body):
            if not request.descriptors:
                return Response(encode_json(api.BatchResponse([])))
            slices.append(self._build_batch(call, request.descriptors, first_index))
            await self._yield_to_loop(call)
        join = functools.partial(DescriptorBatch.concatenate, slices, self._manifest.dimensions)
        # A large `bytes.join` releases the GIL. A worker could be busy with a merge for seconds.
        is_large = call.body_bytes > _MAX_INLINE_JOIN_BYTES
        batch = await call.runtime.run_disk_read(join) if is_large else join()
        slices.clear()
        outcomes = await self._register_rows(call, batch)
        return await self._report_outcomes(call, batch.key_data, outcomes, is_deletion=False)

    async def _delete_descriptor(self, call: RoutedRequest) -> Response:
        """Delete a descriptor."""
        (outcome,) = await self._delete_keys(call, [parse_id(call.get_path_id())])
        if isinstance(outcome, TopicringError):
            raise outcome
        return Response(encode_json(api.DeleteResponse(outcome == RowOutcome.APPLIED)))

    async def _delete_batch(self, call: RoutedRequest) -> Response:
        """Delete up to 10,000 descriptors. Not atomic."""
        keys = await self._decode_keys(call)
        outcomes = await self._delete_keys(call, keys) if keys else []
        return await self._report_outcomes(call, b"".join(keys), outcomes, is_deletion=True)

    async def _delete_source(self, call: RoutedRequest) -> Response:
        """Delete a publisher's descriptors of one source. Not atomic."""
        source, kept_id, publisher = map(call.parameters.get, ("source", "except", "publisher"))
        if source is None:
            raise InvalidRequestError("query parameter source is required")
        validate_source(source)
        if publisher is not None:
            validate_publisher(publisher)
        kept_key = None if kept_id is None else parse_id(kept_id, "except")
        selector = SourceSelector(
            _resolve_publisher(call.get_claims(), publisher),
            source,
            kept_key,
            is_ordered_by_issue_time=b"idempotency-key" in call.request.headers,
        )
        outcomes, missing = await self._coordinator.delete_source(
            selector, _build_scoped_id(call), call.get_timeout(), call.is_abandoned, call.token
        )
        batch = await self._report_outcomes(call, b"".join(outcomes), [*outcomes.values()], True)
        is_partial = bool(missing) or batch.status == 207
        fields = {"partial": is_partial, "missing_ranges": list(map(describe_interval, missing))}
        body = b"%b,%b" % (batch.body[:-1], encode_json(fields)[1:])
        return Response(body, 207 if is_partial else 200, batch.headers)

    async def _compute_ids(self, call: RoutedRequest) -> Response:
        """Return the ids that a registration would give these descriptors. Write nothing."""
        keys, own_name = [], call.get_claims().publisher
        for _, request in _BATCH_REGISTER_DECODER.decode_slices(call.body):
            if items := request.descriptors:
                publishers = [
                    own_name if item.publisher is None else item.publisher for item in items
                ]
                vectors, sources = [item.vector for item in items], [item.source for item in items]
                keys.append(build_batch(self._manifest, publishers, vectors, sources).key_data)
            await self._yield_to_loop(call)
        key_data = b"".join(keys)
        outcomes = [RowOutcome.APPLIED] * (len(key_data) // KEY_BYTES)
        return await self._report_outcomes(call, key_data, outcomes, is_deletion=False)

    async def _cancel_request(self, call: RoutedRequest) -> Response:
        """Keep the write with this Idempotency-Key from changing these descriptors from now on."""
        if b"idempotency-key" not in call.request.headers:
            raise InvalidRequestError(
                "a cancellation needs the Idempotency-Key of the earlier write"
            )
        keys = await self._decode_keys(call)
        outcomes = []
        if keys:
            timeout = call.get_timeout()
            outcomes = await self._coordinator.cancel_request(
                keys, _build_scoped_id(call), timeout, call.token
            )
        return await self._report_outcomes(call, b"".join(keys), outcomes, is_deletion=False)

    async def _register_rows(self, call: RoutedRequest, batch: DescriptorBatch) -> list[RowResult]:
        refund_rows = None
        if charges := self._list_charges(call.get_claims(), len(batch)):
            refund_rows = await self._coordinator.charge_accounts(charges, call.get_timeout())
        results = await self._coordinator.register(
            batch,
            _build_scoped_id(call),
            call.get_timeout(),
            call.is_abandoned,
            call.full_timeout,
            call.token,
        )
        errors = (result for result in results if isinstance(result, TopicringError))
        if refund_rows and (count := sum(not isinstance(e, OutcomeUnknownError) for e in errors)):
            refund_rows(count)
        return results

    def _list_charges(self, claims: Claims, row_count: int) -> list[Charge]:
        charges, institution = [], claims.publisher.rpartition("@")[2]
        if claims.quota or claims.write_rate:
            charges.append(Charge(claims.publisher, row_count, claims.quota, claims.write_rate))
        limit = self._verifier.get_limits(institution).max_descriptors
        if limit and not claims.is_administrator:
            charges.append(Charge(INSTITUTION_PREFIX + institution, row_count, limit, 0))
        return charges

    async def _decode_keys(self, call: RoutedRequest) -> list[bytes]:
        keys = []
        for first_index, request in _BATCH_DELETE_DECODER.decode_slices(call.body):
            for index, text in enumerate(request.ids, first_index):
                keys.append(parse_id(text, f"ids[{index}]"))
            await self._yield_to_loop(call)
        return keys

    async def _yield_to_loop(self, call: RoutedRequest) -> None:
        """A loop iteration runs one slice of all batches in progress, and clients take turns."""
        client_lock = self._client_locks.setdefault(call.client, asyncio.Lock())
        async with client_lock, self._slice_lock:
            await self._coordinator.admission.yield_to_queries()

    def _build_batch(
        self, call: RoutedRequest, items: Sequence[api.RegisterRequest], first_index: int
    ) -> DescriptorBatch:
        claims = call.get_claims()
        try:
            return build_batch(
                self._manifest,
                [_resolve_publisher(claims, item.publisher) for item in items],
                stack_vectors([item.vector for item in items], self._manifest.dimensions),
                [item.source for item in items],
                [item.metadata for item in items],
            )
        except TopicringError:
            # The error names a row of the slice. Find it again, to name the field of the body.
            for index, item in enumerate(items, first_index):
                try:
                    self._build_row(call, item)
                except TopicringError as error:
                    raise type(error)(f"descriptors[{index}].{error}") from None
            raise

    def _build_row(self, call: RoutedRequest, item: api.RegisterRequest) -> DescriptorBatch:
        publisher = _resolve_publisher(call.get_claims(), item.publisher)
        return build_row(self._manifest, publisher, item.vector, item.source, item.metadata)

    async def _delete_keys(self, call: RoutedRequest, keys: list[bytes]) -> list[RowResult]:
        claims = call.get_claims()
        publisher = None if claims.is_administrator else claims.publisher
        outcomes = await self._coordinator.delete(
            keys,
            publisher,
            _build_scoped_id(call),
            call.get_timeout(),
            call.is_abandoned,
            call.full_timeout,
            call.token,
        )
        if RowOutcome.FORBIDDEN not in outcomes:
            return outcomes
        forbidden = ForbiddenError(_FORBIDDEN_MESSAGE)
        return [forbidden if outcome == RowOutcome.FORBIDDEN else outcome for outcome in outcomes]

    async def _report_outcomes(
        self,
        call: RoutedRequest,
        keys: bytes,
        outcomes: Sequence[CancellationResult],
        is_deletion: bool,
    ) -> Response:
        chunks = []
        status, is_overloaded = 200, False
        for start in range(0, len(outcomes), SLICE_ITEM_COUNT):
            stop = start + SLICE_ITEM_COUNT
            ids = keys[start * KEY_BYTES : stop * KEY_BYTES].hex(" ", KEY_BYTES).split()
            results = []
            for descriptor_id, outcome in zip(ids, outcomes[start:stop], strict=True):
                if isinstance(outcome, TopicringError):
                    status = 207
                    is_overloaded |= isinstance(outcome, OverloadedError)
                    self._metrics.record_item_error(outcome.code)
                    results.append(api.BatchResult(descriptor_id, error=describe_error(outcome)))
                elif outcome is None:
                    results.append(api.BatchResult(descriptor_id, prevented=True))
                else:
                    deleted = outcome == RowOutcome.APPLIED if is_deletion else None
                    results.append(api.BatchResult(descriptor_id, deleted))
            chunks.append(encode_json(results)[1:-1])
            await self._yield_to_loop(call)
        response = Response(b'{"results":[%b]}' % b",".join(chunks), status)
        if not is_overloaded:
            return response
        headers = (*response.headers, ("Retry-After", str(RETRY_AFTER_SECONDS)))
        return Response(response.body, status, headers)
