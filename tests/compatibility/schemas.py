"""Records every wire and stored schema with its version: `python -m tests.compatibility.schemas`.

A released version's schemas cannot change. Pass `--release` in the commit of a release. The record
covers types, not binary layouts or meanings; the samples check those of stored data.
"""

import importlib
import json
import pkgutil
import sys
from pathlib import Path

import msgspec
from msgspec import inspect

import topicring
from topicring.protocol.method import Method
from topicring.storage.records import FORMAT_VERSION
from topicring.transport.frames import PROTOCOL_VERSION

RECORD_PATH = Path(__file__).with_name("schemas.json")

# Each name is "module:type", within topicring. Methods are found without a list.
_OPAQUE_WIRE_TYPES = [
    "transport.hello:Hello",
    "protocol.commands:Command",
    "replica.state.snapshot:_Header",
]
_DATA_DIRECTORY_TYPES = [
    "gossip.store:_SavedState",
    "fencing.fences:Fence",
    "fencing.quarantine_store:CopyOrigin",
    "index.capture:_Marks",
    "index.field_index:_Header",
    "index.segment_file:_Header",
    "protocol.gossip_messages:RosterEntry",
    "protocol.raft_state:Entry",
    "protocol.raft_state:Tombstone",
    "raft.driver.download:_UnfinishedInstalls",
    "raft.driver.watermark:Watermark",
    "storage.legacy.sqlite_log:Trailer",
    "storage.log_file:LogHeader",
    "protocol.commands:Command",
    "replica.state.snapshot:_Header",
    "replica.state.history_capture:_StoredRun",
    "replica.state.record_run:BlockContent",
    "server.ownership:_Owner",
]
# Files and signed documents that have a `format_version` of their own.
_VERSIONED_TYPES = [
    "cluster.state:ClusterState",
    "server.tls_contexts:_Renewal",
    "trust.admission:Admission",
    "trust.authority:AuthorityFile",
    "trust.credentials:Credentials",
    "trust.issuances:Issuance",
    "trust.issuances:Subject",
    "trust.revocation:RevocationList",
    "trust.ring_file:RingFile",
    "trust.roots:RootUpdate",
]


def load_type(name):
    module, attribute = name.split(":")
    return getattr(importlib.import_module(f"topicring.{module}"), attribute)


def list_methods():
    """Return every remote method by its number."""
    methods = {}
    for module in pkgutil.walk_packages(topicring.__path__, "topicring."):
        if not module.name.endswith("__main__"):
            for value in vars(importlib.import_module(module.name)).values():
                if (
                    isinstance(value, Method)
                    and methods.setdefault(value.number, value) is not value
                ):
                    raise ValueError(f"two methods have the number {value.number}")
    return dict(sorted(methods.items()))


def get_decoded_type(decode):
    return decode.__self__.type


def describe_type(info, definitions):
    """Return a short form of `info`, and add each named type in it to `definitions`."""
    if isinstance(info, tuple):
        return ", ".join(describe_type(item_type, definitions) for item_type in info)
    if isinstance(info, inspect.LiteralType):
        return f"Literal{sorted(info.values)}"
    if isinstance(info, inspect.EnumType):
        return f"{info.cls.__name__}{sorted(member.value for member in info.cls)}"
    if hasattr(info, "fields"):
        name = f"{info.cls.__module__.removeprefix('topicring.')}.{info.cls.__name__}"
        if name not in definitions:
            definitions[name] = ""  # The type may be recursive.
            flags = ("array_like", "forbid_unknown_fields")
            options = [flag for flag in flags if getattr(info, flag, False)]
            if getattr(info, "tag", None) is not None:
                options.append(f"tag={info.tag}")
            fields = (
                f"{field.encode_name}{'' if field.required else '?'}: "
                f"{describe_type(field.type, definitions)}"
                for field in info.fields
            )
            definitions[name] = "; ".join([*options, *fields])
        return name
    parts = tuple(
        value for value in msgspec.structs.astuple(info) if isinstance(value, inspect.Type | tuple)
    )
    name = type(info).__name__.removesuffix("Type")
    return f"{name}[{describe_type(parts, definitions)}]" if parts else name


def describe_section(version, types):
    definitions = {}
    for name, root_type in types.items():
        definitions[name] = describe_type(inspect.type_info(root_type), definitions)
    return {"version": version, "is_released": False, "schemas": dict(sorted(definitions.items()))}


def build_record():
    wire_types = {name: load_type(name) for name in _OPAQUE_WIRE_TYPES}
    for number, method in list_methods().items():
        wire_types[f"method {number:03} request"] = get_decoded_type(method.decode_request)
        wire_types[f"method {number:03} reply"] = get_decoded_type(method.decode_reply)
    record = {
        "peer protocol": describe_section(PROTOCOL_VERSION, wire_types),
        "data directory": describe_section(
            FORMAT_VERSION, {name: load_type(name) for name in _DATA_DIRECTORY_TYPES}
        ),
    }
    for name in _VERSIONED_TYPES:
        fields = {field.name: field for field in inspect.type_info(load_type(name)).fields}
        version = max(fields["format_version"].type.values)
        record[name] = describe_section(version, {name: load_type(name)})
    return record


def list_changes(recorded, current):
    """Return, for each section that differs, the names of its changed schemas."""
    changes = {}
    for section, new in current.items():
        old = recorded.get(section, {"version": None, "schemas": {}})
        names = {name for name, _ in old["schemas"].items() ^ new["schemas"].items()}
        if names or old["version"] != new["version"]:
            changes[section] = sorted(names)
    return changes


def update_record(recorded, current, is_release):
    for section, names in list_changes(recorded, current).items():
        old = recorded.get(section)
        if old and old["is_released"] and current[section]["version"] <= old["version"]:
            raise ValueError(
                f"version {old['version']} of {section} is released, but {', '.join(names)} "
                "changed; raise the version, as transport/README.md describes"
            )
    for section, new in current.items():
        old = recorded.get(section)
        was_released = bool(old) and old["is_released"] and old["version"] == new["version"]
        new["is_released"] = is_release or was_released
    return current


def read_record():
    return json.loads(RECORD_PATH.read_text())


if __name__ == "__main__":
    try:
        updated = update_record(read_record(), build_record(), "--release" in sys.argv)
    except ValueError as error:
        sys.exit(str(error))
    RECORD_PATH.write_text(json.dumps(updated, indent=1) + "\n")
