"""The client classifies some refusals by their reason."""

import json
import socket

import msgspec
import pytest

from tests.support.client.scripted_replies import ScriptedShell
from topicring.client.effects import HttpResponse
from topicring.client.refusals import decode_error, is_state_dependent, may_have_accepted_token
from topicring.model import error_texts, errors
from topicring.model.api import ErrorDetail, ErrorResponse
from topicring.model.manifest import Manifest
from topicring.trust.authority import Authority

ABSENT_ID = "0" * 96
# As release 0.4.0 sends them. They are literals, so that a change of `error_texts` fails here.
RELEASED_MESSAGES = {
    "unknown_path": "unknown path '/absent'; see /openapi.json",
    "absent_descriptor": f"no descriptor has id {ABSENT_ID}",
    "incomplete_body": "body is incomplete after 1 bytes: it stalled",
    "plain_http": "a token is not accepted over plain HTTP from another host (127.0.0.1); use "
    "HTTPS, or have the peer's operator declare a TLS proxy",
    "wrong_issuer": "the token is malformed, or was not issued by exchange test under a current "
    "key",
    "unknown_parameter": "unknown query parameter 'absent'; expected one of limit, cursor, "
    "publisher, source, timeout_ms",
    "invalid_vector": "row 0: vector must have length 3, got 1",
    "invalid_source": "row 0: source must be a non-empty string, got ''",
    "invalid_publisher": "publisher must be 1 to 64 ASCII letters, digits or '._@-', starting "
    "with a letter or digit, got '?'",
    "invalid_type": "descriptors[0].source is invalid (Expected `str`, got `int`): 1",
}
CODES = {
    "unknown_path": "not_found",
    "absent_descriptor": "not_found",
    "plain_http": "forbidden",
    "wrong_issuer": "unauthenticated",
}
REASONS = {
    **{name: name for name in RELEASED_MESSAGES},
    **dict.fromkeys(["invalid_vector", "invalid_source", "invalid_type"], "invalid_item"),
    **dict.fromkeys(["wrong_issuer", "unknown_parameter"]),
}
INVALID_ROWS = {
    "invalid_vector": {"vector": [1], "source": "s"},
    "invalid_source": {"vector": [1, 2, 3], "source": ""},
    "invalid_publisher": {"vector": [1, 2, 3], "source": "s", "publisher": "?"},
    "invalid_type": {"vector": [1, 2, 3], "source": 1},
}


@pytest.fixture
def foreign_token(tmp_path):
    return Authority.create(tmp_path, Manifest(exchange_id="other")).issue_token("alice")


@pytest.fixture
def get_detail(server, monkeypatch, foreign_token):
    """Return a function from the name of a refusal to its `ErrorDetail`."""

    def request_error(name):
        if name == "incomplete_body":
            return send_incomplete_body(server)["error"]
        if name == "plain_http":
            monkeypatch.setattr(
                "topicring.server.http.parameters._is_from_local_host", lambda _: False
            )
        arguments = {
            "unknown_path": ("GET", "/absent"),
            "absent_descriptor": ("GET", f"/v1/descriptors/{ABSENT_ID}"),
            "plain_http": ("DELETE", f"/v1/descriptors/{ABSENT_ID}"),
            "wrong_issuer": ("DELETE", f"/v1/descriptors/{ABSENT_ID}", None, foreign_token),
            "unknown_parameter": ("GET", "/v1/descriptors?absent=true"),
        }.get(name) or ("POST", "/v1/descriptors/ids", {"descriptors": [INVALID_ROWS[name]]})
        return server.send_request(*arguments).body["error"]

    return lambda name: ErrorDetail(**request_error(name))


def send_incomplete_body(server):
    with socket.create_connection(("127.0.0.1", server.port)) as connection:
        head = f"POST /v1/descriptors HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {server.token}"
        connection.sendall(f"{head}\r\nContent-Length: 9\r\n\r\n{{".encode())
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile("rb") as response:
            return json.loads(response.read().partition(b"\r\n\r\n")[2])


def expect_read_error(detail, expected_type):
    response = HttpResponse(404, msgspec.json.encode(ErrorResponse(detail)))
    with pytest.raises(expected_type):
        ScriptedShell(response).read_resource()


def test_unknown_path_is_told_from_an_absent_descriptor(get_detail):
    expect_read_error(get_detail("unknown_path"), errors.InvalidRequestError)
    expect_read_error(get_detail("absent_descriptor"), errors.NotFoundError)


def test_reason_decides_whatever_the_text():
    detail = ErrorDetail("not_found", RELEASED_MESSAGES["unknown_path"], "absent_descriptor")
    expect_read_error(detail, errors.NotFoundError)


@pytest.mark.parametrize("name", RELEASED_MESSAGES)
def test_refusal_has_its_code_and_its_reason(get_detail, name):
    detail = get_detail(name)
    assert decode_error(detail).reason == detail.reason == REASONS[name]
    assert detail.code == CODES.get(name, "invalid_request")
    is_state_dependent_refusal = name in ("incomplete_body", "plain_http")
    assert is_state_dependent(decode_error(detail)) == is_state_dependent_refusal


def test_invalid_row_of_a_registration_gets_a_reason(server):
    body = {"descriptors": [{"vector": [1, 2, 3], "source": "s"}, INVALID_ROWS["invalid_source"]]}
    error = server.send_request("POST", "/v1/descriptors/batch", body).body["error"]
    assert decode_error(ErrorDetail(**error)).reason == "invalid_item"


def test_quoted_input_does_not_give_a_reason():
    message = f"source must be a string, got [{RELEASED_MESSAGES['incomplete_body']!r}]"
    assert decode_error(ErrorDetail("invalid_request", message)).reason is None


def test_refusal_of_a_token_names_the_exchange(get_detail, server, foreign_token):
    error = decode_error(get_detail("wrong_issuer"))
    assert not may_have_accepted_token(foreign_token, error, 0.0)
    assert may_have_accepted_token(server.token, error, 0.0)


def test_unknown_parameter_is_named(get_detail):
    assert f"{error_texts.UNKNOWN_PARAMETER}'absent'" in get_detail("unknown_parameter").message
