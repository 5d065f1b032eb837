import msgspec
import pytest
from msgspec import inspect

from tests.compatibility import schemas
from topicring.protocol.commands import Command


def test_schemas_match_their_record():
    changes = schemas.list_changes(schemas.read_record(), schemas.build_record())
    assert not changes, "run `python -m tests.compatibility.schemas`, and commit schemas.json"


def test_released_schema_changes_only_with_its_version():
    def build_record(version, *fields):
        return {"wire": schemas.describe_section(version, {"a": msgspec.defstruct("A", fields)})}

    draft = schemas.update_record(build_record(1, "x"), build_record(1, "y"), is_release=False)
    released = schemas.update_record(draft, build_record(1, "y"), is_release=True)
    released = schemas.update_record(released, build_record(1, "y"), is_release=False)
    for fields in (["y", ("z", int, 0)], [("y", int)], []):
        with pytest.raises(ValueError, match="raise the version"):
            schemas.update_record(released, build_record(1, *fields), is_release=False)
    assert not schemas.update_record(released, build_record(2), False)["wire"]["is_released"]


def test_calls_and_log_commands_refuse_unknown_fields():
    """Otherwise a peer would ignore a later release's filter, and call its answer exact."""
    types = [Command] + [
        schemas.get_decoded_type(method.decode_request)
        for method in schemas.list_methods().values()
        if schemas.get_decoded_type(method.decode_reply) is not None
    ]
    infos = [inspect.type_info(checked_type) for checked_type in types]
    structs = [member_type for info in infos for member_type in getattr(info, "types", [info])]
    lenient = {
        struct.cls.__name__
        for struct in structs
        if isinstance(struct, inspect.StructType) and not struct.forbid_unknown_fields
    }
    assert not lenient, "these need forbid_unknown_fields=True"
