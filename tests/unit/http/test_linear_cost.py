"""Steps on users' input do work in proportion to its size."""

import ipaddress
import json
import sys

import msgspec
import pytest

from topicring.model import descriptor
from topicring.model.errors import InvalidRequestError, TooLargeError
from topicring.server.http import queries
from topicring.server.http.clients import ClientResolver
from topicring.server.http.decoding import decode_body


def count_python_calls(function):
    """Each resumption of a generator counts too."""
    events = []
    sys.setprofile(lambda frame, event, argument: events.append(event))
    try:
        function()
    finally:
        sys.setprofile(None)
    return events.count("call")


def test_search_for_an_invalid_value_does_not_multiply_depth_by_width():
    members = json.dumps(dict.fromkeys(map(str, range(2000)), "") | {"z": float("nan")})
    body = ('{"a":' * 300 + members + "}" * 300).encode()

    def decode_invalid_body():
        with pytest.raises(InvalidRequestError, match=r"^a\.a\..* must be finite"):
            decode_body(msgspec.json.Decoder(), body)

    assert count_python_calls(decode_invalid_body) < len(body)


def test_no_scan_for_a_float_starts_inside_a_number():
    assert descriptor._STRING_OR_FLOAT_PATTERN.match(b"[123.5]", 1)[1] == b"123.5"
    assert descriptor._STRING_OR_FLOAT_PATTERN.match(b"[123.5]", 2) is None


def test_long_chain_of_trusted_proxies_is_cut():
    resolver = ClientResolver([ipaddress.ip_network("10.0.0.0/8")])
    header = ",".join(f"10.0.{index >> 8}.{index & 255}" for index in range(40_000))
    assert count_python_calls(lambda: resolver.resolve_client("10.0.0.1", header)) < 10_000


def test_refused_filters_count_in_the_limit_of_their_batch():
    compiler = queries._FilterCompiler()
    conditions = {"source": {"in": ["a" * 70_000, None]}}
    for _ in range(2):
        with pytest.raises(InvalidRequestError, match="got null"):
            compiler.compile_filter(conditions)
    with pytest.raises(TooLargeError, match="different filters"):
        compiler.compile_filter(conditions | {"publisher": "a"})
