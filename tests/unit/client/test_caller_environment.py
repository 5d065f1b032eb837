"""The clients with callers that reuse buffers, use worker processes or have slow DNS."""

import asyncio
import enum
import itertools
import json
import pickle
import socket
import ssl
import threading
import time
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from types import MappingProxyType
from unittest import mock

import attrs
import msgspec
import numpy as np
import pandas as pd
import pytest
from multidict import MultiDict

import topicring
from topicring import AsyncClient, Client
from topicring.client import async_client, queries
from topicring.client.encoding import copy_as_json, copy_filter, encode_body
from topicring.server.http.server import HttpServer

EXACT_FLOAT32 = 0.10000000149011612


@dataclass
class Record:
    value: object


def generate_reused_vectors():
    buffer = np.zeros(3)
    for buffer[0] in range(3):
        yield buffer


def generate_reused_metadata():
    metadata = {"rows": [0]}
    for metadata["rows"][0] in range(3):
        yield metadata


def test_rows_are_copied_as_they_are_read(client):
    ids = client.register_many(generate_reused_vectors(), list("abc"), generate_reused_metadata())
    rows = [(row.vector[0], row.metadata) for row in map(client.get, ids)]
    assert rows == [(index, {"rows": [index]}) for index in range(3)]


def test_query_vectors_are_copied_as_they_are_read(client):
    client.register([0, 0, 0], "s")
    answers = client.query_many(generate_reused_vectors())
    assert [answer.results[0].distance for answer in answers] == [0, 1, 2]


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ([pd.Timestamp("2020-01-02", tz="UTC")], ["2020-01-02T00:00:00+00:00"]),
        ([pd.Timestamp(1, tz="UTC")], ["1970-01-01T00:00:00.000000001+00:00"]),
        (np.array([-1], "datetime64[ns]"), ["1969-12-31T23:59:59.999999999"]),
        (np.datetime64("2020-01-02T03:04", "s"), "2020-01-02T03:04:00"),
        (np.datetime64("2020-01-02"), "2020-01-02"),
        *((np.timedelta64(5, "s").astype(f"m8[{unit}]"), "PT5S") for unit in ("s", "us", "ns")),
        (np.array([-1, "NaT"], "timedelta64[ns]"), ["-PT0.000000001S", None]),
        (np.timedelta64(86_400 * 10**9 + 1_001, "ns"), "P1DT0.000001001S"),
        ([np.datetime64("NaT", "ns"), Decimal("NaN")], [None, None]),
        ([Decimal(2015), Decimal("0.5"), np.float32(0.1)], [2015, 0.5, EXACT_FLOAT32]),
        ("é".encode(), "é"),
        (memoryview(b"ab"), "ab"),
        ({Decimal("1.5"): 1}, {"1.5": 1}),
        (np.array([[0.1]], np.float32).view(np.matrix), [[EXACT_FLOAT32]]),
        (pd.Series([0.1], dtype=np.float32), [EXACT_FLOAT32]),
        (np.datetime64("-5000-01-01"), "-5000-01-01"),
        (pd.Timestamp(np.datetime64("-5000", "s")), "-5000-01-01T00:00:00"),
        (
            Record([pd.NA, Decimal(1), b"a", np.float32(0.1)]),
            {"value": [None, 1, "a", EXACT_FLOAT32]},
        ),
        (
            Record([pd.Timestamp("2020"), np.datetime64("2020", "ns")]),
            {"value": ["2020-01-01T00:00:00"] * 2},
        ),
    ],
)
def test_equal_values_are_encoded_alike(server, value, expected):
    with Client(server.url, server.token) as client:
        assert client.get(client.register([1, 2, 3], "s", {"x": value})).metadata == {"x": expected}
    request = queries.build_request(1, False, {"metadata.x": value}, None, None)
    assert json.loads(encode_body(request))["filter"] == {"metadata.x": expected}


@pytest.mark.parametrize(
    ("dtype", "other_columns"),
    list(
        itertools.product(
            ["float16", "float32", "Float32", "category", "float[pyarrow]"], [{}, {"title": "t"}]
        )
    ),
)
def test_narrow_floats_of_a_data_frame_are_encoded_as_in_a_filter(server, dtype, other_columns):
    column = pd.Series([0.1, None], dtype=np.float32).astype(dtype)
    frame = pd.DataFrame({"x": column, **other_columns})
    with Client(server.url, server.token) as client:
        ids = client.register_many(np.ones((2, 3)), ["a", "b"], frame)
        ids.append(client.register([1, 2, 3], "c", frame.iloc[0]))
        stored = [client.get(key).metadata for key in ids]
    exact = float(column[0])
    assert stored == [{"x": value, **other_columns} for value in (exact, None, exact)]


def test_nested_data_frame_is_refused(server):
    with Client(server.url, server.token) as client, pytest.raises(topicring.InvalidRequestError):
        client.register([1, 2, 3], "s", {"x": pd.DataFrame({"a": [1]})})


def test_repeated_label_is_refused(client):
    frame = pd.DataFrame([[1, 2], [3, 4]], columns=["x", "x"], index=[0, 0])
    with pytest.raises(topicring.InvalidRequestError, match="label 'x' more than once"):
        client.register([1, 2, 3], "a", frame.iloc[0])
    with pytest.raises(topicring.InvalidRequestError, match="label 'x' more than once"):
        client.register_many(np.ones((2, 3)), ["a", "b"], frame)
    ids = client.register_many(np.ones((2, 3)), ["a", "b"], frame.iloc[:, :1])
    assert [client.get(key).metadata for key in ids] == [{"x": 1}, {"x": 3}]


def test_data_frame_of_one_descriptor_needs_unique_row_labels(client):
    with pytest.raises(topicring.InvalidRequestError, match="label 'r' more than once"):
        client.register([1, 2, 3], "a", pd.DataFrame({"x": [1, 2]}, index=["r", "r"]))


@pytest.mark.parametrize("mapping_type", [dict, MappingProxyType])
@pytest.mark.parametrize(("key", "name"), [(b"x", "x"), (date(2020, 1, 1), "2020-01-01")])
def test_keys_with_the_same_text_are_refused(client, mapping_type, key, name):
    metadata = mapping_type({key: 1, name: 2})
    for value in (metadata, {"nested": [metadata]}):
        with pytest.raises(topicring.InvalidRequestError, match=f"key '{name}' occurs more than"):
            client.register([1, 2, 3], "a", value)
    descriptor_id = client.register([1, 2, 3], "a", mapping_type({key: 1, "y": 2}))
    assert client.get(descriptor_id).metadata == {name: 1, "y": 2}


@pytest.mark.parametrize(
    "create_container",
    [
        Record,
        lambda value: Record([Record(MappingProxyType(value))]),
        msgspec.defstruct("Struct", ["value"], array_like=True),
        attrs.make_class("Attributes", ["value"]),
        lambda value: {attrs.make_class("Hashable", ["value"], eq=False)(value)},
        lambda value: enum.Enum("Choice", {"member": value}).member,
        lambda value: np.array([value]),
        lambda value: pd.Series([value]),
    ],
)
def test_keys_that_collide_in_a_container_are_refused(create_container):
    day = date(2020, 1, 1)
    for mapping in (
        {day: 1, "2020-01-01": 2},
        {pd.Timestamp(day): 1, "2020-01-01T00:00:00": 2},
        {enum.Enum("Name", {"member": "x"}).member: 1, "x": 2},
        MultiDict([("x", 1), ("x", 2)]),
    ):
        with pytest.raises(topicring.InvalidRequestError, match="occurs more than once"):
            copy_as_json({"field": create_container(mapping)})
    converted = create_container({day: '":', b"x": [b'":'], 1: np.float32(0.5)})
    expected = create_container({"2020-01-01": '":', "x": ['":'], "1": 0.5})
    assert copy_as_json(converted) == copy_as_json(expected)


@pytest.mark.parametrize("key", [1, 1.5, Decimal("1.50"), np.int64(1)])
def test_number_key_beside_its_text_is_refused(key):
    """A peer of 0.4.0 would keep the last value."""
    for value in ({key: 1, str(key): 2}, Record({key: 1, str(key): 2})):
        with pytest.raises(topicring.InvalidRequestError, match="occurs more than once"):
            copy_as_json(value)
    assert json.loads(bytes(copy_as_json({key: 1}))) == {str(key): 1}


@pytest.mark.parametrize(
    "conditions",
    [
        MultiDict([("metadata.x", 1), ("metadata.x", 2)]),
        {"metadata.x": MultiDict([("not_in", [1]), ("not_in", [2])])},
    ],
)
def test_filter_with_a_repeated_key_is_refused(conditions):
    with pytest.raises(topicring.InvalidRequestError, match="occurs more than once"):
        copy_filter(conditions)


async def test_no_batch_is_in_flight_while_slow_input_blocks_the_loop(server):
    stored_counts = []

    def generate_sources():
        for source in "ab":
            time.sleep(0.3)
            stored_counts.append(len(server.coordinator.rows))
            yield source

    async with AsyncClient(server.url, server.token) as client:
        await client.register_many(np.ones((2, 3)), generate_sources(), batch_size=1)
    assert stored_counts == [0, 1]


@pytest.mark.parametrize("last_sources", ["", "c"])
async def test_stall_of_the_input_does_not_count_towards_a_deadline(server, last_sources):
    has_stalled = threading.Event()
    run_call = HttpServer._run_call

    async def delay_second_batch(self, call):
        if b'"b"' in call.body and not has_stalled.is_set():
            await asyncio.to_thread(has_stalled.wait, 60)
            call.connection.abort()  # So it needs a retry, as after its attempt's timeout.
        await run_call(self, call)

    def generate_sources():
        yield from "ab"
        clock.offset = 1000.0
        has_stalled.set()
        yield from last_sources

    clock = mock.Mock(offset=0.0, monotonic=lambda: time.monotonic() + clock.offset)
    async with AsyncClient(server.url, server.token) as client:
        client._session.clock = clock.monotonic
        with (
            mock.patch.object(async_client, "time", clock),
            mock.patch.object(HttpServer, "_run_call", delay_second_batch),
        ):
            vectors = np.ones((2 + len(last_sources), 3))
            ids = await client.register_many(
                vectors, generate_sources(), batch_size=1, concurrency=2
            )
    assert len(ids) == len(vectors)


def test_pickled_client_keeps_its_settings(server):
    with Client(server.url, server.token) as client:
        expected = client.register([1, 2, 3], "s")
        with pickle.loads(pickle.dumps(client)) as copy:
            assert copy.register([1, 2, 3], "s") == expected
    copy = pickle.loads(pickle.dumps(Client("http://a.test", "token")))
    with pytest.raises(topicring.ForbiddenError, match="allow_insecure_token"):
        copy.register([1, 2, 3], "s")


@pytest.mark.parametrize("client_class", [Client, AsyncClient])
def test_client_with_an_ssl_context_cannot_be_pickled(client_class):
    with pytest.raises(TypeError, match="create a client in each process"):
        pickle.dumps(client_class("https://a.test", ssl_context=ssl.create_default_context()))


def test_slow_name_resolution_fails_over_and_is_resumed(server, monkeypatch):
    may_resolve, get_addresses, lookups = threading.Event(), socket.getaddrinfo, []

    def resolve_slowly(host, port, **options):
        if host == b"slow.test":
            lookups.append(may_resolve.wait(10))
        return get_addresses("127.0.0.1", port, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    slow_url = f"http://slow.test:{server.port}"
    with Client([slow_url, server.url]) as client, Client(slow_url) as slow_client:
        assert client.get_status(timeout=3).name == "peer-0"
        with pytest.raises(topicring.UnavailableError, match="name resolution timed out"):
            slow_client.get_status(timeout=0.05)
        assert lookups == []
        may_resolve.set()
        assert slow_client.get_status().name == "peer-0"
    assert len(lookups) <= 2


def test_numpy_print_options_do_not_round_a_float32():
    with np.printoptions(legacy="1.13"):
        conditions = copy_filter({"metadata.x": np.float32(0.12345679)})
    assert json.loads(bytes(conditions))["metadata.x"] == {"in": [0.12345679, 0.12345679104328156]}
