"""A value within a metadata field is protected like the field itself."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.files import export_rows

CONTACT = {"name": "Ana", "email": "ana@data.example"}


@pytest.fixture(params=[("import", 1, 0), ("import", 30, 0), ("sync", 1, 0), ("sync", 1, 5)])
def replace_value(request, run_command, tmp_path):
    """Publish `old`, and return the arguments that replace it. 30 rows are read by a listing."""

    def write_catalog(value, y):
        rows = (
            {"source": f"s{x}", "vector": [x, y, 0], "metadata": {"a": value}}
            for x in range(row_count)
        )
        path.write_text("\n".join(map(json.dumps, rows)))

    def replace_value(old, new):
        write_catalog(old, 0)
        run_command("import", path)
        write_catalog(new, new_y)
        return command, path

    (command, row_count, new_y), path = request.param, tmp_path / "catalog.jsonl"
    return replace_value


@pytest.mark.parametrize(
    ("old", "new", "name"),
    [
        (CONTACT, CONTACT | {"email": None}, "a.email"),
        (CONTACT, CONTACT | {"email": " ", "phone": "1"}, "a.email"),
        (CONTACT, {"name": "Ana"}, "a.email"),  # A null in a Parquet struct.
        (CONTACT, {"name": "Ana", "phone": None}, "a.email"),
        ({"b": [CONTACT] * 2}, {"b": [CONTACT, CONTACT | {"email": None}]}, "a.b.email"),
        (["ice", "snow"], ["ice", None], "a"),
    ],
)
def test_emptied_nested_value_is_a_removal(run_command, replace_value, old, new, name):
    arguments = replace_value(old, new)
    assert f"--remove-field {name!r}" in run_command(*arguments).stderr
    assert export_rows(run_command)[0]["metadata"] == {"a": old}
    assert run_command(*arguments, "--remove-field", name).exit_code == 0
    assert export_rows(run_command)[0]["metadata"] == {"a": new}


def test_option_for_field_covers_its_members(run_command, replace_value):
    arguments = replace_value(CONTACT, dict.fromkeys(CONTACT))
    assert run_command(*arguments, "--remove-field", "a.name").exit_code != 0
    assert run_command(*arguments, "--remove-field", "a").exit_code == 0


def test_option_for_member_covers_its_members(run_command, replace_value):
    arguments = replace_value({"bc": CONTACT}, {"bc": CONTACT | {"email": None}})
    assert run_command(*arguments, "--remove-field", "a.b").exit_code != 0
    assert run_command(*arguments, "--remove-field", "a.bc").exit_code == 0


@pytest.mark.parametrize("command", ["import", "sync"])
@pytest.mark.parametrize("column", ["metadata", "a"])
@pytest.mark.parametrize("is_map", [False, True])
def test_struct_member_that_becomes_null_is_a_removal(
    run_command, tmp_path, command, column, is_map
):
    def publish_value(value):
        struct_type = pa.struct({"email": pa.string(), "phone": pa.string()})
        item_type = pa.map_(pa.string(), pa.string()) if is_map else struct_type
        array = pa.array([[value]], pa.list_(item_type))
        if column == "metadata":
            array = pa.StructArray.from_arrays([array], ["a"])
        pq.write_table(pa.table({"source": ["s"], "vector": [[0, 0, 0]], column: array}), path)
        return run_command(command, path, *["--metadata-column", "a"] * (column == "a"))

    path = tmp_path / "catalog.parquet"
    assert publish_value({"email": "ana@data.example"}).exit_code == 0
    result = publish_value({"phone": "1"})
    assert result.exit_code == 0 if is_map else "--remove-field 'a.email'" in result.stderr


@pytest.mark.parametrize(("column", "name"), [("metadata", "k.email"), ("a", "a.k.email")])
def test_member_of_struct_in_map_is_protected(run_command, tmp_path, column, name):
    def publish_value(value):
        struct_type = pa.struct({"email": pa.string(), "phone": pa.string()})
        array = pa.array([[("k", value)]], pa.map_(pa.string(), struct_type))
        pq.write_table(pa.table({"source": ["s"], "vector": [[0, 0, 0]], column: array}), path)
        return run_command("import", path, *["--metadata-column", "a"] * (column == "a"))

    path = tmp_path / "catalog.parquet"
    assert publish_value({"email": "ana@data.example"}).exit_code == 0
    assert f"--remove-field {name!r}" in publish_value({"phone": "1"}).stderr


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (CONTACT, {"name": 0, "email": False, "phone": None}),
        ({"2025.nc": 1}, {"2026.nc": 2}),
        (["ice", "snow"], ["ice"]),
        ([CONTACT], [CONTACT, {"name": "Bo"}]),
        ([CONTACT, {"name": "Bo"}], [{"name": "Bo"}]),
    ],
)
def test_changed_nested_value_is_no_removal(run_command, replace_value, old, new):
    assert run_command(*replace_value(old, new)).stderr == ""
