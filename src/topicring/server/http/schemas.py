"""The JSON Schemas of the bodies: msgspec's, with the rules that handlers check after decoding."""

from collections.abc import Iterable
from typing import Any

import msgspec

from topicring.curve.interval import KEY_BYTES
from topicring.model import api
from topicring.model.descriptor import MAX_METADATA_BYTES, MAX_PUBLISHER_BYTES, MAX_SOURCE_BYTES
from topicring.model.manifest import Manifest
from topicring.model.vectors import MAX_MAGNITUDE

Schema = dict[str, Any]

REFERENCE_TEMPLATE = "#/components/schemas/{name}"

ID_SCHEMA = {"type": "string", "pattern": f"^[0-9a-fA-F]{{{2 * KEY_BYTES}}}$"}
PUBLISHER_SCHEMA = {
    "type": "string",
    "pattern": f"^[A-Za-z0-9][A-Za-z0-9._@-]{{0,{MAX_PUBLISHER_BYTES - 1}}}$",
}
SOURCE_SCHEMA = {
    "type": "string",
    "description": f"At most {MAX_SOURCE_BYTES} bytes of UTF-8.",
    "minLength": 1,
    "maxLength": MAX_SOURCE_BYTES,
    "pattern": r"^[^\x00-\x1f\x7f-\x9f]+$",
}

_VALUE_SCHEMA = {"type": ["string", "number", "boolean"]}
_BOUND_KINDS = {
    "utc": "An RFC 3339 time. It is compared, as an instant, with stored RFC 3339 times.",
    "time": "An ISO 8601 date or time, compared with stored ones. The default offset is UTC.",
    "text": "Any text. It is compared by code point, even if it looks like a date or a number.",
}
_BOUND_SCHEMA = {
    "anyOf": [
        {"type": ["string", "number"]},
        *(
            {
                "type": "object",
                "properties": {kind: {"type": "string", "description": description}},
                "required": [kind],
                "additionalProperties": False,
            }
            for kind, description in _BOUND_KINDS.items()
        ),
    ]
}
_OPERATORS_SCHEMA = {
    "type": "object",
    "properties": {
        **{name: {"type": "array", "items": _VALUE_SCHEMA} for name in ("in", "not_in")},
        **dict.fromkeys(("gt", "gte", "lt", "lte"), _BOUND_SCHEMA),
        "prefix": {"type": "string"},
        "words": {"type": "string", "description": "The text has all these words, in any case."},
        "exists": {"type": "boolean", "description": "The field is present and not null."},
    },
    "minProperties": 1,
    "additionalProperties": False,
}
_FILTER_KEY_PATTERN = r"^(publisher$|source$|metadata[./])"
_FILTER_REFERENCE = {"$ref": REFERENCE_TEMPLATE.format(name="Filter")}
_ANY_OF_SCHEMA = {
    "type": "array",
    "description": "Only for the key any_of: filters, of which one must hold.",
    "items": _FILTER_REFERENCE,
}
# Only a description: `model.filters` validates, so that its errors can name the condition.
_FILTER_SCHEMA = {
    "type": "object",
    "description": "Conditions that must all hold. A plain value means equality. A key is "
    "publisher, source, metadata.NAME, a JSON Pointer such as metadata/a/b, or any_of.",
    "propertyNames": {"pattern": f"{_FILTER_KEY_PATTERN}|^any_of$"},
    "additionalProperties": {"anyOf": [_VALUE_SCHEMA, _OPERATORS_SCHEMA, _ANY_OF_SCHEMA]},
}

_MAX_FLOAT32_ZERO = 2.0**-150  # The largest magnitude that rounds to 0.


def build_schemas(body_types: Iterable[type], manifest: Manifest) -> dict[str, Schema]:
    _, schemas = msgspec.json.schema_components(body_types, ref_template=REFERENCE_TEMPLATE)
    vector = _describe_vector(manifest)
    rules: dict[str, dict[str, Schema]] = {
        "QueryRequest": {"vector": vector, "like": ID_SCHEMA},
        "FacetRequest": {
            "vector": vector,
            "like": ID_SCHEMA,
            "facets": {"items": {"type": "string", "pattern": _FILTER_KEY_PATTERN}},
        },
        "Position": {"id": ID_SCHEMA},
        "BatchQueryRequest": {"queries": {"maxItems": api.MAX_BATCH_QUERIES}},
        "RegisterRequest": {
            "vector": vector,
            "source": SOURCE_SCHEMA,
            "publisher": PUBLISHER_SCHEMA,
            "metadata": {"description": f"At most {MAX_METADATA_BYTES} bytes of JSON."},
        },
        "BatchDeleteRequest": {"ids": {"items": ID_SCHEMA}},
    }
    for name, schema in schemas.items():
        for field, field_schema in schema["properties"].items():
            _refine_field(field_schema, rules.get(name, {}).get(field, {}))
    for name in ("QueryRequest", "FacetRequest"):
        schemas[name]["properties"]["filter"] = {"anyOf": [_FILTER_REFERENCE, {"type": "null"}]}
        schemas[name]["oneOf"] = [
            _require_fields(vector="array"),
            _require_fields(like="string"),
            _require_fields(text="string"),
        ]
    schemas["QueryRequest"]["not"] = _require_fields(after="object", distinct="string")
    return schemas | {"Filter": _FILTER_SCHEMA}


def _refine_field(schema: Schema, rules: Schema) -> None:
    value_schema = next(
        variant for variant in schema.get("anyOf", [schema]) if variant != {"type": "null"}
    )
    value_schema.update(rules)
    if "prefixItems" in value_schema:  # The only tuple has items of one type.
        value_schema["items"] = value_schema.pop("prefixItems")[0]
    # Client generators read a bare object as one without keys, and a default as "required".
    if value_schema.get("type") == "object":
        value_schema.setdefault("additionalProperties", True)
    if default := schema.pop("default", None):
        schema["description"] = f"Default: {msgspec.json.encode(default).decode()}."


def _describe_vector(manifest: Manifest) -> Schema:
    schema = {
        "items": {"type": "number", "minimum": -MAX_MAGNITUDE, "maximum": MAX_MAGNITUDE},
        "minItems": manifest.dimensions,
        "maxItems": manifest.dimensions,
    }
    if manifest.metric == "cosine":
        zero = {"minimum": -_MAX_FLOAT32_ZERO, "maximum": _MAX_FLOAT32_ZERO}
        return {**schema, "not": {"items": zero}}
    return schema


def _require_fields(**types: str) -> Schema:
    """A field that is null counts as absent."""
    properties = {name: {"type": value_type} for name, value_type in types.items()}
    return {"type": "object", "properties": properties, "required": list(types)}
