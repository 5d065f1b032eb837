"""Behind a proxy, a refusal counts only if every copy of the request gets it."""

import json

import pytest

from tests.open_bugs import mark_open_bug
from tests.unit.client.test_clients import client_type
from tests.unit.client.test_retry import ScriptedShell
from tests.unit.client.test_write_outcomes import (
    create_id_response,
    delete_source,
    proxied_server,
    settle_writes,
)
from topicring import BulkWriteError, Client
from topicring.client.effects import HttpResponse
from topicring.model import api, errors
from topicring.model.manifest import Manifest
from topicring.server.http import responses
from topicring.trust.authority import Authority
from topicring.trust.revocation import RevocationList

__all__ = ["client_type", "proxied_server"]


def create_forwarded_error(error_type, message):
    body = json.dumps({"error": {"code": error_type.code, "message": message}}).encode()
    return HttpResponse(error_type.http_status, body, is_direct=False)


@pytest.mark.parametrize(
    "server_fixture",
    [
        "proxied_server",
        pytest.param(
            "server", marks=mark_open_bug("the proxy changes no header", match="^token .* revoked")
        ),
    ],
)
def test_revocation_between_two_copies_gives_an_unknown_outcome(
    request, server_fixture, authority, verifier, monkeypatch
):
    server = request.getfixturevalue(server_fixture)
    token = authority.issue_token("alice")
    revocations = RevocationList(token_ids=frozenset([authority.decode_token(token).token_id]))

    def send_twice(request):
        send_request(request)
        monkeypatch.setattr(verifier, "revocations", revocations)
        return send_request(request)

    with Client(server.url, token) as client:
        send_request = client._transport.send_request
        monkeypatch.setattr(client._transport, "send_request", send_twice)
        with pytest.raises(errors.OutcomeUnknownError, match="is revoked") as raised:
            client.register([1, 2, 3], "s")
        assert isinstance(raised.value.__cause__, errors.UnauthenticatedError)
        with pytest.raises(errors.UnauthenticatedError):
            client.register([1, 2, 3], "other")
    assert len(server.coordinator.rows) == 1


def test_token_that_has_just_expired_gives_an_unknown_outcome(
    client_type, proxied_server, authority
):
    with client_type(proxied_server.url, authority.issue_token("alice", lifetime=0)) as client:
        with pytest.raises(BulkWriteError, match=r"0 refused, 1 unknown.* expired"):
            client.register_many([[1, 2, 3]], ["s"])
        with pytest.raises(errors.OutcomeUnknownError):
            client.settle_writes()


def test_token_that_no_copy_can_have_used_is_refused(proxied_server, authority, tmp_path):
    for token in (
        "secret",
        proxied_server.token[:-5],
        authority.issue_token("alice", lifetime=-600),
        Authority.create(tmp_path, Manifest(exchange_id="other")).issue_token("alice"),
    ):
        with Client(proxied_server.url, token) as client:
            with pytest.raises(errors.UnauthenticatedError):
                client.register([1, 2, 3], "s")
            client.settle_writes()


def test_peer_that_lacks_the_tls_proxy_option_proves_nothing(proxied_server, monkeypatch):
    monkeypatch.setattr("topicring.server.http.parameters._is_from_local_host", lambda _: False)
    with (
        Client(proxied_server.url, proxied_server.token) as client,
        pytest.raises(BulkWriteError, match=r"0 refused, 1 unknown.* plain HTTP"),
    ):
        client.register_many([[1, 2, 3]], ["s"])


@pytest.mark.parametrize("is_prevented", [False, True])
def test_stalled_copy_is_confirmed_by_a_cancellation(is_prevented):
    message = "body is incomplete after 5 bytes: it stalled"
    refusal = create_forwarded_error(errors.InvalidRequestError, message)
    with pytest.raises(errors.InvalidRequestError if is_prevented else errors.OutcomeUnknownError):
        ScriptedShell(refusal, create_id_response(prevented=is_prevented)).register_row()


@pytest.mark.parametrize("suffix", ["", "; an earlier attempt was recorded, and may have deleted"])
def test_absent_kept_descriptor_is_a_refusal_only_for_the_first_copy(suffix):
    message = f"nothing was deleted: except must be the id of a descriptor{suffix}"
    refusal = create_forwarded_error(errors.NotFoundError, message)
    with pytest.raises(errors.OutcomeUnknownError if suffix else errors.NotFoundError):
        delete_source(ScriptedShell(refusal, create_id_response()))


@pytest.mark.parametrize(
    "name", ["Accept", "Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP"]
)
def test_forwarded_connection_header_is_not_confirmed(server, name):
    headers = {"Connection": api.DIRECT_CONNECTION, name: "127.0.0.1"}
    response = server.send_request("DELETE", f"/v1/descriptors/{'0' * 96}", headers=headers)
    assert (api.DIRECT_HEADER in response.headers) == (name == "Accept")


@pytest.mark.parametrize("name", ["Server", "Via"])
def test_confirmation_that_passed_a_proxy_is_ignored(client_type, server, monkeypatch, name):
    monkeypatch.setattr(responses, "_JSON_HEADERS", (*responses._JSON_HEADERS, (name, "proxy")))
    server.coordinator.error = errors.RequestExpiredError("too old")
    with client_type(server.url, server.token) as client, pytest.raises(errors.OutcomeUnknownError):
        client.delete("0" * 96)


def test_key_from_a_fast_clock_stays_unknown_until_it_can_be_cancelled():
    refusal = create_forwarded_error(errors.ClockSkewError, "65 s ahead")
    failure = create_id_response(error={"code": "clock_skew", "message": "65 s ahead"})
    shell = ScriptedShell(refusal, *[create_id_response(), failure] * 2, create_id_response())
    for send_request in (ScriptedShell.register_row, settle_writes):
        with pytest.raises(errors.OutcomeUnknownError, match="65 s ahead"):
            send_request(shell)
    settle_writes(shell)


def test_direct_refusal_of_a_token_is_proof(client_type, server, authority, monkeypatch):
    with client_type(server.url, authority.issue_token("alice", lifetime=0)) as client:
        with pytest.raises(errors.UnauthenticatedError):
            client.register([1, 2, 3], "s")
        monkeypatch.setattr("topicring.server.http.parameters._is_from_local_host", lambda _: False)
        with pytest.raises(errors.ForbiddenError):
            client.register([1, 2, 3], "s")
        client.settle_writes()
