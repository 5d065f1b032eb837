"""The OpenAPI 3.1 description, generated from the operations and their msgspec types."""

from collections.abc import Iterable
from typing import Any

from topicring.model import api
from topicring.model.manifest import Manifest
from topicring.model.request_id import UUID7_PATTERN
from topicring.server.http.parameters import MAX_VALUES
from topicring.server.http.routing import Operation
from topicring.server.http.schemas import (
    ID_SCHEMA,
    PUBLISHER_SCHEMA,
    REFERENCE_TEMPLATE,
    SOURCE_SCHEMA,
    Schema,
    build_schemas,
)

_LOCATIONS = {"id": "path", "Idempotency-Key": "header"}  # Any other is in the query.
_UUID7_SCHEMA = {"type": "string", "pattern": f"^{UUID7_PATTERN.pattern}$"}
_PARAMETERS: dict[str, tuple[Schema, str]] = {
    "id": (ID_SCHEMA, "A descriptor's id."),
    "Idempotency-Key": (_UUID7_SCHEMA, "A new UUIDv7. Send the same one with every retry."),
    "timeout_ms": ({"type": "integer"}, "Default: 2000 for a read, 15000 for a write."),
    "limit": ({"type": "integer"}, f"The largest page size. Default: {api.DEFAULT_PAGE_SIZE}."),
    "cursor": ({"type": "string"}, "The previous page's next_cursor. Repeat its filters."),
    "publisher": (PUBLISHER_SCHEMA, "Only this publisher's descriptors."),
    "source": (SOURCE_SCHEMA, "Only descriptors with exactly this source."),
    "start": (ID_SCHEMA, "Only ids from this one on."),
    "end": (ID_SCHEMA, "Only ids below this one."),
    "except": (ID_SCHEMA, "The id of one descriptor of the source, which is kept."),
    "topic_space": ({"type": "string"}, "That of your vectors. The exchange refuses another."),
    "durable": ({"type": "boolean"}, "Fail unless the listed state is on 3 disks."),
    "memory": ({"type": "boolean"}, "Also measure pss_bytes."),
}
_MULTI_STATUS_TYPES = (api.BatchResponse, api.BatchQueryResponse, api.SourceDeletionResponse)
_LOCAL_ERRORS = {400: "invalid_request", 413: "too_large", 429: "overloaded", 503: "unavailable"}
_ERRORS = {
    "local": _LOCAL_ERRORS,
    "read": {**_LOCAL_ERRORS, 404: "not_found", 500: "internal"},
    "write": {
        **_LOCAL_ERRORS,
        400: "invalid_request, request_expired or clock_skew",
        401: "unauthenticated",
        403: "forbidden or quota_exceeded",
        404: "not_found",
        504: "outcome_unknown: retry with the same Idempotency-Key",
        507: "insufficient_storage: only registrations are refused",
    },
}


def build_openapi(operations: Iterable[Operation], manifest: Manifest) -> dict[str, Any]:
    paths: dict[str, dict[str, Any]] = {}
    body_types: list[type] = [api.ErrorResponse]
    for operation in operations:
        if operation.kind != "asset":
            methods = paths.setdefault(operation.path, {})
            methods[operation.method.lower()] = _describe_operation(operation, manifest)
            body_types += filter(None, (operation.request_type, operation.response_type))
    return {
        "openapi": "3.1.0",
        "info": {"title": "topicring", "version": "1"},
        "servers": [{"url": "."}],  # Relative to this document, so a proxy's path prefix is kept.
        "paths": paths,
        "components": {
            "schemas": build_schemas(body_types, manifest),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(operation: Operation, manifest: Manifest) -> dict[str, Any]:
    responses = {"200": _describe_body("Success.", operation.response_type)}
    if operation.response_type in _MULTI_STATUS_TYPES:
        responses["207"] = _describe_body("At least one item failed.", operation.response_type)
    for status, codes in sorted(_ERRORS[operation.kind].items()):
        responses[str(status)] = _describe_body(codes, api.ErrorResponse)
    responses["429"]["headers"] = {"Retry-After": {"schema": {"type": "integer"}}}
    description: dict[str, Any] = {
        "operationId": operation.name,
        "summary": operation.handler.__doc__ or operation.name,
        "responses": responses,
    }
    names = list(operation.parameters)
    if operation.path.endswith("{id}"):
        names.append("id")
    if operation.kind == "write":
        names.append("Idempotency-Key")
        description["security"] = [{"token": []}]
    description["parameters"] = [_describe_parameter(name, operation, manifest) for name in names]
    if operation.request_type is not None:
        body = _describe_body(f"At most {operation.max_body_bytes} bytes.", operation.request_type)
        responses["415"] = _describe_body("invalid_request: a compressed body", api.ErrorResponse)
        description["requestBody"] = {**body, "required": True}
    return description


def _describe_parameter(name: str, operation: Operation, manifest: Manifest) -> dict[str, Any]:
    schema, description = _PARAMETERS[name]
    is_required = name == "id" or (name == "source" and operation.kind == "write")
    if name in MAX_VALUES:
        schema = {**schema, "minimum": 1, "maximum": MAX_VALUES[name]}
    elif name == "topic_space":
        schema = {**schema, "enum": [manifest.topic_space]}
        is_required = bool(manifest.requires_topic_space) and operation.name.startswith("register")
    return {
        "name": name,
        "in": _LOCATIONS.get(name, "query"),
        "required": is_required,
        "description": description,
        "schema": schema,
    }


def _describe_body(description: str, body_type: type | None) -> dict[str, Any]:
    if body_type is None:
        return {"description": description, "content": {"text/plain": {}}}
    reference = REFERENCE_TEMPLATE.format(name=body_type.__name__)
    schema = (
        {"type": "object", "additionalProperties": True}
        if body_type is dict
        else {"$ref": reference}
    )
    return {"description": description, "content": {"application/json": {"schema": schema}}}
