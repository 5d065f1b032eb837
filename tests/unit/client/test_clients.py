"""Both clients over real sockets."""

import asyncio
import datetime
import inspect
import pickle
import signal
import socket
import ssl
import subprocess
import sys
import threading
import typing
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import topicring
from tests.support.client.fixtures import write_self_signed_certificate
from tests.support.fake_peer import FakePeer, create_intervals, serve_peer
from topicring import AsyncClient, Client
from topicring.client.effects import TransportFailure
from topicring.client.sync_transport import SyncTransport
from topicring.server.http.server import HttpServer


def test_single_operations(client):
    vector = np.array([0.1, 0.2, 0.3], np.float32)
    descriptor_id = client.register(vector, np.str_("a&b=c #é+"), {"year": np.int64(2020)})
    assert client.get(descriptor_id).vector == vector.tolist()
    (hit,) = client.query(list(vector), k=np.int64(5)).results
    assert (hit.id, hit.distance, hit.metadata) == (descriptor_id, 0, {"year": 2020})
    assert client.query(like=descriptor_id).results == [hit]
    assert [row.id for row in client.list_descriptors(source="a&b=c #é+")] == [descriptor_id]
    assert (client.delete(descriptor_id), client.delete(descriptor_id)) == (True, False)
    with pytest.raises(topicring.NotFoundError):
        client.get(descriptor_id)
    assert client.get_exchange().dimensions == 3
    assert client.get_ring().ranges[0].leader == client.get_status().name


def test_bulk_operations_keep_input_order(client):
    vectors = np.random.default_rng(0).random((1000, 3))
    ids = client.register_many(vectors, (f"s{row}" for row in range(1000)), batch_size=64)
    listed = {row.id: row.source for row in client.list_descriptors(page_size=600)}
    assert list(listed) == sorted(ids)
    assert [listed[key] for key in ids] == [f"s{row}" for row in range(1000)]
    assert client.delete_many([*ids, "0" * 96], batch_size=300) == [True] * 1000 + [False]
    assert client.register_many([], []) == []


def test_interrupted_bulk_call_neither_waits_nor_retries(server, monkeypatch):
    threads, may_reply = [], threading.Event()

    def stall_request(self, request):
        threads.append(threading.current_thread())
        if len(threads) == 1:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        may_reply.wait(30)
        return TransportFailure(TimeoutError(), may_have_arrived=True)

    monkeypatch.setattr(SyncTransport, "send_request", stall_request)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt), Client(server.url, server.token) as client:
        client.register_many([[1, 2, 3]], ["s"])
    signal.signal(signal.SIGUSR1, previous_handler)
    assert threads[0].is_alive() and threads[0].daemon
    may_reply.set()
    threads[0].join()
    assert len(threads) == 1


def test_error_of_the_input_is_raised_after_the_running_batches(server):
    sources = (f"s{1 / divisor}" for divisor in (2, 1, 0))
    with Client(server.url, server.token) as client, pytest.raises(ZeroDivisionError):
        client.register_many(np.ones((3, 3)), sources, batch_size=1)
    assert len(server.coordinator.rows) == 2


def test_async_client_changes_its_event_loop_only_when_closed(server):
    client = AsyncClient(server.url)
    for _ in range(2):
        with asyncio.Runner() as runner:
            assert runner.run(client.get_exchange()).dimensions == 3
            with pytest.raises(topicring.InvalidRequestError, match="another event loop"):
                asyncio.run(client.get_exchange())
            runner.run(client.close())


def test_settings_of_the_wrong_type_are_named(client_type, client, server):
    with pytest.raises(topicring.InvalidRequestError, match="token must be a string, got bytes"):
        client_type(server.url, server.token.encode())
    for timeout in ("3", datetime.timedelta(seconds=3)):
        with pytest.raises(topicring.InvalidRequestError, match="timeout"):
            client.get_ring(timeout=timeout)


def test_bad_input_is_refused_before_any_write(client, server):
    for vector, message in (
        ([1, np.nan, 3], r"vector\[1\]"),
        ("123", "numbers"),
        ([[1]], "numbers"),
    ):
        with pytest.raises(topicring.InvalidRequestError, match=message):
            client.register(vector, "s")
    with pytest.raises(topicring.InvalidRequestError, match="JSON"):
        client.register([1, 2, 3], "s", {"value": object()})
    with pytest.raises(topicring.InvalidRequestError, match="equal lengths"):
        client.register_many(np.ones((2, 3)), ["s"])
    with pytest.raises(topicring.InvalidRequestError, match="single str"):
        client.register_many(np.ones((2, 3)), "ab")
    with pytest.raises(topicring.BulkWriteError, match="sources has fewer rows"):
        client.register_many(np.ones((2, 3)), iter(["s"]))
    with pytest.raises(topicring.InvalidRequestError, match="hexadecimal"):
        client.delete("../status")
    with pytest.raises(topicring.InvalidRequestError, match="source"):
        list(client.list_descriptors(source=""))
    assert server.coordinator.request_ids == []


@pytest.mark.parametrize("dtype", [bool, "i1", "u8", "f2", "f4", ">f8", np.longdouble, object])
def test_every_real_dtype_gives_the_same_descriptor(client, dtype):
    expected = client.register([1.0, 0.0, 1.0], "s")
    assert client.register_many(np.array([[1, 0, 1]], dtype), ["s"]) == [expected]


def test_data_frames_are_read_by_row(client):
    vectors = pd.DataFrame([[1, 2, 3], [4, 5, 6], [7, 8, 9]], index=[9, 0, 4])
    metadata = pd.DataFrame({"year": pd.array([1, None, 3]), "share": [0.5, 1.5, 2.5]})
    ids = client.register_many(vectors, pd.Series(["a", "b", "c"]), metadata)
    row = client.get(ids[1])
    assert (row.vector, row.source, row.metadata) == ([4, 5, 6], "b", {"year": None, "share": 1.5})
    assert client.register(vectors.iloc[1], "b", pd.Series({"title": "Ice"})) == ids[1]
    assert client.get(ids[1]).metadata == {"title": "Ice"}
    with pytest.raises(topicring.InvalidRequestError, match=r"shape \(1, 3\)"):
        client.query(vectors.head(1))  # Its column labels would be a valid vector.


def test_timestamps_and_missing_values_in_metadata(client):
    values = [pd.Timestamp("2020-01-02"), np.datetime64("2020-01-02", "ns"), pd.NA, pd.NaT]
    stored = client.get(client.register([1, 2, 3], "s", {"values": values})).metadata["values"]
    assert stored == ["2020-01-02T00:00:00", "2020-01-02T00:00:00", None, None]


@pytest.mark.parametrize(
    ("sources", "message"),
    [
        ([b"s"], "source must be a non-empty string, got b's'"),
        ({"s"}, "unordered set"),
        (None, "single NoneType"),
        (pd.DataFrame({"source": ["s"]}), "single DataFrame"),
        (pa.table({"source": ["s"]}), "single Table"),
    ],
)
def test_sources_that_would_be_misread_are_refused(client, server, sources, message):
    with pytest.raises(topicring.TopicringError, match=message):
        client.register_many([[1, 2, 3]], sources)
    assert server.coordinator.request_ids == []


def test_partial_answer_warns_or_raises(client, server):
    server.coordinator.missing = create_intervals(2)[:1]
    with pytest.warns(topicring.PartialResultWarning):
        answer = client.query([0, 0, 0])
    with pytest.raises(topicring.PartialResultError) as raised:
        client.query([0, 0, 0], allow_partial=False)
    assert raised.value.answer == answer


@pytest.mark.parametrize("is_listening", [False, True])
def test_failover_from_a_closed_or_silent_peer(client_type, server, is_listening):
    with socket.socket() as failed_peer:
        failed_peer.bind(("127.0.0.1", 0))
        if is_listening:
            failed_peer.listen()
        url = f"http://127.0.0.1:{failed_peer.getsockname()[1]}"
        expected_type = (
            topicring.OutcomeUnknownError if is_listening else topicring.UnavailableError
        )
        with client_type(url, server.token) as client, pytest.raises(expected_type):
            client.register([1, 2, 3], "s", timeout=1)
        with client_type([url, server.url]) as client:
            assert client.get_status(timeout=4).name == "peer-0"


def test_deletion_with_a_lost_response_stays_unknown(client, server, monkeypatch):
    descriptor_id = client.register([1, 2, 3], "s")
    finish_call = HttpServer._finish_call

    def drop_response(self, call, outcome):
        server.coordinator.error = topicring.RequestExpiredError("too old")
        call.connection.abort()
        finish_call(self, call, outcome)

    monkeypatch.setattr(HttpServer, "_finish_call", drop_response)
    with pytest.raises(topicring.OutcomeUnknownError):
        client.delete(descriptor_id)
    assert server.coordinator.rows == {}


def test_https_verifies_the_certificate(client_type, authority, verifier, tmp_path):
    path = tmp_path / "localhost.pem"
    write_self_signed_certificate(path)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(path)
    token = authority.issue_token("alice")
    with serve_peer(FakePeer(authority.manifest), verifier, server_context) as port:
        url = f"https://localhost:{port}"
        with client_type(url, token) as client, pytest.raises(topicring.UnavailableError):
            client.register([1, 2, 3], "s")
        with client_type(url, token, ssl_context=ssl.create_default_context(cafile=path)) as client:
            assert client.get(client.register([1, 2, 3], "s")).source == "s"


def test_threads_get_their_own_responses(server):
    with Client(server.url, server.token) as client, ThreadPoolExecutor(8) as executor:
        sources = [f"s{row}" for row in range(200)]
        rows = executor.map(lambda source: client.get(client.register([1, 2, 3], source)), sources)
        assert [row.source for row in rows] == sources


async def test_blocking_client_works_inside_an_event_loop(server):
    with Client(server.url, server.token) as client:
        assert len(client.register_many([[1, 2, 3]], ["s"])) == 1


def test_clients_have_the_same_methods():
    def get_parameters(client_type):
        methods = inspect.getmembers(client_type, inspect.isfunction)
        return {
            name: inspect.signature(method).parameters
            for name, method in methods
            if name == "__init__" or not name.startswith("_")
        }

    assert get_parameters(Client) == get_parameters(AsyncClient)


@pytest.mark.parametrize("client_type", [Client, AsyncClient])
def test_methods_show_their_docstrings_and_result_types(client_type):
    iterator = AsyncIterator if client_type is AsyncClient else Iterator
    expected_types = {
        "query": topicring.QueryResponse,
        "register_many": list[str],
        "list_descriptors": iterator[topicring.Descriptor],
    }
    for name, expected_type in expected_types.items():
        method = getattr(client_type, name)
        assert inspect.signature(method).return_annotation == expected_type
        assert typing.get_type_hints(method)["return"] == expected_type
        assert method.__doc__
        assert pickle.loads(pickle.dumps(method)) is method
    assert inspect.iscoroutinefunction(client_type.query) == (client_type is AsyncClient)


def test_every_export_resolves():
    assert [getattr(topicring, name).__name__ for name in topicring.__all__] == topicring.__all__


@pytest.mark.parametrize("module", ["query", "descriptors", "export"])
def test_client_and_its_commands_load_nothing_of_the_server(module):
    code = f"from topicring import Client; import sys, topicring.cli.{module}; print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert not modules & {"numba", "numpy", "aiohttp", "asyncio", "rich", "cryptography"}
    # These import only the standard library.
    modules -= {"topicring.runtime", "topicring.runtime.files", "topicring.runtime.proxies"}
    packages = {name.split(".")[1] for name in modules if name.startswith("topicring.")}
    assert packages == {"cli", "client", "files", "model", "curve"}
