import json

import pytest

from topicring.model.descriptor import (
    MAX_PAYLOAD_BYTES,
    encode_metadata,
    encode_payload,
    parse_id,
    validate_publisher,
    validate_source,
)
from topicring.model.errors import InvalidRequestError


@pytest.mark.parametrize("source", [" a ", '"\\', "é" * 1024, "\u00a0\u200d\u2028", "<b>=1</b>"])
def test_valid_source_is_kept_verbatim(source):
    assert validate_source(source) == source.encode()
    payload = encode_payload("alice", source, encode_metadata({"title": "é"}))
    assert json.loads(payload) == {
        "publisher": "alice",
        "source": source,
        "metadata": {"title": "é"},
    }


@pytest.mark.parametrize("source", ["", None, 1, "é" * 1024 + "a", "a\n", "\x7f", "\x85", "\ud800"])
def test_invalid_source_is_refused(source):
    with pytest.raises(InvalidRequestError, match=r"^source must .* got"):
        validate_source(source)


@pytest.mark.parametrize("name", ["", "a b", 'a"', "a,b", "-a", "a\n", "é", "a" * 65, None])
def test_invalid_publisher_is_refused(name):
    with pytest.raises(InvalidRequestError, match=r"^publisher must .* got"):
        validate_publisher(name)


@pytest.mark.parametrize("metadata", [[], "title", {"a": "x" * 16_377}, {"a": object()}])
def test_invalid_metadata_is_refused(metadata):
    with pytest.raises(InvalidRequestError, match=r"^metadata must .* got"):
        encode_metadata(metadata)


def test_nesting_is_limited_and_brackets_in_strings_do_not_count():
    nested = ['"[' * 1000]
    for _ in range(510):
        nested = [nested]
    assert encode_metadata({"a": nested, "b": [[]] * 1000})
    with pytest.raises(InvalidRequestError, match="at most 512 levels deep, got 513"):
        encode_metadata({"a": [nested]})


def test_metadata_that_release_0_5_shortened_keeps_its_bytes():
    assert encode_metadata({"a": [1e9] * 200}) == b'{"a":[%b]}' % b",".join([b"1e9"] * 200)


def test_largest_payload_is_within_the_limit():
    metadata = encode_metadata({"a": "x" * 16_376})
    assert len(metadata) == 16_384
    assert len(encode_payload("a" * 64, '"' * 2048, metadata)) <= MAX_PAYLOAD_BYTES


def test_payload_has_a_fixed_field_order():
    assert encode_payload("a", "b") == b'{"publisher":"a","source":"b","metadata":{}}'


def test_parse_id_accepts_only_96_hexadecimal_digits():
    assert parse_id("aB" * 48) == b"\xab" * 48
    for text in ("ab" * 47, "ab" * 49, "ab" * 47 + "  ", "zz" * 48, "ab" * 48 + "\n", None):
        with pytest.raises(InvalidRequestError, match="id must be 96 hexadecimal digits"):
            parse_id(text)
