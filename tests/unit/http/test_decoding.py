"""The sliced batch decoder against whole-body decoding, and the cursor decoder."""

import json
import random
import tracemalloc
from unittest import mock

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from topicring.model.api import BatchDeleteRequest, BatchRegisterRequest
from topicring.model.errors import InvalidRequestError, TooLargeError
from topicring.model.json_structure import warm_up_json_kernels
from topicring.server.http import decoding
from topicring.server.http.cursor import decode_cursor, encode_cursor

DECODER = decoding.BatchDecoder(BatchRegisterRequest, "descriptors")
TEXT = st.text('\\"[]{},: é', max_size=8)
VALUES = st.recursive(
    TEXT, lambda values: st.lists(values) | st.dictionaries(TEXT, values), max_leaves=4
)
ROWS = st.fixed_dictionaries(
    {
        "vector": st.just([1.5, 2.0]),
        "source": TEXT,
        "metadata": st.dictionaries(TEXT, VALUES, max_size=2),
    }
)
KEYS = st.binary(min_size=48, max_size=48)


def decode_items(body):
    items = []
    for first_index, request in DECODER.decode_slices(body):
        assert first_index == len(items)
        items += request.descriptors
    return items


@given(st.lists(ROWS, max_size=8), st.integers(1, 300), st.sampled_from([None, 2]))
def test_slices_hold_every_item_once(rows, window_bytes, indent):
    body = json.dumps({"descriptors": rows}, indent=indent).encode()
    with mock.patch.multiple(decoding, WINDOW_BYTES=window_bytes, SLICE_ITEM_COUNT=2):
        assert msgspec.to_builtins(decode_items(body)) == rows


@given(st.lists(st.tuples(TEXT, VALUES), max_size=4), st.booleans(), st.integers(0, 70))
def test_large_body_is_refused_exactly_if_it_repeats_a_key(members, is_ascii, padding):
    texts = (
        f"{json.dumps(key, ensure_ascii=is_ascii and index % 2)} : {json.dumps(value)}"
        for index, (key, value) in enumerate(members)
    )
    row = f'{{"vector":[1],"source":"{"s" * (1024 + padding)}","metadata":{{{",".join(texts)}}}}}'
    body = f'{{"descriptors":[{row},{row}]}}'.encode()
    if len(dict(members)) == len(members):
        assert [item.metadata for item in decode_items(body)] == [dict(members)] * 2
    else:
        with pytest.raises(InvalidRequestError, match="must occur once"):
            decode_items(body)


def test_mutated_body_is_accepted_only_as_whole_body_decoding_would(monkeypatch):
    monkeypatch.setattr(decoding, "SLICE_ITEM_COUNT", 1)
    monkeypatch.setattr(decoding, "WINDOW_BYTES", 37)
    rng = random.Random(0)
    original = json.dumps({"descriptors": [{"vector": [1, 2], "source": '"},\\'}] * 3}).encode()
    for _ in range(5000):
        body = bytearray(original)
        for _ in range(rng.randint(1, 2)):
            offset = rng.randrange(len(body))
            body[offset : offset + rng.randrange(2)] = rng.choices(
                b'\\"[]{}, \xff', k=rng.randrange(3)
            )
        try:
            expected = msgspec.json.decode(body, type=BatchRegisterRequest).descriptors
        except (msgspec.DecodeError, UnicodeDecodeError):
            with pytest.raises(InvalidRequestError):
                decode_items(bytes(body))
        else:
            assert decode_items(bytes(body)) == expected


@pytest.mark.parametrize(
    "body",
    [
        b'{"ids":["a",]}',
        b'{"ids":[,"a"]}',
        b'{"ids":["a","b"],"ids":["c","d"]}',
        b'{"ids":["a","b"],"ids":["c"]}',
    ],
)
def test_stray_comma_or_repeated_field_is_refused(body):
    with pytest.raises(InvalidRequestError):
        list(decoding.BatchDecoder(BatchDeleteRequest, "ids").decode_slices(body))


@pytest.mark.parametrize("prefix", [b'{"descriptors":[', b'{"descriptors":[{"vector":['])
def test_body_of_tiny_values_is_refused_in_bounded_memory(prefix):
    body = prefix + b"0," * (15 << 20)
    warm_up_json_kernels()  # Their first load takes 16 MiB.
    tracemalloc.start()
    try:
        with pytest.raises(TooLargeError):
            decode_items(body)
        assert tracemalloc.get_traced_memory()[1] < 8 << 20
    finally:
        tracemalloc.stop()


@given(KEYS, st.none() | TEXT)
def test_cursor_round_trips_only_with_its_filters(key, source):
    cursor = encode_cursor(key, ("exchange", "alice", source))
    assert decode_cursor(cursor, ("exchange", "alice", source)) == key
    with pytest.raises(InvalidRequestError, match="this exchange"):
        decode_cursor(cursor, ("other", "alice", source))
    with pytest.raises(InvalidRequestError):
        decode_cursor(cursor, ("exchange", None, source))


@given(KEYS, st.integers(0, 71), st.integers(0, 71), st.text(max_size=3))
def test_altered_cursor_is_refused(key, offset, length, replacement):
    cursor = encode_cursor(key, ("exchange", None, None))
    for removed_count in (length, len(replacement)):
        altered = cursor[:offset] + replacement + cursor[offset + removed_count :]
        if altered != cursor:
            with pytest.raises(InvalidRequestError):
                decode_cursor(altered, ("exchange", None, None))
