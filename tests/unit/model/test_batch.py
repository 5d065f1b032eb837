import bisect
import contextlib
import math
import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.support.reference_table import list_rows
from topicring.curve.interval import KEY_SPACE_END
from topicring.model.batch import DescriptorBatch, build_batch, build_row
from topicring.model.errors import InvalidRequestError
from topicring.model.keys import are_keys_ascending, decode_keys, search_keys, sort_unique_keys
from topicring.model.manifest import Manifest

MANIFEST = Manifest(exchange_id="test", dimensions=2)
# NumPy compares keys as strings, so zero bytes and bytes above 127 are the cases to cover.
KEY_BYTE = st.sampled_from([b"\x00", b"\x01", b" ", b"\xff"])
KEYS = st.builds(lambda *parts: bytes(15).join(parts).rjust(48, b"\0"), *[KEY_BYTE] * 3)


@pytest.fixture(scope="module")
def batch():
    sources = np.array(["s" * (1 + 9 * row) for row in range(10)])
    return build_batch(MANIFEST, "alice", np.arange(20).reshape(10, 2), sources)


def test_key_depends_on_every_field_except_metadata():
    def compute_key(publisher, source, vector, metadata=None):
        return build_batch(MANIFEST, publisher, [vector], [source], [metadata]).get_key(0)

    key = compute_key("ab", "c", [0.0, 5])
    assert key == compute_key("ab", "c", [-0.0, 5 + 1e-12], {"title": "x"})
    assert key != compute_key("a", "bc", [0.0, 5])
    assert key != compute_key("ab", "c", [0.0, 6])


@pytest.mark.parametrize(
    ("sources", "metadata", "message"),
    [
        (["a", ""], None, "row 1: source"),
        (["a", "b"], [None, 3], "row 1: metadata"),
        (["a"], None, "equal lengths"),
    ],
)
def test_invalid_row_is_named(sources, metadata, message):
    with pytest.raises(InvalidRequestError, match=message):
        build_batch(MANIFEST, "alice", np.ones((2, 2)), sources, metadata)


@given(st.lists(st.integers(0, 9)), st.integers(-12, 12), st.integers(-12, 12))
def test_take_slice_and_concatenate_match_lists(batch, indices, start, stop):
    rows = list_rows(batch)
    result = DescriptorBatch.concatenate([batch.take(indices), batch.slice(start, stop)], 2)
    assert len(result.encode()) == result.byte_count
    expected = [rows[index] for index in indices] + rows[start:stop]
    assert list_rows(DescriptorBatch.decode(result.encode(), 2)) == expected


@given(st.integers(0, 2000))
def test_split_keeps_every_row_within_the_limit(batch, max_bytes):
    parts = list(batch.split(max_bytes))
    assert DescriptorBatch.concatenate(parts, 2).encode() == batch.encode()
    assert all(len(part) == 1 or part.byte_count <= max_bytes for part in parts)


def test_truncated_or_mismatched_encoding_is_refused(batch):
    data = batch.encode()
    vectors_start = 8 + 10 * 48
    with_nan = data[:vectors_start] + struct.pack("<f", math.nan) + data[vectors_start + 4 :]
    prefixes = [data[:length] for length in range(len(data))]
    for invalid in (*prefixes, data + b"x", b"\x02" + data[1:], with_nan):
        with pytest.raises(ValueError, match="batch"):
            DescriptorBatch.decode(invalid, 2)
    with pytest.raises(ValueError, match="dimensions=3"):
        DescriptorBatch.decode(data, 3)


def test_corrupt_encoding_is_refused_or_has_valid_offsets(batch):
    for index in range(batch.byte_count):
        data = bytearray(batch.encode())
        data[index] ^= 0xFF
        with contextlib.suppress(ValueError):
            decoded = DescriptorBatch.decode(bytes(data), 2)
            assert b"".join(row[2] for row in list_rows(decoded)) == decoded.payloads


@given(st.lists(KEYS), KEYS | st.just(KEY_SPACE_END))
def test_key_functions_match_bytes_ordering(keys, boundary):
    array, expected = decode_keys(b"".join(keys)), sorted(set(keys))
    indices, inverse = sort_unique_keys(array)
    last_indices = {key: index for index, key in enumerate(keys)}
    assert indices.tolist() == [last_indices[key] for key in expected]
    assert inverse.tolist() == [expected.index(key) for key in keys]
    assert are_keys_ascending(b"".join(keys)) == (keys == expected)
    assert search_keys(array[indices], boundary) == bisect.bisect_left(expected, boundary)


@pytest.mark.parametrize("metric", ["l2", "cosine"])
def test_single_rows_equal_the_rows_of_a_batch(metric):
    manifest = Manifest(exchange_id="test", dimensions=2, metric=metric)
    fields = [[0.1, -0.0], [3.0, 1e-50]], ["a", 'ü"'], [None, {"year": 2020}]
    rows = [build_row(manifest, "alice", *row) for row in zip(*fields, strict=True)]
    assert DescriptorBatch.concatenate(rows, 2) == build_batch(manifest, "alice", *fields)


def test_partial_key_is_refused():
    with pytest.raises(ValueError, match="got 49"):
        decode_keys(bytes(49))
