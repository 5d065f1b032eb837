"""A filter finds a large float64, however many digits its program prints."""

import json

import pytest
from hypothesis import given, strategies

from tests.support.file_commands import run_command
from tests.support.http_requests import ROW, filters, post_text
from topicring.model.filters import compile_filter
from topicring.model.json_text import parse_exact_number, parse_number

__all__ = ["filters", "run_command"]

VALUE = 8.827320240664538e18


def post_filter(server, text):
    query = f'{{"vector": [1, 2, 3], "filter": {{"metadata.n": {text}}}}}'
    return post_text(server, "/v1/query", query)


@pytest.mark.parametrize("text", [f"{VALUE:.17g}", f"{VALUE:.18e}", f"{VALUE:.30E}"])
def test_large_float_with_extra_digits_means_that_float(server, run_command, filters, text):
    post_filter(server, text)
    run_command("query", "1,2,3", "--filter", f"metadata.n={text}")
    conditions = VALUE, {"in": [text, VALUE]}
    assert filters == [compile_filter({"metadata.n": condition}) for condition in conditions]
    post_text(server, "/v1/descriptors", f'{{{ROW}, "metadata": {{"n": {text}}}}}')
    assert repr(json.loads(run_command("export").stdout)["metadata"]["n"]) == repr(VALUE)


@given(strategies.floats(-1e40, 1e40), strategies.integers(16, 45))
def test_scientific_notation_of_any_float_means_that_float(value, precision):
    text = f"{value:.{precision}e}"
    assert repr(parse_exact_number(text)) == repr(parse_number(text)) == repr(value)


@pytest.mark.parametrize("text", [f"{VALUE:f}", f"{-(2**60)}.0", f"{2**60}e0", f"{2**60}0e-1"])
def test_filter_number_that_may_be_integer_or_float_is_refused(server, run_command, text):
    status, body = post_filter(server, text)
    assert (status, "may mean the integer" in body) == (400, True)
    for option in (f"metadata.n={text}", f'{{"metadata.n": {text}}}'):
        assert "may mean the integer" in run_command("query", "1,2,3", "--filter", option).stderr
    assert repr(parse_number(text)) == str(int(float(text)))  # Metadata keeps every digit.
