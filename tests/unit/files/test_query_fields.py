"""`query --fields` names one top-level key."""

import json

import pytest


@pytest.mark.parametrize("field", ["title,year", "title, year", "metadata.title"])
def test_list_of_keys_or_filter_key_is_refused(run_command, server, field):
    server.register_descriptor([1, 2, 3], title="Cod", year=2020)
    result = run_command("query", "1,2,3", "--fields", field)
    assert result.exit_code == 2 and "pass --fields 'title'" in result.stderr


@pytest.mark.parametrize("field", ["title", "title,year", "absent", "absent,other"])
def test_key_with_a_comma_or_an_absent_key_is_accepted(run_command, server, field):
    server.register_descriptor([1, 2, 3], title="Cod", **{"title,year": "Cod, 2020"})
    result = run_command("query", "1,2,3", "--fields", field, "--json")
    assert len(json.loads(result.stdout)["results"]) == 1
