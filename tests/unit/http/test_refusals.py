import math
import uuid

import pytest

from tests.support.fake_peer import FakePeer, serve_peer
from tests.support.http_server import ServerHarness
from topicring.model import errors
from topicring.model.api import MAX_BODY_BYTES, MAX_ITEM_BYTES
from topicring.server.http.connections import Connection

ROW = {"vector": [1, 2, 3], "source": "s"}
QUERY = "POST /v1/query"
REGISTER = "POST /v1/descriptors"
BATCH = "POST /v1/descriptors/batch"
DELETE = "POST /v1/descriptors/delete"
CODES = {400: "invalid_request", 404: "not_found", 405: "invalid_request", 413: "too_large"}


def create_batch(**last_row):
    return {"descriptors": [ROW] * 700 + [{**ROW, **last_row}]}


REFUSALS = [
    (QUERY, b"", 400, ["not valid JSON"]),
    (QUERY, b'{"vector": [1, 2, 3], "vector": [1, 2, 3]}', 400, ["vector", "once"]),
    (QUERY, b'{"k": 1, "vector": [1, 2, 3], "k": 2}', 400, ["key k", "once"]),
    (QUERY, b"[]", 400, ["body", "object"]),
    (QUERY, b'{"like": "\xff"}', 400, ["not valid JSON"]),
    (QUERY, {}, 400, ["vector or like", "neither"]),
    (QUERY, {"vector": [1, 2, 3], "like": "0" * 96}, 400, ["both"]),
    (QUERY, {"vector": [1, 2]}, 400, ["vector", "length 3", "2"]),
    (QUERY, {"vector": [1, math.nan, 3]}, 400, ["vector[1]", "NaN"]),
    (QUERY, {"vector": [1, 2, -math.inf]}, 400, ["vector[2]", "-Infinity"]),
    (QUERY, b'{"vector": [1e999, 2, 3]}', 400, ["vector[0]", "inf"]),
    (QUERY, {"vector": [2e15, 2, 3]}, 400, ["vector[0]", "2000000000000000"]),
    (QUERY, {"vector": [1, True, 3]}, 400, ["vector[1]", "True"]),
    (QUERY, {"vector": [1, 2, 3], "k": -7}, 400, ["k is invalid", "-7"]),
    (QUERY, {"vector": [1, 2, 3], "k": 1001}, 400, ["k is invalid", "1001"]),
    (QUERY, {"vector": [1, 2, 3], "top": 5}, 400, ["unknown field", "top"]),
    (QUERY, {"like": "xyz"}, 400, ["like", "xyz"]),
    (QUERY, {"like": "a" * 96}, 404, ["a" * 96]),
    (QUERY, b" " * (MAX_ITEM_BYTES + 1), 413, [str(MAX_ITEM_BYTES + 1)]),
    (QUERY, [b" " * 65536] * 5, 413, [str(MAX_ITEM_BYTES)]),  # Sent with chunked encoding.
    (f"{QUERY}?timeout_ms=-1", {}, 400, ["timeout_ms", "-1"]),
    (REGISTER, {"vector": [1, 2, 3]}, 400, ["missing", "source"]),
    (REGISTER, {**ROW, "source": ""}, 400, ["source", "''"]),
    (REGISTER, {**ROW, "source": "a\nb"}, 400, ["source", "control"]),
    (REGISTER, {**ROW, "source": "é" * 1025}, 400, ["source", "2050"]),
    (REGISTER, {**ROW, "source": "\ud800"}, 400, ["source", "surrogate", "\\ud800"]),
    (REGISTER, {**ROW, "metadata": {"a": "x" * 16384}}, 400, ["metadata", "16392"]),
    (REGISTER, {**ROW, "metadata": {"\ud800": math.nan}}, 400, ["metadata", "NaN"]),
    (REGISTER, {**ROW, "metadata": [1]}, 400, ["metadata", "[1]"]),
    (REGISTER, b'{"metadata": {"a":' + b"[" * 100_000, 400, ["not valid JSON"]),
    (BATCH, b'[{"source": "s", "vector": [1, 2, 3]}]', 400, ['{"descriptors": [...]}', "array"]),
    (BATCH, create_batch(metadata={"a": "\ud83d"}), 400, ["descriptors[700].metadata.a"]),
    (BATCH, create_batch(source=""), 400, ["descriptors[700].source"]),
    (BATCH, create_batch(vector=[1]), 400, ["descriptors[700].vector", "length"]),
    (BATCH, create_batch(vector=[1, "x", 3]), 400, ["descriptors[700].vector[1]", "'x'"]),
    (BATCH, create_batch(vector=[1, math.nan, 3]), 400, ["descriptors[700].vector[1]", "NaN"]),
    (BATCH, create_batch(title="t"), 400, ["descriptors[700]", "title"]),
    (BATCH, create_batch(source="s" * MAX_ITEM_BYTES), 413, ["descriptors[700]"]),
    (BATCH, {"descriptors": [ROW] * 10_001}, 413, ["descriptors", "10001"]),
    (BATCH, {"descriptors": [ROW] * 3, "extra": [1, 2]}, 400, ["unknown field", "extra"]),
    (BATCH, b" " * (MAX_BODY_BYTES + 1), 413, [str(MAX_BODY_BYTES + 1)]),
    (DELETE, {"ids": ["0" * 96] * 300 + ["bad"]}, 400, ["ids[300]", "bad"]),
    ("DELETE /v1/descriptors/12", None, 400, ["id", "12"]),
    ("GET /v1/descriptors?limit=10001", None, 400, ["limit", "10001"]),
    ("GET /v1/descriptors?limit=1&limit=2", None, 400, ["limit", "repeated"]),
    ("GET /v1/descriptors?cursor=abc", None, 400, ["cursor", "abc"]),
    ("GET /v1/descriptors?publsher=alice", None, 400, ["publsher"]),
    ("GET /v1/descriptors?publisher=a%22", None, 400, ["publisher", 'a"']),
    ("GET /v1/descriptors?source=", None, 400, ["source", "empty"]),
    ("GET /v1/descriptors?publisher&source=s", None, 400, ["publisher", "empty"]),
    ("GET /v1/status?memory=1", None, 400, ["memory", "'1'"]),
    ("GET /v1/query", None, 405, ["POST", "GET"]),
    ("GET /v2/query", None, 404, ["/v2/query"]),
    ("GET /static/../server.py", None, 404, ["unknown path"]),
]


def test_bad_input_is_refused_by_field_and_value(server, subtests):
    for request_line, body, status, expected_texts in REFUSALS:
        with subtests.test(f"{request_line} {expected_texts}"):
            response = server.send_request(*request_line.split(), body)
            error = response.body["error"]
            assert (response.status, error["code"]) == (status, CODES[status])
            assert all(text in error["message"] for text in expected_texts), error
    assert server.coordinator.request_ids == []


@pytest.mark.parametrize(
    "error_type",
    [
        errors.RequestExpiredError,
        errors.ClockSkewError,
        errors.OverloadedError,
        errors.UnavailableError,
        errors.OutcomeUnknownError,
    ],
)
def test_write_error_keeps_its_code(server, error_type):
    server.coordinator.row_errors = [error_type("reason")]
    response = server.send_request("POST", "/v1/descriptors", ROW)
    assert response.status == error_type.http_status
    assert response.body == {"error": {"code": error_type.code, "message": "reason"}}
    assert ("Retry-After" in response.headers) == (response.status == 429)


def test_internal_error_in_a_write_is_an_unknown_outcome(server):
    server.coordinator.error = KeyError("private detail")
    error = server.send_request("POST", "/v1/descriptors", ROW).body["error"]
    assert error["code"] == "outcome_unknown"
    assert "private" not in error["message"]


def test_write_needs_a_valid_token(server):
    for value in ("", "Bearer", "Bearer é", f"Basic {server.token}", f"Bearer x{server.token}"):
        response = server.send_request(
            "POST", "/v1/descriptors", ROW, headers={"Authorization": value}
        )
        assert (response.status, response.headers["WWW-Authenticate"]) == (401, "Bearer")
    assert server.coordinator.rows == {}


def test_idempotency_key_must_be_a_uuid7(server):
    for key in ("", "retry-1", str(uuid.UUID(int=1, version=4))):
        response = server.send_request(
            "POST", "/v1/descriptors", ROW, headers={"Idempotency-Key": key}
        )
        message = response.body["error"]["message"]
        assert message.startswith(f"Idempotency-Key must be a UUIDv7, got {key!r}")
        assert "timestamp" in message and "crypto.randomUUID().slice(15)" in message
    key = f"{1_800_000_000_000:012x}7{str(uuid.uuid4())[15:]}"  # As that expression builds it.
    headers = {"Idempotency-Key": key}
    assert server.send_request("POST", "/v1/descriptors", ROW, headers=headers).status == 200


@pytest.mark.parametrize(("is_behind_tls_proxy", "expected_status"), [(False, 403), (True, 200)])
def test_token_over_plain_http_from_another_host(
    authority, verifier, monkeypatch, is_behind_tls_proxy, expected_status
):
    # Only the reported addresses are replaced; the connection is over loopback.
    connection_made = Connection.connection_made

    def replace_addresses(connection, transport):
        connection_made(connection, transport)
        connection.remote_address, connection.local_address = "192.0.2.1", "192.0.2.2"

    monkeypatch.setattr(Connection, "connection_made", replace_addresses)
    peer = FakePeer(authority.manifest)
    with serve_peer(peer, verifier, is_behind_tls_proxy=is_behind_tls_proxy) as port:
        server = ServerHarness(peer, port, authority.issue_token("alice"))
        headers = {"X-Forwarded-Proto": "https", "X-Forwarded-For": "127.0.0.1"}
        response = server.send_request("POST", "/v1/descriptors", ROW, headers=headers)
        assert response.status == expected_status
        assert server.send_request("POST", "/v1/query", {"vector": [1, 2, 3]}).status == 200
