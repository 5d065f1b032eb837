"""A value within a metadata field is protected like the field itself."""

import json

import pytest

from tests.unit.files.test_commands import export_rows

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
