"""The OpenAPI 3.1 description, generated from the operations and their msgspec types."""

from collections.abc import Iterable
from typing import Any

import msgspec

from topicring.model import api
from topicring.server.http.parameters import MAX_VALUES
from topicring.server.http.routing import Operation

_REFERENCE_TEMPLATE = "#/components/schemas/{name}"

# name: (location, type, description)
_PARAMETERS = {
    "id": ("path", "string", "A descriptor's id: 96 hexadecimal digits."),
    "Idempotency-Key": ("header", "string", "A UUIDv7. Send the same one with every retry."),
    "timeout_ms": ("query", "integer", "Default: 2000 for a read, 15000 for a write."),
    "limit": ("query", "integer", f"The largest page size. Default: {api.DEFAULT_PAGE_SIZE}."),
    "cursor": ("query", "string", "The previous page's next_cursor. Repeat its filters."),
    "publisher": ("query", "string", "Only this publisher's descriptors."),
    "source": ("query", "string", "List only descriptors with exactly this source."),
    "topic_space": ("query", "string", "Refuse the request unless the exchange has this one."),
    "memory": ("query", "boolean", "Also measure pss_bytes."),
}
_LOCAL_ERRORS = {400: "invalid_request", 413: "too_large", 429: "overloaded", 503: "unavailable"}
_ERRORS = {
    "local": _LOCAL_ERRORS,
    "read": {**_LOCAL_ERRORS, 404: "not_found", 500: "internal"},
    "write": {
        **_LOCAL_ERRORS,
        400: "invalid_request, request_expired or clock_skew",
        401: "unauthenticated",
        403: "forbidden or quota_exceeded",
        504: "outcome_unknown: retry with the same Idempotency-Key",
        507: "insufficient_storage: only registrations are refused",
    },
}


def build_openapi(operations: Iterable[Operation]) -> dict[str, Any]:
    paths: dict[str, dict[str, Any]] = {}
    body_types: list[type] = [api.ErrorResponse]
    for operation in operations:
        if operation.kind != "asset":
            methods = paths.setdefault(operation.path, {})
            methods[operation.method.lower()] = _describe_operation(operation)
            body_types += filter(None, (operation.request_type, operation.response_type))
    _, schemas = msgspec.json.schema_components(body_types, ref_template=_REFERENCE_TEMPLATE)
    return {
        "openapi": "3.1.0",
        "info": {"title": "topicring", "version": "1"},
        "servers": [{"url": "."}],  # Relative to this document, so a proxy's path prefix is kept.
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(operation: Operation) -> dict[str, Any]:
    responses = {"200": _describe_body("Success.", operation.response_type)}
    if operation.response_type in (api.BatchResponse, api.BatchQueryResponse):
        responses["207"] = _describe_body("At least one item failed.", operation.response_type)
    for status, codes in sorted(_ERRORS[operation.kind].items()):
        responses[str(status)] = _describe_body(codes, api.ErrorResponse)
    responses["429"]["headers"] = {"Retry-After": {"schema": {"type": "integer"}}}
    description: dict[str, Any] = {
        "operationId": operation.name,
        "summary": operation.handler.__doc__ or operation.name,
        "parameters": [_describe_parameter(name) for name in operation.parameters],
        "responses": responses,
    }
    if operation.path.endswith("{id}"):
        description["parameters"].append(_describe_parameter("id"))
    if operation.kind == "write":
        description["parameters"].append(_describe_parameter("Idempotency-Key"))
        description["security"] = [{"token": []}]
    if operation.request_type is not None:
        body = _describe_body(f"At most {operation.max_body_bytes} bytes.", operation.request_type)
        responses["415"] = _describe_body("invalid_request: a compressed body", api.ErrorResponse)
        description["requestBody"] = {**body, "required": True}
    return description


def _describe_parameter(name: str) -> dict[str, Any]:
    location, value_type, description = _PARAMETERS[name]
    bounds = {"minimum": 1, "maximum": MAX_VALUES[name]} if name in MAX_VALUES else {}
    return {
        "name": name,
        "in": location,
        "required": location == "path",
        "description": description,
        "schema": {"type": value_type, **bounds},
    }


def _describe_body(description: str, body_type: type | None) -> dict[str, Any]:
    if body_type is None:
        return {"description": description, "content": {"text/plain": {}}}
    reference = _REFERENCE_TEMPLATE.format(name=body_type.__name__)
    schema = {"type": "object"} if body_type is dict else {"$ref": reference}
    return {"description": description, "content": {"application/json": {"schema": schema}}}
