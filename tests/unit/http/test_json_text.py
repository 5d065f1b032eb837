"""JSON from users loses no member to a repeated key, and no digit of a filter's number."""

import json
from decimal import Decimal

import pytest

from tests.support.file_commands import run_command
from tests.support.file_readers import read_metadata
from tests.support.http_requests import ROW, filters, post_text
from topicring.files.formats import InvalidFileError
from topicring.model.filters import compile_filter
from topicring.oracle.filters import matches_filter

__all__ = ["filters", "run_command"]


@pytest.mark.parametrize(
    "members",
    [
        '"filter": {"metadata.y": {"gte": 1}, "metadata.y": {"lte": 2}}',
        '"filter": {"metadata.y": {"in": [1], "\\u0069n": [2]}}',
        '"filter": {"metadata.y": 1}, "filter": null',
    ],
)
def test_query_with_repeated_key_is_refused(server, members):
    query = f'{{"vector": [1, 2, 3], {members}}}'
    for path, text in [("/v1/query", query), ("/v1/query/batch", f'{{"queries": [{query}]}}')]:
        status, body = post_text(server, path, text)
        assert (status, "must occur once" in body) == (400, True)


@pytest.mark.parametrize(
    ("path", "text"),
    [
        ("/v1/descriptors", f"{{{ROW}, {ROW}}}"),
        ("/v1/descriptors/batch", f'{{"descriptors": [{{{ROW}}}], "descriptors": []}}'),
        ("/v1/descriptors/batch", f'{{"descriptors": [{{{ROW}, {ROW}}}]}}'),
    ],
)
def test_write_with_repeated_key_is_refused(server, path, text):
    assert (post_text(server, path, text)[0], server.coordinator.rows) == (400, {})


def test_option_with_repeated_key_is_refused(run_command):
    text = '{"source": "a", "source": "b"}'
    assert "must occur once" in run_command("query", "1,2,3", "--filter", text).stderr
    arguments = ("register", "--source", "s", "--vector", "1,2,3", "--metadata", text)
    assert "must occur once" in run_command(*arguments).stderr


@pytest.mark.parametrize(
    ("content", "file_format"),
    [
        ('{"source": "s", "vector": [1, 2], "title": "a", "title": "b"}', "jsonl"),
        ('source;vector;metadata\ns;1 2;{"title": "a", "title": "b"}\n', "csv"),
    ],
)
def test_row_with_repeated_key_is_refused(content, file_format):
    with pytest.raises(InvalidFileError, match=r"row \d.*must occur once"):
        read_metadata(content, file_format)


@pytest.mark.parametrize("number", [2**60 + 1, 2**53, 2**53 + 1, -(2**70) - 1])
@pytest.mark.parametrize("suffix", [".0", "e0", "0e-1"])
def test_integer_with_fraction_is_exact(server, run_command, filters, number, suffix):
    text = f"{number}{suffix}"
    conditions = f'{{"metadata.n": {text}}}'
    post_text(server, "/v1/query", f'{{"vector": [1, 2, 3], "filter": {conditions}}}')
    run_command("query", "1,2,3", "--filter", conditions)
    assert filters == [compile_filter({"metadata.n": number})] * 2

    post_text(server, "/v1/descriptors", f'{{{ROW}, "metadata": {{"n": {text}}}}}')
    assert json.loads(run_command("export").stdout)["metadata"] == {"n": number}
    content = f'source;vector;n;metadata\ns;1 2;{text};{{"m": {text}}}\n'
    assert read_metadata(content, number_columns=("n",)) == [{"m": number, "n": number}]


@pytest.mark.parametrize(
    "text", [f"{0.1:.17g}", f"{-0.1:.18e}", f"{0.1:.60f}", f"{1e30:.20g}", "0.30000000000000005"]
)
def test_float_printed_with_extra_digits_matches_itself(server, run_command, filters, text):
    post_text(server, "/v1/descriptors", f'{{{ROW}, "metadata": {{"n": {text}}}}}')
    stored = json.loads(run_command("export").stdout)["metadata"]["n"]
    conditions = f'{{"metadata.n": {{"in": ["{text}", {text}]}}}}'
    post_text(server, "/v1/query", f'{{"vector": [1, 2, 3], "filter": {conditions}}}')
    run_command("query", "1,2,3", "--filter", conditions)
    run_command("query", "1,2,3", "--filter", f"metadata.n={text}")
    assert filters == [compile_filter({"metadata.n": {"in": [text, stored]}})] * 3


@pytest.mark.parametrize(
    "text",
    ["9007199254740992.5", "2015.0000000000001", "0.10000000000000000001", "1e-400", "1e999"],
)
def test_filter_number_that_would_be_rounded_is_refused(server, run_command, text):
    conditions = f'{{"metadata.n": {{"gt": {text}}}}}'
    query = f'{{"vector": [1, 2, 3], "filter": {conditions}}}'
    assert post_text(server, "/v1/query", query)[0] == 400
    assert run_command("query", "1,2,3", "--filter", conditions).exit_code == 2


def test_oracle_compares_decimal_numbers_exactly():
    conditions = json.loads('{"metadata.n": 9007199254740993.0}', parse_float=Decimal)
    assert matches_filter(conditions, {"metadata": {"n": 2**53 + 1}})
    assert not matches_filter(conditions, {"metadata": {"n": 2**53}})
